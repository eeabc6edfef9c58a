"""All of a switch's registers, counters and digests, packed into one array of wide words.

P4Runtime sends a message for each cell, and older switches cannot read registers by it at all. A word here
holds up to 4,096 cells, and its agent reads or writes it with one frame. BMv2 locks an array for a whole
action, so changing one cell of a word is atomic.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from tasuki import p4

WORD_BITS = 4096
WORD_BYTES = WORD_BITS // 8
COUNT_BITS = 64
"""A tenant's counter has two such numbers in a cell: its packets, and above them its bytes."""
DIGEST_RECORDS, MOST_DIGEST_BITS = 4096, 1024
"""A digest has a ring of records, in which each value is padded to a multiple of `COUNT_BITS`."""

ARRAY = "memory"
HEADER = p4.Header(
    "access", {"word": p4.FieldType(WORD_BITS), "at": p4.FieldType(32), "shift": p4.FieldType(16)}, True
)
_WORD, _AT, _SHIFT = (p4.Field(HEADER.name, name) for name in HEADER.fields)
_NOWHERE = 0
"""The word that takes each access beyond the end of an array."""


@dataclass(frozen=True, slots=True)
class MemoryRegion:
    """An array in memory. Its methods for programs do nothing where the index is out of range."""

    first_word: int
    bits: int
    size: int

    @property
    def _stride_bits(self) -> int:
        return 1 << (self.bits - 1).bit_length()

    @property
    def _per_word(self) -> int:
        return WORD_BITS // self._stride_bits

    def words(self, cells: int | None = None) -> range:
        """Return the words of its first cells, or of all."""
        return range(
            self.first_word, self.first_word - (-(self.size if cells is None else cells) // self._per_word)
        )

    def word_of(self, index: int) -> int:
        return self.first_word + index // self._per_word

    def cell(self, word: int, index: int) -> int:
        """Return a cell's value, given the content of its word."""
        return word >> index % self._per_word * self._stride_bits & (1 << self.bits) - 1

    def changed(self, at: int, before: int, after: int) -> Iterator[int]:
        """Yield the cells that differ between two contents of the word `at`."""
        differing, index = before ^ after, (at - self.first_word) * self._per_word
        while differing:
            skipped = ((differing & -differing).bit_length() - 1) // self._stride_bits
            yield index + skipped
            differing >>= (skipped + 1) * self._stride_bits
            index += skipped + 1

    def packed(self, cells: Mapping[int, int]) -> dict[int, int]:
        """Return the content of each of its words, if all cells but these are 0."""
        words = dict.fromkeys(self.words(), 0)
        per_word, stride_bits = self._per_word, self._stride_bits
        for index, value in cells.items():
            words[self.first_word + index // per_word] |= value << index % per_word * stride_bits
        return words

    # For programs

    def read(self, target: p4.Field, index: p4.Expression) -> list[p4.Statement]:
        value = p4.op("&", p4.op(">>", _WORD, _SHIFT), (1 << self.bits) - 1)
        return [*self._fetch(index), p4.Assign(target, p4.op("?", p4.op("==", _AT, _NOWHERE), target, value))]

    def write(self, index: p4.Expression, value: p4.Expression) -> list[p4.Statement]:
        flipped = p4.op("&", p4.op("^", p4.op(">>", _WORD, _SHIFT), value), (1 << self.bits) - 1)
        word = p4.op("^", _WORD, p4.op("<<", flipped, _SHIFT))
        return [*self._fetch(index), p4.WriteRegister(ARRAY, _AT, word)]

    def add(self, index: p4.Expression, amount: p4.Expression | int = 1) -> list[p4.Statement]:
        """The sum must never outgrow the cell."""
        word = p4.op("+", _WORD, p4.op("<<", amount, _SHIFT))
        return [*self._fetch(index), p4.WriteRegister(ARRAY, _AT, word)]

    def _fetch(self, index: p4.Expression) -> list[p4.Statement]:
        is_inside = p4.op("and", p4.op(">=", index, 0), p4.op("<", index, self.size))
        at = p4.op("+", p4.op(">>", index, self._per_word.bit_length() - 1), self.first_word)
        return [
            p4.Assign(_AT, p4.op("?", is_inside, at, _NOWHERE)),
            p4.Assign(_SHIFT, p4.op("*", p4.op("&", index, self._per_word - 1), self._stride_bits)),
            p4.ReadRegister(_WORD, ARRAY, _AT),
        ]


class RegionAllocator:
    """Hands out regions, one after the other."""

    def __init__(self, first_word: int = _NOWHERE + 1) -> None:
        self.end = first_word

    def take(self, bits: int, size: int) -> MemoryRegion:
        region = MemoryRegion(self.end, bits, size)
        self.end = region.words().stop
        return region


def padded_bits(bits: int) -> int:
    return -(-bits // COUNT_BITS) * COUNT_BITS
