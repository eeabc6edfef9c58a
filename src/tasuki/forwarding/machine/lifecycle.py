"""Installs, commits, leaves and removes a node's generations."""

from collections import deque
from collections.abc import Callable, Container, Iterable, Mapping
from typing import Any

from tasuki.errors import InputError
from tasuki.forwarding.entries import Ingress, Run
from tasuki.forwarding.machine.checks import check_routes, check_tags_are_free
from tasuki.forwarding.machine.dead_ends import DeadEnds
from tasuki.forwarding.machine.generation import NodeGeneration
from tasuki.forwarding.machine.invitations import Invitations, sharing_tags
from tasuki.forwarding.machine.lease_probes import LeaseProbes
from tasuki.forwarding.machine.outages import Outages
from tasuki.forwarding.machine.registers import NodeRegisters, RegisterCopies
from tasuki.forwarding.machine.renewals import Renewals
from tasuki.forwarding.machine.sessions import Invited, Sessions
from tasuki.forwarding.machine.traffic import NodeTraffic
from tasuki.forwarding.machine.vertex import Digests
from tasuki.forwarding.messages import (
    Bind,
    Commit,
    Invite,
    Unbind,
)
from tasuki.forwarding.node import Binding, NodeRoutes, Phase, SenderRule
from tasuki.forwarding.packets import SegmentRunner

_REMEMBERED_GENERATIONS = 32


class Lifecycle(Sessions):
    """The part of `NodeMachine` that decides which generations the node holds, and which are awake."""

    def __init__(
        self,
        name: str,
        traffic: NodeTraffic,
        copies: RegisterCopies,
        registers: NodeRegisters,
        segments: Callable[[Binding, Mapping[str, Any]], SegmentRunner],
        digests: Callable[[Binding], Iterable[Digests]],
        empty_sockets: Callable[[Container[int]], bool],
        lease_clock: Callable[[], float] | None,
        *,
        has_a_fast_path: bool,
        is_out_of_time: Callable[[], bool],
    ) -> None:
        super().__init__(name, traffic, copies, registers, is_out_of_time)
        self.reports_passing_packets = False
        """Whether a packet that is not dropped can change its counts or progress. It never turns False."""
        self._segments, self._digests, self._empty_sockets = segments, digests, empty_sockets
        self._once_admitted: deque[tuple[int, Mapping[str, int]]] = deque(maxlen=_REMEMBERED_GENERATIONS)
        self._prepared: dict[int, NodeGeneration] = {}
        self._newest_held = 0
        self._dead_ends = DeadEnds(self._traffic, self._closing)
        self._renewals = Renewals(
            traffic, lease_clock, self._closing.examine, has_a_fast_path=has_a_fast_path
        )
        self._lease_probes = LeaseProbes(self._traffic, self._closing.stops_packets)
        self._outages = Outages(self._generations, self._closing, self._rebinding, self._registers)
        self._invitations = Invitations()
        self._has_opened_ports = False

    # Installing and removing

    def prepare(self, checked: Iterable[NodeRoutes]) -> None:
        """Does the long part of the next installs, whose routes have passed `check_routes`.

        It touches nothing that is in use, so any thread may call it while packets move.
        """
        self._prepared = {routes.generation: self._build(routes) for routes in checked}

    def _build(self, routes: NodeRoutes) -> NodeGeneration:
        return NodeGeneration(routes, routes.first_tags.get(self._name, 0))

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
                    self._registers.receive(neighbour, message)

    def _add(self, routes: NodeRoutes, *, is_by_invitation: bool = False) -> NodeGeneration:
        generation = self._prepared.pop(routes.generation, None)
        if generation is None or generation.routes is not routes:
            check_routes(routes, self._name, self._traffic.links.numbers)
            generation = self._build(routes)
        check_tags_are_free(routes, self._name, self._traffic.vertices)
        generation.is_by_invitation = is_by_invitation
        self._registers.add(generation)
        try:
            self._bind_segments(generation)
        except Exception:
            self._registers.remove(generation)
            raise
        self._generations[generation.number] = generation
        self._renewals.add(generation)
        self.reports_passing_packets |= bool(routes.copiers)
        self._newest_held = max(self._newest_held, generation.number)
        self._traffic.vertices.update((vertex.tag, vertex) for vertex in generation.vertices)
        self._traffic.links.add_sender(generation, routes.first_tags.get(self._name, 0))
        self._traffic.loop.kept.assign((vertex.tag for vertex in generation.vertices), routes.deployment)
        self._note_change()
        return generation

    def _bind_segments(self, generation: NodeGeneration) -> None:
        runners = generation.runners
        for vertex in generation.vertices:
            if isinstance(run := vertex.entry.action, Run):
                if run.segment not in runners:
                    binding = generation.routes.bindings[run.segment]
                    runners[run.segment] = self._segments(binding, self._registers.cells_of(vertex))
                    generation.digests[run.segment] = tuple(self._digests(binding))
                vertex.runner = runners[run.segment]

    def _hear_bind(self, neighbour: str, generation: NodeGeneration) -> None:
        """A neighbour that is back from its outage gets its answer, and all that has waited for it."""
        generation.unbound.discard(neighbour)
        if (waiting := generation.loading.pop(neighbour, None)) is not None:
            self._traffic.send(neighbour, Bind(generation.number))
            for message in waiting:
                self._traffic.send(neighbour, message)

    def remove(self, number: int) -> None:
        if number in self._generations:
            self._registers.offload.reclaim(self._generations[number].routes.deployment)
            self._traffic.ports.buffer_unleased(lambda each: each.generation.number == number)
        self._closing.account()
        if (generation := self._generations.pop(number, None)) is None:
            return
        self._invitations.accepted.discard(number)
        self._renewals.remove(generation)
        self._registers.remove(generation)
        for vertex in generation.vertices:
            self._closing.retire(vertex)
            self._traffic.forget(vertex)
        self._closing.forget(generation)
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
        generation.dismantle()
        self._note_change()

    def once_admitted(self) -> dict[int, Mapping[str, int]]:
        return dict(self._once_admitted)

    def forget(self, deployment: str) -> None:
        """Drops all that is left of a deleted deployment, whose id is never used again."""
        self._traffic.books.forget(deployment)
        self._traffic.buffer.forget(deployment)
        self._committed.pop(deployment, None)
        self._closing.deliveries.forget(deployment)

    # Commits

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

    def note_closed(self, generations: frozenset[int]) -> None:
        """Takes the generations that have closed on every node in the leader's reach."""
        self._closing.deliveries.note_closed(generations)

    def _flip(self, commit: Commit, *, lacks_newest: bool) -> None:
        deployment, generations = commit.deployment, commit.generations
        newest, known = max(generations, default=0), self._committed.get(deployment)
        if newest <= (max(known.generations) if known else 0):
            return
        self._committed[deployment] = commit
        with self._traffic.buffer.taking_all():
            self._traffic.ports.buffer_unleased(lambda each: each.generation.routes.deployment == deployment)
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
            self._registers.review(generation)
        for generation in held:
            self._rebinding.lift_refusals(generation)
        self._note_change()

    def _wake(self, generation: NodeGeneration) -> None:
        for neighbour in sorted(generation.unbound - generation.dead):
            self._traffic.send(neighbour, Unbind(generation.number))
            generation.give_up(neighbour)
        if generation.routes.drops_stale_packets:
            self._traffic.drop_stale(generation.routes.deployment)
        self._closing.wake(generation, self._generations)
        self._has_opened_ports |= bool(self._traffic.ports.strays.lots)

    # Outages

    def leave_generations(self, orders: Mapping[int, int]) -> None:
        """Stays out of these generations, and returns to any other. All unloaded ones must be dealt with."""
        self._outages.follow(orders)

    def reset(self) -> None:
        """Ends every session, and forgets all but the counts and, until the next config, the copies.

        The generations that it has left are only unloaded, and their deployments' commits are kept.
        """
        self.probe(frozenset())
        self._registers.keep_all()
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

    def _unload(self, generation: NodeGeneration) -> None:
        self._registers.reclaim(generation)
        generation.is_unloaded = True
        generation.runners.clear()
        generation.digests.clear()
        for vertex in generation.vertices:
            vertex.runner = None
            self._traffic.loop.set_rule(vertex.tag, None)
        self._note_change()

    def _load(self, generation: NodeGeneration) -> None:
        """Its entries get their rules again as their sources are rebound."""
        self._bind_segments(generation)
        generation.is_unloaded = False
        self._note_change()

    # Invitations

    def confirm_invitations(self, revision: int, invited: Mapping[int, frozenset[str]]) -> None:
        """Takes a config's list of invitations, and removes what it has withdrawn."""
        standing = frozenset(number for number, endpoints in invited.items() if self._name in endpoints)
        for number in self._invitations.confirm(revision, standing):
            self.remove(number)

    def invited_senders(self) -> tuple[SenderRule, ...]:
        """Returns the rules that came with the newest invitation, unless a config has come since."""
        newest = max(self._invitations.accepted, default=0)
        return (
            self._generations[newest].routes.senders if self._invitations.is_ahead_of_config(newest) else ()
        )

    def transfer_vnis(self, transfers: Mapping[int, int]) -> None:
        """Gives up what has come on VNIs that have changed hands. `transfers` has each change's number."""
        ports = self._traffic.ports
        if unheard := {vni for vni, number in transfers.items() if number > ports.last_transfer}:
            if self._empty_sockets(unheard):  # Otherwise whoever reads them next must hear of the transfers.
                ports.last_transfer = max(transfers.values())
            ports.give_up(unheard)
            self._note_change()

    def _invite(self, generation: NodeGeneration) -> None:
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
        check_routes(routes, self._name, self._traffic.links.numbers)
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
