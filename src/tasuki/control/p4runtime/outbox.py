"""The messages waiting to be written to one stream, and its controller's position in the nodes' queues."""

import asyncio
import math
import secrets
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from typing import NamedTuple

from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.wire.p4runtime import parcels
from tasuki.wire.p4runtime.parcels import Positions

MOST_ERRORS, MOST_NOTIFIED_BYTES = 256, 1 << 20

Response = p4r.StreamMessageResponse
Part = tuple[Sequence[Response], Positions]
"""Some packet-ins or digests, and the positions that a controller has reached once it has them."""


class _OutboxEntry(NamedTuple):
    """What is written at once: a parcel to a relay, or else one message at most.

    It `is_wanted` unless its sender has given up. `on_sent` is called once it is written.
    """

    responses: Sequence[Response]
    reaches: Positions
    on_sent: Callable[[], None] = lambda: None
    is_wanted: Callable[[], bool] = lambda: True


class StreamOutbox:
    """The queue of messages for one stream. `wake` is called when there is something to send.

    A relay acknowledges what it has passed on. P4Runtime has no such acknowledgement, so any other controller
    is assumed to have received all that was written to its stream.
    """

    def __init__(self, wake: Callable[[], None]) -> None:
        self._wake = wake
        self._entries: deque[_OutboxEntry] = deque()
        self._errors = self._errors_left_out = self._notified_bytes = 0
        # A relay acknowledges the bytes that it has passed on as one more position.
        self._bytes_key = secrets.token_hex(8)
        self._sent_bytes = self._acknowledged_bytes = 0
        self._window_bytes: float = parcels.WINDOW_BYTES
        self._is_relayed = self._is_closed = False
        self._confirmed = parcels.new_positions()
        # The positions of all messages that are written, or being written.
        self._begun = parcels.new_positions()

    def __bool__(self) -> bool:
        """Say whether a message can be sent now."""
        return bool(self._entries) and self._sent_bytes - self._acknowledged_bytes < self._window_bytes

    @property
    def has_room_for_notifications(self) -> bool:
        return self._notified_bytes < MOST_NOTIFIED_BYTES

    @property
    def confirmed(self) -> Positions:
        return dict(self._confirmed)

    @property
    def is_all_confirmed(self) -> bool:
        return all(number <= self._confirmed.get(key, 0) for key, number in list(self._begun.items()))

    @property
    def may_confirm_more(self) -> bool:
        return not (self._is_closed or self.is_all_confirmed)

    def close(self) -> None:
        """Note that the stream has ended. Without a relay, a message that was half written is unsent."""
        self._is_closed = True
        self._wake = lambda: None  # The stream and its outbox would otherwise be a cycle.
        self._entries.clear()
        if not self._is_relayed:
            self._begun.clear()

    def acknowledge(self, reached: Positions) -> None:
        self._is_relayed = True
        of_queues = dict(reached)
        self._acknowledged_bytes = max(self._acknowledged_bytes, of_queues.pop(self._bytes_key, 0))
        parcels.advance(self._confirmed, of_queues)
        if self:
            self._wake()

    def lift_window(self) -> None:
        """Note that the stream's requests have ended, and with them a relay's acknowledgements."""
        self._window_bytes = math.inf
        self._wake()

    def report(self, errors: Iterable[Response]) -> None:
        """Queue stream errors. Those beyond `MOST_ERRORS` are counted, and reported as one."""
        for error in errors:
            if self._errors < MOST_ERRORS:
                self._errors += 1
                self._append(_OutboxEntry([error], {}, self._note_error_sent))
            else:
                self._errors_left_out += 1

    def _note_error_sent(self) -> None:
        self._errors -= 1
        if left_out := self._errors_left_out:
            self._errors_left_out = 0
            why = f"{left_out} more errors were left out, since the stream was not read in time."
            self.report([stream_error(p4r.StreamMessageRequest(), GRPCError(Status.RESOURCE_EXHAUSTED, why))])

    def notify(self, notification: Response) -> None:
        """Queue idle time-outs. The caller asks `has_room_for_notifications` first."""
        size_bytes = notification.ByteSize()

        def note_sent() -> None:
            self._notified_bytes -= size_bytes

        self._notified_bytes += size_bytes
        self._append(_OutboxEntry([notification], {}, note_sent))

    async def deliver(self, parts: Sequence[Part]) -> None:
        """Return once the parts are written. On cancellation, parts that have not begun stay unsent."""
        if self._is_relayed:
            reached = {key: number for _, positions in parts for key, number in positions.items()}
            pieces: list[Part] = [([each for some, _ in parts for each in some], reached)]
        else:
            pieces = []
            for responses, positions in parts:
                pieces += [*(([each], {}) for each in responses[:-1]), (responses[-1:], positions)]
        delivery = asyncio.get_running_loop().create_future()

        def is_wanted() -> bool:
            return not delivery.cancelled()

        self._entries.extend(_OutboxEntry(*piece, is_wanted=is_wanted) for piece in pieces)
        self._append(_OutboxEntry((), {}, partial(delivery.set_result, None), is_wanted))
        await delivery

    def _append(self, entry: _OutboxEntry) -> None:
        if not self._is_closed:  # An entry refers to its outbox, and would keep it until a full collection.
            self._entries.append(entry)
            self._wake()

    async def send_next(self, send: Callable[[Response], Awaitable[None]]) -> None:
        responses, reaches, on_sent, is_wanted = self._entries.popleft()
        if not is_wanted():
            return
        parcels.advance(self._begun, reaches)
        if not self._is_relayed:
            for response in responses:
                await send(response)
            parcels.advance(self._confirmed, reaches)
        elif responses or reaches:
            encoded = [response.SerializeToString() for response in responses]
            self._sent_bytes += parcels.held_bytes(encoded)
            await send(parcels.parcel(encoded, {**reaches, self._bytes_key: self._sent_bytes}))
        on_sent()


def stream_error(request: p4r.StreamMessageRequest, error: GRPCError) -> p4r.StreamMessageResponse:
    message = p4r.StreamError(canonical_code=error.status.value, message=error.message or "")
    if request.HasField("packet"):
        message.packet_out.SetInParent()
    elif request.HasField("digest_ack"):
        message.digest_list_ack.SetInParent()
    else:
        message.other.SetInParent()
    return p4r.StreamMessageResponse(error=message)
