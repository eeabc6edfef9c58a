"""An endpoint that was silent, and is back, loses as little as the leader can manage."""

import pytest

from tests.rollout.scenario import Scenario, small_clos

each_end = pytest.mark.parametrize("rack", [0, 1], ids=["sender", "receiver"])


def cluster_with_a_silent_endpoint(rack: int) -> tuple[Scenario, str]:
    cluster = Scenario(small_clos(pods=3, racks=3))
    cluster.deploy("a", "x", racks=(0, 1))
    endpoint = sorted(cluster.fabric.endpoints)[rack]
    cluster.wiring.processes[endpoint].paused = True
    return cluster, endpoint


def wake(cluster: Scenario, endpoint: str) -> None:
    cluster.wiring.processes[endpoint].paused = False
    cluster.until(lambda: cluster.situation.up(endpoint))


def is_stranded(cluster: Scenario) -> bool:
    return bool(cluster.leader.state.current("a").routing.stranded)


@each_end
def test_routes_that_leave_an_endpoint_out_are_not_committed_once_it_is_back(rack):
    cluster, endpoint = cluster_with_a_silent_endpoint(rack)
    with cluster.stalled():
        cluster.wait(3)
    cluster.leader.work()
    assert cluster.leader.state.pending("a").routing.stranded

    with cluster.stalled():
        wake(cluster, endpoint)
        first = len(cluster.promises.packets)
        cluster.wait(1)
    cluster.wait(3)
    sent = cluster.promises.packets[first:]
    cluster.wait(1)
    assert "stranded" not in {event.kind for event in cluster.leader.state.events.values()}
    assert sent
    assert all(packet.delivered for packet in sent)


@each_end
def test_no_switch_is_claimed_for_an_edit_until_a_returned_endpoint_has_its_routes(rack):
    cluster, endpoint = cluster_with_a_silent_endpoint(rack)
    cluster.until(lambda: is_stranded(cluster))
    cluster.wait(cluster.policy.right_of_way_s + 1)

    with cluster.stalled():
        wake(cluster, endpoint)
    assert cluster.submit("b", "x", racks=(-1, -2)) is None
    while is_stranded(cluster):
        assert not cluster.situation.reprogramming()
        cluster.tick(cluster.send_packets)
    cluster.until(lambda: cluster.deployment("b").live_version == 1)
