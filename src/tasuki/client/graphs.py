"""A dependency graph as DOT, or as SVG with a layout of our own, so that no Graphviz is needed.

A table that is repeated is drawn in each segment that runs it, and its readers use the nearest.
"""

import json
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from graphlib import TopologicalSorter
from typing import NamedTuple
from xml.etree.ElementTree import Element, SubElement, tostring

from tasuki import api

_BOX_WIDTH, _BOX_HEIGHT = 132, 22
_COLUMN_WIDTH, _ROW_HEIGHT = 180, 32
_MARGIN, _HEADING_HEIGHT = 16, 44
_LONGEST_LABEL = 19
_INK, _FAINT, _CARRIED, _INLET, _BAND = "#1f2933", "#9aa5b1", "#d9480f", "#ffe8d9", "#f0f4f8"
_LEGEND = "Orange: carried over a cut, from the outlined table to its shaded stand-in. Dashed: repeated."


class _Box(NamedTuple):
    """An inlet stands for a table of an earlier segment, whose results are carried into this one."""

    segment: int
    table: str
    is_inlet: bool = False


@dataclass(frozen=True, slots=True)
class _Arrow:
    start: _Box
    end: _Box
    edge: api.GraphEdge

    @property
    def crosses_a_cut(self) -> bool:
        return self.start.is_inlet or self.start.segment != self.end.segment

    @property
    def label(self) -> str:
        bits = self.edge.bits
        return f"{bits} bit" if bits % 8 else f"{bits // 8} B" if bits else ""


def as_json(graph: api.Graph) -> str:
    return graph.model_dump_json(indent=2)


def as_dot(graph: api.Graph) -> str:
    numbers = {box: number for number, box in enumerate(_boxes(graph))}
    lines = [f"digraph {_quoted(graph.name)} {{", "  rankdir=LR;", "  node [shape=box, style=rounded];"]
    for segment in range(len(graph.carried_bytes)):
        lines += [f"  subgraph cluster_{segment} {{", f"    label={_quoted(_heading(graph, segment))};"]
        lines += [
            f"    t{n} [label={_quoted(box.table)}];" for box, n in numbers.items() if box.segment == segment
        ]
        lines.append("  }")
    for arrow in _arrows(graph):
        colour = _CARRIED if arrow.crosses_a_cut else _FAINT
        ends = f"t{numbers[arrow.start]} -> t{numbers[arrow.end]}"
        lines.append(f'  {ends} [label="{arrow.label}", color="{colour}"];')
    return "\n".join([*lines, "}"])


def as_svg(graph: api.Graph) -> str:
    """Segments lie one above the other. In each, a table is to the right of all that it reads there."""
    direct = list(_arrows(graph))
    senders = {arrow.start for arrow in direct if arrow.crosses_a_cut}
    arrows = [
        replace(a, start=_Box(a.end.segment, a.start.table, True)) if a.crosses_a_cut else a for a in direct
    ]
    columns = _columns([*(arrow.start for arrow in arrows if arrow.crosses_a_cut), *_boxes(graph)], arrows)
    width = _COLUMN_WIDTH * max([4, *map(len, columns.values())]) + 2 * _MARGIN
    svg = Element(
        "svg", {"xmlns": "http://www.w3.org/2000/svg", "font-family": "sans-serif", "font-size": "11"}
    )
    _add(svg, "rect", width="100%", height="100%", fill="white")
    _add(
        svg, "text", f"{graph.name}, version {graph.version}. {_LEGEND}", x=_MARGIN, y=_MARGIN + 4, fill=_INK
    )
    corners: dict[_Box, tuple[int, int]] = {}
    top = 2 * _MARGIN
    for segment in range(len(graph.carried_bytes)):
        height = _HEADING_HEIGHT + _ROW_HEIGHT * max(map(len, columns[segment]), default=0)
        _add(svg, "rect", x=_MARGIN, y=top, width=width - 2 * _MARGIN, height=height, rx=8, fill=_BAND)
        _add(
            svg, "text", _heading(graph, segment), x=2 * _MARGIN, y=top + 24, font_size=14, font_weight="bold"
        )
        for x, column in enumerate(columns[segment]):
            for y, box in enumerate(column):
                corners[box] = 2 * _MARGIN + x * _COLUMN_WIDTH, top + _HEADING_HEIGHT + y * _ROW_HEIGHT
        top += height + _MARGIN
    for arrow in sorted(arrows, key=lambda each: each.crosses_a_cut):
        _draw_arrow(svg, arrow, corners[arrow.start], corners[arrow.end])
    tables = {table.name: table for table in graph.tables}
    for box, corner in corners.items():
        _draw_table(svg, tables[box.table], corner, is_inlet=box.is_inlet, is_sender=box in senders)
    svg.attrib |= {"width": str(width), "height": str(top), "viewBox": f"0 0 {width} {top}"}
    return tostring(svg, encoding="unicode")


def _segments(graph: api.Graph) -> dict[str, tuple[int, ...]]:
    """Dissolved glue is drawn where the last of its inputs is. Writers come before their readers."""
    segments = {table.name: table.segments or (0,) for table in graph.tables}
    glue = {table.name for table in graph.tables if not table.segments}
    for edge in graph.edges:
        if edge.reader in glue:
            segments[edge.reader] = (max(*segments[edge.reader], segments[edge.writer][0]),)
    return segments


def _boxes(graph: api.Graph) -> list[_Box]:
    return [_Box(segment, name) for name, segments in _segments(graph).items() for segment in segments]


def _arrows(graph: api.Graph) -> Iterator[_Arrow]:
    segments = _segments(graph)
    for edge in graph.edges:
        for reading in segments[edge.reader]:
            if earlier := [writing for writing in segments[edge.writer] if writing <= reading]:
                yield _Arrow(_Box(max(earlier), edge.writer), _Box(reading, edge.reader), edge)


def _heading(graph: api.Graph, segment: int) -> str:
    is_last = segment == len(graph.carried_bytes) - 1
    return f"Segment {segment}" + ("" if is_last else f", which hands on {graph.carried_bytes[segment]} B")


def _columns(boxes: Sequence[_Box], arrows: Sequence[_Arrow]) -> Mapping[int, list[list[_Box]]]:
    """Each segment's columns. A table sits near the mean row of its writers, which saves crossings."""
    writers: dict[_Box, list[_Box]] = {box: [] for box in boxes}
    for arrow in arrows:
        writers[arrow.end].append(arrow.start)
    depths: dict[_Box, int] = {}
    columns: dict[int, list[list[_Box]]] = defaultdict(list)
    for box in TopologicalSorter(writers).static_order():
        depths[box] = max((depths[writer] + 1 for writer in writers[box]), default=0)
        if depths[box] == len(columns[box.segment]):
            columns[box.segment].append([])
        columns[box.segment][depths[box]].append(box)
    rows: dict[_Box, int] = {}
    for column in (column for each in columns.values() for column in each):
        column.sort(key=lambda box: sum(rows[writer] for writer in writers[box]) / max(1, len(writers[box])))
        rows.update((box, row) for row, box in enumerate(column))
    return columns


def _draw_arrow(svg: Element, arrow: _Arrow, start: tuple[int, int], end: tuple[int, int]) -> None:
    x1, y1, x2, y2 = start[0] + _BOX_WIDTH, start[1] + _BOX_HEIGHT // 2, end[0], end[1] + _BOX_HEIGHT // 2
    bend, colour = (_COLUMN_WIDTH - _BOX_WIDTH) // 2, _CARRIED if arrow.crosses_a_cut else _FAINT
    curve = f"M{x1},{y1} C{x1 + bend},{y1} {x2 - bend},{y2} {x2},{y2} m-5,-3 l5,3 l-5,3"
    path = _add(svg, "path", d=curve, fill="none", stroke=colour, stroke_opacity=0.6)
    _add(path, "title", f"{arrow.edge.writer} to {arrow.edge.reader}: {', '.join(arrow.edge.values)}")
    if arrow.label:
        _add(
            svg,
            "text",
            arrow.label,
            x=(x1 + x2) // 2,
            y=(y1 + y2) // 2 - 2,
            fill=colour,
            font_size=9,
            text_anchor="middle",
        )


def _draw_table(
    svg: Element, table: api.GraphTable, corner: tuple[int, int], *, is_inlet: bool, is_sender: bool
) -> None:
    (x, y), group = corner, _add(svg, "g")
    _add(group, "title", f"{table.name}: {table.sram_blocks} SRAM and {table.tcam_blocks} TCAM blocks")
    dashes = "4 2" if len(table.segments) > 1 and not is_inlet else "none"
    _add(
        group,
        "rect",
        x=x,
        y=y,
        width=_BOX_WIDTH,
        height=_BOX_HEIGHT,
        rx=4,
        fill=_INLET if is_inlet else "white",
        stroke=_CARRIED if is_inlet or is_sender else _INK,
        stroke_dasharray=dashes,
    )
    label = table.name if len(table.name) <= _LONGEST_LABEL else "…" + table.name[1 - _LONGEST_LABEL :]
    _add(group, "text", label, x=x + _BOX_WIDTH // 2, y=y + 15, fill=_INK, text_anchor="middle")


def _add(parent: Element, tag: str, text: str | None = None, **attributes: object) -> Element:
    child = SubElement(
        parent, tag, {name.replace("_", "-"): str(value) for name, value in attributes.items()}
    )
    child.text = text
    return child


def _quoted(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
