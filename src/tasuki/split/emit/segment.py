"""Writes one part of a split as a program of its own.

A segment names only what it uses, in an order that depends on nothing else, so that a segment which an edit
did not touch comes out the same to the byte.
"""

from collections.abc import Iterator
from dataclasses import replace

from tasuki import p4
from tasuki.split.carry import SegmentPart
from tasuki.split.dataflow import Dataflow
from tasuki.split.emit.control import GlueGroup, Item, NodeChain, When
from tasuki.split.emit.departure import depart
from tasuki.split.emit.link import Receiver, SendingEnd
from tasuki.split.emit.units import UnitWriter
from tasuki.split.emit.values import LOCALS, ZERO, SegmentScratch, Values
from tasuki.split.parsing import (
    CHOICES,
    PREFIX,
    SWITCH_HEADERS,
    Choice,
    checksum_fields,
    overran_skip,
    read_while_absent,
)

_START = f"{PREFIX}start"


def segment_program(flow: Dataflow, part: SegmentPart) -> p4.Program:
    return p4.with_meters_clocks(_SegmentWriter(flow, part).program())


class _SegmentWriter:
    def __init__(self, flow: Dataflow, part: SegmentPart) -> None:
        self._flow, self._part, self._source = flow, part, flow.program
        self._scratch = SegmentScratch()
        self._receiver = Receiver(part.incoming, flow.program, self._scratch)
        self._values = Values(flow, part, self._scratch, self._receiver.fields)
        self._sender = (
            SendingEnd(
                part.outgoing, replace(flow.program, headers=flow.wire.headers), self._values, self._scratch
            )
            if part.outgoing
            else None
        )

    def program(self) -> p4.Program:
        part, source = self._part, self._source
        ingress, egress = self._controls()
        chain = NodeChain()
        pipelines = {"egress": chain.pipeline(egress), "ingress": chain.pipeline(ingress)}
        deparser = source.deparser
        if self._sender:
            deparser = (*(header.name for header in self._sender.headers), *self._flow.wire.order)
        checksums = self._checksums()
        return replace(
            source,
            headers=self._headers(deparser, checksums),
            parser=self._parser(),
            ingress=pipelines["ingress"],
            egress=pipelines["egress"],
            deparser=deparser,
            stacks={},
            arrays={name: source.arrays[name] for unit in part.units for name in unit.arrays},
            checksums=checksums,
        )

    def _controls(self) -> tuple[list[Item], list[Item]]:
        part, values = self._part, self._values
        tables = [UnitWriter(unit, self._flow, values, self._scratch).apply() for unit in part.units]
        port = ZERO if part.outgoing else values.expression(self._flow.departure.port)
        ending = GlueGroup(self._ending())
        glue = values.glue_after()
        ingress: list[Item] = [GlueGroup(list(self._receiver.unpack())), *glue[-1]]
        egress: list[Item] = []
        for unit, table in zip(part.units, tables, strict=True):
            (egress if unit.in_egress else ingress).extend([table, *glue[unit.number]])
        return [*ingress, GlueGroup(list(self._sending_to(port)))], [*egress, ending]

    def _sending_to(self, port: p4.Expression) -> Iterator[p4.Statement]:
        """The port already allows for what the parser may have asked of the queues."""
        written = self._flow.parser_facts.written
        if port != ZERO or p4.EGRESS_SPEC in written:
            yield p4.Assign(p4.EGRESS_SPEC, port)
        for field in map(self._source.intrinsic, (p4.MCAST_GRP, p4.PRIORITY)):
            if field and field in written:
                yield p4.Assign(field, ZERO)

    def _ending(self) -> list[Item]:
        if not self._sender:
            return depart(self._flow, self._values, self._scratch)
        wire = self._flow.wire
        undoing = [When(*step) for log in wire.logs for step in log.write_out()]
        if overran := overran_skip(wire, self._source):
            undoing.append(When(overran, (p4.Drop(),)))
        return self._sender.pack() + undoing

    def _parser(self) -> p4.Parser:
        wire = self._flow.wire
        steps = self._sender.first_steps() if self._sender else []
        for name in self._headers_to_clear():
            steps += [p4.SetValid(name), p4.SetInvalid(name)]
        states = [p4.ParserState(_START, tuple(steps), default=wire.parser.start)] if steps else []
        start = _START if steps else wire.parser.start
        checked = {
            field for checksum in self._checksums() for field in checksum_fields(checksum, self._source)
        }
        fix_length = self._reads(p4.PACKET_LENGTH) or p4.PACKET_LENGTH in checked
        first = self._receiver.first_states(start, fix_length=fix_length)
        states += [*first, *map(self._receiver.restoring, self._source_states())]
        return p4.Parser(first[0].name if first else start, {state.name: state for state in states})

    def _headers_to_clear(self) -> list[str]:
        """List the headers that may be read while invalid, in which simple_switch leaves stale values.

        Unless they are cleared, segments would disagree about how a frame parses. Copying a stale varbit also
        crashes simple_switch.
        """
        flow = self._flow
        on_the_wire = replace(self._source, parser=flow.wire.parser, headers=flow.wire.headers)
        names = {*flow.wire.edited, *read_while_absent(on_the_wire)}
        if copies := [header.name for header in self._scratch.headers.values() if header.has_varbit]:
            names.update(field.header for field in flow.parsed.varbits)
        return [*sorted(name for name in names if not flow.wire.headers[name].metadata), *copies]

    def _source_states(self) -> Iterator[p4.ParserState]:
        """Yield the source's parser states, which replay incoming choices and record outgoing ones."""
        told = {choice.state: choice for choice in self._part.incoming.choices}
        asked = {choice.state: choice for choice in self._choices()}
        for name, state in self._flow.wire.parser.states.items():
            if name in told:
                yield told[name].replaying(state)
            else:
                yield from asked[name].noting(state) if name in asked else [state]

    def _choices(self) -> tuple[Choice, ...]:
        """A cut carries all the choices that the one before it does."""
        return (self._part.outgoing or self._part.incoming).choices

    def _reads(self, field: p4.Field | None) -> bool:
        return field is not None and (
            field in self._flow.parser_facts.read or self._flow.parsed[field] in self._part.uses
        )

    def _checksums(self) -> tuple[p4.Checksum, ...]:
        error = self._source.intrinsic(p4.CHECKSUM_ERROR)
        is_received = error is not None and self._flow.parsed[error] in self._receiver.fields
        verifies, updates = self._reads(error) and not is_received, not self._part.outgoing
        wanted = (
            replace(c, verify=c.verify and verifies, update=c.update and updates)
            for c in self._source.checksums
        )
        return tuple(checksum for checksum in wanted if checksum.verify or checksum.update)

    def _headers(self, deparser: tuple[str, ...], checksums: tuple[p4.Checksum, ...]) -> dict[str, p4.Header]:
        flow, part = self._flow, self._part
        used = {*flow.parser_facts.read, *flow.parser_facts.written, *self._source.aliases.values()}
        for checksum in checksums:
            used |= checksum_fields(checksum, self._source)
        names = {*SWITCH_HEADERS, *deparser, *flow.wire.order, *(field.header for field in used)}
        if not part.outgoing:
            names |= {*flow.departure.valid, *(field.header for field in flow.departure.fields)}
            used |= flow.departure.fields.keys()
        headers = {name: header for name, header in flow.wire.headers.items() if name in names}
        for name, header in headers.items():
            if header.metadata and name not in SWITCH_HEADERS:
                fields = {f: kind for f, kind in header.fields.items() if p4.Field(name, f) in used}
                headers[name] = replace(header, fields=fields)
        in_front = self._receiver.headers + (self._sender.headers if self._sender else [])
        headers |= {header.name: header for header in in_front}
        if choices := {choice.field.name: p4.FieldType(choice.bits) for choice in self._choices()}:
            headers[CHOICES] = p4.Header(CHOICES, choices, metadata=True)
        if self._scratch.fields:
            headers[LOCALS] = p4.Header(LOCALS, self._scratch.fields, metadata=True)
        return headers | self._scratch.headers
