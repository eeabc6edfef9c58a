"""The messages between a proxy and its parent, each pickled behind its length."""

import asyncio
import pickle
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, cast

BEAT_EVERY_S = 0.1
_LENGTH_BYTES = 4


class ProxyCall(NamedTuple):
    """Call a method of `Store`."""

    number: int
    method: str
    arguments: tuple[object, ...]
    options: Mapping[str, object]


class ScanPart(NamedTuple):
    """Some pairs of a scan's result. Other calls' answers go in between the parts."""

    number: int
    pairs: dict[str, bytes]


class ProxyAnswer(NamedTuple):
    """What a call has returned or raised. For a scan, that is its last pairs."""

    number: int
    outcome: object


class ProxyBeat(NamedTuple):
    """The proxy is alive, and a call still waits for the store."""


class Pipe(asyncio.Protocol):
    """One end of the connection. A message is handled in the turn of the event loop in which it arrives."""

    def __init__(self, on_message: Callable[[Any], None], on_end: Callable[[], None]) -> None:
        self._on_message, self._on_end = on_message, on_end
        self._unread = bytearray()
        self.has_room = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.has_room.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self._on_end()

    def pause_writing(self) -> None:
        self.has_room.clear()

    def resume_writing(self) -> None:
        self.has_room.set()

    def data_received(self, data: bytes) -> None:
        unread = self._unread
        unread += data
        while len(unread) >= (end := _LENGTH_BYTES + int.from_bytes(unread[:_LENGTH_BYTES])):
            message = pickle.loads(unread[_LENGTH_BYTES:end])
            del unread[:end]
            self._on_message(message)

    def send(self, message: ProxyCall | ScanPart | ProxyAnswer | ProxyBeat) -> None:
        if not self._transport.is_closing():
            body = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
            self._transport.write(len(body).to_bytes(_LENGTH_BYTES) + body)

    def close(self) -> None:
        self._transport.abort()
