"""From a second after a failure, a packet is lost only if it has no path, whatever the leader does."""

import pytest

from tests.simulator.paths import ReturningWorld


@pytest.mark.parametrize("first", range(0, 80, 10))
def test_nodes_that_return_cost_no_packet_that_has_a_path(first):
    for seed in range(first, first + 10):
        try:
            ReturningWorld.of(seed).run()
        except Exception as error:
            error.add_note(f"Replay it with: python -m tests.simulator --paths --replay {seed}")
            raise
