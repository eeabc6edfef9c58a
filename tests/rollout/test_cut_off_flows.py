"""Flows that a drain had leave to cut off wait for room. No edit waits with them."""

from tasuki.rollout import intent
from tests.rollout.scenario import Scenario
from tests.rollout.test_drains_end import progress_of
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import is_live
from tests.rollout.test_tight_links import deploy_on


def with_flows_that_wait_for_room() -> Scenario:
    """The ways by m and by t were both drained. The one by t is back, and is too thin for `a`."""
    cluster = Scenario(fabric("wg9 gh9 wk9 kh9 hm9 me9 ht1 te1", "hgk", from_rack="w", to_rack="e"))
    deploy_on(cluster, "a", "h", blocks=9)
    for switch in "tm":
        cluster.change(intent.request_maintenance, switch, (switch,), "operator", allow_drops=True)
        cluster.until(lambda switch=switch: progress_of(cluster, switch).state == "ready")
    cluster.change(intent.end_maintenance, "t", "operator")
    cluster.wait(10)
    assert cluster.leader.state.current("a").routing.stranded
    return cluster


def expect_a_path_once_there_is_room(cluster: Scenario) -> None:
    cluster.wait(5)
    assert "t" not in cluster.leader.state.current("a").routing.lasting
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.until(lambda: not cluster.leader.state.current("a").routing.stranded, within_s=10)
    cluster.settle()


def test_an_edit_goes_live_while_some_of_its_deployments_flows_wait_for_room():
    cluster = with_flows_that_wait_for_room()
    assert cluster.submit("a", "x", copies=1, blocks=9, entries="new") is None
    cluster.until(lambda: is_live(cluster, "a"))
    expect_a_path_once_there_is_room(cluster)


def test_a_switch_that_other_flows_can_avoid_is_drained_while_some_flows_wait_for_room():
    cluster = with_flows_that_wait_for_room()
    switch = min(cluster.leader.state.current("a").routing.carrying.intersection("gk"))
    cluster.change(intent.request_maintenance, "n", (switch,), "operator", allow_drops=False)
    cluster.until(lambda: progress_of(cluster, "n").state == "ready")
    expect_a_path_once_there_is_room(cluster)
