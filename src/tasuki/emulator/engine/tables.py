"""Lays a segment's entries out as the words of a bank, which native/lookup.c reads.

Code knows only a table's *shape*: how many words its key and its rows' data have. It assembles the key,
and is handed the data of the winning row. So rows and indexes can change without any change of code.

The bank starts with the address of each table. A table is:

    the kind of its index, the index's number of parts, and the number of rows
    for each word of a range in the key, 1 if it is that range's last
    the rows, in order of precedence, and then one for a miss, which matches any key
    the index, from the start of a cache line

An entry is always one row: a word of mask or of lower bound for each word of the key, a word of value or of
upper bound for each, and then its data.
"""

from array import array
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from tasuki.emulator.engine.indexes import KeyLayout, Row, build_index, pad_to_cache_line
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES, words_for
from tasuki.p4 import Call, Entries, Entry, Masked, Table


class Shape(NamedTuple):
    """A table's widths. Its key is `masked_words` and then `range_words`."""

    masked_words: int
    range_words: int
    data_words: int

    @property
    def key_words(self) -> int:
        return self.masked_words + self.range_words


@dataclass(frozen=True, slots=True)
class TablePlan:
    """What the compiled code expects of one table.

    A row's data is its *call*: the number of the branch that its action takes, unless there is only one, and
    then the arguments. Behind a selector it is instead the bank address and the length of a list of calls.
    With a direct counter, the row's number goes first.
    """

    table: Table
    key: KeyLayout
    branches: Mapping[tuple[str | None, bool], int]  # by action and hit
    call_words: int

    @property
    def dispatches(self) -> bool:
        return any(self.branches.values())

    @property
    def shape(self) -> Shape:
        data_words = 2 if self.table.selector else self.call_words
        data_words += self.table.direct_counter is not None
        return Shape(self.key.masked_words, self.key.words - self.key.masked_words, data_words)


def rows_of(table: Table, entries: Entries) -> tuple[Entry, ...]:
    return table.const_entries or entries.of(table.name).rows


def lay_out(plans: Sequence[TablePlan], entries: Entries) -> "array[int]":
    """Returns the words of a bank that holds these entries."""
    words = array("Q", [0] * len(plans))
    for number, plan in enumerate(plans):
        words[number] = _TableWriter(plan, words).write(entries)
    return words


class _TableWriter:
    """Keys and data are built as Python integers, whose lowest word comes first in the bank."""

    def __init__(self, plan: TablePlan, words: "array[int]") -> None:
        self._plan = plan
        self._words = words
        self._dispatches = plan.dispatches
        self._parameters = {action.name: action.parameters for action in plan.table.actions}

    def write(self, entries: Entries) -> int:
        """Appends the table, and returns its address."""
        table, key, words = self._plan.table, self._plan.key, self._words
        rows = []
        for number, entry in enumerate(rows_of(table, entries)):
            if row := self._row(entry, self._data(number, entry.calls, hit=True)):
                rows.append(row)
        default = entries.of(table.name).default or table.default
        upper_bounds = (1 << key.words * WORD_BITS) - (1 << key.masked_words * WORD_BITS)
        miss = Row(0, upper_bounds, self._data(0, [default], hit=False))
        index = build_index(rows, key)

        address = len(words)
        words.extend((index.kind, index.parts, len(rows)))
        for field in key.ranges:
            words.extend([0] * (words_for(field.bits) - 1) + [1])
        key_bytes, data_bytes = key.words * WORD_BYTES, self._plan.shape.data_words * WORD_BYTES
        for first, second, data in (*rows, miss):
            words.frombytes(first.to_bytes(key_bytes, "little") + second.to_bytes(key_bytes, "little"))
            words.frombytes(data.to_bytes(data_bytes, "little"))
        pad_to_cache_line(words)
        words.extend(index.words)
        return address

    def _row(self, entry: Entry, data: int) -> Row | None:
        """Returns None for an entry that no key can match."""
        first = second = 0
        for match, field in zip(entry.match, self._plan.key.fields, strict=True):
            ones = (1 << field.bits) - 1
            if isinstance(match, Masked):
                if match.value & ~(match.mask & ones):
                    return None
                first |= (match.mask & ones) << field.position
                second |= match.value << field.position
            else:
                if match.low > min(match.high, ones):
                    return None
                first |= match.low << field.position
                second |= min(match.high, ones) << field.position
        return Row(first, second, data)

    def _data(self, number: int, calls: Sequence[Call | None], *, hit: bool) -> int:
        if self._plan.table.selector is None:
            data = self._call(calls[0], hit=hit)
        else:
            data = len(self._words) | len(calls) << WORD_BITS
            call_bytes = self._plan.call_words * WORD_BYTES
            for call in calls:
                self._words.frombytes(self._call(call, hit=hit).to_bytes(call_bytes, "little"))
        return data if self._plan.table.direct_counter is None else number | data << WORD_BITS

    def _call(self, call: Call | None, *, hit: bool) -> int:
        data = position = 0
        if self._dispatches:
            data, position = self._plan.branches[call.action if call else None, hit], WORD_BITS
        if call:
            for parameter, argument in zip(self._parameters[call.action], call.arguments, strict=True):
                data |= argument << position
                position += words_for(parameter.bits) * WORD_BITS
        return data
