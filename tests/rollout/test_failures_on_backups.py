"""What one failure costs a deployment that is on its backups."""

from dataclasses import replace

import pytest

from tasuki.rollout import AdminState
from tests.rollout.scenario import MODEL, Scenario, small_clos
from tests.rollout.test_dead_links import send_across
from tests.rollout.test_drains_end import kill_for_good
from tests.rollout.test_maintenance import drain
from tests.rollout.test_partitions import idle
from tests.support.known_issues import expect_once_mended, known_issue


def with_one_host_drained(min_copies: int = 1) -> tuple[Scenario, str]:
    cluster = Scenario(small_clos(pods=3, spines=3, model=replace(MODEL, reprogram_ms=2500)))
    build = cluster.build("a", "x", min_copies=min_copies)
    leaves = {switch for rack in cluster.fabric.endpoints.values() for switch in rack.switches}
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(leaves)))
    cluster.settle()
    [[drained, other]] = cluster.leader.state.current("a").hosts
    assert drain(cluster, [drained]).state == "ready"
    assert cluster.situation.admin_state(drained) is AdminState.DRAINED
    return cluster, other


@pytest.mark.parametrize(
    "min_copies",
    [2, pytest.param(1, marks=known_issue("A ride uses the backups up, and only a leader lays new ones."))],
)
def test_backups_cover_the_loss_of_a_host_with_no_leader_once_a_drain_is_ready(min_copies):
    cluster, other = with_one_host_drained(min_copies)
    with cluster.stalled():
        kill_for_good(cluster, other)
        idle(cluster, 2)
        sent = send_across(cluster, 10)
        idle(cluster, 10)
        have_arrived = all(packet.delivered for packet in sent)
    idle(cluster, 15)
    assert all(packet.delivered for packet in sent)
    expect_once_mended(have_arrived)


@known_issue("The edit takes the place of the move, so no copy of the version that serves is on its way.")
def test_the_loss_of_the_last_host_costs_only_time_although_an_edit_has_followed_the_drain():
    cluster, other = with_one_host_drained()
    assert cluster.submit("a", "z") is None
    kill_for_good(cluster, other)
    idle(cluster, 1.1)
    sent = send_across(cluster, 10)
    idle(cluster, 15)
    expect_once_mended(all(packet.delivered for packet in sent))
