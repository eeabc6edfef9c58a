import asyncio
import contextlib
import socket

import pytest

from tasuki.wire.channel import Channel, dial
from tasuki.wire.directory import Address, Directory
from tests.support.keyrings import keyring, keyring_in


@pytest.fixture
async def echo():
    async def serve(reader, writer):
        with contextlib.closing(Channel(reader, writer, bytes)) as channel, contextlib.suppress(OSError):
            await channel.listen_handshake(keyring(), "echo")
            while True:
                channel.send(await channel.receive())

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        yield Address(*server.sockets[0].getsockname())


def knowing(secret):
    return Directory({}, {}, {}, keyring(secret))


async def test_messages_of_any_size_arrive_whole_and_in_order(echo):
    messages = [b"", b"x" * 5_000_000, b"last"]
    with contextlib.closing(await dial("echo", echo, knowing(b"secret"), bytes)) as channel:
        for message in messages:
            channel.send(message)
        assert [await channel.receive() for _ in messages] == messages


@pytest.mark.parametrize(("name", "secret"), [("echo", b"guess"), ("another", b"secret")])
async def test_a_wrong_secret_or_a_wrong_listener_is_refused(echo, name, secret):
    with pytest.raises(ConnectionError):
        await dial(name, echo, knowing(secret), bytes)


async def test_a_message_of_the_wrong_type_ends_the_channel(echo):
    with contextlib.closing(await dial("echo", echo, knowing(b"secret"), bytes)) as channel:
        channel.send(7)
        with pytest.raises(ConnectionError):
            await channel.receive()


@pytest.mark.parametrize("is_incoming", [True, False])
async def test_a_channel_carries_nothing_once_its_secret_has_ended(tmp_path, is_incoming):
    own, peer = [Channel(*await asyncio.open_connection(sock=end), bytes) for end in socket.socketpair()]
    sender, receiver = (peer, own) if is_incoming else (own, peer)
    with contextlib.closing(own), contextlib.closing(peer):
        keys = keyring_in(tmp_path / "keys", b"old", b"new")
        await asyncio.gather(own.listen_handshake(keys, "own"), peer.dial_handshake(keyring(b"old"), "own"))
        (tmp_path / "keys").unlink()
        sender.send(b"a lost file is no rotation")
        assert await receiver.receive() == b"a lost file is no rotation"
        keyring_in(tmp_path / "keys", b"new")
        sender.send(b"late")
        with pytest.raises(ConnectionError):
            await receiver.receive()
