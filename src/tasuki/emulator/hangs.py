"""Ends a node that hangs, so that its neighbours fail over at once and its supervisor starts it again.

From outside, a node that spins looks like one that waits for a core, and those are given a minute. The
difference is that it uses processor time and gets nothing done. So a timer ticks on processor time, and the
process dies after too many ticks in which its event loop did not turn and no segment finished a packet.

A node that is paused, starved or idle uses no processor time. So it is never killed, and never woken. One
that works through a long batch of slow packets is not killed either, or any tenant could bring that about.
"""

import asyncio
import faulthandler
import signal

from tasuki.emulator.engine import count_ticks, note_progress

HUNG_AFTER_CPU_S = 5.0
_TICK_CPU_S = 0.5


def die_if_hung() -> None:
    """Watches the running event loop for the rest of the process's life. The log then shows where it hung."""
    faulthandler.register(signal.SIGALRM, chain=True)
    count_ticks(round(HUNG_AFTER_CPU_S / _TICK_CPU_S))
    signal.setitimer(signal.ITIMER_VIRTUAL, _TICK_CPU_S, _TICK_CPU_S)
    # A second timer has the loop show that it turns. It counts system time too, so it is never the slower.
    asyncio.get_running_loop().add_signal_handler(signal.SIGPROF, note_progress)
    signal.setitimer(signal.ITIMER_PROF, _TICK_CPU_S, _TICK_CPU_S)
