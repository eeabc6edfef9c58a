"""Keeps the term of a leader that is working, and is too busy or too starved to write its heartbeat in time.

A heartbeat waits its turn on the event loop. So each orchestrator has a process that writes a *pulse* when
one is late, and the others then count the silence afresh. A successor would only begin the same work cold.
A thread would not do, since it stands still during any long call in C, such as a collection of garbage.

The invariant: a term lasts while the leader's thread runs, whatever it is running. There is no pulse for a
leader that is blocked, paused, dead or cut off. Only its length tells an endless loop from long work, so
pulses end once the thread has run for `work_per_heartbeat_s` with no heartbeat.
"""

import asyncio
import contextlib
import os
import secrets
import signal
import subprocess
import sys
import time

import msgspec
import structlog

from tasuki.errors import UnavailableError
from tasuki.store.backends.interface import Store, StoreWrite
from tasuki.store.backends.urls import open_store
from tasuki.store.election import DEFAULT_TIMING, PULSE_KEY, Timing
from tasuki.store.fence import HEAD_KEY, Head
from tasuki.system.child_processes import progress_of_main_thread

_LOOKS_BEFORE_A_PULSE = 5
_RESTART_AFTER_S = 1.0

log = structlog.get_logger()


class LateHeartbeat:
    """Tells from a thread's processor time whether its work, or its wait for a core, explains a silence."""

    def __init__(self, timing: Timing, now_s: float, worked_s: float) -> None:
        """The arguments are of the moment when the last heartbeat was first seen."""
        self._timing = timing
        self._seen_s = now_s
        self._worked_s = self._worked_at_heartbeat_s = worked_s

    def is_explained(self, now_s: float, worked_s: float, *, is_runnable: bool = False) -> bool:
        timing, is_working = self._timing, is_runnable or worked_s > self._worked_s
        self._worked_s = worked_s
        may_be_hung = worked_s - self._worked_at_heartbeat_s >= timing.work_per_heartbeat_s
        is_due = timing.pulse_after_s <= now_s - self._seen_s < timing.longest_starvation_s
        return is_working and is_due and not may_be_hung


async def keep_a_pulse(store_url: str, address: str, timing: Timing = DEFAULT_TIMING) -> None:
    """Have a process vouch for this one's main thread whenever `address` leads, until cancelled."""
    arguments = str(os.getpid()), store_url, address, msgspec.json.encode(timing).decode()
    while True:
        try:
            await _run([sys.executable, "-P", "-m", __name__, *arguments])
        except OSError as error:
            log.warning("the pulse does not start", error=str(error))
        await asyncio.sleep(_RESTART_AFTER_S)


async def _run(command: list[str]) -> None:
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL)  # noqa: ASYNC220
    try:
        log.warning("the pulse has ended", code=await asyncio.to_thread(process.wait))
    finally:
        process.kill()


# In the pulse's process


async def _vouch(parent: int, store_url: str, address: str, timing: Timing) -> None:
    seen, late = None, None
    async with open_store(store_url) as store:
        while os.getppid() == parent:
            with contextlib.suppress(UnavailableError, OSError):
                value = await store.get(HEAD_KEY)
                is_runnable, worked_s = progress_of_main_thread(parent)
                if late is None or value != seen:
                    seen, late = value, LateHeartbeat(timing, time.monotonic(), worked_s)
                elif value and late.is_explained(time.monotonic(), worked_s, is_runnable=is_runnable):
                    await _write_pulse(store, Head.decode(value), address)
            await asyncio.sleep(timing.pulse_after_s / _LOOKS_BEFORE_A_PULSE)


async def _write_pulse(store: Store, head: Head, address: str) -> None:
    if head.address == address:
        pulse = f"{head.epoch} {secrets.token_hex(8)}".encode()
        await store.swap(PULSE_KEY, await store.get(PULSE_KEY), pulse, StoreWrite())


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is for the parent, with which the pulse ends.
    _parent, _url, _address, _timing = sys.argv[1:]
    asyncio.run(_vouch(int(_parent), _url, _address, msgspec.json.decode(_timing, type=Timing)))
