"""What the leader forgets of counts by itself, and when."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from tasuki.control import forgetting
from tasuki.entries import Contents, Schema, View
from tasuki.errors import ConflictError
from tests.support.cluster import program
from tests.support.waiting import PATIENCE_S


async def test_nothing_is_swept_while_a_version_does_not_say_which_rows_count():
    async def read_each(_deployment, pick):
        return [pick(View(Schema.decode(msgspec.msgpack.encode(stored)), Contents()))]

    present = msgspec.msgpack.decode(Schema.of(program()).encoded)
    stored = {key: present[key] for key in ("tables", "profiles", "defaults")}  # as 0.3.0 did
    leader = SimpleNamespace(entries=SimpleNamespace(read_each=read_each), checkpoints=None)
    with pytest.raises(ConflictError):
        await forgetting.sweep(leader, None)


async def test_counters_that_are_due_for_clearing_wait_for_no_sweep(monkeypatch):
    is_cleared = asyncio.Event()

    async def clear(_leader, _deployment):
        is_cleared.set()

    monkeypatch.setattr(forgetting, "_LOOK_EVERY_S", 3600)
    monkeypatch.setattr(forgetting, "clear_counters_if_due", clear)
    state = SimpleNamespace(deployments={"a": SimpleNamespace(is_due_for_clearing=True)})
    running = asyncio.create_task(forgetting.forget_counts(SimpleNamespace(state=state)))
    try:
        await asyncio.wait_for(is_cleared.wait(), PATIENCE_S)
    finally:
        running.cancel()
