"""Makes and ends requests for maintenance, and has the switches' admin states follow them."""

from collections.abc import Collection
from dataclasses import replace

from tasuki.errors import InputError, NotFoundError
from tasuki.fabric import Reason
from tasuki.rollout.model.lifecycle import AdminState, Cause
from tasuki.rollout.model.records import MOVE, RESTART, RETIREMENT
from tasuki.rollout.model.state import Maintenance, State
from tasuki.rollout.view.giving_up import with_the_word
from tasuki.rollout.view.situation import Situation, in_words


def request_maintenance(
    given: Situation,
    name: str,
    switches: tuple[str, ...],
    author: str,
    *,
    allow_drops: bool,
    keep_registers: bool = False,
    links: Collection[tuple[str, str]] = (),
) -> State:
    situation = given.draft()
    state = situation.state
    _require_operators(name)
    if unknown := [switch for switch in switches if switch not in situation.fabric.switches]:
        raise InputError(f"The fabric has no switch named {unknown[0]}.")
    for a, b in links:
        if b not in situation.fabric.neighbours.get(a, ()):
            raise InputError(f"The fabric has no link between {a} and {b}.")
    before = state.maintenance.get(name)
    ends = tuple(dict.fromkeys((min(link), max(link)) for link in links))
    # A request that asks for anything new gets its full time. A repeat cannot put its deadline off.
    is_a_repeat = (
        before
        and before.allow_drops == allow_drops
        and {*before.switches, *before.links} >= {*switches, *ends}
    )
    created_s = before.created_s if before and is_a_repeat else situation.now_s
    claimed = tuple(sorted(_claimed_with_no_leave(state).intersection(switches))) if allow_drops else ()
    request = Maintenance(
        tuple(dict.fromkeys(switches)), allow_drops, created_s, ends, claimed, keep_registers=keep_registers
    )
    state.maintenance[name] = with_the_word(given, request)
    for deployment in given.state.deployments.values():
        if deployment.stuck:
            situation.update_deployment(deployment, stuck=(), stuck_release=None)
    follow_maintenance(given.state, situation)
    parts = [in_words(switches)] if switches or not ends else []
    parts += [f"the link between {a} and {b}" for a, b in ends] if len(ends) <= 2 else [f"{len(ends)} links"]
    message = f"Maintenance {name} asks for {' and '.join(parts)}."
    situation.record("maintenance_requested", message, switches=switches, author=author)
    return state


def end_maintenance(given: Situation, name: str, author: str) -> State:
    situation = given.draft()
    request = situation.state.maintenance.pop(name, None)
    if request is None:
        raise NotFoundError(f"There is no maintenance named {name}.")
    _require_operators(name)
    follow_maintenance(given.state, situation)
    situation.record(
        "maintenance_ended", f"Maintenance {name} has ended.", switches=request.switches, author=author
    )
    return situation.state


def _require_operators(name: str) -> None:
    if name in (RETIREMENT, RESTART, MOVE):
        raise InputError(f"The maintenance named {name} is the cluster's own, and ends by itself.")


def set_maintenance(draft: Situation, name: str, request: Maintenance | None) -> None:
    """Make, change or end a request on the cluster's own behalf."""
    before = replace(draft.state, maintenance=dict(draft.state.maintenance))
    if request:
        draft.state.maintenance[name] = request
    else:
        del draft.state.maintenance[name]
    follow_maintenance(before, draft)


def follow_maintenance(before: State, situation: Situation) -> None:
    """Bring the switches' admin states into line with the requests, which have just changed."""
    _withdraw_leave(before, situation)
    for switch in sorted(situation.state.under_maintenance() - before.under_maintenance()):
        node = situation.state.node(switch)
        if node.admin_state in (AdminState.DRAINING, AdminState.DRAINED) and not node.is_restarting:
            # Edits have counted on the switch's return. To stay away, it must be claimed for maintenance.
            situation.transition(switch, Cause.RELEASED)


def _on_leave(state: State) -> set[str]:
    """Return the switches that may owe their grant to `allow_drops`."""
    switches: set[str] = set()
    for request in state.maintenance.values():
        if request.allow_drops:
            switches |= set(request.switches).difference(request.claimed_before)
    return switches


def _claimed_with_no_leave(state: State) -> set[str]:
    away = AdminState.DRAINING, AdminState.DRAINED
    harmless = state.under_maintenance().difference(_on_leave(state))
    return {switch for switch in harmless if state.node(switch).admin_state in away}


def _withdraw_leave(before: State, situation: Situation) -> None:
    """Take back the switches that are no longer asked for, or were granted only under `allow_drops`.

    If flows are being dropped, the latter are recalled: they return to service, and must be granted anew.
    """
    state = situation.state
    stranded = [reason.message for each in state.generations.values() for reason in each.routing.stranded]
    for deployment in state.deployments.values():
        if deployment.is_interrupted:  # Nothing shows yet which of its flows would have no path.
            stranded.append(f"{deployment.name} has yet to start again, and may need it.")
    withdrawn = (_on_leave(before) - _on_leave(state)) & state.requested()
    for switch in sorted(withdrawn) if stranded else ():
        if situation.admin_state(switch) is not AdminState.IN_SERVICE:
            message = f"Drops are no longer allowed, so {switch} must return. {stranded[0]}"
            reason = Reason("no_path", message, subjects=(switch,), remedy="Power it on, or allow drops.")
            situation.update_node(switch, recalled=(reason,))
    # A switch that went on draining could be reprogrammed under an `allow_drops` that has just ended.
    for switch in sorted(before.under_maintenance() - state.under_maintenance()):
        if situation.admin_state(switch) is AdminState.DRAINING:
            situation.transition(switch, Cause.RELEASED)
