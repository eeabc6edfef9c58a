"""The state machine's own rules: save before anyone hears, stop if the store is behind, contain faults."""

from dataclasses import replace
from functools import partial

import pytest

from tasuki.errors import UnavailableError
from tasuki.rollout import AdminState, Compiled, Reconciler, Requester, State, Submission, intent, reconciler
from tasuki.rollout.model.lifecycle import Cause, next_state
from tests.rollout.scenario import Scenario, small_clos
from tests.simulator.control import Leader


def outputs_of(machine: Reconciler, *events, now_s: float) -> list:
    """Gives it the events, and then ticks until it has nothing more to do."""
    outputs = [output for event in events for output in machine.handle(event, now_s)]
    while machine.next_tick_s <= now_s:
        outputs += machine.handle(reconciler.Tick(), now_s)
    return outputs


def of_kind(kind, outputs) -> list:
    return [output for output in outputs if isinstance(output, kind)]


def leading(cluster: Scenario, state: State) -> tuple[Reconciler, list]:
    """Starts another leader on a state. It hears the cluster's nodes."""
    machine = Reconciler(cluster.network, state, cluster.now_s, splitters=2)
    return machine, outputs_of(machine, reconciler.Reported(cluster.situation.observed), now_s=cluster.now_s)


def deleting(ticket: int, name: str) -> reconciler.Asked:
    return reconciler.Asked(
        ticket, reconciler.ChangeIntent(partial(intent.delete, name=name, author="tenant"))
    )


def test_requests_that_wait_together_share_one_save_and_are_answered_only_after_it():
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.deploy("b", "x")
    machine, _ = leading(cluster, cluster.leader.state)
    [save] = outputs_of(machine, deleting(1, "a"), deleting(2, "b"), now_s=cluster.now_s)
    assert not (save.after.named("a") or save.after.named("b"))
    assert not outputs_of(machine, reconciler.Tick(), now_s=cluster.now_s + 60)
    assert machine.state.named("a")

    answers = of_kind(reconciler.Answer, outputs_of(machine, reconciler.Saved(), now_s=cluster.now_s + 60))
    assert [answer.ticket for answer in answers if answer.ticket > 0] == [1, 2]


def test_a_version_is_placed_while_its_blobs_are_saved_and_is_not_stored_before_them():
    cluster = Scenario()
    machine, _ = leading(cluster, cluster.leader.state)
    build, now_s = cluster.build("a", "x"), cluster.now_s
    request = reconciler.Submit(Submission("a", build.chain.service, "document", Requester("tenant"), "a"))
    [merging] = outputs_of(machine, reconciler.Asked(1, request), now_s=now_s)
    outputs_of(machine, reconciler.Done(1, merging.job.run(cluster.network)), now_s=now_s)
    saving, placing = outputs_of(machine, reconciler.Done(1, Compiled(build, {"d": b""})), now_s=now_s)
    assert saving == reconciler.SaveBlobs(1, {"d": b""})
    [rehearsing] = outputs_of(machine, reconciler.Done(1, placing.job.run(cluster.network)), now_s=now_s)
    assert not outputs_of(machine, reconciler.Done(1, rehearsing.job.run(cluster.network)), now_s=now_s)
    [save] = outputs_of(machine, reconciler.BlobsSaved(1), now_s=now_s)
    assert save.after.named("a")


def test_a_leader_whose_store_has_gone_back_changes_nothing_and_tells_no_node():
    cluster = Scenario()
    cluster.deploy("a", "x")
    backup = cluster.leader.state
    cluster.deploy("b", "x")
    machine, outputs = leading(cluster, backup)
    assert "later state than the store" in machine.frozen
    [answer] = outputs + outputs_of(machine, deleting(1, "a"), now_s=cluster.now_s + 1)
    assert isinstance(answer.outcome, UnavailableError)
    assert not leading(cluster, cluster.leader.state)[0].frozen


def test_a_switch_cannot_be_reprogrammed_or_handed_over_without_a_drain():
    for cause in (Cause.EMPTY_FOR_LOADING, Cause.EMPTY_FOR_MAINTENANCE):
        with pytest.raises(RuntimeError, match="in_service"):
            next_state(AdminState.IN_SERVICE, cause)
    with pytest.raises(TypeError):
        Scenario().situation.draft().update_node("pod0-leaf0", admin_state=AdminState.DRAINED)


class Tolerant(Leader):
    """Like the real shell, it only logs a fault."""

    def contain(self, error):
        self.world.faults.append(error)


def with_a_port_that_the_fabric_lacks(situation) -> State:
    state = situation.state.draft()
    old = state.target(state.deployments["a"])
    first, second = old.chain.service.ports
    service = replace(old.chain.service, ports=(first, replace(second, endpoint="gone")))
    state.releases[old.serial] = replace(
        old, build=replace(old.build, chain=replace(old.chain, service=service))
    )
    return state


def test_a_deployment_that_cannot_be_planned_stops_no_other_and_can_be_deleted():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 1))
    cluster.deploy("b", "x", racks=(-1, -2))
    cluster.faults, cluster.leader_type, cluster.leader = [], Tolerant, None
    cluster.check_stored = lambda state: None
    cluster.settle()
    del cluster.promises.acknowledged["a"], cluster.promises.acknowledged["b"]
    cluster.change(with_a_port_that_the_fabric_lacks)
    cluster.wiring.kill(host := cluster.leader.state.current("a").hosts[0][0])
    cluster.wait(1)
    cluster.wiring.start(host)
    cluster.wait(1)
    assert len(cluster.faults) == 1

    build = cluster.build("b", "y", racks=(-1, -2))
    cluster.acknowledge("b", build, cluster.propose("b", build))
    del cluster.promises.acknowledged["b"]
    cluster.until(lambda: cluster.deployment("b").live_version == 2)
    cluster.change(intent.delete, "a", "operator")
    cluster.until(lambda: "a" not in cluster.leader.state.deployments)
