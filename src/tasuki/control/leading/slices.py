"""Shares the leader's thread between the reconciler and the rest: heartbeats, reports and clients' reads."""

import time
from collections.abc import Callable

SHORTEST_SLICE_S = 0.025
LONGEST_SLICE_S = 0.1
"""A heartbeat takes several turns of the event loop, and may wait for a slice at each."""


class TimeSlices:
    """Work that was cut off gets as long as it has had to wait, so that many readers cannot starve it."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._clock = clock
        self._cut_off_s: float | None = None

    def begin(self) -> Callable[[], bool]:
        """Begin a time slice of the reconciler's, and return a function that says whether it is over."""
        began_s = self._clock()
        waited_s = 0.0 if self._cut_off_s is None else began_s - self._cut_off_s
        ends_s = began_s + min(max(waited_s, SHORTEST_SLICE_S), LONGEST_SLICE_S)
        self._cut_off_s = None

        def is_over() -> bool:
            if (now_s := self._clock()) >= ends_s:
                self._cut_off_s = now_s
            return now_s >= ends_s

        return is_over
