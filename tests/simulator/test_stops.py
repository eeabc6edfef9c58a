"""The promises hold when the cluster is stopped, started or restored in the middle of anything else."""

import pytest

from tests.simulator.stops import StoppingWorld

SEEDS_PER_TEST = 8


@pytest.mark.parametrize("first", range(0, 64, SEEDS_PER_TEST))
def test_every_promise_holds_and_every_deployment_comes_back(first):
    for seed in range(first, first + SEEDS_PER_TEST):
        try:
            StoppingWorld.of(seed).run()
        except Exception as error:
            error.add_note(f"Replay it with: python -m tests.simulator --stops --replay {seed}")
            raise


def test_a_restore_amid_failures_leaves_no_packet_uncounted():
    StoppingWorld.of(3500013).run()
