"""Routes that a failure has driven off their reserved links give the room back to whoever needs it."""

from dataclasses import replace

from tasuki.rollout import Situation, State
from tasuki.rollout.routing.router import Router
from tasuki.rollout.routing.routes import install
from tasuki.rollout.view.jobs import run_here
from tests.rollout.scenario import Scenario
from tests.rollout.test_drains_end import ask_for
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import is_live, progress
from tests.rollout.test_tight_links import deploy_on

WAYS = frozenset("pqr")


def way_of(cluster: Scenario, name: str) -> str:
    load = cluster.leader.state.current(name).routing.load
    return max(sorted(WAYS), key=lambda way: load.get(("m", way), 0))


def with_routes_on_the_only_free_way() -> Scenario:
    """Each of three ways has room for one deployment. `a` has reserved one of them, and runs on another.

    Routes come out so if they are laid while another's repair has their own way. They go round no switch.
    """
    cluster = Scenario(
        fabric("wh99 wg99 hm99 gm99 mp2.2 pe9 mq2.2 qe9 mr2.2 re9", "ghq", from_rack="w", to_rack="e")
    )
    for name, taken in ("ag", "bh"):
        build = cluster.build(name, "x", copies=1, blocks=1)
        cluster.acknowledge(name, build, cluster.propose(name, build, WAYS | {taken}))
        cluster.settle()
    reserved = way_of(cluster, "a")

    def displace(given: Situation) -> State:
        draft, router = given.draft(), Router(frozenset(), (), may_wait=False, without=frozenset(reserved))
        generation, _ = run_here(router.propose(draft, cluster.deployment("a")), cluster.network)
        install(draft.state, replace(generation, missing=frozenset()))
        return draft.state

    cluster.change(displace)
    cluster.wait(10)
    assert way_of(cluster, "a") != reserved
    return cluster


def test_a_drain_gets_the_room_that_another_deployment_holds_without_a_reservation():
    cluster = with_routes_on_the_only_free_way()
    ask_for(cluster, "m", way_of(cluster, "b"))
    cluster.until(lambda: progress(cluster).state != "draining")
    assert progress(cluster).state == "ready"
    cluster.expect_nothing_lost()


def test_an_acknowledged_edit_gets_the_room_that_another_deployment_holds_without_a_reservation():
    cluster = with_routes_on_the_only_free_way()
    assert way_of(cluster, "b") == "q"
    deploy_on(cluster, "c", "q", blocks=10, pps=1)
    assert is_live(cluster, "c")
    cluster.expect_nothing_lost()
