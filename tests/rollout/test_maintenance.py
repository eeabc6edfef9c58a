"""Maintenance is a request: what can be granted is, and the rest is explained."""

import itertools

import pytest

from tasuki.rollout import hosts_of, intent, maintenance_progress, packet_counts
from tests.rollout.scenario import Scenario, small_clos


def drain(cluster, switches, *, allow_drops=False):
    def progress():
        return maintenance_progress(cluster.situation, cluster.leader.state.maintenance["m"])

    cluster.change(intent.request_maintenance, "m", tuple(switches), "operator", allow_drops=allow_drops)
    cluster.until(lambda: progress().state != "draining")
    return progress()


def power_cycle_and_return(cluster, switches):
    for switch in switches:
        cluster.wiring.kill(switch)
    cluster.wait(1)
    for switch in switches:
        cluster.wiring.start(switch)
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.wait(1)


def test_both_copies_of_a_segment_are_replaced_before_they_are_granted():
    cluster = Scenario()
    cluster.deploy("a", "X")
    holders = cluster.leader.state.current("a").routing.holders["a:r0"]
    uplinks = [set(endpoint.switches) for endpoint in cluster.fabric.endpoints.values()]
    switches = holders[:1] if set(holders) in uplinks else holders
    assert drain(cluster, switches).state == "ready"
    assert len(set(hosts_of(cluster.situation, cluster.deployment("a"))) - set(switches)) == 2
    power_cycle_and_return(cluster, switches)
    cluster.expect_nothing_lost()


def test_an_endpoints_last_switch_is_blocked_and_the_rest_granted():
    cluster = Scenario()
    cluster.deploy("a", "x")
    rack = min(cluster.fabric.endpoints)
    progress = drain(cluster, cluster.fabric.endpoints[rack].switches)
    assert (progress.state, len(progress.drained)) == ("blocked", 1)
    [[reason]] = progress.blocked.values()
    assert reason.code == "no_path"
    assert rack in reason.message
    cluster.expect_nothing_lost()


def test_allowed_drops_hit_only_the_cut_off_flows_and_are_counted():
    cluster = Scenario()
    cluster.deploy("a", "X", racks=(0, 1))
    cluster.deploy("b", "x", racks=(1, 2))
    switches = cluster.fabric.endpoints[min(cluster.fabric.endpoints)].switches
    assert drain(cluster, switches, allow_drops=True).state == "ready"
    power_cycle_and_return(cluster, switches)
    cluster.settle()
    lost = [packet for packet in cluster.promises.packets if not packet.delivered]
    assert {packet.deployment for packet in lost} == {"a"}
    assert packet_counts(cluster.leader.state)["a"]["no_path"] == len(lost)
    assert not cluster.leader.state.current("a").routing.stranded


def test_a_drain_with_allowed_drops_is_granted_though_edits_never_stop():
    cluster = Scenario(small_clos(pods=3, spines=4))
    letters = {name: itertools.cycle("pqrstuvw") for name in "bcd"}
    cluster.deploy("a", "x", racks=(0, 1))
    for name in letters:
        cluster.deploy(name, "x", racks=(2, -1), blocks=1)

    def keep_editing():
        for name, coming in letters.items():
            if cluster.deployment(name).live_version == cluster.deployment(name).version:
                cluster.submit(name, next(coming), racks=(2, -1), blocks=1)
                cluster.wait(0.03)

    def is_granted():
        keep_editing()
        return maintenance_progress(cluster.situation, cluster.leader.state.maintenance["m"]).state == "ready"

    keep_editing()
    switches = cluster.fabric.endpoints[min(cluster.fabric.endpoints)].switches
    cluster.change(intent.request_maintenance, "m", tuple(switches), "operator", allow_drops=True)
    cluster.until(is_granted, within_s=10)


@pytest.mark.parametrize(
    ("segment", "allow_drops", "blocked_by"),
    [("X", False, {"no_path"}), ("x", True, set()), ("X", True, {"registers"})],
)
def test_a_drain_that_cuts_a_deployment_off_from_its_new_copies_still_ends(segment, allow_drops, blocked_by):
    cluster = Scenario(small_clos(racks=4))
    cluster.deploy("a", segment, blocks=8, racks=(0, 0))
    pod = [name for name in cluster.fabric.switches if name.startswith("pod0")]
    uplinks = cluster.fabric.endpoints[min(cluster.fabric.endpoints)].switches
    hosts = hosts_of(cluster.situation, cluster.deployment("a"))
    # The way out of the pod goes first, so that no hand-over of registers can still use it.
    assert (
        drain(cluster, [s for s in pod if s not in (*uplinks, *hosts)], allow_drops=allow_drops).state
        == "ready"
    )
    progress = drain(cluster, pod, allow_drops=allow_drops)
    assert {reason.code for reasons in progress.blocked.values() for reason in reasons} == blocked_by
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.settle()
    if blocked_by:
        cluster.expect_nothing_lost()


def test_edits_go_on_during_maintenance():
    cluster = Scenario()
    cluster.deploy("a", "Xy")
    switches = hosts_of(cluster.situation, cluster.deployment("a"))[:1]
    drain(cluster, switches)
    cluster.deploy("a", "Zw")
    power_cycle_and_return(cluster, switches)
    cluster.expect_nothing_lost()


def test_an_endpoint_gets_its_backup_as_soon_as_its_second_switch_returns():
    cluster = Scenario()
    cluster.deploy("a", "x")
    hosts = hosts_of(cluster.situation, cluster.deployment("a"))
    ports = cluster.leader.state.target(cluster.deployment("a")).chain.service.ports
    uplink = next(s for p in ports for s in cluster.fabric.endpoints[p.endpoint].switches if s not in hosts)
    drain(cluster, [uplink])
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.wait(1)
    assert uplink in cluster.leader.state.current("a").routing.lasting
