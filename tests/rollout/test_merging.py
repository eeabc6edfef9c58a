"""An edit's entries are merged in its turn, and again if what they were merged with has changed."""

from tasuki.errors import ConflictError
from tasuki.rollout import MergeJob, intent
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


def test_an_edit_is_merged_again_if_the_version_before_it_flips_meanwhile():
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.change(intent.pause, "a", "tenant", paused=True)
    cluster.submit("a", "x", entries="held")
    merges = slow_merges(cluster)
    ticket = cluster.send_version("a", cluster.build("a", "x", entries="next"))
    cluster.until(lambda: merges.held)
    assert merges.held[0].job.inheritance.entries_of == 1
    cluster.change(intent.pause, "a", "tenant", paused=False)
    cluster.until(lambda: cluster.leader.state.named("a").live_version == 2)
    merges.finish()
    merges.is_slow = lambda job: isinstance(job, MergeJob)
    cluster.until(lambda: merges.held)
    assert merges.held[0].job.inheritance.entries_of == 2
    merges.finish()
    assert cluster.answer(ticket).version == 3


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
