"""A version with a port at a rack that is down goes live at its other ports, unless that loses a flow."""

import pytest

from tests.rollout.scenario import Scenario
from tests.rollout.test_domains import machines
from tests.rollout.test_partitions import is_live

OUTAGE_S = 25


@pytest.mark.parametrize("before", [None, (0, 1), (0, 1, 2)], ids=["first", "new rack", "known rack"])
@pytest.mark.parametrize("how", ["kill", "pause"])
@pytest.mark.parametrize("nodes", ["rack", "leaf1 leaf2", "rack leaf1 leaf2"])
def test_a_new_port_at_a_rack_that_is_down_holds_up_no_other_port(nodes, how, before):
    cluster = Scenario(machines("xyz"))
    if before:
        cluster.deploy("a", "x", racks=before)
    for node in nodes.split():
        cluster.fail_node(f"z-{node}", how, OUTAGE_S)
    cluster.wait(12)
    assert cluster.submit("a", "x", entries="new", racks=(0, 1, 2, 2)) is None
    version = cluster.deployment("a").version
    cluster.until(lambda: cluster.deployment("a").reachable_version == version, within_s=10)
    cluster.wait(OUTAGE_S - 12)
    cluster.until(lambda: is_live(cluster, "a") and not cluster.leader.state.current("a").routing.stranded)


def test_a_working_port_does_not_move_to_a_rack_that_is_down():
    cluster = Scenario(machines("xyz"))
    cluster.deploy("a", "x", racks=(0, 1))
    cluster.fail_node("z-rack", "kill", OUTAGE_S)
    cluster.wait(12)
    assert cluster.submit("a", "x", racks=(0, 2)) is None
    cluster.wait(10)
    assert not cluster.leader.state.current("a").routing.stranded
    cluster.until(lambda: is_live(cluster, "a"))
