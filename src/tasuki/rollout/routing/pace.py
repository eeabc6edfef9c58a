"""Bounds how many generations a drain has under way at once, while the fabric carries much traffic.

Each generation takes processor time on all its nodes, and holds packets during its flip. A drain wants one
for most deployments at the same moment, and its end wants as many again. So under load they take turns.

Only generations that no tenant waits for are *paced*. A repair, an edit and the detours that an edit needs
never wait, but they count as under way, so paced work yields to them.
"""

import math
from collections.abc import Mapping

from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.plans import unsettled
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import early_routes
from tasuki.rollout.routing.flips import counted_on, has_lost_a_part
from tasuki.rollout.routing.needs import Need
from tasuki.rollout.view.situation import Situation


def is_busy(situation: Situation) -> bool:
    return situation.memory.traffic.pps >= situation.policy.pace_above_pps and not situation.state.stop


def free_turns(situation: Situation) -> float:
    """Say how many more paced generations may be laid now. There is no limit while the fabric is quiet."""
    return situation.policy.paced_generations - _count_turns(situation)[0] if is_busy(situation) else math.inf


def _count_turns(situation: Situation) -> tuple[int, int]:
    """Return how many generations are under way, and how many paced ones only wait for an outage to end.

    A generation is under way until the one before it has closed, or for `Policy.longest_turn_s`.
    """
    recently_s, under_way, idle = situation.now_s - situation.policy.longest_turn_s, 0, 0
    for plan in unsettled(situation.state):
        running = [each for each in plan.generations if each.stage is not Stage.CLOSED]
        if len(running) < 2:
            continue
        newest = running[-1]
        if newest.stage is Stage.PENDING and not newest.loading.isdisjoint(situation.reprogramming()):
            idle += not is_awaited_by_its_tenant(situation.state, plan.deployment)
        else:
            under_way += _began_s(situation, newest) > recently_s
    return under_way, idle


def _began_s(situation: Situation, generation: Generation) -> float:
    """The work of a generation that was laid during an outage begins when that ends."""
    switches = generation.loading & situation.fabric.switches.keys()
    ends_s = (early_routes.due_s(situation, switch) for switch in switches)
    return max([generation.created_s, *(each for each in ends_s if each <= situation.now_s)])


def with_a_turn(situation: Situation, needs: Mapping[str, Need]) -> dict[str, Need]:
    """Leave out the paced deployments that have no turn. Those whose routes are ordered go first.

    A generation that waits for an outage leaves its turn to others meanwhile. It flips as soon as the outage
    ends, so no more may wait than there are turns.
    """
    if not is_busy(situation):
        return dict(needs)
    state, (under_way, idle) = situation.state, _count_turns(situation)
    limits = {name: _limit(situation, name, need) for name, need in needs.items()}
    waiting, orders = set(), situation.memory.orders
    for name in sorted(needs, key=lambda name: (name not in orders, -limits[name])):
        deployment, limit = state.deployments[name], limits[name]
        if limit == math.inf:
            continue
        if under_way >= limit:
            waiting.add(name)
        elif not counted_on(situation, deployment, state.next_release(deployment)):
            under_way += 1
        elif idle < limit:
            idle += 1
        else:
            waiting.add(name)
    return {name: need for name, need in needs.items() if name not in waiting}


def _limit(situation: Situation, name: str, need: Need) -> float:
    """Say how many generations under way keep a deployment from its next one.

    Routes that have lost a part are not paced: they lack a backup, or a switch waits for them to go.
    """
    state, memory, policy = situation.state, situation.memory, situation.policy
    deployment, current = state.deployments[name], state.current(name)
    if need is Need.REPAIR or current is None or is_awaited_by_its_tenant(state, deployment):
        return math.inf
    if has_lost_a_part(situation, current):
        return math.inf
    is_moving = deployment.serving != deployment.target
    is_a_return = need is Need.CHANGE and not (is_moving or current.ride or memory.awaiting_rest)
    return min(policy.paced_returns, policy.paced_generations) if is_a_return else policy.paced_generations


def is_awaited_by_its_tenant(state: State, deployment: Deployment) -> bool:
    """Say whether a deployment is to start, to end or to get another version, even if a move goes first."""
    if deployment.target is None or deployment.serving is None or deployment.is_interrupted:
        return True
    return not deployment.paused and state.releases[deployment.serving].version != deployment.version
