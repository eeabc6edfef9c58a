"""Operations that interrupt each other come to rest by themselves."""

import pytest

from tests.simulator.interruptions import InterruptedWorld


@pytest.mark.parametrize("seed", range(8))
def test_every_edit_goes_live_and_every_drain_ends(seed):
    InterruptedWorld.of(seed).run()
