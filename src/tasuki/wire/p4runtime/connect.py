"""Serves one deployment on a plain local port, and adds the caller's credentials to every call.

Whoever is served acts with those credentials, so by default only this process's own user is.
"""

import asyncio
import contextlib
import ipaddress
import signal
import ssl
import weakref
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import uvloop
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.wire.directory import Address
from tasuki.wire.p4runtime import calls
from tasuki.wire.p4runtime.calls import Call, GrpcConnection
from tasuki.wire.p4runtime.relay import TAKE_LEAVE_WITHIN_S, Relay
from tasuki.wire.p4runtime.service import AUTHORIZATION, Method
from tasuki.wire.peers import Origin, certain_origin_of, is_own_user

_DEFAULT_PORTS = {"http": 80, "https": 443}


@dataclass(frozen=True, slots=True)
class Credentials:
    """`urls` are the orchestrators' APIs. For https, `authority` is whom to trust, and else `users`."""

    urls: Sequence[str]
    token: str
    authority: Path | None = None
    users: tuple[int, ...] = ()

    def addresses(self) -> list[Address]:
        parts = map(urlsplit, self.urls)
        return [Address(part.hostname or "", part.port or _DEFAULT_PORTS[part.scheme]) for part in parts]

    def tls(self) -> ssl.SSLContext | None:
        if not any(urlsplit(url).scheme == "https" for url in self.urls):
            return None
        context = ssl.create_default_context(cafile=self.authority)
        context.set_alpn_protocols(["h2"])
        return context


@dataclass(frozen=True, slots=True)
class Guests:
    """Who is served besides this process's user and root, who can both read the token anyway.

    `users` are of this machine. `networks` are for peers elsewhere, or for a kernel that names no users.
    """

    users: tuple[int, ...] = ()
    networks: tuple[ipaddress.IPv4Network | ipaddress.IPv6Network, ...] = ()

    def include(self, origin: Origin) -> bool:
        if isinstance(origin, int):
            return is_own_user(origin) or origin in (0, *self.users)
        return any(ipaddress.ip_address(origin) in network for network in self.networks)


NO_GUESTS = Guests()


class _IdentifiedConnection(GrpcConnection):
    origin: Origin | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        with contextlib.suppress(OSError):  # The peer has already left, or hides its user.
            self.origin = certain_origin_of(transport.get_extra_info("socket"))
        super().connection_made(transport)


@contextlib.asynccontextmanager
async def proxy(
    address: Address,
    credentials: Credentials,
    deployment: str,
    device_id: int = calls.DEFAULT_DEVICE_ID,
    guests: Guests = NO_GUESTS,
) -> AsyncIterator[Address]:
    """Listen while the context lasts. It gives the address, with the port that was chosen if 0 was given."""
    orchestrators, tls = credentials.addresses(), credentials.tls()
    metadata = {
        AUTHORIZATION: f"Bearer {credentials.token}",
        calls.DEPLOYMENT: deployment,
        calls.DEVICE_ID: str(device_id),
    }
    connections: dict[Relay, GrpcConnection] = {}
    relays = weakref.WeakSet[Relay]()  # including relays that are still ending their streams

    def new_connection() -> GrpcConnection:
        relays.add(relay := Relay(orchestrators, tls, credentials.users))

        def end() -> None:
            relay.close()
            del connections[relay]

        async def serve(method: Method, call: Call) -> None:
            if (origin := connection.origin) is None:
                raise GRPCError(Status.PERMISSION_DENIED, "The kernel does not say which user is calling.")
            if not guests.include(origin):
                option = "--allow-user" if isinstance(origin, int) else "--allow-from"
                why = f"This `tasuki connect` serves only its own user. It was not given `{option} {origin}`."
                raise GRPCError(Status.PERMISSION_DENIED, why)
            connection.prove()
            await relay.forward(method, call, metadata)

        connection = connections[relay] = _IdentifiedConnection(serve, end)
        return connection

    server = await asyncio.get_running_loop().create_server(new_connection, address.host, address.port)
    try:
        yield Address(address.host, server.sockets[0].getsockname()[1])
    finally:
        server.close()
        for connection in list(connections.values()):
            connection.close()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(TAKE_LEAVE_WITHIN_S):
                for relay in list(relays):
                    await relay.has_closed.wait()


def run_proxy(
    address: Address,
    credentials: Credentials,
    deployment: str,
    device_id: int,
    *,
    guests: Guests,
    on_listening: Callable[[Address], None],
) -> None:
    """Serve until SIGINT or SIGTERM."""

    async def serve() -> None:
        is_told_to_stop = asyncio.Event()
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, is_told_to_stop.set)
        async with proxy(address, credentials, deployment, device_id, guests) as listening:
            on_listening(listening)
            await is_told_to_stop.wait()

    uvloop.run(serve())
