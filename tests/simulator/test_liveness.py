"""Each single operation comes to rest by itself."""

import pytest

from tests.simulator.liveness import PatientWorld


@pytest.mark.parametrize(
    "seed",
    [
        *range(12),
        pytest.param(64, id="a detour takes its own successor's entries"),
        pytest.param(3057, id="bypasses take entries that others reserved"),
    ],
)
def test_every_edit_goes_live_and_every_drain_ends(seed):
    PatientWorld.of(seed).run()


def test_no_flow_is_sent_to_a_copy_that_has_no_way_on():
    PatientWorld.of(820030).run()
