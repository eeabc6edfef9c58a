"""A count that a client has been shown never falls, and a busy planner does not hold it back."""

from collections import Counter

import pytest

from tasuki.control.views import DeploymentCounts, PacketCounts, drops
from tasuki.forwarding import NodeMachine
from tasuki.rollout import RouteBatch, Situation
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import cut_links, send_across
from tests.rollout.test_partitions import RACKS, idle
from tests.rollout.test_slow_workers import SlowJobs


def shown(cluster: Scenario) -> Counter[str]:
    return PacketCounts().of(cluster.situation, cluster.leader.reconciler.stored)["a"]


def stale_counts_s(situation: Situation, deployment: str) -> float | None:
    return DeploymentCounts({}, situation.counted).ages(situation, deployment)["stale_counts_s"]


def restart_the_racks(cluster: Scenario) -> None:
    for port in cluster.build("a", "xy").chain.service.ports:
        cluster.wiring.kill(port.endpoint)
        cluster.wiring.start(port.endpoint)


def cluster_with_a_planner_that_waits() -> tuple[Scenario, SlowJobs]:
    cluster = Scenario()
    cluster.deploy("a", "xy")
    slow = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch))
    cluster.send_version("b", cluster.build("b", "x"))
    cluster.until(lambda: slow.held)
    return cluster, slow


@pytest.mark.parametrize("seconds", [2.0, 2.3, 2.6, 2.9])
def test_counts_once_shown_outlive_the_leader_and_the_nodes_together(seconds):
    cluster = Scenario()
    cluster.deploy("a", "xy")
    cluster.wait(seconds)
    before = shown(cluster)
    restart_the_racks(cluster)
    cluster.leader = None
    cluster.settle()
    assert shown(cluster) >= before > Counter()


def test_counts_do_not_wait_for_the_planner_and_do_not_fall_when_its_step_ends():
    cluster, slow = cluster_with_a_planner_that_waits()
    cluster.wait(3)
    idle(cluster, 2)
    assert slow.held
    assert shown(cluster)["entered"] == len(cluster.promises.packets)
    slow.finish()
    for _ in range(20):
        cluster.leader.work()
        assert shown(cluster)["entered"] == len(cluster.promises.packets)
        cluster.tick(lambda: None)


def test_counts_lose_nothing_to_a_restart_before_the_planners_next_step():
    cluster = Scenario()
    cluster.deploy("a", "xy")
    with cluster.stalled():
        cluster.wait(2)
        idle(cluster, 1)
        restart_the_racks(cluster)
        idle(cluster, 1)
    cluster.settle()
    cluster.wait(2)
    idle(cluster, 2)
    assert shown(cluster)["entered"] == len(cluster.promises.packets)


def test_counts_say_that_they_are_stale_while_a_rack_counts_unheard():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2))
    cluster.deploy("b", "x", racks=(2, 4))
    cluster.wait(1)  # A simulated rack reports only while it has news.
    cluster.out_of_reach.add(RACKS[0])
    cluster.wait(20)
    assert stale_counts_s(cluster.situation, "a") == pytest.approx(20, abs=1)
    assert stale_counts_s(cluster.situation, "b") is None
    cluster.out_of_reach.clear()
    cluster.wait(1)
    assert stale_counts_s(cluster.situation, "a") is None


@pytest.mark.parametrize("is_missed", [True, False])
def test_counts_stay_stale_until_what_an_unheard_rack_has_counted_is_shown(is_missed):
    cluster, counts = Scenario(), PacketCounts()
    cluster.deploy("a", "x")
    rack = cluster.wiring.processes[RACKS[0]]
    if is_missed:
        cluster.out_of_reach.add(RACKS[0])
    else:
        rack.report = lambda **_: None
    cluster.wait(20)
    idle(cluster, 1)
    with cluster.stalled():
        cluster.out_of_reach.clear()
        vars(rack).pop("report", None)
        rack.stirred = True
        idle(cluster, 0.5)
    for _ in range(20):
        summed = counts.of(cluster.situation, cluster.leader.reconciler.stored)
        is_whole = summed["a"]["entered"] == len(cluster.promises.packets)
        assert is_whole or summed.ages(cluster.situation, "a")["stale_counts_s"] > 19
        cluster.tick(lambda: None)
    assert stale_counts_s(cluster.situation, "a") is None


def cut_between_pods(cluster: Scenario) -> None:
    switches = cluster.fabric.switches
    pod = switches[cluster.fabric.neighbours[RACKS[0]][0]].domain
    for link in cluster.fabric.links:
        if (switches[link.a].domain == pod) != (switches[link.b].domain == pod):
            cut_links(cluster, link.a, [link.b])
    cluster.wiring.long_silent.update(switches)


@pytest.mark.parametrize("routing_s", [2, 3, 4, 5, 9])
def test_packets_that_wait_for_slow_routes_are_shown_within_5_s_and_dropped_within_20_s(routing_s):
    cluster = Scenario(small_clos(pods=3, spines=4))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    idle(cluster, 1)
    cut_between_pods(cluster)
    sent_s = cluster.now_s
    send_across(cluster, 20)
    idle(cluster, 2.5)
    slow = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch))
    cluster.after(routing_s, slow.finish)
    follow_until_dropped(cluster, 20, sent_s)


def test_packets_that_wait_for_the_probes_of_a_cut_are_shown_within_5_s_and_dropped_within_20_s(monkeypatch):
    cluster = Scenario(small_clos(pods=3, spines=4))
    cluster.deploy("a", "x", racks=(0, 2, 4))
    idle(cluster, 1)
    cut_between_pods(cluster)
    monkeypatch.setattr(NodeMachine, "probed", lambda _: {})
    cluster.after(12, monkeypatch.undo)
    send_across(cluster, 20)
    follow_until_dropped(cluster, 20, cluster.now_s)


def follow_until_dropped(cluster: Scenario, packets: int, sent_s: float) -> None:
    while (counts := shown(cluster))["no_path"] < packets:
        assert cluster.now_s < sent_s + 20
        assert cluster.now_s < sent_s + 5 or counts["no_path"] + counts["waiting"] == packets
        cluster.tick(lambda: None)
    assert cluster.now_s > sent_s + 13
    idle(cluster, 1)
    assert shown(cluster)["waiting"] == 0


def test_counts_are_not_stale_for_a_rack_that_is_dead():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2))
    cluster.wiring.kill(RACKS[0])
    cluster.wait(20)
    assert stale_counts_s(cluster.situation, "a") is None


def age_s(cluster: Scenario) -> float:
    return cluster.now_s - cluster.leader.reconciler.counted.until_s


def test_stored_counts_are_dated_by_the_reports_that_they_hold():
    cluster, _ = cluster_with_a_planner_that_waits()
    for flow in (cluster.wait, lambda seconds: idle(cluster, seconds)):
        flow(6)
        assert age_s(cluster) < 1.5
    with cluster.stalled():
        cluster.wait(10)
    assert age_s(cluster) > 10
    cluster.wait(2)
    assert age_s(cluster) < 1.5


def test_a_leader_that_wakes_does_not_take_the_reports_from_before_its_pause_for_new():
    cluster = Scenario()
    cluster.deploy("a", "xy")
    cluster.now_s += 10
    cluster.leader.work()
    assert age_s(cluster) >= 10
    idle(cluster, 1)
    assert age_s(cluster) < 1


def new_leader_with_a_rack_long_unheard() -> tuple[Scenario, float]:
    """Returns it with the time at which the rack went out of reach."""
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2))
    cluster.deploy("b", "x", racks=(2, 4))
    cluster.out_of_reach.add(RACKS[0])
    began_s = cluster.now_s
    cluster.wait(20)
    cluster.leader = None
    cluster.until(lambda: cluster.leader and RACKS[0] in cluster.situation.observed.down)
    return cluster, began_s


def test_a_new_leader_says_at_once_that_counts_are_stale_if_it_has_never_heard_their_rack():
    cluster, _ = new_leader_with_a_rack_long_unheard()
    assert stale_counts_s(cluster.situation, "a") is not None
    assert stale_counts_s(cluster.situation, "b") is None


def test_a_new_leader_knows_how_stale_counts_are():
    cluster, began_s = new_leader_with_a_rack_long_unheard()
    assert 0 <= stale_counts_s(cluster.situation, "a") - (cluster.now_s - began_s) <= 3


def test_a_new_leader_knows_how_stale_a_rack_is_that_fell_silent_with_no_leader():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 2))
    cluster.out_of_reach.add(RACKS[0])
    cluster.wait(10)
    cluster.out_of_reach.clear()
    cluster.wait(10)
    cluster.leader, cluster.has_election, began_s = None, False, cluster.now_s
    cluster.out_of_reach.add(RACKS[0])
    cluster.wait(20)
    cluster.has_election = True
    for _ in range(2):
        cluster.leader = None
        cluster.until(lambda: cluster.leader and RACKS[0] in cluster.situation.observed.down)
        for _ in range(2):
            assert 0 <= stale_counts_s(cluster.situation, "a") - (cluster.now_s - began_s) <= 3
            cluster.wait(3)


def test_counts_are_dated_by_a_racks_last_report_and_not_by_when_it_was_missed():
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.wait(1)
    rack, began_s = cluster.wiring.processes[RACKS[0]], cluster.now_s
    rack.report = lambda **_: None  # Its stream is dead, and it still answers keepalives.
    cluster.wait(6)
    assert stale_counts_s(cluster.situation, "a") >= 6
    cluster.out_of_reach.add(RACKS[0])
    cluster.wait(4)
    assert stale_counts_s(cluster.situation, "a") >= cluster.now_s - began_s


def test_drops_say_that_they_are_stale_as_a_status_does():
    cluster, _ = new_leader_with_a_rack_long_unheard()
    counts = DeploymentCounts({name: Counter(too_big=1) for name in "ab"}, cluster.situation.counted)
    rows = drops(cluster.situation, counts, None)
    assert {row.deployment: bool(row.stale_counts_s) for row in rows} == {"a": True, "b": False, None: True}


def test_drops_say_that_they_are_stale_where_no_drop_is_known_yet():
    situation = new_leader_with_a_rack_long_unheard()[0].situation
    rows = drops(situation, DeploymentCounts({}, situation.counted), None)
    assert {(row.deployment, row.packets) for row in rows if row.stale_counts_s >= 19} == {
        ("a", 0),
        (None, 0),
    }
