"""The feedback to the search when a cut costs more than its estimate."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass

from tasuki import p4
from tasuki.split.carry.conditions import Condition, gates_of
from tasuki.split.carry.layout import CutLayout
from tasuki.split.carry.worst_case import Packet
from tasuki.split.dataflow import Term


@dataclass(frozen=True, slots=True)
class WorstPacket:
    """A cut's worst packet, with the points that are `sent` in it and the fields that are `free`.

    A link cannot test all that the program does, so it sends more than the packet needs, and has less room.
    """

    packet: Packet
    sent: frozenset[Term]
    free: frozenset[p4.Field]


def witness_of(layout: CutLayout) -> WorstPacket:
    """Work out what the link does with the layout's worst packet."""
    groups = (*layout.deciding, *layout.groups)
    conditions = [group.when for group in groups] + [room.when for room in layout.rooms]
    holds = _evaluated(conditions, layout.worst_packet)
    sent: set[Term] = set()
    for group in groups:
        if holds[group.when]:
            sent.update(value.term for value in group.values)
    free = {slot.field for room in layout.rooms if holds[room.when] for slot in room.slots}
    return WorstPacket(layout.worst_packet, frozenset(sent), frozenset(free))


def _evaluated(conditions: Collection[Condition], packet: Packet) -> Mapping[Condition, bool]:
    holds: dict[Condition, bool] = {}
    for gate in gates_of(conditions):
        operands = [holds[operand] for operand in gate.operands]
        if gate.subject:
            holds[gate] = _value(gate.subject, packet) in gate.values
        elif gate.kind == "not":
            holds[gate] = not operands[0]
        else:
            holds[gate] = any(operands) if gate.kind == "any" else all(operands)
    return holds


def _value(term: Term, packet: Packet) -> int:
    return 1 - _value(term.operands[0], packet) if term.kind == "not" else packet.get(term, 0)
