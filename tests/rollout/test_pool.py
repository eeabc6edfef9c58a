"""A fabric with a backbone keeps switches that no route crosses, on which an edit needs no detour."""

from tasuki.rollout import Policy
from tasuki.rollout.frequent_editors import kept_switches
from tasuki.rollout.place_jobs import place_job
from tests.rollout.scenario import Scenario, small_clos

FABRIC = small_clos(pods=5, racks=8, planes=4)


def pool(cluster: Scenario) -> int:
    return sum(not cluster.leader.state.generations.on(switch) for switch in FABRIC.switches)


def test_what_an_edit_takes_from_the_pool_is_given_back_in_the_background():
    cluster = Scenario(FABRIC, Policy(pool_share=2, shorten_after_s=5))
    cluster.deploy("a", "sTu", blocks=8)
    at_first = pool(cluster)
    cluster.deploy("a", "xYz", blocks=8)
    assert not any(event.kind == "detoured" for event in cluster.leader.state.events.values())
    after_the_edit = pool(cluster)
    assert after_the_edit <= at_first - 4
    cluster.until(lambda: pool(cluster) >= after_the_edit + 3)
    cluster.expect_nothing_lost()


def test_switches_are_kept_for_a_deployment_only_while_it_is_edited_often():
    cluster = Scenario(FABRIC)
    used = set()
    for segments in "WXYZ":
        assert not kept_switches(cluster.situation)
        cluster.deploy("a", segments)
        used |= cluster.leader.state.target(cluster.deployment("a")).switches
    cluster.expect_nothing_lost()
    assert place_job(cluster.situation, "b", cluster.build("b", "x").chain, None).occupancy.busy == used
    assert not place_job(cluster.situation, "a", cluster.build("a", "x").chain, None).occupancy.busy
    cluster.now_s += cluster.policy.frequent_within_s
    assert not kept_switches(cluster.situation)
