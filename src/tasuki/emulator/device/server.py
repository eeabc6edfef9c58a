"""A node's P4Runtime server."""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

from finsy.proto import p4r
from google.protobuf import any_pb2
from grpclib.const import Handler, Status
from grpclib.exceptions import GRPCError
from grpclib.server import Stream

from tasuki.emulator.device import reads
from tasuki.emulator.device.arbitration import DeviceArbitration, DeviceClient
from tasuki.emulator.device.connections import GuardedServer
from tasuki.emulator.device.state import Device
from tasuki.errors import (
    ConflictError,
    ForbiddenError,
    InputError,
    NotFoundError,
    TasukiError,
    UnavailableError,
)
from tasuki.forwarding import NodeReport
from tasuki.forwarding.feeds import Fed, Feed
from tasuki.forwarding.reports import NO_REPORT, encode_report, report_patch
from tasuki.wire.directory import Directory
from tasuki.wire.keepalive import KeepaliveEcho
from tasuki.wire.listener import Listener, tcp_listener
from tasuki.wire.p4runtime import calls, externs, service
from tasuki.wire.p4runtime.externs import DeviceConfig, Extern, Query
from tasuki.wire.p4runtime.service import ElectionId

MOST_STRANGERS = 32
_ENTITIES_PER_RESPONSE = 500
_LARGEST_REQUEST_BYTES = 1 << 32
"""The most that gRPC can frame. No lower limit is needed, since only trusted peers are read."""
_ASK_FOR_CREDENTIAL = p4r.StreamMessageResponse(other=any_pb2.Any(type_url=service.CREDENTIAL_URL))
_ECHO = p4r.StreamMessageResponse(other=any_pb2.Any(type_url=externs.PROBE_URL))
_APPLIED = externs.pack((Status.OK.value, ""))
_LEAVING = p4r.StreamMessageResponse(other=any_pb2.Any(type_url=externs.LEAVING_URL))

_Call = Stream[Any, Any]


class DeviceServer:
    """Every call takes the cluster's secret, but for reads of tables and counters by a trusted peer.

    A trusted peer has the cluster's certificate, or is the user who runs the cluster. So a stock client can
    inspect a switch.
    """

    def __init__(self, device: Device, directory: Directory) -> None:
        self._device = device
        self._directory = directory
        self._addresses = directory.nodes[device.name]
        self._arbiter = DeviceArbitration(self._addresses.device_id)
        self._server = GuardedServer([self], directory)
        device.reporter.listener = self._owe_report
        device.reporter.on_progress = self._owe_progress

    @contextlib.asynccontextmanager
    async def listening(self) -> AsyncIterator[None]:
        address, tls = self._addresses.p4runtime, self._directory.tls
        with contextlib.ExitStack() as sockets:
            sockets.callback(self._server.close)
            listener = Listener(
                [tcp_listener(address)], self._server.handshake, most_strangers=MOST_STRANGERS
            )
            sockets.callback(listener.close)
            if tls is None:
                sockets.callback(KeepaliveEcho(address, self._primary_in_reach).close)
            yield

    def _primary_in_reach(self) -> ElectionId | None:
        """An echo would hide from the controller that this node's reports do not get through."""
        primary = self._arbiter.primary
        is_cut_off = primary is not None and self._server.has_no_path_to(primary.connection)
        return None if is_cut_off else self._arbiter.primary_id()

    def __mapping__(self) -> dict[str, Handler]:
        handlers = {
            service.STREAM: self._stream,
            service.WRITE: self._write,
            service.READ: self._read,
            service.SET_PIPELINE: self._set_pipeline,
            service.GET_PIPELINE: self._get_pipeline,
            service.CAPABILITIES: self._capabilities,
        }
        return {
            method.path: Handler(
                functools.partial(self._serve, handler), method.cardinality, method.request, method.response
            )
            for method, handler in handlers.items()
        }

    async def _serve(self, handler: Callable[[_Call], Awaitable[None]], call: _Call) -> None:
        """Checks the caller before any of its message is read, and turns errors into statuses."""
        failure: BaseException | None = None
        try:
            with calls.ending_as_cancelled(call):
                self._require_trust(call)
                await handler(call)
        except* TasukiError as failures:
            failure = failures.exceptions[0]
        if isinstance(failure, TasukiError):
            raise GRPCError(service.status_of(failure), str(failure)) from failure

    def _require_trust(self, call: _Call) -> None:
        connection = self._server.connection_of(call)
        keyring = self._directory.keyring
        if connection is None or not connection.trusted or keyring.has_ended_any(connection.secrets):
            self._require_secret(call)
            if connection is not None:
                connection.trust(keyring.keys.secrets)

    async def _stream(self, call: _Call) -> None:
        client = DeviceClient(call.peer.addr(), self._secrets_proved(call))
        try:
            async with asyncio.TaskGroup() as tasks:
                speaking = tasks.create_task(self._speak(call, client))
                while (request := await _next_request(call)) is not None:
                    self._hear(client, request, tasks)
                speaking.cancel()
        finally:
            if client is self._arbiter.primary:
                self._device.node.lose_controller()
            self._arbiter.leave(client)
            if client.has_last_report:
                self._device.reporter.last_was_read.set()

    def _hear(
        self, client: DeviceClient, request: p4r.StreamMessageRequest, tasks: asyncio.TaskGroup
    ) -> None:
        keyring = self._directory.keyring
        if request.other.type_url == service.CREDENTIAL_URL:
            if proved := service.secrets_proved(
                request.other.value.decode("latin-1"), keyring, self._device.name
            ):
                client.secrets = proved
                client.wake.set()
        elif keyring.has_ended_any(client.secrets):
            raise UnavailableError("The secret with which this stream was opened has ended.")
        elif request.HasField("arbitration"):
            self._check_device(request.arbitration.device_id)
            self._arbiter.bid(client, ElectionId.decode(request.arbitration.election_id))
        elif request.other.type_url == externs.PROBE_URL:
            client.owed_echo = True
            client.wake.set()
        elif request.other.type_url == externs.FEED_URL and client is self._arbiter.primary:
            feed: Feed = externs.unpack(request.other.value, Feed)
            self._device.replicas.feed(feed, functools.partial(_owe_answer, client))
        elif request.other.type_url == externs.CHANGE_URL:
            tasks.create_task(self._change(client, request.other.value))

    async def _change(self, client: DeviceClient, encoded: bytes) -> None:
        """Applies a change from the stream, like a Write.

        Only a client with the secret can be the primary.
        """

        def authorise() -> None:
            if client is not self._arbiter.primary:
                raise ForbiddenError("Only the primary controller may change this node.")

        try:
            authorise()
            await self._device.apply(externs.unpack(encoded, externs.NodeChange), authorise)
        except TasukiError as error:
            client.owed_outcome = externs.pack((service.status_of(error).value, str(error)))
        else:
            client.owed_outcome = _APPLIED
        client.wake.set()

    async def _speak(self, call: _Call, client: DeviceClient) -> None:
        """Sends a client its messages.

        A report is made only when it can be sent, so a slow controller gets fewer reports, and never stale
        ones.
        """
        report = NO_REPORT
        while True:
            await client.wake.wait()
            client.wake.clear()
            if client.displaced:
                raise ConflictError("A newer stream has the same election id.")
            if self._directory.keyring.has_ended_any(client.secrets):
                await _send(call, _ASK_FOR_CREDENTIAL)
                continue
            if client.owed_standing:
                client.owed_standing = False
                await _send(call, p4r.StreamMessageResponse(arbitration=self._arbiter.standing(client)))
            while client.owed_answers:
                answer = any_pb2.Any(type_url=externs.FEED_URL, value=client.owed_answers.popleft())
                await _send(call, p4r.StreamMessageResponse(other=answer))
            if client.owed_report or client.owed_progress:
                report = await self._report(call, client, report)
            if client.owed_outcome:
                outcome = any_pb2.Any(type_url=externs.CHANGE_URL, value=client.owed_outcome)
                client.owed_outcome = None
                await _send(call, p4r.StreamMessageResponse(other=outcome))
            if client.owed_echo:
                client.owed_echo = False
                await _send(call, _ECHO)

    async def _report(self, call: _Call, client: DeviceClient, last: NodeReport) -> NodeReport:
        """Sends a report, unless it can wait or says nothing new. Returns the latest on the stream."""
        is_due, client.owed_report, client.owed_progress = client.owed_report, False, False
        patch = report_patch(last, report := self._device.report())
        if not self._device.is_to_report(last, patch, is_due=is_due):
            return last
        client.owed_echo = False
        packed = any_pb2.Any(type_url=externs.REPORT_URL, value=encode_report(last, patch))
        await _send(call, p4r.StreamMessageResponse(other=packed))
        if report.has_left:
            client.has_last_report = True
            await _send(call, _LEAVING)
        return report

    def _owe_progress(self) -> None:
        if primary := self._arbiter.primary:
            primary.owed_progress = True
            primary.wake.set()

    def _owe_report(self) -> None:
        if primary := self._arbiter.primary:
            primary.owed_report = True
            primary.wake.set()

    async def _write(self, call: _Call) -> None:
        request: p4r.WriteRequest = await self._receive(call)
        authorise = self._authoriser(call, request.election_id)
        await self._device.apply(externs.decode_change(request.updates), authorise)
        await _send(call, p4r.WriteResponse())

    async def _set_pipeline(self, call: _Call) -> None:
        request: p4r.SetForwardingPipelineConfigRequest = await self._receive(call)
        authorise = self._authoriser(call, request.election_id)
        config: DeviceConfig = externs.unpack(request.config.p4_device_config, DeviceConfig)
        if request.action != request.VERIFY_AND_COMMIT:
            raise InputError("The only action on a pipeline is VERIFY_AND_COMMIT.")
        if request.config.cookie.cookie != config.pipeline.number:
            raise InputError("A pipeline's cookie must be its number.")
        await self._device.reprogram(config, authorise)
        await _send(call, p4r.SetForwardingPipelineConfigResponse())

    async def _get_pipeline(self, call: _Call) -> None:
        request: p4r.GetForwardingPipelineConfigRequest = await self._receive(call)
        config = p4r.ForwardingPipelineConfig()
        pipeline = self._device.tables.pipeline
        config.cookie.cookie = pipeline.number
        if request.response_type in (request.ALL, request.P4INFO_AND_COOKIE):
            config.p4info.CopyFrom((await reads.schema(self._device)).p4info)
        if request.response_type in (request.ALL, request.DEVICE_CONFIG_AND_COOKIE):
            config.p4_device_config = externs.pack(pipeline)
        await _send(call, p4r.GetForwardingPipelineConfigResponse(config=config))

    async def _read(self, call: _Call) -> None:
        request: p4r.ReadRequest = await self._receive(call)
        for wanted in request.entities:
            if wanted.extern_entry.extern_type_id == Extern.QUERY:
                self._require_secret(call)
                query: Query = externs.unpack(wanted.extern_entry.entry.value, Query)
                primary = self._arbiter.primary
                if isinstance(query, externs.Order) and not (
                    primary and primary.connection == call.peer.addr()
                ):
                    raise ConflictError("Only the primary controller may give this node an order.")
                found = iter([Extern.QUERY.entity(await reads.answer(self._device, query))])
            else:
                found = await reads.entities(self._device, wanted)
            while batch := list(itertools.islice(found, _ENTITIES_PER_RESPONSE)):
                await _send(call, p4r.ReadResponse(entities=batch))
                await asyncio.sleep(0)  # packets move between the batches of a long read

    @staticmethod
    async def _capabilities(call: _Call) -> None:
        await _next_request(call)
        await _send(call, p4r.CapabilitiesResponse(p4runtime_api_version=service.API_VERSION))

    async def _receive(self, call: _Call) -> Any:
        request = await _next_request(call)
        if request is None:
            raise InputError("The call has no request.")
        self._check_device(request.device_id)
        return request

    def _check_device(self, device_id: int) -> None:
        if device_id != self._addresses.device_id:
            raise NotFoundError(f"This is device {self._addresses.device_id}, not {device_id}.")

    def _authoriser(self, call: _Call, election_id: p4r.Uint128) -> Callable[[], None]:
        """Checks the caller now, and gives a way to check again: it may be deposed while its change loads."""
        self._require_secret(call)
        check = functools.partial(
            self._arbiter.require_primary, call.peer.addr(), ElectionId.decode(election_id)
        )
        check()
        return check

    def _secrets_proved(self, call: _Call) -> tuple[bytes, ...]:
        offered = call.metadata.get(service.AUTHORIZATION, "") if call.metadata else ""
        return service.secrets_proved(str(offered), self._directory.keyring, self._device.name)

    def _require_secret(self, call: _Call) -> None:
        if not self._secrets_proved(call):
            raise ForbiddenError("This takes the cluster's secret.")


def _owe_answer(client: DeviceClient, fed: Fed) -> None:
    client.owed_answers.append(externs.pack(fed))
    client.wake.set()


async def _next_request(call: _Call) -> Any:
    encoded = await calls.receive(call, _LARGEST_REQUEST_BYTES)
    return None if encoded is None else calls.parse(call._recv_type, encoded)


async def _send(call: _Call, message: object) -> None:
    # uvloop raises this for a connection that has just closed. grpclib is about to cancel the call.
    with contextlib.suppress(RuntimeError):
        await call.send_message(message)
