"""State that outlives a packet, in buffers that Python and the native machine share."""

import contextlib
import mmap
import struct
from array import array
from collections.abc import Iterable, Mapping

from tasuki.emulator.engine import _native, planes
from tasuki.errors import InputError
from tasuki.forwarding.pages import Page, cells_in_a_page, nonzero_cells

WORD_BYTES = 8
WORD_BITS = 64
WORD_MASK = (1 << WORD_BITS) - 1

Counts = dict[int, tuple[int, int]]
"""The packets and the bytes of each cell that has counted."""

_HUGE_PAGE_WORDS = (2 << 20) // WORD_BYTES
INDEX_BYTES = 4
WRITES, CHANGED, _HEAD_WORDS = range(3)
HEAD_BYTES = _HEAD_WORDS * WORD_BYTES
DIRTY, _CLEAN = b"\x01", b"\x02"
_WRITTEN = _CLEAN, DIRTY
# A snapshot in planes begins with an index that no cell has, its first cell and their number.
_PLANES = struct.Struct("<4sII")
_NO_INDEX = b"\xff" * INDEX_BYTES
_LEAST_BYTES_IN_PLANES = 1 << 16


def words_for(bits: int) -> int:
    return max(1, -(-bits // WORD_BITS))


def zeroed(words: int) -> mmap.mmap:
    """A page costs nothing until it is written, so a large and mostly empty array is cheap."""
    buffer = mmap.mmap(-1, max(words, 1) * WORD_BYTES, flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # A kernel may be built without huge pages.
        buffer.madvise(mmap.MADV_NOHUGEPAGE)
    return buffer


def wrapping(words: "array[int]") -> mmap.mmap:
    """The words, padded to a power of two so that the machine can wrap addresses and need not check them."""
    padded_words = 1 << len(words).bit_length()
    if padded_words < _HUGE_PAGE_WORDS // 2:
        buffer = zeroed(padded_words)
    else:
        # Lookups land anywhere in a large bank, and on small pages most would also miss the TLB.
        buffer = zeroed(max(padded_words, _HUGE_PAGE_WORDS))
        with contextlib.suppress(OSError):
            buffer.madvise(mmap.MADV_HUGEPAGE)
    buffer.write(words)
    return buffer


class Cells:
    """The contents of one register array, apart from any segment that uses it.

    Cells travel as records of an index and an absolute value, so applying one twice does no harm.
    `values` holds each cell in whole words, least significant first. `marks` holds the write count,
    a flag for any change, and a byte for each cell: never written, dirty, or written and since taken.
    """

    def __init__(self, width_bits: int, size: int) -> None:
        self.width_bits = width_bits
        self.size = size
        self.values = zeroed(size * words_for(width_bits))
        self.marks = zeroed(_HEAD_WORDS + -(-size // WORD_BYTES))
        self._head = memoryview(self.marks).cast("Q")
        self._cell_marks = memoryview(self.marks)[HEAD_BYTES : HEAD_BYTES + size]
        self._stride = words_for(width_bits) * WORD_BYTES
        self.value_bytes = -(-width_bits // 8)

    @property
    def writes(self) -> int:
        """How many writes packets have made. Whoever applies another holder's cells sets it to theirs."""
        return self._head[WRITES]

    @writes.setter
    def writes(self, count: int) -> None:
        self._head[WRITES] = count

    @property
    def changed(self) -> bool:
        """Whether `take_changes` has anything to give."""
        return bool(self._head[CHANGED])

    @property
    def is_untouched(self) -> bool:
        """Whether no cell has ever been given a value."""
        return all(self.marks.find(mark, HEAD_BYTES) < 0 for mark in _WRITTEN)

    @property
    def record_bytes(self) -> int:
        """Records may be cut into several messages at multiples of this."""
        return INDEX_BYTES + self.value_bytes

    def suits(self, width_bits: int, size: int) -> bool:
        """Whether a segment that declares such an array can use these cells."""
        return (width_bits, size) == (self.width_bits, self.size)

    def __getitem__(self, index: int) -> int:
        return int.from_bytes(self._value(index), "little")

    def nonzero(self, start: int = 0, stop: int | None = None) -> dict[int, int]:
        """Returns the cells that are not 0. That takes time with their number, so ask for few."""
        cells, stop = {}, self.size if stop is None else stop
        while span := self.next_written(start, stop):
            cells.update(nonzero_cells(span.start, *self.copy_of(span)))
            start = span.stop
        return cells

    def next_written(self, start: int, stop: int) -> range:
        """Returns at most a page of these cells, from the first that was ever written. Empty if none was."""
        first = stop = min(stop, self.size)
        for mark in _WRITTEN:
            if (found := self.marks.find(mark, HEAD_BYTES + max(start, 0), HEAD_BYTES + first)) >= 0:
                first = found - HEAD_BYTES
        return range(first, min(stop, first + cells_in_a_page(self.width_bits)))

    def copy_of(self, span: range) -> tuple[bytes, bytes]:
        """Returns the marks and the values of some cells, as a `Page` has them."""
        marks = self._cell_marks[span.start : span.stop].tobytes().replace(DIRTY, _CLEAN)
        return marks, self.values[span.start * self._stride : span.stop * self._stride]

    def page_of(self, start: int, marks: bytes, values: bytes) -> Page:
        """Packs what `copy_of` has returned."""
        return Page.of(start, marks, values)

    def restore(self, page: Page) -> None:
        """Sets the cells of a page. They do not count as changes."""
        marks, values = page.unpacked()
        if not 0 <= page.start <= page.stop <= self.size or len(values) != page.count * self._stride:
            raise InputError(f"This is no page of {self.size} cells of {self.width_bits} bits.")
        self._cell_marks[page.start : page.stop] = marks
        self.values[page.start * self._stride : page.stop * self._stride] = values

    def preset(self, values: Mapping[int, bytes]) -> None:
        """Sets cells to these little-endian values."""
        records = bytearray()
        for index, value in values.items():
            records += index.to_bytes(INDEX_BYTES, "little") + value.ljust(self.value_bytes, b"\0")
        self.apply(bytes(records))

    def records_for(self, indexes: Iterable[int], value: int) -> bytes:
        """Returns the records that give these cells one value."""
        written = value.to_bytes(self.value_bytes, "little")
        return b"".join([index.to_bytes(INDEX_BYTES, "little") + written for index in indexes])

    def snapshot(self) -> bytes:
        """Returns every cell that was ever written: as records, or in planes if that saves a third."""
        start = self.next_written(0, self.size).start
        stop = max(self.marks.rfind(mark, HEAD_BYTES) for mark in _WRITTEN) + 1 - HEAD_BYTES
        span = range(start, max(start, stop))
        marks = self._cell_marks[span.start : span.stop].tobytes()
        records_bytes = (len(marks) - marks.count(0)) * self.record_bytes
        planes_bytes = planes.packed_bytes(len(marks), self.width_bits)
        if records_bytes < max(_LEAST_BYTES_IN_PLANES, 1.5 * planes_bytes):
            return self._records()
        values = [self.values[self._plane(span, byte)] for byte in range(self.value_bytes)]
        return _PLANES.pack(_NO_INDEX, span.start, len(span)) + planes.pack(marks, values, self.width_bits)

    def take_changes(self) -> bytes:
        """Returns records of the cells written or applied since the last call."""
        if not self.changed:
            return b""
        self._head[CHANGED] = 0
        return self._collect(DIRTY, _CLEAN)

    def apply(self, records: bytes, *, replace: bool = False) -> None:
        """Stores the records' values. With `replace`, as for a snapshot, every other cell becomes 0."""
        if replace and records.startswith(_NO_INDEX) and len(records) > _PLANES.size:
            self._replace_by_planes(records)
        elif not _native.apply_cells(self.values, self._cell_marks, self.value_bytes, records, replace):
            raise InputError(f"These are not records of {self.size} cells of {self.width_bits} bits.")
        self._head[CHANGED] = 1

    def _replace_by_planes(self, snapshot: bytes) -> None:
        (_, start, count), packed = _PLANES.unpack_from(snapshot), snapshot[_PLANES.size :]
        if start + count > self.size or len(packed) != planes.packed_bytes(count, self.width_bits):
            raise InputError(f"These are not planes of {self.size} cells of {self.width_bits} bits.")
        written, values = planes.unpack(packed, count, self.width_bits)
        _native.apply_cells(self.values, self._cell_marks, self.value_bytes, b"", True)
        self._cell_marks[start : start + count] = written  # A 1 is `DIRTY`.
        for byte, plane in enumerate(values):
            self.values[self._plane(range(start, start + count), byte)] = plane

    def _plane(self, span: range, byte: int) -> slice:
        return slice(span.start * self._stride + byte, span.stop * self._stride, self._stride)

    def _records(self) -> bytes:
        return b"".join(self._collect(mark, mark) for mark in _WRITTEN)

    def _collect(self, mark: bytes, new_mark: bytes) -> bytes:
        return _native.collect_cells(self.values, self._cell_marks, self.value_bytes, mark[0], new_mark[0])

    def _value(self, index: int) -> bytes:
        start = index * self._stride
        return self.values[start : start + self.value_bytes]


class Counters:
    """A counter array: the packets and the bytes of each cell."""

    def __init__(self, size: int) -> None:
        self.values = zeroed(2 * size)

    def nonzero(self) -> Counts:
        words = memoryview(self.values).cast("Q")
        return {index: (count, words[2 * index + 1]) for index, count in enumerate(words[::2]) if count}

    def nonzero_among(self, cells: Iterable[int]) -> Counts:
        words = memoryview(self.values).cast("Q")
        counted = (index for index in cells if 2 * index < len(words) and words[2 * index])
        return {index: (words[2 * index], words[2 * index + 1]) for index in counted}
