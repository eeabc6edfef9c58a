"""How counters lie in regions of `kept_memory.py`, so that a later process can add them up.

A region has the packets and the bytes of each *slot*. An indexed counter's slots are consecutive cells. Any
other region ends with the cell of each slot. A counter's cell is the sum of its slots in all regions.
"""

import contextlib
from collections.abc import Iterator
from itertools import compress

from tasuki.emulator.engine.kept_memory import Region

Counts = dict[int, tuple[int, int]]
"""The packets and the bytes of each cell that has counted."""

NO_CELL = (1 << 64) - 1
_FEWEST_SLOTS = 128


class CounterMemory:
    """Where one counter counts. This class keeps nothing for a later process."""

    is_kept = False

    def for_cells(self, cells: range) -> Region:
        return Region(2 * len(cells))

    def for_slots(self, count: int) -> Region:
        return Region(3 * count)

    @contextlib.contextmanager
    def moving(self) -> Iterator[None]:
        """Move counts between slots. After a crash meanwhile, they could be in both or in neither."""
        yield


def values_and_cells(region: Region) -> tuple[memoryview, memoryview]:
    """Divide a region that was made `for_slots`."""
    count = len(region.words) // 3
    return region.words[: 2 * count], region.words[2 * count :]


def counted_slots(region: Region, count: int) -> Iterator[int]:
    """Yield those of a region's first `count` slots that have a packet."""
    for span in region.written():
        slots = range(span.start // 2, min(-(-span.stop // 2), count))
        yield from compress(slots, region.words[2 * slots.start : 2 * slots.stop : 2])


def add_region_to(counts: Counts, region: Region, first_cell: int | None) -> None:
    """Add up a region that was made `for_cells` from the `first_cell` on, or else `for_slots`."""
    words = region.words
    cells = (
        values_and_cells(region)[1] if first_cell is None else range(first_cell, first_cell + len(words) // 2)
    )
    for slot in counted_slots(region, len(cells)):
        if cells[slot] != NO_CELL:
            add_to_cell(counts, cells[slot], words[2 * slot], words[2 * slot + 1])


def add_to_cell(counts: Counts, cell: int, packets: int, octets: int) -> None:
    if packets:
        earlier_packets, earlier_octets = counts.get(cell, (0, 0))
        counts[cell] = (earlier_packets + packets, earlier_octets + octets)


class KeptCells:
    """Counts that Python adds up, written through to a `CounterMemory`."""

    def __init__(self, memory: CounterMemory) -> None:
        self._memory = memory
        self._slots: dict[int, tuple[memoryview, int]] = {}
        self._free: list[tuple[memoryview, int]] = []
        self._regions: list[Region] = []

    def add(self, cell: int, packets: int, octets: int) -> None:
        """`packets` may be negative, for counts that were added before."""
        if not (packets and self._memory.is_kept):
            return
        words, slot = self._slots.get(cell) or self._take_slot(cell)
        words[2 * slot + 1] += octets
        words[2 * slot] += packets
        if not words[2 * slot]:
            self.forget(cell)

    def forget(self, cell: int) -> None:
        if place := self._slots.pop(cell, None):
            words, slot = place
            words[2 * slot] = words[2 * slot + 1] = 0
            self._free.append(place)

    def _take_slot(self, cell: int) -> tuple[memoryview, int]:
        if not self._free:
            count = max(_FEWEST_SLOTS, len(self._slots) // 4)
            self._regions.append(region := self._memory.for_slots(count))
            self._free = [(region.words, slot) for slot in reversed(range(count))]
        words, slot = self._slots[cell] = self._free.pop()
        words[len(words) // 3 * 2 + slot] = cell
        return words, slot
