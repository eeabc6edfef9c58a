"""A direct counter, whose counts outlast the banks that made them."""

import threading
import weakref
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from tasuki.emulator.engine.memory import Counters, Counts


@dataclass(frozen=True, slots=True, eq=False)
class _Share:
    """One bank's part. `cells` gives the `row_id` of each of its rows."""

    holder: weakref.ref[object]
    cells: Sequence[int]
    rows: Counters


class DirectCounter:
    """Has a cell for each `row_id`, whichever banks hold it. Banks may be added from another thread.

    Of a bank that is gone it keeps only the cells that have counted.
    """

    def __init__(self) -> None:
        self._shares: list[_Share] = []
        self._of_earlier_banks: Counts = {}
        self._adding = threading.Lock()
        self._swapping = threading.Lock()

    def add_bank(self, holder: object, cells: Sequence[int], rows: Counters) -> None:
        """`rows` may count for as long as `holder` exists."""
        with self._adding:
            added = _Share(weakref.ref(holder), cells, rows)
            gone = [share for share in self._shares if share.holder() is None]
            shares = [share for share in self._shares if share not in gone] + [added]
            earlier = _summed(self._of_earlier_banks, gone)
            with self._swapping:
                self._shares, self._of_earlier_banks = shares, earlier

    def nonzero(self) -> Counts:
        with self._swapping:
            earlier, shares = self._of_earlier_banks, self._shares
        return _summed(earlier, shares)


def _summed(earlier: Counts, shares: Iterable[_Share]) -> Counts:
    counts = dict(earlier)
    for share in shares:
        for row, (packets, octets) in share.rows.nonzero().items():
            earlier_packets, earlier_octets = counts.get(share.cells[row], (0, 0))
            counts[share.cells[row]] = (earlier_packets + packets, earlier_octets + octets)
    return counts
