"""Makes a segment behave, inside a linked program, as if it had the switch to itself.

The segment has a private copy of `standard_metadata`. At each point where a switch would fill that in or act
on it (see `tasuki.p4.program`), glue does the same with the copy, and leaves the link header out of lengths.
So no segment can choose a real port, skip the base's tables, or see anything of another segment.
"""

from collections.abc import Iterable, Mapping
from dataclasses import replace

from msgspec import structs

from tasuki import p4
from tasuki.p4.replication.editing import replaced
from tasuki.stock import base
from tasuki.stock.frame import HEADER_BYTES
from tasuki.stock.memory import COUNT_BITS, DIGEST_RECORDS, padded_bits
from tasuki.stock.slots import SegmentSlot

FIRST_OWN_ERROR = len(p4.CORE_ERRORS)
"""Programs number their errors differently, so a segment's `verify` raises its own number plus this."""

_ZERO, _ONE = p4.Const(0), p4.Const(1)
_INNER_LENGTH = p4.op("-", p4.PACKET_LENGTH, HEADER_BYTES)
_LONGER_THAN_ANY_FRAME = 1 << 30


class Embedding:
    def __init__(self, slot: SegmentSlot) -> None:
        self._slot, self._names, self._segment = slot, slot.names, slot.names.segment
        self._egress_spec = slot.names.renamed(p4.EGRESS_SPEC)
        counted_bytes = slot.names.renamed(self._segment.intrinsic(p4.COUNTED_BYTES)) or base.LENGTH
        self._one_packet = p4.op("+", p4.op("<<", counted_bytes, COUNT_BITS), 1)

    def parser(self) -> p4.Parser:
        names, source = self._names, self._segment.parser
        arriving = self._giving(
            (p4.INGRESS_PORT, base.IN_PORT),
            (p4.PACKET_LENGTH, _INNER_LENGTH),
            (self._segment.intrinsic(p4.ARRIVAL_TIME), base.ALIASES[p4.ARRIVAL_TIME]),
        )
        states = [p4.ParserState(names.of_glue("start"), tuple(arriving), default=names.of(source.start))]
        for state in map(names.renamed, source.states.values()):
            states.append(replace(state, steps=tuple(s for each in state.steps for s in self._step(each))))
        return p4.Parser(states[0].name, {state.name: state for state in states})

    def ingress(self) -> p4.ControlFlow:
        segment = self._segment
        before = self._giving(
            (segment.intrinsic(p4.PARSER_ERROR), self._parser_error()),
            (segment.intrinsic(p4.CHECKSUM_ERROR), p4.Field(p4.STANDARD_METADATA, "checksum_error")),
        )
        port: p4.Expression = self._egress_spec
        for field in filter(None, map(segment.intrinsic, (p4.MCAST_GRP, p4.PRIORITY))):
            port = p4.op("?", self._names.renamed(field), p4.DROP_PORT, port)
        after = p4.Assign(base.OUT_PORT, p4.op("&", port, p4.DROP_PORT))
        return self._pipeline("ingress", segment.ingress, before, after, base.AFTER_INGRESS)

    def egress(self) -> p4.ControlFlow:
        segment = self._segment
        queue = (field for name, field in base.ALIASES.items() if name.startswith("queueing"))
        before = self._giving(
            (p4.INSTANCE_TYPE, _ZERO),
            (p4.EGRESS_PORT, base.OUT_PORT),
            (p4.EGRESS_SPEC, _ZERO),
            (p4.PACKET_LENGTH, _INNER_LENGTH),
            (segment.intrinsic(p4.EGRESS_TIME), base.ALIASES[p4.EGRESS_TIME]),
            *zip(segment.queue_fields(), queue, strict=False),
        )
        after = p4.Assign(
            base.DROPPED, p4.op("==", p4.op("&", self._egress_spec, p4.DROP_PORT), p4.DROP_PORT)
        )
        before.append(p4.Assign(base.EXITED, _ZERO))
        return self._pipeline("egress", segment.egress, before, after, base.AFTER_EGRESS)

    def checksums(self) -> list[p4.Checksum]:
        """BMv2 tries every checksum of a program on every packet, so each is guarded by its slot."""
        is_own = base.runs(self._slot.number)
        renamed = self._names.renamed(self._segment.checksums)
        return [replace(each, condition=p4.op("and", is_own, each.condition)) for each in renamed]

    def _giving(self, *values: tuple[p4.Field | None, p4.Expression]) -> list[p4.Statement]:
        """Set the private copy of each field that the segment has."""
        return [p4.Assign(self._names.renamed(field), value) for field, value in values if field]

    def _parser_error(self) -> p4.Expression:
        raised = p4.Field(p4.STANDARD_METADATA, "parser_error")
        error = p4.op("-", raised, FIRST_OWN_ERROR)
        for number, name in enumerate(p4.CORE_ERRORS):
            error = p4.op("?", p4.op("==", raised, number), self._segment.error_code(name), error)
        return error

    def _step(self, step: p4.ParserStep) -> Iterable[p4.ParserStep]:
        match step:
            case p4.Verify(condition, error):
                return [p4.Verify(condition, p4.op("+", error, FIRST_OWN_ERROR))]
            case p4.Extract() | p4.ExtractNext() | p4.Advance():
                return [step]
            case _:
                return self._statement(step)

    def _statement(self, statement: p4.Statement) -> list[p4.Statement]:
        match statement:
            case p4.Drop():
                group = self._segment.intrinsic(p4.MCAST_GRP)
                return self._giving((p4.EGRESS_SPEC, p4.Const(p4.DROP_PORT)), (group, _ZERO))
            case p4.Exit():
                return [p4.Assign(base.EXITED, _ONE)]
            case p4.Truncate(length):
                word = p4.op("&", length, (1 << 64) - 1)
                cuts = p4.op("<", word, _LONGER_THAN_ANY_FRAME)
                return [p4.Truncate(p4.op("?", cuts, p4.op("+", word, HEADER_BYTES), _LONGER_THAN_ANY_FRAME))]
            case _:
                return self._in_memory(statement)

    def _in_memory(self, statement: p4.Statement) -> list[p4.Statement]:
        match statement:
            case p4.ReadRegister(target, array, index):
                return self._slot.arrays[array].read(target, index)
            case p4.WriteRegister(array, index, value):
                return self._slot.arrays[array].write(index, value)
            case p4.Count(array, index):
                return self._slot.arrays[array].add(index, self._one_packet)
            case p4.Learn(digest, fields):
                made, records = self._slot.digests[digest]
                place = p4.op("&", base.NUMBER, DIGEST_RECORDS - 1)
                writing = records.write(place, self._record(fields))
                return [*made.read(base.NUMBER, _ZERO), *writing, *made.add(_ZERO)]
            case _:
                return [statement]

    def _record(self, fields: Iterable[p4.Field]) -> p4.Expression:
        record: p4.Expression = _ZERO
        position = 0
        for field in fields:
            bits = self._names.bits(field)
            record = p4.op("|", record, p4.op("<<", p4.op("&", field, (1 << bits) - 1), position))
            position += padded_bits(bits)
        return record

    def _pipeline(
        self, gress: str, source: p4.ControlFlow, before: list[p4.Statement], after: p4.Statement, then: str
    ) -> p4.ControlFlow:
        names = self._names
        end = base.step(names.of_glue(f"end_{gress}"), [after], then)
        places: dict[str | None, str] = {name: names.of_node(node) for name, node in source.nodes.items()}
        places[None] = end.name
        nodes: list[p4.Node] = [base.step(names.of_glue(f"begin_{gress}"), before, places[source.start])]
        for node in source.nodes.values():
            if isinstance(node, p4.Table):
                nodes += self._table(node, places)
            else:
                arms = places[node.true_next], places[node.false_next]
                nodes.append(p4.Conditional(places[node.name], names.renamed(node.condition), *arms))
        return p4.ControlFlow(nodes[0].name, {node.name: node for node in (*nodes, end)})

    def _table(self, table: p4.Table, places: Mapping[str | None, str]) -> list[p4.Node]:
        """Return the table or the two that stand for it, and if it may exit, a test before each successor."""
        names, name = self._names, table.name
        onward, tests = {each: places[each] for each in (None, *table.successors)}, []
        if any(isinstance(each, p4.Exit) for each in p4.statements_in(table)):
            for number, successor in enumerate(filter(None, table.successors)):
                onward[successor] = names.of_glue(f"{name}$exited_{number}")
                tests.append(p4.Conditional(onward[successor], base.EXITED, places[None], places[successor]))
        actions = (
            p4.Action(names.of_action(name, a.name), a.parameters, replaced(a.body, self._statement))
            for a in names.renamed(table.actions)
        )
        following = self._next(table, onward)
        embedded = structs.replace(
            table,
            name=places[name],
            keys=names.renamed(table.keys),
            actions=tuple(actions),
            default=table.default and names.call(name, table.default),
            next=following,
            const_entries=tuple(names.row(name, row) for row in table.const_entries),
            selector=names.renamed(table.selector),
            direct_meter=names.renamed(table.direct_meter),
        )
        if (linked := self._slot.tables.get(name)) is None:
            return [embedded, *tests]
        if isinstance(following, p4.ByHit):
            tests.insert(
                0, p4.Conditional(names.of_glue(f"{name}$hit"), base.HIT, following.hit, following.miss)
            )
            following = tests[0].name
        return [linked.finding(embedded, self._one_packet), linked.calling(embedded, following), *tests]

    def _next(self, table: p4.Table, onward: Mapping[str | None, str]) -> str | p4.ByHit | p4.ByAction:
        match table.next:
            case p4.ByHit(hit, miss):
                return p4.ByHit(onward[hit], onward[miss])
            case p4.ByAction(targets, no_action):
                renamed = ((self._names.of_action(table.name, action), onward[to]) for action, to in targets)
                return p4.ByAction(tuple(renamed), onward[None if table.default else no_action])
            case only:
                return onward[only]
