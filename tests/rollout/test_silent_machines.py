"""A machine that falls silent holds back only its own ports, and nothing once the operator says it is off."""

import pytest

from tasuki.rollout import intent
from tests.rollout.scenario import Scenario
from tests.rollout.test_domains import machines, nodes_of
from tests.rollout.test_partitions import cut_off, heal, is_live

SWITCHES = ("z-spine", "z-leaf1", "z-leaf2")


def edited_beside_a_silent_machine() -> Scenario:
    cluster = Scenario(machines("wxyz"))
    cluster.deploy("a", "x", racks=(0, 1, 3))
    cut_off(cluster, nodes_of(cluster, "z"))
    cluster.wait(3)
    assert cluster.submit("a", "x", entries="new", racks=(0, 1, 3)) is None
    cluster.until(lambda: cluster.deployment("a").reachable_version == 2, within_s=5)
    return cluster


def say_that_it_is_off(cluster: Scenario) -> None:
    cluster.change(intent.request_maintenance, "m", SWITCHES, "operator", allow_drops=True)


def skip(cluster: Scenario, seconds: int) -> None:
    for _ in range(seconds):
        cluster.now_s += 1 - cluster.tick_s
        cluster.tick(lambda: None)


def test_an_edit_is_live_at_the_other_ports_and_then_at_all():
    cluster = edited_beside_a_silent_machine()
    assert (cluster.deployment("a").live_version, cluster.deployment("a").unreachable_ports) == (1, (3,))
    heal(cluster)
    cluster.until(lambda: is_live(cluster, "a"))
    assert cluster.deployment("a").unreachable_ports == ()


@pytest.mark.parametrize("leaders", [1, 2])
def test_the_operators_word_counts_after_a_minute_of_silence(leaders):
    cluster = edited_beside_a_silent_machine()
    say_that_it_is_off(cluster)
    skip(cluster, 30)
    if leaders > 1:
        cluster.leader = None
    skip(cluster, 22)
    assert not is_live(cluster, "a")
    skip(cluster, 10)
    assert is_live(cluster, "a")
    assert cluster.deployment("a").unreachable_ports == ()


def test_a_switch_that_falls_silent_after_the_request_is_not_given_up():
    cluster = Scenario(machines("wxyz"))
    say_that_it_is_off(cluster)
    cut_off(cluster, nodes_of(cluster, "z"))
    skip(cluster, 70)
    assert not cluster.leader.state.given_up()


def test_the_word_ends_when_a_switch_answers():
    cluster = edited_beside_a_silent_machine()
    say_that_it_is_off(cluster)
    heal(cluster)
    cluster.wait(2)
    cut_off(cluster, nodes_of(cluster, "z"))
    skip(cluster, 70)
    assert not cluster.leader.state.given_up()


def edited_on_a_silent_machine() -> Scenario:
    cluster = Scenario(machines("wxyz"))
    build = cluster.build("a", "x", racks=(3, 3), copies=1)
    cluster.promises.propose(build)
    elsewhere = frozenset(f"{domain}-spine" for domain in "wxy")
    cluster.acknowledge("a", build, cluster.propose("a", build, avoid=elsewhere))
    cluster.settle()
    cut_off(cluster, nodes_of(cluster, "z"))
    cluster.wait(10)
    assert cluster.submit("a", "y", racks=(3, 3), copies=1) is None
    cluster.until(lambda: cluster.deployment("a").reachable_version == 2, within_s=5)
    return cluster


def test_a_tenant_that_is_wholly_on_a_silent_machine_can_edit_and_loses_no_packet_there():
    cluster = edited_on_a_silent_machine()
    cluster.wait(1)
    assert cluster.deployment("a").unreachable_ports == (1, 2)
    assert all(packet.delivered for packet in cluster.promises.packets[:-5])


def test_a_first_version_serves_the_ports_in_reach():
    cluster = Scenario(machines("wxyz"))
    cut_off(cluster, nodes_of(cluster, "z"))
    cluster.wait(10)
    assert cluster.submit("a", "x", racks=(0, 1, 3)) is None
    cluster.until(lambda: cluster.deployment("a").reachable_version == 1, within_s=5)
    assert (cluster.deployment("a").live_version, cluster.deployment("a").unreachable_ports) == (None, (3,))
