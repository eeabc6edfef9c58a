"""A write that a switch cannot apply keeps its own deployment on its hosts, and leaves no other waiting."""

from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import pytest
from structlog.testing import capture_logs

from tasuki.emulator.device.replicas import Replicas
from tasuki.forwarding.feeds import take_feed
from tasuki.rollout import Stage, hosts_of, intent
from tasuki.writes import feeding
from tests.rollout.scenario import Scenario
from tests.rollout.test_drains_end import ask_for, progress_of
from tests.rollout.test_partitions import idle, is_live
from tests.simulator.promises import ONE_VERSION, BrokenPromiseError
from tests.simulator.writes import Replica, WritingLeader, WritingWorld
from tests.support.known_issues import expect_once_mended, known_issue


class Failing(Scenario, WritingWorld):
    """Its switches' real queues take the feeds, and those of deployment `a` fail while it `is_failing`."""

    is_failing = is_slow = False

    def _deliver_feeds(self) -> None:
        feeds, self.feeds = [] if self.is_slow else self.feeds, []
        for node, feed, sender in feeds:
            machine = self.wiring.processes[node].machine
            runner = machine.runner(feed.generation, feed.segment)
            if runner and self.is_failing and feed.records and runner.binding.segment.startswith("a:"):
                sender.writer.hear(node, answer_of_a_switch_that_fails(feed))
            elif runner:
                *_, fed = take_feed(feed, runner)
                sender.writer.hear(node, fed)


class FullReplica(Replica):
    def apply(self, record):
        raise MemoryError


def answer_of_a_switch_that_fails(feed):
    runner, answers = SimpleNamespace(replica=FullReplica(()), stamp=0), []
    runner.replica.through = feed.after
    with capture_logs():
        Replicas(SimpleNamespace(runner=lambda *_: runner)).feed(feed, answers.append)
    [answer] = answers
    return answer


def with_a_write_that_fails(
    *, is_slow: bool = False, earlier_writes: tuple[str, ...] = (), awaits_return: bool = False
) -> Failing:
    """If it `awaits_return`, `a` is back from its detour round `b`. New routes begin their feeds afresh."""
    cluster = Failing()
    cluster.deploy("a", "xy")
    cluster.deploy("b", "z")
    cluster.until(lambda: not (awaits_return and cluster.leader.state.current("a").missing))
    for table in earlier_writes:
        cluster.leader.write("a", {(table, 1): 1})
        cluster.until(lambda: not cluster.leader.asked)
    cluster.is_failing, cluster.is_slow = True, is_slow
    cluster.leader.write("a", {("repeated", 0): 1})
    cluster.leader.writer._unsaved.clear()  # Its caller has given up.
    cluster.leader.asked.clear()
    cluster.wait(1)
    return cluster


def test_a_drain_is_blocked_and_says_why_until_new_hosts_can_apply_the_writes_that_are_live():
    cluster = with_a_write_that_fails(earlier_writes=("repeated",))
    ask_for(cluster, "m", [switch := hosts_of(cluster.situation, cluster.deployment("a"))[0]])
    cluster.until(lambda: progress_of(cluster, "m").state == "blocked", within_s=10)
    assert [(each.code, each.subjects) for each in progress_of(cluster, "m").blocked[switch]] == [
        ("writes", ("a",))
    ]
    cluster.wait(5)
    cluster.is_failing = False
    cluster.until(lambda: progress_of(cluster, "m").state == "ready", within_s=60)
    cluster.expect_nothing_lost()


@known_issue("Switches apply a deployment's writes in turn, and the leader takes none back.")
def test_a_write_goes_live_behind_one_that_no_switch_can_apply(monkeypatch):
    cluster = Failing()
    cluster.deploy("a", "xy")
    apply, first = Replica.apply, []

    def apply_all_but_the_first(replica, record):
        first.append(record)
        if record == first[0]:
            raise MemoryError
        return apply(replica, record)

    def deliver_through_the_switches_queues() -> None:
        feeds, cluster.feeds = cluster.feeds, []
        for node, feed, sender in feeds:
            Replicas(cluster.wiring.processes[node].machine).feed(feed, partial(sender.writer.hear, node))

    with monkeypatch.context() as patch, capture_logs():
        patch.setattr(Replica, "apply", apply_all_but_the_first)
        patch.setattr(cluster, "_deliver_feeds", deliver_through_the_switches_queues)
        for key in range(2):
            cluster.leader.write("a", {("repeated", key): 1})
            cluster.wait(5)
        unanswered = len(cluster.leader.asked)
    assert first
    cluster.until(lambda: not cluster.leader.asked)
    expect_once_mended(unanswered < 2)


def test_a_drain_goes_ahead_once_the_deployment_is_deleted():
    cluster = with_a_write_that_fails(earlier_writes=("repeated",))
    ask_for(cluster, "m", [hosts_of(cluster.situation, cluster.deployment("a"))[0]])
    cluster.until(lambda: progress_of(cluster, "m").state == "blocked", within_s=10)
    del cluster.promises.acknowledged["a"]
    cluster.change(intent.delete, "a", "operator")
    cluster.until(lambda: progress_of(cluster, "m").state == "ready")


def test_another_deployments_edit_goes_live_on_other_switches():
    """Its switches are already draining when the failure comes to be known."""
    cluster = with_a_write_that_fails(is_slow=True)
    assert cluster.submit("b", "w") is None
    cluster.until(lambda: cluster.leader.state.pending("a"))
    cluster.is_slow = False
    cluster.until(lambda: cluster.deployment("b").live_version == 2, within_s=60)


def test_a_first_write_does_not_wait_for_routes_that_a_busy_switch_has_yet_to_take():
    cluster = Failing()
    cluster.deploy("a", "xy")
    serving = cluster.leader.state.current("a")
    ask_for(cluster, "m", [serving.hosts[0][0]])
    cluster.until(lambda: progress_of(cluster, "m").state == "ready")
    feeding, situation = cluster.leader.writer.deployment("a").feeding, cluster.situation
    current = cluster.leader.state.current("a")
    untaken = replace(serving, number=current.number + 100, stage=Stage.PENDING, release=current.release)
    cluster.leader.writer.deployment("a").follow = lambda *_: None
    feeding.follow(situation, [current, untaken])
    cluster.leader.write("a", {("repeated", 0): 1})
    cluster.until(lambda: not cluster.leader.asked, within_s=5)
    assert feeding.lagging == [untaken.number]


def a_spine_of(cluster: Failing) -> str:
    return min(name for name in cluster.leader.state.current("a").routing.carrying if "spine" in name)


@pytest.mark.parametrize("has_a_new_leader", [False, True])
@pytest.mark.parametrize("earlier_writes", [(), ("repeated",), ("repeated", "t0"), ("repeated", "t1")])
def test_a_transit_switch_is_drained_while_a_write_is_failing(earlier_writes, has_a_new_leader):
    """The simulator holds each packet to the writes that had been answered when it entered."""
    cluster = with_a_write_that_fails(earlier_writes=earlier_writes)
    if has_a_new_leader:
        cluster.leader = WritingLeader(cluster)
    ask_for(cluster, "m", [a_spine_of(cluster)])
    cluster.until(lambda: progress_of(cluster, "m").state == "ready", within_s=10)
    cluster.wait(1)
    cluster.is_failing = False
    cluster.expect_nothing_lost()


@pytest.mark.parametrize("has_a_new_leader", [False, True])
@pytest.mark.parametrize("host", range(4))
def test_a_switch_that_runs_a_segment_is_drained_though_a_write_fails(host, has_a_new_leader):
    cluster = with_a_write_that_fails()
    if has_a_new_leader:
        cluster.leader = WritingLeader(cluster)
    ask_for(cluster, "m", [cluster.leader.state.current("a").hosts[host // 2][host % 2]])
    cluster.until(lambda: progress_of(cluster, "m").state == "ready", within_s=15)
    cluster.is_failing = False
    cluster.expect_nothing_lost()


@pytest.mark.parametrize("segments", ["xy", "xw", "uvw"])
def test_edits_go_live_though_a_write_fails(segments):
    cluster = with_a_write_that_fails()
    for entries, keeps_entries in (("kept", True), ("replaced", False)):
        cluster.share_keeping_entries = float(keeps_entries)
        assert cluster.submit("a", segments, entries=entries, blocks=2 if "u" in segments else 5) is None
        cluster.until(lambda: is_live(cluster, "a"), within_s=15)
        cluster.wait(5)
        assert bool(cluster.leader.writer.failing) == keeps_entries
    cluster.expect_nothing_lost()


def test_routes_are_repaired_when_a_transit_switch_dies_while_a_write_is_failing():
    cluster = with_a_write_that_fails(earlier_writes=("repeated",))
    cluster.fail_node(spine := a_spine_of(cluster), "kill", 100)
    cluster.until(lambda: spine not in cluster.leader.state.current("a").routing.lasting, within_s=3)


def test_the_drain_says_why_if_the_hosts_take_no_feed_at_all():
    cluster = with_a_write_that_fails(earlier_writes=("repeated",))
    cluster.is_slow = True
    ask_for(cluster, "m", [spine := a_spine_of(cluster)])
    cluster.until(lambda: progress_of(cluster, "m").state == "blocked", within_s=15)
    assert [each.code for each in progress_of(cluster, "m").blocked[spine]] == ["writes"]


class FailingNowAndThen(WritingWorld):
    """For some seconds at a time, half of the switches can apply no write."""

    full: frozenset[str] = frozenset()
    until_s = 0.0

    def storm(self) -> None:
        if self.now_s > self.until_s + 1:
            self.full = frozenset(name for name in sorted(self.fabric.switches) if self.rng.random() < 0.5)
            self.until_s = self.now_s + self.rng.uniform(1, 5)
        super().storm()

    def _deliver_feeds(self) -> None:
        feeds, self.feeds = self.feeds, []
        for node, feed, sender in feeds:
            if feed.records and node in self.full and self.now_s < self.until_s:
                sender.writer.hear(node, answer_of_a_switch_that_fails(feed))
            else:
                self.feeds.append((node, feed, sender))
        super()._deliver_feeds()


@pytest.mark.parametrize("seed", range(8))
def test_every_promise_holds_while_writes_fail_now_and_then(seed):
    FailingNowAndThen.of(seed, "roomy").run()


def test_the_checks_notice_routes_that_are_committed_before_they_are_level(monkeypatch):
    monkeypatch.setattr(feeding._Audience, "is_level_with", lambda *_: True)
    with pytest.raises(BrokenPromiseError, match=ONE_VERSION):
        for seed in range(100):
            FailingNowAndThen.of(seed, "roomy").run()


def test_a_feed_that_keeps_failing_is_sent_ever_more_seldom():
    cluster, sent = with_a_write_that_fails(awaits_return=True), []
    deliver = cluster._deliver_feeds

    def count_and_deliver():
        sent.extend(node for node, feed, _ in cluster.feeds if feed.records)
        deliver()

    cluster._deliver_feeds = count_and_deliver
    cluster.wait(10)
    assert 1 <= sent.count(sent[0]) <= 5


class Deadly(Scenario, WritingWorld):
    """A switch that is fed a write dies, and restarts, until so many have died."""

    deaths = most_deaths = 0

    def _deliver_feeds(self) -> None:
        for node in sorted({node for node, feed, _ in self.feeds if feed.records}):
            if self.deaths < self.most_deaths and node in self.wiring.processes:
                self.deaths += 1
                self.fail_node(node, "kill", 0.5)
        super()._deliver_feeds()


def with_a_deadly_write(most_deaths: int) -> Deadly:
    cluster = Deadly()
    cluster.deploy("a", "x")
    cluster.most_deaths = most_deaths
    cluster.leader.write("a", {("repeated", 0): 1})
    cluster.leader.writer._unsaved.clear()  # Its caller has given up.
    cluster.leader.asked.clear()
    return cluster


def test_a_write_that_kills_its_switches_is_tried_ever_more_seldom():
    cluster = with_a_deadly_write(most_deaths=1000)
    idle(cluster, 40)
    assert cluster.deaths <= 3 * len(cluster.leader.state.release(cluster.deployment("a").serving).hosts[0])
    assert cluster.leader.writer.failing
    cluster.most_deaths = 0
    idle(cluster, 45)
    assert cluster.leader.writer.deployment("a").feeding.live == 1
    assert not cluster.leader.writer.failing


def test_a_write_is_not_held_back_because_all_its_switches_once_died_with_it():
    cluster = with_a_deadly_write(most_deaths=2)
    idle(cluster, 5)
    assert (cluster.deaths, cluster.leader.writer.failing) == (2, frozenset())
    assert not cluster.leader.state.pending("a")
