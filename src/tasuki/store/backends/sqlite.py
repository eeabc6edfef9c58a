"""The store as an SQLite database, which the processes of one machine may share.

`sqlite_copy.py` keeps a second database, so that damage to any one file loses nothing. `sqlite_mark.py` shows
whether a database has lost changes.
"""

import asyncio
import secrets
import shutil
import sqlite3
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

import structlog

from tasuki.errors import DamagedError, UnavailableError
from tasuki.store.backends.interface import KeyRange, StoreWrite, Usage
from tasuki.store.backends.sqlite_copy import SqliteCopy
from tasuki.store.backends.sqlite_file import (
    FAILURES,
    LOG_BYTES,
    ChangeId,
    DamagedFileError,
    DamagedValueError,
    SqliteFile,
    identity,
    lacks_room,
    shows_damage,
    size_of,
)
from tasuki.store.backends.sqlite_mark import SqliteMark
from tasuki.store.backends.sqlite_reserve import LEFT_TO_OTHERS_BYTES, OPENING_BYTES, SqliteReserve

T = TypeVar("T")

_SHORT_DISK_BYTES = 1 << 30
"""With less free room than this, another file could take it all between two heartbeats."""

log = structlog.get_logger()


class BehindItsMarkError(DamagedFileError):
    """The database lacks changes that were acknowledged. Its last has this `number`."""

    def __init__(self, number: int) -> None:
        super().__init__("it lacks changes that were acknowledged")
        self.number = number


class SqliteStore:
    """One thread owns the connections, so that no fsync holds up the event loop."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._copy, self._mark, self._reserve = SqliteCopy(path), SqliteMark(path), SqliteReserve(path)
        self._thread = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._file: SqliteFile | None = None
        self._opened: tuple[int, int] | None = None  # The identity of the file that was last opened.
        self._was_open = False

    async def get(self, key: str) -> bytes | None:
        return await self._run(lambda file: file.get(key))

    async def scan(self, keys: KeyRange, *, keys_only: bool = False) -> dict[str, bytes]:
        if keys_only:
            return dict.fromkeys(await self._run(lambda file: file.keys((keys.start, keys.end))), b"")
        return await self.scan_several([keys])

    async def scan_several(self, ranges: Sequence[KeyRange]) -> dict[str, bytes]:
        return await self._run(lambda file: file.scan([(keys.start, keys.end) for keys in ranges]))

    async def swap(self, key: str, old: bytes | None, new: bytes, write: StoreWrite) -> bytes | None:
        deletes, puts = [(keys.start, keys.end) for keys in write.deletes], [(key, new), *write.puts.items()]
        is_a_change = bool(write.puts or write.deletes)  # A lost heartbeat is no loss.

        def make(change: ChangeId, file: SqliteFile) -> None:
            file.write(puts, deletes)
            if is_a_change:
                file.set_last_change(change)

        def transaction(file: SqliteFile) -> bytes | None:
            marked = self._mark.read() or 0
            if is_a_change:
                self._copy.give_way(file)
            with file.transaction():
                if (last := file.last_change).number < marked:
                    raise BehindItsMarkError(last.number)
                change = ChangeId(secrets.randbits(63), last.number + 1)
                if is_made := (found := file.get(key)) == old:
                    make(change, file)
            if is_a_change and (is_made or found == new):  # An earlier try may have got no further.
                self._copy_change(file, last if is_made else None, partial(make, change))
                self._mark.write(change.number if is_made else last.number, syncs=self._copy.is_behind)
            elif is_made and self._copy.is_behind:
                self._copy_change(file, None, partial(make, change))
            if is_made:
                self._take_room(file)
            return new if is_made else found

        return await self._run(transaction)

    def _copy_change(
        self, file: SqliteFile, after: ChangeId | None, make: Callable[[SqliteFile], None]
    ) -> None:
        """A copy that fails does not undo a commit. But one that is locked may be replacing the database."""
        was_behind = self._copy.is_behind
        try:
            self._copy.follow(file, after, make)
        except FAILURES as error:
            if getattr(error, "sqlite_errorname", "").startswith("SQLITE_BUSY"):
                raise
            if not was_behind:
                log.warning("the store's copy lacks the latest changes", error=str(error))
        file.require_in_place()

    def _take_room(self, file: SqliteFile) -> None:
        if LEFT_TO_OTHERS_BYTES < shutil.disk_usage(self._path.parent).free < _SHORT_DISK_BYTES:
            self._on_both(file, SqliteFile.take_room, passing_over=FAILURES)

    def _on_both(
        self,
        file: SqliteFile,
        work: Callable[[SqliteFile], T],
        passing_over: tuple[type[Exception], ...] = (),
    ) -> list[T]:
        """Return the outcomes of work on the database and on its copy. A copy that fails is passed over."""
        outcomes = []
        with suppress(*passing_over):
            outcomes.append(work(file))
        if self._copy.path.exists():
            with suppress(*FAILURES), self._copy.opened() as copy:
                outcomes.append(work(copy))
        return outcomes

    async def silent_members(self, timeout_s: float) -> list[str]:
        return []

    async def settle(self) -> None:
        """Do nothing, since SQLite's count of pages includes every commit."""

    async def usage(self) -> Usage:
        """Measure the store's use. Its limit is the room on its disk, the copy's included."""

        def sizes(file: SqliteFile) -> tuple[int, int]:
            used_bytes, all_bytes = file.sizes()
            return used_bytes, all_bytes + min(LOG_BYTES, size_of(file.log))

        def measure(file: SqliteFile) -> Usage:
            both = self._on_both(file, sizes)
            spare_bytes = shutil.disk_usage(self._path.parent).free + size_of(self._reserve.file)
            capacity_bytes = sum(size for _, size in both) + spare_bytes
            return Usage(both[0][0], capacity_bytes, overhead_bytes=2 * LOG_BYTES)

        return await self._run(measure)

    async def compact(self) -> None:
        """Other calls go in between."""
        while any(await self._run(lambda file: self._on_both(file, SqliteFile.vacuum_some))):
            pass
        await self._run(lambda _: self._reserve.take_what_is_spare())

    async def close(self) -> None:
        self._thread.submit(self._reserve.close)
        await asyncio.wrap_future(self._thread.submit(self._disconnect))
        self._thread.shutdown()

    async def _run(self, work: Callable[[SqliteFile], T]) -> T:
        return await asyncio.wrap_future(self._thread.submit(self._run_in_thread, work))

    def _run_in_thread(self, work: Callable[[SqliteFile], T]) -> T:
        try:
            for _ in range(2):  # The copy may turn out to lack changes too.
                try:
                    return self._on_the_database(work)
                except FAILURES as error:
                    if not shows_damage(error):
                        raise
                    self._mend(error)
            return self._on_the_database(work)
        except DamagedError:
            self._disconnect()
            raise
        except FAILURES as error:
            if not lacks_room(error):  # To close it would give the room of its log away.
                self._disconnect()
            raise UnavailableError(f"The store {self._path} failed: {error}.") from error

    def _on_the_database(self, work: Callable[[SqliteFile], T]) -> T:
        if self._file is None:
            with self._reserve.lent(OPENING_BYTES):
                self._file = self._connect()
        file = self._file
        self._copy.let_go_if_deleted()
        try:
            outcome = file.with_room(partial(work, file))
        except sqlite3.OperationalError as error:
            if not lacks_room(error):
                raise
            with self._reserve.lent():
                outcome = file.with_room(partial(work, file))
        file.require_in_place()
        return outcome

    def _connect(self) -> SqliteFile:
        """Open the database. A database that has vanished is not created anew: only a restore may do that."""
        self._mark.end_with_its_database()
        self._mark.require_no_loss()
        self._opened = identity(self._path)
        if (marked := self._mark.read()) is None:  # The operator has put this database here.
            self._copy.discard()
        least_number = max(marked or 0, self._copy.last_number())
        file = self._file = SqliteFile(self._path, is_first_opening=not self._was_open)
        self._opened = self._opened or identity(self._path)
        if (number := file.last_change.number) < least_number:
            raise BehindItsMarkError(number)
        self._was_open = True
        return file

    def _mend(self, error: Exception) -> None:
        """Make the database anew from its copy. Failing that, raise, unless only a value is damaged."""
        least_number = error.number + 1 if isinstance(error, BehindItsMarkError) else self._mark.read() or 0
        try:
            is_mended = self._copy.replace_the_first(self._opened, least_number)
        except FAILURES as failure:
            if not shows_damage(failure):
                raise
            is_mended = False
        if is_mended or identity(self._path) != self._opened:
            self._disconnect()
        elif self._file and isinstance(error, DamagedValueError):
            self._file.checks_values = False  # Its reader will find the damage, and may repair it.
        elif isinstance(error, BehindItsMarkError):
            self._mark.note_loss()
            self._mark.require_no_loss()
        elif self._was_open:
            raise error
        else:
            raise DamagedError(f"{self._path} is damaged: {error}. Move it away, and restore a backup.")

    def _disconnect(self) -> None:
        self._copy.close()
        if self._file is not None:
            self._file.close()
            self._file = None
