"""How much one direction of a link may carry, and how much may wait for it."""

import math
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from tasuki.emulator.node.policing import LONG_OVERLOAD_S
from tasuki.emulator.node.trend import Trend
from tasuki.wire.overload import NoticeSeverity

CATCH_UP_S = 1.0
EXACT_CATCH_UP_S = 0.001  # The event loop's timers are no finer.
QUEUE_S = 0.05
_SMALLEST_QUEUE_BYTES = 1 << 14
FULL_BYTES = 128 << 20
"""From here on, the longest queues' deployments are stopped where they enter, if memory may run out."""
MOST_QUEUED_BYTES = 2 * FULL_BYTES
"""This is reached only if notices are lost."""
_STOPPING_S, _SAFE_BYTES = 0.75, MOST_QUEUED_BYTES * 7 // 8
"""Memory may run out if an outbox would outgrow `_SAFE_BYTES` before its senders can be stopped."""
_RECENT_LOOKS = 4
LONG_QUEUE_S, DEEP_QUEUE_S = 0.5, 5.0
"""In the link's own time: the queues from which a deployment's excess is limited, and then all it sends."""
GROWTH_WINDOW_S = 1.0
_LEAST_DRAINING_SHARE = 0.5
"""A share of the link's rate.

A deep queue that is only kept from growing would hold up every drain for as long.
"""
_LOOK_EVERY_S = 0.08
_FLOOD_WINDOW_S = 0.19
"""A deep queue is *flooded* if twice the link's rate has come for it in two such windows in a row."""


@dataclass(frozen=True, slots=True)
class SpareCapacity:
    """A token bucket that keeps up to `depth_bytes` of unused capacity, and the queue for excess.

    A process that is scheduled late sends a burst that real hardware would have spread out. The lull
    before such a burst has earned the credit for it, so only a lasting overload queues.
    While packets wait for a slow neighbour, all the capacity that they could not use is kept.
    """

    bytes_per_s: float
    depth_bytes: float
    queue_bytes: float

    @property
    def reserve_bytes(self) -> float:
        """The credit that excess must leave. So it gets half of bucket and queue together, and no more."""
        return (self.depth_bytes - self.queue_bytes) / 2


def capacity_of(mbps: float | None, catch_up_s: float) -> SpareCapacity:
    """With no `mbps`, as on an uplink, only what waits for a silent neighbour is bounded."""
    if mbps is None:
        return SpareCapacity(1e18, FULL_BYTES, 0)
    bytes_per_s = mbps * 1e6 / 8
    return SpareCapacity(
        bytes_per_s, bytes_per_s * catch_up_s, max(bytes_per_s * QUEUE_S, _SMALLEST_QUEUE_BYTES)
    )


class LinkState(NamedTuple):
    """`sent_bytes` is a running total. A large message leaves at once, and leaves the link in debt."""

    sent_bytes: int = 0
    debt_bytes: float = 0
    is_socket_full: bool = False


_IDLE = LinkState()


class Complaint(NamedTuple):
    deployment: str
    severity: NoticeSeverity
    stood_s: float


@dataclass(slots=True)
class _LongQueue:
    """`size_bytes` is what it held when it was last measured, with the link's debt.

    Once it `is_overload`, its ports are limited. It then counts as growing unless it shrinks fast enough.
    """

    since: float
    measured_at: float
    size_bytes: float
    growing_since: float = math.inf
    is_overload: bool = False
    _recent: deque[tuple[float, float]] = field(default_factory=lambda: deque(maxlen=3))

    @property
    def steady_growth_bytes_per_s(self) -> float:
        """The lesser growth of the last two windows of `_FLOOD_WINDOW_S`."""
        rates = [(after - before) / (end - start) for (start, before), (end, after) in pairwise(self._recent)]
        return min(rates) if len(rates) > 1 else 0

    def measure(self, size_bytes: float, bytes_per_s: float, now: float) -> None:
        if not self._recent or now - self._recent[-1][0] >= _FLOOD_WINDOW_S:
            self._recent.append((now, size_bytes))
        if now - self.measured_at < GROWTH_WINDOW_S:
            return
        due_bytes = _LEAST_DRAINING_SHARE * bytes_per_s * (now - self.measured_at) if self.is_overload else 0
        has_grown = size_bytes > self.size_bytes - due_bytes
        self.growing_since = min(self.growing_since, self.measured_at) if has_grown else math.inf
        self.measured_at, self.size_bytes = now, size_bytes


class Backlog:
    """Decides which deployments have too much waiting for one link.

    A stall, or a snapshot of registers, leaves a queue that drains by itself. However long that queue is, it
    costs no packet within demand. Only a queue that keeps growing does, or a queue for which there is no
    memory. Where it is the neighbour that cannot keep up, a queue is measured by what the neighbour reads.
    """

    def __init__(self) -> None:
        self._looked_at = -math.inf
        self._long: dict[str, _LongQueue] = {}
        self._trend: Trend | None = None
        self._recent: deque[tuple[float, int]] = deque(maxlen=_RECENT_LOOKS)  # When, and how much waited.

    def is_due(self, now: float) -> bool:
        return now - self._looked_at >= _LOOK_EVERY_S

    def look(
        self, sizes_bytes: Mapping[str, int], capacity: SpareCapacity, now: float, link: LinkState = _IDLE
    ) -> list[Complaint]:
        """`sizes_bytes` has what waits, for each deployment that has anything."""
        if not sizes_bytes:
            self._long, self._trend = {}, None
        if not (sizes_bytes and self.is_due(now)):
            return []
        self._looked_at, total_bytes = now, sum(sizes_bytes.values())
        earlier, self._long, complaints = self._long, {}, self._for_a_slow_neighbour(sizes_bytes, link, now)
        may_run_out = self._may_run_out(total_bytes, now)
        long_bytes = min(LONG_QUEUE_S * capacity.bytes_per_s, FULL_BYTES / 2)
        for deployment, size_bytes in sizes_bytes.items():
            is_full = may_run_out and size_bytes * len(sizes_bytes) >= total_bytes
            if size_bytes < long_bytes and not is_full:
                continue
            owed_bytes = size_bytes + link.debt_bytes
            queue = self._long[deployment] = earlier.get(deployment) or _LongQueue(now, now, owed_bytes)
            queue.measure(owed_bytes, capacity.bytes_per_s, now)
            if is_full:
                complaints.append(Complaint(deployment, NoticeSeverity.FULL, _LOOK_EVERY_S))
            elif now > queue.since:
                complaints.append(Complaint(deployment, NoticeSeverity.EXCESS, now - queue.since))
            if size_bytes < DEEP_QUEUE_S * capacity.bytes_per_s:
                queue.is_overload = False
                continue
            if now > queue.growing_since:
                complaints.append(Complaint(deployment, NoticeSeverity.STANDING, now - queue.growing_since))
                queue.is_overload |= now - queue.growing_since >= LONG_OVERLOAD_S
            if (growth := queue.steady_growth_bytes_per_s) >= capacity.bytes_per_s:
                complaints.append(Complaint(deployment, NoticeSeverity.FLOOD, growth + capacity.bytes_per_s))
        return complaints

    def _may_run_out(self, total_bytes: int, now: float) -> bool:
        """The backlog of a stall moves along its route in a lump, and fills each outbox for a moment."""
        growth_bytes_per_s = math.inf
        if self._recent:
            then, earlier_bytes = self._recent[0]
            growth_bytes_per_s = max(total_bytes - earlier_bytes, 0) / (now - then)
        self._recent.append((now, total_bytes))
        return total_bytes > max(FULL_BYTES, _SAFE_BYTES - growth_bytes_per_s * _STOPPING_S)

    def _for_a_slow_neighbour(
        self, sizes_bytes: Mapping[str, int], link: LinkState, now: float
    ) -> list[Complaint]:
        """The neighbour sees only its socket, which is full however much more waits here."""
        if not link.is_socket_full:
            return []
        total_bytes = sum(sizes_bytes.values())
        self._trend = self._trend or Trend(now, total_bytes, link.sent_bytes)
        self._trend.measure(now, total_bytes, link.sent_bytes)
        return [
            Complaint(deployment, NoticeSeverity.STANDING, LONG_OVERLOAD_S)
            for deployment, size_bytes in sizes_bytes.items()
            if self._trend.is_overload and 2 * size_bytes * len(sizes_bytes) >= total_bytes
        ]
