"""A deployment gets no datagram that came while its VNI was another's, whatever the rack has missed."""

from dataclasses import replace

import pytest

from tasuki.forwarding import NO_DEPLOYMENT
from tasuki.rollout import packet_counts
from tests.rollout.scenario import Scenario
from tests.rollout.test_late_ports import counts_of_b_on_waking, move_b_to, send_unchecked, two_deployments
from tests.rollout.test_partitions import RACKS, idle, is_live

RACK = RACKS[2]


def pause(cluster: Scenario) -> None:
    cluster.wiring.processes[RACK].paused = True
    idle(cluster, 3)


def restart_unheard(cluster: Scenario) -> None:
    cluster.wiring.kill(RACK)
    cluster.wiring.start(RACK)
    pause(cluster)


def delete(cluster: Scenario, name: str) -> None:
    cluster.change(cluster.delete, cluster.leader, name)
    idle(cluster, 6)


def check_that_b_gets_only_its_own(cluster: Scenario, ports: tuple) -> None:
    """The rack is silent. Five datagrams come before "b" has the VNI, and five once it is live."""
    send_unchecked(cluster, ports[1], 5)
    move_b_to(cluster, ports)
    before = packet_counts(cluster.leader.state)
    cluster.wiring.processes[RACK].paused = False
    idle(cluster, 6)
    after = packet_counts(cluster.leader.state)
    assert after["b"] == before["b"]
    assert after[NO_DEPLOYMENT]["unknown_vni"] - before.get(NO_DEPLOYMENT, {}).get("unknown_vni", 0) == 5
    assert is_live(cluster, "b")
    assert counts_of_b_on_waking(cluster, ports[1]) == {"entered": 5, "delivered": 5}


@pytest.mark.parametrize("silence", [pause, restart_unheard])
def test_a_former_owners_hosts_that_had_been_quiet_do_not_reach_the_next_owner(silence):
    cluster, ports = two_deployments()
    delete(cluster, "a")
    silence(cluster)
    check_that_b_gets_only_its_own(cluster, ports)


def test_a_rack_that_restarted_under_the_former_owner_gives_the_next_one_nothing():
    cluster, ports = two_deployments()
    restart_unheard(cluster)
    delete(cluster, "a")
    check_that_b_gets_only_its_own(cluster, ports)


def test_the_datagrams_of_an_owner_that_the_rack_never_heard_of_reach_nobody():
    cluster, ports = two_deployments()
    ports = tuple(replace(port, vni=port.vni + 7000) for port in ports)
    pause(cluster)
    build = cluster.build("a", "x", racks=(0, 2))
    service = replace(build.chain.service, ports=ports)
    cluster.send_version("a", replace(build, chain=replace(build.chain, service=service)))
    idle(cluster, 5)
    delete(cluster, "a")
    check_that_b_gets_only_its_own(cluster, ports)


def test_a_vni_whose_owner_the_leader_has_forgotten_counts_as_transferred(monkeypatch):
    monkeypatch.setattr("tasuki.rollout.model.vni_transfers.MOST_UNUSED_VNIS", 0)
    cluster, ports = two_deployments()
    delete(cluster, "a")
    move_b_to(cluster, tuple(replace(port, vni=port.vni + 7000) for port in ports))
    assert ports[1].vni not in cluster.leader.state.vni_owners[RACK].by_vni
    pause(cluster)
    check_that_b_gets_only_its_own(cluster, ports)


def test_a_rack_that_restarts_after_it_has_heard_of_a_transfer_loses_nothing():
    cluster, ports = two_deployments()
    delete(cluster, "a")
    move_b_to(cluster, ports)
    restart_unheard(cluster)
    assert counts_of_b_on_waking(cluster, ports[1]) == {"entered": 5, "delivered": 5}
