"""Lets packets leave their rack only while their lane is known to lead through every segment.

**The invariant.** A packet leaves its rack only if a probe has come back that left at most `LEASE_S` earlier.
The way was whole at some moment after that probe left. So a failure catches no packet that leaves over
`LEASE_S` after it, whether or not word of it arrives. Later packets wait at the rack, unrun, where any
version can take them.

**A slow way keeps its lease.** Probes do not await each other, and a lease lasts two round trips if that is
longer. The newest answer sets its end, by the shorter of the last two round trips. Late answers may only have
waited out a pause, and then say nothing of the present.

**Only a port with packets is probed.** So the first packet after a rest or a flip waits for one round trip.

`machine/renewals.py` sends a rack's probes, and `machine/lease_probes.py` is the switches' half. The datapath
does both while nothing fails: see native/leases.c. journal/decisions/a-lease-at-the-ingress.md has the other
designs.
"""

import math
from array import array
from collections import Counter
from collections.abc import Callable

LEASE_S = 0.8
"""Within the second in which a failure may cost packets."""
RENEWAL_S = 0.19
"""Four ticks. An answer may then be 0.6 s late before any packet waits."""
RESTING_AFTER_S = 2.0
"""For how long a port is probed after its last packet."""
WHOLE_PROBE = 1 << 62
"""A probe's weight, which its parts share."""

_PROBED, _ANSWERED, _ROUND_TRIP = 1, 2, 3
_LANE_WORDS = 3


def _doubles(values: list[float]) -> "memoryview[float]":
    return memoryview(array("d", values)).cast("B").cast("d")


class PortLeases:
    """The leases of one `Ingress`, by group. The packet loop and the datapath share its two arrays.

    `ends` has the time at which each lease ends. `renewals` begins with the time of the port's last packet.
    For each lane, it then has when the last probe left, when the last answered probe left, and how long that
    one took. A lane is `denied` from when a switch says that it could only buffer the lane's packets.
    """

    def __init__(self, lanes: int, clock: Callable[[], float]) -> None:
        self.ends = _doubles([-math.inf] * lanes)
        self.renewals = _doubles([-math.inf, *[-math.inf, -math.inf, 0.0] * lanes])
        self.denied: set[int] = set()
        self._clock = clock
        self._weights: Counter[tuple[int, float]] = Counter()  # What has come back, by group and probe.

    def holds(self, group: int) -> bool:
        return self.ends[group] > self._clock()

    @property
    def is_busy(self) -> bool:
        return self._clock() < self.renewals[0] + RESTING_AFTER_S

    def note_packets(self) -> None:
        self.renewals[0] = self._clock()

    def start_probe(self, group: int) -> float | None:
        """Returns the time that a lane's next probe is to bear, or None if none is due."""
        now_s, probed = self._clock(), group * _LANE_WORDS + _PROBED
        if now_s < self.renewals[probed] + RENEWAL_S:
            return None
        self.renewals[probed] = now_s
        return now_s

    def is_awaited(self, group: int, sent_s: float) -> bool:
        """Whether a lane has sent a probe of this time, and no later one has been answered."""
        lane, words = group * _LANE_WORDS, self.renewals
        return group < len(self.ends) and words[lane + _ANSWERED] < sent_s <= words[lane + _PROBED]

    def grant(self, group: int, sent_s: float, weight: int) -> None:
        """Takes the answer to one part of a probe. The lease is renewed once all parts are back."""
        self._weights[group, sent_s] += weight
        if self._weights[group, sent_s] >= WHOLE_PROBE:
            earlier_s = self.renewals[group * _LANE_WORDS + _ROUND_TRIP]
            round_trip_s = min(self._note_answer(group, sent_s), earlier_s)
            self.ends[group] = sent_s + max(LEASE_S, 2 * round_trip_s)
            self.denied.discard(group)

    def deny(self, group: int, sent_s: float) -> None:
        self._note_answer(group, sent_s)
        self.ends[group] = -math.inf
        self.denied.add(group)

    def _note_answer(self, group: int, sent_s: float) -> float:
        """Returns the round trip."""
        lane, round_trip_s = group * _LANE_WORDS, self._clock() - sent_s
        self.renewals[lane + _ANSWERED], self.renewals[lane + _ROUND_TRIP] = sent_s, round_trip_s
        for probe in [each for each in self._weights if each[0] == group and each[1] <= sent_s]:
            del self._weights[probe]
        return round_trip_s
