"""Every register has one history, and meets each flow in order, whatever is aimed at it."""

import pytest

from tests.simulator.promises import PROGRESS, BrokenPromiseError
from tests.simulator.registers import RegisterWorld
from tests.support.known_issues import expect_once_mended, known_issue

SEEDS, SEEDS_PER_TEST = range(501), 25


@pytest.mark.parametrize("first", SEEDS[::SEEDS_PER_TEST])
def test_no_failure_forks_a_register_undoes_a_write_or_reorders_a_flow(first):
    for seed in SEEDS[first : first + SEEDS_PER_TEST]:
        try:
            RegisterWorld.of(seed).run()
        except Exception as error:
            error.add_note(f"Replay it with: python -m tests.simulator --registers --replay {seed}")
            raise


@known_issue("After a failure, packets of programs with several passes can be seconds late.")
def test_packets_with_several_passes_and_registers_are_on_time_after_a_failure():
    for seed in (31000619, 9100044, 31000059, 41000819):
        try:
            RegisterWorld.of(seed).run()
        except BrokenPromiseError as error:
            expect_once_mended(not (error.promise == PROGRESS and "have not arrived" in str(error)))
            raise
