"""What crosses at each place: the fields that may have been written, and that something may still read.

A header that the deparser emits crosses in the frame while it is valid. simple_switch also remembers the
fields of an invalid header, so such a field is *live* if an expression may read it while its header is
invalid. Keys, hashes and copies never see it.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from tasuki import p4
from tasuki.split.parsing import checksum_fields, step_writes, varbit_bits
from tasuki.split.plain.outline import NOTES, Outline
from tasuki.split.plain.shapes import Shapes

PORT = p4.Field(NOTES, "port")
"""The port that ingress chose, in a program whose egress overwrites egress_port."""
LENGTH = p4.Field(NOTES, "length")
"""The running value of egress's packet_length."""

_Fields = frozenset[p4.Field]


@dataclass(frozen=True, slots=True)
class PlainCut:
    """The carried header says at which of `resumes` to go on and which `headers` follow, and has `fields`."""

    place: int
    resumes: tuple[int, ...] = (0,)
    headers: tuple[str, ...] = ()
    fields: tuple[tuple[p4.Field, p4.FieldType], ...] = ()
    bulge_bytes: int = 0

    @property
    def resume_bits(self) -> int:
        return (len(self.resumes) - 1).bit_length()

    @property
    def header_bits(self) -> int:
        return self.resume_bits + len(self.headers) + sum(kind.bits for _, kind in self.fields)

    @property
    def bytes(self) -> int:
        return -(-self.header_bits // 8) + self.bulge_bytes


class Liveness:
    """`live[place]` is what a packet that goes on from there needs, and `port` holds its port in egress."""

    def __init__(self, outline: Outline) -> None:
        self._outline, self._program, self._shapes = outline, outline.program, Shapes(outline)
        self._framed = set(outline.framed)
        self._writes = [self._written_by(node) if node else frozenset() for node in outline.steps]
        overwrites_port = any(p4.EGRESS_PORT in fields for fields in self._writes[outline.queue :])
        self.port = PORT if overwrites_port else p4.EGRESS_PORT
        self.live = self._find_live()
        self._written = self._find_written()

    def cuts(self) -> dict[int, PlainCut]:
        """Return the possible cuts by place.

        No cut is possible where a varbit would cross outside its header.
        """
        outline, cuts = self._outline, {}
        waiting: set[int] = set()
        for place in range(1, outline.end + 1):
            waiting = {later for later in (*waiting, *outline.successors(place - 1)) if later >= place}
            cut = self._cut(place, sorted(waiting, reverse=True))
            if not any(kind.varbit for _, kind in cut.fields):
                cuts[place] = cut
        return cuts

    def _cut(self, place: int, resumes: Sequence[int]) -> PlainCut:
        """The first place to resume at is the farthest, so a packet that exits need not be told."""
        shapes, program = self._shapes, self._program
        headers = [name for name in self._outline.framed if any(shapes.may_have(r, name) for r in resumes)]
        live = frozenset().union(*(self.live[resume] for resume in resumes))
        fields = {field: self._type_of(field) for field in sorted(live & self._written[place])}
        for header in (program.headers[name] for name in headers if program.headers[name].has_varbit):
            most_bits = sum(kind.bits for kind in header.fields.values())
            fields[varbit_bits(header.name)] = p4.FieldType(most_bits.bit_length())
        bulge_bytes = max(map(shapes.bulge_bytes, resumes))
        return PlainCut(place, tuple(resumes), tuple(headers), tuple(fields.items()), bulge_bytes)

    def _type_of(self, field: p4.Field) -> p4.FieldType:
        return self._program.type_of({PORT: p4.EGRESS_SPEC, LENGTH: p4.PACKET_LENGTH}.get(field, field))

    def _set_by_queue(self) -> set[p4.Field]:
        program = self._program
        clocks = filter(None, [program.intrinsic(p4.EGRESS_TIME), *program.queue_fields()])
        return {self.port, p4.EGRESS_PORT, p4.PACKET_LENGTH, *clocks}

    def _written_by(self, node: p4.Node) -> _Fields:
        """A drop writes mcast_grp too, but only with 0."""
        meter = node.direct_meter if isinstance(node, p4.Table) else None
        return frozenset(p4.writes(node, self._program) | ({meter.target} if meter else set()))

    def _find_written(self) -> list[_Fields]:
        """For each place, the fields that the steps before it may have made other than 0."""
        outline, program = self._outline, self._program
        intrinsics = map(program.intrinsic, (p4.PARSER_ERROR, p4.CHECKSUM_ERROR, p4.ARRIVAL_TIME))
        fields = {p4.INGRESS_PORT, p4.PACKET_LENGTH, LENGTH, *filter(None, intrinsics)}
        for step in (step for state in program.parser.states.values() for step in state.steps):
            fields |= step_writes(step, program)
            if isinstance(step, p4.Extract) and step.header not in self._framed:
                fields.update(program.headers[step.header].all_fields())
        written = [frozenset(fields - {program.intrinsic(p4.MCAST_GRP)})]  # A drop writes it, but only 0.
        for place, node in enumerate(outline.steps):
            if node is None:
                written.append((written[-1] - {p4.EGRESS_SPEC, p4.INSTANCE_TYPE}) | self._set_by_queue())
            else:
                news = {field for field in self._writes[place] if self._is_outside_the_frame(place, field)}
                written.append(written[-1] if news <= written[-1] else written[-1] | news)
        return written

    def _is_outside_the_frame(self, place: int, field: p4.Field) -> bool:
        """Whether what the step at that place writes to the field may end up in no valid header."""
        if field.header not in self._framed:
            return True
        return p4.valid(field.header) in self._writes[place] or self._shapes.may_lack(place, field.header)

    def _find_live(self) -> list[_Fields]:
        outline, program = self._outline, self._program
        leaving = {p4.EGRESS_SPEC, self.port}
        for checksum in (checksum for checksum in program.checksums if checksum.update):
            leaving |= self._unframed(checksum_fields(checksum, program))
            leaving |= self._read_by([checksum.condition])
        live = [frozenset(leaving)] * (outline.end + 1)
        for place, node in reversed(list(enumerate(outline.steps))):
            after = frozenset().union(*(live[successor] for successor in outline.successors(place)))
            before = self._before_node(node, after) if node else self._before_queue(after)
            may_lack = self._shapes.may_lack
            live[place] = frozenset(
                f for f in before if f.header not in self._framed or may_lack(place, f.header)
            )
        return live

    def _before_queue(self, after: _Fields) -> set[p4.Field]:
        verdicts = filter(None, map(self._program.intrinsic, (p4.MCAST_GRP, p4.PRIORITY)))
        lengths = [LENGTH] * (p4.PACKET_LENGTH in after)
        return {*(after - self._set_by_queue() - {p4.INSTANCE_TYPE}), p4.EGRESS_SPEC, *verdicts, *lengths}

    def _before_node(self, node: p4.Node, after: _Fields) -> set[p4.Field]:
        if isinstance(node, p4.Conditional):
            return {*after, *self._read_by([node.condition])}
        looked_up = {key.field for key in node.keys} | p4.implicit_reads(node, self._program)
        before = self._unframed(looked_up) | (set() if node.default else after)
        for action in node.actions:
            before |= self._before_body(action.body, set(after))
        return before

    def _before_body(self, body: Sequence[p4.Statement], live: set[p4.Field]) -> set[p4.Field]:
        for statement in reversed(body):
            match statement:
                case p4.If(condition, then, otherwise):
                    live = self._before_body(then, set(live)) | self._before_body(otherwise, live)
                    live |= self._read_by([condition])
                case p4.Assign(target, value):
                    read = self._read_by([value])
                    if target not in live:
                        # The target matters only if it ends up in the frame, and then its header's other
                        # fields matter too.
                        in_frame = target.header in self._framed
                        read = {field for field in read if in_frame and field.header != target.header}
                    live.discard(target)
                    live |= read
                case p4.Hash(target, base, _, size):
                    live.discard(target)
                    live |= self._unframed(p4.reads(statement, self._program)) | self._read_by([base, size])
                case p4.SetValid(header) if header in self._framed:
                    live.difference_update(self._program.headers[header].all_fields())
                case p4.ShiftStack():
                    swapped = p4.reads(statement, self._program)
                    live |= self._unframed(swapped) if live.isdisjoint(swapped) else self._read_by(swapped)
                case _:
                    live |= self._unframed(p4.reads(statement, self._program))
                    live |= self._read_by(p4.operands(statement))
        return live

    def _unframed(self, fields: Iterable[p4.Field]) -> set[p4.Field]:
        return {field for field in fields if field.header not in self._framed}

    def _read_by(self, expressions: Iterable[p4.Expression]) -> set[p4.Field]:
        """Whether a header of the frame is valid crosses in any case."""
        fields = (field for expression in expressions for field in p4.fields_in(expression))
        return {field for field in fields if field.name != p4.VALID or field.header not in self._framed}
