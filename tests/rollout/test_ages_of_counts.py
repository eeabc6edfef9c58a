"""The age that counts are shown with is never less than the age of a packet which they lack."""

from collections.abc import Callable

import pytest

from tasuki import api
from tasuki.control import views
from tasuki.forwarding.reports import UNAWAITED_WITHIN_S
from tasuki.rollout import RouteBatch
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import send_across
from tests.rollout.test_partitions import RACKS, idle
from tests.rollout.test_shown_counts import cut_between_pods
from tests.rollout.test_slow_workers import SlowJobs

FLIGHT_S = 1.0
"""A packet may be so long on its way before anything has happened to it that could be counted."""


class Reader:
    """Sends a packet in each tick, and checks each status against the packets that are missing from it."""

    def __init__(self) -> None:
        self.cluster, self._sums = Scenario(small_clos(pods=3, spines=4)), views.PacketCounts()
        self.cluster.deploy("a", "x", racks=(0, 2, 4))
        self._have_racks_report()
        idle(self.cluster, 4)
        self._before = self._accounted_for(self.status())
        self._sent_s: list[float] = []
        self.oldest_s = 0.0

    def _have_racks_report(self) -> None:
        """A real rack reports every 2 s even if it has no news. A simulated one does not."""
        for rack in RACKS:
            process = self.cluster.wiring.processes[rack]
            process.stirred, process._last_report = True, None
        self.cluster.after(2, self._have_racks_report)

    def status(self) -> api.Deployment:
        situation = self.cluster.situation
        counts = self._sums.of(situation, self.cluster.leader.reconciler.stored)
        return views.deployment(situation, self.cluster.deployment("a"), counts, None)

    @staticmethod
    def _accounted_for(status: api.Deployment) -> int:
        return status.delivered + status.waiting + sum(status.drops.values())

    def run(self, seconds: float, each_tick: Callable[[], None] = lambda: None) -> None:
        for _ in range(round(seconds / self.cluster.tick_s)):
            send_across(self.cluster, 1)
            self._sent_s.append(self.cluster.now_s)
            self.cluster.tick(each_tick)
            status = self.status()
            missing_s = self._sent_s[self._accounted_for(status) - self._before :]
            lag_s = self.cluster.now_s - missing_s[0] if missing_s else 0.0
            assert lag_s <= status.counts_age_s + FLIGHT_S
            assert status.stale_counts_s == (status.counts_age_s if status.counts_age_s > 5 else None)
            self.oldest_s = max(self.oldest_s, status.counts_age_s)


def test_counts_of_a_healthy_cluster_have_an_age_within_the_promise():
    reader = Reader()
    reader.run(10)
    assert 0 < reader.oldest_s <= 4


def test_drops_that_are_swept_on_time_are_not_called_stale():
    reader = Reader()
    cut_between_pods(reader.cluster)
    reader.run(14)
    reader.oldest_s = 0
    reader.run(15)
    assert reader.oldest_s <= 5


@pytest.mark.parametrize("after_s", [0, 1, 2, 3, 4, 5, 6, 9])
def test_packets_whose_sweeps_wait_for_a_slow_step_are_shown_with_their_age(after_s):
    reader = Reader()
    cluster = reader.cluster
    cut_between_pods(cluster)
    reader.run(after_s)
    slow = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch))
    cluster.send_version("b", cluster.build("b", "x", racks=(0, 1)))
    reader.run(12)
    assert (reader.oldest_s <= 5) == (after_s >= 2)  # Before that, the step delays the repair too.
    slow.finish()
    reader.run(10)
    assert reader.status().stale_counts_s is None


@pytest.mark.parametrize("stalls_s", [1, 2, 3.5])
def test_delays_at_a_rack_and_in_the_leader_add_up(stalls_s):
    reader = Reader()
    cluster = reader.cluster
    for _ in range(3):
        cluster.out_of_reach.add(RACKS[2])
        reader.run(3)
        with cluster.stalled():
            cluster.out_of_reach.clear()
            reader.run(stalls_s)
        reader.run(0.5)


def test_the_age_is_unknown_until_a_new_leader_has_taken_counts_in():
    reader = Reader()
    cluster = reader.cluster
    cluster.leader = cluster.leader_type(cluster)
    cluster.now_s += 1
    assert (reader.status().counts_age_s, reader.status().stale_counts_s) == (None, 5)
    idle(cluster, 2)
    assert (reader.status().counts_age_s <= 5, reader.status().stale_counts_s) == (True, None)


def test_the_age_covers_a_drop_that_a_node_still_kept_as_its_controller_fell_silent():
    cluster, deaf_s = Reader().cluster, 4.0
    counts = views.PacketCounts().of(cluster.situation, cluster.leader.reconciler.stored, deaf_s=deaf_s)
    assert counts.ages(cluster.situation, "a")["counts_age_s"] >= deaf_s + UNAWAITED_WITHIN_S
