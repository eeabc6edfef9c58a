"""Anyone may read a switch, so readers must not be able to fill it with threads."""

import asyncio
import threading

from tasuki.emulator.device.worker import OneAtATime
from tests.support.waiting import until


async def test_a_reader_that_leaves_keeps_its_turn_until_its_work_ends():
    readers, may_end, events = OneAtATime(), threading.Event(), []

    def slow_work():
        events.append("first began")
        may_end.wait()
        events.append("first ended")

    first, second, third = (
        asyncio.create_task(readers.in_worker(*work))
        for work in [(slow_work,), (events.append, "second"), (events.append, "third")]
    )
    await until(lambda: events)
    first.cancel()
    second.cancel()
    await asyncio.wait([third], timeout=0.1)
    may_end.set()
    await third
    assert events == ["first began", "first ended", "third"]
