"""Every register has one history, and meets each flow in order, whatever is aimed at it."""

import pytest

from tests.simulator.registers import RegisterWorld

SEEDS, SEEDS_PER_TEST = range(501), 25


@pytest.mark.parametrize("first", SEEDS[::SEEDS_PER_TEST])
def test_no_failure_forks_a_register_undoes_a_write_or_reorders_a_flow(first):
    for seed in SEEDS[first : first + SEEDS_PER_TEST]:
        try:
            RegisterWorld.of(seed).run()
        except Exception as error:
            error.add_note(f"Replay it with: python -m tests.simulator --registers --replay {seed}")
            raise
