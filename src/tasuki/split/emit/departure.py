"""Emits the end of the last segment, which applies all of the program's header changes at once."""

from tasuki import p4
from tasuki.split.dataflow import Dataflow, Term
from tasuki.split.emit.control import Item, When
from tasuki.split.emit.values import LOCALS, ZERO, SegmentScratch, Values


def depart(flow: Dataflow, values: Values, scratch: SegmentScratch) -> list[Item]:
    """Everything is read before any header is written."""
    reading: list[Item] = []
    writing: list[Item] = []

    def settled(term: Term) -> p4.Expression:
        value = values.expression(term)
        if all(field.header == LOCALS for field in p4.fields_in(value)):
            return value
        field = scratch.field(term.label, term.ones.bit_length())
        reading.append(p4.Assign(field, value))
        return field

    if (dropped := settled(flow.departure.dropped_in_egress)) != ZERO:
        writing.append(When(dropped, (p4.Drop(),)))
    for name, valid in flow.departure.valid.items():
        writing.append(When(settled(valid), (p4.SetValid(name),), (p4.SetInvalid(name),)))
    for field, use in flow.departure.fields.items():
        value, kind = settled(use.term), flow.program.type_of(field)
        if kind.varbit:
            value, filling = values.varbit(value, kind)
            reading += filling
        writing.append(p4.Assign(field, _signed(value, kind.bits) if kind.signed else value))
    return reading + writing


def _signed(value: p4.Expression, bits: int) -> p4.Expression:
    """Read bits as two's complement. `two_comp_mod` is not glue, and would take an uncounted stage."""
    negative = p4.op("|", value, -1 << bits)
    return p4.op("?", p4.op("&", value, 1 << bits - 1), negative, p4.op("&", value, (1 << bits) - 1))
