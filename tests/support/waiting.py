"""Waits for what other processes or tasks bring about. The time-out is only there to end a hung test."""

import asyncio
import time
from collections.abc import Callable

PATIENCE_S = 60


def eventually(find: Callable[[], object]):
    """Returns the first thing found."""
    deadline_s = time.monotonic() + PATIENCE_S
    while not (found := find()):
        assert time.monotonic() < deadline_s, "it did not come about"
        time.sleep(0.02)
    return found


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.005)
