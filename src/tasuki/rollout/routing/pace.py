"""Bounds how many generations a drain has under way at once, while the fabric carries much traffic.

Each generation takes processor time on all its nodes, and holds packets during its flip. A drain wants one
for most deployments at the same moment, and its end wants as many again. So under load they take turns.

Only generations that no tenant waits for are *paced*. A repair, an edit and the detours that an edit needs
never wait, but they count as under way, so paced work yields to them.
"""

import math

from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.generation_records import Stage
from tasuki.rollout.model.plans import unsettled
from tasuki.rollout.model.state import State
from tasuki.rollout.view.situation import Situation


def is_busy(situation: Situation) -> bool:
    return situation.memory.traffic.pps >= situation.policy.pace_above_pps and not situation.state.stop


def free_turns(situation: Situation) -> float:
    """Say how many more paced generations may be laid now. There is no limit while the fabric is quiet.

    A generation is under way until the one before it has closed, or for `Policy.longest_turn_s`.
    """
    policy = situation.policy
    if not is_busy(situation):
        return math.inf
    recently_s, under_way = situation.now_s - policy.longest_turn_s, 0
    for plan in unsettled(situation.state):
        running = [each for each in plan.generations if each.stage is not Stage.CLOSED]
        under_way += len(running) > 1 and running[-1].created_s > recently_s
    return policy.paced_generations - under_way


def is_awaited_by_its_tenant(state: State, deployment: Deployment) -> bool:
    """Say whether a deployment is to start, to end or to get another version, even if a move goes first."""
    if deployment.target is None or deployment.serving is None or deployment.is_interrupted:
        return True
    return not deployment.paused and state.releases[deployment.serving].version != deployment.version
