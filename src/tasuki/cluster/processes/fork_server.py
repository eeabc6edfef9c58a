"""The parent of every process of a cluster on this machine.

It imports the emulator and reads the fabric once, so a node starts in milliseconds and shares those
pages with all the others. It has one thread and no event loop, which makes it safe to fork. It also starts
the switches' loader, whenever one of them asks and none runs.

Each child leads a process group, which is ended when the child ends: no solver outlives its
orchestrator, and no temporary file either. When standard input closes, because the supervisor stopped
or was killed, all are ended.
"""

import ctypes
import gc
import os
import select
import shutil
import signal
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn

import msgspec

from tasuki.cluster.processes.messages import (
    RELEASE_SIGNAL,
    Event,
    Exited,
    NotStarted,
    Spawn,
    Started,
)
from tasuki.cluster.processes.roles import NodeRunner
from tasuki.cluster.state import StateFolder
from tasuki.system import priorities

if TYPE_CHECKING:
    from tasuki.emulator.loader import LoaderService

_LOADER = "~loader"
"""No node can have this name. The supervisor is told nothing of the loader."""
_GRACE_S = 2.0
_NODES_GRACE_S = 120.0
"""Nodes write their registers to the disk as they end. They are killed only if none ends for this long."""
_CAUGHT_SIGNALS = (signal.SIGCHLD, signal.SIGTERM)
# A socket's path has 107 bytes at most, and the solvers' socket lies 48 bytes below.
_LONGEST_TEMPORARY_ROOT_BYTES = 59
_PR_SET_PDEATHSIG, _PR_SET_NAME, _PR_SET_CHILD_SUBREAPER = 1, 15, 36
_prctl = ctypes.CDLL(None).prctl


class ForkServer:
    def __init__(self, state: StateFolder) -> None:
        self._state = state
        self._nodes = NodeRunner(state)
        self._names: dict[int, str] = {}
        self._node_names: set[str] = set()
        self._temporary_folders: dict[str, str] = {}
        self._has_a_loader = False
        self._pid = os.getpid()
        self._nodes_behind_by = priorities.go_before_nodes()
        self._signalled, self._wake = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def serve(self, *, warm: bool) -> None:
        """Serve requests.

        A `warm` server prepares for nodes at once, so that the first node to restart is not away long.
        """
        _prctl(_PR_SET_CHILD_SUBREAPER, 1)
        with suppress(OSError):
            self._state.mark_as_in_use()
        # Children inherit the mask, so this one waits until the child is ready for it.
        signal.pthread_sigmask(signal.SIG_BLOCK, [RELEASE_SIGNAL])
        # A service manager sends SIGTERM to every process at once, and this one must stay to clear up.
        for number in _CAUGHT_SIGNALS:
            signal.signal(number, lambda *_: None)
        signal.set_wakeup_fd(self._wake, warn_on_full_buffer=False)
        try:
            if warm:
                self._nodes.prepare()
            self._serve_until_closed()
        finally:
            self._end_all()

    def _serve_until_closed(self) -> None:
        unfinished = b""
        while True:
            service = None if self._has_a_loader else self._nodes.loader_service
            ready = select.select([0, self._signalled, *([service.fileno()] if service else [])], [], [])[0]
            if service and service.fileno() in ready:
                self._start_loader(service)
            if 0 in ready:
                if not (received := os.read(0, 4096)):
                    return
                *lines, unfinished = (unfinished + received).split(b"\n")
                for line in lines:
                    self._spawn(msgspec.json.decode(line, type=Spawn))
            self._reap()

    def _spawn(self, request: Spawn) -> None:
        if request.command:
            with suppress(OSError):  # a full disk must not keep a process down
                self._temporary_folders[request.name] = _new_temporary_folder()
        else:
            self._nodes.prepare()
            self._node_names.add(request.name)
        gc.freeze()  # or a child's first collection would copy every page that it shares
        try:
            pid = os.fork()
        except OSError as error:
            self._clear_up_after(request.name)
            _tell(NotStarted(request.name, str(error)))
            return
        if pid == 0:
            self._live_as(request)
        with suppress(OSError):  # both set the group, as either may run first
            os.setpgid(pid, pid)
        self._names[pid] = request.name
        _tell(Started(request.name, pid))

    def _start_loader(self, service: "LoaderService") -> None:
        gc.freeze()
        try:
            pid = os.fork()
        except OSError:
            service.turn_one_away()
            return
        if pid == 0:
            try:
                self._detach(_LOADER)
                priorities.become_node(self._nodes_behind_by)
                service.serve()
            except BaseException:
                traceback.print_exc()
            finally:
                os._exit(0)
        with suppress(OSError):
            os.setpgid(pid, pid)
        self._names[pid], self._has_a_loader = _LOADER, True

    def _live_as(self, request: Spawn) -> NoReturn:
        code = 1
        try:
            self._detach(request.name)
            if request.held:
                signal.sigwait([RELEASE_SIGNAL])
            if request.command:
                signal.pthread_sigmask(signal.SIG_SETMASK, [])
                if folder := self._temporary_folders.get(request.name):
                    os.environ["TMPDIR"] = folder
                os.execv(request.command[0], request.command)
            priorities.become_node(self._nodes_behind_by)
            gc.enable()
            self._nodes.run(request.name, request.boot)
            code = 0
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(code)

    def _detach(self, name: str) -> None:
        os.setpgid(0, 0)
        _prctl(_PR_SET_NAME, name.encode())
        _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != self._pid:
            os._exit(1)
        signal.set_wakeup_fd(-1)
        for number in _CAUGHT_SIGNALS:
            signal.signal(number, signal.SIG_DFL)
        nothing, log = os.open(os.devnull, os.O_RDONLY), _open_log(self._state.log_file(name))
        for source, target in ((nothing, 0), (log, 1), (log, 2)):
            os.dup2(source, target)
        for descriptor in (nothing, log, self._signalled, self._wake):
            os.close(descriptor)

    def _reap(self) -> bool:
        """Says whether any process is left, be it an orphan of a child."""
        with suppress(BlockingIOError):
            os.read(self._signalled, 1 << 16)
        try:
            # The group is ended before its leader is reaped, while its number cannot be anyone else's.
            while ended := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                if name := self._names.pop(ended.si_pid, None):
                    _end_group(ended.si_pid)
                _, status = os.waitpid(ended.si_pid, 0)
                if name == _LOADER:
                    self._has_a_loader = False
                elif name:
                    self._clear_up_after(name)
                    _tell(Exited(name, os.waitstatus_to_exitcode(status)))
        except ChildProcessError:
            return False
        return True

    def _clear_up_after(self, name: str) -> None:
        if folder := self._temporary_folders.pop(name, None):
            shutil.rmtree(folder, ignore_errors=True)

    def _end_all(self) -> None:
        for pid in self._names:
            _end_group(pid)
        self._wait_for_all()
        self._wait_for_nodes()
        for pid in self._names:
            os.kill(pid, signal.SIGKILL)
        self._wait_for_all()

    def _wait_for_nodes(self) -> None:
        while self._reap() and not self._node_names.isdisjoint(self._names.values()):
            if not select.select([self._signalled], [], [], _NODES_GRACE_S)[0]:
                return

    def _wait_for_all(self) -> None:
        deadline = time.monotonic() + _GRACE_S
        while self._reap() and time.monotonic() < deadline:
            select.select([self._signalled], [], [], 0.1)


def _tell(event: Event) -> None:
    with suppress(BrokenPipeError):
        os.write(1, msgspec.json.encode(event) + b"\n")


def _end_group(pid: int) -> None:
    """End a process group with SIGTERM.

    SIGKILL would also kill multiprocessing's tracker, which cleans up the group's semaphores.
    """
    with suppress(ProcessLookupError):
        os.killpg(pid, signal.SIGTERM)
        os.killpg(pid, signal.SIGCONT)


def _new_temporary_folder() -> str:
    is_short = len(tempfile.gettempdirb()) <= _LONGEST_TEMPORARY_ROOT_BYTES
    return tempfile.mkdtemp(prefix="tasuki-", dir=None if is_short else "/tmp")


def _open_log(path: Path) -> int:
    try:
        return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    except OSError:
        return os.open(os.devnull, os.O_WRONLY)  # a full disk must not keep a switch down


if __name__ == "__main__":
    gc.disable()  # a collection now would leave holes in the shared pages, which every child then fills
    ForkServer(StateFolder(Path(sys.argv[1]))).serve(warm="--warm" in sys.argv[2:])
