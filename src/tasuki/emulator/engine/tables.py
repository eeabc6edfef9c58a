"""Lays a segment's entries out as the words of a bank, which native/lookup.c reads.

A key is never assembled. A table's *columns* are the slots that already hold its key's fields, and
each row is masked and shifted to suit them. The bank starts with the address of each table, which is:

    columns, words of data, rows, groups, filters; the columns' slots
    the rows, each (mask, low, span) for every column and then its data; a last row for a miss
    the index
"""

import itertools
import math
from array import array
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from tasuki.emulator.engine.bytecode import Label
from tasuki.emulator.engine.codegen.values import Stored
from tasuki.emulator.engine.indexes import Row, build_index
from tasuki.emulator.engine.memory import WORD_BITS, WORD_MASK
from tasuki.errors import UnsupportedError
from tasuki.p4 import Call, Entries, Entry, Masked, Range, Table

_MOST_ROWS_PER_ENTRY = 256

_Box = tuple[tuple[int, int], ...]


@dataclass(frozen=True, slots=True)
class TablePlan:
    """What the compiled code expects of one table.

    A row's data is its *call*: the address of its action's code, unless all actions share theirs, and
    then the arguments. Behind a selector it is instead the bank address and the number of a list of
    calls. With a direct counter, the row's number goes first.
    """

    table: Table
    keys: tuple[Stored, ...]
    code: Mapping[tuple[str | None, bool], Label]  # by action and hit
    call_words: int

    @property
    def dispatches(self) -> bool:
        return len(set(self.code.values())) > 1

    @property
    def data_words(self) -> int:
        return (self.table.direct_counter is not None) + (2 if self.table.selector else self.call_words)


def check_ranges(plan: TablePlan) -> None:
    """A range over n pieces takes up to 2n - 1 rows, and an entry takes the product over its ranges."""
    ranges = (stored for key, stored in zip(plan.table.keys, plan.keys, strict=True) if key.kind == "range")
    if math.prod(2 * len(stored.pieces) - 1 for stored in ranges) > _MOST_ROWS_PER_ENTRY:
        raise UnsupportedError(f"Table {plan.table.name} has more wide range keys than a switch can run.")


def rows_of(table: Table, entries: Entries) -> tuple[Entry, ...]:
    return table.const_entries or entries.of(table.name).rows


def lay_out(plans: Sequence[TablePlan], entries: Entries) -> "array[int]":
    words = array("Q", [0] * len(plans))
    for number, plan in enumerate(plans):
        words[number] = _TableWriter(plan, words).write(entries)
    return words


class _TableWriter:
    def __init__(self, plan: TablePlan, words: "array[int]") -> None:
        self._plan = plan
        self._words = words
        self._dispatches = plan.dispatches
        self._parameters = {action.name: action.parameters for action in plan.table.actions}
        self._key_masks = [-1 if key.mask is None else key.mask for key in plan.table.keys]
        self._slots = [piece.slot for stored in plan.keys for piece in stored.pieces]
        columns = itertools.count()
        self._keys = [[(next(columns), *placed) for placed in stored.placed()] for stored in plan.keys]

    def write(self, entries: Entries) -> int:
        """Appends the table, and returns its address."""
        table = self._plan.table
        rows = [
            row
            for number, entry in enumerate(rows_of(table, entries))
            for row in self._rows(entry, self._data(number, entry.calls, hit=True))
        ]
        nothing = (0,) * len(self._slots)
        default = entries.of(table.name).default or table.default
        miss = Row(nothing, nothing, (), self._data(0, [default], hit=False))
        index = build_index(rows, self._slots)
        words = self._words
        address = len(words)
        words.extend((len(self._slots), self._plan.data_words, len(rows), index.groups, index.filters))
        words.extend(self._slots)
        for row in (*rows, miss):
            for column in zip(row.masks, row.lows, row.spans or nothing, strict=True):
                words.extend(column)
            words.extend(row.data)
        words.extend(index.words)
        return address

    def _rows(self, entry: Entry, data: Sequence[int]) -> Iterator[Row]:
        """One row, unless a range is over a field in several pieces."""
        masks, lows, spans = ([0] * len(self._slots) for _ in range(3))
        ranges = []
        for match, key_mask, pieces in zip(entry.match, self._key_masks, self._keys, strict=True):
            mask, value = (match.mask & key_mask, match.value) if isinstance(match, Masked) else (key_mask, 0)
            if value & ~mask:
                return
            for column, low, piece in pieces:
                ones = (1 << piece.bits) - 1
                masks[column] = (mask >> low & ones) << piece.shift
                lows[column] = (value >> low & ones) << piece.shift
            if isinstance(match, Range):
                ranges.append((pieces, _boxes(match.low, match.high, [piece.bits for _, _, piece in pieces])))
        for boxes in itertools.product(*(choices for _, choices in ranges)):
            for (pieces, _), box in zip(ranges, boxes, strict=True):
                for (column, _, piece), (low, high) in zip(pieces, box, strict=True):
                    lows[column], spans[column] = low << piece.shift, high - low << piece.shift
            yield Row(tuple(masks), tuple(lows), tuple(spans) if any(spans) else (), data)

    def _data(self, number: int, calls: Sequence[Call | None], *, hit: bool) -> list[int]:
        data = [] if self._plan.table.direct_counter is None else [number]
        if self._plan.table.selector is None:
            return data + self._call(calls[0], hit=hit)
        data += (len(self._words), len(calls))
        for call in calls:
            self._words.extend(self._call(call, hit=hit))
        return data

    def _call(self, call: Call | None, *, hit: bool) -> list[int]:
        words = [self._plan.code[call.action if call else None, hit].address] if self._dispatches else []
        if call:
            for parameter, argument in zip(self._parameters[call.action], call.arguments, strict=True):
                words += [argument >> low & WORD_MASK for low in range(0, parameter.bits, WORD_BITS)]
        return words + [0] * (self._plan.call_words - len(words))


def _boxes(low: int, high: int, widths: Sequence[int]) -> list[_Box]:
    """A range of numbers as a union of boxes, each a range for every digit. The lowest digit is first."""
    if low > high:
        return []
    if len(widths) <= 1:
        return [((low, high),) * len(widths)]
    lower_bits = sum(widths[:-1])
    ones = (1 << lower_bits) - 1
    first, last = low >> lower_bits, high >> lower_bits
    if first == last:
        parts = [(first, last, low & ones, high & ones)]
    elif low & ones == 0 and high & ones == ones:
        parts = [(first, last, 0, ones)]
    else:
        parts = [
            (first, first, low & ones, ones),
            (first + 1, last - 1, 0, ones),
            (last, last, 0, high & ones),
        ]
    return [
        (*box, (top_low, top_high))
        for top_low, top_high, rest_low, rest_high in parts
        if top_low <= top_high
        for box in _boxes(rest_low, rest_high, widths[:-1])
    ]
