"""The packets that wait at an endpoint for one deployment's controller.

Each deployment has its own queue and its own rate, so no tenant can take another's share of the control
plane. All that is dropped on the way to a controller is counted here.
"""

import itertools
from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple

from tasuki.forwarding.packets import split_records

MOST_PPS = 2000
"""Of one deployment's packet-ins, and of one controller's packet-outs."""
MOST_WAITING = 1024
LONGEST_WAIT_S = 1.0
RENEW_LOANS_EVERY_S, LONGEST_LOAN_S = 0.5, 3.0
"""What the leader has fetched counts as unread if it says nothing of it for so long."""

OVER_RATE = "cpu_over_rate"
UNREAD = "cpu_unread"


def fit_packet_outs(made_for: tuple[int, ...] | None, taken_by: tuple[int, ...] | None) -> bool:
    """Say whether a version can take packet-outs made for another, by the widths in their headers."""
    return None in (made_for, taken_by) or made_for == taken_by


class Origin(NamedTuple):
    """The routes that a packet leaves or enters by. Their version decides its controller's header."""

    generation: int = 0
    version: int = 0


@dataclass(frozen=True, slots=True)
class PacketsIn:
    """So many frames, as records, have left a deployment by its CPU port."""

    deployment: str
    records: bytes
    count: int
    origin: Origin = field(default_factory=Origin)


class ControllerQueue:
    """Its token bucket holds as many packets as may wait."""

    def __init__(self, now_s: float) -> None:
        self._waiting: deque[tuple[float, tuple[Origin, bytes]]] = deque()
        self._tokens, self._filled_s = float(MOST_WAITING), now_s

    def __len__(self) -> int:
        return len(self._waiting)

    def is_idle(self, now_s: float) -> bool:
        """Say whether a new queue would be the same."""
        return not self._waiting and (now_s - self._filled_s) * MOST_PPS >= MOST_WAITING

    def put(self, packets: PacketsIn, now_s: float) -> dict[str, int]:
        """Queue those that the rate and the room allow. Return how many were dropped, by reason."""
        self._tokens = min(MOST_WAITING, self._tokens + (now_s - self._filled_s) * MOST_PPS)
        self._filled_s = now_s
        within_rate = min(packets.count, int(self._tokens))
        self._tokens -= within_rate
        queued = min(within_rate, MOST_WAITING - len(self._waiting))
        for _, frame in itertools.islice(split_records(packets.records), queued):
            self._waiting.append((now_s, (packets.origin, frame)))
        return {OVER_RATE: packets.count - within_rate, UNREAD: within_rate - queued}

    def take(self, most: int) -> list[tuple[Origin, bytes]]:
        return [self._waiting.popleft()[1] for _ in range(min(most, len(self._waiting)))]

    def expire(self, now_s: float) -> int:
        """Drop those that no controller has fetched in time, and say how many they were."""
        before = len(self._waiting)
        while self._waiting and self._waiting[0][0] + LONGEST_WAIT_S <= now_s:
            self._waiting.popleft()
        return before - len(self._waiting)
