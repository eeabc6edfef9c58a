"""Asks whether a silent leader is gone, even while the store keeps a candidate waiting.

A lost machine often takes a member of the store with it. The two time-outs then run side by side.
"""

import asyncio
from collections.abc import Awaitable, Callable

IsGone = Callable[[str], Awaitable[bool]]
"""Says whether the process at an address has died, or its machine is out of reach."""

_LATE_S = 0.05


class Suspicion:
    def __init__(self, is_gone: IsGone | None, *, after_s: float) -> None:
        self._is_gone, self._after_s = is_gone, after_s
        self._address = ""
        self._timer: asyncio.TimerHandle | None = None
        self._probe: asyncio.Future[bool] | None = None

    def note_write(self, address: str) -> None:
        """Forget what is known, and probe the leader if no later write is seen for `after_s`."""
        self.close()
        self._address = address
        self._await_a_write()

    def _await_a_write(self) -> None:
        """A timer that runs late shows that this process has stalled, and so could see no write."""
        loop = asyncio.get_running_loop()
        due_s = loop.time() + self._after_s

        def end_the_wait() -> None:
            if loop.time() > due_s + _LATE_S:
                self._await_a_write()
            else:
                self._begin_probe()

        self._timer = loop.call_at(due_s, end_the_wait)

    async def is_confirmed(self, *, silent_s: float) -> bool:
        """Return the answer of a probe that has begun or is due. Each answer is used once."""
        if silent_s >= self._after_s:
            self._begin_probe()
        if self._probe is None:
            return False
        is_gone, self._probe = await self._probe, None
        return is_gone

    def close(self) -> None:
        for pending in (self._timer, self._probe):
            if pending:
                pending.cancel()
        self._timer = self._probe = None

    def _begin_probe(self) -> None:
        # A restore leads too, and has no address to probe.
        if self._is_gone and self._address and self._probe is None:
            self._probe = asyncio.ensure_future(self._is_gone(self._address))
