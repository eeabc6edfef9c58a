"""Holds some of SQLite's disk, so that a leader can still act once other files have filled the rest."""

import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from tasuki.system.private_files import create_for_folders_owner

_MOST_BYTES = 12 << 20
_LEFT_FREE_BYTES = 3 << 20
"""Enough for one transaction, in the log and in the mark, and for the checkpoint before it."""


class SqliteReserve:
    def __init__(self, database: Path) -> None:
        self.file = Path(f"{database}-reserve")
        self._is_ours = False

    def take_what_is_spare(self) -> None:
        with suppress(OSError):
            if (wanted_bytes := self._affordable_bytes()) > size_of(self.file):
                create_for_folders_owner(self.file)
                with self._opened() as file:
                    self._is_ours = True
                    os.posix_fallocate(file.fileno(), 0, wanted_bytes)

    def give_what_a_write_needs(self) -> None:
        with suppress(OSError):
            if (wanted_bytes := self._affordable_bytes()) < size_of(self.file):
                with self._opened() as file:
                    file.truncate(wanted_bytes)

    def close(self) -> None:
        if self._is_ours:
            with suppress(OSError):
                self.file.unlink()

    def _affordable_bytes(self) -> int:
        spare_bytes = size_of(self.file) + shutil.disk_usage(self.file.parent).free - _LEFT_FREE_BYTES
        return max(0, min(_MOST_BYTES, spare_bytes))

    def _opened(self) -> BinaryIO:
        return os.fdopen(os.open(self.file, os.O_WRONLY | os.O_NOFOLLOW), "wb")


def size_of(file: Path) -> int:
    try:
        return file.stat().st_size
    except FileNotFoundError:
        return 0
