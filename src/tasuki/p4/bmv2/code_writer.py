"""Writes expressions and statements. What is glue in the model is glue as written."""

from collections.abc import Iterable
from typing import Any

from tasuki.p4.expressions import (
    COMPARISONS,
    CONNECTIVES,
    Const,
    Expression,
    Field,
    LastField,
    Lookahead,
    NextIndex,
    Op,
    Param,
    is_boolean,
)
from tasuki.p4.program import STANDARD_METADATA, Advance, Extract, ExtractNext, ParserStep, Program, Verify
from tasuki.p4.statements import (
    Assign,
    Calculation,
    CopyHeader,
    CopyStack,
    Count,
    Drop,
    Exit,
    Hash,
    If,
    Learn,
    Meter,
    Random,
    ReadRegister,
    SetInvalid,
    SetValid,
    ShiftStack,
    Statement,
    Truncate,
    WriteRegister,
)

Json = dict[str, Any]


def typed(kind: str, value: object) -> Json:
    return {"type": kind, "value": value}


def padded(value: int, bits: int) -> str:
    """BMv2 takes the width of a key, a mask or a hash's constant from the number of digits."""
    return f"0x{value:0{2 * -(-bits // 8)}x}" if bits else "0x"


def _operation(name: str, left: Json | None, right: Json, **more: Json) -> Json:
    return typed("expression", {"op": name, "left": left, "right": right, **more})


def data(expression: Expression) -> Json:
    """An expression where BMv2 expects a number."""
    match expression:
        case Field():
            return typed("field", expression)
        case Const(value):
            return typed("hexstr", hex(value))
        case Param(index):
            return typed("local", index)
        case Op("?", (test, then, otherwise)):
            return _operation("?", data(then), data(otherwise), cond=condition(test))
        case Op("~", (operand,)):
            return _operation("~", None, data(operand))
        case Op(name, operands):
            if is_boolean(expression):
                return _operation("b2d", None, condition(expression))
            return _operation(name, data(operands[0]), data(operands[1]))
        case Lookahead(offset_bits, bits):
            return typed("lookahead", (offset_bits, bits))
        case LastField(stack, field):
            return typed("stack_field", (stack, field))
        case NextIndex(stack):
            return _operation("size_stack", None, typed("header_stack", stack))


def condition(expression: Expression) -> Json:
    """An expression where BMv2 expects a boolean."""
    match expression:
        case Const(value):
            return typed("bool", bool(value))
        case Op("not", (operand,)):
            return _operation("not", None, condition(operand))
        case Op(name, (left, right)) if name in CONNECTIVES:
            return _operation(name, condition(left), condition(right))
        case Op(name, (left, right)) if name in COMPARISONS:
            return _operation(name, data(left), data(right))
        case _ if is_boolean(expression):
            return _operation("d2b", None, data(expression))
        case _:
            return _operation("!=", data(expression), data(Const(0)))


def _parameter(expression: Expression) -> Json:
    if isinstance(expression, Param):
        return typed("runtime_data", expression.index)
    written = data(expression)
    return typed("expression", written) if written["type"] == "expression" else written


def _primitive(name: str, *parameters: Json | Expression) -> Json:
    return {"op": name, "parameters": [p if isinstance(p, dict) else _parameter(p) for p in parameters]}


def _jump_test(test: Expression) -> Expression:
    return test if is_boolean(test) else Op("!=", (test, Const(0)))


class CodeWriter:
    """Collects the calculations and the digests that the code uses, and names them in order of first use."""

    def __init__(self, program: Program) -> None:
        self._program = program
        self._calculations: dict[Calculation, str] = {}
        self._learn_lists: dict[Learn, int] = {}

    def calculation_name(self, calculation: Calculation) -> str:
        return self._calculations.setdefault(calculation, f"calculation_{len(self._calculations)}")

    def calculations(self) -> list[Json]:
        return [{"name": name, **hash_of(calculation)} for calculation, name in self._calculations.items()]

    def learn_lists(self) -> list[Json]:
        return [
            {"id": number, "name": learn.digest, "elements": [data(field) for field in learn.fields]}
            for learn, number in self._learn_lists.items()
        ]

    def body(self, statements: Iterable[Statement], start: int = 0) -> list[Json]:
        """`start` is the position of the first primitive in its action, from which jumps count."""
        written: list[Json] = []
        for statement in statements:
            if not isinstance(statement, If):
                written.append(self._statement(statement))
                continue
            then_at = start + len(written) + 1
            then = self.body(statement.then, then_at)
            otherwise_at = then_at + len(then) + bool(statement.otherwise)
            otherwise = self.body(statement.otherwise, otherwise_at)
            written += [
                _primitive("_jump_if_zero", _jump_test(statement.condition), Const(otherwise_at)),
                *then,
            ]
            if otherwise:
                written += [_primitive("_jump", Const(otherwise_at + len(otherwise))), *otherwise]
        return written

    def parser_step(self, step: ParserStep) -> Json:
        match step:
            case Extract(name, bits) | ExtractNext(name, bits):
                target = typed("regular" if isinstance(step, Extract) else "stack", name)
                if bits is None:
                    return _primitive("extract", target)
                return _primitive("extract_VL", target, typed("expression", data(bits)))
            case Advance(bits):
                return _primitive("advance", _parser_value(bits))
            case Verify(test, error):
                return _primitive("verify", condition(test), data(error))
            case Assign(target, value) if not self._program.type_of(target).varbit:
                return _primitive("set", target, _parser_value(value))
            case _:
                return _primitive("primitive", self._statement(step))

    def _statement(self, statement: Statement) -> Json:
        match statement:
            case Assign(target, value):
                return _primitive(
                    "assign_VL" if self._program.type_of(target).varbit else "assign", target, value
                )
            case Hash(target, base, calculation, size):
                named = typed("calculation", self.calculation_name(calculation))
                return _primitive("modify_field_with_hash_based_offset", target, base, named, size)
            case Random(target, low, high):
                return _primitive("modify_field_rng_uniform", target, low, high)
            case Drop():
                if "mcast_grp" in self._program.headers[STANDARD_METADATA].fields:
                    return _primitive("mark_to_drop", typed("header", STANDARD_METADATA))
                return _primitive("drop")
            case Exit():
                return _primitive("exit")
            case Learn():
                number = self._learn_lists.setdefault(statement, len(self._learn_lists) + 1)
                return _primitive("generate_digest", Const(0), Const(number))
            case Truncate(length_bytes):
                return _primitive("truncate", length_bytes)
            case ReadRegister() | WriteRegister() | Count() | Meter():
                return _array_statement(statement)
            case If():
                raise ValueError("a parser state cannot hold an If")
            case _:
                return _header_statement(statement)


def _parser_value(value: Expression) -> Json:
    return typed("expression", data(value)) if isinstance(value, LastField) else _parameter(value)


def _array_statement(statement: ReadRegister | WriteRegister | Count | Meter) -> Json:
    match statement:
        case ReadRegister(target, array, index):
            return _primitive("register_read", target, typed("register_array", array), index)
        case WriteRegister(array, index, value):
            return _primitive("register_write", typed("register_array", array), index, value)
        case Count(array, index):
            return _primitive("count", typed("counter_array", array), index)
        case Meter(target, array, index):
            return _primitive("execute_meter", typed("meter_array", array), index, target)


def _header_statement(statement: SetValid | SetInvalid | CopyHeader | CopyStack | ShiftStack) -> Json:
    match statement:
        case SetValid(header):
            return _primitive("add_header", typed("header", header))
        case SetInvalid(header):
            return _primitive("remove_header", typed("header", header))
        case CopyHeader(target, source):
            return _primitive("assign_header", typed("header", target), typed("header", source))
        case CopyStack(target, source):
            return _primitive(
                "assign_header_stack", typed("header_stack", target), typed("header_stack", source)
            )
        case ShiftStack(stack, count):
            return _primitive("push" if count > 0 else "pop", typed("header_stack", stack), Const(abs(count)))


def hash_of(calculation: Calculation) -> Json:
    inputs = [
        data(part)
        if isinstance(part, Field)
        else typed("hexstr", padded(part.value, part.bits)) | {"bitwidth": part.bits}
        for part in calculation.inputs
    ]
    written: Json = {
        "algo": calculation.algorithm,
        "input": inputs + [typed("payload", None)] * calculation.with_payload,
    }
    if crc := calculation.crc:
        numbers = map(hex, (crc.polynomial, crc.initial_remainder, crc.final_xor_value))
        written["crc"] = (*numbers, crc.data_reflected, crc.remainder_reflected)
    return written
