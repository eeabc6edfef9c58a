"""What hosts send to a rack that has yet to hear of their port, or of a flip, is delivered or counted."""

from dataclasses import replace

import pytest

from tasuki.forwarding import NO_DEPLOYMENT
from tasuki.forwarding.machine.outbox import PacketBatch
from tasuki.forwarding.machine.traffic.buffering import MOST_BUFFERED_BYTES
from tasuki.forwarding.packets import EXCESS, MARKER, record, split_records
from tasuki.rollout import packet_counts
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_partitions import RACKS, cut_off, heal, idle, is_live, whole_rack
from tests.rollout.test_returning import elect_and_check_accounts, wake_with_no_leader
from tests.support.network import datagram


def cluster_with_a_new_vni_at_a_silent_rack(silence) -> tuple[Scenario, list]:
    """Returns it with the packets that were sent on that VNI once its version was live."""
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2))
    silence(cluster)
    cluster.until(lambda: cluster.leader.state.current("a").invited)
    build = cluster.build("a", "x", racks=(0, 2))
    first, second = build.chain.service.ports
    service = replace(build.chain.service, ports=(first, port := replace(second, vni=77)))
    cluster.answer(cluster.send_version("a", replace(build, chain=replace(build.chain, service=service))))
    cluster.until(lambda: is_live(cluster, "a"))
    idle(cluster, 3)
    for _ in range(20):
        cluster.wiring.processes[RACKS[2]].datagrams.append(cluster.promises.datagram("a", port, 1))
    return cluster, cluster.promises.packets[-20:]


def test_a_rack_that_wakes_delivers_what_was_sent_on_its_new_vni():
    def pause(cluster: Scenario) -> None:
        cluster.wiring.processes[RACKS[2]].paused = True

    cluster, sent = cluster_with_a_new_vni_at_a_silent_rack(pause)
    cluster.wiring.processes[RACKS[2]].paused = False
    idle(cluster, 3)
    assert all(packet.delivered for packet in sent)


def test_a_rack_that_was_cut_off_counts_what_was_sent_on_its_new_vni_for_the_tenant():
    cluster, sent = cluster_with_a_new_vni_at_a_silent_rack(lambda cluster: cut_off(cluster, {RACKS[2]}))
    idle(cluster, 5)
    cluster.leader, cluster.has_election = None, False
    before = cluster.wiring.processes[RACKS[2]].machine.counts()["a"].get("no_path", 0)
    heal(cluster)
    idle(cluster, 1)
    assert cluster.wiring.processes[RACKS[2]].machine.counts()["a"]["no_path"] == before + len(sent)


def test_what_a_restarted_rack_has_kept_is_excess_only_beyond_its_ports_demand():
    """With no port there is no policer, so all of it comes marked. A busy link would drop it."""
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2), pps=10)
    port, marks = cluster.build("a", "x", racks=(0, 2)).chain.service.ports[0], []
    cluster.fail_node(RACKS[0], "kill", 100)
    cluster.wiring.start(RACKS[0])
    rack = cluster.wiring.processes[RACKS[0]]
    for _ in range(50):
        [(_, unmarked)] = split_records(cluster.promises.datagram("a", port, 2))
        rack.datagrams.append(record(EXCESS, unmarked))
    take = rack.machine.take

    def take_and_note(*arguments):
        taken = take(*arguments)
        for batch in (each for each in taken if isinstance(each, PacketBatch)):
            marks.extend(bool(tag & EXCESS) for tag, _ in split_records(batch.records) if tag != MARKER)
        return taken

    rack.machine.take = take_and_note
    idle(cluster, 5)
    assert (marks.count(False), marks.count(True)) == (30, 20)


def restarted_with_no_leader() -> tuple[Scenario, list]:
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2))
    cluster.leader, cluster.has_election = None, False
    cluster.wiring.kill(RACKS[0])
    cluster.wiring.start(RACKS[0])
    return cluster, wake_with_no_leader(cluster, [], sending_s=30)


def test_a_rack_that_restarts_keeps_its_hosts_packets_until_a_leader_comes():
    cluster, sent = restarted_with_no_leader()
    cluster.has_election = True
    cluster.settle()
    assert all(packet.delivered for packet in sent)


def test_packets_whose_senders_went_unchecked_are_counted_and_never_enter():
    cluster, sent = restarted_with_no_leader()
    cluster.wiring.processes[RACKS[0]].machine.bar_strays(lambda vni: True)
    cluster.has_election = True
    cluster.settle()
    idle(cluster, 2)
    unchecked = [packet for packet in sent if packet.endpoint == RACKS[0]]
    assert not any(packet.delivered for packet in unchecked)
    assert packet_counts(cluster.leader.state)["a"]["no_path"] >= len(unchecked) > 0


def test_a_vni_that_nobody_has_is_counted_for_the_operator_in_time():
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.wiring.processes[RACKS[0]].machine.enter(record(0, datagram(77, bytes(20))))
    cluster.wait(4)
    assert packet_counts(cluster.leader.state)[NO_DEPLOYMENT] == {"unknown_vni": 1}


def test_a_rack_whose_switches_wake_after_a_flip_keeps_its_packets_untouched():
    cluster = Scenario(small_clos(pods=3))
    cluster.settle()
    rack, build = whole_rack(cluster, RACKS[0]), cluster.build("a", "xy", racks=(0, 2), copies=1)
    leaves = sorted(rack - {RACKS[0]})
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(cluster.fabric.switches) - rack))
    cluster.until(lambda: is_live(cluster, "a"))
    assert cluster.leader.state.current("a").hosts[0][0] in leaves
    for name in rack:
        cluster.wiring.processes[name].paused = True
    cluster.wait(10)
    assert cluster.submit("a", "zw", racks=(0, 2)) is None
    cluster.until(lambda: cluster.deployment("a").serving == cluster.deployment("a").target)
    cluster.wait(1)
    sent = wake_with_no_leader(cluster, list(rack), sending_s=3)
    elect_and_check_accounts(cluster)
    assert all(packet.delivered for packet in sent)


def test_all_that_a_restarted_rack_has_no_room_for_is_counted_for_its_tenant():
    cluster = Scenario()
    cluster.deploy("a", "x")
    port = cluster.build("a", "x").chain.service.ports[0]
    before = packet_counts(cluster.leader.state)["a"]["no_path"]
    assert MOST_BUFFERED_BYTES < 100_000 * 1400
    cluster.wiring.kill(port.endpoint)
    cluster.wiring.start(port.endpoint)
    machine, packets = cluster.wiring.processes[port.endpoint].machine, 100_000
    for _ in range(packets // 100):
        machine.enter(record(0, datagram(port.vni, bytes(1400))) * 100)
        machine.advance()
    machine.bar_strays(lambda vni: True)
    idle(cluster, 5)
    assert packet_counts(cluster.leader.state)["a"]["no_path"] - before == packets


def test_a_restarted_rack_keeps_as_much_as_any_node_buffers():
    cluster = Scenario()
    cluster.deploy("a", "x")
    port = cluster.build("a", "x").chain.service.ports[0]
    cluster.wiring.kill(port.endpoint)
    cluster.wiring.start(port.endpoint)
    machine, packets = cluster.wiring.processes[port.endpoint].machine, 20_000
    for _ in range(packets // 100):
        machine.enter(record(0, datagram(port.vni, bytes(1400))) * 100)
        machine.advance()
    machine.await_ports({port.vni: "a"})
    machine.retry()
    assert machine.strays() == {port.vni: packets}


def test_what_a_restarted_rack_has_reported_keeping_is_counted_if_it_crashes_again():
    cluster = Scenario()
    cluster.deploy("a", "x")
    port = cluster.build("a", "x").chain.service.ports[0]
    for switch in cluster.fabric.endpoints[port.endpoint].switches:
        cluster.wiring.kill(switch)
    cluster.wiring.kill(port.endpoint)
    idle(cluster, 3)
    cluster.wiring.start(port.endpoint)
    process = cluster.wiring.processes[port.endpoint]
    send_unchecked(cluster, port, 1000)
    cluster.until(lambda: cluster.leader.state.tallies[port.endpoint].boot == process.boot)
    assert process.machine.strays()[port.vni] >= 1000
    cluster.wiring.kill(port.endpoint)
    cluster.wiring.start(port.endpoint)
    idle(cluster, 5)
    assert 1000 <= packet_counts(cluster.leader.state)["a"]["no_path"] < 1100


def send_unchecked(cluster: Scenario, port, packets: int) -> None:
    cluster.wiring.processes[port.endpoint].machine.enter(record(0, datagram(port.vni, bytes(20))) * packets)


def test_a_new_deployment_gets_nothing_that_was_sent_before_it_existed():
    cluster = Scenario()
    build = cluster.build("a", "x")
    send_unchecked(cluster, build.chain.service.ports[0], 5)
    cluster.answer(cluster.send_version("a", build))
    cluster.settle()
    idle(cluster, 3)
    counts = packet_counts(cluster.leader.state)
    assert counts[NO_DEPLOYMENT] == {"unknown_vni": 5}
    assert counts["a"]["entered"] == sum(packet.deployment == "a" for packet in cluster.promises.packets)


def test_a_rack_that_wakes_gives_a_vnis_new_user_nothing_that_may_be_the_last_ones():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2))
    cluster.deploy("b", "x", racks=(0, 2))
    ports = cluster.build("a", "x", racks=(0, 2)).chain.service.ports
    cluster.change(cluster.delete, cluster.leader, "a")
    cluster.settle()
    rack = cluster.wiring.processes[RACKS[2]]
    rack.paused = True
    idle(cluster, 3)
    build = cluster.build("b", "x", racks=(0, 2))
    service = replace(build.chain.service, ports=ports)
    cluster.send_version("b", replace(build, chain=replace(build.chain, service=service)))
    idle(cluster, 5)
    assert cluster.deployment("b").serving == cluster.deployment("b").target
    before = packet_counts(cluster.leader.state)["b"]
    send_unchecked(cluster, ports[1], 5)
    rack.paused = False
    idle(cluster, 5)
    assert packet_counts(cluster.leader.state)["b"] == before
    assert packet_counts(cluster.leader.state)[NO_DEPLOYMENT]["unknown_vni"] == 5


def two_deployments() -> tuple[Scenario, tuple]:
    """Returns the cluster, and the ports of "a"."""
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2))
    cluster.deploy("b", "x", racks=(0, 2))
    return cluster, cluster.build("a", "x", racks=(0, 2)).chain.service.ports


def move_b_to(cluster: Scenario, ports: tuple) -> None:
    build = cluster.build("b", "x", racks=(0, 2))
    service = replace(build.chain.service, ports=ports)
    cluster.send_version("b", replace(build, chain=replace(build.chain, service=service)))
    idle(cluster, 5)


def counts_of_b_on_waking(cluster: Scenario, port):
    """Sends it five packets first."""
    before = packet_counts(cluster.leader.state)["b"]
    for _ in range(5):
        cluster.wiring.processes[port.endpoint].datagrams.append(cluster.promises.datagram("b", port, 1))
    cluster.wiring.processes[port.endpoint].paused = False
    idle(cluster, 5)
    return packet_counts(cluster.leader.state)["b"] - before


def test_a_rack_remembers_a_vnis_last_user_for_as_long_as_packets_come_on_it():
    cluster, ports = two_deployments()
    cluster.change(cluster.delete, cluster.leader, "a")
    for _ in range(6):
        idle(cluster, 1)
        send_unchecked(cluster, ports[1], 1)
    cluster.wiring.processes[RACKS[2]].paused = True
    idle(cluster, 3)
    move_b_to(cluster, ports)
    assert not counts_of_b_on_waking(cluster, ports[1])["delivered"]


def test_no_edit_takes_a_vni_that_a_paused_rack_still_has_open_for_another():
    cluster, ports = two_deployments()
    cluster.wiring.processes[RACKS[2]].paused = True
    idle(cluster, 3)
    cluster.change(cluster.delete, cluster.leader, "a")
    idle(cluster, 3)
    move_b_to(cluster, ports)
    assert cluster.deployment("b").version == 1
    cluster.wiring.processes[RACKS[2]].paused = False
    idle(cluster, 5)
    assert (is_live(cluster, "b"), cluster.deployment("b").version) == (True, 2)
    assert counts_of_b_on_waking(cluster, ports[1]) == {"entered": 5, "delivered": 5}


@pytest.mark.parametrize("has_new_leader", [False, True])
@pytest.mark.parametrize("quiet_s", [0, 6])
def test_a_port_is_not_live_until_its_rack_has_heard_that_its_vni_changed_hands(has_new_leader, quiet_s):
    cluster, ports = two_deployments()
    cluster.change(cluster.delete, cluster.leader, "a")
    cluster.settle()
    idle(cluster, quiet_s)
    cluster.wiring.processes[RACKS[2]].paused = True
    idle(cluster, 3)
    if has_new_leader:
        cluster.leader = None
        idle(cluster, 5)
    move_b_to(cluster, ports)
    assert not is_live(cluster, "b")
    cluster.wiring.processes[RACKS[2]].paused = False
    idle(cluster, 5)
    assert is_live(cluster, "b")
    assert counts_of_b_on_waking(cluster, ports[1]) == {"entered": 5, "delivered": 5}
