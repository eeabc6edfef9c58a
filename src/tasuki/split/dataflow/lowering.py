"""Lowers a program to its data flow, by following a packet through the steps that `p4.program` lists."""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import replace

from msgspec import structs

from tasuki import p4
from tasuki.split.dataflow.actions import EXITED, Fields, Results, SummedEffects
from tasuki.split.dataflow.control import Lowering, Written, walk
from tasuki.split.dataflow.model import Dataflow, FinalChanges, Growth, TableStep, TermUse, Unit
from tasuki.split.dataflow.moves import Moves
from tasuki.split.dataflow.parsed import Parsed
from tasuki.split.dataflow.pruning import prune
from tasuki.split.dataflow.slices import FieldSlices
from tasuki.split.dataflow.terms import NO_FACTS, Term, Terms, all_bits, assuming
from tasuki.split.naming import with_stable_names, with_stable_parser_locals
from tasuki.split.parsing import (
    PARSED_BYTES,
    PREFIX,
    WireFormat,
    noting_lengths,
    parser_facts,
    wire_format,
    without_stacks,
)


def lower(program: p4.Program) -> Dataflow:
    """Raises `UnsupportedError` for the few things that can run on one switch but not on several."""
    program = p4.counting_own_bytes(with_stable_names(p4.hiding_meters_clocks(program)))
    program = with_stable_parser_locals(program)
    read_in_egress = p4.read_after_queueing(program)
    measures = p4.PACKET_LENGTH in read_in_egress
    program = noting_lengths(without_stacks(program)) if measures else without_stacks(program)
    wire, terms = wire_format(program), Terms()
    facts = parser_facts(program, wire)
    parsed = Parsed(program, wire, facts, terms)
    ledger = SummedEffects({} if measures else None)
    lowering = Lowering(program, terms, parsed, ledger, Moves(terms), FieldSlices(program, terms), [], {})

    clock = program.intrinsic(p4.ARRIVAL_TIME)
    written = (
        {clock: _sampled(lowering, clock, in_egress=False)}
        if clock and clock not in facts.read | facts.written
        else {}
    )
    written = walk(program.ingress, written, lowering, in_egress=False)
    after_ingress = lowering.fields(written, NO_FACTS)
    port = _port(after_ingress)
    written = {**written, **_queued(lowering, after_ingress, read_in_egress)}
    at_end = lowering.fields(walk(program.egress, written, lowering, in_egress=True), NO_FACTS)
    _truncate(lowering, at_end)

    departure = _departure(after_ingress, at_end, parsed, wire, port)
    dropped = terms.among(port, [p4.DROP_PORT])
    growth = (
        _growth(at_end, parsed, wire, terms.negate(dropped)),
        _growth(after_ingress, parsed, wire, dropped),
    )
    if not (wire.logs or _truncates(program)) and any(size > 0 for _, size in growth[0].bytes_if):
        departure = replace(departure, growth=growth)
    units = prune(_skipping_dropped(lowering.units, port, terms), departure, terms)
    return Dataflow(program, wire, facts, terms, parsed, units, departure, tuple(lowering.validities))


def _truncates(program: p4.Program) -> bool:
    """A clone that its session cuts short has grown all the same, like a packet that egress drops."""
    statements = (each for node in program.nodes() for code in p4.footprints(node) for each in code.others)
    return any(isinstance(each, p4.Truncate) and each != p4.SESSION_TRUNCATION for each in statements)


def _port(at: Fields) -> Term:
    """No multicast group exists and a port has one queue, so to ask for either is to be dropped."""
    port = at.read(p4.EGRESS_SPEC)
    for field in filter(None, map(at.program.intrinsic, (p4.MCAST_GRP, p4.PRIORITY))):
        port = at.terms.select(at.terms.truth(at.read(field)), at.terms.const(p4.DROP_PORT), port)
    port.label = port.label or str(p4.EGRESS_SPEC)
    return port


def _skipping_dropped(units: Iterable[Unit], port: Term, terms: Terms) -> list[Unit]:
    """A dropped packet goes on to the last segment, and what egress computes of it is never seen."""
    forwarded = terms.negate(terms.among(port, [p4.DROP_PORT]))
    return [
        structs.replace(unit, guard=terms.both(forwarded, unit.guard))
        if unit.in_egress and unit.has_effects
        else unit
        for unit in units
    ]


def _queued(lowering: Lowering, at: Fields, read: set[p4.Field]) -> Written:
    """What the switch writes between ingress and egress."""
    program, terms = lowering.program, lowering.terms
    written = {EXITED: terms.false, p4.EGRESS_PORT: at.read(p4.EGRESS_SPEC), p4.INSTANCE_TYPE: terms.false}
    written[p4.EGRESS_SPEC] = terms.mask(
        terms.const(p4.DROP_PORT + 1), all_bits(program.bits(p4.EGRESS_SPEC))
    )
    for field in (program.intrinsic(p4.EGRESS_TIME), *program.queue_fields()):
        if field and field in read:
            written[field] = _sampled(lowering, field, in_egress=True)
    if (resized := lowering.ledger.resized) is not None:
        grown = [lowering.parsed[PARSED_BYTES]]
        grown += [at.read(change) for change, sign in resized.items() if sign > 0]
        shrunk = [terms.false, *(at.read(change) for change, sign in resized.items() if sign < 0)]
        length = terms.apply("-", _sum(grown, terms), _sum(shrunk, terms))
        length = terms.mask(length, all_bits(program.bits(p4.PACKET_LENGTH)))
        written[p4.PACKET_LENGTH] = (
            length if length.portable else _computed(lowering, p4.PACKET_LENGTH, length)
        )
        lowering.ledger.resized = None
    return written


def _sum(addends: Sequence[Term], terms: Terms) -> Term:
    half = len(addends) // 2
    return terms.apply("+", _sum(addends[:half], terms), _sum(addends[half:], terms)) if half else addends[0]


def _sampled(lowering: Lowering, field: p4.Field, *, in_egress: bool) -> Term:
    """A clock or a queue is read once, on whichever switch the search likes, so that all who use it agree."""
    local = lowering.terms.leaf("local", all_bits(lowering.program.bits(field)))
    local.source, local.portable = field, False
    return _computed(lowering, field, local, in_egress=in_egress)


def _computed(lowering: Lowering, field: p4.Field, value: Term, *, in_egress: bool = True) -> Term:
    name = f"{PREFIX}{field.name}"
    result = Results(lowering.terms, len(lowering.units), name, NO_FACTS, {}).get(field, 0, value.ones)
    _add_unit(
        lowering,
        name,
        [TableStep(p4.Assign(field, p4.Const(0)), (value,), result)],
        (result,),
        in_egress=in_egress,
    )
    return result


def _truncate(lowering: Lowering, at: Fields) -> None:
    """The frame must stay whole until the last segment, so one table there does all truncation."""
    steps = [
        TableStep(p4.If(ran, ()), (at.read(ran),), then=(TableStep(p4.Truncate(length), (at.read(length),)),))
        for ran, length in lowering.ledger.truncated.items()
        if at.read(ran) is not at.terms.false
    ]
    if steps:
        _add_unit(lowering, f"{PREFIX}truncate", steps, ())


def _add_unit(
    lowering: Lowering,
    name: str,
    steps: Iterable[TableStep],
    results: tuple[Term, ...],
    *,
    in_egress: bool = True,
) -> None:
    table = p4.Table(name, (), (p4.Action(name),), p4.Call(name), None, max_size=1, const_default=True)
    unit = Unit(len(lowering.units), table, in_egress, lowering.terms.true, {name: tuple(steps)}, results)
    lowering.units.append(unit)


def _departure(queued: Fields, at: Fields, parsed: Parsed, wire: WireFormat, port: Term) -> FinalChanges:
    program = at.program
    updates = [checksum for checksum in program.checksums if checksum.update]
    tested = {field for checksum in updates for field in p4.fields_in(checksum.condition)}
    summed = {field for checksum in updates for field in p4.calculation_reads(checksum.calculation, program)}
    recomputed = {c.target: at.terms.truth(at.evaluate(c.condition)) for c in updates}
    valid, fields, kept = {}, {}, {}
    framed_in_egress = [name for name in program.deparser if _may_become_valid(name, queued, at)]
    forwarded = at.terms.negate(at.terms.among(port, [p4.DROP_PORT])) if framed_in_egress else at.terms.true
    for name in dict.fromkeys([*program.deparser, *sorted(field.header for field in tested | summed)]):
        header = program.headers[name]
        *own_fields, valid_bit = header.all_fields()
        present = at.is_valid(name)
        if at.read(valid_bit) is not parsed[valid_bit]:
            valid[name] = present
        stays_as_parsed = not header.metadata and not (name in valid and name in wire.edited)
        leaves = present.support | forwarded.support if name in framed_in_egress else present.support
        for field in own_fields:
            value = assuming(at.read(field), present.support)
            if field in tested:
                fields[field] = TermUse(at.seen(field))
            elif present is at.terms.false or not (field in summed or name in program.deparser):
                continue
            elif field not in summed and recomputed.get(field) in (at.terms.true, *present.support):
                fields[field] = TermUse(at.terms.false, care=present.support)
            elif stays_as_parsed and value is parsed.initial(field):
                kept[field] = TermUse(value, care=present.support)
            else:
                fields[field] = TermUse(value, care=leaves)
    dropped = at.terms.among(at.read(p4.EGRESS_SPEC), [p4.DROP_PORT])
    return FinalChanges(port, dropped, valid, fields, kept, forwarded)


def _may_become_valid(header: str, earlier: Fields, later: Fields) -> bool:
    before, after = earlier.is_valid(header), later.is_valid(header)
    return after is not earlier.terms.false and before is not after and before not in after.support


def _growth(at: Fields, parsed: Parsed, wire: WireFormat, when: Term) -> Growth:
    """Count the headers that the packet has by now, minus those that it came with, as a lower bound."""
    program, true = at.program, at.terms.true
    bytes_if: Counter[Term] = Counter()
    for name in dict.fromkeys(program.deparser):
        bytes_if[at.read(p4.valid(name))] += program.headers[name].fixed_bits // 8
    for name in wire.order:
        header = wire.headers[name]
        if name not in program.headers:  # a shadow, of which no term says whether it is valid
            bytes_if[true] -= sum(kind.bits for kind in header.fields.values()) // 8
            continue
        came_with = parsed[p4.valid(name)]
        bytes_if[came_with] -= header.fixed_bits // 8
        for field in (field for field in header.all_fields() if program.type_of(field).varbit):
            stays = name in program.deparser and at.read(p4.valid(name)) is came_with
            if not stays or at.read(field) is not parsed.initial(field):
                bytes_if[came_with] -= program.bits(field) // 8
    return Growth(when, tuple((fact, size) for fact, size in bytes_if.items() if size and fact.ones))
