"""From a second after a failure, a packet is lost only if it has no path, whatever the leader does."""

import pytest

from tests.simulator.paths import ReturningWorld
from tests.simulator.promises import BrokenPromiseError

STUCK_SEED = 27


@pytest.mark.parametrize("first", range(0, 80, 10))
def test_nodes_that_return_cost_no_packet_that_has_a_path(first):
    for seed in sorted(set(range(first, first + 10)) - {STUCK_SEED}):
        try:
            ReturningWorld.of(seed).run()
        except Exception as error:
            error.add_note(f"Replay it with: python -m tests.simulator --paths --replay {seed}")
            raise


@pytest.mark.xfail(reason="The edit's detour never fits.", raises=BrokenPromiseError, strict=True)
def test_an_edit_that_is_acknowledged_amid_failures_on_tight_links_goes_live():
    ReturningWorld.of(STUCK_SEED).run()
