"""A bypass stays in use after its link has returned, so the copy that it leads to must have a way on."""

import pytest

from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_full_links import fabric


@pytest.mark.parametrize("fault", ["pause", "isolate"])
def test_a_standby_reaches_the_rack_behind_its_owner_once_the_owner_is_back(fault):
    cluster = Scenario(fabric("ah99 hb99", "ab", left="a", right="b"))
    cluster.deploy("a", "X")
    owner, _ = cluster.leader.state.current("a").routing.holders["a:r0"]
    cluster.leader, cluster.has_election = None, False
    cluster.fail_node(owner, fault, 3)
    cluster.wait(4)
    assert all_arrive(cluster)
