"""An endpoint's UDP sockets: one for each tenant's port and one for the rest, all at one address.

When a socket is full the kernel drops what comes, and says only how much. So a small BPF program picks the
socket by VNI. A drop is then known to be that tenant's, and one tenant's flood takes none of another's room.
"""

import socket
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from tasuki.emulator.engine import listening_socket, overflow_count
from tasuki.emulator.node.senders import (
    JUMP_IF_EQUAL,
    LOAD_WORD,
    RETURN,
    SHIFT_RIGHT,
    Instruction,
    attach,
    filter_senders,
)
from tasuki.errors import InputError
from tasuki.forwarding import NO_DEPLOYMENT, SenderRule
from tasuki.wire.directory import Address

# Any more share the first socket. This bounds the kernel's buffers, and the program's length.
MOST_STEERED_PORTS = 128

_SO_ATTACH_REUSEPORT_CBPF = 51
_VNI_OFFSET_BYTES = 4


@dataclass(slots=True)
class _Queue:
    socket: socket.socket
    vni: int | None = None
    deployment: str = NO_DEPLOYMENT
    overflowed: int = 0


class Intake:
    """The kernel numbers the sockets as they were bound, so an unused one is kept for the next port."""

    def __init__(self, address: Address) -> None:
        self._address = address
        self._queues: list[_Queue] = []
        self._sender_rules: tuple[SenderRule, ...] = ()
        self._add_queue()
        try:
            self._attach_program()
            self._most_ports = MOST_STEERED_PORTS
        except OSError:
            self._most_ports = 0

    @property
    def sockets(self) -> list[socket.socket]:
        return [queue.socket for queue in self._queues]

    def owners(self) -> list[tuple[socket.socket, int | None]]:
        """Returns each socket, with the VNI that is steered to it, if there is one."""
        return [(queue.socket, queue.vni) for queue in self._queues]

    def steer(self, deployments: Mapping[int, str]) -> None:
        """`deployments` is by VNI. Read `overflows` first, since a socket may change hands."""
        for queue in self._queues:
            if queue.vni not in deployments:
                queue.vni, queue.deployment = None, NO_DEPLOYMENT
        steered = {queue.vni: queue for queue in self._queues if queue.vni is not None}
        spare = [queue for queue in self._queues[1:] if queue.vni is None]
        for vni, deployment in deployments.items():
            if vni not in steered and len(steered) < self._most_ports:
                steered[vni] = spare.pop() if spare else self._add_queue()
            if vni in steered:
                steered[vni].vni, steered[vni].deployment = vni, deployment
        if self._most_ports:
            self._attach_program()

    def restrict_senders(self, rules: tuple[SenderRule, ...]) -> None:
        """Applies the rules to every socket, and to those that are added later."""
        if rules == self._sender_rules:
            return
        if self._address.family != socket.AF_INET:
            raise InputError("Senders can be restricted only at an IPv4 address.")
        try:
            for sock in self.sockets:
                filter_senders(sock, rules)
        except OSError as error:
            raise InputError(f"This kernel does not take the rules for senders: {error}.") from error
        self._sender_rules = rules

    def overflows(self) -> Iterator[tuple[str, int]]:
        """Whose datagrams the kernel has had no room for since the last call, and how many."""
        for queue in self._queues:
            before, queue.overflowed = queue.overflowed, overflow_count(queue.socket)
            if queue.overflowed != before:
                yield queue.deployment, (queue.overflowed - before) % (1 << 32)

    def _add_queue(self) -> _Queue:
        # The kernel would count a dropped train as one datagram.
        sock = listening_socket(self._address.host, self._address.port, trains=False, shared=True)
        if self._sender_rules:
            filter_senders(sock, self._sender_rules)
        self._queues.append(_Queue(sock))
        return self._queues[-1]

    def _attach_program(self) -> None:
        program = [Instruction(LOAD_WORD, _VNI_OFFSET_BYTES), Instruction(SHIFT_RIGHT, 8)]
        for number, queue in enumerate(self._queues):
            if queue.vni is not None:
                program += [Instruction(JUMP_IF_EQUAL, queue.vni, if_false=1), Instruction(RETURN, number)]
        program.append(Instruction(RETURN, 0))
        attach(self._queues[0].socket, _SO_ATTACH_REUSEPORT_CBPF, program)
