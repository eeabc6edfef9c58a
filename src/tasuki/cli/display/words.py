"""Formatting functions that the output of all commands shares."""

import time
from collections.abc import Collection, Iterable, Iterator, Sequence

from rich.console import RenderableType
from rich.padding import Padding
from rich.table import Column, Table
from rich.text import Text

from tasuki import api
from tasuki.values.printable import printable

Lines = Iterator[RenderableType]
Cell = Text | str | int | None

_COLOURS = {
    "green": ("live", "in_service", "ready", "up", "healthy"),
    "yellow": ("rolling_out", "draining", "reprogramming", "paused", "degraded"),
    "blue": ("drained", "off"),
    "red": ("down", "blocked", "silent", "stopped", "stranded"),
}


def plain(words: str, style: str = "") -> Text:
    """Names come from tenants' programs, and must not be able to steer the operator's terminal."""
    return Text(printable(words), style)


def state(name: str) -> Text:
    return Text(name.replace("_", " "), next(colour for colour, names in _COLOURS.items() if name in names))


def table(headings: Sequence[str], rows: Iterable[Sequence[Cell]]) -> Table:
    """A heading that begins with `>` is of numbers, and is set flush right."""
    columns = (
        Column(each.lstrip(">"), justify="right" if each.startswith(">") else "left", overflow="fold")
        for each in headings
    )
    shown = Table(*columns, box=None, pad_edge=False, header_style="bold", show_header=any(headings))
    for row in rows:
        shown.add_row(*map(_cell, row))
    return shown


def facts(*rows: tuple[str, Cell]) -> Table:
    """Return a table of labels and values, without the values that are None or empty."""
    return table(("", ""), ((Text(label, "dim"), value) for label, value in rows if value not in (None, "")))


def _cell(value: Cell) -> Text:
    if isinstance(value, int):
        return Text(f"{value:,}")
    return value if isinstance(value, Text) else plain(value or "-")


def indented(part: RenderableType, columns: int = 2) -> Padding:
    return Padding(part, (0, 0, 0, columns), expand=False)


def few(names: Collection[str], most: int = 8) -> str:
    rest = len(names) - most
    return ", ".join(list(names)[:most]) + (f" and {rest} more" if rest > 0 else "")


def counted(number: int, one: str, many: str | None = None) -> str:
    return f"{number:,} {one if number == 1 else many or one + 's'}"


def moment(time_s: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(time_s))


def reasons(found: Iterable[api.Reason], colour: str = "red") -> Lines:
    for reason in found:
        proof = " (proven: no placement exists)" if reason.proven else ""
        yield indented(Text.assemble(plain(f"{reason.code}{proof}: ", colour), plain(reason.message)))
        unnamed = [subject for subject in reason.subjects if subject not in reason.message]
        if any("," in subject for subject in unnamed) and len(unnamed) <= 12:
            yield from (indented(plain(subject, "dim"), 4) for subject in unnamed)
        elif unnamed:
            yield indented(plain(few(unnamed, 12), "dim"), 4)
        if reason.remedy:
            yield indented(plain(reason.remedy, "cyan"), 4)


def except_at(ports: Sequence[int]) -> str:
    """Finish a sentence that calls something live, by naming any ports that are out of reach."""
    if not ports:
        return ""
    numbers = ", ".join(map(str, ports))
    named = f"port {numbers}, which is" if len(ports) == 1 else f"ports {numbers}, which are"
    return f", except at {named} out of reach"
