"""Divides bytecode into basic blocks, and finds the slots that are live at the start of each.

A set of slots is an integer, with a bit for each slot that the code uses.
"""

import functools
import itertools
import operator
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from tasuki.emulator.engine._native import LANES
from tasuki.emulator.engine.bytecode import (
    CARRIED,
    CURSOR,
    FIRST_CONSTANT,
    LIMIT,
    PORT,
    SLOT_COUNT,
    ZERO,
    Instruction,
    Opcode,
)
from tasuki.emulator.engine.codegen.program import CompiledProgram
from tasuki.emulator.engine.memory import WORD_BITS

JUMPS = (Opcode.JUMP_EQUAL, Opcode.JUMP_UNEQUAL, Opcode.JUMP_LESS)
_NO_OPERATION = Instruction(Opcode.OR, WORD_BITS, ZERO, ZERO, ZERO, 0)


@dataclass(slots=True)
class Block:
    """`exits` are addresses, in the order in which its last instruction chooses: a jump's target is first."""

    addresses: range
    exits: list[int]
    sources: list[int] = field(default_factory=list)
    live: int = 0
    live_elsewhere: int = 0
    """The slots in which a lane that waits at another block may have a value while this block runs."""


class BytecodeFlow:
    """The bytecode's control flow.

    `blocks` are the reachable blocks by address, and the last is empty, at `end`.
    """

    def __init__(self, compiled: CompiledProgram) -> None:
        self._compiled = compiled
        self._bits: dict[int, int] = {}
        self._varbits = {slots.start: slots for slots in compiled.varbits}
        self.code = [Instruction.decode(word) for word in compiled.code]
        self.end = len(self.code)
        self._join_guards()
        self.blocks = self._find_blocks()
        self.reads, self.writes = [], []
        for read, written in map(self.slots_of, self.code):
            self.reads.append(self._set_of(read))
            self.writes.append(self._set_of(written))
        self._find_live_slots()
        self._loops = [range(to, at + 1) for at, each in self.blocks.items() for to in each.exits if to <= at]
        self._find_slots_of_waiting_lanes()

    def is_in_a_loop(self, start: int) -> bool:
        return any(start in loop for loop in self._loops)

    def constant(self, slot: int) -> int | None:
        if slot < FIRST_CONSTANT:
            return 0 if slot == ZERO else None
        constants, at = self._compiled.constants, (slot - FIRST_CONSTANT) * LANES
        return constants[at] if at < len(constants) else 0

    def bit(self, slot: int) -> int:
        """Return a slot's bit in a set of slots. A constant has no bit."""
        if slot not in self._bits:
            self._bits[slot] = (ZERO < slot < FIRST_CONSTANT) << len(self._bits)
        return self._bits[slot]

    def _set_of(self, slots: Iterable[int]) -> int:
        return functools.reduce(operator.or_, map(self.bit, slots), 0)

    def live_in(self, block: Block) -> list[int]:
        """Return the live slots before each of a block's instructions, and then after its last."""
        live = [0]
        for address in block.exits:
            live[0] |= self.blocks[address].live
        for address in reversed(block.addresses):
            live.append(live[-1] & ~self.writes[address] | self.reads[address])
        return live[::-1]

    def _join_guards(self) -> None:
        """Turn `if (x) a; if (x) b` into `if (x) {a; b}`. A split program has long runs of equal guards."""
        exits = ((at, to) for at in range(self.end) for to in self._exits(at))
        landings, guard_at = Counter(to for at, to in exits if to != at + 1), None
        for at, instruction in enumerate(self.code):
            if guard_at is not None:
                guard = self.code[guard_at]
                is_alike = (guard.opcode, guard.a, guard.b) == (
                    instruction.opcode,
                    instruction.a,
                    instruction.b,
                )
                if is_alike and guard.address == at < instruction.address and landings[at] == 1:
                    self.code[guard_at], self.code[at] = instruction, _NO_OPERATION
                    landings[at + 1] += instruction.address == at + 1
                    continue
                if landings[at] or not {guard.a, guard.b}.isdisjoint(self.slots_of(instruction)[1]):
                    guard_at = None
            if instruction.opcode in JUMPS and instruction.address > at + 1:
                guard_at = at

    def _find_blocks(self) -> dict[int, Block]:
        starts = {0, self.end, *self._compiled.zones}
        for address in range(self.end):
            if (exits := self._exits(address)) != [address + 1]:
                starts.update(exits, [address + 1])
        stops = dict(itertools.pairwise(sorted(starts)))
        blocks, reached = {self.end: Block(range(self.end, self.end), [])}, [0]
        while reached:
            if (start := reached.pop()) not in blocks:
                blocks[start] = Block(range(start, stops[start]), self._exits(stops[start] - 1))
                reached += blocks[start].exits
        for start, block in blocks.items():
            for address in block.exits:
                blocks[address].sources.append(start)
        return dict(sorted(blocks.items()))

    def _exits(self, address: int) -> list[int]:
        instruction, exits = self.code[address], [address + 1]
        if instruction.opcode is Opcode.END:
            exits = [self.end]
        elif instruction.opcode is Opcode.JUMP_EQUAL and instruction.a == instruction.b:
            exits = [instruction.address]
        elif instruction.opcode in JUMPS:
            exits = [instruction.address, address + 1]
        elif instruction.opcode is Opcode.SKIP:
            exits = [address + 1 + skipped for skipped in range(instruction.b + 1)]
        return [min(each, self.end) for each in exits]

    def _find_live_slots(self) -> None:
        self.blocks[self.end].live = self._set_of((PORT, CARRIED, LIMIT))
        stale = self.blocks.keys() - {self.end}
        while stale:
            for start, block in reversed(self.blocks.items()):
                if start in stale:
                    stale.remove(start)
                    if (live := self.live_in(block)[0]) != block.live:
                        block.live = live
                        stale.update(block.sources)

    def _find_slots_of_waiting_lanes(self) -> None:
        """Blocks run by address. So outside loops, lanes wait only where an earlier block has sent them."""
        anywhere = functools.reduce(operator.or_, (block.live for block in self.blocks.values()))
        awaited: set[int] = set()
        for start, block in self.blocks.items():
            awaited.discard(start)
            ahead = functools.reduce(operator.or_, (self.blocks[each].live for each in awaited), 0)
            block.live_elsewhere = anywhere if self.is_in_a_loop(start) else ahead
            awaited.update(address for address in block.exits if address > start)

    def slots_of(self, instruction: Instruction) -> tuple[Sequence[int], Sequence[int]]:
        """Return the slots that an instruction reads and writes. A slot that it may write is in both."""
        opcode, _, d, a, b, _ = instruction
        match opcode:
            case Opcode.END:
                return (), ()
            case Opcode.MOVE_IF:
                return (a, b, d), (d,)
            case Opcode.DEPOSIT:
                return (a, d), (d,)
            case Opcode.JUMP_EQUAL | Opcode.JUMP_UNEQUAL | Opcode.JUMP_LESS:
                return (a, b), ()
            case _ if opcode < Opcode.MOVE_IF:
                return (a, b), (d,)
            case Opcode.SKIP | Opcode.MARK | Opcode.PUT_SLICE:
                return (a,), ()
            case Opcode.STORE | Opcode.COUNT:
                return (a, d), ()
            case Opcode.LOOKUP if b < len(self._compiled.shapes):
                shape = self._compiled.shapes[b]
                return range(d, d + shape.key_words), range(d, d + shape.data_words)
            case Opcode.TAKE:
                taken = self._slots_moved(d, b)
                return (a, b, *taken) if self.constant(b) is None else (a,), taken
            case Opcode.PUT:
                return (b, *self._slots_moved(a, b)), ()
            case Opcode.PUT_PAYLOAD:
                return (CURSOR, b), ()
            case Opcode.SAVE:
                return (a, *range(PORT, PORT + d)), ()
            case Opcode.RESTORE:
                return (a,), range(PORT, PORT + d)
            case _:
                return (a,), (d,)

    def _slots_moved(self, first: int, length_slot: int) -> range:
        if (bits := self.constant(length_slot)) is None:
            return self._varbits.get(first, range(0))
        return range(first, min(first - -bits // WORD_BITS, SLOT_COUNT))
