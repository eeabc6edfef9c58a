"""A meter's token buckets. Times from another computer are converted to this computer's clock.

A cell holds the time of its last packet by the program clock. Two clocks differ if the time of day was set
after one began, or if one is an earlier release's. So records and pages are sent with the time of day at
which their clock showed 0, and a holder with another shifts them.

An edit may assign different cells to a direct meter's rows. Each cell records which row it belongs to, so the
new version moves the buckets when it takes the cells up.
"""

from collections.abc import Callable, Mapping

from tasuki.emulator.engine.cells import INDEX_BYTES, Cells
from tasuki.emulator.engine.memory import WORD_BITS, words_for
from tasuki.forwarding.pages import CellSpan, DeclaredShape, Page
from tasuki.p4.metering.buckets import OWNER_BITS, TIME_BITS, TIME_POSITION
from tasuki.system.program_clock import PROGRAM_CLOCK

_BOOT_BYTES = 8
_SAME_BOOT_US = 10_000
"""Two readings on one machine may differ by this much."""


def _last_used(cell: int, other: int) -> int:
    """Times wrap round."""
    lead_us = ((cell >> TIME_POSITION) - (other >> TIME_POSITION)) % (1 << TIME_BITS)
    return cell if lead_us < 1 << TIME_BITS - 1 else other


class BucketCells(Cells):
    _time_position = TIME_POSITION

    def __init__(
        self, width_bits: int, size: int, booted_us: Callable[[], int] = PROGRAM_CLOCK.zero_at_us
    ) -> None:
        super().__init__(width_bits, size)
        self._booted_us = booted_us

    def page_of(self, span: CellSpan) -> Page:
        # Rounded, so that two readings of the same cells are equal.
        return span.packed(round(self._booted_us(), -3))

    def restore(self, page: Page) -> None:
        super().restore(page)
        if page.booted_us is not None:
            records = b"".join(self.records_for([index], cell) for index, cell in page.nonzero().items())
            super()._apply_cells(self._on_this_clock(records, page.booted_us))

    def move_to(self, cells_by_row: Mapping[int, int], size: int) -> None:
        """Move each row's buckets to the cell that it has in a meter of this size. A row is named by its id.

        A deleted row's cell still names the row. So if the row comes back, it gets the buckets that it last
        used.
        """
        self._reshape(DeclaredShape(self.width_bits, max(self.size, size)))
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
            super()._apply_cells(self.records_for(vacated, 0) + b"".join(moved))

    def _written_cells(self) -> bytes:
        return self._for_another_holder(self._records())

    def _apply_cells(self, records: bytes, *, replace: bool = False) -> None:
        if len(records) % self.record_bytes == _BOOT_BYTES:
            records, booted = records[:-_BOOT_BYTES], records[-_BOOT_BYTES:]
            records = self._on_this_clock(records, int.from_bytes(booted, "little", signed=True))
        super()._apply_cells(records, replace=replace)

    def _on_this_clock(self, records: bytes, booted_us: int) -> bytes:
        lag_us = booted_us - self._booted_us()
        return self._later_by(records, lag_us) if _SAME_BOOT_US < abs(lag_us) < 1 << TIME_BITS else records

    def _for_another_holder(self, records: bytes) -> bytes:
        return records and records + self._booted_us().to_bytes(_BOOT_BYTES, "little", signed=True)

    def _later_by(self, records: bytes, lag_us: int) -> bytes:
        """Apply `p4.later_by` to every record.

        The records form one big integer, so no Python loop is needed.
        """
        count = len(records) // self.record_bytes
        ones = int.from_bytes((1).to_bytes(self.record_bytes, "little") * count, "little")
        position, largest = 8 * INDEX_BYTES + TIME_POSITION, (1 << TIME_BITS) - 1
        number = int.from_bytes(records, "little")
        times = number >> position & ones * largest
        shifted = times + ones * (lag_us % (1 << TIME_BITS))
        return (number ^ (times ^ shifted & ones * largest) << position).to_bytes(len(records), "little")
