"""A register's cells, which outlast the versions that use them.

Two versions of a program are loaded side by side, and each has buffers in the shape that it declares. The
cells are in the buffers of one shape at a time. A version *takes them up* before its first packet: they are
cast into its buffers, and any presets that have changed are applied. Since the cells carry their shape and
their presets wherever they go, the result is right whichever versions they have skipped, on whichever switch,
and however often it is done.
"""

import mmap
import struct
import weakref
from array import array
from collections.abc import Callable, Iterable, Iterator
from itertools import compress

import msgspec

from tasuki.emulator.engine import _native, planes
from tasuki.emulator.engine.memory import WORD_BYTES, zeroed
from tasuki.errors import InputError
from tasuki.forwarding.pages import (
    WRITTEN,
    CellSpan,
    DeclaredShape,
    Page,
    Presets,
    cast_presets,
    cell_words,
    cells_in_a_page,
    changed_presets,
    pack_presets,
    unpack_presets,
)

INDEX_BYTES = 4
WRITES, CHANGED, _HEAD_WORDS = range(3)
HEAD_BYTES = _HEAD_WORDS * WORD_BYTES
DIRTY, _CLEAN = b"\x01", WRITTEN
_WRITTEN = _CLEAN, DIRTY
# A snapshot begins with an index that no cell has, and the length of its shape and presets. Its cells follow.
_SNAPSHOT = struct.Struct("<4sI")
_SNAPSHOT_INDEX = b"\xfe" + b"\xff" * (INDEX_BYTES - 1)
# Cells in planes begin with another such index, their first cell and their number.
_PLANES = struct.Struct("<4sII")
_PLANES_INDEX = b"\xff" * INDEX_BYTES
_LEAST_BYTES_IN_PLANES = 1 << 16


class Cells:
    """The contents of one register array, apart from any segment that uses it.

    Changes travel as records of an index and an absolute value, so applying one twice does no harm.
    `values` holds each cell in whole words, least significant first. `marks` holds the write count,
    a flag for any change, and a byte for each cell: never written, dirty, or written and since taken.
    """

    _time_position = -1  # The bit at which a cell has a time by its machine's clock, if it has one.

    def __init__(self, width_bits: int, size: int) -> None:
        self.is_new = True
        """No version has taken them up, and they have been given nothing."""
        self._presets: Presets = {}
        self._owes_a_snapshot = False
        self._buffers: weakref.WeakValueDictionary[tuple[int, int, int], mmap.mmap]
        self._buffers = weakref.WeakValueDictionary()
        self._use_buffers(DeclaredShape(width_bits, size))

    def _use_buffers(self, shape: DeclaredShape) -> None:
        self.shape, self.width_bits, self.size = shape, shape.width_bits, shape.size
        self.values, self.marks = self.buffers_for(shape)
        self._head = memoryview(self.marks).cast("Q")
        self._cell_marks = memoryview(self.marks)[HEAD_BYTES : HEAD_BYTES + shape.size]
        self._stride = shape.stride
        self.value_bytes = -(-shape.width_bits // 8)

    def buffers_for(self, shape: DeclaredShape) -> tuple[mmap.mmap, mmap.mmap]:
        """Returns the values and the marks that hold the cells whenever they have this shape."""
        value_words = shape.size * cell_words(shape.width_bits)
        mark_words = _HEAD_WORDS + -(-shape.size // WORD_BYTES)
        values = self._buffers.setdefault((0, shape.width_bits, shape.size), zeroed(value_words))
        return values, self._buffers.setdefault((1, shape.width_bits, shape.size), zeroed(mark_words))

    def for_the_datapath(self) -> tuple[mmap.mmap, memoryview, memoryview, int, int]:
        """Returns what native/holders.c needs to take and apply changes, for the present shape."""
        changed = self._head[CHANGED : CHANGED + 1]
        return self.values, self._cell_marks, changed, self.value_bytes, self._time_position

    def take_up(self, shape: DeclaredShape, presets: Presets) -> None:
        """Gives the cells a version's shape, and sets the cells whose presets the version has changed."""
        self._reshape(shape)
        if self.is_new or presets != self._presets:
            self.preset(changed_presets(self._presets, presets))
            self._presets, self._owes_a_snapshot = presets, True

    def _reshape(self, shape: DeclaredShape, *, keeps_cells: bool = True) -> None:
        old, writes = self.shape, self.writes
        if shape == old:
            return
        if (shape.width_bits, shape.size) != (old.width_bits, old.size):
            values, marks = self.buffers_for(shape)
            for left_by_an_earlier_version in (values, marks):
                left_by_an_earlier_version.madvise(mmap.MADV_DONTNEED)
            for span in (
                self._spans(0, shape.size, max(old.width_bits, shape.width_bits)) if keeps_cells else ()
            ):
                _store(span.cast(shape), values, marks)
        self._use_buffers(shape)
        self._presets = cast_presets(self._presets, old, shape)
        self.writes, self._head[CHANGED], self._owes_a_snapshot = writes, 1, True

    @property
    def writes(self) -> int:
        """How many writes packets have made.

        A holder that applies another holder's cells takes over its count.
        """
        return self._head[WRITES]

    @writes.setter
    def writes(self, count: int) -> None:
        self._head[WRITES] = count

    @property
    def changed(self) -> bool:
        """Whether `take_changes` has anything to give."""
        return bool(self._head[CHANGED])

    @property
    def record_bytes(self) -> int:
        """Records may be cut into several messages at multiples of this."""
        return INDEX_BYTES + self.value_bytes

    def __getitem__(self, index: int) -> int:
        return int.from_bytes(self._value(index), "little")

    def nonzero(self, start: int = 0, stop: int | None = None) -> dict[int, int]:
        """Returns the cells that are not 0. The time grows with their number, so ask for small ranges."""
        cells = {}
        for span in self._spans(start, self.size if stop is None else stop, self.width_bits):
            cells.update(span.nonzero())
        return cells

    def _spans(self, start: int, stop: int, width_bits: int) -> Iterator[CellSpan]:
        """Yields all that was ever written, without presets, in parts that are a page at this width."""
        while indexes := self.next_written(start, stop)[: cells_in_a_page(width_bits)]:
            yield self.copy_of(indexes)._replace(presets={})
            start = indexes.stop

    def next_written(self, start: int, stop: int) -> range:
        """Returns at most a page of these cells, from the first that was ever written. Empty if none was."""
        first = stop = min(stop, self.size)
        for mark in _WRITTEN:
            if (found := self.marks.find(mark, HEAD_BYTES + max(start, 0), HEAD_BYTES + first)) >= 0:
                first = found - HEAD_BYTES
        return range(first, min(stop, first + cells_in_a_page(self.width_bits)))

    def copy_of(self, indexes: range) -> CellSpan:
        marks = self._cell_marks[indexes.start : indexes.stop].tobytes().replace(DIRTY, _CLEAN)
        values = self.values[indexes.start * self._stride : indexes.stop * self._stride]
        return CellSpan(indexes.start, marks, values, self.shape, self._presets)

    def page_of(self, span: CellSpan) -> Page:
        """Packs what `copy_of` has returned."""
        _native.note_progress()
        return span.packed()

    def freeze(self) -> Callable[[], tuple[Page, ...]]:
        """Copies the cells now, and returns a function that packs the copy. A page always has the shape."""
        spans = [self.copy_of(self.next_written(0, self.size))]
        while written := self.next_written(spans[-1].indexes.stop, self.size):
            spans.append(self.copy_of(written))
        return lambda: tuple(map(self.page_of, spans))

    def restore(self, page: Page) -> None:
        """Sets the cells of a page, and gives all cells its shape. The cells do not count as changes."""
        span = page.unpacked()
        if (
            not 0 <= page.start <= page.stop <= page.shape.size
            or len(span.values) != page.count * page.shape.stride
        ):
            raise InputError(f"This is no page of {page.shape.size} cells of {page.shape.width_bits} bits.")
        self._reshape(page.shape)
        _store(span, self.values, self.marks)
        if span.presets:
            self._presets = {**self._presets, **span.presets}
        self.is_new = self._owes_a_snapshot = False

    def preset(self, values: Presets) -> None:
        """Sets cells to these little-endian values."""
        records = bytearray()
        for index, value in values.items():
            records += index.to_bytes(INDEX_BYTES, "little") + value.ljust(self.value_bytes, b"\0")
        self.apply(bytes(records))

    def records_for(self, indexes: Iterable[int], value: int) -> bytes:
        """Returns the records that give these cells one value. No Python loop goes through the cells."""
        packed = array("I", indexes).tobytes()
        record = bytes(INDEX_BYTES) + value.to_bytes(self.value_bytes, "little")
        records = bytearray(record) * (len(packed) // INDEX_BYTES)
        for byte in range(INDEX_BYTES):
            records[byte :: len(record)] = packed[byte::INDEX_BYTES]
        return bytes(records)

    def fill(self, indexes: range, value: int) -> None:
        """Gives cells one value. Clearing several touches only those that were ever written."""
        chosen: Iterable[int] = indexes
        if not value and len(indexes) > 1:
            written = range(self.next_written(indexes.start, indexes.stop).start, indexes.stop)
            chosen = compress(written, self._cell_marks[written.start : written.stop].tobytes())
        self.apply(self.records_for(chosen, value))

    def snapshot(self) -> bytes:
        """Returns the whole state. Any `Cells` that applies the snapshot becomes a copy of this one."""
        form = msgspec.msgpack.encode((self.shape, pack_presets(self._presets)))
        return _SNAPSHOT.pack(_SNAPSHOT_INDEX, len(form)) + form + self._written_cells()

    def _written_cells(self) -> bytes:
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
        return _PLANES.pack(_PLANES_INDEX, span.start, len(span)) + planes.pack(
            marks, values, self.width_bits
        )

    def take_changes(self) -> bytes:
        """Returns records of the cells written or applied since the last call.

        Records do not say their shape. So it returns a snapshot instead at first, and after a change of the
        shape or the presets.
        """
        if not self.changed:
            return b""
        records = self._collect(DIRTY, _CLEAN)
        owes_a_snapshot, self._owes_a_snapshot, self._head[CHANGED] = self._owes_a_snapshot, False, 0
        return self.snapshot() if owes_a_snapshot else self._for_another_holder(records)

    def _for_another_holder(self, records: bytes) -> bytes:
        return records

    def apply(self, data: bytes, *, replace: bool = False) -> None:
        """Stores a snapshot, or some records' values. With `replace`, every other cell becomes 0."""
        self.is_new = False
        if data.startswith(_SNAPSHOT_INDEX):
            end = _SNAPSHOT.size + _SNAPSHOT.unpack_from(data)[1]
            shape, packed = msgspec.msgpack.decode(
                data[_SNAPSHOT.size : end], type=tuple[DeclaredShape, bytes]
            )
            self._reshape(shape, keeps_cells=False)
            if (presets := unpack_presets(packed)) != self._presets:
                self._presets, self._owes_a_snapshot = presets, True
            data, replace = data[end:], True
        self._apply_cells(data, replace=replace)

    def _apply_cells(self, records: bytes, *, replace: bool = False) -> None:
        if replace and records.startswith(_PLANES_INDEX) and len(records) > _PLANES.size:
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


def _store(span: CellSpan, values: mmap.mmap, marks: mmap.mmap) -> None:
    start, stop, stride = span.indexes.start, span.indexes.stop, span.shape.stride
    marks[HEAD_BYTES + start : HEAD_BYTES + stop] = span.marks
    values[start * stride : stop * stride] = span.values
