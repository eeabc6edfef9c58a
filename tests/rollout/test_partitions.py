"""What is out of reach may be running, and what is dead is not: no status may confuse the two."""

from dataclasses import replace

import pytest

from tasuki.control.views import deployments as views
from tasuki.forwarding import Ingress
from tasuki.rollout import Generation, Stage, intent, maintenance_progress, packet_counts
from tasuki.rollout.counts.losses import neighbours_in
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_fabric_changes import Refit
from tests.rollout.test_returning import (
    cluster_with_silent_uplinks,
    elect_and_check_accounts,
    wake_with_no_leader,
)
from tests.simulator.world import World

RACKS = sorted(small_clos(pods=3).endpoints)


def cut_off(cluster: Scenario, side: set[str]) -> None:
    """These nodes run on, out of reach of all others and of the control plane."""
    cluster.out_of_reach |= side
    for node in side:
        cluster.wiring.cut |= {frozenset((node, n)) for n in cluster.fabric.neighbours[node] if n not in side}


def heal(cluster: Scenario) -> None:
    cluster.out_of_reach.clear()
    cluster.wiring.cut.clear()


def whole_rack(cluster: Scenario, rack: str) -> set[str]:
    return {rack, *cluster.fabric.neighbours[rack]}


def first_switch(generation: Generation, rack: str) -> str:
    [ingress] = [entry for entry in generation.routing.entries[rack] if isinstance(entry.action, Ingress)]
    return ingress.groups[0][0].node


def idle(cluster: Scenario, seconds: float) -> None:
    for _ in range(round(seconds / cluster.tick_s)):
        cluster.tick(lambda: None)


def is_live(cluster: Scenario, name: str) -> bool:
    return cluster.deployment(name).live_version == cluster.deployment(name).version


@pytest.mark.parametrize("dead_uplinks", [1, 2])
def test_an_edit_goes_live_while_a_rack_is_dead(dead_uplinks):
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    for node in (RACKS[4], *cluster.fabric.neighbours[RACKS[4]][:dead_uplinks]):
        cluster.wiring.kill(node)
    cluster.wait(10)
    assert cluster.submit("a", "y", racks=(0, 2)) is None
    cluster.until(lambda: is_live(cluster, "a"))


def test_no_version_is_live_while_a_silent_rack_cannot_learn_its_port():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2))
    cluster.wiring.kill(RACKS[2])
    cut_off(cluster, whole_rack(cluster, RACKS[4]))
    cluster.wait(10)
    for segments in "xy":
        assert cluster.submit("a", segments, racks=(0, 4)) is None
        cluster.wait(6)
        assert cluster.deployment("a").serving == cluster.deployment("a").target
        assert cluster.deployment("a").live_version == 1
    heal(cluster)
    cluster.until(lambda: is_live(cluster, "a"))


def test_a_version_is_turned_down_while_a_rack_may_give_its_vni_to_the_last_user():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 4))
    cluster.deploy("b", "x", racks=(0, 2))
    taken_over = cluster.leader.state.target(cluster.deployment("a")).chain.service.ports[1]
    # The rack's other switch is in reach, so the new routes have a way to invite it.
    cut_off(cluster, {RACKS[4], first_switch(cluster.leader.state.current("a"), RACKS[4])})
    cluster.wiring.kill(RACKS[2])
    cluster.wait(10)
    del cluster.promises.acknowledged["a"]
    cluster.change(intent.delete, "a", "tenant")
    build = cluster.build("b", "x", racks=(0, 4))
    service = replace(build.chain.service, ports=(build.chain.service.ports[0], taken_over))
    build = replace(build, chain=replace(build.chain, service=service))
    assert f"{RACKS[4]} has not confirmed" in str(cluster.answer(cluster.send_version("b", build)))
    assert cluster.deployment("b").version == 1
    heal(cluster)
    cluster.answer(cluster.send_version("b", build))
    cluster.until(lambda: cluster.deployment("b").live_version == 2)


def cluster_with_a_rack_cut_off() -> tuple[Scenario, str]:
    """Returns it with a switch that the rack still sends to, in a generation that has closed elsewhere."""
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    old = cluster.leader.state.current("a")
    cut_off(cluster, whole_rack(cluster, RACKS[2]))
    cluster.until(lambda: cluster.leader.state.generations[old.number].stage is Stage.CLOSED)
    return cluster, first_switch(old, RACKS[2])


def progress(cluster: Scenario):
    return maintenance_progress(cluster.situation, cluster.leader.state.maintenance["m"])


@pytest.mark.parametrize("way_out", ["healing", "death", "leave to drop"])
def test_a_switch_that_is_cut_off_with_its_traffic_is_not_drained(way_out):
    cluster, switch = cluster_with_a_rack_cut_off()
    cluster.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=False)
    cluster.wait(15)
    assert progress(cluster).state == "blocked"
    assert [reason.code for reason in progress(cluster).blocked[switch]] == ["out_of_reach"]
    if way_out == "healing":
        heal(cluster)
    elif way_out == "death":
        cluster.wiring.kill(switch)
    else:
        cluster.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=True)
    cluster.until(lambda: progress(cluster).state == "ready")


def test_the_status_shows_the_mtu_that_every_version_which_may_serve_takes():
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.change(intent.pause, "a", "tenant", paused=True)
    build = cluster.build("a", "y")
    cluster.answer(cluster.send_version("a", replace(build, chain=replace(build.chain, metadata_bytes=2))))

    def shown_mtu_bytes() -> int:
        counts = views.DeploymentCounts({}, cluster.situation.counted)
        return views.deployment(cluster.situation, cluster.deployment("a"), counts, None).tenant_mtu_bytes

    assert shown_mtu_bytes() == cluster.fabric.mtu_bytes - 4
    cluster.change(intent.pause, "a", "tenant", paused=False)
    cluster.settle()
    assert shown_mtu_bytes() == cluster.fabric.mtu_bytes - 2


def test_packets_wait_for_silent_switches_however_long_the_silence():
    cluster, nodes = cluster_with_silent_uplinks(1)
    cluster.wait(70)
    sent = wake_with_no_leader(cluster, nodes, sending_s=2)
    elect_and_check_accounts(cluster)
    assert all(packet.delivered for packet in sent)


def test_packets_wait_for_a_silent_copy_that_an_edit_is_to_evict():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x")
    [[dead, silent]] = cluster.leader.state.current("a").hosts
    cluster.wiring.kill(dead)
    cluster.wiring.processes[silent].paused = True
    cluster.until(lambda: cluster.leader.state.current("a").silent_waits)
    placement = cluster.leader.state.target(cluster.deployment("a")).placement
    copies = [
        replace(copy, evicts=frozenset(["a:x0"]), late=copy.switch == dead) for copy in placement.copies[0]
    ]
    cluster.acknowledge("a", cluster.build("a", "y"), replace(placement, copies=(tuple(copies),)))
    cluster.wait(2)
    sent = wake_with_no_leader(cluster, [silent], sending_s=2)
    cluster.wiring.start(dead)
    elect_and_check_accounts(cluster)
    assert all(packet.delivered for packet in sent)


def test_a_link_that_is_cut_off_with_its_traffic_is_not_drained():
    cluster = Refit(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    old = cluster.leader.state.current("a")
    leaf = first_switch(old, RACKS[2])
    above = min(neighbours_in(old)[leaf] & cluster.fabric.switches.keys())
    cut_off(cluster, {*whole_rack(cluster, RACKS[2]), above})
    cluster.until(lambda: cluster.leader.state.generations[old.number].stage is Stage.CLOSED)
    World.change(
        cluster, intent.request_maintenance, "m", (), "operator", allow_drops=False, links=[(leaf, above)]
    )
    cluster.wait(15)
    assert (progress(cluster).state, progress(cluster).drained_links) == ("blocked", ())
    heal(cluster)
    cluster.until(lambda: progress(cluster).state == "ready")


def test_a_new_leader_passes_on_no_sweep_that_the_last_had_ordered():
    cluster, nodes = cluster_with_silent_uplinks(0)
    machine = cluster.wiring.processes[RACKS[0]].machine

    def await_a_sweep() -> None:
        last = cluster.leader.state.node(RACKS[0]).sweeps
        cluster.until(lambda: cluster.leader.state.node(RACKS[0]).sweeps not in (last, {}))

    cluster.until(lambda: "no_path" in machine.counts()["a"])
    await_a_sweep()
    cluster.wait(0.7)
    cluster.out_of_reach.add(RACKS[0])
    await_a_sweep()
    dropped = machine.counts()["a"]["no_path"]
    wake_with_no_leader(cluster, nodes, sending_s=1)
    cluster.out_of_reach.clear()
    elect_and_check_accounts(cluster)
    assert machine.counts()["a"]["no_path"] == dropped


def test_packets_are_not_swept_once_a_cut_has_healed_though_the_controllers_are_not_back():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 4))
    cut_off(cluster, set(cluster.fabric.neighbours[RACKS[4]]))
    cluster.wait(12)
    assert cluster.leader.state.current("a").silent_waits
    cluster.wiring.cut.clear()
    cluster.wait(1)
    first = len(cluster.promises.packets)
    cluster.wait(6)
    heal(cluster)
    idle(cluster, 5)
    assert all(packet.delivered for packet in cluster.promises.packets[first:])


def test_a_rack_that_returns_from_a_partition_takes_back_the_losses_that_were_only_feared():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 4))
    rack = whole_rack(cluster, RACKS[4])
    cluster.out_of_reach |= rack
    cluster.wait(1)
    cut_off(cluster, rack)
    cluster.wait(12)
    heal(cluster)
    cluster.settle()
    idle(cluster, 3)
    counts = packet_counts(cluster.leader.state)["a"]
    lost = sum(not packet.delivered for packet in cluster.promises.packets)
    assert counts["no_path"] + counts["switch_failure"] == lost


def test_a_deletion_while_no_node_is_in_reach_costs_another_tenant_no_packet():
    """A switch that removed open routes would end its sessions, which all tenants share."""
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.deploy("b", "x")
    nodes = sorted(cluster.fabric.neighbours, key=cluster.fabric.endpoints.__contains__)
    cluster.out_of_reach.update(nodes)
    cluster.wait(3)
    cluster.change(cluster.delete, cluster.leader, "b")
    cluster.wait(1)
    for node in nodes:
        cluster.out_of_reach.remove(node)
        cluster.tick(lambda: [cluster.send_packets() for _ in range(10)])
    cluster.settle()
    assert all(packet.delivered for packet in cluster.promises.packets)
