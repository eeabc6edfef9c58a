"""A switch that makes copies fails, or does not, while the leader can reach none of its neighbours."""

import pytest

from tests.rollout.scenario import small_clos
from tests.simulator import tenants
from tests.simulator.copies import CopyingWorld
from tests.simulator.world import Weather


def run(world: CopyingWorld, seconds: float, *, is_idle: bool = False) -> None:
    for _ in range(round(seconds / world.tick_s)):
        world.tick((lambda: None) if is_idle else world.send_packets)


def world_with_a_copier(seed: int, copies: int = 1) -> tuple[CopyingWorld, str, str]:
    """Returns it with its one deployment, and a copier that carries that one's packets."""
    setting = tenants.Setting(names="a", copies=(copies,))
    world = CopyingWorld(seed, Weather(edits=0, maintenance=0), fabric=small_clos(), setting=setting)
    world.settle()
    while True:
        world.tick(world._edit)
        world.settle()
        for generation in world.leader.state.generations.values():
            if copiers := sorted(generation.routing.copiers & generation.routing.carrying):
                return world, generation.deployment, copiers[0]


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("is_heard", [True, False], ids=["its restart is heard", "it is out of reach too"])
def test_its_unreported_copies_cancel_none_of_its_losses(seed, is_heard):
    world, _, copier = world_with_a_copier(seed)
    world.out_of_reach |= world.fabric.neighbours.keys()
    run(world, 6)
    world.wiring.processes[copier].paused = True
    run(world, 0.3)
    world.fail_node(copier, "kill", 1)
    if is_heard:
        world.out_of_reach.remove(copier)
    run(world, 10, is_idle=True)
    world.out_of_reach.clear()
    world.settle()
    world.promises.check_accounts(world.leader.state, nodes_failed=True, endpoints_died=False)


@pytest.mark.parametrize("seed", range(6))
def test_the_copies_of_a_silent_copier_count_once_though_another_has_crashed(seed):
    world, name, silent = world_with_a_copier(seed, copies=2)
    crashing = min(world.leader.state.current(name).routing.copiers - {silent})
    world.out_of_reach.add(silent)
    run(world, 0.8)
    world.fail_node(silent, "pause", 10)
    world.fail_node(crashing, "kill", 0.2)
    run(world, 11, is_idle=True)
    world.out_of_reach.clear()
    world.settle()
    world.promises.check_accounts(world.leader.state, nodes_failed=True, endpoints_died=False)
