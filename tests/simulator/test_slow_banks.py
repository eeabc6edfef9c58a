"""The promises hold where a switch takes later configs while it prepares a large bank."""

import pytest

from tests.simulator.slow_banks import WorldWithLargeBanks


@pytest.mark.parametrize("first", range(0, 16, 8))
def test_every_promise_holds_where_writes_overtake_large_banks(first):
    worlds = [WorldWithLargeBanks.of(seed) for seed in range(first, first + 8)]
    for world in worlds:
        world.run()
    assert any(world.overtaken_banks for world in worlds)
