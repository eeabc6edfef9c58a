"""Holds some of SQLite's disk, so that a leader can still act once other files have filled the rest."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

from tasuki.system.private_files import create_for_folders_owner

RESERVE_BYTES = 12 << 20


class SqliteReserve:
    def __init__(self, database: Path) -> None:
        self.file = Path(f"{database}-reserve")
        self._is_ours = False

    def take_if_there_is_room(self) -> None:
        """As much again must stay free, or the next write would only have to give it up."""
        with suppress(OSError):
            if size_of(self.file) or shutil.disk_usage(self.file.parent).free < 2 * RESERVE_BYTES:
                return
            create_for_folders_owner(self.file)
            with os.fdopen(os.open(self.file, os.O_WRONLY | os.O_NOFOLLOW), "wb") as file:
                self._is_ours = True
                os.posix_fallocate(file.fileno(), 0, RESERVE_BYTES)

    def give_up_if_needed(self) -> None:
        with suppress(OSError):
            if shutil.disk_usage(self.file.parent).free < RESERVE_BYTES:
                self.file.unlink()

    def close(self) -> None:
        if self._is_ours:
            with suppress(OSError):
                self.file.unlink()


def size_of(file: Path) -> int:
    try:
        return file.stat().st_size
    except FileNotFoundError:
        return 0
