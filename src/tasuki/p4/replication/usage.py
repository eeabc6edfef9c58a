"""The fields that a whole program, or its part from the queue on, may read and write. It overestimates."""

from collections.abc import Iterable, Iterator, Sequence

from tasuki.p4 import access
from tasuki.p4.expressions import VALID, Field, fields_in
from tasuki.p4.program import (
    PRIORITY,
    Advance,
    Conditional,
    Extract,
    ExtractNext,
    ParserState,
    ParserStep,
    Program,
    Verify,
)
from tasuki.p4.replication.requests import COPY
from tasuki.p4.statements import Assign, CopyHeader, Exit, Statement


def all_statements(program: Program) -> Iterator[Statement]:
    """Yield the statements of the parser and of every action."""
    for step in _parser_steps(program):
        if not isinstance(step, Extract | ExtractNext | Advance | Verify):
            yield step
    for node in program.nodes():
        yield from access.statements_in(node)


def written_by(code: Iterable[access.Code], program: Program) -> set[Field]:
    written: set[Field] = set()
    for each in code:
        written |= access.writes(each, program) | access.implicit_writes(each, program)
    return written


def possible_headers(program: Program) -> set[str]:
    """Return the headers that can be valid at some time."""
    found = {field.header for field in written_by(all_statements(program), program) if field.name == VALID}
    for step in _parser_steps(program):
        if isinstance(step, Extract):
            found.add(step.header)
        elif isinstance(step, ExtractNext):
            found.update(program.stacks[step.stack])
    return found


def live_at_the_queue(program: Program, read_at_the_end: set[Field]) -> set[Field]:
    """Return the program's fields that the queue, egress or a checksum may read before they are written."""
    at_the_end = read_at_the_end | _read_by_the_switch(program)
    live: dict[str | None, set[Field]] = {None: at_the_end}
    for name, node in reversed(list(program.egress.nodes.items())):
        after = set().union(*(live[following] for following in node.successors))
        if isinstance(node, Conditional):
            live[name] = after | fields_in(node.condition)
            continue
        live[name] = {key.field for key in node.keys} | access.implicit_reads(node, program)
        if node.default is None:
            live[name] |= after
        for action in node.actions:
            exits = any(isinstance(statement, Exit) for statement in access.statements_in(action))
            live[name] |= _live_before(action.body, after | at_the_end if exits else after, program)
    return {field for field in live[program.egress.start] if field.header != COPY}


def _live_before(body: Sequence[Statement], after: set[Field], program: Program) -> set[Field]:
    """Return the fields that are live before some statements.

    Copying a header counts as writing all of it, since an invalid header's values in a copy are unspecified.
    """
    live = set(after)
    for statement in reversed(body):
        if isinstance(statement, Assign | CopyHeader):
            live -= access.writes(statement, program)
        live |= access.reads(statement, program)
    return live


def _read_by_the_switch(program: Program) -> set[Field]:
    read = set(filter(None, [program.intrinsic(PRIORITY)]))
    for checksum in program.checksums:
        read |= fields_in(checksum.condition) | access.calculation_reads(checksum.calculation, program)
    return read


def read_from_arrival(program: Program) -> set[Field]:
    """Return the fields that anything reads."""
    read = _read_by_the_switch(program)
    for code in (*program.nodes(), *all_statements(program)):
        read |= access.reads(code, program) | access.implicit_reads(code, program)
    for state in program.parser.states.values():
        read.update(key for key in state.keys if isinstance(key, Field))
    for step in _parser_steps(program):
        match step:
            case Extract(varbit_bits=bits) | ExtractNext(varbit_bits=bits) | Advance(bits) if bits:
                read |= fields_in(bits)
            case Verify(condition, error):
                read |= fields_in(condition) | fields_in(error)
    return read


def state_steered_by(fields: set[Field], states: Sequence[ParserState], program: Program) -> str | None:
    """Name a state in which these fields may decide, however indirectly, what becomes of the headers."""
    flows = {state.name: [_flow(step, program) for step in state.steps] for state in states}
    derived, size = set(fields), 0
    while size < (size := len(derived)):
        for read, written in (flow for own in flows.values() for flow in own):
            if not read.isdisjoint(derived):
                derived |= written
    for state in states:
        deciding = {key for key in state.keys if isinstance(key, Field)}
        for read, written in flows[state.name]:
            if not written or not all(program.headers[field.header].metadata for field in written):
                deciding |= read
        if not deciding.isdisjoint(derived):
            return state.name
    return None


def _flow(step: ParserStep, program: Program) -> tuple[set[Field], set[Field]]:
    """Return what a step reads, and what it writes by other means than extracting."""
    match step:
        case Extract(varbit_bits=bits) | ExtractNext(varbit_bits=bits) | Advance(bits):
            return fields_in(bits) if bits else set(), set()
        case Verify(condition, error):
            return fields_in(condition) | fields_in(error), set()
    return access.reads(step, program) | access.implicit_reads(step, program), written_by([step], program)


def _parser_steps(program: Program) -> Iterator[ParserStep]:
    for state in program.parser.states.values():
        yield from state.steps
