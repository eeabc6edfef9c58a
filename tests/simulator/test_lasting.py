"""Faults that never heal leave no black hole, no late count and no stuck edit."""

import pytest

from tests.simulator.lasting import LastingWorld


@pytest.mark.parametrize("seed", [*range(16), 7000009])
def test_every_promise_holds_under_failures_that_last(seed):
    LastingWorld.of(seed).run()
