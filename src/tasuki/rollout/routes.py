"""Decides whether a deployment needs new routes, and lays them as its next generation.

An edit, a drain, a repair, a deletion and an undo all come down to this. `need_for_routes` says whether,
`Router.propose` works out the routes, and `harm` says what they would cost.
"""

import enum
from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import partial

from tasuki.fabric import Reason, Refusal
from tasuki.forwarding import Phase
from tasuki.forwarding.packets import TAGS
from tasuki.place import (
    GENERATIONS,
    TOLERANCE_MBPS,
    Routing,
    is_overloaded,
    most_route_entries,
    pairs_without_an_endpoint,
)
from tasuki.rollout import buffering, custody, drain_plan, early_routes, rest, schedule, standbys
from tasuki.rollout.giving_up import is_given_up
from tasuki.rollout.hardware.misfits import is_outdated
from tasuki.rollout.indexed import difference
from tasuki.rollout.jobs import ForJob, Procedure
from tasuki.rollout.lifecycle import AdminState, Cause
from tasuki.rollout.links import is_severed
from tasuki.rollout.losses import is_hit
from tasuki.rollout.phases import note_detour
from tasuki.rollout.room import charge_for, charges_of, lasting_entries
from tasuki.rollout.route_jobs import RouteBatch, RouteJob
from tasuki.rollout.run_states import RunState
from tasuki.rollout.situation import Situation, in_words
from tasuki.rollout.state import Deployment, Generation, Release, Stage, State, Step, link_ends
from tasuki.rollout.sums import others_of, still_fits

BANKS = 2
MOST_BYTECODE_PPS = 10_000

NO_ROUTES = Routing(
    entries={}, lasting=frozenset(), carrying=frozenset(), holders={}, routes=(), load={}, spare_load={}
)


# Whether


class Need(enum.Enum):
    """Why a deployment needs new routes."""

    REPAIR = "packets are being lost or buffered, or are on backups"
    CHANGE = "its routes are not those that it would get now"
    FLIP = "its routes are fine, and another release is ready to take over"
    DRAIN = "its routes are fine, and cross switches that will leave once their copies have moved"
    SCHEDULE = "its routes are fine, and may be in the way of a rollout that the schedule's are not"


def need_for_routes(situation: Situation, deployment: Deployment) -> Need | None:
    """Say why a deployment needs a new generation, if it does and has none on its way."""
    state = situation.state
    if state.pending(deployment.id):
        return None
    current = state.current(deployment.id)
    release = state.release(current.release) if current else None
    if deployment.run_state.is_stopping:
        is_closing = deployment.run_state is RunState.CLOSING and deployment.target is not None
        return Need.REPAIR if is_closing and buffering.needs_pickup(situation, deployment.id) else None
    if deployment.lacks_routes:
        return Need.CHANGE if _can_start_again(situation, deployment) else None
    can_flip = release_to_run(situation, deployment) != deployment.serving
    if current is None or release is None:
        return Need.FLIP if can_flip else None

    if is_hit(situation, current) or buffering.needs_pickup(situation, deployment.id):
        return Need.REPAIR
    has_changed = (
        _has_lost_a_part(situation, current)
        or custody.usable_hosts(situation, current, release) != current.hosts
        or is_outdated(state, current)
        or _gains_from_what_is_back(situation, current, release)
    )
    if has_changed:
        # Flows that are stranded lose packets for as long as they wait.
        return Need.REPAIR if current.routing.stranded else Need.CHANGE
    if can_flip:
        return Need.FLIP
    if deployment.id in situation.memory.drain_plan.to_detour:
        return Need.DRAIN
    return Need.SCHEDULE if _is_off_schedule(situation, deployment, current) else None


def _is_off_schedule(situation: Situation, deployment: Deployment, generation: Generation) -> bool:
    """Say whether routes that would last hold room which the schedule's routes for them leave to others."""
    state, release = situation.state, situation.state.release(generation.release)
    if release is None or deployment.id not in state.resting or not generation.missing <= state.requested():
        return False
    if not schedule.holds_unscheduled_room(state, deployment.id, release, generation.routing):
        return False
    return (
        schedule.routes_to_follow(situation, release, route_job(situation, deployment, release)) is not None
    )


def _can_start_again(situation: Situation, deployment: Deployment) -> bool:
    """Say whether a deployment that a stop has left without routes has all the copies that it can get."""
    state = situation.state
    release = state.release(release_to_run(situation, deployment))
    if release is None or deployment.stuck:
        return release is not None  # Even routes that strand every flow count their drops.
    is_next = release is state.next_release(deployment)
    return all(situation.hosts(release)) and not (is_next and _awaits_a_copy(situation, deployment, release))


def may_need_repair(situation: Situation, deployment: Deployment) -> bool:
    """Say, at much less cost than `need_for_routes`, whether that could be a repair."""
    current = situation.state.current(deployment.id)
    if current is None:
        return False
    is_dropping = bool(current.routing.stranded)
    return is_dropping or is_hit(situation, current) or buffering.needs_pickup(situation, deployment.id)


def _has_lost_a_part(situation: Situation, current: Generation) -> bool:
    """Say whether any node or link of its paths, backups or registers is gone, or is to go."""
    lasting = current.routing.lasting
    doubtful = difference(lasting, situation.observed.faultless_on(current.number))
    if doubtful and not doubtful <= situation.yet_to_join(current):
        return True
    if not lasting.isdisjoint(situation.state.nodes.out_of_service):
        return True
    if current.number not in situation.observed.troubled:
        return False
    # A switch that only passes on resumed packets cannot empty while it waits for a lost neighbour.
    for node in current.routing.entries.keys() - lasting:
        progress = situation.heard(node, current)
        if progress and progress.down and progress.phase < Phase.CLOSED:
            return True
    return False


def _gains_from_what_is_back(situation: Situation, current: Generation, release: Release) -> bool:
    """Say whether something that it had to do without has returned, and is worth new routes yet."""
    for name in situation.reprogramming() if current.routing.stranded and not current.waits else ():
        # It has restarted since, or gets a rebuilt copy. Stranded packets can be buffered until it is loaded.
        node = situation.state.node(name)
        lacking = [
            each.id for each, hosts in zip(release.chain.segments, current.hosts, strict=True) if not hosts
        ]
        is_awaited = name in current.missing or not node.segments.isdisjoint(lacking)
        if is_awaited and node.pipeline.number > current.number:
            return True
    back = rest.what_is_back(situation, current) - situation.memory.drain_plan.leaving
    if not back or (_is_slow_to_close(situation, current) and not harm(NO_ROUTES, current.routing)):
        return False
    if _is_only_passing_by(situation, current, release, back):
        return False
    if release.is_flawed_on(current.routing, situation.inevitable_failures(release)) or current.borrows_from:
        return True
    if situation.memory.awaiting_rest or rest.flips_awaiting_rest(situation):
        return True
    for endpoint in situation.endpoints_of(current):
        uplinks = situation.fabric.endpoints[endpoint].switches
        lacks_backup = len(current.routing.lasting.intersection(uplinks)) < 2
        if lacks_backup and not back.isdisjoint(uplinks):
            return True
    return situation.now_s > current.created_s + situation.policy.detour_lasts_s


def _is_only_passing_by(situation: Situation, current: Generation, release: Release, back: set[str]) -> bool:
    """Say whether switches that are back are likely to be of no use, and others to be back in a moment.

    Flawed routes miss all that is away. Amid waves they would be renewed for each, and miss the next one.
    """
    policy, routing = situation.policy, current.routing
    until_s = min(situation.memory.claimed_s + policy.detour_lasts_s, current.created_s + policy.amid_waves_s)
    if situation.now_s > until_s or current.borrows_from or harm(NO_ROUTES, routing):
        return False
    if not back <= situation.fabric.switches.keys() or not current.missing.isdisjoint(
        situation.observed.down
    ):
        return False
    copies = release.placement.copies
    if any(len(current.hosts[index]) < len(copies[index]) for index in release.chain.stateful_segments):
        return False  # Any switch might be a safer standby.
    is_rest_awaited = situation.memory.awaiting_rest or rest.flips_awaiting_rest(situation)
    usual = _usual_nodes(situation, current.deployment, release)
    return not is_rest_awaited and usual.isdisjoint(back) and not usual.isdisjoint(current.missing)


def _is_slow_to_close(situation: Situation, current: Generation) -> bool:
    """Say whether a deployment's earlier routes are still closing, with no failure to keep them.

    Its packets meet registers and ports behind those of all earlier routes. If new ones came faster than old
    ones close, that line would only grow.
    """
    if situation.now_s > current.created_s + situation.policy.wait_for_closing_s:
        return False
    generations = situation.state.generations_of(current.deployment)
    closing = [each for each in generations if each.stage is Stage.COMMITTED and each is not current]
    return bool(closing) and not any(is_hit(situation, each) for each in closing)


# For which release


def release_to_run(situation: Situation, deployment: Deployment) -> int | None:
    """Return the serial of the next release once that can take over, and else of the serving one."""
    coming = situation.state.next_release(deployment)
    if coming is None:
        return None
    if deployment.run_state.is_stopping:
        return deployment.serving
    is_ready = coming.serial == deployment.serving or (
        _has_its_copies(situation, deployment, coming)
        and _has_a_free_bank(situation.state, deployment)
        and not would_abandon_packets(situation, deployment, coming)
        and coming.serial not in lent_releases(situation, besides=deployment.id)
    )
    return coming.serial if is_ready else deployment.serving


def _has_its_copies(situation: Situation, deployment: Deployment, coming: Release) -> bool:
    if _counted_on(situation, deployment, coming):
        return True
    return all(situation.hosts(coming)) and not _awaits_a_copy(situation, deployment, coming)


def _counted_on(situation: Situation, deployment: Deployment, release: Release | None) -> frozenset[str]:
    """Return the loading switches that a release's routes may cross, if it is to be routed early."""
    if release is None or release.serial in (
        deployment.serving,
        situation.memory.too_early.get(deployment.id),
    ):
        return frozenset()
    back = early_routes.switches_to_count_on(situation, release)
    return back if back and can_wait_for_an_outage(situation, deployment) else frozenset()


def can_wait_for_an_outage(situation: Situation, deployment: Deployment) -> bool:
    """Say whether a deployment has routes that do no harm, and may stay as they are."""
    state, current = situation.state, situation.state.current(deployment.id)
    if current is None or deployment.run_state is not RunState.RUNNING or state.may_drop():
        return False
    if is_a_repair(situation, deployment, state.release(current.release)) or harm(NO_ROUTES, current.routing):
        return False
    return not (_has_lost_a_part(situation, current) or is_outdated(state, current))


def would_abandon_packets(situation: Situation, deployment: Deployment, coming: Release | None) -> bool:
    """Say whether a flip must wait for a repair, since only the build that began a packet can resume it."""
    serving = situation.state.release(deployment.serving)
    differs = serving is not None and coming is not None and serving.build != coming.build
    return differs and buffering.may_be_buffering(situation, deployment.id)


def _awaits_a_copy(situation: Situation, deployment: Deployment, coming: Release) -> bool:
    """Say whether a release that could run on the copies that it has should wait for the others.

    It is safer on all of them, so it waits a little for a switch that is being loaded. It waits for one that
    has yet to be drained too, because its own traffic could make that impossible after the flip. It stops
    only once that copy can be neither loaded nor moved, and a failure that is to blame has had time to heal.
    """
    state = situation.state
    current = state.current(deployment.id)
    is_dropping = current is not None and bool(current.routing.stranded)
    for segment, copy in coming.copies():
        switch = copy.switch
        # A switch reports its pipeline as it begins to load it. A flip would then move the cells twice.
        is_unready_holder = segment.registers and situation.admin_state(switch) is AdminState.REPROGRAMMING
        if not situation.up(switch) or (segment.id in situation.loaded(switch) and not is_unready_holder):
            continue
        if situation.admin_state(switch) in (AdminState.DRAINING, AdminState.REPROGRAMMING):
            wave_s = 1 + situation.fabric.switches[switch].model.reprogram_ms / 1000
            patience_s = situation.policy.waves_to_wait_for_a_copy * wave_s
            is_ordered = segment.id in state.node(switch).segments
            if not (is_ordered or copy.late or is_dropping or switch in state.under_maintenance()):
                patience_s = situation.policy.wait_for_a_spare_s  # It may yet be recalled.
            if situation.now_s < coming.created_s + patience_s:
                return True
        elif situation.in_service(switch) and not copy.late and not is_dropping:
            is_overdue = situation.now_s > coming.created_s + situation.policy.wait_for_a_spare_s
            is_unobtainable = switch in state.under_maintenance() or (
                state.node(switch).blocked
                and (is_overdue or _runs_where_it_did(situation, deployment, coming))
            )
            if not (is_unobtainable and deployment.is_stuck_on(coming)):
                return True
    return False


def _runs_where_it_did(situation: Situation, deployment: Deployment, coming: Release) -> bool:
    """Say whether a new version would put the same traffic on the same copies. Waiting gains nothing."""
    serving = situation.state.release(deployment.serving)
    if serving is None or serving.version == coming.version or serving.chain != coming.chain:
        return False
    return list(map(set, situation.hosts(serving))) == list(map(set, situation.hosts(coming)))


def lent_releases(situation: Situation, *, besides: str | None = None) -> set[int]:
    """Return the releases whose room a detour has borrowed, and is about to give back."""
    lent: set[int] = set()
    for generation in situation.state.generations.unusual:
        borrower = generation.deployment
        if generation.borrows_from and generation.stage is not Stage.CLOSED and borrower != besides:
            is_passing = generation.missing & situation.reprogramming() or rest.what_is_back(
                situation, generation
            )
            if is_passing and borrower not in situation.memory.routes:
                lent |= generation.borrows_from
    return lent


def _has_a_free_bank(state: State, deployment: Deployment) -> bool:
    """Say whether only the serving entries are left. The next were sized to fit beside those alone."""
    in_use = set()
    for generation in state.generations_of(deployment.id):
        if generation.stage is Stage.COMMITTED and (release := state.release(generation.release)):
            in_use.add(release.build.banks)
    return len(in_use) < BANKS


# At what cost


def harm(old: Routing, new: Routing, *, allow_drops: bool = False) -> tuple[Reason, ...]:
    """List what the new routes would cost that the old ones do not: flows, links or registers."""
    if not allow_drops and (stranded := newly_stranded(old, new)):
        return stranded
    if overloads := worsened_links(old, new):
        return overloads
    # Leave to drop packets is no leave to lose registers, so their reasons must not look like drops.
    if unrouted := _unrouted_hand_overs(new):
        return tuple(replace(reason, code="registers") for reason in unrouted) if allow_drops else unrouted
    if allow_drops and (gone := sorted(old.holders.keys() - new.holders.keys())):
        message = f"It holds the last copy of the registers {', '.join(gone)}."
        return (Reason("registers", message, subjects=tuple(gone), remedy="Make room for another copy."),)
    return ()


def newly_stranded(old: Routing, new: Routing) -> tuple[Reason, ...]:
    """List the pairs of ports that have a path on the old routes, and none on the new."""
    already = {reason.subjects for reason in old.stranded}
    return tuple(reason for reason in new.stranded if reason.subjects not in already)


def gives_paths_back(state: State, pending: Generation) -> bool:
    """Say whether a pending generation has a path for a flow that is stranded now, and strands no other."""
    current = state.current(pending.deployment)
    if current is None or pending.release is None:
        return False
    old, new = current.routing, pending.routing
    return len(new.stranded) < len(old.stranded) and not newly_stranded(old, new)


def worsened_links(old: Routing, new: Routing) -> tuple[Reason, ...]:
    """List the links that the new routes overload, and on which they put more than the old ones do."""
    worsened = []
    for warning in new.warnings:
        if warning.code == "link_capacity":
            link = warning.subjects[0], warning.subjects[1]
            if new.load[link] > old.load.get(link, 0.0) + TOLERANCE_MBPS:
                worsened.append(warning)
    return tuple(worsened)


def _unrouted_hand_overs(routing: Routing) -> tuple[Reason, ...]:
    return tuple(warning for warning in routing.warnings if warning.code == "no_path")


def needless_harm(situation: Situation, current: Generation, proposal: Generation) -> tuple[Reason, ...]:
    """List what a proposal would cost although the present routes are working.

    New routes cannot include a node that is out of reach, and that may be forwarding as well as ever.
    """
    if proposal.release is None:
        return ()
    old, new = current.routing, proposal.routing
    reasons = newly_stranded(old, new)
    if reasons and proposal.invited and _has_dead_links(situation, current):
        # The losses are counted only once these routes have closed, and an invitation costs no packet.
        chain = situation.state.releases[proposal.release].chain
        only_invited = set(pairs_without_an_endpoint(chain, proposal.invited))
        reasons = tuple(reason for reason in reasons if reason not in only_invited)
    if reasons:
        # A severed rack does not hear of the new routes, so whatever still flows there goes on.
        release = situation.state.releases[proposal.release]
        unaffected = _pairs_at(release, _severed_racks(situation, release))
        reasons = tuple(reason for reason in reasons if reason.subjects not in unaffected)
    for register, holders in old.holders.items():
        unheard = set(holders) - situation.observed.dead
        if not (any(map(situation.up, holders)) or all(is_severed(situation, each) for each in unheard)):
            message = f"The switches that hold the register {register} are out of reach."
            reasons += (Reason("no_path", message, subjects=holders),)
    overloads: tuple[Reason, ...] = ()
    if not buffering.may_be_buffering(situation, current.deployment):
        overloads = _worsened_beyond_reservation(situation, current, proposal)
        # Reprogrammings alone can divide a small fabric, and the cells must then wait for a way across.
        # But stranded flows do not wait for a failed node to open that way, unless drops are allowed.
        if situation.reprogramming() or situation.state.may_drop() or not newly_stranded(new, old):
            reasons += _unrouted_hand_overs(new)
    if not (reasons or overloads) or not buffering.is_dropping(situation, current):
        return reasons + overloads
    # Any path is better than none after a failure. But flows that a drain had leave to cut off wait for room.
    return overloads if current.has_leave_to_drop and not is_hit(situation, current) else ()


def _severed_racks(situation: Situation, release: Release) -> frozenset[str]:
    """Return its racks that are severed together with all their switches."""
    racks, neighbours = {port.endpoint for port in release.chain.service.ports}, situation.fabric.neighbours
    hidden = (rack for rack in racks & neighbours.keys() if not any(map(situation.up, neighbours[rack])))
    return frozenset(rack for rack in hidden if is_severed(situation, rack))


def _pairs_at(release: Release, racks: frozenset[str]) -> set[tuple[str, ...]]:
    """Return the pairs of ports with an end at one of these racks, as the subjects of their reasons."""
    return {reason.subjects for reason in pairs_without_an_endpoint(release.chain, racks)}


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
    return excusing(flip.routing, coming, _severed_racks(situation, coming) - awaited)


def excusing(routing: Routing, release: Release, racks: frozenset[str]) -> Routing:
    """Return routes in which the flows of these racks do not count as stranded."""
    if not racks:
        return routing
    excused = _pairs_at(release, racks)
    return replace(routing, stranded=tuple(each for each in routing.stranded if each.subjects not in excused))


def _has_dead_links(situation: Situation, current: Generation) -> bool:
    """Say whether a node in reach has lost a neighbour that carries packets, so that the failure is real."""
    carrying = current.routing.carrying
    heard = (situation.heard(node, current) for node in carrying)
    return any(progress and not progress.down.isdisjoint(carrying) for progress in heard)


def _worsened_beyond_reservation(
    situation: Situation, current: Generation, proposal: Generation
) -> tuple[Reason, ...]:
    """List the links that a proposal worsens. Routes that overload others may return to their own room.

    Two deployments that a failure has driven onto each other's links would otherwise wait for each other.
    """
    worsened = worsened_links(current.routing, proposal.routing)
    release = situation.state.release(proposal.release)
    if release is None or not is_overloaded(current.routing):
        return worsened
    beyond = []
    for reason in worsened:
        link = reason.subjects[0], reason.subjects[1]
        if proposal.routing.load[link] > charge_for(release).load.get(link, 0.0) + TOLERANCE_MBPS:
            beyond.append(reason)
    return tuple(beyond)


# Laying them


def renew(situation: Situation, needs: Mapping[str, Need]) -> Procedure[None]:
    """Start a generation for each of these deployments, unless that would make things worse."""
    deployments = [situation.state.deployments[name] for name in needs]
    router = yield from Router.prepared(situation, deployments, may_wait=True)
    for deployment in deployments:
        with situation.containing_faults(deployment.id):
            if needs[deployment.id] is Need.DRAIN:
                yield from _detour_ahead_of_a_drain(situation, router, deployment)
            else:
                yield from _renew(situation, router, deployment, needs[deployment.id])
    situation.memory.orders.forget(needs)


def is_worth_trying(situation: Situation, deployment: Deployment) -> bool:
    """Say whether anything has changed since routes were last sought for a deployment in vain."""
    earlier = situation.memory.routes.get(deployment.id)
    if earlier and deployment.lacks_routes and situation.now_s > earlier.last_s + 1:
        return True  # What it waits for runs out with time alone.
    return earlier is None or earlier.facts != _facts(situation, deployment)


def _facts(situation: Situation, deployment: Deployment) -> tuple[object, int | None]:
    return situation.facts(), release_to_run(situation, deployment)


def _renew(situation: Situation, router: "Router", deployment: Deployment, need: Need) -> Procedure[None]:
    proposal, obstacles = yield from router.propose(situation, deployment)
    current, coming = situation.state.current(deployment.id), situation.state.next_release(deployment)
    if (
        coming
        and (isinstance(proposal, Refusal) or obstacles or harm(NO_ROUTES, proposal.routing))
        and _counted_on(situation, deployment, coming)
    ):
        # That is no setback. The release gets its routes in the usual way, once its switches are back.
        situation.memory.too_early[deployment.id] = coming.serial
        return
    if (
        current
        and need is not Need.FLIP
        and (yield from _recall_switches(situation, router, current, proposal))
    ):
        proposal, obstacles = yield from router.propose(situation, deployment)
    if current and release_to_run(situation, deployment) != deployment.serving:
        flip = yield from router.still_cut_off(situation, deployment, proposal)
        if flip and flip.release != deployment.serving and not harm(current.routing, flip.routing):
            proposal, obstacles = flip, ()

    if isinstance(proposal, Refusal):
        obstacles = proposal.reasons
    elif deployment.lacks_routes:
        if need is not Need.REPAIR and (reasons := _passing_flaws(situation, proposal)):
            obstacles = reasons
        else:
            install(situation.state, proposal)
    elif current and (reasons := needless_harm(situation, current, proposal)):
        obstacles = reasons
    elif need is Need.SCHEDULE and _holds_unscheduled_room(situation, proposal):
        obstacles = (Reason("rollout", "The routes that were rehearsed for it cannot be laid."),)
    elif need is not Need.FLIP or not obstacles:
        if current and need is Need.REPAIR:
            keep_room_of_detour(situation.state, current)
        install(situation.state, proposal)
    if current and not situation.state.pending(deployment.id):
        # The routes that were to free these switches were never committed, and there are no others now.
        for switch in sorted(
            current.routing.lasting.intersection(situation.switches_in(AdminState.DRAINING))
        ):
            situation.transition(switch, Cause.NEEDED)

    _note_setback(situation, deployment, obstacles)


def _detour_ahead_of_a_drain(
    situation: Situation, router: "Router", deployment: Deployment
) -> Procedure[None]:
    state, leaving = situation.state, situation.memory.drain_plan.leaving
    before = state.generations_of(deployment.id)[-1]
    after, _ = yield from router.propose(situation, deployment)
    is_clear = isinstance(after, Generation) and leaving.isdisjoint(after.routing.lasting)
    if isinstance(after, Refusal) or not is_clear or needless_harm(situation, before, after):
        drain_plan.make_an_exception(situation, deployment.id)
    else:
        install(state, after)
        record_detour(situation, before, after, leaving)


def record_detour(
    situation: Situation, before: Generation, after: Generation, avoided: frozenset[str]
) -> None:
    """Put a detour in its deployment's timeline, unless only backups have moved."""
    release, crossed = situation.state.release(after.release), sorted(before.routing.carrying & avoided)
    if release and crossed:
        note_detour(situation, after.deployment, crossed)
        details = {"deployment": after.deployment, "version": release.version, "switches": tuple(crossed)}
        situation.record("detoured", f"Traffic detours around {in_words(crossed)}.", **details)


def _note_setback(situation: Situation, deployment: Deployment, obstacles: tuple[Reason, ...]) -> None:
    """A flip keeps its right of way until it is committed, or the next wave would replace its routes."""
    if not obstacles and deployment.id in rest.flips_awaiting_rest(situation):
        return
    setbacks = situation.memory.routes
    earlier = setbacks.pop(deployment.id, None)
    if obstacles:
        setback = situation.setback(earlier, _facts(situation, deployment), obstacles)
        is_a_flip = release_to_run(situation, deployment) != deployment.serving
        may_pass = is_a_flip and not rest.are_routes_at_rest(situation, besides=deployment.id)
        setbacks[deployment.id] = replace(setback, may_pass=may_pass)


def _passing_flaws(situation: Situation, proposal: Generation) -> tuple[Reason, ...]:
    """List why the first routes after a stop should wait. Otherwise any path is better than none.

    They wait for switches that are only being loaded. Routes that would overload a link, at the cost of
    others, also wait for switches that are late, until those count as lost.
    """
    overloads = worsened_links(NO_ROUTES, proposal.routing)
    down, lost_s = situation.observed.down, situation.now_s - situation.policy.rebuild_after_s
    absent = down.keys() & situation.fabric.switches.keys() & proposal.missing
    is_late = any(
        down[each] > lost_s for each in absent.difference(situation.switches_in(AdminState.DRAINED))
    )
    if overloads and (is_late or not proposal.missing.isdisjoint(_being_loaded(situation))):
        return overloads
    return proposal.routing.stranded if _awaits_own_switches(situation, proposal) else ()


def _being_loaded(situation: Situation) -> frozenset[str]:
    """Return the switches that are away for a moment, even those whose drain has been asked for since."""
    loading = filter(situation.up, situation.switches_in(AdminState.REPROGRAMMING))
    return situation.reprogramming().union(loading)


def _awaits_own_switches(situation: Situation, proposal: Generation) -> bool:
    """Say whether switches of its own paths are being loaded. It waits for one wave, and no more."""
    release, earlier = (
        situation.state.release(proposal.release),
        situation.memory.routes.get(proposal.deployment),
    )
    waited_s = situation.now_s - earlier.first_s if earlier else 0.0
    for switch in _being_loaded(situation) & release.carrying if release else ():
        if waited_s < 1 + situation.fabric.switches[switch].model.reprogram_ms / 1000:
            return True
    return False


def _holds_unscheduled_room(situation: Situation, proposal: Generation) -> bool:
    release = situation.state.release(proposal.release)
    return release is not None and schedule.holds_unscheduled_room(
        situation.state, proposal.deployment, release, proposal.routing
    )


def keep_room_of_detour(state: State, current: Generation, *, is_stopping: bool = False) -> None:
    """Reserve a way round drained switches that a repair or a stop will end. It may be the only one.

    After a stop no routes hold any room. So then it is reserved even if it also avoids what will be back.
    """
    release, drained = state.release(current.release), state.under_maintenance()
    goes_round = not drained.isdisjoint(current.missing) and (is_stopping or current.missing <= drained)
    is_worth_keeping = goes_round and not harm(NO_ROUTES, current.routing)
    if (
        release
        and is_worth_keeping
        and not release.detour_routes
        and not drained.isdisjoint(release.carrying)
    ):
        state.releases[release.serial] = release.with_detour(current.routing)


def _recall_switches(
    situation: Situation, router: "Router", current: Generation, proposal: Generation | Refusal
) -> Procedure[bool]:
    """Keep draining switches in service after all, if the deployment can no longer do without them."""
    draining = situation.recallable()
    if not draining or isinstance(proposal, Refusal):
        return False
    if not (proposal.routing.stranded or worsened_links(current.routing, proposal.routing)):
        return False
    trial = situation.draft()
    for switch in draining:
        trial.transition(switch, Cause.NEEDED)
    better, _ = yield from router.propose(trial, situation.state.deployments[current.deployment])
    if isinstance(better, Refusal):
        return False
    if not (
        newly_stranded(better.routing, proposal.routing) or worsened_links(better.routing, proposal.routing)
    ):
        return False
    if needless_harm(trial, current, better):
        return False  # Those routes would not be laid either, and the switches only be claimed again.
    for switch in sorted(better.routing.lasting & draining):
        situation.transition(switch, Cause.NEEDED)
    return True


def install(state: State, generation: Generation) -> None:
    """Make a generation the pending one of its deployment."""
    if pending := state.pending(generation.deployment):
        del state.generations[pending.number]
    state.generations[generation.number] = generation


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
        self._answers: Mapping[str, Routing] = {}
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

        What one of them has borrowed stays lent meanwhile, or each would seem to be in the others' way.
        They take the routes of a `step` of the schedule, if one is given. Those that are to rest on the
        schedule's routes `may_wait` for passing detours to leave them.
        """
        router = Router(lenders | _still_lent(situation, deployments), step, may_wait=may_wait)
        jobs = [
            job for _, job in router._jobs(situation, deployments) if not situation.memory.orders.serving(job)
        ]
        if jobs:
            router._batch = RouteBatch(charges_of(situation.state, router._lenders), tuple(jobs))
            router._answers = yield ForJob(router._batch)
        return router

    @staticmethod
    def order(situation: Situation, deployments: Sequence[Deployment]) -> bool:
        """Order what `prepared` would wait for. Say whether these deployments should await that."""
        router = Router(_still_lent(situation, deployments), (), may_wait=False)
        jobs, charges = router._jobs(situation, deployments), charges_of(situation.state, router._lenders)
        return situation.memory.orders.order_lacking(jobs, charges, situation.inevitable_failures)

    def _jobs(
        self, situation: Situation, deployments: Sequence[Deployment]
    ) -> list[tuple[Release, RouteJob]]:
        jobs = []
        for deployment in deployments:
            with situation.containing_faults(deployment.id):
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
        if not isinstance(best, Refusal) and not harm(NO_ROUTES, best.routing):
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
        """Offer other routes, if a proposal has no room for flows that a drain had leave to cut off.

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
        # Routes with fewer backups are better than none, and than a later generation that has no entries.
        # So are routes with no cells-only standby.
        lacked_entries = job.without_bypasses
        while True:
            first_tags = _allocate_tags(situation, deployment, routing)
            shortages = first_tags.reasons if isinstance(first_tags, Refusal) else ()
            shortages += unreserved_entries(situation, deployment, release, routing)
            full = job.without_bypasses.union(reason.subjects[0] for reason in shortages)
            if full != job.without_bypasses:
                job = replace(job, without_bypasses=full)
            elif shortages and routing.cells_only:
                job = replace(job, without_bypasses=lacked_entries, free_sram_blocks=None)
            else:
                break
            routing = yield from self._route_with_cells(situation, release, job)
        if isinstance(first_tags, Refusal):
            return first_tags
        invited = situation.silent_endpoints().intersection(routing.entries)
        routing = _with_silent_ports_stranded(routing, release, invited)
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
            has_leave_to_drop=bool(routing.stranded) and _has_leave_to_drop(state, deployment),
            borrows_from=borrows_from,
            keepers=custody.keepers_for(situation, state.current(deployment.id), release),
            awaits_machine_code=_has_much_demand(release) and not is_a_repair(situation, deployment, release),
            loading=_counted_on(situation, deployment, release) & release.switches.union(routing.entries),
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
        if routing.stranded or _unrouted_hand_overs(routing):
            return True
        is_in_passing = self._may_wait and not rest.are_routes_at_rest(situation, besides=deployment.id)
        return is_overloaded(routing) and not is_in_passing

    def _route_with_cells(self, situation: Situation, release: Release, job: RouteJob) -> Procedure[Routing]:
        """Route a job. A register that could not be handed over stays where it is, or else gets no owner."""
        current = situation.state.current(job.deployment)
        routing = yield from self._route(situation, job)
        while cut_off := custody.left_behind(situation, current, routing):
            unrouted = _unrouted_hand_overs(routing)
            job = replace(
                job, hosts=custody.hosts_with_the_cells(situation, current, release, job.hosts, cut_off)
            )
            routing = yield from self._route(situation, job)
            routing = replace(routing, warnings=tuple(dict.fromkeys((*routing.warnings, *unrouted))))
        return routing

    def _route(self, situation: Situation, job: RouteJob) -> Procedure[Routing]:
        charges, ahead = charges_of(situation.state, self._lenders), self._answers.get(job.deployment)
        fits = partial(
            still_fits, deployment=job.deployment, capacity_mbps=situation.fabric.capacity_mbps, now=charges
        )
        if ahead and job in self._batch.jobs and fits(ahead, before=self._batch.charges):
            return ahead
        order = situation.memory.orders.serving(job)
        if order and order.routing and fits(order.routing, before=order.charges):
            self._avoided[job.deployment] = order.job.outage.nodes | order.job.outage.draining
            return order.routing
        answers: Mapping[str, Routing] = yield ForJob(RouteBatch(charges, (job,)))
        return answers.get(job.deployment) or job.run(situation.network, charges)


def _may_outlast(
    situation: Situation, deployment: Deployment, release: Release, new: Generation, leaving: frozenset[str]
) -> bool:
    """Say whether a claim of these switches for maintenance would have nothing against a generation."""
    current = situation.state.current(deployment.id)
    return not (
        harm(NO_ROUTES, new.routing)
        or custody.pinned_by(situation, current, new, leaving)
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


def is_a_repair(situation: Situation, deployment: Deployment, release: Release | None) -> bool:
    """Say whether a release is of the version that serves, whose packets may be waiting for new routes."""
    current = situation.state.current(deployment.id)
    serving = situation.state.release(current.release) if current else None
    if current is None or serving is None or release is None or serving.version != release.version:
        return False
    if current.routing.stranded or current.waits or current.silent_waits:
        return True
    return is_hit(situation, current) or buffering.may_be_buffering(situation, deployment.id)


def _has_much_demand(release: Release) -> bool:
    return sum(row.pps for row in release.chain.service.demand) >= MOST_BYTECODE_PPS


def route_job(situation: Situation, deployment: Deployment, release: Release) -> RouteJob:
    """Silent endpoints are routed as if they were there, so that they need no new routes on their return."""
    back = _counted_on(situation, deployment, release)
    outage, current = early_routes.outage(situation, back), situation.state.current(deployment.id)
    free_blocks = standbys.free_sram_blocks(situation, release)
    return RouteJob(
        deployment=deployment.id,
        chain=release.chain,
        hosts=custody.usable_hosts(situation, current, release, back),
        primary=release.routes_without(outage.nodes | outage.draining),
        outage=replace(outage, nodes=outage.nodes - situation.silent_endpoints()),
        holders=custody.sources(situation, current, release),
        pickups=buffering.pickups(situation, deployment.id, release),
        is_urgent=buffering.may_be_buffering(situation, deployment.id),
        reserved=release.reserved_for_passes,
        side_paths=release.placement.side_paths,
        # A loading switch has yet to say what its pipeline leaves free.
        free_sram_blocks=None if free_blocks is None else {**free_blocks, **dict.fromkeys(back, 0)},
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
    """Return those lenders on whose links the routes take more than their own release has reserved."""
    reserved = charge_for(release).load if lenders else routing.load
    beyond = {link for link, mbps in routing.load.items() if mbps > reserved.get(link, 0.0) + TOLERANCE_MBPS}
    present = lenders & state.releases.keys()
    return frozenset(each for each in present if not beyond.isdisjoint(charge_for(state.releases[each]).load))


def _has_leave_to_drop(state: State, deployment: Deployment) -> bool:
    current = state.current(deployment.id)
    return bool(state.may_drop()) or (current is not None and current.has_leave_to_drop)


def _with_silent_ports_stranded(routing: Routing, release: Release, silent: frozenset[str]) -> Routing:
    """List the flows of silent endpoints as stranded. They have routes, but for now no path."""
    if not silent:
        return routing
    stranded = {reason.subjects: reason for reason in routing.stranded}
    for reason in pairs_without_an_endpoint(release.chain, silent):
        stranded.setdefault(reason.subjects, reason)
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
    outage = early_routes.outage(situation, _counted_on(situation, deployment, release))
    away, hold_downs = outage.nodes | outage.draining | avoided, situation.state.hold_downs
    ports = release.chain.service.ports
    ports_up = sum(port.endpoint not in outage.nodes for port in ports)
    lacks_only_endpoints = ports_up < len(ports) and len(routing.stranded) == len(ports) ** 2 - ports_up**2
    # Flawed routes might gain from anything that returns. But no switch can make up for an endpoint, and in
    # a large outage every wave would have them all routed anew.
    is_flawed = release.is_flawed_on(routing, situation.inevitable_failures(release))
    if is_makeshift or (is_flawed and not lacks_only_endpoints):
        return away.union(hold_downs)
    usual = _usual_nodes(situation, deployment.id, release)
    return (away & usual).union(link for link in hold_downs if link_ends(link) <= usual)


def _usual_nodes(situation: Situation, deployment: str, release: Release) -> set[str]:
    """Return those that a release's paths and backups use while nothing is away."""
    usual = set(release.carrying) | schedule.switches_to_rest_on(situation.state, deployment)
    for route in release.placement.routes:
        usual.update(route.path)
    for port in release.chain.service.ports:
        usual.update((port.endpoint, *situation.fabric.endpoints[port.endpoint].switches))
    return usual


def unreserved_entries(
    situation: Situation, deployment: Deployment, release: Release, routing: Routing
) -> tuple[Reason, ...]:
    """List the nodes on which routes, if they lasted, would take the entries of some next generation.

    All need room for theirs at once, since to drain one switch gives each that crosses it new routes.
    """
    reserved, reasons = charge_for(release).route_entries, []
    needed = {node: GENERATIONS * count for node, count in lasting_entries(routing).items()}
    beyond = {node: count for node, count in needed.items() if count > reserved.get(node, 0)}
    others = others_of(charges_of(situation.state), deployment.id).route_entries if beyond else {}
    for node, count in beyond.items():
        free = max(0, most_route_entries(situation.fabric, node) - others.get(node, 0))
        if count > free:
            message = f"Two generations of {deployment.name} need {count} route entries on {node}."
            reasons.append(
                Reason("route_entries", f"{message} It has {free}.", count, free, subjects=(node,))
            )
    return tuple(reasons)


def _allocate_tags(
    situation: Situation, deployment: Deployment, routing: Routing
) -> Mapping[str, int] | Refusal:
    """Find each node a block of free tags for its entries, and return the first tag of each block."""
    generations, replaced = situation.state.generations, situation.state.pending(deployment.id)
    first_tags, reasons = {}, []
    for node, entries in routing.entries.items():
        count, free, blocks = len(entries), most_route_entries(situation.fabric, node), []
        for number, others in generations.entries_by_node.get(node, {}).items():
            if (other := generations[number]) is not replaced:
                blocks.append((other.first_tags[node], len(others)))
                # A closed generation keeps its tags until its counts are final, but has left most switches.
                if other.stage is not Stage.CLOSED or node in other.unheard:
                    free -= len(others)
        first_tags[node] = _first_gap(blocks, count)
        if count > free or first_tags[node] + count > TAGS:
            message = f"{deployment.name} needs {count} route entries on {node}, which has {free} free."
            reasons.append(Reason("route_entries", message, count, free, subjects=(node,)))
    return Refusal(tuple(reasons)) if reasons else first_tags


def _first_gap(blocks: list[tuple[int, int]], count: int) -> int:
    start = 0
    for first, size in sorted(blocks):
        if first - start >= count:
            break
        start = first + size
    return start
