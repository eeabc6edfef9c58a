"""Bounds how many generations a drain has under way at once, while the fabric carries much traffic.

Each generation takes processor time on all its nodes, and holds packets during its flip. A drain wants one
for most deployments at the same moment, and its end wants as many again. So under load they take turns.

Only generations that no tenant waits for are *paced*. A repair, an edit and the detours that an edit needs
never wait, but they count as under way, so paced work yields to them.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.plans import unsettled
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import early_routes
from tasuki.rollout.routing.flips import can_wait_for_an_outage, counted_on, has_lost_a_part
from tasuki.rollout.routing.needs import Need
from tasuki.rollout.view.situation import Situation


def is_busy(situation: Situation) -> bool:
    return situation.memory.traffic.pps >= situation.policy.pace_above_pps and not situation.state.stop


class _TurnHolders(NamedTuple):
    """The deployments that are between two generations, for `Policy.longest_turn_s` at most."""

    working: set[str]
    """Their newest generation is being installed, or the one before it has yet to close."""
    in_an_outage: set[str]
    """Their next generation is paced, and is installed but for switches that are being reprogrammed."""
    to_flip: set[str]
    """Such an outage has ended, and they get the next turns."""


def _turns(situation: Situation) -> _TurnHolders:
    recently_s, turns = situation.now_s - situation.policy.longest_turn_s, _TurnHolders(set(), set(), set())
    for plan in unsettled(situation.state):
        running = [each for each in plan.generations if each.stage is not Stage.CLOSED]
        if len(running) < 2:
            continue
        newest, name = running[-1], plan.deployment.id
        is_early = newest.stage is Stage.PENDING and bool(newest.loading)
        is_paced = not is_awaited_by_its_tenant(situation.state, plan.deployment)
        if is_early and not newest.loading.isdisjoint(situation.reprogramming()):
            if is_paced:
                turns.in_an_outage.add(name)
        elif _began_s(situation, newest) > recently_s:
            (turns.to_flip if is_early and is_paced else turns.working).add(name)
    return turns


def _began_s(situation: Situation, generation: Generation) -> float:
    """The work of a generation that was laid during an outage begins when that ends."""
    switches = generation.loading & situation.fabric.switches.keys()
    ends_s = (early_routes.due_s(situation, switch) for switch in switches)
    return max([generation.created_s, *(each for each in ends_s if each <= situation.now_s)])


def free_turns(situation: Situation) -> float:
    """Say how many more paced generations may be laid now. There is no limit while the fabric is quiet."""
    if not is_busy(situation):
        return math.inf
    turns = _turns(situation)
    return situation.policy.paced_generations - len(turns.working) - len(turns.to_flip)


def waiting_to_flip(situation: Situation) -> set[str]:
    return _turns(situation).to_flip if is_busy(situation) else set()


def may_flip(situation: Situation, deployment: Deployment, pending: Generation) -> bool:
    """Say whether a generation has its turn. One that has waited for an outage has to get it again."""
    if not (pending.loading and is_busy(situation) and can_wait_for_an_outage(situation, deployment)):
        return True
    turns = _turns(situation)
    return deployment.id not in turns.to_flip or len(turns.working) < situation.policy.paced_generations


def with_a_turn(situation: Situation, needs: Mapping[str, Need]) -> dict[str, Need]:
    """Leave out the paced deployments that have no turn. Those whose routes are ordered go first.

    A generation that waits for an outage leaves its turn to others meanwhile. Its new holders follow the
    registers' changes all that time, so no more may wait than there are turns.
    """
    if not is_busy(situation):
        return dict(needs)
    state, turns = situation.state, _turns(situation)
    under_way, in_an_outage = len(turns.working) + len(turns.to_flip), len(turns.in_an_outage)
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
        elif in_an_outage < limit:
            in_an_outage += 1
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
