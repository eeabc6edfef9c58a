"""A worker sees what the leader saw, and is sent little more than what has changed."""

import pickle
from dataclasses import fields
from multiprocessing.reduction import ForkingPickler

from tasuki.control.pool.mirrors import Mirror, Sent
from tasuki.rollout import OUTLINED_TABLES, Situation, State
from tests.rollout.scenario import Scenario, small_clos


class Link:
    """Both ends of the way to one worker."""

    def __init__(self, cluster: Scenario) -> None:
        self.sent, self.mirror, self.last_bytes = Sent(), Mirror(cluster.network), 0

    def carry(self, situation: Situation) -> Situation:
        outline = situation.outline()
        pickled = ForkingPickler.dumps(self.sent.update_to(outline))
        self.last_bytes, mirrored = len(pickled), self.mirror.after(pickle.loads(pickled))
        assert contents(mirrored.state) == contents(outline.state)
        assert list(mirrored.state.generations) == list(outline.state.generations)
        assert mirrored.observed.reports == outline.observed.reports
        return mirrored


def contents(state: State) -> dict[tuple[str, object], list[object]]:
    """Releases and generations are equal only to themselves, so records are compared field by field."""
    found = {}
    for table in OUTLINED_TABLES:
        for key, record in getattr(state, table).items():
            found[table, key] = [getattr(record, each.name) for each in fields(record)]
    return found


def test_a_mirror_follows_edits_and_keeps_the_records_that_they_leave_alone():
    cluster = Scenario(small_clos(pods=4))
    link = Link(cluster)
    for name in "abcd":
        cluster.deploy(name, "xy", blocks=1)
    before, whole_bytes = link.carry(cluster.situation), link.last_bytes
    cluster.deploy("a", "xy", blocks=1, entries="new")
    after = link.carry(cluster.situation)
    assert link.last_bytes < whole_bytes / 3
    assert after.state.target(after.state.deployments["b"]) is before.state.target(
        before.state.deployments["b"]
    )


def test_a_mirror_can_go_back_from_a_draft_and_start_afresh_after_a_failed_job():
    cluster = Scenario()
    link = Link(cluster)
    cluster.deploy("a", "x")
    cluster.deploy("b", "x")
    draft = cluster.situation.draft()
    del draft.state.generations[min(draft.state.generations)]
    link.carry(draft)
    link.carry(cluster.situation)
    link.sent.update_to(draft.outline())  # This one never arrives.
    link.sent.forget()
    link.carry(draft)


def test_a_mirror_knows_which_switches_are_down():
    cluster = Scenario()
    cluster.wiring.kill(switch := min(cluster.fabric.switches))
    cluster.until(lambda: not cluster.situation.up(switch))
    assert Link(cluster).carry(cluster.situation).observed.down.keys() == {switch}
