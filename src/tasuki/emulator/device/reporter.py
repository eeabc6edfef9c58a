"""When a node reports: at once for what a rollout waits on, and now and then for counts."""

import asyncio
from collections.abc import Callable

# Counts may be 5 s behind, and a report costs as much as several wake-ups for packets.
_COUNTS_INTERVAL_S = 2.0


class Reporter:
    """Tells its listener that a report is due. With no traffic it keeps no timer."""

    def __init__(self) -> None:
        self.listener: Callable[[], None] | None = None
        self._timer: asyncio.TimerHandle | None = None

    def state_changed(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if self.listener is not None:
            self.listener()

    def counts_changed(self) -> None:
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(_COUNTS_INTERVAL_S, self.state_changed)
