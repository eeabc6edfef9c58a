"""Whether a leader's counts may be shown.

They are read from the nodes' latest reports, so a slow planner does not age them. Two things do. The leader
may not be hearing the nodes: it is new or was paused, or a controller is silent. Or the planner may stall
during a repair, and what a failed node took with it is counted only once that is done.
"""

import math
from collections.abc import Callable

STALL_S = 3.0
UNCOUNTED_FOR_S = 3.25
"""Counts may be 5 s behind. Noticing that a node has frozen takes 1.5 s, and their sum is kept for 0.25 s."""
LONGEST_CATCH_UP_S = 15.0
"""With no controller left, or no way to repair, old counts are better than no status at all."""


class Freshness:
    """A leader has caught up once it has taken in the reports, and counted what was lost meanwhile."""

    def __init__(
        self, now_s: float, heard_until_s: Callable[[], float], has_uncounted_losses: Callable[[], bool]
    ) -> None:
        self._heard_until_s = heard_until_s
        self._has_uncounted_losses = has_uncounted_losses
        self._last_deaf_s = self._step_began_s = -math.inf
        self._all_counted_s = self._behind_from_s = now_s

    def note_step(self, began_s: float, now_s: float) -> None:
        self._look(now_s)
        self._step_began_s = began_s
        if began_s >= self._last_deaf_s and not self._has_uncounted_losses():
            self._all_counted_s, self._behind_from_s = now_s, math.inf

    def is_behind(self, now_s: float) -> bool:
        self._look(now_s)
        return self._is_waiting(now_s)

    def _is_waiting(self, now_s: float) -> bool:
        return self._behind_from_s <= now_s < self._behind_from_s + LONGEST_CATCH_UP_S

    def _look(self, now_s: float) -> None:
        if now_s >= self._heard_until_s() + STALL_S:
            is_news = self._last_deaf_s < self._step_began_s
            if is_news and not self._is_waiting(now_s):
                self._behind_from_s = now_s
            self._last_deaf_s = now_s
        elif now_s >= self._step_began_s + STALL_S and self._behind_from_s == math.inf:
            if self._has_uncounted_losses():
                self._behind_from_s = max(now_s, self._all_counted_s + UNCOUNTED_FOR_S)
            else:
                self._all_counted_s = now_s
