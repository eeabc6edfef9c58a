"""A release that cannot move as it is gets split again, and never into one that adds more bytes."""

from dataclasses import replace

import pytest

from tasuki.fabric import Refusal
from tasuki.rollout import Compiled, CompileJob, intent
from tests.rollout.scenario import Scenario
from tests.rollout.test_drains_end import ask_for, progress_of
from tests.rollout.test_maintenance import drain
from tests.rollout.test_making_room import SPINES, FewLarge
from tests.rollout.test_slow_workers import SlowJobs


def with_halves_that_add(metadata_bytes: int) -> FewLarge:
    """Deployment a adds 4 bytes on the large switches, and fits the small ones only in two halves."""
    cluster = FewLarge(blocks=15)
    halves = cluster.build("a", "pq", blocks=8)
    cluster.other_split = replace(halves, chain=replace(halves.chain, metadata_bytes=metadata_bytes))
    cluster.promises.propose(cluster.other_split)
    cluster.compile = lambda job: Compiled(cluster.other_split, {})
    return cluster


@pytest.mark.parametrize("failure", ["drain", "crash"])
def test_a_move_never_raises_the_bytes_of_a_version(failure):
    cluster = with_halves_that_add(5)
    if failure == "drain":
        assert drain(cluster, sorted(SPINES)).state == "blocked"
    else:
        cluster.nodes_failed = True
        cluster.wiring.kill(min(SPINES))
        cluster.until(lambda: cluster.deployment("a").stuck or cluster.release("a").switches != SPINES)
    assert cluster.release("a").chain.metadata_bytes == 4
    assert "metadata_budget" in {reason.code for reason in cluster.deployment("a").stuck}


def test_no_other_way_of_placing_a_version_again_raises_its_bytes():
    cluster = with_halves_that_add(5)
    placement = cluster.propose("a", cluster.other_split)
    outcome = intent.rearrange(cluster.situation, cluster.release("a"), cluster.other_split, placement, "")
    assert isinstance(outcome, Refusal)


def test_a_split_that_was_only_kept_does_not_rule_out_a_new_one_for_the_same_switches():
    cluster = with_halves_that_add(4)
    old, halves = cluster.release("a").build, replace(cluster.other_split, split="halves")
    cluster.compile = lambda job: Compiled(old if job.may_keep_split else halves, {})
    # The simulator knows one build for each version.
    cluster.promises.stored["a"][1] = AnyOf(old, halves)
    cluster.send_packets = lambda: None
    assert drain(cluster, sorted(SPINES)).state == "ready"
    assert cluster.release("a").build == halves


def test_the_reason_that_no_other_split_will_do_outlasts_later_tries():
    cluster = with_halves_that_add(5)
    assert drain(cluster, sorted(SPINES)).state == "blocked"
    cluster.wait(3 * cluster.policy.retry_move_s)
    assert "metadata_budget" in {reason.code for reason in cluster.deployment("a").stuck}


def test_a_stuck_release_is_split_again_once_there_is_room_for_another_split():
    cluster = with_halves_that_add(4)
    cluster.send_packets = lambda: None
    cluster.promises.stored["a"][1] = AnyOf(cluster.release("a").build, cluster.other_split)
    ask_for(cluster, "earlier", cluster.fabric.switches.keys() - SPINES)
    cluster.until(lambda: progress_of(cluster, "earlier").state != "draining")
    assert drain(cluster, sorted(SPINES)).state == "blocked"
    cluster.change(intent.end_maintenance, "earlier", "operator")
    cluster.until(lambda: cluster.release("a").switches.isdisjoint(SPINES))


@pytest.mark.parametrize(("mtu_bytes", "is_allowed"), [(1514, True), (9000, False)])
def test_a_move_never_keeps_out_jumbo_frames_that_a_version_took(mtu_bytes, is_allowed):
    old = FewLarge(blocks=15).release("a")
    limited = replace(old.build, chain=replace(old.chain, frame_limit_bytes=2047))
    assert (not intent.lowers_the_mtu(old, limited, mtu_bytes)) == is_allowed


class AnyOf:
    def __init__(self, *builds) -> None:
        self._builds = builds

    def __eq__(self, other) -> bool:
        return other in self._builds

    __hash__ = None


def test_a_drain_is_decided_while_the_search_for_another_split_goes_on():
    cluster = with_halves_that_add(4)
    cluster.send_packets = lambda: None
    cluster.promises.stored["a"][1] = AnyOf(cluster.release("a").build, cluster.other_split)
    slow = SlowJobs(cluster, lambda job: isinstance(job, CompileJob))
    ask_for(cluster, "m", sorted(SPINES))
    cluster.until(lambda: progress_of(cluster, "m").state == "blocked", within_s=40)
    slow.finish()
    cluster.until(lambda: progress_of(cluster, "m").state == "ready")


def test_a_release_that_is_stuck_is_split_again_some_time_after_another_was_edited():
    """That edit may have freed room, and nothing else may ever happen."""
    cluster = with_halves_that_add(5)
    splits, compile_halves = [], cluster.compile
    assert drain(cluster, sorted(SPINES)).state == "blocked"
    cluster.compile = lambda job: Scenario.compile(cluster, job)
    assert cluster.submit("b", "x", blocks=1) is None
    cluster.compile = lambda job: splits.append(job.name) or compile_halves(job)
    cluster.wait(cluster.policy.split_again_after_s / 2)
    assert "a" not in splits
    cluster.until(lambda: "a" in splits)


def test_a_split_that_exceeds_a_lowered_budget_is_not_kept():
    cluster, jobs = Scenario(), []
    cluster.deploy("a", "x")
    build, compile_as_usual = cluster.build("a", "x"), cluster.compile
    cluster.compile = lambda job: jobs.append(job) or compile_as_usual(job)
    service = replace(build.chain.service, max_metadata_bytes=3)
    cluster.answer(cluster.send_version("a", replace(build, chain=replace(build.chain, service=service))))
    assert jobs and not any(job.may_keep_split for job in jobs)
