"""An endpoint's side towards its hosts: VXLAN (RFC 7348), one packet to a datagram."""

import functools
import struct

from tasuki.emulator.engine import (
    connected_socket,
    listening_socket,
    overflow_count,
    receive_datagrams,
    send_datagrams,
)
from tasuki.emulator.node.icmp import answer_too_big
from tasuki.fabric import Port
from tasuki.forwarding import Delivery, NodeMachine, TooBig
from tasuki.forwarding.packets import VXLAN_HAS_VNI, record, split_records
from tasuki.wire.directory import Address

_MOST_DATAGRAMS = 2048

_socket_to = functools.lru_cache(maxsize=256)(connected_socket)


class Hosts:
    def __init__(self, address: Address, machine: NodeMachine) -> None:
        self._machine = machine
        self._overflowed = 0
        self.socket = listening_socket(address.host, address.port)

    def serve(self, _events: int, _now: float) -> bool:
        records, count = receive_datagrams(self.socket, _MOST_DATAGRAMS)
        self._machine.enter(records)
        return count >= _MOST_DATAGRAMS

    def send(self, notice: Delivery | TooBig) -> None:
        if isinstance(notice, Delivery):
            self._send(notice.port, notice.records)
        else:
            answers = (answer_too_big(f, notice.tenant_mtu_bytes) for _, f in split_records(notice.records))
            self._send(notice.port, b"".join(record(0, answer) for answer in answers if answer))

    def count_overflow(self) -> None:
        """Counts the datagrams for which the kernel had no room. Nobody knows whose they were."""
        total = overflow_count(self.socket)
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
