"""The three vector widths at which code works on a slot: eight lanes, four lanes, or one lane.

Arithmetic is written once, for the *part* of each slot at the register `PART`, and then run for every part.
A long segment's code does not stay in the caches, so what counts most is that it has few bytes.
"""

import abc
import functools

from tasuki.emulator.engine._native import LANES
from tasuki.emulator.engine.jit import x86
from tasuki.emulator.engine.jit.x86 import (
    Assembly,
    Integer,
    MemoryOperand,
    Place,
    Vector,
    WithNumber,
    integer,
    with_number,
)
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES

# What the integer registers hold. `RUNNING` and `CHOSEN` have a bit for each lane.
CONSTANTS, RUNNING, SLOTS, PART, CHOSEN, SCRATCH = x86.RBX, x86.RBP, x86.R15, x86.RSI, x86.RCX, x86.RAX
_OTHER = x86.RDX
FREE_VECTORS = range(15)
_IDLE_SIGNS = 15
_RUNNING_MASK, _CHOSEN_MASKS = 1, (2, 3)
_MOST_REPEATED_BYTES = 60


def in_part(slot: int) -> MemoryOperand:
    return MemoryOperand(PART, slot * LANES * WORD_BYTES)


def _from_lane(place: Place, lane: int) -> Place:
    """Name a slot's part without the help of `PART`."""
    if isinstance(place, MemoryOperand) and place.base == PART:
        return MemoryOperand(SLOTS, place.offset + lane * WORD_BYTES)
    return place


class Width(abc.ABC):
    lanes: int
    _next_mask: bytes
    """Makes `store_running` ready for the part before."""

    def __init__(self, out: Assembly) -> None:
        self._out = out

    @abc.abstractmethod
    def encode(self, opcode: Vector, target: int, first: int, second: Place) -> bytes: ...

    @abc.abstractmethod
    def store_running(self, register: int, slot: int) -> bytes:
        """Store only the lanes that run. This may overwrite the register."""

    @abc.abstractmethod
    def add_comparison(self, a: MemoryOperand, b: MemoryOperand, *, is_less: bool) -> None:
        """Emit code that leaves in `CHOSEN` the lanes where `a` equals `b`, or is less."""

    @abc.abstractmethod
    def _add_last_mask(self) -> None:
        """Emit code that makes `store_running` ready for the last part."""

    def constant(self, word: int) -> MemoryOperand:
        return MemoryOperand(CONSTANTS, self._out.constant((word,) * self.lanes))

    def load(self, register: int, source: Place) -> bytes:
        return self.encode(x86.LOAD, register, 0, source)

    def store(self, register: int, slot: int) -> bytes:
        return self.encode(x86.STORE, register, 0, in_part(slot))

    def add_for_every_part(self, code: bytes, *, needs_mask: bool) -> None:
        """The last part goes first. Short code is repeated, and longer code goes in a loop."""
        out, parts, part_bytes = self._out, LANES // self.lanes, self.lanes * WORD_BYTES
        if needs_mask:
            self._add_last_mask()
        out.add(integer(Integer.ADDRESS, PART, MemoryOperand(SLOTS, (parts - 1) * part_bytes)))
        step = self._next_mask * needs_mask + with_number(WithNumber.ADD_LITTLE, PART, -part_bytes)
        if len(code) * (parts - 1) <= _MOST_REPEATED_BYTES:
            out.add(step.join([code] * parts))
            return
        out.place(again := object())
        out.add(code, step, integer(Integer.COMPARE, PART, SLOTS))
        out.refer(x86.IF_NOT_BELOW, again)


class Avx512(Width):
    lanes = 8
    _next_mask = x86.vex(x86.TO_MASK, _RUNNING_MASK, 0, RUNNING, bits=128)

    def _add_last_mask(self) -> None:
        shift = x86.vex(x86.SHIFT_MASK_RIGHT, _RUNNING_MASK, 0, _RUNNING_MASK, bits=128)
        self._out.add(self._next_mask, shift, bytes([self.lanes]))

    def encode(self, opcode: Vector, target: int, first: int, second: Place) -> bytes:
        return x86.evex(opcode, target, first, second)

    def constant(self, word: int) -> MemoryOperand:
        return MemoryOperand(CONSTANTS, self._out.constant((word,)), is_broadcast=True)

    def load(self, register: int, source: Place) -> bytes:
        if isinstance(source, MemoryOperand) and source.is_broadcast:
            return x86.evex(x86.BROADCAST, register, 0, MemoryOperand(source.base, source.offset))
        return super().load(register, source)

    def store_running(self, register: int, slot: int) -> bytes:
        return x86.evex(x86.STORE, register, 0, in_part(slot), mask=_RUNNING_MASK)

    def add_comparison(self, a: MemoryOperand, b: MemoryOperand, *, is_less: bool) -> None:
        low, high = _CHOSEN_MASKS
        for mask, lane in ((low, 0), (high, self.lanes)):
            if not lane or b.base == PART:
                self._out.add(self.load(0, _from_lane(b, lane)))
            self._out.add(
                x86.evex(x86.COMPARE, mask, 0, _from_lane(a, lane)), x86.IS_ABOVE if is_less else x86.IS_EQUAL
            )
        self._out.add(
            x86.vex(x86.JOIN_MASKS, low, high, low, bits=256),
            x86.vex(x86.FROM_MASK, CHOSEN, 0, low, bits=128),
        )


class Avx2(Width):
    lanes = 4

    def __init__(self, out: Assembly) -> None:
        super().__init__(out)
        self._next_mask = self.encode(x86.SHIFT_LEFT, _IDLE_SIGNS, _IDLE_SIGNS, self.constant(self.lanes))
        to_signs = out.constant(tuple(WORD_BITS - 1 - lane for lane in range(LANES - self.lanes, LANES)))
        # The sign of each word says that its lane is idle. Below the sign are the bits of the earlier lanes.
        self._last_mask = (
            integer(Integer.MOVE, SCRATCH, RUNNING)
            + with_number(WithNumber.XOR, SCRATCH, -1)
            + x86.vex(x86.LOAD_WORD, _IDLE_SIGNS, 0, SCRATCH, bits=128)
            + self.encode(x86.BROADCAST, _IDLE_SIGNS, 0, _IDLE_SIGNS)
            + self.encode(x86.SHIFT_LEFT, _IDLE_SIGNS, _IDLE_SIGNS, MemoryOperand(CONSTANTS, to_signs))
        )
        self._comparison = functools.cache(self._comparison_of_parts)

    def _add_last_mask(self) -> None:
        self._out.add_shared(self._last_mask)

    def encode(self, opcode: Vector, target: int, first: int, second: Place) -> bytes:
        return x86.vex(opcode, target, first, second, bits=256)

    def store_running(self, register: int, slot: int) -> bytes:
        blend = self.encode(x86.BLEND_BY_SIGNS, register, register, in_part(slot)) + bytes([_IDLE_SIGNS << 4])
        return blend + self.store(register, slot)

    def add_comparison(self, a: MemoryOperand, b: MemoryOperand, *, is_less: bool) -> None:
        addresses = ((PART, _from_lane(a, 0)), (_OTHER, _from_lane(b, 0)))
        self._out.add(*(integer(Integer.ADDRESS, *each) for each in addresses))
        self._out.add_shared(self._comparison(a.base == PART, b.base == PART, is_less=is_less))

    def _comparison_of_parts(self, a_is_a_slot: bool, b_is_a_slot: bool, *, is_less: bool) -> bytes:
        """Compare what lies at `PART` with what lies at `_OTHER`. A constant has only one part."""
        code = b""
        for lane in range(0, LANES, self.lanes):
            code += self.load(0, MemoryOperand(_OTHER, b_is_a_slot * lane * WORD_BYTES))
            code += self._compare_part(
                MemoryOperand(PART, a_is_a_slot * lane * WORD_BYTES),
                SCRATCH if lane else CHOSEN,
                is_less=is_less,
            )
            if lane:
                code += with_number(WithNumber.SHIFT_LEFT, SCRATCH, lane) + integer(
                    Integer.OR, CHOSEN, SCRATCH
                )
        return code

    def _compare_part(self, a: Place, target: int, *, is_less: bool) -> bytes:
        """Compare with vector 0, and leave a bit for each word in an integer register."""
        code = self.encode(x86.EQUAL, 1, 0, a)
        if is_less:
            code = self.load(2, self.constant(1 << WORD_BITS - 1))
            code += self.encode(x86.XOR, 1, 2, a) + self.encode(x86.XOR, 0, 2, 0)
            code += self.encode(x86.GREATER_SIGNED, 1, 0, 1)
        return code + self.encode(x86.SIGN_BITS, target, 0, 1)


class OneLane(Avx2):
    """Code for a single running lane. Its word is the lowest of each vector, and the rest are ignored."""

    def load(self, register: int, source: Place) -> bytes:
        if isinstance(source, int):
            return super().load(register, source)
        return x86.vex(x86.LOAD_WORD, register, 0, source, bits=128)

    def store(self, register: int, slot: int) -> bytes:
        return x86.vex(x86.STORE_WORD, register, 0, in_part(slot), bits=128)

    store_running = store

    def add_comparison(self, a: MemoryOperand, b: MemoryOperand, *, is_less: bool) -> None:
        """Here the zero flag says that the comparison failed."""
        code = self.load(0, b) + self.load(1, a) + self._compare_part(1, CHOSEN, is_less=is_less)
        self.add_for_every_part(code + with_number(WithNumber.AND, CHOSEN, 1), needs_mask=False)

    def add_for_every_part(self, code: bytes, *, needs_mask: bool) -> None:
        self._out.add(
            integer(Integer.LOWEST_BIT, PART, RUNNING),
            with_number(WithNumber.SHIFT_LEFT, PART, 3),
            integer(Integer.ADD, PART, SLOTS),
            code,
        )
