"""A relay ends with its controller's connection, and holds little for it meanwhile."""

import asyncio
import socket

import pytest
from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.wire.directory import Address
from tasuki.wire.p4runtime.relay import Relay, _Session


async def test_a_closed_relay_seeks_no_leader_for_a_call_that_outlived_it():
    with socket.socket() as nobody:
        nobody.bind(("127.0.0.1", 0))
        relay = Relay([Address(*nobody.getsockname())], None)
        relay.close()
        with pytest.raises(GRPCError) as ended:
            await relay.admit({})
    assert ended.value.status is Status.CANCELLED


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
