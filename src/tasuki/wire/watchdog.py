"""Notices peers that have fallen silent, with one timer for all of them.

Silence is counted in ticks that came on time, never read off a clock. So a process that was itself paused or
starved, and has not yet read what its peers sent meanwhile, declares no peer silent.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

TICK_S = 0.25
_TICKS_TO_PROBE = 2
_TICKS_TO_GIVE_UP = 6


class PeerWatch:
    """One peer's silence."""

    def __init__(self, timeout: asyncio.Timeout, dead_interval: Callable[[], int]) -> None:
        self._timeout = timeout
        self._dead_interval = dead_interval
        self._quiet_ticks = 0
        self._probe_due = asyncio.Event()

    def heard(self) -> None:
        self._quiet_ticks = 0

    async def probe_due(self) -> bool:
        """Returns twice in each silence, early enough for an answer to end it: False, and then True."""
        await self._probe_due.wait()
        self._probe_due.clear()
        return self._quiet_ticks > _TICKS_TO_PROBE

    def tick(self) -> None:
        self._quiet_ticks += 1
        if self._quiet_ticks in (_TICKS_TO_PROBE, _TICKS_TO_PROBE + 1):
            self._probe_due.set()
        elif self._quiet_ticks > _TICKS_TO_PROBE and self._has_run_out() and not self._timeout.expired():
            self._timeout.reschedule(0)

    def _has_run_out(self) -> bool:
        return self._quiet_ticks >= _TICKS_TO_GIVE_UP * self._dead_interval()


class Watchdog:
    def __init__(self) -> None:
        self._watches: set[PeerWatch] = set()

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            due = loop.time() + TICK_S
            await asyncio.sleep(TICK_S)
            if loop.time() - due < TICK_S:
                for watch in self._watches:
                    watch.tick()

    @contextlib.asynccontextmanager
    async def watching(self, dead_interval: Callable[[], int] = lambda: 1) -> AsyncIterator[PeerWatch]:
        """Ends the block with TimeoutError if the peer goes unheard for about 1.5 s times `dead_interval`.

        That is called at each tick from 1 s of silence on.
        """
        async with asyncio.timeout(None) as timeout:
            watch = PeerWatch(timeout, dead_interval)
            self._watches.add(watch)
            try:
                yield watch
            finally:
                self._watches.remove(watch)
