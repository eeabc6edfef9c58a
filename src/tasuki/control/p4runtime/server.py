"""Authenticates P4Runtime calls. The leader answers them, and a follower forwards them to the leader."""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping

from cachetools import TTLCache
from fastapi import HTTPException
from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki import api, errors
from tasuki.control.http import access, operator_tokens
from tasuki.control.http.context import ServerContext
from tasuki.control.leading.leader import Leader
from tasuki.control.p4runtime import batches, configs, missing, ports, reads, streams
from tasuki.control.p4runtime.switch import STALL_S, Controllers, Pipelines, TenantSwitch
from tasuki.p4runtime.arbitration import Arbitration
from tasuki.p4runtime.values import invalid
from tasuki.rollout.intent import tenancy
from tasuki.values.digests import digest
from tasuki.wire.p4runtime import calls, service
from tasuki.wire.p4runtime.calls import Call, GrpcConnection
from tasuki.wire.p4runtime.relay import RETURN_WITHIN_S, Relay
from tasuki.wire.p4runtime.service import AUTHORIZATION, Method
from tasuki.wire.security import client_context

_PASSED_ON = (AUTHORIZATION, calls.DEPLOYMENT, calls.DEVICE_ID)
_MOST_REASONS = 5
_STATUSES: Mapping[type[Exception], Status] = {
    api.RefusedError: Status.RESOURCE_EXHAUSTED,
    errors.QuotaError: Status.RESOURCE_EXHAUSTED,
    errors.InputError: Status.INVALID_ARGUMENT,
    errors.NotFoundError: Status.NOT_FOUND,
    errors.EndedTokenError: Status.UNAUTHENTICATED,
    errors.ForbiddenError: Status.PERMISSION_DENIED,
    errors.ConflictError: Status.FAILED_PRECONDITION,
    errors.UnavailableError: Status.UNAVAILABLE,
}


async def _capabilities(switch: TenantSwitch, call: Call) -> None:
    request = calls.parse(p4r.CapabilitiesRequest, await calls.receive_request(call))
    switch.require_device(request.device_id or switch.device_id)
    await calls.send(call, p4r.CapabilitiesResponse(p4runtime_api_version=service.API_VERSION))


_HANDLERS: Mapping[Method, Callable[[TenantSwitch, Call], Awaitable[None]]] = {
    service.STREAM: streams.serve,
    service.WRITE: batches.write,
    service.READ: reads.read,
    service.SET_PIPELINE: configs.set_pipeline,
    service.GET_PIPELINE: configs.get_pipeline,
    service.CAPABILITIES: _capabilities,
    calls.GNMI_CAPABILITIES: ports.capabilities,
    calls.GET_PORTS: ports.get,
    calls.WATCH_PORTS: ports.subscribe,
}
# These calls bypass the tenant's queue: they are long-lived, or they tell a relay that the leader is alive.
_NEVER_QUEUED = (*calls.LASTING, service.CAPABILITIES)
_CHANGES = (service.WRITE, service.SET_PIPELINE)
_READS = (
    *(service.READ, service.GET_PIPELINE, service.CAPABILITIES),
    *(calls.GNMI_CAPABILITIES, calls.GET_PORTS, calls.WATCH_PORTS),
)


class P4RuntimeServer:
    """One orchestrator's P4Runtime server. Only its roles' highest election ids and configs are stored."""

    def __init__(self, server: ServerContext) -> None:
        self._server = server
        self._pipelines = Pipelines()
        # A deployment's controllers are forgotten with their last call, as a switch forgets when it restarts.
        self._controllers: dict[tuple[int, str], Controllers] = {}
        self._calls_to: Counter[tuple[int, str]] = Counter()
        self._calls_by: Counter[tuple[str, str]] = Counter()
        self._awaited_until_s: TTLCache[tuple[int, str], float] = TTLCache(math.inf, RETURN_WITHIN_S)

    def new_connection(self, on_admitted: Callable[[], None], on_end: Callable[[], None]) -> GrpcConnection:
        """Set up a connection. `on_admitted` is called whenever one of its calls shows a valid token."""
        directory = self._server.settings.directory
        relay = Relay(list(directory.orchestrators.values()), client_context(directory.tls))

        def admitted() -> None:
            connection.prove()
            on_admitted()

        async def serve(method: Method, call: Call) -> None:
            try:
                await self._serve(method, call, relay, admitted)
            except HTTPException as full_queue:
                raise GRPCError(Status.RESOURCE_EXHAUSTED, full_queue.detail) from None
            except errors.TasukiError as error:
                status = next(
                    (s for kind, s in _STATUSES.items() if isinstance(error, kind)), Status.INTERNAL
                )
                raise GRPCError(status, _explanation(error)) from error

        def end() -> None:
            relay.close()
            on_end()

        connection = GrpcConnection(serve, end)
        return connection

    async def _serve(self, method: Method, call: Call, relay: Relay, on_admitted: Callable[[], None]) -> None:
        token, leader = access.bearer_token(calls.header(call, AUTHORIZATION)), self._server.leader
        if not access.may_be_known(self._server, token):
            raise _unknown_token()
        if leader is None:
            if calls.header(call, calls.RELAYED):
                raise errors.UnavailableError(f"{self._server.settings.name} does not lead.")
            metadata = {name: value for name in _PASSED_ON if (value := calls.header(call, name))}
            await relay.admit(metadata)
            on_admitted()
            await self._pass_on(method, call, relay, metadata)
            return

        began_s = time.monotonic()
        is_a_probe = method is service.CAPABILITIES and calls.header(call, calls.RELAYED)
        with self._probed(leader, call, token) if is_a_probe else contextlib.nullcontext():
            await leader.term.confirm()
        await operator_tokens.store_ends(leader, self._server.settings.directory.keyring.keys)
        if (caller := access.caller_with(self._server, leader.situation(), token)) is None:
            await leader.store_expiries()
            raise _unknown_token()
        if caller.role != "write" and (caller.role != "read" or method not in _READS):
            raise errors.ForbiddenError(f"The token {caller.name} has only the role {caller.role}.")
        on_admitted()
        arrived_s = leader.situation().now_s - (time.monotonic() - began_s)
        context = access.RequestContext(
            caller, self._server, leader, access.FreshSituation(), arrived_s, token
        )
        if not (name := calls.header(call, calls.DEPLOYMENT)):
            raise invalid(f"Name a deployment in the call's metadata, as `{calls.DEPLOYMENT}`.")
        try:
            deployment = context.find(name)
        except errors.NotFoundError:
            if method in _CHANGES:
                async with context.lasting(), self._turn(context.tenant, method):
                    await missing.turn_down_call(context, name, call, is_a_write=method is service.WRITE)
            raise
        async with context.lasting(), self._controllers_of(leader, deployment.id) as controllers:
            first_sent_s = began_s - age_s if (age_s := calls.age_s(call)) else None
            switch = TenantSwitch(
                context, deployment, _device_id(call), controllers, self._pipelines, first_sent_s
            )
            key = calls.header(call, calls.IDEMPOTENCY_KEY) if method in _CHANGES else None
            with leader.entries.keeping_receipt(None, key):
                async with self._turn(_queue_of(switch, method, call), method, deployment.id):
                    await _HANDLERS[method](switch, call)

    @contextlib.contextmanager
    def _probed(self, leader: Leader, call: Call, token: str) -> Iterator[None]:
        """Handle a relay's probe, and note a stall if the store delays or fails it.

        The relay then ends its streams, although its controller has not left.
        """

        def note_stall() -> None:
            if (caller := access.caller_with(self._server, leader.situation(), token)) is None:
                return
            name = tenancy.full_name(caller.tenant, calls.header(call, calls.DEPLOYMENT))
            for (epoch, deployment), controllers in self._controllers.items():
                found = leader.state.deployments.get(deployment)
                if epoch == leader.term.epoch and found and found.name == name:
                    controllers.note_stall(time.monotonic())

        began_s, timer = time.monotonic(), asyncio.get_running_loop().call_later(STALL_S, note_stall)
        try:
            yield
        except errors.UnavailableError:
            note_stall()
            raise
        except asyncio.CancelledError:
            # The probe may have spent the other half of `STALL_S` in transit.
            if time.monotonic() > began_s + STALL_S / 2:
                note_stall()
            raise
        finally:
            timer.cancel()
            if time.monotonic() > began_s + STALL_S:
                note_stall()

    async def _pass_on(self, method: Method, call: Call, relay: Relay, metadata: Mapping[str, str]) -> None:
        """A relay holds each request whole, so a tenant's calls are counted and take turns here too."""
        token = access.bearer_token(metadata[AUTHORIZATION])
        if self._server.settings.directory.keyring.is_operators(token):
            await relay.forward(method, call, metadata)
            return
        holder = digest(token.encode())  # Only the leader knows which tenant has the token.
        async with self._turn(holder, method):
            await relay.forward(method, call, metadata)

    def _turn(
        self, tenant: str | None, method: Method, deployment: str = ""
    ) -> contextlib.AbstractAsyncContextManager[object]:
        """Every call is bounded by its tenant's queue, or by a count. The operator's are by deployment."""
        if method in _NEVER_QUEUED:
            return self._counted((tenant or deployment, "streams" if method in calls.LASTING else "calls"))
        return self._server.queues.turn(tenant, is_read=method not in _CHANGES)

    @contextlib.asynccontextmanager
    async def _counted(self, owner_and_kind: tuple[str, str]) -> AsyncIterator[None]:
        if self._calls_by[owner_and_kind] >= (most := calls.MOST_LASTING_CALLS):
            raise errors.QuotaError(f"A tenant may have {most} such {owner_and_kind[1]} open at once.")
        self._calls_by[owner_and_kind] += 1
        try:
            yield
        finally:
            self._calls_by[owner_and_kind] -= 1
            if not self._calls_by[owner_and_kind]:
                del self._calls_by[owner_and_kind]

    @contextlib.asynccontextmanager
    async def _controllers_of(self, leader: Leader, deployment: str) -> AsyncIterator[Controllers]:
        switch = leader.term.epoch, deployment
        if switch not in self._controllers:
            self._controllers[switch] = self._inherit(leader, deployment)
        self._calls_to[switch] += 1
        try:
            yield self._controllers[switch]
        finally:
            self._calls_to[switch] -= 1
            if not self._calls_to[switch]:
                del self._calls_to[switch]
                self._forget(leader, deployment, self._controllers.pop(switch))

    def _inherit(self, leader: Leader, deployment: str) -> Controllers:
        """Begin with the stored election ids, while their holders may still be on their way back."""
        until_s = self._awaited_until_s.get((leader.term.epoch, deployment), leader.began_s + RETURN_WITHIN_S)
        stored, arbiter = leader.entries, Arbitration()
        if time.monotonic() < until_s:
            arbiter = Arbitration(
                stored.election_ids(deployment),
                vacant=stored.vacant_roles(deployment),
                configs=stored.role_configs(deployment),
                until_s=until_s,
            )
        return Controllers(arbiter, inherited_until_s=until_s)

    def _forget(self, leader: Leader, deployment: str, controllers: Controllers) -> None:
        """Forget the election ids of controllers that have left, unless they may be coming back."""
        now_s, switch = time.monotonic(), (leader.term.epoch, deployment)
        if controllers.were_cut_off(now_s):
            self._awaited_until_s[switch] = now_s + RETURN_WITHIN_S
            return
        until_s = max(controllers.inherited_until_s, controllers.awaited_until_s)
        if awaited := controllers.arbiter.awaited_ids() if now_s < until_s else {}:
            self._awaited_until_s[switch] = until_s
        role_configs = controllers.arbiter.configs() if now_s < until_s else {}
        with contextlib.suppress(errors.NotFoundError):
            leader.entries.note_election_ids(deployment, awaited, frozenset(), role_configs)


def _queue_of(switch: TenantSwitch, method: Method, call: Call) -> str | None:
    """Repeats queue apart, since their tenant's other writes may wait for one, or displace its receipt."""
    tenant, key = switch.context.tenant, calls.header(call, calls.IDEMPOTENCY_KEY)
    if tenant and method in _CHANGES and switch.leader.entries.has_receipt(switch.found, key):
        return f"repeats of {tenant}"
    return switch.context.queue()


def _explanation(error: errors.TasukiError) -> str:
    """A refusal's message has only its first reason."""
    others = error.reasons[1:_MOST_REASONS] if isinstance(error, api.RefusedError) else ()
    return " ".join(map(calls.shortened, [str(error), *(reason.message for reason in others)]))


def _device_id(call: Call) -> int:
    written = calls.header(call, calls.DEVICE_ID) or str(calls.DEFAULT_DEVICE_ID)
    if not written.isdecimal() or len(written) > 20 or int(written) >> 64:
        raise invalid(f"`{calls.DEVICE_ID}` is a number of 64 bits.")
    return int(written)


def _unknown_token() -> GRPCError:
    return GRPCError(Status.UNAUTHENTICATED, "Send a known token, as `authorization: Bearer TOKEN`.")
