"""The processes that do the loader's jobs. Each does one at a time, so a job that kills it fails alone."""

import enum
import os
import resource
import signal
import socket
from collections import deque
from io import FileIO
from typing import NoReturn

from tasuki.emulator.loader import parcels
from tasuki.errors import TasukiError
from tasuki.system import priorities

KEPT_PROGRAMS = 8
"""A worker keeps this many programs parsed, for the later steps of their switches' changes."""
_MOST_GROWTH_KIB = 96 << 10
"""A worker collects no garbage. It ends instead, after the job with which it has grown by this much."""


class LoaderVerdict(enum.Flag):
    """What a worker says along with an outcome."""

    IS_A_RESULT = enum.auto()
    CAN_GO_ON = enum.auto()


class LoaderWorker:
    """A fork of the dispatcher. `segments` are the last ones that it has worked on."""

    def __init__(self) -> None:
        self.segments = deque[bytes](maxlen=KEPT_PROGRAMS)
        self.socket, theirs = parcels.socket_pair()
        with theirs:
            try:
                self._pid = os.fork()
            except OSError:
                self.socket.close()
                raise
            if self._pid == 0:
                _serve(theirs)

    def begin(self, segment: bytes, request: FileIO) -> None:
        if segment not in self.segments:
            self.segments.append(segment)
        parcels.send(self.socket, b"job", [request])

    def outcome(self) -> tuple[LoaderVerdict, FileIO]:
        note, [descriptor] = parcels.receive(self.socket, 1)
        return LoaderVerdict(note[0]), FileIO(descriptor)

    def end(self) -> None:
        os.kill(self._pid, signal.SIGKILL)
        self.socket.close()

    def has_gone(self) -> bool:
        """Reap it after its `end`, without waiting: a large or starved process is slow to go."""
        return os.waitpid(self._pid, os.WNOHANG)[0] != 0


def close_all_but(sock: socket.socket) -> None:
    """Close what a fork has inherited, but for standard error. A socket must close with its owner."""
    os.closerange(0, min(2, sock.fileno()))
    os.closerange(3, sock.fileno())
    os.closerange(max(3, sock.fileno() + 1), os.sysconf("SC_OPEN_MAX"))


def _serve(sock: socket.socket) -> NoReturn:
    """Ends with its dispatcher, whose end of the socket then closes."""
    try:
        close_all_but(sock)
        priorities.become_loader()  # Lower the priority only now that the switches' sockets are closed.
        most_kib = _peak_kib() + _MOST_GROWTH_KIB
        while True:
            _, [descriptor] = parcels.receive(sock, 1)
            with FileIO(descriptor) as request:
                outcome = _outcome(request)
            verdict = LoaderVerdict(0) if isinstance(outcome, Exception) else LoaderVerdict.IS_A_RESULT
            if (verdict or isinstance(outcome, TasukiError)) and _peak_kib() < most_kib:
                verdict |= LoaderVerdict.CAN_GO_ON
            with parcels.pack(outcome) as parcel:
                parcels.send(sock, bytes([verdict.value]), [parcel])
    finally:
        os._exit(0)


def _outcome(request: FileIO) -> object:
    try:
        work, arguments = parcels.unpack(request)
        return work(*arguments)
    except Exception as error:
        return error


def _peak_kib() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
