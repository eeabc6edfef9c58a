"""When the planner takes its next step: at once on any news, and otherwise every tick."""

from tasuki.rollout.counts.losses import Damage
from tasuki.rollout.focus import Focus
from tasuki.rollout.model.policy import Policy
from tasuki.rollout.view.situation import Situation


class StepTiming:
    def __init__(self, policy: Policy) -> None:
        self._policy = policy
        self._last_step_s = -float("inf")
        self._step_took_s = 0.0
        self._focus = Focus()
        self._seen_news: int | None = None
        self._not_before_s = -float("inf")
        self._lull_awaited_since_s: float | None = None
        self._step_may_take_s = policy.commits_wait_s
        self.is_planners_turn = True

    def note_step(self, situation: Situation) -> frozenset[str] | None:
        """Note that a step begins, and return its `Situation.focus`."""
        self._last_step_s = situation.now_s
        self._seen_news = situation.observed.pressing_news
        self._lull_awaited_since_s = None
        self.is_planners_turn = False
        return self._focus.of_step(situation)

    def note_routes(self) -> None:
        self._seen_news = None

    def has_step_lasted(self, now_s: float, seconds: float) -> bool:
        return now_s >= self._last_step_s + seconds

    def note_dropped_step(self) -> None:
        self._seen_news, self._not_before_s = None, -float("inf")
        self._focus.widen()
        self.is_planners_turn = True

    def has_step_overstayed(self, now_s: float) -> bool:
        return now_s > self._last_step_s + self._step_may_take_s

    def note_overstay(self) -> None:
        """Let the requests go first. The next step gets longer, so that even a very slow one ends."""
        self._step_took_s = self._step_may_take_s
        self._step_may_take_s *= 2
        self.is_planners_turn = False

    def note_finished_step(self, situation: Situation, took_s: float) -> None:
        """Shorten the allowance only after a step that put no slow work off, or that work would never end."""
        self._step_took_s = took_s
        self._focus.note_finished_step(situation, took_s)
        if situation.memory.could_wait_s == situation.now_s and not situation.memory.are_claims_put_off:
            self._step_may_take_s = max(self._policy.commits_wait_s, self._step_may_take_s / 2)

    def note_commits(self, situation: Situation, count: int) -> None:
        """Give requests that queued behind a step as long as it took, so that they share the next wave."""
        if count > 1 and not self.is_planners_turn and not Damage(situation).hit:
            self._not_before_s = situation.now_s + min(self._step_took_s, self._policy.longest_batching_s)
        self._seen_news = None
        self.is_planners_turn = True

    def due_s(self, situation: Situation) -> float:
        policy, now_s = self._policy, situation.now_s
        if situation.observed.is_amid_failures(now_s, policy):
            # Routes laid on half the reports of a mass failure cross the other failed nodes, and only delay
            # good routes.
            if self._lull_awaited_since_s is None:
                self._lull_awaited_since_s = now_s
            lull_s = max(situation.observed.down.values()) + policy.lull_s
            return min(lull_s, self._lull_awaited_since_s + policy.longest_wait_for_a_lull_s)
        has_news = situation.observed.pressing_news != self._seen_news
        return max(self._not_before_s, now_s if has_news else self._focus.next_tick_s(policy))
