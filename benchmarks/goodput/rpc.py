"""The two ends of RPCs over TCP, which `measure` runs on its hosts.

python -m benchmarks.goodput.rpc              serves
python -m benchmarks.goodput.rpc SERVER_IP    reads a list of `Call`s from each line; answers with a `Timing`
"""

import asyncio
import contextlib
import socket
import struct
import sys
import time
from dataclasses import dataclass

import msgspec

PORT = 5000
CONNECTIONS = 8
_PIECE_BYTES = 1000
SIZES = struct.Struct("!II")
"""A request begins with its own size, and that of the reply."""


@dataclass(frozen=True, slots=True)
class Call:
    due_s: float
    request_bytes: int
    reply_bytes: int


@dataclass(frozen=True, slots=True)
class Timing:
    """For each call, from when it was due until its reply's last byte. Waiting for a connection counts.

    Until `busy_s`, when the last call got its connection, `busy_bytes` had arrived. After that the link may
    idle while one connection sits out a timeout, which says nothing about its goodput.
    """

    completion_s: list[float]
    busy_s: float
    busy_bytes: int


def _tcp_socket() -> socket.socket:
    """asyncio turns Nagle's algorithm off for it, as RPC libraries do."""
    sock = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    return sock


async def serve() -> None:
    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError):
            while True:
                request_bytes, reply_bytes = SIZES.unpack(await reader.readexactly(SIZES.size))
                await reader.readexactly(request_bytes - SIZES.size)
                writer.write(bytes(reply_bytes))

    listener = _tcp_socket()
    listener.bind(("", PORT))
    await asyncio.start_server(answer, sock=listener)
    print(flush=True)
    await asyncio.to_thread(sys.stdin.read)


async def make_calls(server_ip: str, calls: list[Call]) -> Timing:
    """Over connections that stay open, with one call at a time on each."""
    idle: asyncio.Queue[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = asyncio.Queue()
    for _ in range(CONNECTIONS):
        sock = _tcp_socket()
        sock.connect((server_ip, PORT))
        idle.put_nowait(await asyncio.open_connection(sock=sock))
    began_s, arrived_bytes, busy = time.monotonic(), 0, (0.0, 0)

    async def make(call: Call) -> float:
        nonlocal arrived_bytes, busy
        reader, writer = await idle.get()
        busy = time.monotonic() - began_s, arrived_bytes
        writer.write(SIZES.pack(call.request_bytes, call.reply_bytes).ljust(call.request_bytes, b"\0"))
        for at in range(0, call.reply_bytes, _PIECE_BYTES):
            piece = await reader.readexactly(min(call.reply_bytes - at, _PIECE_BYTES))
            arrived_bytes += len(piece) + (0 if at else call.request_bytes)
        idle.put_nowait((reader, writer))
        return time.monotonic() - began_s - call.due_s

    under_way = []
    for call in calls:
        await asyncio.sleep(began_s + call.due_s - time.monotonic())
        under_way.append(asyncio.create_task(make(call)))
    completion_s = await asyncio.gather(*under_way)
    while not idle.empty():
        idle.get_nowait()[1].close()
    return Timing(completion_s, *busy)


if __name__ == "__main__":
    if sys.argv[1:]:
        for line in sys.stdin:
            timing = asyncio.run(make_calls(sys.argv[1], msgspec.json.decode(line, type=list[Call])))
            print(msgspec.json.encode(timing).decode(), flush=True)
    else:
        asyncio.run(serve())
