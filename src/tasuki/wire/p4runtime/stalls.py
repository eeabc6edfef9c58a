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


@contextlib.asynccontextmanager
async def unless_stalled(stream: Stream) -> AsyncIterator[None]:
    """Raise UNAVAILABLE if the block waits for the rest of a message on a connection that has stalled."""
    loop, connection = asyncio.get_running_loop(), stream.connection
    timer: asyncio.Handle

    def look(seen_bytes: int, looks: int) -> None:
        nonlocal timer
        received_bytes = connection.data_received
        looks = looks + 1 if stream.data_received and received_bytes == seen_bytes else 0
        if looks >= _SILENT_LOOKS or (
            stream.data_received and _stalled_at_bytes.get(connection) == received_bytes
        ):
            _stalled_at_bytes[connection] = received_bytes
            stall.reschedule(loop.time())
        else:
            timer = loop.call_later(LOOK_EVERY_S, look, received_bytes, looks)

    try:
        async with asyncio.timeout(None) as stall:
            timer = loop.call_soon(look, -1, 0)
            yield
    except TimeoutError:
        raise GRPCError(Status.UNAVAILABLE, "The request stopped arriving. Send it again.") from None
    finally:
        timer.cancel()
        del look  # It refers to itself, and would keep the call until a collection.
