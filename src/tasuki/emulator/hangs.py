"""Ends a node that hangs, so that its neighbours fail over at once and its supervisor starts it again.

From outside, a spinning node looks like a node that waits for a core, which is given a minute. The difference
is that a spinning node uses processor time and makes no progress. So a timer ticks on processor time, and the
process dies after too many ticks in which its event loop did not turn, no segment finished a packet, and no
message or part of a config was dealt with.

A node that is paused, starved or idle uses no processor time. So it is never killed, and never woken. A node
that works through a long batch of slow packets is not killed either, since any tenant could otherwise kill a
node.
"""

import asyncio
import contextlib
import faulthandler
import signal
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager

from tasuki.emulator.engine import count_ticks, note_progress

HUNG_AFTER_CPU_S = 5.0
_TICK_CPU_S = 0.5


@contextlib.contextmanager
def dying_if_hung(
    turn: Callable[[], AbstractContextManager[None]] = contextlib.nullcontext,
) -> Iterator[None]:
    """Watches the running event loop. If it kills the process, the log shows where it hung.

    `turn` waits for the node's datapath, so that the loop stops too if that thread hangs.
    """

    def show_progress() -> None:
        with turn():
            note_progress()

    faulthandler.register(signal.SIGALRM, chain=True)
    count_ticks(round(HUNG_AFTER_CPU_S / _TICK_CPU_S))
    signal.setitimer(signal.ITIMER_VIRTUAL, _TICK_CPU_S, _TICK_CPU_S)
    # A second timer makes the event loop show progress. It counts system time too, so it never ticks more
    # slowly than the first.
    asyncio.get_running_loop().add_signal_handler(signal.SIGPROF, show_progress)
    signal.setitimer(signal.ITIMER_PROF, _TICK_CPU_S, _TICK_CPU_S)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.setitimer(signal.ITIMER_PROF, 0)
