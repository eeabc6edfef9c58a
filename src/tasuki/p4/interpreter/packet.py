"""One packet on its way through a program: its fields, and what statements do to them."""

import copy
from collections.abc import Iterable, Sequence
from random import Random as RandomSource

from tasuki.p4.expressions import Const, Expression, Field, LastField, Lookahead, NextIndex, Op, Param, valid
from tasuki.p4.hashes import HASHES
from tasuki.p4.interpreter.state import ArrayState
from tasuki.p4.interpreter.values import apply_operator, stored
from tasuki.p4.program import COUNTED_BYTES, DROP_PORT, EGRESS_SPEC, MCAST_GRP, Key, Program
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
    Literal,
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

GREEN = 0
_WORD_64 = 1 << 64


class ParserError(Exception):
    """Stops the parser. It carries parser_error's code, and never leaves the interpreter."""

    def __init__(self, code: int) -> None:
        self.code = code


class ParsedPacket:
    def __init__(self, program: Program, frame: bytes, state: ArrayState, random: RandomSource) -> None:
        self.program, self.frame = program, frame
        self._state, self._random = state, random
        self.values: dict[Field, int] = {}  # 0 where absent
        self.varbit_bits: dict[Field, int] = {}
        self.next_index = dict.fromkeys(program.stacks, 0)
        self.parsed_bytes = 0
        self.states: list[str] = []  # the states that the parser has entered
        self.error_code = 0
        self.length_bytes = len(frame)  # what egress will see as packet_length
        self.most_bytes: int | None = None
        self.exited = False

    def copy(self) -> "ParsedPacket":
        twin = copy.copy(self)
        twin.values, twin.varbit_bits = dict(self.values), dict(self.varbit_bits)
        twin.next_index = dict(self.next_index)
        return twin

    def get(self, field: Field) -> int:
        return self.values.get(field, 0)

    def put(self, field: Field, value: int) -> None:
        self.values[field] = stored(value, self.program.type_of(field))

    def get_intrinsic(self, name: str) -> int:
        return self.get(field) if (field := self.program.intrinsic(name)) else 0

    def put_intrinsic(self, name: str, value: int) -> None:
        if field := self.program.intrinsic(name):
            self.put(field, value)

    def counted_bytes(self) -> int:
        field = self.program.intrinsic(COUNTED_BYTES)
        return self.unsigned(field) % _WORD_64 if field else len(self.frame)

    def width(self, field: Field) -> int:
        kind = self.program.type_of(field)
        return self.varbit_bits.get(field, 0) if kind.varbit else kind.bits

    def unsigned(self, field: Field) -> int:
        """The field's bits, which is what keys, hashes and the deparser see of a signed value."""
        return self.get(field) % (1 << self.width(field))

    def is_valid(self, header: str) -> bool:
        return self.program.headers[header].metadata or bool(self.get(valid(header)))

    def key(self, key: Key) -> int:
        value = self.unsigned(key.field) if self.is_valid(key.field.header) else 0
        return value if key.mask is None else value & key.mask

    def header_bytes(self, header: str) -> bytes:
        return self._pack(self.program.headers[header].all_fields()[:-1])

    def payload(self) -> bytes:
        """On simple_switch a truncation already shows in what a hash sees of the payload."""
        return self.frame[self.parsed_bytes :][: self.most_bytes]

    def calculate(self, calculation: Calculation) -> int:
        present = (p for p in calculation.inputs if isinstance(p, Literal) or self.is_valid(p.header))
        algorithm = calculation.crc or HASHES[calculation.algorithm]
        return algorithm(self._pack(present) + self.payload() * calculation.with_payload)

    def _pack(self, parts: Iterable[Field | Literal]) -> bytes:
        packed = total_bits = 0
        for part in parts:
            value, bits = (
                (self.unsigned(part), self.width(part))
                if isinstance(part, Field)
                else (part.value, part.bits)
            )
            packed, total_bits = packed << bits | value, total_bits + bits
        return (packed << -total_bits % 8).to_bytes(-(-total_bits // 8))

    def parser_error(self, name: str) -> ParserError:
        return ParserError(self.program.error_code(name))

    def peek(self, offset_bits: int, bits: int) -> int:
        start, end_bits = self.parsed_bytes + offset_bits // 8, 8 * self.parsed_bytes + offset_bits + bits
        if end_bits > 8 * len(self.frame):
            raise self.parser_error("PacketTooShort")
        return (int.from_bytes(self.frame[start : -(-end_bits // 8)]) >> -end_bits % 8) % (1 << bits)

    def last(self, of: LastField) -> Field:
        if not self.next_index[of.stack]:
            raise self.parser_error("StackOutOfBounds")
        return Field(self.program.stacks[of.stack][self.next_index[of.stack] - 1], of.name)

    def evaluate(self, expression: Expression, arguments: Sequence[int] = ()) -> int:
        match expression:
            case Field():
                return self.get(expression)
            case Const(value):
                return value
            case Param(index):
                return arguments[index]
            case Op("?", (test, then, otherwise)):
                return self.evaluate(then if self.evaluate(test, arguments) else otherwise, arguments)
            case Op(name, operands):
                return apply_operator(name, *[self.evaluate(operand, arguments) for operand in operands])
            case Lookahead(offset_bits, bits):
                return self.peek(offset_bits, bits)
            case LastField():
                return self.get(self.last(expression))
            case NextIndex(stack):
                return self.next_index[stack]

    def run(self, body: Iterable[Statement], arguments: Sequence[int] = ()) -> None:
        for statement in body:
            match statement:
                case Assign(target, value):
                    if isinstance(value, Field | LastField) and self.program.type_of(target).varbit:
                        self.varbit_bits[target] = self.width(
                            value if isinstance(value, Field) else self.last(value)
                        )
                    self.put(target, self.evaluate(value, arguments))
                case If(condition, then, otherwise):
                    self.run(then if self.evaluate(condition, arguments) else otherwise, arguments)
                case Drop():
                    self.put(EGRESS_SPEC, DROP_PORT)
                    self.put_intrinsic(MCAST_GRP, 0)
                case Exit():
                    self.exited = True
                case Truncate(length):
                    length_bytes = self.evaluate(length, arguments) % _WORD_64
                    self.most_bytes = (
                        length_bytes if self.most_bytes is None else min(self.most_bytes, length_bytes)
                    )
                case Learn(digest, fields):
                    self._state.learned.append((digest, tuple(map(self.unsigned, fields))))
                case Hash() | Random():
                    self._draw(statement, arguments)
                case ReadRegister() | WriteRegister() | Count() | Meter():
                    self._use_array(statement, arguments)
                case _:
                    self._edit_headers(statement)

    def _draw(self, statement: Hash | Random, arguments: Sequence[int]) -> None:
        def word(expression: Expression) -> int:
            return self.evaluate(expression, arguments) % _WORD_64

        if isinstance(statement, Hash):
            offset = self.calculate(statement.calculation) % max(word(statement.size), 1)
            self.put(statement.target, (word(statement.base) + offset) % _WORD_64)
        elif (low := word(statement.low)) <= (high := word(statement.high)):
            self.put(statement.target, self._random.randint(low, high))

    def _use_array(
        self, statement: ReadRegister | WriteRegister | Count | Meter, arguments: Sequence[int]
    ) -> None:
        array, index = self.program.arrays[statement.array], self.evaluate(statement.index, arguments)
        if not 0 <= index < array.size:
            return
        match statement:
            case ReadRegister(target):
                self.put(target, self._state.registers.get(array.name, {}).get(index, 0))
            case WriteRegister(value=value):
                cells = self._state.registers.setdefault(array.name, {})
                cells[index] = self.evaluate(value, arguments) % (1 << array.bits)
            case Count():
                self._state.count((array.name, index), self.counted_bytes())
            case Meter(target):
                self._state.count((array.name, index), self.counted_bytes())
                self.put(target, GREEN)

    def _edit_headers(self, statement: SetValid | SetInvalid | CopyHeader | CopyStack | ShiftStack) -> None:
        match statement:
            case SetValid(header) if not self.is_valid(header):
                self.values |= dict.fromkeys(self.program.headers[header].all_fields(), 0)
                self.values[valid(header)] = 1
                self.length_bytes += len(self.header_bytes(header))
            case SetInvalid(header) if self.is_valid(header):
                self.values[valid(header)] = 0
                self.length_bytes -= len(self.header_bytes(header))
            case CopyHeader(target, source):
                self._copy_header(target, source)
            case CopyStack(target, source):
                self.next_index[target] = self.next_index[source]
                for pair in zip(self.program.stacks[target], self.program.stacks[source], strict=True):
                    self._copy_header(*pair)
            case ShiftStack(stack, count):
                self._shift(stack, count)

    def _copy_header(self, target: str, source: str) -> None:
        self.values[valid(target)] = self.get(valid(source))
        if self.is_valid(source):
            for name, kind in self.program.headers[source].fields.items():
                self.values[Field(target, name)] = self.get(Field(source, name))
                if kind.varbit:
                    self.varbit_bits[Field(target, name)] = self.width(Field(source, name))

    def _shift(self, stack: str, count: int) -> None:
        elements = self.program.stacks[stack]
        self.next_index[stack] = max(0, min(self.next_index[stack] + count, len(elements)))
        toward_front = elements[::-1] if count > 0 else elements
        for a, b in zip(toward_front, toward_front[abs(count) :], strict=False):
            for x, y in zip(
                self.program.headers[a].all_fields(), self.program.headers[b].all_fields(), strict=True
            ):
                for held in (self.values, self.varbit_bits):
                    held[x], held[y] = held.get(y, 0), held.get(x, 0)
        for vacated in toward_front[::-1][: abs(count)]:
            self.values[valid(vacated)] = 0
