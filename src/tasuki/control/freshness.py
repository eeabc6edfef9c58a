"""Whether a leader's counts may be shown. It is new, or was stalled, for longer than they may be behind."""

STALL_S = 3.0
LONGEST_CATCH_UP_S = 15.0
"""With no controller left, old counts are better than no status at all."""


class Freshness:
    """A leader has caught up once it has taken in the reports, and counted what was lost meanwhile."""

    def __init__(self, now_s: float) -> None:
        self._reports_s = now_s - STALL_S
        self._catching_up_until_s = 0.0

    def note_step(self, began_s: float, now_s: float, *, has_uncounted_losses: bool) -> None:
        if not has_uncounted_losses:
            self._catching_up_until_s = 0.0
        elif now_s >= self._reports_s + STALL_S and not self._catching_up_until_s:
            self._catching_up_until_s = now_s + LONGEST_CATCH_UP_S
        self._reports_s = began_s

    def is_behind(self, now_s: float) -> bool:
        is_stalled = 0 <= now_s - (self._reports_s + STALL_S) < LONGEST_CATCH_UP_S
        return is_stalled or now_s < self._catching_up_until_s
