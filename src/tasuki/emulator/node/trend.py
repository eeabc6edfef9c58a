"""Distinguishes a backlog that was left by a stall from a real overload.

Either queue may stand for many seconds. But a stall's backlog drains, and must cost no packet within demand.
So a queue is measured about once a second, and is judged by how many measurements in a row were bad. A stall
causes one bad measurement however long it lasts, since a process measures nothing while it is not running.
"""

from collections.abc import Iterable
from dataclasses import dataclass

WINDOW_S = 1.0
DEEP_S = 2.0
"""A shorter queue costs only delay, even if it grows."""
CLEARED_WITHIN_S = 20.0
"""A queue that shrinks more slowly would hold up drains, and its deferred packets would be dropped."""
_BAD_WINDOWS = 4
_PATIENT_WINDOWS = 10
"""After this many windows, one bad window is enough.

A full socket seems to drain, until its sender refills it.
"""


@dataclass(slots=True)
class Trend:
    """One queue's trend. It begins with a first measurement, in which `served_bytes` is a running total."""

    measured_at: float
    size_bytes: int
    served_bytes: int | None = None
    is_overload: bool = False
    _windows: int = 0
    _bad_windows: int = 0

    def measure(self, now: float, size_bytes: int, served_bytes: int | None = None) -> None:
        """With no `served_bytes`, the queue is taken to be deep. While none are served, it is stalled."""
        elapsed_s = now - self.measured_at
        if elapsed_s < WINDOW_S or (served_bytes is not None and served_bytes == self.served_bytes):
            return
        is_clearing = size_bytes * elapsed_s <= (self.size_bytes - size_bytes) * CLEARED_WITHIN_S
        is_deep = True
        if served_bytes is not None and self.served_bytes is not None:
            is_deep = size_bytes * elapsed_s >= (served_bytes - self.served_bytes) * DEEP_S
        self._windows += 1
        self._bad_windows = 0 if is_clearing else self._bad_windows + 1
        needed = 1 if self._windows >= _PATIENT_WINDOWS else _BAD_WINDOWS
        self.is_overload = is_deep and self._bad_windows >= needed
        self.measured_at, self.size_bytes, self.served_bytes = now, size_bytes, served_bytes


class LaneBacklogs:
    """The trends of the backlogs that a rack's windows keep, by VNI and group. See native/windows.h."""

    def __init__(self) -> None:
        self._trends: dict[tuple[int, int], tuple[float, Trend]] = {}  # With the time at which each began.

    def overloaded(self, backlogs: Iterable[tuple[int, int, int, int]], now: float) -> list[tuple[int, int]]:
        """Takes each lane's held and sent packets. A lane that is left out has caught up."""
        earlier, self._trends = self._trends, {}
        for vni, group, held, sent in backlogs:
            _, trend = self._trends[vni, group] = earlier.get((vni, group)) or (now, Trend(now, held, sent))
            trend.measure(now, held, sent)
        return [lane for lane, (_, trend) in self._trends.items() if trend.is_overload]

    def longest_stood_s(self, now: float) -> float:
        return now - min((since for since, _ in self._trends.values()), default=now)
