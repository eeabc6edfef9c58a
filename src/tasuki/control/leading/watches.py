"""Lets requests wait for the leader's state to reach some point, without polling."""

import asyncio
from collections.abc import Callable


class Watches:
    def __init__(self) -> None:
        self._waiting: dict[asyncio.Future[None], Callable[[], bool]] = {}

    async def until(self, holds: Callable[[], bool], *, at_most_s: float) -> None:
        """Return once `holds` says so, or the time is up. Raise whatever `holds` raises."""
        if holds():
            return
        woken: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiting[woken] = holds
        try:
            await asyncio.wait([woken], timeout=at_most_s)
        finally:
            del self._waiting[woken]
        if woken.done():
            woken.result()

    def review(self) -> None:
        """To be called whenever another state comes into force."""
        for woken, holds in self._waiting.items():
            try:
                if not woken.done() and holds():
                    woken.set_result(None)
            except Exception as error:
                woken.set_exception(error)
