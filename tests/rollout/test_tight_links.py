"""Known issues where links are short of room. Each is in docs/reference/known-issues.md."""

import math

import pytest

from tasuki.place import Occupancy
from tasuki.place.placing import Claim, PlacingEffort, Site, search
from tasuki.rollout import intent, packet_counts
from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import send_across
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import idle, is_live, progress
from tests.rollout.test_schedules import with_a_large
from tests.rollout.test_stops import restore
from tests.simulator import needless
from tests.simulator.promises import BrokenPromiseError


def deploy_on(cluster: Scenario, name: str, switch: str, blocks: int, **options) -> None:
    build, others = (
        cluster.build(name, "x", copies=1, blocks=blocks, **options),
        cluster.fabric.switches.keys() - {switch},
    )
    cluster.acknowledge(name, build, cluster.propose(name, build, frozenset(others)))
    cluster.settle()


def live_without_a_spare() -> Scenario:
    """The way round m, by s, has room for `a` alone. That was enough when `b` was admitted."""
    cluster = Scenario(fabric("wg9 gm9 me9 gs3 st3 te3 gz9 zy9 ym9", "zym", from_rack="w", to_rack="e"))
    deploy_on(cluster, "a", "z", blocks=9)
    assert cluster.submit("b", "x", blocks=9) is None
    cluster.nodes_failed = True
    cluster.wiring.kill("s")
    cluster.until(lambda: is_live(cluster, "b"), within_s=60)
    cluster.wiring.start("s")
    return cluster


@pytest.mark.xfail(
    reason="A version that flips without a spare copy adds its own load to the detour that would load it.",
    raises=BrokenPromiseError,
    strict=True,
)
def test_a_spare_copy_that_a_failure_has_delayed_is_loaded_once_the_failure_is_over():
    live_without_a_spare().settle()


def test_a_delayed_spare_copy_is_loaded_as_soon_as_the_other_copy_dies():
    cluster = live_without_a_spare()
    cluster.wait(10)
    cluster.wiring.kill("y")
    cluster.until(lambda: cluster.leader.state.current("b").hosts == (("m",),), within_s=3)


def test_a_restore_loads_a_copy_on_a_switch_whose_drain_is_blocked_before_routes_cross_it():
    cluster = Scenario(fabric("wg9 gm9 me9 gs3 st3 te3 gz9 zy9 ym9", "zym", from_rack="w", to_rack="e"))
    deploy_on(cluster, "a", "z", blocks=9)
    cluster.deploy("b", "x", blocks=9)
    cluster.change(intent.request_maintenance, "m", ("m",), "operator", allow_drops=False)
    cluster.until(lambda: progress(cluster).state == "blocked")
    cluster.nodes_failed = True
    restore(cluster)
    cluster.wait(5)
    assert progress(cluster).state == "blocked"
    cluster.change(intent.end_maintenance, "m", "operator")
    cluster.settle()


def slow_down(cluster: Scenario, switch: str, neighbour: str) -> None:
    """From now on the link has credit for one batch a second."""
    machine, due_s = cluster.wiring.processes[switch].machine, cluster.now_s
    take = machine.take

    def take_slowly(to: str, packet_credit_bytes: float) -> list:
        nonlocal due_s
        if to != neighbour:
            return take(to, packet_credit_bytes)
        if cluster.now_s < due_s:
            return take(to, packet_credit_bytes, link_credit_bytes=0)
        due_s = cluster.now_s + 1
        return take(to, packet_credit_bytes, link_credit_bytes=1)

    machine.take = take_slowly


def with_a_deep_queue(packets: int = 40) -> Scenario:
    """Packets of `a` wait for the link from h to m, which only forwards them. The way by s is idle."""
    cluster = Scenario(fabric("wh9 hm9 me9 hs9 st9 te9", "wm", from_rack="w", to_rack="e"))
    deploy_on(cluster, "a", "w", blocks=9)
    slow_down(cluster, "h", "m")
    for _ in range(packets):
        send_across(cluster, 1)
        idle(cluster, cluster.tick_s)
    return cluster


waits_for_the_queue = pytest.mark.xfail(
    reason="Packets that wait for a link keep their routes, which must close before its switch is empty.",
    raises=AssertionError,
    strict=True,
)


@waits_for_the_queue
def test_a_tenants_deep_queue_for_a_link_does_not_slow_a_drain():
    cluster = with_a_deep_queue()
    cluster.change(intent.request_maintenance, "m", ("m",), "operator", allow_drops=False)
    idle(cluster, 10)
    assert progress(cluster).state == "ready"


@waits_for_the_queue
def test_a_tenants_deep_queue_for_a_link_does_not_slow_another_tenants_edit():
    cluster = with_a_deep_queue()
    assert cluster.submit("b", "x", copies=1, blocks=9) is None
    idle(cluster, 10)
    assert is_live(cluster, "b")


@pytest.mark.xfail(
    reason="A switch has the only copy of the packets that wait on it, however long ago they were sent.",
    raises=AssertionError,
    strict=True,
)
def test_a_switch_that_runs_late_and_then_dies_loses_no_packet_sent_over_a_second_before():
    cluster = with_a_deep_queue(6)
    idle(cluster, 2)
    cluster.nodes_failed = True
    cluster.wiring.kill("h")
    idle(cluster, 6)
    assert not packet_counts(cluster.leader.state)["a"].get("switch_failure")


def with_room_for_both_segments_beside_each() -> tuple[Scenario, frozenset[str]]:
    """Each of two segments has a copy on a large switch, and a spare on a small one. Those are returned."""
    links = "wp99 wq99 wr99 wt99 pq99 rq99 pt99 rt99 pe99 qe99 re99 te99"
    small = Scenario(fabric(links, "pqrt", from_rack="w", to_rack="e"))
    build = small.build("a", "xy", blocks=9)
    placement = small.propose("a", build)
    (first, first_spare), (second, second_spare) = placement.copies
    cluster = Scenario(with_a_large(with_a_large(small.fabric, first.switch), second.switch))
    cluster.acknowledge("a", build, placement)
    cluster.settle()
    cluster.nodes_failed = True
    return cluster, frozenset((first_spare.switch, second_spare.switch))


def test_two_spares_that_a_failure_has_delayed_do_not_wait_for_each_others_switch():
    """The edit puts both segments on both large switches, which the small ones were to stand in for."""
    cluster, spares = with_room_for_both_segments_beside_each()
    build = cluster.build("a", "xy", blocks=9, entries="new")
    serving = cluster.leader.state.target(cluster.deployment("a")).placed
    leaving = frozenset((each.id, spare) for each in build.chain.segments for spare in spares)
    claim = Claim(Occupancy(), leaving)
    site = Site(cluster.network, build.chain, Occupancy(pinned=spares), serving=serving, claim=claim)
    placement = search(site, 0, PlacingEffort(math.inf))
    for spare in sorted(spares):
        cluster.wiring.kill(spare)
    cluster.acknowledge("a", build, placement)
    cluster.until(lambda: is_live(cluster, "a"), within_s=60)
    for spare in sorted(spares):
        cluster.wiring.start(spare)
    cluster.settle()


@pytest.mark.xfail(
    reason="The rehearsal moves only the traffic that a drain or a flip itself must move.",
    raises=AssertionError,
    strict=True,
)
def test_no_edit_is_refused_that_an_exhaustive_search_can_place():
    assert ("edit", "needless") not in needless.play(62)


def test_a_detour_is_not_left_while_the_routes_before_it_are_still_closing():
    """Each further set of routes would lengthen the line in which packets wait for earlier ones."""
    cluster = with_a_deep_queue(12)
    cluster.change(intent.request_maintenance, "m", ("m",), "operator", allow_drops=False)
    idle(cluster, 1)
    detour = cluster.leader.state.current("a")
    cluster.change(intent.end_maintenance, "m", "operator")
    idle(cluster, 7)
    assert cluster.leader.state.generations_of("a")[-1].number == detour.number
    idle(cluster, 5)
    assert "m" in cluster.leader.state.current("a").routing.carrying
