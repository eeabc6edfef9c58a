"""What a controller gets from its relay if a read loses its leader."""

import asyncio
import contextlib

import grpc
import pytest
from finsy.proto import p4r
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.wire.directory import Address
from tasuki.wire.p4runtime import calls, connect, service
from tests.support.known_issues import KnownIssueError, known_issue
from tests.support.p4runtime import Controller

TABLES = [1, 2]
DEPOSED = "It no longer leads."


@pytest.mark.parametrize(
    "sent_first", [0, pytest.param(1, marks=known_issue("The relay cannot resume a read that has begun."))]
)
async def test_a_read_that_loses_its_leader_gives_each_entry_once(sent_first):
    reads = 0

    async def serve(method, call):
        nonlocal reads
        await calls.receive(call)
        if not method.cardinality.server_streaming:
            await calls.send(call, b"")
            return
        if method is service.STREAM:
            await asyncio.Event().wait()
        reads += 1
        for table in TABLES[: sent_first if reads == 1 else None]:
            response = p4r.ReadResponse(entities=[{"table_entry": {"table_id": table}}])
            await calls.send(call, response.SerializeToString())
        if reads == 1:
            raise GRPCError(Status.UNAVAILABLE, DEPOSED)

    loop = asyncio.get_running_loop()
    leader = await loop.create_server(lambda: calls.GrpcConnection(serve, lambda: None), "127.0.0.1")
    credentials = connect.Credentials(["http://{}:{}".format(*leader.sockets[0].getsockname())], "token")
    with contextlib.closing(leader):
        async with connect.proxy(Address("127.0.0.1", 0), credentials, "app") as address:
            with Controller(str(address)) as controller:
                try:
                    found = await asyncio.to_thread(controller.read, p4r.TableEntry())
                except grpc.RpcError as error:
                    if error.details() != DEPOSED:
                        raise
                    raise KnownIssueError from error
    assert [each.table_id for each in found] == TABLES
