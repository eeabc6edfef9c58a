"""A register's cells in pages of bytes, as they are read, saved and restored.

A register may have millions of cells. A page is small enough that handling it never makes a process seem
silent, and only a reader of single cells has to decode it.

An edit may change a register's shape and its presets. So a page records the shape and presets that it was
written under, and a reader for another version converts it.
"""

import zlib
from array import array
from collections.abc import Iterable, Iterator, Mapping
from functools import cache
from itertools import compress
from typing import NamedTuple

import msgspec

WORD_BYTES = 8
_PAGE_WORDS = 1 << 16
WRITTEN = b"\x02"
"""The mark that a page has for each cell that was ever written."""

Presets = Mapping[int, bytes]
"""A register's presets that are not 0, by index. Values are little-endian, since they may be very wide."""


class DeclaredShape(msgspec.Struct, frozen=True, array_like=True):
    """What a program declares of a register."""

    width_bits: int
    size: int
    is_signed: bool = False

    @property
    def stride(self) -> int:
        """The bytes that a cell takes in memory, and in a page."""
        return cell_words(self.width_bits) * WORD_BYTES


class CellSpan(NamedTuple):
    """Some cells from `start` on, with a mark and a value for each.

    A mark is a byte, which is 0 if the cell was never written. A value is whole words, little-endian.
    `presets` are the presets that have been applied to the cells.
    """

    start: int
    marks: bytes
    values: bytes
    shape: DeclaredShape
    presets: Presets

    @property
    def indexes(self) -> range:
        return range(self.start, self.start + len(self.marks))

    def nonzero(self) -> dict[int, int]:
        """Return the cells that are not 0, by index."""
        stride = self.shape.stride
        if stride == WORD_BYTES:
            words = array("Q", self.values)
            return dict(zip(compress(self.indexes, words), filter(None, words), strict=True))
        cells = {}
        for index in compress(self.indexes, self.marks):
            at = (index - self.start) * stride
            if value := int.from_bytes(self.values[at : at + stride], "little"):
                cells[index] = value
        return cells

    def cast(self, shape: DeclaredShape) -> "CellSpan":
        """Return the cells that a register of another shape has room for, with their values cast."""
        count = max(0, min(len(self.marks), shape.size - self.start))
        values = _cast_values(self.values[: count * self.shape.stride], self.shape, shape)
        presets = cast_presets(self.presets, self.shape, shape)
        return CellSpan(self.start, self.marks[:count], values, shape, presets)

    def part(self, indexes: range) -> "CellSpan":
        first, stop, stride = indexes.start - self.start, indexes.stop - self.start, self.shape.stride
        marks, values = self.marks[first:stop], self.values[first * stride : stop * stride]
        return self._replace(start=indexes.start, marks=marks, values=values)

    def with_presets(self, presets: Presets) -> "CellSpan":
        """Set each of its cells whose preset differs from the one that it has had."""
        marks, values, stride = bytearray(self.marks), bytearray(self.values), self.shape.stride
        for index, value in changed_presets(self.presets, presets).items():
            if 0 <= (at := index - self.start) < len(marks):
                marks[at : at + 1] = WRITTEN
                values[at * stride : (at + 1) * stride] = value.ljust(stride, b"\0")
        return CellSpan(self.start, bytes(marks), bytes(values), self.shape, presets)

    def packed(self, booted_us: int | None = None) -> "Page":
        own = self.presets and {index: self.presets[index] for index in self.indexes if index in self.presets}
        content = zlib.compress(self.marks + self.values, level=1)
        return Page(self.start, len(self.marks), content, booted_us, self.shape, pack_presets(own))


class Page(msgspec.Struct, frozen=True, array_like=True):
    """A compressed `CellSpan` of `count` cells, with only the presets of those cells.

    A meter's cells hold times, which count from the time of day `booted_us`.
    """

    start: int
    count: int
    packed: bytes
    booted_us: int | None = None
    shape: DeclaredShape = DeclaredShape(0, 0)
    presets: bytes = b""

    @property
    def stop(self) -> int:
        return self.start + self.count

    def moved(self, first_cell: int, size: int) -> "Page":
        """Return a slice's page as one of the whole register, which has `size` cells."""
        presets = {first_cell + index: value for index, value in unpack_presets(self.presets).items()}
        start, shape = first_cell + self.start, msgspec.structs.replace(self.shape, size=size)
        return msgspec.structs.replace(self, start=start, shape=shape, presets=pack_presets(presets))

    def unpacked(self) -> CellSpan:
        content = zlib.decompress(self.packed)
        marks, values = content[: self.count], content[self.count :]
        return CellSpan(self.start, marks, values, self.shape, unpack_presets(self.presets))

    def nonzero(self, shape: DeclaredShape | None = None) -> dict[int, int]:
        """Return the cells that are not 0, as they are or cast to another `shape`."""
        return self.unpacked().cast(shape or self.shape).nonzero()


class RegisterCopy(NamedTuple):
    """A register's pages, all in one shape, and the cells that presets set on top of them."""

    shape: DeclaredShape
    pages: list[Page]
    presets: Presets

    @classmethod
    def taken_up(cls, pages: list[Page], shape: DeclaredShape, presets: Presets) -> "RegisterCopy":
        """Return what a version with this shape and these presets makes of a register."""
        converted = list(converted_pages(pages, shape, presets))
        in_pages = {index for page in converted for index in unpack_presets(page.presets)}
        return cls(shape, converted, {i: value for i, value in presets.items() if i not in in_pages})


def converted_pages(pages: Iterable[Page], shape: DeclaredShape, presets: Presets) -> Iterator[Page]:
    """Cast pages to a version's shape, and set those of their cells whose presets the version changes."""
    step = cells_in_a_page(shape.width_bits)
    for page in pages:
        own = {index: value for index, value in presets.items() if page.start <= index < page.stop}
        if page.shape == shape and unpack_presets(page.presets) == own:
            yield page
            continue
        span = page.unpacked()
        for start in range(page.start, min(page.stop, shape.size), step):
            yield span.part(range(start, start + step)).cast(shape).with_presets(own).packed(page.booted_us)


def cell_words(width_bits: int) -> int:
    return max(1, -(-width_bits // (8 * WORD_BYTES)))


def cells_in_a_page(width_bits: int) -> int:
    return max(1, _PAGE_WORDS // cell_words(width_bits))


def _cast_values(values: bytes, old: DeclaredShape, new: DeclaredShape) -> bytes:
    """Cast as P4 does: drop the high bits, or extend with zeros or with the sign.

    It works on the first byte of every cell, then on the second, and so on. No loop goes through the cells.
    """
    if old.width_bits == new.width_bits:
        return values
    count = len(values) // old.stride
    cast = bytearray(count * new.stride)
    sign_byte, sign_bit = divmod(max(old.width_bits - 1, 0), 8)
    above_the_sign = 0xFE << sign_bit & 0xFF
    is_negative = [old.is_signed and byte >> sign_bit & 1 for byte in range(256)]
    extended = bytes(byte | above_the_sign * is_negative[byte] for byte in range(256))
    signs = values[sign_byte :: old.stride]
    extension = signs.translate(bytes(0xFF * negative for negative in is_negative))
    for byte in range(-(-new.width_bits // 8)):
        if byte < sign_byte:
            plane = values[byte :: old.stride]
        else:
            plane = signs.translate(extended) if byte == sign_byte else extension
        if (kept_bits := new.width_bits - 8 * byte) < 8:
            plane = plane.translate(bytes(each % (1 << kept_bits) for each in range(256)))
        cast[byte :: new.stride] = plane
    return bytes(cast)


def presets_of(cells: Mapping[int, int]) -> Presets:
    return {index: value.to_bytes(-(-value.bit_length() // 8), "little") for index, value in cells.items()}


def cast_number(bits: int, old: DeclaredShape, new: DeclaredShape) -> int:
    """Cast one cell, whose `bits` are given and returned as an unsigned number."""
    is_negative = old.is_signed and bits >> old.width_bits - 1
    return (bits - (1 << old.width_bits) if is_negative else bits) % (1 << new.width_bits)


def cast_presets(presets: Presets, old: DeclaredShape, new: DeclaredShape) -> Presets:
    if old.width_bits == new.width_bits and old.size <= new.size:
        return presets

    @cache
    def cast(value: bytes) -> bytes:
        return (
            cast_number(int.from_bytes(value, "little"), old, new)
            .to_bytes(new.stride, "little")
            .rstrip(b"\0")
        )

    return {index: cast(value) for index, value in presets.items() if index < new.size and cast(value)}


def changed_presets(had: Presets, wanted: Presets) -> Presets:
    """Return the cells to set, so that cells which have `had` some presets come to have the `wanted` ones."""
    if had == wanted:
        return {}
    changed = {index: value for index, value in wanted.items() if had.get(index) != value}
    return dict.fromkeys(had.keys() - wanted.keys(), b"") | changed


def pack_presets(presets: Presets) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(presets), level=1) if presets else b""


def unpack_presets(packed: bytes) -> Presets:
    return msgspec.msgpack.decode(zlib.decompress(packed), type=dict[int, bytes]) if packed else {}
