"""What an edit does during the outage of its switches, and that nothing else has to wait for that."""

from dataclasses import replace

import pytest

from tasuki.fabric import Reason
from tasuki.forwarding import Phase
from tasuki.rollout import AdminState, Generation, intent
from tasuki.rollout.admitting import candidates
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.operations import forecast
from tests.rollout.scenario import Scenario, small_clos
from tests.simulator.tenants import MODEL

SLOW = replace(MODEL, reprogram_ms=4000)
WIDE = {"pods": 5, "racks": 5, "planes": 2, "spines": 3}


def running(segments: str = "xYz") -> Scenario:
    cluster = Scenario(small_clos(**WIDE, model=SLOW))
    cluster.deploy("a", segments, blocks=8)
    return cluster


def in_an_outage(segments: str = "xVz") -> tuple[Scenario, Generation]:
    cluster = running()
    assert cluster.submit("a", segments, blocks=8) is None
    cluster.wait(1)
    return cluster, cluster.leader.state.pending("a")


def until_live(cluster: Scenario) -> None:
    cluster.until(lambda: cluster.deployment("a").live_version == cluster.deployment("a").version)


@pytest.mark.parametrize("segments", ["uYz", "xVz", "uVw"])
def test_routes_are_installed_during_the_outage_and_take_over_after_it(segments):
    cluster, early = in_an_outage(segments)
    processes = cluster.wiring.processes
    assert early.loading
    for node in early.routing.entries:
        assert (early.number in processes[node].routes) == (node not in early.loading)
    until_live(cluster)
    assert not any(processes[switch].loading for switch in early.loading)
    cluster.expect_nothing_lost()
    assert cluster.leader.state.current("a").number == early.number


def test_a_neighbour_of_a_loading_switch_is_not_ready():
    cluster, early = in_an_outage()
    for node, entries in early.routing.entries.items():
        if node not in early.loading and any(early.loading.intersection(each.sources) for each in entries):
            assert cluster.situation.progress(node, early).phase is Phase.INSTALLED


@pytest.mark.parametrize("mishap", ["death", "drain"])
def test_the_version_that_serves_gets_new_routes_without_waiting_for_the_outage(mishap):
    cluster, early = in_an_outage()
    current = cluster.leader.state.current("a")
    hosts = cluster.leader.state.releases[current.release].switches
    if mishap == "death":
        cluster.wiring.kill(min(current.routing.lasting - early.routing.entries.keys()))
    else:
        transit = min((current.routing.carrying - hosts) & cluster.fabric.switches.keys())
        cluster.change(intent.request_maintenance, "m", (transit,), "operator", allow_drops=False)
    cluster.until(lambda: cluster.leader.state.current("a").number != current.number, within_s=1.5)
    assert cluster.deployment("a").live_version == 1
    until_live(cluster)


@pytest.mark.parametrize("mishap", ["a restart", "a new leader"])
def test_an_edit_outlasts_a_mishap_in_its_outage(mishap):
    cluster, early = in_an_outage()
    if mishap == "a restart":
        cluster.wiring.kill(min(early.loading))
        cluster.wiring.start(min(early.loading))
    else:
        cluster.leader = cluster.leader_type(cluster)
    until_live(cluster)
    cluster.expect_nothing_lost()


def test_idle_switches_are_ordered_before_the_acknowledgement_and_a_refusal_leaves_the_tenant_as_it_was(
    monkeypatch,
):
    cluster = running()
    before = cluster.leader.state
    monkeypatch.setattr(candidates, "_rehearse", lambda *_: Obstacle((Reason("rollout", "It would stall."),)))
    assert cluster.submit("a", "xVz", blocks=8)
    ordered = cluster.situation.switches_in(AdminState.REPROGRAMMING)
    assert ordered
    assert before.current("a").routing.entries.keys().isdisjoint(ordered)
    cluster.wait(6)
    after = cluster.leader.state
    assert after.changed_tables(before) <= {"nodes", "events", "tallies"}
    assert not any(event.deployment for serial, event in after.events.items() if serial > before.serial)
    assert not after.nodes.out_of_service
    cluster.expect_nothing_lost()


def test_copies_keep_off_switches_that_are_slow_to_reprogram():
    fabric = small_clos(pods=3, racks=3, spines=4)
    slow = {name for name in fabric.switches if "leaf" not in name}
    model = replace(MODEL, name="slow", reprogram_ms=25_000)
    switches = {n: replace(each, model=model) if n in slow else each for n, each in fabric.switches.items()}
    cluster = Scenario(replace(fabric, switches=switches))
    for segments in ("xyz", "xvz"):
        assert cluster.submit("a", segments, blocks=8) is None
        assert slow.isdisjoint(cluster.leader.state.target(cluster.deployment("a")).switches)
        until_live(cluster)


def test_a_forecast_is_within_a_third_of_the_time_taken_even_after_a_slow_first_version():
    cluster = Scenario(small_clos(**WIDE, model=SLOW))
    assert cluster.submit("a", "xYz", blocks=8) is None
    cluster.until(lambda: cluster.leader.state.pending("a"))
    with cluster.stalled():
        cluster.wait(5)
    until_live(cluster)
    build = cluster.build("a", "xVz", blocks=8)
    expected = forecast.forecast_rollout(cluster.situation, build.chain, cluster.propose("a", build))
    began_s = cluster.now_s
    cluster.answer(cluster.send_version("a", build))
    until_live(cluster)
    assert expected.expected_s == pytest.approx(cluster.now_s - began_s, rel=1 / 3)
