"""Whether a leader's counts may be shown.

They are saved every second even while the planner is busy, so a slow planner does not age them. Two things
do. The leader may not be hearing the nodes: it is new or was paused, or a controller is silent. Or a node may
have failed, and what it took with it is not yet known. The dead links mostly tell, and otherwise the end of
the repair.

Such a loss is dated in one of two ways. A repair that is under way has an age. A failure that waits for a
stalled planner has none, since a report does not say when a link was cut, so it dates from when all was last
known to be counted.
"""

import math
from collections.abc import Callable

from tasuki.rollout.losses import Damage
from tasuki.rollout.policy import DEFAULT_POLICY, Policy


class Freshness:
    """A leader has caught up once it has taken in the reports, and counted what was lost meanwhile."""

    def __init__(
        self,
        now_s: float,
        heard_until_s: Callable[[], float],
        damage: Callable[[], Damage],
        policy: Policy = DEFAULT_POLICY,
    ) -> None:
        self._policy = policy
        self._heard_until_s = heard_until_s
        self._damage = damage
        self._last_deaf_s = self._step_began_s = -math.inf
        self._all_counted_s = self._behind_from_s = now_s
        self._repairs_due_s: dict[int, float] = {}
        self._was_absent = True

    def note_step(self, began_s: float, now_s: float, left: Damage) -> None:
        """Note a step of the planner, and the damage that it has left.

        After an absence the repairs are waited for too, since they decide on packets buffered long ago.
        """
        self._look(now_s, lambda: left)
        earlier, self._repairs_due_s = self._repairs_due_s, {}
        for generation, age_s in left.repair_ages_s().items():
            due_s = now_s - age_s + self._policy.uncounted_for_s
            self._repairs_due_s[generation] = min(due_s, earlier.get(generation, math.inf))
        self._step_began_s = began_s
        is_unsettled = left.is_worth_waiting_for() if self._was_absent else left.has_uncounted_losses()
        if began_s >= self._last_deaf_s and not is_unsettled:
            self._all_counted_s, self._behind_from_s, self._was_absent = now_s, math.inf, False

    def is_behind(self, now_s: float) -> bool:
        self._look(now_s, self._damage)
        is_overdue = any(self._is_waiting(due_s, now_s) for due_s in self._repairs_due_s.values())
        return self._is_waiting(self._behind_from_s, now_s) or (
            is_overdue and self._damage().has_uncounted_losses()
        )

    def _look(self, now_s: float, damage: Callable[[], Damage]) -> None:
        if now_s >= self._heard_until_s() + self._policy.stall_s:
            is_news = self._last_deaf_s < self._step_began_s
            if is_news and not self._is_waiting(self._behind_from_s, now_s):
                self._behind_from_s = now_s
            self._last_deaf_s, self._was_absent = now_s, True
        elif now_s >= self._step_began_s + self._policy.stall_s and self._behind_from_s == math.inf:
            if damage().has_uncounted_losses():
                self._behind_from_s = max(now_s, self._all_counted_s + self._policy.uncounted_for_s)
            else:
                self._all_counted_s = now_s

    def _is_waiting(self, from_s: float, now_s: float) -> bool:
        return from_s <= now_s < from_s + self._policy.longest_catch_up_s
