"""A switch whose process is to be replaced is drained first, just as one that is to be reprogrammed.

So its copies stay where they are, and traffic uses the segments' other copies for a moment. Once no
generation is left on it, its boot is marked as ended. It stays out of service from then until another boot
has reported, so the order cannot meet a switch that has been taken back into use.

A switch that traffic cannot leave in this way, such as the host of an only copy, is put under maintenance,
and its copies move. A switch that flows cannot do without, such as a rack's only switch, waits until the
operator allows drops.
"""

import math
from collections import defaultdict
from dataclasses import replace

from tasuki.rollout import intent
from tasuki.rollout.hardware.departures import Departure, may_go
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.lifecycle import AdminState, Cause
from tasuki.rollout.model.records import RESTART, ChangeStep, MachineRecord
from tasuki.rollout.model.state import Maintenance, State
from tasuki.rollout.view.giving_up import is_given_up
from tasuki.rollout.view.situation import Situation


def may_restart(state: State, machine: MachineRecord) -> bool:
    """Say whether a machine's nodes may restart.

    A switch's model changes only once all that it holds fits the new model.
    """
    change = state.topology.change if state.topology else None
    return machine.is_upgrading or change is None or change.step is ChangeStep.RESTARTING


def due(situation: Situation) -> list[str]:
    """List the switches that are to be drained for a restart."""
    switches = []
    for machine in situation.state.machines.values():
        may_go = machine.has_turn and may_restart(situation.state, machine)
        for name, boot in machine.outdated.items() if may_go else ():
            node = situation.state.node(name)
            if name in situation.fabric.switches and node.boot == boot and not node.is_restarting:
                switches.append(name)
    return switches


def advance(situation: Situation) -> None:
    """End the boots of the switches that are due to restart and are empty."""
    for switch in due(situation):
        admin_state = situation.admin_state(switch)
        is_claimed = admin_state in (AdminState.DRAINING, AdminState.DRAINED)
        if not (is_claimed and may_go(situation, switch, Departure.RESTART)):
            continue
        if admin_state is AdminState.DRAINING:
            if switch in situation.state.under_maintenance():
                continue
            situation.transition(switch, Cause.EMPTY_FOR_RESTART)
        situation.update_node(switch, ended_boot=situation.state.node(switch).boot)


def to_claim(situation: Situation) -> list[str]:
    """List the switches that may begin to drain for a restart, with any that were blocked last."""
    if not (switches := list(filter(situation.in_service, due(situation)))):
        return []
    switches = sorted(set(switches) - situation.state.requested())
    switches.sort(key=lambda name: situation.state.node(name).blocked_s)
    return switches[: max(0, situation.policy.restarts_at_once - len(situation.reprogramming()))]


def follow_hard_cases(situation: Situation) -> None:
    """Put one blocked switch at a time under maintenance, once no other can go, and end that afterwards.

    Placements keep off such a switch. So a change of the fabric goes first: its moves may need that switch.
    """
    state, switches = situation.state, due(situation)
    request = state.maintenance.get(RESTART)
    if request is None and not switches:
        return
    before = replace(state, maintenance=dict(state.maintenance))
    change = state.topology.change if state.topology else None
    gives_way = change is not None and change.step is not ChangeStep.RESTARTING
    if request is None:
        free = [] if gives_way else [name for name in switches if name not in state.requested()]
        if free and not situation.reprogramming() and all(state.node(name).blocked for name in free):
            switch = min(free, key=lambda name: state.node(name).blocked_s)
            if situation.now_s > state.node(switch).blocked_s + situation.policy.move_after_s:
                state.maintenance[RESTART] = Maintenance((switch,), False, situation.now_s)
    elif _is_over(situation, request, switches) or (gives_way and situation.in_service(request.switches[0])):
        del state.maintenance[RESTART]
    if state.maintenance != before.maintenance:
        intent.follow_maintenance(before, situation)


def _is_over(situation: Situation, request: Maintenance, due_switches: list[str]) -> bool:
    awaited = (name for name in request.switches if not is_given_up(situation, name))
    return not any(name in due_switches or situation.state.node(name).is_restarting for name in awaited)


def restart_racks(situation: Situation, machine: MachineRecord) -> None:
    """End the boots of a few of a machine's racks that are in use, and of all that are not.

    What a rack's hosts send waits until it has new routes, and those take longer the more there are to lay.
    Packets for it may wait at their own rack meanwhile, and so may the packets of a flip. They would be lost
    with that rack. So a deployment's racks go one at a time, and once its routes are at rest.

    A ride is no rest. Its barriers would wait with the packets for the rack, and the packets behind them
    would go on in the old routes after the repair had passed them.
    """
    state, policy = situation.state, situation.policy
    users: dict[str, set[str]] = defaultdict(set)
    for release in state.releases.values():
        for port in release.chain.service.ports:
            users[port.endpoint].add(release.chain.name)
    recently_s = situation.now_s - policy.rack_restarts_within_s
    away = [
        name for name in state.nodes.restarting if situation.observed.down.get(name, math.inf) > recently_s
    ]
    busy = set[str]().union(*(users[name] for name in away))
    is_patient = _is_patient(situation, machine)
    for deployment in state.deployments.values():
        in_use = [each for each in state.generations_of(deployment.id) if each.stage is not Stage.CLOSED]
        if len(in_use) > 1 and (is_patient or _is_flipping(situation, in_use)):
            busy.add(deployment.name)
        if is_patient and any(each.ride for each in in_use):
            busy.add(deployment.name)
    room = policy.racks_at_once - sum(bool(users[name]) for name in away)
    for name, boot in sorted(machine.outdated.items()):
        is_due = state.node(name).boot == boot and not state.node(name).is_restarting
        has_turn = not users[name] or (room > 0 and busy.isdisjoint(users[name]))
        if is_due and has_turn and may_go(situation, name, Departure.RESTART):
            situation.update_node(name, ended_boot=boot, ended_s=situation.now_s)
            for generation in state.generations.on(name):
                if generation.stage is Stage.PENDING:
                    del state.generations[generation.number]
            busy |= users[name]
            room -= bool(users[name])


def _is_patient(situation: Situation, machine: MachineRecord) -> bool:
    return situation.now_s < machine.changed_s + situation.policy.settle_after_restarts_s


def _is_flipping(situation: Situation, in_use: list[Generation]) -> bool:
    """Say whether old routes are closing with every node in reach, and so are sure to end."""
    older = [each for each in in_use if each.stage is Stage.COMMITTED][:-1]
    return bool(older) and all(situation.up(node) for each in older for node in each.routing.entries)


def awaiting_a_rack(situation: Situation) -> set[str]:
    """Return the deployments with a port at a rack that is restarting by order, and is due back.

    Its switches buffer the packets for it. New routes would give it up as silent, and drop them. A flip
    just before it leaves would have it deliver new packets while old ones are still on their way.
    """
    state, recently_s = situation.state, situation.now_s - situation.policy.rack_restarts_within_s
    racks = {
        name
        for name, node in state.nodes.restarting.items()
        if recently_s < node.ended_s <= situation.now_s or situation.observed.down.get(name, 0) > recently_s
    }
    waiting = set()
    for deployment in state.deployments.values() if racks else ():
        ports = (port for release in state.releases_of(deployment) for port in release.chain.service.ports)
        if any(port.endpoint in racks for port in ports):
            waiting.add(deployment.id)
    return waiting
