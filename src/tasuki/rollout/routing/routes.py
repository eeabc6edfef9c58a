"""Decides whether a deployment needs new routes, and lays them as its next generation.

An edit, a drain, a repair, a deletion and an undo all come down to this. `need_for_routes` says whether,
`flips.py` for which release, `router.py` works out the routes, and `harms.py` says what they would cost.
"""

from collections.abc import Mapping
from dataclasses import replace

from tasuki.fabric import Reason, Refusal
from tasuki.forwarding import Phase
from tasuki.place import GENERATIONS, most_route_entries
from tasuki.rollout.counts.losses import is_hit
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.lifecycle import AdminState, Cause
from tasuki.rollout.model.run_states import RunState
from tasuki.rollout.model.state import State
from tasuki.rollout.model.vni_transfers import note_owner
from tasuki.rollout.registers import handovers, standbys
from tasuki.rollout.routing import buffering, drain_plan, rest, schedule, usable_copies
from tasuki.rollout.routing.flips import awaits_a_copy, counted_on, has_lost_a_part, release_to_run
from tasuki.rollout.routing.harms import (
    NO_ROUTES,
    avoidable_harm,
    harm,
    needless_harm,
    newly_stranded,
    unrouted_hand_overs,
    worsened_links,
)
from tasuki.rollout.routing.needs import Need
from tasuki.rollout.routing.phases import note_detour
from tasuki.rollout.routing.router import Router, route_job, usual_nodes
from tasuki.rollout.view.flaws import is_flawed
from tasuki.rollout.view.giving_up import is_gone
from tasuki.rollout.view.jobs import ForSlice, Procedure
from tasuki.rollout.view.misfits import is_outdated
from tasuki.rollout.view.setbacks import SearchScope, may_retry, note_failure
from tasuki.rollout.view.situation import Situation, in_words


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
        has_lost_a_part(situation, current)
        or current.ride is not None
        or _has_other_hosts(situation, current, release)
        or is_outdated(state, current)
        or current.is_withheld != deployment.withholds(release)
        or any(is_gone(situation, each) for each in current.routing.awaited_standbys)
        or _awaits_a_needless_hand_over(situation, current, release)
        or standbys.is_another_standby_due(situation, current, release)
        or standbys.has_room_come_free(situation, current, release)
        or _gains_from_what_is_back(situation, current, release)
    )
    if has_changed:
        return Need.REPAIR if _is_dropping(situation, current) else Need.CHANGE
    if can_flip:
        return Need.FLIP
    if deployment.id in situation.memory.drain_plan.to_detour:
        return Need.DRAIN
    if _must_give_entries_back(situation, current) or current.number in situation.observed.outlived:
        return Need.CHANGE
    is_room_wanted = rest.is_link_room_wanted(situation, besides=deployment.id)
    must_give_links_back = is_room_wanted and rest.is_off_its_reservation(situation, current)
    return Need.SCHEDULE if must_give_links_back or _is_off_schedule(situation, deployment, current) else None


def _has_other_hosts(situation: Situation, current: Generation, release: Release) -> bool:
    """Copies do not count whose outage it rides out, or that its next routes would keep off for a drain."""
    hosts = usable_copies.usable_hosts(situation, current, release)
    if hosts == current.hosts:
        return False
    away = drain_plan.to_keep_off(situation, current.deployment, release).union(current.absences)
    usable, used = (
        [[host for host in row if host not in away] for row in each] for each in (hosts, current.hosts)
    )
    return usable != used


def _awaits_a_needless_hand_over(situation: Situation, current: Generation, release: Release) -> bool:
    """Say whether a register has no owner for want of a route from a holder that is no longer needed."""
    ownerless = current.keepers.keys() - current.routing.holders.keys()
    if not (ownerless and (unrouted := unrouted_hand_overs(current.routing))):
        return False
    sources = set[str]().union(*handovers.sources(situation, current, release).values())
    return all(sources.isdisjoint(reason.subjects) for reason in unrouted)


def _must_give_entries_back(situation: Situation, current: Generation) -> bool:
    """Say whether a finished hand-over or pick-up holds entries that a switch keeps for next generations."""
    for node in () if current.keepers else current.routing.entries.keys() - current.routing.lasting:
        in_use = sum(map(len, situation.state.generations.entries_by_node[node].values()))
        is_short = GENERATIONS * in_use > most_route_entries(situation.fabric, node)
        if is_short and situation.reached(node, current, Phase.CLOSED):
            return True
    return False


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
    return all(situation.hosts(release)) and not (is_next and awaits_a_copy(situation, deployment, release))


def may_need_repair(situation: Situation, deployment: Deployment) -> bool:
    """Say, at much less cost than `need_for_routes`, whether that could be a repair."""
    current = situation.state.current(deployment.id)
    if current is None:
        return False
    is_dropping = _is_dropping(situation, current)
    return is_dropping or is_hit(situation, current) or buffering.needs_pickup(situation, deployment.id)


def _is_dropping(situation: Situation, current: Generation) -> bool:
    """Say whether flows are stranded that new routes might help. They lose packets while they wait."""
    release = situation.state.release(current.release) if current.routing.stranded else None
    if release is None:
        return False
    return bool(release.excusing(current.routing, situation.lost_with_their_switches(release)).stranded)


def _gains_from_what_is_back(situation: Situation, current: Generation, release: Release) -> bool:
    """Say whether something that it had to do without has returned, and is worth new routes yet."""
    for name in situation.returning() if current.routing.stranded and not current.waits else ():
        # The switch has restarted since, or gets a rebuilt copy. Stranded packets can be buffered until it is
        # loaded.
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
    if is_flawed(situation, release, current.routing) or current.borrows_from:
        return True
    if situation.memory.awaiting_rest or rest.flips_awaiting_rest(situation):
        return True
    for endpoint in situation.endpoints_of(current):
        uplinks = situation.fabric.endpoints[endpoint].switches
        lacks_backup = len(current.routing.lasting.intersection(uplinks)) < 2
        if lacks_backup and not back.isdisjoint(uplinks):
            return True
    # While waves detour others, a later detour may well take it back at no cost.
    policy = situation.policy
    lull_s = max(current.created_s, situation.memory.detoured_s) + policy.detour_lasts_s
    return situation.now_s > min(lull_s, current.created_s + policy.amid_waves_s)


def _is_only_passing_by(situation: Situation, current: Generation, release: Release, back: set[str]) -> bool:
    """Say whether switches that are back are likely to be of no use, and others to be back in a moment.

    Flawed routes list every absent switch as missing. Amid waves they would be renewed for each switch that
    returns, and miss the next wave's.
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
    usual = usual_nodes(situation, current.deployment, release)
    return not is_rest_awaited and usual.isdisjoint(back) and not usual.isdisjoint(current.missing)


def _is_slow_to_close(situation: Situation, current: Generation) -> bool:
    """Say whether a deployment's earlier routes are still closing, with no failure to keep them.

    Its packets meet registers and ports behind the packets of all earlier routes. If new routes came faster
    than old routes close, that queue would only grow.
    """
    if situation.now_s > current.created_s + situation.policy.wait_for_closing_s:
        return False
    generations = situation.state.generations_of(current.deployment)
    closing = [each for each in generations if each.stage is Stage.COMMITTED and each is not current]
    return bool(closing) and not any(is_hit(situation, each) for each in closing)


def renew(situation: Situation, needs: Mapping[str, Need]) -> Procedure[None]:
    """Start a generation for each of these deployments, unless that would make things worse."""
    deployments = [situation.state.deployments[name] for name in needs]
    router = yield from Router.prepared(situation, deployments, may_wait=True)
    for deployment in deployments:
        yield ForSlice()
        with situation.containing_faults(deployment.id):
            if needs[deployment.id] is Need.DRAIN:
                yield from _detour_ahead_of_a_drain(situation, router, deployment)
            else:
                yield from _renew(situation, router, deployment, needs[deployment.id])
    situation.memory.orders.forget(needs)


def is_worth_trying(situation: Situation, deployment: Deployment) -> bool:
    """Say whether the search for a deployment's routes is due again, if it has failed before."""
    earlier = situation.memory.routes.get(deployment.id)
    if earlier and deployment.lacks_routes and situation.now_s > earlier.last_s + 1:
        return True  # The deployment waits for a timer, which expires with no change of the facts.
    return earlier is None or may_retry(
        situation,
        earlier,
        _scope(situation, deployment),
        after_s=0,
        back_off_s=situation.policy.routes_back_off_s,
    )


def _scope(situation: Situation, deployment: Deployment) -> SearchScope:
    """A search for routes also names the nodes that they would usually take, and are away."""
    serial = release_to_run(situation, deployment)
    release = situation.state.release(serial)
    usual = usual_nodes(situation, deployment.id, release) if release else set()
    return SearchScope([deployment.id], usual.intersection(situation.state.nodes.out_of_service), serial)


def _renew(situation: Situation, router: "Router", deployment: Deployment, need: Need) -> Procedure[None]:
    proposal, obstacles = yield from router.propose(situation, deployment)
    current, coming = situation.state.current(deployment.id), situation.state.next_release(deployment)
    if (
        coming
        and (isinstance(proposal, Refusal) or obstacles or avoidable_harm(situation, proposal))
        and counted_on(situation, deployment, coming)
    ):
        # This does not count as a setback. The release gets its routes in the usual way, once its switches
        # are back.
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

    leaving = frozenset() if need is Need.REPAIR else _awaiting_a_detour(situation, current)
    if isinstance(proposal, Refusal):
        obstacles = proposal.reasons
    elif deployment.lacks_routes:
        if need is not Need.REPAIR and (reasons := _passing_flaws(situation, proposal)):
            obstacles = reasons
        else:
            install(situation.state, proposal)
    elif current and (reasons := _harm_of_renewing(situation, current, proposal, leaving)):
        obstacles = reasons
    elif need is Need.SCHEDULE and _holds_unscheduled_room(situation, proposal):
        obstacles = (Reason("rollout", "The routes that were rehearsed for it cannot be laid."),)
    elif need is not Need.FLIP or not obstacles:
        if current and need is Need.REPAIR:
            keep_room_of_detour(situation.state, current)
        install(situation.state, proposal)
        record_detour(situation, current or proposal, proposal, leaving)
    if current and not situation.state.pending(deployment.id):
        # The routes that were to free these switches were never committed, and there are no others now.
        crossed = current.routing.lasting.difference(
            () if need in (Need.REPAIR, Need.CHANGE) else current.absences
        )
        for switch in sorted(crossed.intersection(situation.switches_in(AdminState.DRAINING))):
            _give_back(situation, switch)

    _note_setback(situation, deployment, obstacles)


def _harm_of_renewing(
    situation: Situation, current: Generation, proposal: Generation, leaving: frozenset[str]
) -> tuple[Reason, ...]:
    if leaving:
        return objections(situation, current, proposal, leaving)
    return needless_harm(situation, current, proposal)


def _awaiting_a_detour(situation: Situation, current: Generation | None) -> frozenset[str]:
    """Return the switches that wait for a generation's successor, so that they can be reprogrammed."""
    return (
        situation.claimed_for_loading() & current.routing.lasting
        if current and not current.ride
        else frozenset()
    )


def objections(
    situation: Situation,
    before: Generation,
    after: Generation,
    switches: frozenset[str],
    *,
    allow_drops: bool = False,
) -> tuple[Reason, ...]:
    """List what a detour round some switches would cost its deployment: flows, links, cells or a standby."""
    current = situation.state.current(after.deployment)
    if after.release is not None and (
        reasons := harm(before.routing, after.routing, allow_drops=allow_drops)
    ):
        return reasons
    if current and not allow_drops and (reasons := needless_harm(situation, current, after)):
        return reasons
    return handovers.pinned_by(situation, current, after, switches) or standbys.lost_standbys(
        situation, before.routing, after.routing, switches
    )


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
        situation.memory.detoured_s = situation.now_s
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
        failure = note_failure(situation, earlier, _scope(situation, deployment), obstacles)
        is_a_flip = release_to_run(situation, deployment) != deployment.serving
        may_pass = is_a_flip and not rest.are_routes_at_rest(situation, besides=deployment.id)
        setbacks[deployment.id] = replace(failure, may_pass=may_pass)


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
    """Reserve a detour round drained switches that a repair or a stop will end. It may be the only detour.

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
    draft = situation.draft()
    for switch in draining:
        draft.transition(switch, Cause.NEEDED)
    better, _ = yield from router.propose(draft, situation.state.deployments[current.deployment])
    if isinstance(better, Refusal):
        return False
    if not (
        newly_stranded(better.routing, proposal.routing) or worsened_links(better.routing, proposal.routing)
    ):
        return False
    if needless_harm(draft, current, better):
        return False  # Those routes would not be laid either, and the switches only be claimed again.
    for switch in sorted(better.routing.lasting & draining):
        _give_back(situation, switch)
    return True


def _give_back(situation: Situation, switch: str) -> None:
    situation.transition(switch, Cause.NEEDED)
    situation.memory.given_back[switch] = situation.state.node(switch).pipeline.number


def install(state: State, generation: Generation) -> None:
    """Make a generation the pending one of its deployment."""
    if pending := state.pending(generation.deployment):
        del state.generations[pending.number]
    state.generations[generation.number] = generation
    if release := state.release(generation.release):  # It may come from a backup, or from an older store.
        note_owner(state, generation.deployment, release)
