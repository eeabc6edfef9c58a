"""Packets that are sent once a cut has healed have a path, whatever the leader and their rack have missed."""

from dataclasses import replace

import pytest

from tasuki.errors import UnavailableError
from tasuki.fabric import Port
from tasuki.rollout import Build
from tasuki.rollout.hardware import outages
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_domains import machines, nodes_of
from tests.rollout.test_partitions import cut_off, heal, idle, is_live
from tests.rollout.test_silent_machines import skip, with_a_machine_said_off
from tests.simulator.promises import Packet
from tests.support.known_issues import expect_once_mended, known_issue


def with_a_new_port_on_a_given_up_machine(*, had_another_user: bool) -> tuple[Scenario, Port]:
    """Deployment "b" serves, and its rack on the silent machine has never heard of it."""
    fabric = machines("vwxyz")
    cluster = Scenario(fabric.on_machines({node: node[0] for node in fabric.neighbours}))
    build = cluster.build("b", "x", racks=(4, 0))
    cluster.deploy("a", "x", racks=(4, 0))
    if had_another_user:
        build = with_the_ports_of_a(cluster, build)
        cluster.change(cluster.delete, cluster.leader, "a")
        cluster.settle()
    cut_off(cluster, nodes_of(cluster, "z"))
    cluster.wait(10)
    cluster.change(outages.say_off, "z", "operator")
    skip(cluster, 55)
    cluster.send_version("b", build)
    idle(cluster, 4)
    assert cluster.deployment("b").reachable_version == 1
    cluster.promises.live["b"] = 1  # Its packets are judged even at a port that is not live yet.
    return cluster, build.chain.service.ports[0]


def with_the_ports_of_a(cluster: Scenario, build: Build) -> Build:
    service = cluster.build("a", "x", racks=(4, 0)).chain.service
    return replace(build, chain=replace(build.chain, service=service))


def send_from(cluster: Scenario, port: Port) -> list[Packet]:
    for _ in range(5):
        cluster.wiring.processes[port.endpoint].datagrams.append(cluster.promises.datagram("b", port, 2))
    return cluster.promises.packets[-5:]


def send_busily(cluster: Scenario, seconds: float) -> list[Packet]:
    first = len(cluster.promises.packets)
    for _ in range(round(seconds / cluster.tick_s)):
        cluster.tick(lambda: [cluster.send_packets() for _ in range(40)])
    return cluster.promises.packets[first:]


@pytest.mark.parametrize("had_another_user", [False, True])
def test_a_rack_that_is_back_in_reach_keeps_a_new_ports_packets_until_it_has_routes(had_another_user):
    cluster, port = with_a_new_port_on_a_given_up_machine(had_another_user=had_another_user)
    cluster.wiring.cut.clear()
    cluster.out_of_reach.remove(port.endpoint)
    with cluster.stalled():
        idle(cluster, 0.2)
        sent = send_from(cluster, port)
        heal(cluster)
        idle(cluster, 3)
    idle(cluster, 4)
    assert all(packet.delivered for packet in sent)


@pytest.mark.parametrize(
    "had_another_user",
    [
        False,
        pytest.param(True, marks=known_issue("A given-up rack must hear of a transfer.")),
    ],
)
def test_a_new_port_on_a_given_up_machine_holds_no_version_back(had_another_user):
    cluster, _ = with_a_new_port_on_a_given_up_machine(had_another_user=had_another_user)
    expect_once_mended(is_live(cluster, "b") and not cluster.deployment("b").unreachable_ports)


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_a_vni_does_not_change_hands_at_a_rack_that_is_only_said_to_be_off(has_new_leader):
    cluster = with_a_machine_said_off(racks=(4, 0), no_hosts="z")
    build = with_the_ports_of_a(cluster, cluster.build("b", "x", racks=(4, 0)))
    cluster.change(cluster.delete, cluster.leader, "a")
    skip(cluster, 55)
    if has_new_leader:
        cluster.leader = None
    idle(cluster, 5)
    answer = cluster.answer(cluster.send_version("b", build))
    assert isinstance(answer, UnavailableError)
    assert "z-rack has not confirmed" in str(answer)
    heal(cluster)
    cluster.answer(cluster.send_version("b", build))
    cluster.until(lambda: is_live(cluster, "b"))
    sent = send_from(cluster, build.chain.service.ports[0])
    idle(cluster, 4)
    assert all(packet.delivered for packet in sent)


def test_a_vni_that_a_silent_rack_has_not_released_is_free_at_other_racks():
    cluster = with_a_machine_said_off(racks=(4, 0), no_hosts="z")
    build = with_the_ports_of_a(cluster, cluster.build("b", "x", racks=(4, 0)))
    cluster.change(cluster.delete, cluster.leader, "a")
    skip(cluster, 55)
    moved, stays = (service := build.chain.service).ports
    service = replace(service, ports=(replace(moved, endpoint="w-rack"), stays))
    cluster.answer(cluster.send_version("b", replace(build, chain=replace(build.chain, service=service))))
    cluster.until(lambda: is_live(cluster, "b"))


def with_a_host_given_up() -> Scenario:
    cluster = with_a_machine_said_off(racks=(4, 0), no_hosts="wxy")
    skip(cluster, 55)
    cluster.wait(4)
    return cluster


def with_a_host_that_has_missed_an_edit() -> Scenario:
    cluster = Scenario(small_clos(pods=3, racks=1))
    cluster.deploy("a", "x", racks=(0, 2))
    cut_off(cluster, {node for node in cluster.fabric.neighbours if node.startswith("pod0")})
    cluster.send_version("a", cluster.build("a", "x", racks=(0, 2), entries="new"))
    send_busily(cluster, 3)
    return cluster


is_fenced = pytest.mark.xfail(
    reason="A given-up switch runs packets until it hears that its routes are gone.",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize(
    "with_a_host_cut_off",
    [pytest.param(with_a_host_given_up, marks=is_fenced), with_a_host_that_has_missed_an_edit],
)
def test_a_host_that_was_cut_off_with_its_rack_loses_no_packet_sent_after_the_healing(with_a_host_cut_off):
    cluster = with_a_host_cut_off()
    cluster.wiring.cut.clear()
    sent = send_busily(cluster, 0.5)
    heal(cluster)
    idle(cluster, 5)
    assert all(packet.delivered for packet in sent)
