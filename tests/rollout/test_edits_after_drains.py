"""An edit during a maintenance gets a true answer."""

from dataclasses import replace

from tasuki.rollout import Receipt
from tests.rollout.scenario import MODEL, Scenario, small_clos
from tests.rollout.test_maintenance import drain


def test_an_edit_does_not_lose_a_race_with_nobody_during_a_maintenance():
    """The edit says that its unchanged segment needs more than the copies that serve were given."""
    cluster = Scenario(small_clos(pods=3, spines=3, model=replace(MODEL, reprogram_ms=1000)))
    build = cluster.build("a", "xy", blocks=3)
    leaves = {switch for rack in cluster.fabric.endpoints.values() for switch in rack.switches}
    cluster.acknowledge("a", build, cluster.propose("a", build, frozenset(leaves)))
    cluster.settle()
    first, second = cluster.leader.state.current("a").hosts
    assert drain(cluster, set(first) & set(second)).state == "ready"
    answer = cluster.answer(cluster.send_version("a", cluster.build("a", "xz")))
    assert isinstance(answer, Receipt)
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    cluster.expect_nothing_lost()
