"""Notices from a node that cannot keep up, to the endpoints at which packets enter.

A notice is one datagram, sent straight to the port number of the endpoint's links. It does not travel back
along the routes, where it would wait in the very queues that it reports. A notice that is lost is followed by
another, and a wrong one can only make an endpoint shed packets, which it counts.

A node may also fall behind because other nodes have taken its machine's cores. The excess traffic that is to
blame may then belong to any deployment, and need not pass this node at all. So the node tells its machine's
supervisor, whose *relay* merges all that it hears into one notice, and sends it to every endpoint.

Reports of packets that have grown too large go the same way, also to switches: see
`tasuki.emulator.node.grown`. The port number of a machine's first switch is its supervisor's, whose process
probe passes such reports on. That switch never binds the port, not even while it is free in an upgrade.
"""

import asyncio
import contextlib
import enum
import functools
import socket
import struct
import time
from collections import deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

from tasuki.wire.directory import Address, Directory
from tasuki.wire.keyring import PROOF_BYTES

EVERY_DEPLOYMENT = ""
"""Whom a notice names when a whole machine is short of cores."""

# When it was sent, by the wall clock, how long the queue had stood, and the severity. The deployment follows.
_NOTICE = struct.Struct("!ddB")
# In place of a severity, for a `GrownPacket`: its numbers, and then its deployment.
_GROWN, _GROWN_HEAD = 0xFF, struct.Struct("!IQII")
LARGEST_NOTICE_BYTES = 1024
_BUFFER_BYTES = 4 << 20
# An older notice is taken for a replay. This leaves room for clocks that differ.
_GOOD_FOR_S = 10.0
_MOST_AT_ONCE = 1024
_RELAY_EVERY_S = 0.08
_FORWARD_AGAIN_S = 0.01


class NoticeSeverity(enum.IntEnum):
    """Which of a deployment's traffic a notice limits."""

    EXCESS = 0
    """Limits only the deployment's excess."""
    STANDING = 1
    """Limits the deployment's excess, and its other traffic too once the queue has stood for long."""
    FULL = 2
    """All of it, at once, since a node is running out of memory for it."""
    FLOOD = 3
    """All of it, at once, at each port that alone could be sending what floods a link.

    In place of a time, the notice has the bytes a second that come for that link."""


class GrownPacket(NamedTuple):
    """A packet as it came to a `step`, by a `port`. It would have passed with `surplus_bytes` fewer."""

    deployment: str
    step: int
    fingerprint: int
    port: int
    surplus_bytes: int


class Notices(NamedTuple):
    """`stood_s` is the longest that a queue has stood, by deployment and `NoticeSeverity`."""

    stood_s: dict[tuple[str, int], float]
    grown: list[GrownPacket]


def send_notice(
    directory: Directory, endpoints: Iterable[str], deployment: str, severity: NoticeSeverity, stood_s: float
) -> None:
    _send(directory, endpoints, _encode(directory, deployment.encode(), severity, stood_s))


def send_grown(directory: Directory, nodes: Iterable[str], packet: GrownPacket) -> None:
    head = _GROWN_HEAD.pack(packet.step, packet.fingerprint, packet.port, max(packet.surplus_bytes, 1))
    _send(directory, nodes, _encode(directory, head + packet.deployment.encode(), _GROWN, 0))


def _send(directory: Directory, nodes: Iterable[str], datagram: bytes) -> None:
    for node in filter(directory.nodes.__contains__, nodes):
        address = directory.nodes[node].link
        with contextlib.suppress(OSError):
            _sender(address.family).sendto(datagram, (address.host, address.port))


def tell_relay(directory: Directory, node: str, stood_s: float) -> None:
    """Says that a node is behind for lack of a core."""
    if machine := directory.nodes[node].process_probe:
        datagram = _encode(directory, EVERY_DEPLOYMENT.encode(), NoticeSeverity.EXCESS, stood_s)
        with contextlib.suppress(OSError):
            _sender(socket.AF_UNIX).sendto(datagram, _relay_name(machine))


def notice_socket(directory: Directory, node: str) -> socket.socket:
    """Returns the socket in which a node's notices wait until they are taken."""
    address = directory.nodes[node].link
    is_the_supervisors = address == directory.nodes[node].process_probe
    sock = _new_socket(socket.AF_UNIX if is_the_supervisors else address.family)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
    sock.bind(_first_node_name(address) if is_the_supervisors else (address.host, address.port))
    return sock


def take_notices(directory: Directory, sock: socket.socket) -> Notices:
    """Most notices repeat another, and cores are short. So only the longest of each subject is verified."""
    notices, now, fresh = Notices({}, []), time.time(), []
    with contextlib.suppress(OSError):
        for _ in range(_MOST_AT_ONCE):
            datagram = sock.recv(LARGEST_NOTICE_BYTES)
            if len(datagram) >= PROOF_BYTES + _NOTICE.size:
                sent_at, stood_s, kind = _NOTICE.unpack_from(datagram, PROOF_BYTES)
                if abs(now - sent_at) < _GOOD_FOR_S and stood_s >= 0:
                    fresh.append((stood_s, kind, datagram))
    for stood_s, kind, datagram in sorted(fresh, key=lambda each: -each[0]):
        proof, notice = datagram[:PROOF_BYTES], datagram[PROOF_BYTES:]
        subject = notice[_NOTICE.size :].decode(errors="replace"), kind
        is_news = kind == _GROWN or stood_s > notices.stood_s.get(subject, 0)
        if not (is_news and directory.keyring.accepts(proof, b"overload", notice)):
            continue
        if kind == _GROWN:
            notices.grown.append(_decode_grown(notice[_NOTICE.size :]))
        else:
            notices.stood_s[subject] = stood_s
    return notices


def _decode_grown(body: bytes) -> GrownPacket:
    return GrownPacket(body[_GROWN_HEAD.size :].decode(), *_GROWN_HEAD.unpack_from(body))


class OverloadRelay:
    """Serves on the running event loop until it is closed. `machine` is the address of its process probe."""

    def __init__(self, machine: Address, directory: Callable[[], Directory]) -> None:
        self._directory = directory
        self._socket = _new_socket(socket.AF_UNIX)
        self._socket.bind(_relay_name(machine))
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._socket, self._hear)
        self._unsent_stood_s = 0.0
        self._next_send: asyncio.TimerHandle | None = None

    def close(self) -> None:
        if self._next_send:
            self._next_send.cancel()
        self._loop.remove_reader(self._socket)
        self._socket.close()

    def _hear(self) -> None:
        notices = take_notices(self._directory(), self._socket)
        stood_s = notices.stood_s.get((EVERY_DEPLOYMENT, NoticeSeverity.EXCESS), 0)
        self._unsent_stood_s = max(self._unsent_stood_s, stood_s)
        if not self._next_send:
            self._send()

    def _send(self) -> None:
        stood_s, self._unsent_stood_s, self._next_send = self._unsent_stood_s, 0, None
        if stood_s:
            directory = self._directory()
            endpoints = [name for name, addresses in directory.nodes.items() if addresses.vxlan]
            send_notice(directory, endpoints, EVERY_DEPLOYMENT, NoticeSeverity.EXCESS, stood_s)
            self._next_send = self._loop.call_later(_RELAY_EVERY_S, self._send)


class NoticeForwarder:
    """Takes the notices that have come to a process probe's address to the node that they are meant for."""

    def __init__(self, machine: Address) -> None:
        self._name = _first_node_name(machine)
        self._waiting: deque[bytes] = deque(maxlen=_MOST_AT_ONCE)
        self._next_send: asyncio.TimerHandle | None = None

    def close(self) -> None:
        if self._next_send:
            self._next_send.cancel()

    def forward(self, datagram: bytes) -> None:
        self._waiting.append(datagram)
        if not self._next_send:
            self._send()

    def _send(self) -> None:
        self._next_send = None
        while self._waiting:
            try:
                _sender(socket.AF_UNIX).sendto(self._waiting[0], self._name)
            except BlockingIOError:  # A local socket may hold as few as ten, whatever its buffer.
                self._next_send = asyncio.get_running_loop().call_later(_FORWARD_AGAIN_S, self._send)
                return
            except OSError:
                pass  # The node is not listening for reports.
            self._waiting.popleft()


def _first_node_name(machine: Address) -> str:
    return f"\0tasuki-notices-{machine}"


def _relay_name(machine: Address) -> str:
    return f"\0tasuki-overload-{machine}"


def _encode(directory: Directory, body: bytes, kind: int, stood_s: float) -> bytes:
    notice = _NOTICE.pack(time.time(), stood_s, kind) + body
    return directory.keyring.prove(b"overload", notice) + notice


@functools.cache
def _sender(family: socket.AddressFamily) -> socket.socket:
    return _new_socket(family)


def _new_socket(family: socket.AddressFamily) -> socket.socket:
    return socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
