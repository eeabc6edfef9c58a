"""A drain comes to an answer even if no leader lasts as long as one of its waits."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

import pytest

from tasuki.rollout import RouteBatch, SituationJob, hosts_of
from tests.rollout.scenario import Scenario
from tests.rollout.test_drains_end import ask_for
from tests.rollout.test_full_links import fabric, with_a_thin_detour
from tests.rollout.test_partitions import progress
from tests.rollout.test_slow_workers import SlowJobs
from tests.rollout.test_time import delay_jobs, goes_round_m
from tests.simulator.control import Leader
from tests.simulator.tenants import MODEL


def decide_in_short_terms(cluster: Scenario, terms: int, slow_down: Callable[[], object] = tuple) -> set[str]:
    """Replaces the leader every 5 s until the drain is blocked, and returns the codes of its reasons."""
    cluster.send_packets = lambda: None
    for _ in range(terms):
        if progress(cluster).state == "draining":
            cluster.leader = Leader(cluster)
            slow_down()
            cluster.wait(5)
    assert progress(cluster).state == "blocked"
    return {reason.code for reasons in progress(cluster).blocked.values() for reason in reasons}


def with_a_thin_detour_and_a_loading_switch(reprogram_ms: int) -> Scenario:
    """The only way round m is too thin, and the fabric is not at rest while f is being reprogrammed."""
    made = fabric("wh9 hm9 me9 ht1 te1 wf9", "hf", from_rack="w", to_rack="e")
    slow = replace(made.switches["f"], model=replace(MODEL, name="slow", reprogram_ms=reprogram_ms))
    cluster = Scenario(replace(made, switches={**made.switches, "f": slow}))
    build = cluster.build("a", "x", blocks=9, copies=1)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset("f")))
    cluster.settle()
    assert cluster.submit("b", "x", blocks=9, copies=1) is None
    cluster.until(lambda: cluster.wiring.processes["f"].loading)
    return cluster


def test_a_new_leader_does_not_begin_the_wait_for_rest_again():
    cluster = with_a_thin_detour_and_a_loading_switch(60_000)
    ask_for(cluster, "m", "m")
    assert decide_in_short_terms(cluster, 3) == {"link_capacity"}


@pytest.mark.parametrize(("switch", "code"), [("m", "link_capacity"), ("e", "rollout")])
def test_a_drain_whose_time_has_run_out_shows_even_a_reason_that_may_pass(switch, code):
    cluster = with_a_thin_detour_and_a_loading_switch(2000)
    cluster.send_packets = lambda: None
    ask_for(cluster, "m", switch, allow_drops=True)
    cluster.wait(1)
    with cluster.stalled():
        cluster.wait(40)
        assert progress(cluster).state == "draining"
        cluster.wait(10)
        assert {reason.code for reason in progress(cluster).blocked.get(switch, ())} == {code}


@pytest.mark.parametrize(("allow_drops", "code"), [(False, "copies"), (True, "rollout")])
def test_a_last_copy_whose_move_no_leader_finishes_blocks_its_drain(allow_drops, code):
    cluster = Scenario()
    cluster.deploy("a", "x", copies=1)

    def hold_moves_back() -> None:
        SlowJobs(cluster, lambda job: isinstance(job, SituationJob) and not job.is_the_planners)

    hold_moves_back()
    ask_for(cluster, "m", hosts_of(cluster.situation, cluster.deployment("a")), allow_drops=allow_drops)
    assert decide_in_short_terms(cluster, 10, hold_moves_back) == {code}


def test_a_new_leader_tries_undecided_switches_before_it_tries_blocked_ones_again():
    """Each of six switches in a row has only a thin way round it, which takes 1.5 s to find."""
    cluster = Scenario(fabric("wh9 hm9 mn9 no9 op9 pq9 qr9 re9 ht1 te1", "h", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", blocks=9, copies=1)

    def route_slowly() -> None:
        delay_jobs(cluster, 1.5, lambda job: isinstance(job, RouteBatch) and job.jobs[0].outage.draining)

    route_slowly()
    ask_for(cluster, "m", "mnopqr")
    assert decide_in_short_terms(cluster, 7, route_slowly) == {"link_capacity"}


def test_a_drain_is_decided_in_a_minute_of_terms_that_are_each_shorter_than_one_try():
    cluster = with_a_thin_detour()
    route_slowly = partial(delay_jobs, cluster, 6, goes_round_m)
    route_slowly()
    ask_for(cluster, "m", "m")
    assert decide_in_short_terms(cluster, 12, route_slowly) == {"overdue"}
    cluster.until(lambda: progress(cluster).blocked["m"][0].code == "link_capacity")


@pytest.mark.xfail(
    reason="Nothing is stored of a try to drain a switch before that try has ended.",
    raises=AssertionError,
    strict=True,
)
def test_a_drain_shows_its_true_obstacle_after_a_minute_of_terms_that_are_each_shorter_than_one_try():
    cluster = with_a_thin_detour()
    route_slowly = partial(delay_jobs, cluster, 6, goes_round_m)
    route_slowly()
    ask_for(cluster, "m", "m")
    assert decide_in_short_terms(cluster, 12, route_slowly) == {"link_capacity"}
