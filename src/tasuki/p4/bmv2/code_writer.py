"""Writes expressions and statements. Code that is glue in the model is still glue in the JSON.

Expressions and statements are nine tenths of a program, so they are written straight as JSON text, and not as
dictionaries first.
"""

from collections.abc import Iterable
from typing import Any

import msgspec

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


def as_json(text: str) -> msgspec.Raw:
    return msgspec.Raw(text.encode())


def _leaf(kind: str, value: object) -> str:
    return msgspec.json.encode(typed(kind, value)).decode()


def _operation(name: str, left: str, right: str, more: str = "") -> str:
    return f'{{"type":"expression","value":{{"op":"{name}","left":{left},"right":{right}{more}}}}}'


def _wrapped(expression: str) -> str:
    return f'{{"type":"expression","value":{expression}}}'


def _primitive(name: str, *parameters: str) -> str:
    return f'{{"op":"{name}","parameters":[{",".join(parameters)}]}}'


def _jump_test(test: Expression) -> Expression:
    return test if is_boolean(test) else Op("!=", (test, Const(0)))


class CodeWriter:
    """Collects the calculations and the digests that the code uses, and names them in order of first use."""

    def __init__(self, program: Program) -> None:
        self._program = program
        self._calculations: dict[Calculation, str] = {}
        self._learn_lists: dict[Learn, int] = {}
        self._fields: dict[Field, str] = {}

    def calculation_name(self, calculation: Calculation) -> str:
        return self._calculations.setdefault(calculation, f"calculation_{len(self._calculations)}")

    def calculations(self) -> list[Json]:
        return [{"name": name, **hash_of(calculation)} for calculation, name in self._calculations.items()]

    def learn_lists(self) -> list[Json]:
        return [
            {
                "id": number,
                "name": learn.digest,
                "elements": [typed("field", field) for field in learn.fields],
            }
            for learn, number in self._learn_lists.items()
        ]

    def data(self, expression: Expression) -> str:
        """An expression where BMv2 expects a number."""
        if type(expression) is Field:
            if expression not in self._fields:
                self._fields[expression] = _leaf("field", expression)
            return self._fields[expression]
        if type(expression) is Const:
            return f'{{"type":"hexstr","value":"{expression.value:#x}"}}'
        if type(expression) is not Op:
            return _rare_operand(expression)
        name, operands = expression.operator, expression.operands
        if name == "?":
            test = f',"cond":{self.condition(operands[0])}'
            return _operation("?", self.data(operands[1]), self.data(operands[2]), test)
        if name in COMPARISONS or name in CONNECTIVES:
            return _operation("b2d", "null", self.condition(expression))
        return _operation(name, "null" if name == "~" else self.data(operands[0]), self.data(operands[-1]))

    def condition(self, expression: Expression) -> str:
        """An expression where BMv2 expects a boolean."""
        if type(expression) is Const:
            return _leaf("bool", bool(expression.value))
        if not is_boolean(expression):
            return _operation("!=", self.data(expression), self.data(Const(0)))
        if type(expression) is not Op:
            return _operation("d2b", "null", self.data(expression))
        name, operands = expression.operator, expression.operands
        write = self.condition if name in CONNECTIVES else self.data
        return _operation(name, "null" if name == "not" else write(operands[0]), write(operands[-1]))

    def body(self, statements: Iterable[Statement], start: int = 0) -> list[str]:
        """`start` is the position of the first primitive in its action, from which jumps count."""
        written: list[str] = []
        for statement in statements:
            if type(statement) is not If:
                written.append(self._statement(statement))
                continue
            then_at = start + len(written) + 1
            then = self.body(statement.then, then_at)
            otherwise_at = then_at + len(then) + bool(statement.otherwise)
            otherwise = self.body(statement.otherwise, otherwise_at)
            written.append(self._call("_jump_if_zero", _jump_test(statement.condition), Const(otherwise_at)))
            written += then
            if otherwise:
                written += [self._call("_jump", Const(otherwise_at + len(otherwise))), *otherwise]
        return written

    def parser_step(self, step: ParserStep) -> str:
        match step:
            case Extract(name, bits) | ExtractNext(name, bits):
                target = _leaf("regular" if isinstance(step, Extract) else "stack", name)
                if bits is None:
                    return _primitive("extract", target)
                return _primitive("extract_VL", target, _wrapped(self.data(bits)))
            case Advance(bits):
                return _primitive("advance", self._parser_value(bits))
            case Verify(test, error):
                return _primitive("verify", self.condition(test), self.data(error))
            case Assign(field, value) if not self._program.type_of(field).varbit:
                return _primitive("set", self.data(field), self._parser_value(value))
            case _:
                return _primitive("primitive", self._statement(step))

    def _parameter(self, expression: Expression) -> str:
        if type(expression) is Param:
            return f'{{"type":"runtime_data","value":{expression.index}}}'
        return (
            _wrapped(self.data(expression)) if type(expression) in (Op, NextIndex) else self.data(expression)
        )

    def _parser_value(self, value: Expression) -> str:
        return _wrapped(self.data(value)) if isinstance(value, LastField) else self._parameter(value)

    def _call(self, name: str, *parameters: str | Expression) -> str:
        return _primitive(
            name, *(each if isinstance(each, str) else self._parameter(each) for each in parameters)
        )

    def _statement(self, statement: Statement) -> str:
        match statement:
            case Assign():
                name = "assign_VL" if self._program.type_of(statement.target).varbit else "assign"
                return _primitive(name, self.data(statement.target), self._parameter(statement.value))
            case Hash(target, base, calculation, size):
                named = _leaf("calculation", self.calculation_name(calculation))
                return self._call("modify_field_with_hash_based_offset", target, base, named, size)
            case Random(target, low, high):
                return self._call("modify_field_rng_uniform", target, low, high)
            case Drop():
                if "mcast_grp" in self._program.headers[STANDARD_METADATA].fields:
                    return _primitive("mark_to_drop", _leaf("header", STANDARD_METADATA))
                return _primitive("drop")
            case Exit():
                return _primitive("exit")
            case Learn():
                number = self._learn_lists.setdefault(statement, len(self._learn_lists) + 1)
                return self._call("generate_digest", Const(0), Const(number))
            case Truncate(length_bytes):
                return self._call("truncate", length_bytes)
            case ReadRegister() | WriteRegister() | Count() | Meter():
                return self._array_statement(statement)
            case If():
                raise ValueError("a parser state cannot hold an If")
            case _:
                return self._header_statement(statement)

    def _array_statement(self, statement: ReadRegister | WriteRegister | Count | Meter) -> str:
        match statement:
            case ReadRegister(target, array, index):
                return self._call("register_read", target, _leaf("register_array", array), index)
            case WriteRegister(array, index, value):
                return self._call("register_write", _leaf("register_array", array), index, value)
            case Count(array, index):
                return self._call("count", _leaf("counter_array", array), index)
            case Meter(target, array, index):
                return self._call("execute_meter", _leaf("meter_array", array), index, target)

    def _header_statement(
        self, statement: SetValid | SetInvalid | CopyHeader | CopyStack | ShiftStack
    ) -> str:
        match statement:
            case SetValid(header):
                return _primitive("add_header", _leaf("header", header))
            case SetInvalid(header):
                return _primitive("remove_header", _leaf("header", header))
            case CopyHeader(target, source):
                return _primitive("assign_header", _leaf("header", target), _leaf("header", source))
            case CopyStack(target, source):
                return _primitive(
                    "assign_header_stack", _leaf("header_stack", target), _leaf("header_stack", source)
                )
            case ShiftStack(stack, count):
                return self._call(
                    "push" if count > 0 else "pop", _leaf("header_stack", stack), Const(abs(count))
                )


def _rare_operand(expression: Expression) -> str:
    match expression:
        case Param(index):
            return _leaf("local", index)
        case Lookahead(offset_bits, bits):
            return _leaf("lookahead", (offset_bits, bits))
        case LastField(stack, field):
            return _leaf("stack_field", (stack, field))
        case NextIndex(stack):
            return _operation("size_stack", "null", _leaf("header_stack", stack))
    raise TypeError(f"{expression!r} is no expression")


def hash_of(calculation: Calculation) -> Json:
    inputs = [
        typed("field", part)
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
