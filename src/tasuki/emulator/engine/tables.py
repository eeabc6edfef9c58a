"""Lays a segment's entries out as the words of a bank, which native/indexes/ reads and indexes.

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

import random
from array import array
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from tasuki.emulator.engine._native import build_index
from tasuki.emulator.engine.direct import RowCounters
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES, words_for
from tasuki.emulator.engine.packing import LaidOut, Packer
from tasuki.emulator.engine.row_format import RowFormat
from tasuki.entries.packed import PackedRows
from tasuki.p4 import Call, Entries, Entry, Masked, Table, state_id

_HALF_WORD_MASK = (1 << 32) - 1
_LINE_WORDS = 8


class EngineRow(NamedTuple):
    """`first` holds masks and lower bounds, and `second` values and upper bounds, laid out as the key is."""

    first: int
    second: int
    data: int


def lay_out(
    formats: Sequence[RowFormat], tables: Mapping[str, Table], entries: Entries
) -> tuple["array[int]", dict[str, bytes], dict[str, "array[int]"]]:
    """Return the words of a bank that holds these entries, and each table's ranks and counter cells.

    The ranks have a word for each row: its rank, and in the lower half its place among the entries.
    """
    words, ranks, cells = array("Q", [0] * len(formats)), {}, {}
    for number, form in enumerate(formats):
        held = entries.of(form.name)
        given = tables[form.name].const_entries or held.rows
        laid_out = Packer(form).lay_out(given.packed) if isinstance(given, PackedRows) else None
        laid_out = laid_out or _rows(form, given, held.orders or range(len(given)), words)
        miss = _data(form, RowCounters.NO_SLOT, held.defaults or [form.default], words, hit=False)
        words[number], ranks[form.name] = _append_table(form, laid_out, miss, words), laid_out.ranks
        if form.has_counter:
            cells[form.name] = laid_out.cells
    return words, ranks, cells


def _rows(form: RowFormat, entries: Sequence[Entry], orders: Sequence[int], words: "array[int]") -> LaidOut:
    rows, ranks = [], array("Q")
    counted = entries if form.has_counter else ()
    cells = array("Q", [state_id(row.match, row.priority, form.key_changes) for row in counted])
    for number, entry in enumerate(entries):
        numbers: list[int] = []
        for match in entry.match:
            numbers += (match.mask, match.value) if isinstance(match, Masked) else (match.low, match.high)
        if bounds := form.bounds(numbers):
            data = _data(form, number, entry.calls, words, hit=True)
            if form.has_row_id:
                data = form.with_row_id(data, state_id(entry.match, entry.priority, form.key_changes))
            rows.append(EngineRow(*bounds, data))
            ranks.append((form.rank(entry.priority, bounds[0]) & _HALF_WORD_MASK) << 32 | orders[number])
    return LaidOut(_as_bytes(form, rows), ranks.tobytes(), cells)


def _as_bytes(form: RowFormat, rows: Sequence[EngineRow]) -> bytes:
    key_bytes, data_bytes = form.key.words * WORD_BYTES, form.shape.data_words * WORD_BYTES
    return b"".join(
        first.to_bytes(key_bytes, "little")
        + second.to_bytes(key_bytes, "little")
        + data.to_bytes(data_bytes, "little")
        for first, second, data in rows
    )


def _data(form: RowFormat, slot: int, calls: Sequence[Call | None], words: "array[int]", *, hit: bool) -> int:
    """Return a row's data. A selector's calls are appended to the bank."""
    if form.has_selector:
        data = len(words) | len(calls) << WORD_BITS
        words.frombytes(form.call_list(calls, hit=hit))
    else:
        data = form.call(calls[0], hit=hit)
    return slot | data << WORD_BITS if form.has_counter else data


def _append_table(form: RowFormat, laid_out: LaidOut, miss_data: int, words: "array[int]") -> int:
    """Append a table to the bank, and return its address."""
    key, address = form.key, len(words)
    upper_bounds = (1 << key.words * WORD_BITS) - (1 << key.masked_words * WORD_BITS)
    words.extend((0, 0, len(laid_out.ranks) // WORD_BYTES))
    for field in key.ranges:
        words.extend([0] * (words_for(field.bits) - 1) + [1])
    words.frombytes(laid_out.rows)
    words.frombytes(_as_bytes(form, [EngineRow(0, upper_bounds, miss_data)]))
    words.extend([0] * (-len(words) % _LINE_WORDS))
    # A tenant who cannot know the seed cannot choose keys that collide.
    kind, parts, index = build_index(memoryview(words)[address:], form.shape, random.getrandbits(WORD_BITS))
    words[address], words[address + 1] = kind, parts
    words.frombytes(index)
    return address
