"""Writes do not depend on the time of day, or on how long they have queued."""

from dataclasses import replace
from typing import ClassVar

from tasuki.writes import writer
from tests.rollout.scenario import small_clos
from tests.rollout.test_open_waits import Writing
from tests.support.known_issues import KnownIssueError, known_issue


def test_a_write_waits_to_be_live_although_the_clock_was_set_back():
    cluster = Writing(small_clos())
    cluster.deploy("a", "x")
    machine, set_back_s = cluster.leader.writer, cluster.now_s - 2 * writer.LONGEST_WAIT_S
    cluster.leader.write("a", {("repeated", 0): 1})
    assert any(isinstance(each, writer.SaveWrites) for each in machine.advance(set_back_s))
    machine.saved()
    assert {type(each) for each in machine.advance(set_back_s)} == {writer.SendFeed}


class WithTheUsualHistory(Writing):
    history_limits: ClassVar = {}


def test_a_repeat_does_not_grow_too_old_while_it_waits_for_its_turn():
    cluster = WithTheUsualHistory(small_clos())
    cluster.deploy("a", "x")
    machine, arrived_s = cluster.leader.writer, cluster.now_s + 100
    machine.follow(replace(cluster.situation, now_s=arrived_s))
    with machine.keeping_receipt("waiting"):
        machine.follow(replace(cluster.situation, now_s=arrived_s + 60))
        machine.deployment("a").forgotten_s = arrived_s + 60
        assert not machine.may_have_forgotten("a", "waiting", age_s=61)
        assert machine.may_have_forgotten("a", "waiting", age_s=150)
        assert machine.may_have_forgotten("a", "just arrived", age_s=61)


@known_issue("Nothing tells the next leader that the write had only waited.")
def test_a_write_that_had_long_waited_for_a_dead_leader_is_made_by_the_next():
    cluster = WithTheUsualHistory(small_clos())
    cluster.deploy("a", "x")
    machine, arrived_s = cluster.leader.writer, cluster.now_s + 100
    machine.follow(replace(cluster.situation, now_s=arrived_s))
    machine.deployment("a").forgotten_s = arrived_s
    if machine.may_have_forgotten("a", "never made", age_s=40):
        raise KnownIssueError
