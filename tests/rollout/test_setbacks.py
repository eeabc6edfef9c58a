"""A failed search is repeated when what it named has changed, and not for each rollout of another."""

from dataclasses import replace

from tasuki.fabric import Reason
from tasuki.rollout.view.setbacks import SearchScope, may_retry, note_failure
from tests.rollout.scenario import Scenario, small_clos


class Failing:
    """A search for the routes of `a`, which has been failing for 20 s, beside `b`."""

    def __init__(self, *subjects: str) -> None:
        self.cluster = Scenario(small_clos(pods=3))
        self.cluster.deploy("a", "x", racks=(0, 1))
        self.cluster.deploy("b", "x", racks=(-1, -2))
        self._scope = SearchScope([self.cluster.deployment("a").id])
        reasons = (Reason("no_path", "", subjects=subjects),)
        failure = note_failure(self.cluster.situation, None, self._scope, reasons)
        self._failure = replace(failure, first_s=failure.last_s - 20)

    def edit(self, name: str, racks: tuple[int, int]) -> None:
        self.cluster.deploy(name, "x", racks=racks, entries="new")

    def is_due(self, after_s: float) -> bool:
        later = replace(self.cluster.situation, now_s=self._failure.last_s + after_s)
        return may_retry(later, self._failure, self._scope, after_s=0, back_off_s=1)


def test_anothers_rollout_only_shortens_the_delay():
    failing = Failing()
    assert not failing.is_due(19) and failing.is_due(21)
    failing.edit("b", (-1, -2))
    assert not failing.is_due(4) and failing.is_due(6)


def test_its_own_rollout_ends_the_delay():
    failing = Failing()
    failing.edit("a", (0, 1))
    assert failing.is_due(0.1)


def test_the_rollout_of_a_deployment_that_it_blamed_ends_the_delay():
    failing = Failing("b")
    failing.edit("b", (-1, -2))
    assert failing.is_due(0.1)


def test_a_failure_anywhere_ends_the_delay():
    failing = Failing()
    cluster, switch = failing.cluster, max(failing.cluster.fabric.switches)
    cluster.fail_node(switch, "kill", 100)
    cluster.until(lambda: switch in cluster.situation.observed.down)
    assert failing.is_due(0.1)
