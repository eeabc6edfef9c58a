"""What crosses a cut, in the source's own names, and what its author could do about it."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import islice

from tasuki import p4
from tasuki.fabric import Reason
from tasuki.fabric.cost import members
from tasuki.split.carry import Abstraction, SegmentPart
from tasuki.split.dataflow import REMEMBERED, Term
from tasuki.split.emit import received_fields
from tasuki.split.parsing import PREFIX
from tasuki.split.plain import PlainSplitter
from tasuki.split.result import MOST_NAMED_TABLES, Limits, ValueOnCut, source_name

_MOST_TRIED = 12
_MOST_SUBJECTS = 5
_LONGEST_NAME = 60


@dataclass(frozen=True, slots=True)
class WorstCut:
    """The cut before `segment`. `savings` has values, each with the bits that doing without it would save."""

    program: p4.Program
    segment: int
    carried_bytes: int
    savings: list[tuple[ValueOnCut, int]]


def carried_values(abstraction: Abstraction, later: Sequence[SegmentPart]) -> list[ValueOnCut]:
    """List the values carried into the first of these parts, widest first.

    `bits` includes bits in the frame.
    """
    layout = later[0].incoming
    values = [ValueOnCut(str(field), bits, (), ("the parser",), field) for field, bits in layout.restored]
    values += _described(abstraction, later).values()
    return sorted(values, key=lambda value: -value.bits)


def worst_compiled_cut(abstraction: Abstraction, parts: Sequence[SegmentPart]) -> WorstCut:
    """A value that the worst packet does not need saves nothing, so each is left out in turn to see."""
    segment = max(range(len(parts)), key=lambda k: parts[k].incoming.bits)
    layout, described = parts[segment].incoming, _described(abstraction, parts[segment:])
    by_name: dict[str, list[Term]] = defaultdict(list)
    for term, value in described.items():
        by_name[value.name].append(term)
    widths = {name: sum(described[term].bits for term in terms) for name, terms in by_name.items()}
    savings = []
    for name in sorted(widths, key=lambda name: -widths[name])[:_MOST_TRIED]:
        saved_bits = layout.bits - layout.without(by_name[name], abstraction.flow.departure.growth).bits
        savings.append((replace(described[by_name[name][-1]], bits=widths[name]), saved_bits))
    return WorstCut(abstraction.flow.program, segment, layout.bytes, savings)


def worst_plain_cut(plain: PlainSplitter, places: Sequence[int]) -> WorstCut:
    worst = max(places, key=lambda place: plain.cuts[place].bytes)
    savings = [(value, value.bits) for value in plain.carried_values(worst)]
    return WorstCut(plain.program, places.index(worst) + 1, plain.cuts[worst].bytes, savings)


def over_budget(cut: WorstCut, limits: Limits) -> Reason:
    """Never proven, since a cleverer compiler might carry less."""
    needed, available = cut.carried_bytes, limits.carried_budget_bytes
    message = (
        f"The best split found carries {needed} bytes into segment {cut.segment}, "
        f"and the budget leaves {available} beside the tag."
    )
    if envelope_bytes := p4.envelope_bytes(cut.program):
        message += f" That is less the {envelope_bytes} bytes which a packet takes to its next pass."
    tables, subjects = cut.program.tables(), []

    def where(name: str) -> str:
        source = tables[name].source if name in tables else ""
        if source and name.startswith(PREFIX):
            return f"the statement at {source}"
        return f"{name[-_LONGEST_NAME:]} ({source})" if source else name[-_LONGEST_NAME:]

    for value, saved_bits in sorted(cut.savings, key=lambda saving: -saving[1])[:_MOST_SUBJECTS]:
        writer = "".join(f", from {where(name)}" for name in value.writers[-1:])
        reader = "".join(f", to {where(name)}" for name in value.readers[:1])
        if saved_bits > 0:
            subjects.append(f"{value.name[-_LONGEST_NAME:]} would save {saved_bits} bits{writer}{reader}")
    remedy = (
        f"Save {needed - available} bytes: narrow some of these, or read them nearer to where they are made."
    )
    return Reason("metadata_budget", message, needed, available, subjects=tuple(subjects), remedy=remedy)


def envelope_over_budget(program: p4.Program, limits: Limits) -> Reason:
    """Never proven, since a preserved field might be narrowed."""
    needed, available = p4.envelope_bytes(program), limits.carried_budget_bytes
    message = (
        f"A packet takes {needed} bytes to its next pass, and the budget leaves {available} beside the tag."
    )
    remedy = "Preserve fewer fields. A clone from egress also keeps the headers that are not emitted."
    return Reason("metadata_budget", message, needed, available, remedy=remedy)


def _described(abstraction: Abstraction, later: Sequence[SegmentPart]) -> dict[Term, ValueOnCut]:
    flow, layout = abstraction.flow, later[0].incoming
    tables = {unit.number: unit.table.name for unit in flow.units}
    received = received_fields(layout, flow.program)
    to_come = sum({1 << unit.number for part in later for unit in part.units})
    described = {}
    for coding in (value for value in layout.values if value.bits):
        term = coding.term
        makers = (tables[number] for number in members(term.origins) if number in tables)
        writers = tuple(islice(makers, MOST_NAMED_TABLES))[::-1]
        readers = sorted(members(abstraction.reading_units.get(term, 0) & to_come))
        its_readers = tuple(tables[number] for number in readers[:MOST_NAMED_TABLES])
        described[term] = ValueOnCut(_name_of(term), coding.bits, writers, its_readers, received[term])
    return described


def _name_of(term: Term) -> str:
    field = term.description.removeprefix("part of ")
    name = source_name(field.removeprefix(f"{REMEMBERED}."), is_remembered=field.startswith(REMEMBERED))
    return name if term.label else f"part of {name}"
