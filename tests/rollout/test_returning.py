"""A node that was silent while routes were laid costs no packet once it is back, even with no leader."""

from dataclasses import replace

import pytest

from tasuki.forwarding import Resume, SenderRule
from tasuki.rollout import packet_counts
from tasuki.rollout.model.state import Tenant
from tests.rollout.scenario import Scenario, small_clos

each_end = pytest.mark.parametrize("rack", [0, 1], ids=["sender", "receiver"])
ALLOWED_S = 1.0
COUNTED_WITHIN_S = 5.0


def cluster_without(find_nodes) -> tuple[Scenario, list[str]]:
    """Pauses some nodes, and waits until routes that strand flows have been committed."""
    cluster = Scenario(small_clos(pods=3, racks=3))
    cluster.deploy("a", "xY", racks=(0, 1))
    nodes = find_nodes(cluster.fabric.endpoints)
    for name in nodes:
        cluster.wiring.processes[name].paused = True
    cluster.until(lambda: cluster.leader.state.current("a").routing.stranded)
    cluster.wiring.long_silent.update(nodes)
    return cluster, nodes


def cluster_with_a_silent_endpoint(rack: int) -> tuple[Scenario, list[str]]:
    return cluster_without(lambda endpoints: [sorted(endpoints)[rack]])


def cluster_with_silent_uplinks(rack: int) -> tuple[Scenario, list[str]]:
    return cluster_without(lambda endpoints: list(endpoints[sorted(endpoints)[rack]].switches))


def wake_with_no_leader(cluster: Scenario, nodes: list[str], *, sending_s: float) -> list:
    """Returns the packets that were sent once they had been back for a second."""
    cluster.leader = cluster.deposed = None
    cluster.has_election = False
    for name in nodes:
        cluster.wiring.processes[name].paused = False
    cluster.wait(ALLOWED_S)
    first = len(cluster.promises.packets)
    cluster.wait(sending_s)
    for _ in range(10):
        cluster.tick(lambda: None)
    assert cluster.promises.packets[first:]
    return cluster.promises.packets[first:]


def elect_and_check_accounts(cluster: Scenario) -> None:
    cluster.has_election = True
    cluster.settle()
    cluster.promises.check_accounts(cluster.leader.state, nodes_failed=True, endpoints_died=False)


def edit(cluster: Scenario, segments: str) -> None:
    assert cluster.submit("a", segments, racks=(0, 1)) is None
    cluster.until(lambda: cluster.deployment("a").live_version == cluster.deployment("a").version)


@each_end
@pytest.mark.parametrize("edits", [(), ("zY", "wY")], ids=["same version", "later version"])
def test_an_endpoint_that_wakes_carries_the_live_version_with_no_control_plane(rack, edits):
    cluster, nodes = cluster_with_a_silent_endpoint(rack)
    for segments in edits:
        edit(cluster, segments)
    assert all(packet.delivered for packet in wake_with_no_leader(cluster, nodes, sending_s=2))
    elect_and_check_accounts(cluster)


@each_end
def test_a_silent_endpoint_keeps_only_the_generation_that_it_holds_from_being_forgotten(rack):
    cluster, _ = cluster_with_a_silent_endpoint(rack)
    for segments in ("zY", "wY", "xY"):
        edit(cluster, segments)
    cluster.until(lambda: len(cluster.leader.state.generations) == 2)


def test_an_endpoint_that_has_restarted_takes_no_invitation():
    cluster, [endpoint] = cluster_with_a_silent_endpoint(0)
    cluster.wiring.kill(endpoint)
    cluster.wiring.start(endpoint)
    wake_with_no_leader(cluster, [endpoint], sending_s=1)
    assert not cluster.wiring.processes[endpoint].machine.progress()


def test_an_invitation_brings_the_rules_for_senders_that_the_endpoint_has_missed():
    cluster, [endpoint] = cluster_with_a_silent_endpoint(0)
    rule = SenderRule(((1, 9999),), ("127.0.0.2/32",))
    tenant = Tenant("", None, rule.vni_ranges, 1, cluster.now_s, senders=rule.networks)
    cluster.change(lambda situation: replace(situation.state.draft(), tenants={"other": tenant}))
    edit(cluster, "zY")
    wake_with_no_leader(cluster, [endpoint], sending_s=1)
    assert cluster.wiring.processes[endpoint].machine.invited_senders() == (rule,)


@pytest.mark.xfail(
    reason="The last routes leave those switches out, and only a leader lays others.",
    raises=AssertionError,
    strict=True,
)
def test_a_rack_whose_switches_wake_carries_traffic_with_no_leader():
    cluster, nodes = cluster_with_silent_uplinks(0)
    cluster.wait(3)
    assert all(packet.delivered for packet in wake_with_no_leader(cluster, nodes, sending_s=2))


def test_a_rack_that_missed_a_rebuild_loses_no_packet_when_it_wakes_with_no_leader():
    cluster = Scenario(small_clos(pods=3, racks=3))
    rack = min(cluster.fabric.endpoints)
    nodes = [rack, *cluster.fabric.endpoints[rack].switches]
    build = cluster.build("a", "x", racks=(0, 0), copies=1)
    cluster.acknowledge("a", build, placement := cluster.propose("a", build, frozenset(nodes)))
    cluster.settle()
    cluster.fail_node(min(placement.hosts()), "kill", 1000)
    cluster.wait(3)
    for name in nodes:
        cluster.wiring.processes[name].paused = True
    cluster.until(lambda: all(cluster.leader.state.current("a").hosts))
    sent = wake_with_no_leader(cluster, nodes, sending_s=2)
    cluster.has_election = True
    cluster.wait(10)
    assert all(packet.delivered for packet in sent)


@each_end
def test_packets_for_a_rack_whose_switches_wake_outlast_any_time_with_no_leader(rack):
    cluster, nodes = cluster_with_silent_uplinks(rack)
    sent = wake_with_no_leader(cluster, nodes, sending_s=45)
    elect_and_check_accounts(cluster)
    assert all(packet.delivered for packet in sent)


@each_end
@pytest.mark.parametrize("silence", [cluster_with_a_silent_endpoint, cluster_with_silent_uplinks])
def test_packets_for_a_rack_that_stays_silent_are_counted_in_time(rack, silence):
    cluster, nodes = silence(rack)
    cluster.wait(10)
    sent = [packet for packet in cluster.promises.packets if packet.endpoint not in nodes]
    for _ in range(round(COUNTED_WITHIN_S * 10)):
        cluster.tick(lambda: None)
    counts = packet_counts(cluster.leader.state)["a"]
    missing = sum(not packet.delivered for packet in sent)
    assert counts["no_path"] + counts["switch_failure"] + counts["waiting"] >= missing > 0
    for _ in range(150):
        cluster.tick(lambda: None)
    counts = packet_counts(cluster.leader.state)["a"]
    assert counts["no_path"] + counts["switch_failure"] >= missing


@each_end
def test_an_endpoint_that_wakes_with_its_switches_keeps_its_ports_open(rack):
    name = sorted(small_clos(pods=3, racks=3).endpoints)[rack]
    cluster, nodes = cluster_without(lambda endpoints: [name, *endpoints[name].switches])
    cluster.wait(3)
    sent = wake_with_no_leader(cluster, nodes, sending_s=3)
    elect_and_check_accounts(cluster)
    assert all(packet.delivered for packet in sent)


def test_a_flip_that_moves_one_port_abandons_no_packet_that_waits_at_another():
    cluster, _ = cluster_with_silent_uplinks(1)
    assert cluster.submit("a", "zY", racks=(2, 1)) is None
    cluster.until(lambda: cluster.deployment("a").serving == cluster.deployment("a").target)
    waiting = cluster.leader.state.current("a").silent_waits
    entries = cluster.leader.state.current("a").routing.entries
    assert any(isinstance(entries[wait.node][wait.entry].action, Resume) for wait in waiting)


def test_packets_that_wait_for_silent_switches_hold_back_no_edit():
    cluster, _ = cluster_with_silent_uplinks(1)
    began_s = cluster.now_s
    edit(cluster, "zY")
    assert cluster.now_s < began_s + 10


def test_flows_return_with_their_rack_although_the_registers_last_owner_has_died_meanwhile():
    cluster = Scenario(small_clos(pods=3, spines=3))
    build, rack = cluster.build("a", "X", racks=(0, 0), copies=1), min(cluster.fabric.endpoints)
    leaves = cluster.fabric.endpoints[rack].switches
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(leaves)))
    cluster.settle()
    for name in leaves:
        cluster.wiring.processes[name].paused = True
    cluster.until(lambda: cluster.leader.state.current("a").silent_waits)
    cluster.wait(2)
    [[owner]] = cluster.leader.state.current("a").hosts
    cluster.wiring.kill(owner)
    cluster.wait(12)
    for name in leaves:
        cluster.wiring.processes[name].paused = False
    cluster.wait(5)
    assert not cluster.leader.state.current("a").routing.stranded


def test_no_more_come_out_than_have_entered_after_a_rack_dies_with_its_switches():
    cluster = Scenario(small_clos(pods=3, racks=3))
    cluster.deploy("a", "x", racks=(0, 1))
    cluster.send_packets = lambda: None
    cluster.wait(5)
    source, sink = cluster.promises.stored["a"][1].chain.service.ports[:2]
    cluster.out_of_reach.add(source.endpoint)  # So that it reports no more.
    for _ in range(100):
        datagram = cluster.promises.datagram("a", source, sink.port)
        cluster.wiring.processes[source.endpoint].datagrams.append(datagram)
    cluster.wait(3)
    for name in (source.endpoint, *cluster.fabric.endpoints[source.endpoint].switches):
        cluster.wiring.kill(name)
        cluster.wiring.start(name)
    cluster.out_of_reach.clear()
    cluster.settle()
    cluster.wait(10)
    counts = packet_counts(cluster.leader.state)["a"]
    assert len(cluster.promises.packets) >= counts["entered"] >= counts["delivered"]
