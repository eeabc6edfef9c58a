"""Expressions over unbounded integers, as on BMv2: a value is cut to a width only when it is stored.

There is no boolean type. Comparisons, `and`, `or` and `not` yield 0 or 1, and a condition holds when
it is not 0. The writer puts back the conversions that BMv2 wants, all of which are glue.
"""

from collections.abc import Callable, Iterable, Iterator
from typing import Literal, NamedTuple

from tasuki.values.records import Record

VALID = "$valid$"

Operator = Literal[
    "+", "-", "*", "/", "%", "<<", ">>", "&", "|", "^", "~",
    "==", "!=", "<", "<=", ">", ">=", "and", "or", "not",
    "?", "two_comp_mod", "sat_cast", "usat_cast",
]  # fmt: skip
COMPARISONS = frozenset({"==", "!=", "<", "<=", ">", ">="})
CONNECTIVES = frozenset({"and", "or", "not"})


class Field(NamedTuple):
    """A header's field, or its validity bit. A tuple, because analyses hash these by the million."""

    header: str
    name: str

    def __str__(self) -> str:
        return f"{self.header}.{self.name}"


class Const(Record, frozen=True):
    value: int


class Param(Record, frozen=True):
    """An argument of the enclosing action, by position."""

    index: int


class Op(Record, frozen=True):
    """`~` and `not` take one operand, `?` takes (condition, then, otherwise), and the rest take two.

    The casts take (value, width in bits). `two_comp_mod` wraps to a signed value of that width.
    """

    operator: Operator
    operands: tuple["Expression", ...]


class Lookahead(Record, frozen=True):
    """Bits past the parser's cursor. BMv2 allows it only as a select key or as a whole assigned value."""

    offset_bits: int
    bits: int


class LastField(Record, frozen=True):
    """A field of the element that the parser last extracted into a stack. Only in the parser."""

    stack: str
    name: str


class NextIndex(Record, frozen=True):
    """The index of the element that the parser will next extract into a stack. Only in the parser."""

    stack: str


Expression = Field | Const | Param | Op | Lookahead | LastField | NextIndex


def valid(header: str) -> Field:
    """The bit that says whether a header is valid. Only header statements and the parser write it."""
    return Field(header, VALID)


def op(operator: Operator, *operands: Expression | int) -> Op:
    """An `Op`, with plain integers taken as constants."""
    return Op(operator, tuple(Const(o) if isinstance(o, int) else o for o in operands))


def is_boolean(expression: Expression) -> bool:
    """Whether its form alone shows that it is 0 or 1."""
    if isinstance(expression, Op):
        return expression.operator in COMPARISONS or expression.operator in CONNECTIVES
    if isinstance(expression, Field):
        return expression.name == VALID
    return isinstance(expression, Const) and expression.value in (0, 1)


def walk(expression: Expression) -> Iterator[Expression]:
    """The expression and everything in it, parents first."""
    pending = [expression]
    while pending:
        current = pending.pop()
        yield current
        if isinstance(current, Op):
            pending.extend(reversed(current.operands))


def fields_in(expression: Expression) -> set[Field]:
    return fields_and_operators([expression])[0]


def fields_and_operators(expressions: Iterable[Expression]) -> tuple[set[Field], set[Operator]]:
    fields, operators, parts = set(), set(), list(expressions)
    for part in parts:  # The list grows as it is read.
        if type(part) is Op:
            operators.add(part.operator)
            parts += part.operands
        elif type(part) is Field:
            fields.add(part)
    return fields, operators


def rewrite(expression: Expression, rule: Callable[[Expression], Expression]) -> Expression:
    """Applies `rule` to every part, operands before the operation on them."""
    if isinstance(expression, Op):
        expression = Op(expression.operator, tuple(rewrite(o, rule) for o in expression.operands))
    return rule(expression)
