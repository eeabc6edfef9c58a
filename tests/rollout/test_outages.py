"""In a large outage the planner's and the placers' time goes where it helps."""

from tasuki.rollout import DEFAULT_POLICY
from tasuki.rollout.draining.wanted_moves import wanted_moves
from tests.rollout.scenario import Scenario, small_clos


def test_routes_are_not_laid_again_and_again_while_only_an_endpoint_is_missing():
    cluster = Scenario(small_clos(pods=3, racks=3))
    cluster.deploy("a", "x", blocks=8, racks=(0, 1))
    cluster.wiring.kill(min(cluster.fabric.endpoints))
    elsewhere = cluster.fabric.endpoints[max(cluster.fabric.endpoints)].switches[0]
    cluster.wiring.kill(elsewhere)
    cluster.wait(3)
    stranded = cluster.leader.state.current("a")
    assert stranded.routing.stranded
    cluster.wiring.start(elsewhere)
    cluster.wait(3)
    assert cluster.leader.state.current("a").number == stranded.number


def test_a_deployment_with_no_path_moves_first_and_off_every_switch_that_is_down():
    cluster = Scenario(small_clos(pods=3, racks=3))
    cluster.deploy("a", "x", blocks=8, racks=(0, 1))
    cluster.deploy("b", "x", blocks=8, racks=(-1, -2))
    (spared, _), (first, second) = (cluster.leader.state.current(name).hosts[0] for name in "ab")
    cluster.wiring.kill(spared)
    cluster.wiring.kill(first)
    cluster.wait(3)
    cluster.wiring.kill(second)
    cluster.wait(2)
    moves = wanted_moves(cluster.leader.situation(cluster.now_s + DEFAULT_POLICY.rebuild_after_s - 3))
    assert list(moves) == ["b", "a"]
    assert second in moves["b"].avoid
