"""A leader shows no counts that it knows to have missed the last few seconds."""

from tasuki.control.freshness import LONGEST_CATCH_UP_S, Freshness


def step(freshness, at_s, *, uncounted=False):
    freshness.note_step(at_s, at_s + 0.1, has_uncounted_losses=uncounted)
    return freshness.is_behind(at_s + 0.1)


def test_a_new_leader_first_counts_what_was_lost_while_nobody_led():
    freshness = Freshness(100)
    assert freshness.is_behind(100)
    assert step(freshness, 101, uncounted=True)
    assert step(freshness, 102, uncounted=True)
    assert not step(freshness, 103)


def test_an_ordinary_repair_withholds_nothing():
    freshness = Freshness(100)
    step(freshness, 101)
    assert not any(step(freshness, at_s, uncounted=True) for at_s in range(102, 110))


def test_a_step_that_waited_for_the_store_does_not_end_a_stall():
    freshness = Freshness(100)
    step(freshness, 101)
    freshness.note_step(102, 108, has_uncounted_losses=False)
    assert freshness.is_behind(108)
    assert not step(freshness, 108)


def test_it_answers_in_the_end_with_no_controller_or_no_way_to_repair():
    assert not Freshness(100).is_behind(100 + LONGEST_CATCH_UP_S)
    freshness = Freshness(100)
    assert not [step(freshness, at_s, uncounted=True) for at_s in range(101, 130)][-1]
