"""A file that a node's process leaves on its disk as it is terminated, for its next process."""

import contextlib
from pathlib import Path

import structlog
import zstandard

from tasuki.system.private_files import replace_file

log = structlog.get_logger()


class LeftFile:
    """A disk that is missing, full or damaged only loses the content, as a crash of the machine would."""

    def __init__(self, disk: Path | None, name: str) -> None:
        self._path = disk / name if disk else None
        self._may_exist = True

    def write(self, content: bytes) -> None:
        if self._path:
            try:
                self._path.parent.mkdir(parents=True, exist_ok=True)
                replace_file(self._path, zstandard.ZstdCompressor(write_checksum=True).compress(content))
            except OSError as error:
                log.error("a file could not be left on the disk", file=str(self._path), error=str(error))

    def read(self) -> bytes | None:
        try:
            return zstandard.decompress(self._path.read_bytes()) if self._path else None
        except FileNotFoundError:
            return None
        except (OSError, zstandard.ZstdError) as error:
            log.error("a file on the disk cannot be read", file=str(self._path), error=str(error))
            return None

    def remove(self) -> None:
        if self._path and self._may_exist:
            self._may_exist = False
            with contextlib.suppress(OSError):
                self._path.unlink()
