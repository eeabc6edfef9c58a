"""The promises hold on a fabric with a backbone."""

import pytest

from tests.simulator.backbone import BackboneWorld


@pytest.mark.parametrize("seed", range(4))
def test_every_promise_holds_on_a_fabric_with_a_backbone(seed):
    BackboneWorld.of(seed).run()
