"""Sits between a socket and an HTTP/2 parser, so that no peer can block the event loop for long.

Nine bytes make a frame, which costs the parser tens of microseconds, and one byte can repeat a header of
kilobytes. So bytes are no measure of the work. Instead:

- All connections of a process take `turns`, a frame each. A connection with frames waiting is not read from,
  so TCP slows its peer down.
- A call's headers are small, both as they are sent and once they are expanded.
- Only a few frames are read from an unauthenticated peer. The rest wait until it authenticates or times out.
- A peer that does not read its responses is not read from, since every ping would queue another response.
"""

import asyncio
import logging
from collections.abc import Callable

from grpclib.protocol import H2Protocol

from tasuki.wire.turns import wait_for_turn

LARGEST_HEADERS_BYTES = 8 << 10
"""What gRPC's own servers take."""
MOST_UNPROVEN_FRAMES = 256
MOST_UNPROVEN_BYTES = 64 << 10

_PREFACE_BYTES = 24
_FRAME_HEAD_BYTES = 9
_LARGEST_FRAME_BYTES = 16 << 10  # HTTP/2's default, which the servers never raise
_HEADERS, _CONTINUATION = 1, 9

log = logging.getLogger(__name__)


class FrameGate:
    """A server's side of one connection. `parse` is given whole frames. `http2` must be connected."""

    def __init__(
        self, transport: asyncio.Transport, http2: H2Protocol, parse: Callable[[bytes], None]
    ) -> None:
        http2.connection._connection.decoder.max_header_list_size = LARGEST_HEADERS_BYTES
        self._transport, self._parse = transport, parse
        self._unparsed = bytearray()
        self._has_begun = self._is_proven = False
        self._is_in_line = self._is_reading_paused = self._is_writing_paused = False
        self._frames = self._bytes = self._headers_bytes = 0

    def receive(self, data: bytes) -> None:
        self._unparsed += data
        self._carry_on()

    def prove(self) -> None:
        """Note that the peer has shown a secret."""
        if not self._is_proven:
            self._is_proven = True
            self._carry_on()

    def set_writing_paused(self, is_paused: bool) -> None:
        self._is_writing_paused = is_paused
        self._carry_on()

    def _take_turn(self) -> None:
        self._is_in_line = False
        if (size_bytes := self._next_size()) and self._may_parse():
            frame = bytes(self._unparsed[:size_bytes])
            del self._unparsed[:size_bytes]
            if self._has_begun and self._is_too_large(frame):
                self._transport.abort()
                return
            self._has_begun = True
            self._frames += 1
            self._bytes += size_bytes
            try:
                self._parse(frame)
            except Exception:  # As the event loop does for a protocol that it calls itself.
                self._transport.abort()
                log.debug("a frame could not be parsed", exc_info=True)
        self._carry_on()

    def _is_too_large(self, frame: bytes) -> bool:
        size_bytes, kind = int.from_bytes(frame[:3]), frame[3]
        if kind in (_HEADERS, _CONTINUATION):
            self._headers_bytes = size_bytes + (self._headers_bytes if kind == _CONTINUATION else 0)
        return size_bytes > _LARGEST_FRAME_BYTES or self._headers_bytes > LARGEST_HEADERS_BYTES

    def _next_size(self) -> int:
        """Return the next frame's size, or 0 until all of it has come. One too large is just its head."""
        size_bytes = _PREFACE_BYTES
        if self._has_begun:
            body_bytes = int.from_bytes(self._unparsed[:3])
            size_bytes = _FRAME_HEAD_BYTES + (body_bytes if body_bytes <= _LARGEST_FRAME_BYTES else 0)
        return size_bytes if size_bytes <= len(self._unparsed) else 0

    def _may_parse(self) -> bool:
        has_credit = self._frames < MOST_UNPROVEN_FRAMES and self._bytes < MOST_UNPROVEN_BYTES
        return (self._is_proven or has_credit) and not (
            self._is_writing_paused or self._transport.is_closing()
        )

    def _carry_on(self) -> None:
        """Get in line if a frame waits, and read more only if few do."""
        if self._transport.is_closing():
            return
        if self._next_size() and self._may_parse() and not self._is_in_line:
            self._is_in_line = True
            wait_for_turn(self._take_turn)
        has_enough = len(self._unparsed) > 2 * _LARGEST_FRAME_BYTES
        if has_enough != self._is_reading_paused:
            self._is_reading_paused = has_enough
            self._transport.pause_reading() if has_enough else self._transport.resume_reading()
