"""Limits on the connections and memory that any client can take up, with or without a token.

P4Runtime is served on the same port, with the same addresses and certificates. Every HTTP/2 connection is
treated as gRPC.
"""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Any, cast

from uvicorn.protocols.http.flow_control import FlowControl
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from tasuki.control.http.access import HAS_ARRIVED, LARGEST_SUBMISSION_BYTES, TAKEN_BYTES
from tasuki.control.http.problems import problem
from tasuki.wire.listener import ConnectionLimit
from tasuki.wire.peers import Origin, origin_of
from tasuki.wire.turns import wait_for_turn

LARGEST_HEAD_BYTES = 64 << 10
MOST_HEADERS = 128
HEAD_TIMEOUT_S = 15.0
MOST_CONNECTIONS = 2048

_HTTP2_BEGINS = b"PRI"
_PIECE_BYTES = 1 << 10
_END_OF_HEAD = b"\r\n\r\n"

NewGrpcConnection = Callable[[Callable[[], None], Callable[[], None]], asyncio.Protocol]
"""Is given what to call once the peer has shown a token, and what to call when the connection ends."""

# Descriptors belong to the process, whose store and controllers need some too.
_connections = ConnectionLimit(MOST_CONNECTIONS)


class _Reading(FlowControl):
    """Reads only while neither a request nor the parser is behind. Uvicorn reads on after every answer."""

    _is_parser_behind = _is_stopped = False

    def pause_reading(self) -> None:
        self.read_paused = True
        self._follow()

    def resume_reading(self) -> None:
        self.read_paused = False
        self._follow()

    def note_unparsed(self, size_bytes: int) -> None:
        self._is_parser_behind = size_bytes > _PIECE_BYTES
        self._follow()

    def _follow(self) -> None:
        stops = self.read_paused or self._is_parser_behind
        if stops != self._is_stopped and not self._transport.is_closing():
            self._is_stopped = stops
            self._transport.pause_reading() if stops else self._transport.resume_reading()


class BoundedConnection(HttpToolsProtocol):
    """Uvicorn would collect headers without end, wait for them for ever, and skip any body that is left.

    A body that was answered unread is still skipped up to a bound, so that its sender hears the answer.
    """

    flow: _Reading
    _deadline: asyncio.TimerHandle | None = None
    _allowance_bytes = LARGEST_HEAD_BYTES
    _body_bytes_due = 0
    _is_in_line = False
    _origin: Origin = ""
    _first_bytes: bytes | None = b""

    def __init__(self, *, new_grpc_connection: NewGrpcConnection, **others: Any) -> None:
        super().__init__(**others)
        self._new_grpc_connection = new_grpc_connection
        self._unparsed = bytearray()

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        self.flow = _Reading(transport)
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
        self._carry_on()

    def _carry_on(self) -> None:
        """Get in line to parse, unless a request waits for the one before. Uvicorn would queue any number."""
        self.flow.note_unparsed(len(self._unparsed))
        if self._unparsed and not (self.pipeline or self._is_in_line or self.transport.is_closing()):
            self._is_in_line = True
            wait_for_turn(self._parse_a_piece)

    def _parse_a_piece(self) -> None:
        """Parse what has come of a body of known length, or else a little, and one request's head at most."""
        self._is_in_line = False
        if self.transport.is_closing():
            return
        size_bytes = self._body_bytes_due
        if size_bytes <= 0:
            head_ends = self._unparsed.find(_END_OF_HEAD, 0, _PIECE_BYTES)
            size_bytes = _PIECE_BYTES if head_ends < 0 else head_ends + len(_END_OF_HEAD)
        piece = bytes(self._unparsed[:size_bytes])
        del self._unparsed[: len(piece)]
        self._allowance_bytes -= len(piece)
        super().data_received(piece)
        if self._allowance_bytes < 0 and self._allowance_bytes + self._taken_bytes() < 0:
            self.transport.abort()
        self._carry_on()

    def _taken_bytes(self) -> int:
        """A body may go on beyond the allowance for as long as its route takes it."""
        taken_bytes = self.scope.get(TAKEN_BYTES, 0) if self.cycle and self.cycle.more_body else 0
        return cast(int, taken_bytes)

    def on_header(self, name: bytes, value: bytes) -> None:
        # A header can be four bytes on the wire, and takes a hundred in memory.
        if len(self.headers) >= MOST_HEADERS:
            raise ValueError("The request has too many headers.")
        super().on_header(name, value)

    def on_body(self, body: bytes) -> None:
        self._body_bytes_due -= len(body)
        super().on_body(body)

    def on_headers_complete(self) -> None:
        self._cancel_deadline()
        self._body_bytes_due = next(
            (int(value) for name, value in self.headers if name == b"content-length"), 0
        )
        self._allowance_bytes = 2 * LARGEST_SUBMISSION_BYTES
        super().on_headers_complete()

    def on_message_complete(self) -> None:
        self.scope[HAS_ARRIVED] = True  # type: ignore[literal-required]
        self._allowance_bytes, self._body_bytes_due = LARGEST_HEAD_BYTES, 0
        super().on_message_complete()

    def on_response_complete(self) -> None:
        if not self.pipeline:
            self._expect_a_request()
        super().on_response_complete()
        self._carry_on()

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
