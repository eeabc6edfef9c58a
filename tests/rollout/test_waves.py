"""Switches are loaded in as few waves as their backups allow, and no detour waits for another's routes."""

from dataclasses import replace

import pytest

from tasuki.fabric import Reason
from tasuki.place import Network, Occupancy
from tasuki.place.hosts import Site
from tasuki.place.hosts.wave import PlannedWave
from tasuki.rollout import CompileJob, RouteBatch, SituationJob
from tasuki.rollout.admitting.place_jobs import find_placement
from tasuki.rollout.registers import standbys
from tasuki.rollout.rehearsing.rollouts import Rehearsal
from tests.rollout.scenario import MODEL, Scenario, small_clos
from tests.rollout.test_bystanders import ladder, put, role, with_a_bystander
from tests.rollout.test_crowding import packed_in_pairs
from tests.rollout.test_drain_plan import crosses, generations_until
from tests.rollout.test_time import delay_jobs


def claims_since(cluster: Scenario, serial: int) -> list[tuple[str, ...]]:
    events = cluster.leader.state.events
    return [each.switches for number, each in events.items() if number > serial and each.kind == "draining"]


def count_live(cluster: Scenario) -> int:
    return sum(bool(each.live_version) for each in cluster.leader.state.deployments.values())


def with_two_bystanders() -> tuple[Scenario, str]:
    cluster = with_a_bystander()
    put(cluster, "c", "pq")
    cluster.until(lambda: cluster.deployment("c").live_version)
    cluster.settle()
    relay = role(cluster, "relay")
    assert crosses(cluster, "c", relay)
    return cluster, relay


def test_a_bystander_detours_while_the_routes_of_another_are_still_being_found():
    cluster, relay = with_two_bystanders()
    delay_jobs(cluster, 1, lambda job: isinstance(job, RouteBatch) and job.jobs[0].deployment == "c")
    put(cluster, "b", relay, pps=1)
    cluster.until(lambda: not crosses(cluster, "a", relay))
    assert crosses(cluster, "c", relay) and not cluster.leader.state.pending("c")
    cluster.until(lambda: cluster.deployment("b").live_version)
    cluster.expect_nothing_lost()


def test_a_switch_stays_in_service_if_a_detour_is_turned_down_after_its_claim(monkeypatch):
    cluster, relay = with_two_bystanders()
    unsafe, pipelines = (Reason("registers", "No safe standby."),), cluster.pipelines()
    monkeypatch.setattr(standbys, "lost_standbys", lambda *_: unsafe)
    serial = cluster.leader.state.serial
    put(cluster, "b", relay, pps=1)
    assert not generations_until(cluster, lambda: cluster.leader.state.node(relay).blocked)
    assert cluster.leader.state.node(relay).blocked == unsafe
    assert cluster.situation.in_service(relay) and cluster.pipelines() == pipelines
    assert claims_since(cluster, serial) == [(relay,)]
    monkeypatch.undo()
    cluster.until(lambda: cluster.deployment("b").live_version, within_s=60)
    cluster.expect_nothing_lost()


def test_a_crowd_of_first_versions_is_loaded_in_one_claim_however_its_placements_are_spread_in_time():
    cluster, names = Scenario(small_clos(pods=4, racks=3)), "abcdefghij"
    delay_jobs(cluster, 0.2, lambda job: isinstance(job, SituationJob))
    for name in names:
        cluster.send_version(name, cluster.build(name, "x", blocks=1, pps=1))
    cluster.until(lambda: count_live(cluster) == len(names))
    assert len(claims_since(cluster, 0)) == 1


def test_a_crowd_of_first_versions_keeps_off_the_switches_that_running_deployments_cross():
    roomy = replace(MODEL, stages=24, tables_per_stage=16, route_entries=4096)
    cluster, names = Scenario(small_clos(pods=14, racks=3, planes=3, model=roomy)), "bcdefghijk"
    cluster.deploy("a", "x")
    delay_jobs(cluster, 0.1, lambda job: isinstance(job, SituationJob))
    for name in names:
        cluster.send_version(name, cluster.build(name, "x", blocks=1, pps=1))
    laid = generations_until(cluster, lambda: count_live(cluster) > len(names))
    assert laid == dict.fromkeys(names, 1)


@pytest.mark.parametrize(("out", "waiting"), [(1, 0), (2, 2)])
def test_a_placement_foresees_that_the_last_two_of_a_pods_four_ways_wait(out, waiting):
    cluster = Scenario(small_clos(planes=4))
    ways = [f"pod0-agg{plane}" for plane in range(4)]
    room = Occupancy(away=frozenset(ways[:out]), alternatives={each: [frozenset(ways)] for each in ways})
    wave = PlannedWave(Site(Network(cluster.fabric), cluster.build("a", "x").chain, room))
    assert wave.waiting.sum() == waiting


def test_an_edit_of_two_segments_on_a_full_fabric_flips_after_one_wave():
    """The copies of `b` leave room for a segment on each of two switches that cannot be out together."""
    cluster = packed_in_pairs([6, 4, *[9] * 15])
    serial = cluster.leader.state.serial
    assert cluster.submit("a", "yz", blocks=6, pps=1) is None
    cluster.until(lambda: cluster.deployment("a").serving == cluster.deployment("a").target)
    state = cluster.leader.state
    early = {copy.switch for _, copy in state.target(cluster.deployment("a")).copies() if not copy.late}
    assert early <= set(claims_since(cluster, serial)[0])
    cluster.expect_nothing_lost()


@pytest.mark.parametrize(("backup_mbps", "has_a_step"), [(900, False), (2.2, True)])
def test_the_detour_of_a_deployment_with_no_backups_needs_no_schedule_if_links_are_roomy(
    backup_mbps, has_a_step
):
    cluster = Scenario(ladder(backup_mbps=backup_mbps))
    put(cluster, "a", "p")
    cluster.until(lambda: cluster.deployment("a").live_version)
    rehearsal = Rehearsal(cluster.situation, frozenset())
    assert not rehearsal.harm_of_draining(role(cluster, "relay"))
    assert bool(rehearsal.schedule().steps) == has_a_step


def test_the_longest_chain_of_a_burst_that_fills_the_fabric_is_placed_early_although_it_is_split_last():
    cluster, names, placed = Scenario(small_clos(pods=5)), "abcdefghijklmnopqrstuvwz", list[str]()

    def is_for_a_placer(job: object) -> bool:
        if (
            isinstance(job, SituationJob)
            and job.work.func is find_placement
            and job.work.args[0] not in placed
        ):
            placed.append(job.work.args[0])
        return isinstance(job, CompileJob | SituationJob)

    delay_jobs(
        cluster, 2, lambda job: isinstance(job, CompileJob) and job.name == "z" and not job.limits.carving
    )
    delay_jobs(cluster, 0.1, is_for_a_placer)
    for name in names:
        cluster.send_version(name, cluster.build(name, "xyz" if name == "z" else "x", blocks=2, pps=1))
    cluster.until(lambda: len(placed) == len(names))
    assert placed[-1] != "z"
