"""grpclib's channel, as the clients of both etcd and the nodes need it."""

import asyncio
import socket
import ssl
from collections.abc import Callable
from typing import Any

from grpclib.client import Channel
from grpclib.config import Configuration
from grpclib.encoding.base import CodecBase, StatusDetailsCodecBase
from grpclib.encoding.proto import ProtoCodec
from grpclib.exceptions import ProtocolError, StreamTerminatedError
from grpclib.protocol import H2Protocol
from h2.exceptions import H2Error
from h2.settings import SettingCodes

from tasuki.net import grpc_cancelling, tcp
from tasuki.net.grpc_connection import SharedConnection

# uvloop raises RuntimeError on a write to a connection that has just closed.
CONNECTION_FAILURES = (OSError, StreamTerminatedError, ProtocolError, H2Error, RuntimeError)

grpc_cancelling.install()


class GrpcChannel(Channel):
    """However a peer dies, a call raises one of `CONNECTION_FAILURES`.

    Without TLS, `check_peer` is given each new connection's socket before any call takes it, and may raise.
    """

    def __init__(
        self,
        host: str,
        port: int,
        context: ssl.SSLContext | None,
        *,
        codec: CodecBase | None = None,
        details_codec: StatusDetailsCodecBase | None = None,
        config: Configuration | None = None,
        check_peer: Callable[[Any], None] | None = None,
        largest_headers_bytes: int | None = None,
    ) -> None:
        self._largest_headers_bytes = largest_headers_bytes
        self._check_peer = None if context else check_peer
        # Without an explicit codec, grpclib loads a status.proto that clashes with P4Runtime's.
        codec = codec or ProtoCodec()
        super().__init__(
            host, port, ssl=context, codec=codec, status_details_codec=details_codec, config=config
        )

    @property
    def busy_s(self) -> float:
        """When bulk data last got through, in either direction."""
        return self._protocol.busy_s if isinstance(self._protocol, SharedConnection) else float("-inf")

    def _protocol_factory(self) -> H2Protocol:
        return SharedConnection(super()._protocol_factory())

    async def _create_connection(self) -> H2Protocol:
        protocol = await self._open()
        if self._check_peer and not protocol.connection.is_closing():
            try:
                self._check_peer(protocol.connection._transport.get_extra_info("socket"))
            except OSError:
                protocol.processor.close()
                raise
        if self._largest_headers_bytes and not protocol.connection.is_closing():
            _allow_headers(protocol, self._largest_headers_bytes)
        return protocol

    async def _open(self) -> H2Protocol:
        return await super()._create_connection()

    async def __connect__(self) -> H2Protocol:
        """grpclib would use a connection that was reset as it opened, and raise AttributeError."""
        protocol = await super().__connect__()
        if protocol.connection.is_closing():
            raise ConnectionResetError("The connection has closed.")
        return protocol


class NodeChannel(GrpcChannel):
    """A channel to a node, where it matters whether the network or the node is to blame for a silence."""

    _socket: socket.socket | None = None

    @property
    def has_no_path(self) -> bool:
        return self._socket is not None and tcp.is_unacknowledged(self._socket)

    async def _open(self) -> H2Protocol:
        host = str(self._host)
        connection = await tcp.connect(host, int(self._port or 0))
        _, protocol = await asyncio.get_running_loop().create_connection(
            self._protocol_factory,
            sock=connection,
            ssl=self._ssl,
            server_hostname=host if self._ssl else None,
        )
        self._socket = connection  # The transport's stand-in makes a new socket object for every call.
        return protocol


def _allow_headers(protocol: H2Protocol, largest_bytes: int) -> None:
    """h2 takes 64 frames of headers at most, so the frames must be larger too."""
    sizes = {
        SettingCodes.MAX_HEADER_LIST_SIZE: largest_bytes,
        SettingCodes.MAX_FRAME_SIZE: largest_bytes // 32,
    }
    protocol.connection._connection.update_settings(dict(sizes.items()))
    protocol.connection.flush()
