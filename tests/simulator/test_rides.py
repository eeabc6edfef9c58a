"""The promises hold whatever strikes a ride, and the checks notice a leader that cuts a step short."""

from collections import Counter

import pytest

from tasuki.rollout.draining import boarding
from tasuki.rollout.routing import riding_out
from tests.simulator.promises import NO_DROPS, BrokenPromiseError
from tests.simulator.rides import RidingWorld
from tests.simulator.world import World


@pytest.mark.parametrize("first", range(0, 48, 8))
def test_every_promise_holds_whatever_strikes_a_ride(first):
    struck = Counter()
    for seed in range(first, first + 8):
        (world := RidingWorld(seed)).run()
        struck += world.struck
    assert len(struck) >= 3


def grants_a_switch_that_has_not_left(patch):
    patch.setattr(riding_out, "has_left", lambda _, generation, switch: switch in generation.absences)


def checks_no_link(patch):
    patch.setattr(boarding, "_fits", lambda *_, **__: True)


@pytest.mark.parametrize(
    ("mutate", "world"), [(grants_a_switch_that_has_not_left, RidingWorld), (checks_no_link, World)]
)
def test_a_hasty_leader_is_caught(mutate, world, monkeypatch):
    def broken_promise(seed):
        try:
            world.of(seed, "tight").run()
        except BrokenPromiseError as error:
            return error.promise

    mutate(monkeypatch)
    assert any(broken_promise(seed) == NO_DROPS for seed in range(0, 200, 2))
