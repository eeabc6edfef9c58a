"""Opening a connection between neighbours, each of which proves that it knows the cluster's secret."""

import asyncio
import contextlib
import os
import socket
import struct
from collections.abc import Callable, Iterable

from tasuki.net import tcp
from tasuki.wire.directory import Address, Directory
from tasuki.wire.keyring import PROOF_BYTES
from tasuki.wire.listener import BACKLOG, tcp_listener

_NONCE_BYTES = 16
_HELLO = struct.Struct(f"!Q{_NONCE_BYTES}s")
_SEND_BUFFER_BYTES = 2 << 20
_FULL_BACKLOG_RETRY_S = 0.002
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


def _local_name(address: Address) -> str:
    """Processes on one machine meet at an abstract Unix socket, which is cheaper than loopback TCP."""
    return f"\0tasuki-link-{address}"


def listen(address: Address) -> list[socket.socket]:
    local = socket.create_server(_local_name(address), family=socket.AF_UNIX, backlog=BACKLOG)
    return [tcp_listener(address), local]


def prepare(connection: socket.socket) -> None:
    """Readies a connection to be a session."""
    if connection.family == socket.AF_UNIX:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_BYTES)
    else:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        tcp.keep_alive(connection)
        # An orderly close would queue behind the data that a paused neighbour has not read.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)


class Handshake:
    """Failures of any kind are an OSError."""

    def __init__(self, name: str, neighbours: Iterable[str], directory: Directory) -> None:
        self._name = name
        self._directory = directory
        self._neighbours = {directory.nodes[neighbour].device_id: neighbour for neighbour in neighbours}

    async def dial(self, neighbour: str, on_connect: Callable[[], None] = lambda: None) -> socket.socket:
        """`on_connect` is called once the neighbour's kernel is known to be in reach."""
        connection, nonces = await self._challenge(neighbour, on_connect)
        with contextlib.ExitStack() as on_failure:
            on_failure.enter_context(connection)
            proof = self._proof(self._name, neighbour, nonces, b"dials")
            await asyncio.get_running_loop().sock_sendall(connection, proof)
            on_failure.pop_all()
        return connection

    async def greet(self, neighbour: str, on_connect: Callable[[], None]) -> None:
        """Returns once the neighbour has answered. It gets no proof back, so it keeps its present session."""
        connection, _ = await self._challenge(neighbour, on_connect)
        connection.close()

    async def _challenge(self, neighbour: str, on_connect: Callable[[], None]) -> tuple[socket.socket, bytes]:
        """Returns a new connection on which the neighbour has proved itself, and both ends' nonces."""
        here, there = self._directory.nodes[self._name], self._directory.nodes[neighbour]
        loop, local = asyncio.get_running_loop(), here.link.host == there.link.host
        with contextlib.ExitStack() as on_failure:
            if local:
                on_connect()
                connection = on_failure.enter_context(socket.socket(socket.AF_UNIX))
                connection.setblocking(False)
                await _connect_locally(connection, there.link)
            else:
                connection = on_failure.enter_context(await tcp.connect(there.link.host, there.link.port))
                on_connect()
            nonce = os.urandom(_NONCE_BYTES)
            await loop.sock_sendall(connection, _HELLO.pack(here.device_id, nonce))
            nonces = nonce + await _read(connection, _NONCE_BYTES)
            await self._expect_proof(connection, neighbour, nonces, b"answers")
            on_failure.pop_all()
        return connection, nonces

    async def answer(self, connection: socket.socket) -> str:
        """Gives the neighbour who dialled."""
        device_id, their_nonce = _HELLO.unpack(await _read(connection, _HELLO.size))
        if (neighbour := self._neighbours.get(device_id)) is None:
            raise PermissionError(f"device {device_id} is no neighbour")
        nonce = os.urandom(_NONCE_BYTES)
        reply = nonce + self._proof(self._name, neighbour, their_nonce + nonce, b"answers")
        await asyncio.get_running_loop().sock_sendall(connection, reply)
        await self._expect_proof(connection, neighbour, their_nonce + nonce, b"dials")
        return neighbour

    async def _expect_proof(self, connection: socket.socket, sender: str, nonces: bytes, role: bytes) -> None:
        proof = await _read(connection, PROOF_BYTES)
        if not self._directory.keyring.accepts(
            proof, b"link", role, sender.encode(), self._name.encode(), nonces
        ):
            raise PermissionError(f"{sender} does not know the cluster's secret")

    def _proof(self, sender: str, receiver: str, nonces: bytes, role: bytes) -> bytes:
        return self._directory.keyring.prove(b"link", role, sender.encode(), receiver.encode(), nonces)


async def _connect_locally(connection: socket.socket, address: Address) -> None:
    """A full backlog, which anyone can cause, does not mean that the neighbour is dead."""
    while True:
        try:
            return connection.connect(_local_name(address))
        except BlockingIOError:
            await asyncio.sleep(_FULL_BACKLOG_RETRY_S)


async def _read(connection: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (more := await asyncio.get_running_loop().sock_recv(connection, size - len(data))):
            raise ConnectionResetError("the connection was closed")
        data += more
    return data
