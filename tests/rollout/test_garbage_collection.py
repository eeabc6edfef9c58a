"""Retired segments do not gather, and clearing them loses no packet."""

from dataclasses import replace

import pytest

from tasuki.rollout import DEFAULT_POLICY, AdminState, Policy, State, intent, occupancy
from tasuki.rollout.draining import garbage
from tests.rollout.scenario import Scenario, small_clos
from tests.simulator.tenants import MODEL
from tests.simulator.world import World


def holders(cluster: Scenario) -> set[str]:
    return {name for name, process in cluster.wiring.processes.items() if process.pipeline.segments}


def emptied_by(cluster: Scenario, name: str, segments: str, **options) -> set[str]:
    before = holders(cluster)
    cluster.deploy(name, segments, blocks=8, racks=(0, 1), **options)
    return before - holders(cluster)


def stale_cluster(policy: Policy = DEFAULT_POLICY, **fabric) -> Scenario:
    """One deployment runs. Another, far away, has been deleted and has left its segments behind."""
    cluster = Scenario(small_clos(pods=4, racks=3, spines=4, **fabric), policy)
    cluster.deploy("a", "x", blocks=8, racks=(0, 1))
    cluster.deploy("b", "abcdefghijkl", blocks=8, racks=(-1, -2))
    del cluster.promises.acknowledged["b"]
    cluster.change(intent.delete, "b", "tenant")
    cluster.settle()
    assert (
        len(occupancy(cluster.situation, besides=None).stale)
        > DEFAULT_POLICY.stale_kept_for_undo + 2 * DEFAULT_POLICY.stale_in_a_wave
    )
    return cluster


@pytest.fixture
def cluster() -> Scenario:
    return stale_cluster()


def test_nothing_is_emptied_at_rest_or_by_an_edit_of_entries(cluster):
    before = cluster.pipelines()
    cluster.wait(15)
    cluster.deploy("a", "x", entries="new", blocks=8, racks=(0, 1))
    assert cluster.pipelines() == before


def test_edits_of_tables_clear_a_few_switches_each_until_only_the_newest_are_left(cluster):
    emptied = [len(emptied_by(cluster, "a", letter)) for letter in "mnopqrstuvw"]
    assert 0 < emptied[0] <= 2 * DEFAULT_POLICY.stale_in_a_wave
    assert not emptied[-1]
    assert len(occupancy(cluster.situation, besides=None).stale) >= DEFAULT_POLICY.stale_kept_for_undo
    cluster.expect_nothing_lost()


@pytest.mark.parametrize(("tolerated_share", "is_emptied"), [(0, True), (1, False)])
def test_traffic_detours_for_collection_only_once_too_much_has_gathered(cluster, tolerated_share, is_emptied):
    cluster.leader.reconciler.policy = Policy(stale_kept_for_undo=1, stale_tolerated_share=1)
    cluster.deploy("c", "x", blocks=8, racks=(-1, -4))
    routing = cluster.leader.state.current(cluster.deployment("c").id).routing
    crossed = routing.carrying & occupancy(cluster.situation, besides=None).stale
    cluster.leader.reconciler.policy = Policy(stale_kept_for_undo=1, stale_tolerated_share=tolerated_share)
    for letter in "defghijklmnopqrstuvw":
        cluster.deploy("a", letter, blocks=8, racks=(0, 1))
    assert crossed
    assert bool(crossed - holders(cluster)) == is_emptied
    cluster.expect_nothing_lost()


def test_every_promise_holds_under_faults_when_collection_is_eager(monkeypatch):
    """Every storm must keep the promises. Whether one collects anything is chance, and three in four must."""
    collected = [collects_in_a_storm(monkeypatch, seed) for seed in range(16)]
    assert sum(collected[:8]) >= 6
    assert sum(collected) >= 12


def collects_in_a_storm(monkeypatch, seed: int) -> bool:
    lines = []
    world = World(seed, log=lines.append)
    world.policy = Policy(stale_kept_for_undo=1, troubled_share=1)

    def idle(state: State, *, among=None) -> frozenset[str]:
        """A short run retires little, so each new release makes all idle switches count as stale."""
        hosts = {switch for release in state.releases.values() for switch in release.switches}
        newest = max(state.releases, default=0)
        asked = world.fabric.switches if among is None else among
        return frozenset(s for s in asked if state.node(s).pipeline.number < newest) - hosts

    monkeypatch.setattr(garbage, "stale_switches", idle)
    world.run()
    return any("is being emptied" in line for line in lines)


@pytest.mark.parametrize("is_edit_first", [False, True])
def test_nothing_is_emptied_during_a_drain_or_just_after_a_failure(cluster, is_edit_first):
    """The news of a death takes a random time. A leader that it has not reached cannot act on it."""
    unused = max(cluster.fabric.switches.keys() - holders(cluster))
    both_uplinks = cluster.fabric.endpoints[min(cluster.fabric.endpoints)].switches
    cluster.change(intent.request_maintenance, "m", both_uplinks, "operator", allow_drops=False)
    assert not emptied_by(cluster, "a", "y")
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.wiring.kill(unused)
    before = holders(cluster)
    if is_edit_first:
        assert cluster.submit("a", "z", blocks=8, racks=(0, 1)) is None
    with cluster.stalled():
        cluster.until(lambda: unused in cluster.situation.observed.down)
    if not is_edit_first:
        assert cluster.submit("a", "z", blocks=8, racks=(0, 1)) is None
    cluster.until(lambda: cluster.deployment("a").live_version == 3)
    cluster.settle()
    assert not before - holders(cluster)


def test_nothing_is_emptied_beside_the_reloading_of_a_switch_that_has_restarted(cluster):
    before, host = holders(cluster), cluster.leader.state.current("a").hosts[0][0]
    cluster.wiring.kill(host)
    cluster.wait(1)
    cluster.wiring.start(host)
    cluster.wait(3)
    assert holders(cluster) == before


def test_a_racks_last_switch_is_not_emptied_once_allow_drops_has_ended():
    cluster = stale_cluster(model=replace(MODEL, reprogram_ms=1000))
    cluster.deploy("c", "x", blocks=8, racks=(-2, -4))
    uplinks = set(cluster.fabric.endpoints[sorted(cluster.fabric.endpoints)[-2]].switches)
    last = min(uplinks & occupancy(cluster.situation, besides=None).stale)
    cluster.change(
        intent.request_maintenance, "other", tuple(uplinks - {last}), "operator", allow_drops=False
    )
    cluster.settle()
    cluster.change(intent.request_maintenance, "last", (last,), "operator", allow_drops=True)
    cluster.submit("a", "y", blocks=8, racks=(0, 1))
    cluster.until(lambda: last in cluster.situation.switches_in(AdminState.DRAINING))
    cluster.change(intent.end_maintenance, "last", "operator")
    assert cluster.situation.reprogramming()
    for _ in range(20):
        cluster.tick(lambda: None)
        assert cluster.situation.in_service(last)


def test_a_failure_elsewhere_does_not_hold_collection_up_in_a_large_fabric(cluster):
    cluster.leader.reconciler.policy = Policy(troubled_share=1.5 / len(cluster.fabric.switches))
    cluster.wiring.kill(max(cluster.fabric.switches.keys() - holders(cluster)))
    cluster.wait(2)
    assert emptied_by(cluster, "a", "y")


def test_a_switch_that_is_drained_and_off_does_not_hold_collection_up(cluster):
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


def test_detours_for_collection_keep_within_a_budget(cluster):
    cluster.deploy("c", "x", blocks=8, racks=(-1, -4))
    cluster.leader.reconciler.policy = Policy(
        stale_kept_for_undo=1, stale_tolerated_share=0, stale_in_a_wave=1, tidying_generations_per_s=1e-6
    )
    before = cluster.leader.state
    crossed = before.current("c").routing.entries.keys() & occupancy(cluster.situation, besides=None).stale
    for letter in "defghijklmnopqrstuvw":
        cluster.deploy("a", letter, blocks=8, racks=(0, 1))
    assert len(crossed) > 1
    assert len(crossed - holders(cluster)) <= 1
