"""No clock and no worker can keep a request from its answer, or an edit from going live."""

from collections.abc import Callable
from dataclasses import replace

import pytest

from tasuki.errors import UnavailableError
from tasuki.rollout import DEFAULT_POLICY, MergeJob, Receipt, RouteBatch, SteadyClock, intent, reconciler
from tests.rollout.scenario import Scenario
from tests.rollout.test_full_links import fabric, with_a_thin_detour
from tests.rollout.test_partitions import progress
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
    delay_jobs(cluster, 1, lambda job: not isinstance(job, MergeJob))
    build = cluster.build("a", "x")
    assert any(isinstance(cluster.answer(cluster.send_version("a", build)), Receipt) for _ in range(3))


def delay_jobs(cluster: Scenario, seconds: float, is_slow: Callable[[object], bool]) -> None:
    carry_out = cluster.leader.carry_out

    def slowly(output: reconciler.Output) -> None:
        if isinstance(output, reconciler.Solve) and is_slow(output.job):
            cluster.after(seconds, lambda: carry_out(output))
        else:
            carry_out(output)

    cluster.leader.carry_out = slowly


def goes_round_m(job: object) -> bool:
    return isinstance(job, RouteBatch) and any("m" in each.outage.draining for each in job.jobs)


def test_a_drain_that_is_slow_to_fail_is_not_tried_again_and_again_while_edits_wait():
    cluster = with_a_thin_detour()
    delay_jobs(cluster, 2, goes_round_m)
    cluster.change(intent.request_maintenance, "m", ("m",), "operator", allow_drops=False)
    cluster.until(lambda: cluster.leader.state.node("m").blocked)
    began_s = cluster.now_s
    for number in range(10):
        assert cluster.submit("a", "x", blocks=9, copies=1, entries=str(number)) is None
        cluster.until(lambda: cluster.deployment("a").live_version == cluster.deployment("a").version)
    assert cluster.now_s < began_s + 10


@pytest.mark.xfail(
    reason="What was worked out for an edit is kept in its leader's memory.",
    raises=AssertionError,
    strict=True,
)
def test_an_edit_gets_through_leaders_that_each_last_for_half_of_its_work():
    """Splitting, placing and rehearsing each take a second, and its client sends it to each new leader."""
    cluster = Scenario()
    build = cluster.build("a", "x")
    for _ in range(6):
        cluster.leader = Leader(cluster)
        delay_jobs(cluster, 1, lambda job: True)
        cluster.send_version("a", build)
        cluster.wait(1.5)
    assert cluster.leader.state.deployments


def test_an_edit_does_not_wait_for_the_next_slow_claim_after_one_that_was_dropped():
    cluster = with_a_thin_detour()
    slow = SlowJobs(cluster, goes_round_m)
    cluster.change(intent.request_maintenance, "m", ("m",), "operator", allow_drops=False)
    cluster.until(lambda: slow.held)
    assert cluster.submit("a", "x", blocks=9, copies=1, entries="new") is None
    cluster.until(lambda: cluster.leader.state.pending("a"), within_s=1)


def test_a_drain_of_many_switches_that_are_each_slow_to_fail_keeps_no_edit_waiting_for_them_all():
    """Each of six switches in a row has only a thin way round it."""
    links = "wh9 hm9 mn9 no9 op9 pq9 qr9 re9 ht1 te1"
    cluster = Scenario(fabric(links, "h", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", blocks=9, copies=1)
    delay_jobs(cluster, 1.5, lambda job: isinstance(job, RouteBatch) and job.jobs[0].outage.draining)
    cluster.change(intent.request_maintenance, "m", tuple("mnopqr"), "operator", allow_drops=False)
    began_s = cluster.now_s
    while progress(cluster).state == "draining":
        sent_s = cluster.now_s
        assert cluster.submit("a", "x", blocks=9, copies=1, entries=str(sent_s)) is None
        cluster.until(lambda: cluster.deployment("a").live_version == cluster.deployment("a").version)
        assert cluster.now_s < min(sent_s + 8, began_s + 30)
