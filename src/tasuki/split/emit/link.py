"""The two ends of a cut: packing values into a packet, and taking them out again.

Both are glue on one wide field, the *string*. Where a condition holds, bits are pushed onto its low end or
popped off it. The sender pushes values and pops into room, and the receiver pushes room and pops values.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

from tasuki import p4
from tasuki.fabric import CARRIED_HEADER_PREFIX
from tasuki.split.carry import ALWAYS, NEVER, Coding, Condition, CutLayout, FreeSlots, ValueGroup, gates_of
from tasuki.split.dataflow import Term, all_bits
from tasuki.split.emit.control import Item, When
from tasuki.split.emit.values import ONE, ZERO, SegmentScratch, Values, balanced
from tasuki.split.parsing import PREFIX

_INCOMING, _INCOMING_OVERFLOW = f"{PREFIX}in", f"{PREFIX}came_ahead_"
_OUTGOING, _OUTGOING_OVERFLOW = CARRIED_HEADER_PREFIX, f"{PREFIX}ahead_"
_BUNDLE_BITS = 64
"""Bits are gathered into machine words first, so that few operations are on the whole string."""

_Bits = tuple[p4.Field, int]
"""A field, and a mask of some of its bits."""


class _FieldPiece(NamedTuple):
    """`bits` bits of a field, from `first_bit` up, lie in their bundle from `at` up."""

    field: p4.Field
    first_bit: int
    bits: int
    at: int


def _bundles(parts: Iterable[_Bits]) -> list[list[_FieldPiece]]:
    bundles: list[list[_FieldPiece]] = []
    at = _BUNDLE_BITS
    for field, mask in parts:
        while mask:
            if at == _BUNDLE_BITS:
                bundles.append([])
                at = 0
            first_bit = (mask & -mask).bit_length() - 1
            run = mask >> first_bit
            bits = min((~run & run + 1).bit_length() - 1, _BUNDLE_BITS - at)
            bundles[-1].append(_FieldPiece(field, first_bit, bits, at))
            mask, at = mask ^ all_bits(bits) << first_bit, at + bits
    return bundles


def _moved(source: p4.Expression, first_bit: int, bits: int, to_bit: int) -> p4.Expression:
    if first_bit != to_bit:
        source = p4.op(">>" if first_bit > to_bit else "<<", source, abs(first_bit - to_bit))
    return p4.op("&", source, all_bits(bits) << to_bit)


def _where(when: p4.Expression, then: p4.Expression, otherwise: p4.Expression) -> p4.Expression:
    return then if when == ONE else p4.op("?", when, then, otherwise)


def _negated(fact: p4.Expression) -> p4.Expression:
    return fact.operands[0] if isinstance(fact, p4.Op) and fact.operator == "not" else p4.op("not", fact)


def _lookup(key: p4.Expression, pairs: list[tuple[int, int]]) -> p4.Expression:
    cases = [p4.op("?", p4.op("==", key, given), found, 0) for given, found in pairs if found]
    return balanced("|", cases) if cases else ZERO


class _LinkEnd:
    """What the two ends have in common. `headers` go in front of the frame."""

    def __init__(
        self, layout: CutLayout, program: p4.Program, scratch: SegmentScratch, names: tuple[str, str]
    ) -> None:
        self._layout, self._program, self._scratch = layout, program, scratch
        self._name, overflow_prefix = names
        sizes = [1 << power for power in reversed(range(layout.overflow_headers))]
        self._overflow = {
            self._own(f"ahead_{size}"): p4.Header(
                f"{overflow_prefix}{size}", {"bits": p4.FieldType(8 * size)}
            )
            for size in sizes
        }
        self._deciders: dict[Term, p4.Field] = {}
        widths = {field.name: bits for field, bits in layout.restored}
        widths |= {choice.field.name: choice.bits for choice in layout.choices}
        widths |= {"matched": int(bool(layout.matched)), **{flag.name: 1 for flag in self._overflow}}
        widths["head"] = layout.head_bits
        carried = p4.Header(self._name, {name: p4.FieldType(bits) for name, bits in widths.items() if bits})
        self.headers = [carried, *self._overflow.values()] if carried.fields else []
        self._holds: dict[Condition, p4.Expression] = {ALWAYS: ONE, NEVER: ZERO}

    def _own(self, name: str) -> p4.Field:
        return p4.Field(self._name, name)

    def _evaluating(self, *conditional: ValueGroup | FreeSlots | None) -> Iterator[p4.Statement]:
        """Evaluate the conditions. Each gets a field, as does every gate that two other gates share."""
        wanted = dict.fromkeys(each.when for each in conditional if each)
        gates = [gate for gate in gates_of(wanted) if gate not in self._holds]
        users = Counter(operand for gate in gates for operand in gate.operands)
        for gate in gates:
            operands = [self._holds[operand] for operand in gate.operands]
            if gate.subject:
                self._holds[gate] = self._test(gate.subject, gate.values)
            elif gate.kind == "not":
                self._holds[gate] = _negated(operands[0])
            else:
                self._holds[gate] = balanced("and" if gate.kind == "all" else "or", operands)
            if gate in wanted or (users[gate] > 1 and gate.size > 1):
                field = self._scratch.field("holds", 1)
                yield p4.Assign(field, self._holds[gate])
                self._holds[gate] = field

    def _test(self, subject: Term, values: frozenset[int]) -> p4.Expression:
        held: p4.Expression
        if subject in self._deciders:
            held = self._deciders[subject]
            if codes := next(value.codes for value in self._layout.deciders if value.term is subject):
                values = frozenset(position for position, code in enumerate(codes) if code in values)
        else:
            held = field = subject.source or p4.EGRESS_SPEC
            if field.name != p4.VALID and not self._program.headers[field.header].metadata:
                held = p4.op("?", p4.valid(field.header), field, 0)
        if subject.ones == 1 and values == {0}:
            return _negated(held)
        return balanced("or", [p4.op("==", held, value) for value in sorted(values)]) if values else ZERO

    def _pushing(
        self, string: p4.Field, when: p4.Expression, parts: Iterable[_Bits]
    ) -> Iterator[p4.Statement]:
        for bundle in reversed(_bundles(parts)):
            gathered = balanced("|", [_moved(*piece) for piece in bundle])
            longer = p4.op("|", p4.op("<<", string, bundle[-1].at + bundle[-1].bits), gathered)
            yield p4.Assign(string, _where(when, longer, string))

    def _popping(
        self, string: p4.Field, when: p4.Expression, parts: Sequence[_Bits], kept: Mapping[p4.Field, int]
    ) -> Iterator[p4.Statement]:
        """Each field keeps the bits that `kept` gives for it."""
        contents: dict[p4.Field, list[p4.Expression]] = defaultdict(list)
        for bundle in _bundles(parts):
            bits = bundle[-1].at + bundle[-1].bits
            word = self._scratch.field("bundle", bits)
            yield p4.Assign(word, p4.op("&", string, all_bits(bits)))
            yield p4.Assign(string, _where(when, p4.op(">>", string, bits), string))
            for piece in bundle:
                contents[piece.field].append(_moved(word, piece.at, piece.bits, piece.first_bit))
        for field, pieces in contents.items():
            others = [p4.op("&", field, kept[field])] if kept.get(field) else []
            yield p4.Assign(field, _where(when, balanced("|", pieces + others), field))

    def _head(self) -> list[_Bits]:
        return [(self._own("head"), all_bits(self._layout.head_bits))]


class Receiver(_LinkEnd):
    """`fields` will hold the values, once the parser and then `unpack` have run."""

    def __init__(self, layout: CutLayout, program: p4.Program, scratch: SegmentScratch) -> None:
        super().__init__(layout, program, scratch, (_INCOMING, _INCOMING_OVERFLOW))
        self.fields: dict[Term, p4.Field] = {
            value.term: scratch.field(value.term.label, value.use.bits.bit_length())
            for value in layout.values
        }
        self._deciders = {value.term: self.fields[value.term] for value in layout.deciders}
        known = layout.matched.slots if layout.matched else ()
        self._saved = {slot: scratch.field("matched", program.bits(slot.field)) for slot in known}

    def first_states(self, following: str, *, fix_length: bool) -> list[p4.ParserState]:
        """Build the parser states that remove the carried headers. `fix_length` also lowers packet_length."""

        def extract(header: p4.Header) -> tuple[p4.ParserStep, ...]:
            shorter = p4.Assign(p4.PACKET_LENGTH, p4.op("-", p4.PACKET_LENGTH, header.fixed_bits // 8))
            return (p4.Extract(header.name), *[shorter] * fix_length)

        states = []
        for flag, header in reversed(self._overflow.items()):
            present = p4.Case((p4.Masked(1, 1),), header.name)
            states.append(p4.ParserState(header.name, extract(header), default=following))
            states.append(p4.ParserState(f"{header.name}_test", (), (flag,), (present,), following))
            following = states[-1].name
        for header in self.headers[:1]:
            told = [field for field, _ in self._layout.restored] + [
                each.field for each in self._layout.choices
            ]
            restored = (p4.Assign(field, self._own(field.name)) for field in told)
            states.append(p4.ParserState(header.name, (*extract(header), *restored), default=following))
        return states[::-1]

    def restoring(self, state: p4.ParserState) -> p4.ParserState:
        """The state, which now puts matched bits back before anything can look at them."""
        steps: list[p4.ParserStep] = []
        for step in state.steps:
            steps.append(step)
            for slot, saved in self._saved.items():
                if isinstance(step, p4.Extract) and step.header == slot.field.header:
                    others = p4.op("&", saved, all_bits(self._program.bits(slot.field)) & ~slot.bits)
                    known = p4.op("?", self._own("matched"), p4.op("|", others, slot.known or 0), saved)
                    steps += [p4.Assign(saved, slot.field), p4.Assign(slot.field, known)]
        return replace(state, steps=tuple(steps))

    def unpack(self) -> Iterator[p4.Statement]:
        layout = self._layout
        if layout.deciding:
            front = self._scratch.field("front", sum(value.bits for value in layout.deciders))
            yield p4.Assign(front, self._own("head"))
            yield from self._evaluating(*layout.deciding)
            yield from self._popping_values(front, layout.deciding)
        if layout.string_bits:
            yield from self._evaluating(*layout.groups, *layout.rooms, layout.matched)
            yield from self._taking_values(self._scratch.field("string", layout.string_bits))
        for value in layout.values:
            if value.codes:
                field = self.fields[value.term]
                yield p4.Assign(field, _lookup(field, list(enumerate(value.codes))))

    def _taking_values(self, string: p4.Field) -> Iterator[p4.Statement]:
        layout = self._layout
        for flag, header in reversed(self._overflow.items()):
            yield from self._pushing(string, flag, [(header.all_fields()[0], all_bits(header.fixed_bits))])
        if layout.matched:
            saved = [(field, slot.bits) for slot, field in self._saved.items()]
            yield from self._pushing(string, self._own("matched"), saved)
        for room in reversed(layout.rooms):
            yield from self._pushing(string, self._holds[room.when], [(s.field, s.bits) for s in room.slots])
        yield from self._pushing(string, ONE, self._head())
        yield from self._popping_values(string, (*layout.deciding, *layout.groups))

    def _popping_values(self, string: p4.Field, groups: Iterable[ValueGroup]) -> Iterator[p4.Statement]:
        for group in groups:
            wanted = [(self.fields[value.term], value.sent) for value in group.values]
            yield from self._popping(string, self._holds[group.when], wanted, {})


class SendingEnd(_LinkEnd):
    def __init__(
        self, layout: CutLayout, program: p4.Program, values: Values, scratch: SegmentScratch
    ) -> None:
        super().__init__(layout, program, scratch, (_OUTGOING, _OUTGOING_OVERFLOW))
        self._values = values
        self._kept = {field: scratch.field(field.name, bits) for field, bits in layout.restored}

    def first_steps(self) -> list[p4.Statement]:
        """Keeps what steers the parser, before the parser can change it."""
        return [p4.Assign(kept, field) for field, kept in self._kept.items()]

    def pack(self) -> list[Item]:
        """Everything is read before any slot is written."""
        layout = self._layout
        items: list[Item] = [p4.SetValid(header.name) for header in self.headers[:1]]
        items += (p4.Assign(self._own(field.name), kept) for field, kept in self._kept.items())
        items += (p4.Assign(self._own(choice.field.name), choice.field) for choice in layout.choices)
        sent = {value.term: self._sent(value, items) for value in layout.values}
        self._deciders = {value.term: sent[value.term] for value in layout.deciders}
        if not layout.string_bits:
            return items
        groups = (*layout.deciding, *layout.groups)
        items += self._evaluating(*groups, *layout.rooms, layout.matched)
        string = self._scratch.field("string", layout.string_bits)
        for group in reversed(groups):
            wanted = [(sent[value.term], value.sent) for value in group.values]
            items += self._pushing(string, self._holds[group.when], wanted)
        return [*items, *self._pouring(string)]

    def _pouring(self, string: p4.Field) -> Iterator[Item]:
        layout = self._layout
        yield from self._popping(string, ONE, self._head(), {})
        for room in (*layout.rooms, *filter(None, [layout.matched])):
            slots = [(slot.field, slot.bits) for slot in room.slots]
            kept = {field: all_bits(self._program.bits(field)) for field, _ in slots}
            for field, bits in slots:  # A field may have two slots in one room.
                kept[field] &= ~bits
            yield from self._popping(string, self._holds[room.when], slots, kept)
        if layout.matched:
            yield p4.Assign(self._own("matched"), self._holds[layout.matched.when])
        # The longest header comes first, and each is sent only if what is left reaches its last byte.
        for flag, header in self._overflow.items():
            yield p4.Assign(flag, p4.op("!=", p4.op(">>", string, header.fixed_bits - 8), 0))
            filling = self._popping(string, ONE, [(header.all_fields()[0], all_bits(header.fixed_bits))], {})
            yield When(flag, (p4.SetValid(header.name), *filling))

    def _sent(self, value: Coding, items: list[Item]) -> p4.Field:
        """Return a field that holds the value's encoded bits, and add the code that fills it to `items`."""
        width = value.term.ones.bit_length() if value.term.portable else value.use.bits.bit_length()
        field = self._values.field(value.term, width)
        if not value.codes or not value.bits:
            return field
        code = self._scratch.field("code", value.bits)
        positions = [(choice, position) for position, choice in enumerate(value.codes)]
        items.append(p4.Assign(code, _lookup(p4.op("&", field, value.use.bits), positions)))
        return code


def received_fields(layout: CutLayout, program: p4.Program) -> dict[Term, p4.Field]:
    """Where a segment has the values that it is handed. They are the first fields that it adds."""
    return Receiver(layout, program, SegmentScratch()).fields
