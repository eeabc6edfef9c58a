"""Machine code for a stretch of arithmetic.

Slots lie in memory, as they do for the interpreter. A stretch keeps the values that it computes in registers,
and stores only the values that later code will read. Everything is made of operations that AVX2 has too.
"""

from collections.abc import Iterable

from tasuki.emulator.engine.bytecode import Instruction, Opcode
from tasuki.emulator.engine.jit import x86
from tasuki.emulator.engine.jit.flow import BytecodeFlow
from tasuki.emulator.engine.jit.widths import FREE_VECTORS, OneLane, Width, in_part
from tasuki.emulator.engine.jit.x86 import (
    ADD,
    AND,
    OR,
    SHIFT_LEFT,
    SHIFT_RIGHT,
    SUBTRACT,
    XOR,
    MemoryOperand,
    Place,
    Vector,
)
from tasuki.emulator.engine.memory import WORD_BITS, WORD_MASK

_OPERATORS = {
    Opcode.ADD: ADD,
    Opcode.SUBTRACT: SUBTRACT,
    Opcode.AND: AND,
    Opcode.OR: OR,
    Opcode.XOR: XOR,
    Opcode.SHIFT_LEFT: SHIFT_LEFT,
    Opcode.SHIFT_RIGHT: SHIFT_RIGHT,
}
_COMMUTATIVE = {ADD, AND, OR, XOR, x86.MULTIPLY_HALVES}
_CUT_TO_BITS = {*_OPERATORS, Opcode.MULTIPLY, Opcode.SHIFT_SIGNED}
ARITHMETIC = {*_CUT_TO_BITS, Opcode.EQUAL, Opcode.UNEQUAL, Opcode.LESS, Opcode.MOVE_IF, Opcode.DEPOSIT}
_SIGN_AT, _HALF_BITS = WORD_BITS - 1, WORD_BITS // 2


class VectorArithmetic:
    """`live` is always a set of slots, as in `flow.py`."""

    def __init__(self, flow: BytecodeFlow, width: Width) -> None:
        self._flow, self.width, self.constant = flow, width, width.constant
        self._zero = width.constant(0)
        self._code: list[bytes] = []
        self._needs_mask = False
        self.live_elsewhere = 0
        """That of the block at hand. A store to any other slot need not spare the lanes that wait."""
        self._free = list(FREE_VECTORS)
        self._unstored: dict[int, int] = {}  # the register of each slot that has one, the oldest first
        self._operands: tuple[int, ...] = ()  # the slots of the instruction at hand
        self._scratch: list[int] = []  # and the registers that it has taken

    def compute(self, instruction: Instruction, live: int) -> None:
        """Add an instruction to the stretch."""
        self._operands = instruction.d, instruction.a, instruction.b
        result = self._result(instruction)
        if instruction.bits < self._result_bits(instruction):
            result = self._op(AND, result, self.constant((1 << instruction.bits) - 1))
        for slot in self._operands:
            if slot in self._unstored and (slot == instruction.d or not self._flow.bit(slot) & live):
                self._scratch.append(self._unstored.pop(slot))
        self._scratch.remove(register := self._in_scratch(result))
        self._unstored[instruction.d] = register
        self._release_scratch()

    def finish(self, live: int) -> None:
        """End the stretch, and emit it."""
        for slot in list(self._unstored):
            if self._flow.bit(slot) & live:
                self._store(slot)
            else:
                self._free.append(self._unstored.pop(slot))
        self._emit()

    def clear(self, slots: Iterable[int]) -> None:
        """Between two stretches, emit code that sets these slots to 0 in every lane."""
        zero = self._in_scratch(self._zero)
        self._code += (self.width.store(zero, slot) for slot in slots)
        self._emit()

    def in_memory(self, slot: int) -> MemoryOperand:
        return in_part(slot) if (word := self._flow.constant(slot)) is None else self.constant(word)

    def _read(self, slot: int) -> Place:
        if slot in self._unstored:
            return self._unstored[slot]
        if isinstance(self.width, OneLane) and self._flow.constant(slot) is None:
            return self._in_scratch(
                in_part(slot)
            )  # To read a vector where a word was just stored would stall.
        return self.in_memory(slot)

    def _emit(self) -> None:
        if self._code:
            self.width.add_for_every_part(b"".join(self._code), needs_mask=self._needs_mask)
        self._code, self._needs_mask = [], False
        self._release_scratch()

    # Registers

    def _take_register(self) -> int:
        if not self._free:
            self._store(next(slot for slot in self._unstored if slot not in self._operands))
        self._scratch.append(self._free.pop())
        return self._scratch[-1]

    def _release_scratch(self) -> None:
        self._free += self._scratch
        self._scratch.clear()

    def _in_scratch(self, place: Place) -> int:
        if isinstance(place, int) and place in self._scratch:
            return place
        register = self._take_register()
        self._code.append(self.width.load(register, place))
        return register

    def _store(self, slot: int) -> None:
        self._free.append(register := self._unstored.pop(slot))
        is_shared = bool(self._flow.bit(slot) & self.live_elsewhere)
        self._code.append((self.width.store_running if is_shared else self.width.store)(register, slot))
        self._needs_mask |= is_shared

    # Operations

    def _op(self, opcode: Vector, a: Place, b: Place) -> Place:
        if opcode in _COMMUTATIVE and (a == self._zero or isinstance(b, int)):
            a, b = b, a
        if b == self._zero:
            return b if opcode in (AND, x86.MULTIPLY_HALVES) else a
        first = a if isinstance(a, int) else self._in_scratch(a)
        target = self._take_register() if isinstance(a, int) else first
        self._code.append(self.width.encode(opcode, target, first, b))
        return target

    def _result(self, instruction: Instruction) -> Place:
        op, constant, a = self._op, self.constant, self._read(instruction.a)
        if instruction.opcode is Opcode.DEPOSIT:
            shift = instruction.b % WORD_BITS
            place = constant((1 << instruction.bits) - 1 << shift & WORD_MASK)
            return self._mix(place, op(SHIFT_LEFT, a, constant(shift)), self._read(instruction.d))
        b = self._read(instruction.b)
        match instruction.opcode:
            case opcode if opcode in _OPERATORS:
                return op(_OPERATORS[opcode], a, b)
            case Opcode.EQUAL:
                return self._is_zero(op(XOR, a, b))
            case Opcode.UNEQUAL:
                return self._is_zero(self._is_zero(op(XOR, a, b)))
            case Opcode.LESS:  # Where the top bits differ b's decides, and otherwise the difference's.
                return op(SHIFT_RIGHT, self._mix(op(XOR, a, b), b, op(SUBTRACT, a, b)), constant(_SIGN_AT))
            case Opcode.MOVE_IF:
                return self._mix(op(SUBTRACT, self._is_zero(b), constant(1)), a, self._read(instruction.d))
            case Opcode.SHIFT_SIGNED:
                ones_if_negative = op(SUBTRACT, self._zero, op(SHIFT_RIGHT, a, constant(_SIGN_AT)))
                return op(XOR, op(SHIFT_RIGHT, op(XOR, a, ones_if_negative), b), ones_if_negative)
            case _:
                return self._product(a, b)

    def _result_bits(self, instruction: Instruction) -> int:
        """Return how many bits `_result` may have, or 0 if it is never to be cut."""
        if instruction.opcode is Opcode.SHIFT_RIGHT:
            return WORD_BITS - (self._flow.constant(instruction.b) or 0)
        return WORD_BITS * (instruction.opcode in _CUT_TO_BITS)

    def _is_zero(self, word: Place) -> Place:
        return self._op(SHIFT_RIGHT, self.constant(1), word)

    def _mix(self, mask: Place, where_set: Place, elsewhere: Place) -> Place:
        return self._op(XOR, self._op(AND, self._op(XOR, where_set, elsewhere), mask), elsewhere)

    def _product(self, a: Place, b: Place) -> Place:
        op, half, times = self._op, self.constant(_HALF_BITS), x86.MULTIPLY_HALVES
        crossed = op(ADD, op(times, op(SHIFT_RIGHT, a, half), b), op(times, op(SHIFT_RIGHT, b, half), a))
        return op(ADD, op(SHIFT_LEFT, crossed, half), op(times, a, b))
