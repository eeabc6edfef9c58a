"""A draining switch stays in service if a failure has made it the last way, even one that no leader saw."""

import pytest

from tasuki.rollout import AdminState, intent
from tests.rollout.scenario import Scenario
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import idle


@pytest.mark.parametrize("why", ["maintenance", "edit"])
def test_a_new_leader_does_not_take_an_empty_switch_whose_twin_has_died_meanwhile(why):
    cluster = Scenario(fabric("wp9 pe9 wq9 qe9", "pq", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", blocks=9)
    before = cluster.leader.state.current("a").number
    if why == "edit":
        assert cluster.submit("a", "y", blocks=9) is None
    else:
        cluster.change(intent.request_maintenance, "m", ("q",), "operator", allow_drops=False)
    while cluster.leader.state.current("a").number == before:
        cluster.now_s += cluster.tick_s
        cluster.wiring.turn(cluster.now_s, tick=True)
        cluster.leader.drive_nodes()
        cluster.leader.listen()
        cluster.leader.work()
    [leaving] = cluster.situation.switches_in(AdminState.DRAINING)
    [twin] = {"p", "q"} - {leaving}
    pipeline = cluster.pipelines()[leaving]
    cluster.leader.drive_nodes()
    cluster.leader, cluster.has_election = None, False
    idle(cluster, 1)
    cluster.fail_node(twin, "kill", 60)
    cluster.wait(3)

    cluster.has_election = True
    cluster.wait(4)
    assert cluster.situation.admin_state(leaving) is AdminState.IN_SERVICE
    assert cluster.pipelines()[leaving] == pipeline
    assert not cluster.leader.state.current("a").routing.stranded
