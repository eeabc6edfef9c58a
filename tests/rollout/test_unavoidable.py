"""Where failures must cost something: see journal/bug-failures-that-still-cost-packets.md."""

from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import cut_links, is_all_counted, send_across
from tests.rollout.test_partitions import RACKS, cut_off, first_switch, heal, idle, whole_rack


def test_the_first_packets_to_reach_a_switch_with_no_way_on_are_counted():
    cluster = Scenario()
    cluster.deploy("a", "x")
    leaf = first_switch(cluster.leader.state.current("a"), RACKS[0])
    cut_links(cluster, leaf, set(cluster.fabric.neighbours[leaf]) - {RACKS[0]})
    cluster.wiring.long_silent.update(cluster.fabric.switches)
    idle(cluster, 5)
    send_across(cluster, 20)
    idle(cluster, 20)
    assert is_all_counted(cluster)


def test_half_processed_packets_are_counted_if_their_switch_has_missed_a_flip():
    cluster = Scenario(small_clos(pods=3))
    rack, build = whole_rack(cluster, RACKS[0]), cluster.build("a", "xy", copies=1, blocks=8)
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(cluster.fabric.switches) - rack))
    cluster.settle()
    assert cluster.leader.state.current("a").hosts[0][0] in rack
    cut_off(cluster, rack)
    cluster.wiring.long_silent.update(cluster.fabric.switches)
    send_across(cluster, 20)
    idle(cluster, 10)
    cluster.send_version("a", cluster.build("a", "zw", copies=1))
    idle(cluster, 10)
    heal(cluster)
    idle(cluster, 20)
    assert is_all_counted(cluster)


def test_an_edit_is_not_called_live_beside_a_rack_and_a_switch_that_may_only_be_cut_off():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    for node in (RACKS[4], cluster.fabric.neighbours[RACKS[4]][0]):
        cluster.wiring.processes[node].paused = True
    cluster.wait(10)
    cluster.send_version("a", cluster.build("a", "y", racks=(0, 2)))
    idle(cluster, 30)
    assert cluster.deployment("a").live_version == 1
