"""Runs Python's garbage collector by the clock, so that it never stops an orchestrator for long.

Python collects once allocations exceed deallocations by a threshold. A leader frees nearly as many objects as
it allocates, so by then most of its state is new, and one collection takes a third of a second. Here each
object is scanned once, soon after it is allocated and while it is still in the cache. A cycle that survives
that scan waits for a full collection, which is rare. See journal/decisions/the-cost-of-a-generation.md.
"""

import asyncio
import gc
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass

_YOUNG_EVERY_S = 0.05
_YOUNG_FOR_EACH_LOOK_AT_THE_HEAP = 100
FULL_EVERY_S = 600.0
_LEAST_BLOCKS = 4_000_000
"""About 400 MB. A smaller heap may grow so far."""


@dataclass(frozen=True, slots=True)
class Heap:
    """How many blocks Python had allocated at some time."""

    at_s: float
    blocks: int


def is_full_collection_due(collected: Heap, present: Heap, *, is_idle: bool) -> bool:
    """Say so after some time, or some growth. A busy process puts up with twice as much of either."""
    age = (present.at_s - collected.at_s) / FULL_EVERY_S
    growth = present.blocks / max(2 * collected.blocks, _LEAST_BLOCKS)
    return max(age, growth) >= (1 if is_idle else 2)


async def collect_garbage(is_idle: Callable[[], bool]) -> None:
    """Run until cancelled."""
    collected = _heap()
    while True:
        for _ in range(_YOUNG_FOR_EACH_LOOK_AT_THE_HEAP):
            await asyncio.sleep(_YOUNG_EVERY_S)
            gc.collect(1)
        if is_full_collection_due(collected, _heap(), is_idle=is_idle()):
            gc.collect()
            collected = _heap()


def _heap() -> Heap:
    return Heap(time.monotonic(), sys.getallocatedblocks())
