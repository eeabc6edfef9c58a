"""Edits in place, new layouts and displaced spares keep every promise, beside each other and faults."""

from tests.simulator.full import FullWorld


def test_every_promise_holds_on_a_fabric_with_no_idle_switch():
    """The ways that a storm takes depend on all the planner's choices, so storms go on until each is seen."""
    unseen = {"in place", "laid out again", "without a spare"}
    for seed in range(2, 6):
        (world := FullWorld.of(seed)).run()
        if not (unseen := unseen - (+world.seen).keys()):
            break
    assert not unseen
