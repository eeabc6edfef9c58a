"""A deployment is healthy, degraded or down, and says why."""

from tasuki.rollout import intent
from tasuki.rollout.operations.health import health_of
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_domains import machines, nodes_of
from tests.rollout.test_full_links import fabric
from tests.rollout.test_maintenance import drain
from tests.rollout.test_stops import start, stop


def verdict(cluster: Scenario) -> tuple[str, set[str]]:
    health = health_of(cluster.situation, cluster.deployment("a"))
    return health.grade, {reason.code for reason in health.reasons}


def deployed(segments: str = "x", **options) -> Scenario:
    cluster = Scenario(machines("wxyz"))
    cluster.deploy("a", segments, **options)
    return cluster


def test_a_first_version_is_down_until_it_serves_and_an_edit_on_idle_switches_never_degrades_it():
    cluster = Scenario(small_clos(pods=3, racks=4, spines=3))
    cluster.submit("a", "Xy")
    assert verdict(cluster) == ("down", {"not_serving"})
    cluster.settle()
    cluster.submit("a", "Zw")
    while cluster.deployment("a").live_version == 1 or len(cluster.leader.state.generations) > 1:
        assert verdict(cluster) == ("healthy", set())
        cluster.tick(cluster.send_packets)


def test_a_single_copy_is_healthy():
    assert verdict(deployed(copies=1)) == ("healthy", set())


def test_a_lost_copy_degrades_it_until_that_is_rebuilt():
    cluster = deployed()
    cluster.fail_node(cluster.leader.state.current("a").hosts[0][0], "kill", 60)
    cluster.wait(2)
    grade, codes = verdict(cluster)
    assert grade == "degraded" and "lost_copies" in codes
    cluster.until(lambda: verdict(cluster) == ("healthy", set()))


def test_a_drain_that_leaves_it_one_switch_from_an_outage_degrades_it():
    cluster = deployed()
    assert drain(cluster, ["w-leaf1"]).state == "ready"
    assert verdict(cluster) == ("degraded", {"single_failure"})
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.settle()
    assert verdict(cluster) == ("healthy", set())


def test_it_is_down_if_its_demand_has_no_path_and_degraded_if_only_other_pairs_have_none():
    for domain, expected in (("w", "down"), ("y", "degraded")):
        cluster = deployed(racks=(0, 1, 2))
        for node in sorted(nodes_of(cluster, domain)):
            cluster.fail_node(node, "kill", 60)
        cluster.wait(3)
        grade, codes = verdict(cluster)
        assert grade == expected and "no_path" in codes


def test_it_is_down_while_the_cluster_is_stopped():
    cluster = deployed()
    stop(cluster)
    assert verdict(cluster) == ("down", {"stopped"})
    start(cluster)
    cluster.settle()
    assert verdict(cluster) == ("healthy", set())


def test_a_copy_that_an_edit_replaces_in_place_is_not_shown_as_lost():
    cluster = Scenario(fabric("wp9 wq9 pe9 qe9", "pq", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", blocks=9)
    assert cluster.submit("a", "y", blocks=9) is None
    assert all(copy.evicts for _, copy in cluster.leader.state.target(cluster.deployment("a")).copies())
    for _ in range(100):
        cluster.tick(cluster.send_packets)
        assert "lost_copies" not in verdict(cluster)[1]
    assert cluster.deployment("a").live_version == 2
