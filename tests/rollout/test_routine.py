"""What nobody waits for is put off, so a generation takes few messages, and no longer."""

from collections import Counter

import pytest

from tasuki.forwarding import NodeReport
from tests.rollout import test_ages_of_counts, test_dead_links
from tests.rollout.scenario import Scenario
from tests.simulator.control import Leader
from tests.simulator.nodes import Process


class ListeningLeader(Leader):
    def heard(self, report: NodeReport) -> NodeReport:
        self.world.messages["reports"] += 1
        return report


class CountingScenario(Scenario):
    leader_type = ListeningLeader

    def __init__(self, *, puts_off_routine: bool) -> None:
        self.puts_off_routine, self.messages = puts_off_routine, Counter()
        super().__init__()


def messages_of_an_edit(monkeypatch, *, puts_off_routine: bool) -> Counter[str]:
    cluster, apply = CountingScenario(puts_off_routine=puts_off_routine), Process.apply
    cluster.deploy("a", "x")
    cluster.come_to_rest()
    cluster.messages.clear()
    with monkeypatch.context() as patch:
        patch.setattr(Process, "apply", lambda *call: cluster.messages.update(["writes"]) or apply(*call))
        cluster.deploy("a", "x", entries="others")
        cluster.come_to_rest()
    [current] = cluster.leader.state.generations
    assert {number for process in cluster.wiring.processes.values() for number in process.routes} == {current}
    return cluster.messages


def test_a_generation_takes_fewer_writes_and_reports_and_still_leaves_nothing_behind(monkeypatch):
    at_once, put_off = (messages_of_an_edit(monkeypatch, puts_off_routine=each) for each in (False, True))
    assert put_off["writes"] < 0.85 * at_once["writes"]
    assert put_off["reports"] < 0.85 * at_once["reports"]


@pytest.mark.parametrize(
    "test",
    [
        test_dead_links.test_the_first_packets_at_a_cut_are_shown_within_5_s,
        test_ages_of_counts.test_counts_of_a_healthy_cluster_have_an_age_within_the_promise,
        test_ages_of_counts.test_drops_that_are_swept_on_time_are_not_called_stale,
    ],
)
def test_counts_are_as_fresh_when_routine_messages_are_put_off(monkeypatch, test):
    monkeypatch.setattr(Scenario, "puts_off_routine", True)
    test()
