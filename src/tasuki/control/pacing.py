"""Shares the leader's one thread among requests whose work is long.

Counting items is a poor measure of work, since one row may take a thousand times as long as another. And if
each of many requests took a step in every round of the event loop, a round would take as long as all their
steps. So work is cut into time slices, and requests that have used their slice take turns, one in each round.

An edit takes about a hundred rounds, so even one slice in each round would triple its time in the leader.
While the reconciler is busy, work on many rows therefore sleeps between its slices.
"""

import asyncio
import contextlib
import time
import weakref
from collections.abc import Callable, Generator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import TypeVar

Found = TypeVar("Found")

SLICE_S = 0.002
_GIVE_WAY_FOR_S = 0.03
"""About the longest that an edit waits for a worker, the store or the nodes, but for a reprogramming."""
_RESTS_FOR_A_SLICE, _LONGEST_REST_S = 9, 0.05

is_an_edit = ContextVar("is_an_edit", default=False)


@dataclass(slots=True)
class _Turns:
    """The lock on which one event loop's paced tasks take turns."""

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    resting: asyncio.Lock = field(default_factory=asyncio.Lock)
    gives_way_until_s: float = 0.0


_turns_by_loop: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Turns] = weakref.WeakKeyDictionary()


def _turns() -> _Turns:
    loop = asyncio.get_running_loop()
    return _turns_by_loop.get(loop) or _turns_by_loop.setdefault(loop, _Turns())


def give_way() -> None:
    """Note that the reconciler has had an event, and is likely to have another soon."""
    _turns().gives_way_until_s = time.monotonic() + _GIVE_WAY_FOR_S


class Pace:
    """Paces one piece of work. Its first slice is free, so short work never waits."""

    def __init__(self) -> None:
        self._slice_ends_s = time.monotonic() + SLICE_S

    async def step(self) -> None:
        """Call this after each item. It waits for another turn once the slice is used up."""
        if self.is_due:
            async with _turns().lock:
                await asyncio.sleep(0)
            self._slice_ends_s = time.monotonic() + SLICE_S

    @property
    def is_due(self) -> bool:
        return time.monotonic() > self._slice_ends_s


class BulkPace(Pace):
    """For work on many rows, which gives way to edits."""

    async def step(self) -> None:
        if not self.is_due:
            return
        turns, used_s = _turns(), time.monotonic() - self._slice_ends_s + SLICE_S
        if not is_an_edit.get():
            async with turns.resting:
                if time.monotonic() < turns.gives_way_until_s:
                    await asyncio.sleep(min(_RESTS_FOR_A_SLICE * used_s, _LONGEST_REST_S))
        await super().step()


async def in_steps(steps: Generator[None, None, Found], check: Callable[[], None] = lambda: None) -> Found:
    """Let the event loop do other work between steps. If `check` raises, no further step runs."""
    pace = BulkPace()
    with contextlib.closing(steps):
        while True:
            check()
            try:
                next(steps)
            except StopIteration as end:
                result: Found = end.value
                return result
            await pace.step()
