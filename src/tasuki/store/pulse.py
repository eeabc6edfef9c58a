"""Keeps the term of a leader that is working, and gets too little of a core to write its heartbeat in time.

A heartbeat waits its turn on the event loop. So a thread of the leader's writes a *pulse* when one is late,
and the other orchestrators then count the silence afresh. A successor would only begin the same work cold.

The invariant: a leader is replaced for what it fails to do in its own processor time, and not for time in
which it waited for a core. So there is no pulse for an event loop that is blocked, nor for one that has run
for `work_per_heartbeat_s` with no heartbeat. A leader that is paused or cut off can write none.
"""

import asyncio
import contextlib
import secrets
import threading
import time
from collections.abc import Callable

from tasuki.errors import UnavailableError
from tasuki.store.backends.interface import StoreWrite
from tasuki.store.backends.urls import open_store
from tasuki.store.election import DEFAULT_TIMING, PULSE_KEY, Timing
from tasuki.store.term import LeaderTerm


class Starvation:
    """Tells from an event loop's processor time whether a lack of it explains a late heartbeat."""

    def __init__(self, timing: Timing, worked_s: float) -> None:
        self._timing = timing
        self._quiet_s = 0.0
        self._worked_s = self._worked_at_heartbeat_s = worked_s

    def explains(self, *, quiet_s: float, worked_s: float) -> bool:
        """Take in how long ago the last heartbeat was, and all the processor time of the loop so far."""
        timing, has_worked = self._timing, worked_s > self._worked_s
        if quiet_s < max(self._quiet_s, timing.heartbeat_s):
            self._worked_at_heartbeat_s = self._worked_s
        self._quiet_s, self._worked_s = quiet_s, worked_s
        had_little_time = worked_s - self._worked_at_heartbeat_s < timing.work_per_heartbeat_s
        return (
            has_worked and had_little_time and timing.pulse_after_s <= quiet_s < timing.longest_starvation_s
        )


def start_pulse(term: LeaderTerm, store_url: str, timing: Timing = DEFAULT_TIMING) -> None:
    """Have a thread vouch for the calling thread's event loop, until the term is over."""
    clock = time.pthread_getcpuclockid(threading.get_ident())
    pulsing = _pulse(term, store_url, timing, lambda: time.clock_gettime(clock))
    threading.Thread(target=asyncio.run, args=(pulsing,), name="pulse", daemon=True).start()


async def _pulse(term: LeaderTerm, store_url: str, timing: Timing, worked_s: Callable[[], float]) -> None:
    starvation = Starvation(timing, worked_s())
    async with open_store(store_url) as store:
        while not term.is_over:
            if starvation.explains(quiet_s=term.quiet_s, worked_s=worked_s()):
                with contextlib.suppress(UnavailableError):
                    pulse = f"{term.epoch} {secrets.token_hex(8)}".encode()
                    await store.swap(PULSE_KEY, await store.get(PULSE_KEY), pulse, StoreWrite())
            await asyncio.sleep(timing.heartbeat_s)
