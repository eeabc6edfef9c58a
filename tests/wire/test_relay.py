"""A relay ends with its controller's connection, and holds little for it meanwhile."""

import asyncio
import contextlib
import socket
from unittest.mock import Mock

import pytest
from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.wire.directory import Address
from tasuki.wire.p4runtime import calls, connect, relay, service
from tasuki.wire.p4runtime.relay import Relay, _Session
from tests.support.p4runtime import Controller
from tests.support.waiting import PATIENCE_S


async def test_a_closed_relay_seeks_no_leader_for_a_call_that_outlived_it():
    with socket.socket() as nobody:
        nobody.bind(("127.0.0.1", 0))
        closed = Relay([Address(*nobody.getsockname())], None)
        closed.close()
        with pytest.raises(GRPCError) as ended:
            await closed.admit({})
    assert ended.value.status is Status.CANCELLED


@pytest.mark.parametrize("ending", ["the controller leaves", "the proxy stops", "the leader is given up"])
async def test_a_leader_can_tell_a_controller_that_has_left_from_a_relay_that_is_lost(ending, monkeypatch):
    monkeypatch.setattr(relay, "TAKE_LEAVE_WITHIN_S", PATIENCE_S)
    monkeypatch.setattr(connect, "TAKE_LEAVE_WITHIN_S", PATIENCE_S)
    monkeypatch.setattr(relay, "PROBE_TIMEOUT_S", PATIENCE_S)
    has_bid, were_lost, leads = asyncio.Event(), asyncio.Queue(), True

    async def serve(method, call):
        if not leads:
            raise GRPCError(Status.UNAVAILABLE)
        await calls.receive(call)
        if method is not service.STREAM:
            return await calls.send(call, b"")
        has_bid.set()
        try:
            await asyncio.Event().wait()
        finally:
            were_lost.put_nowait(calls.has_lost_its_relay(call))

    loop = asyncio.get_running_loop()
    leader = await loop.create_server(lambda: calls.GrpcConnection(serve, lambda: None), "127.0.0.1")
    credentials = connect.Credentials(["http://{}:{}".format(*leader.sockets[0].getsockname())], "token")
    with contextlib.closing(leader):
        async with asyncio.timeout(PATIENCE_S), contextlib.AsyncExitStack() as stack:
            address = await stack.enter_async_context(
                connect.proxy(Address("127.0.0.1", 0), credentials, "app")
            )
            with Controller(str(address)) as controller:
                controller.send(arbitration={})
                await has_bid.wait()
                if ending == "the controller leaves":
                    controller.close()
                elif ending == "the proxy stops":
                    await stack.aclose()
                else:
                    leads = False
                assert await were_lost.get() == (not leads)


async def test_a_relay_keeps_few_large_packets_for_the_next_leader():
    """A tenant may have 256 streams through one orchestrator."""
    session, packet = _Session(), p4r.StreamMessageRequest(packet={"payload": bytes(120_000)})
    session.requests = asyncio.Queue()
    for _ in range(100):
        session.requests.put_nowait(packet.SerializeToString())

    async def take_all():
        for _ in range(100):
            await session.next_request()

    taking = asyncio.create_task(take_all())
    await asyncio.sleep(0)
    assert 0 < sum(map(len, session.unconfirmed)) < 1 << 20
    while not taking.done():
        session.confirm(session.first_unconfirmed + len(session.unconfirmed))
        await asyncio.sleep(0)
    assert session.first_unconfirmed + len(session.unconfirmed) == 100


@pytest.mark.parametrize(
    ("told", "repeated"), [([Status.NOT_FOUND], None), ([Status.ALREADY_EXISTS, Status.NOT_FOUND], "10")]
)
async def test_a_relay_repeats_to_the_next_leader_only_an_id_that_it_has_seen_held(
    told, repeated, monkeypatch
):
    """A newcomer would otherwise keep a gone primary's id from ever being given up."""

    class Upstream:
        async def __aiter__(self):
            for status in told:
                standing = {"election_id": {"low": 10}, "status": {"code": status.value}}
                yield p4r.StreamMessageResponse(arbitration=standing).SerializeToString()

        async def end(self):
            pass

    session, passing = _Session(responses=asyncio.Queue()), Relay([], None)
    await relay._exchange(session, Upstream(), asyncio.Event())
    monkeypatch.setattr(passing, "_at_leader", seeking := Mock(side_effect=LookupError))
    with pytest.raises(LookupError):
        await passing._join(session, {})
    assert seeking.call_args.args[0].get(calls.HIGHEST_ELECTION_ID) == repeated
