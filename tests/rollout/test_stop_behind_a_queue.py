"""A stop saves a register only once the last packet has run on it, however deep a queue that waits in."""

import pytest

from tasuki.rollout import reconciler
from tests.rollout.scenario import Scenario
from tests.rollout.test_custody import REGISTER, expect_counting_to_go_on, losses
from tests.rollout.test_dead_links import send_across
from tests.rollout.test_full_links import fabric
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


def stop(cluster: Scenario) -> list[str]:
    """Returns what it has not saved."""
    ticket = cluster.leader.ask(reconciler.Stop("operator"))
    while ticket not in cluster.leader.answers:
        idle(cluster, cluster.tick_s)
    return cluster.leader.answers[ticket]


def expect_all_to_outlast_a_restart(cluster: Scenario) -> None:
    assert all(packet.delivered for packet in cluster.promises.packets[-PACKETS:])
    restart_all(cluster)
    expect_counting_to_go_on(cluster)
    assert not losses(cluster)


def test_a_stop_waits_for_as_long_as_a_queue_moves():
    cluster = with_a_queue_before_the_owner()
    assert not stop(cluster)
    expect_all_to_outlast_a_restart(cluster)


def test_a_register_is_not_called_saved_while_a_queue_stands_before_it():
    cluster = with_a_queue_before_the_owner()
    machine = cluster.wiring.processes["h"].machine
    take = machine.take
    machine.take = lambda to, credit_bytes: take(to, credit_bytes) if to != "m" else []
    assert stop(cluster) == [f"the register {REGISTER} on m"]
    del machine.take
    assert not stop(cluster)
    expect_all_to_outlast_a_restart(cluster)


def test_it_waits_too_if_the_packets_are_dropped_once_they_have_run():
    cluster = with_a_queue_before_the_owner()
    port = cluster.build("a", "X").chain.service.ports[0]
    for _ in range(PACKETS):
        cluster.wiring.processes[port.endpoint].datagrams.append(cluster.promises.datagram("a", port, 9))
        idle(cluster, cluster.tick_s)
    assert not stop(cluster)


@pytest.mark.xfail(reason="No count shows that they move.", raises=AssertionError, strict=True)
def test_and_if_they_are_buffered_for_a_rack_that_has_failed():
    cluster = with_a_queue_before_the_owner()
    cluster.fail_node(cluster.build("a", "X").chain.service.ports[1].endpoint, "kill", 1000)
    assert f"the register {REGISTER} on m" not in stop(cluster)


@pytest.mark.xfail(reason="A stop's routes resume no packets.", raises=AssertionError, strict=True)
def test_a_stop_that_begins_in_an_owners_pause_lets_the_buffered_packets_arrive():
    cluster = Scenario(fabric("wh9 hm9 me9", "m", from_rack="w", to_rack="e"))
    cluster.deploy("a", "X", copies=1)
    idle(cluster, 1)
    cluster.fail_node("m", "pause", 4)
    idle(cluster, 1.2)
    sent = send_across(cluster, 5)
    idle(cluster, 0.05)
    unsaved = stop(cluster)
    idle(cluster, 2)
    assert unsaved or all(packet.delivered for packet in sent)
