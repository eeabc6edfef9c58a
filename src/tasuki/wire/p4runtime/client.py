"""A controller's connection to one node."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass
from typing import Any

import msgspec
from finsy.proto import p4r
from google.protobuf import any_pb2
from grpclib.client import Stream
from grpclib.const import Status
from grpclib.exceptions import GRPCError, StreamTerminatedError

from tasuki.errors import TasukiError, UnavailableError
from tasuki.net.grpc_channel import CONNECTION_FAILURES, NodeChannel
from tasuki.system.timeouts import within
from tasuki.wire.directory import Directory
from tasuki.wire.p4runtime import externs, service
from tasuki.wire.p4runtime.externs import DeviceConfig, Extern, Inventory, InventoryQuery, NodeChange, Query
from tasuki.wire.p4runtime.service import ElectionId, Method
from tasuki.wire.peers import require_listener
from tasuki.wire.security import client_context

_PROBE = p4r.StreamMessageRequest(other=any_pb2.Any(type_url=externs.PROBE_URL))


@dataclass(frozen=True, slots=True)
class EncodedFed:
    encoded: bytes


class NodeClient:
    """Raises the `TasukiError` that the node raised, or `UnavailableError` if the connection failed."""

    def __init__(
        self, node: str, directory: Directory, election_id: ElectionId, channel: NodeChannel | None = None
    ) -> None:
        addresses = directory.nodes[node]
        self._node = node
        self._device_id = addresses.device_id
        self._election_id = election_id
        self._keyring = directory.keyring
        self._channel = channel or NodeChannel(
            addresses.p4runtime.host,
            addresses.p4runtime.port,
            client_context(directory.tls),
            check_peer=require_listener,
        )
        self._credential = service.credential(self._keyring, node)
        self._stream = self._request(service.STREAM)
        self._saying = asyncio.Lock()
        self._outcomes: asyncio.Queue[bytes] = asyncio.Queue()

    @contextlib.asynccontextmanager
    async def connected(self, keep: Callable[[NodeChannel], bool] = lambda _: False) -> AsyncIterator[None]:
        """Bids to be the primary. The outcome, and all that follows, comes from `receive`.

        The connection ends with the block, unless `keep` says that it has taken the channel over.
        """
        bid = p4r.MasterArbitrationUpdate(device_id=self._device_id, election_id=self._election_id.encode())
        try:
            with self._translated():
                await self._stream.__aenter__()
                await self._stream.send_message(p4r.StreamMessageRequest(arbitration=bid))
            yield
        finally:
            if keep(self._channel):
                # An exit for an exception resets the stream, and does not wait for the node's last word.
                with contextlib.suppress(*CONNECTION_FAILURES):
                    await self._stream.__aexit__(asyncio.CancelledError, asyncio.CancelledError(), None)
            else:
                self._channel.close()

    async def receive(self) -> ElectionId | bytes | EncodedFed | None:
        """The highest election id that the node has seen, an encoded `NodeReport` or `Fed`, or an echo."""
        with self._translated(), self._with_the_nodes_reason():
            response = await self._stream.recv_message()
            if response is None:
                await self._stream.end()
                await self._stream.recv_trailing_metadata()
                raise UnavailableError(f"{self._node} ended its stream.")
        if response.HasField("arbitration"):
            return ElectionId.decode(response.arbitration.election_id)
        if response.other.type_url == externs.LEAVING_URL:
            raise UnavailableError(f"{self._node} is about to restart.")
        if response.other.type_url == service.CREDENTIAL_URL:
            await self.probe()
        if response.other.type_url == externs.CHANGE_URL:
            self._outcomes.put_nowait(response.other.value)
        if response.other.type_url == externs.FEED_URL:
            return EncodedFed(response.other.value)
        return bytes(response.other.value) if response.other.type_url == externs.REPORT_URL else None

    @property
    def has_no_path(self) -> bool:
        """Whether the node's machine has long failed to acknowledge what was sent."""
        return self._channel.has_no_path

    async def probe(self) -> None:
        await self._say(_PROBE)

    async def feed(self, encoded: bytes) -> None:
        """Feeds go on the stream, where one costs a fifth of a call. The answer comes from `receive`."""
        await self._say(p4r.StreamMessageRequest(other=any_pb2.Any(type_url=externs.FEED_URL, value=encoded)))

    async def _say(self, request: p4r.StreamMessageRequest) -> None:
        async with self._saying:  # A long message leaves in pieces, and no other may get in between.
            with self._translated(), self._with_the_nodes_reason():
                await self._renew_credential()
                await self._stream.send_message(request)

    async def _renew_credential(self) -> None:
        """A stream lasts only while the node accepts its credential, which a rotation changes."""
        shown = self._credential
        with contextlib.suppress(OSError):  # A failing disk is no rotation.
            self._credential = service.credential(self._keyring, self._node)
        if self._credential != shown:
            value = self._credential[service.AUTHORIZATION].encode()
            renewal = any_pb2.Any(type_url=service.CREDENTIAL_URL, value=value)
            await self._stream.send_message(p4r.StreamMessageRequest(other=renewal))

    async def write_on_stream(self, change: NodeChange) -> None:
        """Like `write`, at a fifth of the cost.

        Call it once at a time, while another task calls `receive`.
        """
        packed = any_pb2.Any(type_url=externs.CHANGE_URL, value=externs.pack(change))
        await self._say(p4r.StreamMessageRequest(other=packed))
        code, message = msgspec.msgpack.decode(await self._outcomes.get())
        if code:
            raise service.error_of(Status(code), message)

    async def write(self, change: NodeChange) -> None:
        request = p4r.WriteRequest(
            device_id=self._device_id,
            election_id=self._election_id.encode(),
            updates=externs.encode_change(change),
            atomicity=p4r.WriteRequest.DATAPLANE_ATOMIC,
        )
        await self._call(service.WRITE, request)

    async def reprogram(self, config: DeviceConfig) -> None:
        """Returns once the switch is back in service."""
        request = p4r.SetForwardingPipelineConfigRequest(
            device_id=self._device_id,
            election_id=self._election_id.encode(),
            action=p4r.SetForwardingPipelineConfigRequest.VERIFY_AND_COMMIT,
            config=p4r.ForwardingPipelineConfig(
                p4_device_config=externs.pack(config),
                cookie=p4r.ForwardingPipelineConfig.Cookie(cookie=config.pipeline.number),
            ),
        )
        await self._call(service.SET_PIPELINE, request)

    async def ask(self, query: Query) -> bytes:
        entity = Extern.QUERY.entity(externs.pack(query))
        response = await self._call(
            service.READ, p4r.ReadRequest(device_id=self._device_id, entities=[entity])
        )
        return bytes(response.entities[0].extern_entry.entry.value)

    async def inventory(self) -> Inventory:
        return msgspec.json.decode(await self.ask(InventoryQuery()), type=Inventory)

    async def answers(self, *, within_s: float) -> bool:
        """Say whether the node answers a question, and hang up. It makes no bid, so the primary stays."""
        with contextlib.closing(self._channel), contextlib.suppress(TasukiError, OSError):
            await within(self.inventory(), within_s)
            return True
        return False

    def _request(self, method: Method) -> Stream[Any, Any]:
        return self._channel.request(
            method.path,
            method.cardinality,
            method.request,
            method.response,
            metadata=service.credential(self._keyring, self._node),
        )

    async def _call(self, method: Method, request: Any) -> Any:
        with self._translated():
            async with self._request(method) as stream:
                await stream.send_message(request, end=True)
                response = await stream.recv_message()
            if response is None:
                raise UnavailableError(f"{self._node} gave no answer to {method.name}.")
            return response

    @contextlib.contextmanager
    def _with_the_nodes_reason(self) -> Iterator[None]:
        """A reset can follow the stream's status before that has been read."""
        try:
            yield
        except StreamTerminatedError:
            self._stream._maybe_raise()
            raise

    @contextlib.contextmanager
    def _translated(self) -> Iterator[None]:
        try:
            yield
        except GRPCError as error:
            raise service.error_of(error.status, error.message or error.status.name) from error
        except CONNECTION_FAILURES as error:
            raise UnavailableError(f"The connection to {self._node} failed: {error!r}.") from error
