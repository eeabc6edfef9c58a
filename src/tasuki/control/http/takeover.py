"""Lets requests wait for an orchestrator that has won the election, and does not answer yet.

A new leader loads the store, and then hears from the nodes. A request that was turned away meanwhile would
come back late. A submission needs only the store until it is to be placed, so it is split while nodes report.
"""

import asyncio
import contextlib

from tasuki.control.leading.leader import Leader

LONGEST_WAIT_S = 1.5
"""A client gives an orchestrator 2 s to say whether it leads."""


class Takeover:
    def __init__(self) -> None:
        self._leader: Leader | None = None
        self._is_loaded, self._is_over = asyncio.Event(), asyncio.Event()
        self.end()

    def begin(self) -> None:
        self._is_loaded.clear()
        self._is_over.clear()

    def note_loaded(self, leader: Leader) -> None:
        self._leader = leader
        self._is_loaded.set()

    def end(self) -> None:
        self._leader = None
        self._is_loaded.set()
        self._is_over.set()

    async def wait(self, *, needs_reports: bool) -> Leader | None:
        """Wait a little for a takeover to get far enough. Return its leader, if that may be used early."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_WAIT_S):
                await (self._is_over if needs_reports else self._is_loaded).wait()
        return None if needs_reports else self._leader
