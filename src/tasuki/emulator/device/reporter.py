"""Decides when a node reports: at once for rollout progress, soon for drops, periodically for counts."""

import asyncio
from collections.abc import Callable

from tasuki.forwarding.reports import UNAWAITED_WITHIN_S

# Drops may be 5 s behind, of which a controller that falls silent takes over two. A report costs as much as
# several wake-ups for packets, so a node that has dropped nothing keeps its counts for a few looks.
_LOOK_EVERY_S = UNAWAITED_WITHIN_S
_MOST_LOOKS = 4


class Reporter:
    """Tells its listener that a report is due. With no traffic it keeps no timer, unless it `is_a_source`.

    Packets enter at a source, or are copied there. If it dies, all packets that other nodes have forwarded
    since its last report may count as lost. So it reports every few timer ticks, with or without traffic.
    """

    def __init__(self, count_drops: Callable[[], int], is_a_source: Callable[[], bool] = bool) -> None:
        self._is_a_source = is_a_source
        self.listener: Callable[[], None] | None = None
        self.on_progress: Callable[[], None] | None = None
        """Is to report only if the leader is waiting for what has changed."""
        self.last_was_read = asyncio.Event()
        self._count_drops = count_drops
        self._drops = self._looks_left = 0
        self._timer: asyncio.TimerHandle | None = None

    def state_changed(self) -> None:
        self.note_report()
        if self.listener is not None:
            self.listener()

    def progressed(self) -> None:
        """Note that a generation has come, gone or advanced. It is reported by the next timer tick."""
        self.counts_changed()
        self._looks_left = 1
        if self.on_progress is not None:
            self.on_progress()

    def note_report(self, *, have_counts_moved: bool = False) -> None:
        """A report is being sent, so the looks begin afresh. Counts may have moved since it was made."""
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if have_counts_moved or self._is_a_source():
            self.counts_changed()

    def counts_changed(self) -> None:
        """Look for drops from now on, and report by the last look."""
        if self._timer is None:
            self._looks_left = _MOST_LOOKS
            self._look_later()
        elif not self._looks_left:
            self._timer.cancel()
            self._looks_left = 1
            self._look_later()

    def packets_passed(self) -> None:
        """Schedule one report after the longest interval, with no polling, since any drop is announced."""
        if self._timer is None:
            self._looks_left = 0
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(_MOST_LOOKS * _LOOK_EVERY_S, self.state_changed)

    def _look_later(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(_LOOK_EVERY_S, self._look)

    def _look(self) -> None:
        drops = self._count_drops()
        self._looks_left -= 1
        if self._looks_left and drops == self._drops:
            self._look_later()
        else:
            self._drops = drops
            self.state_changed()
