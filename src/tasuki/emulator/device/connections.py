"""gRPC for trusted peers only. An unauthenticated peer may send only enough to present the secret."""

import asyncio
import socket
from collections.abc import Collection
from typing import Any, cast

from grpclib.config import Configuration
from grpclib.encoding.proto import ProtoCodec
from grpclib.protocol import H2Protocol
from grpclib.server import Server, Stream

from tasuki.net import tcp
from tasuki.net.grpc_connection import SharedConnection
from tasuki.wire.directory import Directory
from tasuki.wire.http2 import FrameGate
from tasuki.wire.peers import Origin, is_own_user
from tasuki.wire.security import server_context

MOST_BYTES_FROM_A_STRANGER = 64 << 10


class Connection(SharedConnection):
    """`settled` is set once the peer is trusted, or gone. The trust lasts as long as all of `secrets`."""

    def __init__(self, plain: H2Protocol, sock: socket.socket, by_peer: dict[object, "Connection"]) -> None:
        super().__init__(plain)
        self.trusted = False
        self.secrets: tuple[bytes, ...] = ()
        self.settled = asyncio.Event()
        self._by_peer = by_peer
        self._peer: object = None
        self._socket = sock
        self._unproven_bytes = 0
        self._gate: FrameGate | None = None

    @property
    def has_no_path(self) -> bool:
        return tcp.is_unacknowledged(self._socket)

    def trust(self, secrets: tuple[bytes, ...]) -> None:
        self.trusted, self.secrets = True, secrets
        self.settled.set()
        if self._gate:
            self._gate.prove()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._peer = transport.get_extra_info("peername")
        self._by_peer[self._peer] = self
        super().connection_made(transport)
        if not self.trusted:
            self._gate = FrameGate(cast(asyncio.Transport, transport), self, super().data_received)

    def data_received(self, data: bytes) -> None:
        if not self.trusted:
            self._unproven_bytes += len(data)
            if self._unproven_bytes > MOST_BYTES_FROM_A_STRANGER:
                self.processor.close("Too much was sent before the secret.")
                return
        if self._gate:
            self._gate.receive(data)
        else:
            super().data_received(data)

    def connection_lost(self, exc: BaseException | None) -> None:
        if self._by_peer.get(self._peer) is self:
            del self._by_peer[self._peer]
        self.settled.set()
        super().connection_lost(exc)


class GuardedServer(Server):
    """grpclib's server, given its connections by a `Listener` and never started by itself."""

    __gc_interval__ = 1  # grpclib lets go of lost connections only at every tenth new one

    def __init__(self, services: Collection[Any], directory: Directory) -> None:
        # Without an explicit codec grpclib loads a status.proto that clashes with finsy's.
        super().__init__(services, codec=ProtoCodec(), config=Configuration(_keepalive_time=None))
        self._tls, self._keyring = directory.tls, directory.keyring
        self._by_peer: dict[object, Connection] = {}

    async def handshake(self, sock: socket.socket, origin: Origin) -> None:
        """Serves a connection. Its peer is trusted for its certificate, for its user, or after `trust`."""
        connection = Connection(self._protocol_factory(), sock, self._by_peer)
        if is_own_user(origin):
            connection.trust(())
        elif self._tls:
            connection.trust(self._keyring.keys.secrets)  # Certificates end together with secrets.
        loop = asyncio.get_running_loop()
        transport, _ = await loop.connect_accepted_socket(
            lambda: connection, sock, ssl=server_context(self._tls)
        )
        try:
            await connection.settled.wait()
        finally:
            if not connection.trusted:
                transport.abort()

    def connection_of(self, call: Stream[Any, Any]) -> Connection | None:
        """Returns a call's connection, or None once the connection has ended."""
        return self._by_peer.get(call.peer.addr())

    def has_no_path_to(self, peer: object) -> bool:
        connection = self._by_peer.get(peer)
        return connection is not None and connection.has_no_path

    def close(self) -> None:
        for handler in self._handlers:
            handler.close()
