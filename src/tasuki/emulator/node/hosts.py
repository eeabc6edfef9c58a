"""An endpoint's side towards its hosts: VXLAN (RFC 7348), one packet to a datagram."""

import functools
import socket

from tasuki.emulator.engine import connected_socket, receive_datagrams, send_datagrams
from tasuki.emulator.node.icmp import answer_too_big
from tasuki.emulator.node.intake import Intake
from tasuki.emulator.node.poller import Poller
from tasuki.fabric import Port
from tasuki.forwarding import NO_DEPLOYMENT, Delivery, NodeMachine, SenderRule, TooBig
from tasuki.forwarding.packets import record, split_records, vxlan_header
from tasuki.wire.directory import Address

_MOST_DATAGRAMS = 2048

_socket_to = functools.lru_cache(maxsize=256)(connected_socket)


class Hosts:
    def __init__(self, address: Address, machine: NodeMachine, poller: Poller) -> None:
        self._machine, self._poller = machine, poller
        self._deployments: dict[int, str] = {}
        self._intake = Intake(address)
        self._watch(self._intake.sockets)

    def close(self) -> None:
        for sock in self._intake.sockets:
            sock.close()

    def follow_ports(self) -> None:
        """To be called when generations have come or gone."""
        if (deployments := self._machine.deployments_by_vni()) != self._deployments:
            self.count_overflow()
            self._deployments, watched = deployments, len(self._intake.sockets)
            self._intake.steer(deployments)
            self._watch(self._intake.sockets[watched:])

    def restrict_senders(self, rules: tuple[SenderRule, ...]) -> None:
        self._intake.restrict_senders(rules)

    def send(self, notice: Delivery | TooBig) -> None:
        if isinstance(notice, TooBig):
            answers = (answer_too_big(f, notice.tenant_mtu_bytes) for _, f in split_records(notice.records))
            _send(notice.port, b"".join(record(0, answer) for answer in answers if answer))
        elif failed := _send(notice.port, notice.records):
            deployment = self._deployments.get(notice.port.vni, NO_DEPLOYMENT)
            self._machine.count_outside(deployment, "host_unreachable", failed)

    def count_overflow(self) -> None:
        for deployment, packets in self._intake.overflows():
            self._machine.count_outside(deployment, "endpoint_overload", packets)

    def _watch(self, sockets: list[socket.socket]) -> None:
        for sock in sockets:
            self._poller.add(sock.fileno(), functools.partial(self._serve, sock))

    def _serve(self, sock: socket.socket, _events: int, _now: float) -> bool:
        records, count = receive_datagrams(sock, _MOST_DATAGRAMS)
        self._machine.enter(records)
        return count >= _MOST_DATAGRAMS


def _send(port: Port, records: bytes) -> int:
    """Gives how many could not be sent."""
    if port.deliver_to is None:
        return 0
    header = vxlan_header(port.vni)
    try:
        return send_datagrams(_socket_to(port.deliver_to), header, records)
    except (OSError, UnicodeError):
        return sum(1 for _ in split_records(records))
