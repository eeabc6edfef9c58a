"""Edits in place, new layouts and displaced spares keep every promise, beside each other and faults."""

from tests.simulator.full import FullWorld


def test_every_promise_holds_on_a_fabric_with_no_idle_switch():
    world = FullWorld.of(2)
    world.run()
    assert {"in place", "laid out again", "without a spare"} <= (+world.seen).keys()
