"""Calls that wait, are not read or were cancelled hold up no other call, and no relay's probe."""

import asyncio
import contextlib

import pytest
from grpclib.const import Status
from grpclib.exceptions import GRPCError
from h2.connection import H2Connection

from tasuki.net.grpc_channel import GrpcChannel
from tasuki.wire.directory import Address
from tasuki.wire.p4runtime import calls, connect, relay, service, stalls
from tests.support.waiting import PATIENCE_S

OVER_A_WINDOW = bytes(300 << 10)


class Leader:
    """Answers probes and writes. Reads never end, and while `is_taking` is clear, writes wait unread."""

    def __init__(self):
        self.is_taking, self.begun, self.connections = asyncio.Event(), asyncio.Queue(), []
        self.probes = asyncio.Queue()

    def connect(self):
        self.connections.append(connection := calls.GrpcConnection(self._serve, lambda: None))
        asyncio.get_running_loop().call_later(0.01, connection.prove)
        return connection

    async def until_begun(self, count):
        for _ in range(count):
            await self.begun.get()

    async def _serve(self, method, call):
        (self.probes if method is service.CAPABILITIES else self.begun).put_nowait(method)
        if method is service.WRITE:
            await self.is_taking.wait()
        await calls.receive(call)
        while method is service.READ:
            await calls.send(call, OVER_A_WINDOW)
        await calls.send(call, b"done")


@contextlib.asynccontextmanager
async def channel_to(leader, *, relayed, bytes_per_s=None):
    async with asyncio.timeout(PATIENCE_S), contextlib.AsyncExitStack() as stack:
        server = await asyncio.get_running_loop().create_server(leader.connect, "127.0.0.1")
        address = Address(*stack.enter_context(contextlib.closing(server)).sockets[0].getsockname())
        if bytes_per_s:
            address = await stack.enter_async_context(slow_link(address, bytes_per_s))
        if relayed:
            credentials = connect.Credentials([f"http://{address}"], "token")
            proxy = connect.proxy(Address("127.0.0.1", 0), credentials, "app")
            address = await stack.enter_async_context(proxy)
        channel = GrpcChannel(
            address.host, address.port, None, codec=calls.PlainBytes(), config=calls.WINDOWS
        )
        stack.callback(channel.close)
        await ask(channel, service.CAPABILITIES)
        yield channel


@contextlib.asynccontextmanager
async def slow_link(address, bytes_per_s):
    async def carry(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                writer.write(data)
                await asyncio.sleep(len(data) / bytes_per_s)

    async def join(near_reader, near_writer):
        far_reader, far_writer = await asyncio.open_connection(address.host, address.port)
        await asyncio.gather(carry(near_reader, far_writer), carry(far_reader, near_writer))

    with contextlib.closing(await asyncio.start_server(join, "127.0.0.1", limit=8 << 20)) as server:
        yield Address(*server.sockets[0].getsockname())


async def ask(channel, method, request=b""):
    async with channel.request(method.path, method.cardinality, bytes, bytes) as stream:
        await stream.send_message(request, end=True)
        return await stream.recv_message()


@contextlib.contextmanager
def left_unread(channel, method, count):
    async def open_one():
        async with channel.request(method.path, method.cardinality, bytes, bytes) as stream:
            await (stream.send_request() if method is service.STREAM else stream.send_message(b"", end=True))
            await asyncio.Event().wait()

    tasks = [asyncio.create_task(open_one()) for _ in range(count)]
    try:
        yield
    finally:
        for task in tasks:
            task.cancel()


both_ways = pytest.mark.parametrize("relayed", [False, True], ids=["straight", "relayed"])


@both_ways
async def test_writes_that_wait_for_their_turns_hold_up_no_other_call(relayed):
    async with channel_to(leader := Leader(), relayed=relayed) as channel:
        writes = asyncio.gather(*(ask(channel, service.WRITE, OVER_A_WINDOW) for _ in range(40)))
        await leader.until_begun(40)
        for _ in range(20):
            assert await ask(channel, service.SET_PIPELINE, OVER_A_WINDOW) == b"done"
        leader.is_taking.set()
        assert await writes == [b"done"] * 40
    assert len(leader.connections) == 1


@both_ways
@pytest.mark.parametrize(
    ("method", "count"), [(service.READ, 20), (service.STREAM, 256)], ids=["reads", "streams"]
)
async def test_calls_that_nobody_reads_hold_up_no_other_call(relayed, method, count):
    async with channel_to(leader := Leader(), relayed=relayed) as channel:
        with left_unread(channel, method, count):
            await leader.until_begun(count)
            for _ in range(100):
                assert await ask(channel, service.GET_PIPELINE) == b"done"
    assert len(leader.connections) == 1


async def test_a_relay_probes_its_leader_however_many_calls_wait(monkeypatch):
    monkeypatch.setattr(relay, "PROBE_EVERY_S", 0.05)
    async with channel_to(leader := Leader(), relayed=True) as channel:
        writes = asyncio.gather(*(ask(channel, service.WRITE) for _ in range(500)))
        await leader.until_begun(100)
        for _ in range(leader.probes.qsize() + 20):
            await leader.probes.get()
        leader.is_taking.set()
        assert await writes == [b"done"] * 500
    assert len(leader.connections) == 1


async def test_a_relay_keeps_a_leader_whose_probe_is_behind_batches_on_a_slow_link():
    leader = Leader()
    leader.is_taking.set()
    async with channel_to(leader, relayed=True, bytes_per_s=600_000) as channel:
        writes = asyncio.gather(*(ask(channel, service.WRITE, bytes(200_000)) for _ in range(16)))
        assert await writes == [b"done"] * 16
    assert len(leader.connections) == 1


@both_ways
async def test_a_large_call_that_is_turned_down_unread_gets_its_status(relayed):
    class Refusing(Leader):
        async def _serve(self, method, call):
            if method is service.WRITE:
                raise GRPCError(Status.RESOURCE_EXHAUSTED)
            await super()._serve(method, call)

    async with channel_to(Refusing(), relayed=relayed) as channel:
        with pytest.raises(GRPCError) as refusal:
            await ask(channel, service.WRITE, bytes(5 << 20))
    assert refusal.value.status is Status.RESOURCE_EXHAUSTED


async def test_a_call_that_is_cancelled_before_it_begins_leaves_nothing_behind():
    server = await asyncio.get_running_loop().create_server((leader := Leader()).connect, "127.0.0.1")
    _, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
    client = H2Connection()
    client.initiate_connection()
    for method in [service.WRITE] * 50 + [service.CAPABILITIES]:
        pseudo = {":method": "POST", ":scheme": "http", ":authority": "leader", ":path": method.path}
        headers = {**pseudo, "content-type": "application/grpc", "te": "trailers"}
        client.send_headers(stream := client.get_next_available_stream_id(), list(headers.items()))
        if method is service.WRITE:
            client.send_data(stream, bytes(100))
            client.reset_stream(stream)
    with contextlib.closing(server), contextlib.closing(writer):
        writer.write(client.data_to_send())
        await asyncio.wait_for(leader.probes.get(), PATIENCE_S)
        await asyncio.sleep(0.1)
        assert list(leader.connections[0]._http2.processor.streams) == [stream]


async def test_the_requests_of_a_silent_sender_keep_their_turns_for_one_wait_in_all(monkeypatch):
    monkeypatch.setattr(stalls, "LOOK_EVERY_S", 0.01)
    turn, outcomes = asyncio.Lock(), asyncio.Queue()

    class TakingTurns(Leader):
        async def _serve(self, method, call):
            if method is not service.WRITE:
                return await super()._serve(method, call)
            async with turn:
                with pytest.raises(GRPCError) as ended:
                    await calls.receive_request(call)
                monkeypatch.setattr(stalls, "LOOK_EVERY_S", PATIENCE_S)
                outcomes.put_nowait(ended.value.status)
                raise ended.value

    async with channel_to(TakingTurns(), relayed=False) as channel, contextlib.AsyncExitStack() as opened:
        async with turn:
            for _ in range(5):
                request = channel.request(service.WRITE.path, service.WRITE.cardinality, bytes, bytes)
                stream = await opened.enter_async_context(request)
                await stream.send_request()
                await stream._stream.send_data(b"\0\0\0\0\x09half")
            await ask(channel, service.CAPABILITIES)
        assert [await outcomes.get() for _ in range(5)] == [Status.UNAVAILABLE] * 5
        opened.pop_all()
