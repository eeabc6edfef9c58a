"""Keeps a tenant's arithmetic from ending the switch.

BMv2 aborts on a divisor below 1, a negative dividend and a negative shift, and runs out of memory on a huge
shift. A guarded expression asks for none of those, and has the value that the reference interpreter gives.
"""

from typing import NamedTuple

from tasuki import p4
from tasuki.p4.expressions import is_boolean
from tasuki.p4.limits import MAX_VALUE_BITS

MOST_NESTED_GUARDS = 3
"""A division's guard repeats its operands, so nested guards grow exponentially."""

_SHIFT_BITS = MAX_VALUE_BITS.bit_length()


class GuardedExpression(NamedTuple):
    """`depth` says how deeply the guards of its divisions are nested."""

    expression: p4.Expression
    may_be_negative: bool
    depth: int = 0


def guarded(expression: p4.Expression, segment: p4.Program) -> GuardedExpression:
    match expression:
        case p4.Const(value):
            return GuardedExpression(expression, value < 0)
        case p4.Field():
            return GuardedExpression(expression, segment.type_of(expression).signed)
        case p4.Op(operator, given):
            parts = [guarded(each, segment) for each in given]
        case _:
            return GuardedExpression(expression, may_be_negative=True)
    operands, depth = [each.expression for each in parts], max(each.depth for each in parts)
    signs, last = [each.may_be_negative for each in parts], operands[-1]
    if operator in ("/", "%") and (any(signs) or not (isinstance(last, p4.Const) and last.value)):
        # Only the dividend of a signed division is repeated, so a chain such as a / b / c does not grow.
        depth = max(parts[0].depth + any(signs), parts[1].depth + 1)
        return GuardedExpression(_divided(operator, *parts), any(signs), depth)
    if operator in ("<<", ">>") and not (isinstance(last, p4.Const) and 0 <= last.value <= MAX_VALUE_BITS):
        operands[-1] = p4.op("usat_cast", last, _SHIFT_BITS)
    operation = p4.Op(operator, tuple(operands))
    return GuardedExpression(operation, _may_be_negative(operation, signs), depth)


def _may_be_negative(operation: p4.Op, signs: list[bool]) -> bool:
    if is_boolean(operation) or operation.operator == "usat_cast":
        return False
    if operation.operator == "&":
        return all(signs)
    return operation.operator in ("-", "~", "two_comp_mod", "sat_cast") or any(signs)


def _divided(operator: p4.Operator, dividend: GuardedExpression, divisor: GuardedExpression) -> p4.Op:
    """A quotient is rounded down, and a division by zero gives 0."""
    a, b = dividend.expression, divisor.expression
    result = p4.op(operator, a, b)
    if dividend.may_be_negative or divisor.may_be_negative:
        quotient = p4.op("?", p4.op("<", b, 0), _floor(p4.op("-", 0, a), p4.op("-", 0, b)), _floor(a, b))
        result = quotient if operator == "/" else p4.op("-", a, p4.op("*", b, quotient))
    return p4.op("?", p4.op("==", b, 0), 0, result)


def _floor(dividend: p4.Expression, positive: p4.Expression) -> p4.Op:
    below_zero = p4.op("~", p4.op("/", p4.op("~", dividend), positive))
    return p4.op("?", p4.op("<", dividend, 0), below_zero, p4.op("/", dividend, positive))
