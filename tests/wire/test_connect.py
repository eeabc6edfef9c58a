"""`tasuki connect` lends its token only to its own user, and to the guests that it is given."""

import asyncio
import contextlib
import ipaddress
import socket

import pytest
from grpclib.client import Channel
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.wire.directory import Address
from tasuki.wire.p4runtime import calls, connect, service
from tasuki.wire.peers import certain_origin_of, origin_of
from tests.support.strangers import NOBODY, as_stranger, needs_root

LOOPBACK = ipaddress.ip_network("127.0.0.0/8")


async def call_through_a_proxy(as_user, **options) -> tuple[Status, set[str]]:
    """Returns the call's status, and the tokens that the leader was sent."""
    tokens = set()

    async def serve(_method, call):
        tokens.add(calls.header(call, service.AUTHORIZATION))
        await calls.receive(call)
        await calls.send(call, b"")

    loop, method = asyncio.get_running_loop(), service.WRITE
    leader = await loop.create_server(lambda: calls.GrpcConnection(serve, lambda: None), "127.0.0.1")
    credentials = connect.Credentials(["http://{}:{}".format(*leader.sockets[0].getsockname())], "token")
    async with (
        leader,
        connect.proxy(Address("127.0.0.1", 0), credentials, "app", **options) as address,
        Channel(address.host, address.port, codec=calls.PlainBytes()) as channel,
    ):
        with as_user():
            await channel.__connect__()
        try:
            async with channel.request(method.path, method.cardinality, bytes, bytes) as stream:
                await stream.send_message(b"", end=True)
                await stream.recv_message()
        except GRPCError as error:
            return error.status, tokens
    return Status.OK, tokens


async def test_its_own_user_is_served():
    assert await call_through_a_proxy(contextlib.nullcontext) == (Status.OK, {"Bearer token"})


@needs_root
async def test_another_user_of_the_machine_is_refused():
    assert await call_through_a_proxy(as_stranger) == (Status.PERMISSION_DENIED, set())


@needs_root
@pytest.mark.parametrize(("guest", "status"), [(NOBODY, Status.OK), (NOBODY - 1, Status.PERMISSION_DENIED)])
async def test_another_user_is_served_only_if_named(guest, status):
    guests = connect.Guests((guest,), (LOOPBACK,))
    assert (await call_through_a_proxy(as_stranger, guests=guests))[0] is status


def test_another_machine_is_served_only_from_a_named_network():
    guests = connect.Guests(networks=(ipaddress.ip_network("192.0.2.0/25"),))
    assert guests.include("192.0.2.1")
    assert not any(map(guests.include, ["192.0.2.129", "2001:db8::1"]))
    assert not any(map(connect.NO_GUESTS.include, ["192.0.2.1", "127.0.0.1"]))


@pytest.mark.parametrize("hide", [socket.socket.close, lambda sock: sock.shutdown(socket.SHUT_WR)])
def test_a_local_user_who_hides_from_the_kernels_lookup_does_not_pass_for_a_named_network(hide):
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as peer,
    ):
        hide(peer)
        with server.accept()[0] as connection:
            assert origin_of(connection) == "127.0.0.1"
            with pytest.raises(ConnectionRefusedError):
                certain_origin_of(connection)
