"""A second database with every change of the first, from which a damaged or old first one is made anew.

    **The copy gets a change after the first database has committed it, and before it is acknowledged.**

So the copy never has a change that was not made. A process that dies in between leaves it behind, as does a
full disk, and the next writer brings it up by comparing checksums. The mark shows whether a
database that was made from it lacks changes.

The copy takes only room that is spare. It is deleted when the first database needs that, and made anew later.
"""

import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import structlog

from tasuki.store.backends import sqlite_file
from tasuki.store.backends.interface import MAX_WRITE_BYTES
from tasuki.store.backends.sqlite_file import (
    FAILURES,
    LOG_BYTES,
    UNFINISHED,
    ChangeId,
    SqliteFile,
    identity,
    size_of,
)
from tasuki.store.backends.sqlite_reserve import LEFT_TO_OTHERS_BYTES
from tasuki.system.private_files import sync_folder

_BROUGHT_UP_AT_ONCE_BYTES = 8 << 20
"""A copy that is far behind is brought up over many calls, so that each is short."""

log = structlog.get_logger()


class SqliteCopy:
    def __init__(self, database: Path) -> None:
        self.path = Path(f"{database}-copy")
        self.is_behind = False
        self._database = database
        self._file: SqliteFile | None = None
        self._is_checked = False

    def close(self) -> None:
        if self._file:
            self._file.close()
            self._file = None

    def discard(self) -> None:
        self.close()
        sqlite_file.remove(self.path)

    def let_go_if_deleted(self) -> None:
        """A deleted file keeps its room for as long as any process has it open."""
        if self._file and not self._file.is_in_place:
            self.close()

    def give_way(self, first: SqliteFile) -> None:
        """Delete the copy if the first database is about to grow, and the disk is nearly full."""
        if _free_bytes(first) < min(LEFT_TO_OTHERS_BYTES, size_of(self.path)):
            used_bytes, all_bytes = first.sizes()
            if all_bytes - used_bytes < 2 * MAX_WRITE_BYTES:
                log.warning("the disk is too full for a second copy of the store")
                self.discard()

    @contextmanager
    def opened(self) -> Iterator[SqliteFile]:
        copy = self._file = self._file or self._open()
        try:
            yield copy
            copy.require_in_place()
        except FAILURES as error:
            if not sqlite_file.lacks_room(error):
                self.close()
                self._is_checked &= not sqlite_file.shows_damage(error)
            raise

    def _open(self) -> SqliteFile:
        try:
            copy = SqliteFile(self.path, is_first_opening=not (self._is_checked and self.path.exists()))
        except FAILURES as error:
            if not sqlite_file.shows_damage(error):
                raise
            log.warning("the store's copy is damaged, and is made anew", error=str(error))
            self.discard()
            copy = SqliteFile(self.path, is_first_opening=True)
        self._is_checked = True
        return copy

    def last_number(self) -> int:
        """Return the number of its last change, or 0 if it cannot be read."""
        with suppress(*FAILURES):
            if self.path.exists():
                with self.opened() as copy:
                    return copy.last_change.number
        return 0

    def follow(self, first: SqliteFile, after: ChangeId | None, change: Callable[[SqliteFile], None]) -> None:
        """Make the change that the first database has made `after` another, or else bring the copy up."""

        def transaction(copy: SqliteFile) -> bool:
            with copy.transaction():
                first.require_in_place()
                if copy.last_change != after:
                    return _bring_up(copy, first)
                change(copy)
                return True

        self.is_behind = True
        if not _has_room(first, size_of(self.path) + size_of(Path(f"{self.path}-wal"))):
            return
        with self.opened() as copy:
            self.is_behind = not copy.with_room(lambda: transaction(copy))

    def replace_the_first(self, damaged: tuple[int, int] | None, least_number: int) -> bool:
        """Put a new database in place of the first, if the copy has got that far. Say whether one is there.

        `damaged` identifies the file that is to go. Nothing is done if another process has replaced it.
        """
        if self.last_number() < max(least_number, 1):
            return False
        draft, aside = Path(f"{self._database}-draft"), Path(f"{self._database}-replaced")
        with self.opened() as copy, copy.transaction():  # Its lock keeps changes from being acknowledged.
            if identity(self._database) != damaged:
                return True
            try:
                _write_whole(draft, copy)
                aside.unlink(missing_ok=True)
                os.link(self._database, aside)
                for suffix in ("-wal", "-shm"):
                    Path(f"{self._database}{suffix}").unlink(missing_ok=True)
                sync_folder(self._database.parent)
                draft.replace(self._database)
                sync_folder(self._database.parent)
            finally:
                sqlite_file.remove(draft)
        log.warning("the store was damaged or old, and is made anew from its copy", may_be_deleted=str(aside))
        return True


def _free_bytes(first: SqliteFile) -> int:
    return shutil.disk_usage(first.path.parent).free


def _has_room(first: SqliteFile, copy_bytes: int) -> bool:
    """A copy that is new or far behind is made only if it would not soon have to give way."""
    used_bytes = first.sizes()[0]
    is_nearly_whole = copy_bytes > max(0, used_bytes - 2 * MAX_WRITE_BYTES)
    spare_bytes = _free_bytes(first) - (used_bytes - copy_bytes)
    return is_nearly_whole or spare_bytes > 2 * min(LEFT_TO_OTHERS_BYTES, used_bytes + LOG_BYTES)


def _write_whole(path: Path, source: SqliteFile) -> None:
    sqlite_file.remove(path)
    with closing(SqliteFile(path, is_first_opening=True)) as target:
        keys = iter(source.checksums())
        while pairs := source.next_few(keys, MAX_WRITE_BYTES):
            with target.transaction():
                target.write(pairs)
        with target.transaction():
            target.set_last_change(source.last_change)
        target.checkpoint()


def _bring_up(copy: SqliteFile, first: SqliteFile) -> bool:
    """Make the copy more like the first database, in the copy's transaction. Say whether they are equal."""
    if first.last_change == copy.last_change:
        return True
    with first.transaction():
        wanted, found = first.checksums(), copy.checksums()
        differing = (key for key, checksum in wanted.items() if not checksum or checksum != found.get(key))
        pairs = first.next_few(differing, _BROUGHT_UP_AT_ONCE_BYTES)
        first.add_checksums((key, value) for key, value in pairs if not wanted[key])
        goal = first.last_change if next(differing, None) is None else UNFINISHED
    copy.write(pairs, [(key, f"{key}\x01") for key in found.keys() - wanted.keys()])
    copy.set_last_change(goal)
    return goal != UNFINISHED
