"""What a failure has cost is known from the dead links, with no step of the planner."""

from dataclasses import replace

import pytest
from msgspec import structs

from tasuki.control.views import PacketCounts
from tasuki.rollout import Damage, Situation, intent, packet_counts
from tests.rollout.scenario import Scenario, observed_with


@pytest.fixture
def cluster() -> Scenario:
    cluster = Scenario()
    cluster.deploy("a", "xy")
    cluster.wait(1)
    return cluster


def run_without_planning(cluster: Scenario, ticks: int) -> None:
    with cluster.stalled():
        for _ in range(ticks):
            cluster.tick(cluster.send_packets)


def kill_with_packets_inside(cluster: Scenario, segment: int) -> None:
    host = cluster.leader.state.current("a").hosts[segment][0]
    cluster.wiring.processes[host].paused = True
    run_without_planning(cluster, 2)
    cluster.wiring.kill(host)


@pytest.mark.parametrize("segments", [(0,), (1,), (0, 1)])
def test_losses_counted_at_the_dead_links_equal_the_final_count(cluster, segments):
    for segment in segments:
        kill_with_packets_inside(cluster, segment)
    run_without_planning(cluster, 10)
    assert not Damage(cluster.situation).has_uncounted_losses()
    [lost] = Damage(cluster.situation).known_losses().values()
    assert PacketCounts().of(cluster.situation, cluster.leader.state)["a"]["switch_failure"] == lost > 0
    cluster.settle()
    counts = packet_counts(cluster.leader.state)["a"]
    assert counts["switch_failure"] == lost
    assert lost + counts["no_path"] == sum(not packet.delivered for packet in cluster.promises.packets)


def without_news_of_one_end(situation: Situation) -> Situation:
    number, reports = situation.state.current("a").number, dict(situation.observed.reports)
    node = next(name for name, r in reports.items() if number in r.generations and r.generations[number].cut)
    unaware = replace(reports[node].generations[number], severed={})
    reports[node] = structs.replace(reports[node], generations={number: unaware})
    return replace(situation, observed=observed_with(situation, reports))


def test_losses_are_unknown_until_every_live_end_has_reported_and_known_losses_stay_counted(cluster):
    kill_with_packets_inside(cluster, 0)
    run_without_planning(cluster, 10)
    partial = without_news_of_one_end(cluster.situation)
    assert Damage(partial).has_uncounted_losses()
    assert not Damage(partial).known_losses()
    [lost] = Damage(cluster.situation).known_losses().values()
    cluster.leader.work()
    partial = replace(partial, state=cluster.leader.state)
    assert Damage(partial).has_uncounted_losses()
    assert PacketCounts().of(partial, partial.state)["a"]["switch_failure"] == lost > 0


def test_losses_at_a_dead_endpoint_wait_for_the_final_count(cluster):
    cluster.wiring.kill(min(cluster.fabric.endpoints))
    run_without_planning(cluster, 10)
    assert Damage(cluster.situation).has_uncounted_losses()


def test_reads_do_not_wait_for_the_losses_of_a_deployment_that_is_wholly_out_of_reach(cluster):
    for node in cluster.leader.state.current("a").routing.entries:
        cluster.wiring.kill(node)
    run_without_planning(cluster, 10)
    hit = Damage(cluster.situation).hit
    assert Damage(cluster.situation).has_uncounted_losses()
    cluster.wait(1)
    assert Damage(cluster.situation).hit == hit
    assert not Damage(cluster.situation, hit).has_uncounted_losses()


def test_the_losses_of_a_repair_under_way_are_waited_for(cluster):
    cluster.wiring.kill(min(cluster.fabric.endpoints))
    cluster.until(lambda: cluster.leader.state.pending("a"))
    assert Damage(cluster.situation, Damage(cluster.situation).hit).has_uncounted_losses()


def test_reads_do_not_wait_for_the_losses_of_a_deleted_deployment(cluster):
    cluster.wiring.kill(min(cluster.fabric.endpoints))
    run_without_planning(cluster, 10)
    assert Damage(cluster.situation).has_uncounted_losses()
    del cluster.promises.acknowledged["a"]
    cluster.change(intent.delete, "a", "tenant")
    assert Damage(cluster.situation).hit
    assert not Damage(cluster.situation).has_uncounted_losses()
