"""Writes do not depend on the time of day."""

from tasuki.writes import writer
from tests.rollout.scenario import small_clos
from tests.rollout.test_open_waits import Writing


def test_a_write_waits_to_be_live_although_the_clock_was_set_back():
    cluster = Writing(small_clos())
    cluster.deploy("a", "x")
    machine, set_back_s = cluster.leader.writer, cluster.now_s - 2 * writer.LONGEST_WAIT_S
    cluster.leader.write("a", {("repeated", 0): 1})
    assert any(isinstance(each, writer.SaveWrites) for each in machine.advance(set_back_s))
    machine.saved()
    assert {type(each) for each in machine.advance(set_back_s)} == {writer.SendFeed}
