"""Gives a program's fields their slots.

A header stays the string of bits that it is on the wire, so extracting, emitting and copying it move
whole words, and a field that nothing uses costs nothing. Metadata gets a slot when it is first used.
"""

import itertools
from dataclasses import dataclass

from tasuki.emulator.engine.bytecode import Assembler
from tasuki.emulator.engine.codegen.values import (
    Number,
    StoredField,
    Value,
    apply,
    as_signed,
    in_bit_string,
    in_words,
)
from tasuki.emulator.engine.memory import words_for
from tasuki.p4 import VALID, Field, Program, valid


@dataclass(frozen=True, slots=True)
class FieldSpan:
    """Fixed fields that follow one another, or one varbit, left-aligned in `slots`.

    `length` is how many bits it holds at present.
    """

    slots: range
    length: Value


@dataclass(frozen=True, slots=True)
class HeaderSlots:
    """`slots` starts with the validity bit, and is laid out alike for headers of one type."""

    slots: range
    spans: tuple[FieldSpan, ...]

    @property
    def length_bytes(self) -> Value:
        bits: Value = Number(7)
        for span in self.spans:
            bits = apply("+", bits, span.length)
        return apply(">>", bits, 3)


class Storage:
    def __init__(self, program: Program, code: Assembler) -> None:
        self._program = program
        self._code = code
        self._fields: dict[Field, StoredField] = {}
        self._plain: dict[Field, StoredField] = {}
        self._varbits: dict[Field, FieldSpan] = {}
        self._lengths: dict[Field, StoredField] = {}
        self._headers: dict[str, HeaderSlots] = {}
        self.next_index = {stack: self.variable(16) for stack in program.stacks}

    def variable(self, bits: int) -> StoredField:
        return in_words(self._code.variables(words_for(bits)), bits)

    def header(self, name: str) -> HeaderSlots:
        if name not in self._headers:
            first = self._code.variable_count
            self._fields[valid(name)] = self.variable(1)
            spans: list[FieldSpan] = []
            fields = self._program.headers[name].fields
            for varbit, names in itertools.groupby(fields, lambda field: fields[field].varbit):
                run = [Field(name, field) for field in names]
                spans += map(self._varbit, run) if varbit else [self._fixed(run)]
            self._headers[name] = HeaderSlots(range(first, self._code.variable_count), tuple(spans))
        return self._headers[name]

    def stored(self, field: Field) -> StoredField:
        """For a varbit this is all its room, with the bits in use at the top."""
        if field not in self._fields:
            if not self._program.headers[field.header].metadata:
                self.header(field.header)
            elif self._program.type_of(field).varbit:
                self._varbit(field)
            else:
                self._fields[field] = self.variable(self._program.bits(field))
        return self._fields[field]

    def varbit(self, field: Field) -> FieldSpan | None:
        self.stored(field)
        return self._varbits.get(field)

    def length_of(self, varbit: Field) -> StoredField:
        self.stored(varbit)
        return self._lengths[varbit]

    def unsigned(self, field: Field) -> Value:
        stored, varbit = self.stored(field), self.varbit(field)
        return apply(">>", stored, apply("-", stored.bits, varbit.length)) if varbit else stored

    def value(self, field: Field) -> Value:
        if plain := self._plain.get(field):
            return plain
        kind = self._program.type_of(field)
        if not (kind.signed or kind.varbit):
            self._plain[field] = self.stored(field)
        return as_signed(self.stored(field), kind.bits) if kind.signed else self.unsigned(field)

    def is_valid(self, header: str) -> Value:
        return Number(1) if self._program.headers[header].metadata else self.stored(Field(header, VALID))

    def _fixed(self, fields: list[Field]) -> FieldSpan:
        widths = [self._program.bits(field) for field in fields]
        first = self._code.variables(words_for(sum(widths)))
        for field, bits, end in zip(fields, widths, itertools.accumulate(widths), strict=True):
            self._fields[field] = in_bit_string(first, end - bits, bits)
        return FieldSpan(range(first, self._code.variable_count), Number(sum(widths)))

    def _varbit(self, field: Field) -> FieldSpan:
        self._lengths[field] = self.variable(32)
        self._varbits[field] = FieldSpan(self._fixed([field]).slots, self._lengths[field])
        self._code.varbits.append(self._varbits[field].slots)
        return self._varbits[field]
