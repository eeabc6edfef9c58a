"""How much one direction of a link may carry."""

import math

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


class Capacity:
    """No limit, as on an uplink. Only what waits for a silent neighbour is bounded."""

    queue_bytes: float = 0

    def credit_bytes(self, now: float, *, stalled: bool) -> float:
        """`stalled` says that packets have been waiting ever since the last call."""
        return MOST_QUEUED_BYTES

    def spend(self, size_bytes: int) -> None:
        pass

    def wait_s(self) -> float:
        """How long until there is credit again."""
        return 0


class TokenBucket(Capacity):
    """Keeps up to `catch_up_s` of unused capacity.

    A process that is scheduled late sends a burst that real hardware would have spread out. The lull
    before such a burst has earned the credit for it, so only a lasting overload queues, and then drops.
    While packets wait for a slow neighbour, all the capacity that they could not use is kept.
    """

    def __init__(self, mbps: float, catch_up_s: float, now: float) -> None:
        self._bytes_per_s = mbps * 1e6 / 8
        self._most_bytes = self._credit_bytes = self._bytes_per_s * catch_up_s
        self._at = now
        self.queue_bytes = max(self._bytes_per_s * QUEUE_S, _SMALLEST_QUEUE_BYTES)

    def credit_bytes(self, now: float, *, stalled: bool) -> float:
        earned_bytes = self._credit_bytes + (now - self._at) * self._bytes_per_s
        self._credit_bytes = earned_bytes if stalled else min(earned_bytes, self._most_bytes)
        self._at = now
        return self._credit_bytes

    def spend(self, size_bytes: int) -> None:
        self._credit_bytes -= size_bytes

    def wait_s(self) -> float:
        return max(1 - self._credit_bytes, 0) / self._bytes_per_s
