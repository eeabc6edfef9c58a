"""A simulated node's log of registers. The machine's part in writing and recovering it is the real one."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from tasuki.forwarding.machine.registers.log import Checkpoint, Record


@dataclass
class Disk:
    """A loss of power spares the first `synced` records. A sync takes no time unless the disk `is_slow`."""

    checkpoint: Checkpoint = ()
    records: list[Record] = field(default_factory=list)
    synced: int = 0
    is_whole: bool = True
    is_slow: bool = False
    is_failing: bool = False
    on_mending: list[Callable[[], None]] = field(default_factory=list)
    callbacks: list[Callable[[], None]] = field(default_factory=list)
    end: int = 0
    _open_up_to: float = 0
    ring = signals = None

    def holds_up(self, position: int, /) -> bool:
        return self.is_slow and not self.is_failing and position > self._open_up_to

    @property
    def is_passed_over(self) -> bool:
        """Whether writes are shown without waiting for it."""
        return self.is_failing or not self.is_slow or self._open_up_to == math.inf

    def note_stall(self) -> None:
        self._open_up_to = math.inf

    def append(self, record: Record, /) -> None:
        self.end += 1
        self.records.append(record)

    def after_sync(self, callback: Callable[[], None], /) -> None:
        self.callbacks.append(callback)
        if not self.is_slow:
            self.sync()

    def after_mending(self, callback: Callable[[], None], /) -> None:
        self.on_mending.append(callback)

    def mend(self) -> None:
        self.is_failing, self.callbacks, self.on_mending = False, self.callbacks + self.on_mending, []
        self.sync()

    def sync(self) -> None:
        callbacks, self.callbacks, self.synced = self.callbacks, [], len(self.records)
        self._open_up_to = self.end
        for callback in callbacks:
            callback()

    def compact(self, checkpoint: Checkpoint) -> None:
        self.checkpoint, self.records, self.synced = checkpoint, [], 0

    def cut_at(self, records: int) -> "Disk":
        """Returns the disk as a loss of power, or a copy that was made earlier, would have it."""
        return Disk(self.checkpoint, self.records[:records], records, is_whole=False)
