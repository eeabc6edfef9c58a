"""Work on many rows gives way to the reconciler, unless it is an edit's own."""

import asyncio
import time

import pytest

from tasuki.control import pacing


@pytest.mark.parametrize(
    ("is_busy", "is_an_edit", "rests"), [(True, False, True), (True, True, False), (False, False, False)]
)
async def test_bulk_work_sleeps_only_while_the_reconciler_is_busy_with_other_requests(
    is_busy, is_an_edit, rests
):
    def slices():
        for _ in range(10):
            time.sleep(2 * pacing.SLICE_S)
            if is_busy:
                pacing.give_way()
            yield

    async def work() -> None:
        pacing.is_an_edit.set(is_an_edit)
        await pacing.in_steps(slices())

    working, rounds = asyncio.create_task(work()), 0
    while not working.done():
        rounds += 1
        await asyncio.sleep(0)
    assert (rounds > 15) == rests
