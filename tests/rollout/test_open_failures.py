"""Known issues around failures. Each is in the README."""

from dataclasses import replace

import pytest

from tasuki.rollout import intent
from tests.rollout.scenario import Scenario, small_clos
from tests.rollout.test_dead_links import all_arrive
from tests.simulator.tenants import MODEL


@pytest.mark.xfail(reason="The room of a version that waits is not lent to the one that serves.", strict=True)
def test_a_paused_deployment_is_rebuilt_in_the_room_of_the_version_that_waits():
    fabric = small_clos()
    plain = replace(MODEL, name="plain", stages=0)
    hosts = sorted(name for name in fabric.switches if "spine" in name)[:2]
    switches = {n: each if n in hosts else replace(each, model=plain) for n, each in fabric.switches.items()}
    cluster = Scenario(replace(fabric, switches=switches))
    cluster.deploy("a", "x", copies=1, blocks=8)
    cluster.change(intent.pause, "a", "tenant", paused=True)
    assert cluster.submit("a", "y", copies=1, blocks=8) is None
    [[host]] = cluster.leader.state.current("a").hosts
    cluster.wiring.kill(host)
    cluster.wait(30)
    assert all_arrive(cluster)
