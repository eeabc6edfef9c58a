"""How a gRPC call is read, and how it ends."""

import asyncio
import contextlib
import gzip
from unittest.mock import AsyncMock, Mock

import pytest
from grpclib.const import Status
from grpclib.exceptions import GRPCError

from tasuki.wire.p4runtime import calls
from tests.support.p4runtime import Controller
from tests.support.waiting import PATIENCE_S

WHOLE = gzip.compress(b"message", mtime=0)


@pytest.mark.parametrize("body", [b"", b"snappy", WHOLE[:-1], WHOLE + WHOLE], ids=range(4))
async def test_a_compressed_message_that_is_not_one_whole_stream_is_an_error(body):
    frame = b"\1" + len(body).to_bytes(4)
    with pytest.raises(GRPCError) as raised:
        await calls.receive(Mock(_stream=Mock(recv_data=AsyncMock(side_effect=[frame, body]))))
    assert raised.value.status is Status.UNIMPLEMENTED


async def test_a_handler_that_fails_just_as_its_caller_leaves_logs_no_traceback(caplog):
    handlers = asyncio.Queue()

    async def serve(_method, _call):
        handlers.put_nowait(asyncio.current_task())
        with contextlib.suppress(asyncio.CancelledError):  # So does a task group of which a task has failed.
            await asyncio.Event().wait()
        raise GRPCError(Status.UNAVAILABLE)

    loop = asyncio.get_running_loop()
    server = await loop.create_server(lambda: calls.GrpcConnection(serve, lambda: None), "127.0.0.1")
    with contextlib.closing(server), Controller("{}:{}".format(*server.sockets[0].getsockname())) as caller:
        async with asyncio.timeout(PATIENCE_S):
            caller.send(arbitration={})
            handler = await handlers.get()
            caller._stream.cancel()
            await asyncio.wait([handler])
    assert not [record for record in caplog.records if record.exc_info]
