"""Known issues around failures. Each is in the README."""

from dataclasses import replace

import pytest

from tasuki.rollout import intent, packet_counts
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import all_arrive, cut_links, send_across
from tests.rollout.test_late_ports import restarted_with_no_leader
from tests.rollout.test_partitions import RACKS, cut_off, first_switch, heal, idle, whole_rack
from tests.simulator.tenants import MODEL


@pytest.mark.xfail(reason="A switch learns that an idle link is dead only from a packet.", strict=True)
def test_the_first_packets_to_reach_a_switch_with_no_way_on_are_not_lost():
    cluster = Scenario()
    cluster.deploy("a", "x")
    leaf = first_switch(cluster.leader.state.current("a"), RACKS[0])
    cut_links(cluster, leaf, set(cluster.fabric.neighbours[leaf]) - {RACKS[0]})
    cluster.wiring.long_silent.update(cluster.fabric.switches)
    idle(cluster, 5)
    sent = send_across(cluster, 20)
    idle(cluster, 20)
    assert all(packet.delivered for packet in sent)


@pytest.mark.xfail(reason="Only the build that began a packet can finish it.", strict=True)
def test_half_processed_packets_outlast_a_flip_that_their_switch_has_missed():
    cluster = Scenario(small_clos(pods=3))
    rack, build = whole_rack(cluster, RACKS[0]), cluster.build("a", "xy", copies=1, blocks=8)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(cluster.fabric.switches) - rack))
    cluster.settle()
    assert cluster.leader.state.current("a").hosts[0][0] in rack
    cut_off(cluster, rack)
    cluster.wiring.long_silent.update(cluster.fabric.switches)
    sent = send_across(cluster, 20)
    idle(cluster, 10)
    cluster.send_version("a", cluster.build("a", "zw", copies=1))
    idle(cluster, 10)
    heal(cluster)
    idle(cluster, 20)
    assert all(packet.delivered for packet in sent)


@pytest.mark.xfail(reason="Nobody knows any more who sent them.", strict=True)
def test_a_restarted_rack_keeps_the_packets_of_a_tenant_with_senders():
    cluster, sent = restarted_with_no_leader()
    cluster.wiring.processes[RACKS[0]].machine.bar_strays(lambda vni: True)
    cluster.has_election = True
    cluster.settle()
    assert all(packet.delivered for packet in sent)


@pytest.mark.xfail(reason="A machine without power may as well be cut off, and running.", strict=True)
def test_an_edit_goes_live_beside_a_rack_and_a_switch_that_have_no_power():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    for node in (RACKS[4], cluster.fabric.neighbours[RACKS[4]][0]):
        cluster.wiring.processes[node].paused = True
    cluster.wait(10)
    cluster.send_version("a", cluster.build("a", "y", racks=(0, 2)))
    idle(cluster, 30)
    assert cluster.deployment("a").live_version == 2


@pytest.mark.xfail(reason="The room of a version that waits is not lent to the one that serves.", strict=True)
def test_a_paused_deployment_is_rebuilt_in_the_room_of_the_version_that_waits():
    fabric = small_clos()
    plain = replace(MODEL, name="plain", stages=0)
    hosts = sorted(name for name in fabric.switches if "spine" in name)[:2]
    switches = {n: each if n in hosts else replace(each, model=plain) for n, each in fabric.switches.items()}
    cluster = Scenario(replace(fabric, switches=switches))
    cluster.deploy("a", "x", copies=1, blocks=8)
    cluster.change(intent.pause, "a", "tenant", paused=True)
    assert cluster.submit("a", "y", copies=1, blocks=8) is None
    [[host]] = cluster.leader.state.current("a").hosts
    cluster.wiring.kill(host)
    cluster.wait(30)
    assert all_arrive(cluster)


@pytest.mark.xfail(reason="Buffered packets are dropped only after the probes, new routes and two sweeps.")
def test_the_first_drop_at_a_cut_is_counted_within_5_s():
    cluster = Scenario(small_clos(pods=3, spines=4))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    switches = cluster.fabric.switches
    pod = switches[cluster.fabric.neighbours[RACKS[0]][0]].domain
    for link in cluster.fabric.links:
        if (switches[link.a].domain == pod) != (switches[link.b].domain == pod):
            cut_links(cluster, link.a, [link.b])
    cluster.wiring.long_silent.update(switches)
    send_across(cluster, 20)
    idle(cluster, 5)
    assert packet_counts(cluster.leader.state)["a"]["no_path"]
