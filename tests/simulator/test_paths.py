"""From a second after a failure, a packet is lost only if it has no path, whatever the leader does."""

import pytest

from tests.simulator.paths import ReturningWorld
from tests.simulator.promises import BrokenPromiseError

KNOWN = pytest.mark.xfail(
    reason="A rack that missed a rebuild wakes with no leader, as in tests/rollout/test_returning.py.",
    raises=BrokenPromiseError,
)


@pytest.mark.parametrize(
    "seed", [pytest.param(seed, marks=KNOWN) if seed == 9 else seed for seed in range(80)]
)
def test_nodes_that_return_cost_no_packet_that_has_a_path(seed):
    try:
        ReturningWorld.of(seed).run()
    except Exception as error:
        error.add_note(f"Replay it with: python -m tests.simulator --paths --replay {seed}")
        raise
