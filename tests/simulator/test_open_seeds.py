"""Seeds that once showed known issues. A change of history can make one pass with nothing mended."""

import pytest

from tests.simulator.lasting import LastingWorld
from tests.simulator.paths import ReturningWorld


@pytest.mark.parametrize("seed", [4200402, 4200636])
def test_a_version_goes_live_although_a_registers_only_holder_is_cut_off_for_good(seed):
    LastingWorld.of(seed).run()


@pytest.mark.parametrize("seed", [4200220, 4200383])
def test_half_processed_packets_with_a_path_arrive_after_several_failures_with_no_leader(seed):
    ReturningWorld.of(seed).run()
