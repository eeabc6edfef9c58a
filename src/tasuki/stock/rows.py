"""Turns a table's rows, and the writes to them, into the rows of its `find` and `call`. No I/O.

A row of `find` is for one replica, and for a range of revisions. A write adds rows for its revision and all
later ones, and cuts short the ranges of the rows that it replaces. No packet has that revision until the
write has been answered, so no packet can see any of those steps.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain, islice
from typing import NamedTuple

from sortedcontainers import SortedDict

from tasuki import p4
from tasuki.errors import InputError
from tasuki.stock import base, tables
from tasuki.stock.renaming import action_name
from tasuki.stock.tables import LinkedTable

_ONES = (1 << base.NUMBER_BITS) - 1
_OF_A_DEFAULT, _LOWEST, _HIGHEST = 1, 2, (1 << 31) - 1
"""P4Runtime's priorities."""
_STEP = 1 << 10

RowKey = tuple[tuple[p4.Match, ...], int] | None
"""A row's match and priority, or None for the default action."""


class StockRow(NamedTuple):
    """Of two rows with one priority the lower `order` wins. `cell` is its `state_id`, if it is counted."""

    calls: tuple[p4.Call, ...]
    order: int = 0
    cell: int | None = None


class Step(NamedTuple):
    """Rows of the linked program, each with its table, to insert or else to delete."""

    is_insertion: bool
    rows: list[tuple[str, p4.Entry]]


Updates = Iterator[Step]
"""To be made in order, and after all earlier updates of the table, since numbers are used again at once."""
_Run = tuple[int, tuple[p4.Call, ...]]
"""Some calls, behind the number of the first."""


class Numbers:
    """Hands out runs of numbers. A run that is given back serves the next one of its length."""

    def __init__(self, first: int = 0) -> None:
        self.end, self.taken = first, 0
        self._free: defaultdict[int, list[int]] = defaultdict(list)

    def take(self, count: int = 1) -> int:
        self.taken += count
        if self._free[count]:
            return self._free[count].pop()
        self.end += count
        return self.end - count

    def give_back(self, first: int, count: int = 1) -> None:
        self.taken -= count
        self._free[count].append(first)


class TableRoom:
    """What all the replicas of one table share."""

    def __init__(self, table: LinkedTable) -> None:
        self.table, self.rows = table, 0
        self.calls, self.cells = Numbers(tables.NO_CALL + 1), Numbers()


class _HeldRow(NamedTuple):
    """A row of `find`. One that `is_relabelled` has left its calls and its counter to a later one."""

    key: RowKey
    row: StockRow
    first_call: int
    cell: int
    label: int
    first: int
    last: int = _ONES
    is_relabelled: bool = False


class TableRows:
    """One replica of one table.

    `counted` has the `StockRow.cell` that each cell of the table's counts is for. A *label* is a row's
    priority on the switch. BMv2 does not define which of two equal ones wins, so where rows may overlap each
    has its own.
    """

    def __init__(self, room: TableRoom, replica: int) -> None:
        self.counted: dict[int, int] = {}
        self._room, self._table, self._replica = room, room.table, replica
        self._is_ranked = room.table.source.has_priorities or bool(room.table.source.const_entries)
        self._live: dict[RowKey, _HeldRow] = {}
        self._ended: list[_HeldRow] = []
        self._labels: SortedDict = SortedDict()
        self._runs: dict[tuple[p4.Call, ...], int] = {}  # Rows with equal calls share them.
        self._callers: Counter[int] = Counter()  # How many rows have each first call.
        self._own_calls = 0

    def key_of(self, match: Iterable[p4.Match], priority: int) -> RowKey:
        parts: list[p4.Match] = []
        for part, bits in zip(match, self._table.key_bits, strict=True):
            ones = (1 << bits) - 1
            if isinstance(part, p4.Range):
                parts.append(p4.Range(part.low, min(part.high, ones)))
            else:
                parts.append(p4.Masked(part.value, part.mask & ones))
        return tuple(parts), priority

    def first_rows(self, held: p4.TableEntries) -> dict[RowKey, StockRow | None]:
        """Return the changes that give an empty replica these entries."""
        source = self._table.source
        changes: dict[RowKey, StockRow | None] = {None: StockRow(held.defaults)} if held.default else {}
        for place, entry in enumerate(source.const_entries or held.rows):
            if any(isinstance(part, p4.Range) and part.low > part.high for part in entry.match):
                continue  # It matches nothing, and P4Runtime would reject it.
            cell = (
                p4.state_id(entry.match, entry.priority, source.key_changes) if self._table.counts else None
            )
            key = self.key_of(entry.match, 0 if source.const_entries else entry.priority)
            changes.setdefault(key, StockRow(entry.calls, held.orders[place] if held.orders else place, cell))
        return changes

    def require_room(self, changes: Mapping[RowKey, StockRow | None]) -> None:
        """Raise `InputError` unless `apply` is sure to find room.

        A replica keeps to its own share, so one that is ahead cannot take the room that another needs to
        catch up. With nothing below its floor, its share holds any one write.
        """
        new = [row for row in changes.values() if row]
        is_tight = self._is_ranked and self._labelled(changes) is None
        rows = len(new) + (len(self._live.keys() - changes.keys()) if is_tight else 0)
        calls = sum(map(len, {row.calls for row in new} - self._runs.keys()))
        source = self._table.source
        for more, own, shared, most in (
            (rows, len(self._live) + len(self._ended), self._room.rows, tables.most_rows(source)),
            (calls, self._own_calls, self._room.calls.taken, tables.most_calls(source)),
        ):
            if own + more > most or shared + more > tables.REPLICAS * most:
                raise InputError(f"The stock switch has no room for more rows of {source.name}.")

    def apply(self, revision: int, changes: Mapping[RowKey, StockRow | None]) -> Updates:
        """Put rows in force from a revision on, which must be later than any before. None deletes a row."""
        labels = self._labelled(changes) if self._is_ranked else SortedDict()
        replaced = [self._live.pop(key) for key in changes.keys() & self._live.keys()]
        begun, runs = list[_HeldRow](), list[_Run]()
        if labels is None:
            labels = self._spread(changes)
            for held in (each for each in self._live.values() if each.key):
                replaced.append(held._replace(is_relabelled=True))
                begun.append(held._replace(label=labels[_rank(held.key, held.row)], first=revision))
        self._labels = labels
        begun += (self._new(key, row, revision, runs) for key, row in changes.items() if row is not None)
        ended = [held._replace(last=revision - 1) for held in replaced]
        self._ended += ended
        self._live.update((held.key, held) for held in begun)
        self._room.rows += len(begun)
        return chain(
            self._cutting_short(replaced, ended),
            _steps(chain(self._calls_of(runs), map(self._found_by, begun)), is_insertion=True),
        )

    def has_rows_before(self, floor: int) -> bool:
        return bool(self._ended) and self._ended[0].last < floor

    def collect(self, floor: int) -> Updates:
        """Delete the rows that no revision from `floor` on can meet."""
        gone = [held for held in self._ended if held.last < floor]
        del self._ended[: len(gone)]
        return self._delete(gone)

    def clear(self) -> Updates:
        gone, self._ended, self._live = [*self._ended, *self._live.values()], [], {}
        self._labels = SortedDict()
        return self._delete(gone)

    # Labels

    def _labelled(self, changes: Mapping[RowKey, StockRow | None]) -> SortedDict | None:
        """Return the labels after some changes, or None if a new row has no gap between its neighbours."""
        if not self._labels:
            return self._spread(changes)
        labels = self._labels.copy()
        for key in changes.keys() & self._live.keys() - {None}:
            del labels[_rank(key, self._live[key].row)]
        for rank in sorted(_ranks(changes), reverse=True):
            place = labels.bisect(rank)
            low = labels.peekitem(place - 1)[1] if place else _LOWEST - 1
            above, high = labels.peekitem(place) if place < len(labels) else (None, _HIGHEST + 1)
            if high - low < 2:
                return None
            if above and above[0] == rank[0]:  # Orders only rise, so no row will ever come between the two.
                labels[rank] = high - 1
            elif above and not place:
                labels[rank] = high - min(_STEP, (high - low) // 2)
            else:
                labels[rank] = low + (
                    min(_STEP, (high - low) // 2) if place and not above else (high - low) // 2
                )
        return labels

    def _spread(self, changes: Mapping[RowKey, StockRow | None]) -> SortedDict:
        staying = {key: held.row for key, held in self._live.items()}
        ranks = sorted(_ranks({**staying, **changes}))
        gap = (_HIGHEST - _LOWEST) // (len(ranks) + 1)
        return SortedDict({rank: _LOWEST + gap * place for place, rank in enumerate(ranks, 1)})

    # Rows

    def _new(self, key: RowKey, row: StockRow, revision: int, new_runs: list[_Run]) -> _HeldRow:
        if key is None:
            label = _OF_A_DEFAULT
        elif self._is_ranked:
            label = self._labels[_rank(key, row)]
        else:
            label = _LOWEST + sum(part.mask.bit_count() for part in key[0] if isinstance(part, p4.Masked))
        if row.calls and row.calls not in self._runs:
            self._runs[row.calls] = self._room.calls.take(len(row.calls))
            self._own_calls += len(row.calls)
            new_runs.append((self._runs[row.calls], row.calls))
        first_call, cell = self._runs.get(row.calls, tables.NO_CALL), tables.NO_CELL
        self._callers[first_call] += 1
        if row.cell is not None:
            cell = self._room.cells.take()
            self.counted[cell] = row.cell
        return _HeldRow(key, row, first_call, cell, label, revision)

    def _cutting_short(self, replaced: list[_HeldRow], ended: list[_HeldRow]) -> Updates:
        """A row's shorter range comes before its longer one goes, so earlier revisions always find one."""
        insertions = _steps(map(self._found_by, ended), is_insertion=True)
        deletions = _steps(map(self._found_by, replaced), is_insertion=False)
        return chain.from_iterable(zip(insertions, deletions, strict=True))

    def _delete(self, gone: list[_HeldRow]) -> Updates:
        self._room.rows -= len(gone)
        runs = list[_Run]()
        for held in (each for each in gone if not each.is_relabelled):
            self._callers[held.first_call] -= 1
            if (calls := held.row.calls) and not self._callers[held.first_call]:
                del self._callers[held.first_call], self._runs[calls]
                self._own_calls -= len(calls)
                self._room.calls.give_back(held.first_call, len(calls))
                runs.append((held.first_call, calls))
            if self.counted.pop(held.cell, None) is not None:
                self._room.cells.give_back(held.cell)
        return _steps(chain(map(self._found_by, gone), self._calls_of(runs)), is_insertion=False)

    def _found_by(self, held: _HeldRow) -> tuple[str, p4.Entry]:
        keys, calls = zip(self._table.source.keys, self._table.key_bits, strict=True), held.row.calls
        anything = (
            p4.Range(0, (1 << bits) - 1) if key.kind == "range" else p4.Masked(0, 0) for key, bits in keys
        )
        match = (
            *(held.key[0] if held.key else anything),
            p4.Masked(self._replica, _ONES),
            p4.Range(held.first, held.last),
        )
        found = self._table.found(held.first_call, len(calls), held.cell, hit=bool(held.key and calls))
        return self._table.name, p4.Entry(match, (found,), held.label)

    def _calls_of(self, runs: list[_Run]) -> Iterator[tuple[str, p4.Entry]]:
        for first, calls in runs:
            for number, call in enumerate(calls, first):
                renamed = p4.Call(action_name(self._table.name, call.action), call.arguments)
                yield self._table.calls_name, p4.Entry((p4.Masked(number, _ONES),), (renamed,))


def _steps(rows: Iterator[tuple[str, p4.Entry]], *, is_insertion: bool) -> Updates:
    while some := list(islice(rows, tables.ROWS_IN_A_STEP)):
        yield Step(is_insertion, some)


def _rank(key: RowKey, row: StockRow) -> tuple[int, int]:
    return key[1] if key else 0, -row.order


def _ranks(rows: Mapping[RowKey, StockRow | None]) -> list[tuple[int, int]]:
    return [_rank(key, row) for key, row in rows.items() if key and row is not None]
