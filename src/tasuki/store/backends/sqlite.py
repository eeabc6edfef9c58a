"""The store as one SQLite file, which the processes of one machine may share."""

import asyncio
import shutil
import sqlite3
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from tasuki.errors import DamagedError, UnavailableError
from tasuki.store.backends.interface import KeyRange, StoreWrite, Usage
from tasuki.store.backends.sqlite_mark import SqliteMark
from tasuki.system.private_files import create_for_folders_owner

T = TypeVar("T")

_LOCK_TIMEOUT_S = 1.0
_SET_UP = """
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
        self._mark = SqliteMark(path)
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
        def transaction(database: sqlite3.Connection) -> bytes | None:
            with database:
                database.execute("BEGIN IMMEDIATE")
                if (found := _get(database, key)) != old:
                    return found
                ranges = [(keys.start, keys.end) for keys in write.deletes]
                database.executemany("DELETE FROM pairs WHERE key >= ? AND key < ?", ranges)
                database.executemany("REPLACE INTO pairs VALUES (?, ?)", [(key, new), *write.puts.items()])
                changes = _count_of_changes(database)
                if write.puts or write.deletes:
                    changes += 1
                    database.execute("REPLACE INTO changes VALUES (0, ?)", (changes,))
            if self._identify_files() == self._files:
                self._mark.write(changes)
            return new

        return await self._run(transaction)

    async def silent_members(self, timeout_s: float) -> list[str]:
        return []

    async def usage(self) -> Usage:
        """Measure the store's use. Its limit is the room on its disk."""

        def measure(database: sqlite3.Connection) -> Usage:
            query = "SELECT * FROM pragma_page_count, pragma_freelist_count, pragma_page_size"
            pages, free_pages, page_bytes = database.execute(query).fetchone()
            free_bytes = shutil.disk_usage(self._path.parent).free
            return Usage((pages - free_pages) * page_bytes, pages * page_bytes + free_bytes)

        return await self._run(measure)

    async def compact(self) -> None:
        await self._run(lambda database: database.executescript("PRAGMA incremental_vacuum"))

    async def close(self) -> None:
        await asyncio.wrap_future(self._thread.submit(self._disconnect))
        self._thread.shutdown()

    async def _run(self, work: Callable[[sqlite3.Connection], T]) -> T:
        return await asyncio.wrap_future(self._thread.submit(self._run_in_thread, work))

    def _run_in_thread(self, work: Callable[[sqlite3.Connection], T]) -> T:
        try:
            if self._connection is None:
                self._connection = self._connect()
            outcome = work(self._connection)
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

    def _connect(self) -> sqlite3.Connection:
        """Open the database. A database that has vanished is not created anew: only a restore may do that."""
        url = f"{self._path.absolute().as_uri()}?mode={'rw' if self._files else 'rwc'}"
        marked = self._mark.read_before_opening()
        if not self._files:
            create_for_folders_owner(self._path)
        self._connection = sqlite3.connect(url, _LOCK_TIMEOUT_S, isolation_level=None, uri=True)
        self._connection.executescript(_SET_UP)
        self._mark.require(marked=marked, found=_count_of_changes(self._connection))
        self._files = self._identify_files()
        return self._connection

    def _identify_files(self) -> list[tuple[int, int] | None]:
        return [_identity(self._path), _identity(Path(f"{self._path}-wal"))]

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


def _count_of_changes(database: sqlite3.Connection) -> int:
    return int(database.execute("SELECT coalesce(max(count), 0) FROM changes").fetchone()[0])


def _get(database: sqlite3.Connection, key: str) -> bytes | None:
    row = database.execute("SELECT value FROM pairs WHERE key = ?", (key,)).fetchone()
    return bytes(row[0]) if row else None
