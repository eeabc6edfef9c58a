"""A meter's buckets, whose times are moved to this machine's clock as they come from another's.

A cell holds the time of its last packet by the monotonic clock, which on each machine counts from its boot.
So records go with the time of day of that boot, and a holder that has booted at another shifts them.
"""

import time
from collections.abc import Callable

from tasuki.emulator.engine.memory import INDEX_BYTES, Cells
from tasuki.p4.metering.buckets import TIME_BITS, TIME_POSITION

_BOOT_BYTES = 8
_SAME_BOOT_US = 10_000
"""Two readings on one machine may differ by this much."""


def _booted_us() -> int:
    """The two clocks are read together twice, in case the process lost its core in between."""
    return max(time.time_ns() - time.monotonic_ns() for _ in range(2)) // 1000


class BucketCells(Cells):
    def __init__(self, width_bits: int, size: int, booted_us: Callable[[], int] = _booted_us) -> None:
        super().__init__(width_bits, size)
        self._booted_us = booted_us

    def snapshot(self) -> bytes:
        return self._dated(super().snapshot())

    def take_changes(self) -> bytes:
        return self._dated(super().take_changes())

    def apply(self, records: bytes, *, replace: bool = False) -> None:
        if len(records) % self.record_bytes == _BOOT_BYTES:
            records, booted = records[:-_BOOT_BYTES], records[-_BOOT_BYTES:]
            lag_us = int.from_bytes(booted, "little", signed=True) - self._booted_us()
            if _SAME_BOOT_US < abs(lag_us) < 1 << TIME_BITS:
                records = self._later_by(records, lag_us)
        super().apply(records, replace=replace)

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
        # Where a time is moved back, a carry shows that it has not gone below 0.
        kept = shifted >> TIME_BITS & ones if lag_us < 0 else ones
        return (number ^ (times ^ shifted & kept * largest) << position).to_bytes(len(records), "little")
