"""Makes a meter read the clock of the switch that owns its buckets, wherever the program is cut.

A program's timestamp is read once, and carried to later segments. Machines have different clocks, and buckets
that met them in turn would be refilled at every change. So the splitter is shown a random number in place of
a meter's reading, because the splitter never moves a random number. Each segment then gets its own clock
back.
"""

from collections.abc import Callable
from dataclasses import replace

from tasuki.p4.expressions import Const, Field
from tasuki.p4.metering.buckets import TIME_BITS
from tasuki.p4.metering.rates import MEASURE, METER_PREFIX, RATES_PREFIX
from tasuki.p4.program import ARRIVAL_TIME, FieldType, Header, Parser, Pipeline, Program, Table
from tasuki.p4.statements import Assign, Random, Statement

_CLOCK = Field(f"{METER_PREFIX}_clock", "now_us")


def hiding_meters_clocks(program: Program) -> Program:
    """Return the program to split. To measure a packet begins with reading the clock."""

    def hide(position: int, statement: Statement) -> Statement:
        if position or not isinstance(statement, Assign):
            return statement
        return Random(statement.target, Const(0), Const((1 << TIME_BITS) - 1))

    return _with_measuring(program, hide) if program.intrinsic(ARRIVAL_TIME) else program


def with_meters_clocks(segment: Program) -> Program:
    """Undo `hiding_meters_clocks`. The parser notes the time before anything can overwrite it."""

    def show(_position: int, statement: Statement) -> Statement:
        return Assign(statement.target, _CLOCK) if isinstance(statement, Random) else statement

    arrival, shown = segment.intrinsic(ARRIVAL_TIME), _with_measuring(segment, show)
    if arrival is None or shown is segment:
        return segment
    start = segment.parser.states[segment.parser.start]
    start = replace(start, steps=(Assign(_CLOCK, arrival), *start.steps))
    header = Header(_CLOCK.header, {_CLOCK.name: FieldType(TIME_BITS)}, metadata=True)
    return replace(
        shown,
        headers={**segment.headers, header.name: header},
        parser=Parser(start.name, {**segment.parser.states, start.name: start}),
    )


def _with_measuring(program: Program, change: Callable[[int, Statement], Statement]) -> Program:
    """Change each statement of the actions that measure. A program that has none is returned as it is."""

    def changed(pipeline: Pipeline) -> Pipeline:
        nodes = dict(pipeline.nodes)
        for name, node in pipeline.nodes.items():
            if isinstance(node, Table) and name.startswith(RATES_PREFIX):
                actions = [
                    replace(each, body=tuple(change(*step) for step in enumerate(each.body)))
                    if each.name == MEASURE
                    else each
                    for each in node.actions
                ]
                nodes[name] = replace(node, actions=tuple(actions))
        return replace(pipeline, nodes=nodes)

    if not any(name.startswith(RATES_PREFIX) for name in program.tables()):
        return program
    return replace(program, ingress=changed(program.ingress), egress=changed(program.egress))
