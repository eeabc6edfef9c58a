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

from tasuki.emulator.engine.direct import RowCounters
from tasuki.emulator.engine.indexes import KeyLayout, Row, build_index, pad_to_cache_line
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES, words_for
from tasuki.p4 import Call, Entries, Entry, Masked, Table, is_added, state_id

_HALF_WORD_MASK = (1 << 32) - 1


class Argument(NamedTuple):
    """How a row holds an argument. One that may be negative has a sign bit above its parameter's bits."""

    bits: int
    signed: bool


def arguments_of(table: Table) -> dict[str, tuple[Argument, ...]]:
    """Return how the table's rows hold the arguments of each action."""
    signed, arguments = table.signed_parameters(), {}
    for action in table.actions:
        signs = [(action.name, position) in signed for position in range(len(action.parameters))]
        pairs = zip(action.parameters, signs, strict=True)
        arguments[action.name] = tuple(Argument(parameter.bits + sign, sign) for parameter, sign in pairs)
    return arguments


class Shape(NamedTuple):
    """A table's widths. Its key is `masked_words` and then `range_words`."""

    masked_words: int
    range_words: int
    data_words: int

    @property
    def key_words(self) -> int:
        return self.masked_words + self.range_words


@dataclass(frozen=True, slots=True)
class RowFormat:
    """What the compiled code expects of one table's rows. A switch keeps this, and not the program.

    A row's data is its *call*: the number of the branch that its action takes, unless there is only one, and
    then the arguments. Behind a selector it is instead the bank address and the length of a list of calls.
    With a direct counter, the number of the row's slot goes first. For a direct meter that has rates, the
    row's id goes last.

    Keys and data are built as Python integers, whose lowest word comes first in the bank.
    """

    name: str
    key: KeyLayout
    branches: Mapping[tuple[str | None, bool], int]  # by action and hit
    dispatches: bool
    call_words: int
    arguments: Mapping[str, tuple[Argument, ...]]
    default: Call | None
    has_priorities: bool
    has_selector: bool
    has_counter: bool
    has_row_id: bool
    key_changes: str
    counts_only_hits: bool  # Its counter is not the program's, and only shows which rows are idle.

    @classmethod
    def of(
        cls, table: Table, key: KeyLayout, branches: Mapping[tuple[str | None, bool], int], call_words: int
    ) -> "RowFormat":
        return cls(
            table.name,
            key,
            branches,
            dispatches=any(branches.values()),
            call_words=call_words,
            arguments=arguments_of(table),
            default=table.default,
            has_priorities=table.has_priorities,
            has_selector=table.selector is not None,
            has_counter=table.direct_counter is not None,
            counts_only_hits=is_added(table.direct_counter or ""),
            key_changes=table.key_changes,
            has_row_id=table.direct_meter is not None and table.direct_meter.gives_row_id,
        )

    @property
    def shape(self) -> Shape:
        data_words = (2 if self.has_selector else self.call_words) + self.has_counter + self.has_row_id
        return Shape(self.key.masked_words, self.key.words - self.key.masked_words, data_words)

    def bounds(self, numbers: Sequence[int]) -> tuple[int, int] | None:
        """Lay out each key's mask and value, or lower and upper bound. Return None if no key can match."""
        if len(numbers) != 2 * len(self.key.fields):
            return None
        firsts = seconds = 0
        for field, first, second in zip(self.key.fields, numbers[::2], numbers[1::2], strict=True):
            ones = (1 << field.bits) - 1
            if field.is_range:
                second = min(second, ones)
            else:
                first &= ones
            if first > second if field.is_range else second & ~first:
                return None
            firsts |= first << field.position
            seconds |= second << field.position
        return firsts, seconds

    def rank(self, priority: int, masks: int) -> int:
        """The higher rank wins: the higher priority, or in a table without those the longer prefix."""
        return priority if self.has_priorities else masks.bit_count()

    def can_hold(self, calls: Sequence[Call]) -> bool:
        for call in calls:
            forms = self.arguments.get(call.action)
            if forms is None or len(forms) != len(call.arguments):
                return False
            for argument, (bits, signed) in zip(call.arguments, forms, strict=True):
                if argument >> bits - signed:
                    return False
        return bool(calls)

    def call(self, call: Call | None, *, hit: bool) -> int:
        data = position = 0
        if self.dispatches:
            data, position = self.branches[call.action if call else None, hit], WORD_BITS
        if call:
            for (bits, signed), argument in zip(self.arguments[call.action], call.arguments, strict=True):
                data |= (argument % (1 << bits) if signed else argument) << position
                position += words_for(bits) * WORD_BITS
        return data

    def with_row_id(self, data: int, number: int) -> int:
        return data | number << (self.shape.data_words - 1) * WORD_BITS

    def call_list(self, calls: Sequence[Call | None], *, hit: bool) -> bytes:
        return b"".join(
            self.call(call, hit=hit).to_bytes(self.call_words * WORD_BYTES, "little") for call in calls
        )


def rows_of(table: Table, entries: Entries) -> tuple[Entry, ...]:
    return table.const_entries or entries.of(table.name).rows


def lay_out(
    formats: Sequence[RowFormat], tables: Mapping[str, Table], entries: Entries
) -> tuple["array[int]", dict[str, bytes]]:
    """Return the words of a bank that holds these entries, and each table's ranks.

    Those have a word for each row: its rank, and in the lower half its place among the entries.
    """
    words, ranks = array("Q", [0] * len(formats)), {}
    for number, form in enumerate(formats):
        given = rows_of(tables[form.name], entries)
        rows, ranks[form.name] = _rows(form, given, entries.of(form.name).orders or range(len(given)), words)
        default = entries.of(form.name).default or form.default
        miss = _data(form, RowCounters.NO_SLOT, [default], words, hit=False)
        words[number] = _append_table(form, rows, miss, words)
    return words, ranks


def _rows(
    form: RowFormat, entries: Sequence[Entry], orders: Sequence[int], words: "array[int]"
) -> tuple[list[Row], bytes]:
    rows, ranks = [], array("Q")
    for number, entry in enumerate(entries):
        numbers: list[int] = []
        for match in entry.match:
            numbers += (match.mask, match.value) if isinstance(match, Masked) else (match.low, match.high)
        if bounds := form.bounds(numbers):
            data = _data(form, number, entry.calls, words, hit=True)
            if form.has_row_id:
                data = form.with_row_id(data, state_id(entry.match, entry.priority, form.key_changes))
            rows.append(Row(*bounds, data))
            ranks.append((form.rank(entry.priority, bounds[0]) & _HALF_WORD_MASK) << 32 | orders[number])
    return rows, ranks.tobytes()


def _data(form: RowFormat, slot: int, calls: Sequence[Call | None], words: "array[int]", *, hit: bool) -> int:
    """Return a row's data. A selector's calls are appended to the bank."""
    if form.has_selector:
        data = len(words) | len(calls) << WORD_BITS
        words.frombytes(form.call_list(calls, hit=hit))
    else:
        data = form.call(calls[0], hit=hit)
    return slot | data << WORD_BITS if form.has_counter else data


def _append_table(form: RowFormat, rows: list[Row], miss_data: int, words: "array[int]") -> int:
    """Append a table to the bank, and return its address."""
    key, address = form.key, len(words)
    upper_bounds = (1 << key.words * WORD_BITS) - (1 << key.masked_words * WORD_BITS)
    index = build_index(rows, key)
    words.extend((index.kind, index.parts, len(rows)))
    for field in key.ranges:
        words.extend([0] * (words_for(field.bits) - 1) + [1])
    key_bytes, data_bytes = key.words * WORD_BYTES, form.shape.data_words * WORD_BYTES
    for first, second, data in (*rows, Row(0, upper_bounds, miss_data)):
        words.frombytes(first.to_bytes(key_bytes, "little") + second.to_bytes(key_bytes, "little"))
        words.frombytes(data.to_bytes(data_bytes, "little"))
    pad_to_cache_line(words)
    words.extend(index.words)
    return address
