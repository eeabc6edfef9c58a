"""The simulator's checks notice when a deliberately broken leader breaks a promise."""

from dataclasses import replace

import pytest

from tasuki.control.domain.assignments import Assignments
from tasuki.fabric import Refusal
from tasuki.forwarding import Phase
from tasuki.place import Occupancy
from tasuki.rollout import Deployment, admission, intent, reconciler, rehearsal, routes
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
    patch.setattr(admission, "occupancy", lambda situation, besides: Occupancy())
    patch.setattr(intent, "gate", lambda *args, **options: ())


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
            return replace(report, generations=generations)

    patch.setattr(World, "leader_type", Credulous)


def heeds_a_replaced_controller(patch):
    patch.setattr(Assignments, "heeds", lambda self, report: True)


def lets_a_drain_overload_links(patch):
    patch.setattr(routes, "worsened_links", lambda old, new: ())


def acknowledges_without_a_rehearsal(patch):
    patch.setattr(rehearsal.Walkthrough, "roll_out", lambda *args: iter(()))


@pytest.mark.parametrize(
    ("mutate", "kind", "promise"),
    [
        (saves_one_change_late, "roomy", DURABLE),
        (goes_on_before_the_store_has_answered, "roomy", DURABLE),
        (swaps_entries_in_place, "roomy", ONE_VERSION),
        (has_no_gate, "roomy", WITHIN_LIMITS),
        (keeps_half_of_a_refusal, "roomy", ALL_OR_NOTHING),
        (takes_the_flip_for_proof_that_a_switch_is_empty, "roomy", NO_DROPS),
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
