"""A silent machine holds back no edit and no write, and the checks notice a leader that claims too much."""

import pytest

from tasuki.rollout.routing import generations
from tasuki.writes import feeding
from tests.rollout.test_silent_machines import edited_on_a_silent_machine
from tests.simulator.promises import ONE_VERSION, BrokenPromiseError
from tests.simulator.silence import SilentWorld


@pytest.mark.parametrize("seed", range(6))
def test_tenants_get_on_beside_a_silent_machine(seed):
    SilentWorld.of(seed).run()


def test_a_leader_that_names_the_wrong_ports_for_a_write_is_caught(monkeypatch):
    monkeypatch.setattr(feeding, "ports_at", wrong_ports)
    with pytest.raises(BrokenPromiseError, match=ONE_VERSION):
        for seed in range(40):
            SilentWorld.of(seed).run()


def test_a_leader_that_names_the_wrong_ports_for_a_version_is_caught(monkeypatch):
    monkeypatch.setattr(generations, "ports_at", wrong_ports)
    with pytest.raises(BrokenPromiseError, match=ONE_VERSION):
        edited_on_a_silent_machine().wait(1)


def wrong_ports(_state, racks, _generations) -> set[int]:
    return {9} if racks else set()
