"""A version that fits nowhere has others moved for it, with packets flowing all the while."""

from dataclasses import replace

import pytest

from tasuki.errors import UnavailableError
from tasuki.fabric import Refusal
from tasuki.rollout import (
    DEFAULT_POLICY,
    Compiled,
    Proposal,
    Receipt,
    Requester,
    RoomJob,
    Submission,
    intent,
    maintenance_progress,
    reconciler,
)
from tests.rollout.scenario import Scenario, small_clos
from tests.simulator.tenants import MODEL

LARGE = replace(MODEL, name="large", stages=4)
SPINES = frozenset(("plane0-spine0", "plane1-spine0"))
OTHER_SPINES = frozenset(("plane0-spine1", "plane1-spine1"))


class FewLarge(Scenario):
    """Only two switches are large, and deployment a is on them. It may have an `other_split`."""

    def __init__(self, blocks=10, policy=DEFAULT_POLICY, also_large=frozenset()):
        fabric = small_clos()
        large = {name: replace(fabric.switches[name], model=LARGE) for name in SPINES | also_large}
        super().__init__(replace(fabric, switches={**fabric.switches, **large}), policy)
        self.other_split = None
        build = self.build("a", "x", blocks=blocks)
        self.acknowledge("a", build, self.propose("a", build, avoid=frozenset(fabric.switches) - SPINES))
        self.settle()

    def compile(self, job):
        if job.name == "a" and self.other_split and not job.may_keep_split:
            return Compiled(self.other_split, {"split": b""})
        return super().compile(job)

    def dry_run(self, name, build):
        document = self.new_document(name, build)
        submission = Submission(name, build.chain.service, document, Requester("tenant"), name)
        return self.answer(self.leader.ask(reconciler.DryRun(submission)))

    def release(self, name):
        return self.leader.state.target(self.deployment(name))


def test_another_tenant_is_moved_without_loss_and_keeps_its_version():
    cluster = FewLarge()
    assert cluster.release("a").switches == SPINES
    cluster.deploy("b", "y", blocks=20)
    assert cluster.release("b").switches == SPINES
    assert cluster.deployment("a").version == cluster.deployment("a").live_version == 1
    cluster.expect_nothing_lost()


def test_a_dry_run_shows_the_move_and_makes_none():
    cluster = FewLarge()
    before = cluster.leader.state
    proposal = cluster.dry_run("b", cluster.build("b", "y", blocks=20))
    assert isinstance(proposal, Proposal)
    assert [move.deployment for move in proposal.moves] == ["a"]
    assert cluster.leader.state.releases == before.releases


@pytest.mark.parametrize("more_bytes", [0, 1])
def test_another_tenant_is_split_again_only_if_that_keeps_its_mtu(more_bytes):
    cluster = FewLarge(blocks=15)
    halves = cluster.build("a", "pq", blocks=8)
    cluster.other_split = replace(halves, chain=replace(halves.chain, metadata_bytes=4 + more_bytes))
    outcome = cluster.dry_run("b", cluster.build("b", "y", blocks=20))
    if more_bytes:
        assert isinstance(outcome, Refusal)
    else:
        assert [move.compiled.build for move in outcome.moves] == [cluster.other_split]


def test_a_drain_of_large_switches_moves_another_tenant_off_the_remaining_large_switches():
    cluster = FewLarge(also_large=OTHER_SPINES)
    cluster.deploy("b", "y", blocks=20)
    assert cluster.release("b").switches == OTHER_SPINES
    cluster.change(intent.request_maintenance, "m", tuple(OTHER_SPINES), "operator", allow_drops=False)
    request = cluster.leader.state.maintenance["m"]
    cluster.until(lambda: maintenance_progress(cluster.situation, request).state == "ready")
    assert cluster.release("b").switches == SPINES
    cluster.expect_nothing_lost()


def test_a_paused_tenant_is_not_moved():
    cluster = FewLarge()
    cluster.change(intent.pause, "a", "tenant", paused=True)
    assert isinstance(cluster.submit("b", "y", blocks=20), Refusal)
    assert cluster.release("a").switches == SPINES


def test_a_move_that_does_not_finish_is_no_refusal():
    cluster = FewLarge(policy=replace(DEFAULT_POLICY, wait_for_a_move_s=0.05))
    build = cluster.build("b", "y", blocks=20)
    assert isinstance(cluster.answer(cluster.send_version("b", build)), UnavailableError)
    cluster.settle()
    cluster.deploy("b", "y", blocks=20)
    cluster.expect_nothing_lost()


def test_the_room_that_is_being_made_is_not_given_to_a_later_version():
    """Deployment b needs all four large switches, and c would be happy with the two that are free."""
    cluster = FewLarge(policy=replace(DEFAULT_POLICY, give_way_s=0), also_large=OTHER_SPINES)
    ticket = cluster.send_version("b", cluster.build("b", "yz", blocks=20))
    cluster.until(lambda: cluster.release("a").switches != SPINES)
    later = cluster.send_version("c", cluster.build("c", "w", blocks=20))
    assert isinstance(cluster.answer(ticket), Receipt)
    assert isinstance(cluster.answer(later), Refusal)


def test_a_version_for_which_another_has_moved_is_not_refused():
    cluster = FewLarge()
    ticket = cluster.send_version("b", cluster.build("b", "y", blocks=20))
    cluster.until(lambda: cluster.release("a").switches != SPINES)
    cluster.change(intent.request_maintenance, "m", tuple(SPINES), "operator", allow_drops=False)
    assert not isinstance(cluster.answer(ticket), Refusal)


def test_another_tenants_split_that_needs_the_same_room_is_not_searched_with(monkeypatch):
    cluster, searches, search = FewLarge(blocks=15), [], RoomJob.run
    cluster.other_split = cluster.release("a").build
    monkeypatch.setattr(RoomJob, "run", lambda job, network: searches.append(job) or search(job, network))
    assert isinstance(cluster.dry_run("b", cluster.build("b", "y", blocks=20)), Refusal)
    assert {job.other_splits.get("a", ()) for job in searches} == {()}
