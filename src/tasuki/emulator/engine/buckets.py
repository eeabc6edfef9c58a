"""A meter's buckets, whose times are moved to this machine's clock as they come from another's.

A cell holds the time of its last packet by the monotonic clock, which on each machine counts from its boot.
So records and pages go with the time of day of that boot, and a holder that has booted at another shifts
them.

Unlike a tenant's register, buckets last through an edit that resizes them. So every holder has addresses for
the largest size, and each version uses the first of them. An edit may also give a direct meter's rows other
cells. Each cell says whose it is, so the owner moves them before the version's first packet.
"""

import time
from collections.abc import Callable, Mapping

import msgspec

from tasuki.emulator.engine.memory import INDEX_BYTES, WORD_BITS, Cells, words_for
from tasuki.forwarding.pages import Page
from tasuki.p4.metering.buckets import (
    MOST_RESIZABLE_CELLS,
    OWNER_BITS,
    TIME_BITS,
    TIME_POSITION,
)

_BOOT_BYTES = 8
_SAME_BOOT_US = 10_000
"""Two readings on one machine may differ by this much."""


def _booted_us() -> int:
    """The two clocks are read together twice, in case the process lost its core in between."""
    return max(time.time_ns() - time.monotonic_ns() for _ in range(2)) // 1000


def _last_used(cell: int, other: int) -> int:
    """Times wrap round."""
    lead_us = ((cell >> TIME_POSITION) - (other >> TIME_POSITION)) % (1 << TIME_BITS)
    return cell if lead_us < 1 << TIME_BITS - 1 else other


class BucketCells(Cells):
    def __init__(self, width_bits: int, size: int, booted_us: Callable[[], int] = _booted_us) -> None:
        super().__init__(width_bits, max(size, MOST_RESIZABLE_CELLS))
        self._booted_us = booted_us

    def suits(self, width_bits: int, size: int) -> bool:
        return width_bits == self.width_bits and size <= self.size

    def next_written(self, start: int, stop: int) -> range:
        """Most of its addresses are unused, so a page ends with its last written cell."""
        span = super().next_written(start, stop)
        marks = self._cell_marks[span.start : span.stop].tobytes()
        return span[: len(marks.rstrip(b"\0"))]

    def page_of(self, start: int, marks: bytes, values: bytes) -> Page:
        booted_us = round(self._booted_us(), -3)  # So two readings of the same cells are equal.
        return msgspec.structs.replace(super().page_of(start, marks, values), booted_us=booted_us)

    def restore(self, page: Page) -> None:
        super().restore(page)
        if page.booted_us is not None:
            records = b"".join(self.records_for([index], cell) for index, cell in page.nonzero().items())
            super().apply(self._on_this_clock(records, page.booted_us))

    def move_to(self, cells_by_row: Mapping[int, int]) -> None:
        """Move each row's buckets to the cell that the row has now. A row is named by its id.

        A deleted row's cell keeps its mark. So if the row has come back, its buckets are those last used.
        """
        stride, owner_mask = words_for(self.width_bits), (1 << OWNER_BITS) - 1
        last_words = memoryview(self.values).cast("Q")[stride - 1 :: stride]
        homes = {row & owner_mask: index for row, index in cells_by_row.items() if index < self.size}
        vacated, latest, start = [], dict[int, int](), 0
        while homes and (span := self.next_written(start, self.size)):
            for index, word in zip(span, last_words[span.start : span.stop], strict=True):
                if word and (home := homes.get(owner := word >> WORD_BITS - OWNER_BITS, index)) != index:
                    vacated.append(index)
                    if home not in latest and last_words[home] >> WORD_BITS - OWNER_BITS == owner:
                        latest[home] = self[home]
                    latest[home] = _last_used(latest[home], self[index]) if home in latest else self[index]
            start = span.stop
        moved = [self.records_for([home], cell) for home, cell in latest.items()]
        if moved:
            super().apply(self.records_for(vacated, 0) + b"".join(moved))

    def snapshot(self) -> bytes:
        return self._dated(self._records())

    def take_changes(self) -> bytes:
        return self._dated(super().take_changes())

    def apply(self, records: bytes, *, replace: bool = False) -> None:
        if len(records) % self.record_bytes == _BOOT_BYTES:
            records, booted = records[:-_BOOT_BYTES], records[-_BOOT_BYTES:]
            records = self._on_this_clock(records, int.from_bytes(booted, "little", signed=True))
        super().apply(records, replace=replace)

    def _on_this_clock(self, records: bytes, booted_us: int) -> bytes:
        lag_us = booted_us - self._booted_us()
        return self._later_by(records, lag_us) if _SAME_BOOT_US < abs(lag_us) < 1 << TIME_BITS else records

    def _dated(self, records: bytes) -> bytes:
        return records and records + self._booted_us().to_bytes(_BOOT_BYTES, "little", signed=True)

    def _later_by(self, records: bytes, lag_us: int) -> bytes:
        """Do to each record what `p4.later_by` does. As one long number, they need no loop in Python."""
        count = len(records) // self.record_bytes
        ones = int.from_bytes((1).to_bytes(self.record_bytes, "little") * count, "little")
        position, largest = 8 * INDEX_BYTES + TIME_POSITION, (1 << TIME_BITS) - 1
        number = int.from_bytes(records, "little")
        times = number >> position & ones * largest
        shifted = times + ones * (lag_us % (1 << TIME_BITS))
        return (number ^ (times ^ shifted & ones * largest) << position).to_bytes(len(records), "little")
