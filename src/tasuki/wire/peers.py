"""Asks the kernel who is at the other end of a connection.

On one machine every peer has the same address, so only its user tells a stranger from the cluster's own
processes. A Unix socket reports the peer's user. For TCP, the peer's socket is looked up as `ss` does: see
sock_diag(7).

Any user may listen on a port that is free, as a process's port is while the process restarts. So code that
sends a secret without TLS first calls `require_listener`, on the very connection that the secret is to take.
"""

import errno
import ipaddress
import os
import socket
import struct
import sys
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

Origin = int | str
"""The user id of a peer on this machine, or else its IP address."""

_ROOT = 0
_CREDENTIALS = struct.Struct("iII")  # pid, uid, gid

_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1
_TCP_ESTABLISHED, _TCP_SYN_RECV, _TCP_LISTEN = 1, 3, 10
_NETLINK_HEADER = struct.Struct("=IHH8x")  # length, type, flags
_QUESTION = struct.Struct("=BB2xI")  # family, protocol, states
_SOCKET_ID = struct.Struct("!HH16s16s4s8s")  # two ports, two hosts, interface, cookie
_LOOPBACK_INTERFACE = struct.pack("=I", 1)
"""Any user may bind a socket to this interface, and a query that names no interface misses such a socket."""
_ANY_COOKIE = b"\xff" * 8
_ANSWER = struct.Struct("=4xH10xxB62xII")  # type, state, uid, inode
_IPV4_TABLE, _IPV6_TABLE = Path("/proc/net/tcp"), Path("/proc/net/tcp6")

_End = tuple[str, int]


class StrangerError(ConnectionRefusedError):
    """Someone else listens where the cluster should. Nothing has been sent to them."""


class _Socket(NamedTuple):
    """`inode` is 0 while no process holds it: before it is accepted, and after it is closed."""

    state: int
    user: int
    inode: int


def process_of(connection: socket.socket) -> int:
    """Return the peer's process id, or 0 unless it is a Unix socket's peer that this process can see."""
    if connection.family != socket.AF_UNIX:
        return 0
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    return int(_CREDENTIALS.unpack(credentials)[0])


def origin_of(connection: socket.socket) -> Origin:
    """Raises OSError if the connection has already ended."""
    if connection.family == socket.AF_UNIX:
        credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
        return int(_CREDENTIALS.unpack(credentials)[1])
    ours, theirs = connection.getsockname()[:2], connection.getpeername()[:2]
    found = _look_up(connection.family, theirs, ours)
    # The kernel may offer a listener instead, and it says that root owns a socket which was closed.
    return found.user if found and found.state == _TCP_ESTABLISHED and found.inode else str(theirs[0])


def certain_origin_of(connection: socket.socket) -> Origin:
    """Like `origin_of` for TCP, but raises OSError for a peer on this machine whose user is unknown.

    A local user can hide from the lookup, as by closing its socket early. It must not pass for a remote host.
    """
    ours, theirs = connection.getsockname()[:2], connection.getpeername()
    if isinstance(origin := origin_of(connection), int):
        return origin
    # A kernel that does not even find our own end knows no users, and leaves only addresses to go by.
    if _is_own_address(connection.family, theirs) and _look_up(connection.family, ours, theirs[:2]):
        raise ConnectionRefusedError(f"The kernel does not say which user calls from {origin}.")
    return origin


def _is_own_address(family: int, address: tuple[Any, ...]) -> bool:
    """Ask whether this machine could send from an address. Nothing is sent."""
    with socket.socket(family, socket.SOCK_DGRAM) as probe:
        try:
            probe.bind((address[0], 0, *address[2:]))
            probe.connect(address)
        except OSError as error:
            return error.errno not in (errno.EADDRNOTAVAIL, errno.ENETUNREACH, errno.EINVAL)
    return True


def is_own_user(origin: Origin) -> bool:
    """Whether it is the user who runs this process, and who can therefore read the cluster's secret."""
    return origin == os.geteuid()


def require_listener(connection: Any, also_trusted: Collection[int] = ()) -> None:
    """Raise OSError if a TCP socket's local peer is a user other than ours, root or `also_trusted`.

    A peer on another machine cannot be checked, and passes. If a local peer's user cannot be found out, this
    raises too.
    """
    family, ours, theirs = connection.family, connection.getsockname()[:2], connection.getpeername()[:2]
    listener, found = _far_end(_look_up, family, ours, theirs)
    if found is None and not (sys.platform == "linux" and _address(theirs[0]).is_loopback):
        return
    # The lookup does not even find our own end of the connection.
    if found is None and _look_up(family, ours, theirs) is None:
        try:
            listener, found = _far_end(_look_in_proc, family, ours, theirs)
        except OSError as error:
            why = f"The kernel does not say who listens at {theirs[0]}:{theirs[1]}, so it is sent no secret."
            raise ConnectionRefusedError(f"{why} {error}") from error
    if found and not found.inode:
        found = listener if found.state in (_TCP_ESTABLISHED, _TCP_SYN_RECV) else None
    if found is None:
        raise ConnectionResetError("The peer closed the connection.")
    if found.user not in (os.geteuid(), _ROOT, *also_trusted):
        raise StrangerError(f"User {found.user} listens at {theirs[0]}:{theirs[1]}, and is sent no secret.")


def is_listening(pid: int, host: str, port: int) -> bool:
    """Say whether this very process, which must be of our own user, listens at a TCP address."""
    address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0][4]
    listener = _look_in_proc(socket.AF_UNSPEC, (str(address[0]), port), ("0.0.0.0", 0))
    with suppress(FileNotFoundError, PermissionError, ProcessLookupError):  # The process has ended.
        for file in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):  # It has closed that file.
                if listener and str(file.readlink()) == f"socket:[{listener.inode}]":
                    return True
    return False


def _far_end(
    look_up: Callable[[int, _End, _End], _Socket | None], family: int, ours: _End, theirs: _End
) -> tuple[_Socket | None, _Socket | None]:
    """Find the listener at the far end of a connection, and then the connection's own socket there.

    A connection that still waits to be accepted has had one listener all along, so the listener is looked up
    first.
    """
    return look_up(family, theirs, (ours[0], 0)), look_up(family, theirs, ours)


def _address(host: str | bytes) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    address = ipaddress.ip_address(host)
    return getattr(address, "ipv4_mapped", None) or address


def _look_up(family: int, source: _End, target: _End) -> _Socket | None:
    """Find the TCP socket from `source` to `target`, or else one that listens at `source`."""
    try:
        hosts = [socket.inet_pton(family, host) for host, _ in (source, target)]
        question = _QUESTION.pack(family, socket.IPPROTO_TCP, 1 << _TCP_ESTABLISHED | 1 << _TCP_LISTEN)
        question += _SOCKET_ID.pack(source[1], target[1], *hosts, _LOOPBACK_INTERFACE, _ANY_COOKIE)
        length = _NETLINK_HEADER.size + len(question)
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
            kernel.send(_NETLINK_HEADER.pack(length, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST) + question)
            kind, *found = _ANSWER.unpack_from(kernel.recv(1024, socket.MSG_DONTWAIT))
    except (OSError, struct.error, AttributeError):  # Only Linux has netlink.
        return None
    return _Socket(*found) if kind == _SOCK_DIAG_BY_FAMILY else None


def _look_in_proc(_family: int, source: _End, target: _End) -> _Socket | None:
    """Like `_look_up`, but reads the socket lists in /proc. That is slow, but needs no netlink."""
    host, peer, listeners = _address(source[0]), _address(target[0]), []
    for table in [_IPV4_TABLE, _IPV6_TABLE] if _IPV6_TABLE.exists() else [_IPV4_TABLE]:
        for line in table.read_text().splitlines()[1:]:
            _, local, remote, state, _, _, _, user, _, inode, *_ = line.split()
            if not local.endswith(f":{source[1]:04X}"):
                continue
            local_host, found = _host_in_proc(local), _Socket(int(state, 16), int(user), int(inode))
            if found.state == _TCP_LISTEN:
                if local_host == host or local_host.is_unspecified:
                    listeners.append((local_host != host, local_host.version != host.version, found))
            elif (local_host, _host_in_proc(remote), remote[-4:]) == (host, peer, f"{target[1]:04X}"):
                return found
    return min(listeners)[-1] if listeners else None  # The listener that the kernel would choose.


def _host_in_proc(written: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    """Read the host of an address, which is written as words of 32 bits in this machine's byte order."""
    digits = written.partition(":")[0]
    words = [int(digits[at : at + 8], 16) for at in range(0, len(digits), 8)]
    return _address(struct.pack(f"={len(words)}I", *words))
