"""A large history is forgotten early, but only once no packet can need it."""

from typing import ClassVar

import pytest

from tasuki.rollout import packet_counts
from tasuki.rollout.view.route_jobs import RouteBatch
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_slow_workers import SlowJobs
from tests.simulator.writes import TABLES, WritingWorld
from tests.support.known_issues import expect_once_mended, known_issue

MOST_BYTES = 9000


class Forgetful(WritingWorld):
    """Nothing is forgotten by its age, and a few dozen writes are a large history."""

    history_limits: ClassVar = {"history_s": 1e6, "most_history_bytes": MOST_BYTES}


class Rewriting(Scenario, Forgetful):
    def rewrite(self, name: str, seconds: float) -> bool:
        """Writes as a tenant's requests do. Says whether the history was ever full."""
        was_full = False
        for _ in range(round(seconds / self.tick_s)):
            if self.leader.writer.has_full_history(name):
                was_full = True
            else:
                self.leader.write(name, {(table, 0): next(self._values) for table in TABLES})
            self.tick(self.send_packets)
        return was_full


def test_a_steady_writer_never_waits_and_its_switches_forget_its_history():
    cluster = Rewriting()
    cluster.deploy("a", "xY", blocks=8)
    assert not cluster.rewrite("a", 30)
    assert cluster.leader.open("a").written_bytes > 3 * MOST_BYTES
    assert cluster.compactions >= 3
    cluster.expect_nothing_lost()


def test_a_writer_waits_while_buffered_packets_need_its_history_and_none_of_them_is_lost():
    cluster = Rewriting(small_clos(pods=3))
    cluster.deploy("a", "xy", blocks=8, copies=1)
    cluster.deploy("b", "z", racks=(0, 1))
    [first], [second] = cluster.leader.state.current("a").hosts
    assert first != second
    slow = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch))
    cluster.wiring.long_silent.add(second)
    cluster.wiring.cut |= {frozenset((second, each)) for each in cluster.fabric.neighbours[second]}
    assert cluster.rewrite("a", 13)
    assert not cluster.leader.writer.has_full_history("b")
    cluster.wiring.cut.clear()
    slow.finish()
    cluster.until(lambda: not cluster.leader.writer.has_full_history("a"))
    assert not packet_counts(cluster.leader.state)["a"]["too_late"]


@pytest.mark.parametrize("seed", range(8))
def test_no_packet_is_too_late_amid_edits_drains_and_failures(seed):
    world = Forgetful.of(seed)
    world.run()
    assert not any(each["too_late"] for each in packet_counts(world.leader.state).values())


@known_issue("A leader counts only the history that was written in its own term.")
def test_a_full_history_is_full_for_the_next_leader_too():
    cluster = Rewriting(small_clos(pods=3))
    cluster.deploy("a", "xy", blocks=8, copies=1)
    _, [second] = cluster.leader.state.current("a").hosts
    SlowJobs(cluster, lambda job: isinstance(job, RouteBatch))
    cluster.wiring.long_silent.add(second)
    cluster.wiring.cut |= {frozenset((second, each)) for each in cluster.fabric.neighbours[second]}
    cluster.rewrite("a", 13)
    assert cluster.leader.writer.has_full_history("a")
    cluster.leader = cluster.leader_type(cluster)
    cluster.leader.open("a")
    expect_once_mended(cluster.leader.writer.has_full_history("a"))
