"""The planner waits for the rest of the news of a mass failure, and for no other."""

from tasuki.rollout import DEFAULT_POLICY, Observer


def having_lost(count: int, *, every_s: float) -> Observer:
    """The last of them goes at second 100."""
    observer = Observer(map(str, range(count)))
    for node in range(count):
        observer.hear(str(node), None, 100 - node * every_s)
    return observer


def test_a_mass_failure_is_under_way_until_its_news_has_paused():
    observer = having_lost(80, every_s=0.01)
    assert observer.observed().is_amid_failures(100.1, DEFAULT_POLICY)
    assert not observer.observed().is_amid_failures(100.3, DEFAULT_POLICY)


def test_a_few_failures_or_a_trickle_of_them_are_repaired_at_once():
    assert not having_lost(3, every_s=0).observed().is_amid_failures(100, DEFAULT_POLICY)
    assert not having_lost(80, every_s=0.2).observed().is_amid_failures(100, DEFAULT_POLICY)


def test_a_clock_that_is_set_back_holds_up_no_repair():
    assert not having_lost(80, every_s=0.01).observed().is_amid_failures(40, DEFAULT_POLICY)
