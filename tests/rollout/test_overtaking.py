"""Edits that come faster than switches reprogram."""

from dataclasses import replace

from tests.rollout.scenario import Scenario, small_clos
from tests.simulator.tenants import MODEL


def with_one_second_waves() -> Scenario:
    cluster = Scenario(small_clos(pods=4, racks=3, model=replace(MODEL, reprogram_ms=1000)))
    cluster.deploy("a", "x")
    return cluster


def test_versions_go_live_although_edits_never_pause():
    cluster, live = with_one_second_waves(), set()
    for letter in "abcdefghijkl":
        assert cluster.submit("a", letter) is None
        cluster.wait(0.3)
        live.add(cluster.deployment("a").live_version)
    assert len(live) >= 4
    cluster.expect_nothing_lost()


def test_an_edit_that_follows_another_at_once_supersedes_it():
    cluster = with_one_second_waves()
    cluster.submit("a", "y")
    began_s = cluster.now_s
    cluster.submit("a", "z")
    assert cluster.now_s == began_s
    cluster.until(lambda: cluster.deployment("a").live_version != 1)
    assert cluster.deployment("a").live_version == 3
