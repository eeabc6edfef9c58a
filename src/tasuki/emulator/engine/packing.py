"""Lays many items out at once, in native code. Python takes 10 µs a row, which a drain cannot wait for.

Each function returns None where a row is unusual. The caller then lays the rows out one by one.
"""

import random
from array import array
from bisect import bisect_right
from collections.abc import Sequence
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from tasuki.emulator.engine import _packing
from tasuki.emulator.engine.indexes import Group, Index, are_few_groups, index_of_groups
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES, words_for
from tasuki.emulator.engine.row_format import RowFormat
from tasuki.entries.packed import PackedItems
from tasuki.p4.entries import ROW_ID_BITS

CHANGE_HEAD_WORDS = 3
"""As in native/rows.c: a change is its kind, its row's rank and order, and then the row as a bank has it."""


class Changes(NamedTuple):
    """`ids` has each row's `state_id`, if its table has a direct counter. The counters' slots are 0."""

    words: bytearray
    ids: list[int]


class LaidOut(NamedTuple):
    """One table's part of a bank. `cells` has each row's `state_id`, if the table has a direct counter."""

    rows: bytes | bytearray
    ranks: bytes
    cells: "array[int]"
    row_index: Index


class Packer:
    """For one table."""

    def __init__(self, form: RowFormat) -> None:
        self._form = form
        self.data_word = CHANGE_HEAD_WORDS + 2 * form.key.words
        self.change_words = self.data_word + form.shape.data_words
        self._is_usual = not (form.has_selector or form.has_row_id or (form.has_counter and form.key_changes))
        keys, actions, branch_word = array("Q"), {}, self.data_word + form.has_counter
        for field in form.key.fields:
            keys.extend((CHANGE_HEAD_WORDS * WORD_BITS + field.position, field.bits, field.is_range))
        for name, arguments in form.arguments.items():
            places, word = array("Q"), branch_word + form.dispatches
            for bits, signed in arguments:
                places.extend((word * WORD_BITS, bits - signed, False))
                word += words_for(bits)
            if (branch := form.branches.get((name, True))) is not None and word <= self.change_words:
                actions[name.encode()] = branch, places.tobytes()
        sizes = form.key.words, self.change_words, branch_word
        self._layout = keys.tobytes(), *sizes, form.has_priorities, actions

    def changes(self, keys: list[bytes], values: Sequence[bytes | None]) -> Changes | None:
        names: list[bytes] | None = [] if self._form.has_counter else None
        words = _packing.pack_changes(keys, values, self._layout, names) if self._is_usual else None
        if words is None:
            return None
        shift = WORD_BITS - ROW_ID_BITS
        return Changes(words, [hashed >> shift for hashed in map(xxh3_64_intdigest, names or ())])

    def lay_out(self, packed: PackedItems) -> LaidOut | None:
        """The table has no priorities. So its rows of one rank have one mask, and are one group."""
        parts, ids = [], array("Q")
        for chunk in packed.chunks:
            if (changes := self.changes(*chunk.open())) is None:
                return None
            parts.append(changes.words)
            ids.extend(changes.ids)
        rows, ranks, cells = _packing.sort_rows(b"".join(parts), self.change_words, ids.tobytes())
        key_words, row_words = self._form.key.words, self.change_words - CHANGE_HEAD_WORDS
        if self._form.has_counter:
            memoryview(rows).cast("Q")[2 * key_words :: row_words] = array("Q", range(len(packed)))
        groups, start, places = [], 0, memoryview(ranks).cast("Q")
        while start < len(places):
            stop = bisect_right(places, -(places[start] >> 32), start, key=lambda word: -(word >> 32))
            mask = rows[start * row_words * WORD_BYTES : (start * row_words + key_words) * WORD_BYTES]
            seed = random.getrandbits(WORD_BITS)
            table = _packing.hash_table(rows, row_words, key_words, start, stop, seed)
            groups.append(Group(start, seed, int.from_bytes(mask, "little"), array("Q", table)))
            start = stop
        if not are_few_groups(len(groups), len(places)):
            return None
        return LaidOut(rows, bytes(ranks), array("Q", cells), index_of_groups(groups, self._form.key))
