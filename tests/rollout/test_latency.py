"""Steps that an edit does not have to take, and the account of those that it does."""

from dataclasses import replace

import pytest

from tasuki.rollout import DEFAULT_POLICY, phases_of, version_key
from tests.rollout.scenario import Scenario, small_clos
from tests.simulator.tenants import MODEL


def test_with_idle_switches_at_hand_an_edit_detours_nobody():
    cluster = Scenario(small_clos(pods=8, racks=5, planes=4, spines=4))
    for name in "abcdef":
        cluster.deploy(name, "xyz", blocks=8, racks=(0, 5, 10))
    for name in "abcdef":
        cluster.deploy(name, "uvw", blocks=8, racks=(0, 5, 10))
        assert not cluster.leader.state.versions[version_key(cluster.deployment(name).id, 2)].detoured
    cluster.expect_nothing_lost()


def test_a_version_names_the_others_that_took_a_detour_for_it():
    cluster = Scenario()
    cluster.deploy("a", "x")
    carrying = cluster.leader.state.current(cluster.deployment("a").id).routing.carrying
    build = cluster.build("b", "x", copies=1)
    cluster.acknowledge(
        "b", build, cluster.propose("b", build, frozenset(cluster.fabric.switches) - carrying)
    )
    cluster.settle()
    assert cluster.leader.state.versions[version_key("b", 1)].detoured == {cluster.deployment("a").id}


def test_the_phases_of_a_version_add_up_to_its_wait():
    cluster = Scenario(small_clos(model=replace(MODEL, reprogram_ms=1000)))
    cluster.deploy("a", "x")
    stored = cluster.leader.state.versions[version_key(cluster.deployment("a").id, 1)]
    phases = phases_of(replace(stored, arrived_s=stored.read_s - 0.5))
    assert phases["read"] == pytest.approx(0.5)
    assert phases["reprogram"] >= 1
    assert sum(phases.values()) == pytest.approx(stored.live_s - stored.read_s + 0.5)


def test_a_crowd_of_first_versions_is_routed_once():
    policy = replace(DEFAULT_POLICY, fewest_in_a_crowd=2)
    cluster = Scenario(small_clos(pods=3, model=replace(MODEL, reprogram_ms=1000)), policy)
    for name in "abcdef":
        cluster.submit(name, "xy")
        cluster.wait(0.5)
    assert not cluster.leader.state.generations
    cluster.wait(4)
    cluster.expect_nothing_lost()
