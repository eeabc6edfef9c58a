"""A write-ahead log of a node's queues for controllers, in memory that outlives the node's process.

The log is a file in memory, which the machine's supervisor also holds open. A cursor is logged before its
messages leave the node. So the queues that a successor recovers have every message that was put in them, and
give no packet-in twice. The successor only offers them to the leader, as sealed queues: see
`rollout/hardware/stored_queues.py`.

A process that is terminated also leaves its log on its disk. That log is final, and the leader takes its
queues only if the last boot that it heard is among the log's boots. So an old disk gives nothing twice.

Each record has its length in front. The first is the `Boots` that have had the queues, and the others are
`_Change`s.
"""

import contextlib
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import replace
from typing import BinaryIO

import msgspec

from tasuki.forwarding.controller_queue import ControllerQueue, Cursors, Message, SavedQueue

_LENGTH_BYTES = 4
_OFFER_EVERY_S = 1.0
_SLACK_BYTES = 256 << 10
"""The log is written afresh once it has doubled, and has grown by this much besides."""

Boots = tuple[str, ...]
"""A node's processes, the latest first. The leader may have heard none but the earliest."""
_MOST_BOOTS = 32

Queues = Iterable[tuple[str, SavedQueue]]
"""Each with its deployment."""


class _Change(msgspec.Struct, array_like=True):
    """Adds `messages` to a queue, or sets its `cursors`, or both. A change with neither ends the queue."""

    deployment: str
    queue: str
    messages: bytes = b""
    cursors: Cursors | None = None


class QueueLog:
    """Each `note_` method is to be called once its change shows in `all_queues`.

    `keep` hands a file's descriptor to the supervisor. It may raise OSError, and is then tried again.
    """

    def __init__(self, boots: Boots, all_queues: Callable[[], Queues], keep: Callable[[int], None]) -> None:
        self._boots, self._all_queues, self._keep = boots[:_MOST_BOOTS], all_queues, keep
        self._file: BinaryIO | None = None
        self._is_kept = False
        self._offer_again_s = 0.0
        self._most_bytes = 0
        self._cursors: dict[str, Cursors] = {}  # The last that were logged, by the queue's name.

    def note_messages(self, deployment: str, queue: str, messages: Mapping[int, Message]) -> None:
        if messages:
            self._append(_Change(deployment, queue, msgspec.msgpack.encode(messages)))

    def note_cursors(self, deployment: str, queue: ControllerQueue) -> None:
        if queue.name in self._cursors and (cursors := queue.cursors()) != self._cursors[queue.name]:
            self._append(_Change(deployment, queue.name, cursors=cursors))
            self._cursors[queue.name] = cursors

    def note_end(self, deployment: str, queue: str) -> None:
        if queue in self._cursors:
            self._append(_Change(deployment, queue))
            self._cursors.pop(queue, None)

    def offer_again(self) -> None:
        """To be called often. A supervisor that is upgraded begins with no files."""
        if self._file and (now_s := time.monotonic()) >= self._offer_again_s:
            self._offer_again_s = now_s + _OFFER_EVERY_S
            self._is_kept = self._offer(self._file)

    def content(self) -> bytes:
        return os.pread(self._file.fileno(), self._file.tell(), 0) if self._file else b""

    def discard(self) -> None:
        """Leave nothing for a successor to recover."""
        if self._file:
            self._file.truncate(0)
            self._file.close()
        self._file, self._is_kept, self._cursors = None, False, {}

    def _append(self, change: _Change) -> None:
        if self._file and change.queue in self._cursors and self._file.tell() < self._most_bytes:
            _write(self._file, change)
            self._is_kept = self._is_kept or self._offer(self._file)
        else:
            self.begin_afresh()

    def begin_afresh(self) -> None:
        """Write all queues to a new file. The old one is emptied, lest the supervisor pass on a stale log."""
        file, queues = os.fdopen(os.memfd_create("tasuki-queues"), "wb"), list(self._all_queues())
        _write(file, self._boots)
        for deployment, saved in queues:
            _write(file, _Change(deployment, saved.name, saved.messages, saved.cursors))
        is_kept = self._offer(file)
        self.discard()
        self._file, self._is_kept, self._most_bytes = file, is_kept, 2 * file.tell() + _SLACK_BYTES
        self._cursors = {saved.name: saved.cursors for _, saved in queues}

    def _offer(self, file: BinaryIO) -> bool:
        with contextlib.suppress(OSError):
            self._keep(file.fileno())
            return True
        return False


def recover(log: bytes) -> tuple[Boots, list[tuple[str, ControllerQueue]]]:
    """Return the boots that wrote a log, and the queues in which anything waited, with their deployments."""
    records = _records(log)
    boots = msgspec.msgpack.decode(next(records), type=Boots)
    messages: dict[str, dict[int, Message]] = {}
    latest: dict[str, tuple[str, Cursors]] = {}
    for change in (msgspec.msgpack.decode(record, type=_Change) for record in records):
        if change.messages:
            added = msgspec.msgpack.decode(change.messages, type=dict[int, Message])
            messages.setdefault(change.queue, {}).update(added)
        if change.cursors:
            latest[change.queue] = change.deployment, change.cursors
        elif not change.messages:
            del latest[change.queue]
    queues = []
    for name, (deployment, cursors) in latest.items():
        end = max(cursors.end, max(messages[name], default=0) + 1)
        saved = SavedQueue(name, msgspec.msgpack.encode(messages[name]), replace(cursors, end=end))
        queue = ControllerQueue.load(saved, now_s=0.0)
        queue.make_room()  # The crashed process has dropped the same messages, and has counted them.
        if queue:
            queues.append((deployment, queue))
    return boots, queues


def _write(file: BinaryIO, record: Boots | _Change) -> None:
    encoded = msgspec.msgpack.encode(record)
    file.write(len(encoded).to_bytes(_LENGTH_BYTES) + encoded)
    file.flush()


def _records(log: bytes) -> Iterator[bytes]:
    """Yield each whole record. A crash may have cut the last one short."""
    start = _LENGTH_BYTES
    while (stop := start + int.from_bytes(log[start - _LENGTH_BYTES : start])) <= len(log):
        yield log[start:stop]
        start = stop + _LENGTH_BYTES
