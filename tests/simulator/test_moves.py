"""Switches move between machines with no loss, whenever the leader dies."""

import pytest

from tasuki.rollout import State
from tests.rollout.scenario import small_clos
from tests.rollout.test_fabric_changes import Refit
from tests.simulator.control import LeaderGoneError
from tests.simulator.moves import MovingWorld


@pytest.mark.parametrize("seed", range(4))
def test_every_promise_holds_while_switches_move(seed):
    MovingWorld.of(seed).run()


class Move(Refit, MovingWorld):
    """Its leader dies as soon as it has stored any step of a move."""

    waves = frozenset[tuple[str, ...]]()

    def check_stored(self, state: State) -> None:
        before = self.stored.topology
        super().check_stored(state)
        if state.topology != before:
            if (move := state.topology.move) and move.wave:
                self.waves |= {tuple(move.wave)}
            raise LeaderGoneError


def test_holders_and_all_of_a_racks_switches_move_with_no_loss_though_the_leader_dies_at_each_step():
    cluster = Move(small_clos(racks=1, spines=3))
    cluster.deploy("a", "Ab")
    switches = sorted(cluster.holders("a").union(cluster.fabric.endpoints["pod0-rack0"].switches))
    before = dict(cluster.fabric.machines)
    cluster.tick(lambda: cluster.move(switches))
    cluster.until(lambda: cluster.stored.topology and not cluster.stored.topology.move)
    assert len(cluster.waves) >= 2
    assert all(cluster.homes[switch].machine != before[switch] for switch in switches)
    cluster.expect_nothing_lost()
