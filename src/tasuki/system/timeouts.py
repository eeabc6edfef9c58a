"""Time-outs that neither lose a cancellation, nor blame a peer for this process's own stall."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import TypeVar

Outcome = TypeVar("Outcome")

_LISTEN_S = 0.05


@contextlib.asynccontextmanager
async def timeout_while_listening(
    timeout_s: float, progress: Callable[[], float] = lambda: 0.0
) -> AsyncIterator[None]:
    """Time out as `asyncio.timeout` does, but do not count the time by which this event loop runs late.

    A busy process would otherwise give up on a peer whose answer it has only not read yet.
    The time begins again whenever `progress()` has changed.
    """
    loop = asyncio.get_running_loop()
    timer: asyncio.Handle
    seen = progress()

    def count_down(left_s: float) -> None:
        nonlocal timer, seen
        if seen != progress():
            seen, left_s = progress(), timeout_s
        if left_s > 0:
            timer = loop.call_later(min(left_s, _LISTEN_S), count_down, left_s - _LISTEN_S)
        else:
            timeout.reschedule(0)

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_soon(count_down, timeout_s)
        try:
            yield
        finally:
            timer.cancel()


async def within(work: Awaitable[Outcome], timeout_s: float) -> Outcome:
    """Use this for `asyncio.wait_for`, which before Python 3.12 drops a cancellation as the work ends."""
    async with asyncio.timeout(timeout_s):
        return await work
