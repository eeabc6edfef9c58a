"""The packets that wait at an endpoint for one deployment's controller.

Each deployment has its own queue and its own rate, so no tenant can take another's share of the control
plane. All that is dropped on the way to a controller is counted here.

Limits on waiting are for a controller that does not read, and must not cost one that does for a leader that
is away. An endpoint cannot see which of them it is. So a fetch shows that a controller reads, and that holds
until a leader says otherwise. Nothing expires meanwhile, and the reader gets that time to catch up in.
"""

import itertools
import math
from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple

from tasuki.forwarding.packets import split_records

MOST_PPS = 2000
"""Of one deployment's packet-ins, and of one controller's packet-outs."""
MOST_WAITING = 1024
LONGEST_WAIT_S = 1.0
LONGEST_ABSENCE_S = 35.0
"""Of a leader. By then the relays have ended their controllers' streams."""
MOST_BYTES_IN_AN_ABSENCE = 16 << 20
_SHORTEST_ABSENCE_S = 0.5
_BYTES_TO_KEEP_A_PACKET = 200
RENEW_LOANS_EVERY_S, LONGEST_LOAN_S = 0.5, 3.0
"""What the leader has fetched counts as unread if it says nothing of it for so long, and has no reader."""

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


@dataclass(frozen=True, slots=True)
class PacketsIn:
    """So many frames, as records, have left a deployment by its CPU port."""

    deployment: str
    records: bytes
    count: int
    origin: Origin = field(default_factory=Origin)


class ControllerQueue:
    """Its token bucket holds as many packets as may wait for a controller that does not read."""

    def __init__(self, now_s: float) -> None:
        self._waiting: deque[tuple[float, tuple[Origin, bytes]]] = deque()
        self._size_bytes = 0
        self._tokens, self._filled_s = float(MOST_WAITING), now_s
        self._fetched_s = -math.inf  # It is forgotten when the leader has no reader.
        self._absent_s = 0.0  # For how long the leader has been away, since the queue was last empty.

    def __len__(self) -> int:
        return len(self._waiting)

    def is_idle(self, now_s: float) -> bool:
        """Say whether a new queue would be the same."""
        has_all_tokens = (now_s - self._filled_s) * MOST_PPS >= MOST_WAITING
        return has_all_tokens and not (self._waiting or self.has_a_reader(now_s))

    def hear_from_leader(self, now_s: float, *, has_a_reader: bool) -> None:
        if self._waiting and self.has_a_reader(now_s):
            absent_s = now_s - max(self._fetched_s, self._waiting[0][0])
            if absent_s >= _SHORTEST_ABSENCE_S:
                self._absent_s = min(self._absent_s + absent_s, LONGEST_ABSENCE_S)
        self._fetched_s = now_s if has_a_reader else -math.inf

    def put(self, packets: PacketsIn, now_s: float) -> dict[str, int]:
        """Queue those that the rate and the room allow. Return how many were dropped, by reason."""
        self._tokens = min(MOST_WAITING, self._tokens + (now_s - self._filled_s) * MOST_PPS)
        self._filled_s = now_s
        within_rate = unread = min(packets.count, int(self._tokens))
        self._tokens -= within_rate
        room_bytes = MOST_BYTES_IN_AN_ABSENCE if self._absent_s or self.has_a_reader(now_s) else 0
        for _, frame in itertools.islice(split_records(packets.records), within_rate):
            if len(self._waiting) >= MOST_WAITING and self._size_bytes >= room_bytes:
                break
            self._waiting.append((now_s, (packets.origin, frame)))
            self._size_bytes += len(frame) + _BYTES_TO_KEEP_A_PACKET
            unread -= 1
        return {OVER_RATE: packets.count - within_rate, UNREAD: unread}

    def take(self, most: int) -> list[tuple[Origin, bytes]]:
        return [self._take_one() for _ in range(min(most, len(self._waiting)))]

    def expire(self, now_s: float) -> int:
        """Drop those that no controller has read in time, and say how many they were."""
        before = len(self._waiting)
        too_old_s = -math.inf if self.has_a_reader(now_s) else now_s - LONGEST_WAIT_S - self._absent_s
        while self._waiting and self._waiting[0][0] <= too_old_s:
            self._take_one()
        return before - len(self._waiting)

    def has_a_reader(self, now_s: float) -> bool:
        return now_s < self._fetched_s + LONGEST_ABSENCE_S

    def _take_one(self) -> tuple[Origin, bytes]:
        _, (origin, frame) = self._waiting.popleft()
        self._size_bytes -= len(frame) + _BYTES_TO_KEEP_A_PACKET
        if not self._waiting:
            self._absent_s = 0.0
        return origin, frame
