"""Where failures still cost something: see journal/bugs/buffering/failures-that-still-cost-packets.md."""

import pytest

from tasuki.forwarding import Phase
from tasuki.rollout import Situation, State, packet_counts
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import all_arrive, cut_links, send_across
from tests.rollout.test_domains import nodes_of
from tests.rollout.test_keepers import expect_counting_to_go_on, holders, losses
from tests.rollout.test_late_packets import await_the_commit, begin_a_move, last_owner, lost_after_s, send
from tests.rollout.test_order import on_spines
from tests.rollout.test_order import send as send_one_flow
from tests.rollout.test_partitions import RACKS, cut_off, first_switch, heal, idle, whole_rack
from tests.support.known_issues import expect_once_mended, known_issue


def sent_to_a_switch_with_no_way_on() -> tuple[Scenario, list]:
    cluster = Scenario()
    cluster.deploy("a", "x")
    leaf = first_switch(cluster.leader.state.current("a"), RACKS[0])
    cut_links(cluster, leaf, set(cluster.fabric.neighbours[leaf]) - {RACKS[0]})
    cluster.wiring.long_silent.update(cluster.fabric.switches)
    idle(cluster, 5)
    sent = send_across(cluster, 20)
    idle(cluster, 20)
    return cluster, sent


def half_processed_on_a_switch_that_misses_a_flip() -> tuple[Scenario, list]:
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
    return cluster, sent


def with_the_only_holder_cut_off_and_an_edit() -> Scenario:
    """The leader still reaches it."""
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "X", copies=1)
    [owner] = holders(cluster)
    cut_links(cluster, owner, cluster.fabric.neighbours[owner])
    cluster.wait(25)
    cluster.submit("a", "X", copies=1, entries="new")
    cluster.wait(15)
    return cluster


def test_the_first_packets_to_reach_a_switch_with_no_way_on_are_not_lost():
    _, sent = sent_to_a_switch_with_no_way_on()
    assert all(packet.delivered for packet in sent)


@pytest.mark.xfail(
    reason="Only the build that began a packet can finish it.", raises=AssertionError, strict=True
)
def test_half_processed_packets_outlast_a_flip_that_their_switch_has_missed():
    _, sent = half_processed_on_a_switch_that_misses_a_flip()
    assert all(packet.delivered for packet in sent)


@pytest.mark.parametrize(
    "case", [sent_to_a_switch_with_no_way_on, half_processed_on_a_switch_that_misses_a_flip]
)
def test_packets_that_are_lost_in_the_known_open_failures_are_counted(case):
    cluster, _ = case()
    counts = packet_counts(cluster.leader.state)["a"]
    lost = sum(not packet.delivered for packet in cluster.promises.packets)
    assert counts["no_path"] + counts["switch_failure"] >= lost


def last_loss_s_in_a_cut_between_two_machines(timing: int, *, after_the_flip_s: float) -> float:
    """One has a pod and the leader, and the other a plane of spines. Every flow keeps a path."""
    cluster = begin_a_move("xR")
    cluster.rng.seed(timing)
    await_the_commit(cluster)
    send(cluster, after_the_flip_s)
    failed_s = cluster.now_s
    plane = nodes_of(cluster, cluster.fabric.switches[last_owner(cluster)].domain)
    for spine in plane:
        cut_links(cluster, spine, nodes_of(cluster, "pod1"))
    cluster.out_of_reach |= plane
    send(cluster, 3)
    heal(cluster)
    return max(lost_after_s(cluster, failed_s), default=0)


def test_two_machines_that_are_cut_from_each_other_lose_at_most_a_second():
    for timing in range(12):
        assert last_loss_s_in_a_cut_between_two_machines(timing, after_the_flip_s=0) <= 1
    for timing in range(101, 112, 2):
        assert last_loss_s_in_a_cut_between_two_machines(timing, after_the_flip_s=1.5) <= 1


def test_a_rack_that_an_upgrade_restarts_gets_each_flow_in_order():
    def order_the_restart(given: Situation) -> State:
        situation = given.draft()
        situation.update_node(RACKS[1], ended_boot=situation.state.node(RACKS[1]).boot)
        return situation.state

    for timing in range(24):
        cluster = Scenario()
        cluster.deploy("a", "x", racks=(-1, 1))
        cluster.rng.seed(timing)
        cluster.change(order_the_restart)
        first = len(cluster.promises.packets)
        cluster.wiring.kill(RACKS[1])
        send_one_flow(cluster, 1)
        cluster.wiring.start(RACKS[1])
        send_one_flow(cluster, 2)
        cluster.settle()
        serials = [packet.serial for packet in cluster.promises.arrivals[first:]]
        assert len(serials) == 30
        assert serials == sorted(serials)


def test_an_edit_is_not_called_live_beside_a_rack_and_a_switch_that_may_only_be_cut_off():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    for node in (RACKS[4], cluster.fabric.neighbours[RACKS[4]][0]):
        cluster.wiring.processes[node].paused = True
    cluster.wait(10)
    cluster.send_version("a", cluster.build("a", "y", racks=(0, 2)))
    idle(cluster, 30)
    assert cluster.deployment("a").live_version == 1


def test_a_version_goes_live_although_a_registers_only_holder_is_cut_off_for_good():
    cluster = with_the_only_holder_cut_off_and_an_edit()
    assert cluster.deployment("a").live_version == 2


def with_a_dead_arbiter_and_the_standby_cut_off() -> Scenario:
    """The leader still reaches the standby."""
    cluster = Scenario(small_clos(pods=3, spines=4))
    on_spines(cluster, "X")
    cluster.settle()
    _, standby = holders(cluster)
    cluster.fail_node(cluster.leader.state.current("a").routing.arbiters["a:r0"], "kill", 1000)
    cut_links(cluster, standby, cluster.fabric.neighbours[standby])
    cluster.wait(25)
    return cluster


def test_flows_go_on_if_the_standby_is_cut_off_as_the_dead_arbiter_is_replaced():
    cluster = Scenario(small_clos(pods=3, spines=4))
    on_spines(cluster, "X")
    cluster.settle()
    (_, standby), first = holders(cluster), cluster.leader.state.current("a")
    cluster.fail_node(first.routing.arbiters["a:r0"], "kill", 1000)
    cluster.until(lambda: cluster.leader.state.pending("a"))
    cluster.until(lambda: cluster.situation.reached(standby, cluster.leader.state.newest("a"), Phase.READY))
    cut_links(cluster, standby, cluster.fabric.neighbours[standby])
    cluster.wait(6)
    assert all_arrive(cluster)
    assert not losses(cluster)


@known_issue("Packets wait at the owner, on routes that only their own version can finish.")
def test_a_version_goes_live_while_its_register_waits_for_a_standby_that_is_cut_off():
    cluster = with_a_dead_arbiter_and_the_standby_cut_off()
    assert cluster.submit("a", "X", entries="new") is None
    cluster.wait(15)
    was_in_time = cluster.deployment("a").live_version == 2
    cluster.wiring.cut.clear()
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    assert not losses(cluster)
    expect_once_mended(was_in_time)


@known_issue("Only the leader knows that the standby has not gone on, and it does not tell the owner.")
def test_flows_go_on_if_the_arbiter_is_dead_and_only_the_leader_reaches_the_standby():
    expect_once_mended(all_arrive(with_a_dead_arbiter_and_the_standby_cut_off()))


@known_issue("Only the leader reaches the second member that could conclude the old routes.")
def test_flows_go_on_if_only_the_leader_reaches_the_standby_and_the_owner_then_falls_silent():
    cluster = Scenario(small_clos(pods=3, spines=4))
    on_spines(cluster, "X")
    cluster.settle()
    owner, standby = holders(cluster)
    cut_links(cluster, standby, cluster.fabric.neighbours[standby])
    cluster.wait(0.5)
    cluster.fail_node(owner, "pause", 1000)
    cluster.wait(25)
    expect_once_mended(all_arrive(cluster))


def test_an_edit_that_waited_for_a_registers_only_holder_goes_live_with_every_write():
    cluster = with_the_only_holder_cut_off_and_an_edit()
    cluster.wiring.cut.clear()
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    expect_counting_to_go_on(cluster)
    assert not losses(cluster)
