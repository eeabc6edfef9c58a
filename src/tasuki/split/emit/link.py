"""The two ends of a cut: packing values into a packet, and taking them out again."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import CARRIED_HEADER_PREFIX
from tasuki.split.carry import WORD_BITS, Layout, Placed, Slot
from tasuki.split.dataflow import Term, all_bits
from tasuki.split.emit.values import ZERO, Scratch, Values, balanced
from tasuki.split.parsing import PREFIX

INCOMING = f"{PREFIX}in"
OUTGOING = CARRIED_HEADER_PREFIX
_PARKED = "parked"


def carried_header(name: str, layout: Layout) -> p4.Header:
    widths = {field.name: bits for field, bits in layout.restored} | ({_PARKED: 1} if layout.known else {})
    spare_bits = 8 * layout.bytes - sum(widths.values())
    for word, first in enumerate(range(0, spare_bits, WORD_BITS)):
        widths[f"word_{word}"] = min(WORD_BITS, spare_bits - first)
    return p4.Header(name, {field: p4.FieldType(bits) for field, bits in widths.items()})


def _moved(source: p4.Expression, first_bit: int, bits: int, to_bit: int) -> p4.Expression:
    if first_bit != to_bit:
        source = p4.op(">>" if first_bit > to_bit else "<<", source, abs(first_bit - to_bit))
    return p4.op("&", source, all_bits(bits) << to_bit)


def _lookup(key: p4.Expression, pairs: list[tuple[int, int]]) -> p4.Expression:
    cases = [p4.op("?", p4.op("==", key, given), found, 0) for given, found in pairs if found]
    return balanced("|", cases) if cases else ZERO


def received_fields(layout: Layout, program: p4.Program) -> dict[Term, p4.Field]:
    """Where a segment has the values that it is handed. They are the first fields that it adds."""
    return Receiver(layout, program, Scratch()).fields


class Receiver:
    """`fields` will hold the values, once the parser and then `unpack` have run."""

    def __init__(self, layout: Layout, program: p4.Program, scratch: Scratch) -> None:
        self._layout, self._scratch = layout, scratch
        self._saved = {slot: scratch.field(_PARKED, program.bits(slot.field)) for slot in layout.known}
        self.fields: dict[Term, p4.Field] = {
            value.coding.term: scratch.field(value.coding.term.label, value.coding.use.bits.bit_length())
            for value in layout.values
        }

    def first_steps(self) -> list[p4.ParserStep]:
        if not self._layout.bytes:
            return []
        restored = (p4.Assign(field, p4.Field(INCOMING, field.name)) for field, _ in self._layout.restored)
        return [p4.Extract(INCOMING), *restored]

    def restoring(self, state: p4.ParserState) -> p4.ParserState:
        """The state, which now puts known bits back before anything can look at them."""
        steps: list[p4.ParserStep] = []
        for step in state.steps:
            steps.append(step)
            for slot, saved in self._saved.items():
                if isinstance(step, p4.Extract) and step.header == slot.field.header:
                    others = p4.op("&", saved, all_bits(self._scratch.fields[saved.name].bits) & ~slot.bits)
                    known = p4.op(
                        "?", p4.Field(INCOMING, _PARKED), p4.op("|", others, slot.known or 0), saved
                    )
                    steps += [p4.Assign(saved, slot.field), p4.Assign(slot.field, known)]
        return replace(state, steps=tuple(steps))

    def unpack(self) -> Iterator[p4.Statement]:
        for value in self._layout.values:
            field, coding = self.fields[value.coding.term], value.coding
            pieces = [
                self._where_present(
                    p.at.holder, _moved(self._holder(p.at.holder), p.at.bit, p.bits, p.first_bit)
                )
                for p in value.pieces
            ]
            yield p4.Assign(field, balanced("|", pieces) if pieces else ZERO)
            if coding.codes:
                yield p4.Assign(field, _lookup(field, list(enumerate(coding.codes))))

    def _holder(self, holder: Slot | int) -> p4.Field:
        if isinstance(holder, Slot):
            return self._saved.get(holder, holder.field)
        return p4.Field(INCOMING, f"word_{holder}")

    def _where_present(self, holder: Slot | int, bits: p4.Expression) -> p4.Expression:
        if isinstance(holder, Slot) and holder.when.source:
            return p4.op("?", holder.when.source, bits, 0)
        return bits


def pack(
    layout: Layout,
    restored: Mapping[p4.Field, p4.Field],
    program: p4.Program,
    values: Values,
    scratch: Scratch,
) -> list[p4.Statement]:
    """`restored` says where the fields that steer the parser were kept."""
    statements: list[p4.Statement] = []
    contents: dict[Slot | int, list[p4.Expression]] = defaultdict(list)
    used: dict[Slot | int, int] = defaultdict(int)
    for value in layout.values:
        sent = _sent(value, values, scratch, statements)
        for piece in value.pieces:
            contents[piece.at.holder].append(_moved(sent, piece.first_bit, piece.bits, piece.at.bit))
            used[piece.at.holder] |= all_bits(piece.bits) << piece.at.bit
    if layout.bytes:
        statements.append(p4.SetValid(OUTGOING))
    statements += (p4.Assign(p4.Field(OUTGOING, field.name), kept) for field, kept in restored.items())
    statements += (
        p4.Assign(p4.Field(OUTGOING, _PARKED), values.expression(s.when)) for s in layout.known[:1]
    )
    for holder, pieces in contents.items():
        if not isinstance(holder, Slot):
            statements.append(p4.Assign(p4.Field(OUTGOING, f"word_{holder}"), balanced("|", pieces)))
            continue
        if others := all_bits(program.bits(holder.field)) & ~used[holder]:
            pieces.append(p4.op("&", holder.field, others))
        parked = p4.op("?", values.expression(holder.when), balanced("|", pieces), holder.field)
        statements.append(p4.Assign(holder.field, parked))
    return statements


def _sent(value: Placed, values: Values, scratch: Scratch, statements: list[p4.Statement]) -> p4.Field:
    """A field that holds what is sent of the value. Adds what fills it to `statements`."""
    coding = value.coding
    width = coding.term.ones.bit_length() if coding.term.portable else coding.use.bits.bit_length()
    field = values.field(coding.term, width)
    if not coding.codes or not coding.bits:
        return field
    code = scratch.field("code", coding.bits)
    positions = [(choice, position) for position, choice in enumerate(coding.codes)]
    statements.append(p4.Assign(code, _lookup(p4.op("&", field, coding.use.bits), positions)))
    return code
