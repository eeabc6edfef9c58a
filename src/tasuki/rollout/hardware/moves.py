"""Moves nodes from one machine to another, in waves. Each step is stored, so a new leader just carries on.

1. The switches are put under maintenance. Switches that traffic cannot yet do without stay in service.
2. A **wave** gives each node that may go a home on its new machine, with a new device id. That machine
   chooses the addresses. The old machine then stops the node, and the new one starts it.
3. Once the old processes have ended, a new term tells the controllers and the neighbours of the addresses.
4. A switch that answers there returns to service. The switches that had to stay can then drain, for the next
   wave.

To the planner, a node that has moved has only restarted. Its old process is nobody's neighbour any more,
since a link's handshake names device ids.
"""

from dataclasses import replace

from tasuki.errors import ConflictError
from tasuki.fabric import Reason
from tasuki.rollout import intent
from tasuki.rollout.hardware import changes, departures, outages
from tasuki.rollout.hardware.departures import Departure, Wait
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.records import MOVE, HomeRecord, NodeMove, Topology
from tasuki.rollout.model.state import Maintenance, State
from tasuki.rollout.registers import standbys
from tasuki.rollout.view import giving_up
from tasuki.rollout.view.situation import Situation, in_words


def begin(given: Situation, move: NodeMove, *, last_device_id: int) -> State:
    """Store a move. No device id in use is above `last_device_id`."""
    situation, topology = given.draft(), changes.topology_of(given)
    if topology.change or topology.move:
        raise ConflictError("A change of the fabric, or another move, is under way. Wait for it, or end it.")
    if given.state.stop:
        raise ConflictError("The cluster is stopped. Start it before you move any node.")
    if move.targets:
        changes.update(situation, move=move, last_device_id=max(topology.last_device_id, last_device_id))
        machines = ", ".join(sorted(set(move.targets.values())))
        message = f"Nodes are to move to machine {machines}: {len(move.targets)} in all."
        situation.record("move_requested", message, switches=tuple(move.targets), author=move.author)
    return situation.state


def cancel(given: Situation, author: str) -> State:
    """Leave every node where it is, unless its new machine may already have started it."""
    situation, topology = given.draft(), given.state.topology
    if topology is None or topology.move is None:
        return situation.state
    homes, wave = dict(topology.homes), dict(topology.move.wave)
    for node in [node for node in wave if not homes[node].addresses]:
        del homes[node]
        if former := wave.pop(node):
            homes[node] = former
    targets = {node: topology.move.targets[node] for node in wave}
    changes.update(situation, homes=homes, move=replace(topology.move, targets=targets, wave=wave))
    situation.record("move_cancelled", "The nodes that have yet to move are to stay.", author=author)
    return situation.state


def advance(situation: Situation) -> None:
    """Take the next step, if it is safe. This comes last in the planner's step, since it may end the term."""
    topology = situation.state.topology
    if topology is None or topology.move is None:
        _drain(situation, (), allow_drops=False)  # A restored backup may have the maintenance.
        return
    move = topology.move
    if move.wave:
        if not _awaited_by_the_wave(situation, topology, move):
            changes.update(situation, revise=True, move=replace(move, wave={}))
        return
    left = {node: to for node, to in move.targets.items() if not _has_arrived(situation, node, to)}
    outages.forget_switches(situation, move.targets.keys() - left.keys())
    _drain(
        situation, tuple(sorted(left.keys() & situation.fabric.switches.keys())), allow_drops=move.allow_drops
    )
    if not left:
        changes.update(situation, move=None)
        situation.record("moved", "The move of nodes has ended.", author=move.author)
    elif left != move.targets:
        changes.update(situation, move=replace(move, targets=left))
    elif ready := _next_wave(situation, move):
        _begin_wave(situation, topology, move, ready)


def _has_arrived(situation: Situation, node: str, machine: str) -> bool:
    return situation.fabric.machines[node] == machine and situation.up(node)


def _drain(situation: Situation, switches: tuple[str, ...], *, allow_drops: bool) -> None:
    request = situation.state.maintenance.get(MOVE)
    if switches != (request.switches if request else ()):
        wanted = Maintenance(switches, allow_drops, situation.now_s) if switches else None
        intent.set_maintenance(situation, MOVE, wanted)


def _next_wave(situation: Situation, move: NodeMove) -> list[str]:
    """List the nodes that can go now. Each wave ends a term, so it waits for all that are draining."""
    ready = []
    for node, target in move.targets.items():
        if situation.fabric.machines[node] == target:
            return []  # The last wave has yet to answer.
        if _may_run_unheard(situation, node):
            continue
        wait = _awaited_by(situation, node)
        if wait is None:
            ready.append(node)
        elif not (wait.reasons or situation.state.node(node).blocked or standbys.goes_last(situation, node)):
            return []
    return ready


def _awaited_by(situation: Situation, node: str) -> Wait | None:
    if node in situation.fabric.switches and situation.admin_state(node) is not AdminState.DRAINED:
        return Wait(f"{node} to drain")
    return departures.waiting_for(situation, node, Departure.POWER_OFF)


def _may_run_unheard(situation: Situation, node: str) -> tuple[Reason, ...]:
    """Say why a node cannot start elsewhere, if its old process may still be running."""
    if situation.up(node) or giving_up.is_gone_with_its_cells(situation, node):
        return ()
    machine = situation.fabric.machines[node]
    message = f"{node} does not answer, and may still be running on machine {machine}."
    remedy = f"Wait for it, or run `tasuki machines off {machine}`."
    return (Reason("out_of_reach", message, subjects=(node, machine), remedy=remedy),)


def _begin_wave(situation: Situation, topology: Topology, move: NodeMove, nodes: list[str]) -> None:
    homes = dict(topology.homes)
    for device_id, node in enumerate(nodes, topology.last_device_id + 1):
        homes[node] = HomeRecord(move.targets[node], device_id)
    move = replace(move, wave={node: topology.homes.get(node) for node in nodes})
    changes.update(situation, homes=homes, last_device_id=topology.last_device_id + len(nodes), move=move)


def _awaited_by_the_wave(situation: Situation, topology: Topology, move: NodeMove) -> set[str]:
    """Return the machines that have yet to choose a node's addresses, or to stop its old process."""
    if choosing := {topology.homes[node].machine for node in move.wave if not topology.homes[node].addresses}:
        return choosing
    running_on = situation.fabric.machines
    leaving = (
        n
        for n in move.wave
        if running_on[n] != move.targets[n] and not giving_up.is_gone_with_its_cells(situation, n)
    )
    following = {name for name, each in situation.state.machines.items() if each.edition == topology.edition}
    return {running_on[node] for node in leaving} - following


def waiting_for(situation: Situation) -> Wait | None:
    """Say what a move is waiting for, and None if there is no move."""
    topology = situation.state.topology
    if topology is None or (move := topology.move) is None:
        return None
    if off := sorted(each for each in set(move.targets.values()) if giving_up.is_off(situation, each)):
        remedy = "Start it, or run `tasuki machines cancel`."
        reason = Reason("out_of_reach", f"Nodes are to run on {off[0]}, which is off.", remedy=remedy)
        return Wait(f"machine {off[0]} to come back", (reason,))
    if machines := _awaited_by_the_wave(situation, topology, move):
        return Wait(f"machine {', '.join(sorted(machines))} to follow")
    running_on = situation.fabric.machines
    if starting := {to for node, to in move.targets.items() if node in move.wave or running_on[node] == to}:
        return Wait(f"nodes to answer on machine {', '.join(sorted(starting))}")
    switches = sorted(move.targets.keys() & situation.fabric.switches.keys())
    stuck = [_lasting_obstacles(situation, node) for node in move.targets]
    waits = (wait.what for node in move.targets if (wait := _awaited_by(situation, node)))
    what = f"{in_words(switches)} to drain" if switches else next(waits, "its next step")
    return Wait(what, tuple(reason for each in stuck for reason in each) if all(stuck) else ())


def _lasting_obstacles(situation: Situation, node: str) -> tuple[Reason, ...]:
    """A node that has only just fallen silent, or that a new leader has yet to hear, blocks nothing."""
    silent_s = situation.now_s - situation.observed.down.get(node, situation.now_s)
    if not situation.up(node) and silent_s < situation.policy.blocked_after_s:
        return ()
    wait = _awaited_by(situation, node)
    held = wait.reasons if wait else ()
    undrained = changes.lasting_blocks(situation, [node]) if node in situation.fabric.switches else ()
    return tuple(dict.fromkeys((*_may_run_unheard(situation, node), *held, *undrained)))
