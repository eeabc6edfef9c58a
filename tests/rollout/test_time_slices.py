"""However many deployments there are, the reconciler gives its thread back, and commits in portions."""

import sys
from dataclasses import replace

import pytest

from tasuki.errors import TooLateError
from tasuki.rollout import AdminState, Reconciler, RouteJob, intent, reconciler
from tasuki.rollout.routing import routes
from tasuki.rollout.routing.router import Router
from tasuki.rollout.view.jobs import run_here
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_reconciler import deleting, leading, of_kind, outputs_of
from tests.simulator.tenants import MODEL
from tests.simulator.world import World

CALLS_IN_A_SLICE = 2_000


def crowd_of(count: int) -> Scenario:
    roomy = replace(MODEL, stages=24, tables_per_stage=16, route_entries=4096)
    cluster = Scenario(small_clos(model=roomy))
    for number in range(count):
        assert cluster.submit(chr(ord("a") + number), "x", blocks=1, pps=10) is None
    cluster.until(lambda: all(each.live_version for each in cluster.leader.state.deployments.values()))
    cluster.settle()
    return cluster


class CallMeter:
    """Stands for the leader's clock. Its unit is a call of a Python function, so no load can sway it."""

    def __init__(self, monkeypatch) -> None:
        self.calls = self.most_calls = 0
        handle = Reconciler.handle

        def metered(machine, event, now_s):
            self.calls = 0
            sys.setprofile(self._count)
            try:
                return handle(machine, event, now_s, lambda: self.calls > CALLS_IN_A_SLICE)
            finally:
                sys.setprofile(None)
                self.most_calls = max(self.most_calls, self.calls)

        monkeypatch.setattr(Reconciler, "handle", metered)

    def _count(self, _frame, event, _argument) -> None:
        self.calls += event == "call"


def longest_call_while_all_detour(count: int) -> int:
    cluster = crowd_of(count)
    before = set(cluster.leader.state.generations)
    uplink = min(cluster.fabric.neighbours[min(cluster.fabric.endpoints)])
    with pytest.MonkeyPatch.context() as monkeypatch:
        meter = CallMeter(monkeypatch)
        cluster.change(intent.request_maintenance, "work", (uplink,), "operator", allow_drops=False)
        cluster.until(lambda: cluster.situation.admin_state(uplink) is AdminState.DRAINED)
    cluster.expect_nothing_lost()
    assert before.isdisjoint(cluster.leader.state.generations)
    return meter.most_calls


def test_no_call_of_the_reconciler_grows_with_the_deployments_that_detour():
    few, many = longest_call_while_all_detour(4), longest_call_while_all_detour(24)
    assert many < 1.5 * few


@pytest.mark.parametrize("kind", ["roomy", "tight"])
@pytest.mark.parametrize("seed", range(3))
def test_every_promise_holds_if_events_come_between_the_pieces_of_work(kind, seed, monkeypatch):
    handle = Reconciler.handle

    def in_short_slices(machine, event, now_s):
        pieces = iter([False] * 3 * seed)
        return handle(machine, event, now_s, lambda: next(pieces, True))

    monkeypatch.setattr(Reconciler, "handle", in_short_slices)
    World.of(seed, kind).run()


def tick_slowly_until_a_save(machine: Reconciler, now_s: float, *, piece_s: float) -> float:
    for _ in range(100):
        if of_kind(reconciler.Save, machine.handle(reconciler.Tick(), now_s, lambda: True)):
            return now_s
        now_s += piece_s
    raise AssertionError("Nothing was saved.")


def test_slow_decisions_are_saved_in_portions_and_a_request_left_over_is_truly_refused():
    cluster = crowd_of(3)
    machine, _ = leading(cluster, cluster.leader.state)
    for ticket, name in enumerate("abc", 1):
        machine.handle(deleting(ticket, name), cluster.now_s)
    now_s = tick_slowly_until_a_save(machine, cluster.now_s, piece_s=0.6 * machine.policy.slow_step_s)
    outputs = outputs_of(machine, reconciler.Saved(), now_s=now_s + machine.policy.answer_within_s)
    answers = {each.ticket: each.outcome for each in of_kind(reconciler.Answer, outputs)}
    assert [isinstance(answers[ticket], TooLateError) for ticket in (1, 2, 3)] == [False, False, True]
    assert [name for name in "abc" if machine.state.named(name)] == ["c"]


def test_a_request_whose_time_runs_out_in_the_middle_of_a_round_is_not_applied():
    cluster = crowd_of(2)
    machine, _ = leading(cluster, cluster.leader.state)
    decided = []

    def note_the_time(situation):
        decided.append(situation.now_s)
        return situation.state

    for ticket in (1, 2):
        machine.handle(reconciler.Asked(ticket, reconciler.ChangeIntent(note_the_time)), cluster.now_s)
    deadline_s = cluster.now_s + machine.policy.answer_within_s
    while not decided:
        machine.handle(reconciler.Tick(), deadline_s, lambda: True)
    outputs = outputs_of(machine, reconciler.Tick(), now_s=deadline_s + 0.5)
    answers = {each.ticket: each.outcome for each in of_kind(reconciler.Answer, outputs)}
    assert isinstance(answers[2], TooLateError)
    assert decided == [deadline_s]


def test_a_contained_fault_leaves_nothing_half_done_in_the_draft():
    draft = crowd_of(2).situation.draft()
    draft.record("kept", "Another deployment's work.")
    before = draft.state.draft()
    with draft.containing_faults("a"):
        del draft.state.generations[draft.state.current("a").number]
        draft.state.hold_downs["x y"] = 0.0
        raise KeyError
    assert draft.state == before
    assert [name for name, _ in draft.memory.faults] == ["a"]


def test_a_search_for_routes_that_fails_in_a_worker_is_not_repeated_by_the_planner(monkeypatch):
    cluster, searches = crowd_of(1), []

    def fail(job, *_):
        searches.append(job)
        raise ZeroDivisionError

    monkeypatch.setattr(RouteJob, "run", fail)
    draft = cluster.situation.draft()
    run_here(routes.renew(draft, {"a": routes.Need.CHANGE}), cluster.network)
    assert len(searches) == 1
    assert [(name, type(error)) for name, error in draft.memory.faults] == [("a", ZeroDivisionError)]


def test_the_first_routes_of_a_wave_are_kept_until_a_step_has_seen_the_last():
    cluster = crowd_of(2)
    draft = cluster.situation.draft()
    orders = draft.memory.orders
    assert run_here(Router.order(draft, list(draft.state.deployments.values())), cluster.network)
    first, last = orders.take_unsent()
    first.answered_s = 0
    for now_s in (10, 20):
        orders.forget_unused(now_s)
    last.answered_s = 21
    orders.forget_unused(30)
    assert sorted(orders) == ["a", "b"]
    orders.forget_unused(31)
    assert not list(orders)


def test_switches_that_would_detour_too_many_deployments_drain_in_turns(monkeypatch):
    monkeypatch.setattr("tasuki.rollout.draining.claims.MOST_DETOURS_IN_A_CLAIM", 1)
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 1))
    cluster.deploy("b", "x", racks=(-2, -1))
    state = cluster.leader.state
    a, b = (state.current(name).routing.entries.keys() & cluster.fabric.switches.keys() for name in "ab")
    hosts = {host for name in "ab" for host in state.target(cluster.deployment(name)).switches}
    switches = [min(a - b - hosts), min(b - a - hosts)]
    cluster.change(intent.request_maintenance, "work", tuple(switches), "operator", allow_drops=True)
    cluster.until(lambda: cluster.situation.switches_in(AdminState.DRAINED) == sorted(switches))
    claimed = [each.switches for each in cluster.leader.state.events.values() if each.kind == "draining"]
    assert sorted(claimed[-2:]) == [(each,) for each in sorted(switches)]
    cluster.expect_nothing_lost()
