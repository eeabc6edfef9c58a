"""A switch that one request was granted stays away when another request for it ends."""

from tasuki.rollout import intent
from tests.rollout.scenario import Scenario
from tests.rollout.test_drains_end import ask_for, progress_of


def test_the_end_of_allow_drops_recalls_no_switch_that_was_granted_without_it():
    cluster = Scenario()
    cluster.deploy("a", "xy")
    uplinks = sorted(cluster.fabric.neighbours[min(cluster.fabric.endpoints)])
    ask_for(cluster, "harmless", uplinks[:1])
    cluster.until(lambda: progress_of(cluster, "harmless").state == "ready")
    ask_for(cluster, "with drops", uplinks, allow_drops=True)
    cluster.until(lambda: progress_of(cluster, "with drops").state == "ready")
    assert cluster.leader.state.current("a").routing.stranded

    def flows_again() -> bool:
        assert progress_of(cluster, "harmless").state == "ready"
        return not cluster.leader.state.current("a").routing.stranded

    cluster.change(intent.end_maintenance, "with drops", "operator")
    cluster.until(flows_again)
