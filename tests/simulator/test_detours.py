"""The promises hold whatever strikes an outage, and the checks notice a leader that cuts a step short."""

from collections import Counter

import pytest

from tasuki.rollout.draining import detours, switches
from tasuki.rollout.routing import routes
from tests.simulator.detours import DetouringWorld
from tests.simulator.promises import NO_DROPS, BrokenPromiseError
from tests.simulator.world import World


@pytest.mark.parametrize("first", range(0, 48, 8))
def test_every_promise_holds_whatever_strikes_an_outage(first):
    struck = Counter()
    for seed in range(first, first + 8):
        (world := DetouringWorld(seed)).run()
        struck += world.struck
    assert len(struck) >= 3


def grants_a_switch_that_has_not_left(patch):
    patch.setattr(switches, "may_go", lambda *_: True)


def checks_no_detour(patch):
    objections = routes.objections

    def only_for_registers(*arguments, **options):
        return tuple(each for each in objections(*arguments, **options) if each.code == "registers")

    for module in (detours, routes):
        patch.setattr(module, "objections", only_for_registers)


@pytest.mark.parametrize(
    ("mutate", "world"), [(grants_a_switch_that_has_not_left, DetouringWorld), (checks_no_detour, World)]
)
def test_a_hasty_leader_is_caught(mutate, world, monkeypatch):
    def broken_promise(seed):
        try:
            world.of(seed, "tight").run()
        except BrokenPromiseError as error:
            return error.promise

    mutate(monkeypatch)
    assert any(broken_promise(seed) == NO_DROPS for seed in range(0, 200, 2))
