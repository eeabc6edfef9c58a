"""An edit's entries are merged in its turn, and again if what they were merged with has changed."""

import pytest

from tasuki.errors import ConflictError
from tasuki.rollout import MergeJob, Requester, Submission, intent, reconciler, version_key
from tasuki.rollout.model.deployment_records import EntriesChange
from tests.rollout.scenario import Scenario
from tests.rollout.test_slow_workers import SlowJobs


def slow_merges(cluster: Scenario) -> SlowJobs:
    return SlowJobs(cluster, lambda job: isinstance(job, MergeJob))


def test_an_edit_is_merged_only_once_the_edit_before_it_is_answered():
    cluster = Scenario()
    cluster.deploy("a", "x")
    slow = slow_merges(cluster)
    tickets = [cluster.send_version("a", cluster.build("a", "x", entries=each)) for each in ("2", "3")]
    cluster.wait(1)
    assert len(slow.held) == 1
    slow.finish()
    assert [cluster.answer(each).version for each in tickets] == [2, 3]


@pytest.mark.parametrize("depends", [True, False])
def test_an_edit_is_merged_again_if_it_depends_on_a_version_that_is_replaced_meanwhile(depends):
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.change(intent.pause, "a", "tenant", paused=True)
    cluster.submit("a", "x", entries="held")
    merges = slow_merges(cluster)
    build = cluster.build("a", "x", entries="next")
    document, change = cluster.new_document("a", build), EntriesChange(depends_on_its_origin=depends)
    submission = Submission("a", build.chain.service, document, Requester("tenant"), "a+", entries=change)
    ticket = cluster.leader.ask(reconciler.Submit(submission), lambda _: None)
    cluster.until(lambda: merges.held)
    assert merges.held[0].job.inheritance.entries_of == 1
    cluster.change(intent.pause, "a", "tenant", paused=False)
    cluster.until(lambda: cluster.leader.state.named("a").live_version == 2)
    merges.finish()
    merges.is_slow = lambda job: isinstance(job, MergeJob)
    cluster.until(lambda: merges.held or ticket in cluster.leader.answers)
    assert [each.job.inheritance.entries_of for each in merges.held] == [2] * depends
    merges.finish()
    assert cluster.answer(ticket).version == 3
    assert not cluster.leader.state.versions[version_key("a", 2)].is_passed_over


def test_an_edit_whose_deployment_is_deleted_during_its_merge_does_not_bring_it_back():
    cluster = Scenario()
    cluster.deploy("a", "x")
    slow = slow_merges(cluster)
    ticket = cluster.send_version("a", cluster.build("a", "x", entries="next"), lambda _: None)
    cluster.until(lambda: slow.held)
    cluster.change(cluster.delete, cluster.leader, "a")
    slow.finish()
    assert isinstance(cluster.answer(ticket), ConflictError)
    assert cluster.leader.state.named("a") is None
