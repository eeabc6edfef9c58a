"""Names what a segment does that a stock switch would do otherwise, or not at all."""

from collections.abc import Iterable, Iterator
from graphlib import CycleError, TopologicalSorter

from tasuki import p4
from tasuki.entries.groups import too_many_stock_members
from tasuki.errors import UnsupportedError
from tasuki.fabric import Reason, Refusal, Service
from tasuki.p4.statements import flatten, operands
from tasuki.stock.arithmetic import MOST_NESTED_GUARDS, guarded
from tasuki.stock.base import PORT_BITS
from tasuki.stock.memory import MOST_DIGEST_BITS, WORD_BITS
from tasuki.stock.slots import record_bits
from tasuki.stock.tables import is_fixed

_FAN_OUTS = {p4.MULTICAST_GROUPS: "multicast", p4.INGRESS_SESSIONS: "clones", p4.EGRESS_SESSIONS: "clones"}


def refusal_of(name: str, service: Service, programs: Iterable[p4.Program]) -> Refusal | None:
    """Say why a deployment for stock switches cannot run a program, or its segments. Others can."""
    if not service.stock:
        return None
    programs = list(programs)
    try:
        require_linkable(name, *programs)
    except UnsupportedError as error:
        return Refusal((Reason("unsupported", str(error)),))
    registers = sorted(a.name for each in programs for a in each.arrays.values() if a.kind == "register")
    if registers and service.copies > 1:
        message = f"{name} has registers, and on a stock switch they can have no standby."
        remedy = "Set copies to 1. A crash of their switch then loses them."
        return Refusal((Reason("unsupported", message, subjects=tuple(registers), remedy=remedy),))
    return None


def refusal_of_groups(service: Service, program: p4.Program, entries: p4.Entries) -> Refusal | None:
    """Say which table's groups a stock switch has no room for. Equal groups share theirs."""
    for table in program.tables().values() if service.stock else ():
        groups = {row.calls for row in entries.of(table.name).rows if len(row.calls) > 1}
        if why := too_many_stock_members(table.name, sum(map(len, groups)), table.max_size):
            remedy = "Give the table a larger size, or more of its rows the same group."
            return Refusal((Reason("unsupported", f"The {why}.", subjects=(table.name,), remedy=remedy),))
    return None


def require_linkable(name: str, *segments: p4.Program) -> None:
    """Raise `UnsupportedError`, which names every feature of the segments that cannot be linked."""
    finders = _in_headers, _in_tables, _in_arrays, _in_code, _in_arithmetic, _in_parser
    if features := sorted({each for segment in segments for find in finders for each in find(segment)}):
        raise UnsupportedError(f"{name} cannot run on a stock switch, since it has: {'; '.join(features)}.")


def _in_headers(segment: p4.Program) -> Iterator[str]:
    if any(name.startswith((p4.OUTGOING_ENVELOPE, p4.INCOMING_ENVELOPE)) for name in segment.headers):
        yield "further passes"
    if any(segment.headers[name].metadata for name in segment.deparser):
        yield "metadata in its deparser"  # It is always valid, so every tenant's packets would get it.
    if segment.bits(p4.EGRESS_SPEC) != PORT_BITS:
        yield f"ports that are not {PORT_BITS} bits wide"


def _in_tables(segment: p4.Program) -> Iterator[str]:
    for table in segment.tables().values():
        if table.name in _FAN_OUTS:
            yield _FAN_OUTS[table.name]
        if table.direct_meter and table.direct_meter.gives_row_id:
            yield "meters with rates"
        constant = (call for entry in table.const_entries for call in entry.calls)
        if not is_fixed(table) and any(each < 0 for call in constant for each in call.arguments):
            yield "const entries with negative arguments, beside a counter or a default that can be written"


def _in_arrays(segment: p4.Program) -> Iterator[str]:
    if any(name.startswith(p4.BUCKETS_PREFIX) for name in segment.arrays):
        yield "meters with rates"
    if any(array.bits > WORD_BITS for array in segment.arrays.values()):
        yield f"registers of over {WORD_BITS} bits"
    if any(bits > MOST_DIGEST_BITS for bits in record_bits(segment).values()):
        yield f"digests of over {MOST_DIGEST_BITS} bits"


def _in_code(segment: p4.Program) -> Iterator[str]:
    tables = segment.tables().values()
    code = [*_parser_steps(segment), *(each for table in tables for each in p4.statements_in(table))]
    calculations = [
        *(each.calculation for each in code if isinstance(each, p4.Hash)),
        *(checksum.calculation for checksum in segment.checksums),
        *(table.selector for table in tables if table.selector),
    ]
    if any(each.crc for each in calculations):
        yield "CRCs with parameters of their own"  # P4Runtime cannot set them.
    if any(isinstance(each, p4.Truncate) for each in code) and any(c.with_payload for c in calculations):
        yield "both truncation and a hash of the payload"  # The hash would see up to 14 bytes more.


def _in_arithmetic(segment: p4.Program) -> Iterator[str]:
    if any(guarded(each, segment).depth > MOST_NESTED_GUARDS for each in _expressions(segment) if each):
        yield f"divisions that are nested over {MOST_NESTED_GUARDS} deep in divisors or signed dividends"


def _expressions(segment: p4.Program) -> Iterator[p4.Expression | None]:
    yield from (each.condition for each in segment.checksums)
    for node in segment.nodes():
        if isinstance(node, p4.Conditional):
            yield node.condition
        else:
            yield from (each for statement in p4.statements_in(node) for each in operands(statement))
    for step in _parser_steps(segment):
        match step:
            case p4.Extract(_, bits) | p4.ExtractNext(_, bits) | p4.Advance(bits):
                yield bits
            case p4.Verify(condition, error):
                yield from (condition, error)
            case _:
                yield from (each for statement in flatten([step]) for each in operands(statement))


def _in_parser(segment: p4.Program) -> Iterator[str]:
    for step in _parser_steps(segment):
        if isinstance(step, p4.ReadRegister | p4.WriteRegister | p4.Count | p4.Meter | p4.Hash):
            yield "a parser that uses an array or a hash"  # BMv2 loads parsers before either.
        if isinstance(step, p4.Exit):
            yield "a parser that exits"
    # BMv2 has no ParserTimeout, so such a loop would hang the switch for all its tenants.
    idle = {
        name: {state.default, *(case.next for case in state.cases)}
        for name, state in segment.parser.states.items()
        if not any(_consumes(step, segment) for step in state.steps)
    }
    try:
        TopologicalSorter[str | None]({**idle}).prepare()
    except CycleError:
        yield "a parser loop that may consume nothing"


def _parser_steps(segment: p4.Program) -> list[p4.ParserStep]:
    return [step for state in segment.parser.states.values() for step in state.steps]


def _consumes(step: p4.ParserStep, segment: p4.Program) -> bool:
    """Say whether the step always uses up some of the packet, or else stops the parser."""
    match step:
        case p4.Extract(header):
            return segment.headers[header].fixed_bits > 0
        case p4.Advance(p4.Const(bits)):
            return bits != 0
        case p4.ExtractNext(stack):
            return segment.headers[segment.stacks[stack][0]].fixed_bits > 0
        case _:
            return False
