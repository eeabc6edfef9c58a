"""No operation is left undecided: a rollout, a drain, a change of the fabric, a move of nodes, or restarts.

The invariant: every wait has a stored start, says what it is for, and has a deadline. From then on the
operation is **blocked**, and that wait is its reason. So an obstacle that no other code foresees still gets
an answer, however often leaders change. A blocked operation is not given up, and goes on once it can.

A drain's time counts from its request, and a rollout's from its acknowledgement. The others may rightly take
an hour, and so count from when they last got on. What a stopped cluster holds up is blocked at once.
"""

from dataclasses import replace

from tasuki.fabric import Reason
from tasuki.rollout.draining import patience
from tasuki.rollout.hardware import changes, machines, moves
from tasuki.rollout.hardware.departures import Wait
from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.records import DatedWait
from tasuki.rollout.model.state import version_key
from tasuki.rollout.view.situation import Situation

OVERDUE = "overdue"
STOPPED = Reason(
    "stopped", "The cluster is stopped.", remedy="Run `tasuki cluster start`. This then goes on by itself."
)


def date_waits(situation: Situation) -> None:
    """Store since when the change, the move and each machine have been waiting for the same thing."""
    state = situation.state
    if topology := state.topology:
        wait = changes.waiting_for(situation) or moves.waiting_for(situation)
        if (dated := _dated(situation, wait.what if wait else None, topology.wait)) != topology.wait:
            state.set_topology(replace(topology, wait=dated))
    for name, machine in list(state.machines.items()):
        what = machines.waiting_for(situation, name) if machine.has_turn else None
        if (dated := _dated(situation, what, machine.wait)) != machine.wait:
            state.machines[name] = replace(machine, wait=dated)


def _dated(situation: Situation, what: str | None, before: DatedWait | None) -> DatedWait | None:
    if what is None or situation.state.stop:
        return None
    is_the_same = before is not None and before.what == what and before.since_s <= situation.now_s
    return before if is_the_same else DatedWait(what, situation.now_s)


def decided(situation: Situation, wait: Wait, deadline_s: float) -> Wait:
    """Give a wait a reason if it has none, and its time is up or the cluster is stopped."""
    if wait.reasons:
        return wait
    if situation.state.stop:
        return Wait(wait.what, (STOPPED,))
    if situation.now_s <= deadline_s:
        return wait
    remedy = "It goes on by itself once that happens. If a machine is lost, run `tasuki machines off`."
    return Wait(wait.what, (Reason(OVERDUE, f"It is still waiting for {wait.what}.", remedy=remedy),))


def _deadline_s(situation: Situation, what: str, dated: DatedWait | None) -> float:
    since_s = dated.since_s if dated and dated.what == what else situation.now_s
    return since_s + patience.time_to_drain_s(situation, len(situation.state.requested()))


def blocks_of_a_rollout(situation: Situation, deployment: Deployment, what: str | None) -> tuple[Reason, ...]:
    """Say why the latest version is blocked, given `what` it waits for. A pause is no obstacle."""
    state = situation.state
    if what is None or deployment.paused or deployment.live_version == deployment.version:
        return ()
    allowed_s = patience.time_to_drain_s(situation, len(state.target(deployment).switches))
    began_s = state.versions[version_key(deployment.id, deployment.version)].acknowledged_s
    if situation.now_s > began_s + allowed_s:
        began_s = max(began_s, _last_let_go_on_s(situation, deployment, within_s=allowed_s))
    reasons = decided(situation, Wait(what), began_s + allowed_s).reasons
    return (*reasons, *deployment.stuck) if reasons else ()


def _last_let_go_on_s(situation: Situation, deployment: Deployment, *, within_s: float) -> float:
    """Return when its rollout was last resumed or the cluster started, or 0 unless that was lately."""
    for event in reversed(situation.state.events.values()):
        if event.at_s < situation.now_s - within_s:
            break
        if event.kind == "started" or (event.kind, event.deployment) == ("resumed", deployment.id):
            return event.at_s
    return 0.0


def of_the_change(situation: Situation) -> Wait | None:
    return _of_the_topology(situation, changes.waiting_for(situation))


def of_the_move(situation: Situation) -> Wait | None:
    return _of_the_topology(situation, moves.waiting_for(situation))


def _of_the_topology(situation: Situation, wait: Wait | None) -> Wait | None:
    if wait is None or (topology := situation.state.topology) is None:
        return None
    return decided(situation, wait, _deadline_s(situation, wait.what, topology.wait))


def blocks_of_restarts(situation: Situation, name: str) -> tuple[Reason, ...]:
    """Say why a machine's restarts are blocked: by its own switches, or in the turn of whoever has that."""
    known = situation.state.machines
    if (what := machines.waiting_for(situation, name)) is None:
        return ()
    own = tuple(changes.lasting_blocks(situation, sorted(known[name].outdated)))
    holder = next((other for other, each in known.items() if each.has_turn), name)
    awaited = machines.waiting_for(situation, holder) or what
    dated = known[holder].wait
    if dated:  # Each process that has restarted is progress too.
        dated = replace(dated, since_s=max(dated.since_s, known[holder].changed_s))
    wait = Wait(what if holder == name else f"{what}, and that for {awaited}", own)
    return decided(situation, wait, _deadline_s(situation, awaited, dated)).reasons
