"""Reads operands and expressions, resolving every name."""

import typing
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Generic, TypeVar

from tasuki.errors import InputError, UnsupportedError
from tasuki.p4.bmv2 import schema
from tasuki.p4.bmv2.schema import Operand
from tasuki.p4.expressions import (
    VALID,
    Const,
    Expression,
    Field,
    LastField,
    Lookahead,
    NextIndex,
    Op,
    Operator,
    Param,
    is_boolean,
    op,
    valid,
    walk,
)
from tasuki.p4.faults import find, hexadecimal, read_number, shown, unknown
from tasuki.p4.hashes import CUSTOM_CRCS, HASHES, Crc
from tasuki.p4.limits import (
    MAX_DIGEST_WORDS,
    MAX_EXPRESSION_DEPTH,
    MAX_FIELD_BITS,
    MAX_HEADER_BITS,
    MAX_PARTS,
    words,
)
from tasuki.p4.program import Array, FieldType, Header
from tasuki.p4.statements import Calculation, Literal, Statement

T = TypeVar("T")
R = TypeVar("R")
_BINARY: dict[str, Operator] = {o: o for o in typing.get_args(Operator) if o not in ("~", "not", "?")}
_ON_NUMBERS = _BINARY.keys() - {"==", "!="}
_DEREFERENCE = ("dereference_header_stack", "dereference_stack")


@dataclass(frozen=True, slots=True)
class Indexed(Generic[T]):
    """One of several options, chosen at run time: a stack's element, or a field of it.

    The model has no such operand, so each use becomes a search over the options. An index out of
    range, on which simple_switch aborts, takes the nearest element.
    """

    options: Sequence[T]
    index: Expression

    def choose(self, leaf: Callable[[T], R], branch: Callable[[Expression, R, R], R]) -> R:
        def among(low: int, high: int) -> R:
            if high - low == 1:
                return leaf(self.options[low])
            middle = (low + high) // 2
            return branch(op("<", self.index, middle), among(low, middle), among(middle, high))

        return among(0, len(self.options))

    def read(self, leaf: Callable[[T], Expression]) -> Expression:
        return self.choose(leaf, lambda test, low, high: op("?", test, low, high))


class Scope:
    """The program's declarations, and what the code being read may refer to."""

    def __init__(
        self,
        headers: Mapping[str, Header],
        stacks: Mapping[str, tuple[str, ...]],
        arrays: Mapping[str, Array],
    ) -> None:
        self.headers, self.stacks, self.arrays = headers, stacks, arrays
        self.calculations: dict[str, Calculation] = {}
        self.raw_field_lists: Mapping[int, schema.FieldList] = {}
        self.field_lists: dict[tuple[Field, ...], int] = {}
        self.crcs: Mapping[str, Crc] = {}  # The parameters that the entries give, by what they name.
        self.digest_calls: dict[int, tuple[Statement, ...]] = {}  # What a call becomes, by its list's id.
        self.parameter_count = 0
        self.in_parser = False
        self.parts = 0
        self._fields = {(f.header, f.name): f for header in headers.values() for f in header.all_fields()}
        self._constants: dict[str, Const] = {}

    def spend(self, parts: int) -> None:
        self.parts += parts
        if self.parts > MAX_PARTS:
            raise InputError(f"the program has more than {MAX_PARTS} operands and statements")

    def type_of(self, field: Field) -> FieldType:
        return self.headers[field.header].type_of(field.name)

    def field(self, value: object) -> Field:
        header, name = _pair(value, str, "a header and a field")
        if found := self._fields.get((header, name)):
            return found
        raise unknown(
            "field", f"{header}.{name}", map(str, find(self.headers, header, "header").all_fields())
        )

    def field_list(self, raw: Operand | int) -> int:
        """Number the list of fields that a copy preserves, from 1.

        Lists with the same fields share a number.
        """
        list_id = self.expression(raw)
        if self.in_parser or not isinstance(list_id, Const):
            raise UnsupportedError("a clone or a further pass needs a constant field list, and an action")
        elements = self.raw_field_lists.get(list_id.value, schema.FieldList(0)).elements
        self.spend(len(elements))
        fields = {self.field(_of_type(each, "field").value) for each in elements if each.type != "hexstr"}
        return self.field_lists.setdefault(tuple(sorted(fields)), len(self.field_lists) + 1)

    def stack(self, raw: Operand | int | None) -> str:
        name = _of_type(raw, "header_stack").value
        find(self.stacks, name, "header stack")
        return str(name)

    def array(self, raw: Operand | int, kind: str) -> str:
        array = find(self.arrays, _of_type(raw, f"{kind}_array").value, f"{kind} array")
        if array.kind != kind:
            raise InputError(f"{array.name!r} is not a {kind} array")
        return array.name

    def header(self, raw: Operand | int | None, depth: int = 0) -> Indexed[str]:
        raw = unwrap(raw)
        if raw.op not in _DEREFERENCE:
            return Indexed([find(self.headers, _of_type(raw, "header").value, "header").name], Const(0))
        elements, index = self.stacks[self.stack(raw.left)], self.expression(raw.right, depth + 8)
        self.spend(len(elements) * sum(1 for _ in walk(index)))
        return Indexed(elements, index)

    def place(self, raw: Operand | int, depth: int = 0) -> Indexed[Field]:
        """A field, named outright or as that of a stack's element."""
        raw = unwrap(raw)
        if raw.type == "stack_field":
            raise UnsupportedError("writing to a stack's last element is not supported")
        if raw.op != "access_field":
            return Indexed([self.field(_of_type(raw, "field").value)], Const(0))
        header = self.header(raw.left, depth)
        names = [*self.headers[header.options[0]].fields, VALID]
        if not isinstance(raw.right, int) or not 0 <= raw.right < len(names):
            raise InputError(f"access_field needs the position of a field of {header.options[0]!r}")
        return Indexed([Field(element, names[raw.right]) for element in header.options], header.index)

    def expression(self, raw: Operand | int | None, depth: int = 0) -> Expression:
        raw = unwrap(raw)
        self.parts += 1
        if name := raw.op:
            if depth >= MAX_EXPRESSION_DEPTH:
                raise InputError(f"an expression is nested more than {MAX_EXPRESSION_DEPTH} deep")
            if name in _ON_NUMBERS and raw.left:
                operands = self.expression(raw.left, depth + 1), self.expression(raw.right, depth + 1)
                return Op(_BINARY[name], operands)
            return self._operation(raw, depth + 1)
        kind, value = raw.type, raw.value
        if kind == "field":
            return self.field(value)
        if kind == "hexstr" and isinstance(value, str):
            if value not in self._constants:
                self._constants[value] = Const(hexadecimal(value))
            return self._constants[value]
        match kind, value:
            case (("runtime_data" | "local"), int(index)) if 0 <= index < self.parameter_count:
                return Param(int(index))
            case "bool", bool(truth):
                return Const(int(truth))
            case "stack_field", _:
                return self.last_field(value)
            case (("register" | "header_union" | "header_union_stack" | "lookahead"), _):
                raise UnsupportedError(f"an operand of type {kind} is not supported in an expression")
        raise InputError(f"{shown(value)} of type {shown(kind)} is not a value here")

    def last_field(self, value: object) -> LastField:
        stack, name = _pair(value, str, "a stack and a field")
        self._require_parser()
        return LastField(stack, self.field((find(self.stacks, stack, "header stack")[0], name)).name)

    def calculation(self, raw: schema.CalculationJson, name: str) -> Calculation:
        """Read a calculation. `name` is its own name, or its action selector's."""
        if raw.algo not in HASHES:
            raise UnsupportedError(str(unknown("supported hash algorithm", raw.algo, HASHES)))
        inputs: list[Field | Literal] = []
        for part in raw.input:
            if part.type == "hexstr":
                self.spend(words(part.bitwidth))
                inputs.append(Literal(hexadecimal(part.value) % (1 << part.bitwidth), part.bitwidth))
            elif part.type == "header":
                fields = find(self.headers, part.value, "header").all_fields()[:-1]
                self.spend(len(fields))
                inputs += fields
            elif part.type != "payload":
                inputs.append(self.field(_of_type(part, "field").value))
        if sum((self.type_of(i) if isinstance(i, Field) else i).bits for i in inputs) > MAX_HEADER_BITS:
            raise InputError(f"a hash has more than {MAX_HEADER_BITS} bits of input")
        with_payload = any(part.type == "payload" for part in raw.input)
        return Calculation(raw.algo, tuple(inputs), with_payload, self.crcs.get(name) or _written_crc(raw))

    def digest_call(self, raw: Operand | int) -> tuple[Statement, ...]:
        if not self.digest_calls:
            return ()
        list_id = self.expression(raw)
        if self.in_parser or not isinstance(list_id, Const):
            raise UnsupportedError("a digest needs a constant list of fields, and an action")
        return find(self.digest_calls, list_id.value, "learn list with id")

    def learned_fields(self, raw: schema.LearnListJson) -> tuple[Field, ...]:
        self.spend(len(raw.elements))
        fields = tuple(self.field(_of_type(each, "field").value) for each in raw.elements)
        if sum(words(self.type_of(field).bits) for field in fields) > MAX_DIGEST_WORDS:
            raise UnsupportedError(f"digest {raw.name!r} takes more than {MAX_DIGEST_WORDS} words of 64 bits")
        return fields

    def _operation(self, raw: Operand, depth: int) -> Expression:
        name = raw.op
        if name in ("==", "!=") and _is_header(raw.left):
            equal = self._headers_equal(self.header(raw.left, depth), self.header(raw.right, depth))
            return equal if name == "==" else op("not", equal)
        if name in _BINARY:
            is_sign = raw.left is None and name in ("+", "-")
            left = Const(0) if is_sign else self.expression(raw.left, depth)
            return Op(_BINARY[name], (left, self.expression(raw.right, depth)))
        match name:
            case "not" | "~":
                return op(name, self.expression(raw.right, depth))
            case "?":
                return op("?", *[self.expression(part, depth) for part in (raw.cond, raw.left, raw.right)])
            case "b2d" | "d2b":
                value = self.expression(raw.right, depth)
                return value if is_boolean(value) else op("!=", value, 0)
            case "valid":
                return self.header(raw.right, depth).read(self._validity)
            case "access_field":
                return self.place(raw, depth).read(lambda field: field)
            case "size_stack" | "last_stack_index":
                self._require_parser()
                size = NextIndex(self.stack(raw.right))
                return size if name == "size_stack" else op("-", size, 1)
        raise unknown("operator", name, _BINARY)

    def _validity(self, header: str) -> Expression:
        return Const(1) if self.headers[header].metadata else valid(header)

    def _headers_equal(self, left: Indexed[str], right: Indexed[str]) -> Expression:
        """As on simple_switch, two invalid headers are not equal."""
        fields = self.headers[left.options[0]].fields
        if list(fields.items()) != list(self.headers[right.options[0]].fields.items()):
            raise InputError(f"{left.options[0]!r} and {right.options[0]!r} are of different types")
        self.spend(len(fields) * sum(len(h.options) * sum(1 for _ in walk(h.index)) for h in (left, right)))

        def same(name: str) -> Expression:
            return op("==", *[side.read(lambda header: Field(header, name)) for side in (left, right)])

        return _all([left.read(self._validity), right.read(self._validity), *map(same, fields)])

    def _require_parser(self) -> None:
        if not self.in_parser:
            raise UnsupportedError("a stack's last element and its index are supported only in the parser")


def unwrap(raw: Operand | int | None) -> Operand:
    """p4c wraps an operation in one or two layers of type "expression"."""
    if not isinstance(raw, Operand):
        raise InputError(f"an operand is missing: found {shown(raw)}")
    while raw.type == "expression" and type(raw.value) is Operand:
        raw = raw.value
    return raw


def lookahead(raw: Operand) -> Lookahead:
    offset_bits, bits = _pair(raw.value, int, "an offset and a width")
    if not (0 <= offset_bits <= MAX_HEADER_BITS and 0 <= bits <= MAX_FIELD_BITS):
        raise InputError(f"a lookahead of {shown(bits)} bits at {shown(offset_bits)} is out of range")
    return Lookahead(int(offset_bits), int(bits))


def _of_type(raw: Operand | int | None, expected: str) -> Operand:
    raw = unwrap(raw)
    if raw.type != expected:
        raise InputError(f"expected an operand of type {expected}, and found {shown(raw.type or raw.op)}")
    return raw


def _pair(value: object, kind: type[T], meaning: str) -> tuple[T, T]:
    if isinstance(value, (list, tuple)) and len(value) == 2:
        first, second = value
        if isinstance(first, kind) and isinstance(second, kind):
            return first, second
    raise InputError(f"expected {meaning}, and found {shown(value)}")


def _is_header(raw: Operand | None) -> bool:
    raw = unwrap(raw)
    return raw.type == "header" or raw.op in _DEREFERENCE


def _all(tests: list[Expression]) -> Expression:
    half = len(tests) // 2
    return op("and", _all(tests[:half]), _all(tests[half:])) if half else tests[0]


def _written_crc(raw: schema.CalculationJson) -> Crc | None:
    if raw.crc is None:
        return None
    bits = find(CUSTOM_CRCS, raw.algo, "custom CRC").bits
    polynomial, initial_remainder, final_xor_value = (read_number(word, bits) for word in raw.crc[:3])
    return Crc(bits, polynomial, initial_remainder, final_xor_value, *raw.crc[3:])
