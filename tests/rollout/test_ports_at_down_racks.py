"""A version with a port at a rack that is down goes live at its other ports, unless that loses a flow."""

from dataclasses import replace

import pytest

from tasuki.rollout import intent, waiting_for
from tests.rollout.scenario import Scenario
from tests.rollout.test_domains import machines
from tests.rollout.test_maintenance import drain
from tests.rollout.test_partitions import is_live

OUTAGE_S = 25


@pytest.mark.parametrize("before", [None, (0, 1), (0, 1, 2)], ids=["first", "new rack", "known rack"])
@pytest.mark.parametrize("how", ["kill", "pause"])
@pytest.mark.parametrize("nodes", ["rack", "leaf1 leaf2", "rack leaf1 leaf2"])
def test_a_new_port_at_a_rack_that_is_down_holds_up_no_other_port(nodes, how, before):
    cluster = Scenario(machines("xyz"))
    if before:
        cluster.deploy("a", "x", racks=before)
    for node in nodes.split():
        cluster.fail_node(f"z-{node}", how, OUTAGE_S)
    cluster.wait(12)
    assert cluster.submit("a", "x", entries="new", racks=(0, 1, 2, 2)) is None
    version = cluster.deployment("a").version
    cluster.until(lambda: cluster.deployment("a").reachable_version == version, within_s=10)
    cluster.wait(OUTAGE_S - 12)
    cluster.until(lambda: is_live(cluster, "a") and not cluster.leader.state.current("a").routing.stranded)


def test_a_working_port_does_not_move_to_a_rack_that_is_down():
    cluster = Scenario(machines("xyz"))
    cluster.deploy("a", "x", racks=(0, 1))
    cluster.fail_node("z-rack", "kill", OUTAGE_S)
    cluster.wait(12)
    assert cluster.submit("a", "x", racks=(0, 2)) is None
    cluster.wait(10)
    assert not cluster.leader.state.current("a").routing.stranded
    cluster.until(lambda: is_live(cluster, "a"))


def test_a_first_version_serves_although_one_rack_has_a_drained_switch_and_a_dead_one():
    cluster = Scenario(machines("xyz"))
    assert drain(cluster, ["z-leaf1"]).state == "ready"
    cluster.fail_node("z-leaf2", "kill", OUTAGE_S)
    cluster.wait(5)
    assert cluster.submit("a", "x", racks=(0, 1, 2)) is None
    cluster.until(lambda: cluster.deployment("a").reachable_version == 1, within_s=10)


@pytest.mark.parametrize("has_the_same_vni", [False, True])
def test_a_new_port_at_a_paused_rack_waits_only_if_it_may_be_a_removed_port_renumbered(has_the_same_vni):
    cluster = Scenario(machines("xyz"))
    cluster.deploy("a", "x", racks=(0, 1, 1))
    cluster.fail_node("z-rack", "pause", OUTAGE_S)
    cluster.wait(5)
    build = cluster.build("a", "x", racks=(0, 1, 1, 2))
    *kept, removed, added = build.chain.service.ports
    ports = *kept, replace(added, vni=removed.vni) if has_the_same_vni else added
    chain = replace(build.chain, service=replace(build.chain.service, ports=ports))
    cluster.answer(cluster.send_version("a", replace(build, chain=chain)))
    cluster.wait(10)
    assert cluster.deployment("a").reachable_version == (1 if has_the_same_vni else 2)


def test_an_ordinary_edit_is_never_said_to_lack_a_path():
    cluster = Scenario()
    cluster.deploy("a", "x")
    build = cluster.build("a", "x", entries="new")
    edit = intent.Edit("a", "a", "", "tenant", 2, cluster.new_document("a", build))
    state = intent.acknowledge(cluster.situation, edit, build, cluster.propose("a", build))
    assert (
        waiting_for(replace(cluster.situation, state=state), state.deployments["a"])
        == "routes for all its flows"
    )
