"""Ends a node that hangs, so that its neighbours fail over at once and its supervisor starts it again.

From outside, a node that spins looks like one that waits for a core, and those are given a minute. The
difference is the processor time that it uses while its event loop does not turn. So two of the kernel's
timers run on that time. The shorter one only wakes the loop, which winds up the longer one. If the longer
one runs out, its signal kills the process, whatever code it is stuck in.

A node that is paused, starved or idle uses no processor time. So it is never killed, and never woken.
"""

import asyncio
import faulthandler
import signal

HUNG_AFTER_CPU_S = 5.0
_WIND_UP_EVERY_CPU_S = 0.5


def die_if_hung() -> None:
    """Watches the running event loop for the rest of the process's life. The log then shows where it hung."""
    faulthandler.register(signal.SIGVTALRM, chain=True)
    asyncio.get_running_loop().add_signal_handler(signal.SIGPROF, _wind_up)
    _wind_up()


def _wind_up() -> None:
    # The fatal timer counts user time alone, and the other system time too, so the other always comes first.
    signal.setitimer(signal.ITIMER_VIRTUAL, HUNG_AFTER_CPU_S)
    signal.setitimer(signal.ITIMER_PROF, _WIND_UP_EVERY_CPU_S, _WIND_UP_EVERY_CPU_S)
