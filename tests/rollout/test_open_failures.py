"""Known issues around failures. Each is in the README."""

import pytest

from tasuki.forwarding.machine.strays import MOST_STRAY_BYTES
from tasuki.forwarding.packets import record
from tasuki.rollout import packet_counts
from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import cut_links
from tests.rollout.test_freshness import settled
from tests.rollout.test_partitions import RACKS, idle
from tests.support.network import datagram


@pytest.mark.xfail(reason="A last segment that still reaches one port buffers the packets for the others.")
def test_no_packet_with_a_path_is_lost_on_a_last_segment_that_reaches_only_its_own_rack():
    cluster = Scenario()
    build, leaves = cluster.build("a", "x"), cluster.fabric.neighbours[RACKS[0]]
    cluster.acknowledge(
        "a", build, cluster.propose("a", build, frozenset(cluster.fabric.switches) - {*leaves})
    )
    cluster.settle()
    [route, *_] = [each for each in cluster.leader.state.current("a").routing.routes if each.share]
    cluster.leader, cluster.has_election = None, False
    cut_links(cluster, route.path[0], set(cluster.fabric.neighbours[route.path[0]]) - {RACKS[0]})
    cluster.wait(10)
    first = len(cluster.promises.packets)
    cluster.wait(5)
    cluster.has_election = True
    idle(cluster, 15)
    assert all(packet.delivered for packet in cluster.promises.packets[first:])


@pytest.mark.xfail(reason="Strays that find no room are not counted by VNI.", strict=True)
def test_all_that_a_restarted_rack_has_no_room_for_is_counted_for_its_tenant():
    cluster = Scenario()
    cluster.deploy("a", "x")
    port = cluster.build("a", "x").chain.service.ports[0]
    before = packet_counts(cluster.leader.state)["a"]["no_path"]
    cluster.wiring.kill(port.endpoint)
    cluster.wiring.start(port.endpoint)
    machine, packets = cluster.wiring.processes[port.endpoint].machine, MOST_STRAY_BYTES // 1000
    machine.enter(record(0, datagram(port.vni, bytes(1400))) * packets)
    machine.bar_strays(lambda vni: True)
    idle(cluster, 5)
    assert packet_counts(cluster.leader.state)["a"]["no_path"] - before == packets


@pytest.mark.xfail(reason="Old counts are better than no status, and the answer has no age.", strict=True)
def test_counts_are_not_shown_as_fresh_after_a_long_time_with_no_controller():
    term = settled()
    term.silent_since_s = term.now_s
    assert [term.step() for _ in range(30)][-1] == [True]
