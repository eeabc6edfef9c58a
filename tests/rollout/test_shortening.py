"""Routes that have been lengthened are shortened again, once all is quiet."""

from dataclasses import replace

from tasuki.forwarding import NodeReport
from tasuki.place import place
from tasuki.rollout import DEFAULT_POLICY, Release, intent, occupancy
from tasuki.rollout.background.shortening import mean_hops, release_at_rest, shortening
from tasuki.rollout.view.traffic_meter import TrafficMeter
from tests.rollout.scenario import Scenario, small_clos


def loosely(cluster: Scenario, release: Release):
    old, others = intent.placed(release), occupancy(cluster.situation, besides="a")
    return place(cluster.network, release.chain, others, previous=old, serving=old, loosely=True)


def deploy_far_away(cluster: Scenario, name: str) -> None:
    build = cluster.build(name, name.upper(), blocks=8, racks=(0, 0))
    uplinks = cluster.fabric.endpoints[min(cluster.fabric.endpoints)].switches
    pod = cluster.fabric.switches[uplinks[0]].domain
    near = tuple(each for each, switch in cluster.fabric.switches.items() if switch.domain == pod)
    cluster.acknowledge(name, build, cluster.propose(name, build, frozenset(near)))
    cluster.settle()


def seconds_between_two_shortenings(pace_above_pps: float) -> float:
    policy = replace(DEFAULT_POLICY, pace_above_pps=pace_above_pps, shortening_generations_per_s=0.1)
    cluster, moments_s = Scenario(small_clos(racks=4), policy), []
    for name in "ab":
        deploy_far_away(cluster, name)
    far = {cluster.deployment(name).target for name in "ab"}
    cluster.now_s += policy.shorten_after_s
    for left in (1, 0):
        while len(far & {cluster.deployment(name).target for name in "ab"}) > left:
            assert cluster.now_s < policy.shorten_after_s + 600
            cluster.wait(1)
        moments_s.append(cluster.now_s)
    return moments_s[1] - moments_s[0]


def test_under_load_routes_are_still_shortened_but_less_often():
    assert seconds_between_two_shortenings(0) > 3 * seconds_between_two_shortenings(1e6)


def test_routes_are_not_shortened_until_the_fabric_has_stopped_shedding():
    cluster = Scenario(small_clos(racks=4), replace(DEFAULT_POLICY, shorten_after_s=8))
    deploy_far_away(cluster, "a")
    far = cluster.deployment("a").target
    for _ in range(8):
        meter = TrafficMeter()
        meter.read(cluster.now_s, [NodeReport("boot", 1, counts={"a": {"fabric_overload": 1}})])
        cluster.leader.reconciler.situation().memory.traffic.shed_s = meter.shed_s
        cluster.wait(4)
    assert cluster.deployment("a").target == far
    cluster.until(lambda: cluster.deployment("a").target != far)


def test_copies_that_were_sent_far_away_come_back_and_then_stay():
    cluster = Scenario(small_clos(racks=4))
    deploy_far_away(cluster, "a")
    assert release_at_rest(cluster.situation, "a") is None

    cluster.now_s += DEFAULT_POLICY.shorten_after_s
    old = release_at_rest(cluster.situation, "a")
    cluster.until(lambda: cluster.deployment("a").serving != old.serial)
    cluster.expect_nothing_lost()

    moved = cluster.leader.state.target(cluster.deployment("a"))
    assert mean_hops(moved.chain, moved.placement) <= mean_hops(old.chain, old.placement) - 2
    assert shortening(moved, loosely(cluster, moved), DEFAULT_POLICY) is None


def test_nothing_moves_while_a_switch_is_reprogrammed_for_another():
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.now_s += DEFAULT_POLICY.shorten_after_s
    assert release_at_rest(cluster.situation, "a")
    cluster.submit("b", "x")
    cluster.until(lambda: cluster.situation.reprogramming())
    assert release_at_rest(cluster.situation, "a") is None
