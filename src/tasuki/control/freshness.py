"""Whether a leader's counts may be shown.

They are read from the nodes' latest reports, so a slow planner does not age them. Two things do. The leader
may not be hearing the nodes: it is new or was paused, or a controller is silent. Or the planner may stall
during a repair, and what a failed node took with it is counted only once that is done.
"""

from collections.abc import Callable

STALL_S = 3.0
LONGEST_CATCH_UP_S = 15.0
"""With no controller left, or no way to repair, old counts are better than no status at all."""


class Freshness:
    """A leader has caught up once it has taken in the reports, and counted what was lost meanwhile."""

    def __init__(
        self, now_s: float, heard_until_s: Callable[[], float], has_uncounted_losses: Callable[[], bool]
    ) -> None:
        self._heard_until_s = heard_until_s
        self._has_uncounted_losses = has_uncounted_losses
        self._last_deaf_s = self._step_began_s = now_s
        self._behind_since_s: float | None = now_s

    def note_step(self, began_s: float, now_s: float) -> None:
        self._look(now_s)
        self._step_began_s = began_s
        has_heard_since = began_s >= self._last_deaf_s
        if self._behind_since_s is not None and has_heard_since and not self._has_uncounted_losses():
            self._behind_since_s = None

    def is_behind(self, now_s: float) -> bool:
        self._look(now_s)
        return self._behind_since_s is not None and now_s < self._behind_since_s + LONGEST_CATCH_UP_S

    def _look(self, now_s: float) -> None:
        is_deaf = now_s >= self._heard_until_s() + STALL_S
        is_stalled = now_s >= self._step_began_s + STALL_S
        if is_deaf:
            self._last_deaf_s = now_s
        if self._behind_since_s is None and (is_deaf or (is_stalled and self._has_uncounted_losses())):
            self._behind_since_s = now_s
