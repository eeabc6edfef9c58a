"""The native machine's instruction set, and an assembler for it.

The machine has 65,536 slots of 64 bits. Fields, constants and temporaries all live in slots, so an
instruction is one word, `opcode d a b`, with no addressing modes. Below, a, b and d stand for those
slots' contents, and #b for the number itself. Results of arithmetic are cut to the instruction's `bits`.

Several packets run side by side, each with its own *lane* of every slot. Only registers make the interleaving
observable, so the code from the first use of an array to its last is a *zone*, which packets go through one
at a time.
"""

import enum
import math
import struct
from array import array
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from tasuki.emulator.engine._native import LANES
from tasuki.emulator.engine.memory import WORD_BITS
from tasuki.errors import UnsupportedError
from tasuki.p4.limits import MAX_PACKET_OPERATIONS

SLOT_COUNT = 1 << 16
NO_PORT = 0xFFFF

# The caller fills in PORT, LENGTH (bytes) and NOW (microseconds). At the end PORT is where the output
# goes, CARRIED how many of its bytes are carried values, and LIMIT the length that it is cut to.
ZERO, PORT, LENGTH, NOW, CURSOR, CARRIED, LIMIT, _FIRST_VARIABLE = range(8)
FIRST_ARGUMENT = 32_768
_FIRST_TEMPORARY = 36_864
FIRST_CONSTANT = 45_056
_MAX_INSTRUCTIONS = 1 << 24
MAX_PACKET_INSTRUCTIONS = 4 * MAX_PACKET_OPERATIONS
"""`p4.work` counts a program's operations from its text. This bounds what they really compile to."""

T = TypeVar("T")


class Opcode(enum.IntEnum):
    """In the order of native/machine.h."""

    END = 0
    ADD = enum.auto()
    SUBTRACT = enum.auto()
    MULTIPLY = enum.auto()
    DIVIDE = enum.auto()  # unsigned, like MODULO, and 0 where b is 0
    MODULO = enum.auto()
    AND = enum.auto()
    OR = enum.auto()
    XOR = enum.auto()
    SHIFT_LEFT = enum.auto()  # b may be 64 or more, in all three shifts
    SHIFT_RIGHT = enum.auto()
    SHIFT_SIGNED = enum.auto()
    EQUAL = enum.auto()
    UNEQUAL = enum.auto()
    LESS = enum.auto()  # unsigned
    MOVE_IF = enum.auto()  # d = a if b is not 0
    DEPOSIT = enum.auto()  # `bits` bits of d, from bit #b up, = a
    JUMP_EQUAL = enum.auto()  # these three compare a with b, and hold an address in place of d
    JUMP_UNEQUAL = enum.auto()
    JUMP_LESS = enum.auto()
    SKIP = enum.auto()  # skips a instructions, or #b if that is fewer
    LOOKUP = enum.auto()  # the key in the slots from d on becomes the data of the winning row of table #b
    FETCH = enum.auto()  # d = word a + #b of the bank
    LOAD = enum.auto()  # d = word a of region #b
    STORE = enum.auto()  # word a of region #b = d
    MARK = enum.auto()  # notes a write to cell a in region #b, which is a `Cells.marks`
    COUNT = enum.auto()  # adds a packet of d bytes to cell a of region #b
    TAKE = enum.auto()  # the slots from d on = b bits of the frame from bit a, left-aligned
    PUT = enum.auto()  # appends the leading b bits of the slots from a on to the output
    PUT_SLICE = enum.auto()  # appends `bits` bits of a, skipping its leading #b
    PUT_PAYLOAD = enum.auto()  # pads the output to a byte, and appends up to b bytes of the frame from CURSOR
    CRC = enum.auto()  # d = a reflected CRC of the output, from state a, by the table in the slots from b
    SUM16 = enum.auto()  # d = the ones' complement sum of the output's 16-bit words
    XOR32 = enum.auto()  # d = the exclusive or of its 32-bit words
    IDENTITY = enum.auto()  # d = its first eight bytes; this and the three above empty the output
    RANDOM = enum.auto()
    ESCAPE = enum.auto()  # d = Python function #b of the output, which is emptied
    SAVE = enum.auto()  # the #d words of region #b from word a on = the slots from PORT on
    RESTORE = enum.auto()  # the reverse


Escape = Callable[[bytes], int]


class Instruction(NamedTuple):
    """One word of code, taken apart. `address` means something only in a jump, and `bits` and `d` do not."""

    opcode: Opcode
    bits: int
    d: int
    a: int
    b: int
    address: int

    @classmethod
    def decode(cls, word: int) -> "Instruction":
        opcode, spare_bits, d, a, b = struct.unpack("<BBHHH", word.to_bytes(8, "little"))
        return cls(Opcode(opcode), WORD_BITS - spare_bits % WORD_BITS, d, a, b, spare_bits << 16 | d)


@dataclass(eq=False, slots=True)
class Label:
    address: int = -1


class Assembler:
    """Collects instructions, and hands out slots. Variables start each packet as 0.

    `effort` is the most instructions that one packet can run of those emitted since `take_effort`.
    """

    def __init__(self, most_effort: float = math.inf) -> None:
        self._most_effort = most_effort
        self.constants = array("Q")
        self.escapes: list[Escape] = []
        self.variable_count = _FIRST_VARIABLE
        self.varbits: list[range] = []  # the slots that TAKE and PUT may reach with a computed length
        self._code: list[int] = []
        self._jumps: list[tuple[int, Label]] = []
        self._constant_slots: dict[tuple[int, ...], int] = {(0,) * LANES: ZERO}
        self._word_slots: dict[int, int] = {}
        self.temporaries_used = 0
        self._placed: list[Label] = []
        self.effort = 0

    def check_effort(self, instructions: int) -> None:
        if instructions > self._most_effort:
            raise UnsupportedError("The program has more instructions for one packet than a switch allows.")

    def take_effort(self) -> int:
        effort, self.effort = self.effort, 0
        return effort

    def only_one_of(self, alternatives: Iterable[T]) -> Iterator[T]:
        """Yield alternatives of which a packet runs one at most, so that only the costliest adds effort."""
        before = dearest = self.effort
        for alternative in alternatives:
            self.effort = before
            yield alternative
            dearest = max(dearest, self.effort)
        self.effort = dearest

    def variables(self, count: int = 1) -> int:
        first = self.variable_count
        self.variable_count = _within(first + count, FIRST_ARGUMENT, "words of fields")
        return first

    def arguments(self, count: int) -> range:
        """Returns the slots in which a lookup finds its key and leaves its row's data.

        All tables share them.
        """
        return range(
            FIRST_ARGUMENT,
            _within(FIRST_ARGUMENT + count, _FIRST_TEMPORARY, "words of key or of action data"),
        )

    def temporaries(self, count: int = 1) -> int:
        first = _FIRST_TEMPORARY + self.temporaries_used
        _within(first + count, FIRST_CONSTANT, "operations in one statement")
        self.temporaries_used += count
        return first

    def release_temporaries(self, kept: int = 0) -> None:
        self.temporaries_used = kept

    def constant(self, word: int) -> int:
        if (slot := self._word_slots.get(word)) is None:
            slot = self._word_slots[word] = self.table((word,) * LANES)
        return slot

    def table(self, words: tuple[int, ...]) -> int:
        """Returns the first of the consecutive constant slots whose lanes hold these words."""
        if words not in self._constant_slots:
            self._constant_slots[words] = FIRST_CONSTANT + len(self.constants) // LANES
            self.constants.extend(words)
            _within(FIRST_CONSTANT + len(self.constants) // LANES, SLOT_COUNT, "constants")
        return self._constant_slots[words]

    def escape(self, function: Escape, effort: int) -> int:
        """`effort` stands for the call's time, where `p4.work` cannot know that from the program's text."""
        self.effort += effort
        self.escapes.append(function)
        return _within(len(self.escapes), SLOT_COUNT, "operations on wide values") - 1

    def emit(self, opcode: Opcode, d: int = 0, a: int = 0, b: int = 0, bits: int = WORD_BITS) -> int:
        """Returns d, so that a result can be used at once."""
        self.effort += 1
        if self.effort > self._most_effort:
            self.check_effort(self.effort)
        self._code.append(opcode | (WORD_BITS - bits) << 8 | d << 16 | a << 32 | b << 48)
        return d

    def move(self, target: int, source: int) -> int:
        return target if target == source else self.emit(Opcode.OR, target, source, ZERO)

    def move_all(self, targets: Sequence[int], sources: Sequence[int]) -> None:
        for target, source in zip(targets, sources, strict=True):
            self.move(target, source)

    def jump(self, to: Label, opcode: Opcode = Opcode.JUMP_EQUAL, a: int = ZERO, b: int = ZERO) -> None:
        """Emits a jump, which is unconditional unless a condition is given."""
        self._jumps.append((len(self._code), to))
        self.emit(opcode, 0, a, b)

    def place(self, label: Label) -> None:
        """Drops a jump to the very next instruction."""
        while self._jumps and self._jumps[-1] == (len(self._code) - 1, label):
            del self._jumps[-1], self._code[-1]
        label.address = len(self._code)
        for earlier in reversed(self._placed):
            if earlier.address <= label.address:
                break
            earlier.address = label.address
        self._placed.append(label)

    def finish(self) -> "array[int]":
        _within(len(self._code), _MAX_INSTRUCTIONS, "instructions")
        code = array("Q", self._code)
        for at, label in self._jumps:
            code[at] |= (label.address >> 16) << 8 | (label.address & 0xFFFF) << 16
        return code

    def zones(self) -> "array[int]":
        """The start and the end of each zone, in order. A loop that enters a zone lies inside it."""
        uses: dict[int, tuple[int, int]] = {}
        accesses = Opcode.LOAD.value, Opcode.STORE.value
        for at, word in enumerate(self._code):
            if word & 0xFF in accesses:
                uses[word >> 48] = (uses.get(word >> 48, (at,))[0], at + 1)
        loops = _merged((label.address, at + 1) for at, label in self._jumps if label.address <= at)
        entered = [
            loop for loop in loops if any(loop[0] < end and start < loop[1] for start, end in uses.values())
        ]
        return array("Q", [edge for zone in _merged([*uses.values(), *entered]) for edge in zone])


def _merged(spans: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
    merged: list[tuple[int, int]] = []
    for start, end in sorted(spans):
        if merged and start < merged[-1][1]:
            start, end = merged[-1][0], max(end, merged.pop()[1])
        merged.append((start, end))
    return merged


def _within(used: int, limit: int, what: str) -> int:
    if used > limit:
        raise UnsupportedError(f"The program has more {what} than a switch can run.")
    return used
