"""State that outlives a packet, in buffers that Python and the native machine share."""

import contextlib
import mmap
from array import array
from collections.abc import Iterable

from tasuki.emulator.engine.kept_counters import CounterMemory, Counts, counted_slots
from tasuki.emulator.engine.kept_memory import Region

WORD_BYTES = 8
WORD_BITS = 64
WORD_MASK = (1 << WORD_BITS) - 1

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
    buffer = room_to_wrap(len(words))
    buffer.write(words)
    return buffer


def room_to_wrap(word_count: int) -> mmap.mmap:
    """Return the zeroed buffer that `wrapping` puts this many words in."""
    padded_words = 1 << word_count.bit_length()
    if padded_words < _HUGE_PAGE_WORDS // 2:
        buffer = zeroed(padded_words)
    else:
        # Lookups land anywhere in a large bank, and on small pages most would also miss the TLB.
        buffer = zeroed(max(padded_words, _HUGE_PAGE_WORDS))
        with contextlib.suppress(OSError):
            buffer.madvise(mmap.MADV_HUGEPAGE)
    return buffer


class CounterArray:
    """A counter array, or one segment's shards of it: the packets and the bytes of each cell."""

    def __init__(self, memory: CounterMemory) -> None:
        self._memory = memory
        self._slices: dict[range, Region] = {}

    def values(self, cells: range) -> memoryview:
        """Return the buffer in which some of the whole array's cells count."""
        if cells not in self._slices:
            self._slices = {**self._slices, cells: self._memory.for_cells(cells)}
        return self._slices[cells].words

    def nonzero(self) -> Counts:
        counts: Counts = {}
        for own, region in self._slices.items():
            words = region.words
            counts |= {own[at]: (words[2 * at], words[2 * at + 1]) for at in counted_slots(region, len(own))}
        return counts

    def nonzero_among(self, cells: Iterable[int]) -> Counts:
        counts, wanted = Counts(), list(cells)
        for own, region in self._slices.items():
            words, places = region.words, (cell - own.start for cell in wanted if cell in own)
            counts |= {own[at]: (words[2 * at], words[2 * at + 1]) for at in places if words[2 * at]}
        return counts
