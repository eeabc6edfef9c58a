"""Switches move between machines with no loss, whenever the leader dies."""

import pytest

from tests.rollout.scenario import small_clos
from tests.rollout.test_fabric_changes import Refit
from tests.simulator.moves import MovingWorld


@pytest.mark.parametrize("seed", range(4))
def test_every_promise_holds_while_switches_move(seed):
    MovingWorld.of(seed).run()


class Move(Refit, MovingWorld):
    pass


def test_holders_and_all_of_a_racks_switches_move_with_no_loss_though_the_leader_dies_at_each_step():
    cluster = Move(small_clos(racks=1, spines=3))
    cluster.deploy("a", "Ab")
    switches = sorted(cluster.holders("a").union(cluster.fabric.endpoints["pod0-rack0"].switches))
    before, steps = dict(cluster.fabric.machines), []
    cluster.move(switches)

    def has_ended() -> bool:
        topology = cluster.stored.topology
        if topology and topology not in steps:
            steps.append(topology)
            cluster.leader = None
        return bool(topology) and not topology.move

    cluster.until(has_ended)
    assert len({tuple(step.move.wave) for step in steps if step.move and step.move.wave}) >= 2
    assert all(cluster.homes[switch].machine != before[switch] for switch in switches)
    cluster.expect_nothing_lost()
