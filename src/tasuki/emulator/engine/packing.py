"""Lays out many items at once, in native code. Python takes 10 µs a row, which is too slow for a drain.

Each function gives up where a row is unusual. The caller then lays the rows out one by one.
"""

from array import array
from collections.abc import Iterator
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from tasuki.emulator.engine import _packing
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES, words_for
from tasuki.emulator.engine.row_format import RowFormat
from tasuki.entries import items
from tasuki.entries.packed import PackedItems
from tasuki.p4.entries import ROW_ID_BITS

_CHANGES_AT_ONCE = 2000
CHANGE_HEAD_WORDS = 3
"""As in native/rows.c: a change is its kind, its row's rank and order, and then the row as a bank has it."""


class LaidOut(NamedTuple):
    """One table's part of a bank. `cells` has each row's `state_id`, if the table has a direct counter."""

    rows: bytes | bytearray
    ranks: bytes
    cells: "array[int]"


class Packer:
    """Lays out one table's rows."""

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
        ranges = sum(field.is_range << place for place, field in enumerate(form.key.fields))
        ids = ranges, xxh3_64_intdigest if form.has_counter else None, ROW_ID_BITS
        self._layout = keys.tobytes(), *sizes, form.has_priorities, actions, *ids

    def changes(self, encoded: bytes, slots: _packing.Slots | None) -> Iterator[tuple[bytearray, int]]:
        """Yield the words and the count of some of a record's changes at a time, until some are unusual."""
        left, at = items.count_and_start(encoded)
        while self._is_usual and (count := min(left, _CHANGES_AT_ONCE)):
            if (packed := _packing.pack_changes(encoded, at, count, self._layout, slots)) is None:
                return
            (words, at), left = packed, left - count
            yield words, count

    def lay_out(self, packed: PackedItems) -> LaidOut | None:
        """The table has no priorities. So a row's rank is the length of its prefix."""
        if not self._is_usual:
            return None
        count, row_words, start = len(packed), self.change_words - CHANGE_HEAD_WORDS, 0
        rows, ranks, ids = (bytearray(count * words * WORD_BYTES) for words in (row_words, 1, 1))
        for chunk in packed.chunks:
            parts = (
                memoryview(whole).cast("Q")[start * words : (start + chunk.count) * words]
                for whole, words in ((rows, row_words), (ranks, 1), (ids, 1))
            )
            if not _packing.pack_rows(chunk.decompressed(), self._layout, *parts):
                return None
            start += chunk.count
        slot_word = self.data_word - CHANGE_HEAD_WORDS if self._form.has_counter else row_words
        _packing.sort_rows(rows, ranks, ids, slot_word)
        return LaidOut(rows, bytes(ranks), array("Q", ids if self._form.has_counter else b""))
