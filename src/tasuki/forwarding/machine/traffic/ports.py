"""How packets enter at an endpoint, other than straight from a socket: backlogs, strays and packet-outs.

**A port's packets leave their endpoint in the order in which they came.** So a new `Ingress` sends nothing
while an older one of its port has packets here. It keeps what arrives in its *backlog*, at the group `UNRUN`.
Once none of the older packets waits for a link, it puts the buffered packets at the front, and lets the
backlog enter. No segment has run on them, so any version may take them, and no later packet has left, so they
may be numbered anew.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping

from tasuki.forwarding.cpu_port import Origin, fit_packet_outs
from tasuki.forwarding.entries import UNRUN, Ingress
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.outbox import NO_DEPLOYMENT, PacketBatch
from tasuki.forwarding.machine.traffic.books import Books
from tasuki.forwarding.machine.traffic.buffering import NoRoute, PacketBuffer
from tasuki.forwarding.machine.traffic.links import LinkStates
from tasuki.forwarding.machine.traffic.rules import Rules
from tasuki.forwarding.machine.traffic.strays import StrayAllowance, Strays
from tasuki.forwarding.machine.vertex import Vertex
from tasuki.forwarding.marks import NO_MARK
from tasuki.forwarding.packets import EXCESS, Loop, origin, record, split_records, vxlan_header
from tasuki.forwarding.room import TURN_BYTES


class RackPorts:
    def __init__(
        self,
        loop: Loop,
        links: LinkStates,
        books: Books,
        rules: Rules,
        buffer: PacketBuffer,
        *,
        sort_output: Callable[[], None],
    ) -> None:
        self.strays = Strays(loop.kept)
        self.last_transfer = 0
        self._loop, self._links, self._books, self._rules, self._buffer = loop, links, books, rules, buffer
        self._sort_output = sort_output
        # By deployment and VNI, the awake `Ingress` entries, oldest first.
        self._awake: defaultdict[tuple[str, int | None], list[Vertex]] = defaultdict(list)

    def wake(self, entrance: Vertex) -> None:
        """To be called before an `Ingress` is opened."""
        self._sort_output()
        older = self._of_port(entrance)
        entrance.has_backlog = any(
            self._links.has_packets_of(each) or self._buffer.places_of(each) for each in older
        )
        older.append(entrance)

    def forget(self, entrance: Vertex) -> None:
        deployment = entrance.generation.routes.deployment
        if others := [
            each for each in self._awake.pop((deployment, entrance.vni), ()) if each is not entrance
        ]:
            self._awake[deployment, entrance.vni] = others

    def await_new_routes(self) -> None:
        """Has the ports that were told to drop their packets, for lack of a path, buffer them instead."""
        for entrance in list(self._rules.entrances.values()):
            dropping = [group for group in entrance.own_groups if entrance.drops(group.number)]
            if dropping and entrance.has_input:
                for group in dropping:
                    group.waits = True
                self._rules.open(entrance)

    # Packets that wait in the loop for a lease

    def awaiting_a_lease(self, entrance: Vertex) -> int:
        is_in_use = self._rules.entrances.get(entrance.entrance_key) is entrance
        return sum(self._loop.held(entrance.vni).values()) if is_in_use and entrance.vni is not None else 0

    def buffer_unleased(self, is_chosen: Callable[[Vertex], bool]) -> None:
        """Takes some ports' packets out of the loop, before anything is decided about them."""
        for entrance in list(filter(is_chosen, self._rules.entrances.values())):
            if entrance.vni is not None and self.awaiting_a_lease(entrance):
                self._loop.give_up_held(entrance.vni)
                self._sort_output()

    # Backlogs

    def has_successor(self, vertex: Vertex) -> bool:
        """Whether this is an `Ingress` whose buffered packets are left to a later one."""
        return isinstance(vertex.entry.action, Ingress) and self._of_port(vertex)[-1:] not in ([], [vertex])

    def put_in_backlog(self, entrance: Vertex, pieces: list[PacketBatch]) -> None:
        for piece in pieces:
            if self._buffer.put(NoRoute(entrance, UNRUN), piece):
                continue
            if entrance.buffers_all:
                self._books.count_out(entrance.tag, "no_path", piece.packets)
            else:
                self._shed(entrance, piece)

    def _shed(self, entrance: Vertex, piece: PacketBatch) -> None:
        """Drops packets that have only just come. No count has shown them, so they need not have entered."""
        within_demand = PacketBatch(*self._loop.shed_excess(*piece, 0)).packets
        if excess := piece.packets - within_demand:
            self._books.count_out(entrance.tag, "over_demand", excess)
        if within_demand:
            self._books.count_in(entrance, "entered", -within_demand)
            self._books.count_outside(entrance.generation.routes.deployment, "fabric_overload", within_demand)

    def take_backlog(self, entrance: Vertex) -> bool:
        """Lets one turn's worth enter, if it may. Says whether another turn would let more.

        A port with leases takes all, since the loop itself holds what is too much for its lanes.
        """
        self._sort_output()
        older, backlog = self._of_port(entrance)[:-1], NoRoute(entrance, UNRUN)
        if any(map(self._links.has_packets_of, older)):
            return False
        for each in reversed(older):
            self._take_over(each, entrance)
        if backlog in self._buffer and entrance.has_input and entrance.buffers_all:
            return False
        self._rules.open_to_its_backlog(entrance)
        enough_bytes = math.inf if entrance.leases and entrance.has_input else TURN_BYTES
        for batch, *_ in self._buffer.take_one_turn(backlog, enough_bytes):
            self._books.count_in(entrance, "entered", -batch.packets)
            self._enter(entrance, batch.records)
        self._sort_output()
        entrance.has_backlog = backlog in self._buffer
        self._rules.open(self._rules.entrances.get(entrance.entrance_key, entrance))
        return entrance.has_backlog

    def _take_over(self, older: Vertex, entrance: Vertex) -> None:
        fields = older.generation.routes.packet_out_fields, entrance.generation.routes.packet_out_fields
        fits = older.vni is not None or fit_packet_outs(*fields)
        for place in reversed(self._buffer.places_of(older)):  # Its own backlog has its newest packets.
            if fits:
                self._books.move(older, entrance, self._buffer.move_ahead(place, NoRoute(entrance, UNRUN)))
            self._drop_buffered(older, place)

    def _drop_buffered(self, entrance: Vertex, place: NoRoute) -> None:
        while place in self._buffer:
            self._books.count_out(entrance.tag, "no_path", self._buffer.take(place).packets)

    def _of_port(self, entrance: Vertex) -> list[Vertex]:
        return self._awake[entrance.generation.routes.deployment, entrance.vni]

    def _enter(self, entrance: Vertex, records: bytes) -> None:
        """Of each record's tag, only `EXCESS` counts."""
        if entrance.vni is None:
            tagged = [record(entrance.tag | tag & EXCESS, frame) for tag, frame in split_records(records)]
            self._books.count_in(entrance, "entered", len(tagged))
            marks = (entrance.lanes.next_mark(0) if entrance.lanes else NO_MARK for _ in tagged)
            origins = b"".join(origin(0, entrance.tag, 0, mark) for mark in marks)
            PacketBatch(b"".join(tagged), origins).put_back(self._loop)
        else:
            self._loop.enter_frames(vxlan_header(entrance.vni), records)
        self._books.uncounted = True

    # The CPU port

    def origin_of_cpu_port(self, deployment: str) -> Origin | None:
        vertex = self._rules.entrances.get(deployment)
        return Origin(vertex.generation.number, vertex.generation.routes.version) if vertex else None

    def enter_by_cpu_port(self, deployment: str, frames: list[bytes]) -> bool:
        """Takes a controller's packets, as excess, since no demand covers them. False if nothing here can."""
        vertex = self._rules.entrances.get(deployment)
        if vertex is None or not vertex.has_input:
            return False
        if vertex.leases:  # The loop checks the leases of VNIs only.
            vertex.leases.note_packets()
            if not vertex.leases.holds(0):
                self._rules.open(vertex)
        self._enter(vertex, b"".join(record(EXCESS, frame) for frame in frames))
        self._sort_output()
        return True

    # Strays

    def announce(self, users: Mapping[int, str] | None) -> None:
        """Takes each VNI's deployment from a config. What comes on a VNI from now on is that deployment's."""
        self._sort_output()
        self._rules.announced_users = users or {}
        for vni, entrance in list(self._rules.entrances.items()):
            if isinstance(vni, int) and self._rules.has_lost_its_vni(entrance):
                self._rules.release_port(entrance)
        self.strays.announce(users)

    def give_up(self, vnis: Collection[int]) -> None:
        """Drops all that waits here of VNIs that have changed hands. It may be either owner's."""
        self._sort_output()
        self.buffer_unleased(lambda entrance: entrance.vni in vnis)
        if packets := sum(map(self.strays.disown, vnis)):
            self.count_strays(None, packets)
        # A deployment that gets its VNI back would otherwise take these over.
        for entrance in [each for (_, vni), awake in self._awake.items() if vni in vnis for each in awake]:
            for place in self._buffer.places_of(entrance):
                self._drop_buffered(entrance, place)
        self._loop.keep_strays(self.strays.wanted_bytes)

    def enter_strays(self) -> None:
        """Gives the ports that have opened what came for them before."""
        self._sort_output()
        for vni, entrance in self._rules.entrances.items():
            if isinstance(vni, int) and entrance.has_input:
                self._enter_strays_of(vni, entrance.generation)
        self._loop.keep_strays(self.strays.wanted_bytes)
        self._books.uncounted = True
        self._sort_output()

    def put_strays(self, records: bytes) -> None:
        self.strays.put(records)
        self._books.uncounted = True
        self._loop.keep_strays(self.strays.wanted_bytes)

    def age_strays(self) -> None:
        self._sort_output()
        for deployment, packets in self.strays.age():
            self.count_strays(deployment, packets)
        self._loop.keep_strays(self.strays.wanted_bytes)

    def count_strays(self, deployment: str | None, packets: int) -> None:
        """Counts datagrams that were given up before their port opened, for its tenant if that is known."""
        self._books.uncounted = True
        if deployment is None:
            self._books.count_outside(NO_DEPLOYMENT, "unknown_vni", packets)
        else:
            self._books.count_outside(deployment, "entered", packets)
            self._books.count_outside(deployment, "no_path", packets)

    def _enter_strays_of(self, vni: int, generation: NodeGeneration) -> None:
        if not (lots := self.strays.take(vni)):
            return
        allowance = StrayAllowance(generation.demand_by_vni[vni])
        for lot in lots:
            if lot.is_barred:
                self.count_strays(generation.routes.deployment, lot.packets)
            else:
                allowance.spend_on(lot.records)
                self._loop.enter(lot.records)
