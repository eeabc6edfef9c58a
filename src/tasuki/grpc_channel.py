"""grpclib's channel, as the clients of both etcd and the nodes need it."""

import ssl

from grpclib.client import Channel
from grpclib.config import Configuration
from grpclib.encoding.base import CodecBase, StatusDetailsCodecBase
from grpclib.encoding.proto import ProtoCodec
from grpclib.exceptions import ProtocolError, StreamTerminatedError
from grpclib.protocol import H2Protocol
from h2.exceptions import H2Error

# uvloop raises RuntimeError on a write to a connection that has just closed.
CONNECTION_FAILURES = (OSError, StreamTerminatedError, ProtocolError, H2Error, RuntimeError)


class GrpcChannel(Channel):
    """However a peer dies, a call raises one of `CONNECTION_FAILURES`."""

    def __init__(
        self,
        host: str,
        port: int,
        context: ssl.SSLContext | None,
        *,
        codec: CodecBase | None = None,
        details_codec: StatusDetailsCodecBase | None = None,
        config: Configuration | None = None,
    ) -> None:
        # Without an explicit codec, grpclib loads a status.proto that clashes with P4Runtime's.
        codec = codec or ProtoCodec()
        super().__init__(
            host, port, ssl=context, codec=codec, status_details_codec=details_codec, config=config
        )

    async def __connect__(self) -> H2Protocol:
        """grpclib would use a connection that was reset as it opened, and raise AttributeError."""
        protocol = await super().__connect__()
        if protocol.connection.is_closing():
            raise ConnectionResetError("The connection has closed.")
        return protocol
