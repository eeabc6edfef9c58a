"""A large commit lets others go first, and still takes effect whole or not at all."""

import asyncio
import contextlib

import pytest

from tasuki.errors import DeposedError
from tasuki.store import read_store
from tests.store.test_term import leading, noise

BEFORE = {"gone": b"old", "record0": b"old"}
LARGE = {f"record{number}": noise(2 << 20, number) for number in range(3)}


async def test_a_small_commit_overtakes_a_staged_commit_and_a_checkpoint_in_between_loses_nothing(store):
    async with leading(store) as term:
        await term.commit(BEFORE)
        staging = asyncio.create_task(term.commit_in_stages({**LARGE, "gone": None}))
        await asyncio.sleep(0)
        await term.commit({"small": b""})
        assert await term.load() == {**BEFORE, "small": b""}
        await asyncio.gather(term._ledger.checkpoint_if_due(), staging)
        assert await term.load() == {**LARGE, "small": b""}
    async with leading(store) as term:
        assert await term.load() == (await read_store(store)).values == {**LARGE, "small": b""}


@pytest.mark.parametrize("is_made_again", [False, True])
async def test_a_staged_commit_that_the_end_of_a_term_interrupts_leaves_nothing(store, is_made_again):
    async with leading(store) as term:
        await term.commit(BEFORE)
        staging = asyncio.create_task(term.commit_in_stages({**LARGE, "gone": None}))
        await asyncio.sleep(0)
        await term.commit({})
    with contextlib.suppress(DeposedError):
        await staging
    other = dict(zip(LARGE, reversed(LARGE.values()), strict=True)) if is_made_again else {}
    async with leading(store) as term:
        assert await term.load() == BEFORE
        await term.commit_in_stages(other)
    assert (await read_store(store)).values == BEFORE | other
