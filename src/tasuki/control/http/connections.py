"""Bounds on what anyone can make the server hold, with or without a token."""

import asyncio
import contextlib

from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from tasuki.control.http.access import HAS_ARRIVED, LARGEST_DEPLOYMENT_BYTES
from tasuki.control.http.problems import problem
from tasuki.wire.listener import ConnectionLimit
from tasuki.wire.peers import Origin, origin_of

LARGEST_HEAD_BYTES = 64 << 10
HEAD_TIMEOUT_S = 15.0
MOST_CONNECTIONS = 2048

# Descriptors belong to the process, whose store and controllers need some too.
_connections = ConnectionLimit(MOST_CONNECTIONS)


class BoundedConnection(HttpToolsProtocol):
    """Uvicorn would collect headers without end, wait for them for ever, and skip any body that is left.

    A body that was answered unread is still skipped up to a bound, so that its sender hears the answer.
    """

    _deadline: asyncio.TimerHandle | None = None
    _allowance_bytes = LARGEST_HEAD_BYTES
    _origin: Origin = ""

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        with contextlib.suppress(OSError):
            self._origin = origin_of(transport.get_extra_info("socket"))
        _connections.add(self._origin, self._drop)
        self._expect_a_request()

    def connection_lost(self, exc: Exception | None) -> None:
        self._cancel_deadline()
        _connections.discard(self._origin, self._drop)
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        self._allowance_bytes -= len(data)
        super().data_received(data)
        if self._allowance_bytes < 0:
            self.transport.abort()

    def on_headers_complete(self) -> None:
        self._cancel_deadline()
        self._allowance_bytes = 2 * LARGEST_DEPLOYMENT_BYTES
        super().on_headers_complete()

    def on_message_complete(self) -> None:
        self.scope[HAS_ARRIVED] = True  # type: ignore[literal-required]
        self._allowance_bytes = LARGEST_HEAD_BYTES
        super().on_message_complete()

    def on_response_complete(self) -> None:
        if not self.pipeline:
            self._expect_a_request()
        super().on_response_complete()

    def send_400_response(self, msg: str) -> None:
        """A 400 says that nothing has changed, so a whole request that came before keeps its own answer."""
        if self.cycle and not (self.cycle.more_body or self.cycle.response_complete):
            self.cycle.keep_alive = False
            return
        answer = problem(400, "The request is not valid HTTP.", headers={"Connection": "close"})
        headers = b"".join(b"%s: %s\r\n" % header for header in answer.raw_headers)
        self.transport.write(b"HTTP/1.1 400 Bad Request\r\n%s\r\n%s" % (headers, answer.body))
        self.transport.close()

    def _drop(self) -> None:
        self.transport.abort()

    def _expect_a_request(self) -> None:
        self._cancel_deadline()
        self._deadline = self.loop.call_later(HEAD_TIMEOUT_S, self.transport.close)

    def _cancel_deadline(self) -> None:
        if self._deadline:
            self._deadline.cancel()
