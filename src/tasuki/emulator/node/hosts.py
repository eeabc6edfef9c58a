"""An endpoint's side towards its hosts: VXLAN (RFC 7348), one packet to a datagram."""

import contextlib
import functools
import socket
import struct

from tasuki.emulator.node.icmp import answer_too_big
from tasuki.fabric import Port
from tasuki.forwarding import Delivery, NodeMachine, TooBig
from tasuki.forwarding.packets import LARGEST_PACKET_BYTES, VXLAN_HAS_VNI, record, split_records
from tasuki.wire.directory import Address

_BUFFER_BYTES = 64 << 20
_MOST_DATAGRAMS = 2048
# Linux's, which the socket module lacks. The ninth word of SO_MEMINFO counts drops.
_SO_RCVBUFFORCE, _SO_MEMINFO = 33, 55
_MEMINFO = struct.Struct("32xI")


def receive_datagrams(sock: socket.socket, most: int) -> tuple[bytes, int]:
    """The datagrams that are waiting, as records, and how many they are."""
    records: list[bytes] = []
    with contextlib.suppress(BlockingIOError):
        while len(records) < most:
            records.append(record(0, sock.recv(LARGEST_PACKET_BYTES)))
    return b"".join(records), len(records)


def send_datagrams(sock: socket.socket, header: bytes, records: bytes) -> int:
    """Sends each packet behind `header` on a connected socket, and gives how many could not be sent."""
    failed = 0
    for _, packet in split_records(records):
        try:
            try:
                sock.send(header + packet)
            except ConnectionRefusedError:  # That was news of an earlier datagram.
                sock.send(header + packet)
        except OSError:
            failed += 1
    return failed


@functools.lru_cache(maxsize=256)
def _socket_to(deliver_to: str) -> socket.socket:
    """Connected, so that the kernel looks up the route once."""
    host, _, port = deliver_to.rpartition(":")
    family, _, _, _, address = socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_DGRAM)[0]
    sock = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
    sock.connect(address)
    return sock


class Hosts:
    def __init__(self, address: Address, machine: NodeMachine) -> None:
        self._machine = machine
        self._overflowed = 0
        family = socket.AF_INET6 if ":" in address.host else socket.AF_INET
        self.socket = socket.socket(family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        for option in (socket.SO_RCVBUF, _SO_RCVBUFFORCE):
            with contextlib.suppress(PermissionError):
                self.socket.setsockopt(socket.SOL_SOCKET, option, _BUFFER_BYTES)
        self.socket.bind((address.host, address.port))

    def serve(self, _events: int, _now: float) -> bool:
        records, count = receive_datagrams(self.socket, _MOST_DATAGRAMS)
        self._machine.enter(records)
        return count == _MOST_DATAGRAMS

    def send(self, notice: Delivery | TooBig) -> None:
        if isinstance(notice, Delivery):
            self._send(notice.port, notice.records)
        else:
            answers = (answer_too_big(f, notice.tenant_mtu_bytes) for _, f in split_records(notice.records))
            self._send(notice.port, b"".join(record(0, answer) for answer in answers if answer))

    def count_overflow(self) -> None:
        """Counts the datagrams for which the kernel had no room. Nobody knows whose they were."""
        (total,) = _MEMINFO.unpack(self.socket.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO.size))
        if total != self._overflowed:
            self._machine.count_stray("endpoint_overload", (total - self._overflowed) % (1 << 32))
            self._overflowed = total

    def _send(self, port: Port, records: bytes) -> None:
        if port.deliver_to is None:
            return
        header = struct.pack("!II", VXLAN_HAS_VNI << 24, port.vni << 8)
        try:
            failed = send_datagrams(_socket_to(port.deliver_to), header, records)
        except (OSError, UnicodeError):
            failed = sum(1 for _ in split_records(records))
        if failed:
            self._machine.count_stray("host_unreachable", failed)
