"""Says how long a frame may be, so that a replayed parser surely has room for all that it must keep."""

from collections.abc import Iterator
from itertools import product

from tasuki import p4
from tasuki.split.parsing.loops import MOST_LOG_BYTES
from tasuki.split.parsing.wire import WireFormat

_MOST_STEPS = 1 << 16
"""For trying all values of all skips. Beyond that, a skip is taken to overrun."""
_LONGEST_FRAME_BYTES = (1 << 16) - 1


def frame_limit_bytes(wire: WireFormat, program: p4.Program) -> int | None:
    """Return the longest frame that can overrun neither a log nor the shadow of a skip.

    None means no limit.
    """
    steps = (step for state in program.parser.states.values() for step in state.steps)
    skips = {step.bits for step in steps if isinstance(step, p4.Advance)}
    if wire.logs or any(_may_overrun(bits, program, _MOST_STEPS // len(skips)) for bits in skips):
        return MOST_LOG_BYTES - 1
    return None


def _may_overrun(skipped_bits: p4.Expression, program: p4.Program, allowed_steps: int) -> bool:
    """A skip that is longer than any frame, as after an underflow, fails just as the source's does."""
    inputs: dict[p4.Expression, p4.FieldType] = {}
    for part in p4.walk(skipped_bits):
        if isinstance(part, p4.Field):
            inputs[part] = program.type_of(part)
        elif isinstance(part, p4.Lookahead):
            inputs[part] = p4.FieldType(part.bits)
        elif not isinstance(part, p4.Const | p4.Op):
            return True
    if len(list(p4.walk(skipped_bits))) << sum(kind.bits for kind in inputs.values()) > allowed_steps:
        return True
    return any(
        8 * MOST_LOG_BYTES < bits <= 8 * _LONGEST_FRAME_BYTES for bits in _values(skipped_bits, inputs)
    )


def _values(expression: p4.Expression, inputs: dict[p4.Expression, p4.FieldType]) -> Iterator[int]:
    """Yield what the expression comes to, for every value of its inputs."""

    def evaluate(part: p4.Expression, given: dict[p4.Expression, int]) -> int:
        if isinstance(part, p4.Op):
            return p4.apply_operator(part.operator, *(evaluate(each, given) for each in part.operands))
        return part.value if isinstance(part, p4.Const) else given[part]

    for values in product(*map(_range_of, inputs.values())):
        yield evaluate(expression, dict(zip(inputs, values, strict=True)))


def _range_of(kind: p4.FieldType) -> range:
    lowest = -(1 << kind.bits - 1) if kind.signed else 0
    return range(lowest, lowest + (1 << kind.bits))
