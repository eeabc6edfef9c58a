"""Holds some of SQLite's disk, so that a leader can still act once other files have filled the rest.

Room that is free on a full disk goes to whichever file grows next. So the reserve is lent only to a write
that has failed without it, and takes back at once what that write has left. It is the last resort,
after the room that each database keeps inside its own files.
"""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from tasuki.store.backends.sqlite_file import size_of
from tasuki.system.private_files import create_for_folders_owner

_MOST_BYTES = 12 << 20
LEFT_TO_OTHERS_BYTES = 32 << 20
"""The switches' registers may be on the same disk, and each switch's log of them takes over 4 MB."""
_LENT_BYTES = 3 << 20
"""Enough for one transaction, and for the checkpoint before it."""
OPENING_BYTES = 256 << 10
"""Enough for the indexes of both logs, which the first process to open them makes anew."""


class SqliteReserve:
    def __init__(self, database: Path) -> None:
        self.file = Path(f"{database}-reserve")
        self._is_ours = False

    def take_what_is_spare(self) -> None:
        with suppress(OSError):
            spare_bytes = self._free_bytes() - LEFT_TO_OTHERS_BYTES
            if spare_bytes > 0 and (held_bytes := size_of(self.file)) < _MOST_BYTES:
                create_for_folders_owner(self.file)
                self._is_ours = True
                self._grow_to(min(_MOST_BYTES, held_bytes + spare_bytes))

    @contextmanager
    def lent(self, wanted_bytes: int = _LENT_BYTES) -> Iterator[None]:
        """Have enough of the disk free, as far as the reserve goes."""
        held_bytes = size_of(self.file)
        with suppress(OSError):
            if (lacking_bytes := wanted_bytes - self._free_bytes()) > 0:
                with self._opened() as file:
                    file.truncate(max(0, held_bytes - lacking_bytes))
        try:
            yield
        finally:
            with suppress(OSError):
                self._grow_to(min(held_bytes, size_of(self.file) + self._free_bytes()))

    def close(self) -> None:
        if self._is_ours:
            with suppress(OSError):
                self.file.unlink()

    def _grow_to(self, size_bytes: int) -> None:
        if size_bytes > (held_bytes := size_of(self.file)):
            with self._opened() as file:
                os.posix_fallocate(file.fileno(), held_bytes, size_bytes - held_bytes)

    def _free_bytes(self) -> int:
        return shutil.disk_usage(self.file.parent).free

    def _opened(self) -> BinaryIO:
        return os.fdopen(os.open(self.file, os.O_WRONLY | os.O_NOFOLLOW), "wb")
