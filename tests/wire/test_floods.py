"""However a peer packs work into bytes, a server takes on only a little of it at a time."""

import asyncio
import socket

import pytest
import uvicorn
from uvicorn.server import ServerState

from tasuki.control.http.connections import BoundedConnection
from tasuki.emulator.device.connections import Connection, GuardedServer
from tasuki.wire.directory import Directory
from tasuki.wire.p4runtime.calls import GrpcConnection
from tests.support.keyrings import keyring
from tests.support.waiting import until

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
HEADERS, SETTINGS, PING = 1, 4, 6


def frame(kind, body=b"", *, flags=0, stream=0):
    return len(body).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + body


class Wire(asyncio.Transport):
    """Keeps what a server writes, and what it asks of its connection."""

    def __init__(self, **extras):
        super().__init__({"peername": ("127.0.0.1", 1), "sockname": ("127.0.0.1", 2)} | extras)
        self.written, self.is_paused, self.has_ended = bytearray(), False, False

    def write(self, data):
        self.written += data

    def pause_reading(self):
        self.is_paused = True

    def resume_reading(self):
        self.is_paused = False

    def close(self):
        self.has_ended = True

    abort = close

    def is_closing(self):
        return self.has_ended


def api_port():
    return GrpcConnection(lambda *_: asyncio.sleep(0), lambda: None)


def node_port():
    return Connection(GuardedServer([], Directory({}, {}, {}, keyring()))._protocol_factory(), None, {})


def connected(server):
    server.connection_made(wire := Wire())
    server.data_received(PREFACE + frame(SETTINGS))
    return wire


async def turn_the_loop(times=1000):
    for _ in range(times):
        await asyncio.sleep(0)


@pytest.mark.parametrize("new_server", [api_port, node_port])
async def test_a_stranger_gets_few_frames_read(new_server):
    wire = connected(server := new_server())
    server.data_received(frame(PING, b"8 bytes!") * 3500)
    await turn_the_loop()
    assert 0 < wire.written.count(b"8 bytes!") < 300
    assert wire.is_paused


@pytest.mark.parametrize("new_server", [api_port, node_port])
async def test_headers_that_swell_end_the_connection(new_server):
    wire = connected(server := new_server())
    usual, long_header = b"\x83\x86\x84\x01\x01a", b"\x40\x01x\x7f\xa1\x1e" + b"a" * 4000
    server.data_received(frame(HEADERS, usual + long_header + b"\xbe" * 13, flags=5, stream=1))
    await turn_the_loop()
    assert wire.has_ended


async def test_a_tenants_frames_are_all_read_but_the_loop_turns_between_them():
    wire, pings = connected(server := api_port()), 15_000
    server.prove()
    server.data_received(frame(PING, b"8 bytes!") * pings)
    await turn_the_loop(2)
    assert wire.written.count(b"8 bytes!") < pings / 2
    await until(lambda: wire.written.count(b"8 bytes!") == pings)
    assert not wire.is_paused


async def test_a_peer_that_takes_no_answers_is_not_read_from():
    wire = connected(server := api_port())
    server.prove()
    server.pause_writing()
    server.data_received(frame(PING, b"8 bytes!") * 3000)
    await turn_the_loop()
    assert (wire.written.count(b"8 bytes!"), wire.is_paused) == (0, True)
    server.resume_writing()
    await until(lambda: wire.written.count(b"8 bytes!") == 3000)


def serving(application):
    config = uvicorn.Config(application, interface="asgi3", log_config=None, access_log=False)
    server = BoundedConnection(
        new_grpc_connection=None, config=config, server_state=ServerState(), app_state={}
    )
    with socket.socket() as unconnected:
        server.connection_made(wire := Wire(socket=unconnected))
    return server, wire


async def test_a_request_with_thousands_of_headers_is_turned_down():
    server, wire = serving(lambda *_: asyncio.sleep(0))
    server.data_received(b"GET / HTTP/1.1\r\nHost: x\r\n" + b"a:\r\n" * 5000)
    await turn_the_loop()
    assert wire.written.startswith(b"HTTP/1.1 400")
    server.connection_lost(None)


async def test_a_body_of_tiny_chunks_arrives_whole_over_many_rounds_of_the_loop():
    pieces, count = [], 100_000

    async def application(_scope, receive, _send):
        while True:
            pieces.append(len((await receive()).get("body", b"")))
            if wire.has_ended:
                return

    server, wire = serving(application)
    server.data_received(
        b"PUT / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n" + b"1\r\na\r\n" * count
    )
    await until(lambda: sum(pieces) == count)
    assert max(pieces) < count / 2
    server.connection_lost(None)


async def test_pipelined_requests_wait_as_bytes_and_are_all_answered_in_order():
    longest_queue, paths, count = 0, [], 3000

    async def application(scope, _receive, send):
        nonlocal longest_queue
        longest_queue = max(longest_queue, len(server.pipeline))
        assert wire.is_paused or len(paths) > count - 100
        paths.append(scope["path"])
        await send({"type": "http.response.start", "status": 204})
        await send({"type": "http.response.body"})

    server, wire = serving(application)
    server.data_received(b"".join(b"GET /%d HTTP/1.1\r\nHost: x\r\n\r\n" % n for n in range(count)))
    await until(lambda: wire.has_ended or wire.written.count(b"HTTP/1.1 204") == count)
    assert paths == [f"/{n}" for n in range(count)]
    assert longest_queue < 100
    assert not wire.is_paused
    server.connection_lost(None)
