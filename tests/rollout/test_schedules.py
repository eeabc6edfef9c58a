"""What a rehearsal has found is what the planner can do, whatever is admitted in between."""

from dataclasses import replace

import pytest

from tasuki.fabric import Demand, Fabric
from tasuki.place import Occupancy
from tasuki.rollout import Build, Receipt, intent
from tasuki.rollout.admitting.place_jobs import place_job
from tasuki.rollout.model.lifecycle import Cause
from tasuki.rollout.routing.flips import release_to_run
from tests.rollout.scenario import Scenario
from tests.rollout.test_full_links import fabric
from tests.rollout.test_slow_workers import SlowJobs, is_a_rehearsal
from tests.simulator.liveness import UnluckyLeader
from tests.simulator.tenants import MODEL


def with_a_large(made: Fabric, switch: str) -> Fabric:
    large = replace(made.switches[switch], model=replace(MODEL, name="large", stages=4))
    return replace(made, switches={**made.switches, switch: large})


def between(cluster: Scenario, name: str, segments: str, *racks: str, **options) -> Build:
    """One that fills a switch, with a port at each of these racks."""
    numbers = tuple(sorted(cluster.fabric.endpoints).index(rack) for rack in racks)
    return cluster.build(name, segments, racks=numbers, **{"blocks": 9, "copies": 1} | options)


def deploy_on(cluster: Scenario, hosts: str, build: Build, avoid: str = "") -> None:
    name = build.chain.name
    job = place_job(cluster.situation, name, build.chain, None)
    room = replace(job.occupancy, pinned=frozenset(cluster.fabric.switches).difference(hosts))
    placement = replace(job, occupancy=room, avoid=frozenset(avoid)).run(cluster.network)
    cluster.acknowledge(name, build, placement)
    cluster.settle()


def submit(cluster: Scenario, build: Build) -> object:
    return cluster.answer(cluster.send_version(build.chain.name, build))


def test_the_routes_between_a_flip_and_the_last_copy_are_charged():
    """With c on p alone, its traffic from the west takes w-n, which is the only way round q for a."""
    links = "hw9 wq9 qf9 fe9 wn3 np9 pg9 ge9"
    cluster = Scenario(fabric(links, "qph", west="w", north="n", far="h", east="e"))

    def version_of_c(segments: str) -> Build:
        build = between(cluster, "c", segments, "west", "east", "north", copies=2)
        service = replace(build.chain.service, demand=(Demand(1, 2, 1000, 256), Demand(3, 2, 1000, 256)))
        return replace(build, chain=replace(build.chain, service=service))

    deploy_on(cluster, "qp", version_of_c("x"))
    deploy_on(cluster, "h", between(cluster, "a", "x", "far", "east"))
    submit(cluster, version_of_c("y"))
    cluster.wait(1)
    cluster.expect_nothing_lost()


def with_a_paused_edit_that_needs_m() -> Scenario:
    """Both b and c cross m. b can go round by x or y, c only by y, and each has room for one of them."""
    racks = {"from_b": "mxy", "from_c": "my"} | {f"at_{name}": name for name in "bcvxf"}
    made = fabric("me9 xf3 fe9 yu3 ug9 ge9 eb9 ec9 vm9", "bcvxm", **racks)
    cluster = Scenario(with_a_large(made, "m"))
    for name in "bc":
        deploy_on(cluster, name, between(cluster, name, "x", f"from_{name}", f"at_{name}"))
    deploy_on(cluster, "v", between(cluster, "v", "x", "at_v", "at_v", pps=1))
    cluster.change(intent.pause, "v", "tenant", paused=True)
    submit(cluster, between(cluster, "v", "y", "at_v", "at_v", pps=1, blocks=20))
    assert cluster.deployment("v").version == 2
    return cluster


def test_a_new_deployment_is_not_admitted_onto_the_detour_that_an_acknowledged_edit_needs():
    cluster = with_a_paused_edit_that_needs_m()
    submit(cluster, between(cluster, "a", "x", "at_x", "at_f"))
    cluster.wait(2)
    cluster.change(intent.pause, "v", "tenant", paused=False)
    cluster.expect_nothing_lost()


class Unlucky(Scenario):
    leader_type = UnluckyLeader


def with_two_that_may_cross_m() -> Scenario:
    """Deployment b crosses m, and has a way round. So will c. Only m has room for w."""
    links = "bm9 cm9 me9 bx3 xy3 ye3 ct3 tu3 ue3"
    made = fabric(links, "bcm", **{f"at_{name}": name for name in "bce"})
    cluster = Unlucky(with_a_large(made, "m"))
    deploy_on(cluster, "b", between(cluster, "b", "x", "at_b", "at_e"))
    return cluster


def an_edit_that_needs_m(cluster: Scenario) -> Build:
    return between(cluster, "w", "y", "at_e", "at_e", pps=1, blocks=20)


def searches_in_vain(cluster: Scenario) -> None:
    cluster.leader._is_a_needless_search = lambda job: "m" in job.outage.draining and not job.is_explicit


@pytest.mark.parametrize("has_a_new_leader", [False, True])
def test_a_planner_that_finds_no_detour_lays_the_one_that_was_rehearsed(has_a_new_leader):
    cluster = with_two_that_may_cross_m()
    searches_in_vain(cluster)
    assert isinstance(submit(cluster, an_edit_that_needs_m(cluster)), Receipt)
    if has_a_new_leader:
        cluster.leader = UnluckyLeader(cluster)
        searches_in_vain(cluster)
    cluster.until(lambda: cluster.deployment("w").live_version)
    cluster.expect_nothing_lost()
    assert not (cluster.leader.state.steps or cluster.leader.state.resting)


def test_a_step_that_a_failure_has_put_off_is_laid_by_a_leader_that_knows_it_only_from_the_store():
    cluster = with_two_that_may_cross_m()
    cluster.nodes_failed = True
    cluster.wiring.kill("x")
    cluster.wait(3)
    assert isinstance(submit(cluster, an_edit_that_needs_m(cluster)), Receipt)
    cluster.leader = UnluckyLeader(cluster)
    searches_in_vain(cluster)
    cluster.wiring.start("x")
    cluster.until(lambda: cluster.deployment("w").live_version)


def test_the_schedule_allows_for_a_later_version_that_was_stored_first():
    cluster = with_two_that_may_cross_m()
    searches_in_vain(cluster)
    slow = SlowJobs(cluster, is_a_rehearsal)
    ticket = cluster.send_version("w", an_edit_that_needs_m(cluster))
    cluster.until(lambda: slow.held)
    slow.is_slow = lambda job: False
    assert isinstance(submit(cluster, between(cluster, "c", "x", "at_c", "at_e")), Receipt)
    cluster.until(lambda: cluster.deployment("c").live_version)
    assert "m" in cluster.leader.state.current("c").routing.carrying
    slow.finish()
    assert isinstance(cluster.answer(ticket), Receipt)
    cluster.until(lambda: cluster.deployment("w").live_version)
    cluster.expect_nothing_lost()


@pytest.mark.parametrize(("segments", "copies", "passes"), [("X", 2, 1), ("xy", 1, 2)])
def test_writes_and_further_passes_keep_to_the_links_that_were_reserved_for_them(segments, copies, passes):
    """The short way from h to g was full when a was placed. Another's detour may count on it since."""
    cluster = Scenario(fabric("hg9 ht9 tg9", "hg", only_rack="hg"))
    cluster.send_packets = lambda: None
    build = cluster.build("a", segments, copies=copies, blocks=9)
    build = replace(build, chain=replace(build.chain, passes=passes))
    job = place_job(cluster.situation, "a", build.chain, None)
    full = job.occupancy.plus(Occupancy(load={("h", "g"): 9, ("g", "h"): 9}))
    placement = replace(job, occupancy=full).run(cluster.network)
    cluster.acknowledge("a", build, placement)
    cluster.settle()
    assert cluster.leader.state.current("a").routing.load == placement.load


def test_a_flip_does_not_skip_a_copy_whose_switch_is_slow_to_drain():
    cluster = Scenario()
    cluster.deploy("a", "x")
    serving = cluster.deployment("a").serving
    cluster.submit("a", "y")
    target = cluster.leader.state.target(cluster.deployment("a"))
    cluster.until(lambda: all(len(row) == 2 for row in cluster.situation.hosts(target)))

    draft, slow = replace(cluster.situation.draft(), now_s=cluster.now_s + 5), min(target.switches)
    draft.update_deployment(cluster.deployment("a"), serving=serving)
    draft.update_node(slow, pipeline=replace(draft.state.node(slow).pipeline, segments=()))
    draft.transition(slow, Cause.CLAIMED)
    assert release_to_run(draft, draft.state.deployments["a"]) == serving


def test_a_step_has_the_detours_of_all_who_leave_its_switch_even_on_roomy_links():
    """Deployment b crosses m and has backups. Only for c, which m may cut off, need a detour be sought."""
    links = "me999 mf999 nx999 xe999 xf999 mp999 nk999 kq999 nm999 mj999 jq999"
    cluster = Unlucky(with_a_large(fabric(links, "efmq", west="mn", east="ef", south="n"), "m"))
    deploy_on(cluster, "ef", between(cluster, "b", "x", "west", "east", copies=2))
    deploy_on(cluster, "q", between(cluster, "c", "x", "south", "south"))
    searches_in_vain(cluster)
    assert isinstance(submit(cluster, between(cluster, "w", "y", "west", "west", pps=1, blocks=20)), Receipt)
    cluster.wait(1)
    cluster.expect_nothing_lost()
