"""What simple_switch does at the end of each pipeline, written as nodes of that pipeline.

```
ingress:  note the headers ─▶ the program's own ─▶ clone? ─▶ resubmit? ─▶ multicast?
egress:   say what the copy is ─▶ the program's own ─▶ clone? ─▶ recirculate? ─▶ truncate?
```

An ingress clone gets its headers back as they were noted, and so does a resubmitted packet, which skips
egress. An egress clone skips ingress on its next pass. All that is added is glue, but for the tables that
fan out and the truncation. The compiler sees through glue, so a noted header costs no bytes on a link.

simple_switch parses an ingress clone anew, with the packet's first port and no preserved field. Where that
could differ from how a later pass was parsed, such a clone skips egress, and then its next pass's ingress.
"""

from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace

from tasuki.errors import UnsupportedError
from tasuki.p4.access import arrays
from tasuki.p4.expressions import VALID, Const, Expression, Field, Param, op, valid
from tasuki.p4.faults import ErrorContext
from tasuki.p4.program import (
    ADDED_PREFIX,
    DROP_PORT,
    EGRESS_PORT,
    EGRESS_RID,
    EGRESS_SESSIONS,
    EGRESS_SPEC,
    INGRESS_PORT,
    INGRESS_SESSIONS,
    INSTANCE_TYPE,
    MCAST_GRP,
    PACKET_LENGTH,
    PRIORITY,
    STANDARD_METADATA,
    ControlFlow,
    FieldType,
    Header,
    Node,
    Program,
    Table,
)
from tasuki.p4.replication import groups, usage
from tasuki.p4.replication.editing import PipelineEditor
from tasuki.p4.replication.envelopes import Envelopes, PassKind
from tasuki.p4.replication.frames import check_frame_can_be_rebuilt, headers_of_the_frame
from tasuki.p4.replication.requests import (
    CLONE,
    COPY,
    FIRST_PORT,
    IS_LATER_PASS,
    LATER_CLONES,
    RECIRCULATE,
    RESUBMIT,
    SESSION,
    SESSION_BITS,
    InstanceType,
    lists_asked_for,
    source_of_request,
)
from tasuki.p4.replication.stash import TICKET, WHOLE_ENVELOPES, Stash
from tasuki.p4.statements import Assign, CopyHeader, Drop, If, SetInvalid, SetValid, Statement, Truncate

FieldLists = Sequence[tuple[Field, ...]]

_INSTANCE = Field(COPY, "instance_type")
# What a clone's row in its session says. A length of 0 means the whole packet.
_PORT, _RID, _CLONE_BYTES = Field(COPY, "port"), Field(COPY, "rid"), Field(COPY, "clone_bytes")
_NEXT_CLONE_BYTES = Field(COPY, "next_clone_bytes")
_ARRIVAL_BYTES = Field(COPY, "arrival_bytes")
# The program's own truncation, which waits for the end, since no copy and no later pass is cut by it.
_IS_TRUNCATED, _MOST_BYTES = Field(COPY, "is_truncated"), Field(COPY, "most_bytes")
_LEFT_INGRESS, _LEFT_EGRESS = Field(COPY, "left_ingress"), Field(COPY, "left_egress")
_SKIPS_CHECKSUMS = Field(COPY, "skips_checksums")
# A copy for the drop port passes the queue by another, since egress runs for it as for any copy.
_IS_FOR_DROP_PORT = Field(COPY, "is_for_drop_port")
# A field that replaces mcast_grp for the switch, and stays 0. simple_switch can read it only in this header.
_NO_GROUP = Field(STANDARD_METADATA, f"{ADDED_PREFIX}no_group")

_SET_BY_THE_QUEUE = frozenset({INSTANCE_TYPE, PACKET_LENGTH, EGRESS_PORT, EGRESS_SPEC})
_ZERO = Const(0)

SESSION_TRUNCATION = Truncate(_CLONE_BYTES)
"""The truncation that a port applies to a clone, once the program has finished with it."""


def rewrite_replication(program: Program, lists: FieldLists, without: Container[str]) -> Program:
    """Return a program that makes no requests and asks for no group, or the same one if it never did."""
    if not makes_copies(program, lists):
        return program
    return _Rewriter(_with_own_metadata(program, lists), lists, without).rewritten()


def makes_copies(program: Program, lists: FieldLists) -> bool:
    """Say whether a program can ask for a copy or for another pass."""
    return bool(lists) or _group_field(program) is not None


def _group_field(program: Program) -> Field | None:
    """Return mcast_grp, if the program may make it other than 0."""
    group = program.intrinsic(MCAST_GRP)
    for statement in usage.all_statements(program) if group else ():
        if getattr(statement, "target", None) == group and getattr(statement, "value", None) != _ZERO:
            return group
    return None


def _with_own_metadata(program: Program, lists: FieldLists) -> Program:
    bits = dict.fromkeys((CLONE, RESUBMIT, RECIRCULATE), max(1, len(lists).bit_length()))
    bits |= dict.fromkeys((_IS_TRUNCATED, _LEFT_INGRESS, _LEFT_EGRESS, _SKIPS_CHECKSUMS), 1)
    bits |= {_PORT: groups.PORT.bits, _RID: groups.INSTANCE.bits, _CLONE_BYTES: groups.LENGTH.bits}
    bits |= {SESSION: SESSION_BITS, _INSTANCE: max(InstanceType).bit_length(), _MOST_BYTES: 32}
    bits |= {_ARRIVAL_BYTES: program.bits(PACKET_LENGTH), _NEXT_CLONE_BYTES: groups.LENGTH.bits}
    header = Header(COPY, {field.name: FieldType(width) for field, width in bits.items()}, metadata=True)
    standard = program.headers[STANDARD_METADATA]
    standard = replace(standard, fields={**standard.fields, _NO_GROUP.name: FieldType(1)})
    return replace(program, headers={**program.headers, STANDARD_METADATA: standard, COPY: header})


def _with_first_port(program: Program) -> Program:
    own = program.headers[COPY]
    added = {FIRST_PORT.name: program.type_of(INGRESS_PORT), IS_LATER_PASS.name: FieldType(1)}
    return replace(program, headers={**program.headers, COPY: replace(own, fields={**own.fields, **added})})


class _Rewriter:
    def __init__(self, program: Program, lists: FieldLists, without: Container[str]) -> None:
        self._program, self._lists = program, lists
        ingress, egress = list(program.ingress.nodes.values()), list(program.egress.nodes.values())
        self._group, self._rid = _group_field(program), program.intrinsic(EGRESS_RID)
        self._ingress_clones = [] if INGRESS_SESSIONS in without else lists_asked_for(CLONE, ingress)
        self._egress_clones = [] if EGRESS_SESSIONS in without else lists_asked_for(CLONE, egress)
        self._resubmissions = lists_asked_for(RESUBMIT, ingress)
        self._recirculations = lists_asked_for(RECIRCULATE, program.nodes())
        self._truncates = any(isinstance(s, Truncate) for s in usage.all_statements(program))
        has_replicas = bool(self._group or self._ingress_clones or self._egress_clones)
        sends_on = bool(self._egress_clones or self._recirculations)
        self._minds_drop_port = has_replicas and (sends_on or any(map(_keeps_state, egress)))
        self._written_in_ingress = usage.written_by(ingress, program)

        # A copy need keep, or forget, only what something will read.
        self._read_anywhere = usage.read_from_arrival(program) | {EGRESS_SPEC, self._group}
        kept = {field for number in self._recirculations for field in lists[number - 1]}
        self._read_in_egress = usage.live_at_the_queue(program, kept & self._read_anywhere)

        must_parse_clones = LATER_CLONES not in without and self._must_parse_clones_again()
        frame = headers_of_the_frame(program) if must_parse_clones else None
        self._parses_clones = frame is not None
        # Where the deparser would not give an unparsed clone its frame, twins of the headers do.
        self._reframes = frame not in (None, program.deparser)
        self._twins = {name: f"{ADDED_PREFIX}frame.{name}" for name in frame or () if self._reframes}
        self._always_kept = (FIRST_PORT,) if self._parses_clones else ()
        if self._parses_clones:
            program = self._program = _with_first_port(program)

        self._added_headers = {
            twin: Header(twin, program.headers[name].fields) for name, twin in self._twins.items()
        }
        self._spare_fields: dict[str, FieldType] = {}
        self._drops_later_clones = LATER_CLONES in without and bool(self._ingress_clones)
        if self._drops_later_clones:
            self._spare_fields[IS_LATER_PASS.name] = FieldType(1)
        if self._minds_drop_port:
            self._spare_fields[_IS_FOR_DROP_PORT.name] = FieldType(1)
        with ErrorContext("at", source_of_request(CLONE, egress)):
            framed = self._framed() if self._egress_clones else ()
        self._stash = self._new_stash() if WHOLE_ENVELOPES in without else None
        if self._stash:
            header, arrays = self._stash.header(), {**program.arrays, **self._stash.arrays()}
            program = self._program = replace(
                program, headers={**program.headers, header.name: header}, arrays=arrays
            )
        self._envelopes = Envelopes(program, list(self._ways()), framed)
        if self._resubmissions:
            with ErrorContext("at", source_of_request(RESUBMIT, ingress)):
                check_frame_can_be_rebuilt(program)

    def rewritten(self) -> Program:
        program, envelopes = self._program, self._envelopes
        ingress, egress = self._ingress(), self._egress()
        own = program.headers[COPY]
        added = [replace(own, fields={**own.fields, **self._spare_fields}), *envelopes.headers()]
        checksums = program.checksums
        if self._resubmissions or self._egress_clones or self._parses_clones:
            is_due = op("not", _SKIPS_CHECKSUMS)
            checksums = tuple(replace(c, condition=op("and", is_due, c.condition)) for c in checksums)
        return replace(
            program,
            headers={**program.headers, **self._added_headers, **{header.name: header for header in added}},
            parser=envelopes.parser(fix_length=PACKET_LENGTH in self._read_anywhere),
            ingress=ingress,
            egress=egress,
            deparser=(*envelopes.emitted(), *self._twins.values(), *program.deparser),
            checksums=checksums,
            aliases={**program.aliases, MCAST_GRP: _NO_GROUP},
        )

    @property
    def _tells_later_clones_apart(self) -> bool:
        return self._parses_clones or self._drops_later_clones

    # What each way keeps

    def _must_parse_clones_again(self) -> bool:
        """Say whether clones must be parsed again. The splitter refuses them if the frame is lost."""
        program, ways_back = self._program, (*self._resubmissions, *self._recirculations)
        if not self._ingress_clones or not ways_back:
            return False
        differing = {INGRESS_PORT, INSTANCE_TYPE}.union(*(self._lists[number - 1] for number in ways_back))
        states = list(program.parser.states.values())
        return usage.state_steered_by(differing - {PACKET_LENGTH}, states, program) is not None

    def _ways(self) -> Iterator[PassKind]:
        yield from (self._way_back(InstanceType.RESUBMITTED, number) for number in self._resubmissions)
        yield from (self._way_back(InstanceType.RECIRCULATED, number) for number in self._recirculations)
        yield from map(self._egress_clone_way, self._egress_clones)
        yield from map(self._unparsed_clone_way, self._ingress_clones if self._parses_clones else ())

    def _preserved(self, number: int, wanted: Iterable[Field | None]) -> list[Field]:
        fields = sorted(set(self._lists[number - 1]).intersection(wanted))
        for field in fields:
            if self._program.type_of(field).varbit or field.name == VALID:
                raise UnsupportedError(f"preserving {field} in a copy or a further pass is not supported")
        return fields

    def _way_back(self, instance: InstanceType, number: int) -> PassKind:
        preserved = self._preserved(number, self._read_anywhere - {INSTANCE_TYPE, PACKET_LENGTH})
        return PassKind(instance, (*preserved, *self._always_kept))

    def _from_the_session(self) -> list[Field]:
        return [_PORT, _CLONE_BYTES, *([_RID] if self._rid in self._read_in_egress else [])]

    def _kept_by_ingress_clone(self, number: int) -> list[Field]:
        emitted = (field for name in self._program.deparser for field in self._fields_of(name))
        return self._preserved(number, self._read_in_egress.union(emitted) - _SET_BY_THE_QUEUE - {self._rid})

    def _unparsed_clone_way(self, number: int) -> PassKind:
        kept = self._kept_by_ingress_clone(number)
        return PassKind(InstanceType.UNPARSED_CLONE, (*self._from_the_session(), *kept, FIRST_PORT))

    def _egress_clone_way(self, number: int) -> PassKind:
        kept = TICKET if self._stash else self._kept_by_egress_clone(number)
        return PassKind(InstanceType.EGRESS_CLONE, (*self._from_the_session(), *kept, *self._always_kept))

    def _kept_by_egress_clone(self, number: int) -> list[Field]:
        """Return the fields that an egress clone needs.

        They are the preserved fields, and any that egress reads outside the frame.
        """
        program, read = self._program, self._read_in_egress - _SET_BY_THE_QUEUE
        in_headers = {field for field in read if not program.headers[field.header].metadata}
        unframed = sorted(field for field in in_headers if field.header not in program.deparser)
        return [*self._preserved(number, read - in_headers - {self._rid}), *unframed]

    def _new_stash(self) -> Stash | None:
        kept = {field for number in self._egress_clones for field in self._kept_by_egress_clone(number)}
        stash = Stash({field: self._program.type_of(field) for field in sorted(kept)})
        return stash if stash.is_of_use else None

    def _framed(self) -> list[str]:
        """Return the headers that are emitted and can be valid."""
        program = self._program
        present = usage.possible_headers(program)
        edits = (each for each in usage.all_statements(program) if not isinstance(each, SetInvalid | If))
        changed = usage.written_by(edits, program)
        stacked = {name for elements in program.stacks.values() for name in elements}
        for field in (field for name in sorted(present) for field in self._fields_of(name)):
            is_framed = field.header in program.deparser
            is_lost = (
                field in changed or field.header in stacked if is_framed else field in self._read_in_egress
            )
            if is_lost and program.type_of(field).varbit:
                raise UnsupportedError(f"a clone from egress cannot keep the length of the varbit {field}")
        if len(set(program.deparser)) < len(program.deparser):
            raise UnsupportedError("a clone from egress is not supported where a header is emitted twice")
        return [name for name in program.deparser if name in present]

    # Ingress

    def _ingress(self) -> ControlFlow:
        editor = PipelineEditor("ingress")
        ending = self._clone_in_ingress(editor, self._resubmit(editor, self._multicast(editor)))
        start = editor.embed(self._program.ingress, self._replace_statement, _LEFT_INGRESS, ending)
        if self._ingress_clones or self._resubmissions:
            start = editor.do([noting for noting, _ in self._notes()], start)
        start = editor.do(self._envelopes.discard(), start)
        for way in self._envelopes.ways:
            came_this_way = valid(self._envelopes.incoming(way))
            if way.instance in (InstanceType.EGRESS_CLONE, InstanceType.UNPARSED_CLONE):
                start = editor.branch(came_this_way, self._receive_clone(editor, way), start)
            if self._tells_later_clones_apart and way.instance is not InstanceType.UNPARSED_CLONE:
                start = editor.do_if(came_this_way, [Assign(IS_LATER_PASS, Const(1))], start)
        if self._parses_clones:
            idling = editor.do(self._passing_egress_by(InstanceType.IDLE), None)
            start = editor.branch(self._envelopes.is_idle(), idling, start)
        if self._clones_measure_themselves:
            start = editor.do([Assign(_ARRIVAL_BYTES, PACKET_LENGTH)], start)
        return editor.finish(start)

    def _multicast(self, editor: PipelineEditor) -> str | None:
        """Add the table of groups. The original packet is dropped, also if its group has no row."""
        if self._group is None:
            return None
        body = [*self._sending_copy_to(Param(0)), *self._becoming(InstanceType.MULTICAST)]
        if self._rid:
            body.append(Assign(self._rid, Param(1)))
        table = editor.add(groups.groups_table(self._group, body, None))
        return editor.branch(op("!=", self._group, 0), editor.do([_send_to(DROP_PORT)], table), None)

    def _resubmit(self, editor: PipelineEditor, otherwise: str | None) -> str | None:
        if not self._resubmissions:
            return otherwise
        kept = {f for n in self._resubmissions for f in self._way_back(InstanceType.RESUBMITTED, n).fields}
        body: list[Statement] = [Assign(self._spare("kept", field), field) for field in sorted(kept)]
        body += [restoring for _, restoring in self._notes()]
        body += self._passing_egress_by(InstanceType.RESUBMITTED)
        return editor.branch(op("!=", RESUBMIT, 0), editor.do(body, None), otherwise)

    def _passing_egress_by(self, instance: InstanceType) -> list[Statement]:
        priority = self._program.intrinsic(PRIORITY)
        return [_send_to(0), *self._becoming(instance), *([Assign(priority, _ZERO)] if priority else [])]

    def _clone_in_ingress(self, editor: PipelineEditor, otherwise: str | None) -> str | None:
        """Set the preserved fields aside, start afresh, and put them back."""
        if not self._ingress_clones:
            return otherwise
        preserved = {number: self._kept_by_ingress_clone(number) for number in self._ingress_clones}
        start = None
        for number, fields in preserved.items():
            putting_back = [Assign(field, self._spare("kept", field)) for field in fields]
            start = editor.do_if(op("==", CLONE, number), putting_back, start)
        all_preserved = sorted({field for fields in preserved.values() for field in fields})
        body: list[Statement] = [Assign(self._spare("kept", field), field) for field in all_preserved]
        body += [restoring for _, restoring in self._notes()]
        afresh = [*self._forgetting_metadata(), *self._addressing_clone(InstanceType.INGRESS_CLONE)]
        if self._tells_later_clones_apart:
            to_be_parsed = editor.do(self._passing_egress_by(InstanceType.UNPARSED_CLONE), None)
            start = editor.do(body, editor.branch(IS_LATER_PASS, to_be_parsed, editor.do(afresh, start)))
        else:
            start = editor.do([*body, *afresh], start)
        return _looking_up_session(editor, INGRESS_SESSIONS, self._program.ingress, start, otherwise)

    def _receive_clone(self, editor: PipelineEditor, way: PassKind) -> str | None:
        received = self._envelopes.received(way)
        instance = InstanceType.INGRESS_CLONE if way.instance is InstanceType.UNPARSED_CLONE else way.instance
        addressing = editor.do(self._addressing_clone(instance), None)
        return editor.do(self._forgetting_metadata(), _restoring(editor, received, addressing))

    def _notes(self) -> Iterator[tuple[Statement, Statement]]:
        """Yield how to note each thing in the headers that ingress may change, and how to restore it."""
        headers = self._program.headers
        changed = sorted(field for field in self._written_in_ingress if field.header != COPY)
        whole = {f.header for f in changed if f.name == VALID or self._program.type_of(f).varbit}
        for field in changed:
            if not headers[field.header].metadata and field.header not in whole:
                note = self._spare("parsed", field)
                yield Assign(note, field), Assign(field, note)
        for name in sorted(name for name in whole if not headers[name].metadata):
            twin = f"{ADDED_PREFIX}parsed.{name}"
            self._added_headers[twin] = Header(twin, headers[name].fields)
            yield CopyHeader(twin, name), CopyHeader(name, twin)
        for field in filter(self._is_read_like_metadata, changed):
            if field.header in whole:  # To copy an invalid header would leave ingress's value in it.
                note = self._spare("parsed", field)
                yield Assign(note, field), Assign(field, note)

    def _is_read_like_metadata(self, field: Field) -> bool:
        """Programs pass values to egress in headers that are never emitted, and read them even if invalid."""
        program = self._program
        is_unemitted = not program.headers[field.header].metadata and field.header not in program.deparser
        is_a_number = field.name != VALID and not program.type_of(field).varbit
        return is_unemitted and is_a_number and field in self._read_in_egress

    def _forgetting_metadata(self) -> list[Statement]:
        headers = self._program.headers
        stale = (f for f in self._read_in_egress - _SET_BY_THE_QUEUE if headers[f.header].metadata)
        return [Assign(field, _ZERO) for field in sorted(stale) if not self._program.type_of(field).varbit]

    def _addressing_clone(self, instance: InstanceType) -> list[Statement]:
        rid = [Assign(self._rid, _RID)] if self._rid and self._rid in self._read_in_egress else []
        return [*self._sending_copy_to(_PORT), *rid, *self._becoming(instance)]

    def _sending_copy_to(self, port: Expression) -> list[Statement]:
        if not self._minds_drop_port:
            return [Assign(EGRESS_SPEC, port)]
        is_drop_port = op("==", port, DROP_PORT)
        return [
            Assign(_IS_FOR_DROP_PORT, op("?", is_drop_port, 1, 0)),
            Assign(EGRESS_SPEC, op("?", is_drop_port, 0, port)),
        ]

    def _becoming(self, instance: InstanceType) -> list[Statement]:
        """A copy inherits no request to recirculate, and no truncation."""
        stale = [RECIRCULATE] * bool(self._recirculations) + [_IS_TRUNCATED] * self._truncates
        return [Assign(_INSTANCE, Const(instance.value)), *(Assign(field, _ZERO) for field in stale)]

    # Egress

    def _egress(self) -> ControlFlow:
        editor = PipelineEditor("egress")
        ending = self._truncate(editor)
        if self._minds_drop_port:
            ending = editor.do_if(_IS_FOR_DROP_PORT, [_send_to(DROP_PORT)], ending)
        ending = self._clone_in_egress(editor, self._recirculate(editor, ending))
        start = editor.embed(self._program.egress, self._replace_statement, _LEFT_EGRESS, ending)
        if self._stash:
            restored = _restoring(editor, self._stash.fetched(), start)
            checked = editor.branch(self._stash.is_intact(), restored, self._give_up_clone(editor))
            start = editor.branch(
                _is(InstanceType.EGRESS_CLONE), editor.do(self._stash.fetch(), checked), start
            )
        if self._clones_measure_themselves:
            is_clone = op("or", _is(InstanceType.INGRESS_CLONE), _is(InstanceType.EGRESS_CLONE))
            start = editor.do_if(is_clone, [Assign(PACKET_LENGTH, _ARRIVAL_BYTES)], start)
        if self._minds_drop_port and EGRESS_PORT in self._read_in_egress:
            start = editor.do_if(_IS_FOR_DROP_PORT, [Assign(EGRESS_PORT, Const(DROP_PORT))], start)
        opening = [Assign(INSTANCE_TYPE, _INSTANCE)] * (INSTANCE_TYPE in self._read_in_egress)
        opening += [Assign(CLONE, _ZERO)] * bool(self._egress_clones)
        start = editor.do(opening, start)
        if self._resubmissions:
            start = editor.branch(
                op("not", _is(InstanceType.RESUBMITTED)), start, self._pack_resubmitted(editor)
            )
        if self._parses_clones:
            start = editor.branch(_is(InstanceType.UNPARSED_CLONE), self._pack_unparsed_clone(editor), start)
            going_on = [Assign(_SKIPS_CHECKSUMS, Const(1)), *self._envelopes.turn(is_idle=_ZERO)]
            start = editor.branch(_is(InstanceType.IDLE), editor.do(going_on, None), start)
        elif self._drops_later_clones:
            start = editor.branch(_is(InstanceType.UNPARSED_CLONE), self._give_up_clone(editor), start)
        return editor.finish(start)

    def _give_up_clone(self, editor: PipelineEditor) -> str | None:
        """Ask for another pass with an empty frame, as no other packet can. A drop would be the program's."""
        way = self._egress_clone_way(self._egress_clones[0]) if self._stash else self._envelopes.ways[0]
        return editor.do([self._envelopes.mark(way), Truncate(_ZERO)], None)

    def _pack_unparsed_clone(self, editor: PipelineEditor) -> str | None:
        start = None
        for number in self._ingress_clones:
            way = self._unparsed_clone_way(number)
            values = [field if field.header == COPY else self._spare("kept", field) for field in way.fields]
            start = editor.do_if(op("==", CLONE, number), self._envelopes.pack(way, values), start)
        framing: list[Statement] = [CopyHeader(twin, name) for name, twin in self._twins.items()]
        framing += map(SetInvalid, dict.fromkeys(self._program.deparser if self._reframes else ()))
        return editor.do([Assign(_SKIPS_CHECKSUMS, Const(1)), *framing], start)

    def _pack_resubmitted(self, editor: PipelineEditor) -> str | None:
        start = None
        for number in self._resubmissions:
            way = self._way_back(InstanceType.RESUBMITTED, number)
            packing = self._envelopes.pack(way, [self._spare("kept", field) for field in way.fields])
            start = editor.do_if(op("==", RESUBMIT, number), packing, start)
        return editor.do([Assign(_SKIPS_CHECKSUMS, Const(1))], start)

    def _truncate(self, editor: PipelineEditor) -> str | None:
        start = None
        if self._truncates:
            start = editor.do_if(_IS_TRUNCATED, [Truncate(_MOST_BYTES)], start)
        if self._ingress_clones or self._egress_clones:
            start = editor.do_if(op("!=", _CLONE_BYTES, 0), [SESSION_TRUNCATION], start)
        return start

    def _recirculate(self, editor: PipelineEditor, otherwise: str | None) -> str | None:
        start = otherwise
        for number in self._recirculations:
            way = self._way_back(InstanceType.RECIRCULATED, number)
            packed = editor.do(self._envelopes.pack(way, way.fields), None)
            start = editor.branch(op("==", RECIRCULATE, number), packed, start)
        return start

    def _clone_in_egress(self, editor: PipelineEditor, otherwise: str | None) -> str | None:
        """A clone is made even of a packet that is dropped."""
        if not self._egress_clones:
            return otherwise
        start = None
        for number in self._egress_clones:
            way = self._egress_clone_way(number)
            values = [_NEXT_CLONE_BYTES if field == _CLONE_BYTES else field for field in way.fields]
            start = editor.do_if(op("==", CLONE, number), self._envelopes.pack(way, values), start)
        if self._stash:
            start = editor.do(self._stash.put(), start)
            for number in self._egress_clones:
                gathering = self._stash.gather(self._kept_by_egress_clone(number))
                start = editor.do_if(op("==", CLONE, number), [gathering], start)
        start = editor.do([_send_to(0), Assign(_SKIPS_CHECKSUMS, Const(1))], start)
        return _looking_up_session(editor, EGRESS_SESSIONS, self._program.egress, start, otherwise)

    # Both pipelines

    @property
    def _clones_measure_themselves(self) -> bool:
        return bool(self._ingress_clones or self._egress_clones) and PACKET_LENGTH in self._read_in_egress

    def _replace_statement(self, statement: Statement) -> Sequence[Statement]:
        match statement:
            case Drop() if self._group:
                return [statement, Assign(self._group, _ZERO)]
            case Truncate(length_bytes):
                is_shorter = op("or", op("not", _IS_TRUNCATED), op("<", length_bytes, _MOST_BYTES))
                return [If(is_shorter, (Assign(_MOST_BYTES, length_bytes), Assign(_IS_TRUNCATED, Const(1))))]
        return [statement]

    def _spare(self, purpose: str, like: Field) -> Field:
        """Return a metadata field that can hold another's value for a while."""
        name = f"{purpose}.{like}"
        self._spare_fields[name] = self._program.type_of(like)
        return Field(COPY, name)

    def _fields_of(self, header: str) -> list[Field]:
        return self._program.headers[header].all_fields()


def _restoring(
    editor: PipelineEditor, values: Mapping[Field, Expression], following: str | None
) -> str | None:
    """Give an egress clone's fields their values. Headers are made valid first, since that clears them."""
    start = editor.do(
        [Assign(field, value) for field, value in values.items() if field.name != VALID], following
    )
    for field, value in values.items():
        if field.name == VALID:
            start = editor.do_if(value, [SetValid(field.header)], start)
    return start


def _looking_up_session(
    editor: PipelineEditor, name: str, asking: ControlFlow, clone: str | None, original: str | None
) -> str | None:
    """An egress clone's length has a field of its own, so the original's truncation need not wait for it."""
    length = _NEXT_CLONE_BYTES if name == EGRESS_SESSIONS else _CLONE_BYTES
    noting = [Assign(_PORT, Param(0)), Assign(_RID, Param(1)), Assign(length, Param(2))]
    table = groups.sessions_table(name, noting, clone=clone, original=original)
    table = replace(table, source=source_of_request(CLONE, asking.nodes.values()))
    return editor.branch(op("!=", CLONE, 0), editor.add(table), original)


def _keeps_state(node: Node) -> bool:
    return isinstance(node, Table) and bool(arrays(node) or node.direct_counter or node.direct_meter)


def _send_to(port: int) -> Statement:
    return Assign(EGRESS_SPEC, Const(port))


def _is(instance: InstanceType) -> Expression:
    return op("==", _INSTANCE, instance.value)
