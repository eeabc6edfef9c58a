"""An endpoint's UDP sockets: one for each tenant's port and one for the rest, all at one address.

When a socket is full the kernel drops new datagrams, and reports only how many. So a small BPF program picks
the socket by VNI. A drop is then known to be that tenant's, and one tenant's flood takes none of another's
room.

A busy port gets a second socket, which takes trains whole. It is used only while the machine's train guard
keeps it from filling: see `tasuki.wire.trains`.

An endpoint that is asked to restart leaves its sockets to its successor: see `tasuki.wire.socket_keeper`.
"""

import contextlib
import socket
import struct
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import msgspec

from tasuki.emulator.engine import listening_socket, overflow_count
from tasuki.emulator.node.senders import (
    JUMP_IF_EQUAL,
    LOAD_WORD,
    RETURN,
    SET_SOURCE_ASIDE,
    SHIFT_RIGHT,
    FilterInstruction,
    assemble,
    check_sender,
    filter_senders,
    senders_of,
    senders_without_a_rule,
)
from tasuki.errors import InputError
from tasuki.forwarding import NO_DEPLOYMENT, SenderRule
from tasuki.wire.directory import ONLY_LOOPBACK, Address, DefaultSenders
from tasuki.wire.socket_keeper import KEPT_FOR_S, leave_sockets, post_note, take_sockets
from tasuki.wire.trains import (
    SMALLEST_BUFFER_BYTES,
    SO_ATTACH_REUSEPORT_CBPF,
    Guarded,
    attach_program,
    fullness,
)

# This bounds the kernel's buffers, and the program's length. Any further ports share the first socket. They
# are those of the tenants that have the most.
MOST_STEERED_PORTS = 128
TRAINS_FROM_PPS = 2000
"""A port takes trains from this rate on, until it has fallen to half."""
LONGEST_TRAIN = 128

_VNI_OFFSET_BYTES = 4
# What the kernel charges a socket for a full-sized datagram. At a quarter full, a socket loses its trains.
_DATAGRAM_CHARGE_BYTES, _BATCHES_IN_A_BUFFER = 2304, 4
SO_TIMESTAMPNS = 35  # Linux's, which the socket module lacks.


@dataclass(slots=True)
class _SocketQueue:
    socket: socket.socket
    takes_trains: bool
    vni: int | None = None
    deployment: str = NO_DEPLOYMENT
    overflowed: int = 0


class _Bequest(msgspec.Struct, frozen=True):
    """What a successor must know of its sockets: the fields of each queue, and the filter that they have."""

    queues: list[tuple[bool, int | None, str, int]]
    sender_rules: tuple[SenderRule, ...]


class IntakeSource(NamedTuple):
    """A socket to read, and the VNI that is steered to it. A port's plain socket names its other one."""

    socket: socket.socket
    vni: int | None
    trains: socket.socket | None


class Intake:
    """The kernel numbers the sockets as they were bound, so an unused one is kept for the next port.

    `machine` is the address of the process probe. With none, no socket takes trains. It starts with
    any sockets that were left for the endpoint of this `name`.
    """

    def __init__(
        self,
        address: Address,
        machine: Address | None = None,
        name: str = "",
        default_senders: DefaultSenders = ONLY_LOOPBACK,
    ) -> None:
        self._address, self._machine, self._name = address, machine, name
        self._default_senders = default_senders
        self._queues: list[_SocketQueue] = []
        self._sender_rules: tuple[SenderRule, ...] = ()
        self._deployments: Mapping[int, str] = {}
        self._guarded: Guarded | None = None
        self._train_vnis: set[int] = set()
        self._inherited: dict[int, str] = {}
        self._inherited_until_s = time.monotonic() + KEPT_FOR_S
        if machine and name:
            self._inherit(*take_sockets(machine, name))
        if not self._queues:
            self._add_queue(takes_trains=False)
        try:
            self._attach_program()
            self._most_ports = MOST_STEERED_PORTS
        except OSError:
            self._most_ports = 0

    def _inherit(self, note: bytes, sockets: list[socket.socket]) -> None:
        """Take over a predecessor's sockets. Each port keeps its own, so that its datagrams stay in order."""
        if not note:
            return
        bequest = msgspec.msgpack.decode(note, type=_Bequest)
        self._sender_rules = bequest.sender_rules
        if sockets:
            self._queues = [
                _SocketQueue(sock, *each) for sock, each in zip(sockets, bequest.queues, strict=True)
            ]
            self._filter_all(self._sender_rules)  # The predecessor may have had other default senders.
        else:
            self._copy_queues(bequest)
        self._inherited = {queue.vni: queue.deployment for queue in self._queues if queue.vni is not None}
        self._deployments = self._inherited

    def _copy_queues(self, bequest: _Bequest) -> None:
        """Give each port of a predecessor that has crashed a socket, so that its drops have an owner."""
        self._add_queue(takes_trains=False)
        with contextlib.suppress(OSError):
            # Otherwise the kernel would spread datagrams over the sockets that follow.
            self._attach_program()
        for takes_trains, vni, deployment, _ in bequest.queues:
            if vni is not None and not takes_trains:
                queue = self._add_queue(takes_trains=False)
                queue.vni, queue.deployment = vni, deployment

    def _note(self) -> bytes:
        queues = [(each.takes_trains, each.vni, each.deployment, each.overflowed) for each in self._queues]
        return msgspec.msgpack.encode(_Bequest(queues, self._sender_rules))

    def _post_note(self) -> None:
        if self._machine and self._name:
            with contextlib.suppress(OSError):
                post_note(self._machine, self._name, self._note())

    def stop_trains(self) -> list[socket.socket]:
        """Returns the sockets that took trains, to be emptied."""
        self._stop_trains()
        return [queue.socket for queue in self._queues if queue.takes_trains]

    def bequeath(self) -> None:
        """Leaves the sockets to the next process, if a keeper takes them. Read `overflows` first."""
        if self._machine:
            with contextlib.suppress(OSError):
                leave_sockets(self._machine, self._name, self._note(), self.sockets)

    def close(self) -> None:
        if self._guarded:
            self._guarded.close()
        for sock in self.sockets:
            sock.close()

    @property
    def sockets(self) -> list[socket.socket]:
        return [queue.socket for queue in self._queues]

    @property
    def sender_rules(self) -> tuple[SenderRule, ...]:
        return self._sender_rules

    @property
    def is_guarded(self) -> bool:
        """While it is, `follow_rates` must be called now and then, traffic or none."""
        return self._guarded is not None

    def sources(self) -> Iterator[IntakeSource]:
        trains = {
            each.vni: each.socket for each in self._queues if each.takes_trains and each.vni is not None
        }
        for queue in self._queues:
            other = None if queue.takes_trains or queue.vni is None else trains.get(queue.vni)
            yield IntakeSource(queue.socket, queue.vni, other)

    def has_room_for(self, datagrams: float) -> bool:
        """Says whether a port's batch of this size leaves its socket most of its room, for stalls."""
        return datagrams * _DATAGRAM_CHARGE_BYTES * _BATCHES_IN_A_BUFFER <= self._buffer_bytes

    @property
    def _buffer_bytes(self) -> int:
        return self._queues[0].socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)

    def deployment_at(self, descriptor: int) -> str:
        """Returns a socket's deployment. The socket that takes all other VNIs has none."""
        owners = (queue.deployment for queue in self._queues if queue.socket.fileno() == descriptor)
        return next(owners, NO_DEPLOYMENT)

    def steer(self, deployments: Mapping[int, str], tenants: Mapping[int, str] = {}) -> list[socket.socket]:
        """Both are by VNI. Read `overflows` first, since a socket may change hands.

        Returns the sockets that ports have just lost. Empty them in this order, before any other is read,
        and then call this again to give them to other ports.
        """
        # A predecessor's ports come back one by one, and keep their sockets meanwhile.
        awaited = self._inherited.keys() - deployments if time.monotonic() < self._inherited_until_s else ()
        self._inherited = {vni: self._inherited[vni] for vni in awaited}
        self._deployments = deployments = {**self._inherited, **deployments}
        steered = dict.fromkeys(queue.vni for queue in self._queues if queue.vni is not None)
        oldest_first = [vni for vni in steered | dict.fromkeys(deployments) if vni in deployments]
        chosen = _in_turn(oldest_first, tenants)[: self._most_ports]
        left = [queue for queue in self._queues if queue.vni is not None and queue.vni not in chosen]
        for queue in self._queues:
            if queue.vni is not None and queue.vni in chosen:
                queue.deployment = deployments[queue.vni]
            else:
                queue.vni, queue.deployment = None, NO_DEPLOYMENT
        for vni in () if left else (vni for vni in chosen if vni not in steered):
            self._assign_queue(vni, takes_trains=False)
        self._stop_trains()
        self._post_note()
        return [queue.socket for queue in sorted(left, key=lambda queue: not queue.takes_trains)]

    def follow_rates(self, pps_by_vni: Mapping[int, float]) -> None:
        """Chooses the ports that take trains. The datapath must be told of the `sources` before it reads."""
        if self._guarded and self._guarded.has_ended():
            self._guarded.close()
            self._guarded = None
            self._stop_trains()
        busy = {
            vni
            for vni, pps in pps_by_vni.items()
            if pps >= (TRAINS_FROM_PPS / 2 if vni in self._train_vnis else TRAINS_FROM_PPS)
            and self._queue_of(vni, takes_trains=False)
        }
        if not self._guarded:
            if busy and self._may_take_trains():
                self._start_trains(busy)
        elif self._train_vnis and (not busy or busy - self._train_vnis):
            self._stop_trains()  # A guard watches one set of sockets. The next call asks for another.

    def restrict_senders(self, rules: tuple[SenderRule, ...]) -> None:
        """Applies the rules to every socket, and to sockets that are added later."""
        if rules == self._sender_rules:
            return
        try:
            self._filter_all(rules)
        except OSError as error:
            raise InputError(f"This kernel does not take the rules for senders: {error}.") from error
        self._sender_rules = rules
        self._post_note()
        if not self._may_take_trains():
            self._stop_trains()
        elif self._most_ports:
            self._attach_program()

    def senders_under(self, rules: Sequence[SenderRule], vni: int) -> frozenset[str]:
        """Returns the networks that these rules would let send on a VNI."""
        named = senders_of(vni, rules)
        return frozenset(senders_without_a_rule(rules, self._default_senders)) if named is None else named

    def set_default_senders(self, networks: DefaultSenders) -> None:
        """Raises OSError if the kernel does not take them. The call may then be repeated."""
        if networks == self._default_senders:
            return
        for sock in self.sockets:
            filter_senders(sock, self._sender_rules, networks)
        self._default_senders = networks
        if self._most_ports:
            self._attach_program()

    def _filter_all(self, rules: Sequence[SenderRule]) -> None:
        for sock in self.sockets:
            filter_senders(sock, rules, self._default_senders)

    def overflows(self) -> Iterator[tuple[str, str, int]]:
        """Yields the deployment, reason and number of the datagrams that found no room since the last call.

        Trains are dropped only if the guard has stalled along with this endpoint. How long they were is then
        unknown, so the most that they can have been is put down to the one reason that may be overestimated.
        """
        for queue in self._queues:
            before, queue.overflowed = queue.overflowed, overflow_count(queue.socket)
            if drops := (queue.overflowed - before) % (1 << 32):
                yield queue.deployment, "endpoint_overload", drops
                if queue.takes_trains:
                    yield queue.deployment, "switch_failure", drops * (LONGEST_TRAIN - 1)

    def _may_take_trains(self) -> bool:
        """A filter sees only a train's first datagram, so whoever passes it must be welcome at every port."""
        senders = {senders_of(vni, self._sender_rules) for vni in self._deployments}
        return self._buffer_bytes >= SMALLEST_BUFFER_BYTES and len(senders) <= 1

    def _start_trains(self, vnis: set[int]) -> None:
        if self._machine is None:
            return
        queues = [
            self._queue_of(vni, takes_trains=True) or self._assign_queue(vni, takes_trains=True)
            for vni in vnis
        ]
        if any(fullness(queue.socket) for queue in queues):
            return  # New trains would be read ahead of the datagrams that came between.
        try:
            self._guarded = Guarded(self._machine, [queue.socket for queue in queues], self._program())
        except OSError:
            return
        self._train_vnis = vnis
        self._attach_program()

    def _stop_trains(self) -> None:
        self._train_vnis = set()
        if self._most_ports:
            self._attach_program()
        if self._guarded:
            self._guarded.release()

    def _queue_of(self, vni: int | None, *, takes_trains: bool) -> _SocketQueue | None:
        """With no VNI, returns a spare one."""
        return next((q for q in self._queues[1:] if (q.vni, q.takes_trains) == (vni, takes_trains)), None)

    def _assign_queue(self, vni: int, *, takes_trains: bool) -> _SocketQueue:
        queue = self._queue_of(None, takes_trains=takes_trains) or self._add_queue(takes_trains=takes_trains)
        queue.vni, queue.deployment = vni, self._deployments[vni]
        return queue

    def _add_queue(self, *, takes_trains: bool) -> _SocketQueue:
        guard = partial(filter_senders, rules=self._sender_rules, default_senders=self._default_senders)
        host, port = self._address.host, self._address.port
        sock = listening_socket(host, port, trains=takes_trains, shared=True, guard=guard)
        sock.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self._queues.append(_SocketQueue(sock, takes_trains))
        return self._queues[-1]

    def _program(self, *, checks_senders: bool = False) -> bytes:
        program = [FilterInstruction(LOAD_WORD, _VNI_OFFSET_BYTES), FilterInstruction(SHIFT_RIGHT, 8)]
        if checks_senders:
            checks = check_sender(self._rules_of_ports(), self._default_senders, FilterInstruction(RETURN, 0))
            program = [*SET_SOURCE_ASIDE, *program, *checks, *program]
        for number, queue in enumerate(self._queues):
            if queue.vni is not None and queue.takes_trains == (queue.vni in self._train_vnis):
                program += [
                    FilterInstruction(JUMP_IF_EQUAL, queue.vni, if_false=1),
                    FilterInstruction(RETURN, number),
                ]
        return assemble([*program, FilterInstruction(RETURN, 0)])

    def _rules_of_ports(self) -> list[SenderRule]:
        rules = []
        for rule in self._sender_rules:
            if rule.closes_the_rest or any(senders_of(vni, [rule]) is not None for vni in self._deployments):
                rules.append(rule)
        return rules

    def _attach_program(self) -> None:
        """Rules that make it too long for the kernel are left out. Each socket's filter still has them."""
        sock = self._queues[0].socket
        try:
            attach_program(sock, SO_ATTACH_REUSEPORT_CBPF, self._program(checks_senders=True))
        except (OSError, struct.error):
            attach_program(sock, SO_ATTACH_REUSEPORT_CBPF, self._program())


def _in_turn(vnis: Iterable[int], tenants: Mapping[int, str]) -> list[int]:
    """Puts each tenant's first port before any tenant's second, and so on."""
    so_far: Counter[str | None] = Counter()
    ranks = {}
    for vni in vnis:
        so_far[tenants.get(vni)] += 1
        ranks[vni] = so_far[tenants.get(vni)]
    return sorted(ranks, key=ranks.__getitem__)
