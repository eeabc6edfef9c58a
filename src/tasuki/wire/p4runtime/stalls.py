"""Ends the requests of a sender that is paused or cut off, since each holds one of its tenant's turns.

Silence is counted in looks, and not by the clock, so that this process's own pauses do not count.
"""

import asyncio
import contextlib
import weakref
from collections.abc import AsyncIterator

from grpclib.const import Status
from grpclib.exceptions import GRPCError
from grpclib.protocol import Connection, Stream

LOOK_EVERY_S = 1.0
_SILENT_LOOKS = 10

_stalled_at_bytes: weakref.WeakKeyDictionary[Connection, int] = weakref.WeakKeyDictionary()


class _StallWatch:
    def __init__(self, stream: Stream, stall: asyncio.Timeout) -> None:
        self._stream, self._stall, self._loop = stream, stall, asyncio.get_running_loop()
        self.timer = self._loop.call_soon(self._look, -1, 0)

    def _look(self, seen_bytes: int, looks: int) -> None:
        connection, has_begun = self._stream.connection, self._stream.data_received
        received_bytes = connection.data_received
        looks = looks + 1 if has_begun and received_bytes == seen_bytes else 0
        if looks >= _SILENT_LOOKS or (has_begun and _stalled_at_bytes.get(connection) == received_bytes):
            _stalled_at_bytes[connection] = received_bytes
            self._stall.reschedule(self._loop.time())
        else:
            self.timer = self._loop.call_later(LOOK_EVERY_S, self._look, received_bytes, looks)


@contextlib.asynccontextmanager
async def unless_stalled(stream: Stream) -> AsyncIterator[None]:
    """Raise UNAVAILABLE if the block waits for the rest of a message on a connection that has stalled."""
    try:
        async with asyncio.timeout(None) as stall:
            watch = _StallWatch(stream, stall)
            yield
    except TimeoutError:
        raise GRPCError(Status.UNAVAILABLE, "The request stopped arriving. Send it again.") from None
    finally:
        watch.timer.cancel()
