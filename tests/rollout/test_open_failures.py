"""Known issues around failures. Each is in the README."""

import pytest

from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import cut_links
from tests.rollout.test_partitions import RACKS, idle


@pytest.mark.xfail(reason="A last segment that still reaches one port buffers the packets for the others.")
def test_no_packet_with_a_path_is_lost_on_a_last_segment_that_reaches_only_its_own_rack():
    cluster = Scenario()
    build, leaves = cluster.build("a", "x"), cluster.fabric.neighbours[RACKS[0]]
    cluster.acknowledge(
        "a", build, cluster.propose("a", build, frozenset(cluster.fabric.switches) - {*leaves})
    )
    cluster.settle()
    [route, *_] = [each for each in cluster.leader.state.current("a").routing.routes if each.share]
    cluster.leader, cluster.has_election = None, False
    cut_links(cluster, route.path[0], set(cluster.fabric.neighbours[route.path[0]]) - {RACKS[0]})
    cluster.wait(10)
    first = len(cluster.promises.packets)
    cluster.wait(5)
    cluster.has_election = True
    idle(cluster, 15)
    assert all(packet.delivered for packet in cluster.promises.packets[first:])
