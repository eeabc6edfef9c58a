"""Whether a leader's counts may be shown.

They are read from the nodes' latest reports, so a slow planner does not age them. Two things do: a leader
that has not been listening, because it is new or was paused, and a planner that stalls during a repair,
since what a failed node took with it is counted only then.
"""

from collections.abc import Callable

STALL_S = 3.0
LONGEST_CATCH_UP_S = 15.0
"""With no controller left, or no way to repair, old counts are better than no status at all."""


class Freshness:
    """A leader has caught up once it has taken in the reports, and counted what was lost meanwhile."""

    def __init__(self, now_s: float, has_uncounted_losses: Callable[[], bool]) -> None:
        self._has_uncounted_losses = has_uncounted_losses
        self._listening_since_s = self._awake_s = self._step_began_s = now_s
        self._behind_since_s: float | None = now_s

    def note_awake(self, now_s: float) -> None:
        """To be called several times a second."""
        if now_s >= self._awake_s + STALL_S:
            self._listening_since_s = self._behind_since_s = now_s
        self._awake_s = now_s
        is_stalled = now_s >= self._step_began_s + STALL_S
        if self._behind_since_s is None and is_stalled and self._has_uncounted_losses():
            self._behind_since_s = now_s

    def note_step(self, began_s: float, now_s: float) -> None:
        self.note_awake(now_s)
        self._step_began_s = began_s
        has_listened = began_s >= self._listening_since_s
        if self._behind_since_s is not None and has_listened and not self._has_uncounted_losses():
            self._behind_since_s = None

    def is_behind(self, now_s: float) -> bool:
        self.note_awake(now_s)
        return self._behind_since_s is not None and now_s < self._behind_since_s + LONGEST_CATCH_UP_S
