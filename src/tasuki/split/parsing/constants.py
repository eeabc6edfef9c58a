"""Finds which headers decide the constants that a parser leaves in metadata, such as the kind of a tunnel."""

from collections.abc import Collection
from dataclasses import dataclass

from tasuki import p4
from tasuki.split.parsing.facts import ParserFacts
from tasuki.split.parsing.steps import following, step_expressions, step_writes

_Endings = dict[int, frozenset[str]]
"""Each value that a field may have, with the headers that a packet in which it has that value may have."""


@dataclass(frozen=True, slots=True)
class Constants:
    """The constants that the parser can leave in a field.

    The first header of `by_header` that a packet has gives the value. With none of them, it is one of
    `otherwise`.
    """

    by_header: tuple[tuple[str, int], ...]
    otherwise: frozenset[int]

    @property
    def possible(self) -> frozenset[int]:
        return self.otherwise | {value for _, value in self.by_header}


def parser_constants(program: p4.Program, facts: ParserFacts) -> dict[p4.Field, Constants]:
    """What is known of each field of the program's own metadata to which the parser gives only constants."""
    fields = {field for field in facts.setters if field in _plain_fields(program, field.header)}
    for step in (step for state in program.parser.states.values() for step in state.steps):
        if not (isinstance(step, p4.Assign) and isinstance(step.value, p4.Const)):
            fields -= step_writes(step, program)
    return {field: _constants_of(field, program, facts) for field in sorted(fields)}


def _plain_fields(program: p4.Program, name: str) -> list[p4.Field]:
    kinds = program.headers[name].fields.items() if name in program.headers else ()
    return [p4.Field(name, f) for f, kind in kinds if not (kind.signed or kind.saturating or kind.varbit)]


def _constants_of(field: p4.Field, program: p4.Program, facts: ParserFacts) -> Constants:
    by_header: dict[str, int] = {}
    while True:
        endings = _endings(field, program, without=by_header)
        settling: dict[str, int] = {}
        for value, headers in sorted(endings.items()):
            others = (theirs for other, theirs in endings.items() if other != value)
            own = headers.difference(*others) & facts.contexts.keys()
            # A header that always follows another of them says nothing more.
            first = (header for header in sorted(own) if own.isdisjoint(facts.contexts[header].surely))
            settling |= dict.fromkeys(first if value else (), value)
        if not settling:
            return Constants(tuple(by_header.items()), frozenset(endings))
        by_header |= settling


def _endings(field: p4.Field, program: p4.Program, without: Collection[str]) -> _Endings:
    """Find how parsing can end for packets `without` some headers. It can fail at any state or risky step."""
    parser, every_bit = program.parser, (1 << program.bits(field)) - 1
    entering: dict[str, _Endings] = {parser.start: {0: frozenset()}}
    endings: _Endings = {}
    pending = [parser.start]
    while pending:
        state = parser.states[pending.pop(0)]
        now = entering[state.name]
        _widen(endings, now)
        for step in state.steps:
            if _may_fail(step):
                _widen(endings, now)
            if isinstance(step, p4.Extract):
                now = {} if step.header in without else {v: had | {step.header} for v, had in now.items()}
            elif (
                now
                and isinstance(step, p4.Assign)
                and step.target == field
                and isinstance(step.value, p4.Const)
            ):
                now = {step.value.value & every_bit: frozenset[str]().union(*now.values())}
        _widen(endings, now)
        for later in following(state):
            if _widen(entering.setdefault(later, {}), now) and later not in pending:
                pending.append(later)
    return endings


def _may_fail(step: p4.ParserStep) -> bool:
    parts = (part for expression in step_expressions(step) for part in p4.walk(expression))
    return not isinstance(step, p4.Assign) or any(isinstance(part, p4.Lookahead) for part in parts)


def _widen(known: _Endings, more: _Endings) -> bool:
    """Merge `more` into `known`, and say whether `known` changed."""
    before = dict(known)
    for value, headers in more.items():
        known[value] = known.get(value, headers) | headers
    return known != before
