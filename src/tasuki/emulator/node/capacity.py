"""How much one direction of a link may carry, and how much may wait for it."""

import math
from dataclasses import dataclass

CATCH_UP_S = 1.0
EXACT_CATCH_UP_S = 0.001  # The event loop's timers are no finer.
QUEUE_S = 0.05
_SMALLEST_QUEUE_BYTES = 1 << 14
# However fast the link, and however long the neighbour has been slow.
MOST_QUEUED_BYTES = 128 << 20
SHORT_QUEUE_BYTES, STANDING_S = 1 << 20, 10.0


class Backlog:
    """What may wait for a neighbour that is slower than its link.

    A deep queue rides out a stall. Against a lasting overload it saves nothing, and holds up by minutes the
    messages of every rollout. So one that has stood for too long is cut short, until it has once emptied.
    """

    def __init__(self) -> None:
        self._deep_since = math.inf

    def note(self, waiting_bytes: int, now: float) -> None:
        """`waiting_bytes` are those that capacity would have let go."""
        if not waiting_bytes:
            self._deep_since = math.inf
        elif waiting_bytes > SHORT_QUEUE_BYTES:
            self._deep_since = min(self._deep_since, now)

    def most_bytes(self, now: float) -> int:
        return SHORT_QUEUE_BYTES if now - self._deep_since > STANDING_S else MOST_QUEUED_BYTES


@dataclass(frozen=True, slots=True)
class Capacity:
    """A token bucket that keeps up to `depth_bytes` of unused capacity, and the queue behind it.

    A process that is scheduled late sends a burst that real hardware would have spread out. The lull
    before such a burst has earned the credit for it, so only a lasting overload queues, and then drops.
    While packets wait for a slow neighbour, all the capacity that they could not use is kept.
    """

    bytes_per_s: float
    depth_bytes: float
    queue_bytes: float

    @property
    def reserve_bytes(self) -> float:
        """The credit that excess must leave. So it gets half of bucket and queue together, and no more."""
        return (self.depth_bytes - self.queue_bytes) / 2


def capacity_of(mbps: float | None, catch_up_s: float) -> Capacity:
    """With no `mbps`, as on an uplink, only what waits for a silent neighbour is bounded."""
    if mbps is None:
        return Capacity(1e18, MOST_QUEUED_BYTES, 0)
    bytes_per_s = mbps * 1e6 / 8
    return Capacity(bytes_per_s, bytes_per_s * catch_up_s, max(bytes_per_s * QUEUE_S, _SMALLEST_QUEUE_BYTES))
