"""What a rollout costs the deployments whose spare copies it reprograms. It is a known issue."""

import pytest

from tests.rollout.scenario import Scenario
from tests.rollout.test_full_links import fabric


@pytest.mark.xfail(reason="A standby's switch is reprogrammed before it has a successor.", strict=True)
def test_a_register_outlasts_one_pause_while_another_deployment_is_rolled_out():
    cluster = Scenario(fabric("wd9 de9 wg9 ge9 wh9 he9", "dgh", from_rack="w", to_rack="e"))
    cluster.deploy("a", "X", blocks=1, pps=1)

    def holders() -> tuple[str, ...]:
        return cluster.leader.state.current("a").routing.holders["a:r0"]

    assert cluster.submit("b", "x", blocks=1, pps=1) is None
    cluster.until(lambda: len(holders()) == 1 and cluster.situation.reprogramming())
    cluster.fail_node(holders()[0], "pause", 20)
    cluster.wait(5)
    assert not cluster.leader.state.current("a").routing.stranded
