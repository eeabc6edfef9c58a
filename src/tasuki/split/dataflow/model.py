"""A program as data flow: the tables that do work, over terms, and what the packet leaves with."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import NamedTuple

from tasuki import p4
from tasuki.split.dataflow.parsed import Parsed
from tasuki.split.dataflow.terms import NO_FACTS, UNBOUNDED, Facts, Term, Terms
from tasuki.split.parsing import ParserFacts, WireFormat
from tasuki.values.records import Record

_ARRAY_USES = frozenset({p4.ReadRegister, p4.WriteRegister, p4.Count, p4.Meter})
_EFFECTS = _ARRAY_USES | {p4.Learn, p4.Truncate}
_UNREPEATABLE = _ARRAY_USES | {p4.Random}


class TermUse(Record, frozen=True):
    """A reader's need for these `bits` of a term, in the packets in which all of `care` holds."""

    term: Term
    bits: int = UNBOUNDED
    care: Facts = NO_FACTS


class HashInput(NamedTuple):
    """A hash leaves the field out where its header is not valid."""

    field: p4.Field
    value: Term
    valid: Term


class HashTerm(Record, frozen=True):
    """A `p4.Calculation` over terms."""

    calculation: p4.Calculation
    inputs: tuple[HashInput, ...]

    def uses(self, care: Facts) -> Iterator[TermUse]:
        for _, value, valid in self.inputs:
            yield TermUse(valid, care=care)
            yield TermUse(value, care=care | valid.support)


class TableStep(Record, frozen=True):
    """A statement that must run inside its table. `statement` gives only its kind, and its array."""

    statement: p4.Statement
    operands: tuple[Term, ...]
    target: Term | None = None
    digest: HashTerm | None = None
    then: tuple["TableStep", ...] = ()
    otherwise: tuple["TableStep", ...] = ()


class Unit(Record, frozen=True):
    """A table that runs where `guard` holds, and writes nothing but its own results, which start as 0.

    `bodies` replace its actions' bodies. `branch` is a result that is set on the way out of the table: on a
    hit, or else to the number that `branch_codes` gives the action. `meter` is its direct meter's target, and
    the target's value on a miss. `uses` is all that it reads.
    """

    number: int
    table: p4.Table
    in_egress: bool
    guard: Term
    bodies: Mapping[str, tuple[TableStep, ...]]
    results: tuple[Term, ...]
    keys: tuple[Term, ...] = ()
    selector: HashTerm | None = None
    branch: Term | None = None
    branch_codes: Mapping[str, int] | None = None
    meter: tuple[Term, Term] | None = None
    uses: tuple[TermUse, ...] = ()

    @property
    def steps(self) -> list[TableStep]:
        steps = [step for body in self.bodies.values() for step in body]
        for step in steps:  # The list grows as it is read.
            steps += step.then + step.otherwise
        return steps

    def _statements_but_assignments(self) -> list[p4.Statement]:
        for body in self.bodies.values():
            for first in body:
                if type(first.statement) is not p4.Assign:
                    return [step.statement for step in self.steps if type(step.statement) is not p4.Assign]
        return []

    @property
    def arrays(self) -> list[str]:
        statements = self._statements_but_assignments()
        return sorted({array for each in statements if (array := getattr(each, "array", None))})

    @property
    def has_effects(self) -> bool:
        """Whether it changes anything but its results."""
        if self.table.direct_counter or self.table.direct_meter or self.table.fans_out:
            return True
        return not _EFFECTS.isdisjoint(map(type, self._statements_but_assignments()))

    @property
    def is_repeatable(self) -> bool:
        """Whether a second copy, without the direct counter, would yield the same and do nothing else."""
        if not self.results or self.table.direct_meter or self.table.fans_out or self.samples:
            return False
        return _UNREPEATABLE.isdisjoint(map(type, self._statements_but_assignments()))

    @property
    def minds_copies(self) -> bool:
        """Whether it matters if it runs once for a packet, or once for each copy of it."""
        return self.has_effects or not self.is_repeatable

    @property
    def is_glue(self) -> bool:
        """Whether it takes no stage. It is a unit all the same, since entries may set its default action."""
        if self.table.keys or not all(isinstance(step.statement, p4.Assign) for step in self.steps):
            return False
        pending = [operand for step in self.steps for operand in step.operands]
        while pending:
            term = pending.pop()
            if term.operands and (not term.portable or term.origins >> self.number):
                if term.kind != "among" and term.kind not in p4.GLUE_OPERATORS:
                    return False
                pending += term.operands
        return True

    @property
    def samples(self) -> bool:
        """Whether it reads a clock or a queue."""
        return "local" in [use.term.kind for use in self.uses]

    @property
    def truncates(self) -> bool:
        return any(isinstance(step.statement, p4.Truncate) for step in self.steps)


@dataclass(frozen=True, slots=True)
class Growth:
    """Where `when` holds, the packet grows by at least the bytes of the facts in `bytes_if` that hold."""

    when: Term
    bytes_if: tuple[tuple[Term, int], ...]


@dataclass(frozen=True, slots=True)
class FinalChanges:
    """What the last segment must do to the packet as it arrived.

    `port` is the drop port where ingress drops it. `valid` and `fields` hold only what has changed, and the
    fields in `kept` leave as they came. `growth` is empty if no packet is known to grow. A packet that
    ingress drops never grows by what egress adds, so those fields are wanted only where `forwarded` holds.
    `forwarded` is the constant 1 if there are no such fields.
    """

    port: Term
    dropped_in_egress: Term
    valid: Mapping[str, Term]
    fields: Mapping[p4.Field, TermUse]
    kept: Mapping[p4.Field, TermUse]
    forwarded: Term
    growth: tuple[Growth, ...] = ()

    def uses(self) -> list[TermUse]:
        verdicts = (self.port, self.forwarded, self.dropped_in_egress, *self.valid.values())
        return [*map(TermUse, verdicts), *self.fields.values()]


@dataclass(frozen=True, slots=True)
class Dataflow:
    """Units are in source order. `program` is the source, with a parser that has no stacks.

    `validities` are the facts that say whether some header is valid at some place after the parser, or
    where a field of it that was only moved has come from.
    """

    program: p4.Program
    wire: WireFormat
    parser_facts: ParserFacts
    terms: Terms
    parsed: Parsed
    units: tuple[Unit, ...]
    departure: FinalChanges
    validities: tuple[Term, ...]
