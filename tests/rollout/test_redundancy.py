"""Placements, rehearsals, dry runs and the planner agree on what may be taken out of service."""

from dataclasses import replace
from functools import partial

import pytest

from tasuki.fabric import Fabric, Refusal
from tasuki.rollout import AdminState, forecast, intent, reconciler
from tasuki.rollout.operations.health import health_of
from tasuki.rollout.operations.rehearsed_changes import ChangeVerdict
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_cornered_segments import hosts
from tests.rollout.test_fabric_changes import Refit
from tests.rollout.test_full_links import fabric
from tests.rollout.test_maintenance import drain
from tests.rollout.test_partitions import progress
from tests.support.known_issues import expect_once_mended, known_issue

TWO_WAYS = "wx99 wy99 xp99 yp99 xq99 yq99 xe99 ye99"
"""Packets run from w by way of x or y to e. The switches p and q hang on both."""


def tiny(links: str, with_stages: str) -> Fabric:
    return fabric(links, with_stages, from_rack="w", to_rack="e")


def put(cluster: Scenario, name: str, switches, **options) -> None:
    build = cluster.build(name, "x", **{"blocks": 2, "copies": len(switches), "pps": 1} | options)
    others = frozenset(cluster.fabric.switches).difference(switches)
    cluster.acknowledge(name, build, cluster.propose(name, build, others))
    cluster.settle()


def draining_links(*links: str):
    ends = [tuple(link) for link in links]
    return partial(
        intent.request_maintenance, name="m", switches=(), author="o", allow_drops=False, links=ends
    )


def try_draining_links(cluster: Scenario, *links: str) -> ChangeVerdict:
    request = reconciler.Refit(draining_links(*links), is_dry_run=True)
    return cluster.answer(cluster.leader.ask(request, lambda _: None))


def is_live_or_refused(cluster: Scenario, name: str, **options) -> bool:
    if isinstance(cluster.submit(name, "y", **options), Refusal):
        return True
    cluster.wait(10)
    return cluster.deployment(name).live_version == cluster.deployment(name).version


def test_an_edit_is_not_acknowledged_if_it_needs_the_backup_that_another_has_asked_for():
    cluster = Scenario(tiny(TWO_WAYS, "pqxy"))
    put(cluster, "a", "pq", min_copies=2)
    assert is_live_or_refused(cluster, "b")


def test_an_edit_is_not_acknowledged_if_it_needs_the_last_min_copies_that_a_drain_has_left():
    cluster = Scenario(tiny("wp9 pe9 wq9 qe9 wr9 re9", "pqr"))
    put(cluster, "a", "pqr", min_copies=2)
    assert drain(cluster, ["r"]).state == "ready"
    assert is_live_or_refused(cluster, "b", pps=1)


@pytest.mark.parametrize(("min_copies", "is_refused"), [(1, False), (2, True)])
@pytest.mark.parametrize("links", [("px", "py"), ("px", "qx", "wx")])
def test_a_drain_of_links_takes_no_copy_or_backup_within_min_copies(links, min_copies, is_refused):
    cluster = Scenario(tiny(TWO_WAYS, "pq"))
    put(cluster, "a", "pq", min_copies=min_copies)
    assert bool(try_draining_links(cluster, *links).reasons) == is_refused


def test_a_copy_that_drained_links_would_cut_off_moves_if_there_is_room():
    cluster = Scenario(tiny(TWO_WAYS + " xr99 yr99", "pqr"))
    put(cluster, "a", "pq", min_copies=2)
    verdict = try_draining_links(cluster, "px", "py")
    assert (verdict.reasons, verdict.moved) == ((), ("a",))


@pytest.mark.parametrize(("copies", "leaving"), [(1, 0), (2, 0), (2, 1)])
def test_a_register_leaves_by_its_holders_last_links_before_their_drain_is_ready(copies, leaving):
    cluster = Refit(tiny(TWO_WAYS + " xr99 yr99 xs99 ys99", "pqrs"))
    cluster.deploy("a", "X", pps=1, copies=copies)
    holder = hosts(cluster, "a")[leaving]
    links = [holder + relay for relay in "xy"]
    assert try_draining_links(cluster, *links).reasons == ()
    cluster.refit(draining_links(*links))
    cluster.until(lambda: cluster.leader.state.maintenance and progress(cluster).state == "ready")
    cluster.wiring.cut |= set(map(frozenset, links))
    cluster.wait(3)
    assert holder not in cluster.holders("a")
    assert len(cluster.holders("a")) == copies
    cluster.wiring.cut.clear()
    cluster.expect_nothing_lost()


def crowded(idle: int) -> Scenario:
    """The deployments a and b share two switches, and others fill all the rest but a few."""
    cluster = Scenario(small_clos(pods=5))
    switches = sorted(cluster.fabric.switches)
    pairs = list(zip(switches, switches[17:], strict=False))
    for name, pair in zip("abcdefghijklmnopqr", [pairs[0], *pairs[: 17 - idle // 2]], strict=False):
        build = cluster.build(name, "x", blocks=4 if name in "ab" else 9, pps=1)
        cluster.acknowledge(name, build, cluster.propose(name, build, frozenset(switches) - set(pair)))
    cluster.settle()
    return cluster


@pytest.mark.parametrize(("idle", "warnings"), [(2, []), (0, ["one_copy"])])
def test_an_edit_goes_in_place_only_if_no_switch_is_idle_and_its_plan_then_says_so(idle, warnings):
    cluster = crowded(idle)
    build = cluster.build("a", "y", blocks=4, pps=1)
    placement = cluster.propose("a", build)
    assert placement.hosts().isdisjoint(hosts(cluster, "a")) == bool(idle)
    foreseen = forecast.forecast_rollout(cluster.situation, build.chain, placement)
    assert [each.code for each in foreseen.warnings] == warnings


def test_a_first_version_takes_idle_switches_before_those_with_anothers_two_copies():
    cluster = Scenario(tiny("wp9 pe9 wq9 qe9 wr9 re9 ws9 se9", "pqrs"))
    cluster.deploy("a", "x", blocks=1, pps=1)
    cluster.deploy("b", "x", blocks=1, pps=1)
    assert set(hosts(cluster, "a")).isdisjoint(hosts(cluster, "b"))


@known_issue("The idle switches of a crowded fabric are kept for edits, drains and repairs.")
def test_a_first_version_takes_the_idle_switches_of_a_crowded_fabric_before_anothers_hosts():
    cluster = crowded(idle=2)
    placement = cluster.propose("z", cluster.build("z", "x", blocks=1, pps=1))
    expect_once_mended(all(len(cluster.leader.state.node(each).segments) == 0 for each in placement.hosts()))


def test_two_of_three_copies_are_reprogrammed_in_turns():
    cluster = Scenario(tiny("wp9 pe9 wq9 qe9 wr9 re9", "pqr"))
    put(cluster, "a", "pqr")
    assert cluster.submit("b", "x", blocks=2, pps=1) is None

    def is_live() -> bool:
        assert len(cluster.leader.state.nodes.out_of_service) <= 1
        return bool(cluster.deployment("b").live_version)

    cluster.until(is_live)
    cluster.expect_nothing_lost()


def test_a_deployment_that_a_drain_has_left_one_copy_stays_degraded_during_anothers_edit():
    drawn = tiny(TWO_WAYS + " wz99 zp99 zq99 ze99", "pqz")
    slow = replace(drawn.switches["z"], model=replace(drawn.switches["z"].model, sram_blocks_per_stage=1))
    cluster = Scenario(replace(drawn, switches={**drawn.switches, "z": slow}))
    put(cluster, "a", "pq")
    assert drain(cluster, ["p"]).state == "ready"
    assert cluster.submit("b", "x", blocks=1, copies=1, pps=1) is None
    cluster.until(lambda: cluster.situation.admin_state("z") is AdminState.REPROGRAMMING)
    assert health_of(cluster.situation, cluster.deployment("a")).grade == "degraded"


@pytest.mark.parametrize(
    ("more_links", "drained", "degraded"),
    [("", ("px", "py"), ("a",)), ("", ("px",), ()), (" xr99 yr99", ("px", "py"), ())],
    ids=["a copy is cut off", "it keeps a link", "it can move"],
)
def test_the_dry_run_of_a_drain_of_links_names_who_would_lack_a_spare(more_links, drained, degraded):
    cluster = Scenario(tiny(TWO_WAYS + more_links, "pqr"))
    put(cluster, "a", "pq")
    request = reconciler.DryRunDrain("m", (), allow_drops=False, links=tuple(map(tuple, drained)))
    foreseen = cluster.answer(cluster.leader.ask(request))
    assert foreseen.degraded == degraded
    assert {frozenset(each.ends) for each in foreseen.fullest_links}.isdisjoint(map(frozenset, drained))


def with_a_register(with_stages: str = "pqr", min_copies: int = 2) -> Scenario:
    links = " ".join(f"{end}{relay}99" for end in "wepqrs" for relay in "xyz")
    cluster = Scenario(tiny(links, with_stages))
    cluster.deploy("a", "X", pps=1, min_copies=min_copies)
    assert has_an_arbiter(cluster)
    return cluster


def has_an_arbiter(cluster: Scenario) -> bool:
    return bool(cluster.leader.state.current("a").routing.arbiters)


@pytest.mark.parametrize(
    ("with_stages", "min_copies", "allow_drops", "outcome"),
    [
        ("pqr", 2, False, "blocked"),
        ("pqr", 2, True, "ready"),
        ("pqr", 1, False, "ready"),
        ("pqrs", 2, False, "ready"),
    ],
)
def test_a_drain_takes_no_last_arbiter_within_min_copies(with_stages, min_copies, allow_drops, outcome):
    cluster = with_a_register(with_stages, min_copies)
    arbiter = cluster.leader.state.current("a").routing.arbiters["a:r0"]
    asked = (arbiter,)
    foreseen = cluster.answer(cluster.leader.ask(reconciler.DryRunDrain("m", asked, allow_drops)))
    assert bool(foreseen.blocked) == (outcome == "blocked")
    cluster.change(intent.request_maintenance, "m", asked, "operator", allow_drops=allow_drops)
    cluster.until(lambda: progress(cluster).state == outcome, within_s=60)
    cluster.wait(2)
    assert has_an_arbiter(cluster) or outcome == "ready"
    cluster.expect_nothing_lost()


@known_issue("The rules for `min_copies` know of copies and links, and not of arbiters.")
def test_an_edit_reprograms_no_last_arbiter_within_min_copies():
    cluster = with_a_register()
    cluster.submit("b", "x", blocks=1, pps=1)
    for _ in range(50):
        cluster.tick(cluster.send_packets)
        expect_once_mended(has_an_arbiter(cluster))


@known_issue("The holder's successor is the arbiter, which is reprogrammed before the drain claims anything.")
def test_a_drain_of_a_holder_uses_up_no_last_arbiter_within_min_copies():
    cluster = with_a_register()
    drain(cluster, hosts(cluster, "a")[1:])
    cluster.wait(2)
    expect_once_mended(has_an_arbiter(cluster))
