"""Puts a meter's table of rates where the program runs the meter.

That is in the middle of an action, where no table can be. So the action is cut in two:

    the table, with the first halves -> note its successor -> rates -> the second half -> that successor

A first half notes which action it is, the index, and the arguments that its second half needs.
"""

from collections.abc import Mapping
from dataclasses import replace

from tasuki.errors import UnsupportedError
from tasuki.p4.access import arrays, statements_in
from tasuki.p4.expressions import Const, Expression, Field, Param, op
from tasuki.p4.faults import Place
from tasuki.p4.metering.buckets import Buckets
from tasuki.p4.program import (
    ARRIVAL_TIME,
    EGRESS_TIME,
    PACKET_LENGTH,
    Action,
    FieldType,
    Header,
    Pipeline,
    Program,
    Table,
    is_added,
)
from tasuki.p4.replication.editing import PipelineEditor, redirected
from tasuki.p4.statements import Assign, Exit, Meter, Statement, flatten, rewrite_statement

MOST_RATED_CELLS = 1 << 16
"""In all of a program's meters together. Each is a row."""


def rewrite_meters(program: Program, units: Mapping[str, str]) -> Program:
    """Give rates to the meters in `units`, which says of each whether it counts "bytes" or "packets"."""
    if not units:
        return program
    names = [*program.headers, *program.arrays, *(node.name for node in program.nodes())]
    if taken := [name for name in names if is_added(name)]:
        raise UnsupportedError(f"the name {taken[0]!r} is reserved")
    cells = sum(program.arrays[name].size for name in units)
    if cells > MOST_RATED_CELLS:
        raise UnsupportedError(f"the meters with rates have {cells} cells, and may have {MOST_RATED_CELLS}")
    for name, unit in units.items():
        with Place("meter", name):
            program = _with_rates(program, name, PACKET_LENGTH if unit == "bytes" else Const(1))
    return program


def _with_rates(program: Program, meter: str, units: Expression) -> Program:
    table = _only_user(program, meter)
    is_in_ingress = table.name in program.ingress.nodes
    now_us = program.intrinsic(ARRIVAL_TIME if is_in_ingress else EGRESS_TIME)
    if now_us is None:
        raise UnsupportedError("rates need a clock, and standard_metadata has no timestamp")
    buckets = Buckets(program.arrays[meter])
    if is_in_ingress:
        program = replace(program, ingress=_around(table, program.ingress, buckets, now_us, units))
    else:
        program = replace(program, egress=_around(table, program.egress, buckets, now_us, units))
    fields = {name: FieldType(bits) for name, bits in buckets.field_bits.items()}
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
    users = [table for table in program.tables().values() if meter in arrays(table)]
    if len(users) != 1:
        places = ", ".join(table.source or table.name for table in users[:8]) or "none"
        raise UnsupportedError(f"to have rates it must be run from one place, and it is run from {places}")
    return users[0]


def _around(table: Table, pipeline: Pipeline, buckets: Buckets, now_us: Field, units: Expression) -> Pipeline:
    """Return the pipeline with the table's actions cut, and the rest of them behind the table of rates."""
    editor = PipelineEditor(f"meter.{buckets.meter.name}")
    for node in pipeline.nodes.values():
        editor.add(node)

    following, *others = table.successors
    successor = buckets.field("successor", len(table.successors).bit_length())
    for number, other in enumerate(others, 1):
        following = editor.branch(op("==", successor, number), other, following)

    caller = buckets.field("caller", len(table.actions).bit_length())
    first_halves, second_halves = [], following
    for number, action in enumerate(table.actions, 1):
        if buckets.meter.name in arrays(action):
            first, second = _halves(action, number, buckets)
            first_halves.append(replace(action, body=(*first, Assign(caller, Const(number)))))
            second_halves = editor.branch(
                op("==", caller, number), editor.do(second, following), second_halves
            )
        else:
            first_halves.append(action)

    rates = editor.add(replace(buckets.table(now_us, units, second_halves), source=table.source))
    start = editor.branch(op("!=", caller, 0), rates, following)
    targets: dict[str | None, str | None] = {None: None, table.successors[0]: start}
    for number, other in enumerate(others, 1):
        targets[other] = editor.do([Assign(successor, Const(number))], start)
    editor.add(replace(table, actions=tuple(first_halves), next=redirected(table, targets)))
    return editor.finish(pipeline.start)


def _halves(action: Action, number: int, buckets: Buckets) -> tuple[list[Statement], list[Statement]]:
    """Return what an action does before the meter runs, and what it does afterwards."""
    uses = [s for s in statements_in(action) if isinstance(s, Meter) and s.array == buckets.meter.name]
    use = uses[0]
    if len(uses) > 1 or use not in action.body:
        raise UnsupportedError(f"to have rates, {action.name!r} must run it once, and under no condition")
    position = action.body.index(use)
    first, second = list(action.body[:position]), action.body[position + 1 :]
    if any(isinstance(statement, Exit) for statement in flatten(first)):
        raise UnsupportedError(f"to have rates, {action.name!r} must not exit before it runs the meter")

    saved: dict[Param, Field] = {}

    def without_arguments(part: Expression) -> Expression:
        if isinstance(part, Param):
            bits = action.parameters[part.index].bits
            return saved.setdefault(part, buckets.field(f"argument_{number}_{part.index}", bits))
        return part

    # An index that is out of range has no row, and leaves the target alone.
    size = buckets.meter.size
    is_in_range = op("and", op(">=", use.index, 0), op("<", use.index, size))
    rest: list[Statement] = [
        Assign(use.target, op("?", op("<", buckets.index, size), buckets.colour, use.target))
    ]
    rest += [rewrite_statement(statement, without_arguments) for statement in second]
    first.append(Assign(buckets.index, op("?", is_in_range, use.index, size)))
    first += [Assign(field, argument) for argument, field in saved.items()]
    return first, rest
