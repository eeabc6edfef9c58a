"""What several failures cost while there is no leader."""

import pytest

from tasuki.rollout import packet_counts
from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import send_across
from tests.rollout.test_drains_end import kill_for_good
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import idle
from tests.rollout.test_tight_links import deploy_on

loses_the_buffer = pytest.mark.xfail(
    reason="Only a leader finds a third path. Until then one node has the only copy of each packet.",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("is_buffer_lost", [False, pytest.param(True, marks=loses_the_buffer)])
def test_packets_with_a_third_path_arrive_after_their_path_and_its_backup_have_failed(is_buffer_lost):
    cluster = Scenario(fabric("wp9 pe9 wq9 qe9 wr9 rs9 se9", "w", from_rack="w", to_rack="e"))
    deploy_on(cluster, "a", "w", blocks=9)
    delivered = packet_counts(cluster.leader.state)["a"]["delivered"]
    with cluster.stalled():
        for switch in "pq":
            kill_for_good(cluster, switch)
        idle(cluster, 2)
        send_across(cluster, 10)
        idle(cluster, 2)
        if is_buffer_lost:
            cluster.wiring.kill("from_rack")
            cluster.wiring.start("from_rack")
    idle(cluster, 8)
    assert packet_counts(cluster.leader.state)["a"]["delivered"] == delivered + 10
