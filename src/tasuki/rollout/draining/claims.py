"""Chooses the switches that begin to drain, to be reprogrammed or for maintenance.

A switch is claimed only if every deployment that crosses it first gets new routes that do no harm.
"""

import enum
import math
from collections.abc import Mapping
from dataclasses import replace
from functools import partial

from tasuki.fabric import Reason
from tasuki.forwarding import LoadedSegment, NodeReport
from tasuki.rollout.draining import patience, prompt_claims
from tasuki.rollout.draining.detours import deployments_crossing, try_claiming
from tasuki.rollout.draining.garbage import stale_to_collect
from tasuki.rollout.draining.necessities import needs_by_switch, without_prospect
from tasuki.rollout.draining.recalls import end_recalls, recall_before_first_routes, recall_for_edits
from tasuki.rollout.draining.switches import (
    are_flows_waiting,
    await_rest,
    has_waited,
    lacks_a_segment,
    load_order,
    mark_blocked,
    may_try_draining,
    reserve_detours,
)
from tasuki.rollout.hardware import restarts
from tasuki.rollout.intent import fairness
from tasuki.rollout.model.indexed import keys_where
from tasuki.rollout.model.lifecycle import AdminState, Cause
from tasuki.rollout.model.plans import unsettled_deployments
from tasuki.rollout.model.room import wanted_segments, wanting
from tasuki.rollout.model.state import NodeRecord, State
from tasuki.rollout.rehearsing import rehearsal
from tasuki.rollout.routing import pace, rest
from tasuki.rollout.routing.flips import lent_releases
from tasuki.rollout.routing.router import Router, route_job
from tasuki.rollout.view import arrivals, backups
from tasuki.rollout.view.budget import generations_to_reprogram
from tasuki.rollout.view.giving_up import said_off
from tasuki.rollout.view.jobs import ForSlice, Procedure, in_worker
from tasuki.rollout.view.situation import Situation, in_words


@keys_where
def _unloaded(
    wanted: Mapping[str, LoadedSegment] | None, node: NodeRecord | None, report: NodeReport | None
) -> bool:
    """Say whether a switch lacks one of the segments that are wanted on it, as far as is known."""
    is_as_ordered = node and report and report.pipeline == node.pipeline.number
    return bool(wanted and not (node and is_as_ordered and node.segments.issuperset(wanted)))


_FEW_SWITCHES = 8
"""For this many switches, bisection takes about as many attempts as trying each switch alone."""

MOST_DETOURS_IN_A_CLAIM = 128
"""Nothing is committed while a step lasts, so switches that would detour more deployments go in turns."""


class Claims(enum.Enum):
    """Which switches a step may claim."""

    UNCROSSED = "those to be loaded that no routes cross"
    QUICK = "those to be loaded that have not been tried in vain, once their detours have been found"
    ALL = "any, even if the step has to wait for workers"


def claim(situation: Situation, claims: Claims = Claims.ALL) -> Procedure[Situation]:
    """Begin to drain as many more switches as can safely go together. Maintenance goes first.

    Returns the draft to go on with, which may not be the draft that was passed in.
    """
    state, wanted = situation.state, wanted_segments(situation.state)
    end_recalls(situation, wanted)
    recall_for_edits(situation)
    recall_before_first_routes(situation)
    maintained = state.under_maintenance()
    lacking = sorted(
        filter(situation.up, _unloaded(wanted, state.nodes, situation.observed.outlines) - maintained)
    )
    for switch in state.nodes.blocked:
        if switch not in maintained and switch not in lacking and switch not in restarts.due(situation):
            situation.update_node(switch, blocked=())

    ready = _ready_to_drain(situation)
    worthwhile = fairness.without_waiting(situation, wanted, arrivals.awaiting_loads(situation))
    lacking = [switch for switch in lacking if lacks_a_segment(situation, switch, worthwhile)]
    _update_right_of_way(situation, [*ready, *lacking])
    _forget_unexplained_setbacks(situation, [*ready, *lacking])
    to_drain = _due(situation, ready) if claims is Claims.ALL else []
    if situation.reprogramming():
        # A drain that relies on `allow_drops` must be due at the moment when no switch is away, however short
        # that moment is.
        needing_drops = state.may_drop().intersection(situation.memory.drains)
        to_drain = [switch for switch in to_drain if switch not in needing_drops]
    to_drain = yield from _first_portion(situation, _least_decided(situation, to_drain))
    if to_drain and lent_releases(situation):
        # Detours for maintenance last long, so they must not start from borrowed room. The room is soon given
        # back.
        return situation
    # To seek the harmless ones among switches that are off takes dozens of rehearsals, and saves no packet.
    off = [
        each
        for each in sorted(said_off(state).intersection(to_drain))
        if not deployments_crossing(state, [each])
    ]
    situation = yield from _claim_or_halve(situation, off, allow_drops=True)
    to_drain = [switch for switch in to_drain if switch not in off]
    situation = yield from _claim_harmless(situation, to_drain, claims)
    if not situation.reprogramming():
        refused = [s for s in to_drain if situation.admin_state(s) is AdminState.IN_SERVICE]
        if _has_taken_long(situation):  # Some switches have yet to be tried without drops.
            refused = [switch for switch in refused if switch in situation.memory.drains]
        to_force = [switch for switch in refused if switch in state.may_drop()]
        situation = yield from _claim_or_halve(situation, to_force, allow_drops=True)
    elif any(situation.in_service(switch) for switch in state.may_drop().intersection(ready)):
        # Drops are allowed only once all switches that are briefly away are back, so no more switches may
        # leave.
        return situation

    if to_drain and _has_taken_long(situation):
        return situation
    if claims is not Claims.ALL and _awaits_leave_to_drop(situation, ready):
        return situation
    if are_flows_waiting(situation):
        # The waiting flows have no routes yet, so nothing would show that they need the next switch too.
        return situation
    to_load = _due(situation, sorted(lacking, key=partial(load_order, state)))
    is_rest_awaited = _awaiting_rest(situation) and not rest.are_routes_at_rest(situation)
    if is_rest_awaited or rest.flips_awaiting_rest(situation):
        to_load = [switch for switch in to_load if switch in situation.memory.awaiting_rest]
    elif not to_load:
        if not (to_restart := restarts.to_claim(situation)):
            return (yield from _collect(situation, claims))
        to_load = _due(situation, to_restart)
    may_be_prompt = bool(lacking) and prompt_claims.is_calm(situation)
    to_load = yield from _first_portion(situation, to_load, is_prompt=may_be_prompt)
    return (yield from _claim_harmless(situation, to_load, claims, may_be_prompt=may_be_prompt))


def _first_portion(
    situation: Situation, switches: list[str], *, is_prompt: bool = False
) -> Procedure[list[str]]:
    """Keep as many switches as one step may claim. The first goes however many deployments cross it.

    The detours round a switch that no tenant waits for are paced. If they are too many to go together, they
    are left to the drain's plan, while that lays them ahead of the claim.
    """
    state, turns = situation.state, pace.free_turns(situation) if switches else 0
    most_detours = math.inf if is_prompt else MOST_DETOURS_IN_A_CLAIM
    if len(state.generations.on(*switches)) <= min(turns, most_detours):
        return switches
    plan = situation.memory.drain_plan
    portion, detouring = [], set[str]()
    for switch in switches:
        yield ForSlice()
        added = {each.id for each in deployments_crossing(state, [switch])} - detouring
        fits, is_first = len(detouring) + len(added) <= most_detours, not detouring
        if turns < len(detouring) + len(added) and not _is_awaited_by_a_tenant(state, switch):
            fits, is_first = False, is_first and turns > 0 and added.isdisjoint(plan.to_detour)
        if fits or is_first or not added:
            portion.append(switch)
            detouring |= added
    return portion


def _is_awaited_by_a_tenant(state: State, switch: str) -> bool:
    owners = (state.deployments[name] for name in wanting(state, switch))
    return switch not in state.under_maintenance() and any(
        pace.is_awaited_by_its_tenant(state, owner) for owner in owners
    )


def _update_right_of_way(situation: Situation, awaited: list[str]) -> None:
    """Take up the stored waits for rest, and end the wait of each switch that is claimed or not wanted."""
    awaiting, hindered = situation.memory.awaiting_rest, situation.state.nodes.hindered
    for switch in sorted(hindered, key=lambda each: hindered[each].hindered_s):
        awaiting.setdefault(switch, hindered[switch].hindered_s)
    for switch in {*_awaiting_rest(situation), *hindered}:
        if situation.admin_state(switch) is not AdminState.IN_SERVICE or switch not in awaited:
            del awaiting[switch]
            if switch in hindered:
                situation.update_node(switch, hindered=())


def _forget_unexplained_setbacks(situation: Situation, awaited: list[str]) -> None:
    """Have each awaited switch tried again that is not shown as blocked, even against the same facts.

    Such a switch's reasons were removed with an earlier request or edit, and nothing else would ever store
    new ones.
    """
    memory = situation.memory
    for switch in memory.drains.keys() & awaited:
        if not situation.state.node(switch).blocked and switch not in memory.awaiting_rest:
            del memory.drains[switch]


def _awaiting_rest(situation: Situation) -> list[str]:
    """List the switches that have the right of way, the one that has waited longest first."""
    return [name for name in situation.memory.awaiting_rest if name in situation.fabric.switches]


def is_a_drain_overdue(situation: Situation) -> bool:
    """Say whether a switch has stood back for repairs long enough, and waits only to be tried."""
    overdue = patience.overdue_switches(situation)
    return bool(overdue) and not overdue.isdisjoint(_ready_to_drain(situation))


def _ready_to_drain(situation: Situation) -> list[str]:
    """List the switches under maintenance that no copy is still to leave.

    While a crowd of deployments is moving, the switches that routes cross wait for a while too. Otherwise
    each switch that became free would reroute every deployment that crosses it. The other switches then go in
    batches, since each claim must rehearse all the moves.
    """
    state, policy, plan = situation.state, situation.policy, situation.memory.drain_plan
    if not (maintained := state.under_maintenance()):
        return []
    awaiting = patience.awaiting_moves(situation)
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


def _awaits_leave_to_drop(situation: Situation, ready: list[str]) -> bool:
    """Say whether an overdue switch that may drop is due. Another wave would make it miss its turn."""
    overdue = patience.overdue_switches(situation).intersection(ready, situation.state.may_drop())
    return bool(_due(situation, sorted(overdue)))


def _least_decided(situation: Situation, due: list[str]) -> list[str]:
    """Try no blocked switch again while others await a decision. Each new leader would begin with it."""
    overdue, hindered = patience.overdue_switches(situation), situation.state.nodes.hindered
    return [each for each in due if each in overdue] or [each for each in due if each in hindered] or due


def _due(situation: Situation, switches: list[str]) -> list[str]:
    """Keep the switches that are in service, and have not already failed against the present facts.

    Switches with the right of way go first, once the fabric is at rest. Switches whose last attempt was slow
    to fail go last.
    """
    in_service = [switch for switch in switches if situation.admin_state(switch) is AdminState.IN_SERVICE]
    setbacks = situation.memory.drains
    if setbacks.keys().isdisjoint(in_service):
        return in_service
    awaiting = _awaiting_rest(situation)
    due = [switch for switch in awaiting if switch in in_service and has_waited(situation, switch)]
    slow_tries_s = {switch: each.last_s for switch, each in setbacks.items() if each.rest_s}
    overdue = patience.overdue_switches(situation)
    for switch in sorted(in_service, key=lambda each: slow_tries_s.get(each, -math.inf)):
        setback = setbacks.get(switch)
        if setback and switch in overdue:
            setback = replace(setback, rest_s=0.0)
        if switch not in awaiting and may_try_draining(situation, switch, setback):
            due.append(switch)
    return due


def _claim_harmless(
    situation: Situation, switches: list[str], claims: Claims, *, may_be_prompt: bool = False
) -> Procedure[Situation]:
    """Pick the switches that might drain together by cheap checks, and let routing decide on them."""
    if claims is Claims.UNCROSSED:
        switches = [switch for switch in switches if not situation.state.generations.on(switch)]
    if not switches:
        return situation
    outage = situation.outage()
    away, chosen = {*outage.nodes, *outage.draining}, []
    returning = set(situation.reprogramming())
    needs = yield from needs_by_switch(situation, switches)
    is_urgent = any(each.routing.stranded for each in situation.state.generations.unusual)
    groups = {} if is_urgent else backups.alternatives_by_switch(situation, switches)
    maintained, put_off = situation.state.under_maintenance(), {}
    for switch in switches:
        yield ForSlice()
        unmet = [need for need in needs.get(switch, ()) if need.is_unmet_without(switch, away)]
        if not unmet and backups.should_await_a_return(groups.get(switch, ()), away, returning):
            continue
        if not unmet:
            chosen.append(switch)
            away.add(switch)
            if situation.up(switch) and switch not in maintained:
                returning.add(switch)
        else:
            put_off[switch] = unmet
    for switch in without_prospect(put_off, returning):
        mark_blocked(situation, switch, tuple(need.reason for need in put_off[switch]))
    if maintained.isdisjoint(chosen) and situation.memory.drains.keys().isdisjoint(chosen):
        if may_be_prompt and chosen and prompt_claims.is_allowed(situation, chosen):
            due = prompt_claims.with_a_turn(situation, chosen)
            return _begin_draining(prompt_claims.claim(situation, due), due) if due else situation
        chosen = yield from _with_detours_at_hand(situation, chosen)
    elif claims is not Claims.ALL:
        return situation
    has_just_failed = situation.now_s < situation.memory.slow_to_fail_s + situation.policy.wait_for_rest_s
    has_just_failed |= not situation.state.nodes.hindered.keys().isdisjoint(chosen)
    is_hopeful = maintained.isdisjoint(chosen) or not has_just_failed
    if len(chosen) > 1 and is_hopeful and situation.memory.drains.keys().isdisjoint(chosen):
        draft, reasons, _ = yield from try_claiming(situation, chosen, allow_drops=False)
        if not reasons and not (yield from _lasting_harm(draft, chosen, allow_drops=False)):
            return _begin_draining(draft, chosen)
    return (yield from _claim_sifted(situation, chosen))


def _with_detours_at_hand(situation: Situation, switches: list[str]) -> Procedure[list[str]]:
    """Order the detours round these switches, and keep the switches whose detours are all at hand.

    Switches that become due together go together, so that a deployment detours once. No switch joins a wave
    whose detours are already ordered, since they would have to be ordered again.
    """
    state, orders = situation.state, situation.memory.orders
    waves = [kept for wave in orders.waves if (kept := [switch for switch in wave if switch in switches])]
    detouring = {each.id for wave in waves for each in deployments_crossing(state, wave)}
    waiting, new_wave = set(), []
    for switch in sorted(set(switches).difference(*waves)):
        yield ForSlice()
        crossing = {each.id for each in deployments_crossing(state, [switch])}
        if not crossing.isdisjoint(detouring):
            waiting.add(switch)
        elif crossing:
            new_wave.append(switch)
    orders.waves = []
    for wave in filter(None, (*waves, new_wave)):
        draft = situation.draft()
        for switch in wave:
            draft.transition(switch, Cause.CLAIMED)
        if (yield from Router.order(draft, deployments_crossing(draft.state, wave))):
            orders.waves.append(wave)
            waiting.update(wave)
    return [switch for switch in switches if switch not in waiting]


def _claim_sifted(given: Situation, switches: list[str]) -> Procedure[Situation]:
    """Claim the switches that a rough routing lets drain together. If there are none, try them one by one."""
    rejected: dict[str, tuple[Reason, ...]] = {}
    if len(switches) > 1:
        jobs = []
        for deployment in deployments_crossing(given.state, switches):
            yield ForSlice()
            with given.containing_faults(deployment.id):
                if release := given.state.release(given.state.generations_of(deployment.id)[-1].release):
                    jobs.append(route_job(given, deployment, release))
        rejected = yield from in_worker(given, partial(rehearsal.sift, switches, jobs), is_the_planners=True)
    together = [switch for switch in switches if switch not in rejected]
    if any(switch in rejected and switch in given.memory.awaiting_rest for switch in switches[:1]):
        together = []  # The switch has the right of way, and may yet go by itself, on borrowed room.
    situation = yield from _claim_or_halve(given, together, allow_drops=False)
    has_tried = bool(together)
    for switch, reasons in rejected.items():
        if situation is not given:
            mark_blocked(situation, switch, reasons, may_pass=True)
        elif not (has_tried and _has_taken_long(given)):
            situation, has_tried = (yield from _claim_or_halve(given, [switch], allow_drops=False)), True
        elif switch in given.state.under_maintenance() and not given.state.node(switch).blocked:
            await_rest(given, switch, reasons)
    return situation


def _has_taken_long(situation: Situation) -> bool:
    """Say whether a step that has decided some switch should leave the others to the next step.

    Nothing is committed while a step lasts. If the step were dropped for taking too long, all that it has
    found would be lost.
    """
    return situation.memory.clock_s > situation.now_s + situation.policy.slow_step_s


def _claim_or_halve(situation: Situation, switches: list[str], *, allow_drops: bool) -> Procedure[Situation]:
    """Claim all these switches at once, or else each half of them, down to single ones that are blocked.

    The last resort for a single switch is its step of the schedule.
    """
    if not switches:
        return situation
    attempt = partial(try_claiming, situation, switches, allow_drops=allow_drops)
    draft, reasons, harmed = yield from attempt()
    if len(switches) == 1 and reasons and reasons[0].code == "link_capacity":
        if lenders := _lenders_for(situation, switches[0]):
            draft, reasons, harmed = yield from attempt(lenders=lenders)
        if harmed:
            # Another's detour may have taken the only room that this one could use.
            draft, reasons, _ = yield from attempt(lenders=lenders, first=harmed)
    for step in situation.state.steps.get(switches[0], ()) if len(switches) == 1 else ():
        if reasons:
            lenders = _lenders_for(situation, switches[0])
            scheduled, flaws, _ = yield from attempt(lenders=lenders, step=step)
            if not flaws:
                draft, reasons = scheduled, ()
    may_pass = bool(reasons)
    if not (reasons := reasons or (yield from _lasting_harm(draft, switches, allow_drops=allow_drops))):
        return _begin_draining(draft, switches)
    if len(switches) == 1:
        mark_blocked(situation, switches[0], reasons, may_pass=may_pass)
        return situation
    middle = 1 if len(switches) <= _FEW_SWITCHES and _has_taken_long(situation) else len(switches) // 2
    situation = yield from _claim_or_halve(situation, switches[:middle], allow_drops=allow_drops)
    if _has_taken_long(situation):
        return situation
    return (yield from _claim_or_halve(situation, switches[middle:], allow_drops=allow_drops))


def _begin_draining(draft: Situation, switches: list[str]) -> Situation:
    draft.memory.claimed_s = draft.now_s
    draft.memory.orders.forget(each.deployment for each in draft.state.generations.on(*switches))
    draft.record("draining", f"Draining begins on {in_words(switches)}.", switches=tuple(switches))
    for switch in switches:
        draft.memory.drains.pop(switch, None)
        draft.memory.awaiting_rest.pop(switch, None)
    return draft


def _lenders_for(situation: Situation, switch: str) -> frozenset[int]:
    """Return the releases that do not flip before a switch is loaded, and can lend its detours their room.

    They wait for that switch, are paused, or are stalled. Nothing is lent while switches are drained for
    maintenance, since detours round such switches do not end.
    """
    state, serials = situation.state, set()
    if switch in state.under_maintenance() or rehearsal.granted_switches(situation):
        return frozenset()
    for deployment in unsettled_deployments(state):
        coming = state.next_release(deployment)
        if deployment.paused and state.is_held(deployment):
            serials.add(state.target(deployment).serial)
        if coming and coming.serial != deployment.serving:
            if deployment.is_stuck_on(coming) and rest.is_stalled(situation, deployment, coming):
                serials.add(coming.serial)
            for segment, copy in coming.copies():
                if copy.switch == switch and not copy.late and segment.id not in situation.loaded(switch):
                    serials.add(coming.serial)
    return frozenset(serials)


def _lasting_harm(
    draft: Situation, switches: list[str], *, allow_drops: bool
) -> Procedure[tuple[Reason, ...]]:
    if switches[0] not in draft.state.under_maintenance() or not rehearsal.is_anything_at_stake(draft):
        return ()
    rehearsing = partial(rehearsal.rehearse_drain, switches=switches, allow_drops=allow_drops)
    return reserve_detours(draft, (yield from in_worker(draft, rehearsing, is_the_planners=True)))


def _collect(situation: Situation, claims: Claims) -> Procedure[Situation]:
    """Claim some stale switches. Only the switches that begin to drain are charged to the budget."""
    stale = _due(situation, stale_to_collect(situation))
    after = yield from _claim_harmless(situation, stale, claims)
    cost = generations_to_reprogram(after.state, [each for each in stale if not after.in_service(each)])
    after.memory.collecting.spend(after.now_s, cost, per_s=after.policy.tidying_generations_per_s)
    return after
