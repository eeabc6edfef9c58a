"""Drains, moves, retirements and upgrades lose no packet, digest or packet-in."""

import pytest

from tasuki.rollout.hardware import departures
from tests.simulator.departures import DepartingWorld
from tests.simulator.promises import BrokenPromiseError


@pytest.mark.parametrize("seed", range(6))
def test_every_promise_holds_while_nodes_leave(seed):
    DepartingWorld.of(seed).run()


def test_a_leader_that_ignores_waiting_messages_is_caught(monkeypatch):
    monkeypatch.setattr(departures, "with_unsaved_messages", lambda *_: set())
    with pytest.raises(BrokenPromiseError, match=r"digest_switch_failure|cpu_unread|is lost"):
        [DepartingWorld.of(seed).run() for seed in (34, 42, *range(0, 100, 2))]  # Few seeds show it.
