"""One failure stops no flow, even with no leader, while planned work has a switch out."""

from dataclasses import replace

import pytest

from tests.rollout.scenario import MODEL, Scenario, small_clos
from tests.rollout.test_dead_links import send_across
from tests.rollout.test_drains_end import kill_for_good
from tests.rollout.test_maintenance import drain
from tests.rollout.test_partitions import idle


def deployed() -> tuple[Scenario, tuple[str, ...]]:
    fabric = small_clos(pods=3, spines=3, model=replace(MODEL, reprogram_ms=2500))
    cluster = Scenario(fabric)
    build = cluster.build("a", "x")
    leaves = frozenset(switch for rack in fabric.endpoints.values() for switch in rack.switches)
    cluster.acknowledge("a", build, cluster.propose("a", build, leaves))
    cluster.settle()
    [hosts] = cluster.leader.state.current("a").hosts
    return cluster, hosts


def arrive_with_no_leader(cluster: Scenario, victim: str) -> bool:
    """Says whether packets arrive before the leader is back. They must arrive afterwards."""
    with cluster.stalled():
        kill_for_good(cluster, victim)
        idle(cluster, 2)
        sent = send_across(cluster, 10)
        idle(cluster, 10)
        have_arrived = all(packet.delivered for packet in sent)
    idle(cluster, 15)
    assert all(packet.delivered for packet in sent)
    return have_arrived


def test_packets_outlast_the_loss_of_a_host_with_no_leader_once_the_other_is_drained():
    cluster, (drained, other) = deployed()
    assert drain(cluster, [drained]).state == "ready"
    assert arrive_with_no_leader(cluster, other)


def test_the_loss_of_a_host_costs_only_time_although_an_edit_has_followed_the_others_drain():
    cluster, (drained, other) = deployed()
    assert drain(cluster, [drained]).state == "ready"
    assert cluster.submit("a", "z") is None
    kill_for_good(cluster, other)
    idle(cluster, 1.1)
    sent = send_across(cluster, 10)
    idle(cluster, 15)
    assert all(packet.delivered for packet in sent)


@pytest.mark.parametrize(
    "min_copies",
    [2, 1],
)
def test_backups_cover_the_loss_of_a_spine_with_no_leader_once_another_is_drained(min_copies):
    cluster = Scenario(small_clos(pods=3, spines=3))
    spines = frozenset(switch for switch in cluster.fabric.switches if "spine" in switch)
    build = cluster.build("a", "x", min_copies=min_copies)
    cluster.acknowledge("a", build, cluster.propose("a", build, spines))
    cluster.settle()

    def spine_in_use() -> str:
        return min(spines & cluster.leader.state.current("a").routing.carrying)

    assert drain(cluster, [spine_in_use()]).state == "ready"
    assert arrive_with_no_leader(cluster, spine_in_use())
