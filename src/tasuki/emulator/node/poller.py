"""When a node looks at its sockets: at once, or after the rest that `Pace` asks for."""

import asyncio
import select
import time
from collections.abc import Callable

from tasuki.emulator.node.pace import Pace

# Is given the events of its socket and the time, and says whether it left something unread.
Handler = Callable[[int, float], bool]


class Poller:
    """One epoll set inside the event loop, so that a wake-up serves every socket in one callback."""

    def __init__(self, after_events: Callable[[], None], *, may_rest: bool) -> None:
        self._after_events = after_events
        self._may_rest = may_rest
        self._loop = asyncio.get_running_loop()
        self._epoll = select.epoll()
        self._handlers: dict[int, Handler] = {}
        self._resting: asyncio.TimerHandle | None = None
        self.pace = Pace(time.monotonic())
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
        self._rest(self.pace.rest_s(now) if self._may_rest and events and not unread else 0)

    def _rest(self, rest_s: float) -> None:
        if self._resting:
            self._resting.cancel()
            if not rest_s:
                self._loop.add_reader(self._epoll.fileno(), self.poll)
        elif rest_s:
            self._loop.remove_reader(self._epoll.fileno())
        self._resting = self._loop.call_later(rest_s, self.poll) if rest_s else None
