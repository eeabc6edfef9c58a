"""What becomes of the packets that await a standby's receipt when that standby fails."""

import pytest

from tests.rollout.test_custody import REGISTER, counting_cluster, holders
from tests.rollout.test_failures import fail, lost_since


@pytest.mark.xfail(
    reason="An owner empties its gate before a recovery takes its cells.", raises=AssertionError, strict=True
)
def test_an_owner_that_outlives_its_standby_and_arbiter_delivers_the_packets_whose_writes_it_keeps():
    cluster = counting_cluster()
    _, standby = holders(cluster)
    others = standby, cluster.leader.state.current("a").routing.arbiters[REGISTER]
    fail(cluster, others, "pause")
    cluster.wiring.long_silent.update(others)
    first = len(cluster.promises.packets)
    for _ in range(5):
        cluster.send_packets()
    cluster.wait(0.6)
    fail(cluster, others, "kill")
    assert not lost_since(cluster, first)
