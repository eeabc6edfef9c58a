"""Files that hold secrets."""

import os
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO


def create_private(path: Path) -> BinaryIO:
    """Open a new file that only this user can read.

    An existing file is removed, since it may be another user's, or a link.
    """
    path.unlink(missing_ok=True)
    return os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb")


def create_for_folders_owner(path: Path) -> None:
    """Create a private file, unless it exists. Root gives it to its folder's owner, who runs the cluster."""
    with (
        suppress(FileExistsError),
        os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file,
    ):
        if os.geteuid() == 0 and (folder := path.parent.stat()).st_uid != 0:
            os.fchown(file.fileno(), folder.st_uid, folder.st_gid)


def replace_file(path: Path, content: bytes, *, durable: bool = True) -> None:
    """Replace a file atomically, readable only by its owner, since most of these files hold secrets."""
    draft = path.with_name(f".{path.name}.partial")
    with create_private(draft) as file:
        file.write(content)
        if durable:
            file.flush()
            os.fsync(file.fileno())
    draft.replace(path)
    if durable:
        sync_folder(path.parent)


def sync_folder(path: Path) -> None:
    folder = os.open(path, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
