"""Under load, the generations of a drain and of its end take turns, and edits do not wait for them."""

from collections.abc import Callable
from dataclasses import replace

import pytest

from tasuki.rollout import DEFAULT_POLICY, Stage, intent
from tests.rollout.scenario import MODEL, Scenario, small_clos
from tests.simulator.world import World

NAMES = "abcd"
ONE_AT_A_TIME = replace(DEFAULT_POLICY, pace_above_pps=5, paced_generations=1)
"""The simulator sends ten packets a second for each deployment."""


def with_a_common_switch(
    policy, reprogram_ms: int = MODEL.reprogram_ms, movers: int = 1
) -> tuple[Scenario, str]:
    """All deployments send through the switch, and only the first `movers` have a copy there."""
    model = replace(MODEL, route_entries=1000, reprogram_ms=reprogram_ms, stages=movers * MODEL.stages)
    cluster = Scenario(small_clos(pods=5, racks=4, model=model), policy)
    common = min(cluster.fabric.endpoints[min(cluster.fabric.endpoints)].switches)
    for name in NAMES:
        build, others = cluster.build(name, "X"), frozenset(cluster.fabric.switches) - {common}
        avoid = others - {max(others)} if name in NAMES[:movers] else frozenset([common])
        cluster.acknowledge(name, build, cluster.propose(name, build, avoid=avoid))
        cluster.until(lambda name=name: cluster.deployment(name).live_version)
    cluster.settle()
    cluster.wait(DEFAULT_POLICY.detour_lasts_s + 2)
    assert all(crosses(cluster, name, common) for name in NAMES)
    return cluster, common


def crosses(cluster: Scenario, name: str, switch: str) -> bool:
    return switch in cluster.leader.state.current(name).routing.lasting


def takes_time(generation) -> bool:
    """A generation that was laid during an outage costs the nodes nothing from then until its flip."""
    return generation.stage is Stage.COMMITTED or (
        generation.stage is Stage.PENDING and not generation.loading
    )


def most_at_once_until(cluster: Scenario, reached: Callable[[], object]) -> int:
    most = 0

    def note() -> object:
        nonlocal most
        by_deployment = cluster.leader.state.generations.by_deployment.values()
        most = max(most, sum(sum(map(takes_time, own)) > 1 for own in by_deployment))
        return reached()

    cluster.until(note)
    return most


@pytest.mark.parametrize(("policy", "is_paced"), [(ONE_AT_A_TIME, True), (DEFAULT_POLICY, False)])
def test_a_drain_and_its_end_are_paced_only_under_load(policy, is_paced):
    cluster, common = with_a_common_switch(policy)
    cluster.change(intent.request_maintenance, "m", (common,), "operator", allow_drops=False)
    leaving = most_at_once_until(cluster, lambda: not any(crosses(cluster, name, common) for name in NAMES))
    cluster.wait(DEFAULT_POLICY.detour_lasts_s + 2)
    cluster.change(intent.end_maintenance, "m", "operator")
    returning = most_at_once_until(cluster, lambda: all(crosses(cluster, name, common) for name in NAMES))
    assert (leaving == 1, returning == 1) == (is_paced, is_paced)
    cluster.expect_nothing_lost()


def test_a_move_that_waits_for_an_outage_leaves_its_turn_to_detours():
    cluster, common = with_a_common_switch(replace(ONE_AT_A_TIME, longest_turn_s=60), reprogram_ms=10_000)
    cluster.change(intent.request_maintenance, "m", (common,), "operator", allow_drops=False)
    mover, *others = NAMES
    cluster.until(lambda: not any(crosses(cluster, name, common) for name in others))
    assert cluster.situation.reprogramming() and crosses(cluster, mover, common)
    cluster.until(lambda: not crosses(cluster, mover, common))
    cluster.expect_nothing_lost()


def test_no_more_moves_wait_for_an_outage_than_there_are_turns():
    cluster, common = with_a_common_switch(ONE_AT_A_TIME, reprogram_ms=3000, movers=2)
    cluster.change(intent.request_maintenance, "m", (common,), "operator", allow_drops=False)
    waiting = set()

    def have_all_left() -> bool:
        generations = cluster.leader.state.generations.values()
        waiting.add(sum(each.stage is Stage.PENDING and bool(each.loading) for each in generations))
        return not any(crosses(cluster, name, common) for name in NAMES)

    assert most_at_once_until(cluster, have_all_left) == 1
    assert max(waiting) == 1


def test_an_edit_needs_no_turn():
    cluster, _ = with_a_common_switch(replace(ONE_AT_A_TIME, paced_generations=0))
    assert cluster.submit("a", "Y") is None
    cluster.until(lambda: cluster.deployment("a").live_version == 2)


class PacedWorld(World):
    policy = replace(ONE_AT_A_TIME, pace_above_pps=0)


@pytest.mark.parametrize("seed", range(32))
def test_every_promise_holds_with_one_turn(seed):
    PacedWorld.of(seed).run()
