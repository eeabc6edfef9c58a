"""Runs a switch's slow work in a thread, so that packets keep moving."""

import asyncio
import gc
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")


async def in_worker(work: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    """Runs in a thread that ends with the work: packets move meanwhile, and an idle switch has no thread."""
    pool = ThreadPoolExecutor(1)
    result = pool.submit(work, *arguments)
    pool.shutdown(wait=False)
    # Loading makes many objects and no garbage, and a full collection of them stops every thread.
    gc.disable()
    try:
        return await asyncio.wrap_future(result)
    finally:
        gc.enable()


class OneAtATime:
    """Every thread that runs makes the packet loop wait longer for the interpreter."""

    def __init__(self) -> None:
        self._turn = asyncio.Lock()

    async def in_worker(self, work: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        """A thread cannot be cancelled, so the turn lasts as long as the work, even if the caller leaves."""
        await self._turn.acquire()
        working = asyncio.create_task(in_worker(work, *arguments))
        working.add_done_callback(lambda _: self._turn.release())
        return await asyncio.shield(working)
