"""The promises hold on every seed, and the checks notice when a deliberately broken variant breaks one."""

from dataclasses import replace

import pytest

from tasuki.fabric import Refusal
from tasuki.forwarding import Phase
from tasuki.place import Occupancy, place
from tasuki.rollout import Deployment, Release, intent
from tests.simulator.control import Leader
from tests.simulator.promises import (
    ALL_OR_NOTHING,
    DURABLE,
    NO_DROPS,
    ONE_VERSION,
    WITHIN_LIMITS,
    BrokenPromiseError,
)
from tests.simulator.world import Weather, World

SEEDS = 500
SEEDS_PER_TEST = 20


@pytest.mark.parametrize("first", range(0, SEEDS, SEEDS_PER_TEST))
def test_every_promise_holds(first):
    for seed in range(first, first + SEEDS_PER_TEST):
        try:
            World(seed).run()
        except Exception as error:
            error.add_note(f"Replay it with: python -m tests.simulator --replay {seed}")
            raise


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(739, id="a frozen switch removes a generation before it has reported"),
        pytest.param(3878, id="two lone copies each wait for the other's switch"),
        pytest.param(11855, id="a reported packet dies on a link and hides an unreported one"),
        pytest.param(18684, id="reprogrammings leave a hand-over with no route"),
    ],
)
def test_every_promise_holds_on_a_seed_that_once_broke_one(seed):
    World(seed).run()


@pytest.mark.parametrize("seed", range(60))
def test_every_promise_holds_while_rollouts_are_paused(seed):
    World(seed, Weather.with_pauses(seed)).run()


def test_a_seed_replays_exactly():
    worlds = World(3), World(3)
    for world in worlds:
        world.run()
    assert worlds[0].history.digest() == worlds[1].history.digest()
    assert worlds[0].store.values == worlds[1].store.values


class AcknowledgesBeforeSaving(World):
    class Lazy(Leader):
        unsaved = None

        def save(self, changes):
            earlier, self.unsaved = self.unsaved, changes
            if earlier:
                self.store.commit(self.epoch, earlier)

    leader_type = Lazy


class SwapsEntriesInPlace(World):
    """Old routes get the newest version's entries on whichever switch hears of them first."""

    class Hasty(Leader):
        def configs(self, nodes):
            configs = super().configs(nodes)
            return {
                name: replace(c, routes=tuple(map(self._newest, c.routes))) for name, c in configs.items()
            }

        def _newest(self, routes):
            target = self.state.release(self.state.deployments[routes.deployment].target)
            banks = dict(zip(target.build.programs, target.build.banks, strict=True)) if target else {}
            bindings = {i: replace(b, bank=banks.get(b.segment, b.bank)) for i, b in routes.bindings.items()}
            return replace(routes, bindings=bindings)

    leader_type = Hasty


class HasNoGate(World):
    def propose(self, situation, name, build, avoid, move=None):
        return place(self.network, build.chain, Occupancy())

    def decide(self, situation, edit, build, placement):
        state = situation.state.draft()
        if state.named(edit.name):
            return Refusal(())
        release = Release(state.next_serial(), 1, build, placement, situation.now_s)
        state.releases[release.serial] = release
        state.deployments[edit.deployment] = Deployment(edit.deployment, edit.name, "", 1, release.serial)
        return state


class KeepsHalfOfARefusal(World):
    def decide(self, situation, edit, build, placement):
        decision = intent.acknowledge(situation, edit, build, placement)
        if isinstance(decision, Refusal):
            situation.state.deployments.setdefault(
                edit.deployment, Deployment(edit.deployment, edit.name, "", 0, None)
            )
        return decision


class TrustsThatASwitchIsEmpty(World):
    """It takes the flip for the proof."""

    class Credulous(Leader):
        def heard(self, report):
            generations = {
                number: replace(p, phase=Phase.CLOSED) if p.phase >= Phase.AWAKE else p
                for number, p in report.generations.items()
            }
            return replace(report, generations=generations)

    leader_type = Credulous


@pytest.mark.parametrize(
    ("variant", "promise"),
    [
        (AcknowledgesBeforeSaving, DURABLE),
        (SwapsEntriesInPlace, ONE_VERSION),
        (HasNoGate, WITHIN_LIMITS),
        (KeepsHalfOfARefusal, ALL_OR_NOTHING),
        (TrustsThatASwitchIsEmpty, NO_DROPS),
    ],
)
def test_a_broken_variant_is_caught(variant, promise):
    def broken_promise(seed):
        try:
            variant(seed).run()
        except BrokenPromiseError as error:
            return error.promise

    assert any(broken_promise(seed) == promise for seed in range(0, 200, 2))
