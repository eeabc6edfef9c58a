"""Handles the operator's declaration that a whole machine is off.

It is a maintenance of the machine's switches that allows drops, so `giving_up.py` says what follows from it.
It ends by itself as soon as the machine's supervisor, or any of its nodes, reports again.
"""

from collections.abc import Collection
from dataclasses import replace

from tasuki.errors import ConflictError
from tasuki.rollout import intent
from tasuki.rollout.model.state import State
from tasuki.rollout.view.giving_up import maintenance_of, nodes_on
from tasuki.rollout.view.situation import Situation


def say_off(given: Situation, machine: str, author: str) -> State:
    """Store that a machine is off. It is refused while any of the machine's nodes answers."""
    nodes = nodes_on(given, machine)
    if answering := [node for node in nodes if node not in given.observed.down]:
        raise ConflictError(f"Machine {machine} is not off: {answering[0]} answers.")
    switches = tuple(node for node in nodes if node in given.fabric.switches)
    return intent.request_maintenance(given, maintenance_of(machine), switches, author, allow_drops=True)


def is_said_off(state: State, machine: str) -> bool:
    return maintenance_of(machine) in state.maintenance


def end_for_those_back(situation: Situation) -> None:
    """End the word for each machine of which a node answers, before routes are laid without its switches."""
    for machine in sorted(set(situation.fabric.machines.values())) if situation.state.may_drop() else ():
        if is_said_off(situation.state, machine) and any(map(situation.up, nodes_on(situation, machine))):
            end(situation, machine)


def end(situation: Situation, machine: str, why: str = "is back, and its switches return to service") -> None:
    """Put a machine's switches back in service, if it was said to be off."""
    if is_said_off(situation.state, machine):
        intent.set_maintenance(situation, maintenance_of(machine), None)
        situation.record("maintenance_ended", f"Machine {machine} {why}.")


def forget_switches(situation: Situation, moved: Collection[str]) -> None:
    """Remove switches that now run on another machine from the declaration that their old machine is off."""
    for name in map(maintenance_of, situation.state.machines) if moved else ():
        request = situation.state.maintenance.get(name)
        if request and not set(request.switches).isdisjoint(moved):
            staying = tuple(switch for switch in request.switches if switch not in moved)
            intent.set_maintenance(situation, name, replace(request, switches=staying))
