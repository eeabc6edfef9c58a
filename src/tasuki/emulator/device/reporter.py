"""When a node reports: at once for what a rollout waits on, soon for drops, and now and then for counts."""

import asyncio
from collections.abc import Callable

# Drops may be 5 s behind, of which a controller that falls silent takes over two. A report costs as much as
# several wake-ups for packets, so a node that has dropped nothing keeps its counts for a few looks.
_LOOK_EVERY_S = 0.5
_MOST_LOOKS = 4


class Reporter:
    """Tells its listener that a report is due. With no traffic it keeps no timer, unless it `is_a_source`.

    Packets enter at a source, or are copied there. If it dies, all that others have passed on since its last
    report may count as lost. So it reports every few looks, traffic or none.
    """

    def __init__(self, count_drops: Callable[[], int], is_a_source: Callable[[], bool] = bool) -> None:
        self._is_a_source = is_a_source
        self.listener: Callable[[], None] | None = None
        self.last_was_read = asyncio.Event()
        self._count_drops = count_drops
        self._drops = 0
        self._timer: asyncio.TimerHandle | None = None

    def state_changed(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if self.listener is not None:
            self.listener()
        if self._is_a_source():
            self.counts_changed()

    def counts_changed(self) -> None:
        if self._timer is None:
            self._look_later(_MOST_LOOKS)

    def _look_later(self, looks_left: int) -> None:
        self._timer = asyncio.get_running_loop().call_later(_LOOK_EVERY_S, self._look, looks_left - 1)

    def _look(self, looks_left: int) -> None:
        drops = self._count_drops()
        if looks_left and drops == self._drops:
            self._look_later(looks_left)
        else:
            self._drops = drops
            self.state_changed()
