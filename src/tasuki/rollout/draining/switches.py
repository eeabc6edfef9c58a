"""Advances the claimed switches: reprograms or grants them once they are empty, and brings them back.

A switch is touched only once it has reported that every entry on it is closed, or that it has left
the generations which ride its outage out. `claims.py` decides which
switches begin to drain, and `lifecycle.py` has the legal moves.
"""

from functools import partial
from typing import NamedTuple

from tasuki.fabric import Reason, Refusal
from tasuki.rollout.draining.garbage import being_collected
from tasuki.rollout.hardware import departures, restarts
from tasuki.rollout.hardware.departures import Departure, may_go
from tasuki.rollout.hardware.reprogramming import order_pipeline
from tasuki.rollout.intent import fairness
from tasuki.rollout.model.lifecycle import AdminState, Cause
from tasuki.rollout.model.plans import plans_of
from tasuki.rollout.model.room import Wanted, releases_by_host, wanted_segments, wanted_when_empty, wanting
from tasuki.rollout.model.state import State
from tasuki.rollout.registers import keeping
from tasuki.rollout.rehearsing import rehearsal
from tasuki.rollout.routing import rest, riding_out
from tasuki.rollout.routing.phases import note_moments
from tasuki.rollout.view import giving_up
from tasuki.rollout.view.jobs import Procedure, in_worker
from tasuki.rollout.view.memory import Setback
from tasuki.rollout.view.setbacks import SearchScope, may_retry, note_failure
from tasuki.rollout.view.situation import Situation


def advance(situation: Situation, *, may_take: bool = True) -> None:
    """Advance the switches that have begun to drain. Empty switches are taken only if `may_take` is set."""
    state = situation.state
    if not state.nodes.out_of_service:
        return
    wanted, maintained = wanted_segments(state), state.under_maintenance()
    maybe_needed = situation.recallable() if are_flows_waiting(situation) else frozenset()
    for switch in situation.switches_in(AdminState.REPROGRAMMING):
        _finish_loading(situation, switch)
    for switch in situation.switches_in(AdminState.DRAINED):
        if switch in maintained or giving_up.is_going(state, switch):
            continue
        if lacks_a_segment(situation, switch, wanted_when_empty(state)):
            _start_loading(situation, switch, Cause.EMPTY_FOR_LOADING)
        else:
            situation.transition(switch, Cause.RELEASED)
    to_collect, worthwhile = being_collected(situation), fairness.without_waiting(situation, wanted)
    to_restart = restarts.due(situation)
    for switch in situation.switches_in(AdminState.DRAINING):
        if situation.up(switch) and (reasons := cannot_empty(situation, switch)):
            mark_blocked(situation, switch, reasons)
            situation.transition(switch, Cause.RELEASED)
            continue
        if switch in maintained:
            if may_take and switch not in maybe_needed and may_go(situation, switch, Departure.POWER_OFF):
                riding_out.note_grant(situation, switch)
                situation.transition(switch, Cause.EMPTY_FOR_MAINTENANCE)
                situation.record("drained", f"{switch} is drained.", switches=(switch,))
            continue
        if switch in to_restart and not state.node(switch).blocked:
            continue
        is_to_be_loaded = switch in to_collect or lacks_a_segment(situation, switch, worthwhile)
        if state.node(switch).blocked or not is_to_be_loaded:
            situation.transition(switch, Cause.RELEASED)
        elif may_take and may_go(situation, switch, Departure.REPROGRAMMING):
            _start_loading(situation, switch, Cause.EMPTY_FOR_LOADING)


def take_back_loaded(situation: Situation) -> None:
    """Put switches whose outage has ended in service, so that early routes can be committed in this step."""
    loading = filter(situation.up, situation.switches_in(AdminState.REPROGRAMMING))
    if any(situation.observed.reports[switch].generations and situation.loaded(switch) for switch in loading):
        advance(situation, may_take=False)


def reload(situation: Situation, restarted: list[str]) -> None:
    """Reload restarted switches before routes return, since on full links routes may never leave again."""
    wanted, maintained = wanted_when_empty(situation.state), situation.state.under_maintenance()
    for switch in restarted:
        if situation.admin_state(switch) is AdminState.REPROGRAMMING:
            _end_loading(situation, switch)
        admin_state = situation.admin_state(switch)
        is_leaving = admin_state is AdminState.DRAINING and switch in maintained
        if switch in wanted and not is_leaving and admin_state is not AdminState.DRAINED:
            _start_loading(situation, switch, Cause.EMPTY_AFTER_RESTART)


def lacks_a_segment(situation: Situation, switch: str, wanted: Wanted) -> bool:
    return not situation.loaded(switch).issuperset(wanted.get(switch, ())) and situation.up(switch)


class LoadOrder(NamedTuple):
    """The switches that a flip waits for go first, and then those of the oldest release."""

    is_after_the_flip: bool
    release: int


def load_order(state: State, switch: str) -> LoadOrder:
    orders, held = [LoadOrder(is_after_the_flip=True, release=state.serial)], state.node(switch).segments
    for plan in map(plans_of(state).__getitem__, wanting(state, switch)):
        if coming := plan.coming:
            lacking = (
                copy for each, copy in coming.copies() if copy.switch == switch and each.id not in held
            )
            orders += (LoadOrder(copy.late or coming is plan.serving, coming.serial) for copy in lacking)
    return min(orders)


def cannot_empty(situation: Situation, switch: str) -> tuple[Reason, ...]:
    """Say why a switch in reach would not become empty, however long it drained."""
    return (
        held_by_failing_writes(situation, switch)
        or keeping.held_for_silent_holders(situation, switch)
        or keeping.held_for_want_of_an_owner(situation, switch)
    )


def held_by_failing_writes(situation: Situation, switch: str) -> tuple[Reason, ...]:
    """Say why a switch cannot be emptied, if a deployment crosses it whose new routes stay lagging.

    They do so only if their hosts cannot get writes that packets already meet.
    """
    state = situation.state
    for name in sorted(situation.observed.failing & state.deployments.keys()):
        deployment, current = state.deployments[name], state.current(name)
        if current is None or deployment.target is None or switch not in current.routing.lasting:
            continue
        if _has_long_lagged(situation, name):
            message = f"{deployment.name} cannot move, since a switch fails to apply a write to its entries."
            remedy = "Mend what that switch's log names, or apply the deployment with other entries."
            return (Reason("writes", message, subjects=(deployment.name,), remedy=remedy),)
    return ()


def _has_long_lagged(situation: Situation, name: str) -> bool:
    pending = situation.state.pending(name)
    if pending is None or pending.number not in situation.observed.lagging:
        return False
    return situation.now_s > pending.created_s + situation.policy.rebuild_after_s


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
        return  # The switch stays out of service, since its order may yet be carried out.
    report, ordered = situation.observed.reports[switch], situation.state.node(switch).pipeline
    if report.reprogramming or situation.state.node(switch).is_restarting:
        return
    if report.pipeline == ordered.number:
        _end_loading(situation, switch)
        situation.record("reprogrammed", f"{switch} is reprogrammed.", switches=(switch,))
        # If it lacks yet another segment it must be claimed anew: buffered packets cannot wait for ever.
        if are_flows_waiting(situation) and switch in situation.reprogramming():
            situation.transition(switch, Cause.NEEDED)
        elif switch in situation.reprogramming() and switch not in releases_by_host(situation.state.releases):
            situation.transition(switch, Cause.RELEASED)  # The release that it is for may yet be stored.
    elif report.rejected and report.rejected_revision >= ordered.number:
        _end_loading(situation, switch)
        situation.record("rejected", f"{switch} rejected its pipeline: {report.rejected}", switches=(switch,))
        was_for_a_draft = ordered.segments and switch not in releases_by_host(situation.state.releases)
        if was_for_a_draft and situation.admin_state(switch) is AdminState.DRAINING:
            _start_loading(
                situation, switch, Cause.EMPTY_FOR_LOADING
            )  # A draft is untried, and may be at fault.
        else:
            mark_blocked(situation, switch, (Reason("rejected", report.rejected, subjects=(switch,)),))


def grant_silent_loaders(situation: Situation) -> Procedure[None]:
    """Decide on the switches under maintenance that fell silent while they were being loaded."""
    for switch in situation.switches_in(AdminState.REPROGRAMMING):
        if not situation.up(switch) and switch in situation.state.under_maintenance():
            yield from _grant_while_away(situation, switch)


def _grant_while_away(situation: Situation, switch: str) -> Procedure[None]:
    """Grant a switch that fell silent while it was being loaded, or say what cannot do without it."""
    if departures.blocks(situation, switch, Departure.POWER_OFF) or _has_kept_cells(situation, switch):
        return
    setback = situation.memory.drains.get(switch) if situation.state.node(switch).blocked else None
    if not may_try_draining(situation, switch, setback):
        return
    allow_drops = switch in situation.state.may_drop()
    rehearsing = partial(rehearsal.rehearse_drain, switches=[switch], allow_drops=allow_drops)
    verdict = yield from in_worker(situation, rehearsing, is_the_planners=True)
    if reasons := reserve_detours(situation, verdict):
        mark_blocked(situation, switch, reasons)
    else:
        situation.update_node(switch, blocked=())
        situation.transition(switch, Cause.EMPTY_FOR_MAINTENANCE)


def _has_kept_cells(situation: Situation, switch: str) -> bool:
    """Say whether a switch took cells into its outage, and other nodes have yet to take them over."""
    state, rode_out = situation.state, situation.state.node(switch).rode_out
    is_a_member = any(
        each is state.current(each.deployment) for each in filter(None, map(state.generations.get, rode_out))
    )
    return is_a_member or (bool(rode_out) and keeping.is_keeper(situation, switch))


def _end_loading(situation: Situation, switch: str) -> None:
    situation.transition(switch, Cause.LOADING_ENDED)
    if switch in situation.state.under_maintenance():
        # The switch was claimed only briefly. To stay away, it must be claimed for maintenance.
        situation.transition(switch, Cause.RELEASED)


def are_flows_waiting(situation: Situation) -> bool:
    """Say whether packets are buffered until a switch that is being reprogrammed returns."""
    laid = situation.state.generations.unusual
    return any(g.waits and g.routing.stranded for g in laid) and bool(situation.returning())


def has_waited(situation: Situation, switch: str) -> bool:
    """Say whether a failure to drain a switch would now be final."""
    since_s = situation.memory.awaiting_rest.get(switch, situation.now_s)
    is_overdue = not since_s <= situation.now_s < since_s + situation.policy.wait_for_rest_s
    return is_overdue or (rest.are_routes_at_rest(situation) and not rest.may_links_come_free(situation))


def reserve_detours(situation: Situation, verdict: Refusal | rehearsal.Rehearsed) -> tuple[Reason, ...]:
    """Store the detours and the schedule that the rehearsal of a drain has found, or return its reasons."""
    if isinstance(verdict, Refusal):
        return verdict.reasons
    for serial, detour in verdict.detours.items():
        situation.state.releases[serial] = situation.state.releases[serial].with_detour(detour)
    verdict.schedule.put_into(situation.state)
    return ()


def may_try_draining(situation: Situation, switch: str, earlier: Setback | None) -> bool:
    return may_retry(situation, earlier, _scope(situation, switch), after_s=situation.policy.retry_drain_s)


def _scope(situation: Situation, switch: str) -> SearchScope:
    """A drain names its switch, the neighbours that are away, and the deployments with copies on it."""
    state = situation.state
    away = state.nodes.out_of_service.keys() & situation.fabric.neighbours.get(switch, ())
    return SearchScope(wanting(state, switch), (switch, *away))


def mark_blocked(
    situation: Situation, switch: str, reasons: tuple[Reason, ...], *, may_pass: bool = False
) -> None:
    """Note why a switch cannot be drained.

    If the obstacle `may_pass` when other detours end, the switch first waits for rest.
    """
    node, memory = situation.state.node(switch), situation.memory
    memory.drains[switch] = note_failure(
        situation, memory.drains.get(switch), _scope(situation, switch), reasons
    )
    is_awaited = switch in situation.state.under_maintenance() or lacks_a_segment(
        situation, switch, wanted_segments(situation.state)
    )
    if may_pass and is_awaited and not node.blocked and not has_waited(situation, switch):
        await_rest(situation, switch, reasons)
        return
    memory.awaiting_rest.pop(switch, None)
    situation.update_node(
        switch, blocked=reasons, blocked_s=node.blocked_s if node.blocked else situation.now_s, hindered=()
    )


def await_rest(situation: Situation, switch: str, reasons: tuple[Reason, ...]) -> None:
    """Give a switch the right of way. For maintenance the wait is stored, and the next leader carries on."""
    since_s = situation.memory.awaiting_rest.setdefault(switch, situation.now_s)
    if switch in situation.state.under_maintenance():
        situation.update_node(switch, hindered=reasons, hindered_s=since_s)
