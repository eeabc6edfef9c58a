"""What becomes of the packets that await a standby's receipt when that standby fails."""

from dataclasses import replace

from tasuki.rollout import intent, packet_counts
from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_failures import fail, lost_since
from tests.rollout.test_keepers import REGISTER, counting_cluster, holders, pause, wake
from tests.rollout.test_lone_holders import counting_on, three_hosts, two_hosts
from tests.rollout.test_partitions import idle
from tests.rollout.test_silent_machines import skip
from tests.rollout.test_stops import restore
from tests.support.known_issues import expect_once_mended, known_issue


def test_an_owner_that_outlives_its_standby_and_arbiter_delivers_the_packets_whose_writes_it_keeps():
    cluster = counting_cluster()
    _, standby = holders(cluster)
    others = standby, cluster.leader.state.current("a").routing.arbiters[REGISTER]
    fail(cluster, others, "pause")
    cluster.wiring.long_silent.update(others)
    first = len(cluster.promises.packets)
    for _ in range(5):
        cluster.send_packets()
    cluster.wait(0.6)
    fail(cluster, others, "kill")
    assert not lost_since(cluster, first)


def test_an_owner_with_no_arbiter_delivers_the_packets_that_awaited_a_silent_standby():
    cluster = counting_on(two_hosts())
    cluster.fail_node(holders(cluster)[1], "pause", 10)
    cluster.wait(5)
    assert not lost_since(cluster, 0)


def test_the_packets_at_the_gate_of_an_owner_that_was_given_up_and_returns_are_counted_once():
    cluster = counting_on(three_hosts())
    cluster.wait(1)
    owner, *others = members = (*holders(cluster), cluster.stored.current("a").routing.arbiters[REGISTER])
    pause(cluster, others)
    cluster.wait(0.3)
    pause(cluster, [owner])
    with cluster.stalled():
        idle(cluster, 3)
        skip(cluster, 65)
    cluster.change(intent.request_maintenance, "m", members, "operator", allow_drops=True)
    while not any(each.fenced for each in cluster.stored.generations.values()):
        idle(cluster, 0.1)
    with cluster.stalled():
        wake(cluster, *members)
        idle(cluster, 3)
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.settle()
    lost = sum(not packet.delivered for packet in cluster.promises.packets)
    assert packet_counts(cluster.stored)["a"]["switch_failure"] == lost > 0


def with_two_passes_and_a_silent_standby() -> Scenario:
    cluster = Scenario(two_hosts())
    build = cluster.build("a", "X", blocks=1, pps=1)
    cluster.answer(cluster.send_version("a", replace(build, chain=replace(build.chain, passes=2))))
    cluster.settle()
    cluster.fail_node(holders(cluster)[1], "pause", 100)
    cluster.wait(6)
    return cluster


def test_flows_go_on_although_a_further_pass_lies_behind_a_gate_that_gets_no_receipt():
    assert all_arrive(with_two_passes_and_a_silent_standby())


@known_issue("The holder cannot end before its second pass has closed, and that awaits its gate.")
def test_a_program_with_two_passes_loses_no_packet_that_awaited_a_silent_standby():
    expect_once_mended(not lost_since(with_two_passes_and_a_silent_standby(), 0))


def test_the_packets_at_the_gate_of_an_owner_that_hears_late_of_a_restore_are_counted_once():
    cluster = counting_on(three_hosts())
    cluster.wait(1)
    owner, *others = members = (*holders(cluster), cluster.stored.current("a").routing.arbiters[REGISTER])
    pause(cluster, others)
    cluster.wait(0.3)
    pause(cluster, [owner])
    restore(cluster)
    idle(cluster, 8)
    wake(cluster, *members)
    idle(cluster, 8)
    counts = packet_counts(cluster.leader.state)["a"]
    lost = sum(not packet.delivered for packet in cluster.promises.packets)
    assert counts["switch_failure"] + counts["no_path"] == lost > 0
