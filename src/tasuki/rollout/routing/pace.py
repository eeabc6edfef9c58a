"""Bounds how many generations a drain has under way at once, while the fabric carries much traffic.

Each generation takes processor time on all its nodes, and holds packets during its flip. A drain wants one
for most deployments at the same moment, and its end wants as many again. So under load they take turns.

Only generations that no tenant waits for are *paced*. A repair, an edit and the detours that an edit needs
never wait, but they count as under way, so paced work yields to them.
"""

import math
from collections.abc import Mapping

from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.generation_records import Stage
from tasuki.rollout.model.plans import unsettled
from tasuki.rollout.model.state import State
from tasuki.rollout.routing.flips import has_lost_a_part
from tasuki.rollout.routing.needs import Need
from tasuki.rollout.view.situation import Situation


def is_busy(situation: Situation) -> bool:
    return situation.memory.traffic.pps >= situation.policy.pace_above_pps and not situation.state.stop


def free_turns(situation: Situation) -> float:
    """Say how many more paced generations may be laid now. There is no limit while the fabric is quiet.

    A generation is under way until the one before it has closed, or for `Policy.longest_turn_s`. An edit's
    generation is not, while it only waits for an outage to end.
    """
    policy = situation.policy
    if not is_busy(situation):
        return math.inf
    recently_s, under_way = situation.now_s - policy.longest_turn_s, 0
    for plan in unsettled(situation.state):
        running = [each for each in plan.generations if each.stage is not Stage.CLOSED]
        if len(running) > 1 and running[-1].created_s > recently_s:
            is_idle = running[-1].stage is Stage.PENDING and not running[-1].loading.isdisjoint(
                situation.reprogramming()
            )
            under_way += not (is_idle and is_awaited_by_its_tenant(situation.state, plan.deployment))
    return policy.paced_generations - under_way


def with_a_turn(situation: Situation, needs: Mapping[str, Need]) -> dict[str, Need]:
    """Leave out the paced deployments that have no turn. Those whose routes are ordered go first."""
    if not is_busy(situation):
        return dict(needs)
    under_way = situation.policy.paced_generations - free_turns(situation)
    limits = {name: _limit(situation, name, need) for name, need in needs.items()}
    waiting, orders = set(), situation.memory.orders
    for name in sorted(needs, key=lambda name: (name not in orders, -limits[name])):
        if under_way < limits[name]:
            under_way += limits[name] < math.inf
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
