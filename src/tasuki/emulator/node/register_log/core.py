"""Keeps a node's registers on its disk.

A record is appended to a *ring* in a mapped file. That is a copy in memory, and outlives the process. A
worker thread moves the ring's bytes to the log's file, and syncs that. It does so at once for a gate or a
controller that waits, and otherwise twice a second. A turn waits for the file only if the ring is full. Once
the file has outgrown its checkpoint, a new checkpoint replaces it.

A disk that fails stops no packet. The records are then dropped until a checkpoint succeeds, and the node's
next process finds the gap.
"""

import asyncio
import contextlib
import math
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path

import msgspec
import structlog

from tasuki.emulator.engine import append_to_ring, read_ring, take_from_ring, touch_ring
from tasuki.emulator.node.register_log import files
from tasuki.emulator.node.register_log.files import LogFile
from tasuki.emulator.node.register_log.syncer import EVERYTHING, Syncer
from tasuki.forwarding import NodeMachine
from tasuki.forwarding.fast_path import SyncSignals
from tasuki.forwarding.machine.registers.log import Checkpoint, Record

_MOVE_EVERY_S = _SYNC_AFTER_S = 0.5
_SOONER_WHEN_BUSY = 4
"""A ring that would fill by an eighth between two usual moves is moved this many times as often."""
_RETRY_AFTER_S = 2.0
_LEAST_BYTES_AFTER_A_CHECKPOINT = 4 << 20
"""The next process replays this much in under a second. A larger checkpoint is followed by its own size."""
_TOUCHED_AHEAD_BYTES = 32 << 10

log = structlog.get_logger()


class RegisterLog:
    """Use it on the node's event loop, and append only in a turn. A node with no copy has no file.

    `sync_interval_s` says how often a busy holder may have the log synced.
    """

    def __init__(self, folder: Path, sync_interval_s: Callable[[], float]) -> None:
        self.ring = files.ring_in_memory()
        self._folder, self._sync_interval_s = folder, sync_interval_s
        self._name = secrets.token_bytes(files.NAME_BYTES)
        self._is_in_use = self._has_files = self._is_ring_on_disk = self._is_closed = False
        self._syncer = Syncer(partial(self._write_out, syncs=True))
        self._sync_lock = threading.Lock()  # One thread at a time syncs the file, or replaces it.
        self._lock = threading.Lock()  # For all below, and for taking from the ring.
        self._file: LogFile | None = None  # None while the disk fails.
        self._after_checkpoint: list[bytes] | None = None  # The frames since one that is being written.
        self._end = self._synced = self._compact_at = 0
        self._rest_s = _MOVE_EVERY_S
        self._synced_s = self._failed_s = -math.inf
        self._callbacks: list[Callable[[], None]] = []
        self._on_mending: list[Callable[[], None]] = []
        self._woken = asyncio.Event()

    def start(self, machine: NodeMachine, turn: Callable[[], AbstractContextManager[None]]) -> None:
        """Give the machine what the last process has left. The caller holds the datapath's lock."""
        self._machine, self._turn = machine, turn
        checkpoint, records, is_whole = files.read(self._folder)
        machine.recover(checkpoint, records, is_log_whole=is_whole)
        self._is_in_use = bool(machine.holdings())
        if self._is_in_use:
            self._write_now(machine.freeze(is_final=True)())
            self._put_ring_on_disk()
            self._syncer.start()
        self._task = asyncio.create_task(self._keep_up())
        self._task.add_done_callback(lambda task: task.cancelled() or task.result())  # Logs a bug at once.

    def close(self) -> None:
        """Stop as a crash would."""
        self._task.cancel()
        self._syncer.close()
        with self._lock:
            self._file = self._after_checkpoint = None
            self._is_closed = True

    def finish(self) -> None:
        """Sync a last checkpoint. The caller holds the node's turn, and ends the process within it."""
        if checkpoint := self._machine.freeze(is_final=True)():
            self._write_now(checkpoint, is_the_last=True)
        elif self._has_files:
            self._remove_files()
        self.close()

    async def prepare(self) -> None:
        """Make the files for a first copy ahead of its turn, so that no packet waits for the disk."""
        if not self._has_files:
            await asyncio.to_thread(self._make_files)

    # For the machine

    @property
    def signals(self) -> SyncSignals | None:
        return self._syncer.signals

    @property
    def end(self) -> int:
        return files.end_of(self.ring)

    def holds_up(self, position: int, /) -> bool:
        return position > self._syncer.position

    def note_stall(self) -> None:
        log.warning("the disk is too slow to wait for, so a loss of power now would undo registers' writes")
        self._syncer.publish(EVERYTHING)

    def append(self, record: Record, /) -> None:
        if not self._is_in_use:
            self._begin()
        encoded = msgspec.msgpack.encode(record)
        if not append_to_ring(self.ring, encoded):
            self._move(files.with_head(files.end_of(self.ring), encoded))

    def after_sync(self, callback: Callable[[], None], /) -> None:
        self._callbacks.append(callback)
        self._woken.set()

    def after_mending(self, callback: Callable[[], None], /) -> None:
        self._on_mending.append(callback)

    # For controllers' writes

    @property
    def is_failing(self) -> bool:
        return self._is_in_use and self._file is None

    async def sync(self) -> bool:
        """Say whether all records so far would outlast a loss of power."""
        done = asyncio.Event()
        self.after_sync(done.set)
        await done.wait()
        return not self.is_failing

    # In the background

    async def _keep_up(self) -> None:
        drafting: asyncio.Task[LogFile | None] | None = None
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._rest_s if self._is_in_use else None):
                    await self._woken.wait()
            self._woken.clear()
            if self._syncer.was_wanted:
                self._syncer.pace(self._sync_interval_s())
            if drafting and drafting.done():
                await asyncio.to_thread(self._replace_file, drafting.result())
                drafting = None
            await self._move_and_sync()
            if drafting or not self._is_in_use:
                continue
            if not self._machine.holdings():
                self._end_use()
            elif self._needs_a_checkpoint:
                drafting = self._begin_checkpoint()

    async def _move_and_sync(self) -> None:
        callbacks, self._callbacks = self._callbacks, []
        if not self.is_failing:
            callbacks, self._on_mending = callbacks + self._on_mending, []
        is_due = bool(callbacks) or time.monotonic() >= self._synced_s + _SYNC_AFTER_S
        if self.end > self._synced:
            await asyncio.to_thread(self._write_out, syncs=is_due)
        if callbacks:
            with self._turn():
                for callback in callbacks:
                    callback()

    def _write_out(self, *, syncs: bool) -> None:
        with self._sync_lock:
            began_s, moved_bytes = time.monotonic(), self._move()
            is_busy = moved_bytes * _MOVE_EVERY_S > files.RING_BYTES / 8 * self._rest_s
            self._rest_s = _MOVE_EVERY_S / (_SOONER_WHEN_BUSY if is_busy else 1)
            file, end = self._file, self._end
            if syncs and file and end > self._synced:
                with self._noting_failure():
                    file.sync()
                    self._syncer.publish(end)
                    self._synced, self._synced_s = end, began_s
            if self._file is None:
                self._syncer.publish(EVERYTHING)
        touch_ring(self.ring, _TOUCHED_AHEAD_BYTES + 2 * moved_bytes)

    def _move(self, more: bytes = b"") -> int:
        """Move the ring's bytes to the file, and `more` behind them. Return how many that were."""
        with self._lock:
            start, content = read_ring(self.ring)
            if (content := content + more) and not self._is_closed:
                frame = files.frame(start, content)
                if self._after_checkpoint is not None:
                    self._after_checkpoint.append(frame)
                if file := self._file:
                    with self._noting_failure():
                        file.append(frame)
                self._end = start + len(content)
                take_from_ring(self.ring, self._end)
            return len(content)

    @contextlib.contextmanager
    def _noting_failure(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if self._file or self._failed_s == -math.inf:
                log.error("the registers cannot be written to the disk", error=str(error))
            self._file, self._failed_s = None, time.monotonic()

    # Files and checkpoints

    def _begin(self) -> None:
        """The node has just got its first copy to log. Any others are meters', which are in no record."""
        self._make_files()
        self._syncer.start()
        self._is_in_use = True
        self._woken.set()

    def _make_files(self) -> None:
        with self._lock:
            if self._has_files:
                return
            with self._noting_failure():
                self._file = LogFile.draft(self._folder, self._name, self._end, ())
                self._file.take_the_place()
            self._compact_at = self._end + _LEAST_BYTES_AFTER_A_CHECKPOINT
            self._put_ring_on_disk()
            self._has_files = True

    def _end_use(self) -> None:
        self._is_in_use = self._has_files = self._is_ring_on_disk = False
        with self._lock:
            self._end = self._synced = self.end
            self.ring, self._file = files.ring_in_memory(), None
            take_from_ring(self.ring, self._end)
        self._name = secrets.token_bytes(files.NAME_BYTES)
        self._remove_files()

    def _remove_files(self) -> None:
        with self._noting_failure():
            files.remove(self._folder)

    def _put_ring_on_disk(self) -> None:
        """The ring must be empty, and no fast path may have it."""
        if self._file and not self._is_ring_on_disk:
            with self._noting_failure():
                self.ring = files.ring_on_disk(self._folder, self._name, self._end)
                self._is_ring_on_disk = True

    @property
    def _needs_a_checkpoint(self) -> bool:
        if self._file is None:
            return time.monotonic() >= self._failed_s + _RETRY_AFTER_S
        return self._end >= self._compact_at or not self._is_ring_on_disk

    def _begin_checkpoint(self) -> "asyncio.Task[LogFile | None]":
        """Packets stand still while the cells are copied, and flow while they are packed and written."""
        with self._turn():
            pack = self._machine.freeze()
            if not self._is_ring_on_disk:
                self._move()
                self._put_ring_on_disk()
            position, self._after_checkpoint = files.end_of(self.ring), []
        return asyncio.create_task(asyncio.to_thread(self._draft, position, pack))

    def _draft(self, position: int, pack: Callable[[], Checkpoint]) -> LogFile | None:
        with self._noting_failure():
            checkpoint = pack()
            self._compact_at = position + max(_LEAST_BYTES_AFTER_A_CHECKPOINT, _unpacked_bytes(checkpoint))
            draft = LogFile.draft(self._folder, self._name, position, checkpoint)
            draft.sync()  # Gates will wait for its next sync, which this makes short.
            return draft
        return None

    def _replace_file(self, draft: LogFile | None) -> None:
        """A draft has all that was synced in the old file, and has it synced, before it takes the place."""
        with self._sync_lock, self._noting_failure():
            if draft and (frames := self._after_checkpoint) is not None:
                draft.append(b"".join(so_far := frames[:]))
                draft.sync()
                with self._lock:
                    if self._after_checkpoint is frames:
                        draft.append(b"".join(frames[len(so_far) :]))
                        draft.take_the_place()
                        self._file, self._synced = draft, -1
        with self._lock:
            self._after_checkpoint = None

    def _write_now(self, checkpoint: Checkpoint, *, is_the_last: bool = False) -> None:
        with self._lock, self._noting_failure():
            self._has_files, self._after_checkpoint, position = True, None, files.end_of(self.ring)
            self._compact_at = position + max(_LEAST_BYTES_AFTER_A_CHECKPOINT, _unpacked_bytes(checkpoint))
            draft = LogFile.draft(self._folder, self._name, position, checkpoint, files.LAST_DRAFT)
            draft.sync()
            draft.take_the_place()
            draft.sync()
            self._file = draft
            if is_the_last:
                files.remove_all_but_the_log(self._folder)


def _unpacked_bytes(checkpoint: Checkpoint) -> int:
    return sum(page.count * page.shape.stride for saved in checkpoint for page in saved.snapshot.pages)
