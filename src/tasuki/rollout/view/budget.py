"""Limits how much background work may disturb the fabric.

The unit is the generation, since each takes the leader's time from edits, and puts some traffic on a detour.
Work is paid for afterwards, so no piece of it is too large ever to be done.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass

from tasuki.rollout.model.state import State


@dataclass(slots=True)
class Budget:
    """One leader's budget for one kind of work."""

    _paid_at_s: float = -math.inf

    def allows(self, now_s: float) -> bool:
        return now_s >= self._paid_at_s

    def spend(self, now_s: float, generations: int, *, per_s: float) -> None:
        self._paid_at_s = max(self._paid_at_s, now_s) + generations / per_s


def generations_to_reprogram(state: State, switches: Collection[str]) -> int:
    """Each deployment that crosses these switches needs one generation to leave, and one to return."""
    return 2 * len({generation.deployment for generation in state.generations.on(*switches)})
