"""A leader shows no counts that it knows to have missed the last few seconds, and withholds no others."""

import math
from types import SimpleNamespace

from tasuki.rollout import DEFAULT_POLICY, Freshness

LONGEST_CATCH_UP_S = DEFAULT_POLICY.longest_catch_up_s


def damage(uncounted=False, repair_ages_s=(), *, is_repairing=False):
    return SimpleNamespace(
        has_uncounted_losses=lambda: uncounted,
        is_worth_waiting_for=lambda: uncounted or is_repairing,
        repair_ages_s=lambda: dict(repair_ages_s),
    )


class Term:
    """It begins at second 100, and is asked for counts once a second."""

    def __init__(self) -> None:
        self.now_s, self.silent_since_s, self.uncounted = 100, math.inf, False
        self.stored_until_s = math.inf
        self.looked_at: set[str | None] = set()
        self.freshness = Freshness(
            100,
            lambda: min(self.now_s, self.silent_since_s),
            self.damage_of,
            stored_age_s=lambda: self.now_s - self.stored_until_s,
        )

    def damage_of(self, deployment: str | None):
        self.looked_at.add(deployment)
        return damage(self.uncounted and deployment in (None, "hit"))

    def step(self, *, takes_s=1, uncounted=False, repair_ages_s=()) -> list[bool]:
        """Whether counts are withheld, each second. The last is after the step has ended."""
        began_s, self.uncounted, withheld = self.now_s, uncounted, []
        for self.now_s in range(began_s + 1, began_s + takes_s + 1):
            if self.now_s == began_s + takes_s:
                self.freshness.note_step(began_s, self.now_s, damage(uncounted, repair_ages_s))
            withheld.append(self.freshness.is_behind(self.now_s, allow_stale=True))
            if self.now_s <= self.silent_since_s:  # With a controller, it is the same for every request.
                assert self.freshness.is_behind(self.now_s) == withheld[-1]
        return withheld


def settled() -> Term:
    term = Term()
    assert term.step() == [False]
    return term


def test_a_new_leader_first_counts_what_was_lost_while_nobody_led():
    term = Term()
    assert term.freshness.is_behind(term.now_s)
    assert term.step(uncounted=True) == term.step(uncounted=True) == [True]
    assert term.step() == [False]


def test_an_ordinary_repair_withholds_nothing():
    term = settled()
    assert not any(term.step(uncounted=True)[0] for _ in range(8))


def test_slow_steps_withhold_nothing_while_no_loss_waits_for_them():
    term = settled()
    assert not any(any(term.step(takes_s=6)) for _ in range(8))


def test_a_stalled_repair_withholds_counts_until_it_has_counted():
    term = settled()
    assert term.step(takes_s=6, uncounted=True) == [False] * 3 + [True] * 3
    assert term.step(uncounted=True) == [True]
    assert term.step() == [False]


def test_a_failure_during_a_slow_step_withholds_nothing_while_it_is_fresh():
    term = settled()
    term.step(takes_s=6)
    assert term.step(uncounted=True) == term.step(uncounted=True) == [False]
    assert term.step(takes_s=3, uncounted=True) == [False, True, True]


def test_a_silent_controller_withholds_counts_until_a_step_has_begun_with_its_nodes_heard():
    term = settled()
    term.silent_since_s = term.now_s
    assert [term.step()[0] for _ in range(4)] == [False, False, True, True]
    began_s, term.now_s = term.now_s, term.now_s + 1
    assert term.freshness.is_behind(term.now_s)
    term.silent_since_s = math.inf
    term.freshness.note_step(began_s, term.now_s, damage())
    assert term.freshness.is_behind(term.now_s)
    assert term.step() == [False]


def test_a_leader_with_no_controller_answers_in_the_end_if_stale_counts_are_allowed():
    assert sum(Term().step(takes_s=60)) <= LONGEST_CATCH_UP_S
    term = settled()
    term.silent_since_s = term.now_s
    assert sum(term.step()[0] for _ in range(60)) == LONGEST_CATCH_UP_S


def test_a_leader_with_no_controller_never_answers_a_caller_who_expects_fresh_counts():
    term = settled()
    term.silent_since_s = term.now_s
    term.step(takes_s=60)
    assert term.freshness.is_behind(term.now_s)
    assert term.freshness.deaf_s(term.now_s) == 60


def test_further_stalls_do_not_prolong_the_wait():
    term = settled()
    assert sum(sum(term.step(takes_s=6, uncounted=True)) for _ in range(8)) == LONGEST_CATCH_UP_S


def test_a_loss_that_cannot_be_counted_does_not_use_up_the_wait_for_a_silent_controller():
    term = settled()
    assert not term.step(takes_s=30, uncounted=True)[-1]
    term.silent_since_s = term.now_s
    assert sum(term.step(uncounted=True)[0] for _ in range(30)) == LONGEST_CATCH_UP_S


def test_a_slow_repair_withholds_counts_however_short_its_steps():
    term = settled()
    withheld = [term.step(uncounted=True, repair_ages_s={1: age_s})[0] for age_s in range(30)]
    assert withheld == [False] * 4 + [True] * 15 + [False] * 11
    assert term.step(uncounted=True, repair_ages_s={2: 1, 3: 5}) == [True]
    assert term.step(uncounted=True, repair_ages_s={2: 2}) == [False]


def test_a_slow_repair_withholds_counts_only_while_its_losses_are_unknown():
    term = settled()
    assert not any(term.step(repair_ages_s={1: age_s})[0] for age_s in range(8))
    term.uncounted = True
    assert term.freshness.is_behind(term.now_s)


def test_a_repair_that_starts_again_is_as_old_as_before():
    term = settled()
    withheld = [term.step(uncounted=True, repair_ages_s={1: age_s})[0] for age_s in (0, 1, 0, 1, 0, 1)]
    assert withheld == [False] * 4 + [True] * 2


def test_a_slow_repair_withholds_no_counts_of_a_deployment_that_was_not_hit():
    term = settled()
    assert term.step(uncounted=True, repair_ages_s={1: 4}) == [True]
    assert term.freshness.is_behind(term.now_s, deployment="hit")
    assert not term.freshness.is_behind(term.now_s, deployment="another")


def test_only_a_new_leader_waits_for_a_repair_whose_losses_are_known():
    def is_behind_while_repairing(term: Term) -> bool:
        term.now_s += 1
        term.freshness.note_step(term.now_s - 1, term.now_s, damage(is_repairing=True))
        return term.freshness.is_behind(term.now_s)

    new = Term()
    assert is_behind_while_repairing(new)
    assert new.step() == [False]
    assert not is_behind_while_repairing(new)


def test_counts_are_withheld_while_the_stored_ones_are_old():
    term = settled()
    term.stored_until_s = term.now_s
    assert [term.step()[0] for _ in range(5)] == [False] * 3 + [True] * 2
    term.stored_until_s = math.inf
    assert term.step() == [False]


def test_a_read_during_a_long_step_looks_at_no_other_deployment_and_waits_for_none():
    term = settled()
    term.looked_at.clear()
    term.now_s, term.uncounted = term.now_s + 4, True
    assert not term.freshness.is_behind(term.now_s, deployment="sound")
    assert term.looked_at == {"sound"}
    assert term.freshness.is_behind(term.now_s, deployment="hit")
    assert not term.freshness.is_behind(term.now_s, deployment="sound")
