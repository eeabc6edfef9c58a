"""The store as one SQLite file, which the processes of one machine may share.

Whatever a transaction writes is first put in SQLite's write-ahead log, and so takes room twice. Hence no
transaction here writes more than about a megabyte: a deletion does not overwrite the pages that it frees, and
those go back to the disk a few at a time.
"""

import asyncio
import secrets
import shutil
import sqlite3
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

from tasuki.errors import DamagedError, UnavailableError
from tasuki.store.backends import sqlite_mark
from tasuki.store.backends.interface import MAX_WRITE_BYTES, KeyRange, StoreWrite, Usage
from tasuki.store.backends.sqlite_mark import Change, ChangeId, Marked, SqliteMark
from tasuki.store.backends.sqlite_reserve import SqliteReserve, size_of
from tasuki.system.private_files import create_for_folders_owner

T = TypeVar("T")

_LOCK_TIMEOUT_S = 1.0
_PASSING_ERRORS = tuple(
    f"SQLITE_{name}" for name in ("BUSY", "LOCKED", "IOERR", "FULL", "CANTOPEN", "READONLY", "PROTOCOL")
)
_FULL_DISK_ERRORS = ("SQLITE_FULL", "SQLITE_IOERR_WRITE", "SQLITE_IOERR_SHMSIZE")
_VACUUMED_AT_ONCE_PAGES = 128
_LOGS_BYTES = (4 << 20) + sqlite_mark.MOST_BYTES + 2 * MAX_WRITE_BYTES
"""The most that the log and the mark take. SQLite begins its log again after a thousand pages."""
_SET_UP = """
    PRAGMA secure_delete = FAST;
    PRAGMA auto_vacuum = INCREMENTAL;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA journal_size_limit = 8388608;
    CREATE TABLE IF NOT EXISTS pairs (key TEXT PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS changes (id INTEGER PRIMARY KEY, count INTEGER NOT NULL);
"""


class SqliteStore:
    """One thread owns the connection, so that no fsync holds up the event loop."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._log = Path(f"{path}-wal")
        self._mark = SqliteMark(path)
        self._reserve = SqliteReserve(path)
        self._thread = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._connection: sqlite3.Connection | None = None
        self._files: list[tuple[int, int] | None] = []

    async def get(self, key: str) -> bytes | None:
        return await self._run(lambda database: _get(database, key))

    async def scan(self, keys: KeyRange, *, keys_only: bool = False) -> dict[str, bytes]:
        value = "x''" if keys_only else "value"
        query = f"SELECT key, {value} FROM pairs WHERE key >= ? AND key < ? ORDER BY key"
        return await self._run(lambda database: dict(database.execute(query, (keys.start, keys.end))))

    async def scan_several(self, ranges: Sequence[KeyRange]) -> dict[str, bytes]:
        query = "SELECT key, value FROM pairs WHERE " + " OR ".join(["key >= ? AND key < ?"] * len(ranges))
        bounds = [bound for keys in ranges for bound in (keys.start, keys.end)]
        return await self._run(lambda database: dict(database.execute(query, bounds)))

    async def swap(self, key: str, old: bytes | None, new: bytes, write: StoreWrite) -> bytes | None:
        deletes, puts = [(keys.start, keys.end) for keys in write.deletes], [(key, new), *write.puts.items()]
        is_marked = bool(write.puts or write.deletes)  # A lost heartbeat is no loss.

        def transaction(database: sqlite3.Connection) -> bytes | None:
            checkpointed = self._checkpoint_if_due(database) if is_marked else None
            with database:
                database.execute("BEGIN IMMEDIATE")
                if (found := _get(database, key)) != old:
                    return found
                if not is_marked:
                    database.execute("REPLACE INTO pairs VALUES (?, ?)", (key, new))
                    return new
                if (last := _last_change(database)) == checkpointed:
                    self._mark.drop_changes(up_to=last)
                change = Change(ChangeId(secrets.randbits(63), last.number + 1), last, deletes, puts)
                _apply(database, change)
            if self._identify_files() == self._files:
                self._mark.add(change)
            return new

        return await self._run(transaction)

    async def silent_members(self, timeout_s: float) -> list[str]:
        return []

    async def settle(self) -> None:
        """Do nothing, since SQLite's count of pages includes every commit."""

    async def usage(self) -> Usage:
        """Measure the store's use. Its limit is the room on its disk."""

        def measure(database: sqlite3.Connection) -> Usage:
            query = "SELECT * FROM pragma_page_count, pragma_freelist_count, pragma_page_size"
            pages, free_pages, page_bytes = database.execute(query).fetchone()
            free_bytes = shutil.disk_usage(self._path.parent).free
            logs_bytes = min(_LOGS_BYTES, size_of(self._log) + size_of(self._mark.file))
            capacity_bytes = pages * page_bytes + free_bytes + logs_bytes + size_of(self._reserve.file)
            return Usage((pages - free_pages) * page_bytes, capacity_bytes, overhead_bytes=_LOGS_BYTES)

        return await self._run(measure)

    async def compact(self) -> None:
        """Other calls go in between."""

        def vacuum_some(database: sqlite3.Connection) -> bool:
            database.executescript(f"PRAGMA incremental_vacuum({_VACUUMED_AT_ONCE_PAGES})")
            return bool(database.execute("PRAGMA freelist_count").fetchone()[0])

        while await self._run(vacuum_some):
            pass
        await self._run(lambda _: self._reserve.take_what_is_spare())

    async def close(self) -> None:
        self._thread.submit(self._reserve.close)
        await asyncio.wrap_future(self._thread.submit(self._disconnect))
        self._thread.shutdown()

    def _checkpoint_if_due(self, database: sqlite3.Connection) -> ChangeId | None:
        """Copy the log into the database's own file, for the mark's sake. Return the last change there."""
        if self._mark.can_go_on_from(last := _last_change(database)):
            return None
        is_busy, frames, copied = database.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchone()
        return last if not is_busy and copied == frames else None

    async def _run(self, work: Callable[[sqlite3.Connection], T]) -> T:
        return await asyncio.wrap_future(self._thread.submit(self._run_in_thread, work))

    def _run_in_thread(self, work: Callable[[sqlite3.Connection], T]) -> T:
        try:
            if self._connection is None:
                with self._reserve.lent():
                    self._connection = self._connect()
            outcome = self._with_room(self._connection, work)
            # SQLite goes on writing to a file that has been deleted, where no later process would look.
            if self._identify_files() != self._files:
                raise FileNotFoundError("its files have been deleted or replaced")
            return outcome
        except DamagedError:
            self._disconnect()
            raise
        except (sqlite3.Error, OSError) as error:
            self._disconnect()
            raise UnavailableError(f"The store {self._path} failed: {error}.") from error

    def _with_room(self, database: sqlite3.Connection, work: Callable[[sqlite3.Connection], T]) -> T:
        """Repeat work that a full disk has rolled back: after a checkpoint, and then with the reserve too.

        After a checkpoint the log is written in place, which is all that a heartbeat needs.
        """

        def after_a_checkpoint() -> T:
            database.execute("PRAGMA wal_checkpoint(PASSIVE)")
            return work(database)

        for attempt in (partial(work, database), after_a_checkpoint):
            try:
                return attempt()
            except sqlite3.OperationalError as error:
                if error.sqlite_errorname not in _FULL_DISK_ERRORS:
                    raise
        with self._reserve.lent():
            return after_a_checkpoint()

    def _connect(self) -> sqlite3.Connection:
        """Open the database. A database that has vanished is not created anew: only a restore may do that."""
        url = f"{self._path.absolute().as_uri()}?mode={'rw' if self._files else 'rwc'}"
        marked = self._mark.read_before_opening()
        if not self._files:
            create_for_folders_owner(self._path)
        self._connection = sqlite3.connect(url, _LOCK_TIMEOUT_S, isolation_level=None, uri=True)
        if not self._files:
            _require_integrity(self._connection, self._path)
        self._connection.executescript(_SET_UP)
        self._mark.require(marked=marked.number, found=_catch_up(self._connection, marked))
        self._files = self._identify_files()
        return self._connection

    def _identify_files(self) -> list[tuple[int, int] | None]:
        return [_identity(self._path), _identity(self._log)]

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None


def _identity(path: Path) -> tuple[int, int] | None:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_dev, status.st_ino


def _require_integrity(database: sqlite3.Connection, path: Path) -> None:
    """Values have checksums of their own. But a damaged key or page would make a value seem never written."""
    try:
        verdict = database.execute("PRAGMA integrity_check(1)").fetchone()[0]
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
        if getattr(error, "sqlite_errorname", "").startswith(_PASSING_ERRORS):
            raise
        verdict = str(error)
    if verdict != "ok":
        raise DamagedError(f"{path} is damaged: {verdict}. Move it away, and restore a backup.")


def _catch_up(database: sqlite3.Connection, marked: Marked) -> int:
    """Make the marked changes that a database has lost. Return the number of its last change."""
    while (last := _last_change(database)) in marked.changes:
        with database:
            database.execute("BEGIN IMMEDIATE")
            if _last_change(database) == last:
                _apply(database, marked.changes[last])
    return last.number


def _apply(database: sqlite3.Connection, change: Change) -> None:
    database.executemany("DELETE FROM pairs WHERE key >= ? AND key < ?", change.deletes)
    database.executemany("REPLACE INTO pairs VALUES (?, ?)", change.puts)
    database.execute("DELETE FROM changes")
    database.execute("INSERT INTO changes VALUES (?, ?)", change.id)


def _last_change(database: sqlite3.Connection) -> ChangeId:
    return ChangeId(*database.execute("SELECT id, count FROM changes").fetchone() or (0, 0))


def _get(database: sqlite3.Connection, key: str) -> bytes | None:
    row = database.execute("SELECT value FROM pairs WHERE key = ?", (key,)).fetchone()
    return bytes(row[0]) if row else None
