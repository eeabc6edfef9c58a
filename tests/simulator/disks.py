"""A simulated node's log of registers. The machine's part in writing and recovering it is the real one."""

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
    ring = None

    def append(self, record: Record, /) -> None:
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
        for callback in callbacks:
            callback()

    def compact(self, checkpoint: Checkpoint) -> None:
        self.checkpoint, self.records, self.synced = checkpoint, [], 0

    def cut_at(self, records: int) -> "Disk":
        """Returns the disk as a loss of power, or a copy that was made earlier, would have it."""
        return Disk(self.checkpoint, self.records[:records], records, is_whole=False)
