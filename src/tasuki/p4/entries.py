"""The contents of tables. Keys are matched by position and actions by name, so entries survive a rewrite."""

from abc import abstractmethod
from collections.abc import Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import xxhash
from msgspec.structs import astuple

from tasuki.values.records import Record

ROW_ID_BITS = 53  # The most that every JSON parser keeps exact.


class Masked(Record, frozen=True, gc=False):
    """Matches where `key & mask == value`. Exact, lpm and ternary keys all take this form."""

    value: int
    mask: int

    def matches(self, key: int) -> bool:
        return key & self.mask == self.value


class Range(Record, frozen=True, gc=False):
    """Matches from low to high inclusive, comparing the key's bits as unsigned."""

    low: int
    high: int

    def matches(self, key: int) -> bool:
        return self.low <= key <= self.high


Match = Masked | Range


class Call(Record, frozen=True, gc=False):
    action: str
    arguments: tuple[int, ...] = ()


class Entry(Record, frozen=True):
    """One match for each key, and one call, or behind a selector a group: `calls[hash % len(calls)]`.

    The higher priority wins. It is 0 in a table that has no ternary or range key.
    An idle time-out concerns only the controller, and no packet can tell.
    """

    match: tuple[Match, ...]
    calls: tuple[Call, ...]
    priority: int = 0
    idle_timeout_ns: int = 0

    def __eq__(self, other: object) -> bool:
        """The idle time-out does not count."""
        return isinstance(other, Entry) and astuple(self)[:-1] == astuple(other)[:-1]

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __hash__(self) -> int:
        return hash(astuple(self)[:-1])


def row_id(match: Iterable[Match], priority: int, layout: str = "") -> int:
    """Number a row by its key alone, as every switch does. Rows of another `layout` get other numbers."""
    parts = [f"{m.low:x}-{m.high:x}" if isinstance(m, Range) else f"{m.value:x}&{m.mask:x}" for m in match]
    return xxhash.xxh3_64_intdigest(f"{layout}{priority} {' '.join(parts)}".encode()) >> (64 - ROW_ID_BITS)


def match_id(match: Iterable[Match]) -> int:
    """Number a row by its match alone."""
    return row_id(match, 0)


def by_precedence(rows: Iterable[Entry], *, priorities: bool) -> tuple[Entry, ...]:
    """Higher priority and then earlier, or without priorities the longer prefix and then the lower key."""
    if priorities:
        return tuple(sorted(rows, key=lambda row: -row.priority))

    def rank(row: Entry) -> tuple[int, list[int]]:
        match = [m for m in row.match if isinstance(m, Masked)]
        return -sum(m.mask.bit_count() for m in match), [m.value for m in match]

    return tuple(sorted(rows, key=rank))


class IndexedRows(Sequence[Entry]):
    """Rows that are too many to be tried one by one."""

    @abstractmethod
    def find(self, key: tuple[int, ...]) -> Entry | None:
        """Return the first row that matches a packet's key."""


@dataclass(frozen=True, slots=True)
class TableEntries:
    """Rows are in order of precedence, whatever the kind of table: the first that matches wins.

    `default` replaces the program's default action. A shard's rows may have `orders`, which are their places
    among the rows of the whole table.
    """

    rows: Sequence[Entry] = ()
    default: Call | None = None
    orders: tuple[int, ...] = ()
    further_defaults: tuple[Call, ...] = ()
    """If the default is a group, its other members. The table's selector then picks one for each miss."""

    @property
    def defaults(self) -> tuple[Call, ...]:
        return (self.default, *self.further_defaults) if self.default else ()

    def with_defaults(self, calls: Sequence[Call]) -> "TableEntries":
        return TableEntries(self.rows, calls[0] if calls else None, self.orders, tuple(calls[1:]))


_EMPTY = TableEntries()


@dataclass(frozen=True, slots=True)
class Entries:
    """By table name. A table with neither rows nor a default is absent.

    `presets` has the cells that each register starts with, by index. All other cells start as 0.
    """

    tables: Mapping[str, TableEntries] = field(default_factory=dict)
    presets: Mapping[str, Mapping[int, int]] = field(default_factory=dict)

    def of(self, table: str) -> TableEntries:
        return self.tables.get(table, _EMPTY)

    def restrict(self, tables: Container[str], registers: Container[str] = ()) -> "Entries":
        return Entries(
            {name: held for name, held in self.tables.items() if name in tables},
            {name: cells for name, cells in self.presets.items() if name in registers},
        )
