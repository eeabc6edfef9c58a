"""Repairs go first, but a stream of them does not hold up edits and drains for good."""

import itertools
from dataclasses import replace

from tasuki.rollout import DEFAULT_POLICY, hosts_of
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_drains_end import ask_for, progress_of
from tests.simulator.control import Leader


def keep_failing(cluster: Scenario, name: str, until_s: float) -> None:
    """Pause a spine on a deployment's path as soon as its last repair is laid."""
    hit = set[int]()

    def fail() -> None:
        state = cluster.leader.state
        newest = state.generations_of(name)[-1]
        transit = sorted(
            newest.routing.carrying - {*itertools.chain(*newest.hosts), *cluster.fabric.endpoints}
        )
        transit = [each for each in transit if "spine" in each and not cluster.wiring.processes[each].paused]
        if newest.number not in hit and transit:
            hit.add(newest.number)
            cluster.fail_node(transit[0], "pause", 3)
        if cluster.now_s < until_s:
            cluster.after(0.05, fail)

    fail()


def test_an_edit_and_a_drain_end_although_another_deployment_is_always_being_repaired():
    cluster = Scenario(small_clos(pods=3, spines=4))
    cluster.deploy("a", "x", racks=(0, 2))
    cluster.deploy("b", "x", racks=(4, 5))
    keep_failing(cluster, "a", cluster.now_s + 60)
    cluster.wait(3)
    assert cluster.submit("b", "y", racks=(4, 5)) is None
    cluster.until(lambda: cluster.deployment("b").live_version == 2, within_s=16)
    ask_for(cluster, "m", hosts_of(cluster.situation, cluster.deployment("b"))[:1])
    cluster.until(lambda: progress_of(cluster, "m").state == "ready", within_s=26)


def test_a_drain_ends_although_no_leader_lasts_for_as_long_as_repairs_have_the_right_of_way():
    cluster = Scenario(small_clos(pods=3, spines=4), replace(DEFAULT_POLICY, stalled_after_s=3))
    cluster.deploy("a", "x", racks=(0, 2))
    keep_failing(cluster, "a", cluster.now_s + 60)
    cluster.wait(3)
    ask_for(cluster, "m", ["pod2-agg0"])
    for _ in range(5):
        cluster.leader = Leader(cluster)
        cluster.wait(3)
    assert progress_of(cluster, "m").state == "ready"
