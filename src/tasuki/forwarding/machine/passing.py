"""Marks the packets that later ones of their flows may pass. They count as late when they go on.

A barrier that has given up on an entry's packets marks them. A node that loses a source marks its packets
too, since that source turns to its backup at once, and sends `Passed` for the entries beyond. So does an
owner that begins to pass its packets to its standby. A mark also follows the packets that a later generation
has resumed from the entry.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence

from tasuki.forwarding.entries import NextHop
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.messages import Passed


class Passing:
    """`resumes_of` has, for an entry, the open `Resume` entries that take its buffered packets."""

    def __init__(
        self, traffic: NodeTraffic, account: Callable[[], None], resumes_of: Mapping[Vertex, Sequence[Vertex]]
    ) -> None:
        self._traffic, self._account, self._resumes_of = traffic, account, resumes_of

    def is_resumed(self, vertex: Vertex) -> bool:
        return vertex in self._resumes_of

    def lose_source(self, generation: NodeGeneration, neighbour: str) -> None:
        """Marks the packets that a lost neighbour's backup may pass."""
        self._account()
        for vertex in generation.vertices:
            if vertex.is_open and neighbour in vertex.sources and neighbour in vertex.received_from:
                # A rack's backup leads to the same first host, and a rack that restarts takes none.
                self.note(vertex, goes_on=neighbour not in self._traffic.links.endpoints)

    def note(self, vertex: Vertex, *, goes_on: bool = True) -> None:
        """Takes in that an entry's packets so far may be passed."""
        self._account()
        if vertex.groups and not vertex.is_passed:
            vertex.is_passed = True
            for place in self._traffic.buffer.places_of(vertex):
                self._traffic.buffer.mark_late(place)
            if goes_on:
                self.tell(vertex.generation, _hops_sent_to(vertex))
            for resume in self._resumes_of.get(vertex, ()):
                self._note_resumed(resume)

    def hear(self, vertex: Vertex, word: Passed) -> None:
        if word.for_resumed:
            self._note_resumed(vertex)
        else:
            self.note(vertex)

    def tell(self, generation: NodeGeneration, hops: Iterable[NextHop]) -> None:
        """Sends `Passed` to hops that have had packets, unless it has followed their last packet already."""
        for hop in hops:
            if hop not in generation.told_of_passing and hop.node not in self._traffic.links.endpoints:
                generation.told_of_passing.add(hop)
                self._traffic.send(hop.node, Passed(generation.number, hop.entry))

    def _note_resumed(self, vertex: Vertex) -> None:
        """Follows resumed packets to their port, which counts all of their turn as late."""
        self._account()
        if vertex.groups:
            for hop in _hops_sent_to(vertex):
                self._traffic.send(hop.node, Passed(vertex.generation.number, hop.entry, for_resumed=True))
            self.note(vertex, goes_on=False)
        elif vertex.entry.turn and not vertex.is_passed:
            vertex.is_passed = True
            self._traffic.books.count_late(
                vertex, vertex.arrivals - sum(each.packets for each in vertex.held)
            )


def _hops_sent_to(vertex: Vertex) -> list[NextHop]:
    nodes = vertex.sent_to - vertex.generation.dead
    return [hop for hop in vertex.hops() if hop.node in nodes] if nodes else []
