"""The state folder: what one machine keeps of a cluster, and the `cluster.json` that outsiders read."""

import fcntl
import os
import shutil
import stat
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path
from typing import TextIO
from urllib.parse import quote

import msgspec

from tasuki.errors import ConflictError, NotFoundError
from tasuki.system.private_files import create_for_folders_owner, replace_file

_PROCESSES_END_WITHIN_S = 10.0
_LONGEST_LOG_BYTES = 32 << 20
_OWN_ENTRIES = ("blueprint.json", "keys.json", "store.db*", "disks", "logs", "tls", "lock")
_OTHER_OWN_ENTRIES = ("machine-code", "store-*.json", "inheritance.json", "supervisor.sock")


class Role(StrEnum):
    """In the order in which they are started."""

    STORE = "store"
    ORCHESTRATOR = "orchestrator"
    CONTROLLER = "controller"
    SWITCH = "switch"
    ENDPOINT = "endpoint"

    @property
    def is_node(self) -> bool:
        return self in (Role.SWITCH, Role.ENDPOINT)


@dataclass(frozen=True, slots=True)
class ProcessInfo:
    """A dead process keeps its last pid."""

    role: Role
    name: str
    pid: int
    running: bool


@dataclass(frozen=True, slots=True)
class ClusterInfo:
    """`processes` are those of this machine. `authority` is the PEM file to trust, where there is TLS."""

    api: tuple[str, ...]
    token: str
    processes: tuple[ProcessInfo, ...]
    authority: str | None = None
    machine: str = ""


class StateFolder:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.info_file = self.path / "cluster.json"
        self.blueprint_file = self.path / "blueprint.json"
        self.keys_file = self.path / "keys.json"
        self.senders_file = self.path / "senders.json"
        self.inheritance_file = self.path / "inheritance.json"
        self.removal_file = self.path / "removed"
        """It exists once this machine has been removed, and names the layout that did so."""
        self.ended_token_file = self.path / "ended-token"
        """A restore's note that this folder's token must be replaced: see `ended_token.py`."""
        self.versions_file = self.path / "versions.json"
        self.sqlite_file = self.path / "store.db"
        self.tls_folder = self.path / "tls"
        self.lock: int | None = None
        """The descriptor of the lock, while this process holds the folder."""

    def log_file(self, name: str) -> Path:
        return self.path / "logs" / f"{quote(name, safe='')}.log"

    def trim_logs(self) -> None:
        """Writers keep their logs open, so a long one is copied to NAME.old and emptied in place."""
        for log in self.path.glob("logs/*.log"):
            with suppress(OSError):
                if log.stat().st_size > _LONGEST_LOG_BYTES:
                    try:
                        shutil.copyfile(log, log.with_suffix(".old"))
                    finally:
                        os.truncate(log, 0)

    def disk(self, name: str) -> Path:
        """A store member keeps its log here, and a terminated node leaves its registers."""
        return self.path / "disks" / quote(name, safe="")

    def read_info(self) -> ClusterInfo:
        try:
            return msgspec.json.decode(self.info_file.read_bytes(), type=ClusterInfo)
        except FileNotFoundError:
            raise NotFoundError(f"No cluster is up in {self.path}. Start one with `tasuki up`.") from None

    def write_info(self, info: ClusterInfo) -> None:
        replace_file(self.info_file, msgspec.json.encode(info), durable=False)

    @contextmanager
    def held(self, *, is_running: bool = False, inherited_lock: int | None = None) -> Iterator[None]:
        """Create the folder, and keep every other supervisor and every other user out of it.

        If its cluster `is_running`, this process held the folder before it became another version. It
        has not let go meanwhile, or a command would take the cluster for stopped: see `inherited_lock`.
        """
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        with self._private(), self._open_lock(inherited_lock) as lock:
            os.set_inheritable(lock.fileno(), False)
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise ConflictError(f"A cluster is already running in {self.path}.") from None
            (self.path / "logs").mkdir(exist_ok=True)
            if not is_running:
                self.info_file.unlink(missing_ok=True)
                self._await_last_processes()
            self.lock = lock.fileno()
            try:
                yield
            finally:
                self.lock = None
                self.info_file.unlink(missing_ok=True)

    @contextmanager
    def turn_to_back_up(self) -> Iterator[None]:
        """Wait for any other backup from this folder. A slow one could otherwise replace a later one."""
        create_for_folders_owner(file := self.path / "backup.lock")
        with file.open("rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield

    def mark_as_in_use(self) -> None:
        """Keep the next supervisor waiting until this process, and those that it forks, have ended."""
        fcntl.flock(os.open(self.path / "logs", os.O_RDONLY), fcntl.LOCK_SH)

    def _await_last_processes(self) -> None:
        """Wait for a killed supervisor's processes, which keep their ports until they have ended."""
        logs, give_up_at_s = (
            os.open(self.path / "logs", os.O_RDONLY),
            time.monotonic() + _PROCESSES_END_WITHIN_S,
        )
        try:
            while time.monotonic() < give_up_at_s:
                with suppress(BlockingIOError):
                    fcntl.flock(logs, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    return
                time.sleep(0.05)
        finally:
            os.close(logs)

    def _open_lock(self, inherited: int | None) -> TextIO:
        return (self.path / "lock").open("w") if inherited is None else os.fdopen(inherited, "w")

    @contextmanager
    def _private(self) -> Iterator[None]:
        """Closes what is ours in the folder to other users, and all that this process and its children add.

        The folder itself stays readable if it was, since it may hold other things too.
        """
        shut_out_writers(self.path)
        for pattern in (*_OWN_ENTRIES, *_OTHER_OWN_ENTRIES):
            for entry in self.path.glob(pattern):
                _require_ours(entry, entry.lstat().st_uid)
        for pattern in _OWN_ENTRIES:
            for entry in self.path.glob(pattern):
                entry.chmod(entry.stat().st_mode & stat.S_IRWXU)
        earlier_umask = os.umask(stat.S_IRWXG | stat.S_IRWXO)
        try:
            yield
        finally:
            os.umask(earlier_umask)

    @contextmanager
    def socket_path(self) -> Iterator[str]:
        """Where the supervisor listens. A socket's path has 107 bytes at most, hence the detour."""
        folder = os.open(self.path, os.O_PATH)
        try:
            yield f"/proc/self/fd/{folder}/supervisor.sock"
        finally:
            os.close(folder)


def shut_out_writers(folder: Path) -> None:
    """Take write access to a folder from other users, who could otherwise replace any of our files."""
    status = folder.stat()
    mode = stat.S_IMODE(status.st_mode)
    if mode & stat.S_IWOTH and mode & stat.S_ISVTX:
        raise ConflictError(f"{folder} is shared by all users. Give Tasuki a folder of its own.")
    _require_ours(folder, status.st_uid)
    # A group that root has given a folder of its own to is left to root.
    writers = stat.S_IWOTH | (stat.S_IWGRP if status.st_uid == os.geteuid() else 0)
    if mode & writers:
        folder.chmod(mode & ~writers)


def _require_ours(path: Path, owner: int) -> None:
    if owner not in (os.geteuid(), 0):
        raise ConflictError(
            f"{path} belongs to user {owner}, who could read the cluster's secrets. "
            "Run the cluster as that user, or give it a folder of its own."
        )
