"""Finds all the silent links on the ways to a register at once, and not one after another.

An idle backup is not probed. So packets would find their hop silent, then its backup, then a later link of
that backup, and all the while more would come, to be stuck on switches and overtaken. Instead, the first
silence has every link of the backups probed. If no way is left, the refusals reach the ingress within 1 s.
"""

from collections.abc import Iterator

from tasuki.forwarding.entries import Hop
from tasuki.forwarding.machine.generation import Generation
from tasuki.forwarding.machine.traffic import Traffic
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.messages import Doubt

DOUBT_TICKS = 60
"""Enough to fence a neighbour, and then its backup."""


class Doubts:
    def __init__(self, traffic: Traffic) -> None:
        self._traffic = traffic
        self._ticks_left: dict[Vertex, int] = {}

    @property
    def needs_tick(self) -> bool:
        return bool(self._ticks_left)

    def note_silence(self, generation: Generation, neighbour: str) -> None:
        """Doubts the ways on of each entry that has sent packets to a silent neighbour."""
        for vertex in generation.vertices:
            if neighbour in vertex.sent_to:
                self.doubt(vertex)

    def doubt(self, vertex: Vertex) -> None:
        """Probes an entry's ways to a register, and has the entries on them do the same."""
        if vertex.is_open and vertex.ordered_groups and vertex not in self._ticks_left:
            self._ticks_left[vertex] = DOUBT_TICKS
            for hop in _ways_to_a_register(vertex):
                self._traffic.send(hop.node, Doubt(vertex.generation.number, hop.entry))

    def tick(self) -> bool:
        """Says whether any doubt has ended."""
        before = self._ticks_left
        self._ticks_left = {vertex: left - 1 for vertex, left in before.items() if left > 1}
        return len(self._ticks_left) < len(before)

    def awaited(self) -> Iterator[str]:
        for vertex in self._ticks_left:
            if vertex.is_open:
                yield from (hop.node for hop in _ways_to_a_register(vertex))


def _ways_to_a_register(vertex: Vertex) -> list[Hop]:
    hops = (hop for group in vertex.ordered_groups for hop in vertex.entry.groups[group])
    return list(dict.fromkeys(filter(vertex.is_live, hops)))
