"""Makes a meter read the clock of the switch that owns its buckets, wherever the program is cut.

A program's timestamp is read once, and carried to later segments. Machines have different clocks, and buckets
that met them in turn would be refilled at every change. So the splitter is shown a random number in place of
a meter's reading, because the splitter never moves a random number. Each segment then gets its own clock
back.

The reading belongs to whichever action reads the buckets. Sharding may have moved that action out of the
table of rates and made one for each slice, so the action is found by its register, and not by its name.
"""

from collections.abc import Callable
from dataclasses import replace

from tasuki.p4.access import arrays, statements_in
from tasuki.p4.expressions import Const, Field
from tasuki.p4.metering.buckets import BUCKETS_PREFIX, TIME_BITS, clock_reading
from tasuki.p4.metering.rates import METER_PREFIX
from tasuki.p4.program import ARRIVAL_TIME, Action, ControlFlow, FieldType, Header, Parser, Program, Table
from tasuki.p4.replication.editing import replaced
from tasuki.p4.statements import Assign, Random, ReadRegister, Statement

_CLOCK = Field(f"{METER_PREFIX}_clock", "now_us")


def hiding_meters_clocks(program: Program) -> Program:
    """Return the program to split, in which each action that reads buckets begins with a random number."""
    readings = {
        name: clock_reading(array.whole_name.removeprefix(BUCKETS_PREFIX))
        for name, array in program.arrays.items()
        if name.startswith(BUCKETS_PREFIX)
    }

    def without_reading(statement: Statement) -> list[Statement]:
        return [] if isinstance(statement, Assign) and statement.target in readings.values() else [statement]

    def hide(action: Action) -> tuple[Statement, ...]:
        read = (each.array for each in statements_in(action) if isinstance(each, ReadRegister))
        fields = dict.fromkeys(readings[name] for name in read if name in readings)
        drawing = (Random(field, Const(0), Const((1 << TIME_BITS) - 1)) for field in fields)
        return *drawing, *replaced(action.body, without_reading)

    return _with_bodies(program, hide) if program.intrinsic(ARRIVAL_TIME) else program


def with_meters_clocks(segment: Program) -> Program:
    """Undo `hiding_meters_clocks`. The parser notes the time before anything can overwrite it."""

    def show(action: Action) -> tuple[Statement, ...]:
        if not any(name.startswith(BUCKETS_PREFIX) for name in arrays(action)):
            return action.body
        return replaced(action.body, lambda s: [Assign(s.target, _CLOCK) if isinstance(s, Random) else s])

    arrival, shown = segment.intrinsic(ARRIVAL_TIME), _with_bodies(segment, show)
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


def _with_bodies(program: Program, body_for: Callable[[Action], tuple[Statement, ...]]) -> Program:
    """Replace each action's body. A program that has no buckets is returned as it is."""

    def changed(pipeline: ControlFlow) -> ControlFlow:
        nodes = dict(pipeline.nodes)
        for name, node in pipeline.nodes.items():
            if isinstance(node, Table):
                actions = tuple(replace(each, body=body_for(each)) for each in node.actions)
                nodes[name] = replace(node, actions=actions)
        return replace(pipeline, nodes=nodes)

    if not any(name.startswith(BUCKETS_PREFIX) for name in program.arrays):
        return program
    return replace(program, ingress=changed(program.ingress), egress=changed(program.egress))
