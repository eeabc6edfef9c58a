"""Records to and from UDP sockets. Datagrams of one size cross the kernel as one *train*."""

import contextlib
import socket
import struct
from array import array
from collections.abc import Callable, Iterable

from tasuki.emulator.engine import _native
from tasuki.net.addresses import host_and_port

BUFFER_BYTES = 64 << 20
# Linux's, which the socket module lacks. The ninth word of SO_MEMINFO counts drops.
_SO_RCVBUFFORCE, _SO_MEMINFO, _UDP_GRO = 33, 55, 104
_MEMINFO = struct.Struct("32xI")


def listening_socket(
    host: str,
    port: int,
    *,
    trains: bool = True,
    shared: bool = False,
    guard: Callable[[socket.socket], None] | None = None,
) -> socket.socket:
    """Opens a socket with the largest buffer allowed. Read it with `receive_datagrams`, which splits trains.

    Several `shared` sockets can have one address. `guard` is given the socket before anything can arrive.
    """
    sock = socket.socket(
        socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK
    )
    for option in (socket.SO_RCVBUF, _SO_RCVBUFFORCE):
        with contextlib.suppress(PermissionError):
            sock.setsockopt(socket.SOL_SOCKET, option, BUFFER_BYTES)
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.IPPROTO_UDP, _UDP_GRO, trains)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, shared)
    if guard:
        guard(sock)
    sock.bind((host, port))
    return sock


def connected_socket(address: str) -> socket.socket:
    """To HOST:PORT. Connected, so that the kernel looks up the route once."""
    family, _, _, _, peer = socket.getaddrinfo(*host_and_port(address), type=socket.SOCK_DGRAM)[0]
    sock = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES)
    sock.connect(peer)
    return sock


def overflow_count(sock: socket.socket) -> int:
    """How often the socket's buffer was full, modulo 2**32. A whole dropped train may count as one."""
    return int(_MEMINFO.unpack(sock.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO.size))[0])


def receive_datagrams(sock: socket.socket, enough: int) -> tuple[bytes, int]:
    """The datagrams that are waiting, as records, and how many they are. It stops soon after `enough`."""
    return _native.receive_datagrams(sock.fileno(), enough)


def send_datagrams(sock: socket.socket, header: bytes, records: bytes) -> int:
    """Sends each packet behind `header` on a connected socket, and gives how many could not be sent."""
    return spread_datagrams([sock], header, records)


def spread_datagrams(sockets: Iterable[socket.socket], header: bytes, records: bytes) -> int:
    """Sends records as datagrams, each flow on the socket that its hash picks."""
    return _native.send_datagrams(array("i", [each.fileno() for each in sockets]).tobytes(), header, records)
