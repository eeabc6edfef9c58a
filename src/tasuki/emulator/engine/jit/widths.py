"""The three ways in which code works on a slot: eight lanes at a time, four at a time, or one lane alone.

Arithmetic is written once, for the *part* of each slot at the register `PART`, and then run for every part.
A long segment's code does not stay in the caches, so what counts most is that it has few bytes.
"""

import abc

from tasuki.emulator.engine._native import LANES
from tasuki.emulator.engine.jit import x86
from tasuki.emulator.engine.jit.x86 import (
    Assembly,
    Integer,
    Memory,
    Place,
    Vector,
    WithNumber,
    integer,
    with_number,
)
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES

# What the integer registers hold. `RUNNING` and `CHOSEN` have a bit for each lane.
CONSTANTS, RUNNING, SLOTS, PART, CHOSEN, SCRATCH = x86.RBX, x86.RBP, x86.R15, x86.RSI, x86.RCX, x86.RAX
FREE_VECTORS = range(15)
_IDLE_SIGNS = 15
_RUNNING_MASK, _CHOSEN_MASKS = 1, (2, 3)
_MOST_REPEATED_BYTES = 160


def in_part(slot: int) -> Memory:
    return Memory(PART, slot * LANES * WORD_BYTES)


def _from_lane(place: Place, lane: int) -> Place:
    """Name a slot's part without the help of `PART`."""
    if isinstance(place, Memory) and place.base == PART:
        return Memory(SLOTS, place.offset + lane * WORD_BYTES)
    return place


class Width(abc.ABC):
    lanes: int
    # The code that makes `store_running` ready for the first part, and for the next.
    _first_mask: bytes
    _next_mask: bytes

    def __init__(self, out: Assembly) -> None:
        self._out = out

    @abc.abstractmethod
    def encode(self, opcode: Vector, target: int, first: int, second: Place) -> bytes: ...

    @abc.abstractmethod
    def store_running(self, register: int, slot: int) -> bytes:
        """Store only the lanes that run. This may overwrite the register."""

    @abc.abstractmethod
    def add_comparison(self, a: Memory, b: Memory, *, is_less: bool) -> None:
        """Emit code that leaves in `CHOSEN` the lanes where `a` equals `b`, or is less."""

    def constant(self, word: int) -> Memory:
        return Memory(CONSTANTS, self._out.constant((word,) * self.lanes))

    def load(self, register: int, source: Place) -> bytes:
        return self.encode(x86.LOAD, register, 0, source)

    def store(self, register: int, slot: int) -> bytes:
        return self.encode(x86.STORE, register, 0, in_part(slot))

    def add_for_every_part(self, code: bytes, *, needs_mask: bool) -> None:
        """Short code is repeated, and longer code goes in a loop."""
        out = self._out
        out.add(integer(Integer.MOVE, PART, SLOTS), self._first_mask * needs_mask)
        step = self._next_mask * needs_mask + with_number(
            WithNumber.ADD_LITTLE, PART, self.lanes * WORD_BYTES
        )
        if len(code) * (LANES // self.lanes - 1) <= _MOST_REPEATED_BYTES:
            out.add(step.join([code] * (LANES // self.lanes)))
            return
        out.add(integer(Integer.ADDRESS, SCRATCH, Memory(SLOTS, LANES * WORD_BYTES)))
        out.place(again := object())
        out.add(code, step, integer(Integer.COMPARE, PART, SCRATCH))
        out.refer(x86.IF_NOT_ZERO, again)


class Avx512(Width):
    lanes = 8
    _first_mask = x86.vex(x86.TO_MASK, _RUNNING_MASK, 0, RUNNING, bits=128)
    _next_mask = x86.vex(x86.SHIFT_MASK_RIGHT, _RUNNING_MASK, 0, _RUNNING_MASK, bits=128) + bytes([lanes])

    def encode(self, opcode: Vector, target: int, first: int, second: Place) -> bytes:
        return x86.evex(opcode, target, first, second)

    def constant(self, word: int) -> Memory:
        return Memory(CONSTANTS, self._out.constant((word,)), is_broadcast=True)

    def load(self, register: int, source: Place) -> bytes:
        if isinstance(source, Memory) and source.is_broadcast:
            return x86.evex(x86.BROADCAST, register, 0, Memory(source.base, source.offset))
        return super().load(register, source)

    def store_running(self, register: int, slot: int) -> bytes:
        return x86.evex(x86.STORE, register, 0, in_part(slot), mask=_RUNNING_MASK)

    def add_comparison(self, a: Memory, b: Memory, *, is_less: bool) -> None:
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
        self._next_mask = self._mask_of_lowest_lanes()
        self._first_mask = (
            integer(Integer.MOVE, CHOSEN, RUNNING) + with_number(WithNumber.XOR, CHOSEN, -1) + self._next_mask
        )

    def encode(self, opcode: Vector, target: int, first: int, second: Place) -> bytes:
        return x86.vex(opcode, target, first, second, bits=256)

    def store_running(self, register: int, slot: int) -> bytes:
        blend = self.encode(x86.BLEND_BY_SIGNS, register, register, in_part(slot)) + bytes([_IDLE_SIGNS << 4])
        return blend + self.store(register, slot)

    def add_comparison(self, a: Memory, b: Memory, *, is_less: bool) -> None:
        for lane in reversed(range(0, LANES, self.lanes)):
            is_first = lane + self.lanes == LANES
            if is_first or is_less or b.base == PART:
                self._out.add(self.load(0, _from_lane(b, lane)))
            self._out.add(
                self._compare_part(_from_lane(a, lane), CHOSEN if is_first else SCRATCH, is_less=is_less)
            )
            if not is_first:
                self._out.add(
                    with_number(WithNumber.SHIFT_LEFT, CHOSEN, self.lanes),
                    integer(Integer.OR, CHOSEN, SCRATCH),
                )

    def _compare_part(self, a: Place, target: int, *, is_less: bool) -> bytes:
        """Compare with vector 0, and leave a bit for each word in an integer register."""
        code = self.encode(x86.EQUAL, 1, 0, a)
        if is_less:
            code = self.load(2, self.constant(1 << WORD_BITS - 1))
            code += self.encode(x86.XOR, 1, 2, a) + self.encode(x86.XOR, 0, 2, 0)
            code += self.encode(x86.GREATER_SIGNED, 1, 0, 1)
        return code + self.encode(x86.SIGN_BITS, target, 0, 1)

    def _mask_of_lowest_lanes(self) -> bytes:
        """Shift four bits out of `CHOSEN`, into the signs of the words of `_IDLE_SIGNS`."""
        to_signs = self._out.constant(tuple(WORD_BITS - 1 - lane for lane in range(self.lanes)))
        code = x86.vex(x86.LOAD_WORD, _IDLE_SIGNS, 0, CHOSEN, bits=128)
        code += self.encode(x86.BROADCAST, _IDLE_SIGNS, 0, _IDLE_SIGNS)
        code += self.encode(x86.SHIFT_LEFT, _IDLE_SIGNS, _IDLE_SIGNS, Memory(CONSTANTS, to_signs))
        return code + with_number(WithNumber.SHIFT_RIGHT, CHOSEN, self.lanes)


class OneLane(Avx2):
    """For the only lane that runs. Its word is the lowest of each vector, and the others mean nothing."""

    def load(self, register: int, source: Place) -> bytes:
        if isinstance(source, int):
            return super().load(register, source)
        return x86.vex(x86.LOAD_WORD, register, 0, source, bits=128)

    def store(self, register: int, slot: int) -> bytes:
        return x86.vex(x86.STORE_WORD, register, 0, in_part(slot), bits=128)

    store_running = store

    def add_comparison(self, a: Memory, b: Memory, *, is_less: bool) -> None:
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
