"""The guard over a version: what it is to compare with, how it judges, and how far it has come."""

import math
from dataclasses import dataclass
from typing import Literal

FEWEST_FOR_A_RATE = 100
"""With fewer packets delivered before the edit, a silence afterwards says nothing."""
_CHANCE_OF_A_HASTY_VERDICT = 1e-6

GuardState = Literal["watching", "passed", "undoing", "undone", "not_undone", "overtaken", "blind"]


@dataclass(frozen=True, slots=True)
class WatchedCounts:
    """What one version did while it was watched.

    `outages` names what was failing in the fabric meanwhile. Release 0.7.0 recorded no `version`.
    """

    watched_s: float = 0.0
    packets: int = 0
    dropped: int = 0
    delivered: int = 0
    version: int | None = None
    outages: frozenset[str] = frozenset()

    def plus(self, later: "WatchedCounts") -> "WatchedCounts":
        return WatchedCounts(
            self.watched_s + later.watched_s,
            self.packets + later.packets,
            self.dropped + later.dropped,
            self.delivered + later.delivered,
            later.version,
            self.outages | later.outages,
        )

    @property
    def dropped_percent(self) -> float:
        """A packet may enter just before a reading and be dropped just after it, so 100 is a cap."""
        return 100 * self.dropped / max(self.packets, self.dropped, 1)

    @property
    def delivered_share(self) -> float:
        return self.delivered / self.packets if self.packets else 1.0

    @property
    def delivered_pps(self) -> float:
        return self.delivered / self.watched_s if self.watched_s else 0.0


@dataclass(frozen=True, slots=True)
class GuardRecord:
    """`most_rise` is in percentage points of all packets, and `most_fall` in percent of the delivered rate.

    It is stored with its version, so a new leader carries on. A watch that was under way begins again.
    """

    most_rise: float
    most_fall: float
    watch_s: float
    before: WatchedCounts = WatchedCounts()
    after: WatchedCounts = WatchedCounts()
    state: GuardState = "watching"
    outcome: str = ""
    undone_by_version: int | None = None
    is_unseen_by_hosts: bool = False
    """Whether the edit changes no port and no sampled packet, so that it cannot have made hosts send less."""

    @property
    def is_open(self) -> bool:
        return self.state in ("watching", "undoing")

    @property
    def has_seen_enough(self) -> bool:
        """Whether the time is up, or drops have risen by more than chance could (Hoeffding's bound)."""
        margin = 100 * math.sqrt(-math.log(_CHANCE_OF_A_HASTY_VERDICT) / (2 * max(self.after.packets, 1)))
        return self.after.watched_s >= self.watch_s or self._excess > margin

    @property
    def _excess(self) -> float:
        return self.after.dropped_percent - self.before.dropped_percent - self.most_rise

    def fault_in(self, name: str) -> str | None:
        """Say why the version must be undone, if it must."""
        before, after = self.before, self.after
        if self._excess > 0:
            return f"The drops of {name} rose by more than {self.most_rise:g}% of its packets."
        has_rates = before.delivered >= FEWEST_FOR_A_RATE and after.watched_s >= self.watch_s
        least = 1 - self.most_fall / 100
        may_be_its_doing = (
            not self.is_unseen_by_hosts or after.delivered_share < least * before.delivered_share
        )
        if has_rates and may_be_its_doing and after.delivered_pps < least * before.delivered_pps:
            return f"The traffic that {name} delivers fell by more than {self.most_fall:g}%."
        return None

    @property
    def findings(self) -> str:
        before, after = self.before, self.after
        if after.packets:
            words = (
                f"Its program dropped {after.dropped_percent:.1f}% of {after.packets:,} packets in "
                f"{after.watched_s:.1f} s, against {before.dropped_percent:.1f}% before."
            )
        else:
            words = f"No packet entered in {after.watched_s:.1f} s, so its drops could not be judged."
        if before.delivered and after.watched_s:
            words += (
                f" It delivered {after.delivered_pps:,.0f} a second, against {before.delivered_pps:,.0f}."
            )
        return words
