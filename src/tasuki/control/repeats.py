"""Gives a repeated request the answer of the one that it repeats, if that is still being worked on.

A refusal is not stored. So a client that gives up before a slow one comes, and asks again, would only join
the line behind itself, and never hear an answer.
"""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Any, TypeVar

Outcome = TypeVar("Outcome")


class SharedAnswers:
    def __init__(self) -> None:
        self._under_way: dict[Hashable, asyncio.Future[Any]] = {}

    async def answer(self, request: Hashable, work: Callable[[], Awaitable[Outcome]]) -> Outcome:
        """Do the work, unless the same is under way. An error is not shared: it may be its caller's own."""
        while first := self._under_way.get(request):
            await asyncio.wait([first])
            if not first.cancelled():
                shared: Outcome = first.result()
                return shared
        own = self._under_way[request] = asyncio.get_running_loop().create_future()
        try:
            outcome = await work()
            own.set_result(outcome)
            return outcome
        finally:
            own.cancel()
            del self._under_way[request]
