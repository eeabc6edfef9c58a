"""Bounds on what anyone can make the server hold, with or without a token.

P4Runtime has the same port, and so the same addresses and certificates. Only gRPC comes here in HTTP/2.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Any

from uvicorn.protocols.http.flow_control import FlowControl
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from tasuki.control.http.access import HAS_ARRIVED, LARGEST_DEPLOYMENT_BYTES
from tasuki.control.http.problems import problem
from tasuki.wire.listener import ConnectionLimit
from tasuki.wire.peers import Origin, origin_of

LARGEST_HEAD_BYTES = 64 << 10
HEAD_TIMEOUT_S = 15.0
MOST_CONNECTIONS = 2048

_HTTP2_BEGINS = b"PRI"
_PIECE_BYTES = 1 << 10
"""Outside a body of known length, so much is parsed at a time. That is some 50 requests at most."""

NewGrpcConnection = Callable[[Callable[[], None], Callable[[], None]], asyncio.Protocol]
"""Is given what to call once the peer has shown a token, and what to call when the connection ends."""

# Descriptors belong to the process, whose store and controllers need some too.
_connections = ConnectionLimit(MOST_CONNECTIONS)


class _ReadingOnlyWhenParsed(FlowControl):
    """Uvicorn reads on after every answer, however much is still waiting."""

    def __init__(self, transport: asyncio.Transport, unparsed: bytearray) -> None:
        super().__init__(transport)
        self._unparsed = unparsed

    def resume_reading(self) -> None:
        if not self._unparsed:
            super().resume_reading()


class BoundedConnection(HttpToolsProtocol):
    """Uvicorn would collect headers without end, wait for them for ever, and skip any body that is left.

    A body that was answered unread is still skipped up to a bound, so that its sender hears the answer.
    """

    _deadline: asyncio.TimerHandle | None = None
    _allowance_bytes = LARGEST_HEAD_BYTES
    _body_bytes_due = 0
    _origin: Origin = ""
    _first_bytes: bytes | None = b""

    def __init__(self, *, new_grpc_connection: NewGrpcConnection, **others: Any) -> None:
        super().__init__(**others)
        self._new_grpc_connection = new_grpc_connection
        self._unparsed = bytearray()

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self.flow = _ReadingOnlyWhenParsed(transport, self._unparsed)
        with contextlib.suppress(OSError):
            self._origin = origin_of(transport.get_extra_info("socket"))
        _connections.add(self._origin, self._drop)
        self._expect_a_request()

    def connection_lost(self, exc: Exception | None) -> None:
        self._cancel_deadline()
        _connections.discard(self._origin, self._drop)
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        if self._first_bytes is not None:
            data = self._first_bytes = self._first_bytes + data
            if _HTTP2_BEGINS.startswith(data):
                return
            self._first_bytes = None
            if data.startswith(_HTTP2_BEGINS):
                self._hand_over_to_grpc(data)
                return
        self._unparsed += data
        self._parse_next_request()

    def _parse_next_request(self) -> None:
        """Parse on until a request has to wait for the one before. Uvicorn would queue any number."""
        while self._unparsed and not self.pipeline and not self.transport.is_closing():
            piece = self._unparsed[: max(_PIECE_BYTES, self._body_bytes_due)]
            del self._unparsed[: len(piece)]
            self._allowance_bytes -= len(piece)
            super().data_received(bytes(piece))
            if self._allowance_bytes < 0:
                self.transport.abort()
        if self._unparsed:
            self.flow.pause_reading()

    def on_body(self, body: bytes) -> None:
        self._body_bytes_due -= len(body)
        super().on_body(body)

    def on_headers_complete(self) -> None:
        self._cancel_deadline()
        self._body_bytes_due = next(
            (int(value) for name, value in self.headers if name == b"content-length"), 0
        )
        self._allowance_bytes = 2 * LARGEST_DEPLOYMENT_BYTES
        super().on_headers_complete()

    def on_message_complete(self) -> None:
        self.scope[HAS_ARRIVED] = True  # type: ignore[literal-required]
        self._allowance_bytes, self._body_bytes_due = LARGEST_HEAD_BYTES, 0
        super().on_message_complete()

    def on_response_complete(self) -> None:
        if not self.pipeline:
            self._expect_a_request()
        super().on_response_complete()
        self._parse_next_request()
        if not (self._unparsed or self.pipeline or self.transport.is_closing()):
            self.flow.resume_reading()

    def send_400_response(self, msg: str) -> None:
        """A 400 says that nothing has changed, so a whole request that came before keeps its own answer."""
        if self.cycle and not (self.cycle.more_body or self.cycle.response_complete):
            self.cycle.keep_alive = False
            return
        answer = problem(400, "The request is not valid HTTP.", headers={"Connection": "close"})
        headers = b"".join(b"%s: %s\r\n" % header for header in answer.raw_headers)
        self.transport.write(b"HTTP/1.1 400 Bad Request\r\n%s\r\n%s" % (headers, answer.body))
        self.transport.close()

    def _hand_over_to_grpc(self, data: bytes) -> None:
        """The connection still counts against the limit, and still has a deadline until it shows a token."""
        grpc = self._new_grpc_connection(self._cancel_deadline, lambda: self.connection_lost(None))
        self.transport.set_protocol(grpc)
        grpc.connection_made(self.transport)
        grpc.data_received(data)

    def _drop(self) -> None:
        self.transport.abort()

    def _expect_a_request(self) -> None:
        self._cancel_deadline()
        self._deadline = self.loop.call_later(HEAD_TIMEOUT_S, self.transport.close)

    def _cancel_deadline(self) -> None:
        if self._deadline:
            self._deadline.cancel()
