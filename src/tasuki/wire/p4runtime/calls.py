"""gRPC calls from tenants' controllers. Messages stay as bytes, so that a relay need not parse them."""

import asyncio
import contextlib
import zlib
from collections.abc import Awaitable, Callable, Iterable, Iterator
from functools import lru_cache, partial
from typing import Any, TypeVar, cast

from finsy.proto import gnmi, p4r, rpc_status
from google.protobuf.message import DecodeError, Message
from grpclib.config import Configuration
from grpclib.const import Cardinality, Handler, Status
from grpclib.encoding.base import CodecBase, StatusDetailsCodecBase
from grpclib.exceptions import GRPCError
from grpclib.server import Server, Stream
from h2.settings import SettingCodes

from tasuki.net.grpc_connection import SharedConnection
from tasuki.wire.http2 import FrameGate
from tasuki.wire.p4runtime import service
from tasuki.wire.p4runtime.service import Method
from tasuki.wire.p4runtime.stalls import unless_stalled

# A call's metadata, beside its `authorization`.
DEPLOYMENT = "tasuki-deployment"
DEVICE_ID = "tasuki-device-id"
IDEMPOTENCY_KEY = "idempotency-key"
"""A header that is the same on each attempt at one call.

A stream replaces an earlier stream with the same key.
"""
IDEMPOTENCY_AGE = "idempotency-age"
"""On a repeat: the seconds since the first attempt."""
RELAYED = "tasuki-relayed"
"""Set by a relay, which looks for the leader itself. An orchestrator does not pass such a call on."""
HIGHEST_ELECTION_ID = "tasuki-highest-election-id"
"""On a stream that is resumed: the election id of the last primary that it had been told of."""
FIRST_PACKET = "tasuki-first-packet"
"""A relay's name for a stream, and the number of the first packet-out that it sends."""
REPEATED_PACKETS = "tasuki-repeated-packets"
"""How many of a stream's first packet-outs the relay has sent before."""
_CONFIRMATION = "tasuki/next-packet"

DEFAULT_DEVICE_ID = 1
LARGEST_MESSAGE_BYTES = 64 << 20
"""The limit for a batch or a pipeline.

A parsed message can take thirty times its size, so all other limits are smaller.
"""
LARGEST_QUESTION_BYTES = 1 << 20
LARGEST_IN_A_STREAM_BYTES = 128 << 10
REQUEST_TIMEOUT_S = ANSWER_TIMEOUT_S = 60.0
LARGEST_TRAILERS_BYTES = 16 << 20
"""Room for the status of each update in the largest batch."""

GNMI_CAPABILITIES = Method(
    "Capabilities", Cardinality.UNARY_UNARY, gnmi.CapabilityRequest, gnmi.CapabilityResponse, "gnmi.gNMI"
)
GET_PORTS = Method("Get", Cardinality.UNARY_UNARY, gnmi.GetRequest, gnmi.GetResponse, "gnmi.gNMI")
WATCH_PORTS = Method(
    "Subscribe", Cardinality.STREAM_STREAM, gnmi.SubscribeRequest, gnmi.SubscribeResponse, "gnmi.gNMI"
)
METHODS = (
    service.STREAM,
    service.WRITE,
    service.READ,
    service.SET_PIPELINE,
    service.GET_PIPELINE,
    service.CAPABILITIES,
    GNMI_CAPABILITIES,
    GET_PORTS,
    WATCH_PORTS,
)
_LARGEST_BYTES = {
    service.WRITE.path: LARGEST_MESSAGE_BYTES,
    service.READ.path: LARGEST_MESSAGE_BYTES,
    service.SET_PIPELINE.path: LARGEST_MESSAGE_BYTES,
    GET_PORTS.path: LARGEST_QUESTION_BYTES,
}

LASTING = (service.STREAM, WATCH_PORTS)
MOST_LASTING_CALLS = 256
"""The most streams and subscriptions of one tenant."""
MOST_CALLS_ON_A_CONNECTION = MOST_LASTING_CALLS + 64
"""A client keeps further calls until one ends, so those that last must never take every place."""

WINDOWS = Configuration(http2_stream_window_size=256 << 10, http2_connection_window_size=4 << 20)

_FRAME_BYTES = 5
_GZIP_OR_DEFLATE = 32 + zlib.MAX_WBITS
"""With this window size, zlib takes either of the formats in which gRPC compresses."""
_LONGEST_MESSAGE_IN_STATUS = 300
MOST_EXPLAINED_ERRORS = 10

Call = Stream[bytes, bytes]
Parsed = TypeVar("Parsed", bound=Message)


class UnreadError(GRPCError):
    """The caller has stopped reading, perhaps in the middle of a message. No further message may be sent."""


class PlainBytes(CodecBase):
    __content_subtype__ = "proto"

    def encode(self, message: bytes, message_type: Any) -> bytes:
        return message

    def decode(self, data: bytes, message_type: Any) -> bytes:
        return data


class PlainDetails(StatusDetailsCodecBase):
    """A `GRPCError`'s details are an encoded google.rpc.Status."""

    def encode(self, status: Status, message: str | None, details: bytes) -> bytes:
        return details

    def decode(self, status: Status, message: str | None, data: bytes) -> bytes:
        return data


class GrpcConnection(asyncio.Protocol):
    """One connection, all of whose calls go to `serve`. It calls `on_end` when it is lost.

    Until `prove` is called, only its first few frames are read.
    """

    _gate: FrameGate

    def __init__(self, serve: Callable[[Method, Call], Awaitable[None]], on_end: Callable[[], None]) -> None:
        self._serve, self._on_end = serve, on_end
        server = Server([self], codec=PlainBytes(), status_details_codec=PlainDetails(), config=WINDOWS)
        self._http2 = SharedConnection(server._protocol_factory())
        self._transport: asyncio.BaseTransport | None = None

    def __mapping__(self) -> dict[str, Handler]:
        handle = partial(self._handle, self._serve)
        return {m.path: Handler(partial(handle, m), m.cardinality, bytes, bytes) for m in METHODS}

    @staticmethod
    async def _handle(serve: Callable[[Method, Call], Awaitable[None]], method: Method, call: Call) -> None:
        errors: list[BaseException] = []
        if task := asyncio.current_task():
            task.add_done_callback(lambda _: _break_cycles(call, errors))
        with ending_as_cancelled(call):
            try:
                await serve(method, call)
            except BaseException as error:
                errors.append(error)
                raise

    def close(self) -> None:
        if self._transport:
            self._transport.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport
        self._http2.connection_made(transport)
        self._gate = FrameGate(cast(asyncio.Transport, transport), self._http2, self._http2.data_received)
        http2 = self._http2.connection._connection
        http2.update_settings({SettingCodes.MAX_CONCURRENT_STREAMS: MOST_CALLS_ON_A_CONNECTION})
        self._http2.connection.flush()
        # A batch's statuses may take megabytes, which hpack would Huffman-code in quadratic time.
        encoder: Any = http2.encoder
        encoder.encode = partial(encoder.encode, huffman=False)

    def prove(self) -> None:
        """Note that one of the connection's calls has been authenticated."""
        self._gate.prove()

    def data_received(self, data: bytes) -> None:
        self._gate.receive(data)

    def pause_writing(self) -> None:
        self._http2.pause_writing()
        self._gate.set_writing_paused(True)

    def resume_writing(self) -> None:
        self._http2.resume_writing()
        self._gate.set_writing_paused(False)

    def connection_lost(self, exc: Exception | None) -> None:
        self._http2.connection_lost(exc)
        self._on_end()
        # Each of these closes a cycle, which would keep the whole connection until a full collection.
        http2: Any = self._http2
        del self._serve, self._on_end, http2.handler.mapping, http2.connection._connection.encoder.encode


def _break_cycles(call: Call, errors: list[BaseException]) -> None:
    """Strip the errors of an ended call, so that all its frames are freed without the garbage collector.

    An error refers to its frames, and they refer back to it through grpclib's stream or a task group.
    """
    if call._stream.wrapper and call._stream.wrapper._error:
        errors.append(call._stream.wrapper._error)
    while errors:
        error = errors.pop()
        errors += filter(None, (error.__context__, error.__cause__))
        errors += error.exceptions if isinstance(error, BaseExceptionGroup) else ()
        error.__traceback__ = error.__context__ = error.__cause__ = None


def age_s(call: Call) -> int:
    written = header(call, IDEMPOTENCY_AGE)
    return int(written) if written.isdecimal() and len(written) < 10 else 0


def header(call: Call, name: str) -> str:
    """Return one of a call's metadata, or "" if it has none of that name."""
    return str(call.metadata.get(name, "")) if call.metadata else ""


def has_lost_its_relay(call: Call) -> bool:
    """Say whether a relay's call ended with its connection.

    If its controller has left, the call ends sooner.
    """
    return bool(header(call, RELAYED)) and call._stream._transport.is_closing()


def is_cancelled(call: Stream[Any, Any]) -> bool:
    """Say whether a call's other end has left. A task that fails as it is cancelled does not show it."""
    return bool(call._stream.wrapper and call._stream.wrapper.cancelled)


@contextlib.contextmanager
def ending_as_cancelled(call: Stream[Any, Any]) -> Iterator[None]:
    """A handler may fail or finish just as its caller leaves, for which grpclib would log a traceback."""
    try:
        yield
    finally:
        if is_cancelled(call):
            raise asyncio.CancelledError


async def receive(call: Stream[Any, Any], largest_bytes: int | None = None) -> bytes | None:
    """Return the call's next message, or None after its last. By default its method sets the limit.

    grpclib's own method would accept a message of any length, and would reject compressed messages.
    """
    frame = await call._stream.recv_data(_FRAME_BYTES)
    if not frame:
        return None
    is_compressed, size_bytes = frame[0], int.from_bytes(frame[1:])
    largest_bytes = largest_bytes or _LARGEST_BYTES.get(call._method_name, LARGEST_IN_A_STREAM_BYTES)
    _require_size(size_bytes, largest_bytes)
    message = await call._stream.recv_data(size_bytes)
    if not is_compressed:
        return message
    if largest_bytes > LARGEST_QUESTION_BYTES:  # Decompressing that much would block the event loop.
        return await asyncio.to_thread(_decompressed, message, largest_bytes)
    return _decompressed(message, largest_bytes)


def _decompressed(compressed: bytes, largest_bytes: int) -> bytes:
    decompressor = zlib.decompressobj(_GZIP_OR_DEFLATE)
    with contextlib.suppress(zlib.error):
        message = decompressor.decompress(compressed, largest_bytes + 1)
        _require_size(len(message), largest_bytes)
        if decompressor.eof and not decompressor.unused_data:
            return message
    raise GRPCError(Status.UNIMPLEMENTED, "A compressed message must be one whole stream of gzip or deflate.")


def _require_size(size_bytes: int, largest_bytes: int) -> None:
    if size_bytes > largest_bytes:
        largest = f"{largest_bytes >> 20} MiB" if largest_bytes >> 20 else f"{largest_bytes >> 10} KiB"
        raise GRPCError(Status.RESOURCE_EXHAUSTED, f"A message of this call may have {largest}.")


async def receive_request(call: Call) -> bytes:
    try:
        async with asyncio.timeout(REQUEST_TIMEOUT_S), unless_stalled(call._stream):
            request = await receive(call)
    except TimeoutError:
        late = f"The whole request must arrive within {REQUEST_TIMEOUT_S:.0f} s."
        raise GRPCError(Status.DEADLINE_EXCEEDED, late) from None
    if request is None:
        raise GRPCError(Status.INVALID_ARGUMENT, "The call has no request.")
    return request


def parse(kind: type[Parsed], encoded: bytes) -> Parsed:
    try:
        return kind.FromString(encoded)
    except DecodeError:
        raise GRPCError(Status.INVALID_ARGUMENT, f"The message is not a {kind.__name__}.") from None


async def send(call: Call, message: bytes | Message) -> None:
    try:
        await call.send_message(message if isinstance(message, bytes) else message.SerializeToString())
    # uvloop raises this for a connection that has just closed. grpclib cancels the call.
    except RuntimeError:
        await asyncio.sleep(0)


async def send_answer(call: Call, message: bytes | Message) -> None:
    """Send an answer with a time limit, so that a caller who stops reading cannot keep its tenant's turn."""
    try:
        async with asyncio.timeout(ANSWER_TIMEOUT_S):
            await send(call, message)
    except TimeoutError:
        late = f"Each message of an answer must be taken within {ANSWER_TIMEOUT_S:.0f} s."
        raise UnreadError(Status.DEADLINE_EXCEEDED, late) from None


def shortened(message: str | None) -> str:
    """A status travels as metadata, of which clients take 8 KB."""
    return (message or "")[:_LONGEST_MESSAGE_IN_STATUS].encode(errors="replace").decode()


def batch_error(outcomes: Iterable[GRPCError | None]) -> GRPCError:
    """Report on each part of a batch in which some failed. Only the first few say why, to save room."""
    details, failures = [], []
    for outcome in outcomes:
        if outcome:
            failures.append(outcome)
        why = shortened(outcome.message) if outcome and len(failures) <= MOST_EXPLAINED_ERRORS else ""
        details.append(_detail(outcome.status if outcome else Status.OK, why))
    message = f"{len(failures)} of {len(details)} failed. The first: {shortened(failures[0].message)}"
    head = rpc_status.Status(code=Status.UNKNOWN.value, message=message).SerializeToString()
    return GRPCError(Status.UNKNOWN, message, b"".join([head, *details]))


@lru_cache(maxsize=64)
def _detail(code: Status, message: str) -> bytes:
    """Encode a status with just one detail. Joined encodings decode as one, with all their details."""
    status = rpc_status.Status()
    status.details.add().Pack(p4r.Error(canonical_code=code.value, message=message))
    return bytes(status.SerializeToString())


def confirmation(next_packet: int) -> p4r.StreamMessageResponse:
    """Return the message that tells a relay that the packet-outs before this one have been dealt with."""
    response = p4r.StreamMessageResponse()
    response.other.type_url, response.other.value = _CONFIRMATION, b"%d" % next_packet
    return response


def confirmed_in(response: p4r.StreamMessageResponse) -> int | None:
    """Return the number in a `confirmation`, or None for any other message."""
    return int(response.other.value) if response.other.type_url == _CONFIRMATION else None


def first_of(errors: BaseExceptionGroup[Any]) -> BaseException:
    """Return the error that ended a task group, or several inside one another."""
    first: BaseException = errors.exceptions[0]
    return first_of(first) if isinstance(first, BaseExceptionGroup) else first
