"""Sends packets that are outside the loop along their next-hop group, or buffers them if it has no hop."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import chain, groupby
from operator import attrgetter

from tasuki.forwarding.entries import TO_STANDBY, UNRUN
from tasuki.forwarding.machine.outbox import PacketBatch
from tasuki.forwarding.machine.traffic.books import Books
from tasuki.forwarding.machine.traffic.buffering import STALE_AFTER_S, NoRoute, PacketBuffer
from tasuki.forwarding.machine.traffic.links import LinkStates
from tasuki.forwarding.machine.traffic.notices import Outgrown
from tasuki.forwarding.machine.traffic.rules import Rules
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.messages import Waited
from tasuki.forwarding.packets import GroupExit, Loop


class Groups:
    """Nothing here is done for each packet, since a link may have had millions waiting."""

    def __init__(
        self,
        loop: Loop,
        links: LinkStates,
        books: Books,
        rules: Rules,
        buffer: PacketBuffer,
        *,
        sort_output: Callable[[], None],
        on_outgrown: Callable[[Outgrown], None],
    ) -> None:
        self._loop, self._links, self._books, self._rules, self._buffer = loop, links, books, rules, buffer
        self._sort_output, self._on_outgrown = sort_output, on_outgrown

    def send(self, place: NoRoute, pieces: list[PacketBatch]) -> None:
        """Sends packets on, unless the group has no hop or no lease, or has buffered earlier ones.

        Relocated packets that are stale await no rack, or drains in turn could keep them ahead of sweeps.
        """
        vertex, group = place
        if vertex.may_send(group) and place not in self._buffer:
            self._send_on(place, pieces)
            return
        is_first = place not in self._buffer
        is_stale = vertex.waited_s >= STALE_AFTER_S and vertex.lacks_an_invited_endpoint(group)
        for piece in pieces:
            if is_stale or vertex.drops(group) or not self._buffer.put(place, piece):
                self._books.count_out(vertex.tag, "no_path", piece.packets)
        if is_first and vertex.leases and vertex.is_open:
            self._rules.open(vertex)  # The loop would send later packets as soon as it had a lease.

    def send_buffered(self, vertex: Vertex) -> bool:
        """Sends one turn's worth along the groups that have a hop again. Says whether more could go."""
        places = [place for place in self._buffer.places_of(vertex) if vertex.may_send(place.group)]
        if not places:
            return False
        self._sort_output()
        for place in places:
            for pieces in self._take_one_turn(place, vertex):
                self._send_on(place, pieces)
            if place in self._buffer:
                break
        self._rules.open(vertex)
        return places[-1] in self._buffer

    def take_backups(self, neighbour: str, vertices: Mapping[int, Vertex]) -> None:
        """Sends on the packets that a dead link never took. They are older than any that are buffered."""
        unsent = self._links.outboxes.take_pieces(self._links.numbers[neighbour])
        for piece in unsent:
            self._books.cross(piece.place[0], neighbour, -piece.packets)
        for place, pieces in by_place(unsent, vertices).items():
            if place not in self._buffer:
                self.send(place, pieces)
                continue
            for piece in reversed(pieces):
                if not self._buffer.put_first(place, piece):
                    self._books.count_out(place.vertex.tag, "no_path", piece.packets)

    def resume(self, vertex: Vertex, end: NoRoute) -> None:
        """Moves one turn's worth of buffered packets out of their generation's books, and into this entry."""
        if vertex.entry.is_passed:
            self._buffer.mark_late(end)
        while not vertex.entry.groups and end in self._buffer:
            self._books.count_out(end.vertex.tag, "switch_failure", self._buffer.take(end).packets)
        if vertex.waits(0) or (vertex.lacks_an_invited_endpoint(0) and not vertex.drops(0)):
            self._books.move(end.vertex, vertex, self._buffer.move(end, NoRoute(vertex, 0)))
        for batch in chain.from_iterable(self._take_one_turn(end, vertex)):
            self._books.move(end.vertex, vertex, batch.packets)
            if vertex.next_hop(0):  # Only so that senders are told. The loop drops what does not fit.
                self._fitting(batch, NoRoute(vertex, 0), self._rules.exit(vertex.groups[0]))
            batch.addressed_to(vertex.tag, self._loop).put_back(self._loop)
        self._sort_output()

    def announce_age(self, relocating: Vertex, age_s: float) -> None:
        """Notes how long an entry's next packets have been buffered, and tells the next switch."""
        self._sort_output()
        relocating.waited_s = age_s
        for hop in relocating.live_hops():
            if hop.node not in self._links.endpoints:
                self._links.send(hop.node, Waited(relocating.generation.number, hop.entry, age_s))

    def _take_one_turn(self, end: NoRoute, sender: Vertex) -> Iterator[list[PacketBatch]]:
        """Yields buffered packets for an entry to send at once. Relocated packets go behind their age."""
        taken = self._buffer.take_one_turn(end)
        has_register_ahead = end.group in (*end.vertex.ordered_groups, UNRUN, TO_STANDBY)  # Marks decide.
        if not has_register_ahead and (late := sum(each.batch.packets for each in taken if each.is_late)):
            self._books.count_late(sender, late)
        if not sender.is_relocating:
            yield [each.batch for each in taken]
            return
        for age_s, of_one_age in groupby(taken, attrgetter("age_s")):
            self.announce_age(sender, age_s)
            yield [each.batch for each in of_one_age]

    def _send_on(self, place: NoRoute, pieces: list[PacketBatch]) -> None:
        """The group must have a live hop."""
        tag, exit_ = place.vertex.tag, self._rules.exit(place.vertex.groups[place.group])
        neighbour = self._links.neighbours[exit_.outlet]
        for piece in pieces:
            fitting = self._fitting(piece, place, exit_)
            if fitting.packets < piece.packets:
                self._books.count_out(tag, "too_big", piece.packets - fitting.packets)
            if fitting.packets:
                self._books.cross(tag, neighbour, fitting.packets)
                self._links.send_packets(neighbour, fitting)

    def _fitting(self, batch: PacketBatch, place: NoRoute, exit_: GroupExit) -> PacketBatch:
        """Readdresses the packets that fit an exit, and notifies the senders of the packets that do not."""
        fitting = PacketBatch(*self._loop.readdress(*batch, place.vertex.tag, place.group, exit_))
        if fitting.packets < batch.packets:
            self._on_outgrown(Outgrown(place.vertex.generation.routes, batch.records, exit_.most_bytes))
        return fitting


def by_place(
    pieces: Iterable[PacketBatch], vertices: Mapping[int, Vertex]
) -> dict[NoRoute, list[PacketBatch]]:
    """Sorts pieces by the entry and the group that they took. Pieces of removed entries are left out."""
    found: defaultdict[NoRoute, list[PacketBatch]] = defaultdict(list)
    for piece in pieces:
        tag, group = piece.place
        if vertex := vertices.get(tag):
            found[NoRoute(vertex, group)].append(piece)
    return found
