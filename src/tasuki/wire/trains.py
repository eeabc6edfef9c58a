"""Lets endpoints read trains of datagrams whole, and still count every datagram that they have no room for.

Datagrams that cross the kernel as one *train* cost a tenth of what they cost apart. But a full socket counts
a dropped train as one datagram. So a socket that takes trains must never fill, even if its endpoint is
paused, hung or starved, and something outside the endpoint has to see to that.

The *train guard*, in each machine's supervisor, does so. An endpoint connects, and hands it those sockets
with a steering program that uses none of them. Once a socket is a quarter full the guard attaches the program
and hangs up. Later datagrams go to ordinary sockets, where the kernel splits trains and counts exactly.
"""

import asyncio
import contextlib
import os
import socket
import struct
from array import array
from collections.abc import Sequence
from dataclasses import dataclass, field

from tasuki.wire.directory import Address
from tasuki.wire.peers import is_own_user, origin_of

SO_ATTACH_FILTER, SO_ATTACH_REUSEPORT_CBPF = 26, 51
SMALLEST_BUFFER_BYTES = 8 << 20
"""The three quarters of it that are left last from one look to the next at 2.5 Gbit/s."""

_LOOK_EVERY_S = 0.02
_MOST_SOCKETS, _LARGEST_PROGRAM_BYTES, _INSTRUCTION_BYTES = 253, 1 << 15, 8
_SO_MEMINFO = 55
_PROGRAM, _MEMINFO = struct.Struct("HP"), struct.Struct("II")


def attach_program(sock: socket.socket, option: int, program: bytes) -> None:
    """Hands a classic BPF program to the kernel, where it replaces the last one in one step."""
    code = array("B", program)
    length = len(program) // _INSTRUCTION_BYTES
    sock.setsockopt(socket.SOL_SOCKET, option, _PROGRAM.pack(length, code.buffer_info()[0]))


def fullness(sock: socket.socket) -> float:
    """Returns the share of its receive buffer that is in use."""
    used_bytes, room_bytes = _MEMINFO.unpack(sock.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO.size))
    return float(used_bytes / room_bytes)


class Guarded:
    """An endpoint's side. Raises OSError unless a guard has been handed the sockets."""

    def __init__(self, machine: Address, sockets: Sequence[socket.socket], fallback: bytes) -> None:
        with contextlib.ExitStack() as on_failure:
            self._connection = on_failure.enter_context(_new_socket())
            self._connection.connect(_guard_name(machine))
            if not is_same_user(self._connection):
                raise PermissionError("another user has taken the train guard's address")
            socket.send_fds(self._connection, [fallback], [sock.fileno() for sock in sockets])
            on_failure.pop_all()

    def release(self) -> None:
        """Asks the guard to end. It may still attach the fallback, until it `has_ended`."""
        with contextlib.suppress(OSError):
            self._connection.shutdown(socket.SHUT_WR)

    def has_ended(self) -> bool:
        try:
            return not self._connection.recv(1)
        except OSError as error:
            return not isinstance(error, BlockingIOError)

    def close(self) -> None:
        self._connection.close()


@dataclass(slots=True)
class _Watched:
    sockets: list[socket.socket] = field(default_factory=list)
    fallback: bytes = b""


class TrainGuard:
    """Serves on the running event loop until it is closed. `machine` is the address of its process probe."""

    def __init__(self, machine: Address) -> None:
        self._listener = _new_socket()
        self._listener.bind(_guard_name(machine))
        self._listener.listen(socket.SOMAXCONN)
        self._watched: dict[socket.socket, _Watched] = {}
        self._next_look: asyncio.TimerHandle | None = None
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._listener, self._accept)

    def close(self) -> None:
        for connection in list(self._watched):
            self._end(connection)
        if self._next_look:
            self._next_look.cancel()
        self._loop.remove_reader(self._listener)
        self._listener.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            connection = accept_from_same_user(self._listener)
            self._watched[connection] = _Watched()
            self._loop.add_reader(connection, self._hear, connection)

    def _hear(self, connection: socket.socket) -> None:
        """An endpoint says one thing. If it then dies, its sockets must go before its successor binds."""
        try:
            fallback, descriptors, flags, _ = socket.recv_fds(
                connection, _LARGEST_PROGRAM_BYTES, _MOST_SOCKETS
            )
        except OSError:
            fallback, descriptors, flags = b"", [], 0
        watched = self._watched[connection]
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)
            watched.sockets.append(socket.socket(fileno=descriptor))
        if not fallback or flags & socket.MSG_CTRUNC:
            self._end(connection)
            return
        watched.fallback = fallback
        if not self._next_look:
            self._look()

    def _look(self) -> None:
        for connection, watched in list(self._watched.items()):
            if any(fullness(sock) > 1 / 4 for sock in watched.sockets):
                with contextlib.suppress(OSError):
                    attach_program(watched.sockets[0], SO_ATTACH_REUSEPORT_CBPF, watched.fallback)
                self._end(connection)
        self._next_look = self._loop.call_later(_LOOK_EVERY_S, self._look) if self._watched else None

    def _end(self, connection: socket.socket) -> None:
        self._loop.remove_reader(connection)
        for sock in (*self._watched.pop(connection).sockets, connection):
            sock.close()


def _guard_name(machine: Address) -> str:
    return f"\0tasuki-trains-{machine}"


def _new_socket() -> socket.socket:
    return socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)


def accept_from_same_user(listener: socket.socket) -> socket.socket:
    """Accept a connection on a Unix socket. Another user's is closed, and raises `PermissionError`."""
    connection, _ = listener.accept()
    if not is_same_user(connection):
        connection.close()
        raise PermissionError("The peer is another user's process.")
    return connection


def is_same_user(connection: socket.socket) -> bool:
    return is_own_user(origin_of(connection))
