"""Whether a node's packets need so much of a core that it should go ahead of other nodes."""

import time

from tasuki import priorities

_BUSY_FROM_CORES = 0.1
_WINDOW_S = 1.0
_BUSY_FOR_S = 5.0


def _datapath_s() -> float:
    return time.process_time() - time.thread_time()


class Busyness:
    """It keeps no timer. A node that does any work soon takes a turn, and an idle one's priority is moot."""

    def __init__(self, now: float) -> None:
        self.is_busy = False
        self._measured_at, self._datapath_s, self._busy_until = now, _datapath_s(), now

    def note_backlog(self, now: float) -> None:
        self._busy_until = now + _BUSY_FOR_S

    def review(self, now: float) -> None:
        """To be called in each turn."""
        if (window_s := now - self._measured_at) >= _WINDOW_S:
            before_s, self._datapath_s, self._measured_at = self._datapath_s, _datapath_s(), now
            if self._datapath_s - before_s >= _BUSY_FROM_CORES * window_s:
                self._busy_until = now + _BUSY_FOR_S
        if self.is_busy != (now < self._busy_until):
            self.is_busy = not self.is_busy
            priorities.set_node_busy(is_busy=self.is_busy)
