"""One leader's term, and the store operations that are available during it."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Iterable, Set
from contextlib import suppress
from typing import Any, TypeVar

import structlog

from tasuki.errors import DeposedError, UnavailableError
from tasuki.store.backends.interface import Store, StoreWrite, Usage
from tasuki.store.blobs import StoredBlobs
from tasuki.store.fence import Fence
from tasuki.store.ledger import Changes, Ledger
from tasuki.system.timeouts import within

T = TypeVar("T")

_SHORTEST_GATHER_S, _LONGEST_GATHER_S = 0.01, 0.03
_GATHER_EACH_S = 0.002
_CHECKPOINT_PERIOD_S = 0.5
_GARBAGE_SHARE = 1 / 8
COMPACT_PERIOD_S = 1.0
"""etcd's file never shrinks, so it stays as large as the longest wait for a compaction made it."""
_COMPACTED_AND_MEASURED_WITHIN_S = 4 * COMPACT_PERIOD_S
_RESIGN_TIMEOUT_S = 1.0

log = structlog.get_logger()


class LeaderTerm:
    """One leader's term.

    A method returns only if it took effect. Otherwise it raises `DeposedError`, as will all later calls.

    Cancelling a caller does not cancel its write. `usage` is the store's use about a second ago.
    """

    usage: Usage
    _ledger: Ledger
    _blobs: StoredBlobs

    def __init__(self, store: Store, fence: Fence) -> None:
        self.epoch = fence.epoch
        self._store = store
        self._fence = fence
        self._tasks: set[asyncio.Task[Any]] = set()
        self._next_confirmation: asyncio.Task[None] | None = None
        self._confirming = asyncio.Lock()
        self._unfinished_bytes = self._written_when_measured_bytes = 0
        self._callers = 0
        self._last_callers = 0

    async def begin(self, *, heartbeat_s: float) -> None:
        """Read what earlier terms left. The heartbeat starts first, since reading may take a while."""
        self._start(self._beat(heartbeat_s))
        measuring = self._start(self._fence.usage())
        try:
            self._ledger = await Ledger.read(self._fence)
            self._blobs = await StoredBlobs.read(self._fence)
            self._note_usage(await measuring)  # Without it, no limit on the store's room would hold.
        except BaseException:
            self._fence.end("it could not read the store")
            raise
        self._start(self._repeat(_CHECKPOINT_PERIOD_S, self._checkpoint_if_due))
        self._start(self._repeat(COMPACT_PERIOD_S, self._compact))
        self._start(self._repeat(COMPACT_PERIOD_S, self._measure))
        self._start(self._blobs.measure_inherited())

    @property
    def is_over(self) -> bool:
        return self._fence.ended.is_set()

    async def lost(self) -> None:
        """Wait until this term is known to be over."""
        await self._fence.ended.wait()

    async def confirm(self) -> None:
        """Return only if this term was the latest at some instant after the call began.

        A read that is already under way proves nothing to a new caller, so callers share the next read. The
        more callers there are, the longer that read waits to batch them. A lone caller does not wait.
        """
        if self._next_confirmation is None:
            self._next_confirmation = self._start(self._confirm())
        self._callers += 1
        await asyncio.shield(self._next_confirmation)

    def ask_for_relief(self, *, is_needed: bool) -> None:
        """Set whether each write from now on asks a better-placed orchestrator to take over."""
        self._fence.needs_relief = is_needed

    def is_out_of_touch(self, *, for_s: float) -> bool:
        """Say whether the store has taken no write for `for_s`, not even a heartbeat."""
        return self._fence.is_out_of_touch(for_s=for_s)

    def abandon(self, why: str) -> None:
        """End the term at once, and wait for no answer of the store's."""
        self._fence.abandon(why)

    async def resign(self) -> None:
        """End the term, so that the next leader need not wait. Never raises."""
        with suppress(DeposedError, TimeoutError):
            await within(self._fence.resign(), _RESIGN_TIMEOUT_S)
        self._fence.end("it resigned")
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def load(self) -> dict[str, bytes]:
        """The ledger, with every commit so far."""
        self._fence.check()
        return await self._ledger.values()

    @property
    def last_commit(self) -> int:
        """The number of the ledger's latest commit."""
        return self._ledger.last_commit

    @property
    def checkpoint_bytes(self) -> int:
        """The room that the next checkpoint needs beyond `usage`.

        Until a compaction, `usage` may still have the records that the last checkpoint replaced. Their room
        will be free in time. It is at most what `usage` has beyond the blobs and the ledger's live values.
        """
        needed_bytes = self._ledger.checkpoint_bytes
        is_recent = time.monotonic() < self._ledger.checkpointed_s + _COMPACTED_AND_MEASURED_WITHIN_S
        if not is_recent:
            return needed_bytes
        replaced_bytes = self.usage.used_bytes - self._blobs.total_bytes - needed_bytes
        return max(0, needed_bytes - replaced_bytes)

    @property
    def used_bytes(self) -> int:
        """The store's use, with the commits that `usage` does not show yet."""
        return max(self.usage.used_bytes, self._blobs.total_bytes + self._ledger.stored_bytes)

    @property
    def live_bytes(self) -> int:
        """The room that one copy of the ledger's present values takes."""
        return self._ledger.checkpoint_bytes

    @property
    def peak_bytes(self) -> int:
        """The most that the store will hold if nothing more is admitted.

        That is during a checkpoint, either the one under way or the next, and with all unfinished writes.
        """
        # What a write replaces keeps its room until a compaction, and only a measurement shows that.
        unmeasured_bytes = self._fence.written_bytes - self._written_when_measured_bytes
        measured_bytes = self.usage.used_bytes + unmeasured_bytes + self.checkpoint_bytes
        second_copy_bytes = max(self._ledger.checkpoint_bytes, self._ledger.outgoing_bytes)
        counted_bytes = self._blobs.total_bytes + self._ledger.stored_bytes + second_copy_bytes
        return max(measured_bytes, counted_bytes) + self._unfinished_bytes

    async def commit(self, changes: Changes) -> None:
        """Set these keys, and delete the keys set to None: atomically, durably, and in the order of calls."""
        await self._write(self._ledger.commit(dict(changes)), changes.values())

    async def commit_in_stages(self, changes: Changes) -> None:
        """As `commit`, but if the changes are large, later calls of `commit` may take effect first."""
        await self._write(self._ledger.commit_in_stages(dict(changes)), changes.values())

    async def put_blobs(self, blobs: Iterable[bytes]) -> list[str]:
        """Store each durably, unless it is there already and undamaged. Returns their digests."""
        contents = list(blobs)
        return await self._write(self._blobs.put(contents), contents)

    async def get_blob(self, digest: str) -> bytes:
        return await self._blobs.get(digest)

    def holds_blob(self, digest: str) -> bool:
        return self._blobs.holds(digest)

    def stored_bytes(self, digests: Set[str]) -> int:
        """Return the room that these blobs take at least, compressed, with what they share counted once."""
        return self._blobs.stored_bytes(digests)

    async def shrink_blobs(self, successions: Iterable[tuple[str, str]]) -> None:
        """Store similar blobs as differences.

        In each pair of digests the second probably resembles the first.

        The pairs come oldest first. A blob in none of them is not used as a base.
        """
        await self._finish(self._blobs.shrink(list(successions)))

    async def sweep_blobs(self, keep: Callable[[], Set[str]]) -> None:
        """Delete the blobs that are not in `keep()`, and were not put since the last sweep.

        `keep` is asked anew before each deletion, and no put runs meanwhile. So a blob is safe if it is
        in `keep()` before `put_blobs` is called, or if it gets there before the second sweep after.
        """
        await self._finish(self._blobs.sweep(keep))

    async def _confirm(self) -> None:
        async with self._confirming:
            if self._last_callers > 1:
                gather_s = _SHORTEST_GATHER_S + self._last_callers * _GATHER_EACH_S
                await asyncio.sleep(min(gather_s, _LONGEST_GATHER_S))
            self._next_confirmation, self._last_callers, self._callers = None, self._callers, 0
            await self._fence.confirm()

    async def _beat(self, every_s: float) -> None:
        """Send heartbeats.

        Any write shows that the leader lives, so an empty write is made only when idle.
        """
        while not self._fence.ended.is_set():
            with suppress(TimeoutError):
                await within(self.lost(), every_s - self._fence.quiet_s)
            if self._fence.quiet_s >= every_s:
                await self._fence.write(StoreWrite())

    async def _checkpoint_if_due(self) -> None:
        capacity_bytes = self.usage.capacity_bytes
        free_bytes = self._room_for_the_ledger_bytes - self._ledger.stored_bytes
        await self._ledger.checkpoint_if_due(
            most_garbage_bytes=_GARBAGE_SHARE * capacity_bytes, free_bytes=free_bytes
        )

    async def _compact(self) -> None:
        try:
            await self._store.compact()
        except UnavailableError as error:
            log.warning("compaction failed", error=str(error))

    async def _measure(self) -> None:
        with suppress(UnavailableError):
            written_bytes = self._fence.written_bytes
            self._note_usage(await self._store.usage())
            self._written_when_measured_bytes = written_bytes

    def _note_usage(self, usage: Usage) -> None:
        self.usage = usage
        self._ledger.room_bytes = self._room_for_the_ledger_bytes

    @property
    def _room_for_the_ledger_bytes(self) -> int:
        return self.usage.capacity_bytes - self.usage.overhead_bytes - self._blobs.total_bytes

    async def _repeat(self, period_s: float, chore: Callable[[], Coroutine[Any, Any, None]]) -> None:
        while not self._fence.ended.is_set():
            try:
                await within(self.lost(), period_s)
            except TimeoutError:
                await chore()

    async def _write(self, work: Coroutine[Any, Any, T], values: Iterable[bytes | None]) -> T:
        """Finish some work, and count the values that it writes in `peak_bytes` meanwhile."""

        def release(_: object) -> None:
            self._unfinished_bytes -= size_bytes

        size_bytes, task = sum(map(len, filter(None, values))), self._start(work)
        self._unfinished_bytes += size_bytes
        task.add_done_callback(release)
        return await asyncio.shield(task)

    async def _finish(self, work: Coroutine[Any, Any, T]) -> T:
        return await asyncio.shield(self._start(work))

    def _start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._forget)
        return task

    def _forget(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        error = None if task.cancelled() else task.exception()
        if error is not None and not isinstance(error, DeposedError):
            log.error("the term's work failed", epoch=self.epoch, exc_info=error)
            self._fence.end(repr(error))
