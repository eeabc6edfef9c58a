"""Files in the machine's memory that belong to a node's disk. They outlive every process, but no reboot.

A node that is terminated removes its own. One that is killed leaves them to its next process. So each file
has a link to the folder of the disks beside it, and is swept once that folder has been deleted.
"""

import hashlib
import os
import shutil
from contextlib import suppress
from pathlib import Path

_FOLDER, _PREFIX, _LINK = Path("/dev/shm"), "tasuki-", ".disks"


class SharedFile:
    """Any user can write in their folder, and so can take a name. That raises `OSError`, and fools nobody."""

    def __init__(self, disk: Path, kind: str) -> None:
        self._disk = disk.resolve()
        self.path = _FOLDER / f"{_PREFIX}{hashlib.sha256(bytes(self._disk)).hexdigest()[:32]}-{kind}"

    def open(self) -> int | None:
        """Return a descriptor for reading the file, if this user has left one."""
        with suppress(OSError):
            descriptor = os.open(self.path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
            if os.fstat(descriptor).st_uid == os.geteuid():
                return descriptor
            os.close(descriptor)
        return None

    def draft(self) -> int:
        """Return the descriptor of an empty file, which no other process finds until it is published."""
        self._disk.parent.mkdir(parents=True, exist_ok=True)
        with suppress(FileExistsError):
            self.path.with_suffix(_LINK).symlink_to(self._disk.parent)
        (draft := self.path.with_suffix(".draft")).unlink(missing_ok=True)
        return os.open(draft, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)

    def publish(self) -> None:
        self.path.with_suffix(".draft").replace(self.path)

    def remove(self) -> None:
        _remove(self.path)


def has_room_for_counts() -> bool:
    """Linux gives the folder half of the memory. A container may have only 64 MiB, which others need more."""
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return _FOLDER.is_dir() and shutil.disk_usage(_FOLDER).free >= memory_bytes // 4


def sweep() -> None:
    """Remove the files of disks that no longer exist."""
    for link in _FOLDER.glob(f"{_PREFIX}*{_LINK}"):
        with suppress(OSError):
            if link.lstat().st_uid == os.geteuid() and not link.exists():
                _remove(link.with_suffix(""))


def _remove(path: Path) -> None:
    for suffix in ("", ".draft", _LINK):
        with suppress(OSError):
            path.with_suffix(suffix).unlink()
