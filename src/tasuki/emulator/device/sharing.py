"""Decides when a node gives back the pages of its parent that its changes have passed through.

That costs about as much as the change did, and the next change copies many of the pages again. But a node's
first changes, which run most code for the first time, leave twice as many as later ones. So a node does it
once its changes have paused, and ever more rarely, unless its machine is running out of memory. All nodes
of a rollout come due together, so it also waits while packets need the machine's cores.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable

from tasuki.emulator.node.batching import LONGEST_BATCH_S, MACHINE_RATES
from tasuki.system import shared_heap
from tasuki.system.memory import share_in_use
from tasuki.system.priorities import available_cores

QUIET_S = 5.0
LONGEST_GAP_S = 300.0
GAP_WHEN_SCARCE_S = 10.0
_GAP_GROWTH = 4
_SCARCE_FROM = 0.4


class SharingGaps:
    """How long a node waits from one sharing to the next."""

    def __init__(self) -> None:
        self._shared_s, self._gap_s = -math.inf, QUIET_S

    def take_turn(self, now_s: float, is_scarce: Callable[[], bool], *, is_busy: bool = False) -> bool:
        """Say whether the pages are to be shared now."""
        waited_s = now_s - self._shared_s
        is_convenient = waited_s >= self._gap_s and not is_busy
        if is_due := is_convenient or (waited_s >= GAP_WHEN_SCARCE_S and is_scarce()):
            self._shared_s, self._gap_s = now_s, min(_GAP_GROWTH * self._gap_s, LONGEST_GAP_S)
        return is_due


class PageSharing:
    """Keeps a timer only from a change until the pages are shared. A node's start counts as a change."""

    def __init__(self) -> None:
        self._gaps = SharingGaps()
        self._look_later()

    def note_change(self) -> None:
        self._timer.cancel()
        self._look_later()

    def close(self) -> None:
        self._timer.cancel()

    def _look_later(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(QUIET_S, self._look)

    def _look(self) -> None:
        with contextlib.suppress(OSError):  # The node is out of descriptors. Its next change tries again.
            now_s = time.monotonic()
            is_busy = MACHINE_RATES.batch_interval_s(available_cores(), now_s) >= LONGEST_BATCH_S
            if self._gaps.take_turn(now_s, lambda: share_in_use() >= _SCARCE_FROM, is_busy=is_busy):
                shared_heap.share_again()
            else:
                self._look_later()
