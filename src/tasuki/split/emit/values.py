"""Gives each term of a segment an expression, and writes the glue that computes the shared ones.

Glue is grouped by the tables of this segment that it depends on, and each group runs right after the last
of them. So no table waits for a stage on account of a value that it does not use.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import cast

from tasuki import p4
from tasuki.split.carry import SegmentPart
from tasuki.split.dataflow import Dataflow, Term, Unit, all_bits, in_order, needed_operands
from tasuki.split.emit.control import ArithmeticStep, GlueGroup, Item, When
from tasuki.split.naming import unnumbered
from tasuki.split.parsing import PREFIX

LOCALS = f"{PREFIX}values"
ZERO, ONE = p4.Const(0), p4.Const(1)
_NOT_A_LETTER = re.compile("[^A-Za-z_]+")
_DEEPEST_EXPRESSION = 6
_BRANCH, _OTHER_RESULTS = 0b01, 0b10
"""What a term waits for is a set with two bits for each unit, because a branch is known a stage sooner."""


def waiting_for(unit: Unit) -> int:
    return (_BRANCH | _OTHER_RESULTS) << 2 * unit.number


def balanced(operator: p4.Operator, operands: Sequence[p4.Expression]) -> p4.Expression:
    half = len(operands) // 2
    if not half:
        return operands[0]
    return p4.op(operator, balanced(operator, operands[:half]), balanced(operator, operands[half:]))


class SegmentScratch:
    """The fields and headers that a segment adds, named in order of first use, and without p4c's numbers."""

    def __init__(self) -> None:
        self.fields: dict[str, p4.FieldType] = {}
        self.headers: dict[str, p4.Header] = {}

    def field(self, label: str, bits: int) -> p4.Field:
        name = f"{_NOT_A_LETTER.sub('', unnumbered(label).rpartition('.')[2]) or 'value'}_{len(self.fields)}"
        self.fields[name] = p4.FieldType(bits)
        return p4.Field(LOCALS, name)

    def header(self, kinds: Iterable[p4.FieldType]) -> p4.Header:
        name = f"{PREFIX}copy_{len(self.headers)}"
        self.headers[name] = p4.Header(name, {f"field_{i}": kind for i, kind in enumerate(kinds)})
        return self.headers[name]


class Values:
    """`received` are the fields that hold what came from the last segment."""

    def __init__(
        self, flow: Dataflow, part: SegmentPart, scratch: SegmentScratch, received: Mapping[Term, p4.Field]
    ) -> None:
        self._flow, self._uses, self._scratch = flow, part.uses, scratch
        # A link's conditions may test the outcome of a table that runs again here. That table then has its
        # own field.
        yielded = {result for unit in part.units for result in unit.results}
        self._held = {term: field for term, field in received.items() if term not in yielded}
        self._received = set(self._held)
        self._sized: dict[tuple[Term, int], p4.Field] = {}
        self._waits_for: dict[Term, int] = defaultdict(int)
        self._groups: dict[int, list[Item]] = defaultdict(list)
        branches = {unit.branch for unit in part.units}
        # An arm that no packet takes is left out, since a table might otherwise wait a stage for it.
        self._operands = {term: needed_operands(use) for term, use in part.uses.items()}
        for term in in_order(part.uses.keys() - self._received):
            for operand in self._operands[term]:
                self._waits_for[term] |= self._waits_for[operand]
            if term.kind == "result":
                writer = term.origins.bit_length() - 1
                self._waits_for[term] = (_BRANCH if term in branches else _OTHER_RESULTS) << 2 * writer
        self._compute_shared(part)

    def glue_after(self) -> dict[int, list[GlueGroup]]:
        """By the number of the unit that it follows, which is -1 for the segment's start."""
        after = defaultdict(list)
        for units in sorted(self._groups):
            after[(units.bit_length() - 1) // 2].append(GlueGroup(self._groups[units]))
        return after

    def expression(self, term: Term, *, inside: int = 0) -> p4.Expression:
        """`inside` is `waiting_for` the unit in whose action it stands, before any glue on its results."""
        if term.kind == "const":
            return p4.Const(term.value)
        if term not in self._uses:
            return ZERO
        if term.kind == "result":
            return self.result(term)
        if term in self._held and not self._waits_for[term] & inside:
            return self._held[term]
        if term.source:
            return self._read(term, term.source)
        if term.kind == "param":
            return p4.Param(term.value)
        operands = [self.expression(operand, inside=inside) for operand in self._operands[term]]
        if len(operands) < len(term.operands):
            return operands[-1]
        if term.kind == "among":
            return balanced("or", [p4.op("==", operands[0], value) for value in sorted(term.values)])
        return p4.Op(cast("p4.Operator", term.kind), tuple(operands))

    def result(self, term: Term) -> p4.Field:
        if term not in self._held:
            self._held[term] = self._scratch.field(term.label, term.ones.bit_length())
        return self._held[term]

    def field(self, term: Term, bits: int) -> p4.Field:
        """A field of exactly this width that shows the term to a key or a hash, once the glue has run."""
        expression = self.expression(term)
        if isinstance(expression, p4.Field) and self._can_stand_in(expression, bits):
            return expression
        if (term, bits) not in self._sized:
            field = self._sized[term, bits] = self._scratch.field(term.label, bits)
            if expression != ZERO:
                assign = p4.Assign(field, expression)
                needs_table = not term.portable and term not in self._held
                self._groups[self._waits_for[term]].append(ArithmeticStep(assign) if needs_table else assign)
        return self._sized[term, bits]

    def varbit(self, code: p4.Expression, kind: p4.FieldType) -> tuple[p4.Field, list[When]]:
        """A field, and the glue that fills it with the varbit for which `Parsed` has this code."""
        copy = self._scratch.header([kind]).all_fields()[0]
        filling = [
            When(p4.op("==", p4.op(">>", code, 1), number), (p4.Assign(copy, source),))
            for number, source in enumerate(self._flow.parsed.varbits, start=1)
        ]
        zeroing = When(p4.op("&", code, 1), (p4.SetValid(copy.header),))  # which keeps the length
        return copy, [*filling, zeroing]

    def is_ready(self, term: Term, *, inside: int) -> bool:
        """Whether glue can compute the term before that unit runs."""
        return not self._waits_for[term] & inside

    def _can_stand_in(self, field: p4.Field, bits: int) -> bool:
        """Whether a key or a hash sees in this field what an assignment would read from it.

        They do not where its header is invalid: a key then matches 0, and a hash leaves the field out.
        `_read` gives a bare field of a header that may be invalid in two cases: for its validity bit, and
        where the parser edits the header.
        """
        if field.header == LOCALS:
            return self._scratch.fields[field.name].bits == bits
        program = self._flow.program
        kind, is_metadata = program.type_of(field), program.headers[field.header].metadata
        may_be_invalid = field.name == p4.VALID or (
            field.header in self._flow.wire.edited and not is_metadata
        )
        return kind.bits == bits and not kind.varbit and not may_be_invalid

    def _read(self, term: Term, source: p4.Field) -> p4.Expression:
        """Read a parsed field.

        It is guarded, since simple_switch leaves stale values in an invalid header.
        """
        kind = self._flow.program.type_of(source)
        value = p4.op("&", source, all_bits(kind.bits)) if kind.signed else source
        if source.name == p4.VALID or self._is_metadata(term) or source.header in self._flow.wire.edited:
            return value
        valid = p4.valid(source.header)
        return value if self._flow.parsed[valid] in self._uses[term].care else p4.op("?", valid, value, 0)

    def _is_metadata(self, term: Term) -> bool:
        return term.source is not None and self._flow.program.headers[term.source.header].metadata

    def _compute_shared(self, part: SegmentPart) -> None:
        users = self._users(part)
        depth: dict[Term, int] = defaultdict(int)
        for term in in_order(users.keys() - self._received):
            depth[term] = 1 + max(map(depth.__getitem__, self._operands[term])) if term.operands else 1
            shared = bool(term.operands) and (users[term] > 1 or depth[term] > _DEEPEST_EXPRESSION)
            # The switch overwrites some metadata on the way to egress.
            if term.portable and (shared or not term.glue or self._is_metadata(term)):
                value, depth[term] = self.expression(term), 0
                field = self._held[term] = self._scratch.field(term.label, term.ones.bit_length())
                item = p4.Assign(field, value) if term.glue else When(value, (p4.Assign(field, ONE),))
                self._groups[self._waits_for[term]].append(item)

    def _users(self, part: SegmentPart) -> dict[Term, int]:
        """How often each term is wanted, apart from within the actions whose results it is made of."""
        users: dict[Term, int] = {}
        wanted = part.outgoing.values if part.outgoing else self._flow.departure.uses()
        pending = [(each.term, 0, 1) for each in wanted]
        pending += [(term, waiting_for(u), 1) for u in part.units for term in {use.term for use in u.uses}]
        while pending:
            term, inside, times = pending.pop()
            if term not in self._uses or term in self._received:
                continue
            if not self._waits_for[term] & inside:
                inside, users[term] = 0, users.get(term, 0) + times
                if users[term] > times:
                    continue
            times = len(term.values) or 1
            for operand in self._operands[term]:
                pending.append((operand, inside, times))
        return users
