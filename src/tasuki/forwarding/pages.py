"""A register's cells in pages of bytes, as they are read, saved and restored.

A register may have millions of cells. A page is small enough that no process falls silent over it, and nobody
but a reader of single cells ever has to look inside.
"""

import zlib
from array import array
from itertools import compress

import msgspec

WORD_BYTES = 8
_PAGE_WORDS = 1 << 16


class Page(msgspec.Struct, frozen=True, array_like=True):
    """The `count` cells from `start` on. `packed` is compressed, and has a mark for each and then the values.

    A mark is a byte, which is 0 if the cell was never written. A value is whole words, little-endian.
    A meter's cells hold times, which count from the time of day `booted_us`.
    """

    start: int
    count: int
    packed: bytes
    booted_us: int | None = None

    @classmethod
    def of(cls, start: int, marks: bytes, values: bytes) -> "Page":
        return cls(start, len(marks), zlib.compress(marks + values, level=1))

    @property
    def stop(self) -> int:
        return self.start + self.count

    def unpacked(self) -> tuple[bytes, bytes]:
        """Return the marks and the values."""
        content = zlib.decompress(self.packed)
        return content[: self.count], content[self.count :]

    def nonzero(self) -> dict[int, int]:
        return nonzero_cells(self.start, *self.unpacked())


def nonzero_cells(start: int, marks: bytes, values: bytes) -> dict[int, int]:
    """Return, by index, the cells that are not 0 among those from `start` on."""
    indexes = range(start, start + len(marks))
    if len(values) == len(marks) * WORD_BYTES:
        words = array("Q", values)
        return dict(zip(compress(indexes, words), filter(None, words), strict=True))
    stride, cells = len(values) // len(marks), {}
    for index in compress(indexes, marks):
        at = (index - start) * stride
        if value := int.from_bytes(values[at : at + stride], "little"):
            cells[index] = value
    return cells


def cell_words(width_bits: int) -> int:
    return max(1, -(-width_bits // (8 * WORD_BYTES)))


def cells_in_a_page(width_bits: int) -> int:
    return max(1, _PAGE_WORDS // cell_words(width_bits))
