"""A node's counts for each deployment, and each generation's balance of packets."""

from collections import Counter, defaultdict
from collections.abc import Container, Mapping

from tasuki.forwarding.machine.outbox import NO_DEPLOYMENT, PacketBatch
from tasuki.forwarding.machine.traffic.links import LinkStates
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.node import LATE
from tasuki.forwarding.packets import Loop, PacketEvent

# About what it takes to move a packet.
_PACKET_S = 5e-8


class Books:
    """`run_s` is how long all segments have run here.

    The loop keeps its own counts beyond the process. The `count_` methods are for all others, and keep them.
    """

    def __init__(self, node: str, loop: Loop, links: LinkStates, vertices: Mapping[int, Vertex]) -> None:
        self.counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        # Set whenever packets move. `uncounted` is cleared when counts are read, and `unstamped` at each
        # tick.
        self.uncounted = self.unstamped = False
        self.has_dropped = False  # Since counts were last read.
        self.run_s = 0.0
        self._node, self._loop, self._links, self._vertices = node, loop, links, vertices

    def collect(self, deliveries: Container[int]) -> list[Vertex]:
        """Takes in the loop's counts, and gives the `Run` entries that have run since the last call.

        `deliveries` are the outlets that lead to hosts.
        """
        ran = []
        for tag, event, count in self._loop.take_counts():
            if event == PacketEvent.RAN:
                ran.append(self._vertices[tag])
            elif event in (PacketEvent.ENTERED, PacketEvent.REPLICATED):
                self._book_in(self._vertices[tag], PacketEvent(event).name.lower(), count)
                self._vertices[tag].generation.recent_work_s += (
                    count * _PACKET_S * (event == PacketEvent.ENTERED)
                )
            elif event == PacketEvent.RUN_US:
                self.run_s += count / 1e6
                self._vertices[tag].generation.run_s += count / 1e6
                self._vertices[tag].generation.recent_work_s += count / 1e6
            elif event - PacketEvent.DEPARTED in deliveries:
                self._book_out(tag, "delivered", count)
                if (delivery := self._vertices.get(tag)) and delivery.is_passed:
                    self.count_late(delivery, count)
            elif event >= PacketEvent.DEPARTED:
                if neighbour := self._links.neighbours.get(event - PacketEvent.DEPARTED):
                    self._count_departures(self._vertices[tag], neighbour, count)
            elif event >= PacketEvent.ARRIVED:
                if neighbour := self._links.neighbours.get(event - PacketEvent.ARRIVED):
                    self._count_arrivals(self._vertices[tag], neighbour, count)
            else:
                self._book_out(tag, PacketEvent(event).name.lower(), count)
        return ran

    def count_in(self, vertex: Vertex, name: str, packets: int) -> None:
        """Counts packets that have entered, or have been made, at an entry."""
        self._book_in(vertex, name, packets)
        self._loop.kept.add(vertex.generation.routes.deployment, name, packets)

    def count_out(self, tag: int, reason: str, packets: int) -> None:
        """Counts packets that have been dropped."""
        self._loop.kept.add(self._book_out(tag, reason, packets), reason, packets)

    def count_late(self, vertex: Vertex, packets: int) -> None:
        self.count_outside(vertex.generation.routes.deployment, LATE, packets)

    def count_outside(self, deployment: str, reason: str, lost: int) -> None:
        """Counts lost digests, and drops before a packet has entered a generation or after it has left."""
        self.counts[deployment][reason] += lost
        self._loop.kept.add(deployment, reason, lost)

    def forget(self, deployment: str) -> None:
        self.counts.pop(deployment, None)
        self._loop.kept.forget(deployment)

    def _book_in(self, vertex: Vertex, name: str, packets: int) -> None:
        self.book(vertex, packets)
        self.counts[vertex.generation.routes.deployment][name] += packets

    def _book_out(self, tag: int, reason: str, packets: int) -> str:
        """Returns the packets' deployment."""
        self.uncounted = True
        self.has_dropped |= reason != "delivered"
        deployment = NO_DEPLOYMENT
        if vertex := self._vertices.get(tag):
            self.book(vertex, -packets)
            deployment = vertex.generation.routes.deployment
        self.counts[deployment][reason] += packets
        return deployment

    def count_unsent(self, neighbour: str, batch: PacketBatch, reason: str) -> None:
        """Counts as dropped some packets that had left the loop for a link."""
        for tag, count in Counter(batch.tags()).items():
            self.cross(tag, neighbour, -count)
            self.count_out(tag, reason, count)

    def book(self, vertex: Vertex, packets: int) -> None:
        """Packets have come into the entry's generation here, or if negative, have left it."""
        vertex.generation.balance += packets
        if vertex.admits:
            vertex.generation.admitted[self._node] += packets
        elif packets < 0 and self._node in vertex.generation.routes.copiers:
            vertex.generation.copier_exits -= packets

    def move(self, older: Vertex, later: Vertex, packets: int) -> None:
        """An entry of a later generation has taken packets over."""
        self.book(older, -packets)
        self.book(later, packets)

    def cross(self, tag: int, neighbour: str, packets: int) -> None:
        """Packets have gone to a neighbour, or if negative, have come from it or will not go after all."""
        if vertex := self._vertices.get(tag):
            vertex.generation.net_sent[neighbour] += packets
            if packets > 0:
                vertex.generation.note_departure(vertex, neighbour)

    def _count_departures(self, vertex: Vertex, neighbour: str, packets: int) -> None:
        self.cross(vertex.tag, neighbour, packets)
        if self._node in vertex.generation.routes.copiers:
            vertex.generation.admitted[self._node] += packets

    def _count_arrivals(self, vertex: Vertex, neighbour: str, packets: int) -> None:
        generation = vertex.generation
        self.cross(vertex.tag, neighbour, -packets)
        generation.received[neighbour] += packets
        vertex.arrivals += packets
        vertex.is_passed &= not vertex.entry.groups  # All that comes to a `Deliver` is as old as the rest.
        if neighbour not in vertex.received_from:
            vertex.received_from |= {neighbour}
        generation.recent_work_s += packets * _PACKET_S
        if neighbour in self._links.endpoints or neighbour in generation.routes.copiers:
            generation.admitted[neighbour] += packets
