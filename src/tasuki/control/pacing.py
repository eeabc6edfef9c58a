"""Shares the leader's one thread among requests whose work is long.

Counting items says little, since one row may take a thousand times as long as another. And if each of many
requests took a step in every round of the event loop, a round would take as long as all their steps. So
work is cut by the clock, and those who have used their slice take turns, one to a round.
"""

import asyncio
import contextlib
import time
import weakref
from collections.abc import Callable, Generator
from typing import TypeVar

Found = TypeVar("Found")

SLICE_S = 0.002

_turns: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, asyncio.Lock] = weakref.WeakKeyDictionary()


class Pace:
    """One piece of work. Its first slice is free, so short work never waits."""

    def __init__(self) -> None:
        self._slice_ends_s = time.monotonic() + SLICE_S

    async def step(self) -> None:
        """Call this after each item. It waits for another turn once the slice is used up."""
        if self.is_due:
            async with _turns.setdefault(asyncio.get_running_loop(), asyncio.Lock()):
                await asyncio.sleep(0)
            self._slice_ends_s = time.monotonic() + SLICE_S

    @property
    def is_due(self) -> bool:
        return time.monotonic() > self._slice_ends_s


async def in_steps(steps: Generator[None, None, Found], check: Callable[[], None] = lambda: None) -> Found:
    """Let the event loop do other work between steps. If `check` raises before one, the rest are left."""
    pace = Pace()
    with contextlib.closing(steps):
        while True:
            check()
            try:
                next(steps)
            except StopIteration as end:
                result: Found = end.value
                return result
            await pace.step()
