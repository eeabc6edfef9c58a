"""Keeps an endpoint's sockets open from one of its processes to the next.

Hosts cannot be told to wait. So an endpoint that is asked to restart stops reading, and leaves its sockets
with the *socket keeper*, in its machine's supervisor. What hosts send then queues in the kernel. The
successor asks for the sockets before it binds any, and reads on from where the last one stopped.

An endpoint that crashes cannot hand its sockets over. So each endpoint also posts a note whenever its ports
or their senders change. From that note a successor sets up the same sockets, before it has heard from any
leader. A node may also have the keeper hold a file in memory, which it goes on writing until it ends.

Each connection carries a first message, and then the sockets, a few to a message, until it is shut down.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec

from tasuki.wire.directory import Address
from tasuki.wire.trains import accept_from_same_user, is_same_user

KEPT_FOR_S = 30.0
"""If no successor has come by then, the sockets are closed, as if the endpoint had died."""

_ANSWER_WITHIN_S = 30.0
_SOCKETS_IN_A_MESSAGE = 128
_LARGEST_MESSAGE_BYTES = 1 << 17


class _Opening(msgspec.Struct, frozen=True):
    """With a `note` for its successor an endpoint leaves its sockets, and without one it asks for them."""

    endpoint: str
    note: bytes = b""
    has_sockets: bool = True
    expires: bool = True


@dataclass(slots=True)
class _Parcel:
    """What has come over one connection."""

    first_message: bytes = b""
    descriptors: list[int] = field(default_factory=list)

    def receive(self, connection: socket.socket) -> None:
        """Read to the connection's end. A non-blocking connection raises BlockingIOError until then."""
        while True:
            message, descriptors, _, _ = socket.recv_fds(
                connection, _LARGEST_MESSAGE_BYTES, _SOCKETS_IN_A_MESSAGE
            )
            for descriptor in descriptors:
                os.set_inheritable(descriptor, False)
                self.descriptors.append(descriptor)
            if not message:
                return
            self.first_message = self.first_message or message

    def send(self, connection: socket.socket) -> None:
        connection.send(self.first_message)
        for start in range(0, len(self.descriptors), _SOCKETS_IN_A_MESSAGE):
            socket.send_fds(connection, [b"."], self.descriptors[start : start + _SOCKETS_IN_A_MESSAGE])
        connection.shutdown(socket.SHUT_WR)

    def close(self) -> None:
        while self.descriptors:
            os.close(self.descriptors.pop())


def leave_sockets(machine: Address, endpoint: str, note: bytes, sockets: Sequence[socket.socket]) -> None:
    """Give the keeper an endpoint's sockets. Raises OSError if there is no keeper."""
    _leave(machine, _Opening(endpoint, note), [sock.fileno() for sock in sockets])


def leave_content(machine: Address, name: str, content: bytes) -> None:
    """Give the keeper more than a note can hold, as a file in memory. Raises OSError with no keeper."""
    with os.fdopen(os.memfd_create("tasuki-bequest"), "wb") as file:
        file.write(content)
        file.flush()
        _leave(machine, _Opening(name, b"content"), [file.fileno()])


def share_file(machine: Address, name: str, descriptor: int) -> None:
    """Have the keeper hold a file for as long as it takes. Raises OSError where it would have to wait."""
    _leave(machine, _Opening(name, b"content", expires=False), [descriptor], may_wait=False)


def _leave(machine: Address, opening: _Opening, descriptors: list[int], *, may_wait: bool = True) -> None:
    with _connect(machine, may_wait=may_wait) as connection:
        _Parcel(msgspec.msgpack.encode(opening), descriptors).send(connection)


def post_note(machine: Address, endpoint: str, note: bytes, *, may_wait: bool = True) -> None:
    """Give the keeper a note for any successor that finds no sockets.

    Raises OSError if there is no keeper, or if the keeper is far behind and the caller may not wait.
    """
    with _connect(machine, may_wait=may_wait) as connection:
        _Parcel(msgspec.msgpack.encode(_Opening(endpoint, note, has_sockets=False))).send(connection)


def take_sockets(machine: Address, endpoint: str) -> tuple[bytes, list[socket.socket]]:
    """Return the note and the sockets that an endpoint's last process left. Most often there are none."""
    answer = _take(machine, endpoint)
    return answer.first_message, [socket.socket(fileno=each) for each in answer.descriptors]


def take_file(machine: Address, name: str) -> int | None:
    """Return the descriptor of a file that `leave_content` or `share_file` left. Only one process gets it."""
    return next(iter(_take(machine, name).descriptors), None)


def take_content(machine: Address, name: str) -> bytes | None:
    """Return all that is in the file which `take_file` would give."""
    if (descriptor := take_file(machine, name)) is None:
        return None
    with os.fdopen(descriptor, "rb") as file:
        file.seek(0)
        return file.read()


def _take(machine: Address, endpoint: str) -> _Parcel:
    answer = _Parcel()
    with contextlib.suppress(ConnectionError, PermissionError), _connect(machine) as connection:
        _Parcel(msgspec.msgpack.encode(_Opening(endpoint))).send(connection)
        answer.receive(connection)
    return answer


class SocketKeeper:
    """Serves on the running event loop until it is closed. `machine` is the address of its process probe."""

    def __init__(self, machine: Address) -> None:
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        self._listener.bind(_keeper_name(machine))
        self._listener.listen(socket.SOMAXCONN)
        self._arriving: dict[socket.socket, _Parcel] = {}
        self._kept: dict[str, tuple[_Parcel, asyncio.TimerHandle | None]] = {}
        self._posted: dict[str, bytes] = {}
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._listener, self._accept)

    def close(self) -> None:
        for connection, parcel in self._arriving.items():
            self._loop.remove_reader(connection)
            connection.close()
            parcel.close()
        for endpoint in list(self._kept):
            self._forget(endpoint)
        self._loop.remove_reader(self._listener)
        self._listener.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            connection = accept_from_same_user(self._listener)
            connection.setblocking(False)
            self._arriving[connection] = _Parcel()
            self._loop.add_reader(connection, self._hear_all)

    def _hear_all(self) -> None:
        """Read the oldest connection first, so that no successor is answered before its sockets are in."""
        for connection, parcel in list(self._arriving.items()):
            try:
                parcel.receive(connection)
                self._serve(connection, parcel)
            except BlockingIOError:
                continue
            except (OSError, msgspec.DecodeError):
                parcel.close()
            del self._arriving[connection]
            self._loop.remove_reader(connection)
            connection.close()

    def _serve(self, connection: socket.socket, parcel: _Parcel) -> None:
        opening = msgspec.msgpack.decode(parcel.first_message, type=_Opening)
        if not opening.has_sockets:
            self._posted[opening.endpoint] = opening.note
            return
        try:
            if not opening.note and opening.endpoint in self._kept:
                self._kept[opening.endpoint][0].send(connection)
            elif not opening.note and opening.endpoint in self._posted:
                _Parcel(self._posted[opening.endpoint]).send(connection)
        finally:
            self._forget(opening.endpoint)
        if opening.note:
            expiry = (
                self._loop.call_later(KEPT_FOR_S, self._forget, opening.endpoint) if opening.expires else None
            )
            self._kept[opening.endpoint] = _Parcel(opening.note, parcel.descriptors), expiry

    def _forget(self, endpoint: str) -> None:
        if endpoint in self._kept:
            parcel, expiry = self._kept.pop(endpoint)
            if expiry:
                expiry.cancel()
            parcel.close()


def _connect(machine: Address, *, may_wait: bool = True) -> socket.socket:
    with contextlib.ExitStack() as on_failure:
        connection = on_failure.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
        connection.setblocking(may_wait)
        connection.connect(_keeper_name(machine))
        connection.settimeout(_ANSWER_WITHIN_S if may_wait else 0)
        if not is_same_user(connection):
            raise PermissionError("another user has taken the socket keeper's address")
        on_failure.pop_all()
    return connection


def _keeper_name(machine: Address) -> str:
    return f"\0tasuki-sockets-{machine}"
