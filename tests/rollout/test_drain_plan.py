"""Routes leave the switches of a drain while its copies move, and return if the drain comes to nothing."""

from collections import Counter
from collections.abc import Callable
from dataclasses import replace

from tasuki.rollout import AdminState, intent, maintenance_progress
from tests.rollout.scenario import MODEL, Scenario, small_clos
from tests.rollout.test_maintenance import drain


def with_a_shared_switch() -> tuple[Scenario, str]:
    """The switch has a copy of `a`, and the routes of `b` only cross it."""
    fabric = small_clos(pods=5, racks=6, model=replace(MODEL, reprogram_ms=3000))
    cluster = Scenario(fabric)
    cluster.deploy("b", "x")
    crossed = cluster.leader.state.current("b").routing.carrying - hosts(cluster, "b")
    shared = min(crossed & cluster.fabric.switches.keys())
    idle = min(cluster.fabric.switches.keys() - cluster.leader.state.current("b").routing.lasting)
    build = cluster.build("a", "X", racks=(2, 3))
    others = frozenset(cluster.fabric.switches.keys() - {shared, idle})
    cluster.acknowledge("a", build, cluster.propose("a", build, avoid=others))
    cluster.until(lambda: cluster.deployment("a").live_version and crosses(cluster, "b", shared))
    cluster.settle()
    assert shared in hosts(cluster, "a")
    return cluster, shared


def hosts(cluster: Scenario, name: str) -> frozenset[str]:
    return cluster.leader.state.release(cluster.deployment(name).serving).switches


def crosses(cluster: Scenario, name: str, switch: str) -> bool:
    return switch in cluster.leader.state.current(name).routing.lasting


def ask_for(cluster: Scenario, *switches: str) -> None:
    cluster.change(intent.request_maintenance, "m", switches, "operator", allow_drops=False)


def generations_until(cluster: Scenario, reached: Callable[[], object]) -> Counter[str]:
    """Count by deployment the generations that are laid meanwhile."""
    earlier, laid = set(cluster.leader.state.generations), {}
    cluster.until(lambda: laid.update(cluster.leader.state.generations) or reached())
    return Counter(each.deployment for number, each in laid.items() if number not in earlier)


def test_other_deployments_detour_while_a_copy_moves_so_the_last_claim_needs_no_new_routes():
    cluster, shared = with_a_shared_switch()
    ask_for(cluster, shared)
    cluster.until(lambda: not crosses(cluster, "b", shared))
    assert shared in hosts(cluster, "a") and cluster.situation.in_service(shared)
    cluster.until(lambda: shared not in hosts(cluster, "a"))
    assert not generations_until(cluster, lambda: cluster.situation.admin_state(shared) is AdminState.DRAINED)
    cluster.expect_nothing_lost()


def test_a_detour_ahead_of_a_drain_ends_when_the_request_is_withdrawn():
    cluster, shared = with_a_shared_switch()
    ask_for(cluster, shared)
    cluster.until(lambda: not crosses(cluster, "b", shared))
    assert cluster.situation.in_service(shared)
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.until(lambda: crosses(cluster, "b", shared))
    cluster.expect_nothing_lost()


def test_no_flow_is_cut_off_ahead_of_a_drain_that_will_be_blocked():
    cluster, shared = with_a_shared_switch()
    ask_for(cluster, shared, *cluster.fabric.endpoints[max(cluster.fabric.endpoints)].switches)
    request = cluster.leader.state.maintenance["m"]
    cluster.until(lambda: shared not in hosts(cluster, "a"))
    cluster.until(lambda: maintenance_progress(cluster.situation, request).state == "blocked")
    cluster.expect_nothing_lost()


def test_a_rack_with_a_drained_switch_gets_no_new_routes_for_the_edits_of_others():
    cluster = Scenario(small_clos(pods=5, racks=6, model=replace(MODEL, reprogram_ms=3000)))
    cluster.deploy("a", "x", racks=(0, 1))
    cluster.deploy("b", "x", racks=(-1, -2))
    racks = sorted(cluster.fabric.endpoints)[:2]
    uplinks = {switch for rack in racks for switch in cluster.fabric.endpoints[rack].switches}
    cluster.submit("b", "y", racks=(-1, -2))
    cluster.until(lambda: cluster.situation.switches_in(AdminState.REPROGRAMMING))
    assert drain(cluster, [min(uplinks - hosts(cluster, "a"))]).state == "ready"
    assert cluster.situation.reprogramming()
    end_s = cluster.now_s + 10
    assert "a" not in generations_until(cluster, lambda: cluster.now_s > end_s)
