"""Asks the kernel who is at the other end of a connection.

On one machine every peer has the same address, so only its user tells a stranger from the cluster's own
processes. A Unix socket carries that. For TCP, the peer's socket is looked up as `ss` does: see sock_diag(7).

Any user may listen on a port that is free, as a process's is while it restarts. So whoever would send a
secret without TLS first calls `require_listener`, on the very connection that the secret is to take.
"""

import ipaddress
import os
import socket
import struct
from collections.abc import Collection
from typing import Any, NamedTuple

Origin = int | str
"""The user id of a peer on this machine, or else its IP address."""

_ROOT = 0
_CREDENTIALS = struct.Struct("iII")  # pid, uid, gid

_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1
_TCP_ESTABLISHED, _TCP_SYN_RECV, _TCP_LISTEN = 1, 3, 10
_NETLINK_HEADER = struct.Struct("=IHH8x")  # length, type, flags
_QUESTION = struct.Struct("=BB2xI")  # family, protocol, states
_SOCKET_ID = struct.Struct("!HH16s16s4x8s")  # two ports, two hosts, cookie
_ANY_COOKIE = b"\xff" * 8
_ANSWER = struct.Struct("=4xH10xxB62xII")  # type, state, uid, inode

_End = tuple[str, int]


class StrangerError(ConnectionRefusedError):
    """Someone else listens where the cluster should. Nothing has been sent to them."""


class _Socket(NamedTuple):
    """`inode` is 0 while no process holds it: before it is accepted, and after it is closed."""

    state: int
    user: int
    inode: int


def origin_of(connection: socket.socket) -> Origin:
    """Raises OSError if the connection has already ended."""
    if connection.family == socket.AF_UNIX:
        credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
        return int(_CREDENTIALS.unpack(credentials)[1])
    ours, theirs = connection.getsockname()[:2], connection.getpeername()[:2]
    found = _look_up(connection.family, theirs, ours)
    # The kernel may offer a listener instead, and it says that root owns a socket which was closed.
    return found.user if found and found.state == _TCP_ESTABLISHED and found.inode else str(theirs[0])


def is_own_user(origin: Origin) -> bool:
    """Whether it is the user who runs this process, and who can therefore read the cluster's secret."""
    return origin == os.geteuid()


def require_listener(connection: Any, also_trusted: Collection[int] = ()) -> None:
    """Raise OSError if a TCP socket was connected to another user of this machine than ours, root or these.

    Nothing can be said of another machine's users, nor where the kernel keeps such things to itself.
    """
    family, ours, theirs = connection.family, connection.getsockname()[:2], connection.getpeername()[:2]
    # A connection that still waits to be accepted has had one listener all along, so that is asked for first.
    listener = _look_up(family, theirs, (ours[0], 0))
    found = _look_up(family, theirs, ours)
    if found is None and not (_is_loopback(theirs[0]) and _look_up(family, ours, theirs)):
        return
    if found and not found.inode:
        found = listener if found.state in (_TCP_ESTABLISHED, _TCP_SYN_RECV) else None
    if found is None:
        raise ConnectionResetError("The peer closed the connection.")
    if found.user not in (os.geteuid(), _ROOT, *also_trusted):
        raise StrangerError(f"User {found.user} listens at {theirs[0]}:{theirs[1]}, and is sent no secret.")


def _is_loopback(host: str) -> bool:
    address = ipaddress.ip_address(host)
    return (getattr(address, "ipv4_mapped", None) or address).is_loopback


def _look_up(family: int, source: _End, target: _End) -> _Socket | None:
    """Find the TCP socket from `source` to `target`, or else one that listens at `source`."""
    try:
        hosts = [socket.inet_pton(family, host) for host, _ in (source, target)]
        question = _QUESTION.pack(family, socket.IPPROTO_TCP, 1 << _TCP_ESTABLISHED | 1 << _TCP_LISTEN)
        question += _SOCKET_ID.pack(source[1], target[1], *hosts, _ANY_COOKIE)
        length = _NETLINK_HEADER.size + len(question)
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
            kernel.send(_NETLINK_HEADER.pack(length, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST) + question)
            kind, *found = _ANSWER.unpack_from(kernel.recv(1024, socket.MSG_DONTWAIT))
    except (OSError, struct.error, AttributeError):  # Only Linux has netlink.
        return None
    return _Socket(*found) if kind == _SOCK_DIAG_BY_FAMILY else None
