"""Works out a deployment's next generation: its routes, its tags, and what it has to do without."""

from collections.abc import Sequence, Set
from dataclasses import replace
from functools import partial

from tasuki.fabric import Reason, Refusal
from tasuki.place import (
    GENERATIONS,
    TOLERANCE_MBPS,
    Network,
    Occupancy,
    Routing,
    is_overloaded,
    most_route_entries,
    pairs_without_an_endpoint,
)
from tasuki.rollout.counts.losses import is_hit
from tasuki.rollout.model.deployment_records import Deployment, Release, Step
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.room import charge_for, charges_of, lasting_entries
from tasuki.rollout.model.state import State, link_ends
from tasuki.rollout.model.sums import still_fits, total_of
from tasuki.rollout.registers import handovers, keeping, standbys
from tasuki.rollout.routing import buffering, drain_plan, early_routes, rest, schedule, usable_copies
from tasuki.rollout.routing.flips import counted_on, is_a_repair, release_to_run
from tasuki.rollout.routing.harms import (
    NO_ROUTES,
    are_hand_overs_moot,
    harm,
    new_pairs_at_lost_racks,
    pairs_at,
    severed_racks,
    unrouted_hand_overs,
    worsened_links,
)
from tasuki.rollout.routing.sweeps import unswept_nodes
from tasuki.rollout.routing.tags import allocate_tags
from tasuki.rollout.view.flaws import has_a_weak_standby, is_flawed
from tasuki.rollout.view.giving_up import is_given_up, is_gone
from tasuki.rollout.view.jobs import ForJob, ForSlice, Procedure
from tasuki.rollout.view.route_jobs import RouteBatch, RouteJob, Routings
from tasuki.rollout.view.route_orders import CouldGain
from tasuki.rollout.view.situation import Situation

MOST_BYTECODE_PPS = 10_000
_PAIRS_IN_A_PIECE = 1024


def _flows_at_stake(situation: Situation, deployment: Deployment, flip: Generation) -> Routing:
    """Return a flip's routes, without the stranded flows of severed racks that are not worth waiting for.

    The flip waits only if it moves a working port to a rack that may return.
    """
    serving, coming = situation.state.release(deployment.serving), situation.state.release(flip.release)
    if coming is None:
        return flip.routing
    known = {port.port for port in serving.chain.service.ports} if serving else set()
    awaited = {port.endpoint for port in coming.chain.service.ports if port.port in known}
    awaited = {rack for rack in awaited if not is_given_up(situation, rack)}
    routing = coming.excusing(flip.routing, severed_racks(situation, coming) - awaited)
    if are_hand_overs_moot(situation, situation.state.current(deployment.id)):
        moot = unrouted_hand_overs(routing)
        routing = replace(routing, warnings=tuple(each for each in routing.warnings if each not in moot))
    excused = new_pairs_at_lost_racks(situation, serving, coming)
    if serving and routing.stranded:  # No routes of the serving release would have a path for these either.
        excused |= pairs_at(serving, situation.silent_endpoints())
    return replace(routing, stranded=tuple(each for each in routing.stranded if each.subjects not in excused))


class Router:
    """Proposes generations. Workers make the routes: side by side at first, and again if they do not fit."""

    def __init__(
        self, lenders: frozenset[int], step: Step, *, may_wait: bool, without: frozenset[str] = frozenset()
    ) -> None:
        self._without = without
        self._lenders = lenders
        self._step = step
        self._may_wait = may_wait
        self._batch = RouteBatch({}, ())
        self._answers: Routings = {}
        self._avoided: dict[str, frozenset[str]] = {}  # What was away when the routes were ordered.

    @staticmethod
    def prepared(
        situation: Situation,
        deployments: Sequence[Deployment],
        lenders: frozenset[int] = frozenset(),
        *,
        step: Step = (),
        may_wait: bool = False,
    ) -> Procedure["Router"]:
        """Have these deployments routed side by side. They may borrow the room of the `lenders`.

        What one of them has borrowed stays lent meanwhile, or each would seem to be in the others' way. They
        take the routes of a `step` of the schedule, if one is given. Deployments that are to stay on the
        schedule's routes `may_wait` for passing detours to leave them.
        """
        router = Router(lenders | _still_lent(situation, deployments), step, may_wait=may_wait)
        wanted = yield from router._jobs(situation, deployments)
        jobs = [job for _, job in wanted if not situation.memory.orders.serving(job, _judge(situation))]
        if jobs:
            router._batch = RouteBatch(charges_of(situation.state, router._lenders), tuple(jobs))
            router._answers = yield ForJob(router._batch)
        return router

    @staticmethod
    def order(situation: Situation, deployments: Sequence[Deployment]) -> Procedure[bool]:
        """Order what `prepared` would wait for. Say whether these deployments should await that."""
        router = Router(_still_lent(situation, deployments), (), may_wait=False)
        jobs = yield from router._jobs(situation, deployments)
        charges = charges_of(situation.state, router._lenders)
        return situation.memory.orders.order_lacking(
            jobs, charges, _judge(situation), situation.lost_with_their_switches
        )

    def _jobs(
        self, situation: Situation, deployments: Sequence[Deployment]
    ) -> Procedure[list[tuple[Release, RouteJob]]]:
        jobs = []
        for deployment in deployments:
            yield ForSlice()
            with situation.containing_faults(deployment.id, only_reads=True):
                if release := situation.state.release(release_to_run(situation, deployment)):
                    job = route_job(situation, deployment, release)
                    if leaving := self._leaving(situation, deployment, release):
                        job = _keeping_off(job, release, leaving)
                    jobs.append((release, self._scheduled(situation, release, job) or job))
        return jobs

    def propose(
        self, situation: Situation, deployment: Deployment
    ) -> Procedure[tuple[Generation | Refusal, tuple[Reason, ...]]]:
        """Work out a generation for the present outage, to replace any that is pending.

        It is of the next release if that is ready, unless the flip would do harm. It is then of the serving
        release, and comes with the reasons.
        """
        serial = release_to_run(situation, deployment)
        best = yield from self._generation(situation, deployment, serial)
        if serial == deployment.serving:
            return best, ()
        if not isinstance(best, Refusal) and not harm(
            NO_ROUTES, _flows_at_stake(situation, deployment, best)
        ):
            return best, ()
        staying = yield from self._generation(situation, deployment, deployment.serving)
        if isinstance(best, Refusal):
            return staying, best.reasons
        if isinstance(staying, Refusal):
            return staying, staying.reasons
        obstacles = harm(staying.routing, _flows_at_stake(situation, deployment, best))
        return (staying, obstacles) if obstacles else (best, ())

    def still_cut_off(
        self, situation: Situation, deployment: Deployment, proposal: Generation | Refusal
    ) -> Procedure[Generation | None]:
        """Offer other routes, if a proposal has no room for flows that a drain was allowed to cut off.

        Those flows wait for room, and no flip or detour should wait with them. So these routes go on doing
        without the switches that have come back.
        """
        current = situation.state.current(deployment.id)
        if current is None or not current.has_leave_to_drop or isinstance(proposal, Refusal):
            return None
        back = frozenset(rest.what_is_back(situation, current) & situation.fabric.switches.keys())
        if not back or is_hit(situation, current) or not worsened_links(current.routing, proposal.routing):
            return None
        router = Router(self._lenders, (), may_wait=False, without=back)
        other, _ = yield from router.propose(situation, deployment)
        return None if isinstance(other, Refusal) or worsened_links(current.routing, other.routing) else other

    def _generation(
        self, situation: Situation, deployment: Deployment, serial: int | None
    ) -> Procedure[Generation | Refusal]:
        state, now_s = situation.state, situation.now_s
        release = state.release(serial)
        if release is None:
            return Generation(state.next_serial(), deployment.id, None, NO_ROUTES, {}, (), frozenset(), now_s)
        if leaving := self._leaving(situation, deployment, release):
            ahead = yield from self._generation_without(situation, deployment, release, leaving)
            if isinstance(ahead, Generation) and _may_outlast(situation, deployment, release, ahead, leaving):
                return ahead
            drain_plan.make_an_exception(situation, deployment.id)
            self._avoided.pop(deployment.id, None)
        return (yield from self._generation_without(situation, deployment, release, frozenset()))

    def _leaving(self, situation: Situation, deployment: Deployment, release: Release) -> frozenset[str]:
        """Return the switches that routes keep off ahead of a drain. A repair or a schedule may need them."""
        leaving = drain_plan.to_keep_off(situation, deployment.id, release)
        if not leaving or self._without or self._step or self._lenders:
            return frozenset()
        serving = situation.state.release(deployment.serving)
        return (
            frozenset() if deployment.lacks_routes or is_a_repair(situation, deployment, serving) else leaving
        )

    def _generation_without(
        self, situation: Situation, deployment: Deployment, release: Release, leaving: frozenset[str]
    ) -> Procedure[Generation | Refusal]:
        state, now_s = situation.state, situation.now_s
        unscheduled = route_job(situation, deployment, release)
        if self._without or leaving:
            job = unscheduled = _keeping_off(unscheduled, release, self._without | leaving)
        else:
            job = self._scheduled(situation, release, unscheduled) or unscheduled
        routing = yield from self._route_with_cells(situation, release, job)
        if job.is_explicit and self._is_schedule_void(situation, deployment, routing):
            job = unscheduled
            routing = yield from self._route_with_cells(situation, release, job)
        yield ForSlice()
        # Routes with fewer backups, or with fewer members for a register, are better than no routes, and
        # better than leaving a later generation no entries.
        lacked_entries = job.without_bypasses
        while True:
            first_tags = allocate_tags(situation.fabric, state, deployment, routing)
            shortages = first_tags.reasons if isinstance(first_tags, Refusal) else ()
            shortages += unreserved_entries(situation, deployment, release, routing)
            full = {reason.subjects[0] for reason in shortages}
            if not full <= job.without_bypasses:
                job = replace(job, without_bypasses=job.without_bypasses | full)
            elif less := _with_fewer_entries(
                job, routing, routing.entries.keys() if isinstance(first_tags, Refusal) else full
            ):
                job = replace(less, without_bypasses=lacked_entries)
            else:
                break
            routing = yield from self._route_with_cells(situation, release, job)
        if isinstance(first_tags, Refusal):
            return first_tags
        invited = situation.silent_endpoints().intersection(routing.entries)
        routing = yield from _with_silent_ports_stranded(routing, release, invited)
        borrows_from = _borrowed_from(state, release, routing, self._lenders)
        is_makeshift = bool(borrows_from or job.without_bypasses)
        waits, silent_waits = buffering.find_waits(situation, release, routing, job.pickups)
        avoided = self._avoided.get(deployment.id, frozenset()) | leaving
        missing = _missing(situation, deployment, release, routing, avoided, is_makeshift=is_makeshift)
        return Generation(
            number=state.next_serial(),
            deployment=deployment.id,
            release=release.serial,
            routing=routing,
            first_tags=first_tags,
            hosts=unscheduled.hosts,
            missing=missing | self._without,
            created_s=now_s,
            waits=waits,
            silent_waits=silent_waits,
            invited=invited,
            gone_endpoints=frozenset(rack for rack in invited if is_gone(situation, rack)),
            has_leave_to_drop=bool(routing.stranded) and _has_leave_to_drop(state, deployment),
            borrows_from=borrows_from,
            keepers=keeping.keepers_for(situation, state.current(deployment.id), release),
            misplaced_racks=standbys.misplaced_racks(situation, release, routing, avoided),
            awaits_machine_code=_has_much_demand(release) and not is_a_repair(situation, deployment, release),
            loading=counted_on(situation, deployment, release) & release.switches.union(routing.entries),
            is_withheld=deployment.withholds(release),
            unswept=unswept_nodes(situation, deployment.id, routing),
        )

    def _scheduled(self, situation: Situation, release: Release, job: RouteJob) -> RouteJob | None:
        """Return the job that lays the schedule's routes instead, if any. A repair takes what it can."""
        state = situation.state
        if not (self._step or job.deployment in state.resting):
            return None
        current = state.current(job.deployment)
        if job.is_urgent or (current and is_hit(situation, current)):
            return None
        routes = schedule.routes_to_follow(situation, release, job, self._step)
        return schedule.along(job, routes) if routes else None

    def _is_schedule_void(self, situation: Situation, deployment: Deployment, routing: Routing) -> bool:
        """Say whether the schedule's routes have a lasting flaw, which only a failure can cause."""
        if self._step:
            return False
        if routing.stranded or unrouted_hand_overs(routing):
            return True
        is_in_passing = self._may_wait and not rest.are_routes_at_rest(situation, besides=deployment.id)
        return is_overloaded(routing) and not is_in_passing

    def _route_with_cells(self, situation: Situation, release: Release, job: RouteJob) -> Procedure[Routing]:
        """Route a job. A register that could not be handed over stays where it is, or else gets no owner.

        Nor does it get one if it is to have a standby, and can have none.
        """
        current = situation.state.current(job.deployment)
        routing = yield from self._route(situation, job)
        while cut_off := handovers.left_behind(situation, current, routing):
            unrouted = unrouted_hand_overs(routing)
            job = replace(
                job, hosts=handovers.hosts_with_the_cells(situation, current, release, job.hosts, cut_off)
            )
            routing = yield from self._route(situation, job)
            routing = replace(routing, warnings=tuple(dict.fromkeys((*routing.warnings, *unrouted))))
        needs_standbys = job.spare_sram and release.chain.service.copies > 1
        if needs_standbys and (awaited := handovers.awaited_standbys(situation, current, routing)):
            why = handovers.lacking_a_standby(routing, awaited)
            rows = zip(release.chain.segments, job.hosts, strict=True)
            hosts = tuple(() if any(r.id in awaited for r in each.registers) else row for each, row in rows)
            routing = yield from self._route_with_cells(situation, release, replace(job, hosts=hosts))
            silent = set(routing.awaited_standbys).union(*awaited.values())
            routing = replace(
                routing, awaited_standbys=tuple(sorted(silent)), warnings=(*routing.warnings, why)
            )
        return routing

    def _route(self, situation: Situation, job: RouteJob) -> Procedure[Routing]:
        charges, ahead = charges_of(situation.state, self._lenders), self._answers.get(job.deployment)
        fits = partial(
            still_fits, deployment=job.deployment, capacity_mbps=situation.fabric.capacity_mbps, now=charges
        )
        if ahead and job in self._batch.jobs and fits(_routing(ahead), before=self._batch.charges):
            return _routing(ahead)
        order = situation.memory.orders.serving(job, _judge(situation))
        if order and order.routing and fits(order.routing, before=order.charges):
            self._avoided[job.deployment] = order.job.outage.nodes | order.job.outage.draining
            return order.routing
        answers: Routings = yield ForJob(RouteBatch(charges, (job,)))
        return _routing(answers[job.deployment])


def _judge(situation: Situation) -> CouldGain:
    def could_gain(release: Release, routing: Routing) -> bool:
        is_makeshift = bool(routing.cells_only) or 1 in map(len, routing.holders.values())
        is_weak = is_makeshift and has_a_weak_standby(situation, release, routing)
        return is_weak or is_flawed(situation, release, routing)

    return could_gain


def _routing(answer: Routing | Exception) -> Routing:
    if isinstance(answer, Exception):
        raise answer
    return answer


def _with_fewer_entries(job: RouteJob, routing: Routing, full: Set[str]) -> RouteJob | None:
    """Take streams off full switches: those to far arbiters, then to cells-only standbys, then to racks."""
    if (spare := job.spare_sram) is None:
        return None
    sides, placed = routing.side_paths, job.side_paths.witnesses if job.side_paths else ()
    crossed = {node for each in sides.witnesses if each and each not in placed for node in each.path}
    if job.seeks_arbiters and crossed & full:
        return replace(job, seeks_arbiters=False)
    crossed.update(*(path for path in sides.writes if path and path[-1] in routing.cells_only.values()))
    if not (routing.cells_only and crossed & full):
        return None
    if spare.is_for_standbys:
        return replace(job, spare_sram=replace(spare, is_for_standbys=False))
    return replace(job, spare_sram=replace(spare, racks=(), ending_racks=()))


def _may_outlast(
    situation: Situation, deployment: Deployment, release: Release, new: Generation, leaving: frozenset[str]
) -> bool:
    """Say whether a claim of these switches for maintenance would have nothing against a generation."""
    current = situation.state.current(deployment.id)
    return not (
        harm(NO_ROUTES, new.routing)
        or handovers.pinned_by(situation, current, new, leaving)
        or standbys.lost_standbys(situation, current.routing if current else NO_ROUTES, new.routing, leaving)
        or unreserved_entries(situation, deployment, release, new.routing)
    )


def _still_lent(situation: Situation, deployments: Sequence[Deployment]) -> frozenset[int]:
    """Detours round a drain for maintenance last, so beside one the room would never be given back."""
    leaving = situation.switches_in(AdminState.DRAINING, AdminState.DRAINED)
    if not situation.state.under_maintenance().isdisjoint(leaving):
        return frozenset()
    newest = filter(None, (situation.state.newest(each.id) for each in deployments))
    return frozenset[int]().union(*(generation.borrows_from for generation in newest))


def _has_much_demand(release: Release) -> bool:
    return sum(row.pps for row in release.chain.service.demand) >= MOST_BYTECODE_PPS


def route_job(situation: Situation, deployment: Deployment, release: Release) -> RouteJob:
    """Silent endpoints are routed as if they were there, so that they need no new routes on their return."""
    back = counted_on(situation, deployment, release)
    outage, current = early_routes.outage(situation, back), situation.state.current(deployment.id)
    return RouteJob(
        deployment=deployment.id,
        chain=release.chain,
        hosts=usable_copies.usable_hosts(situation, current, release, back),
        primary=release.routes_without(outage.nodes | outage.draining),
        outage=replace(outage, nodes=outage.nodes - situation.silent_endpoints()),
        holders=handovers.sources(situation, current, release),
        pickups=buffering.pickups(situation, deployment.id, release),
        is_urgent=buffering.may_be_buffering(situation, deployment.id),
        reserved=release.reserved_for_passes,
        side_paths=release.placement.side_paths,
        spare_sram=standbys.spare_sram(situation, release, back),
    )


def _keeping_off(job: RouteJob, release: Release, switches: frozenset[str]) -> RouteJob:
    """Return a job that treats some more switches as draining."""
    outage = replace(job.outage, draining=job.outage.draining | switches)
    hosts = tuple(tuple(host for host in row if host not in switches) for row in job.hosts)
    primary = release.routes_without(outage.nodes | outage.draining)
    return replace(job, hosts=hosts, outage=outage, primary=primary)


def _borrowed_from(
    state: State, release: Release, routing: Routing, lenders: frozenset[int]
) -> frozenset[int]:
    """Return the lenders on whose links the routes take more than their own release has reserved."""
    reserved = charge_for(release).load if lenders else routing.load
    beyond = {link for link, mbps in routing.load.items() if mbps > reserved.get(link, 0.0) + TOLERANCE_MBPS}
    present = lenders & state.releases.keys()
    return frozenset(each for each in present if not beyond.isdisjoint(charge_for(state.releases[each]).load))


def _has_leave_to_drop(state: State, deployment: Deployment) -> bool:
    current = state.current(deployment.id)
    return bool(state.may_drop()) or (current is not None and current.has_leave_to_drop)


def _with_silent_ports_stranded(
    routing: Routing, release: Release, silent: frozenset[str]
) -> Procedure[Routing]:
    """List the flows of silent endpoints as stranded. They have routes, but for now no path."""
    if not silent:
        return routing
    stranded = {reason.subjects[0]: reason for reason in routing.stranded}
    for count, reason in enumerate(pairs_without_an_endpoint(release.chain, silent), 1):
        if count % _PAIRS_IN_A_PIECE == 0:
            yield ForSlice()
        if stranded.setdefault(reason.subjects[0], reason).subjects[1:]:  # It was only about some shards.
            stranded[reason.subjects[0]] = reason
    return replace(routing, stranded=tuple(stranded.values()))


def holders_of(situation: Situation, generation: Generation | None) -> dict[str, tuple[str, ...]]:
    """Find the live nodes that have each register's cells, the one with the latest writes first."""
    if generation is None:
        return {}
    holders = {}
    for register, nodes in generation.routing.holders.items():
        took_over, others = list[str](), list[str]()
        for node in nodes:
            if progress := situation.heard(node, generation):
                (took_over if register in progress.took_over else others).append(node)
        holders[register] = (*took_over, *others)
    return holders


def _missing(
    situation: Situation,
    deployment: Deployment,
    release: Release,
    routing: Routing,
    avoided: frozenset[str],
    *,
    is_makeshift: bool,
) -> frozenset[str]:
    """Return the nodes and links that the routes would have used, had they been there."""
    outage = early_routes.outage(situation, counted_on(situation, deployment, release))
    away, hold_downs = outage.nodes | outage.draining | avoided, situation.state.hold_downs
    ports = release.chain.service.ports
    ports_up = sum(port.endpoint not in outage.nodes for port in ports)
    lacks_only_endpoints = ports_up < len(ports) and len(routing.stranded) == len(ports) ** 2 - ports_up**2
    # Flawed routes might gain from anything that returns. But no switch can make up for an endpoint, and in
    # a large outage every wave would have them all routed anew.
    if is_makeshift or (is_flawed(situation, release, routing) and not lacks_only_endpoints):
        return away.union(hold_downs)
    usual = usual_nodes(situation, deployment.id, release)
    return (away & usual).union(link for link in hold_downs if link_ends(link) <= usual)


def usual_nodes(situation: Situation, deployment: str, release: Release) -> set[str]:
    """Return the nodes that a release's paths and backups use while nothing is away."""
    resting = schedule.switches_to_rest_on(situation.state, deployment)
    return _nodes_of(situation.network, release) | resting


@cached_while_alive
def _nodes_of(network: Network, release: Release) -> set[str]:
    usual = set(release.carrying)
    for route in release.placement.routes:
        usual.update(route.path)
    for port in release.chain.service.ports:
        usual.update((port.endpoint, *network.fabric.endpoints[port.endpoint].switches))
    return usual


def unreserved_entries(
    situation: Situation, deployment: Deployment, release: Release, routing: Routing
) -> tuple[Reason, ...]:
    """List the nodes on which routes, if they lasted, would take the entries of some next generation.

    All deployments need room for their next generation at once, since draining one switch gives new routes to
    every deployment that crosses it.
    """
    reserved, reasons = charge_for(release).route_entries, []
    needed = {node: GENERATIONS * count for node, count in lasting_entries(routing).items()}
    if not (beyond := {node: count for node, count in needed.items() if count > reserved.get(node, 0)}):
        return ()
    charges = charges_of(situation.state)
    total, own = total_of(charges).route_entries, charges.get(deployment.id, Occupancy()).route_entries
    for node, count in beyond.items():
        free = max(0, most_route_entries(situation.fabric, node) - total.get(node, 0) + own.get(node, 0))
        if count > free:
            message = f"Two generations of {deployment.name} need {count} route entries on {node}."
            reasons.append(
                Reason("route_entries", f"{message} It has {free}.", count, free, subjects=(node,))
            )
    return tuple(reasons)
