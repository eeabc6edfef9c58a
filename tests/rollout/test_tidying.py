"""Retired segments do not gather, and clearing them loses no packet."""

import pytest

from tasuki.rollout import intent, occupancy
from tasuki.rollout.steps import tidying
from tasuki.rollout.steps.tidying import KEPT_FOR_UNDO, MOST_IN_A_WAVE
from tests.rollout.scenario import Scenario, small_clos
from tests.simulator.world import World


def holders(cluster: Scenario) -> set[str]:
    return {name for name, process in cluster.wiring.processes.items() if process.pipeline.segments}


def emptied_by(cluster: Scenario, name: str, segments: str, **options) -> set[str]:
    before = holders(cluster)
    cluster.deploy(name, segments, blocks=8, racks=(0, 1), **options)
    return before - holders(cluster)


@pytest.fixture
def cluster() -> Scenario:
    """One deployment runs. Another, far away, has been deleted and has left its segments behind."""
    cluster = Scenario(small_clos(pods=4, racks=3, spines=4))
    cluster.deploy("a", "x", blocks=8, racks=(0, 1))
    cluster.deploy("b", "abcdefghijkl", blocks=8, racks=(-1, -2))
    del cluster.promises.acknowledged["b"]
    cluster.change(intent.delete, "b", "tenant")
    cluster.settle()
    assert len(occupancy(cluster.situation, besides=None).littered) > KEPT_FOR_UNDO + 2 * MOST_IN_A_WAVE
    return cluster


def test_nothing_is_emptied_at_rest_or_by_an_edit_of_entries(cluster):
    before = cluster.pipelines()
    cluster.wait(15)
    cluster.deploy("a", "x", entries="new", blocks=8, racks=(0, 1))
    assert cluster.pipelines() == before


def test_edits_of_tables_clear_a_few_switches_each_until_only_the_newest_are_left(cluster):
    emptied = [len(emptied_by(cluster, "a", letter)) for letter in "mnopqrstuvw"]
    assert 0 < emptied[0] <= 2 * MOST_IN_A_WAVE
    assert not emptied[-1]
    assert len(occupancy(cluster.situation, besides=None).littered) >= KEPT_FOR_UNDO
    cluster.expect_nothing_lost()


@pytest.mark.parametrize(("tolerated_share", "is_emptied"), [(0, True), (1, False)])
def test_traffic_detours_for_tidying_only_once_too_much_has_gathered(
    cluster, monkeypatch, tolerated_share, is_emptied
):
    monkeypatch.setattr(tidying, "KEPT_FOR_UNDO", 1)
    monkeypatch.setattr(tidying, "TOLERATED_SHARE", 1)
    cluster.deploy("c", "x", blocks=8, racks=(-1, -4))
    routing = cluster.leader.state.current(cluster.deployment("c").id).routing
    crossed = routing.carrying & occupancy(cluster.situation, besides=None).littered
    monkeypatch.setattr(tidying, "TOLERATED_SHARE", tolerated_share)
    for letter in "defghijklmnopqrstuvw":
        cluster.deploy("a", letter, blocks=8, racks=(0, 1))
    assert crossed
    assert bool(crossed - holders(cluster)) == is_emptied
    cluster.expect_nothing_lost()


@pytest.mark.parametrize("seed", range(6))
def test_every_promise_holds_under_faults_when_tidying_is_eager(monkeypatch, seed):
    monkeypatch.setattr(tidying, "KEPT_FOR_UNDO", 1)
    monkeypatch.setattr(tidying, "CALM_AFTER_FAILURE_S", 0)
    World(seed).run()


def test_nothing_is_emptied_during_a_drain_or_just_after_a_failure(cluster):
    unused = max(cluster.fabric.switches.keys() - holders(cluster))
    both_uplinks = cluster.fabric.endpoints[min(cluster.fabric.endpoints)].switches
    cluster.change(intent.request_maintenance, "m", both_uplinks, "operator", allow_drops=False)
    assert not emptied_by(cluster, "a", "y")
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.wiring.kill(unused)
    assert not emptied_by(cluster, "a", "z")


def test_a_switch_that_is_drained_and_off_does_not_hold_tidying_up(cluster):
    unused = max(cluster.fabric.switches.keys() - holders(cluster))
    cluster.change(intent.request_maintenance, "m", (unused,), "operator", allow_drops=False)
    cluster.settle()
    cluster.wiring.kill(unused)
    assert emptied_by(cluster, "a", "y")


def test_edits_go_back_to_switches_that_earlier_ones_have_left():
    cluster = Scenario(small_clos(pods=4, racks=3, spines=4))
    for letter in "abcdefghijklmnopqrst":
        cluster.deploy("a", letter, blocks=8)
    assert len(holders(cluster)) <= 6
