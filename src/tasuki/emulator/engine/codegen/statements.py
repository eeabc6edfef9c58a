"""Code for what actions and parser states do."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Literal

from tasuki import p4
from tasuki.emulator.engine import digests
from tasuki.emulator.engine.bytecode import LENGTH, LIMIT, ZERO, Assembler, Label, Opcode
from tasuki.emulator.engine.codegen.arithmetic import BytecodeArithmetic
from tasuki.emulator.engine.codegen.hashes import Hashes
from tasuki.emulator.engine.codegen.storage import Storage
from tasuki.emulator.engine.codegen.values import Number, Value, apply, apply_to, in_words
from tasuki.emulator.engine.memory import WORD_BITS, WORD_MASK, words_for
from tasuki.errors import UnsupportedError

GREEN = Number(0)

_ArrayUse = p4.ReadRegister | p4.WriteRegister | p4.Count | p4.Meter
_HeaderEdit = p4.SetValid | p4.SetInvalid | p4.CopyHeader | p4.CopyStack | p4.ShiftStack


@dataclass(frozen=True, slots=True)
class BoundBuffer:
    """A buffer that the code wants bound. A direct counter goes by its table's name."""

    kind: Literal["values", "marks", "counter", "direct", "forks", "digests", "queues"]
    name: str


class Statements:
    """Emits statements one after another. `arguments` are those of the action that they belong to."""

    def __init__(self, program: p4.Program, code: Assembler) -> None:
        self.program = program
        self.code = code
        self.storage = Storage(program, self.code)
        self.arithmetic = BytecodeArithmetic(self.code)
        self.hashes = Hashes(self.code, self.storage, self.arithmetic)
        self.regions: dict[BoundBuffer, int] = {}
        self.digest_widths: dict[str, tuple[int, ...]] = {}
        self.arguments: Sequence[Value] = ()
        self.exited = self.storage.variable(1)
        self.growth_bytes = self.storage.variable(WORD_BITS)

    def region(self, region: BoundBuffer) -> int:
        return self.regions.setdefault(region, len(self.regions))

    @contextmanager
    def only_if(self, condition: Value) -> Iterator[None]:
        after = Label()
        self.arithmetic.jump_unless(condition, after)
        yield
        self.code.place(after)
        self.arithmetic.forget()

    def value(self, expression: p4.Expression) -> Value:
        if type(expression) is p4.Op:
            if len(parts := expression.operands) == 2:
                return apply_to(expression.operator, (self.value(parts[0]), self.value(parts[1])))
            return apply_to(expression.operator, tuple(map(self.value, parts)))
        if type(expression) is p4.Field:
            return self.storage.value(expression)
        if type(expression) is p4.Const:
            return Number(expression.value)
        if type(expression) is p4.Param:
            return self.arguments[expression.index]
        if type(expression) is p4.NextIndex:
            return self.storage.next_index[expression.stack]
        raise TypeError(f"The parser must resolve {expression} first.")

    def put(self, target: p4.Field, value: Value) -> None:
        kind = self.program.type_of(target)
        if kind.saturating:
            value = apply("sat_cast" if kind.signed else "usat_cast", value, kind.bits)
        self.arithmetic.assign(self.storage.stored(target), value)

    def put_intrinsic(self, name: str, value: Value) -> None:
        if field := self.program.intrinsic(name):
            self.put(field, value)

    def run(self, body: Iterable[p4.Statement]) -> None:
        for statement in body:
            match statement:
                case p4.Assign() if type(statement.value) is p4.Field and self.storage.varbit(
                    statement.target
                ):
                    self._copy_varbit(statement.target, statement.value)
                case p4.Assign():
                    self.put(statement.target, self.value(statement.value))
                case p4.If():
                    self._branch(statement)
                case p4.Drop():
                    self.put(p4.EGRESS_SPEC, Number(p4.DROP_PORT))
                    self.put_intrinsic(p4.MCAST_GRP, Number(0))
                case p4.Exit():
                    self.arithmetic.assign(self.exited, Number(1))
                case p4.Truncate(length_bytes):
                    limit, length = in_words(LIMIT), self._word(length_bytes)
                    self.arithmetic.assign(limit, apply("?", apply("<", length, limit), length, limit))
                case p4.Learn():
                    self._learn(statement)
                case p4.Hash():
                    self._hash(statement)
                case p4.Random():
                    self._draw(statement)
                case p4.ReadRegister() | p4.WriteRegister() | p4.Count() | p4.Meter():
                    self._use_array(statement)
                case _:
                    self._edit_headers(statement)

    def _word(self, expression: p4.Expression) -> Value:
        return apply("&", self.value(expression), WORD_MASK)

    def _copy_varbit(self, target: p4.Field, source: p4.Field) -> None:
        to, origin = self.storage.stored(target), self.storage.stored(source)
        self.arithmetic.assign(self.storage.length_of(target), self.storage.length_of(source))
        spare_bits = to.bits - origin.bits
        self.arithmetic.assign(to, apply("<<" if spare_bits > 0 else ">>", origin, abs(spare_bits)))

    def _branch(self, branch: p4.If) -> None:
        after = Label()
        with self.only_if(self.value(branch.condition)):
            self.run(branch.then)
            if branch.otherwise:
                self.code.jump(after)
        self.run(branch.otherwise)
        self.code.place(after)

    def _hash(self, statement: p4.Hash) -> None:
        size = self._word(statement.size)
        offset = apply("%", self.hashes.calculate(statement.calculation), size)  # 0 where size is
        self.put(statement.target, apply("&", apply("+", self._word(statement.base), offset), WORD_MASK))

    def _draw(self, statement: p4.Random) -> None:
        low, high = self._word(statement.low), self._word(statement.high)
        with self.only_if(apply("<=", low, high)):
            drawn = in_words(self.code.emit(Opcode.RANDOM, self.code.temporaries()))
            choices = apply("&", apply("+", apply("-", high, low), 1), WORD_MASK)  # 0 for all 2**64
            offset = apply("?", choices, apply("%", drawn, choices), drawn)
            self.put(statement.target, apply("&", apply("+", low, offset), WORD_MASK))

    def _learn(self, statement: p4.Learn) -> None:
        """Append a record to the digest's ring."""
        code, region = self.code, self.region(BoundBuffer("digests", statement.digest))
        values = [self.storage.stored(field) for field in statement.fields]
        widths = tuple(value.bits for value in values)
        if self.digest_widths.setdefault(statement.digest, widths) != widths:
            raise UnsupportedError(
                f"The calls of digest {statement.digest!r} send fields of different widths."
            )
        count, address, one = code.variables(), code.variables(), code.constant(1)
        code.emit(Opcode.LOAD, count, code.constant(digests.COUNT_WORD), region)
        code.emit(Opcode.MODULO, address, count, code.constant(digests.record_count(widths)))
        code.emit(Opcode.MULTIPLY, address, address, code.constant(digests.record_words(widths)))
        code.emit(Opcode.ADD, address, address, code.constant(digests.FIRST_RECORD_WORD - 1))
        for value in values:
            for low in range(0, max(1, value.bits), WORD_BITS):
                word = self.arithmetic.window(value, low, WORD_BITS)
                code.emit(Opcode.STORE, word, code.emit(Opcode.ADD, address, address, one), region)
        code.emit(Opcode.ADD, count, count, one)
        code.emit(Opcode.STORE, count, code.constant(digests.COUNT_WORD), region)
        self.arithmetic.forget()

    def _use_array(self, statement: _ArrayUse) -> None:
        array, index = self.program.arrays[statement.array], self.value(statement.index)
        in_range = apply("<", index, array.size)
        with self.only_if(apply("and", apply(">=", index, 0), in_range) if index.signed else in_range):
            match statement:
                case p4.ReadRegister(target):
                    self.put(target, self._load(array, index))
                case p4.WriteRegister(value=value):
                    self._store(array, index, self.value(value))
                case p4.Count():
                    self.count(BoundBuffer("counter", array.name), index)
                case p4.Meter(target):
                    self.put(target, GREEN)

    def count(self, region: BoundBuffer, index: Value) -> None:
        counted = self.program.intrinsic(p4.COUNTED_BYTES)
        length = self.arithmetic.window(self.storage.unsigned(counted)) if counted else LENGTH
        self.code.emit(Opcode.COUNT, length, self.arithmetic.window(index), self.region(region))

    def _addresses(self, array: p4.Array, index: Value) -> list[int]:
        words = words_for(array.bits)
        if words == 1:
            return [self.arithmetic.window(index)]
        first = apply("*", index, words)
        return [self.arithmetic.window(apply("+", first, word)) for word in range(words)]

    def _load(self, array: p4.Array, index: Value) -> Value:
        first = self.code.temporaries(words_for(array.bits))
        for word, address in enumerate(self._addresses(array, index)):
            self.code.emit(Opcode.LOAD, first + word, address, self.region(BoundBuffer("values", array.name)))
        return in_words(first, array.bits)

    def _store(self, array: p4.Array, index: Value, value: Value) -> None:
        for word, address in enumerate(self._addresses(array, index)):
            low = word * WORD_BITS
            source = self.arithmetic.window(value, low, min(WORD_BITS, array.bits - low))
            self.code.emit(Opcode.STORE, source, address, self.region(BoundBuffer("values", array.name)))
        self.code.emit(
            Opcode.MARK, 0, self.arithmetic.window(index), self.region(BoundBuffer("marks", array.name))
        )

    def _edit_headers(self, statement: _HeaderEdit) -> None:
        match statement:
            case p4.SetValid(name):
                with self.only_if(apply("==", self.storage.is_valid(name), 0)):
                    for span in self.storage.header(name).spans:
                        self.code.move_all(span.slots, [ZERO] * len(span.slots))
                    self._set_validity(name, valid=True)
            case p4.SetInvalid(name):
                with self.only_if(self.storage.is_valid(name)):
                    self._set_validity(name, valid=False)
            case p4.CopyHeader(target, source):
                self._copy_header(target, source)
            case p4.CopyStack(target, source):
                self.arithmetic.assign(self.storage.next_index[target], self.storage.next_index[source])
                for pair in zip(self.program.stacks[target], self.program.stacks[source], strict=True):
                    self._copy_header(*pair)
            case p4.ShiftStack(stack, count):
                self._shift(stack, count)

    def _set_validity(self, name: str, *, valid: bool) -> None:
        length = apply("+" if valid else "-", self.growth_bytes, self.storage.header(name).length_bytes)
        self.arithmetic.assign(self.growth_bytes, length)
        self.put(p4.valid(name), Number(int(valid)))

    def _copy_header(self, target: str, source: str) -> None:
        to, origin = self.storage.header(target).slots, self.storage.header(source).slots
        self.code.move(to[0], origin[0])
        with self.only_if(self.storage.is_valid(source)):
            self.code.move_all(to[1:], origin[1:])

    def _shift(self, stack: str, count: int) -> None:
        elements = [self.storage.header(name).slots for name in self.program.stacks[stack]]
        index = self.storage.next_index[stack]
        moved = apply("usat_cast", apply("+", index, count), WORD_BITS)
        self.arithmetic.assign(index, apply("?", apply("<", moved, len(elements)), moved, len(elements)))
        toward_front = elements[::-1] if count > 0 else elements
        held = self.code.temporaries()
        for one, other in zip(toward_front, toward_front[abs(count) :], strict=False):
            for a, b in zip(one, other, strict=True):
                self.code.move_all((held, a, b), (a, b, held))
        for vacated in toward_front[::-1][: abs(count)]:
            self.code.move(vacated[0], ZERO)
