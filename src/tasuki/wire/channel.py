"""Typed messages over one authenticated connection, each in MessagePack behind its length."""

import asyncio
import secrets
import socket
from collections.abc import Callable
from functools import partial
from typing import Any, Generic, TypeVar

import msgspec

from tasuki.wire.directory import Address, Directory
from tasuki.wire.keyring import PROOF_BYTES, Keyring
from tasuki.wire.security import client_context, server_context

Incoming = TypeVar("Incoming")
Outgoing = TypeVar("Outgoing")

_LENGTH_BYTES = 4
_NONCE_BYTES = 16
_READ_AT_ONCE_BYTES = 1 << 20
_MOST_UNSENT_BYTES = 512 << 20
_HANDSHAKE_TIMEOUT_S = 10.0


class Channel(Generic[Incoming, Outgoing]):
    """Every failure, whatever its cause, is an OSError, after which the channel is of no more use.

    It also fails once a rotation has ended the secret that the peer proved.
    """

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, incoming: Any) -> None:
        """`incoming` is the type of the peer's messages: a union of tagged structs."""
        self._reader = reader
        self._writer = writer
        self._decoder: msgspec.msgpack.Decoder[Incoming] = msgspec.msgpack.Decoder(incoming)
        self._unsent: list[bytes] = []
        self._unread = bytearray()
        self._has_lapsed: Callable[[], bool] = lambda: False

    async def dial_handshake(self, keyring: Keyring, listener: str) -> None:
        await self._handshake(keyring, listener, b"dialler", b"listener")

    async def listen_handshake(self, keyring: Keyring, listener: str) -> None:
        await self._handshake(keyring, listener, b"listener", b"dialler")

    def send(self, message: Outgoing) -> None:
        """Queue a message without waiting. Messages sent in one turn of the event loop leave in one write."""
        if not self._unsent:
            asyncio.get_running_loop().call_soon(self.flush)
        body = msgspec.msgpack.encode(message)
        self._unsent += (len(body).to_bytes(_LENGTH_BYTES, "big"), body)

    def flush(self) -> None:
        data, self._unsent = b"".join(self._unsent), []
        if not data or self._writer.is_closing():
            return
        if self._writer.transport.get_write_buffer_size() > _MOST_UNSENT_BYTES or self._has_lapsed():
            self.close()
        else:
            self._writer.write(data)

    async def drain(self) -> None:
        """Send what is queued, and wait until the peer has taken most of it."""
        self.flush()
        await asyncio.sleep(0)
        await self._writer.drain()

    async def receive(self) -> Incoming:
        """Messages that have arrived together share one read, and one look at the keyring."""
        unread = self._unread
        while len(unread) < (end := _LENGTH_BYTES + int.from_bytes(unread[:_LENGTH_BYTES], "big")):
            if not (data := await self._reader.read(_READ_AT_ONCE_BYTES)):
                raise ConnectionError("The peer closed the connection.")
            if self._has_lapsed():
                raise ConnectionError("The secret with which this channel was opened has ended.")
            unread += data
        body = unread[_LENGTH_BYTES:end]
        del unread[:end]
        try:
            return self._decoder.decode(body)
        except msgspec.DecodeError as error:
            raise ConnectionError(f"The peer sent a malformed message: {error}.") from error

    def close(self) -> None:
        """Does not wait for a peer that may never read."""
        self._writer.transport.abort()

    async def _handshake(self, keyring: Keyring, listener: str, role: bytes, peer_role: bytes) -> None:
        """Each end answers the other's nonce. Naming the role keeps a proof from being reflected."""
        async with asyncio.timeout(_HANDSHAKE_TIMEOUT_S):
            nonce = secrets.token_bytes(_NONCE_BYTES)
            self._write(nonce)
            peer_nonce = await self._read(_NONCE_BYTES)
            self._write(keyring.prove(role, listener.encode(), peer_nonce, nonce))
            proof = await self._read(PROOF_BYTES)
            if not (proved := keyring.proved_by(proof, peer_role, listener.encode(), nonce, peer_nonce)):
                raise ConnectionError(f"The peer does not know the secret, or this is not {listener}.")
            self._has_lapsed = partial(keyring.has_ended_any, proved)

    def _write(self, data: bytes) -> None:
        self._unsent.append(data)
        self.flush()

    async def _read(self, size: int) -> bytes:
        try:
            return await self._reader.readexactly(size)
        except asyncio.IncompleteReadError as error:
            raise ConnectionError("The peer closed the connection.") from error


async def dial(name: str, address: Address, directory: Directory, incoming: Any) -> Channel[Any, Any]:
    """A channel to the process `name`, once both ends have shown that they know the secret."""
    streams = await asyncio.open_connection(address.host, address.port, ssl=client_context(directory.tls))
    channel: Channel[Any, Any] = Channel(*streams, incoming)
    try:
        await channel.dial_handshake(directory.keyring, name)
    except BaseException:
        channel.close()
        raise
    return channel


async def accept(name: str, sock: socket.socket, directory: Directory, incoming: Any) -> Channel[Any, Any]:
    """The other end of `dial`, in the process `name`, on a connection that has just come in."""
    loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
    transport, protocol = await loop.connect_accepted_socket(
        lambda: asyncio.StreamReaderProtocol(reader), sock, ssl=server_context(directory.tls)
    )
    channel: Channel[Any, Any] = Channel(
        reader, asyncio.StreamWriter(transport, protocol, reader, loop), incoming
    )
    try:
        await channel.listen_handshake(directory.keyring, name)
    except BaseException:
        channel.close()
        raise
    return channel
