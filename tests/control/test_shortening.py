"""Routes that a drain has lengthened are shortened again, once all is quiet."""

from tasuki.control.admission.shortening import AT_REST_S, mean_hops, release_at_rest, shortening
from tasuki.place import place
from tasuki.rollout import Release, intent, maintenance_progress, occupancy
from tests.rollout.scenario import Scenario, small_clos


def loosely(cluster: Scenario, release: Release):
    old, others = intent.placed(release), occupancy(cluster.situation, besides="a")
    return place(cluster.network, release.chain, others, previous=old, serving=old, loosely=True)


def test_copies_that_a_drain_sent_far_away_come_back_and_then_stay():
    cluster = Scenario(small_clos(racks=4))
    cluster.deploy("a", "X", blocks=8, racks=(0, 0))
    uplinks = cluster.fabric.endpoints[min(cluster.fabric.endpoints)].switches
    pod = cluster.fabric.switches[uplinks[0]].domain
    near = tuple(name for name, switch in cluster.fabric.switches.items() if switch.domain == pod)
    cluster.change(intent.request_maintenance, "m", near, "operator", allow_drops=False)
    request = cluster.leader.state.maintenance["m"]
    cluster.until(lambda: maintenance_progress(cluster.situation, request).state != "draining")
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.settle()
    assert release_at_rest(cluster.situation, "a") is None

    cluster.now_s += AT_REST_S
    old = release_at_rest(cluster.situation, "a")
    new = loosely(cluster, old)
    cluster.change(intent.rearrange, old, old.build, new, shortening(old, new))
    cluster.until(lambda: cluster.deployment("a").serving != old.serial)
    cluster.expect_nothing_lost()

    moved = cluster.leader.state.target(cluster.deployment("a"))
    assert shortening(old, new)
    assert mean_hops(moved.chain, moved.placement) <= mean_hops(old.chain, old.placement) - 2
    assert shortening(moved, loosely(cluster, moved)) is None


def test_nothing_moves_while_a_switch_is_reprogrammed_for_another():
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.now_s += AT_REST_S
    assert release_at_rest(cluster.situation, "a")
    cluster.submit("b", "x")
    cluster.until(lambda: cluster.situation.is_reprogramming())
    assert release_at_rest(cluster.situation, "a") is None
