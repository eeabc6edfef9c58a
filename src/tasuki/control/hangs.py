"""Ends an orchestrator whose event loop has stopped, so that its supervisor starts it again.

A process that is only paused or starved must not be killed, so the watchdog reads no clock. It detects a
spinning loop by its processor time, which the kernel counts even while the GIL is held. It detects a blocked
loop with a thread that counts its own sleeps, and that is paused whenever the whole process is.
"""

import asyncio
import faulthandler
import signal
import threading

HUNG_AFTER_S = 60.0
_LOOKS = 60


async def die_if_hung(after_s: float = HUNG_AFTER_S) -> None:
    """Run until cancelled. If it ends the process, the log shows where that hung."""
    has_turned, has_ended = threading.Event(), threading.Event()

    def count_naps() -> None:
        naps = 0
        while not has_ended.wait(after_s / _LOOKS):
            naps = 0 if has_turned.is_set() else naps + 1
            has_turned.clear()
            if naps >= _LOOKS:
                signal.raise_signal(signal.SIGPROF)

    faulthandler.register(signal.SIGPROF, chain=True)
    threading.Thread(target=count_naps, daemon=True).start()
    try:
        while True:
            has_turned.set()
            signal.setitimer(signal.ITIMER_PROF, after_s)
            await asyncio.sleep(after_s / _LOOKS)
    finally:
        has_ended.set()
        signal.setitimer(signal.ITIMER_PROF, 0)
