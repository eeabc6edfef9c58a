"""Keeps a tenant's VNIs to its own senders, with a classic BPF filter on each of an endpoint's sockets.

No VNI is open to whoever reaches the endpoint. One without a rule has the cluster's `DefaultSenders`.

The filter truncates a forbidden datagram to zero bytes, so the node counts it as `malformed`. If the kernel
dropped it instead, it would look the same as a datagram that found the socket full.

The steering program that picks a socket (see `intake`) cannot do this job alone. It sees only the first
datagram of a train, behind which a sender could hide others with any VNI. A socket's filter sees every
datagram, unless the socket takes whole trains. So a socket takes whole trains only if all of the endpoint's
ports have the same senders. The steering program does send the forbidden datagrams that it sees to the shared
socket, so that they take none of the tenant's buffer.
"""

import ipaddress
import socket
import struct
from collections.abc import Sequence
from typing import NamedTuple

from tasuki.forwarding import SenderRule
from tasuki.wire.directory import DefaultSenders
from tasuki.wire.trains import SO_ATTACH_FILTER, attach_program

_INSTRUCTION = struct.Struct("HBBI")

# Linux's opcodes. A test skips `if_true` or `if_false` instructions.
LOAD_WORD, SHIFT_RIGHT, JUMP_IF_EQUAL, RETURN = 0x20, 0x74, 0x15, 0x06
_LOAD_LENGTH, _AND, _JUMP_IF_ABOVE, _JUMP_IF_AT_LEAST = 0x80, 0x54, 0x25, 0x35
_SET_ASIDE, _TAKE_BACK, _JUMP = 0x07, 0x87, 0x05

# A filter reads from the UDP header on, and the IP header at a negative offset. It returns the bytes to keep.
_UDP_HEADER_BYTES = _VXLAN_HEADER_BYTES = 8
_VNI_OFFSET_BYTES = _UDP_HEADER_BYTES + 4
_SOURCE_OFFSET_BYTES = (-0x100000 + 12) % (1 << 32)
_ALL_BYTES = (1 << 32) - 1
_NETWORKS_IN_A_VERDICT = 64  # A test can skip only 255 instructions.


class FilterInstruction(NamedTuple):
    opcode: int
    constant: int = 0
    if_true: int = 0
    if_false: int = 0


_KEEP, _CUT = FilterInstruction(RETURN, _ALL_BYTES), FilterInstruction(RETURN, _UDP_HEADER_BYTES)
_WELCOME = FilterInstruction(_JUMP)
"""Stands for a jump past all checks, until their length is known."""
SET_SOURCE_ASIDE = FilterInstruction(LOAD_WORD, _SOURCE_OFFSET_BYTES), FilterInstruction(_SET_ASIDE)


def assemble(program: Sequence[FilterInstruction]) -> bytes:
    return b"".join(_INSTRUCTION.pack(i.opcode, i.if_true, i.if_false, i.constant) for i in program)


def senders_of(vni: int, rules: Sequence[SenderRule]) -> frozenset[str] | None:
    """Returns the networks that may send on a VNI, or None if it has the default senders."""
    for rule in rules:
        if any(first <= vni <= last for first, last in rule.vni_ranges):
            return frozenset(rule.networks)
    return None


def senders_without_a_rule(rules: Sequence[SenderRule], default_senders: DefaultSenders) -> tuple[str, ...]:
    is_closed = any(rule.closes_the_rest for rule in rules)
    return default_senders.machines if is_closed else default_senders.machines + default_senders.hosts


def filter_senders(sock: socket.socket, rules: Sequence[SenderRule], default_senders: DefaultSenders) -> None:
    """Makes an IPv4 socket follow these rules."""
    program = [
        # A read past the end would drop the datagram. A datagram that short can name no VNI.
        FilterInstruction(_LOAD_LENGTH),
        FilterInstruction(_JUMP_IF_AT_LEAST, _UDP_HEADER_BYTES + _VXLAN_HEADER_BYTES, if_true=1),
        _KEEP,
        *SET_SOURCE_ASIDE,
        FilterInstruction(LOAD_WORD, _VNI_OFFSET_BYTES),
        FilterInstruction(SHIFT_RIGHT, 8),
        *check_sender(rules, default_senders, _CUT),
        _KEEP,
    ]
    attach_program(sock, SO_ATTACH_FILTER, assemble(program))


def check_sender(
    rules: Sequence[SenderRule], default_senders: DefaultSenders, refusal: FilterInstruction
) -> list[FilterInstruction]:
    """Returns steps that end in `refusal` for a forbidden sender, and else go on to what follows.

    They need the source address set aside and the VNI loaded, and they overwrite the VNI.
    """
    program, by_default = [], senders_without_a_rule(rules, default_senders)
    for rule in (each for each in rules if each.vni_ranges):
        verdict = _verdict(rule.networks, refusal)
        program += _skip_unless_within(rule.vni_ranges, len(verdict)) + verdict
    for first in range(0, len(by_default), _NETWORKS_IN_A_VERDICT):
        program += _verdict(by_default[first : first + _NETWORKS_IN_A_VERDICT], FilterInstruction(_JUMP, 1))
    program.append(refusal)
    return [
        FilterInstruction(_JUMP, len(program) - number) if each is _WELCOME else each
        for number, each in enumerate(program, 1)
    ]


def _skip_unless_within(vni_ranges: Sequence[tuple[int, int]], skipped: int) -> list[FilterInstruction]:
    """Goes on to what follows if the VNI is in one of the ranges, and else skips `skipped` instructions."""
    tests: list[FilterInstruction] = []
    for first, last in reversed(vni_ranges):
        to_next_range = 0 if tests else skipped
        tests = [
            FilterInstruction(_JUMP_IF_AT_LEAST, first, if_false=1 + to_next_range),
            FilterInstruction(_JUMP_IF_ABOVE, last, if_true=to_next_range, if_false=len(tests)),
            *tests,
        ]
    return tests


def _verdict(networks: Sequence[str], otherwise: FilterInstruction) -> list[FilterInstruction]:
    """Welcomes the source address, which was set aside, if it is in one of the networks."""
    program = [otherwise, _WELCOME]
    for network in map(ipaddress.ip_network, networks):
        if network.version == 4:
            program = [
                FilterInstruction(_TAKE_BACK),
                FilterInstruction(_AND, int(network.netmask)),
                FilterInstruction(JUMP_IF_EQUAL, int(network.network_address), if_true=len(program) - 1),
                *program,
            ]
    return program
