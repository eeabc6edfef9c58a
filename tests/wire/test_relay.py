"""A relay ends with its controller's connection, and holds little for it meanwhile."""

import asyncio
import contextlib
import copy
import socket
from unittest.mock import AsyncMock, Mock

import pytest
from finsy.proto import gnmi, p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.p4runtime.arbitration import PRIMARY_IS_AWAITED
from tasuki.wire.directory import Address
from tasuki.wire.p4runtime import calls, connect, relay, service, subscriptions
from tasuki.wire.p4runtime.relay import Relay, _RelayedStream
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
    session, packet = _RelayedStream(), p4r.StreamMessageRequest(packet={"payload": bytes(120_000)})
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

    session, passing = _RelayedStream(responses=asyncio.Queue()), Relay([], None)
    await relay._exchange(session, Upstream(), asyncio.Event())
    monkeypatch.setattr(passing, "_at_leader", seeking := Mock(side_effect=LookupError))
    with pytest.raises(LookupError):
        await passing._join(session, {})
    assert seeking.call_args.args[0].get(calls.HIGHEST_ELECTION_ID) == repeated


async def test_a_backup_is_told_nothing_of_a_primary_that_is_awaited_and_returns():
    held = p4r.MasterArbitrationUpdate(election_id={"low": 10}, status={"code": Status.ALREADY_EXISTS.value})
    awaited = copy.copy(held)
    held.role.config.value, awaited.status.message = b"rights", PRIMARY_IS_AWAITED

    async def told(session, *standings) -> int:
        async def answers(_):
            for each in standings:
                yield p4r.StreamMessageResponse(arbitration=each).SerializeToString()

        await relay._exchange(session, AsyncMock(__aiter__=answers), asyncio.Event())
        return session.responses.qsize()

    backup, newcomer = _RelayedStream(responses=asyncio.Queue()), _RelayedStream(responses=asyncio.Queue())
    assert [await told(backup, held), await told(backup, awaited, held)] == [1, 1]
    assert (await told(newcomer, awaited), newcomer.primarys_id) == (1, None)


async def test_no_call_waits_for_a_stream_that_has_ended_and_is_not_read(monkeypatch):
    passing, ended = Relay([], None), asyncio.Queue()

    async def lose_the_leader(session, _metadata):
        await session.pass_on([b""], {})
        session.is_in_place.clear()
        ended.put_nowait(session)

    monkeypatch.setattr(passing, "_join", lose_the_leader)
    for side in ("_hear", "_speak"):
        monkeypatch.setattr(relay, side, lambda *_: asyncio.Event().wait())
    stream = asyncio.create_task(passing._forward_stream(Mock(), {}))
    try:
        assert (await ended.get()).is_in_place.is_set() and not stream.done()
    finally:
        stream.cancel()


async def test_a_subscription_outlasts_any_number_of_leaders_that_each_answer_it(monkeypatch):
    passing, terms = Relay([], None), []

    async def answers(_):
        yield gnmi.SubscribeResponse(sync_response=True).SerializeToString()
        terms.append("answered")
        if len(terms) < 4:
            raise GRPCError(Status.UNAVAILABLE)

    leader = Mock(call=lambda *_: contextlib.nullcontext(AsyncMock(__aiter__=answers)))
    monkeypatch.setattr(relay, "PATIENCE_S", 0.0)
    monkeypatch.setattr(passing, "_at_leader", lambda _: contextlib.nullcontext(leader))
    await passing._watch_ports(Mock(_stream=Mock(wrapper=None)), {}, subscriptions.PortNumbers())
    assert len(terms) == 4
