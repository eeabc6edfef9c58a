"""What an action or a parser state does. Each statement means what its primitive means on simple_switch.

Logging has no statement: the loader leaves it out, and `find_omissions` reports it.
Clones, further passes and digests are asked for by `Assign`: see `replication` and `digests`.
"""

from collections.abc import Callable, Iterable, Sequence, Set
from dataclasses import dataclass

from msgspec import structs

from tasuki.p4.expressions import Expression, Field, Operator, fields_and_operators, rewrite
from tasuki.p4.hashes import Crc
from tasuki.values.records import Record


@dataclass(frozen=True, slots=True)
class Literal:
    """Constant bits in a hash's input."""

    value: int
    bits: int


@dataclass(frozen=True, slots=True)
class Calculation:
    """A hash of the inputs' bits, end to end and then padded with zeros to whole bytes.

    A field of an invalid header is left out. The payload is whatever the parser did not consume.
    `crc` replaces the default parameters of an algorithm that has some.
    """

    algorithm: str
    inputs: tuple[Field | Literal, ...]
    with_payload: bool = False
    crc: Crc | None = None


class Assign(Record, frozen=True):
    """Stores a value, wrapped or saturated to the target's width, whether or not its header is valid.

    A varbit takes another varbit, and with it its length.
    """

    target: Field
    value: Expression


class SetValid(Record, frozen=True):
    """If the header is invalid: zeroes it, makes it valid, and adds its size to egress's packet_length."""

    header: str


class SetInvalid(Record, frozen=True):
    """If the header is valid: makes it invalid, and takes its size off egress's packet_length.

    Its fields keep their values.
    """

    header: str


class CopyHeader(Record, frozen=True):
    """Copies validity, and the fields only if the source is valid. Leaves packet_length alone."""

    target: str
    source: str


class CopyStack(Record, frozen=True):
    """`CopyHeader` for each element, and the parser's index as well."""

    target: str
    source: str


class ShiftStack(Record, frozen=True):
    """push_front where `count` is positive and pop_front where it is negative.

    Elements move by swapping. The vacated ones become invalid, and hold the values that fell off.
    """

    stack: str
    count: int


class Drop(Record, frozen=True):
    """Sets egress_spec to the drop port and mcast_grp to 0. Processing goes on, and may undo it."""


class Exit(Record, frozen=True):
    """Ends this pipeline once the action has run to its end. Egress still follows ingress."""


class Hash(Record, frozen=True):
    """target = base + hash % max(size, 1)"""

    target: Field
    base: Expression
    calculation: Calculation
    size: Expression


class Random(Record, frozen=True):
    """Draws from low to high inclusive. Leaves the target alone where low is above high."""

    target: Field
    low: Expression
    high: Expression


class ReadRegister(Record, frozen=True):
    """Like every statement on an array, does nothing at all where the index is out of range."""

    target: Field
    array: str
    index: Expression


class WriteRegister(Record, frozen=True):
    array: str
    index: Expression
    value: Expression


class Count(Record, frozen=True):
    """Counts one packet, and the bytes that it had on arrival."""

    array: str
    index: Expression


class Meter(Record, frozen=True):
    """Stores the colour, which is always green (0). A meter that has rates is rewritten: see `metering`."""

    target: Field
    array: str
    index: Expression


class Learn(Record, frozen=True):
    """Leaves the present values of some fields for the controller to fetch. `digest` names its table."""

    digest: str
    fields: tuple[Field, ...]


class Truncate(Record, frozen=True):
    """The packet will leave with at most this many bytes."""

    length_bytes: Expression


class If(Record, frozen=True):
    """BMv2's jumps inside an action, as structure. Never glue, and never in a parser."""

    condition: Expression
    then: tuple["Statement", ...]
    otherwise: tuple["Statement", ...] = ()


Statement = (
    Assign | SetValid | SetInvalid | CopyHeader | CopyStack | ShiftStack | Drop | Exit
    | Hash | Random | ReadRegister | WriteRegister | Count | Meter | Learn | Truncate | If
)  # fmt: skip

_EXPRESSION_SLOTS: dict[type, tuple[str, ...]] = {
    Assign: ("value",),
    Hash: ("base", "size"),
    Random: ("low", "high"),
    ReadRegister: ("index",),
    WriteRegister: ("index", "value"),
    Count: ("index",),
    Meter: ("index",),
    Truncate: ("length_bytes",),
    If: ("condition",),
}


def flatten(body: Iterable[Statement]) -> list[Statement]:
    """Every statement, each `If` followed by those of its two arms."""
    statements = []
    for statement in body:
        statements.append(statement)
        if type(statement) is If:
            statements += flatten(statement.then + statement.otherwise)
    return statements


class FieldFootprint(Record, frozen=True):
    """What some `statements`, which are flattened, name. `reads` and `writes` leave out whole headers.

    `others` are the statements that are not an `Assign`.
    """

    statements: Sequence[Statement]
    others: Sequence[Statement]
    reads: Set[Field]
    writes: Set[Field]
    operators: Set[Operator]
    arrays: Set[str]


def footprint_of(body: Iterable[Statement]) -> FieldFootprint:
    statements, others, expressions, writes, arrays = flatten(body), [], [], set(), set()
    for statement in statements:
        if isinstance(statement, Assign):
            expressions.append(statement.value)
            writes.add(statement.target)
            continue
        others.append(statement)
        expressions += operands(statement)
        if isinstance(statement, Hash | Random | ReadRegister | Meter):
            writes.add(statement.target)
        if isinstance(statement, ReadRegister | WriteRegister | Count | Meter):
            arrays.add(statement.array)
    reads, operators = fields_and_operators(expressions)
    return FieldFootprint(statements, others, reads, writes, operators, arrays)


def operands(statement: Statement) -> list[Expression]:
    """The expressions that this statement itself evaluates, a hash's fields included."""
    found = [getattr(statement, slot) for slot in _EXPRESSION_SLOTS.get(type(statement), ())]
    if isinstance(statement, Hash):
        found += [part for part in statement.calculation.inputs if isinstance(part, Field)]
    elif isinstance(statement, Learn):
        found += statement.fields
    return found


def rewrite_statement(statement: Statement, rule: Callable[[Expression], Expression]) -> Statement:
    """Applies `rewrite` to each expression, inside an `If` too. Fields that are only named stay."""
    slots = _EXPRESSION_SLOTS.get(type(statement), ())
    statement = structs.replace(
        statement, **{slot: rewrite(getattr(statement, slot), rule) for slot in slots}
    )
    if isinstance(statement, If):
        then = tuple(rewrite_statement(s, rule) for s in statement.then)
        return If(statement.condition, then, tuple(rewrite_statement(s, rule) for s in statement.otherwise))
    return statement
