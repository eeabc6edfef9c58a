"""grpclib's HTTP/2 connection, at either end, on which a call that waits holds up no other.

grpclib returns a connection's window only for bytes that a call has read, so a few unread calls would stop
all the others. Here it is returned as bytes arrive. Each call's own window still bounds what it keeps unread.
"""

import functools
import time
from collections.abc import Callable
from typing import Any

from grpclib.protocol import H2Protocol, Stream
from grpclib.server import Handler

_RETURNED_AT_BYTES = 64 << 10


class SharedConnection(H2Protocol):
    """`busy_s` is when either end last returned window, which shows that bulk data is getting through."""

    def __init__(self, plain: H2Protocol) -> None:
        super().__init__(plain.handler, plain.config, plain.h2_config)
        self.busy_s = float("-inf")

    def data_received(self, data: bytes) -> None:
        http2 = self.connection._connection
        could_send_bytes = http2.outbound_flow_control_window
        super().data_received(data)
        if self.connection.is_closing():
            return
        if http2.outbound_flow_control_window > could_send_bytes:
            self.busy_s = time.monotonic()
        used_bytes = self.config.http2_connection_window_size - http2.inbound_flow_control_window
        if used_bytes >= _RETURNED_AT_BYTES:
            http2.increment_flow_control_window(used_bytes)
            self.connection.flush()
            self.busy_s = time.monotonic()


_accept = Handler.accept


def _accept_and_always_release(
    handler: Handler, stream: Stream, headers: Any, release: Callable[[], None]
) -> None:
    """grpclib would keep a call's stream and bytes for good, if it is cancelled before its task begins."""
    release_once = functools.cache(release)
    _accept(handler, stream, headers, release_once)
    handler._tasks[stream].add_done_callback(lambda _: release_once())


Handler.accept = _accept_and_always_release  # type: ignore[method-assign, assignment]
