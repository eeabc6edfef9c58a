"""The simulator's checks notice when a deliberately broken leader breaks a promise."""

from dataclasses import replace

import pytest
from msgspec import structs

from tasuki.control.domain.assignments import Assignments
from tasuki.fabric import Refusal
from tasuki.forwarding import Phase
from tasuki.place import Occupancy
from tasuki.rollout import AdminState, Deployment, intent, reconciler
from tasuki.rollout.admitting import fitting, place_jobs
from tasuki.rollout.intent import releases
from tasuki.rollout.rehearsing import rehearsal
from tasuki.rollout.routing import harms, router, routes
from tests.rollout.scenario import Scenario
from tests.rollout.test_dead_links import send_across
from tests.rollout.test_full_links import fabric
from tests.rollout.test_partitions import idle
from tests.rollout.test_tight_links import slow_down
from tests.simulator.control import Leader
from tests.simulator.promises import (
    ALL_OR_NOTHING,
    DURABLE,
    NO_DROPS,
    ONE_VERSION,
    PROGRESS,
    WITHIN_LIMITS,
    BrokenPromiseError,
)
from tests.simulator.world import World


def saves_one_change_late(patch):
    class Lazy(Leader):
        unsaved = None

        def save(self, changes):
            earlier, self.unsaved = self.unsaved, changes
            if earlier:
                self.store.commit(self.epoch, earlier)

    patch.setattr(World, "leader_type", Lazy)


def goes_on_before_the_store_has_answered(patch):
    class Hopeful(Leader):
        def carry_out(self, output):
            if not isinstance(output, reconciler.Save):
                super().carry_out(output)
                return
            self._after(0.05, lambda: self._save(output.before, output.after) and reconciler.Tick())
            self._after(0, reconciler.Saved)

    patch.setattr(World, "leader_type", Hopeful)


def swaps_entries_in_place(patch):
    """Old routes get the newest version's entries on whichever switch hears of them first."""

    class Hasty(Leader):
        def send(self, configs):
            super().send(
                {name: replace(c, routes=tuple(map(self._newest, c.routes))) for name, c in configs.items()}
            )

        def _newest(self, share):
            target = self.state.release(self.state.deployments[share.deployment].target)
            banks = dict(zip(target.build.programs, target.build.banks, strict=True)) if target else {}
            bindings = {i: replace(b, bank=banks.get(b.segment, b.bank)) for i, b in share.bindings.items()}
            return replace(share, bindings=bindings)

    patch.setattr(World, "leader_type", Hasty)


def has_no_gate(patch):
    for module in (fitting, place_jobs):
        patch.setattr(module, "occupancy", lambda situation, besides: Occupancy())
    for check in ("gate", "room_faults"):
        patch.setattr(releases, check, lambda *args, **options: ())


def keeps_half_of_a_refusal(patch):
    acknowledge = intent.acknowledge

    def careless(situation, edit, build, placement):
        decision = acknowledge(situation, edit, build, placement)
        if isinstance(decision, Refusal):
            half = Deployment(edit.deployment, edit.name, "", 0, None)
            situation.state.deployments.setdefault(edit.deployment, half)
        return decision

    patch.setattr(intent, "acknowledge", careless)


def takes_the_flip_for_proof_that_a_switch_is_empty(patch):
    class Credulous(Leader):
        def heard(self, report):
            generations = {
                number: replace(p, phase=Phase.CLOSED) if p.phase >= Phase.SUPERSEDED else p
                for number, p in report.generations.items()
            }
            return structs.replace(report, generations=generations)

    patch.setattr(World, "leader_type", Credulous)


def heeds_a_replaced_controller(patch):
    patch.setattr(Assignments, "heeds", lambda self, report: True)


def lets_a_drain_overload_links(patch):
    for module in (harms, router, routes):
        patch.setattr(module, "worsened_links", lambda old, new: ())


def acknowledges_without_a_rehearsal(patch):
    patch.setattr(rehearsal.Rehearsal, "roll_out", lambda *args: iter(()))


@pytest.mark.parametrize(
    ("mutate", "kind", "promise"),
    [
        (saves_one_change_late, "roomy", DURABLE),
        (goes_on_before_the_store_has_answered, "roomy", DURABLE),
        (swaps_entries_in_place, "roomy", ONE_VERSION),
        (has_no_gate, "roomy", WITHIN_LIMITS),
        (keeps_half_of_a_refusal, "roomy", ALL_OR_NOTHING),
        (heeds_a_replaced_controller, "roomy", NO_DROPS),
        (lets_a_drain_overload_links, "tight", NO_DROPS),
        (acknowledges_without_a_rehearsal, "tight", PROGRESS),
    ],
)
def test_a_broken_leader_is_caught(mutate, kind, promise, monkeypatch):
    def broken_promise(seed):
        try:
            World.of(seed, kind).run()
        except BrokenPromiseError as error:
            return error.promise

    mutate(monkeypatch)
    assert any(broken_promise(seed) == promise for seed in range(0, 200, 2))


def power_cycle_a_drained_switch_behind_a_queue() -> None:
    cluster = Scenario(fabric("wh9 hm9 me9 hd9 df9 fe9", "h", from_rack="w", to_rack="e"))
    cluster.deploy("a", "x", copies=1)
    slow_down(cluster, "h", "m")
    for _ in range(15):
        send_across(cluster, 1)
        idle(cluster, cluster.tick_s)
    cluster.send_packets = lambda: None
    cluster.change(intent.request_maintenance, "m", ("m",), "operator", allow_drops=False)
    cluster.until(lambda: cluster.situation.admin_state("m") is AdminState.DRAINED)
    cluster.wiring.kill("m")
    cluster.wiring.start("m")
    cluster.expect_nothing_lost()


def test_a_leader_that_takes_the_flip_for_proof_that_a_switch_is_empty_is_caught(monkeypatch):
    """Random worlds seldom have packets queued before a switch that is being drained."""
    power_cycle_a_drained_switch_behind_a_queue()
    takes_the_flip_for_proof_that_a_switch_is_empty(monkeypatch)
    with pytest.raises(BrokenPromiseError) as caught:
        power_cycle_a_drained_switch_behind_a_queue()
    assert caught.value.promise == NO_DROPS
