"""Faults that never heal leave no black hole, no late count and no stuck edit."""

import pytest

from tests.simulator.lasting import LastingWorld
from tests.simulator.promises import BrokenPromiseError


@pytest.mark.parametrize("seed", [*range(16), 7000009])
def test_every_promise_holds_under_failures_that_last(seed):
    LastingWorld.of(seed).run()


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="Each rollout is obstructed. Not traced.")
def test_an_edit_goes_live_beside_an_owner_that_has_lost_its_links():
    LastingWorld.of(9620114).run()
