"""A second copy of the commits that only SQLite's write-ahead log has, and the number of the last commit.

After a crash, SQLite reads that log up to the first frame that is damaged or missing, and takes the rest for
a write that was cut short. So the database numbers its changes, and a file beside it, the *mark*, has the
last number and every change since the log was last copied into the database's own file. The mark is written
after each commit is durable, and synced before the commit is acknowledged.

    **A database that is behind its mark is brought up to it, or else it is not opened.**

That holds whoever has opened the database since, and also if an old copy has taken its place.
"""

import os
import struct
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec

from tasuki.errors import DamagedError
from tasuki.system.private_files import create_for_folders_owner

MOST_BYTES = 1 << 20
"""The changes are dropped once they take this much, and the database's own file has them."""
_CHECKSUM_BYTES = 4
_NUMBER = struct.Struct("<Q8x")
_LENGTH = struct.Struct("<I")
_HEADER_BYTES = _CHECKSUM_BYTES + _NUMBER.size


class ChangeId(NamedTuple):
    """The `nonce` tells a change from that of the same number in another database."""

    nonce: int
    number: int


class Change(msgspec.Struct, frozen=True, array_like=True):
    id: ChangeId
    follows: ChangeId
    deletes: list[tuple[str, str]]
    puts: list[tuple[str, bytes]]


@dataclass(frozen=True, slots=True)
class Marked:
    """The number that a database must have reached, and the changes, each by the one that it follows."""

    number: int = 0
    changes: dict[ChangeId, Change] = field(default_factory=dict)


class SqliteMark:
    def __init__(self, database: Path) -> None:
        self.file = Path(f"{database}-mark")
        self._database = database
        self._verdict = Path(f"{database}-damaged")
        self._last_added: ChangeId | None = None
        self._size_bytes = 0

    def can_go_on_from(self, last: ChangeId) -> bool:
        """Say whether it has room, and surely ends with this change. Another process may have left a gap."""
        return last == self._last_added and self._size_bytes < MOST_BYTES

    def drop_changes(self, *, up_to: ChangeId) -> None:
        """Call this with the database's lock, once its own file has all the changes."""
        with suppress(OSError), self._opened() as file:
            os.ftruncate(file, _HEADER_BYTES)
            self._last_added, self._size_bytes = up_to, 0

    def add(self, change: Change) -> None:
        """The commit stands even if this fails. The number is written in place, and so needs no room."""
        content = _checked(msgspec.msgpack.encode(change))
        record = _LENGTH.pack(len(content)) + content
        with suppress(OSError), self._opened() as file:
            os.write(file, _checked(_NUMBER.pack(change.id.number)))
            try:
                os.lseek(file, 0, os.SEEK_END)
                is_whole = os.write(file, record) == len(record)
            finally:
                os.fdatasync(file)
            if is_whole and change.follows == self._last_added:
                self._last_added, self._size_bytes = change.id, self._size_bytes + len(record)

    def read_before_opening(self) -> Marked:
        """Return what is sound of the mark. It ends with its database, which the operator may delete."""
        if not self._database.exists():
            self._verdict.unlink(missing_ok=True)
            self.file.unlink(missing_ok=True)
        try:
            stored = memoryview(self.file.read_bytes())
        except FileNotFoundError:
            return Marked()
        changes = {change.follows: change for change in _changes_in(stored[_HEADER_BYTES:])}
        header = _if_sound(stored[:_HEADER_BYTES])
        numbers = [*(_NUMBER.unpack(header) if header else ()), *(c.id.number for c in changes.values())]
        return Marked(max(numbers, default=0), changes)

    def require(self, *, marked: int, found: int) -> None:
        """Raise if changes were lost, until the operator has seen it."""
        if found < marked:
            create_for_folders_owner(self._verdict)
            self.file.unlink(missing_ok=True)
        if self._verdict.exists():
            raise DamagedError(
                f"{self._database} is damaged or an old copy, and changes that had been acknowledged are "
                f"gone. Delete {self._verdict} to go on with the rest, or before you restore a backup."
            )

    @contextmanager
    def _opened(self) -> Iterator[int]:
        create_for_folders_owner(self.file)
        file = os.open(self.file, os.O_WRONLY | os.O_NOFOLLOW)
        try:
            yield file
        finally:
            os.close(file)


def _changes_in(records: memoryview) -> Iterator[Change]:
    """Yield the changes up to the first that is cut short or damaged."""
    while len(records) > _LENGTH.size:
        end = _LENGTH.size + _LENGTH.unpack_from(records)[0]
        if not (content := _if_sound(records[_LENGTH.size : end])):
            return
        yield msgspec.msgpack.decode(content, type=Change)
        records = records[end:]


def _checked(content: bytes) -> bytes:
    return zlib.crc32(content).to_bytes(_CHECKSUM_BYTES) + content


def _if_sound(checked: memoryview) -> bytes:
    content = bytes(checked[_CHECKSUM_BYTES:])
    return content if _checked(content) == checked else b""
