"""Takes switches out of service, to reprogram them or for maintenance, and brings them back.

A switch begins to drain only together with new routes for all that cross it, and only if those do no harm.
It is touched only once it has reported that every entry on it is closed. `lifecycle.py` has the legal moves.
"""

import enum
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from dataclasses import replace
from functools import partial
from typing import NamedTuple

from tasuki.fabric import Reason, Refusal
from tasuki.forwarding import LoadedSegment, Phase, Pipeline
from tasuki.rollout import buffering, custody, fairness, generations, rehearsal, rest, standbys
from tasuki.rollout.budget import generations_to_reprogram
from tasuki.rollout.flips import lent_releases
from tasuki.rollout.giving_up import said_off
from tasuki.rollout.hardware import restarts
from tasuki.rollout.harms import harm, needless_harm, newly_stranded
from tasuki.rollout.indexed import inverted
from tasuki.rollout.jobs import Procedure, in_worker
from tasuki.rollout.lifecycle import AdminState, Cause
from tasuki.rollout.phases import note_moments
from tasuki.rollout.plans import Plan, plans_of, unsettled_deployments
from tasuki.rollout.room import (
    Wanted,
    lasting_entries,
    releases_by_host,
    stale_switches,
    wanted_by,
    wanted_segments,
    wanted_when_empty,
    wanting,
)
from tasuki.rollout.router import Router, route_job, unreserved_entries
from tasuki.rollout.routes import install, record_detour
from tasuki.rollout.situation import Situation, in_words
from tasuki.rollout.state import Deployment, Generation, Release, Stage, State, Step

# Switches that are out of service, or on their way


def advance(situation: Situation, *, may_take: bool = True) -> None:
    """Move on the switches that have begun to drain. Empty ones stay, unless it `may_take` those."""
    state = situation.state
    if not state.nodes.out_of_service:
        return
    wanted, maintained = wanted_segments(state), state.under_maintenance()
    maybe_needed = situation.recallable() if _are_flows_waiting(situation) else frozenset()
    for switch in situation.switches_in(AdminState.REPROGRAMMING):
        _finish_loading(situation, switch)
    for switch in situation.switches_in(AdminState.DRAINED):
        if switch in maintained or state.node(switch).is_restarting:
            continue
        if _lacks_a_segment(situation, switch, wanted_when_empty(state)):
            _start_loading(situation, switch, Cause.EMPTY_FOR_LOADING)
        else:
            situation.transition(switch, Cause.RELEASED)
    to_collect, worthwhile = _being_collected(situation), fairness.without_waiting(situation, wanted)
    to_restart = restarts.due(situation)
    for switch in situation.switches_in(AdminState.DRAINING):
        if situation.up(switch) and (reasons := cannot_empty(situation, switch)):
            _block(situation, switch, reasons)
            situation.transition(switch, Cause.RELEASED)
            continue
        if switch in maintained:
            if may_take and switch not in maybe_needed and is_empty(situation, switch):
                situation.transition(switch, Cause.EMPTY_FOR_MAINTENANCE)
                situation.record("drained", f"{switch} is drained.", switches=(switch,))
            continue
        if switch in to_restart and not state.node(switch).blocked:
            continue
        is_to_be_loaded = switch in to_collect or _lacks_a_segment(situation, switch, worthwhile)
        if state.node(switch).blocked or not is_to_be_loaded:
            situation.transition(switch, Cause.RELEASED)
        elif may_take and is_empty(situation, switch):
            _start_loading(situation, switch, Cause.EMPTY_FOR_LOADING)


def take_back_loaded(situation: Situation) -> None:
    """Put switches whose outage has ended in service, so that early routes can be committed in this step."""
    loading = filter(situation.up, situation.switches_in(AdminState.REPROGRAMMING))
    if any(situation.observed.reports[switch].generations and situation.loaded(switch) for switch in loading):
        advance(situation, may_take=False)


def reload(situation: Situation, restarted: list[str]) -> None:
    """Load switches that have restarted, before routes return: on full links those may never leave again."""
    wanted, maintained = wanted_when_empty(situation.state), situation.state.under_maintenance()
    for switch in restarted:
        if situation.admin_state(switch) is AdminState.REPROGRAMMING:
            _end_loading(situation, switch)
        admin_state = situation.admin_state(switch)
        is_leaving = admin_state is AdminState.DRAINING and switch in maintained
        if switch in wanted and not is_leaving and admin_state is not AdminState.DRAINED:
            _start_loading(situation, switch, Cause.EMPTY_AFTER_RESTART)


def _lacks_a_segment(situation: Situation, switch: str, wanted: Wanted) -> bool:
    return not situation.loaded(switch).issuperset(wanted.get(switch, ())) and situation.up(switch)


def _all_that_lack(situation: Situation, wanted: Wanted) -> list[str]:
    """List the switches that lack a segment, at least of the deployments in focus.

    Few steps change that, so the last answer for all of them is kept.
    """
    if situation.focus is not None:
        state = situation.state
        suspects = [*state.nodes.blocked, *_awaiting_rest(situation)]
        for deployment in situation.in_focus():
            copies = wanted_by(state.release(deployment.serving), state.next_release(deployment))
            suspects += [switch for switch, _ in copies]
        return [switch for switch in dict.fromkeys(suspects) if _lacks_a_segment(situation, switch, wanted)]
    known = situation.known_of_switches()
    asked, lacking = known.get(_all_that_lack, (None, list[str]()))
    if asked is not wanted:
        lacking = sorted(switch for switch in wanted if _lacks_a_segment(situation, switch, wanted))
        known[_all_that_lack] = wanted, lacking
    return list(lacking)


def is_empty(situation: Situation, switch: str) -> bool:
    """Say whether no packet and no register write can be on a switch, or come to it, nor any cells."""
    if custody.is_keeper(situation, switch) or (
        situation.up(switch) and situation.observed.reports[switch].counting
    ):
        return False
    for generation in situation.state.generations.on(switch):
        if generation.stage is Stage.PENDING:
            return False
        has_closed = situation.reached(switch, generation, Phase.CLOSED)
        if switch in generation.routing.lasting and generation.stage is Stage.COMMITTED:
            if not has_closed or generation is situation.state.current(generation.deployment):
                return False
        elif situation.up(switch) and not has_closed:
            return False
    return not may_carry_unheard(situation, switch)


def may_carry_unheard(situation: Situation, switch: str) -> tuple[Reason, ...]:
    """Say why a switch that is out of reach is not taken for empty. Leave to drop packets overrules that."""
    if situation.up(switch) or switch in situation.state.may_drop():
        return ()
    return generations.out_of_reach(situation, switch)


def cannot_empty(situation: Situation, switch: str) -> tuple[Reason, ...]:
    """Say why a switch in reach would not become empty, however long it drained."""
    return (
        held_by_failing_writes(situation, switch)
        or custody.held_for_silent_holders(situation, switch)
        or custody.held_for_want_of_an_owner(situation, switch)
    )


def held_by_failing_writes(situation: Situation, switch: str) -> tuple[Reason, ...]:
    """Say why a switch cannot be emptied, if a deployment crosses it whose detour would stay lagging.

    One round a switch that only forwards has the same hosts, and does not wait for what they fail to apply.
    """
    state = situation.state
    for name in sorted(situation.observed.failing & state.deployments.keys()):
        deployment, current = state.deployments[name], state.current(name)
        if current is None or deployment.target is None or switch not in current.routing.lasting:
            continue
        if any(switch in hosts for hosts in current.hosts) or _has_long_lagged(situation, name):
            message = f"{deployment.name} cannot move, since a switch fails to apply a write to its entries."
            remedy = "Mend what that switch's log names, or delete the deployment."
            return (Reason("writes", message, subjects=(deployment.name,), remedy=remedy),)
    return ()


def _has_long_lagged(situation: Situation, name: str) -> bool:
    pending = situation.state.pending(name)
    if pending is None or pending.number not in situation.observed.lagging:
        return False
    return situation.now_s > pending.created_s + situation.policy.wait_for_rest_s


def order_pipeline(
    situation: Situation, switch: str, segments: Mapping[str, LoadedSegment], cause: Cause
) -> None:
    pipeline = Pipeline(situation.state.next_serial(), tuple(segments[name] for name in sorted(segments)))
    situation.transition(switch, cause)
    situation.update_node(switch, pipeline=pipeline, ordered_s=situation.now_s)


def _start_loading(situation: Situation, switch: str, cause: Cause) -> None:
    state = situation.state
    segments = wanted_when_empty(state).get(switch, {})
    added = segments.keys() - situation.loaded(switch)
    order_pipeline(situation, switch, segments, cause)
    if not segments:
        message = f"{switch} holds only retired segments, and is being emptied."
        situation.record("reprogramming", message, switches=(switch,))
    for deployment in map(state.deployments.__getitem__, sorted(wanting(state, switch))):
        coming = state.next_release(deployment)
        if coming and any(segment.id in added for segment in coming.chain.segments):
            note_moments(situation, deployment.id, coming.version, loading_s=situation.now_s)
            details = {"deployment": deployment.id, "version": coming.version, "switches": (switch,)}
            situation.record("reprogramming", f"{switch} is empty, and is being reprogrammed.", **details)


def _finish_loading(situation: Situation, switch: str) -> None:
    if not situation.up(switch):
        # It stays out of service, since its order may yet be carried out.
        if switch in situation.state.under_maintenance():
            _grant_while_away(situation, switch)
        return
    report, ordered = situation.observed.reports[switch], situation.state.node(switch).pipeline
    if report.reprogramming or situation.state.node(switch).is_restarting:
        return
    if report.pipeline == ordered.number:
        _end_loading(situation, switch)
        situation.record("reprogrammed", f"{switch} is reprogrammed.", switches=(switch,))
        # If it lacks yet another segment it must be claimed anew: buffered packets cannot wait for ever.
        if _are_flows_waiting(situation) and switch in situation.reprogramming():
            situation.transition(switch, Cause.NEEDED)
        elif switch in situation.reprogramming() and switch not in releases_by_host(situation.state.releases):
            situation.transition(switch, Cause.RELEASED)  # The release that it is for may yet be stored.
    elif report.rejected and report.rejected_revision >= ordered.number:
        _end_loading(situation, switch)
        _block(situation, switch, (Reason("rejected", report.rejected, subjects=(switch,)),))
        situation.record("rejected", f"{switch} rejected its pipeline: {report.rejected}", switches=(switch,))


def _grant_while_away(situation: Situation, switch: str) -> None:
    """Grant a switch that fell silent while it was being loaded, or say what cannot do without it."""
    setback = situation.memory.drains.get(switch) if situation.state.node(switch).blocked else None
    if not situation.may_retry(setback, situation.facts(), after_s=situation.policy.retry_drain_s):
        return
    allow_drops = switch in situation.state.may_drop()
    if reasons := _reserve(situation, rehearsal.rehearse_drain(situation, [switch], allow_drops=allow_drops)):
        _block(situation, switch, reasons)
    else:
        situation.update_node(switch, blocked=())
        situation.transition(switch, Cause.EMPTY_FOR_MAINTENANCE)


def _end_loading(situation: Situation, switch: str) -> None:
    situation.transition(switch, Cause.LOADING_ENDED)
    if switch in situation.state.under_maintenance():
        # It was claimed only for a moment. To stay away, it must be claimed for that.
        situation.transition(switch, Cause.RELEASED)


def _are_flows_waiting(situation: Situation) -> bool:
    """Say whether packets are buffered until a switch that is being reprogrammed returns."""
    laid = situation.state.generations.unusual
    return any(g.waits and g.routing.stranded for g in laid) and bool(situation.reprogramming())


# Claiming more of them


class Claims(enum.Enum):
    """Which switches a step may claim."""

    UNCROSSED = "those to be loaded that no routes cross"
    QUICK = "those to be loaded that have not been tried in vain, once their detours have been found"
    ALL = "any, even if the step has to wait for workers"


def claim(situation: Situation, claims: Claims = Claims.ALL) -> Procedure[Situation]:
    """Begin to drain as many more switches as can safely go together. Maintenance goes first.

    Returns the draft to go on with, which may be another than the one that it was given.
    """
    state, wanted = situation.state, wanted_segments(situation.state)
    _end_recalls(situation, wanted)
    _recall_for_edits(situation)
    _recall_before_first_routes(situation)
    maintained = state.under_maintenance()
    lacking = [switch for switch in _all_that_lack(situation, wanted) if switch not in maintained]
    for switch in state.nodes.blocked:
        if switch not in maintained and switch not in lacking and switch not in restarts.due(situation):
            situation.update_node(switch, blocked=())

    ready, worthwhile = _ready_to_drain(situation), fairness.without_waiting(situation, wanted)
    lacking = [switch for switch in lacking if _lacks_a_segment(situation, switch, worthwhile)]
    for switch in _awaiting_rest(situation):
        if situation.admin_state(switch) is not AdminState.IN_SERVICE or switch not in (*ready, *lacking):
            del situation.memory.awaiting_rest[switch]
    _forget_unexplained_setbacks(situation, [*ready, *lacking])
    to_drain = _due(situation, ready) if claims is Claims.ALL else []
    if situation.reprogramming():
        # One that needs its leave to drop must be due at the moment when none is away, however short that is.
        needing_drops = state.may_drop().intersection(situation.memory.drains)
        to_drain = [switch for switch in to_drain if switch not in needing_drops]
    if to_drain and lent_releases(situation):
        # Detours for maintenance last, so none may start from borrowed room. That is soon given back.
        return situation
    # To seek the harmless ones among switches that are off takes dozens of rehearsals, and saves no packet.
    off = [each for each in sorted(said_off(state).intersection(to_drain)) if not _crossing(state, [each])]
    situation = yield from _claim_or_halve(situation, off, allow_drops=True)
    to_drain = [switch for switch in to_drain if switch not in off]
    situation = yield from _claim_harmless(situation, to_drain, claims)
    if not situation.reprogramming():
        refused = [s for s in to_drain if situation.admin_state(s) is AdminState.IN_SERVICE]
        to_force = [switch for switch in refused if switch in state.may_drop()]
        situation = yield from _claim_or_halve(situation, to_force, allow_drops=True)
    elif any(situation.in_service(switch) for switch in state.may_drop().intersection(ready)):
        # Drops are allowed only once all that are away for a moment are back, so no more may leave.
        return situation

    if _are_flows_waiting(situation):
        # They have no routes yet, so nothing would show that they need the next switch too.
        return situation
    to_load = _due(situation, lacking)
    is_rest_awaited = _awaiting_rest(situation) and not rest.are_routes_at_rest(situation)
    if is_rest_awaited or rest.flips_awaiting_rest(situation):
        to_load = [switch for switch in to_load if switch in situation.memory.awaiting_rest]
    elif not to_load:
        if not (to_restart := restarts.to_claim(situation)):
            return (yield from _collect(situation, claims))
        to_load = _due(situation, to_restart)
    return (yield from _claim_harmless(situation, to_load, claims))


def _forget_unexplained_setbacks(situation: Situation, awaited: list[str]) -> None:
    """Have each awaited switch tried again that is not shown as blocked, even against the same facts.

    Its reasons went with an earlier request or edit, and nothing else would ever store new ones.
    """
    memory = situation.memory
    for switch in memory.drains.keys() & awaited:
        if not situation.state.node(switch).blocked and switch not in memory.awaiting_rest:
            del memory.drains[switch]


def _awaiting_rest(situation: Situation) -> list[str]:
    """List the switches that have the right of way, the one that has waited longest first."""
    return [name for name in situation.memory.awaiting_rest if name in situation.fabric.switches]


def _recall_for_edits(situation: Situation) -> None:
    """Have copies that cannot move loaded before a drain, if an edit needs them or the drain is blocked."""
    state = situation.state
    for deployment in unsettled_deployments(state):
        coming = state.next_release(deployment)
        if coming is None or not deployment.is_stuck_on(coming):
            continue
        for switch, segment in wanted_by(state.release(deployment.serving), coming):
            if switch not in state.under_maintenance() or not situation.in_service(switch):
                continue
            is_staying = state.node(switch).blocked and switch not in state.may_drop()
            is_needed = is_staying or (state.awaits_flip(deployment) and switch in coming.switches)
            if is_needed and segment.id not in situation.loaded(switch):
                message = f"It must first be loaded for version {coming.version} of {deployment.name}."
                situation.update_node(switch, recalled=(Reason("rollout", message),), blocked=())
                situation.memory.drains.pop(switch, None)


def _recall_before_first_routes(situation: Situation) -> None:
    """Have the copies that a restore has emptied loaded on switches under maintenance too.

    Those stay in service until their copies have moved, and once routes cross them they may never be free.
    """
    state = situation.state
    for deployment in [
        each for each in unsettled_deployments(state) if state.maintenance and each.lacks_routes
    ]:
        staying = set(filter(situation.in_service, state.under_maintenance() - state.may_drop()))
        for switch, segment in wanted_by(state.release(deployment.serving), state.next_release(deployment)):
            is_lacking = switch in staying and segment.id not in situation.loaded(switch)
            if is_lacking and is_empty(situation, switch):
                message = f"It must first be loaded for {deployment.name}."
                situation.update_node(switch, recalled=(Reason("rollout", message),), blocked=())
                situation.memory.drains.pop(switch, None)


def _end_recalls(situation: Situation, wanted: Wanted) -> None:
    """Put recalled switches under maintenance again, once they have done what they were recalled for."""
    state = situation.state
    if not state.nodes.recalled:
        return
    recalled = {name: node.recalled[0].code for name, node in state.nodes.recalled.items()}
    done = {s for s in recalled if situation.in_service(s) and not _lacks_a_segment(situation, s, wanted)}
    # Stranded flows may need all of theirs together, and none once they have a path.
    for_flows = {switch for switch, code in recalled.items() if code == "no_path"} - state.may_drop()
    if not any(each.routing.stranded for each in state.newest_generations().values()):
        done.update(for_flows.difference(state.nodes.out_of_service))
    elif not for_flows <= done:
        done -= for_flows
    for switch in recalled:
        allows_drops_again = recalled[switch] == "no_path" and switch not in for_flows
        if switch in done or allows_drops_again or switch not in state.requested():
            situation.update_node(switch, recalled=())


def is_a_drain_overdue(situation: Situation) -> bool:
    """Say whether a switch that was asked for long ago waits only to be claimed, perhaps with drops."""
    state, long_ago_s = situation.state, situation.now_s - situation.policy.stalled_after_s
    overdue: set[str] = set()
    for request in state.maintenance.values():
        overruled = ("no_path", "copies") if request.allow_drops else ()
        for switch in filter(
            situation.in_service, request.switches if request.created_s < long_ago_s else ()
        ):
            if all(reason.code in overruled for reason in state.node(switch).blocked):
                overdue.add(switch)
    return bool(overdue) and not overdue.isdisjoint(_ready_to_drain(situation))


def _ready_to_drain(situation: Situation) -> list[str]:
    """List the switches under maintenance that no copy is still to leave.

    While a crowd of deployments is moving, those that routes cross wait for a while too. Otherwise each that
    became free would have everyone who crosses it routed again. The others then go in batches, since each
    claim must rehearse all the moves.
    """
    state, policy, plan = situation.state, situation.policy, situation.memory.drain_plan
    if not (maintained := state.under_maintenance()):
        return []
    awaiting = _awaiting_moves(plans_of(state)).keys() & maintained
    ready = maintained - awaiting
    if ready and (
        len(awaiting) >= policy.fewest_in_a_crowd or (plan.is_crowded and (awaiting or plan.to_detour))
    ):
        age_s = situation.now_s - max(request.created_s for request in state.maintenance.values())
        if 0 <= age_s < policy.patience_s(len(maintained)):
            if situation.now_s < plan.claimed_s + policy.crowded_claims_every_s:
                return sorted(ready - plan.leaving)
            ready = ready.difference(*(each.routing.lasting for each in state.newest_generations().values()))
    return sorted(ready)


@inverted
def _awaiting_moves(plan: Plan) -> Mapping[str, bool]:
    """Name the switches that stay in service until the copies that replace theirs have taken over."""
    releases = () if plan.deployment.is_stuck_on(plan.coming) else filter(None, (plan.serving, plan.coming))
    return {switch: True for release in releases for switch in release.switches}


def _due(situation: Situation, switches: list[str]) -> list[str]:
    """Keep the switches that are in service, and have not been tried in vain against the present facts.

    Those with the right of way go first, once the rest that they await has come.
    """
    in_service = [switch for switch in switches if situation.admin_state(switch) is AdminState.IN_SERVICE]
    setbacks, after_s = situation.memory.drains, situation.policy.retry_drain_s
    if setbacks.keys().isdisjoint(in_service):
        return in_service
    facts, awaiting = situation.facts(), _awaiting_rest(situation)
    due = [switch for switch in awaiting if switch in in_service and _has_waited(situation, switch)]
    for switch in in_service:
        if switch not in awaiting and situation.may_retry(setbacks.get(switch), facts, after_s=after_s):
            due.append(switch)
    return due


def _has_waited(situation: Situation, switch: str) -> bool:
    """Say whether a failure to drain a switch would now be final."""
    since_s = situation.memory.awaiting_rest.get(switch, situation.now_s)
    is_overdue = not since_s <= situation.now_s < since_s + situation.policy.wait_for_rest_s
    return is_overdue or rest.are_routes_at_rest(situation)


def _claim_harmless(situation: Situation, switches: list[str], claims: Claims) -> Procedure[Situation]:
    """Pick by cheap checks those that might go together, and give routing the last word on them."""
    if claims is Claims.UNCROSSED:
        switches = [switch for switch in switches if not situation.state.generations.on(switch)]
    if not switches:
        return situation
    outage = situation.outage()
    away, chosen = {*outage.nodes, *outage.draining}, []
    returning = set(situation.reprogramming())
    needs, maintained = needs_by_switch(situation, switches), situation.state.under_maintenance()
    for switch in switches:
        unmet = [need for need in needs.get(switch, ()) if need.one_of - away == {switch}]
        if not unmet:
            chosen.append(switch)
            away.add(switch)
            if situation.up(switch) and switch not in maintained:
                returning.add(switch)
        elif any(returning.isdisjoint(need.one_of) for need in unmet):
            _block(situation, switch, tuple(need.reason for need in unmet))
    if maintained.isdisjoint(chosen) and situation.memory.drains.keys().isdisjoint(chosen):
        chosen = _with_detours_at_hand(situation, chosen)
    elif claims is not Claims.ALL:
        return situation
    if len(chosen) > 1 and situation.memory.drains.keys().isdisjoint(chosen):
        trial, reasons, _ = yield from _try_claiming(situation, chosen, allow_drops=False)
        if not reasons and not (yield from _lasting_harm(trial, chosen, allow_drops=False)):
            return _begin_draining(trial, chosen)
    return (yield from _claim_sifted(situation, chosen))


def _with_detours_at_hand(situation: Situation, switches: list[str]) -> list[str]:
    """Order the detours round these switches, and keep those that need not await any.

    Those that become due together go together, so that a deployment detours once. None joins a wave whose
    detours are ordered, or those would have to be ordered again.
    """
    state, orders = situation.state, situation.memory.orders
    waves = [kept for wave in orders.waves if (kept := [switch for switch in wave if switch in switches])]
    detouring = {each.id for wave in waves for each in _crossing(state, wave)}
    waiting, new_wave = set(), []
    for switch in sorted(set(switches).difference(*waves)):
        crossing = {each.id for each in _crossing(state, [switch])}
        if not crossing.isdisjoint(detouring):
            waiting.add(switch)
        elif crossing:
            new_wave.append(switch)
    orders.waves = []
    for wave in filter(None, (*waves, new_wave)):
        trial = situation.draft()
        for switch in wave:
            trial.transition(switch, Cause.CLAIMED)
        if Router.order(trial, _crossing(trial.state, wave)):
            orders.waves.append(wave)
            waiting.update(wave)
    return [switch for switch in switches if switch not in waiting]


def _claim_sifted(given: Situation, switches: list[str]) -> Procedure[Situation]:
    """Claim those that a rough routing lets go together. If none can, the others are tried one by one."""
    rejected: dict[str, tuple[Reason, ...]] = {}
    if len(switches) > 1:
        jobs = []
        for deployment in _crossing(given.state, switches):
            with given.containing_faults(deployment.id):
                if release := given.state.release(given.state.generations_of(deployment.id)[-1].release):
                    jobs.append(route_job(given, deployment, release))
        rejected = yield from in_worker(given, partial(rehearsal.sift, switches, jobs), is_the_planners=True)
    together = [switch for switch in switches if switch not in rejected]
    if any(switch in rejected and switch in given.memory.awaiting_rest for switch in switches[:1]):
        together = []  # It has the right of way, and may yet go by itself, on borrowed room.
    situation = yield from _claim_or_halve(given, together, allow_drops=False)
    for switch, reasons in rejected.items():
        if situation is given:
            situation = yield from _claim_or_halve(given, [switch], allow_drops=False)
        else:
            _block(situation, switch, reasons, may_pass=True)
    return situation


class Necessity(NamedTuple):
    """Traffic needs one of these switches, and `reason` says so to whoever asks for the last."""

    one_of: frozenset[str]
    reason: Reason


def needs_by_switch(situation: Situation, switches: Collection[str]) -> Mapping[str, list[Necessity]]:
    """List for each of these the segments of which it runs a copy, and the endpoints that it serves."""
    state, needs = situation.state, defaultdict(list)
    fabric, users = situation.fabric, _serving_by_host_or_rack(plans_of(state))
    racks = fabric.endpoints.keys() & set[str]().union(*(fabric.neighbours[switch] for switch in switches))
    nearby = {name: each for node in (*switches, *racks) for name, each in users.get(node, {}).items()}
    for _, serving in sorted(nearby.items()):
        for need in _necessities(situation, serving):
            for switch in need.one_of:
                needs[switch].append(need)
    return needs


@inverted
def _serving_by_host_or_rack(plan: Plan) -> Mapping[str, Release]:
    if (serving := plan.serving) is None or plan.deployment.lacks_routes:
        return {}
    return dict.fromkeys(
        (*serving.switches, *(port.endpoint for port in serving.chain.service.ports)), serving
    )


def _necessities(situation: Situation, serving: Release) -> list[Necessity]:
    name, needs = serving.chain.name, []
    for number, segment in enumerate(serving.chain.segments):
        hosts = set()
        for copy in serving.placement.copies[number]:
            is_loading = situation.admin_state(copy.switch) is AdminState.REPROGRAMMING
            if is_loading or segment.id in situation.loaded(copy.switch):
                hosts.add(copy.switch)
        message = f"It runs the last copy of segment {number} of {name}, which all its flows need."
        reason = Reason("copies", message, subjects=(name,), remedy="Make room for another copy.")
        needs.append(Necessity(frozenset(hosts), reason))
    for port in serving.chain.service.ports:
        endpoint = port.endpoint
        message = f"It is the last switch of {endpoint}: all flows of {name} at port {port.port} need it."
        reason = Reason(
            "no_path", message, subjects=(name, endpoint), remedy="Allow drops, or move the port."
        )
        needs.append(Necessity(frozenset(situation.fabric.neighbours.get(endpoint, ())), reason))
    return needs


def _claim_or_halve(situation: Situation, switches: list[str], *, allow_drops: bool) -> Procedure[Situation]:
    """Claim all these switches at once, or else each half of them, down to single ones that are blocked.

    The last resort for a single one is its step of the schedule.
    """
    if not switches:
        return situation
    attempt = partial(_try_claiming, situation, switches, allow_drops=allow_drops)
    trial, reasons, harmed = yield from attempt()
    if len(switches) == 1 and reasons and reasons[0].code == "link_capacity":
        if lenders := _waiting_for(situation, switches[0]):
            trial, reasons, harmed = yield from attempt(lenders=lenders)
        if harmed:
            # Another's detour may have taken the only room that this one could use.
            trial, reasons, _ = yield from attempt(lenders=lenders, first=harmed)
    for step in situation.state.steps.get(switches[0], ()) if len(switches) == 1 else ():
        if reasons:
            lenders = _waiting_for(situation, switches[0])
            scheduled, flaws, _ = yield from attempt(lenders=lenders, step=step)
            if not flaws:
                trial, reasons = scheduled, ()
    may_pass = bool(reasons)
    if not (reasons := reasons or (yield from _lasting_harm(trial, switches, allow_drops=allow_drops))):
        return _begin_draining(trial, switches)
    if len(switches) == 1:
        _block(situation, switches[0], reasons, may_pass=may_pass)
        return situation
    middle = len(switches) // 2
    situation = yield from _claim_or_halve(situation, switches[:middle], allow_drops=allow_drops)
    return (yield from _claim_or_halve(situation, switches[middle:], allow_drops=allow_drops))


def _begin_draining(trial: Situation, switches: list[str]) -> Situation:
    trial.memory.claimed_s = trial.now_s
    trial.memory.orders.forget(each.deployment for each in trial.state.generations.on(*switches))
    trial.record("draining", f"Draining begins on {in_words(switches)}.", switches=tuple(switches))
    for switch in switches:
        trial.memory.drains.pop(switch, None)
        trial.memory.awaiting_rest.pop(switch, None)
    return trial


def _crossing(state: State, switches: list[str]) -> list[Deployment]:
    """List the deployments that need new routes if these switches go, in the order in which they get them."""
    crossing = []
    for name in sorted({generation.deployment for generation in state.generations.on(*switches)}):
        if state.current(name) and _would_lose_a_part(state, state.generations_of(name)[-1], switches):
            crossing.append(state.deployments[name])
    return crossing


def _would_lose_a_part(state: State, newest: Generation, switches: list[str]) -> bool:
    """An early generation takes over only after an outage, so the current one must leave the switches too."""
    current = state.current(newest.deployment) if newest.loading else None
    return any(each and not each.routing.lasting.isdisjoint(switches) for each in (newest, current))


def _waiting_for(situation: Situation, switch: str) -> frozenset[int]:
    """Return the releases that do not flip before a switch is loaded, and can lend its detours their room.

    Nothing is lent while switches are drained for maintenance, since detours round those do not end.
    """
    state, serials = situation.state, set()
    if switch in state.under_maintenance() or rehearsal.granted_switches(situation):
        return frozenset()
    for deployment in unsettled_deployments(state):
        coming = state.next_release(deployment)
        if coming and coming.serial != deployment.serving:
            for segment, copy in coming.copies():
                if copy.switch == switch and not copy.late and segment.id not in situation.loaded(switch):
                    serials.add(coming.serial)
    return frozenset(serials)


def _lasting_harm(
    trial: Situation, switches: list[str], *, allow_drops: bool
) -> Procedure[tuple[Reason, ...]]:
    if switches[0] not in trial.state.under_maintenance() or not rehearsal.is_anything_at_stake(trial):
        return ()
    rehearsing = partial(rehearsal.rehearse_drain, switches=switches, allow_drops=allow_drops)
    return _reserve(trial, (yield from in_worker(trial, rehearsing, is_the_planners=True)))


def _reserve(situation: Situation, verdict: Refusal | rehearsal.Rehearsed) -> tuple[Reason, ...]:
    """Store the detours and the schedule that the rehearsal of a drain has found, or return its reasons."""
    if isinstance(verdict, Refusal):
        return verdict.reasons
    for serial, detour in verdict.detours.items():
        situation.state.releases[serial] = situation.state.releases[serial].with_detour(detour)
    verdict.schedule.put_into(situation.state)
    return ()


def _try_claiming(
    situation: Situation,
    switches: list[str],
    *,
    allow_drops: bool,
    lenders: frozenset[int] = frozenset(),
    first: str | None = None,
    step: Step = (),
) -> Procedure[tuple[Situation, tuple[Reason, ...], str | None]]:
    """Claim switches in a new draft, with routes around them for all that cross them, `first` before others.

    Returns the draft, any reasons against it, and the deployment that they concern unless it went first.
    """
    trial = situation.draft()
    for switch in filter(situation.up, switches):
        if held := cannot_empty(situation, switch):
            return trial, held, None
    for switch in switches:
        trial.transition(switch, Cause.CLAIMED)
        trial.update_node(switch, blocked=())
    state = trial.state
    crossing = sorted(_crossing(state, switches), key=lambda deployment: deployment.id != first)
    router = yield from Router.prepared(trial, crossing, lenders, step=step)
    for deployment in crossing:
        message = f"{deployment.name} cannot be routed, by a fault of the leader's. Its log has the details."
        reasons: tuple[Reason, ...] = (Reason("internal", message, subjects=(deployment.name,)),)
        with trial.containing_faults(deployment.id):
            reasons = yield from _detour(
                trial, router, deployment, frozenset(switches), allow_drops=allow_drops
            )
        if reasons:
            reasons = tuple(_naming(deployment, reason) for reason in reasons)
            return trial, reasons, None if deployment is crossing[0] else deployment.id
    return trial, (), None


def _naming(deployment: Deployment, reason: Reason) -> Reason:
    """Say whose detour a full link has no room for, since the operator cannot tell that from the link."""
    if reason.code != "link_capacity":
        return reason
    return replace(
        reason,
        message=f"The detour of {deployment.name} does not fit. {reason.message}",
        remedy="Add capacity beside this link, or lower the demand of a deployment that crosses it.",
    )


def _detour(
    trial: Situation, router: Router, deployment: Deployment, switches: frozenset[str], *, allow_drops: bool
) -> Procedure[tuple[Reason, ...]]:
    """Install one deployment's routes around the switches, unless there are reasons not to."""
    state = trial.state
    current, before = state.current(deployment.id), state.generations_of(deployment.id)[-1]
    if current and before.loading:
        before = current
    if current and allow_drops and not buffering.is_dropping(trial, current):
        # A silent node may be forwarding as well as ever, and the leave does not cover its registers.
        for node in sorted(current.routing.lasting - current.invited):
            if not trial.up(node):
                message = f"{deployment.name} cannot move until {node}, which is out of reach, answers again."
                return (Reason("out_of_reach", message, subjects=(deployment.name, node)),)
    after, _ = yield from router.propose(trial, deployment)
    if isinstance(after, Refusal):
        return after.reasons
    other = yield from router.still_cut_off(trial, deployment, after)
    if other and not newly_stranded(before.routing, other.routing):
        after = other
    if after.release is not None and (
        reasons := harm(before.routing, after.routing, allow_drops=allow_drops)
    ):
        return reasons
    if current and not allow_drops and (reasons := needless_harm(trial, current, after)):
        return reasons
    if reasons := custody.pinned_by(trial, current, after, switches):
        return reasons
    if reasons := standbys.lost_standbys(trial, before.routing, after.routing, switches):
        return reasons
    release = state.release(after.release)
    is_to_last = not switches.isdisjoint(state.under_maintenance())
    if release and is_to_last and (reasons := _takes_more_entries(trial, deployment, release, before, after)):
        return reasons
    install(state, after)
    record_detour(trial, before, after, switches)
    return ()


def _takes_more_entries(
    situation: Situation, deployment: Deployment, release: Release, before: Generation, after: Generation
) -> tuple[Reason, ...]:
    """List the nodes on which a detour grows into the entries that a later generation will need."""
    old, new = lasting_entries(before.routing), lasting_entries(after.routing)
    shortages = unreserved_entries(situation, deployment, release, after.routing)
    return tuple(each for each in shortages if new[each.subjects[0]] > old.get(each.subjects[0], 0))


def _block(situation: Situation, switch: str, reasons: tuple[Reason, ...], *, may_pass: bool = False) -> None:
    """Note why a switch cannot be drained. If that `may_pass` with others' detours, it first awaits rest."""
    node, memory = situation.state.node(switch), situation.memory
    memory.drains[switch] = situation.setback(memory.drains.get(switch), situation.facts(), reasons)
    is_awaited = switch in situation.state.under_maintenance() or _lacks_a_segment(
        situation, switch, wanted_segments(situation.state)
    )
    if may_pass and is_awaited and not node.blocked and not _has_waited(situation, switch):
        memory.awaiting_rest.setdefault(switch, situation.now_s)
        return
    memory.awaiting_rest.pop(switch, None)
    situation.update_node(
        switch, blocked=reasons, blocked_s=node.blocked_s if node.blocked else situation.now_s
    )


# Garbage collection
#
# A stale switch holds only retired segments. It is drained and emptied as any other, but only along with a
# wave that somebody asked for. So a fabric at rest, an edit of entries and a refusal reprogram nothing.


def _collect(situation: Situation, claims: Claims) -> Procedure[Situation]:
    """Claim some stale switches. Only those that begin to drain are charged to the budget."""
    stale = _due(situation, _to_collect(situation))
    after = yield from _claim_harmless(situation, stale, claims)
    cost = generations_to_reprogram(after.state, [each for each in stale if not after.in_service(each)])
    after.memory.collecting.spend(after.now_s, cost, per_s=after.policy.tidying_generations_per_s)
    return after


def _to_collect(situation: Situation) -> list[str]:
    """Choose stale switches to join a wave: first those that disturb the fewest, then the oldest."""
    state, switches, policy = situation.state, situation.fabric.switches, situation.policy
    wave = _wave_to_join(situation)
    rollouts = sum(each.target != each.serving for each in unsettled_deployments(state)) if wave else 0
    if not wave or rollouts >= policy.fewest_in_a_crowd or not _is_calm(situation):
        return []
    if paid_for := stale_switches(state, among=set[str]().union(*situation.memory.orders.waves)):
        return sorted(paid_for)
    stale = sorted(filter(situation.in_service, stale_switches(state)))
    stale.sort(key=lambda switch: state.node(switch).pipeline.number)
    if len(stale) <= policy.stale_kept_for_undo:
        return []
    in_use = len(state.nodes.with_segments)
    excess = len(stale) - int(policy.stale_tolerated_share * in_use)
    carried, crossed = _crossings(state)
    budget = situation.memory.collecting
    needed = _in_flux(state) if excess > 0 and budget.allows(situation.now_s) else crossed.keys()
    wave_ms = max(switches[switch].model.reprogram_ms for switch in wave)
    candidates = []
    for switch in stale[: -policy.stale_kept_for_undo]:
        if switch not in needed and switches[switch].model.reprogram_ms <= wave_ms:
            candidates.append(switch)
    candidates.sort(key=lambda switch: (switch in situation.memory.drains, carried[switch], crossed[switch]))
    catching_up = min(excess // 2, int(policy.stale_catch_up_share * len(switches)))
    return candidates[: max(policy.stale_in_a_wave, catching_up)]


def _being_collected(situation: Situation) -> frozenset[str]:
    """Return the stale switches that are draining. They stay after all if the calm ends first."""
    away = situation.reprogramming()
    stale = stale_switches(situation.state, among=away)
    return stale if stale and _is_calm(situation) else frozenset()


def _wave_to_join(situation: Situation) -> set[str]:
    """Return the switches that report loading a new release, whose orders no collection can delay.

    There are none while others are still being emptied. Nobody asked for the reloading of a restarted switch.
    """
    state, away = situation.state, situation.reprogramming()
    loading = {switch for switch in away if situation.observed.reports[switch].reprogramming}
    if not loading or away & stale_switches(state):
        return set()
    if not all(state.node(s).pipeline.segments for s in situation.switches_in(AdminState.REPROGRAMMING)):
        return set()
    wave: set[str] = set()
    for deployment in unsettled_deployments(state):
        if deployment.target not in (None, deployment.serving):
            wave |= loading & state.target(deployment).switches
    return wave


def _is_calm(situation: Situation) -> bool:
    """Say whether few drains and repairs are under way, since those may need any switch."""
    recently_s = situation.now_s - situation.policy.calm_after_failure_s
    failed = {name for name, since_s in situation.observed.down.items() if since_s > recently_s}
    drained = situation.switches_in(AdminState.DRAINED)
    troubled = failed.union(situation.state.under_maintenance()).difference(drained)
    return len(troubled) <= situation.policy.troubled_share * len(situation.fabric.switches)


def _in_flux(state: State) -> set[str]:
    """Return the switches of deployments that already do without a node or a link, or are rolling out."""
    switches: set[str] = set()
    for generation in state.generations.values():
        deployment = state.deployments[generation.deployment]
        if generation.missing or deployment.serving != deployment.target:
            switches.update(generation.routing.entries)
            switches.update(*(each.placement.route_entries for each in state.releases_of(deployment)))
    return switches


def _crossings(state: State) -> tuple[Counter[str], Counter[str]]:
    """Count the generations that send traffic through each switch, and those with any route there."""
    carried, crossed = Counter[str](), Counter[str]()
    for generation in state.generations.values():
        carried.update(generation.routing.carrying)
        crossed.update(generation.routing.entries.keys())
    for release in state.releases.values():
        crossed.update(release.placement.route_entries.keys())
    return carried, crossed
