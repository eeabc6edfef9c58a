"""The messages waiting to be written to one stream, and its controller's position in the nodes' queues."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import NamedTuple

from finsy.proto import p4r
from grpclib.exceptions import GRPCError

from tasuki.wire.p4runtime import parcels
from tasuki.wire.p4runtime.parcels import Positions

MOST_OFFERED, MOST_OFFERED_BYTES = 256, 1 << 20

Response = p4r.StreamMessageResponse
Part = tuple[Sequence[Response], Positions]
"""Some packet-ins or digests, and the positions that a controller has reached once it has them."""


class _OutboxEntry(NamedTuple):
    """An offered response has no `delivery`. A delivery that is cancelled is not sent."""

    response: Response | None
    reaches: Positions
    delivery: asyncio.Future[None] | None = None
    is_last: bool = False


class StreamOutbox:
    """The queue of messages for one stream. `wake` is called when there is something to send.

    A relay acknowledges what it has passed on. P4Runtime has no such acknowledgement, so any other controller
    is assumed to have received all that was written to its stream.
    """

    def __init__(self, wake: Callable[[], None]) -> None:
        self._wake = wake
        self._entries: deque[_OutboxEntry] = deque()
        self._offered = self._offered_bytes = 0
        self._is_relayed = self._is_closed = False
        self._confirmed = parcels.new_positions()
        # The positions of all messages that are written, or being written.
        self._begun = parcels.new_positions()

    def __bool__(self) -> bool:
        return bool(self._entries)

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
        if not self._is_relayed:
            self._begun.clear()

    def acknowledge(self, reached: Positions) -> None:
        self._is_relayed = True
        parcels.advance(self._confirmed, reached)

    def offer(self, responses: Iterable[Response]) -> None:
        """Queue errors or idle time-outs, unless too many are already queued."""
        if self._offered < MOST_OFFERED and self._offered_bytes < MOST_OFFERED_BYTES:
            for response in responses:
                self._entries.append(_OutboxEntry(response, {}))
                self._count_offered(response, 1)
            self._wake()

    async def deliver(self, parts: Sequence[Part]) -> None:
        """Return once the parts are written. On cancellation, parts that have not begun stay unsent."""
        if self._is_relayed:
            reached = {key: number for _, positions in parts for key, number in positions.items()}
            parts = [([parcels.parcel([each for some, _ in parts for each in some], reached)], reached)]
        delivery = asyncio.get_running_loop().create_future()
        for responses, positions in parts:
            self._entries.extend(_OutboxEntry(response, {}, delivery) for response in responses[:-1])
            self._entries.append(_OutboxEntry(responses[-1] if responses else None, positions, delivery))
        self._entries.append(_OutboxEntry(None, {}, delivery, is_last=True))
        self._wake()
        await delivery

    async def send_next(self, send: Callable[[Response], Awaitable[None]]) -> None:
        response, reaches, delivery, is_last = self._entries.popleft()
        if delivery is not None and delivery.cancelled():
            return
        parcels.advance(self._begun, reaches)
        if response is not None:
            await send(response)
        if not self._is_relayed:
            parcels.advance(self._confirmed, reaches)
        if delivery is None and response is not None:
            self._count_offered(response, -1)
        elif delivery is not None and is_last:
            delivery.set_result(None)

    def _count_offered(self, response: Response, change: int) -> None:
        self._offered += change
        self._offered_bytes += change * response.ByteSize()


def stream_error(request: p4r.StreamMessageRequest, error: GRPCError) -> p4r.StreamMessageResponse:
    message = p4r.StreamError(canonical_code=error.status.value, message=error.message or "")
    if request.HasField("packet"):
        message.packet_out.SetInParent()
    elif request.HasField("digest_ack"):
        message.digest_list_ack.SetInParent()
    else:
        message.other.SetInParent()
    return p4r.StreamMessageResponse(error=message)
