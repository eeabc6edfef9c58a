"""Packets whose next-hop group has no live hop, until one returns or a later generation resumes them.

A node cannot tell whether a packet has a path, so it drops a packet only for lack of room, or on a leader's
order once it is stale. With no leader, packets wait until there is a leader.
"""

import contextlib
import heapq
import math
from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple

from tasuki.forwarding.machine.outbox import PacketBatch
from tasuki.forwarding.machine.vertex import Duty, Vertex
from tasuki.forwarding.room import MOST_BUFFERED_BYTES, TURN_BYTES, Room

STALE_AFTER_S = 14.0
"""Younger packets can still arrive within the 20 s that buffering may last under a leader."""


class NoRoute(NamedTuple):
    vertex: Vertex
    group: int


@dataclass(slots=True)
class _BufferedLot:
    number: int
    batch: PacketBatch
    since_s: float
    is_late: bool
    charged_bytes: int


class Taken(NamedTuple):
    """Some packets that leave a buffer. They are late if later ones may have passed them meanwhile."""

    batch: PacketBatch
    age_s: float
    is_late: bool


class PacketBuffer:
    """Keeps each entry's and generation's `buffered` up to date, and sets `news` when one changes."""

    def __init__(self) -> None:
        self.news = False
        self._lots: dict[NoRoute, deque[_BufferedLot]] = {}
        self._newest_lot = 0
        self._sweeps: dict[str, int] = {}  # By deployment, the number of the last.
        self._found: dict[str, int] = {}  # By deployment, the newest lot at its last sweep.
        self._clock_s = 0.0  # It stands still while the node is paused.
        self._room = Room[str]()
        self._takes_all = False
        self.packets: Counter[str] = Counter()  # By deployment.

    def __contains__(self, end: NoRoute) -> bool:
        return end in self._lots

    @property
    def has_packets(self) -> bool:
        return bool(self._lots)

    def places(self) -> list[NoRoute]:
        return list(self._lots)

    def places_of(self, vertex: Vertex) -> list[NoRoute]:
        """The groups of an entry at which packets are buffered."""
        return [NoRoute(vertex, group) for group in sorted(vertex.buffered)]

    def put(self, end: NoRoute, batch: PacketBatch) -> bool:
        """Says whether there was room."""
        deployment, tenant = (routes := end.vertex.generation.routes).deployment, routes.tenant
        fits = self._room.fits(batch.frame_bytes, deployment, tenant, MOST_BUFFERED_BYTES)
        if not (fits or self._takes_all):
            return False
        charged_bytes = batch.frame_bytes if fits else 0
        self._room.note(charged_bytes, deployment, tenant)
        self.packets[deployment] += batch.packets
        self._newest_lot += 1
        since_s = self._clock_s - end.vertex.waited_s
        is_late = end.vertex.is_passed or end.vertex.duty is Duty.PASS  # It ran before those that pass on.
        self._open(end).append(_BufferedLot(self._newest_lot, batch, since_s, is_late, charged_bytes))
        return True

    @contextlib.contextmanager
    def taking_all(self) -> Iterator[None]:
        """For packets that had room elsewhere on this node. What does not fit takes no room from others."""
        self._takes_all = True
        try:
            yield
        finally:
            self._takes_all = False

    def put_first(self, end: NoRoute, batch: PacketBatch) -> bool:
        """Like `put`, for packets that are older than all that wait there."""
        if not self.put(end, batch):
            return False
        lots = self._lots[end]
        lots.appendleft(replace(lots[0], batch=batch, charged_bytes=lots.pop().charged_bytes))
        return True

    def move(self, end: NoRoute, to: NoRoute) -> int:
        """Moves buffered packets, and says how many. They keep their age, and stay ahead of later packets."""
        if end not in self._lots:
            return 0
        lots = self._close(end)
        self._lots[to] = deque(heapq.merge(lots, self._open(to), key=lambda lot: lot.number))
        return sum(lot.batch.packets for lot in lots)

    def move_ahead(self, end: NoRoute, to: NoRoute) -> int:
        """Like `move`, for packets that are older than all that wait there."""
        lots = self._close(end)
        self._open(to).extendleft(reversed(lots))
        return sum(lot.batch.packets for lot in lots)

    def mark_late(self, end: NoRoute) -> None:
        for lot in self._lots.get(end, ()):
            lot.is_late = True

    def take_one_turn(self, end: NoRoute, enough_bytes: float = TURN_BYTES) -> list[Taken]:
        taken, turn_bytes = [], 0
        while end in self._lots and turn_bytes < enough_bytes:
            lot = self._lots[end][0]
            taken.append(Taken(self.take(end), self._clock_s - lot.since_s, lot.is_late))
            turn_bytes += lot.batch.frame_bytes
        return taken

    def take(self, end: NoRoute) -> PacketBatch:
        """Some of the packets that have waited longest."""
        lot = self._lots[end].popleft()
        routes = end.vertex.generation.routes
        self._room.note(-lot.charged_bytes, routes.deployment, routes.tenant)
        self.packets[routes.deployment] -= lot.batch.packets
        if not self._lots[end]:
            self._close(end)
        return lot.batch

    def sweep(self, deployment: str, number: int) -> Iterator[tuple[NoRoute, PacketBatch]]:
        """Drops the stale packets that the last sweep found, once for each number. A negative one drops all.

        An order may have been long on its way, and says nothing of the packets that came meanwhile.
        """
        if abs(number) <= self._sweeps.get(deployment, 0):
            return
        found = self._found.get(deployment, 0)
        self._sweeps[deployment], self._found[deployment] = abs(number), self._newest_lot
        if number > 0:
            yield from self.take_stale(deployment, newest_lot=found)
        else:
            yield from self.take_stale(deployment, 0.0)

    def age(self, elapsed_s: float) -> None:
        """To be called at each of the node's retries, while it `has_packets`."""
        self._clock_s += elapsed_s

    def take_stale(
        self, deployment: str, age_s: float = STALE_AFTER_S, newest_lot: float = math.inf
    ) -> Iterator[tuple[NoRoute, PacketBatch]]:
        """Drops the packets of a deployment that have been here for `age_s`, up to the `newest_lot`."""
        for end, lots in list(self._lots.items()):
            is_swept = end.vertex.generation.routes.deployment == deployment
            while is_swept and lots and lots[0].since_s <= self._clock_s - age_s:
                if lots[0].number > newest_lot:
                    break
                yield end, self.take(end)

    def forget(self, deployment: str) -> None:
        self._sweeps.pop(deployment, None)
        self._found.pop(deployment, None)
        self.packets = +self.packets

    def _open(self, end: NoRoute) -> deque[_BufferedLot]:
        if end not in self._lots:
            self._lots[end] = deque()
            end.vertex.buffered.add(end.group)
            end.vertex.generation.buffered.add((end.vertex.index, end.group))
            self.news = True
        return self._lots[end]

    def _close(self, end: NoRoute) -> deque[_BufferedLot]:
        end.vertex.buffered.remove(end.group)
        end.vertex.generation.buffered.remove((end.vertex.index, end.group))
        self.news = True
        return self._lots.pop(end)
