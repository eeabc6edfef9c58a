"""State that outlives a packet, in buffers that Python and the native machine share."""

import contextlib
import mmap
from array import array
from collections.abc import Iterable

WORD_BYTES = 8
WORD_BITS = 64
WORD_MASK = (1 << WORD_BITS) - 1

Counts = dict[int, tuple[int, int]]
"""The packets and the bytes of each cell that has counted."""

_HUGE_PAGE_WORDS = (2 << 20) // WORD_BYTES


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
