"""While a machine is away, and as it returns, the leader does no work that keeps edits and flows waiting."""

from dataclasses import replace

from tasuki.rollout import DEFAULT_POLICY, AdminState, Generation, RouteJob
from tasuki.rollout.draining.wanted_moves import wanted_moves
from tasuki.rollout.focus import Focus
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import all_arrive
from tests.rollout.test_domains import machines, nodes_of
from tests.rollout.test_full_links import fabric
from tests.rollout.test_overlap import SLOW
from tests.rollout.test_partitions import cut_off, first_switch, heal, idle, is_live
from tests.rollout.test_stops import start, stop, version_met


def with_a_rack_on_a_silent_machine() -> Scenario:
    """Deployment "a" has a rack on machine z, and "b" has none."""
    fabric = machines("vwxyz")
    cluster = Scenario(fabric.on_machines({node: node[0] for node in fabric.neighbours}))
    cluster.deploy("a", "x", racks=(4, 0))
    cluster.deploy("b", "x", racks=(0, 1))
    cut_off(cluster, nodes_of(cluster, "z"))
    cluster.wait(12)
    assert cluster.leader.state.current("a").routing.stranded
    return cluster


def test_no_routes_are_laid_for_a_machine_that_is_half_back():
    cluster, laid = with_a_rack_on_a_silent_machine(), set()
    before = cluster.leader.state.current("a").number
    cluster.wiring.cut.clear()
    for node in ("z-rack", "z-spine", "z-leaf1", "z-leaf2"):
        laid.update(each.number for each in cluster.leader.state.generations_of("a") if each.number > before)
        cluster.out_of_reach.remove(node)
        cluster.wait(0.5)
    assert not laid
    assert not cluster.leader.state.current("a").routing.stranded
    assert all_arrive(cluster)


def test_a_rack_gets_its_routes_although_a_switch_of_its_machine_never_returns():
    cluster = with_a_rack_on_a_silent_machine()
    heal(cluster)
    cut_off(cluster, {"z-leaf1"})
    cluster.until(lambda: not cluster.leader.state.current("a").routing.stranded, within_s=2)


def test_an_edit_does_not_wait_for_a_machine_that_is_half_back():
    cluster = with_a_rack_on_a_silent_machine()
    cluster.wiring.cut.clear()
    cluster.out_of_reach.remove("z-spine")
    assert cluster.submit("a", "x", entries="new", racks=(4, 0)) is None
    cluster.until(lambda: cluster.deployment("a").reachable_version == 2, within_s=0.8)


def test_a_step_for_one_edit_does_not_look_at_a_deployment_that_buffers_for_a_silent_rack():
    cluster, focus, looked_at = with_a_rack_on_a_silent_machine(), Focus(), set()
    assert cluster.situation.observed.troubled
    at_one_moment = cluster.now_s
    focus.of_step(cluster.situation)
    assert cluster.submit("b", "x", entries="new", racks=(0, 1)) is None
    while not is_live(cluster, "b"):
        looked_at.add(focus.of_step(replace(cluster.situation, now_s=at_one_moment)))
        cluster.tick(lambda: None)
    assert frozenset("b") in looked_at
    assert None not in looked_at


def test_steps_that_look_at_all_leave_time_for_others_if_they_are_slow():
    situation, focus = Scenario().situation, Focus()
    focus.of_step(situation)
    focus.note_finished_step(situation, took_s=DEFAULT_POLICY.tick_s)
    assert focus.of_step(replace(situation, now_s=situation.now_s + 2 * DEFAULT_POLICY.tick_s)) is not None
    assert focus.of_step(replace(situation, now_s=situation.now_s + 6 * DEFAULT_POLICY.tick_s)) is None


def test_a_slow_leader_looks_at_all_for_a_lost_node_and_not_for_each_report_of_a_dead_link():
    cluster, focus = Scenario(small_clos(pods=3)), Focus()
    cluster.deploy("a", "x", racks=(0, 2))
    at_one_moment = cluster.now_s
    focus.of_step(cluster.situation)
    focus.note_finished_step(cluster.situation, took_s=DEFAULT_POLICY.tick_s)
    rack = min(cluster.fabric.endpoints)
    with cluster.stalled():
        cluster.wiring.cut.add(frozenset((rack, first_switch(cluster.leader.state.current("a"), rack))))
        cluster.until(lambda: cluster.situation.observed.troubled)
        assert focus.of_step(replace(cluster.situation, now_s=at_one_moment)) == {"a"}
        cluster.wiring.kill(rack)
        cluster.until(lambda: cluster.situation.observed.down)
        assert focus.of_step(replace(cluster.situation, now_s=at_one_moment)) is None


def in_an_outage_beside_a_silent_pod() -> tuple[Scenario, Generation | None]:
    """Deployment "a" has a rack in that pod, and its edit's switches are being reprogrammed."""
    cluster = Scenario(small_clos(pods=4, racks=3, spines=3, model=SLOW))
    cluster.deploy("a", "xy", blocks=8, racks=(-1, 0, 3))
    cut_off(cluster, nodes_of(cluster, "pod0"))
    cluster.wait(DEFAULT_POLICY.rebuild_after_s)
    cluster.until(lambda: is_at_rest_on_all_its_copies(cluster))
    assert cluster.submit("a", "xz", blocks=8, racks=(-1, 0, 3)) is None
    cluster.wait(1.5)
    return cluster, cluster.leader.state.pending("a")


def is_at_rest_on_all_its_copies(cluster: Scenario) -> bool:
    state = cluster.leader.state
    return not state.pending("a") and all(len(row) == 2 for row in state.current("a").hosts)


def test_an_edit_is_installed_during_its_outage_although_a_rack_is_silent():
    cluster, early = in_an_outage_beside_a_silent_pod()
    assert early
    assert early.loading
    cluster.until(lambda: cluster.deployment("a").reachable_version == 2)
    assert cluster.leader.state.current("a").number == early.number


def test_a_rack_that_returns_during_an_edits_outage_does_not_wait_for_its_end():
    cluster, _ = in_an_outage_beside_a_silent_pod()
    heal(cluster)
    cluster.until(lambda: not cluster.leader.state.current("a").routing.stranded)
    assert cluster.situation.switches_in(AdminState.REPROGRAMMING)
    cluster.until(lambda: is_live(cluster, "a"))


def test_no_routes_are_sought_for_the_old_version_as_an_edit_flips_beside_a_silent_rack(monkeypatch):
    cluster, versions = with_a_rack_on_a_silent_machine(), set()
    route = RouteJob.run
    build = cluster.build("a", "x", entries="new", racks=(4, 0), pps=2000)
    cluster.until(lambda: is_at_rest_on_all_its_copies(cluster))
    monkeypatch.setattr(RouteJob, "run", lambda job, *args: versions.add(job.chain) or route(job, *args))
    cluster.answer(cluster.send_version("a", build))
    cluster.until(lambda: cluster.deployment("a").reachable_version == 2)
    assert versions == {build.chain}


def with_an_edit_just_ahead_of_a_rebuild() -> Scenario:
    """The edit keeps the first segment, of which one copy is lost."""
    cluster = Scenario(small_clos(pods=3, racks=3))
    cluster.deploy("a", "xy", blocks=8, racks=(0, 1))
    cluster.wiring.kill(cluster.leader.state.current("a").hosts[0][0])
    idle(cluster, DEFAULT_POLICY.rebuild_after_s - 1)
    assert cluster.submit("a", "xz", blocks=8, racks=(0, 1)) is None
    return cluster


def test_a_rebuild_follows_an_edit_that_is_on_its_way():
    cluster = with_an_edit_just_ahead_of_a_rebuild()
    assert not wanted_moves(cluster.leader.situation(cluster.now_s + 2))
    cluster.until(lambda: is_live(cluster, "a"))
    cluster.until(lambda: is_at_rest_on_all_its_copies(cluster))


def test_a_rebuild_does_not_wait_for_an_edit_that_is_late():
    cluster = with_an_edit_just_ahead_of_a_rebuild()
    assert wanted_moves(cluster.leader.situation(cluster.now_s + DEFAULT_POLICY.right_of_way_s))


def test_idle_flows_without_a_path_get_a_returning_switch_before_a_new_deployment_does():
    world = Scenario(fabric("wh9 hm9 me9 hu3 uv3 ve3", "hv", from_rack="w", other_rack="v", to_rack="e"))
    build = world.build("a", "x", copies=1)
    world.acknowledge("a", build, world.propose("a", build, frozenset("v")))
    world.settle()
    world.wiring.kill("m")
    world.wait(5)
    world.send_packets = lambda: None
    stop(world)
    world.submit("b", "x", racks=(1, -1), copies=1)
    start(world)
    world.wait(15)  # The links of each stored state have been checked.
    assert version_met(world, "a") == 1
