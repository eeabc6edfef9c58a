"""Binding and committing generations. docs/design/forwarding.md gives the rules.

The caller feeds a machine events, calls `advance`, and moves what is `waiting` to the neighbours with `take`,
until it is `settled`. What waits for a neighbour with no session belongs to the next session: dial the
neighbour, and call `end_session` if that fails.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any, cast

from tasuki.errors import InputError
from tasuki.fabric import TAG_BYTES, Cabling, Fabric
from tasuki.forwarding.cpu_port import Origin, PacketsIn
from tasuki.forwarding.entries import Ingress, Register, Run
from tasuki.forwarding.fast_path import FastPath
from tasuki.forwarding.loop import PacketLoop
from tasuki.forwarding.machine.checks import check_routes
from tasuki.forwarding.machine.closing import Closing
from tasuki.forwarding.machine.custody import NO_LOG, Copies, Custody, Log, NewCells
from tasuki.forwarding.machine.dead_ends import DeadEnds
from tasuki.forwarding.machine.doubts import Doubts
from tasuki.forwarding.machine.generation import Digests, Generation
from tasuki.forwarding.machine.inspection import Inspection
from tasuki.forwarding.machine.invitations import Invitations, sharing_tags
from tasuki.forwarding.machine.outages import Outages
from tasuki.forwarding.machine.outbox import Batch
from tasuki.forwarding.machine.outboxes import Outboxes, PlainOutboxes
from tasuki.forwarding.machine.probes import Probes
from tasuki.forwarding.machine.rebinding import Rebinding
from tasuki.forwarding.machine.traffic import Delivery, Grown, MayGrow, Outgrown, Rewritten, TooBig, Traffic
from tasuki.forwarding.messages import (
    BarrierReply,
    Bind,
    Commit,
    Confirm,
    DeadEnd,
    Doubt,
    EdgeMessage,
    InBand,
    Invite,
    LastDelivery,
    Leave,
    Message,
    Ping,
    Pong,
    Rebind,
    Recall,
    Refuse,
    StreamMessage,
    Suspend,
    Suspended,
    Unbind,
)
from tasuki.forwarding.node import RETRY_S, Binding, NodeRoutes, Phase, SenderRule
from tasuki.forwarding.packets import LARGEST_PACKET_BYTES, Loop, Records, Runner
from tasuki.forwarding.sampling import SegmentRun
from tasuki.forwarding.snapshots import Snapshot

_REMEMBERED_GENERATIONS = 32


@dataclass(frozen=True, slots=True)
class HangUp:
    """The machine has ended this session, and the link must be closed."""

    neighbour: str


@dataclass(frozen=True, slots=True)
class Changed:
    """Some generation's progress has changed in more than its counts."""


@dataclass(frozen=True, slots=True)
class Invited:
    """An endpoint has taken a generation from a switch, so its ports and their senders may have changed."""

    generation: int


Notice = Delivery | TooBig | MayGrow | Rewritten | Grown | Outgrown | PacketsIn | HangUp | Changed | Invited


class NodeMachine(Inspection):
    def __init__(
        self,
        name: str,
        fabric: Fabric,
        *,
        segments: Callable[[Binding, Mapping[str, Any]], Runner],
        new_cells: NewCells,
        new_buckets: NewCells | None = None,
        new_loop: Callable[[int], Loop] = PacketLoop,
        spare_bytes: Callable[[str], float] = lambda _: math.inf,
        digests: Callable[[Binding], Iterable[Digests]] = lambda _: (),
        fast_path: FastPath | None = None,
        outboxes: Outboxes | None = None,
        empty_sockets: Callable[[], bool] = lambda: True,
        log: Log = NO_LOG,
    ) -> None:
        """`segments` is given a binding's cells by array name. `new_buckets` makes the cells of meters.

        `spare_bytes` says how much excess a neighbour's link could take now. `empty_sockets` gives the loop
        all the datagrams that hosts have sent so far, and says whether it could. Whoever gives it `outboxes`
        sends what is in them, and calls `note_sent` instead of `take`.
        """
        loop = new_loop(fabric.metadata_budget_bytes)
        traffic = Traffic(name, loop, outboxes or PlainOutboxes(loop), spare_bytes)
        copies = Copies(new_cells, new_buckets or new_cells, traffic.marks, log)
        super().__init__(name, traffic, copies, Custody(traffic, copies, fast_path))
        self.reports_passing_packets = False
        """Whether a packet that is not dropped can change its counts or progress. It never turns False."""
        self._segments, self._digests, self._empty_sockets = segments, digests, empty_sockets
        self._budget_bytes = fabric.metadata_budget_bytes
        self._add_links(fabric.cabling(name))
        self._once_admitted: deque[tuple[int, Mapping[str, int]]] = deque(maxlen=_REMEMBERED_GENERATIONS)
        self._newest_held = 0
        self._committed: dict[str, Commit] = {}
        # By neighbour, the generations that it has bound before this node, with their messages since.
        self._offered: defaultdict[str, dict[int, list[StreamMessage]]] = defaultdict(dict)
        self._closing = Closing(self._traffic, self._custody)
        self._dead_ends = DeadEnds(self._traffic, self._closing)
        self._doubts = Doubts(self._traffic)
        self._rebinding = Rebinding(self._traffic, self._closing, self._committed)
        self._outages = Outages(self._generations, self._closing, self._rebinding, self._custody)
        self._invitations = Invitations()
        self._probes = Probes(self._traffic)
        self._notices: list[HangUp | Invited] = []
        self._awaited: frozenset[str] | None = None
        self._needs_retry = self._has_opened_ports = False

    def recable(self, cabling: Cabling) -> None:
        """Takes on new links, and a new budget and MTU. Generations that it holds keep the MTU they had."""
        self._add_links(cabling)

    def _add_links(self, cabling: Cabling) -> None:
        self._traffic.links.endpoints = cabling.endpoints
        self.reports_passing_packets |= any(each in cabling.endpoints for each in (self._name, *cabling.mbps))
        for neighbour, mbps in cabling.mbps.items():
            most_bytes = cabling.mtu_bytes - TAG_BYTES if mbps else LARGEST_PACKET_BYTES
            self._traffic.links.add(neighbour, most_bytes, mbps)
        if cabling.metadata_budget_bytes != self._budget_bytes:
            self._budget_bytes = cabling.metadata_budget_bytes
            self._traffic.loop.set_budget(self._budget_bytes)

    # From the controller

    def install(self, routes: NodeRoutes) -> None:
        if (held := self._generations.get(routes.generation)) and held.is_unloaded:
            self._load(held)
            return
        accepted = (self._generations[number] for number in self._invitations.accepted)
        if routes.generation in self._generations or sharing_tags(self._name, routes, accepted):
            return  # In the second case the config is older than an invitation, and these routes are void.
        generation = self._add(routes)
        self._invite(generation)
        for neighbour in generation.live_neighbours():
            # Of two loading neighbours, neither knows which is back first, so both try.
            if neighbour not in generation.loading or self._name in routes.loading:
                self._traffic.send(neighbour, Bind(generation.number))
        for neighbour in generation.live_neighbours():
            if (early := self._offered[neighbour].pop(generation.number, None)) is not None:
                self._hear_bind(neighbour, generation)
                for message in early:
                    self._custody.receive(neighbour, message)

    def remove(self, number: int) -> None:
        if number in self._generations:
            self._custody.offload.reclaim(self._generations[number].routes.deployment)
        self._closing.account()
        if (generation := self._generations.pop(number, None)) is None:
            return
        self._invitations.accepted.discard(number)
        self._custody.remove(generation)
        for vertex in generation.vertices:
            self._closing.retire(vertex)
            self._traffic.forget(vertex)
        self._traffic.links.outboxes.remove_sender(number)
        self._traffic.loop.kept.release(vertex.tag for vertex in generation.vertices)
        for neighbour in generation.listeners():
            if not generation.awake:
                self._traffic.send(neighbour, Unbind(number))
            elif generation.has_promised(neighbour):
                self._rebinding.void_promises[neighbour].add(number)
            elif generation.has_open_edge(neighbour):
                self._hang_up(neighbour)
        if generation.admitted and self._name not in self._traffic.links.endpoints:
            self._once_admitted.append((number, dict(generation.admitted)))
        generation.runners.clear()
        generation.digests.clear()
        # Vertices and gates point back at their owners, and would keep the banks until a collection.
        for vertex in generation.vertices:
            vertex.gate = None
        generation.vertices.clear()
        self._note_change()

    def commit(
        self, deployment: str, generations: tuple[int, ...], invited: frozenset[str] = frozenset()
    ) -> None:
        """An endpoint that is `invited` flips only as far as it has routes, so that its ports stay open."""
        self._closing.deliveries.note_commit(deployment, generations)
        newest = max(generations, default=0)
        if self._name not in invited or newest in self._generations:
            self._flip(Commit(deployment, generations, invited), lacks_newest=False)
            return
        newest_held = max(self._generations.keys() & generations, default=0)
        held = tuple(each for each in generations if each <= newest_held)
        self._flip(Commit(deployment, held), lacks_newest=True)
        for vertex in self._generations[newest_held].vertices if newest_held else ():
            if isinstance(vertex.entry.action, Ingress) and vertex.is_open:
                self._closing.flush(vertex, newest)

    def leave_generations(self, orders: Mapping[int, int]) -> None:
        """Stays out of these generations, and returns to any other. All unloaded ones must be dealt with."""
        self._outages.follow(orders)

    def note_closed(self, generations: frozenset[int]) -> None:
        """Takes the generations that have closed on every node in the leader's reach."""
        self._closing.deliveries.note_closed(generations)

    def _flip(self, commit: Commit, *, lacks_newest: bool) -> None:
        deployment, generations = commit.deployment, commit.generations
        newest, known = max(generations, default=0), self._committed.get(deployment)
        if newest <= (max(known.generations) if known else 0):
            return
        self._committed[deployment] = commit
        self._closing.account()
        held = sorted(self._generations_of(deployment), key=lambda generation: generation.number)
        for neighbour in sorted(
            {n for generation in held for n in generation.listeners() if n not in generation.loading}
        ):
            self._traffic.send(neighbour, commit)
        for generation in held:
            if generation.awake and not generation.superseded:
                for neighbour in generation.recovering:
                    self._dead_ends.give_up(generation, neighbour)
                self._rebinding.supersede(generation)
                for vertex in generation.vertices:
                    if isinstance(vertex.entry.action, Ingress):
                        self._traffic.open(vertex)
                self._closing.examine(generation.vertices)
            elif not generation.awake and generation.number in generations:
                if generation.number < newest:
                    self._rebinding.supersede(generation)
                self._wake(generation)
                if lacks_newest:
                    self._dead_ends.learn_of_missed_routes(generation)
            self._custody.review(generation)
        for generation in held:
            self._rebinding.lift_refusals(generation)
        self._note_change()

    def confirm_invitations(self, revision: int, invited: Mapping[int, frozenset[str]]) -> None:
        """Takes a config's list of invitations, and removes what it has withdrawn."""
        standing = frozenset(number for number, endpoints in invited.items() if self._name in endpoints)
        for number in self._invitations.confirm(revision, standing):
            self.remove(number)

    def lose_controller(self) -> None:
        """Stops trusting the leader's word that a port has no path, since word of a new path may not come."""
        self._traffic.ports.await_new_routes()

    def sweep(self, deployment: str, number: int) -> None:
        """Drops, as `no_path`, a deployment's buffered packets that are stale."""
        self._traffic.sweep(deployment, number)

    def transfer_vnis(self, transfers: Mapping[int, int]) -> None:
        """Gives up what has come on VNIs that have changed hands. `transfers` has each change's number."""
        ports = self._traffic.ports
        if unheard := {vni for vni, number in transfers.items() if number > ports.last_transfer}:
            if self._empty_sockets():  # Otherwise whoever reads them next must hear of the transfers.
                ports.last_transfer = max(transfers.values())
            ports.give_up(unheard)
            self._note_change()

    def await_ports(self, ports: Mapping[int, str] | None) -> None:
        """Has an endpoint keep strays. `ports` has its VNIs' deployments, or is None until a config comes."""
        if self._name in self._traffic.links.endpoints:
            self._traffic.ports.announce(ports)
            for vni in self._uncommitted_vnis().difference(ports or ()):
                if packets := self._traffic.ports.strays.start_afresh(vni):
                    self._traffic.ports.count_strays(None, packets)
            self._traffic.loop.keep_strays(self._traffic.ports.strays.wanted_bytes)

    def _uncommitted_vnis(self) -> set[int]:
        dormant = (each for each in self._generations.values() if not each.awake)
        return {vertex.vni for each in dormant for vertex in each.vertices if vertex.vni is not None}

    def bar_strays(self, has_other_senders: Callable[[int], bool]) -> None:
        """Keeps out the strays of each VNI whose senders were not checked as they are from now on."""
        self._traffic.sort_output()
        for vni in filter(has_other_senders, self._traffic.ports.strays.lots):
            self._traffic.ports.strays.bar(vni)

    def probe(self, neighbours: frozenset[str]) -> None:
        """Probes these neighbours from now on, and no others."""
        if neighbours != self._probes.neighbours:
            self._probes.follow(neighbours)
            self._note_change()

    def keep_registers(self, register_ids: frozenset[str]) -> None:
        """Keeps these registers' cells even if no generation names them, and drops other unnamed cells."""
        self._custody.keep(register_ids)

    def restore_cells(self, register: Register, generation: int, part: Snapshot) -> None:
        self._copies.restore(register, generation, part)

    def forget(self, deployment: str) -> None:
        """Drops all that is left of a deleted deployment, whose id is never used again."""
        self._traffic.books.forget(deployment)
        self._traffic.buffer.forget(deployment)
        self._committed.pop(deployment, None)
        self._closing.deliveries.forget(deployment)

    def reset(self) -> None:
        """Ends every session, and forgets all but the counts and, until the next config, the copies.

        The generations that it has left are only unloaded, and their deployments' commits are kept.
        """
        self.probe(frozenset())
        self._custody.keep_all()
        for generation in list(self._generations.values()):
            if generation.is_empty and generation.phase is not Phase.CLOSED:
                self._unload(generation)
            else:
                self.remove(generation.number)
        for neighbour in self._traffic.links.numbers:
            self._hang_up(neighbour)
        riding = {generation.routes.deployment for generation in self._generations.values()}
        for deployment in self._committed.keys() - riding:
            del self._committed[deployment]
            self._closing.deliveries.forget(deployment)

    # From neighbours and hosts

    def receive_packets(self, neighbour: str, records: Records) -> None:
        self._traffic.loop.process(self._traffic.links.numbers[neighbour], records)
        self.note_traffic(ran=True)

    def enter(self, datagrams: Records) -> None:
        self._enter_strays()
        self._traffic.loop.enter(datagrams)
        self.note_traffic(ran=False)

    def origin_of_cpu_port(self, deployment: str) -> Origin | None:
        """Says which routes a controller's packets would enter."""
        return self._traffic.ports.origin_of_cpu_port(deployment)

    def enter_by_cpu_port(self, deployment: str, frames: list[bytes]) -> bool:
        """Takes packets from a tenant's controller. Returns False if its CPU port is not here at present."""
        return self._traffic.ports.enter_by_cpu_port(deployment, frames)

    def sample(self, deployment: str, *, goes_on: bool) -> list[SegmentRun]:
        """Returns what a deployment's segments have been seen to do here, and starts afresh or stops."""
        self._traffic.sort_output()
        return self._traffic.samples.take(deployment, goes_on=goes_on)

    def note_traffic(self, *, ran: bool, dropped: bool = False) -> None:
        """Packets have passed through the loop. `ran` says that they may have written to registers."""
        self._traffic.books.uncounted = True
        self._traffic.books.unstamped |= ran
        self._traffic.books.has_dropped |= dropped

    def receive(self, neighbour: str, message: Message) -> None:
        """A message that fits no open edge is ignored: its generation may just have been removed."""
        if isinstance(message, Commit):
            self.commit(message.deployment, message.generations, message.invited)
        elif isinstance(message, LastDelivery):
            self._closing.deliveries.hear(message, neighbour)
        elif isinstance(message, Ping):
            self._traffic.send(neighbour, Pong())
        elif isinstance(message, Pong):
            self._closing.changed |= self._probes.hear_answer(neighbour)
        elif not isinstance(message, StreamMessage):
            self._receive_for_generation(neighbour, message)
        elif message.generation in self._offered[neighbour]:
            self._offered[neighbour][message.generation].append(message)
        else:
            self._custody.receive(neighbour, message)

    def _receive_for_generation(self, neighbour: str, message: EdgeMessage) -> None:
        if isinstance(message, Rebind) and message.generation in self._rebinding.void_promises[neighbour]:
            self._hang_up(neighbour)
            return
        if isinstance(message, Suspend):
            self._traffic.send(neighbour, Suspended(message.generation))
        if isinstance(message, Invite) and self._may_accept(neighbour, message):
            self._accept(message.routes)
        generation = self._generations.get(message.generation)
        if generation is None:
            self._receive_about_unknown(neighbour, message)
        elif isinstance(message, Refuse):
            self._rebinding.hear_refusal(generation, neighbour, message)
            self._awaited = None
        elif isinstance(message, Doubt):
            if message.entry is None:
                generation.is_doubted = True
            elif 0 <= message.entry < len(generation.vertices):
                self._doubts.doubt(generation.vertices[message.entry])
            self._awaited = None
        elif isinstance(message, Suspend | Suspended):
            self._rebinding.hear_of_suspension(neighbour, generation, message)
        elif neighbour in generation.dead:
            self._receive_from_lost(neighbour, generation, message)
        else:
            self._receive_from_live(neighbour, generation, message)

    def _receive_from_live(self, neighbour: str, generation: Generation, message: EdgeMessage) -> None:
        if isinstance(message, DeadEnd):
            self._dead_ends.hear(neighbour, generation, message)
        elif isinstance(message, InBand):
            self._closing.receive(neighbour, generation, message)
        elif isinstance(message, Leave):
            self._rebinding.hear_leave(generation, neighbour, message)
        elif isinstance(message, BarrierReply):
            self._closing.barriers.hear_reply(message)
        elif isinstance(message, Bind | Unbind | Confirm) and neighbour in generation.neighbours:
            self._receive_about(neighbour, generation, message)

    def doubt(self, neighbour: str) -> None:
        """A neighbour has not answered a probe."""
        self._closing.account()
        for generation in self._generations.values():
            if generation.routes.ordered_groups and neighbour in generation.outbound:
                self._doubts.note_silence(generation, neighbour)
        self._awaited = None

    def suspect(self, neighbour: str, *, is_suspect: bool) -> None:
        """A neighbour has been silent for a good part of the fence time, or has been heard again."""
        suspects = self._traffic.links.suspects
        if is_suspect != (neighbour in suspects):
            suspects ^= {neighbour}
            for generation in self._generations.values():
                self._closing.examine(generation.vertices if neighbour in generation.neighbours else ())

    def end_session(self, neighbour: str) -> None:
        """The session has died, or could not be opened."""
        self.suspect(neighbour, is_suspect=False)
        self._traffic.sort_output()
        self._traffic.loop.forget_markers(self._traffic.links.numbers[neighbour])
        self._offered.pop(neighbour, None)
        self._rebinding.void_promises.pop(neighbour, None)
        for generation in self._generations.values():
            self._rebinding.lose(generation, neighbour)
            self._needs_retry |= neighbour in generation.recovering
        self._closing.changed |= self._probes.end_session(neighbour)
        self._needs_retry |= neighbour in self._probes.neighbours
        self._awaited = None
        self._traffic.groups.take_backups(neighbour, self._traffic.vertices)
        self._closing.examine(self._closing.behind_packets)
        self._custody.end_session(neighbour)

    def retry(self, elapsed_s: float = RETRY_S) -> None:
        """Asks lost neighbours to come back. To be called a few times a second while `needs_retry`."""
        for generation in self._generations.values():
            self._rebinding.recall(generation)
        self._custody.retry()
        self._probes.ping()
        self._traffic.buffer.age(elapsed_s)
        if self._traffic.ports.strays.are_ageing:
            self._traffic.ports.age_strays()
        self._awaited, self._needs_retry = None, False

    def tick(self) -> None:
        """To be called every few tens of milliseconds while `needs_tick`. Safety never depends on it."""
        self._custody.tick()
        self._traffic.books.unstamped = False
        self._closing.tick()
        self._dead_ends.tick()
        if self._doubts.tick():
            self._awaited = None

    def export(self) -> None:
        """To be called while `has_unexported_packets`, as often as is worth the time. Else a tick does it."""
        if self._custody.gates.needs_export:
            self._closing.account()

    def reclaim(self, holder: int) -> None:
        """The fast path can serve a holder no longer."""
        if vertex := self._traffic.vertices.get(holder):
            self._custody.offload.reclaim(vertex.generation.routes.deployment)

    def withhold_digests(self) -> None:
        """Withholds the digests of packets that wait at a gate. Call it before reading any digest."""
        if any(vertex.gate and vertex.digests for vertex in self._traffic.vertices.values()):
            self._closing.account()

    def deliver_all(self) -> bool:
        """Delivers all that an endpoint holds, after its last packet.

        Call it until it says that nothing is held.
        """
        self._closing.account()
        return self._closing.deliveries.give_up_order()

    def next_turn(self) -> None:
        """Goes on with long work. To be called while `needs_turn`, with a look at the links between."""
        self._closing.next_turn()

    # Outputs

    def advance(self) -> list[Notice]:
        traffic, closing = self._traffic, self._closing
        traffic.sort_output()
        for vertex in traffic.holds.deferring:
            if vertex not in closing.to_examine:
                closing.releasing[vertex] = None
        if closing.settled:
            self._custody.offload.offload_holders()
        if self.settled:
            return []
        # The ports of an invitation are guarded only once its notice has been acted on.
        if not self._notices:
            self._enter_strays()
        while not closing.settled:
            closing.settle()
            self._outages.move_on()
            self._awaited = None
        notices: list[Notice] = [*self._notices, *traffic.for_hosts, *[Changed()] * closing.changed]
        self._notices, closing.changed = [], False
        traffic.for_hosts.clear()
        return notices

    @property
    def waiting(self) -> list[str]:
        """The neighbours for which something waits."""
        links = self._traffic.links
        return [links.neighbours[link] for link in links.outboxes.waiting]

    def waiting_bytes(self, neighbour: str) -> dict[str, int]:
        """Returns how much waits for a neighbour, for each deployment that has anything."""
        return self._traffic.links.outboxes.sizes_bytes(self._traffic.links.numbers[neighbour])

    def take(
        self, neighbour: str, packet_credit_bytes: float, link_credit_bytes: float = math.inf
    ) -> list[Batch | Message]:
        """What to send now. With no credit, only messages that are ahead of their deployment's packets."""
        outboxes, link = (
            cast(PlainOutboxes, self._traffic.links.outboxes),
            self._traffic.links.numbers[neighbour],
        )
        if items := outboxes.take(link, packet_credit_bytes, link_credit_bytes):
            self.note_sent()
        return items

    def note_sent(self) -> None:
        """Packets have left an outbox, so an entry may have sent its last."""
        self._closing.examine(self._closing.behind_packets)

    def shed(self, neighbour: str, keep_bytes: float) -> None:
        """Drops the newest packets of a link's longest queues, as `link_overload`."""
        self._traffic.shed(neighbour, keep_bytes)
        self.note_sent()

    def count_excess(self, neighbour: str, origins: bytes) -> None:
        """Packets beyond their demand have been taken out of a link's outlet, and dropped."""
        self._traffic.books.count_unsent(neighbour, Batch(b"", origins), "over_demand")

    @property
    def settled(self) -> bool:
        has_news = self._closing.changed or self._traffic.for_hosts or self._notices
        return self._closing.settled and not (has_news or self._has_opened_ports)

    @property
    def has_unexported_packets(self) -> bool:
        return any(gate.unstamped for gate in self._traffic.busy_gates)

    @property
    def needs_turn(self) -> bool:
        return bool(self._closing.releasing)

    @property
    def needs_retry(self) -> bool:
        has_ageing_packets = self._traffic.ports.strays.are_ageing or self._traffic.buffer.has_packets
        return self._needs_retry or has_ageing_packets or self._custody.needs_retry

    @property
    def needs_tick(self) -> bool:
        return bool(
            self._closing.waits.needs_tick
            or self._closing.deliveries.needs_tick
            or self._closing.barriers.needs_tick
            or self._closing.leaves.emptying
            or self._custody.gates.needs_tick
            or self._dead_ends.needs_tick
            or self._doubts.needs_tick
            or any(self._closing.firm_refusal_ticks.values())
            or (self._traffic.books.unstamped and self.holds_registers)
        )

    @property
    def awaited(self) -> frozenset[str]:
        """The neighbours to probe even while idle."""
        if self._awaited is None:
            self._awaited = self._probes.neighbours.union(
                self._closing.deliveries.awaited(),
                self._closing.barriers.awaited(),
                self._doubts.awaited(),
                *[g.awaited() for g in self._generations.values()],
            )
        return self._awaited

    def probed(self) -> dict[str, bool]:
        return dict(self._probes.outcomes)

    def once_admitted(self) -> dict[int, Mapping[str, int]]:
        return dict(self._once_admitted)

    def invited_senders(self) -> tuple[SenderRule, ...]:
        """Returns the rules that came with the newest invitation, unless a config has come since."""
        newest = max(self._invitations.accepted, default=0)
        return (
            self._generations[newest].routes.senders if self._invitations.is_ahead_of_config(newest) else ()
        )

    # Generations

    def _add(self, routes: NodeRoutes, *, is_by_invitation: bool = False) -> Generation:
        check_routes(routes, self._name, self._traffic.links.numbers, self._traffic.vertices)
        generation = Generation(routes, routes.first_tags.get(self._name, 0))
        generation.is_by_invitation = is_by_invitation
        self._custody.add(generation)
        try:
            self._bind_segments(generation)
        except Exception:
            self._custody.remove(generation)
            raise
        self._generations[generation.number] = generation
        self.reports_passing_packets |= bool(routes.copiers)
        self._newest_held = max(self._newest_held, generation.number)
        self._traffic.vertices.update((vertex.tag, vertex) for vertex in generation.vertices)
        self._traffic.links.add_sender(generation, routes.first_tags.get(self._name, 0))
        self._traffic.loop.kept.assign((vertex.tag for vertex in generation.vertices), routes.deployment)
        self._note_change()
        return generation

    def _bind_segments(self, generation: Generation) -> None:
        runners = generation.runners
        for vertex in generation.vertices:
            if isinstance(run := vertex.entry.action, Run):
                if run.segment not in runners:
                    binding = generation.routes.bindings[run.segment]
                    runners[run.segment] = self._segments(binding, self._custody.cells_of(vertex))
                    generation.digests[run.segment] = tuple(self._digests(binding))
                vertex.runner = runners[run.segment]

    def _unload(self, generation: Generation) -> None:
        self._custody.reclaim(generation)
        generation.is_unloaded = True
        generation.runners.clear()
        generation.digests.clear()
        for vertex in generation.vertices:
            vertex.runner = None
            self._traffic.loop.set_rule(vertex.tag, None)
        self._note_change()

    def _load(self, generation: Generation) -> None:
        """Its entries get their rules again as their sources are rebound."""
        self._bind_segments(generation)
        generation.is_unloaded = False
        self._note_change()

    def _wake(self, generation: Generation) -> None:
        for neighbour in sorted(generation.unbound - generation.dead):
            self._traffic.send(neighbour, Unbind(generation.number))
            generation.give_up(neighbour)
        if generation.routes.drops_stale_packets:
            self._traffic.drop_stale(generation.routes.deployment)
        self._closing.wake(generation, self._generations)
        self._has_opened_ports |= bool(self._traffic.ports.strays.lots)

    def _enter_strays(self) -> None:
        """A port that has just opened must number what it has kept before anything that comes later."""
        if self._has_opened_ports:
            self._has_opened_ports = False
            self._traffic.ports.enter_strays()

    # Invitations

    def _invite(self, generation: Generation) -> None:
        """Offers silent endpoints their shares.

        An endpoint that may only be out of the leader's reach is awaited.
        """
        for endpoint in generation.routes.invitations:
            earlier = [each for each in self._generations.values() if endpoint in each.neighbours][:-1]
            generation.start_down(endpoint)
            if earlier and endpoint in earlier[-1].dead:
                generation.unbound.discard(endpoint)
        self._rebinding.recall(generation)

    def _may_accept(self, neighbour: str, invite: Invite) -> bool:
        routes, number = invite.routes, invite.generation
        if number in self._generations or not self._invitations.stands(number):
            return False
        if routes.generation != number or routes.bindings or self._name not in self._traffic.links.endpoints:
            raise InputError(f"{neighbour} sent an invitation that is for no endpoint of that generation.")
        check_routes(routes, self._name, self._traffic.links.numbers, used_tags=())
        known = self._committed.get(routes.deployment)
        rivals = sharing_tags(self._name, routes, self._generations.values())
        return number >= max([*rivals, *(known.generations if known else ())], default=0)

    def _accept(self, routes: NodeRoutes) -> None:
        self.transfer_vnis(routes.transfers)
        for dropped in sharing_tags(self._name, routes, self._generations.values()):
            self.remove(dropped)
        generation = self._add(routes, is_by_invitation=True)
        self._invitations.accepted.add(generation.number)
        self._notices.append(Invited(generation.number))
        for port in routes.ports:
            if packets := self._traffic.ports.strays.unclaimed.pop(port.vni, 0):
                self._traffic.ports.count_strays(routes.deployment, packets)
        for neighbour in generation.neighbours:
            generation.start_down(neighbour)
        generation.unbound.clear()
        if (known := self._committed.get(routes.deployment)) and generation.number in known.generations:
            self._wake(generation)

    # Messages

    def _receive_about_unknown(self, neighbour: str, message: Message) -> None:
        if isinstance(message, Bind):
            self._offered[neighbour][message.generation] = []
        elif isinstance(message, Unbind):
            self._offered[neighbour].pop(message.generation, None)
            self._rebinding.void_promises[neighbour].discard(message.generation)
        elif isinstance(message, Recall | Invite | Rebind):
            self._traffic.send(neighbour, Unbind(message.generation, self._newest_held < message.generation))

    def _receive_from_lost(self, neighbour: str, generation: Generation, message: Message) -> None:
        if isinstance(message, Recall | Invite | Rebind):
            self._rebinding.receive(neighbour, generation, message)
        elif isinstance(message, Bind):
            # This node has only now installed the generation, so it is not the process that was lost.
            self._traffic.send(neighbour, Unbind(generation.number))
        if isinstance(message, Bind | Unbind) and neighbour in generation.recovering:
            self._rebinding.give_up(generation, neighbour)
            if not (isinstance(message, Unbind) and message.has_restarted):
                self._dead_ends.give_up(generation, neighbour)
        self._awaited = None

    def _receive_about(
        self, neighbour: str, generation: Generation, message: Bind | Unbind | Confirm
    ) -> None:
        phase = generation.phase
        if isinstance(message, Bind):
            self._hear_bind(neighbour, generation)
        elif isinstance(message, Unbind):
            self._rebinding.give_up(generation, neighbour)
        elif not generation.outbound[neighbour]:
            generation.unconfirmed.discard(neighbour)
        self._awaited = None
        if generation.phase != phase:
            self._note_change()

    def _hear_bind(self, neighbour: str, generation: Generation) -> None:
        """A neighbour that is back from its outage gets its answer, and all that has waited for it."""
        generation.unbound.discard(neighbour)
        if (waiting := generation.loading.pop(neighbour, None)) is not None:
            self._traffic.send(neighbour, Bind(generation.number))
            for message in waiting:
                self._traffic.send(neighbour, message)

    def _hang_up(self, neighbour: str) -> None:
        self.end_session(neighbour)
        self._notices.append(HangUp(neighbour))

    def _note_change(self) -> None:
        self._awaited = None
        self._closing.changed = True
