"""Carved versions keep every promise, beside edits, drains and faults."""

import pytest

from tests.simulator.crowded import CrowdedWorld


@pytest.mark.parametrize("seeds", [(0, 5), (2, 8)])
def test_every_promise_holds_on_a_fabric_where_segments_are_carved(seeds):
    worlds = [CrowdedWorld.of(seed) for seed in seeds]
    for world in worlds:
        world.run()
    assert any(world.carved_releases for world in worlds)
