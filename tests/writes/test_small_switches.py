"""Switches with room for few old rows, as stock ones are, slow a fast writer down and never stop it."""

from typing import ClassVar

import pytest

from tasuki.forwarding.feeds import Fed, take_feed
from tasuki.rollout import packet_counts
from tests.rollout.scenario import Scenario
from tests.simulator import writes
from tests.simulator.writes import WritingWorld

ROOM = 12


class SmallReplica(writes.Replica):
    """With its `peers`, it has room for `ROOM` records above the floors that are in force."""

    def __init__(self, tables):
        super().__init__(tables)
        self.kept, self.peers = [], []

    def clear(self):
        super().clear()
        self.kept = []

    def apply(self, record):
        assert record.revision > max(self.kept, default=0)
        if sum(len(each.kept) for each in self.peers) >= ROOM:
            raise MemoryError
        self.kept += [record.revision] * (record.revision > self.floor)
        return super().apply(record)

    def publish(self):
        self.kept = [revision for revision in self.kept if revision > self.floor]
        return super().publish()


class Small(Scenario, WritingWorld):
    """Nothing is forgotten by its age."""

    history_limits: ClassVar = {"history_s": 1e6}
    is_slow = False

    def _deliver_feeds(self) -> None:
        feeds, self.feeds = [] if self.is_slow else self.feeds, []
        for node, feed, sender in feeds:
            process = self.wiring.processes[node]
            if runner := process.machine.runner(feed.generation, feed.segment):
                runners = (process.machine.runner(number, feed.segment) for number in process.routes)
                segment = runner.binding.segment
                runner.replica.peers = {r.replica for r in runners if r and r.binding.segment == segment}
                try:
                    *_, fed = take_feed(feed, runner)
                except MemoryError:
                    through = runner.replica.through
                    fed = Fed(feed.number, feed.generation, feed.segment, through, 0, has_failed=True)
                sender.writer.hear(node, fed)


class Ageing(Small):
    history_limits: ClassVar = {"history_s": 5}


@pytest.fixture(autouse=True)
def _small_replicas(monkeypatch):
    monkeypatch.setattr(writes, "Replica", SmallReplica)


@pytest.fixture
def cluster():
    small = Small()
    small.deploy("a", "xy")
    return small


def write_a_backlog(cluster, table, count=4 * ROOM):
    """Each write is saved by itself, and so has a record of its own."""
    cluster.is_slow = True
    for value in range(1, count + 1):
        cluster.leader.write("a", {(table, 0): value})
        cluster.until(lambda: cluster.leader.writer.deployment("a").feeding.revision == value)  # noqa: B023
    cluster.is_slow = False


@pytest.mark.parametrize("table", ["repeated", "t0", "t1"])
def test_more_writes_at_once_than_a_switch_has_room_for_all_go_live(cluster, table):
    write_a_backlog(cluster, table)
    cluster.until(lambda: not cluster.leader.asked, within_s=25)
    cluster.expect_nothing_lost()


def test_new_hosts_catch_up_with_more_writes_than_they_have_room_for(cluster):
    write_a_backlog(cluster, "repeated")
    cluster.share_keeping_entries = 1.0
    assert cluster.submit("a", "uw") is None
    cluster.until(lambda: not cluster.leader.asked and cluster.deployment("a").live_version == 2, within_s=25)
    cluster.expect_nothing_lost()


@pytest.mark.parametrize("count", [ROOM - 4, ROOM, 2 * ROOM])
def test_an_edit_of_entries_goes_live_although_the_old_version_has_taken_the_room(count):
    cluster = Ageing()
    cluster.deploy("a", "xy")
    write_a_backlog(cluster, "repeated", count)
    cluster.wait(0.5)
    cluster.share_keeping_entries = 1.0
    assert cluster.submit("a", "xy", entries="other") is None
    cluster.until(lambda: cluster.leader.writer.failing)
    cluster.until(lambda: not cluster.leader.asked and cluster.deployment("a").live_version == 2, within_s=25)
    cluster.expect_nothing_lost()


def test_a_silent_rack_keeps_no_old_rows_on_the_switches(cluster):
    rack = cluster.leader.state.target(cluster.deployment("a")).chain.service.ports[-1].endpoint
    cluster.wiring.long_silent.add(rack)
    cluster.fail_node(rack, "pause", 1000)
    cluster.until(lambda: rack in cluster.leader.state.current("a").invited, within_s=30)
    write_a_backlog(cluster, "repeated")
    cluster.until(lambda: not cluster.leader.asked, within_s=25)
    assert not packet_counts(cluster.leader.state)["a"]["too_late"]
