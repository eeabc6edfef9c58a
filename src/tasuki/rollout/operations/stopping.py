"""A planned stop of the whole cluster, which loses no packet, counter, register, packet-in or digest.

Every deployment gets a generation with no routes, as if it were deleted, and goes through the states of
`run_states.py`. Its last routes close in order, so each packet in flight is delivered and counted, and each
switch reports its final counters. The planner goes on repairing meanwhile. Buffered packets get routes as at
any other time, but those routes are ended in the save that commits them, and so let no new packet in.

The holders of the registers become the keepers of the empty generation, and are let go once the cells are
stored. What could not be stored stays on those keepers. So it is handed over if they are still there at the
start. They have it on their disks if they were restarted meanwhile.

Each deployment later starts again with the release that served, from its saved cells. That happens when the
operator says so, once every node in reach has been restarted, or once the stop's lease has run out.
"""

from collections.abc import Callable, Collection, Mapping
from dataclasses import replace
from functools import partial

from tasuki.errors import ConflictError
from tasuki.forwarding import Phase
from tasuki.rollout.counts import accounts, losses
from tasuki.rollout.hardware.departures import with_unsaved_messages
from tasuki.rollout.model.count_records import Tally
from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import inverted
from tasuki.rollout.model.run_states import RunCause, RunState
from tasuki.rollout.model.state import PlannedStop, State
from tasuki.rollout.model.totals import owner_of
from tasuki.rollout.registers import keeping, quorums, stored_cells
from tasuki.rollout.routing import generations
from tasuki.rollout.view.giving_up import is_gone
from tasuki.rollout.view.jobs import CellsRead, ForJob, Procedure, ReadCellsJob, commit, until
from tasuki.rollout.view.situation import Situation
from tasuki.values.batching import in_batches

_CELLS_IN_A_SAVE = 1 << 18
"""Small registers share a save, since each save is followed by a step of the planner."""
_RENEWED_BELOW = 0.9

# The operator's request


def stop(now: Callable[[], Situation], author: str, lease_s: float | None = None) -> Procedure[list[str]]:
    """Bring all traffic to rest, and save what the switches hold. Returns what could not be saved, in words.

    It waits for the packets with no limit. It gives up only on nodes that do not answer, once all else is
    done. To repeat it does no harm, and saves what has been missed. A lease is renewed until the stop is
    answered, so that a restore which is killed leaves no cluster stopped.
    """
    yield from until(lambda: now().observed.is_complete)
    may_have_strays = _has_unopened_port(now())
    yield from commit(lambda situation: _begin(situation, author, lease_s))
    if may_have_strays:
        yield from _sleep(now, now().policy.strays_reported_within_s)
    deadline_s = now().now_s + now().policy.stop_waits_s
    too_large: set[str] = set()
    while _in(now().state, RunState.CLOSING, RunState.SAVING) and now().now_s <= deadline_s:
        yield from _renew_lease(now, lease_s)
        before = now().state
        has_saved_some, too_large = yield from _save_registers(now)
        yield from until(partial(_is_worth_another_look, now, before, now().now_s + now().policy.tick_s))
        if has_saved_some or _in(before, RunState.CLOSING) or _in(now().state, RunState.CLOSING):
            deadline_s = now().now_s + now().policy.stop_waits_s
    unfinished = _in(now().state, RunState.SAVING)
    unsaved = [each for deployment in unfinished for each in _unsaved(now(), deployment, too_large)]
    yield from _renew_lease(now, lease_s)
    yield from commit(_save_counts)
    return list(dict.fromkeys(unsaved))


def _renew_lease(now: Callable[[], Situation], lease_s: float | None) -> Procedure[None]:
    asked = now().state.stop
    if lease_s and asked and asked.lapses_s and asked.lapses_s < now().now_s + _RENEWED_BELOW * lease_s:
        yield from commit(partial(_with_lease, lease_s=lease_s))


def _with_lease(given: Situation, *, lease_s: float) -> State:
    state = given.draft().state
    if state.stop and state.stop.lapses_s:
        state.set_stop(replace(state.stop, lapses_s=given.now_s + lease_s))
    return state


def _in(state: State, *run_states: RunState) -> list[Deployment]:
    """List the deployments in any of these states. A stop does not wait for one that is deleted."""
    deployments = state.deployments.values()
    return [each for each in deployments if each.run_state in run_states and each.target is not None]


def _is_worth_another_look(now: Callable[[], Situation], before: State, due_s: float) -> bool:
    return now().state.deployments.stamp is not before.deployments.stamp or now().now_s >= due_s


def _sleep(now: Callable[[], Situation], duration_s: float) -> Procedure[None]:
    end_s = now().now_s + duration_s
    yield from until(lambda: now().now_s >= end_s)


def _has_unopened_port(situation: Situation) -> bool:
    """Say whether a rack may be keeping packets for a port. With no routes to close, it is not waited for."""
    state = situation.state
    for deployment in state.deployments.values():
        serving, current = state.release(deployment.serving), state.current(deployment.id)
        for port in serving.chain.service.host_ports if serving else ():
            progress = situation.progress(port.endpoint, current) if current else None
            if situation.up(port.endpoint) and (progress is None or progress.phase < Phase.AWAKE):
                return True
    return False


def _begin(given: Situation, author: str, lease_s: float | None) -> State:
    situation = given.draft()
    state = situation.state
    if not state.stop:
        situation.record("stopped", "The cluster is stopped, and carries no traffic.", author=author)
    boots = {name: node.boot for name, node in state.nodes.items()}
    boots.update((name, report.boot) for name, report in situation.observed.reports.items())
    is_for_good = state.stop and state.stop.lapses_s is None
    lapses_s = None if is_for_good or lease_s is None else situation.now_s + lease_s
    state.set_stop(PlannedStop(state.stop.asked_s if state.stop else situation.now_s, boots, lapses_s))
    for deployment in list(state.deployments.values()):
        situation.change_run_state(deployment, RunCause.STOP)
        situation.update_deployment(deployment, stuck=())
        _call_off_pending_routes(state, deployment)
        generations.end_routes(situation, deployment)
    return state


def _call_off_pending_routes(state: State, deployment: Deployment) -> None:
    if pending := state.pending(deployment.id):
        del state.generations[pending.number]


def _save_registers(now: Callable[[], Situation]) -> Procedure[tuple[bool, set[str]]]:
    """Store the registers in batches, so that an interruption loses only the later ones.

    The deployments with the fewest cells go first. Returns whether any register's keepers could be let go,
    and the registers for which the store has no room.
    """
    state, has_saved_some, too_large = now().state, False, set[str]()
    cells_of = partial(_count_cells, state)
    for batch in in_batches(sorted(_in(state, RunState.SAVING), key=cells_of), cells_of, _CELLS_IN_A_SAVE):
        empties = [
            each for deployment in batch if (each := now().state.current(deployment.id)) and each.keepers
        ]
        if not empties:
            continue
        holders = {
            register: _keepers_in_reach(now(), empty, register)
            for empty in empties
            for register in empty.keepers
        }
        found: Mapping[str, CellsRead] = yield ForJob(ReadCellsJob(holders))
        too_large.update(register for register, read in found.items() if read.lacks_room)
        saved = yield from commit(
            partial(_save_batch, numbers=[each.number for each in empties], found=found)
        )
        for empty in empties:
            after = saved.generations.get(empty.number)
            has_saved_some |= after is None or len(after.keepers) < len(empty.keepers)
    return has_saved_some, too_large


def _keepers_in_reach(situation: Situation, empty: Generation, register: str) -> tuple[str, ...]:
    sets = quorums.replica_sets(situation, empty, register)
    return tuple(filter(situation.up, dict.fromkeys(switch for each in sets for switch in each.members)))


def _count_cells(state: State, deployment: Deployment) -> int:
    serving = state.release(deployment.serving)
    return sum(register.size for register in serving.build.registers) if serving else 0


def _save_batch(given: Situation, *, numbers: list[int], found: Mapping[str, CellsRead]) -> State:
    situation = given.draft()
    for number in numbers:
        _save_cells(situation, number, found)
    return situation.state


def _save_cells(situation: Situation, number: int, found: Mapping[str, CellsRead]) -> None:
    """Store the best copy of each register. Its keepers may go only if that copy has the very last writes."""
    state, empty = situation.state, situation.state.generations.get(number)
    if empty is None or empty is not state.current(empty.deployment):
        return
    if state.deployments[empty.deployment].run_state is not RunState.SAVING:
        return
    whole = []
    for register in empty.keepers.keys() & found.keys():
        answered = found[register].answered
        has_all = answered.issuperset(quorums.with_latest_writes(situation, empty, register))
        is_whole = has_all and not found[register].may_change
        stored_cells.save_unless_older(state, register, found[register])
        if is_whole:
            whole.append(register)
    keeping.leave_to_the_store(situation, empty, whole)


def _save_counts(given: Situation) -> State:
    """Store the very latest counts. Racks still count the packets that they turn away."""
    situation = given.draft()
    state = situation.state
    if not state.stop:
        raise ConflictError("The cluster was started again before its stop had ended.")
    for node in situation.observed.reports:
        accounts.absorb_report(situation, node)
    losses.date_reports(situation, given.state, situation.observed.reports)
    if accounts.have_tallies_moved(given.state, state):
        # Without an event, counts alone might not be stored at once.
        situation.record("stopped", "The final counts are saved.")
    return state


# The planner's part


def advance(situation: Situation, deployment: Deployment) -> None:
    """Move a deployment on towards `STOPPED`, as far as the nodes' reports and the store allow."""
    if deployment.run_state not in (RunState.CLOSING, RunState.SAVING):
        return
    is_empty = _is_empty(situation, deployment)
    if is_empty != (deployment.run_state is RunState.SAVING):
        situation.change_run_state(deployment, RunCause.EMPTY if is_empty else RunCause.NOT_EMPTY)
    if is_empty and not _unsaved(situation, deployment):
        situation.change_run_state(deployment, RunCause.SAVED)


def _is_empty(situation: Situation, deployment: Deployment) -> bool:
    """Say whether no node in reach has a packet of a deployment, or can still get one.

    A node calls a generation closed only once it has nothing of it queued, held or buffered.
    """
    state = situation.state
    if state.pending(deployment.id):
        return False
    for generation in state.generations_of(deployment.id):
        in_reach = filter(situation.up, generation.routing.entries)
        if not all(situation.reached(node, generation, Phase.CLOSED) for node in in_reach):
            return False
    return not any(
        map(situation.up, _still_counting(state, deployment) | _with_messages(situation, deployment))
    )


@inverted
def _deployments_with_queues(tally: Tally) -> dict[str, bool]:
    return dict.fromkeys((*tally.queued, *(each.deployment for each in tally.sealed_queues.values())), True)


def _with_messages(situation: Situation, deployment: Deployment) -> set[str]:
    """Name the nodes that may have packet-ins or digests of a deployment which the store lacks."""
    nodes = _deployments_with_queues(situation.state.tallies).get(deployment.id, ())
    living = (node for node in nodes if not is_gone(situation, node))
    return {node for node in living if deployment.id in with_unsaved_messages(situation, node)}


@inverted
def _counted_deployments(tally: Tally) -> dict[str, bool]:
    return dict.fromkeys(map(owner_of, tally.counting), True)


def _still_counting(state: State, deployment: Deployment) -> set[str]:
    """Name the switches whose counters of a deployment may be ahead of what is stored."""
    return set(_counted_deployments(state.tallies).get(deployment.id, ()))


def _unsaved(situation: Situation, deployment: Deployment, too_large: Collection[str] = ()) -> list[str]:
    """Name what the switches and racks have of a deployment, and the store lacks."""
    state, unsaved = situation.state, []
    if empty := state.current(deployment.id):
        for register in sorted(empty.keepers):
            switches = ", ".join(sorted(quorums.with_latest_writes(situation, empty, register)))
            why = " (the store has no room for it)" if register in too_large else ""
            unsaved.append(f"the register {register} on {switches}{why}")
    unsaved += (
        f"the messages for controllers on {node}" for node in sorted(_with_messages(situation, deployment))
    )
    silent = _still_counting(state, deployment)
    for generation in state.generations_of(deployment.id):
        silent.update(_silent_racks(situation, generation))
    return unsaved + [
        f"the latest counts on {node}" for node in sorted(silent) if not is_gone(situation, node)
    ]


def _silent_racks(situation: Situation, generation: Generation) -> list[str]:
    """List the racks that are not heard, and have not given their final counts for a generation."""
    if generation.release is None:  # The generation stands for routes that a restore has ended.
        return sorted(generation.unheard)
    silent = (rack for rack in situation.endpoints_of(generation) if not situation.up(rack))
    tallies = situation.state.tallies
    return [rack for rack in silent if generation.number not in tallies.get(rack, Tally()).closed]


def awaits_silent_nodes(situation: Situation) -> bool:
    """Say whether a stop has only just begun. It then drops no packet that waits for a silent switch.

    No later packet can be held up by such a packet, and the stop would wait as long for the switch anyway.
    """
    asked = situation.state.stop
    return asked is not None and 0 <= situation.now_s - asked.asked_s < situation.policy.stop_waits_s


# The start


def resume(given: Situation, author: str | None = None) -> State:
    """Let every deployment have routes again, however far its stop has come."""
    situation = given.draft()
    state = situation.state
    if state.stop:
        state.stops.clear()
        for deployment in list(state.deployments.values()):
            situation.change_run_state(deployment, RunCause.START)
            _call_off_pending_routes(state, deployment)
        situation.record("started", "The cluster starts again.", author=author)
    return state


def has_lapsed(situation: Situation) -> bool:
    asked = situation.state.stop
    return asked is not None and asked.lapses_s is not None and asked.lapses_s <= situation.now_s


def stays_stopped(situation: Situation) -> bool:
    """Say whether a stop is known to hold. With no node in reach, all may be starting again."""
    has_a_node = any(map(situation.up, situation.observed.reports))
    return situation.state.stop is not None and has_a_node and not has_restarted(situation)


def has_restarted(situation: Situation) -> bool:
    """Say whether the cluster is stopped, some nodes are in reach, and each has booted since the stop."""
    asked, reports = situation.state.stop, situation.observed.reports
    if asked is None:
        return False
    in_reach = list(filter(situation.up, reports))
    return bool(in_reach) and all(asked.boots.get(name) != reports[name].boot for name in in_reach)
