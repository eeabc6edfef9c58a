"""A request that waits for a state is woken by it, and not by a timer."""

import asyncio

import pytest

from tasuki.control.http.queues import SERVED_AT_ONCE, TenantQueues
from tasuki.control.leading.watches import Watches


async def test_a_watch_ends_with_the_state_that_it_awaits():
    watches, states = Watches(), [1]
    waiting = asyncio.create_task(watches.until(lambda: 3 in states, at_most_s=600))
    for state in (2, 3):
        await asyncio.sleep(0)
        assert not waiting.done()
        states.append(state)
        watches.review()
    await asyncio.wait_for(waiting, 60)


async def test_a_watch_that_fails_fails_its_own_request():
    watches, state = Watches(), {"live": False}
    waiting = asyncio.create_task(watches.until(lambda: state["live"], at_most_s=600))
    await asyncio.sleep(0)
    state.clear()
    watches.review()
    with pytest.raises(KeyError):
        await waiting


async def test_reads_that_wait_leave_a_tenants_turns_free():
    queues, all_are_waiting = TenantQueues(), asyncio.Barrier(2 * SERVED_AT_ONCE)

    async def read() -> None:
        async with queues.turn("tenant", is_read=True) as turn:
            await turn.aclose()
            await all_are_waiting.wait()

    await asyncio.wait_for(asyncio.gather(*(read() for _ in range(all_are_waiting.parties))), 60)
