"""Packets whose next-hop group has no live hop, until one returns or a later generation resumes them."""

import heapq
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from tasuki.forwarding.machine.generation import Vertex
from tasuki.forwarding.machine.outbox import Packet

# About 20 s: time for a new leader to be elected and to lay routes, twice over.
BUFFERING_TICKS = 400
MOST_BUFFERED_BYTES = 128 << 20


class NoRoute(NamedTuple):
    vertex: Vertex
    group: int


class _Lot(NamedTuple):
    until_tick: int
    packets: list[Packet]


def size_of(packets: list[Packet]) -> int:
    return sum(len(packet.frame) for packet in packets)


class PacketBuffer:
    """Keeps each generation's `buffered` up to date, and sets `news` when one changes."""

    def __init__(self) -> None:
        self.news = False
        self._lots: dict[NoRoute, deque[_Lot]] = {}
        self._ticks = 0
        self._bytes = 0

    def __bool__(self) -> bool:
        return bool(self._lots)

    def __contains__(self, end: NoRoute) -> bool:
        return end in self._lots

    def places_of(self, vertex: Vertex) -> list[NoRoute]:
        """The groups of an entry at which packets are buffered."""
        groups = sorted(group for index, group in vertex.generation.buffered if index == vertex.index)
        return [NoRoute(vertex, group) for group in groups]

    def put(self, end: NoRoute, packets: list[Packet]) -> bool:
        """Says whether there was room."""
        size_bytes = size_of(packets)
        if self._bytes + size_bytes > MOST_BUFFERED_BYTES:
            return False
        self._bytes += size_bytes
        self._open(end).append(_Lot(self._ticks + BUFFERING_TICKS, packets))
        return True

    def move(self, end: NoRoute, to: NoRoute) -> int:
        """Says how many packets there were. They gain no time by it, and stay ahead of later ones."""
        if end not in self._lots:
            return 0
        lots = self._close(end)
        self._lots[to] = deque(heapq.merge(lots, self._open(to), key=lambda lot: lot.until_tick))
        return sum(len(lot.packets) for lot in lots)

    def take(self, end: NoRoute) -> list[Packet]:
        """Some of the packets that have waited longest."""
        packets = self._lots[end].popleft().packets
        self._bytes -= size_of(packets)
        if not self._lots[end]:
            self._close(end)
        return packets

    def tick(self) -> Iterator[tuple[NoRoute, list[Packet]]]:
        """Gives up the packets that have waited too long."""
        self._ticks += 1
        for end, lots in list(self._lots.items()):
            while lots and lots[0].until_tick <= self._ticks:
                yield end, self.take(end)

    def forget(self, vertex: Vertex) -> None:
        for end in self.places_of(vertex):
            while end in self._lots:
                self.take(end)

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
