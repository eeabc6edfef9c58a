"""Reads primitives as statements."""

from collections.abc import Callable, Sequence
from typing import TypeVar

from tasuki.errors import InputError, UnsupportedError
from tasuki.p4.bmv2.operands import Indexed, Scope, unwrap
from tasuki.p4.bmv2.schema import Operand
from tasuki.p4.expressions import VALID, Const, Expression, Field, LastField, Op, Operator
from tasuki.p4.faults import find, shown
from tasuki.p4.program import ADDED_PREFIX, DROP_PORT, STANDARD_METADATA
from tasuki.p4.replication.requests import RECIRCULATE, RESUBMIT, ask_for_clone
from tasuki.p4.statements import (
    Assign,
    CopyHeader,
    CopyStack,
    Count,
    Drop,
    Exit,
    Hash,
    If,
    Meter,
    Random,
    ReadRegister,
    SetInvalid,
    SetValid,
    ShiftStack,
    Statement,
    Truncate,
    WriteRegister,
    flatten,
)

T = TypeVar("T")
Body = tuple[Statement, ...]
Parameters = Sequence[Operand | int]

ASSERTION_FAILED = Field(f"{ADDED_PREFIX}assertions", "failed")
"""See `p4/assertions.py`, which declares it and drops the packet."""

_WITHOUT_EFFECT = frozenset({"no_op", "log_msg"})
_ARITHMETIC: dict[str, Operator] = {
    "add": "+", "subtract": "-", "bit_and": "&", "bit_or": "|", "bit_xor": "^",
    "shift_left": "<<", "shift_right": ">>", "add_to_field": "+", "subtract_from_field": "-",
}  # fmt: skip


def read_primitive(raw: Operand, scope: Scope) -> Body:
    if raw.op in _WITHOUT_EFFECT:
        return ()
    if raw.op not in _READERS:
        raise UnsupportedError(f"{shown(raw.op)} is not supported")
    count, reader = _READERS[raw.op]
    before = scope.parts
    body = reader(raw.op, parameters_of(raw, count), scope)
    if body and isinstance(body[0], If):  # an indexed target repeats the other operands for each element
        scope.spend((scope.parts - before) * sum(1 for _ in flatten(body)))
    return body


def plain_assignment(raw: Operand, scope: Scope) -> Assign | None:
    """Read a primitive if it gives a value to a named field of fixed width, as nearly all do."""
    if raw.op != "assign" or len(raw.parameters) != 2:
        return None
    target, value = raw.parameters
    if type(target) is not Operand or target.type != "field" or target.op:
        return None
    field = scope.field(target.value)
    if field.name == VALID or scope.headers[field.header].fields[field.name].varbit:
        return None
    return Assign(field, scope.expression(value))


def parameters_of(raw: Operand, count: int) -> Parameters:
    if len(raw.parameters) != count:
        raise InputError(f"{raw.op} takes {count} parameters, and has {len(raw.parameters)}")
    return raw.parameters


def assign(target: Operand | int, value: Expression, scope: Scope) -> Body:
    source = Field(scope.stacks[value.stack][0], value.name) if isinstance(value, LastField) else value
    if isinstance(source, Field) and scope.type_of(source).varbit:
        place = scope.place(target)
        kind = scope.type_of(place.options[0])
        if kind.varbit and kind.bits >= scope.type_of(source).bits:
            return _each(place, lambda field: (Assign(field, value),))
    return _store(target, scope, lambda field: Assign(field, value))


def writable(field: Field, scope: Scope) -> Field:
    if field.name == VALID:
        raise InputError(f"{field} can be changed only by adding or removing the header")
    if scope.type_of(field).varbit:
        raise UnsupportedError(f"the varbit {field} can only take another varbit that is no longer")
    return field


def _each(choice: Indexed[T], body: Callable[[T], Body]) -> Body:
    return choice.choose(body, lambda test, low, high: (If(test, low, high),))


def _store(target: Operand | int, scope: Scope, statement: Callable[[Field], Statement]) -> Body:
    return _each(scope.place(target), lambda field: (statement(writable(field, scope)),))


def _assign(name: str, given: Parameters, scope: Scope) -> Body:
    if name not in _ARITHMETIC:
        return assign(given[0], scope.expression(given[1]), scope)
    return assign(given[0], Op(_ARITHMETIC[name], tuple(map(scope.expression, given[-2:]))), scope)


def _set_validity(name: str, given: Parameters, scope: Scope) -> Body:
    statement = SetValid if name == "add_header" else SetInvalid
    headers = scope.header(given[0])
    scope.spend(len(scope.headers[headers.options[0]].fields))
    return _each(headers, lambda h: () if scope.headers[h].metadata else (statement(h),))


def _copy_header(_: str, given: Parameters, scope: Scope) -> Body:
    targets, sources = scope.header(given[0]), scope.header(given[1])
    _require_alike(targets.options[0], sources.options[0], scope)
    scope.spend(len(targets.options) * len(sources.options) * len(scope.headers[targets.options[0]].fields))
    first, source = scope.headers[targets.options[0]], sources.options[0]
    if first.metadata:
        return tuple(Assign(writable(f, scope), Field(source, f.name)) for f in first.all_fields()[:-1])
    return _each(targets, lambda target: _each(sources, lambda source: (CopyHeader(target, source),)))


def _copy_stack(_: str, given: Parameters, scope: Scope) -> Body:
    target, source = scope.stack(given[0]), scope.stack(given[1])
    if len(scope.stacks[target]) != len(scope.stacks[source]):
        raise InputError(f"{target!r} and {source!r} are of different sizes")
    _require_alike(scope.stacks[target][0], scope.stacks[source][0], scope)
    _spend_on_stack(target, scope)
    return (CopyStack(target, source),)


def _require_alike(target: str, source: str, scope: Scope) -> None:
    a, b = scope.headers[target], scope.headers[source]
    if a.metadata != b.metadata or list(a.fields.items()) != list(b.fields.items()):
        raise InputError(f"{target!r} and {source!r} are of different types")


def _spend_on_stack(stack: str, scope: Scope) -> None:
    scope.spend(sum(1 + len(scope.headers[element].fields) for element in scope.stacks[stack]))


def _shift_stack(name: str, given: Parameters, scope: Scope) -> Body:
    stack, count = scope.stack(given[0]), scope.expression(given[1])
    if not isinstance(count, Const) or count.value < 0:
        raise InputError(f"{name} needs a constant count that is not negative")
    _spend_on_stack(stack, scope)
    moved = min(count.value, len(scope.stacks[stack]))
    return (ShiftStack(stack, moved if name == "push" else -moved),) if moved else ()


def _mark_to_drop(_: str, given: Parameters, scope: Scope) -> Body:
    header = scope.headers[scope.header(given[0]).options[0]]
    if header.name == STANDARD_METADATA:
        return (Drop(),)
    port = Assign(writable(scope.field((header.name, "egress_spec")), scope), Const(DROP_PORT))
    if "mcast_grp" not in header.fields:
        return (port,)
    return port, Assign(writable(Field(header.name, "mcast_grp"), scope), Const(0))


def _hash(_: str, given: Parameters, scope: Scope) -> Body:
    base, size = scope.expression(given[1]), scope.expression(given[3])
    calculation = find(scope.calculations, unwrap(given[2]).value, "calculation")
    scope.spend(len(calculation.inputs))
    return _store(given[0], scope, lambda field: Hash(field, base, calculation, size))


def _random(_: str, given: Parameters, scope: Scope) -> Body:
    low, high = scope.expression(given[1]), scope.expression(given[2])
    return _store(given[0], scope, lambda field: Random(field, low, high))


def _read_register(_: str, given: Parameters, scope: Scope) -> Body:
    array, index = scope.array(given[1], "register"), scope.expression(given[2])
    return _store(given[0], scope, lambda field: ReadRegister(field, array, index))


def _write_register(_: str, given: Parameters, scope: Scope) -> Body:
    return (WriteRegister(scope.array(given[0], "register"), *map(scope.expression, given[1:])),)


def _meter(_: str, given: Parameters, scope: Scope) -> Body:
    array, index = scope.array(given[0], "meter"), scope.expression(given[1])
    return _store(given[2], scope, lambda field: Meter(field, array, index))


def _clone(_: str, given: Parameters, scope: Scope) -> Body:
    """As on simple_switch, the pipeline that runs it decides which kind of clone it is."""
    return ask_for_clone(scope.expression(given[0]), scope.field_list(given[1]))


def _another_pass(name: str, given: Parameters, scope: Scope) -> Body:
    return (Assign(RESUBMIT if name == "resubmit" else RECIRCULATE, Const(scope.field_list(given[0]))),)


def _assert(_: str, given: Parameters, scope: Scope) -> Body:
    return (Assign(ASSERTION_FAILED, Op("?", (scope.expression(given[0]), ASSERTION_FAILED, Const(1)))),)


_READERS: dict[str, tuple[int, Callable[[str, Parameters, Scope], Body]]] = {
    **dict.fromkeys(_ARITHMETIC, (3, _assign)),
    **dict.fromkeys(
        ["assign", "assign_VL", "modify_field", "add_to_field", "subtract_from_field"], (2, _assign)
    ),
    **dict.fromkeys(["add_header", "remove_header"], (1, _set_validity)),
    **dict.fromkeys(["assign_header", "copy_header"], (2, _copy_header)),
    **dict.fromkeys(["push", "pop"], (2, _shift_stack)),
    **dict.fromkeys(["clone_ingress_pkt_to_egress", "clone_egress_pkt_to_egress"], (2, _clone)),
    **dict.fromkeys(["resubmit", "recirculate"], (1, _another_pass)),
    **dict.fromkeys(["assert", "assume"], (1, _assert)),
    "assign_header_stack": (2, _copy_stack),
    "mark_to_drop": (1, _mark_to_drop),
    "modify_field_with_hash_based_offset": (4, _hash),
    "modify_field_rng_uniform": (3, _random),
    "register_read": (3, _read_register),
    "register_write": (3, _write_register),
    "execute_meter": (3, _meter),
    "count": (
        2,
        lambda _, given, scope: (Count(scope.array(given[0], "counter"), scope.expression(given[1])),),
    ),
    "generate_digest": (2, lambda _, given, scope: scope.digest_call(given[1])),
    "truncate": (1, lambda _, given, scope: (Truncate(scope.expression(given[0])),)),
    "drop": (0, lambda *_: (Drop(),)),
    "exit": (0, lambda *_: (Exit(),)),
}
