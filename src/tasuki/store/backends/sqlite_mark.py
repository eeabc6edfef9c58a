"""The number of the last change that SQLite's store has acknowledged, in a small file beside it: the *mark*.

After a crash, SQLite reads its write-ahead log up to the first frame that is damaged or missing, and takes
the rest for a write that was cut short. Only something outside the database can show that.

    **A database that is behind its mark is made anew from its copy, or else it is not opened.**

That holds whoever has opened the database since, and also if an old one has taken its place.
"""

import os
import struct
import zlib
from contextlib import suppress
from pathlib import Path

from tasuki.errors import DamagedError
from tasuki.system.private_files import create_for_folders_owner

_CHECKSUM_BYTES = 4
_NUMBER = struct.Struct("<Q8x")


class SqliteMark:
    def __init__(self, database: Path) -> None:
        self.file = Path(f"{database}-mark")
        self._database = database
        self._verdict = Path(f"{database}-damaged")

    def write(self, number: int, *, syncs: bool) -> None:
        """The commit stands even if this fails. The number is written in place, and so needs no room."""
        with suppress(OSError):
            is_new = not self.file.exists()
            create_for_folders_owner(self.file)
            with os.fdopen(os.open(self.file, os.O_WRONLY | os.O_NOFOLLOW), "wb", buffering=0) as file:
                file.write(_checked(_NUMBER.pack(number)))
                if syncs or is_new:
                    os.fdatasync(file.fileno())

    def read(self) -> int | None:
        """Return None if there is no mark, and 0 if it is damaged."""
        try:
            stored = self.file.read_bytes()[: _CHECKSUM_BYTES + _NUMBER.size]
        except FileNotFoundError:
            return None
        content = stored[_CHECKSUM_BYTES:]
        return (
            _NUMBER.unpack(content)[0] if len(content) == _NUMBER.size and _checked(content) == stored else 0
        )

    def end_with_its_database(self) -> None:
        """The operator may delete the database."""
        if not self._database.exists():
            self._verdict.unlink(missing_ok=True)
            self.file.unlink(missing_ok=True)

    def note_loss(self) -> None:
        create_for_folders_owner(self._verdict)
        self.file.unlink(missing_ok=True)

    def require_no_loss(self) -> None:
        """Raise if changes were lost, until the operator has seen it."""
        if self._verdict.exists():
            raise DamagedError(
                f"{self._database} is damaged or an old copy, and changes that had been acknowledged are "
                f"gone. Delete {self._verdict} to go on with the rest, or before you restore a backup."
            )


def _checked(content: bytes) -> bytes:
    return zlib.crc32(content).to_bytes(_CHECKSUM_BYTES) + content
