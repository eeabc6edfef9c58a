"""Register writes that go ahead of their packets. The twin of engine/native/exports.c.

The machine exports an owner's writes only at each tick. An owner that froze in between would have passed on
packets whose writes its standby never gets. So each round sends the cells that it has changed before it sends
any packet, and a switch that stops has left them in its neighbour's socket.

These *early writes* are only ever an addition. They are numbered between two of the machine's stamps, and its
next message has the same cells again. So any may be left out, and is where a link has no capacity to spare.
"""

import mmap

from tasuki.emulator.datapath import frames
from tasuki.emulator.datapath.links import Link
from tasuki.emulator.datapath.shared import Bucket
from tasuki.emulator.engine.memory import (
    CHANGED,
    DIRTY,
    HEAD_BYTES,
    INDEX_BYTES,
    SENT_EARLY,
    WRITES,
    words_for,
)
from tasuki.forwarding.messages import STAMP_STEP
from tasuki.forwarding.pages import WORD_BYTES

_LAST_NUMBER = STAMP_STEP - 1
# To find the changes takes time with a register's size. This is about a twentieth of a core.
_SCANNED_CELLS_PER_S, _SCANNING_BURST_S = 1e9, 0.05


class Export:
    def __init__(
        self, link: Link, tag: int, subject: bytes, values: mmap.mmap, marks: mmap.mmap, value_bytes: int
    ) -> None:
        self._link, self._tag, self._subject = link, tag, subject
        self._values, self._marks, self._value_bytes = values, marks, value_bytes
        self._head = memoryview(marks).cast("Q")
        self._number = self._writes = 0
        depth = _SCANNED_CELLS_PER_S * _SCANNING_BURST_S
        self._scanning = Bucket(_SCANNED_CELLS_PER_S, depth, depth, 0)

    def send(self, now: float) -> None:
        if not self._head[CHANGED] or self._head[WRITES] == self._writes or self._number == _LAST_NUMBER:
            return
        if not self._link.is_clear or self._scanning.refill(now) < 0:
            return
        self._scanning.level -= len(self._marks) - HEAD_BYTES
        self._writes, self._number = self._head[WRITES], self._number + 1
        start = frames.EARLY_START.pack(self._tag, self._number) + self._subject
        if (records := self._collect()) and not self._link.write_early(start + records):
            self._number = _LAST_NUMBER  # Later writes would be no use without these.

    def _collect(self) -> bytes:
        records, at, stride = bytearray(), HEAD_BYTES, words_for(8 * self._value_bytes) * WORD_BYTES
        while (at := self._marks.find(DIRTY, at)) >= 0:
            self._marks[at], index = SENT_EARLY[0], at - HEAD_BYTES
            records += index.to_bytes(INDEX_BYTES, "little")
            records += self._values[index * stride : index * stride + self._value_bytes]
        return bytes(records)
