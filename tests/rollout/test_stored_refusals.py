"""The refusals that are stored for late copies take bounded room, and only their own author's."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tasuki.control.leading.refusals import binding
from tasuki.errors import QuotaError
from tasuki.rollout import State
from tasuki.rollout.intent import repeats
from tasuki.rollout.model.refusal_records import TurnedDown
from tasuki.writes import DeploymentWrites, Rates
from tasuki.writes.deployment import KEPT_RECEIPTS
from tasuki.writes.log import StoredWrites, WriteReceipt


def refuse(state: State, author: str, key: str) -> State:
    record = TurnedDown(author, "request", "not found", "x" * 1000)
    return repeats.remember_refusal(key, record, SimpleNamespace(state=state, now_s=0.0))


def test_a_flood_of_refusals_displaces_only_its_authors_oldest_refusals():
    done = repeats.Keyed("noisy", "done", "request")
    state = refuse(repeats.remember(State(), done), "quiet", "its own")
    for number in range(3000):
        state = refuse(state, "noisy", str(number))
    noisy = {key: each for key, each in state.turned_down.items() if each.author == "noisy"}
    assert sum(each.size_bytes for each in noisy.values()) <= repeats.TURNED_DOWN_BYTES
    assert len(noisy) > 800 and set(noisy) == set(map(str, range(3000 - len(noisy), 3000)))
    assert "its own" in state.turned_down and repeats.earlier(state, done)


def test_the_receipts_of_rejected_writes_that_a_leader_inherits_are_forgotten_after_a_minute():
    receipts = {str(number): WriteReceipt("request", 1, 0, {}) for number in range(1000)}
    writes = DeploymentWrites("app", StoredWrites(receipts=receipts))
    for now_s, kept in ((100, 1000), (159, 1000), (161, KEPT_RECEIPTS)):
        writes.forget_old_notes(now_s)
        assert len(writes.receipt_keys()) == kept


async def test_a_write_over_its_tenants_rate_may_be_sent_again_with_its_key():
    leader = SimpleNamespace(state=State(), turn_of_key=lambda _: asyncio.Lock(), change=AsyncMock())
    rates = Rates()
    rates.wait_s("acme", 10**9, 0.0)
    with pytest.raises(QuotaError):
        async with binding(leader, repeats.Keyed("acme", "key", "request")):
            rates.wait_s("acme", 1, 0.0)
    leader.change.assert_not_called()
