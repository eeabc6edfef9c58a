"""Packets whose next-hop group has no live hop, until one returns or a later generation resumes them.

No clock runs here. A node cannot tell whether a packet has a path, so it gives one up only for lack of room,
or when a leader orders a sweep. With no leader, packets wait for one.

A port's packets can wait at the entries of several generations at once. They form one line all the same,
since each lot has a `Position` in it, and each place keeps its lots in that order.
"""

import bisect
import heapq
from collections import Counter, deque
from collections.abc import Collection, Iterator
from typing import NamedTuple

from tasuki.forwarding.machine.generation import Vertex
from tasuki.forwarding.machine.outbox import Batch

MOST_BUFFERED_BYTES = 128 << 20
_TAKEN_FOR_EACH_FREE_BYTE = 4


def has_room(size_bytes: int, deployment: str, taken_bytes: Counter[str], most_bytes: int) -> bool:
    """Says whether a deployment may keep more in memory that all share, of which one may have `most_bytes`.

    Each may take four times what it leaves free. So one's flood always leaves room for the next.
    """
    free_bytes = most_bytes + most_bytes // _TAKEN_FOR_EACH_FREE_BYTE - taken_bytes.total() - size_bytes
    return taken_bytes[deployment] + size_bytes <= _TAKEN_FOR_EACH_FREE_BYTE * free_bytes


class NoRoute(NamedTuple):
    vertex: Vertex
    group: int


class Position(NamedTuple):
    """Packets with a lower one are earlier. `generation` is the last whose `Ingress` has taken them on.

    Those that it had sent, and that a dead link has given back, have a negative `serial`.
    """

    generation: int
    serial: int


class _Lot(NamedTuple):
    number: int
    batch: Batch
    position: Position


class _Sweep(NamedTuple):
    """The leader's number for a sweep, and the newest lot that it found."""

    number: int = 0
    newest_lot: int = 0


class PacketBuffer:
    """Keeps each generation's `buffered` up to date, and sets `news` when one changes."""

    def __init__(self) -> None:
        self.news = False
        self._lots: dict[NoRoute, deque[_Lot]] = {}
        self._newest_lot = self._serial = 0
        self._sweeps: dict[str, _Sweep] = {}
        self._bytes: Counter[str] = Counter()

    def __contains__(self, end: NoRoute) -> bool:
        return end in self._lots

    def places(self) -> list[NoRoute]:
        return list(self._lots)

    def position(self, end: NoRoute) -> Position:
        """Says where a place's first packets stand in line."""
        return self._lots[end][0].position

    def places_of(self, vertex: Vertex) -> list[NoRoute]:
        """The groups of an entry at which packets are buffered."""
        groups = sorted(group for index, group in vertex.generation.buffered if index == vertex.index)
        return [NoRoute(vertex, group) for group in groups]

    def put(self, end: NoRoute, batch: Batch, position: Position | None = None) -> bool:
        """Says whether there was room. Packets that have waited elsewhere keep their `position`."""
        if not self._make_room(end, batch):
            return False
        self._newest_lot += 1
        lot = _Lot(self._newest_lot, batch, position or self._next_position(end.vertex.entered_in))
        if position:
            bisect.insort(self._open(end), lot, key=lambda each: each.position)
        else:
            self._open(end).append(lot)
        return True

    def put_first(self, end: NoRoute, batch: Batch) -> bool:
        """The same for packets that are older than all that wait there."""
        if not self.put(end, batch):
            return False
        lots = self._lots[end]
        number = lots[0].number
        lots.appendleft(_Lot(number, lots.pop().batch, Position(end.vertex.entered_in, -self._serial)))
        return True

    def line_up(self, places: Collection[NoRoute], generation: int) -> None:
        """Gives these packets to a generation, in the order that they have.

        So whatever comes back of those that it sends is ahead of the rest, wherever that waits.
        """
        if all(self.position(place).generation >= generation for place in places):
            return
        lots = [(lot, place) for place in places for lot in self._lots[place]]
        for place in places:
            self._lots[place].clear()
        for lot, place in sorted(lots, key=lambda each: each[0].position):
            self._lots[place].append(_Lot(lot.number, lot.batch, self._next_position(generation)))

    def move(self, end: NoRoute, to: NoRoute) -> int:
        """Says how many packets there were. They gain no time by it, and stay ahead of later ones."""
        if end not in self._lots:
            return 0
        lots = self._close(end)
        self._lots[to] = deque(heapq.merge(lots, self._open(to), key=lambda lot: lot.position))
        return sum(lot.batch.packets for lot in lots)

    def take(self, end: NoRoute) -> Batch:
        """Some of the packets that have waited longest."""
        batch = self._lots[end].popleft().batch
        self._bytes[end.vertex.generation.routes.deployment] -= batch.frame_bytes
        if not self._lots[end]:
            self._close(end)
        return batch

    def sweep(self, deployment: str, number: int) -> Iterator[tuple[NoRoute, Batch]]:
        """Gives up those of a deployment's packets that its last sweep found here already.

        So an order that is late cannot cost a packet that came after a path had returned. One with a negative
        number only finds them.
        """
        last = self._sweeps.get(deployment, _Sweep())
        if abs(number) <= last.number:
            return
        self._sweeps[deployment] = _Sweep(abs(number), self._newest_lot)
        if number < 0:
            return
        for end, lots in list(self._lots.items()):
            is_swept = end.vertex.generation.routes.deployment == deployment
            while is_swept and lots and lots[0].number <= last.newest_lot:
                yield end, self.take(end)

    def forget(self, deployment: str) -> None:
        self._sweeps.pop(deployment, None)
        self._bytes = +self._bytes

    def _make_room(self, end: NoRoute, batch: Batch) -> bool:
        deployment = end.vertex.generation.routes.deployment
        if not has_room(batch.frame_bytes, deployment, self._bytes, MOST_BUFFERED_BYTES):
            return False
        self._bytes[deployment] += batch.frame_bytes
        return True

    def _next_position(self, generation: int) -> Position:
        self._serial += 1
        return Position(generation, self._serial)

    def _open(self, end: NoRoute) -> deque[_Lot]:
        if end not in self._lots:
            self._lots[end] = deque()
            end.vertex.generation.buffered.add((end.vertex.index, end.group))
            self.news = True
        return self._lots[end]

    def _close(self, end: NoRoute) -> deque[_Lot]:
        end.vertex.generation.buffered.remove((end.vertex.index, end.group))
        self.news = True
        return self._lots.pop(end)
