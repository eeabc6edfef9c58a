"""When a node looks at its sockets: at once on a quiet machine, and on a tick on a busy one.

Batches form by themselves while a node rests. A wake-up costs far more than a packet does, so what decides
the rest is not this node's traffic but how long it has had to wait for a core.
"""

import asyncio
import select
import time
from collections.abc import Callable
from pathlib import Path

LONGEST_REST_S = 0.025
_SHORTEST_REST_S = 0.001  # The event loop's timers are no finer.
_WINDOW_S = 0.1
_TOLERABLE_WAIT_S = 0.0005
_MOST_WAKES_PER_S = 4000
_SCHEDULER_STATISTICS = Path("/proc/thread-self/schedstat")

# Is given the events of its socket and the time, and says whether it left something unread.
Handler = Callable[[int, float], bool]


def next_rest_s(rest_s: float, *, wait_s: float, wakes_per_s: float) -> float:
    """Backs off fast while each wake-up waits `wait_s` for a core, and returns slowly."""
    if wait_s > _TOLERABLE_WAIT_S:
        return min(max(2 * rest_s, 2 * _SHORTEST_REST_S), LONGEST_REST_S)
    if wakes_per_s > _MOST_WAKES_PER_S:
        return _SHORTEST_REST_S
    return 0.9 * rest_s if 0.9 * rest_s >= _SHORTEST_REST_S else 0


def _waited() -> tuple[float, int]:
    """The seconds that this thread has spent waiting for a core, and how many turns it has had."""
    try:
        _, waited_ns, turns = _SCHEDULER_STATISTICS.read_bytes().split()
    except OSError:
        return 0, 0
    return int(waited_ns) / 1e9, int(turns)


class Poller:
    """One epoll set inside the event loop, so that a wake-up serves every socket in one callback."""

    def __init__(self, after_events: Callable[[], None]) -> None:
        self._after_events = after_events
        self._loop = asyncio.get_running_loop()
        self._epoll = select.epoll()
        self._handlers: dict[int, Handler] = {}
        self._resting: asyncio.TimerHandle | None = None
        self._rest_s = 0.0
        self._window = (time.monotonic(), *_waited())
        self._wakes = 0
        self._loop.add_reader(self._epoll.fileno(), self.poll)

    def add(self, fd: int, handler: Handler) -> None:
        self._epoll.register(fd, select.EPOLLIN | select.EPOLLRDHUP)
        self._handlers[fd] = handler

    def watch_writable(self, fd: int, watch: bool) -> None:
        self._epoll.modify(fd, select.EPOLLIN | select.EPOLLRDHUP | (select.EPOLLOUT if watch else 0))

    def discard(self, fd: int) -> None:
        self._epoll.unregister(fd)
        del self._handlers[fd]

    def close(self) -> None:
        if self._resting:
            self._resting.cancel()
        self._loop.remove_reader(self._epoll.fileno())
        self._epoll.close()

    def poll(self) -> None:
        events, now, unread = self._epoll.poll(0, len(self._handlers) + 1), time.monotonic(), False
        for fd, mask in events:
            if handler := self._handlers.get(fd):
                unread |= handler(mask, now)
        self._after_events()
        self._wakes += 1
        if now - self._window[0] > _WINDOW_S:
            self._adapt(now)
        self._rest(self._rest_s if events and not unread else 0)

    def _rest(self, rest_s: float) -> None:
        if self._resting:
            self._resting.cancel()
            if not rest_s:
                self._loop.add_reader(self._epoll.fileno(), self.poll)
        elif rest_s:
            self._loop.remove_reader(self._epoll.fileno())
        self._resting = self._loop.call_later(rest_s, self.poll) if rest_s else None

    def _adapt(self, now: float) -> None:
        since, waited_s, turns = self._window
        self._window = (now, *_waited())
        wait_s = (self._window[1] - waited_s) / max(self._window[2] - turns, 1)
        # What was learnt before a long lull says nothing about the machine now.
        rest_s = self._rest_s if now - since < 10 * _WINDOW_S else 0
        self._rest_s = next_rest_s(rest_s, wait_s=wait_s, wakes_per_s=self._wakes / (now - since))
        self._wakes = 0
