"""How long an endpoint lets a batch gather, from the packet rate and the cores of its machine.

Waking a node costs as much as a hundred packets, and a batch stays together from hop to hop. So packets are
batched once, where they enter. The interval is the shortest whose wake-ups the machine can afford.

The rate is what hosts really send, to all endpoints of the machine. The interval has no effect on that rate,
so there is no feedback loop. A rule that went by idle cores would shorten the interval whenever batching had
freed some, and settle at a full machine.

A rate takes a fifth of a second to measure, and a surge that goes unbatched so long overloads the machine.
So the datapaths also count their batches, and take the longest interval as soon as there are too many.

A machine that falls behind even at the longest interval doubles it until it has caught up. That frees a tenth
of the cores, and costs less delay than the backlog would.
See journal/decisions/batch-interval.md.
"""

import mmap
from array import array
from collections.abc import Collection, Sequence

from tasuki.emulator.datapath import BatchBudget

# Each divides the next, so the instants at which two endpoints read fall together even if they disagree.
INTERVALS_S = (0, 0.0025, 0.005, 0.01, 0.02, 0.04)
LONGEST_BATCH_S = INTERVALS_S[-1]
CATCHING_UP_BATCH_S = 2 * LONGEST_BATCH_S
_CATCHING_UP_FOR_S = 3.0

# The processor time, over a whole route and back by the standbys, of one packet and of one batch's wake-ups.
_PACKET_S, _BATCH_S = 3.5e-6, 300e-6
# Packets and wake-ups together may take this share of the cores. Edits, drains and bursts need the rest.
_SHARE_OF_CORES = 0.4
# Wake-ups may always take this share of the packets' own time, since a longer interval would save little.
_SHARE_OF_PACKETS = 0.1
# Wake-ups alone that take more than this share are a surge. It lasts until all rates have been measured.
_SURGE_SHARE_OF_CORES, _BURST_S, _SURGE_S = 0.5, 0.02, 1.0

_GOOD_FOR_S, _ADD_UP_EVERY_S = 3.0, 0.1
# A row: until when it holds, the packets a second, and the batches a second at each interval.
_ROWS, _ROW_WORDS = 4096, 2 + len(INTERVALS_S)


def batch_interval_s(pps: float, batches_per_s: Sequence[float], cores: int) -> float:
    """`batches_per_s` has the number of batches that the machine would carry at each of `INTERVALS_S`."""
    packet_cores = pps * _PACKET_S
    spare_cores = max(_SHARE_OF_CORES * cores - packet_cores, _SHARE_OF_PACKETS * packet_cores)
    for interval_s, batches in zip(INTERVALS_S, batches_per_s, strict=True):
        if batches * _BATCH_S <= spare_cores:
            return interval_s
    return LONGEST_BATCH_S


class IngressRates:
    """The rates at a machine's endpoints, shared by the processes that are forked after it is made.

    Each endpoint writes its own row, which expires if the endpoint falls quiet or dies. The first row has the
    latest sums. There is no lock: a row that is half written only makes one choice of interval less exact.
    """

    def __init__(self) -> None:
        self._words = memoryview(mmap.mmap(-1, (1 + _ROWS) * _ROW_WORDS * 8)).cast("d")
        self._budget = memoryview(mmap.mmap(-1, 2 * 8)).cast("d")
        self._behind_until = memoryview(mmap.mmap(-1, 8)).cast("d")

    def budget(self, cores: int) -> BatchBudget:
        batch_s = _BATCH_S / (_SURGE_SHARE_OF_CORES * cores)
        return BatchBudget(self._budget, batch_s, _BURST_S, _SURGE_S, LONGEST_BATCH_S)

    def post(self, device_id: int, ports_pps: Collection[float], now: float) -> None:
        batches_per_s = (sum(min(pps, 1 / s) if s else pps for pps in ports_pps) for s in INTERVALS_S)
        self._row(1 + device_id % _ROWS)[:] = array("d", (now + _GOOD_FOR_S, sum(ports_pps), *batches_per_s))

    def note_behind(self, now: float) -> None:
        """Some endpoint has a backlog that the machine's crowded cores may have caused."""
        self._behind_until[0] = now + _CATCHING_UP_FOR_S

    def batch_interval_s(self, cores: int, now: float) -> float:
        if self._row(0)[0] <= now:
            self._add_up(now)
        _, pps, *batches_per_s = self._row(0)
        interval_s = batch_interval_s(pps, batches_per_s, cores)
        is_behind = interval_s == LONGEST_BATCH_S and now < self._behind_until[0]
        return CATCHING_UP_BATCH_S if is_behind else interval_s

    def _add_up(self, now: float) -> None:
        expiries = enumerate(self._words[_ROW_WORDS::_ROW_WORDS], start=1)
        rows = [self._row(number)[1:] for number, until in expiries if until > now]
        sums = map(sum, zip([0.0] * (_ROW_WORDS - 1), *rows, strict=True))
        self._row(0)[:] = array("d", (now + _ADD_UP_EVERY_S, *sums))

    def _row(self, number: int) -> "memoryview[float]":
        return self._words[number * _ROW_WORDS : (number + 1) * _ROW_WORDS]


MACHINE_RATES = IngressRates()
"""A supervisor imports this module before it forks its nodes, so they all share this one."""
