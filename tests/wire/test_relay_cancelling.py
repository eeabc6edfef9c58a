"""A stream that its controller has cancelled is never opened again, even if the leader died just then."""

import asyncio
from unittest.mock import Mock

from grpclib.const import Status
from grpclib.exceptions import GRPCError, StreamTerminatedError
from grpclib.utils import Wrapper

from tasuki.wire.p4runtime import calls
from tasuki.wire.p4runtime.relay import Relay


async def test_a_stream_that_is_cancelled_as_its_leader_dies_ends(monkeypatch):
    happenings = asyncio.Queue()

    async def join_a_leader_that_dies_with_the_call(*_):
        happenings.put_nowait("joined")
        try:
            await asyncio.Event().wait()
        finally:
            if errors:
                raise errors.pop()

    async def forward():
        with call._stream.wrapper:  # As grpclib's server runs a handler.
            await relay._forward_stream(call, {})

    monkeypatch.setattr(calls, "receive", lambda _: asyncio.Event().wait())
    errors, call, relay = [GRPCError(Status.UNAVAILABLE)], Mock(), Relay((), None)
    call._stream.wrapper, relay._join = Wrapper(), join_a_leader_that_dies_with_the_call
    handler = asyncio.create_task(forward())
    handler.add_done_callback(lambda _: happenings.put_nowait(type(handler.exception())))
    await happenings.get()
    call._stream.wrapper.cancel(StreamTerminatedError())
    assert await happenings.get() is StreamTerminatedError
