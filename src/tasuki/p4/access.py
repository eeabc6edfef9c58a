"""The fields and arrays that statements and nodes read and write.

`reads`, `writes`, `arrays` and `is_glue` follow the switches' rules for stages, which go by what a primitive
names. A few statements touch more than they name. A caller that must preserve behaviour, and not only count
stages, adds `implicit_reads` and `implicit_writes`. A field counts as written if it may be written.
"""

from collections.abc import Iterable

from tasuki.p4.expressions import Const, Expression, Field, Op, fields_in, valid
from tasuki.p4.program import (
    COUNTED_BYTES,
    EGRESS_SPEC,
    MCAST_GRP,
    Action,
    Conditional,
    Node,
    Program,
    Table,
    is_added,
)
from tasuki.p4.statements import (
    Assign,
    Calculation,
    CopyHeader,
    CopyStack,
    Count,
    Drop,
    Exit,
    FieldFootprint,
    Hash,
    ReadRegister,
    SetInvalid,
    SetValid,
    ShiftStack,
    Statement,
    WriteRegister,
    footprint_of,
)

GLUE_OPERATORS = frozenset({"&", "|", "<<", ">>", "?", "==", "!=", "and", "or", "not"})
_GLUE_STATEMENTS = (Assign, SetValid, SetInvalid, CopyHeader, Drop, Exit)

Code = Statement | Action | Node


def footprints(code: Code) -> list[FieldFootprint]:
    """Return the footprints of some code. A table has one for each of its actions."""
    if isinstance(code, Table):
        return [action.footprint for action in code.actions]
    if isinstance(code, Conditional):
        return []
    return [code.footprint if isinstance(code, Action) else footprint_of([code])]


def statements_in(code: Code) -> list[Statement]:
    """List the flattened statements of some code. For a table, all its actions are included."""
    return [statement for footprint in footprints(code) for statement in footprint.statements]


def reads(code: Code, program: Program) -> set[Field]:
    if isinstance(code, Conditional):
        return fields_in(code.condition)
    found = {key.field for key in code.keys} if isinstance(code, Table) else set()
    for footprint in footprints(code):
        found |= footprint.reads
        for statement in footprint.others:
            match statement:
                case CopyHeader(source=header):
                    found |= _fields_of([header], program)
                case CopyStack(source=stack) | ShiftStack(stack=stack):
                    found |= _fields_of(program.stacks[stack], program)
    return found


def writes(code: Code, program: Program) -> set[Field]:
    found: set[Field] = set()
    for footprint in footprints(code):
        found |= footprint.writes
        for statement in footprint.others:
            match statement:
                case SetValid(header) | SetInvalid(header) | CopyHeader(target=header):
                    found |= _fields_of([header], program)
                case CopyStack(target=stack) | ShiftStack(stack=stack):
                    found |= _fields_of(program.stacks[stack], program)
                case Drop():
                    found.add(EGRESS_SPEC)
    return found


def arrays(code: Code) -> set[str]:
    return {name for footprint in footprints(code) for name in footprint.arrays}


def counts_packets(code: Code) -> bool:
    """Say whether the code uses one of the program's own counters."""
    if isinstance(code, Table) and code.direct_counter is not None and not is_added(code.direct_counter):
        return True
    return any(isinstance(each, Count) for footprint in footprints(code) for each in footprint.others)


def most_writes(program: Program, register: str) -> int:
    """Bounds how often one packet writes to a register: each table runs once, and one of its actions."""

    def writes_in(action: Action) -> int:
        return sum(isinstance(s, WriteRegister) and s.array == register for s in statements_in(action))

    return sum(max(map(writes_in, table.actions), default=0) for table in program.tables().values())


def signed_registers(program: Program) -> dict[str, bool]:
    """Say of each register whether it is an `int<W>`, if that can be told.

    p4c's JSON does not say. It shows in the fields that the register is read into, or else in what is
    written to it. An action's parameter, or a constant that is not negative, shows nothing.
    """
    statements = [each for table in program.tables().values() for each in statements_in(table)]
    signs: dict[str, bool] = {}
    for write in (each for each in statements if isinstance(each, WriteRegister)):
        if (is_signed := _is_signed(write.value, program)) is not None:
            signs[write.array] = is_signed or signs.get(write.array, False)
    reads = (each for each in statements if isinstance(each, ReadRegister))
    return signs | {read.array: program.type_of(read.target).signed for read in reads}


def _is_signed(value: Expression, program: Program) -> bool | None:
    if isinstance(value, Field):
        return program.type_of(value).signed
    is_negative = isinstance(value, Const) and value.value < 0
    is_cast_to_int = isinstance(value, Op) and value.operator in ("two_comp_mod", "sat_cast")
    return is_negative or is_cast_to_int or None


def implicit_reads(code: Code, program: Program) -> set[Field]:
    """A selector's inputs, the bytes that are counted, and the validity on which anything depends."""
    found: set[Field] = set()
    if (counted := program.intrinsic(COUNTED_BYTES)) and counts_packets(code):
        found.add(counted)
    if isinstance(code, Table):
        found |= _validity_of((key.field for key in code.keys), program)
        if code.selector:
            found |= calculation_reads(code.selector, program)
    for statement in statements_in(code):
        if isinstance(statement, Hash):
            found |= calculation_reads(statement.calculation, program)
        elif isinstance(statement, SetValid | SetInvalid):
            found.add(valid(statement.header))
    return found


def implicit_writes(code: Code, program: Program) -> set[Field]:
    """A direct meter's target, and the mcast_grp that a drop clears."""
    found = {code.direct_meter.target} if isinstance(code, Table) and code.direct_meter else set()
    if (group := program.intrinsic(MCAST_GRP)) and any(isinstance(s, Drop) for s in statements_in(code)):
        found.add(group)
    return found


def calculation_reads(calculation: Calculation, program: Program) -> set[Field]:
    """Return a calculation's fields, and the validity bits that decide whether they are left out."""
    fields = {part for part in calculation.inputs if isinstance(part, Field)}
    return fields | _validity_of(fields, program)


def read_after_queueing(program: Program) -> set[Field]:
    """Return the fields that egress or the update of a checksum reads."""
    found: set[Field] = set()
    for node in program.egress.nodes.values():
        found |= reads(node, program) | implicit_reads(node, program)
    for checksum in program.checksums:
        if checksum.update:
            found |= fields_in(checksum.condition) | calculation_reads(checksum.calculation, program)
    return found


def is_glue(table: Table) -> bool:
    """Whether the table takes no stage: it has no key, and only moves, masks, shifts and selects."""
    return not table.keys and all(map(_is_glue, footprints(table)))


def _is_glue(code: FieldFootprint) -> bool:
    return code.operators <= GLUE_OPERATORS and all(
        isinstance(each, _GLUE_STATEMENTS) for each in code.others
    )


def _validity_of(fields: Iterable[Field], program: Program) -> set[Field]:
    return {valid(field.header) for field in fields if not program.headers[field.header].metadata}


def _fields_of(headers: Iterable[str], program: Program) -> set[Field]:
    return {field for header in headers for field in program.headers[header].all_fields()}
