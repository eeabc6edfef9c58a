"""Asks the kernel who is at the other end of a connection.

On one machine every peer has the same address, so only its user tells a stranger from the cluster's own
processes. A Unix socket carries that. For TCP, the peer's socket is looked up as `ss` does: see sock_diag(7).
"""

import os
import socket
import struct

Origin = int | str
"""The user id of a peer on this machine, or else its IP address."""

_CREDENTIALS = struct.Struct("iII")  # pid, uid, gid

_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1
_TCP_ESTABLISHED = 1
_NETLINK_HEADER = struct.Struct("=IHH8x")  # length, type, flags
_QUESTION = struct.Struct("=BB2xI")  # family, protocol, states
_SOCKET_ID = struct.Struct("!HH16s16s4x8s")  # two ports, two hosts, cookie
_ANY_COOKIE = b"\xff" * 8
_ANSWER = struct.Struct("=4xH10xxB62xII")  # type, state, uid, inode


def origin_of(connection: socket.socket) -> Origin:
    """Raises OSError if the connection has already ended."""
    if connection.family == socket.AF_UNIX:
        credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
        return int(_CREDENTIALS.unpack(credentials)[1])
    ours, theirs = connection.getsockname()[:2], connection.getpeername()[:2]
    user = _owner(connection.family, theirs, ours)
    return str(theirs[0]) if user is None else user


def is_own_user(origin: Origin) -> bool:
    """Whether it is the user who runs this process, and who can therefore read the cluster's secret."""
    return origin == os.geteuid()


def _owner(family: int, source: tuple[str, int], target: tuple[str, int]) -> int | None:
    """The user who holds the TCP socket from `source` to `target`, if it is here and the kernel will say."""
    try:
        hosts = [socket.inet_pton(family, host) for host, _ in (source, target)]
        question = _QUESTION.pack(family, socket.IPPROTO_TCP, 1 << _TCP_ESTABLISHED)
        question += _SOCKET_ID.pack(source[1], target[1], *hosts, _ANY_COOKIE)
        length = _NETLINK_HEADER.size + len(question)
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
            kernel.send(_NETLINK_HEADER.pack(length, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST) + question)
            kind, state, user, inode = _ANSWER.unpack_from(kernel.recv(1024, socket.MSG_DONTWAIT))
    except (OSError, struct.error):
        return None
    # The kernel may offer a listener instead, and it says that root owns a socket which was closed.
    is_open = kind == _SOCK_DIAG_BY_FAMILY and state == _TCP_ESTABLISHED and inode != 0
    return int(user) if is_open else None
