"""Faults that never heal leave no black hole, no late count and no stuck edit."""

import pytest

from tests.simulator.lasting import LastingWorld


@pytest.mark.parametrize("seed", [*range(16), 7000009])
def test_the_cluster_gets_on_without_what_it_has_lost(seed):
    LastingWorld.of(seed).run()
