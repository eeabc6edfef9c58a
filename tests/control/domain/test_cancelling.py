"""A loop that tries again after errors ends when it is cancelled, also just as an attempt fails."""

import asyncio
from unittest.mock import Mock

import pytest

from tasuki.control.domain.driver import Driver
from tasuki.wire.p4runtime.service import ElectionId
from tests.control.domain.rig import CONTROLLERS, NODES, Leader, directory_of


def drivers_loop(attempt):
    driver = Driver("s0", ElectionId(1, 1), Mock())
    driver._session = attempt
    return driver.run()


def leaders_loop(attempt):
    fleet = Leader(directory_of(NODES, CONTROLLERS)).fleet
    fleet._converse = attempt
    return fleet._keep_up("c0")


@pytest.mark.parametrize("loop", [drivers_loop, leaders_loop])
async def test_a_cancellation_is_not_lost_behind_an_error(loop):
    attempts = asyncio.Queue()

    async def attempt(*_):
        attempts.put_nowait("begun")
        try:
            await asyncio.Event().wait()
        finally:
            if errors:
                raise errors.pop()

    errors, running = [ConnectionResetError()], asyncio.create_task(loop(attempt))
    running.add_done_callback(lambda _: attempts.put_nowait("ended"))
    await attempts.get()
    running.cancel()
    assert await attempts.get() == "ended" and running.cancelled()
