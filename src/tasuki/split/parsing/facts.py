"""What the parser reads and writes, and what it proves about the headers that it extracts."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace

from tasuki import p4
from tasuki.split.parsing.replay import Choice, choices_by_field
from tasuki.split.parsing.steps import (
    PREFIX,
    SWITCH_HEADERS,
    following,
    step_expressions,
    step_reads,
    step_writes,
)
from tasuki.split.parsing.wire import WireFormat

_WHOLE_FRAME_BITS = 8 << 16


@dataclass(frozen=True, slots=True)
class Context:
    """The headers that were surely extracted, that may have been, and the bits that were matched.

    `latest` are the headers that may have been extracted last, where None stands for none at all.
    """

    surely: frozenset[str] = frozenset()
    possibly: frozenset[str] = frozenset()
    matched: frozenset[tuple[p4.Field, p4.Masked]] = frozenset()
    latest: frozenset[str | None] = frozenset({None})

    def join(self, other: "Context | None") -> "Context":
        if other is None:
            return self
        return Context(
            self.surely & other.surely,
            self.possibly | other.possibly,
            self.matched & other.matched,
            self.latest | other.latest,
        )


@dataclass(frozen=True, slots=True)
class ParserFacts:
    """`contexts` says what holds of a packet that has a header, and `setters` what holds of one in which the
    parser has set a field of metadata to something other than 0.

    `peeked` are the fields that a lookahead
    or a hash of the payload may see before they are extracted.

    `steering` are the fields that decide which way the parser goes, however indirectly, and `sources` are the
    fields that each written field may be made of. The fields in `choices` steer the parser only at their
    choice.

    `restored` are the fields that differ from switch to switch and steer the parser, so that every cut must
    carry them. `first_only` are the fields that differ but do not steer the parser, with the values derived
    from them, and the verdict on checksums, whose fields later segments may find overwritten.
    """

    contexts: Mapping[str, Context]
    setters: Mapping[p4.Field, Context]
    read: frozenset[p4.Field]
    peeked: frozenset[p4.Field]
    written: frozenset[p4.Field]
    steering: frozenset[p4.Field]
    choices: Mapping[p4.Field, Choice]
    sources: Mapping[p4.Field, tuple[p4.Field, ...]]
    restored: tuple[p4.Field, ...]
    first_only: frozenset[p4.Field]


def parser_facts(program: p4.Program, wire: WireFormat) -> ParserFacts:
    program = replace(program, headers=wire.headers)
    states = wire.parser.states.values()
    flows = [(step_reads(s, program), step_writes(s, program)) for state in states for s in state.steps]
    sources = _sources(flows)
    keys = {key for state in states for key in state.keys if isinstance(key, p4.Field)}
    checked = set[p4.Field]().union(*(reads for reads, writes in flows if not writes))
    read = keys.union(*(reads for reads, _ in flows))
    indirect = checked.union(*(sources.get(field, ()) for field in keys | checked))
    steering, choices = keys | indirect, choices_by_field(wire.parser, wire.looping)

    restored, first_only = [], set()
    for field in filter(None, [p4.INGRESS_PORT, program.intrinsic(p4.ARRIVAL_TIME)]):
        derived = {field, *(written for written, made_of in sources.items() if field in made_of)}
        if field in steering or any(not program.headers[f.header].metadata for f in derived):
            restored.append(field)
        else:
            first_only |= derived
    error = program.intrinsic(p4.CHECKSUM_ERROR)
    if error and any(checksum.verify for checksum in program.checksums):
        first_only.add(error)
    return ParserFacts(
        *_contexts(program, wire),
        frozenset(read),
        _peeked(wire),
        frozenset(sources),
        frozenset(steering),
        {field: choice for field, choice in choices.items() if field not in indirect},
        {field: tuple(sorted(made_of)) for field, made_of in sources.items()},
        tuple(restored),
        frozenset(first_only),
    )


def read_while_absent(program: p4.Program) -> set[str]:
    """Return the source's headers of which the parser may read a field before it has extracted them."""
    parser, found = program.parser, set[str]()
    surely_extracted = {parser.start: frozenset[str]()}
    pending = [parser.start]
    while pending:
        state = parser.states[pending.pop()]
        present, read = set(surely_extracted[state.name]), set[p4.Field]()
        for step in state.steps:
            read.update(field for field in step_reads(step, program) if field.header not in present)
            if isinstance(step, p4.Extract):
                present.add(step.header)
            elif isinstance(step, p4.CopyHeader) and step.source in present:
                present.add(step.target)
        read.update(key for key in state.keys if isinstance(key, p4.Field) and key.header not in present)
        found.update(field.header for field in read if field.name != p4.VALID)
        for later in following(state):
            narrowed = frozenset(present.intersection(surely_extracted.get(later, present)))
            if narrowed != surely_extracted.get(later):
                surely_extracted[later] = narrowed
                pending.append(later)
    return {name for name in found if not name.startswith(PREFIX)}


def _sources(flows: Iterable[tuple[set[p4.Field], set[p4.Field]]]) -> dict[p4.Field, set[p4.Field]]:
    """For each field that a step writes, all that may flow into it by any number of steps."""
    sources: dict[p4.Field, set[p4.Field]] = {}
    for reads, writes in flows:
        for field in writes:
            sources.setdefault(field, set()).update(reads)
    for made_of in sources.values():
        pending = list(made_of)
        while pending:
            further = sources.get(pending.pop(), set()) - made_of
            made_of.update(further)
            pending += further
    return sources


def _peeked(wire: WireFormat) -> frozenset[p4.Field]:
    peeked: set[p4.Field] = set()
    entering, pending = {wire.parser.start: 0}, [wire.parser.start]
    while pending:
        state = wire.parser.states[pending.pop(0)]
        ahead_bits = entering[state.name]
        for step in state.steps:
            ahead_bits = max(ahead_bits, _reach_bits(step_expressions(step)))
            if isinstance(step, p4.Hash) and step.calculation.with_payload:
                ahead_bits = _WHOLE_FRAME_BITS
            if isinstance(step, p4.Extract):
                for name, kind in wire.headers[step.header].fields.items():
                    peeked.update([p4.Field(step.header, name)] if ahead_bits > 0 else [])
                    ahead_bits -= 0 if kind.varbit else kind.bits
        ahead_bits = max(ahead_bits, _reach_bits(state.keys))
        for later in following(state):
            if ahead_bits > entering.get(later, -1):
                entering[later] = ahead_bits
                pending.append(later)
    return frozenset(peeked)


def _reach_bits(expressions: Iterable[p4.Expression]) -> int:
    parts = (part for expression in expressions for part in p4.walk(expression))
    return max((part.offset_bits + part.bits for part in parts if isinstance(part, p4.Lookahead)), default=0)


def _contexts(program: p4.Program, wire: WireFormat) -> tuple[dict[str, Context], dict[p4.Field, Context]]:
    entering: dict[str | None, Context] = {wire.parser.start: Context()}
    contexts: dict[str, Context] = {}
    setters: dict[p4.Field, Context] = {}
    in_place, plain = set(wire.order), wire.extracted - wire.edited
    pending = [wire.parser.start]
    while pending:
        state = wire.parser.states[pending.pop(0)]
        context = entering[state.name]
        for step in state.steps:
            header = step.target if isinstance(step, p4.CopyHeader) else getattr(step, "header", "")
            if header in plain:
                contexts[header] = context.join(contexts.get(header))
                itself = frozenset({header})
                context = Context(context.surely | itself, context.possibly | itself, context.matched, itself)
            if not (isinstance(step, p4.Assign) and step.value == p4.Const(0)):
                setters |= {field: context.join(setters.get(field)) for field in step_writes(step, program)}
        for case in (*state.cases, p4.Case((), state.default)):
            matched = {
                (key, match)
                for key, match in zip(state.keys, case.match, strict=False)
                if isinstance(key, p4.Field) and key.header in in_place and key.header in context.surely
            }
            joined = replace(context, matched=context.matched | matched).join(entering.get(case.next))
            if case.next and joined != entering.get(case.next) and case.next not in pending:
                pending.append(case.next)
            entering[case.next] = joined
    is_own = (f for f in setters if program.headers[f.header].metadata and f.header not in SWITCH_HEADERS)
    return contexts, {field: setters[field] for field in is_own if field not in program.aliases.values()}
