"""Keeps the packet loop's rules in step with the entries, and accounts for what comes out of it."""

import math
from array import array
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass

from tasuki.fabric import Port
from tasuki.forwarding.cpu_port import Origin, PacketsIn, fit_packet_outs
from tasuki.forwarding.entries import TO_STANDBY, UNRUN, Deliver, Export, Import, Ingress, Run
from tasuki.forwarding.flows import share_bounds
from tasuki.forwarding.machine.buffering import NoRoute, PacketBuffer, Position, has_room
from tasuki.forwarding.machine.generation import Gate, Generation, Vertex
from tasuki.forwarding.machine.outbox import NO_DEPLOYMENT, NO_SHARE, Batch, Outbox, Share
from tasuki.forwarding.machine.strays import Allowance, Strays
from tasuki.forwarding.messages import Commit, Message, Ping, Pong, Stuck
from tasuki.forwarding.node import NodeRoutes
from tasuki.forwarding.packets import (
    DEFERRED_OUTLET,
    EXCESS,
    GATE_OUTLET,
    GROWN_OUTLET,
    LARGEST_PACKET_BYTES,
    LARGEST_PIECE_BYTES,
    MAY_GROW_OUTLET,
    MOST_EXCESS_S,
    ORIGIN_BYTES,
    PIECE_BYTES,
    PIECE_S,
    RELEASED,
    SAMPLES_OUTLET,
    STRAYS_OUTLET,
    TAGS,
    Event,
    Exit,
    IngressRule,
    Loop,
    Rule,
    origin,
    record,
    split_records,
    vxlan_header,
)
from tasuki.forwarding.sampling import Sampler, SegmentRun
from tasuki.p4 import PASS_PORT

MOST_HELD_BYTES = 256 << 20
"""For one deployment. See `has_room`."""
MOST_DEFERRED_S = 30.0
"""An entry gives its packets up if it has not caught up while its node's segments, all together, have run so
long. They would hold up every drain."""
# About what it takes to move a packet.
_PACKET_S = 5e-8
# A node that ran a long hold all at once would fall silent, and be fenced.
TURN_BYTES = 2 << 20

# Outlets below this are links. The one at `_OWN + tag` keeps an entry's packets on this node.
_OWN = TAGS
# The one at `_HOSTS + tag` takes a `Deliver` entry's packets out of the fabric.
_HOSTS = _OWN + TAGS
_NO_ROUTE = _HOSTS + TAGS


@dataclass(frozen=True, slots=True)
class Delivery:
    """Frames, as records, that leave the fabric by a port."""

    port: Port
    records: bytes


@dataclass(frozen=True, slots=True)
class TooBig:
    """Frames, as records, that a port's host sent and that should be answered with ICMP."""

    port: Port
    records: bytes
    tenant_mtu_bytes: int


@dataclass(frozen=True, slots=True)
class MayGrow:
    """Copies of frames that have entered by a port, and that their program could make too large."""

    port: Port
    records: bytes
    packets: int


@dataclass(frozen=True, slots=True)
class Rewritten:
    """Traces of frames that have left a step so large that a later one could make them too large."""

    deployment: str
    step: int
    records: bytes
    packets: int


@dataclass(frozen=True, slots=True)
class Outgrown:
    """Packets that had waited here. Those over `most_bytes` are too large for the link that they have got."""

    routes: NodeRoutes
    records: bytes
    most_bytes: int


@dataclass(frozen=True, slots=True)
class Grown:
    """Traces of frames that a step has made too large for their link: counted, and yet to be answered."""

    routes: NodeRoutes
    step: int
    records: bytes


class Traffic:
    def __init__(self, node: str, loop: Loop, spare_bytes: Callable[[str], float]) -> None:
        self._node = node
        self.loop = loop
        self.links: dict[str, int] = {}
        self.endpoints: Container[str] = ()
        self.outboxes: defaultdict[str, Outbox] = defaultdict(Outbox)
        self.waiting: dict[str, Outbox] = {}
        self.vertices: dict[int, Vertex] = {}
        self.counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self.for_hosts: list[Delivery | TooBig | MayGrow | Rewritten | Grown | Outgrown | PacketsIn] = []
        self.deliveries: dict[int, Port] = {}
        self.buffer = PacketBuffer()
        self.strays = Strays()
        # The entrances whose new packets wait behind older ones of their port.
        self._behind_a_backlog: set[Vertex] = set()
        self._taking_a_backlog: Vertex | None = None
        self._position_taken: Position | None = None
        # The segments whose standby here has been sent its first packets.
        self.to_claim: list[tuple[Generation, int]] = []
        # Set whenever packets move. One is cleared when counts are read, and the other at each tick.
        self.uncounted = self.unstamped = False
        self.generations: dict[int, Generation] = {}
        self._most_bytes: dict[str, int] = {}
        self._mbps: dict[str, float | None] = {}
        self._neighbours: dict[int, str] = {}
        # By VNI, or for a CPU port, which has none, by its deployment.
        self._entrances: dict[int | str, Vertex] = {}
        self.held_bytes: Counter[str] = Counter()
        # The entries that hold packets for want of processor time, and what `_run_s` was when each began to.
        self.deferring: dict[Vertex, float] = {}
        self._run_s = 0.0
        self._samplers: dict[str, Sampler] = {}
        self.busy_gates: dict[Gate, None] = {}
        self._spare_bytes = spare_bytes

    @property
    def node(self) -> str:
        return self._node

    def add_link(self, neighbour: str, most_bytes: int, mbps: float | None) -> None:
        """`most_bytes` is the largest packet that the link takes, less the tag."""
        link = self.links.setdefault(neighbour, RELEASED + 1 + len(self.links))
        self._neighbours[link], self._most_bytes[neighbour] = neighbour, most_bytes
        self._mbps[neighbour] = mbps

    def bytes_per_s(self, neighbour: str) -> float:
        return (self._mbps.get(neighbour) or math.inf) * 1e6 / 8

    def send(self, neighbour: str, item: Batch | Message) -> None:
        """Puts a message or a piece in its deployment's queue for a neighbour."""
        outbox = self.waiting[neighbour] = self.outboxes[neighbour]
        if isinstance(item, Commit | Stuck):
            outbox.put(item.deployment, item)
            return
        if isinstance(item, Batch):
            vertex = self.vertices.get(item.place[0])
            generation = vertex.generation if vertex else None
        else:
            generation = None if isinstance(item, Ping | Pong) else self.generations.get(item.generation)
        if generation is None:
            outbox.put(NO_DEPLOYMENT, item)
        else:
            outbox.put(generation.routes.deployment, item, self._share(generation, neighbour))

    def _share(self, generation: Generation, neighbour: str) -> Share:
        mbps, reserved = self._mbps.get(neighbour), generation.routes.reserved_mbps.get(neighbour)
        return Share(reserved[0] / mbps, reserved[1] / mbps) if mbps and reserved else NO_SHARE

    def open(self, vertex: Vertex) -> None:
        """Sets an entry's rule for its present sources, hops and hold."""
        action = vertex.entry.action
        senders = set(vertex.sources) - vertex.generation.dead
        sources = frozenset([RELEASED, *(self.links[sender] for sender in senders)])
        if isinstance(action, Ingress):
            self._set_entrance(vertex, action)
        elif vertex.holding or vertex.is_deposed or vertex.buffers_unrun:
            self.loop.set_rule(vertex.tag, Rule(sources, {0: Exit(_OWN + vertex.tag, vertex.tag)}))
        elif isinstance(action, Deliver):
            self.deliveries[_HOSTS + vertex.tag] = _port(vertex, action.port)
            self.loop.set_rule(vertex.tag, Rule(sources, {0: Exit(_HOSTS + vertex.tag, vertex.tag)}))
        elif not isinstance(action, Export | Import):
            rule = Rule(sources, self._exits(vertex))
            if isinstance(action, Run):
                allowance = vertex.generation.allowances.get(action.segment)
                rule = Rule(
                    sources,
                    rule.exits,
                    vertex.runner,
                    action.in_port,
                    allowance,
                    may_defer=True,
                    sheds_excess=vertex.deferred_s > MOST_EXCESS_S
                    or bool(vertex.gate and vertex.gate.is_slow),
                    large_bytes=_large_bytes(vertex, action),
                )
            self.loop.set_rule(vertex.tag, rule)

    def stop_entering(self, generation: Generation) -> None:
        """To be called once the generation is superseded."""
        for vertex in generation.vertices:
            if isinstance(vertex.entry.action, Ingress):
                self._set_entrance(vertex, vertex.entry.action)

    def release(self, vertex: Vertex) -> None:
        """Lets one turn's worth of held packets go. The hold ends with the last, so none is overtaken."""
        held, turn_bytes = vertex.held, 0
        vertex.holding = False
        self.open(vertex)
        while held and turn_bytes < TURN_BYTES and not self.loop.has_deferred():
            turn_bytes += self._put_back(held.popleft())
            self.uncounted = self.unstamped = True
        self._note_held(vertex, -turn_bytes)
        self.sort_output()
        while held and self._run_s - self.deferring.get(vertex, math.inf) > MOST_DEFERRED_S:
            self._note_held(vertex, -len(held[-1].records))
            self._count_out(vertex.tag, "hold_overflow", held.pop().packets)
        if held or vertex in self.deferring:
            self._set_holding(vertex)

    def _set_holding(self, vertex: Vertex) -> None:
        vertex.holding = bool(vertex.held)
        if not vertex.held:
            vertex.deferred_from_s = None
            self.deferring.pop(vertex, None)
        self.open(vertex)

    def _defer(self, batch: Batch) -> None:
        """Holds packets that the loop had no time to run. They are older than any that their entry holds."""
        vertices: dict[Vertex, None] = {}
        for piece in reversed(self._pieces(batch, LARGEST_PIECE_BYTES)):
            vertex = self.vertices[piece.place[0]]
            vertex.held.appendleft(piece)
            self._note_held(vertex, len(piece.records))
            vertices[vertex] = None
        for vertex in vertices:
            if vertex not in self.deferring:
                vertex.deferred_from_s = self.deferring[vertex] = math.inf
            self._set_holding(vertex)

    def time_deferrals(self) -> None:
        """Starts the clocks of the entries that have begun to defer. Counts must be up to date."""
        for vertex in self.deferring:
            if vertex.deferred_from_s == math.inf:
                vertex.deferred_from_s, self.deferring[vertex] = vertex.generation.run_s, self._run_s

    def _note_held(self, vertex: Vertex, size_bytes: int) -> None:
        self.held_bytes[deployment := vertex.generation.routes.deployment] += size_bytes
        if not self.held_bytes[deployment]:
            del self.held_bytes[deployment]

    def hold_again(self, vertex: Vertex) -> None:
        """Puts back in a `Run`'s hold what it buffered for want of cells, ahead of all that came later."""
        self.sort_output()
        later, vertex.held, vertex.holding = vertex.held, deque(), True
        self._note_held(vertex, -sum(len(batch.records) for batch in later))
        self.open(vertex)
        while (place := NoRoute(vertex, UNRUN)) in self.buffer:
            self._hold(vertex, self.buffer.take(place))
        for batch in later:
            self._hold(vertex, batch)

    def resume(self, vertex: Vertex, end: NoRoute) -> None:
        """Moves one turn's worth of buffered packets out of their generation's books, and into this entry."""
        end.vertex.was_resumed |= end in self.buffer
        while not vertex.entry.groups and end in self.buffer:
            self._count_out(end.vertex.tag, "switch_failure", self.buffer.take(end).packets)
        if vertex.waits(0):
            moved = self.buffer.move(end, NoRoute(vertex, 0))
            self._book(end.vertex, -moved)
            self._book(vertex, moved)
        turn_bytes = 0
        while end in self.buffer and turn_bytes < TURN_BYTES:
            batch = self.buffer.take(end)
            self._book(end.vertex, -batch.packets)
            self._book(vertex, batch.packets)
            if vertex.next_hop(0):
                self._fitting(batch, vertex, 0, self._exit(vertex, 0))  # The loop drops the others.
            turn_bytes += self._put_back(self._readdress(batch, vertex, 0, Exit(_OWN, vertex.tag)))
        self.sort_output()

    def _readdress(self, batch: Batch, vertex: Vertex, group: int, exit_: Exit) -> Batch:
        return Batch(*self.loop.readdress(*batch, vertex.tag, group, exit_))

    def _fitting(self, batch: Batch, vertex: Vertex, group: int, exit_: Exit) -> Batch:
        """Readdresses the packets that fit an exit, and has the senders of the others told."""
        fitting = self._readdress(batch, vertex, group, exit_)
        if fitting.packets < batch.packets:
            self.for_hosts.append(Outgrown(vertex.generation.routes, batch.records, exit_.most_bytes))
        return fitting

    def _pieces(self, batch: Batch, most_bytes: int = PIECE_BYTES) -> list[Batch]:
        return [Batch(*piece) for piece in self.loop.divide(*batch, most_bytes)]

    def _send_packets(self, neighbour: str, batch: Batch) -> None:
        mbps = self._mbps[neighbour]
        most_bytes = LARGEST_PIECE_BYTES if mbps is None else round(mbps * 1e6 / 8 * PIECE_S)
        for piece in self._pieces(batch, min(max(most_bytes, PIECE_BYTES), LARGEST_PIECE_BYTES)):
            self.send(neighbour, piece)

    def _put_back(self, batch: Batch) -> int:
        """Gives packets to the loop again, each at the revision that it had. Returns their size."""
        self.loop.process(RELEASED, self.loop.with_markers(RELEASED, *batch))
        return len(batch.records)

    def send_buffered(self, place: NoRoute) -> None:
        """Sends one turn's worth of buffered packets along their group, which has a live hop again."""
        self.sort_output()
        self._send_on(place.vertex, place.group, self._take_one_turn(place))
        self.open(place.vertex)

    def is_first_in_line(self, place: NoRoute) -> bool:
        """Whether a place's first packets would pass none of their port's, if they went on from there.

        Once a later generation has taken them on, they would meet a register before any that it has sent.
        """
        vertex, position = place.vertex, self.buffer.position(place)
        if vertex.vni is None or vertex.has_input:
            return True
        others = (each for each in self._places_of_port(vertex) if each.vertex is not vertex)
        is_taken_on = position.generation > vertex.generation.number
        return not is_taken_on and all(position < self.buffer.position(each) for each in others)

    def has_packets_going_back_out(self, entrance: Vertex) -> bool:
        return any(map(self._goes_back_out, self._places_of_port(entrance)))

    def _goes_back_out(self, place: NoRoute) -> bool:
        """Whether what a dead link gave back to an older entry is to take that entry's backup.

        A later `Ingress` would put it behind all that it has sent meanwhile.
        """
        vertex = place.vertex
        if vertex.has_input or not (vertex.is_open and vertex.next_hop(place.group)):
            return False
        return self.buffer.position(place).serial < 0 and self.is_first_in_line(place)

    def _places_of_port(self, vertex: Vertex) -> list[NoRoute]:
        deployment = vertex.generation.routes.deployment
        places = (place for place in self.buffer.places() if place.vertex.vni == vertex.vni)
        return [place for place in places if place.vertex.generation.routes.deployment == deployment]

    def entrance_for(self, place: NoRoute, *, may_lack_hops: bool = False) -> Vertex | None:
        """Finds the later `Ingress` that can take a place's packets, and pass them all on, in their order.

        They must not have left this endpoint. They then follow the paths of their flows' later packets.
        One that `may_lack_hops` need only do more than buffer some of them.
        """
        vni = place.vertex.vni
        entrance = None if vni is None else self._entrances.get(vni)
        if entrance is None or not entrance.has_input or self._goes_back_out(place):
            return None
        groups = entrance.entry.groups
        takes_some = may_lack_hops and any(entrance.next_hop(each) or entrance.drops(each) for each in groups)
        if not (takes_some or all(map(entrance.next_hop, groups))):
            return None
        old, new = place.vertex.generation, entrance.generation
        is_heir = old.routes.deployment == new.routes.deployment and entrance is not place.vertex
        return entrance if is_heir and old.number <= new.number else None

    def back_up(self, entrance: Vertex) -> None:
        """Has an `Ingress` buffer its packets until its backlog has been taken."""
        self._behind_a_backlog.add(entrance)
        self.open(entrance)

    def take_backlog(self, entrance: Vertex, places: list[NoRoute]) -> bool:
        """Lets one turn's worth of a port's buffered packets enter again, oldest first. Says if any are left.

        Until none is, the entrance buffers its new packets, so that they overtake none.
        """
        if not places and entrance not in self._behind_a_backlog:
            return False
        self._taking_a_backlog = entrance
        self.open(entrance)
        if places:
            self.buffer.line_up(self._places_of_port(entrance), entrance.generation.number)
        own = [place for place in self.buffer.places_of(entrance) if entrance.next_hop(place.group)]
        turn_bytes = 0
        while places and turn_bytes < TURN_BYTES:
            turn_bytes += self._take_first_lot(entrance, min(places + own, key=self.buffer.position))
            places = [place for place in places if place in self.buffer]
            own = [place for place in own if place in self.buffer]
        self._taking_a_backlog = None
        if places:
            self._behind_a_backlog.add(entrance)
        else:
            self._behind_a_backlog.discard(entrance)
            self.buffer.news = True  # If the entrance has lost its way, others must see to what is left.
        self.open(entrance)
        return bool(places)

    def _take_first_lot(self, entrance: Vertex, place: NoRoute) -> int:
        """Returns its size. Any of its packets that the entrance has to buffer keep their position."""
        self._position_taken = self.buffer.position(place)
        batch = self.buffer.take(place)
        if place.vertex is entrance:
            self._send_on(entrance, place.group, [batch])
        else:
            self._enter_again(place.vertex, place.vertex.vni or 0, [batch])
        self._position_taken = None
        return batch.frame_bytes

    def has_new_cpu_port(self, vertex: Vertex) -> bool:
        """Whether this is a superseded `Ingress` of a controller's packets, and a later one takes those.

        One that could only buffer them behind later ones does not count.
        """
        if not isinstance(vertex.entry.action, Ingress) or vertex.has_input or vertex.vni is not None:
            return False
        entrance = self._entrances.get(vertex.generation.routes.deployment, vertex)
        return entrance.has_input and not (entrance.has_no_way_on and self.buffer.places_of(entrance))

    def enter_again(self, place: NoRoute) -> None:
        """Gives one turn's worth of a controller's buffered packets to the new `Ingress`, as if just come."""
        old, batches = place.vertex.generation.routes, self._take_one_turn(place)
        new = self._entrances[old.deployment].generation.routes
        if fit_packet_outs(old.packet_out_fields, new.packet_out_fields):
            self._enter_again(place.vertex, old.deployment, batches)
        else:
            self._count_out(place.vertex.tag, "no_path", sum(batch.packets for batch in batches))

    def _enter_again(self, vertex: Vertex, key: int | str, batches: list[Batch]) -> None:
        marked_frames = []
        for batch in batches:
            marked_frames += [(tag & EXCESS, frame) for tag, frame in split_records(batch.records)]
        self._book(vertex, -len(marked_frames))
        self.counts[vertex.generation.routes.deployment]["entered"] -= len(marked_frames)
        if isinstance(key, str):
            self.enter_by_cpu_port(key, [frame for _, frame in marked_frames])
            return
        header = vxlan_header(key)
        self.loop.enter(b"".join(record(mark, header + frame) for mark, frame in marked_frames))
        self.uncounted = True
        self.sort_output()

    def enter_strays(self) -> None:
        """Gives the ports that have opened what came for them before."""
        self.sort_output()
        for vni, entrance in self._entrances.items():
            if isinstance(vni, int) and entrance.has_input:
                self._enter_strays_of(vni, entrance.generation.routes)
        self.loop.keep_strays(self.strays.wanted_bytes)
        self.uncounted = True
        self.sort_output()

    def _enter_strays_of(self, vni: int, routes: NodeRoutes) -> None:
        if not (lots := self.strays.take_for(vni, routes.deployment)):
            return
        allowance = Allowance(routes, vni)
        for lot in lots:
            if lot.is_barred:
                self.count_strays(routes.deployment, lot.packets)
            else:
                allowance.spend_on(lot.records)
                self.loop.enter(lot.records)

    def former_users(self) -> dict[int, str]:
        """Returns whose each VNI was that has no open port, for as long as that is remembered."""
        users = self.strays.last_users()
        for vni, entrance in self._entrances.items():
            if isinstance(vni, int) and entrance.has_input:
                users.pop(vni, None)
            elif isinstance(vni, int):
                users[vni] = entrance.generation.routes.deployment
        return users

    def age_strays(self) -> None:
        self.sort_output()
        for deployment, packets in self.strays.age():
            self.count_strays(deployment, packets)
        self.loop.keep_strays(self.strays.wanted_bytes)

    def count_strays(self, deployment: str | None, packets: int) -> None:
        """Counts datagrams that were given up before their port opened, for its tenant if that is known."""
        self.uncounted = True
        if deployment is None:
            self.counts[NO_DEPLOYMENT]["unknown_vni"] += packets
        else:
            self.counts[deployment].update(entered=packets, no_path=packets)

    def origin_of_cpu_port(self, deployment: str) -> Origin | None:
        vertex = self._entrances.get(deployment)
        return Origin(vertex.generation.number, vertex.generation.routes.version) if vertex else None

    def enter_by_cpu_port(self, deployment: str, frames: list[bytes]) -> bool:
        """Takes a controller's packets, as excess, since no demand covers them. False if nothing here can."""
        vertex = self._entrances.get(deployment)
        if vertex is None or not vertex.has_input:
            return False
        self._book(vertex, len(frames))
        self.counts[deployment]["entered"] += len(frames)
        records = b"".join(record(vertex.tag | EXCESS, frame) for frame in frames)
        self._put_back(Batch(records, array("Q", [origin(0, vertex.tag, 0)] * len(frames)).tobytes()))
        self.uncounted = True
        self.sort_output()
        return True

    def sample(self, deployment: str, *, goes_on: bool) -> list[SegmentRun]:
        """Returns what a deployment's segments have been seen to do, and starts afresh or stops."""
        self.sort_output()
        earlier = self._samplers.pop(deployment, Sampler())
        if goes_on:
            self._samplers[deployment] = Sampler()
        self._set_sampled(deployment, is_sampled=goes_on)
        return earlier.runs

    def _take_samples(self, batch: Batch) -> None:
        sampling = {deployment for deployment, sampler in self._samplers.items() if not sampler.is_full}
        for tag, (kind, frame) in zip(batch.tags(), split_records(batch.records), strict=True):
            vertex = self.vertices.get(tag)
            if vertex and (routes := vertex.generation.routes).deployment in sampling:
                self._samplers[routes.deployment].note(routes.generation, vertex.entry, kind, frame)
        for deployment in sampling:
            if self._samplers[deployment].is_full:
                self._set_sampled(deployment, is_sampled=False)

    def _set_sampled(self, deployment: str, *, is_sampled: bool) -> None:
        for tag, vertex in self.vertices.items():
            if vertex.generation.routes.deployment == deployment:
                self.loop.set_sampled(tag, is_sampled)

    def _take_one_turn(self, place: NoRoute) -> list[Batch]:
        pieces, turn_bytes = [], 0
        while place in self.buffer and turn_bytes < TURN_BYTES and self.is_first_in_line(place):
            pieces.append(piece := self.buffer.take(place))
            turn_bytes += piece.frame_bytes
        return pieces

    def sweep(self, deployment: str, number: int) -> None:
        for end, batch in self.buffer.sweep(deployment, number):
            self._count_out(end.vertex.tag, "no_path", batch.packets)

    def forget(self, vertex: Vertex) -> None:
        self.loop.set_rule(vertex.tag, None)
        for key in [key for key, entrance in self._entrances.items() if entrance is vertex]:
            if isinstance(key, int):
                self.loop.set_ingress(key, None)
                self.strays.note_closed_port(key, vertex.generation.routes.deployment)
            del self._entrances[key]
        self._behind_a_backlog.discard(vertex)
        self.deliveries.pop(_HOSTS + vertex.tag, None)
        # Only a switch that was out of reach loses routes that still have packets. Those may have had a path.
        reason = "no_path" if self._node in self.endpoints else "switch_failure"
        for end in self.buffer.places_of(vertex):
            while end in self.buffer:
                self._count_out(vertex.tag, reason, self.buffer.take(end).packets)
        self._note_held(vertex, -sum(len(batch.records) for batch in vertex.held))
        del self.vertices[vertex.tag]

    def sort_output(self) -> None:
        """Moves what the loop has put out to outboxes, holds, buffering and `for_hosts`."""
        for outlet, records, origins in self.loop.take():
            if outlet < _OWN:
                self._send_packets(self._neighbours[outlet], Batch(records, origins))
                continue
            if outlet == SAMPLES_OUTLET:
                self._take_samples(Batch(records, origins))
                continue
            if outlet == STRAYS_OUTLET:
                self.strays.put(records)
                self.uncounted = True
                self.loop.keep_strays(self.strays.wanted_bytes)
                continue
            if outlet in (MAY_GROW_OUTLET, GROWN_OUTLET):
                self._note_large_frames(outlet, Batch(records, origins))
                continue
            if outlet == DEFERRED_OUTLET:
                self._defer(Batch(records, origins))
                continue
            if outlet == GATE_OUTLET:
                self._reach_gate(Batch(records, origins))
                continue
            if outlet == _NO_ROUTE:
                self._reroute(self._pieces(Batch(records, origins)))
                continue
            if outlet >= _HOSTS:
                self.for_hosts.append(self._delivery(outlet, records, len(origins) // ORIGIN_BYTES))
                continue
            vertex, packets = self.vertices[outlet - _OWN], len(origins) // ORIGIN_BYTES
            action = vertex.entry.action
            if vertex.holding:
                self._hold(vertex, Batch(records, origins))
            elif vertex.is_deposed:
                self._pass_to_standby(vertex, Batch(records, origins))
            elif vertex.buffers_unrun:
                self._resend(vertex, UNRUN, self._pieces(Batch(records, origins)))
            elif isinstance(action, Ingress):
                self._count_out(vertex.tag, "too_big", packets)
                mtu_bytes = vertex.generation.routes.tenant_mtu_bytes
                self.for_hosts.append(TooBig(_port(vertex, action.port), records, mtu_bytes))

    def collect_counts(self) -> list[Vertex]:
        """Brings counts and balances up to date, and gives the `Run` entries that have run since last."""
        ran = []
        for tag, event, count in self.loop.take_counts():
            if event == Event.RAN:
                ran.append(self.vertices[tag])
            elif event == Event.ENTERED:
                self._book(self.vertices[tag], count)
                self.counts[self.vertices[tag].generation.routes.deployment]["entered"] += count
                self.vertices[tag].generation.recent_work_s += count * _PACKET_S
            elif event == Event.RUN_US:
                self._run_s += count / 1e6
                self.vertices[tag].generation.run_s += count / 1e6
                self.vertices[tag].generation.recent_work_s += count / 1e6
            elif event == Event.REPLICATED:
                self._book(self.vertices[tag], count)
                self.counts[self.vertices[tag].generation.routes.deployment]["replicated"] += count
            elif event - Event.DEPARTED in self.deliveries:
                self._count_out(tag, "delivered", count)
            elif event >= Event.DEPARTED:
                if neighbour := self._neighbours.get(event - Event.DEPARTED):
                    self._cross(tag, neighbour, count)
                    if self._node in self.vertices[tag].generation.routes.copiers:
                        self.vertices[tag].generation.admitted[self._node] += count
            elif event >= Event.ARRIVED:
                if neighbour := self._neighbours.get(event - Event.ARRIVED):
                    self._cross(tag, neighbour, -count)
                    if neighbour not in self.vertices[tag].received_from:
                        self.vertices[tag].received_from |= {neighbour}
                    self.vertices[tag].generation.recent_work_s += count * _PACKET_S
                    if (
                        neighbour in self.endpoints
                        or neighbour in self.vertices[tag].generation.routes.copiers
                    ):
                        self.vertices[tag].generation.admitted[neighbour] += count
            else:
                self._count_out(tag, Event(event).name.lower(), count)
        return ran

    def shed(self, neighbour: str, keep_bytes: float) -> None:
        for piece in self.outboxes[neighbour].shed(keep_bytes):
            tag, _ = piece.place
            self._cross(tag, neighbour, -piece.packets)
            self._count_out(tag, "link_overload", piece.packets)

    def count_unsent(self, neighbour: str, batch: Batch, reason: str) -> None:
        """Counts as dropped some packets that had left the loop for a link."""
        for tag, count in Counter(batch.tags()).items():
            self._cross(tag, neighbour, -count)
            self._count_out(tag, reason, count)

    def take_backups(self, neighbour: str) -> None:
        """Sends the packets that a dead link never took along the next hop of their groups."""
        self.waiting.pop(neighbour, None)
        outbox, pieces = self.outboxes.pop(neighbour, Outbox()), []
        for piece in outbox.pieces():
            self._cross(piece.place[0], neighbour, -piece.packets)
            if outbox.was_overtaken(piece):
                self._count_out(piece.place[0], "switch_failure", piece.packets)
            else:
                pieces.append(piece)
        self._reroute(pieces, are_oldest=True)

    def drop_overtaken(self, place: NoRoute) -> None:
        """Drops a group's buffered packets. Those at a link or a gate are dropped if they get stuck."""
        place.vertex.overtaken_at_gate = place.vertex.gated_packets
        while place in self.buffer:
            self._count_out(place.vertex.tag, "switch_failure", self.buffer.take(place).packets)
        for outbox in self.waiting.values():
            outbox.note_overtaken(place.vertex.tag, place.group)

    def _reroute(self, pieces: Iterable[Batch], *, are_oldest: bool = False) -> None:
        """Python does nothing here for each packet, since a link may have had millions waiting."""
        by_group: defaultdict[tuple[int, int], list[Batch]] = defaultdict(list)
        for piece in pieces:
            by_group[piece.place].append(piece)
        for (tag, group), of_group in by_group.items():
            if (vertex := self.vertices.get(tag)) is None:
                continue
            if are_oldest:
                self._take_back(NoRoute(vertex, group), of_group)
            else:
                self._resend(vertex, group, of_group)

    def _take_back(self, place: NoRoute, pieces: list[Batch]) -> None:
        """Sends on what a dead link has given back, or else puts it ahead of all that is buffered."""
        vertex, group = place
        if self._must_wait_at_its_port(place) or self._is_backed_up(vertex, group):
            for piece in reversed(pieces):
                if not self.buffer.put_first(place, piece):
                    self._count_out(vertex.tag, "no_path", piece.packets)
        else:
            self._resend(vertex, group, pieces)

    def _must_wait_at_its_port(self, place: NoRoute) -> bool:
        """Whether what a dead link gives back has no backup, or would pass older packets that have none."""
        vertex, group = place
        if vertex.vni is None or vertex.drops(group):
            return False
        generations = (self.buffer.position(each).generation for each in self._places_of_port(vertex))
        return not vertex.next_hop(group) or any(each < vertex.entered_in for each in generations)

    def _resend(self, vertex: Vertex, group: int, pieces: list[Batch]) -> None:
        if vertex.next_hop(group) and not self._is_backed_up(vertex, group):
            self._send_on(vertex, group, pieces)
            return
        for piece in pieces:
            if vertex.drops(group) or not self.buffer.put(
                NoRoute(vertex, group), piece, self._position_taken
            ):
                self._count_out(vertex.tag, "no_path", piece.packets)

    def _is_backed_up(self, vertex: Vertex, group: int) -> bool:
        """Whether earlier packets are still buffered, so that a group's new ones must queue behind them."""
        if vertex is self._taking_a_backlog:
            return False
        is_held_back = vertex in self._behind_a_backlog or group in vertex.flushing
        return is_held_back or NoRoute(vertex, group) in self.buffer

    def _send_on(self, vertex: Vertex, group: int, pieces: list[Batch]) -> None:
        """The group must have a live hop."""
        exit_ = self._exit(vertex, group)
        for piece in pieces:
            fitting = self._fitting(piece, vertex, group, exit_)
            if fitting.packets < piece.packets:
                self._count_out(vertex.tag, "too_big", piece.packets - fitting.packets)
            if fitting.packets:
                self._cross(vertex.tag, neighbour := self._neighbours[exit_.outlet], fitting.packets)
                self._send_packets(neighbour, fitting)

    def _reach_gate(self, batch: Batch) -> None:
        for piece in self._pieces(batch, LARGEST_PIECE_BYTES):
            if (vertex := self.vertices.get(piece.place[0])) and vertex.gate:
                vertex.gate.unstamped.append(piece)
                self.busy_gates[vertex.gate] = None
                vertex.gated_packets += piece.packets
                self._note_held(vertex, len(piece.records))

    def leave_gate(self, pieces: Iterable[Batch], *, is_safe: bool) -> None:
        """Sends on packets that have waited for a receipt, or else drops them."""
        for piece in pieces:
            tag, group = piece.place
            vertex = self.vertices[tag]
            vertex.gated_packets -= piece.packets
            self._note_held(vertex, -len(piece.records))
            is_overtaken = vertex.overtaken_at_gate > 0 and group in vertex.ordered_groups
            vertex.overtaken_at_gate = max(vertex.overtaken_at_gate - piece.packets, 0)
            if not is_safe or (is_overtaken and not vertex.next_hop(group)):
                self._count_out(tag, "switch_failure", piece.packets)
            elif (kept := self._without_excess(vertex, group, piece)).packets:
                self._resend(vertex, group, [kept] if vertex.next_hop(group) else self._pieces(kept))
                for outbox in self.waiting.values() if is_overtaken else ():
                    outbox.note_overtaken(tag, group)

    def _without_excess(self, vertex: Vertex, group: int, piece: Batch) -> Batch:
        """Does what the datapath would have done, had the packets gone straight to their link."""
        if (hop := vertex.next_hop(group)) is None:
            return piece
        outbox = self.waiting.get(hop.node)
        room_bytes = self._spare_bytes(hop.node) - (outbox.packet_bytes if outbox else 0)
        if room_bytes >= len(piece.records):
            return piece
        kept = Batch(*self.loop.shed_excess(*piece, room_bytes))
        if kept.packets < piece.packets:
            self._count_out(vertex.tag, "over_demand", piece.packets - kept.packets)
        return kept

    def _delivery(self, outlet: int, records: bytes, packets: int) -> Delivery | PacketsIn:
        if (port := self.deliveries[outlet]).is_cpu:
            routes = self.vertices[outlet - _HOSTS].generation.routes
            return PacketsIn(routes.deployment, records, packets, Origin(routes.generation, routes.version))
        return Delivery(port, records)

    def _note_large_frames(self, outlet: int, batch: Batch) -> None:
        for piece in self._pieces(batch):
            if (vertex := self.vertices.get(piece.place[0])) is None:
                continue
            if isinstance(action := vertex.entry.action, Ingress):
                self.for_hosts.append(MayGrow(_port(vertex, action.port), piece.records, piece.packets))
            elif isinstance(action, Run):
                routes = vertex.generation.routes
                step = routes.step_of(action)
                if outlet == GROWN_OUTLET:
                    self.for_hosts.append(Grown(routes, step, piece.records))
                else:
                    self.for_hosts.append(Rewritten(routes.deployment, step, piece.records, piece.packets))

    def _pass_to_standby(self, vertex: Vertex, batch: Batch) -> None:
        if vertex.entry.groups.get(TO_STANDBY):
            self._resend(vertex, TO_STANDBY, self._pieces(batch))
        else:
            self._count_out(vertex.tag, "no_path", batch.packets)

    def _hold(self, vertex: Vertex, batch: Batch) -> None:
        size_bytes, deployment = len(batch.records), vertex.generation.routes.deployment
        if not has_room(size_bytes, deployment, self.held_bytes, MOST_HELD_BYTES):
            self._count_out(vertex.tag, "hold_overflow", batch.packets)
        else:
            self._note_held(vertex, size_bytes)
            vertex.held += self._pieces(batch, LARGEST_PIECE_BYTES)
            if (segment := vertex.segment_to_claim) is not None:
                self.to_claim.append((vertex.generation, segment))

    def _count_out(self, tag: int, reason: str, packets: int) -> None:
        self.uncounted = True
        if (vertex := self.vertices.get(tag)) is None:
            self.counts[NO_DEPLOYMENT][reason] += packets
        else:
            self._book(vertex, -packets)
            self.counts[vertex.generation.routes.deployment][reason] += packets

    def _book(self, vertex: Vertex, packets: int) -> None:
        """Packets have come into the entry's generation here, or if negative, have left it."""
        vertex.generation.balance += packets
        if vertex.admits:
            vertex.generation.admitted[self._node] += packets

    def _cross(self, tag: int, neighbour: str, packets: int) -> None:
        """Packets have gone to a neighbour, or if negative, have come from it or will not go after all."""
        if vertex := self.vertices.get(tag):
            vertex.generation.net_sent[neighbour] += packets
            if packets > 0:
                vertex.sent_to[neighbour] = vertex.sent_to.get(neighbour, 0) + packets

    def has_sent(self, vertex: Vertex, neighbour: str) -> bool:
        """Whether any of an entry's packets may have left by a link. Counts must be up to date."""
        pieces = self.outboxes[neighbour].pieces() if neighbour in self.outboxes else ()
        queued = sum(piece.packets for piece in pieces if piece.place[0] == vertex.tag)
        return vertex.sent_to.get(neighbour, 0) > queued

    def _exit(self, vertex: Vertex, group: int) -> Exit:
        """Chains a group's live hops, so that the loop can turn to the next as soon as a link dies."""
        exit_, hops = None, vertex.entry.groups.get(group, ())
        first = hops.index(chosen) if (chosen := vertex.next_hop(group)) else 0
        waits_for_a_backup = group in vertex.ordered_groups and chosen in vertex.generation.hops_beyond
        for hop in filter(vertex.is_live, reversed(hops[first : first + 1 if waits_for_a_backup else None])):
            tag = vertex.generation.routes.first_tags[hop.node] + hop.entry
            exit_ = Exit(self.links[hop.node], tag, self._most_bytes[hop.node], backup=exit_)
        return exit_ or Exit(_NO_ROUTE, vertex.tag)

    def _exits(self, vertex: Vertex) -> dict[int, Exit | None]:
        exits: dict[int, Exit | None] = {}
        for group in vertex.entry.groups:
            if group == TO_STANDBY:
                continue
            if vertex.drops(group):
                exits[group] = None
            elif self._is_backed_up(vertex, group) or not vertex.next_hop(group):
                exits[group] = Exit(_NO_ROUTE, vertex.tag)
            else:
                exits[group] = self._exit(vertex, group)
        if vertex.gate and not vertex.gate.is_open:
            return {
                group: exit_ and Exit(GATE_OUTLET, vertex.tag, exit_.most_bytes, backup=exit_)
                for group, exit_ in exits.items()
            }
        return exits

    def _set_entrance(self, vertex: Vertex, ingress: Ingress) -> None:
        """Gives a port to an entry, unless a newer one has it.

        A superseded entry keeps its port until another takes it, so as to count its tenant's drops.
        """
        key = _entrance_key(vertex, ingress)
        holder = self._entrances.get(key, vertex)
        if holder.has_input and (not vertex.has_input or holder.generation.number > vertex.generation.number):
            return
        self._entrances[key] = vertex
        if isinstance(key, str):
            self.loop.set_rule(vertex.tag, Rule(frozenset([RELEASED]), self._exits(vertex)))
            return
        rule = IngressRule(
            vertex.tag,
            share_bounds(ingress.shares),
            self._exits(vertex) if vertex.has_input else {},
            vertex.generation.routes.tenant_mtu_bytes,
            too_big=_OWN + vertex.tag,
            growth_bytes=vertex.generation.routes.growth_bytes,
        )
        self.loop.set_ingress(key, rule)


def _large_bytes(vertex: Vertex, run: Run) -> int:
    """Returns the size above which a frame that leaves this entry may yet outgrow a link.

    It may in a later step. After the last it may too, if it gets its link only once it has waited.
    """
    routes = vertex.generation.routes
    if not routes.segment_hosts:
        return LARGEST_PACKET_BYTES
    is_last = run.segment + 1 == len(routes.segment_hosts) and PASS_PORT not in vertex.entry.groups
    return routes.tenant_mtu_bytes - (0 if is_last else routes.growth_bytes)


def _entrance_key(vertex: Vertex, ingress: Ingress) -> int | str:
    port = _port(vertex, ingress.port)
    return vertex.generation.routes.deployment if port.is_cpu else port.vni


def _port(vertex: Vertex, number: int) -> Port:
    return next(port for port in vertex.generation.routes.ports if port.port == number)
