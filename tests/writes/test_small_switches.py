"""Switches with room for few old rows, as stock ones are, slow a fast writer down and never stop it."""

from typing import ClassVar

import pytest

from tasuki.forwarding.feeds import Fed, take_feed
from tests.rollout.scenario import Scenario
from tests.simulator import writes
from tests.simulator.writes import WritingWorld

ROOM = 12


class SmallReplica(writes.Replica):
    """It has room for `ROOM` records above the floor that is in force."""

    def __init__(self, tables):
        super().__init__(tables)
        self._kept = []

    def clear(self):
        super().clear()
        self._kept = []

    def apply(self, record):
        assert record.revision > max(self._kept, default=0)
        if len(self._kept) >= ROOM:
            raise MemoryError
        self._kept.append(record.revision)
        return super().apply(record)

    def publish(self):
        self._kept = [revision for revision in self._kept if revision > self.floor]
        return super().publish()


class Small(Scenario, WritingWorld):
    """Nothing is forgotten by its age."""

    history_limits: ClassVar = {"history_s": 1e6}
    is_slow = False

    def _deliver_feeds(self) -> None:
        feeds, self.feeds = [] if self.is_slow else self.feeds, []
        for node, feed, sender in feeds:
            if runner := self.wiring.processes[node].machine.runner(feed.generation, feed.segment):
                try:
                    *_, fed = take_feed(feed, runner)
                except MemoryError:
                    through = runner.replica.through
                    fed = Fed(feed.number, feed.generation, feed.segment, through, 0, has_failed=True)
                sender.writer.hear(node, fed)


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(writes, "Replica", SmallReplica)
    small = Small()
    small.deploy("a", "xy")
    return small


def write_a_backlog(cluster, table):
    """Each write is saved by itself, and so has a record of its own."""
    cluster.is_slow = True
    for value in range(1, 4 * ROOM):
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
