"""What a rack has reported before its crash is counted, though no step of the planner saw that report."""

import pytest

from tasuki.forwarding import NOT_DROPS
from tasuki.rollout import RouteBatch, packet_counts
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import RACKS, cut_links, send_across
from tests.rollout.test_partitions import idle
from tests.rollout.test_slow_workers import SlowJobs
from tests.simulator.control import Leader


@pytest.mark.parametrize("does_the_leader_die", [False, True])
def test_packets_that_a_rack_reported_during_a_slow_step_are_counted_after_its_crash(does_the_leader_die):
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x")
    cluster.nodes_failed = True
    slow = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch))
    cut_links(cluster, RACKS[0], cluster.fabric.neighbours[RACKS[0]])
    cluster.until(lambda: slow.held)
    idle(cluster, 2)
    sent = send_across(cluster, 200)
    idle(cluster, 3)
    cluster.fail_node(RACKS[0], "kill", 0.5)
    cluster.wiring.cut.clear()
    idle(cluster, 2)
    if does_the_leader_die:
        cluster.leader = Leader(cluster)
    else:
        slow.finish()
    cluster.settle()

    assert not any(packet.delivered for packet in sent)
    counts = packet_counts(cluster.leader.state)["a"]
    counted = sum(packets for reason, packets in counts.items() if reason not in NOT_DROPS)
    assert counted >= sum(not packet.delivered for packet in cluster.promises.packets)
