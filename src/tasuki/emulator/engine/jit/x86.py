"""An assembler for the few x86-64 instructions that segments need."""

import enum
import functools
import struct
from collections.abc import Hashable
from typing import NamedTuple

RAX, RCX, RDX, RBX, RSP, RBP, RSI, RDI, _, _, _, _, R12, R13, R14, R15 = range(16)
_LINE_BYTES = 64


class MemoryOperand(NamedTuple):
    """With `is_broadcast`, AVX-512 reads one word there for every word of the vector."""

    base: int
    offset: int
    is_broadcast: bool = False


Place = int | MemoryOperand
"""A register's number, or memory."""


class Integer(enum.Enum):
    """Opcodes that take a register and a place. Any result goes to the register, but for the first two."""

    MOVE_INTO_PLACE = b"\x89"
    OR_INTO_PLACE = b"\x09"
    OR = b"\x0b"
    AND = b"\x23"
    XOR = b"\x33"
    COMPARE = b"\x3b"
    TEST = b"\x85"
    MOVE = b"\x8b"
    ADDRESS = b"\x8d"
    ADD = b"\x03"
    LOWEST_BIT = b"\x0f\xbc"


class WithNumber(enum.Enum):
    """Opcodes that take a place and a number: the opcode, its extension, and the number's bytes."""

    ADD = b"\x81", 0, 4
    ADD_LITTLE = b"\x83", 0, 1
    AND = b"\x83", 4, 1
    XOR = b"\x83", 6, 1
    COMPARE = b"\x83", 7, 1
    SHIFT_RIGHT = b"\xc1", 5, 1
    SHIFT_LEFT = b"\xc1", 4, 1
    MOVE = b"\xc7", 0, 4


class Vector(NamedTuple):
    """An opcode on vectors of 64-bit words or on masks, with the fields of VEX that complete it."""

    table: int
    code: int
    vex_w: int = 0
    prefix: int = 1


ADD, SUBTRACT, MULTIPLY_HALVES = Vector(1, 0xD4), Vector(1, 0xFB), Vector(1, 0xF4)
AND, OR, XOR = Vector(1, 0xDB), Vector(1, 0xEB), Vector(1, 0xEF)
SHIFT_LEFT, SHIFT_RIGHT = Vector(2, 0x47, vex_w=1), Vector(2, 0x45, vex_w=1)  # A shift by 64 or more gives 0.
EQUAL, GREATER_SIGNED = Vector(2, 0x29), Vector(2, 0x37)
LOAD, STORE, BROADCAST = Vector(1, 0x10), Vector(1, 0x11), Vector(2, 0x59)
LOAD_WORD, STORE_WORD = Vector(1, 0x6E, vex_w=1), Vector(1, 0x7E, vex_w=1)
SIGN_BITS, JOIN_MASKS = Vector(1, 0x50), Vector(1, 0x4B)
TO_MASK, FROM_MASK = Vector(1, 0x92, prefix=0), Vector(1, 0x93, prefix=0)
# These three are followed by a byte: a register's number, a count and a predicate.
BLEND_BY_SIGNS, SHIFT_MASK_RIGHT, COMPARE = Vector(3, 0x4B), Vector(3, 0x30, vex_w=1), Vector(3, 0x1E)
IS_EQUAL, IS_ABOVE = b"\x00", b"\x06"

RETURN, FILL_BYTES, CLEAR_UPPER_VECTORS = b"\xc3", b"\xf3\xaa", b"\xc5\xf8\x77"
CALL, ALWAYS, IF_ZERO, IF_NOT_ZERO, IF_NOT_BELOW = b"\xe8", b"\xe9", b"\x0f\x84", b"\x0f\x85", b"\x0f\x83"
ADDRESS_TO_RBX = b"\x48\x8d\x1d"
"""Like the call and the jumps, this is followed by the distance to a label."""


def _operands(register: int, place: Place, unit_bytes: int = 1) -> tuple[int, bytes]:
    """Return the top bits of both registers' numbers, as REX has them, and the bytes after the opcode."""
    if isinstance(place, int):
        return register >> 3 << 2 | place >> 3, bytes([0xC0 | register % 8 << 3 | place % 8])
    base, (units, rest) = place.base, divmod(place.offset, unit_bytes)
    is_near = not rest and -128 <= units < 128
    head = bytes([(0x40 if is_near else 0x80) | register % 8 << 3 | base % 8]) + b"\x24" * (base % 8 == RSP)
    offset = struct.pack("<b", units) if is_near else struct.pack("<i", place.offset)
    return register >> 3 << 2 | base >> 3, head + offset


def _legacy(opcode: bytes, register: int, place: Place) -> bytes:
    high_bits, operands = _operands(register, place)
    return bytes([0x48 | high_bits]) + opcode + operands


@functools.lru_cache
def integer(opcode: Integer, register: int, place: Place) -> bytes:
    return _legacy(opcode.value, register, place)


@functools.lru_cache
def with_number(opcode: WithNumber, place: Place, number: int) -> bytes:
    code, extension, size = opcode.value
    return _legacy(code, extension, place) + number.to_bytes(size, "little", signed=True)


def move_word(register: int, word: int) -> bytes:
    return bytes([0x48 | register >> 3, 0xB8 | register % 8]) + word.to_bytes(8, "little")


def call(place: Place) -> bytes:
    return _legacy(b"\xff", 2, place)


def push(register: int) -> bytes:
    return bytes([0x40 | register >> 3, 0x50 | register % 8])


def pop(register: int) -> bytes:
    return bytes([0x40 | register >> 3, 0x58 | register % 8])


def vex(opcode: Vector, target: int, first: int, second: Place, *, bits: int) -> bytes:
    """Encode an instruction of 128 or 256 bits. `first` is 0 where the opcode has no such operand."""
    high_bits, operands = _operands(target, second)
    sizes = opcode.vex_w << 7 | (first ^ 15) << 3 | (bits == 256) << 2 | opcode.prefix
    if opcode.table == 1 and not opcode.vex_w and not high_bits & 1:
        return bytes([0xC5, (high_bits ^ 4) << 5 | sizes, opcode.code]) + operands
    return bytes([0xC4, (high_bits ^ 7) << 5 | opcode.table, sizes, opcode.code]) + operands


def evex(opcode: Vector, target: int, first: int, second: Place, *, mask: int = 0) -> bytes:
    """Encode an instruction of 512 bits."""
    is_broadcast = isinstance(second, MemoryOperand) and second.is_broadcast
    high_bits, operands = _operands(target, second, 8 if is_broadcast or opcode is BROADCAST else _LINE_BYTES)
    options = 0x48 | is_broadcast << 4 | mask
    head = [0x62, (high_bits ^ 7) << 5 | 0x10 | opcode.table, 0x85 | (first ^ 15) << 3, options, opcode.code]
    return bytes(head) + operands


class Assembly:
    """Code with labels, and after it constants, at the label `CONSTANTS`. It runs at any address."""

    CONSTANTS = "constants"

    def __init__(self) -> None:
        self._code, self._constants = bytearray(), bytearray()
        self._offsets: dict[tuple[int, ...], int] = {}
        self._labels: dict[Hashable, int] = {}
        self._subroutines: dict[bytes, None] = {}
        self._references: list[tuple[int, Hashable]] = []

    def add(self, *instructions: bytes) -> None:
        self._code += b"".join(instructions)

    def place(self, label: Hashable) -> None:
        self._labels[label] = len(self._code)

    def refer(self, opcode: bytes, label: Hashable) -> None:
        self._code += opcode + bytes(4)
        self._references.append((len(self._code), label))

    def add_shared(self, code: bytes) -> None:
        """Add a call of this code, which is kept only once."""
        self._subroutines[code] = None
        self.refer(CALL, code)

    def constant(self, words: tuple[int, ...]) -> int:
        """Return where these words lie among the constants."""
        if words not in self._offsets:
            self._offsets[words] = len(self._constants)
            self._constants += struct.pack(f"<{len(words)}Q", *words)
        return self._offsets[words]

    def finish(self) -> bytes:
        """A line of padding follows the constants, so that a whole vector can be read at any of them."""
        for code in self._subroutines:
            self.place(code)
            self.add(code, RETURN)
        self.add(bytes(-len(self._code) % _LINE_BYTES))
        self.place(self.CONSTANTS)
        for end, label in self._references:
            struct.pack_into("<i", self._code, end - 4, self._labels[label] - end)
        return bytes(self._code + self._constants + bytes(_LINE_BYTES))
