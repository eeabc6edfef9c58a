"""The promises hold on every seed. `test_mutants.py` shows that the checks would notice."""

import pytest

from tests.simulator.world import Weather, World

SEEDS_PER_TEST = 10
SEEDS = {"roomy": 500, "tight": 200, "tight-paused": 60}
BATCHES = [(kind, first) for kind, seeds in SEEDS.items() for first in range(0, seeds, SEEDS_PER_TEST)]


@pytest.mark.parametrize(("kind", "first"), BATCHES)
def test_every_promise_holds_and_everything_comes_to_rest(kind, first):
    for seed in range(first, first + SEEDS_PER_TEST):
        try:
            World.of(seed, kind).run()
        except Exception as error:
            error.add_note(f"Replay it with: python -m tests.simulator --kind {kind} --replay {seed}")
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
def test_every_promise_holds_on_regression_seeds(seed):
    World(seed).run()


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(314, id="an edit needs the last switch of a rack whose flows are dropped anyway"),
        pytest.param(1949, id="a drain that cuts flows off ends before a late copy is loaded"),
        pytest.param(1994, id="drops are allowed while the owner of a register is out of reach"),
        pytest.param(2073, id="two rollouts count on the same detour round a drained switch"),
        pytest.param(3946, id="an edit's own reserved detour leaves no room to drain its switches"),
        pytest.param(4341, id="a flip during a failure leaves a spare copy that can never be loaded"),
        pytest.param(4808, id="late copies can be loaded in one order only"),
        pytest.param(5625, id="a drain ends, an edit counts on that, and the drain is asked for again"),
        pytest.param(5693, id="a paused edit's segments are loaded, and then reprogrammed away"),
        pytest.param(13407, id="a failure drives two deployments onto each other's links"),
        pytest.param(201449, id="a drain spoils the late copies of a release that could not move"),
        pytest.param(207894, id="a drain spoils a rollout that was obstructed only for the moment"),
        pytest.param(208708, id="a detour for maintenance keeps the room that it has borrowed"),
        pytest.param(209481, id="a failure leaves a register in another part of a divided fabric"),
        pytest.param(213307, id="one's backups have room only until another's detour takes it"),
        pytest.param(214295, id="a move needs a switch that is free only while another is dead"),
        pytest.param(214987, id="a drain is granted because a failure overloads the same links"),
        pytest.param(302430, id="a version moves to where the paused one cannot take over from it"),
        pytest.param(304990, id="a drain takes a late copy that another's edit has counted on"),
        pytest.param(307614, id="a move is rehearsed beside a candidate that is then turned back"),
        pytest.param(316425, id="a full link sends traffic to a copy that is cut off"),
        pytest.param(319993, id="two detours take a link that one of them was on already"),
        pytest.param(402801, id="moves that are rehearsed side by side turn each other back"),
    ],
)
def test_everything_comes_to_rest_on_regression_seeds(seed):
    World.of(seed).run()


@pytest.mark.parametrize("seed", range(60))
def test_every_promise_holds_while_rollouts_are_paused(seed):
    World(seed, Weather.with_pauses(seed)).run()


def test_a_seed_replays_exactly():
    worlds = World(3), World(3)
    for world in worlds:
        world.run()
    assert worlds[0].history.digest() == worlds[1].history.digest()
    assert worlds[0].store.values == worlds[1].store.values
