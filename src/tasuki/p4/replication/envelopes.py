"""What a packet takes along to its next pass, and the parser states that receive it.

There is one envelope for each way to need another pass, so each holds only the fields that its way preserves.
Only a packet that comes in by `PASS_PORT` is checked for an envelope, and no host can send there.

A recirculated or resubmitted packet is then parsed by the program's own parser. An egress clone is not: it
keeps its headers as they were, so a second header lists which of them are in its frame. An ingress clone
that needs a pass of its own is parsed as if it had just come by its first port.

The clone's extra pass must not count towards `max_passes`, and only the routes know how many passes a packet
has had. So in such a program every later pass is followed by one for its clones, which any other packet
spends idle. A first byte in front of the envelope says so, and an idle pass takes all the rest for payload.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

from tasuki.p4.entries import Masked
from tasuki.p4.expressions import Const, Expression, Field, Lookahead, op, valid
from tasuki.p4.program import (
    ADDED_PREFIX,
    INCOMING_ENVELOPE,
    INGRESS_PORT,
    INSTANCE_TYPE,
    OUTGOING_ENVELOPE,
    PACKET_LENGTH,
    PASS_PORT,
    Case,
    Extract,
    FieldType,
    Header,
    Parser,
    ParserState,
    ParserStep,
    Program,
)
from tasuki.p4.replication.requests import FIRST_PORT, IS_LATER_PASS, InstanceType
from tasuki.p4.statements import Assign, SetInvalid, SetValid, Statement

_WAY = "way"
_LISTING = "headers"
_TURN, _IS_IDLE = "turn", "is_idle"
_LENGTHS = f"{ADDED_PREFIX}lengths"
_START = f"{ADDED_PREFIX}start"


@dataclass(frozen=True, slots=True)
class PassKind:
    """A way to need another pass: what the packet will then be, and the fields that it keeps."""

    instance: InstanceType
    fields: tuple[Field, ...]


class Envelopes:
    """`framed` are the headers that an egress clone can have in its frame, in their order there."""

    def __init__(self, program: Program, ways: Sequence[PassKind], framed: Sequence[str]) -> None:
        self._program = program
        self.ways = list(dict.fromkeys(ways))
        self._way_bits = (len(self.ways) - 1).bit_length() if self.ways else 0
        self._framed = framed if any(way.instance is InstanceType.EGRESS_CLONE for way in ways) else ()
        self._has_turns = parses_clones_again(program)
        self._layouts = {_TURN: _padded({_IS_IDLE: FieldType(1)})} if self._has_turns else {}
        self._layouts |= {str(number): self._layout(way) for number, way in enumerate(self.ways)}
        # No expression gives a varbit's length, so the parser notes it.
        self.lengths: dict[str, FieldType] = {}
        for header in (program.headers[name] for name in self._framed):
            for kind in (kind for kind in header.fields.values() if kind.varbit):
                self.lengths[header.name] = FieldType(max(1, kind.bits.bit_length()))
        if self._framed:
            flags = {_slot(i): FieldType(1) for i in range(len(framed))}
            self._layouts[_LISTING] = _padded(flags | self.lengths)

    def headers(self) -> list[Header]:
        headers = []
        for prefix in (INCOMING_ENVELOPE, OUTGOING_ENVELOPE):
            headers += [Header(prefix + name, layout) for name, layout in self._layouts.items()]
        return [*headers, Header(_LENGTHS, self.lengths, metadata=True)] if self.lengths else headers

    def emitted(self) -> list[str]:
        """Return the headers that go in front of the program's own."""
        return [OUTGOING_ENVELOPE + name for name in self._layouts]

    def pack(self, way: PassKind, values: Sequence[Expression]) -> list[Statement]:
        """Put an envelope on the packet, with a value for each of the way's fields."""
        number = self.ways.index(way)
        header, listing = f"{OUTGOING_ENVELOPE}{number}", OUTGOING_ENVELOPE + _LISTING
        body: list[Statement] = [SetValid(header)]
        if self._has_turns:
            body += self.turn(
                is_idle=Const(0) if way.instance is InstanceType.UNPARSED_CLONE else IS_LATER_PASS
            )
        if self._way_bits:
            body.append(Assign(Field(header, _WAY), Const(number)))
        body += [Assign(Field(header, _slot(i)), value) for i, value in enumerate(values)]
        if way.instance is InstanceType.EGRESS_CLONE and self._framed:
            body.append(SetValid(listing))
            body += [Assign(Field(listing, _slot(i)), valid(name)) for i, name in enumerate(self._framed)]
            body += [Assign(Field(listing, name), Field(_LENGTHS, name)) for name in self.lengths]
        return body

    @staticmethod
    def turn(*, is_idle: Expression) -> list[Statement]:
        """Ask for another pass, and say whether the packet is to spend it idle."""
        header = OUTGOING_ENVELOPE + _TURN
        return [SetValid(header), Assign(Field(header, _IS_IDLE), is_idle)]

    @staticmethod
    def is_idle() -> Expression:
        header = INCOMING_ENVELOPE + _TURN
        return op("and", valid(header), op("==", Field(header, _IS_IDLE), 1))

    def mark(self, way: PassKind) -> Statement:
        """Send the packet to `PASS_PORT`, with nothing in its envelope."""
        return SetValid(f"{OUTGOING_ENVELOPE}{self.ways.index(way)}")

    def incoming(self, way: PassKind) -> str:
        """Return the header that is valid in a packet which has come by this way."""
        return f"{INCOMING_ENVELOPE}{self.ways.index(way)}"

    def received(self, way: PassKind) -> dict[Field, Field]:
        """Map each of the way's fields to where its envelope has it."""
        return {field: Field(self.incoming(way), _slot(i)) for i, field in enumerate(way.fields)}

    def discard(self) -> list[Statement]:
        """Take any envelope off, so that it does not count in egress's packet_length."""
        return [SetInvalid(INCOMING_ENVELOPE + name) for name in self._layouts]

    def parser(self, *, fix_length: bool) -> Parser:
        """Put states in front of the program's parser.

        `fix_length` is for a program that reads packet_length.
        """
        own = self._program.parser
        if not self.ways:
            return own
        entrances = [f"{_START}.{number}" for number in range(len(self.ways))]
        states = [
            self._opening(way, name, fix_length) for way, name in zip(self.ways, entrances, strict=True)
        ]
        first = entrances[0]
        if self._way_bits:
            first = f"{_START}.{_WAY}"
            cases = [_case(number, self._way_bits, name) for number, name in enumerate(entrances[:-1])]
            key = Lookahead(0, self._way_bits)
            states.append(ParserState(first, (), (key,), tuple(cases), default=entrances[-1]))
        if self._has_turns:
            turn, name = INCOMING_ENVELOPE + _TURN, f"{_START}.{_TURN}"
            idle = Case((Masked(1, 1),), None)
            states.append(ParserState(name, (Extract(turn),), (Field(turn, _IS_IDLE),), (idle,), first))
            first = name
        again = _case(PASS_PORT, self._program.bits(INGRESS_PORT), first)
        noting = (Assign(FIRST_PORT, INGRESS_PORT),) if parses_clones_again(self._program) else ()
        states.append(ParserState(_START, noting, (INGRESS_PORT,), (again,), default=own.start))
        states += [*self._listed_headers(), *own.states.values()]
        return Parser(_START, {state.name: self._noting_lengths(state) for state in states})

    def _noting_lengths(self, state: ParserState) -> ParserState:
        steps: list[ParserStep] = []
        for step in state.steps:
            if isinstance(step, Extract) and step.varbit_bits and step.header in self.lengths:
                steps.append(Assign(Field(_LENGTHS, step.header), step.varbit_bits))
            steps.append(step)
        return replace(state, steps=tuple(steps))

    def _layout(self, way: PassKind) -> dict[str, FieldType]:
        layout = {_WAY: FieldType(self._way_bits)} if self._way_bits else {}
        for i, field in enumerate(way.fields):
            layout[_slot(i)] = self._program.type_of(field)
        return _padded(layout)

    def _opening(self, way: PassKind, name: str, fix_length: bool) -> ParserState:
        """A clone's fields are unpacked only in ingress, after the switch has set its own."""
        is_clone = way.instance is InstanceType.EGRESS_CLONE
        names = [str(self.ways.index(way)), *([_LISTING] if is_clone and self._framed else [])]
        steps: list[ParserStep] = [Extract(INCOMING_ENVELOPE + each) for each in names]
        if fix_length:
            size_bytes = sum(Header(each, self._layouts[each]).fixed_bits // 8 for each in names)
            size_bytes += self._has_turns
            steps.append(Assign(PACKET_LENGTH, op("-", PACKET_LENGTH, size_bytes)))
        if is_clone:
            return ParserState(name, tuple(steps), default=f"{_START}.has_0" if self._framed else None)
        if way.instance is InstanceType.UNPARSED_CLONE:
            steps.append(Assign(INGRESS_PORT, self.received(way)[FIRST_PORT]))
            return ParserState(name, tuple(steps), default=self._program.parser.start)
        steps += [Assign(INGRESS_PORT, Const(0)), Assign(INSTANCE_TYPE, Const(way.instance.value))]
        steps += [Assign(field, source) for field, source in self.received(way).items()]
        return ParserState(name, tuple(steps), default=self._program.parser.start)

    def _listed_headers(self) -> Iterator[ParserState]:
        for i, header in enumerate(self._framed):
            following = f"{_START}.has_{i + 1}" if i + 1 < len(self._framed) else None
            flag, extracting = Field(INCOMING_ENVELOPE + _LISTING, _slot(i)), f"{_START}.extract_{i}"
            yield ParserState(f"{_START}.has_{i}", (), (flag,), (_case(1, 1, extracting),), following)
            length = Field(flag.header, header) if header in self.lengths else None
            yield ParserState(extracting, (Extract(header, length),), default=following)


def envelope_bytes(program: Program) -> int:
    """Return the most that an envelope adds to a packet, which is 0 if every packet has one pass."""
    sizes = {}
    for name in program.deparser:
        if name.startswith(OUTGOING_ENVELOPE):
            sizes[name.removeprefix(OUTGOING_ENVELOPE)] = program.headers[name].fixed_bits // 8
    return sizes.pop(_TURN, 0) + sizes.pop(_LISTING, 0) + max(sizes.values(), default=0)


def parses_clones_again(program: Program) -> bool:
    """Say whether an ingress clone that is made on a later pass takes one more, to be parsed."""
    own = program.headers.get(FIRST_PORT.header)
    return own is not None and FIRST_PORT.name in own.fields


def drops_later_clones(program: Program) -> bool:
    """Say whether it was loaded without `LATER_CLONES`."""
    own = program.headers.get(IS_LATER_PASS.header)
    return own is not None and IS_LATER_PASS.name in own.fields and not parses_clones_again(program)


def _slot(position: int) -> str:
    return f"field_{position}"


def _padded(layout: dict[str, FieldType]) -> dict[str, FieldType]:
    """Fill a layout up to whole bytes, and to at least one."""
    bits = sum(kind.bits for kind in layout.values())
    spare_bits = -bits % 8 if bits else 8
    return layout | {"padding": FieldType(spare_bits)} if spare_bits else layout


def _case(value: int, bits: int, following: str) -> Case:
    return Case((Masked(value, (1 << bits) - 1),), following)
