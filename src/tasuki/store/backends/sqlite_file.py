"""One SQLite database with keys, values, a checksum of each value, and the number of its last change.

Whatever a transaction writes is first put in SQLite's write-ahead log, and so takes room twice. Hence no
transaction here writes more than about a megabyte: a deletion does not overwrite the pages that it frees, and
those go back to the disk a few at a time.

Room that is free on a full disk goes to whichever file grows next. So a database on a disk that is short
keeps free pages, and a log of full length, which no other file can take.
"""

import hashlib
import os
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple, TypeVar

from tasuki.store.backends.interface import MAX_WRITE_BYTES
from tasuki.system.private_files import create_for_folders_owner

T = TypeVar("T")

LOG_BYTES = (2 << 20) + 2 * MAX_WRITE_BYTES
"""The most that the log takes. SQLite begins it again after 400 pages."""
FAILURES = (sqlite3.Error, OSError, UnicodeDecodeError)
_KEPT_PAGES = 1024
"""The free pages that a database keeps. `take_room` leaves it at least half as many."""
_PAGES_AT_ONCE = 128
_LOCK_TIMEOUT_S = 1.0
_PASSING_ERRORS = tuple(
    f"SQLITE_{name}"
    for name in ("BUSY", "LOCKED", "IOERR", "FULL", "CANTOPEN", "READONLY", "PROTOCOL", "PERM")
)
_FULL_DISK_ERRORS = ("SQLITE_FULL", "SQLITE_IOERR_WRITE", "SQLITE_IOERR_SHMSIZE")
# Earlier releases write no checksums. The triggers keep them from leaving one that is out of date.
_SET_UP = """
    PRAGMA secure_delete = FAST;
    PRAGMA auto_vacuum = INCREMENTAL;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA journal_size_limit = 8388608;
    PRAGMA wal_autocheckpoint = 400;
    CREATE TABLE IF NOT EXISTS pairs (key TEXT PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS changes (id INTEGER PRIMARY KEY, count INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS sums (key TEXT PRIMARY KEY, sum BLOB NOT NULL) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS padding (zeros BLOB);
    CREATE TRIGGER IF NOT EXISTS put AFTER INSERT ON pairs BEGIN DELETE FROM sums WHERE key = new.key; END;
    CREATE TRIGGER IF NOT EXISTS edit AFTER UPDATE ON pairs BEGIN DELETE FROM sums WHERE key = old.key; END;
    CREATE TRIGGER IF NOT EXISTS cut AFTER DELETE ON pairs BEGIN DELETE FROM sums WHERE key = old.key; END;
"""

Bounds = tuple[str, str]
"""The first key of a range, and the first after it."""


class ChangeId(NamedTuple):
    """The `nonce` tells a change from that of the same number in another database."""

    nonce: int
    number: int


UNFINISHED = ChangeId(0, -1)
"""The last change of a database that is being made equal to another."""


class DamagedFileError(sqlite3.DatabaseError):
    """A page or a key is not as it was written."""


class DamagedValueError(DamagedFileError):
    """A value does not fit its checksum."""


class SqliteFile:
    """An open database. Only one thread may use it."""

    def __init__(self, path: Path, *, is_first_opening: bool) -> None:
        """The first opening creates a file that is missing, and checks its pages and keys."""
        self.path, self.log = path, Path(f"{path}-wal")
        self.checks_values = True
        if is_first_opening:
            create_for_folders_owner(path)
        url = f"{path.absolute().as_uri()}?mode=rw"
        self._database = sqlite3.connect(url, _LOCK_TIMEOUT_S, isolation_level=None, uri=True)
        try:
            if is_first_opening and (verdict := self._one("PRAGMA integrity_check(1)")) != "ok":
                raise DamagedFileError(verdict)
            self._database.executescript(_SET_UP)
        except BaseException:
            self.close()
            raise
        self._files = self._identify_files()

    def close(self) -> None:
        self._database.close()

    @property
    def is_in_place(self) -> bool:
        return self._identify_files() == self._files

    def require_in_place(self) -> None:
        """SQLite goes on writing to a file that has been deleted, where no later process would look."""
        if not self.is_in_place:
            raise FileNotFoundError("its files have been deleted or replaced")

    def _identify_files(self) -> list[tuple[int, int] | None]:
        return [identity(self.path), identity(self.log)]

    def _one(self, query: str) -> int | str:
        found: int | str = self._database.execute(query).fetchone()[0]
        return found

    # Keys and values

    @property
    def last_change(self) -> ChangeId:
        return ChangeId(*self._database.execute("SELECT id, count FROM changes").fetchone() or (0, 0))

    def get(self, key: str) -> bytes | None:
        return self._values("key = ?", [key]).get(key)

    def scan(self, ranges: Sequence[Bounds]) -> dict[str, bytes]:
        where = " OR ".join(["key >= ? AND key < ?"] * len(ranges)) + " ORDER BY key"
        return self._values(where, [bound for bounds in ranges for bound in bounds])

    def keys(self, bounds: Bounds) -> list[str]:
        query = "SELECT key FROM pairs WHERE key >= ? AND key < ? ORDER BY key"
        return [key for (key,) in self._database.execute(query, bounds)]

    def _values(self, where: str, parameters: Sequence[str]) -> dict[str, bytes]:
        query = f"SELECT key, CAST(value AS BLOB), sum FROM pairs LEFT JOIN sums USING (key) WHERE {where}"
        rows = self._database.execute(query, parameters).fetchall()
        for key, value, checksum in rows if self.checks_values else ():
            if checksum is not None and checksum != _checksum(value or b""):
                raise DamagedValueError(f"the value of {key} does not fit its checksum")
        return {key: value for key, value, _ in rows}

    @contextmanager
    def transaction(self) -> Iterator[None]:
        with self._database:
            self._database.execute("BEGIN IMMEDIATE")
            yield

    def write(self, puts: Sequence[tuple[str, bytes]], deletes: Iterable[Bounds] = ()) -> None:
        """Call this in a transaction."""
        self._database.executemany("DELETE FROM pairs WHERE key >= ? AND key < ?", deletes)
        self._database.executemany("REPLACE INTO pairs VALUES (?, ?)", puts)
        self.add_checksums(puts)

    def set_last_change(self, change: ChangeId) -> None:
        self._database.execute("DELETE FROM changes")
        self._database.execute("INSERT INTO changes VALUES (?, ?)", change)

    # Making one database equal to another

    def add_checksums(self, pairs: Iterable[tuple[str, bytes]]) -> None:
        self._database.executemany("REPLACE INTO sums VALUES (?, ?)", ((k, _checksum(v)) for k, v in pairs))

    def checksums(self) -> dict[str, bytes | None]:
        """Return every key's checksum, or None for a key that another program has written."""
        return dict(self._database.execute("SELECT key, sum FROM pairs LEFT JOIN sums USING (key)"))

    def next_few(self, keys: Iterator[str], about_bytes: int) -> list[tuple[str, bytes]]:
        """Take the next few keys, and return them with their values."""
        pairs, size_bytes = [], 0
        while size_bytes < about_bytes and (key := next(keys, None)) is not None:
            if (value := self.get(key)) is not None:
                pairs.append((key, value))
                size_bytes += len(value) + 4 * len(key)
        return pairs

    # Room

    def sizes(self) -> tuple[int, int]:
        """Return the bytes of the pages in use, and of all pages."""
        query = "SELECT * FROM pragma_page_count, pragma_freelist_count, pragma_page_size"
        pages, free_pages, page_bytes = self._database.execute(query).fetchone()
        return (pages - free_pages) * page_bytes, pages * page_bytes

    @property
    def _free_pages(self) -> int:
        return int(self._one("PRAGMA freelist_count"))

    def vacuum_some(self) -> bool:
        """Give some free pages back to the disk. Say whether there were any to give."""
        if (pages := min(_PAGES_AT_ONCE, self._free_pages - _KEPT_PAGES)) > 0:
            self._database.executescript(f"PRAGMA incremental_vacuum({pages})")
        return pages > 0

    def take_room(self) -> None:
        """Take from the disk what the log and the free pages lack, once that is worth a transaction."""
        if size_of(self.log) < LOG_BYTES:
            with self.transaction(), os.fdopen(os.open(self.log, os.O_RDWR | os.O_NOFOLLOW), "rb") as log:
                os.posix_fallocate(log.fileno(), 0, LOG_BYTES)
        if self._free_pages >= _KEPT_PAGES // 2:
            return
        # A new row would take the free pages first. So they are all filled, with as many more as are lacking.
        try:
            for _ in range(_KEPT_PAGES // _PAGES_AT_ONCE):
                padding = f"zeroblob({_PAGES_AT_ONCE} * (SELECT * FROM pragma_page_size))"
                self._database.execute(f"INSERT INTO padding VALUES ({padding})")
        finally:
            self._database.execute("DELETE FROM padding")
        self.checkpoint()

    def checkpoint(self) -> None:
        """Copy the log into the database's own file, so that the log is next written in place."""
        self._database.execute("PRAGMA wal_checkpoint(RESTART)")

    def with_room(self, work: Callable[[], T]) -> T:
        """Repeat work after a checkpoint if a full disk has rolled it back."""
        try:
            return work()
        except sqlite3.OperationalError as error:
            if not lacks_room(error):
                raise
        self.checkpoint()
        return work()


def lacks_room(error: Exception) -> bool:
    return getattr(error, "sqlite_errorname", "") in _FULL_DISK_ERRORS


def shows_damage(error: Exception) -> bool:
    """Tasuki's statements are sound, so any error of theirs that time cannot mend comes from the file."""
    is_passing = getattr(error, "sqlite_errorname", "").startswith(_PASSING_ERRORS)
    return isinstance(error, sqlite3.DatabaseError | UnicodeDecodeError) and not is_passing


def remove(path: Path) -> None:
    for suffix in ("", "-wal", "-shm"):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def identity(path: Path) -> tuple[int, int] | None:
    with suppress(FileNotFoundError):
        status = path.stat()
        return status.st_dev, status.st_ino
    return None


def size_of(file: Path) -> int:
    with suppress(FileNotFoundError):
        return file.stat().st_size
    return 0


def _checksum(value: bytes) -> bytes:
    return hashlib.sha256(value).digest()[:8]
