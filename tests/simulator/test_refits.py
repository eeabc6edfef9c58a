"""The promises hold while the fabric changes, links are drained and switches are upgraded."""

import pytest

from tests.simulator.refits import RefittingWorld

SEEDS_PER_TEST = 8


@pytest.mark.parametrize("first", range(0, 128, SEEDS_PER_TEST))
def test_every_promise_holds_and_every_change_ends_or_reports_its_obstacle(first):
    for seed in range(first, first + SEEDS_PER_TEST):
        try:
            RefittingWorld.of(seed).run()
        except Exception as error:
            error.add_note(f"Replay it with: python -m tests.simulator --refits --replay {seed}")
            raise


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(1110, id="a switch shrinks while two rollouts still need its room"),
        pytest.param(1357, id="a switch is recalled for routes that are never laid, and claimed again"),
    ],
)
def test_every_promise_holds_on_regression_seeds(seed):
    RefittingWorld.of(seed).run()
