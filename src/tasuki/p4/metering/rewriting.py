"""Puts a meter's table of rates where the program runs the meter.

The meter runs in the middle of an action, where no table can be. So the action is cut in two:

    the table, with the first halves -> note its successor -> rates -> the second half -> that successor

A first half notes which action it is, the index, and the arguments that its second half needs. A direct
meter runs before the action, but it is cut as late as can be: where the colour first matters.
"""

from collections.abc import Iterable, Mapping
from dataclasses import replace

from tasuki.errors import UnsupportedError
from tasuki.p4.access import arrays, reads, statements_in, writes
from tasuki.p4.expressions import Const, Expression, Field, Param, op
from tasuki.p4.faults import ErrorContext
from tasuki.p4.metering.buckets import Buckets
from tasuki.p4.program import (
    ARRIVAL_TIME,
    EGRESS_TIME,
    PACKET_LENGTH,
    ROW_ID_PREFIX,
    Action,
    Array,
    ControlFlow,
    DirectMeter,
    Header,
    Program,
    Table,
)
from tasuki.p4.replication.editing import PipelineEditor, redirected
from tasuki.p4.statements import Assign, Exit, Meter, Statement, flatten, rewrite_statement

MOST_RATED_CELLS = 1 << 16
"""The most cells with rates in all of a program's indirect meters together. Each cell is a row."""

_Halves = tuple[list[Statement], list[Statement]]


def rewrite_meters(program: Program, units: Mapping[str, str]) -> Program:
    """Give rates to the meters in `units`, which says of each whether it counts "bytes" or "packets"."""
    cells = sum(program.arrays[name].size for name in units if name in program.arrays)
    if cells > MOST_RATED_CELLS:
        raise UnsupportedError(f"the meters with rates have {cells} cells, and may have {MOST_RATED_CELLS}")
    for name, unit in units.items():
        with ErrorContext("meter", name):
            program = _with_rates(program, name, PACKET_LENGTH if unit == "bytes" else Const(1))
    return program


def _with_rates(program: Program, meter: str, units: Expression) -> Program:
    table = _only_user(program, meter)
    is_in_ingress = table.name in program.ingress.nodes
    now_us = program.intrinsic(ARRIVAL_TIME if is_in_ingress else EGRESS_TIME)
    if now_us is None:
        raise UnsupportedError("rates need a clock, and standard_metadata has no timestamp")
    is_direct = meter not in program.arrays
    buckets = Buckets(
        Array(meter, "meter", table.max_size) if is_direct else program.arrays[meter], is_direct=is_direct
    )
    halves = _cut_actions(table, buckets, program)
    if is_direct:
        table = replace(table, direct_meter=DirectMeter(f"{ROW_ID_PREFIX}{meter}", buckets.index))
    rates = buckets.table(now_us, units)
    if is_in_ingress:
        program = replace(program, ingress=_around(table, halves, rates, program.ingress, buckets))
    else:
        program = replace(program, egress=_around(table, halves, rates, program.egress, buckets))
    fields = buckets.fields
    others = {name: array for name, array in program.arrays.items() if name != meter}
    return replace(
        program,
        headers={**program.headers, buckets.header: Header(buckets.header, fields, metadata=True)},
        arrays={**others, buckets.register.name: buckets.register},
    )


def _only_user(program: Program, meter: str) -> Table:
    """Return the table that runs the meter. The table of rates can lie in only one place."""
    for state in program.parser.states.values():
        if any(isinstance(step, Meter) and step.array == meter for step in state.steps):
            raise UnsupportedError(f"it cannot have rates, because parser state {state.name!r} runs it")
    users = []
    for table in program.tables().values():
        if meter in arrays(table) or (table.direct_meter and table.direct_meter.name == meter):
            users.append(table)
    if len(users) != 1:
        places = ", ".join(table.source or table.name for table in users[:8]) or "none"
        raise UnsupportedError(f"to have rates it must be run from one place, and it is run from {places}")
    return users[0]


def _around(
    table: Table, halves: Mapping[str, _Halves], rates: Table, pipeline: ControlFlow, buckets: Buckets
) -> ControlFlow:
    """Return the pipeline with the table's actions cut, and the rest of them behind the table of rates."""
    editor = PipelineEditor(f"meter.{buckets.meter.name}")
    for node in pipeline.nodes.values():
        editor.add(node)

    following, *others = table.successors
    successor = buckets.field("successor", len(table.successors).bit_length())
    for number, other in enumerate(others, 1):
        following = editor.branch(op("==", successor, number), other, following)

    endings = list(dict.fromkeys(tuple(second) for _, second in halves.values()))
    caller, second_halves = buckets.field("caller", len(endings).bit_length()), following
    for number, ending in enumerate(endings, 1):
        second_halves = editor.branch(op("==", caller, number), editor.do(ending, following), second_halves)
    first_halves = []
    for action in table.actions:
        if action.name in halves:
            first, second = halves[action.name]
            noting = Assign(caller, Const(endings.index(tuple(second)) + 1))
            first_halves.append(replace(action, body=(*first, noting)))
        else:
            first_halves.append(action)

    measuring = editor.add(replace(rates, next=second_halves, source=table.source))
    start = editor.branch(op("!=", caller, 0), measuring, following)
    targets: dict[str | None, str | None] = {None: None, table.successors[0]: start}
    for number, other in enumerate(others, 1):
        targets[other] = editor.do([Assign(successor, Const(number))], start)
    editor.add(replace(table, actions=tuple(first_halves), next=redirected(table, targets)))
    return editor.finish(pipeline.start)


def _cut_actions(table: Table, buckets: Buckets, program: Program) -> dict[str, _Halves]:
    """Split each action that runs the meter into the part before the meter and the part after it."""
    halves, signed = {}, table.signed_parameters()
    for number, action in enumerate(table.actions, 1):
        if buckets.is_direct and table.direct_meter:
            cut = _cut_before_colour(action, table.direct_meter.target, buckets, program)
        elif buckets.meter.name in arrays(action):
            cut = _cut_at_meter(action, buckets)
        else:
            continue
        halves[action.name] = _with_arguments_saved(cut, action, number, buckets, signed)
    return halves


def _cut_at_meter(action: Action, buckets: Buckets) -> _Halves:
    uses = [s for s in statements_in(action) if isinstance(s, Meter) and s.array == buckets.meter.name]
    use = uses[0]
    if len(uses) > 1 or use not in action.body:
        raise UnsupportedError(f"to have rates, {action.name!r} must run it once, and under no condition")
    position = action.body.index(use)
    first, second = action.body[:position], action.body[position + 1 :]
    if _may_exit(first):
        raise UnsupportedError(f"to have rates, {action.name!r} must not exit before it runs the meter")

    # An index that is out of range has no row, and leaves the target alone.
    size = buckets.meter.size
    is_in_range = op("and", op(">=", use.index, 0), op("<", use.index, size))
    noting = Assign(buckets.index, op("?", is_in_range, use.index, size))
    colouring = Assign(use.target, op("?", op("<", buckets.index, size), buckets.colour, use.target))
    return [*first, noting], [colouring, *second]


def _cut_before_colour(action: Action, target: Field, buckets: Buckets, program: Program) -> _Halves:
    """A miss leaves the target alone."""
    position = 0
    for statement in action.body:
        written = writes(statement, program)
        if (
            target in written | reads(statement, program)
            or PACKET_LENGTH in written
            or _may_exit([statement])
        ):
            break
        position += 1
    colouring = Assign(target, op("?", op("!=", buckets.index, 0), buckets.colour, target))
    return list(action.body[:position]), [colouring, *action.body[position:]]


def _with_arguments_saved(
    halves: _Halves, action: Action, number: int, buckets: Buckets, signed: set[tuple[str, int]]
) -> _Halves:
    """Have the first half put the arguments that the second needs in fields."""
    first, second = halves
    saved: dict[Param, Field] = {}

    def without_arguments(part: Expression) -> Expression:
        if isinstance(part, Param):
            has_sign = (action.name, part.index) in signed
            bits = action.parameters[part.index].bits + has_sign
            field = buckets.field(f"argument_{number}_{part.index}", bits, signed=has_sign)
            return saved.setdefault(part, field)
        return part

    second = [rewrite_statement(statement, without_arguments) for statement in second]
    return [*first, *(Assign(field, argument) for argument, field in saved.items())], second


def _may_exit(body: Iterable[Statement]) -> bool:
    return any(isinstance(statement, Exit) for statement in flatten(body))
