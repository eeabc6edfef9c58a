"""Handles the operator's declaration that silent switches are off.

Silence is never taken for death, and a machine without power has no supervisor to report a death. So the
operator says it, by draining with `allow_drops` switches that are down. Each such switch is `said_off`, and
once it has been silent for a minute it is `given_up`. The declaration covers that one silence: it ends for a
switch that answers. A request with `keep_registers` gives up no node while it keeps a register,
since any other member may yet crash.

The declaration may be wrong. So whatever relies on it first **fences** the node in each generation that it
has: see `generations.py` and `keeping.py`. A fenced switch that returns drops those routes, with the packets
in them.
"""

from collections.abc import Iterable
from dataclasses import replace
from fnmatch import fnmatchcase

from tasuki.p4 import is_added
from tasuki.rollout.model.generation_records import as_stored
from tasuki.rollout.model.records import MachineRecord
from tasuki.rollout.model.state import Maintenance, State
from tasuki.rollout.view.situation import Situation, in_words


def maintenance_of(machine: str) -> str:
    """Name the request that says that a whole machine is off. It ends by itself if the machine returns."""
    return f"machine {machine} is off"


def is_about_a_machine(request_name: str) -> bool:
    """Say whether a request was named by `maintenance_of`."""
    return fnmatchcase(request_name, maintenance_of("*"))


def in_service_on_return(situation: Situation) -> set[str]:
    """Return the switches that only the word that their machine is off keeps out of service."""
    running_on, requests = situation.fabric.machines, situation.state.maintenance.items()
    for_other_work = (
        switch
        for name, request in requests
        for switch in request.switches
        if name != maintenance_of(running_on.get(switch, ""))
    )
    return set(situation.state.may_drop()).difference(for_other_work)


def said_off(state: State) -> set[str]:
    return {switch for request in state.maintenance.values() for switch in request.said_off}


def with_the_word(situation: Situation, request: Maintenance) -> Maintenance:
    """Note in a request, as it is made, which of its switches it says are off."""
    down = situation.observed.down
    said_off = tuple(switch for switch in request.switches if request.allow_drops and switch in down)
    given_up = tuple(switch for switch in said_off if is_given_up(situation, switch))
    return replace(
        request, said_off=said_off, said_off_s=situation.now_s if said_off else 0.0, given_up=given_up
    )


def advance(situation: Situation) -> None:
    """Clear `said_off` for switches that have answered, and give up switches that were silent long enough."""
    state = situation.state
    for name, request in [(name, each) for name, each in state.maintenance.items() if each.said_off]:
        said_off = tuple(s for s in request.said_off if _has_stayed_silent(situation, s, request.said_off_s))
        given_up = tuple(s for s in said_off if s in request.given_up or seconds_to_go(situation, [s]) == 0)
        if given_up and request.keep_registers:
            awaited = _awaited_for_registers(situation)
            given_up = tuple(switch for switch in given_up if switch not in awaited)
        if news := tuple(switch for switch in given_up if switch not in request.given_up):
            message = f"By the operator's word, nothing waits for {in_words(news)} any more."
            situation.record("given_up", message, switches=news)
        if (said_off, given_up) != (request.said_off, request.given_up):
            state.maintenance[name] = replace(request, said_off=said_off, given_up=given_up)


def _awaited_for_registers(situation: Situation) -> set[str]:
    """Return the living members of tenants' registers, and the switches that would take such a rack along."""
    state, members = situation.state, set[str]()
    for current in filter(None, map(state.current, state.deployments)):
        for register in {*current.routing.holders, *current.keepers}:
            if not is_added(register.partition(":")[2]):
                members.update(*(replicas.members for replicas in as_stored(current, register)))
    members.difference_update(situation.observed.dead_and_empty)
    racks, off = filter(None, map(situation.fabric.endpoints.get, members)), said_off(state)
    return members.union(*(rack.switches for rack in racks if off.issuperset(rack.switches)))


def _has_stayed_silent(situation: Situation, switch: str, since_s: float) -> bool:
    observed = situation.observed
    return switch in observed.down and (switch not in observed.reports or observed.down[switch] <= since_s)


def seconds_to_go(situation: Situation, silent: Iterable[str]) -> float:
    """Say how much longer these switches must stay silent before they are all given up."""
    last_missed_s = max(missed_since_s(situation, switch) for switch in silent)
    return max(0.0, last_missed_s + situation.policy.give_up_a_holder_after_s - situation.now_s)


def missed_since_s(situation: Situation, node: str) -> float:
    """Say when a node that is down was found to be so, by this leader or by an earlier one."""
    missed_s, tally = situation.observed.down[node], situation.state.tallies.get(node)
    if node in situation.observed.reports or tally is None or tally.silent_since_s is None:
        return missed_s
    return min(missed_s, tally.silent_since_s + situation.policy.noticing_silence_s)


def is_given_up(situation: Situation, node: str) -> bool:
    """Say whether the operator has given up a silent node: itself, its machine, or all a rack's switches."""
    if situation.up(node):
        return False
    rack = situation.fabric.endpoints.get(node)
    if situation.state.given_up().issuperset(rack.switches if rack else (node,)):
        return True
    return is_off(situation, situation.fabric.machines.get(node, ""))


def nodes_on(situation: Situation, machine: str) -> list[str]:
    running_on = situation.fabric.machines
    return [node for node in situation.fabric.neighbours if running_on.get(node) == machine]


def seconds_until_off(situation: Situation, machine: str) -> float | None:
    """Return the seconds until a machine counts as off.

    None if it was not declared off, or a node has answered.
    """
    request = situation.state.maintenance.get(maintenance_of(machine))
    if request is None:
        return None
    nodes = nodes_on(situation, machine)
    answered = set(request.switches).difference(request.said_off)  # Some may have moved to other machines.
    if not (situation.observed.down.keys() >= set(nodes) and answered.isdisjoint(nodes)):
        return None
    until_stored_s = 0.0 if request.given_up == request.said_off else situation.policy.tick_s
    return max(until_stored_s, seconds_to_go(situation, nodes)) if nodes else 0.0


def is_off(situation: Situation, machine: str) -> bool:
    return seconds_until_off(situation, machine) == 0


def awaited_machines(situation: Situation) -> dict[str, MachineRecord]:
    """Return the machines that an operation may wait for: all that are not off."""
    return {name: each for name, each in situation.state.machines.items() if not is_off(situation, name)}


def is_going(state: State, node: str) -> bool:
    """Say whether a node's machine has been told to end its process. No such order can be taken back."""
    return state.node(node).is_restarting or (state.move is not None and node in state.move.wave)


def is_gone(situation: Situation, node: str) -> bool:
    """Say whether a node runs no more, by the word of its supervisor or of the operator."""
    return node in situation.observed.dead or is_given_up(situation, node)


def is_gone_with_its_cells(situation: Situation, node: str) -> bool:
    """Say whether a node runs no more, and no register waits for its disk."""
    return node in situation.observed.dead_and_empty or is_given_up(situation, node)
