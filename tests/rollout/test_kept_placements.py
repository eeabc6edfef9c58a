"""An edit that keeps the placement of the version before it needs no room but what that one holds."""

from tasuki.rollout import intent
from tests.rollout.scenario import Scenario
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import is_live
from tests.rollout.test_tight_links import deploy_on


def test_new_entries_are_acknowledged_while_a_repair_uses_the_links_of_the_version_that_waits():
    cluster = Scenario(fabric("wm3 me3 wt3 te3 wp9 wq9", "pq", from_rack="w", to_rack="e"))
    deploy_on(cluster, "b", "p", blocks=9)
    [way] = cluster.leader.state.current("b").routing.carrying.intersection("mt")
    cluster.deploy("a", "x", copies=1, blocks=1, pps=1)
    cluster.change(intent.pause, "a", "tenant", paused=True)
    assert cluster.submit("a", "x", copies=1, blocks=1) is None
    cluster.fail_node(way, "kill", 30)
    cluster.until(lambda: way not in cluster.leader.state.current("b").routing.lasting)

    assert cluster.submit("a", "x", copies=1, blocks=1, entries="new") is None
    cluster.change(intent.pause, "a", "tenant", paused=False)
    cluster.until(lambda: is_live(cluster, "a"), within_s=60)
    cluster.settle()
