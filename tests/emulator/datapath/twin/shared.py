"""What the links and the hosts of one datapath have in common: the loop, the clock, epoll and the upcalls."""

import math
import select
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from tasuki.emulator.datapath.interface import BatchBudget, Upcall
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.machine.outboxes import PlainOutboxes

# How long a socket must have had more than one read could take, and how often Python is then told.
_STANDING_S, _OVERLOADED_EVERY_S = 0.1, 0.08
_MOST_QUIET_UPCALL_BYTES, _MOST_UPCALL_BYTES = 256 << 10, 8 << 20
_MOST_UNTAKEN_FRAMES, _LEAST_UNTAKEN_FRAMES_OF_A_LINK = 2048, 32


class Outboxes(PlainOutboxes):
    """`awaited` has the tags that had packets here when the machine asked."""

    def __init__(self, loop: PacketLoop) -> None:
        super().__init__(loop)
        self.awaited: set[int] = set()

    def has_packets_of(self, tag: int, /) -> bool:
        if has_any := super().has_packets_of(tag):
            self.awaited.add(tag)
        return has_any

    def awaited_and_sent(self) -> set[int]:
        return {tag for tag in self.awaited if not PlainOutboxes.has_packets_of(self, tag)}


class Shared:
    def __init__(self, loop: PacketLoop, fence_s: float) -> None:
        self.loop, self.fence_s = loop, fence_s
        self.outboxes = Outboxes(loop)
        self.now = time.monotonic()
        self.epoll = select.epoll()
        self.handlers: dict[int, Callable[[int], None]] = {}
        self.moved = self.wants_python = False
        self.overloaded_at: dict[bytes, float] = {}  # By source.
        self.untaken: Counter[int] = Counter()  # By link, its frames among the upcalls.
        self.upcalls: list[tuple[int, int, bytes]] = []
        self.batch_budget: BatchBudget | None = None
        self.dead_links: list[int] = []  # The dead links that Python has yet to hear of.
        self._upcall_bytes = 0

    def read_clock(self) -> None:
        self.now = time.monotonic()

    def watch(self, socket: int, events: int, handler: Callable[[int], None]) -> None:
        self.epoll.register(socket, events)
        self.handlers[socket] = handler

    def unwatch(self, socket: int) -> None:
        self.epoll.unregister(socket)
        del self.handlers[socket]

    def upcall(self, kind: Upcall, subject: int, body: bytes = b"") -> None:
        """Upcalls that only count packets wait until Python looks for another reason."""
        self.upcalls.append((kind, subject, body))
        self._upcall_bytes += len(body)
        can_wait = kind in (Upcall.SHED, Upcall.UNREACHABLE)
        self.wants_python |= not can_wait or self._upcall_bytes > _MOST_QUIET_UPCALL_BYTES

    def leave_to_python(self, kind: Upcall, link: int, body: bytes) -> None:
        self.upcall(kind, link, body)
        self.untaken[link] += 1

    def has_given_python_enough(self, link: int) -> bool:
        has_had_its_share = self.untaken[link] >= _LEAST_UNTAKEN_FRAMES_OF_A_LINK
        is_long = self.untaken.total() >= _MOST_UNTAKEN_FRAMES
        return self._upcall_bytes > _MOST_UPCALL_BYTES or (is_long and has_had_its_share)

    def take_upcalls(self) -> list[tuple[int, int, bytes]]:
        if self.moved:
            self.upcall(Upcall.MOVED, 1)  # It takes any packet for one that may have been dropped.
        if self.loop.ran:
            self.upcall(Upcall.SEGMENT_RAN, 0)
        upcalls, self.upcalls, self._upcall_bytes = self.upcalls, [], 0
        self.untaken.clear()
        self.dead_links.clear()
        self.moved = self.loop.ran = self.wants_python = False
        return upcalls


class Backlog:
    """Tells Python when a socket has stayed fuller than one read for a while. A burst passes unreported."""

    def __init__(self, shared: Shared, source: bytes = b"") -> None:
        self._shared, self._source = shared, source
        self._behind_since = math.inf

    def note(self, *, is_behind: bool) -> None:
        shared = self._shared
        self._behind_since = min(self._behind_since, shared.now) if is_behind else math.inf
        stood_s = shared.now - self._behind_since
        told_at = shared.overloaded_at.get(self._source, -math.inf)
        if stood_s >= _STANDING_S and shared.now - told_at >= _OVERLOADED_EVERY_S:
            shared.overloaded_at[self._source] = shared.now
            shared.upcall(Upcall.OVERLOADED, int(stood_s * 1000), self._source)


@dataclass(slots=True)
class Bucket:
    per_s: float
    depth: float
    level: float
    at: float

    def refill(self, now: float, *, keep_all: bool = False) -> float:
        """Adds what it has earned, up to its depth unless it is to keep all. Returns the level."""
        now = max(now, self.at)
        self.level = min(self.level + (now - self.at) * self.per_s, math.inf if keep_all else self.depth)
        self.at = now
        return self.level
