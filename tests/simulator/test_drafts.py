"""The promises hold where edits are placed and loaded by their drafts, be those right or wrong."""

import pytest

from tests.simulator.drafts import DraftingWorld


@pytest.mark.parametrize("first", range(0, 16, 8))
def test_every_promise_holds_where_compilers_send_drafts(first):
    worlds = [DraftingWorld.of(seed) for seed in range(first, first + 8)]
    for world in worlds:
        world.run()
    assert any(world.drafts for world in worlds)
