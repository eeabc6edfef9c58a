"""Whether a leader's counts may be shown.

They are saved every second even while the planner is busy, so a slow planner does not age them. Two things
do. The leader may not be hearing the nodes: it is new or was paused, or a controller is silent. Or a node may
have failed, and what it took with it is not yet known. The dead links mostly tell, and otherwise the end of
the repair. And since only stored counts are shown, they also age while the store or the leader stands still.

Such a loss is dated in one of two ways. A repair that is under way has an age. A failure that waits for a
stalled planner has none, since a report does not say when a link was cut, so it dates from when all was last
known to be counted.

Buffered packets that turn out to have no path are dropped only once new routes have shown that. If those
are slow, their count is late too.

None of this is waited for without end, since a status holds more than counts. One whose counts are older than
promised then says so. A leader that hears no controller has no good count at all, and answers only callers
who have agreed to that.
"""

import math
from collections.abc import Callable

from tasuki.rollout.accounts import silent_since_s
from tasuki.rollout.buffering import is_undecided
from tasuki.rollout.losses import Damage, is_hit, lost_packets
from tasuki.rollout.policy import DEFAULT_POLICY, Policy
from tasuki.rollout.situation import Situation
from tasuki.rollout.state import Stage


def stale_counts_s(situation: Situation, deployment: str, deaf_s: float = 0.0) -> float | None:
    """Say for how long some of a deployment's counts have been missing, or None if they are within bounds.

    A silent node may be counting unheard. A dead one is not, but what it took with it may be unknown.
    The counts of one that this leader has never heard are never called fresh.
    """
    observed, missing_s, is_undated = situation.observed, deaf_s, False
    if (held_up_s := _undecided_since_s(situation, deployment)) is not None:
        missing_s = max(missing_s, situation.now_s - held_up_s + situation.policy.noticing_silence_s)
    for generation in situation.state.generations_of(deployment):
        if generation.stage is Stage.PENDING:
            continue
        for rack in set(situation.endpoints_of(generation)) - generation.invited:
            if situation.holds(rack, generation):  # Its reports can stop before it is found to be silent.
                missing_s = max(missing_s, situation.now_s - observed.heard_s[rack])
        is_open = generation.stage is Stage.COMMITTED
        counting = {*situation.endpoints_of(generation), *(generation.routing.carrying if is_open else ())}
        for node in counting & observed.gaps.keys():
            if (unstored_s := _unstored_s(situation, node)) is not None:
                missing_s = max(missing_s, unstored_s)
                is_undated |= observed.gaps[node].heard_s is None
        unheard = counting & observed.down.keys()
        if not (unheard and is_hit(situation, generation) and lost_packets(situation, generation) is None):
            unheard -= observed.dead
        for node in unheard:
            missing_s = max(missing_s, situation.now_s - silent_since_s(situation, node, situation.state))
            is_undated |= node not in observed.reports
    if is_undated:
        return max(missing_s, situation.policy.counts_within_s)
    return missing_s if missing_s > situation.policy.counts_within_s else None


def _unstored_s(situation: Situation, node: str) -> float | None:
    """Say how old a node's stored counts are, if it was silent, and what it has said since is not stored."""
    gap = situation.observed.gaps[node]
    if gap.ended_s <= situation.counted.until_s:
        return None
    reports_often = node in situation.fabric.endpoints and situation.observed.reports[node].generations
    if reports_often and gap.heard_s is not None:
        return situation.now_s - gap.heard_s
    if gap.missed_s is None:
        return None  # It had nothing to say.
    return situation.now_s - gap.missed_s + situation.policy.noticing_silence_s


def _undecided_since_s(situation: Situation, deployment: str) -> float | None:
    """Say since when packets are held up that may yet be dropped. The planner may not have seen them."""
    earliest_s = situation.counted.undecided_since_s.get(deployment, math.inf)
    for generation in situation.state.generations_of(deployment):
        since_s = situation.observed.held_up_since_s.get(generation.number, math.inf)
        if since_s < earliest_s and is_undecided(situation, generation):
            earliest_s = since_s
    return earliest_s if earliest_s < math.inf else None


def has_overdue_drops(situation: Situation) -> bool:
    """Say whether packets that may have no path would be counted late, unless reads wait a moment."""
    policy, generations = situation.policy, situation.state.generations
    held_up = situation.observed.held_up_since_s.keys() & generations.keys()
    for deployment in {*situation.counted.undecided_since_s, *(generations[n].deployment for n in held_up)}:
        if (since_s := _undecided_since_s(situation, deployment)) is None:
            continue
        if 0 <= situation.now_s - since_s - policy.uncounted_for_s < policy.longest_wait_for_a_sweep_s:
            return True
    return False


class WaitForDrops:
    """Lets a read through now and then, or one deployment's wait after another's would hide all counts."""

    def __init__(self, policy: Policy = DEFAULT_POLICY) -> None:
        self._policy = policy
        self._withheld_since_s = math.inf

    def withholds(self, now_s: float, *, is_behind: bool, is_overdue: bool) -> bool:
        """`is_behind` is for any other cause. Its time counts too."""
        since_s = min(self._withheld_since_s, now_s)
        withholds = is_behind or (is_overdue and now_s < since_s + self._policy.show_counts_every_s)
        self._withheld_since_s = since_s if withholds else math.inf
        return withholds


def stale_ownerless_counts_s(situation: Situation) -> float | None:
    """Say the same of the drops that are no deployment's. Any rack that is silent may be counting those."""
    observed, within_s, missing_s = situation.observed, situation.policy.counts_within_s, None
    for rack in situation.fabric.endpoints.keys() & (observed.down.keys() - observed.dead):
        silent_s = situation.now_s - silent_since_s(situation, rack, situation.state)
        if silent_s > within_s or rack not in observed.reports:
            missing_s = max(missing_s or within_s, silent_s)
    for rack in situation.fabric.endpoints.keys() & observed.gaps.keys():
        unstored_s = _unstored_s(situation, rack)
        if unstored_s is not None and (unstored_s > within_s or observed.gaps[rack].heard_s is None):
            missing_s = max(missing_s or within_s, unstored_s)
    return missing_s


class Freshness:
    """A leader has caught up once it has taken in the reports, and counted what was lost meanwhile."""

    def __init__(
        self,
        now_s: float,
        heard_until_s: Callable[[], float],
        damage: Callable[[], Damage],
        policy: Policy = DEFAULT_POLICY,
        *,
        stored_age_s: Callable[[], float] = float,
    ) -> None:
        """`stored_age_s` says how old the reports are whose counts have been stored, and so are shown."""
        self._stored_age_s = stored_age_s
        self._policy = policy
        self._heard_until_s = heard_until_s
        self._damage = damage
        self._last_deaf_s = self._step_began_s = -math.inf
        self._began_s = self._all_counted_s = self._behind_from_s = now_s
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

    def deaf_s(self, now_s: float) -> float:
        """Say for how long some nodes' news has been stuck in a controller, or has had none to bring it."""
        return now_s - max(self._heard_until_s(), self._began_s)

    def is_behind(self, now_s: float, *, allow_stale: bool = False) -> bool:
        self._look(now_s, self._damage)
        if not allow_stale and self.deaf_s(now_s) >= self._policy.stall_s:
            return True
        stored_until_s = now_s - self._stored_age_s()
        if self._is_waiting(stored_until_s + self._policy.stored_within_s, now_s):
            return True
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
