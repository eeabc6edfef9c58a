"""What goes on while a worker is busy, and what becomes of its answer if things have changed meanwhile."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import pytest

from tasuki.fabric import Refusal
from tasuki.rollout import (
    DEFAULT_POLICY,
    AdminState,
    Receipt,
    RouteBatch,
    SituationJob,
    focus,
    intent,
    planner,
    reconciler,
)
from tasuki.rollout.admitting import candidates, place_jobs
from tasuki.rollout.admitting.retries import Races
from tasuki.rollout.rehearsing.rehearsal import rehearse_drain
from tasuki.rollout.routing.router import route_job
from tasuki.rollout.step_timing import StepTiming
from tasuki.rollout.view.flaws import is_flawed
from tasuki.rollout.view.jobs import ForSlice
from tasuki.rollout.view.route_orders import RouteOrders
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_full_links import fabric, with_a_thin_detour
from tests.rollout.test_maintenance import drain


class SlowJobs:
    """Holds back the jobs that `is_slow` picks, until `finish`."""

    def __init__(self, cluster: Scenario, is_slow: Callable[[object], bool]) -> None:
        self.held: list[reconciler.Solve] = []
        self.is_slow = is_slow
        self._carry_out = cluster.leader.carry_out
        cluster.leader.carry_out = self._hold_or_carry_out

    def finish(self) -> None:
        self.is_slow = lambda job: False
        while self.held:
            self._carry_out(self.held.pop(0))

    def _hold_or_carry_out(self, output: reconciler.Output) -> None:
        if isinstance(output, reconciler.Solve) and self.is_slow(output.job):
            self.held.append(output)
        else:
            self._carry_out(output)


def is_a_rehearsal(job: object) -> bool:
    return isinstance(job, SituationJob) and job.work.func is candidates._rehearse


def fail_a_host_and_await_the_repair(cluster: Scenario, name: str) -> None:
    hit = cluster.leader.state.current(name)
    cluster.wiring.kill(min(hit.routing.carrying.intersection(hit.hosts[0])))
    cluster.until(lambda: cluster.leader.state.current(name).number > hit.number, within_s=3)


def test_a_repair_and_another_edit_do_not_wait_for_a_rehearsal():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x")
    slow = SlowJobs(cluster, is_a_rehearsal)
    ticket = cluster.send_version("b", cluster.build("b", "x"))
    cluster.until(lambda: slow.held)
    slow.is_slow = lambda job: False
    assert cluster.submit("c", "x") is None
    fail_a_host_and_await_the_repair(cluster, "a")
    assert ticket not in cluster.leader.answers
    slow.finish()
    assert isinstance(cluster.answer(ticket), Receipt)


def test_a_repair_does_not_wait_for_the_routes_of_an_edit():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 1))
    cluster.deploy("b", "x", racks=(-1, -2))
    slow = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch))
    cluster.submit("b", "x", racks=(-1, -2), entries="new")
    cluster.until(lambda: slow.held)
    slow.is_slow = lambda job: False
    fail_a_host_and_await_the_repair(cluster, "a")
    slow.finish()
    cluster.until(lambda: cluster.deployment("b").live_version == 2)


def test_an_edit_goes_live_while_another_deployments_routes_are_being_found():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 1))
    cluster.deploy("b", "x", racks=(-1, -2))
    slow = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch) and job.jobs[0].deployment == "b")
    cluster.submit("b", "x", racks=(-1, -2), entries="new")
    cluster.until(lambda: slow.held)
    began_s = cluster.now_s
    cluster.submit("a", "x", racks=(0, 1), entries="new")
    cluster.until(lambda: cluster.deployment("a").live_version == 2)
    assert cluster.now_s < began_s + 2
    slow.finish()
    cluster.until(lambda: cluster.deployment("b").live_version == 2)
    cluster.expect_nothing_lost()


def test_routes_are_ordered_again_only_if_one_of_their_own_switches_has_left_meanwhile():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x")
    release, orders = cluster.leader.state.target(cluster.deployment("a")), RouteOrders()
    job = route_job(cluster.situation, cluster.deployment("a"), release)
    assert orders.order_lacking(
        [(release, job)],
        {},
        partial(is_flawed, cluster.situation),
        cluster.situation.lost_with_their_switches,
    )
    [order] = orders.take_unsent()
    order.routing, order.answered_s = job.run(cluster.network, {}), cluster.now_s
    switches, crossed = cluster.fabric.switches.keys(), order.routing.entries.keys()
    for switch, is_ordered_again in ((min(switches - crossed), False), (min(switches & crossed), True)):
        later = replace(job, outage=replace(job.outage, draining=frozenset([switch])))
        assert (
            orders.order_lacking(
                [(release, later)],
                {},
                partial(is_flawed, cluster.situation),
                cluster.situation.lost_with_their_switches,
            )
            == is_ordered_again
        )


def test_versions_that_are_rehearsed_side_by_side_do_not_count_on_the_same_room():
    cluster = Scenario(fabric("wh99 he99 wm99 me99", "hm", from_rack="w", to_rack="e"))
    slow, tickets = SlowJobs(cluster, is_a_rehearsal), []
    for name in "ab":
        tickets.append(cluster.send_version(name, cluster.build(name, "x", blocks=9, copies=1)))
        cluster.until(lambda: len(slow.held) == len(tickets))
    first, second = (solve.job.work.args[0].release.switches for solve in slow.held)
    assert first.isdisjoint(second)
    slow.finish()
    assert all(isinstance(cluster.answer(ticket), Receipt) for ticket in tickets)


def test_a_slow_placement_does_not_lose_every_race_for_room_to_quicker_ones():
    """While `a` is being placed, another always comes and wants the same switch: the nearest that is free."""
    cluster = Scenario(fabric("wa99 wp99 pb99 wq99 qr99 rc99 ws99 st99 tu99 ud99", "abcd", only_rack="w"))
    cluster.send_packets = lambda: None
    slow = SlowJobs(cluster, lambda job: isinstance(job, SituationJob) and job.work.args[:1] == ("a",))
    is_slow, ticket = slow.is_slow, cluster.send_version("a", cluster.build("a", "x", blocks=9, copies=1))
    for rival in "bcde":
        cluster.until(lambda: slow.held or ticket in cluster.leader.answers)
        cluster.send_version(rival, cluster.build(rival, "x", blocks=9, copies=1))
        cluster.wait(1)
        slow.finish()
        slow.is_slow = is_slow
    slow.finish()
    assert isinstance(cluster.answer(ticket), Receipt)


def test_nobody_stands_back_for_a_favoured_placement_that_has_proved_slow():
    now = SimpleNamespace(now_s=100.0, policy=DEFAULT_POLICY)
    races = Races(lambda: now)
    favoured = races.favour(object(), iter([ForSlice()]))
    next(favoured)
    assert list(races.stand_back())
    now.now_s += DEFAULT_POLICY.give_way_s
    assert not list(races.stand_back())


def rehearse_edits_of_unfinished_rollouts(names: str) -> tuple[Scenario, SlowJobs, list[int]]:
    cluster = Scenario(small_clos(pods=4))
    for name in names:
        cluster.deploy(name, "x")
    routes = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch) and job.is_ordered)
    for name in names:
        assert cluster.submit(name, "x", entries="second") is None
    cluster.until(lambda: routes.held)
    slow, tickets = SlowJobs(cluster, is_a_rehearsal), []
    for name in names:
        tickets.append(cluster.send_version(name, cluster.build(name, "x", entries="third")))
        cluster.until(lambda: len(slow.held) == len(tickets))
    assert all(solve.job.work.args[0].hides_a_rollout for solve in slow.held)
    return cluster, slow, tickets


def test_edits_that_were_rehearsed_beside_each_other_are_stored_in_one_write():
    cluster, slow, tickets = rehearse_edits_of_unfinished_rollouts("abc")
    versions_by_write, carry_out = [], cluster.leader.carry_out

    def note(output: reconciler.Output) -> None:
        if isinstance(output, reconciler.Save):
            versions_by_write.append(sum(each.version == 3 for each in output.after.deployments.values()))
        carry_out(output)

    cluster.leader.carry_out, first = note, slow.held.pop(0)
    slow.finish()
    cluster.wait(0.3)
    assert cluster.leader.answers.keys().isdisjoint(tickets)
    note(first)
    assert all(isinstance(cluster.answer(ticket), Receipt) for ticket in tickets)
    assert set(versions_by_write) <= {0, 3}


def test_an_edit_is_rehearsed_again_if_one_that_hid_a_rollout_from_it_is_withdrawn():
    cluster, slow, (first, second) = rehearse_edits_of_unfinished_rollouts("ab")
    slow._carry_out(slow.held.pop())
    cluster.leader._handle(reconciler.Withdrawn(first))
    cluster.until(lambda: len(slow.held) == 2)
    assert slow.held[1].job.outline.state.deployments["a"].version == 2
    slow.finish()
    assert isinstance(cluster.answer(second), Receipt)


def test_routes_that_lack_only_a_rack_which_is_lost_with_its_switches_are_found_between_steps():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 1, -1))
    lost = list(cluster.fabric.endpoints.values())[-1]
    for node in (lost.name, *lost.switches):
        cluster.wiring.kill(node)
    cluster.wait(DEFAULT_POLICY.rebuild_after_s + 5)
    assert cluster.leader.state.current("a").routing.stranded
    batches = []
    SlowJobs(cluster, lambda job: isinstance(job, RouteBatch) and batches.append(job))
    cluster.submit("a", "x", racks=(0, 1, -1), entries="new")
    cluster.until(lambda: cluster.deployment("a").reachable_version == 2)
    assert batches and all(batch.is_ordered for batch in batches)


def test_a_version_is_rehearsed_again_if_a_drain_has_taken_its_detour_meanwhile():
    cluster = with_a_thin_detour("hd9 de9")
    slow = SlowJobs(cluster, is_a_rehearsal)
    ticket = cluster.send_version("b", cluster.build("b", "x", copies=1))
    cluster.until(lambda: slow.held)
    drain(cluster, "d")
    assert cluster.situation.admin_state("d") is AdminState.DRAINED
    slow.finish()
    assert isinstance(cluster.answer(ticket), Refusal)


def test_an_edit_keeps_the_planner_busy_with_no_other_deployment():
    cluster = Scenario(small_clos(pods=3))
    cluster.deploy("a", "x", racks=(0, 1))
    cluster.deploy("b", "x", racks=(-1, -2))
    cluster.wait(6)
    assert not focus.changing(cluster.situation)
    cluster.submit("b", "x", racks=(-1, -2), entries="new")
    assert focus.changing(cluster.situation) == {"b"}


def test_a_single_placer_wastes_no_placement_on_account_of_a_version_that_has_lost_its_room():
    """Each host is further off than the last, so all want the same one."""
    links = "we99 wp99 wf99 fq99 fg99 gr99 gh99 hs99"
    policy = replace(DEFAULT_POLICY, placers=1, races_before_favour=1)
    cluster = Scenario(fabric(links, "pqrs", from_rack="w", to_rack="e"), policy)

    def is_a_placement(job: object) -> bool:
        return isinstance(job, SituationJob) and job.work.func is place_jobs.find_placement

    def send(name: str) -> int:
        return cluster.send_version(name, cluster.build(name, "x", blocks=9, copies=1))

    rehearsals, tickets = SlowJobs(cluster, is_a_rehearsal), [send("a")]
    cluster.until(lambda: rehearsals.held)
    build = cluster.build("d", "x", blocks=9, copies=1)
    [candidate] = rehearsals.held[0].job.work.args
    elsewhere = frozenset(cluster.fabric.switches) - candidate.release.switches
    cluster.acknowledge("d", build, cluster.propose("d", build, elsewhere))
    placements = SlowJobs(cluster, is_a_placement)
    tickets += [send("b"), send("c")]
    cluster.until(lambda: placements.held)
    rehearsals.finish()
    cluster.wait(0.5)
    for _ in range(3):
        cluster.until(lambda: placements.held, within_s=5)
        placements._carry_out(placements.held.pop())
        cluster.wait(0.3)
    assert all(isinstance(cluster.leader.answers.get(ticket), Receipt) for ticket in tickets)


def test_a_favoured_placement_does_not_wait_behind_placements_that_must_yield_to_it():
    cluster = Scenario(small_clos(pods=9), replace(DEFAULT_POLICY, placers=4, races_before_favour=1))
    placed = []

    def note(job: object) -> bool:
        if isinstance(job, SituationJob) and job.work.func is place_jobs.find_placement:
            placed.append(job.work.args[1].name)
        return False

    SlowJobs(cluster, note)
    tickets = [
        cluster.send_version(name, cluster.build(name, "x", blocks=8)) for name in "abcdefghijklmnopqr"
    ]
    assert all(isinstance(cluster.answer(ticket), Receipt) for ticket in tickets)
    before_the_last = placed[: placed.index("r")]
    # The first to lose takes the placer that it has just left. The second has had to wait for its turn.
    assert len(before_the_last) - len(set(before_the_last)) >= 2, "".join(placed)


def test_a_rollout_that_waits_for_its_routes_is_left_out_of_the_steps_of_another(monkeypatch):
    cluster = Scenario(small_clos(pods=3), replace(DEFAULT_POLICY, tick_s=2.0))
    cluster.deploy("a", "x", racks=(0, 1))
    cluster.deploy("b", "x", racks=(-1, -2))
    cluster.wait(6)
    slow = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch) and job.jobs[0].deployment == "a")
    cluster.submit("a", "x", racks=(0, 1), entries="new")
    cluster.until(lambda: slow.held)
    focuses, step = [], planner.step
    monkeypatch.setattr(planner, "step", lambda situation: focuses.append(situation.focus) or step(situation))
    cluster.until(lambda: None in focuses)
    focuses.clear()
    cluster.submit("b", "y", racks=(-1, -2))
    cluster.until(lambda: cluster.deployment("b").live_version == 2)
    assert None not in focuses, "It has had to wait for a tick."
    assert set().union(*focuses) == {"b"}


@pytest.mark.parametrize(("later_by_s", "order"), [(0.5, "bacd"), (5, "bcda")])
def test_an_edit_is_placed_before_first_versions_unless_they_have_waited_long(later_by_s, order):
    cluster = Scenario(small_clos(pods=3), replace(DEFAULT_POLICY, placers=1))
    cluster.deploy("a", "x", blocks=1)
    placed = []

    def is_the_first_placement(job: object) -> bool:
        if isinstance(job, SituationJob) and job.work.func is place_jobs.find_placement:
            placed.append(job.work.args[1].name)
            return len(placed) == 1
        return False

    slow = SlowJobs(cluster, is_the_first_placement)
    tickets = []
    for name in "bcda":
        cluster.wait(later_by_s if name == "a" else 0.5)
        tickets.append(cluster.send_version(name, cluster.build(name, "y", blocks=1)))
    cluster.wait(0.5)
    slow.finish()
    slow.is_slow = is_the_first_placement
    assert all(isinstance(cluster.answer(ticket), Receipt) for ticket in tickets)
    assert "".join(dict.fromkeys(placed)) == order


@pytest.mark.parametrize("took_s", [0.0, 0.125])
def test_the_planner_stands_back_for_requests_only_as_long_as_its_last_step_took(took_s):
    timing, situation = StepTiming(DEFAULT_POLICY), Scenario().situation
    timing.note_step(situation)
    timing.note_finished_step(situation, took_s)
    timing.note_commits(later := replace(situation, now_s=situation.now_s + 0.2), 2)
    assert timing.due_s(later) == later.now_s + took_s


def test_the_grant_of_a_switch_that_fell_silent_while_loading_is_rehearsed_in_a_worker():
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.send_version("a", cluster.build("a", "y"))
    cluster.until(lambda: cluster.situation.switches_in(AdminState.REPROGRAMMING))
    switch = min(cluster.situation.switches_in(AdminState.REPROGRAMMING))
    cluster.wiring.processes[switch].paused = True
    cluster.until(lambda: not cluster.situation.up(switch))
    slow = SlowJobs(cluster, lambda job: isinstance(job, SituationJob) and job.work.func is rehearse_drain)
    cluster.change(intent.request_maintenance, "m", (switch,), "operator", allow_drops=True)
    cluster.until(lambda: slow.held or cluster.situation.admin_state(switch) is AdminState.DRAINED)
    assert slow.held
    slow.finish()
    cluster.until(lambda: cluster.situation.admin_state(switch) is AdminState.DRAINED)


@pytest.mark.parametrize(("backlog", "together"), [(40, 1), (2, 3)])
def test_more_routes_are_ordered_at_a_time_as_more_deployments_wait(backlog, together):
    policy = replace(DEFAULT_POLICY, renewals_in_a_step=1, backlog_for_larger_steps=backlog)
    cluster = Scenario(small_clos(pods=3), policy)
    for name in "abcdef":
        cluster.deploy(name, "x", blocks=1)
    slow = SlowJobs(cluster, lambda job: isinstance(job, RouteBatch))
    for name in "abcdef":
        cluster.submit(name, "x", blocks=1, entries="new")
    cluster.wait(1)
    assert len(slow.held) == together
