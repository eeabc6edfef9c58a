"""Arithmetic on unbounded integers, and what a field keeps of them.

simple_switch aborts on a division by zero or a negative shift. A switch that serves other tenants cannot, so
here a division by zero gives 0, and a negative shift leaves the value unchanged.
"""

import operator
from collections.abc import Callable

from tasuki.p4.expressions import Operator
from tasuki.p4.limits import MAX_VALUE_BITS
from tasuki.p4.program import FieldType


def stored(value: int, kind: FieldType) -> int:
    """The value that a field of this type reads as once `value` is assigned to it."""
    low = -(1 << kind.bits - 1) if kind.signed else 0
    if kind.saturating:
        return max(low, min(value, low + (1 << kind.bits) - 1))
    return (value - low) % (1 << kind.bits) + low


def _bounded(value: int) -> int:
    return (
        value
        if value.bit_length() <= MAX_VALUE_BITS
        else stored(value, FieldType(MAX_VALUE_BITS, signed=True))
    )


def _count(amount: int) -> int:
    return max(0, min(amount, MAX_VALUE_BITS))


def _cast(*, signed: bool, saturating: bool) -> Callable[[int, int], int]:
    return lambda value, bits: stored(value, FieldType(_count(bits), signed, saturating)) if bits > 0 else 0


_OPERATORS: dict[Operator, Callable[..., int]] = {
    "+": operator.add,
    "-": operator.sub,
    "*": lambda a, b: _bounded(a * b),
    "/": lambda a, b: a // b if b else 0,
    "%": lambda a, b: a % b if b else 0,
    "<<": lambda a, b: _bounded(a << _count(b)),
    ">>": lambda a, b: a >> _count(b),
    "&": operator.and_,
    "|": operator.or_,
    "^": operator.xor,
    "~": operator.invert,
    "==": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "and": lambda a, b: bool(a and b),
    "or": lambda a, b: bool(a or b),
    "not": operator.not_,
    "?": lambda test, then, otherwise: then if test else otherwise,
    "two_comp_mod": _cast(signed=True, saturating=False),
    "sat_cast": _cast(signed=True, saturating=True),
    "usat_cast": _cast(signed=False, saturating=True),
}


def apply_operator(name: Operator, *operands: int) -> int:
    """Never raises, so a compiler can fold constants with it."""
    return int(_OPERATORS[name](*operands))
