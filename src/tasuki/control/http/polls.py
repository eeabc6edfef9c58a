"""Slows the clients that poll a status while many rollouts are under way.

A status takes a millisecond of the thread that also plans. So sixty clients that each ask ten times a second
would delay the very rollouts that they wait for. Throttling never delays the news that a version is live.
"""

import math

from cachetools import TTLCache

from tasuki.rollout import Deployment, Situation
from tasuki.rollout.model.indexed import mapped

LONGEST_POLL_S = 1.0


@mapped
def _rolling_out(deployment: Deployment) -> bool | None:
    is_behind = (deployment.reachable_version or deployment.live_version) != deployment.version
    return (
        is_behind and deployment.target is not None and not (deployment.paused or deployment.stuck)
    ) or None


class Polls:
    def __init__(self) -> None:
        self._answered = TTLCache[str, int](math.inf, LONGEST_POLL_S)

    def note_answer(self, deployment: Deployment) -> None:
        self._answered[deployment.id] = deployment.version

    def can_wait(self, situation: Situation, deployment: Deployment) -> bool:
        """Say whether a status is of one rollout among many, and of a version that has just been shown."""
        if self._answered.get(deployment.id) != deployment.version:
            return False
        rollouts = _rolling_out(situation.state.deployments)
        return deployment.id in rollouts and len(rollouts) >= situation.policy.fewest_in_a_crowd
