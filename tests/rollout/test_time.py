"""No clock and no worker can keep a request from its answer, or an edit from going live."""

from dataclasses import replace

import pytest

from tasuki.errors import UnavailableError
from tasuki.rollout import DEFAULT_POLICY, Receipt, RouteBatch, SteadyClock, intent, reconciler
from tests.rollout.scenario import Scenario
from tests.rollout.test_slow_workers import SlowJobs, is_a_rehearsal
from tests.simulator.control import Leader


def test_the_leaders_clock_goes_on_when_the_time_of_day_is_set_back_and_meets_it_again():
    clock = SteadyClock()
    assert clock.read(5000, 0) == 5000
    assert clock.read(4401, 1) == pytest.approx(5000.9)
    assert clock.read(4410, 10) == pytest.approx(5009)
    assert clock.read(14_400, 10_000) == 14_400


def test_a_new_leader_whose_clock_is_behind_does_not_wait_for_it_to_catch_up():
    cluster = Scenario()
    cluster.deploy("a", "x")
    link = "\t".join(min(cluster.fabric.capacity_mbps))
    cluster.change(lambda given: replace(given.state.draft(), hold_downs={link: given.now_s}))
    cluster.leaders_skew_s = -64
    cluster.leader = Leader(cluster)
    cluster.until(lambda: not cluster.leader.state.hold_downs, within_s=10)


def test_a_request_that_is_not_decided_in_time_is_turned_away_and_never_applied():
    cluster = Scenario(policy=replace(DEFAULT_POLICY, answer_within_s=5))
    slow = SlowJobs(cluster, is_a_rehearsal)
    assert isinstance(cluster.answer(cluster.send_version("a", cluster.build("a", "x"))), UnavailableError)
    slow.finish()
    cluster.wait(2)
    assert not cluster.leader.state.deployments
    cluster.deploy("a", "x")


def test_a_request_that_is_being_saved_at_its_deadline_gets_its_true_answer():
    cluster = Scenario(policy=replace(DEFAULT_POLICY, answer_within_s=1))
    cluster.leader._save_s = lambda: 2
    assert isinstance(cluster.answer(cluster.send_version("a", cluster.build("a", "x"))), Receipt)


def test_a_step_that_waits_long_for_a_worker_holds_up_no_request():
    cluster = Scenario()
    cluster.deploy("a", "x")
    slow = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch))
    cluster.submit("a", "x", entries="new")
    cluster.until(lambda: slow.held)
    cluster.change(intent.pause, "a", "tenant", paused=False)
    slow.finish()
    cluster.until(lambda: cluster.deployment("a").live_version == 2)


def test_an_edit_that_fits_gets_through_a_slow_leader_if_it_is_sent_again():
    """Splitting, placing and rehearsing each take two fifths of the time that a request has."""
    cluster = Scenario(policy=replace(DEFAULT_POLICY, answer_within_s=2.5))
    leader, carry_out = cluster.leader, cluster.leader.carry_out

    def slowly(output: reconciler.Output) -> None:
        if isinstance(output, reconciler.Solve):
            cluster.after(1, lambda: carry_out(output))
        else:
            carry_out(output)

    leader.carry_out = slowly
    build = cluster.build("a", "x")
    assert any(isinstance(cluster.answer(cluster.send_version("a", build)), Receipt) for _ in range(3))
