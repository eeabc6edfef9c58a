"""Every promise holds for every copy and every pass, and the checks notice where it does not."""

import pytest

from tasuki.rollout.counts import losses
from tests.simulator.copies import CopyingWorld
from tests.simulator.promises import NO_DROPS, BrokenPromiseError

SEEDS = 96
SEEDS_PER_TEST = 8


@pytest.mark.parametrize("first", range(0, SEEDS, SEEDS_PER_TEST))
def test_every_promise_holds_for_copies_and_passes(first):
    copies = later_passes = 0
    for seed in range(first, first + SEEDS_PER_TEST):
        world = CopyingWorld.of(seed)
        try:
            world.run()
        except Exception as error:
            error.add_note(f"Replay it with: python -m tests.simulator --copies --replay {seed}")
            raise
        copies += sum(packet.is_copy for packet in world.promises.packets)
        later_passes += sum(len(each.earlier_trails) for each in world.promises.lives.values())
    assert copies and later_passes


def test_a_copier_that_crashed_and_was_reprogrammed_hides_no_loss_behind_its_unreported_copies():
    CopyingWorld.of(283).run()


class CopierKillingWorld(CopyingWorld):
    """Each switch that fails is a copier, and has made copies that it could not report."""

    def _fail_node(self):
        generations = self.leader.state.generations.values() if self.leader else ()
        copiers = {name for each in generations for name in each.routing.copiers} - self.out_of_reach
        if candidates := sorted(copiers & self.wiring.processes.keys()):
            self.out_of_reach.add(name := self.rng.choice(candidates))
            self.after(1.0, lambda: self.fail_node(name, "kill", 3))
            self.after(4.0, lambda: self.out_of_reach.discard(name))


@pytest.mark.parametrize("seed", range(3, 32, 4))
def test_every_promise_holds_while_copiers_die(seed):
    CopierKillingWorld.of(seed, "roomy").run()


def test_the_checks_notice_a_leader_that_forgets_the_copies_which_a_failed_switch_had_not_reported(
    monkeypatch,
):
    def run_stormy_seeds():
        for seed in range(3, 400, 4):
            CopierKillingWorld.of(seed, "roomy").run()

    monkeypatch.setattr(losses, "_failed_copiers", lambda situation, closed: [])
    with pytest.raises(BrokenPromiseError, match=NO_DROPS):
        run_stormy_seeds()


def test_a_copy_is_loaded_though_another_deployments_detour_is_tight():
    """Any change can shift this history, so that it passes proves nothing."""
    CopyingWorld.of(1300103).run()
