"""Notices when SQLite has lost commits from its write-ahead log.

After a crash, SQLite reads that log up to the first frame that is damaged or missing, and takes the rest for
a write that was cut short. So the database counts its changes, and a small file beside it, the *mark*, has
the count too. The mark is written after each commit is durable, and synced before the commit is acknowledged.
A database whose count is below its mark has lost acknowledged commits.
"""

import os
import struct
import zlib
from contextlib import suppress
from pathlib import Path

from tasuki.errors import DamagedError
from tasuki.system.private_files import create_for_folders_owner

_CONTENT = struct.Struct("<QQ")  # the count, and when the database's own file was last written


class SqliteMark:
    def __init__(self, database: Path) -> None:
        self._database = database
        self._file = Path(f"{database}-mark")
        self._verdict = Path(f"{database}-damaged")

    def write(self, changes: int) -> None:
        """The commit stands even if this fails."""
        with suppress(OSError):
            content = _CONTENT.pack(changes, self._database.stat().st_mtime_ns)
            create_for_folders_owner(self._file)
            file = os.open(self._file, os.O_WRONLY | os.O_NOFOLLOW)
            try:
                os.write(file, _checksum(content) + content)
                os.fdatasync(file)
            finally:
                os.close(file)

    def read_before_opening(self) -> int:
        """Return the count that the database must have reached.

        A database that has no log, and has been written since, was closed in order or put there by the
        operator.
        """
        if not self._database.exists():
            self._verdict.unlink(missing_ok=True)
            self._file.unlink(missing_ok=True)
        try:
            stored = self._file.read_bytes()
        except FileNotFoundError:
            return 0
        checksum, content = stored[: -_CONTENT.size], stored[-_CONTENT.size :]
        if checksum != _checksum(content):
            return 0
        changes, written_ns = _CONTENT.unpack(content)
        if not Path(f"{self._database}-wal").exists() and self._database.stat().st_mtime_ns != written_ns:
            self._file.unlink(missing_ok=True)
            return 0
        return int(changes)

    def require(self, *, marked: int, found: int) -> None:
        """Raise if changes were lost, until the operator has seen it. Closing removes the damaged log."""
        if found < marked:
            create_for_folders_owner(self._verdict)
            self._file.unlink(missing_ok=True)
        if self._verdict.exists():
            raise DamagedError(
                f"The log of {self._database} was damaged, and changes that had been acknowledged are gone. "
                f"Delete {self._verdict} to go on with the rest, or before you restore a backup."
            )


def _checksum(content: bytes) -> bytes:
    return zlib.crc32(content).to_bytes(4)
