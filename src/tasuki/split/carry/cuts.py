"""Turns the search's choice of segments into what each segment computes and what crosses each cut."""

from collections.abc import Collection, Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import chain

from msgspec import structs

from tasuki.split.carry.abstraction import Abstraction
from tasuki.split.carry.coding import coding_of
from tasuki.split.carry.layout import CutLayout, LayoutPlanner
from tasuki.split.carry.slots import best_matched
from tasuki.split.dataflow import Term, TermUse, Unit, UseTracker
from tasuki.split.naming import unnumbered


@dataclass(frozen=True, slots=True)
class SegmentPart:
    """One segment. `uses` has every term that it needs. The last has no `outgoing`."""

    units: tuple[Unit, ...]
    uses: Mapping[Term, TermUse]
    incoming: CutLayout
    outgoing: CutLayout | None


Layouts = dict[Hashable, CutLayout]
"""The cuts of one abstraction that have been laid out, each by the nodes before it and the segments after."""


def parts_of(
    abstraction: Abstraction, segments: Sequence[Sequence[int]], layouts: Layouts | None = None
) -> list[SegmentPart]:
    """Build each `SegmentPart`, from the last back, since a cut carries only what is needed after it.

    `layouts` is a cache that this reads and fills, since the splits of one search share most of their cuts.
    """
    return _Cutter(abstraction, segments).parts({} if layouts is None else layouts)


class _Cutter:
    def __init__(self, abstraction: Abstraction, segments: Sequence[Sequence[int]]) -> None:
        self._abstraction, self._flow, self._segments = abstraction, abstraction.flow, segments
        self._first_segment = {node: k for k, nodes in reversed(list(enumerate(segments))) for node in nodes}
        self._frame = abstraction.points.frame
        self._still_read = UseTracker(
            field for use in self._frame.kept() for field in self._frame.occupied(use)
        )

    def parts(self, layouts: Layouts) -> list[SegmentPart]:
        parts: list[SegmentPart] = []
        outgoing: CutLayout | None = None
        for k in reversed(range(len(self._segments))):
            units, earlier = self._units(k), self._from_earlier(k)
            wanted = [use for unit in units for use in unit.uses]
            wanted += (outgoing or self._flow.departure).uses()
            demand = UseTracker(wanted, earlier.__contains__, within=self._abstraction.points.inputs)
            uses = demand.uses
            _check_sources((uses.keys() - earlier) & self._abstraction.writer.keys(), units)
            for use in (use for use in uses.values() if use.term.kind == "parsed"):
                for care in demand.cases(use.term):
                    self._still_read.add(self._frame.occupied(TermUse(use.term, use.bits, care)))
            cut = frozenset(chain(*self._segments[:k])), tuple(map(tuple, self._segments[k:]))
            if cut not in layouts:
                layouts[cut] = self._layout(earlier & uses.keys(), demand, k, outgoing) if k else CutLayout()
            incoming = layouts[cut]
            parts.append(SegmentPart(units, uses, incoming, outgoing))
            outgoing = incoming
        return parts[::-1]

    def _units(self, k: int) -> tuple[Unit, ...]:
        """Of a table that is repeated, only the first copy counts packets."""
        return tuple(
            unit
            if self._first_segment[i] == k
            else structs.replace(
                unit, table=replace(unit.table, direct_counter=None, has_idle_timeouts=False)
            )
            for i in sorted(self._segments[k])
            if isinstance(unit := self._abstraction.nodes[i], Unit)
        )

    def _from_earlier(self, k: int) -> set[Term]:
        """The points that the segment gets by a link, if it needs them."""
        here, writers = set(self._segments[k]), self._abstraction.writer
        made = {point for point, i in writers.items() if i not in here and self._first_segment[i] < k}
        return made | {leaf for leaf in self._flow.parsed.values() if leaf.kind == "arrival" and k}

    def _layout(
        self, crossing: Iterable[Term], demand: UseTracker, k: int, later: CutLayout | None
    ) -> CutLayout:
        passes = self._abstraction.passes
        # By name, so that a value keeps its place when an edit gives it another writer.
        by_name = sorted(crossing, key=lambda term: (unnumbered(term.description), term.index))
        values = [coding_of(term, demand, narrow="narrow" in passes) for term in by_name]
        matched = best_matched(self._flow, self._frame, values) if "park" in passes else None
        nodes = (self._abstraction.nodes[i] for i, first in self._first_segment.items() if first < k)
        done = sum(1 << node.number for node in nodes if isinstance(node, Unit))
        flags = {f: flag for f, flag in self._abstraction.points.flags.items() if not f.origins & ~done}
        # A segment that is told the parser's choice cannot make it again, so it must pass it on.
        choices = later.choices if later else self._frame.choices.values()
        planner = LayoutPlanner(self._flow, self._abstraction.points, passes, self._still_read, choices)
        return planner.lay_out(values, flags, matched)


def _check_sources(needed_here: Collection[Term], units: Sequence[Unit]) -> None:
    """A result that nothing yields would read as 0, and mangle packets without a word."""
    yielded = {result for unit in units for result in unit.results}
    for term in needed_here:
        if term.kind == "result" and term not in yielded:
            raise RuntimeError(f"the search put {term.site} after a segment that needs its {term.label}")
