"""A trace takes time to gather, and the version that serves may change meanwhile."""

from types import SimpleNamespace

import pytest

from tasuki.control.inspection import traces
from tasuki.errors import UnavailableError
from tests.rollout.scenario import Scenario


async def snapshot_beside(world: Scenario, meanwhile, monkeypatch) -> int:
    """Return the version of a snapshot whose first try fails, after `meanwhile` has happened."""
    tried = []

    async def take(_leader, situation, deployment, _entries_of):
        tried.append(traces.serving(situation, deployment)[1].version)
        if len(tried) == 1:
            meanwhile()
            raise UnavailableError("It cannot be read.")
        return tried[-1]

    monkeypatch.setattr(traces, "_take_snapshot", take)
    world.deploy("a", "x")
    return await traces.snapshot_of(SimpleNamespace(situation=lambda: world.situation), world.deployment("a"))


async def test_a_snapshot_that_a_flip_overtakes_is_taken_again(monkeypatch):
    world = Scenario()
    assert await snapshot_beside(world, lambda: world.deploy("a", "y"), monkeypatch) == 2


async def test_a_snapshot_that_fails_with_no_flip_says_why(monkeypatch):
    with pytest.raises(UnavailableError):
        await snapshot_beside(Scenario(), lambda: None, monkeypatch)
