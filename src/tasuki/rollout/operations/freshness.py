"""How old a leader's counts are, and whether they may be shown.

Only stored counts are shown. Their **age** is the time since the last moment up to which they are known to be
complete. It is worked out from the very reports that those counts came from. So delays that follow one
another add up, and no later good news can make old counts look fresh. Those reports lack two things:

- what a node has counted since it made its last report,
- what a failure has taken, until its links are reported.

Counts are saved every second even while the planner is busy. A leader that knows them to be late withholds
them for a moment. It may not be hearing the nodes: it is new or was paused, or a controller is silent. Or a
node may have failed, and what it took with it is not yet known.

Such a loss is dated in one of two ways. A repair that is under way has an age. A failure that waits for a
stalled planner has none, since a report does not say when a link was cut, so it dates from when all was last
known to be counted.

None of this is waited for without end, since a status holds more than counts. A leader that hears no
controller has no good count at all, and answers only callers who have agreed to that.
"""

import math
from collections.abc import Callable, Iterator

from tasuki.forwarding import NO_DEPLOYMENT
from tasuki.forwarding.reports import UNAWAITED_WITHIN_S
from tasuki.rollout.counts.accounts import silent_since_s
from tasuki.rollout.counts.losses import Damage, is_hit, lost_packets
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.policy import DEFAULT_POLICY, Policy
from tasuki.rollout.view.giving_up import is_gone
from tasuki.rollout.view.situation import Counted, Situation

# The age of counts


def counts_age_s(counted: Counted, deployment: str, now_s: float) -> float | None:
    """Return the age of a deployment's stored counts, or None if this leader has stored none yet.

    A node keeps a drop for up to `UNAWAITED_WITHIN_S`, so its silence also hides the drops just before.
    """
    if (then := counted.basis) is None:
        return None
    gaps_s = _unheard_racks_s(then) if deployment == NO_DEPLOYMENT else _gaps_s(then, deployment)
    unnoticed_s = min(counted.until_s, then.now_s - then.policy.noticing_silence_s) - UNAWAITED_WITHIN_S
    return max(0.0, now_s - min([unnoticed_s, *gaps_s]))


def _unheard_racks_s(then: Situation) -> Iterator[float]:
    """Any rack that is silent may be counting drops that are no deployment's."""
    for rack in then.fabric.endpoints.keys() & then.observed.down.keys():
        if not is_gone(then, rack):
            yield silent_since_s(then, rack, then.state)


def _gaps_s(then: Situation, deployment: str) -> Iterator[float]:
    """Yield each time from which something was missing in a deployment's counts."""
    for generation in then.state.generations_of(deployment):
        if generation.stage is not Stage.PENDING:
            yield from _unheard_since_s(then, generation)
    if (totals := then.state.totals.get(deployment)) and totals.unsettled:
        for node in totals.unsettled.awaited.keys() & then.observed.down.keys():
            if totals.unsettled.awaited[node].is_source and not is_gone(then, node):
                yield silent_since_s(then, node, then.state)


def _unheard_since_s(then: Situation, generation: Generation) -> Iterator[float]:
    """Find since when a generation's counts may be incomplete.

    A silent node may be counting unheard. A dead node is not, but what was lost with it may be unknown.
    """
    observed, racks = then.observed, set(then.endpoints_of(generation))
    for rack in racks - generation.invited:
        if then.holds(rack, generation):  # A rack's reports can stop before it is found to be silent.
            yield observed.heard_s[rack]
    is_open = generation.stage is Stage.COMMITTED
    counting = racks.union(generation.carrying if is_open else ())
    if generation.release is None:  # The generation stands for routes that a restore has ended.
        counting = set(generation.unheard)
    unheard = counting & observed.down.keys()
    is_troubled = unheard or (is_open and generation.number in observed.troubled)
    if not (is_troubled and is_hit(then, generation) and lost_packets(then, generation) is None):
        unheard = {node for node in unheard if not is_gone(then, node)}
    elif generation.number in observed.troubled:
        yield observed.troubled_since_s[generation.number] - then.policy.noticing_silence_s
    for node in unheard:
        yield silent_since_s(then, node, then.state) - (0 if node in racks else UNAWAITED_WITHIN_S)


# Withholding them


class Freshness:
    """A leader has caught up once it has taken in the reports, and counted what was lost meanwhile."""

    def __init__(
        self,
        now_s: float,
        heard_until_s: Callable[[], float],
        damage: Callable[[str | None], Damage],
        policy: Policy = DEFAULT_POLICY,
        *,
        stored_age_s: Callable[[], float] = float,
    ) -> None:
        """`damage` gives one deployment's, or all for None.

        `stored_age_s` says how old the reports are whose counts have been stored, and so are shown.
        """
        self._stored_age_s = stored_age_s
        self._policy = policy
        self._heard_until_s = heard_until_s
        self._damage = damage
        self._last_deaf_s = self._step_began_s = -math.inf
        self._began_s = self._behind_from_s = now_s
        # By deployment, and under None for all: when its losses were last known to be counted, and from when
        # its counts are withheld for a failure that waits for a stalled planner.
        self._counted_s: dict[str | None, float] = {None: now_s}
        self._uncounted_from_s: dict[str | None, float] = {}
        self._repairs_due_s: dict[int, float] = {}
        self._was_absent = True

    def note_step(self, began_s: float, now_s: float, left: Damage) -> None:
        """Note a step of the planner, and the damage that it has left.

        After an absence the repairs are waited for too, since they decide on packets buffered long ago.
        """
        self._look(now_s, None, lambda _: left)
        earlier, self._repairs_due_s = self._repairs_due_s, {}
        for generation, age_s in left.repair_ages_s().items():
            due_s = now_s - age_s + self._policy.uncounted_for_s
            self._repairs_due_s[generation] = min(due_s, earlier.get(generation, math.inf))
        self._step_began_s = began_s
        is_unsettled = left.is_worth_waiting_for() if self._was_absent else left.has_uncounted_losses()
        if began_s >= self._last_deaf_s and not is_unsettled:
            self._behind_from_s, self._was_absent = math.inf, False
            self._counted_s, self._uncounted_from_s = {None: now_s}, {}

    def deaf_s(self, now_s: float) -> float:
        """Say for how long some nodes' reports have been stuck in a controller, or have had no controller."""
        return now_s - max(self._heard_until_s(), self._began_s)

    def is_behind(self, now_s: float, *, allow_stale: bool = False, deployment: str | None = None) -> bool:
        """Say whether to withhold counts. For one `deployment`'s, no other is looked at or waited for."""
        self._look(now_s, deployment, self._damage)
        if not allow_stale and self.deaf_s(now_s) >= self._policy.stall_s:
            return True
        stored_until_s = now_s - self._stored_age_s()
        if self._is_waiting(stored_until_s + self._policy.stored_within_s, now_s):
            return True
        uncounted_from_s = self._uncounted_from_s.get(deployment, math.inf)
        if self._is_waiting(self._behind_from_s, now_s) or self._is_waiting(uncounted_from_s, now_s):
            return True
        is_overdue = any(self._is_waiting(due_s, now_s) for due_s in self._repairs_due_s.values())
        return is_overdue and self._damage(deployment).has_uncounted_losses()

    def _look(self, now_s: float, deployment: str | None, damage: Callable[[str | None], Damage]) -> None:
        has_stalled = now_s >= self._step_began_s + self._policy.stall_s or None in self._uncounted_from_s
        if now_s >= self._heard_until_s() + self._policy.stall_s:
            is_news = self._last_deaf_s < self._step_began_s
            if is_news and not self._is_waiting(self._behind_from_s, now_s):
                self._behind_from_s = now_s
            self._last_deaf_s, self._was_absent = now_s, True
        elif has_stalled and self._behind_from_s == math.inf and deployment not in self._uncounted_from_s:
            if damage(deployment).has_uncounted_losses():
                counted_s = max(self._counted_s[None], self._counted_s.get(deployment, -math.inf))
                self._uncounted_from_s[deployment] = max(now_s, counted_s + self._policy.uncounted_for_s)
            else:
                self._counted_s[deployment] = now_s

    def _is_waiting(self, from_s: float, now_s: float) -> bool:
        return from_s <= now_s < from_s + self._policy.longest_catch_up_s
