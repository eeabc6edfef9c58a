"""Edits of ports, and upgrades of racks, keep every promise and each flow's order."""

import pytest

from tasuki.forwarding.machine.deliveries import Deliveries
from tests.simulator.ports import PortMovingWorld
from tests.simulator.promises import ORDER, BrokenPromiseError


@pytest.mark.parametrize("seed", range(6))
def test_every_promise_holds_while_ports_move(seed):
    PortMovingWorld.of(seed).run()


def test_a_rack_that_waits_for_no_older_packets_is_caught(monkeypatch):
    monkeypatch.setattr(Deliveries, "must_wait", lambda *_: False)
    with pytest.raises(BrokenPromiseError, match=ORDER):
        [PortMovingWorld.of(seed).run() for seed in range(0, 20, 2)]


@pytest.mark.parametrize(("seed", "storm"), [(0, 1017), (4, 1006)], ids=["with-next-hops", "with-no-copy"])
def test_an_upgrade_keeps_the_packets_that_a_rack_buffers(seed, storm):
    world = PortMovingWorld.of(seed)
    world.rng.seed(storm)
    world.run()
