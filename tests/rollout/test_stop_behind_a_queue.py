"""A stop ends only once every queued or buffered packet is out, and saves registers only then."""

import pytest

from tasuki.rollout import packet_counts, reconciler
from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import send_across, take_a_lease
from tests.rollout.test_full_links import fabric
from tests.rollout.test_keepers import REGISTER, expect_counting_to_go_on, losses
from tests.rollout.test_partitions import idle
from tests.rollout.test_stops import restart_all
from tests.rollout.test_tight_links import slow_down

PACKETS = 15


def with_a_queue_before_the_owner() -> Scenario:
    cluster = Scenario(fabric("wh9 hm9 me9", "m", from_rack="w", to_rack="e"))
    cluster.deploy("a", "X", copies=1)
    slow_down(cluster, "h", "m")
    for _ in range(PACKETS):
        send_across(cluster, 1)
        idle(cluster, cluster.tick_s)
    return cluster


def ask_for_a_stop(cluster: Scenario) -> int:
    return cluster.leader.ask(reconciler.Stop("operator"))


def answer_to(cluster: Scenario, ticket: int) -> list[str]:
    """Returns what the stop has not saved."""
    deadline_s = cluster.now_s + 60
    while ticket not in cluster.leader.answers:
        assert cluster.now_s < deadline_s
        idle(cluster, cluster.tick_s)
    return cluster.leader.answers[ticket]


def stop(cluster: Scenario) -> list[str]:
    return answer_to(cluster, ask_for_a_stop(cluster))


def buffering_nodes(cluster: Scenario) -> set[str]:
    reports = cluster.situation.observed.reports.items()
    return {node for node, report in reports if any(each.buffered for each in report.generations.values())}


def expect_all_to_outlast_a_restart(cluster: Scenario) -> None:
    assert all(packet.delivered for packet in cluster.promises.packets[-PACKETS:])
    restart_all(cluster)
    expect_counting_to_go_on(cluster)
    assert not losses(cluster)


def test_a_stop_waits_for_as_long_as_a_queue_moves():
    cluster = with_a_queue_before_the_owner()
    assert not stop(cluster)
    expect_all_to_outlast_a_restart(cluster)


def test_a_stop_neither_gives_up_nor_saves_a_register_while_a_queue_stands_before_it():
    cluster = with_a_queue_before_the_owner()
    machine = cluster.wiring.processes["h"].machine
    take = machine.take
    machine.take = lambda to, credit_bytes: take(to, credit_bytes) if to != "m" else []
    ticket = ask_for_a_stop(cluster)
    idle(cluster, 120)
    assert ticket not in cluster.leader.answers
    assert REGISTER in cluster.leader.state.current("a").keepers
    del machine.take
    assert not answer_to(cluster, ticket)
    expect_all_to_outlast_a_restart(cluster)


def test_a_stop_waits_for_a_queue_whose_packets_are_dropped_once_they_have_run():
    cluster = with_a_queue_before_the_owner()
    port = cluster.build("a", "X").chain.service.ports[0]
    for _ in range(PACKETS):
        cluster.wiring.processes[port.endpoint].datagrams.append(cluster.promises.datagram("a", port, 9))
        idle(cluster, cluster.tick_s)
    assert not stop(cluster)


@pytest.mark.parametrize(
    ("fault", "seconds"), [("kill", 1000), ("pause", 1.5), ("pause", 8), ("pause", 1000)]
)
def test_a_stop_saves_the_last_write_of_a_queue_whose_rack_fails(fault, seconds):
    cluster = with_a_queue_before_the_owner()
    cluster.fail_node("to_rack", fault, seconds)
    is_still_silent = (fault, seconds) == ("pause", 1000)
    assert stop(cluster) == ["the latest counts on to_rack"] * is_still_silent
    assert len(cluster.promises.seen[REGISTER]) == len(cluster.promises.packets)
    assert not buffering_nodes(cluster) - {"to_rack"}
    cluster.wiring.start("to_rack") if fault == "kill" else None
    restart_all(cluster)
    cluster._later.clear()
    expect_counting_to_go_on(cluster)
    assert not losses(cluster)


def with_packets_buffered_for(node: str, *, paused_s: float) -> tuple[Scenario, list]:
    """The first packet goes into the paused node, and so shows its neighbour that the link is dead."""
    cluster = Scenario(fabric("wh9 hm9 me9", "m", from_rack="w", to_rack="e"))
    cluster.deploy("a", "X", copies=1)
    take_a_lease(cluster)
    cluster.fail_node(node, "pause", paused_s)
    send_across(cluster, 1)
    idle(cluster, 1.6)
    sent = send_across(cluster, 5)
    idle(cluster, 0.3)
    assert any(report.waiting for report in cluster.situation.observed.reports.values())
    return cluster, sent


@pytest.mark.parametrize("paused_s", [2.5, 4, 6])
@pytest.mark.parametrize("node", ["w", "h", "m", "e"])
def test_a_stop_that_begins_while_packets_are_buffered_for_a_paused_switch_lets_them_arrive(node, paused_s):
    cluster, sent = with_packets_buffered_for(node, paused_s=paused_s)
    assert not stop(cluster)
    assert all(packet.delivered for packet in sent)
    restart_all(cluster)
    expect_counting_to_go_on(cluster)


def test_the_routes_that_resume_buffered_packets_during_a_stop_let_no_new_packet_in():
    cluster, sent = with_packets_buffered_for("m", paused_s=4)
    ticket = ask_for_a_stop(cluster)
    idle(cluster, 0.5)
    late = []
    while ticket not in cluster.leader.answers:
        late += send_across(cluster, 1)
        idle(cluster, cluster.tick_s)
    assert all(packet.delivered for packet in sent)
    assert late
    assert not any(packet.trail for packet in late)


def test_packets_buffered_for_a_switch_that_stays_silent_are_dropped_and_counted_before_a_stop_ends():
    cluster, sent = with_packets_buffered_for("h", paused_s=1000)
    assert not stop(cluster)
    assert not buffering_nodes(cluster)
    assert packet_counts(cluster.leader.state)["a"]["no_path"] == len(sent)


def test_a_new_leader_carries_a_stop_on_with_no_request():
    cluster, sent = with_packets_buffered_for("m", paused_s=4)
    ask_for_a_stop(cluster)
    idle(cluster, 0.3)
    cluster.leader = cluster.leader_type(cluster)
    idle(cluster, 5)
    assert all(packet.delivered for packet in sent)


def test_a_stop_that_begins_before_packets_are_known_to_be_buffered_lets_them_arrive():
    cluster = Scenario(fabric("wh9 hm9 me9", "m", from_rack="w", to_rack="e"))
    cluster.deploy("a", "X", copies=1)
    idle(cluster, 1)
    cluster.fail_node("m", "pause", 4)
    idle(cluster, 1.2)
    cluster.wiring.long_silent.add("m")
    sent = send_across(cluster, 5)
    idle(cluster, 0.05)
    assert not stop(cluster)
    assert all(packet.delivered for packet in sent)
