"""The leader's orders to drop buffered packets that have waited in vain.

A *sweep* drops the packets that its node has buffered for 14 s, and that the sweep before it found there. The
node checks both itself, and has one order on its way at most. So however late that comes, it costs no packet
that arrived meanwhile. Only a deleted deployment's packets go sooner. Nothing else makes packets expire, so
they outlast any time with no leader or no controller. `buffering.py` says what packets wait for.
"""

import enum
from collections import defaultdict
from dataclasses import replace

from tasuki.place import Routing
from tasuki.rollout.model.state import State
from tasuki.rollout.routing.buffering import buffering_groups, is_resumed, may_wait_in_vain
from tasuki.rollout.routing.relocations import relocations
from tasuki.rollout.view.memory import Sweep
from tasuki.rollout.view.situation import Situation

_Place = tuple[str, str]
"""A node, and a deployment that has packets buffered there."""


class _Prospect(enum.IntEnum):
    """What buffered packets can hope for, from worst to best."""

    DELETED = enum.auto()
    """They wait for silent nodes, and their deployment is deleted. Its VNIs and room must not wait too."""
    UNCERTAIN = enum.auto()
    """They wait for silent nodes or dead links."""
    ROUTES_EXPECTED = enum.auto()
    """They wait for something that ends by itself, such as a reprogramming."""
    ROUTES_COMING = enum.auto()


def unswept_nodes(situation: Situation, deployment: str, routing: Routing) -> frozenset[str]:
    """Return the nodes of new routes that this leader has long missed, and closed earlier routes without.

    A node cannot tell that from a time with no leader, in which its packets must not expire.
    """
    observed, unswept = situation.observed, set()
    for generation in situation.state.generations_of(deployment):
        for node in filter(routing.entries.__contains__, generation.unheard):
            since_s = observed.down.get(node)
            away_s = observed.back.get(node, 0.0) if since_s is None else situation.now_s - since_s
            if away_s >= situation.policy.long_absence_s:
                unswept.add(node)
    return frozenset(unswept)


def sweep(situation: Situation) -> None:
    """Order the sweeps that are due. To be called once this step's repairs have been laid."""
    state, policy, now_s = situation.state, situation.policy, situation.now_s
    earlier, latest = situation.memory.sweeps, {}
    orders: dict[str, dict[str, int]] = defaultdict(dict)
    for (node, deployment), prospect in _prospects(situation).items():
        last = earlier.get((node, deployment)) or Sweep(now_s, now_s + policy.first_sweep_after_s)
        if last.number is None and prospect is _Prospect.UNCERTAIN and _is_a_refuge(state, node, deployment):
            last = replace(last, next_due_s=now_s)
        latest[node, deployment] = standing = _next_sweep(situation, node, last, prospect)
        if standing.number is not None:
            orders[node][deployment] = standing.number
    for node in sorted({node for node, _ in (*earlier, *latest)}):
        if orders[node] != state.node(node).sweeps:
            situation.update_node(node, sweeps=orders[node])
    situation.memory.sweeps = latest


def _is_a_refuge(state: State, node: str, deployment: str) -> bool:
    """Say whether packets are relocated to a node. They may be nearly stale as they come."""
    routings = (each.routing for each in state.generations_of(deployment))
    return any(each.entries[-1].node == node for routing in routings for each in relocations(routing))


def _next_sweep(situation: Situation, node: str, last: Sweep, prospect: _Prospect) -> Sweep:
    """Return the order that is to stand at a node, which is the `last` unless another is due."""
    policy, now_s = situation.policy, situation.now_s
    if last.number is not None and situation.observed.reports[node].revision < abs(last.number):
        # The node's news is as late as the order. Once it comes, the leader needs time to lay routes.
        respite_s = min(now_s - last.ordered_s, policy.first_sweep_after_s)
        return replace(last, next_due_s=max(last.next_due_s, now_s + respite_s))
    is_due, is_first = now_s >= last.next_due_s, last.number is None
    if prospect is _Prospect.DELETED:
        is_due |= is_first
    elif prospect is _Prospect.ROUTES_EXPECTED:  # The first sweep only finds them.
        is_due &= is_first or now_s >= last.first_seen_s + policy.wait_for_routes_s
    if not is_due or prospect is _Prospect.ROUTES_COMING:
        return last
    serial = situation.state.next_serial()
    number = -serial if prospect is _Prospect.DELETED else serial
    return Sweep(last.first_seen_s, now_s + policy.sweep_every_s, number, now_s)


def _prospects(situation: Situation) -> dict[_Place, _Prospect]:
    """Find where nodes in reach have packets, and the best prospect of any packet there."""
    state, prospects = situation.state, dict[_Place, _Prospect]()
    for number in sorted(situation.observed.troubled & state.generations.keys()):
        generation = state.generations[number]
        is_deleted = state.deployments[generation.deployment].target is None
        for group in buffering_groups(situation, generation):
            if not situation.up(group.node):
                continue
            prospect, place = _Prospect.ROUTES_EXPECTED, (group.node, generation.deployment)
            if may_wait_in_vain(situation, generation, group):
                prospect = _Prospect.DELETED if is_deleted else _Prospect.UNCERTAIN
            elif state.pending(generation.deployment) or is_resumed(situation, generation, group):
                prospect = _Prospect.ROUTES_COMING
            prospects[place] = max(prospect, prospects.get(place, prospect))
    for node, deployment in situation.memory.sweeps:  # Packets may be held on their way between two buffers.
        if situation.up(node) and deployment in situation.observed.reports[node].waiting:
            prospects.setdefault((node, deployment), _Prospect.ROUTES_COMING)
    return prospects
