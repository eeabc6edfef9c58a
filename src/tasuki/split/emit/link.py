"""The two ends of a cut: packing values into a packet, and taking them out again."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace

from tasuki import p4
from tasuki.fabric import CARRIED_HEADER_PREFIX
from tasuki.split.carry import WORD_BITS, Layout, Piece, Placed, Slot
from tasuki.split.dataflow import Term, all_bits
from tasuki.split.emit.control import Item, When
from tasuki.split.emit.values import ZERO, Scratch, Values, balanced
from tasuki.split.parsing import PREFIX

_INCOMING, _INCOMING_AHEAD = f"{PREFIX}in", f"{PREFIX}came_ahead_"
_OUTGOING, _OUTGOING_AHEAD = CARRIED_HEADER_PREFIX, f"{PREFIX}ahead_"


def _headers(layout: Layout, program: p4.Program, name: str, ahead_prefix: str) -> list[p4.Header]:
    """What goes in front of the frame."""
    widths = {field.name: bits for field, bits in layout.restored} | dict.fromkeys(layout.flags, 1)
    spare_bits = 8 * layout.bytes - sum(widths.values())
    for word, first in enumerate(range(0, spare_bits, WORD_BITS)):
        widths[f"word_{word}"] = min(WORD_BITS, spare_bits - first)
    carried = p4.Header(name, {field: p4.FieldType(bits) for field, bits in widths.items()})
    ahead = [
        p4.Header(
            ahead_prefix + header,
            {f: kind for f, kind in program.headers[header].fields.items() if not kind.varbit},
        )
        for header in layout.ahead
    ]
    return [carried, *ahead] if widths else []


def _moved(source: p4.Expression, first_bit: int, bits: int, to_bit: int) -> p4.Expression:
    if first_bit != to_bit:
        source = p4.op(">>" if first_bit > to_bit else "<<", source, abs(first_bit - to_bit))
    return p4.op("&", source, all_bits(bits) << to_bit)


def _lookup(key: p4.Expression, pairs: list[tuple[int, int]]) -> p4.Expression:
    cases = [p4.op("?", p4.op("==", key, given), found, 0) for given, found in pairs if found]
    return balanced("|", cases) if cases else ZERO


def _if_chosen(value: Placed, choices: Sequence[Term], header: str, bits: p4.Expression) -> p4.Expression:
    for fact, holds in value.only_if:
        bits = p4.op(
            "?", p4.Field(header, f"choice_{choices.index(fact)}"), *((bits, 0) if holds else (0, bits))
        )
    return bits


class Receiver:
    """`fields` will hold the values, once the parser and then `unpack` have run."""

    def __init__(self, layout: Layout, program: p4.Program, scratch: Scratch) -> None:
        self._layout, self._program = layout, program
        self._saved = {slot: scratch.field("parked", program.bits(slot.field)) for slot in layout.known}
        self.headers = _headers(layout, program, _INCOMING, _INCOMING_AHEAD)
        self.fields: dict[Term, p4.Field] = {
            value.coding.term: scratch.field(value.coding.term.label, value.coding.use.bits.bit_length())
            for value in layout.values
        }

    def first_states(self, following: str, *, fix_length: bool) -> list[p4.ParserState]:
        """They take off what is in front of the frame, and with `fix_length` off packet_length too."""

        def extract(header: p4.Header) -> tuple[p4.ParserStep, ...]:
            shorter = p4.Assign(p4.PACKET_LENGTH, p4.op("-", p4.PACKET_LENGTH, header.fixed_bits // 8))
            return (p4.Extract(header.name), *[shorter] * fix_length)

        states = []
        for number, header in reversed(list(enumerate(self.headers[1:]))):
            flag, present = p4.Field(_INCOMING, f"ahead_{number}"), p4.Case((p4.Masked(1, 1),), header.name)
            states.append(p4.ParserState(header.name, extract(header), default=following))
            states.append(p4.ParserState(f"{header.name}_test", (), (flag,), (present,), following))
            following = states[-1].name
        for header in self.headers[:1]:
            restored = (
                p4.Assign(field, p4.Field(_INCOMING, field.name)) for field, _ in self._layout.restored
            )
            states.append(p4.ParserState(header.name, (*extract(header), *restored), default=following))
        return states[::-1]

    def restoring(self, state: p4.ParserState) -> p4.ParserState:
        """The state, which now puts known bits back before anything can look at them."""
        steps: list[p4.ParserStep] = []
        for step in state.steps:
            steps.append(step)
            for slot, saved in self._saved.items():
                if isinstance(step, p4.Extract) and step.header == slot.field.header:
                    others = p4.op("&", saved, all_bits(self._program.bits(slot.field)) & ~slot.bits)
                    known = p4.op(
                        "?", p4.Field(_INCOMING, "parked"), p4.op("|", others, slot.known or 0), saved
                    )
                    steps += [p4.Assign(saved, slot.field), p4.Assign(slot.field, known)]
        return replace(state, steps=tuple(steps))

    def unpack(self) -> Iterator[p4.Statement]:
        choices = self._layout.choices
        for value in self._layout.values:
            field, coding = self.fields[value.coding.term], value.coding
            pieces = [self._piece(value, piece, choices) for piece in value.pieces]
            yield p4.Assign(field, balanced("|", pieces) if pieces else ZERO)
            if coding.codes:
                yield p4.Assign(field, _lookup(field, list(enumerate(coding.codes))))

    def _piece(self, value: Placed, piece: Piece, choices: Sequence[Term]) -> p4.Expression:
        slot = piece.at.holder
        if not isinstance(slot, Slot):
            held = _if_chosen(value, choices, _INCOMING, p4.Field(_INCOMING, f"word_{slot}"))
            return _moved(held, piece.at.bit, piece.bits, piece.first_bit)
        held = ZERO
        if slot.ahead:
            ahead = _INCOMING_AHEAD + slot.field.header
            held = p4.op("?", p4.valid(ahead), p4.Field(ahead, slot.field.name), 0)
        if slot.when.source:
            held = p4.op("?", slot.when.source, self._saved.get(slot, slot.field), held)
        return _moved(held, piece.at.bit, piece.bits, piece.first_bit)


class Sender:
    def __init__(self, layout: Layout, program: p4.Program, values: Values, scratch: Scratch) -> None:
        self._layout, self._program, self._values, self._scratch = layout, program, values, scratch
        self._kept = {field: scratch.field(field.name, bits) for field, bits in layout.restored}
        self.headers = _headers(layout, program, _OUTGOING, _OUTGOING_AHEAD)

    def first_steps(self) -> list[p4.Statement]:
        """Keeps what steers the parser, before the parser can change it."""
        return [p4.Assign(kept, field) for field, kept in self._kept.items()]

    def pack(self) -> list[Item]:
        """Everything is read before any slot is written."""
        items: list[Item] = [p4.SetValid(header.name) for header in self.headers[:1]]
        items += (p4.Assign(p4.Field(_OUTGOING, field.name), kept) for field, kept in self._kept.items())
        items += (p4.Assign(p4.Field(_OUTGOING, name), fact) for name, fact in self._flags().items())
        for number, header in enumerate(self.headers[1:]):
            items.append(When(p4.Field(_OUTGOING, f"ahead_{number}"), (p4.SetValid(header.name),)))
        contents: dict[Slot | int, list[p4.Expression]] = defaultdict(list)
        used: dict[Slot | int, int] = defaultdict(int)
        choices = self._layout.choices
        for value in self._layout.values:
            sent = self._sent(value, items)
            for piece in value.pieces:
                holder, bits = piece.at.holder, _moved(sent, piece.first_bit, piece.bits, piece.at.bit)
                contents[holder].append(
                    bits if isinstance(holder, Slot) else _if_chosen(value, choices, _OUTGOING, bits)
                )
                used[holder] |= all_bits(piece.bits) << piece.at.bit
        for holder, pieces in contents.items():
            items += self._writing(holder, balanced("|", pieces), used[holder])
        return items

    def _flags(self) -> Mapping[str, p4.Expression]:
        layout, expression = self._layout, self._values.expression
        came_with = {slot.field.header: slot.when for slot in layout.slots if slot.ahead}
        facts = [expression(slot.when) for slot in layout.known[:1]]
        for header, leaves_with in layout.ahead.items():
            facts.append(p4.op("and", expression(leaves_with), p4.op("not", expression(came_with[header]))))
        return dict(zip(layout.flags, [*facts, *map(expression, layout.choices)], strict=True))

    def _sent(self, value: Placed, items: list[Item]) -> p4.Field:
        """A field that holds what is sent of the value. Adds what fills it to `items`."""
        coding = value.coding
        width = coding.term.ones.bit_length() if coding.term.portable else coding.use.bits.bit_length()
        field = self._values.field(coding.term, width)
        if not coding.codes or not coding.bits:
            return field
        code = self._scratch.field("code", coding.bits)
        positions = [(choice, position) for position, choice in enumerate(coding.codes)]
        items.append(p4.Assign(code, _lookup(p4.op("&", field, coding.use.bits), positions)))
        return code

    def _writing(self, holder: Slot | int, content: p4.Expression, used: int) -> Iterator[p4.Statement]:
        if not isinstance(holder, Slot):
            yield p4.Assign(p4.Field(_OUTGOING, f"word_{holder}"), content)
            return
        field = holder.field
        if holder.ahead:
            yield p4.Assign(p4.Field(_OUTGOING_AHEAD + field.header, field.name), content)
        if holder.when.source:
            if others := all_bits(self._program.bits(field)) & ~used:
                content = p4.op("|", content, p4.op("&", field, others))
            yield p4.Assign(field, p4.op("?", holder.when.source, content, field))


def received_fields(layout: Layout, program: p4.Program) -> dict[Term, p4.Field]:
    """Where a segment has the values that it is handed. They are the first fields that it adds."""
    return Receiver(layout, program, Scratch()).fields
