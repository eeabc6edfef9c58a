"""Syncs a log whenever the datapath asks, and tells the gates how far the disk has come.

Neither takes a turn of the node or wakes its event loop. One sync serves all lots that wait by then.
"""

import os
import threading
from collections.abc import Callable

from tasuki.forwarding.fast_path import SyncSignals
from tasuki.system.priorities import share_the_main_threads_weight

EVERYTHING = (1 << 64) - 1
"""The position that lets every lot out."""


class Syncer:
    """`sync` runs on a thread of its own, and must `publish`."""

    def __init__(self, sync: Callable[[], None]) -> None:
        self._sync = sync
        self._position = memoryview(bytearray(8)).cast("Q")
        self._rest_s = memoryview(bytearray(8)).cast("d")
        self._lock = threading.Lock()  # Keeps `publish` from writing to a closed descriptor.
        self.was_wanted = True  # Since the last `pace`.
        self.signals: SyncSignals | None = None

    @property
    def position(self) -> int:
        return self._position[0]

    def pace(self, rest_s: float) -> None:
        self._rest_s[0], self.was_wanted = rest_s, False

    def start(self) -> None:
        if self.signals is None:
            self.signals = SyncSignals(
                self._position, self._rest_s, wanted=os.eventfd(0), published=os.eventfd(0)
            )
            threading.Thread(target=self._serve, args=(self.signals,), name="syncer", daemon=True).start()

    def close(self) -> None:
        """The datapath must have stopped."""
        with self._lock:
            if signals := self.signals:
                self.signals = None
                os.eventfd_write(signals.wanted, 1)

    def publish(self, position: int) -> None:
        with self._lock:
            self._position[0] = position
            if self.signals:
                os.eventfd_write(self.signals.published, 1)

    def _serve(self, signals: SyncSignals) -> None:
        while os.eventfd_read(signals.wanted) and self.signals:
            self.was_wanted = True
            share_the_main_threads_weight()
            self._sync()
        with self._lock:
            os.close(signals.wanted)
            os.close(signals.published)
