"""Packets at a dead end, where their way has no live hop, until a later generation resumes them."""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from tasuki.forwarding.machine.generation import Vertex

# About 20 s: time for a new leader to be elected and to lay routes, twice over.
PARKING_TICKS = 400
MOST_PARKED_BYTES = 128 << 20


class DeadEnd(NamedTuple):
    vertex: Vertex
    way: int


class _Lot(NamedTuple):
    until_tick: int
    packets: list[bytes]


class Parking:
    """Keeps each generation's `parked` up to date, and sets `news` when one changes."""

    def __init__(self) -> None:
        self.news = False
        self._lots: dict[DeadEnd, deque[_Lot]] = {}
        self._ticks = 0
        self._bytes = 0

    def __bool__(self) -> bool:
        return bool(self._lots)

    def __contains__(self, end: DeadEnd) -> bool:
        return end in self._lots

    def park(self, end: DeadEnd, packets: list[bytes]) -> bool:
        """Says whether there was room."""
        size_bytes = sum(map(len, packets))
        if self._bytes + size_bytes > MOST_PARKED_BYTES:
            return False
        self._bytes += size_bytes
        self._open(end).append(_Lot(self._ticks + PARKING_TICKS, packets))
        return True

    def move(self, end: DeadEnd, to: DeadEnd) -> int:
        """Says how many packets there were. They gain no time by it."""
        if end not in self._lots:
            return 0
        lots = self._close(end)
        self._open(to).extend(lots)
        return sum(len(lot.packets) for lot in lots)

    def take(self, end: DeadEnd) -> list[bytes]:
        """Some of the packets that have waited longest."""
        packets = self._lots[end].popleft().packets
        self._bytes -= sum(map(len, packets))
        if not self._lots[end]:
            self._close(end)
        return packets

    def tick(self) -> Iterator[tuple[DeadEnd, list[bytes]]]:
        """Gives up the packets that have waited too long."""
        self._ticks += 1
        for end, lots in list(self._lots.items()):
            while lots and lots[0].until_tick <= self._ticks:
                yield end, self.take(end)

    def forget(self, vertex: Vertex) -> None:
        for way in vertex.entry.ways:
            while (end := DeadEnd(vertex, way)) in self._lots:
                self.take(end)

    def _open(self, end: DeadEnd) -> deque[_Lot]:
        if end not in self._lots:
            self._lots[end] = deque()
            end.vertex.generation.parked.add((end.vertex.index, end.way))
            self.news = True
        return self._lots[end]

    def _close(self, end: DeadEnd) -> deque[_Lot]:
        end.vertex.generation.parked.remove((end.vertex.index, end.way))
        self.news = True
        return self._lots.pop(end)
