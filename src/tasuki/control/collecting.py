"""Runs Python's garbage collector by the clock, so that it never stops an orchestrator for long.

Python collects once allocations exceed deallocations by a threshold. A leader frees nearly as many objects as
it allocates, so by then most of its state is new, and one collection takes a third of a second. Here an
object is scanned once at most, soon after it is allocated and while it is still in the cache. A cycle that
outlives that moment waits for a full collection, which is rare.

A leader that only rolls out makes no cycles. So while scans find none, they are only samples, and all other
young objects become old unseen. See journal/decisions/what-leaves-the-leaders-thread.md.
"""

import asyncio
import gc
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass

_YOUNG_EVERY_S = 0.05
_YOUNG_FOR_EACH_LOOK_AT_THE_HEAP = 100
_TURNS_FOR_A_SAMPLE = 10
_TURNS_OF_SUSPICION = 20
"""After a scan has found garbage, so many turns in a row are scanned."""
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


class YoungObjects:
    def __init__(self) -> None:
        self._turns_since_garbage = 0

    def take_a_turn(self) -> None:
        """Make all young objects old, and free their cycles first if any are likely."""
        turns = self._turns_since_garbage = self._turns_since_garbage + 1
        if turns > _TURNS_OF_SUSPICION and turns % _TURNS_FOR_A_SAMPLE:
            gc.freeze()  # With `unfreeze`, this joins the lists of all generations, and looks at no object.
            gc.unfreeze()
        elif gc.collect(1):
            self._turns_since_garbage = 0


async def collect_garbage(is_idle: Callable[[], bool]) -> None:
    """Run until cancelled."""
    collected, young = _heap(), YoungObjects()
    while True:
        for _ in range(_YOUNG_FOR_EACH_LOOK_AT_THE_HEAP):
            await asyncio.sleep(_YOUNG_EVERY_S)
            young.take_a_turn()
        if is_full_collection_due(collected, _heap(), is_idle=is_idle()):
            gc.collect()
            collected = _heap()


def _heap() -> Heap:
    return Heap(time.monotonic(), sys.getallocatedblocks())
