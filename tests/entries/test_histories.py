"""The merge and the record of writes do what the manual says, however a log is compacted."""

import pytest

from tests.entries.in_memory import run_history


@pytest.mark.parametrize("first_seed", range(0, 200, 50))
def test_random_writes_edits_and_undos_agree_with_the_model(first_seed):
    for seed in range(first_seed, first_seed + 50):
        run_history(seed, steps=25)
