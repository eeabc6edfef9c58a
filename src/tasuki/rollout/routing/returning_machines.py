"""Keeps routes from being laid for a machine that is only half back.

A machine's nodes return one by one, over a second or more. Routes laid on the first reports reach none of its
racks. They only move the buffered packets once more, and keep the leader and the nodes from the routes that
will carry them. No safety depends on this wait.
"""

from tasuki.rollout.counts.losses import is_hit
from tasuki.rollout.routing.pace import is_awaited_by_its_tenant
from tasuki.rollout.view.situation import Situation


def awaiting_a_machine(situation: Situation) -> set[str]:
    """Return the deployments whose routes do without nodes that are about to be back.

    A deployment does not wait if another failure has hit it, or its tenant awaits an edit.
    """
    if not (expected := _expected_nodes(situation)):
        return set()
    state, waiting = situation.state, set()
    for name, deployment in state.deployments.items():
        current = state.current(name)
        if current is None or expected.isdisjoint(current.missing | current.invited):
            continue
        if not (is_hit(situation, current) or is_awaited_by_its_tenant(state, deployment)):
            waiting.add(name)
    return waiting


def _expected_nodes(situation: Situation) -> set[str]:
    """Return the nodes still out of reach on each machine that was silent, and whose nodes keep returning."""
    observed, policy, machines = situation.observed, situation.policy, situation.fabric.machines
    returning = {
        machines.get(node)
        for node, at_s in (observed.returned_s.items() if observed.down else ())
        if 0 <= situation.now_s - at_s < policy.burst_s
    }
    expected, long_ago_s = set[str](), situation.now_s - policy.right_of_way_s
    for machine in returning - {None}:
        nodes = {node for node, each in machines.items() if each == machine}
        if all(
            observed.returned_s.get(node, long_ago_s) > long_ago_s for node in nodes - observed.down.keys()
        ):
            expected |= nodes & observed.down.keys()
    return expected
