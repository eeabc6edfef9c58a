"""Which deployments a step of the planner looks at.

An edit takes a dozen steps, and on a large fabric nearly all deployments have nothing to do with it. So most
steps look only at those that are `changing`. Once a tick, a step also looks at those on detours, and at the
next few of all others in turn. After any mishap it looks at all. A reason to act that `changing` does not
know of therefore costs only time.
"""

import math

from tasuki.rollout.plans import unsettled
from tasuki.rollout.situation import Situation


def changing(situation: Situation) -> frozenset[str]:
    """Return the deployments that are between two releases or two sets of routes, or wait for better ones."""
    memory = situation.memory
    do_detours_hinder = bool(memory.awaiting_rest or memory.routes)
    return memory.drain_plan.to_detour.union(memory.routes).union(
        plan.deployment.id
        for plan in unsettled(situation.state)
        if do_detours_hinder or not plan.is_steady or plan.deployment.id in memory.orders
    )


class Focus:
    """One leader's."""

    def __init__(self) -> None:
        self.ticked_s = self._mishap_s = -math.inf
        self._seen_mishaps: int | None = None
        self._waiting: list[str] = []

    def widen(self) -> None:
        """Have the next step look at all."""
        self._seen_mishaps = None

    def of_step(self, situation: Situation) -> frozenset[str] | None:
        """Return the deployments for a step that begins now, or None for all."""
        policy, now_s = situation.policy, situation.now_s
        if situation.observed.mishaps != self._seen_mishaps:
            self._seen_mishaps, self._mishap_s = situation.observed.mishaps, now_s
        elif self.ticked_s <= now_s < self.ticked_s + policy.tick_s:
            return changing(situation)
        self.ticked_s = now_s
        deployments, count = situation.state.deployments, policy.settled_in_a_tick
        if now_s < self._mishap_s + policy.calm_after_failure_s or len(deployments) <= count:
            return None
        waiting = self._waiting or list(deployments)
        in_turn, self._waiting = waiting[:count], waiting[count:]
        return changing(situation).union(in_turn, (plan.deployment.id for plan in unsettled(situation.state)))
