"""An edit's outage begins with its compiler's draft, and only the finished build is stored."""

import pytest
from msgspec import structs

from tasuki.errors import InputError
from tasuki.rollout import AdminState, Compiled, CompileJob, Receipt
from tests.rollout.scenario import Scenario
from tests.rollout.test_overlap import running, until_live
from tests.rollout.test_slow_workers import SlowJobs
from tests.simulator.drafts import REFUSAL, draft_of


class DraftedEdit:
    """An edit whose compiler has sent its draft, and goes on only at `end`."""

    def __init__(self, cluster: Scenario) -> None:
        self._cluster, self.build = cluster, cluster.build("a", "xVz", blocks=8)
        self._draft = draft_of(self.build)
        cluster.promises.propose(self._draft.build)
        cluster.compile = self._compile
        self._slow = SlowJobs(cluster, lambda job: isinstance(job, CompileJob) and not job.takes_a_draft)
        self.ticket = cluster.send_version("a", self.build, judge=lambda _: None)
        cluster.wait(1)
        self.ordered = cluster.situation.switches_in(AdminState.REPROGRAMMING)
        assert self.ordered

    def _compile(self, job: CompileJob) -> object:
        return self._draft if job.takes_a_draft else self._outcome

    def end(self, outcome: object) -> object:
        self._outcome = outcome
        self._slow.finish()
        answer = self._cluster.answer(self.ticket)
        del self._cluster.compile
        return answer


def test_the_outage_begins_with_the_draft_and_the_acknowledgement_waits_for_the_build():
    cluster = running()
    edit = DraftedEdit(cluster)
    pipelines = {name: node.pipeline for name, node in cluster.leader.state.nodes.items()}
    assert all(cluster.wiring.processes[switch].loading for switch in edit.ordered)
    assert edit.ticket not in cluster.leader.answers
    assert cluster.deployment("a").version == 1

    assert isinstance(edit.end(Compiled(edit.build, {})), Receipt)
    until_live(cluster)
    state = cluster.leader.state
    release = state.target(cluster.deployment("a"))
    assert release.build == edit.build
    assert all(state.node(host).pipeline == pipelines[host] for host in release.placement.hosts())
    cluster.expect_nothing_lost()


def test_a_build_that_differs_from_its_draft_is_placed_anew():
    cluster = running()
    edit = DraftedEdit(cluster)
    other = cluster.build("a", "xUz", blocks=8)
    cluster.promises.propose(other)
    cluster.documents[next(reversed(cluster.documents))] = "a", other
    assert isinstance(edit.end(Compiled(other, {})), Receipt)
    until_live(cluster)
    assert cluster.leader.state.target(cluster.deployment("a")).build == other
    cluster.expect_nothing_lost()


@pytest.mark.parametrize("outcome", [REFUSAL, InputError("A row is wrong.")], ids=["refusal", "error"])
def test_an_edit_that_fails_after_its_draft_leaves_the_tenant_as_it_was(outcome):
    cluster = running()
    before = cluster.leader.state
    assert DraftedEdit(cluster).end(outcome) == outcome
    cluster.wait(6)
    after = cluster.leader.state
    assert after.changed_tables(before) <= {"nodes", "events", "tallies"}
    assert not any(event.deployment for serial, event in after.events.items() if serial > before.serial)
    assert not after.nodes.out_of_service
    cluster.expect_nothing_lost()


def test_a_switch_that_rejects_a_draft_is_emptied_and_is_not_blocked():
    cluster = running()
    edit = DraftedEdit(cluster)
    drafted = {cluster.leader.state.node(switch).pipeline.number for switch in edit.ordered}

    def rejecting(report):
        if report.pipeline not in drafted:
            return report
        return structs.replace(
            report, pipeline=0, rejected="It does not load.", rejected_revision=report.pipeline
        )

    cluster.leader.heard = rejecting
    assert edit.end(REFUSAL) == REFUSAL
    cluster.wait(12)
    for node in map(cluster.leader.state.node, edit.ordered):
        assert node.is_usual
        assert not node.segments
