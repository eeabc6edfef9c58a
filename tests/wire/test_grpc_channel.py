"""A process that is killed resets the connections that it had yet to accept."""

import asyncio
import contextlib
import socket
import struct
import threading

import pytest
import uvloop

from tasuki.errors import UnavailableError
from tasuki.store.backends.etcd import EtcdStore
from tasuki.store.backends.etcd_rpc import EtcdConnection, messages
from tasuki.wire.directory import Address, Directory, NodeAddresses
from tasuki.wire.p4runtime.client import NodeClient
from tasuki.wire.p4runtime.service import ElectionId
from tests.support.keyrings import keyring


@pytest.fixture
def dying_peer():
    def reset_each():
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as connection:
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        (thread := threading.Thread(target=reset_each)).start()
        yield Address(*listener.getsockname())
        listener.shutdown(socket.SHUT_RDWR)
        thread.join()


async def call_node(address):
    directory = Directory({"s0": NodeAddresses(1, address, address)}, {}, {}, keyring())
    client = NodeClient("s0", directory, ElectionId(1, 1))
    async with client.connected():
        await client.receive()


async def call_etcd(address):
    await EtcdStore([str(address)], None).get("head")


@pytest.mark.parametrize("call", [call_node, call_etcd])
def test_a_peer_that_dies_as_it_is_dialled_is_only_unavailable(dying_peer, call):
    async def call_often():
        for _ in range(300):
            with pytest.raises(UnavailableError):
                await call(dying_peer)

    uvloop.run(call_often())


async def test_a_timeout_still_works_in_a_task_that_has_lost_a_call():
    async def hang_up(reader, writer):
        await asyncio.sleep(0.2)
        writer.close()

    async with await asyncio.start_server(hang_up, "127.0.0.1", 0) as server:
        member = EtcdConnection(f"127.0.0.1:{server.sockets[0].getsockname()[1]}", None)
        with pytest.raises(UnavailableError):
            await member.call("KV/Range", messages.RangeRequest(key=b"any"), timeout_s=30)
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(0.01):
            await asyncio.sleep(30)
