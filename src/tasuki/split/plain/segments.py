"""Writes the steps between two cuts as a program of its own.

A segment has the source's nodes as they are. Before them it unpacks, and jumps to where the packet is to
resume. Every edge that leads beyond it notes where it led, and goes to the glue that packs. An action that
exits would skip that glue, and so packs the values itself.

A segment that has the end of ingress lets the switch drop what ingress drops.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import count

from tasuki import p4
from tasuki.fabric import CARRIED_HEADER_PREFIX
from tasuki.p4.program import OPENING_STATE
from tasuki.split.naming import redirected
from tasuki.split.parsing import (
    PREFIX,
    SWITCH_HEADERS,
    checksum_fields,
    read_while_absent,
    step_reads,
    step_writes,
    varbit_bits,
)
from tasuki.split.plain.liveness import LENGTH, PORT, Liveness, PlainCut
from tasuki.split.plain.outline import NOTES, Outline, exits

INCOMING, _OUTGOING = f"{PREFIX}in", CARRIED_HEADER_PREFIX
_RESUME = p4.Field(NOTES, "resume")
_EXITED = p4.Field(NOTES, "exited")
_LENGTH_OFFSET = p4.Field(NOTES, "length_offset")
_ZERO = p4.Const(0)

_Body = Sequence[p4.Statement]


def segment_program(
    outline: Outline, liveness: Liveness, incoming: PlainCut, outgoing: PlainCut | None
) -> p4.Program:
    return p4.with_meters_clocks(_PlainSegmentWriter(outline, liveness, incoming, outgoing).program())


def carried_field(header: str, cut: PlainCut, field: p4.Field) -> p4.Field:
    """Where the carried header of this name has the field."""
    return p4.Field(header, f"field_{[each for each, _ in cut.fields].index(field)}")


def _flag(header: str, cut: PlainCut, name: str) -> p4.Field:
    return p4.Field(header, f"has_{cut.headers.index(name)}")


def _carried_header(name: str, cut: PlainCut) -> list[p4.Header]:
    kinds = {"resume": p4.FieldType(cut.resume_bits)}
    kinds |= {_flag(name, cut, header).name: p4.FieldType(1) for header in cut.headers}
    kinds |= {carried_field(name, cut, field).name: kind for field, kind in cut.fields}
    kinds["padding"] = p4.FieldType(-cut.header_bits % 8)
    return [p4.Header(name, {f: kind for f, kind in kinds.items() if kind.bits})] if cut.header_bits else []


class _PlainSegmentWriter:
    def __init__(
        self, outline: Outline, liveness: Liveness, incoming: PlainCut, outgoing: PlainCut | None
    ) -> None:
        self._outline, self._liveness, self._source = outline, liveness, outline.program
        self._incoming, self._outgoing = incoming, outgoing
        self._first, self._stop = incoming.place, outgoing.place if outgoing else outline.end
        self._received = dict(incoming.fields)
        self._sent = dict(outgoing.fields) if outgoing else {}
        self._notes = {PORT: self._source.type_of(p4.EGRESS_SPEC), _EXITED: p4.FieldType(1)}
        self._notes |= {_RESUME: p4.FieldType(32), _LENGTH_OFFSET: self._source.type_of(p4.PACKET_LENGTH)}
        self._numbers = count()
        self._nodes: dict[str, p4.Node] = {}

    def program(self) -> p4.Program:
        source = self._source
        ingress, egress = self._ingress(), self._egress()
        in_front = _carried_header(_OUTGOING, self._outgoing) if self._outgoing else []
        checksums = (
            replace(c, verify=c.verify and not self._first, update=c.update and not self._outgoing)
            for c in source.checksums
        )
        notes = p4.Header(NOTES, {field.name: kind for field, kind in self._notes.items()}, metadata=True)
        added = [notes, *_carried_header(INCOMING, self._incoming), *in_front]
        program = replace(
            source,
            headers={**source.headers, **{header.name: header for header in added}},
            parser=self._parser(),
            ingress=ingress,
            egress=egress,
            deparser=(*(header.name for header in in_front), *source.deparser),
            checksums=tuple(checksum for checksum in checksums if checksum.verify or checksum.update),
        )
        return _without_unused(program)

    def _ingress(self) -> p4.ControlFlow:
        self._nodes, queue = {}, self._outline.queue
        if self._first > queue:
            port = carried_field(INCOMING, self._incoming, self._liveness.port)
            return self._pipeline(
                self._glue([] if self._outgoing else [p4.Assign(p4.EGRESS_SPEC, port)], None)
            )
        leaving = list(self._leaving_ingress()) if self._outgoing else []
        start = self._resuming(self._steps(range(self._first, min(queue, self._stop)), leaving))
        return self._pipeline(self._unpacking(start))

    def _egress(self) -> p4.ControlFlow:
        self._nodes, queue = {}, self._outline.queue
        packing = list(self._packing(self._outgoing)) if self._outgoing else []
        if self._stop <= queue:
            return self._pipeline(self._correcting_length(self._glue(packing, None)))
        entrances = self._steps(range(max(self._first, queue + 1), self._stop), packing)
        if self._first > queue:
            return self._pipeline(self._unpacking(self._resuming(entrances)))
        restoring = [p4.Assign(p4.EGRESS_PORT, PORT)] if self._outgoing else []
        return self._pipeline(self._correcting_length(self._glue(restoring, entrances[queue + 1])))

    def _pipeline(self, start: str | None) -> p4.ControlFlow:
        return p4.ControlFlow(start, p4.in_program_order(start, self._nodes))

    def _glue(self, body: _Body, following: str | None, kind: str = "glue") -> str | None:
        if not body:
            return following
        name = f"{PREFIX}{kind}_{next(self._numbers)}"
        actions = (p4.Action(name, (), tuple(body)),)
        self._nodes[name] = p4.Table(name, (), actions, p4.Call(name), following, 1, const_default=True)
        return name

    def _branch(self, condition: p4.Expression, then: str | None, otherwise: str | None) -> str:
        name = f"{PREFIX}if_{next(self._numbers)}"
        self._nodes[name] = p4.Conditional(name, condition, then, otherwise)
        return name

    def _steps(self, places: range, leaving: _Body) -> dict[int, str | None]:
        """Add the nodes at these places. Return the entry node for each place, and for the places beyond."""
        outline, last = self._outline, self._glue(leaving, None)
        entrances: dict[int, str | None] = {outline.queue: last, outline.end: last}
        if self._outgoing and places.stop == self._stop:
            for code, place in enumerate(self._outgoing.resumes):
                entrances[place] = self._glue([p4.Assign(_RESUME, p4.Const(code))] * bool(code), last)
        for place in reversed(places):

            def onward(name: str | None, place: int = place) -> str | None:
                return entrances[outline.place_of(name, after=place)]

            match outline.steps[place]:
                case p4.Conditional(_, condition, true_next, false_next):
                    entrances[place] = self._branch(condition, onward(true_next), onward(false_next))
                case p4.Table() as table:
                    actions = tuple(_leaving_on_exit(action, leaving) for action in table.actions)
                    self._nodes[table.name] = replace(table, actions=actions, next=redirected(table, onward))
                    entrances[place] = table.name
        return entrances

    def _resuming(self, entrances: dict[int, str | None]) -> str | None:
        start = entrances[self._incoming.resumes[0]]
        for code, place in enumerate(self._incoming.resumes[1:], start=1):
            start = self._branch(p4.op("==", p4.Field(INCOMING, "resume"), code), entrances[place], start)
        return start

    def _unpacking(self, following: str | None) -> str | None:
        restoring, validity = [], []
        for field in self._received:
            carried = carried_field(INCOMING, self._incoming, field)
            if field.name == p4.VALID:
                validity.append((carried, field.header))
            elif field.header in self._outline.framed:
                restoring.append(p4.Assign(field, p4.op("?", p4.valid(field.header), field, carried)))
            elif field != LENGTH:
                restoring.append(p4.Assign(field, carried))
        start = self._glue(restoring, following)
        for carried, header in validity:
            start = self._branch(carried, self._glue([p4.SetValid(header)], start), start)
        return start

    def _saved(self, field: p4.Field) -> p4.Field:
        """Where a field of the switch is kept while the packet passes the queue. Others stay put."""
        is_the_switch = field.header in SWITCH_HEADERS or field in self._source.aliases.values()
        if self._stop > self._outline.queue or not is_the_switch:
            return field
        saved = p4.Field(NOTES, f"saved_{list(self._sent).index(field)}")
        self._notes[saved] = self._sent[field]
        return saved

    def _leaving_ingress(self) -> Iterator[p4.Statement]:
        """Sends the packet to port 0, unless ingress is over and has dropped it."""
        if self._stop > self._outline.queue:
            yield p4.Assign(PORT, p4.EGRESS_SPEC)
            dropped = p4.op("==", p4.EGRESS_SPEC, p4.DROP_PORT)
            yield p4.Assign(p4.EGRESS_SPEC, p4.op("?", dropped, p4.DROP_PORT, 0))
            return
        yield from (
            p4.Assign(self._saved(field), field) for field in self._sent if self._saved(field) != field
        )
        verdicts = map(self._source.intrinsic, (p4.MCAST_GRP, p4.PRIORITY))
        yield from (p4.Assign(field, _ZERO) for field in (p4.EGRESS_SPEC, *verdicts) if field)

    def _packing(self, cut: PlainCut) -> Iterator[p4.Statement]:
        yield from [p4.SetValid(_OUTGOING)] * bool(cut.header_bits)
        yield from [p4.Assign(p4.Field(_OUTGOING, "resume"), _RESUME)] * bool(cut.resume_bits)
        for header in cut.headers:
            yield p4.Assign(_flag(_OUTGOING, cut, header), p4.valid(header))
        for field in self._sent:
            value = p4.PACKET_LENGTH if field == LENGTH else self._saved(field)
            yield p4.Assign(carried_field(_OUTGOING, cut, field), value)
        yield p4.Assign(p4.EGRESS_SPEC, _ZERO)

    def _correcting_length(self, following: str | None) -> str | None:
        """The switch has worked packet_length out from the length on the link."""
        corrected = p4.Assign(p4.PACKET_LENGTH, p4.op("+", p4.PACKET_LENGTH, _LENGTH_OFFSET))
        return self._glue([corrected] * (LENGTH in self._received), following, "sum")

    def _parser(self) -> p4.Parser:
        """Build the parser. It first clears stale values from the invalid headers whose fields are read."""
        headers, cut = self._source.headers, self._incoming
        live = {field.header for place in cut.resumes for field in self._liveness.live[place]}
        if not self._first:  # Only the first segment runs the source's parser.
            live |= read_while_absent(self._source)
        steps: list[p4.ParserStep] = []
        for name in sorted(name for name in live & headers.keys() if not headers[name].metadata):
            steps += [p4.SetValid(name), p4.SetInvalid(name)]
        if self._first:
            following, states = self._frame_states()
            steps += [p4.Extract(INCOMING)] * bool(cut.header_bits)
            steps += self._noting_length_offset() if LENGTH in self._received else ()
        else:
            following, states = self._source.parser.start, list(self._source.parser.states.values())
        start = p4.ParserState(OPENING_STATE, tuple(steps), default=following)
        return p4.Parser(start.name, {state.name: state for state in (start, *states)})

    def _frame_states(self) -> tuple[str | None, list[p4.ParserState]]:
        """Build states that parse the frame by the carried flags, since it may be only partly edited."""
        cut, following, states = self._incoming, None, []
        for name in reversed(cut.headers):
            varies = self._source.headers[name].has_varbit
            extract = p4.Extract(name, carried_field(INCOMING, cut, varbit_bits(name)) if varies else None)
            flag = _flag(INCOMING, cut, name)
            taking = p4.ParserState(f"{PREFIX}take_{flag.name}", (extract,), default=following)
            present = p4.Case((p4.Masked(1, 1),), taking.name)
            states += [taking, p4.ParserState(f"{PREFIX}{flag.name}", (), (flag,), (present,), following)]
            following = states[-1].name
        return following, states[::-1]

    def _noting_length_offset(self) -> Iterator[p4.Statement]:
        """Unpacking makes headers valid, which the switch will count as well."""
        cut = self._incoming
        yield p4.Assign(_LENGTH_OFFSET, p4.op("-", carried_field(INCOMING, cut, LENGTH), p4.PACKET_LENGTH))
        for field in (field for field in self._received if field.name == p4.VALID):
            header = self._source.headers[field.header]
            size = p4.op(
                "*", carried_field(INCOMING, cut, field), 0 if header.metadata else header.fixed_bits // 8
            )
            yield p4.Assign(_LENGTH_OFFSET, p4.op("-", _LENGTH_OFFSET, size))


def _leaving_on_exit(action: p4.Action, leaving: _Body) -> p4.Action:
    if not leaving or not exits(action):
        return action
    if p4.Exit() in action.body:
        return replace(action, body=(*action.body, *leaving))
    return replace(action, body=(*_noting_exits(action.body), p4.If(_EXITED, tuple(leaving))))


def _noting_exits(body: _Body) -> Iterator[p4.Statement]:
    for statement in body:
        if isinstance(statement, p4.If):
            arms = tuple(_noting_exits(statement.then)), tuple(_noting_exits(statement.otherwise))
            yield p4.If(statement.condition, *arms)
        else:
            yield from [p4.Assign(_EXITED, p4.Const(1))] * isinstance(statement, p4.Exit)
            yield statement


def _without_unused(program: p4.Program) -> p4.Program:
    """Leaves out arrays and metadata that the segment does not name, so that they cannot change it."""
    used = set(program.aliases.values())
    for node in program.nodes():
        for touched in (p4.reads, p4.writes, p4.implicit_reads, p4.implicit_writes):
            used |= touched(node, program)
    for state in program.parser.states.values():
        used.update(key for key in state.keys if isinstance(key, p4.Field))
        used.update(*(step_reads(step, program) | step_writes(step, program) for step in state.steps))
    used.update(*(checksum_fields(checksum, program) for checksum in program.checksums))
    named, headers = {field.header for field in used}, {}
    for name, header in program.headers.items():
        if not header.metadata or name in SWITCH_HEADERS:
            headers[name] = header
        elif name in named:
            kinds = {f: kind for f, kind in header.fields.items() if p4.Field(name, f) in used}
            headers[name] = replace(header, fields=kinds)
    arrays = {name for node in program.nodes() for name in p4.arrays(node)}
    return replace(program, headers=headers, arrays={n: a for n, a in program.arrays.items() if n in arrays})
