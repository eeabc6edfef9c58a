"""Joins the parts that handle packets, and hands each outlet of the packet loop to one of them."""

from collections import Counter
from collections.abc import Callable, Iterable

from tasuki.forwarding.cpu_port import Origin, PacketsIn
from tasuki.forwarding.entries import TO_STANDBY, UNRUN, Ingress, Run
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.outbox import PacketBatch
from tasuki.forwarding.machine.outboxes import Outboxes
from tasuki.forwarding.machine.traffic.books import Books
from tasuki.forwarding.machine.traffic.buffering import NoRoute, PacketBuffer
from tasuki.forwarding.machine.traffic.groups import Groups, by_place
from tasuki.forwarding.machine.traffic.holds import Holds
from tasuki.forwarding.machine.traffic.links import LinkStates
from tasuki.forwarding.machine.traffic.marks import Marks
from tasuki.forwarding.machine.traffic.notices import Delivery, ForHosts, Grown, MayGrow, Rewritten, TooBig
from tasuki.forwarding.machine.traffic.ports import RackPorts
from tasuki.forwarding.machine.traffic.rules import (
    BACKLOG_OUTLET,
    HOST_OUTLETS,
    OWN_OUTLETS,
    Rules,
)
from tasuki.forwarding.machine.traffic.samples import TrafficSamples
from tasuki.forwarding.machine.vertex import Duty, Gate, Vertex
from tasuki.forwarding.packets import (
    DEFERRED_OUTLET,
    GATE_OUTLETS,
    GROWN_OUTLET,
    LARGEST_PIECE_BYTES,
    MAY_GROW_OUTLET,
    NO_ROUTE_OUTLET,
    SAMPLES_OUTLET,
    STRAYS_OUTLET,
    Loop,
)

_REASONS = {NO_ROUTE_OUTLET: "no_route", BACKLOG_OUTLET: "port_backlog", DEFERRED_OUTLET: "deferred"}


class NodeTraffic:
    """`vertices` has all the node's entries by their tags."""

    def __init__(
        self, node: str, loop: Loop, outboxes: Outboxes, spare_bytes: Callable[[str], float]
    ) -> None:
        self.node, self.loop = node, loop
        self.generations: dict[int, NodeGeneration] = {}
        self.vertices: dict[int, Vertex] = {}
        self.for_hosts: list[ForHosts] = []
        # The entries that have just got packets which they may not run yet. A standby then asks to.
        self.newly_holding: list[Vertex] = []
        self.slow_path_packets: Counter[str] = Counter()
        self.busy_gates: dict[Gate, None] = {}
        self.buffer = buffer = PacketBuffer()
        self.links = links = LinkStates(outboxes, self.generations)
        self.books = books = Books(node, loop, links, self.vertices)
        self.marks = Marks(loop)
        self.rules = rules = Rules(loop, links, self.marks)
        self.holds = Holds(loop, books, rules, buffer, self.sort_output)
        self.ports = RackPorts(loop, links, books, rules, buffer, sort_output=self.sort_output)
        self.groups = Groups(
            loop, links, books, rules, buffer, sort_output=self.sort_output, on_outgrown=self.for_hosts.append
        )
        self.samples = TrafficSamples(loop, self.vertices)
        self.send, self.open = links.send, rules.open
        self._spare_bytes = spare_bytes

    def collect_counts(self) -> list[Vertex]:
        """Brings counts and balances up to date, and gives the `Run` entries that have run since last."""
        return self.books.collect(self.rules.deliveries)

    def sweep(self, deployment: str, number: int) -> None:
        self.ports.buffer_unleased(lambda entrance: entrance.generation.routes.deployment == deployment)
        for end, batch in self.buffer.sweep(deployment, number):
            self.books.count_out(end.vertex.tag, "no_path", batch.packets)

    def drop_stale(self, deployment: str) -> None:
        for end, batch in self.buffer.take_stale(deployment):
            self.books.count_out(end.vertex.tag, "no_path", batch.packets)

    def shed(self, neighbour: str, keep_bytes: float) -> None:
        for piece in self.links.outboxes.shed(self.links.numbers[neighbour], keep_bytes):
            tag, _ = piece.place
            self.books.cross(tag, neighbour, -piece.packets)
            self.books.count_out(tag, "link_overload", piece.packets)

    def forget(self, vertex: Vertex) -> None:
        if isinstance(vertex.entry.action, Ingress):
            self.ports.forget(vertex)
        self.rules.forget(vertex)
        # A switch loses routes with packets in them only if those routes were closed without it. The leader
        # has then counted the packets already, as the `switch_failure` that is left of the balances.
        for end in self.buffer.places_of(vertex):
            while end in self.buffer:
                packets = self.buffer.take(end).packets
                if self.node in self.links.endpoints:
                    self.books.count_out(vertex.tag, "no_path", packets)
        self.holds.note(vertex, -sum(len(batch.records) for batch in vertex.held))
        del self.vertices[vertex.tag]

    def sort_output(self) -> None:
        """Moves what the loop has put out to outboxes, holds, buffers and `for_hosts`."""
        for outlet, records, origins in self.loop.take():
            batch = PacketBatch(records, origins)
            self.slow_path_packets[_reason(outlet)] += batch.packets
            if outlet < OWN_OUTLETS:
                self.links.send_packets(self.links.neighbours[outlet], batch)
            elif outlet < HOST_OUTLETS:
                self._keep(self.vertices[outlet - OWN_OUTLETS], batch)
            elif outlet < BACKLOG_OUTLET:
                self.for_hosts.append(self._delivery(outlet, batch))
            elif outlet == NO_ROUTE_OUTLET:
                for place, pieces in by_place(batch.pieces(self.loop), self.vertices).items():
                    self.groups.send(place, pieces)
            elif outlet == BACKLOG_OUTLET:
                for place, pieces in by_place(batch.pieces(self.loop), self.vertices).items():
                    self.ports.put_in_backlog(place.vertex, pieces)
            elif outlet == SAMPLES_OUTLET:
                self.samples.put(batch)
            elif outlet == STRAYS_OUTLET:
                self.ports.put_strays(records)
            elif outlet in (MAY_GROW_OUTLET, GROWN_OUTLET):
                self._note_large_frames(outlet, batch)
            elif outlet == DEFERRED_OUTLET:
                self.holds.defer(batch, self.vertices)
            elif outlet >= GATE_OUTLETS:
                self._reach_gate(batch)

    def _keep(self, vertex: Vertex, batch: PacketBatch) -> None:
        """Sees to packets that an entry has not passed on."""
        if vertex.holding:
            if vertex.duty is Duty.HOLD and not vertex.held:
                self.newly_holding.append(vertex)
            self.holds.put(vertex, batch)
        elif vertex.duty is Duty.PASS and vertex.entry.groups.get(TO_STANDBY):
            self.groups.send(NoRoute(vertex, TO_STANDBY), batch.pieces(self.loop))
        elif vertex.duty is not Duty.RUN:
            self.groups.send(NoRoute(vertex, UNRUN), batch.pieces(self.loop))
        elif isinstance(vertex.entry.action, Ingress):
            self.for_hosts.append(
                TooBig(vertex.port, batch.records, vertex.generation.routes.tenant_mtu_bytes)
            )

    def _delivery(self, outlet: int, batch: PacketBatch) -> Delivery | PacketsIn:
        routes = self.vertices[outlet - HOST_OUTLETS].generation.routes
        if (port := self.rules.deliveries[outlet]).is_cpu:
            origin = Origin(routes.generation, routes.version)
            return PacketsIn(routes.deployment, batch.records, batch.packets, origin)
        return Delivery(port, batch.records, routes.deployment, batch.packets)

    def _note_large_frames(self, outlet: int, batch: PacketBatch) -> None:
        for piece in batch.pieces(self.loop, LARGEST_PIECE_BYTES):
            if (vertex := self.vertices.get(piece.place[0])) is None:
                continue
            if isinstance(action := vertex.entry.action, Ingress):
                self.for_hosts.append(MayGrow(vertex.port, piece.records, piece.packets))
            elif isinstance(action, Run):
                routes = vertex.generation.routes
                step = routes.step_of(action)
                if outlet == GROWN_OUTLET:
                    self.for_hosts.append(Grown(routes, step, piece.records))
                else:
                    self.for_hosts.append(Rewritten(routes.deployment, step, piece.records, piece.packets))

    # Gates

    def _reach_gate(self, batch: PacketBatch) -> None:
        for piece in self.keep_at_gate(batch):
            if gate := self.vertices[piece.place[0]].gate:
                gate.unstamped.append(piece)
                self.busy_gates[gate] = None

    def keep_at_gate(self, batch: PacketBatch) -> list[PacketBatch]:
        """Returns a batch's pieces, which count as waiting at their entries until they are let go."""
        pieces = [
            each for each in batch.pieces(self.loop, LARGEST_PIECE_BYTES) if each.place[0] in self.vertices
        ]
        for piece in pieces:
            self._count_at_gate(piece, 1)
        return pieces

    def take_from_gate(self, pieces: list[PacketBatch]) -> PacketBatch:
        """Joins pieces that have waited at a gate, for a datapath that is to keep them."""
        for piece in pieces:
            self._count_at_gate(piece, -1)
        return PacketBatch(
            b"".join(each.records for each in pieces), b"".join(each.origins for each in pieces)
        )

    def _count_at_gate(self, piece: PacketBatch, sign: int) -> None:
        vertex = self.vertices[piece.place[0]]
        vertex.gated_packets += sign * piece.packets
        self.holds.note(vertex, sign * len(piece.records))

    def leave_gate(self, pieces: Iterable[PacketBatch], *, is_safe: bool) -> None:
        """Sends on packets that have waited for a receipt, or else drops them.

        Those of a removed generation are not counted here, for the reason that `forget` gives.
        """
        for piece in pieces:
            tag, group = piece.place
            vertex = self.vertices[tag]
            self._count_at_gate(piece, -1)
            if not is_safe:
                if vertex.generation.number in self.generations:
                    self.books.count_out(tag, "switch_failure", piece.packets)
            elif (kept := self._without_excess(vertex, group, piece)).packets:
                small_enough = [kept] if vertex.next_hop(group) else kept.pieces(self.loop)
                self.groups.send(NoRoute(vertex, group), small_enough)

    def _without_excess(self, vertex: Vertex, group: int, piece: PacketBatch) -> PacketBatch:
        """Does what the datapath would have done, had the packets gone straight to their link."""
        if (hop := vertex.next_hop(group)) is None:
            return piece
        room_bytes = self._spare_bytes(hop.node) - self.links.outboxes.packet_bytes(
            self.links.numbers[hop.node]
        )
        if room_bytes >= len(piece.records):
            return piece
        kept = PacketBatch(*self.loop.shed_excess(*piece, room_bytes))
        if kept.packets < piece.packets:
            self.books.count_out(vertex.tag, "over_demand", piece.packets - kept.packets)
        return kept


def _reason(outlet: int) -> str:
    """Names why an outlet's packets have come to Python."""
    if outlet >= GATE_OUTLETS:
        return "gate"
    if OWN_OUTLETS <= outlet < HOST_OUTLETS:
        return "hold"
    if HOST_OUTLETS <= outlet < BACKLOG_OUTLET:
        return "delivery"
    return _REASONS.get(outlet, "other")
