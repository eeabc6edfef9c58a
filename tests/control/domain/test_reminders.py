"""A new leader writes first to the nodes that anything waits for, and to the others by and by."""

import pytest

from tasuki.control.domain import messages
from tasuki.control.domain.assignments import Assignments
from tasuki.forwarding import NodeConfig
from tasuki.rollout.focus import nodes_at_rest
from tasuki.workload.fabrics import clos
from tests.rollout.scenario import Scenario

FABRIC = clos(pods=30, racks=14, planes=8, spines=15)
BUSY, *AT_REST = sorted(FABRIC.neighbours)
CONFIG = NodeConfig(boot="boot", revision=1)


@pytest.fixture
def told():
    return []


@pytest.fixture
def assignments(told):
    def send(_controller, message):
        if isinstance(message, messages.Configure):
            told.append(message.node)

    made = Assignments(FABRIC, "a", send)
    made.join("a", 0)
    made.configure(dict.fromkeys(FABRIC.neighbours, CONFIG), at_rest=set(AT_REST))
    return made


def test_every_node_is_told_once_within_twelve_rounds(assignments, told):
    assert told == [BUSY]
    assignments.send_reminders()
    assert 1 < len(told) < len(AT_REST) / 10
    for _ in range(11):
        assignments.send_reminders()
    assert sorted(told) == [BUSY, *AT_REST]


@pytest.mark.parametrize("revision", [1, 2])
def test_a_node_that_a_later_step_concerns_is_told_at_once(assignments, told, revision):
    assignments.configure({AT_REST[-1]: NodeConfig(boot="boot", revision=revision)}, at_rest=set(AT_REST))
    assert told == [BUSY, AT_REST[-1]]


def test_no_node_of_a_rollout_is_at_rest():
    cluster = Scenario()
    cluster.deploy("a", "x")
    cluster.settle()
    assert nodes_at_rest(cluster.situation) == cluster.fabric.neighbours.keys()
    cluster.submit("a", "y")
    cluster.until(lambda: any(map(cluster.situation.state.pending, cluster.situation.state.deployments)))
    concerned = {
        node for each in cluster.situation.state.generations.values() for node in each.routing.entries
    }
    assert concerned.isdisjoint(nodes_at_rest(cluster.situation))
