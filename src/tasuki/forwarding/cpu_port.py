"""The packets that pass between a deployment's CPU port and its controllers.

Each deployment has its own rate, so no tenant can take another's share of the control plane.
"""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

MOST_PPS = 2000
"""The highest rate of one deployment's packet-ins, and of one controller's packet-outs."""
LONGEST_DELAY_S = 20
"""Longer than packets wait in the fabric for a silent switch, or for a rack that restarts."""
MOST_IN_A_BURST = 1024 + LONGEST_DELAY_S * MOST_PPS
"""A rack cannot see when a packet-in was sent, and those that the fabric has held up come all at once."""
WAIT_FOR_A_LISTENER_S = 1.0
"""While no role listens, older packet-ins are given up. They would mislead a controller that came later."""

OVER_RATE = "cpu_over_rate"
UNREAD = "cpu_unread"


HeaderFields = tuple[tuple[str, int], ...]
"""The name and the width of each field of a controller's header, in wire order."""


def fit_packet_outs(made_for: HeaderFields | None, taken_by: HeaderFields | None) -> bool:
    """Say whether a version can take packet-outs made for another. A field may be renamed, but not moved."""
    if made_for is None or taken_by is None:
        return True
    if [bits for _, bits in made_for] != [bits for _, bits in taken_by]:
        return False
    names_in_both = dict(made_for).keys() & dict(taken_by).keys()
    pairs = zip(made_for, taken_by, strict=True)
    return all(old == new or names_in_both.isdisjoint((old, new)) for (old, _), (new, _) in pairs)


class Origin(NamedTuple):
    """The routes that a packet leaves or enters by. Their version decides its controller's header."""

    generation: int = 0
    version: int = 0


class Entrance(NamedTuple):
    """Where packet-outs enter: by which routes, and against which record of those that have entered.

    An endpoint begins a new `record` when it starts, and whenever the CPU port comes to it.
    """

    origin: Origin = Origin()
    record: str = ""


class Entered(NamedTuple):
    """An endpoint's present entrance. Of a sender's packets before `known_from`, its record knows nothing."""

    entrance: Entrance
    known_from: int = 0


@dataclass(frozen=True, slots=True)
class PacketsIn:
    """Frames, as records, that have left a deployment by its CPU port."""

    deployment: str
    records: bytes
    count: int
    origin: Origin = field(default_factory=Origin)


class RateLimit:
    """The token bucket of one deployment's packet-ins."""

    def __init__(self) -> None:
        self._tokens, self._filled_s = 0.0, -math.inf

    def admit(self, packets: int, now_s: float) -> int:
        """Say how many of them are within the rate."""
        self._tokens = min(MOST_IN_A_BURST, self._tokens + (now_s - self._filled_s) * MOST_PPS)
        self._filled_s = now_s
        admitted = min(packets, int(self._tokens))
        self._tokens -= admitted
        return admitted
