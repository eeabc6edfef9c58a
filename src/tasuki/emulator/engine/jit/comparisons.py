"""Finds the jumps whose comparison has been made before. A program asks again and again if a header is valid.

A comparison is made for all lanes, running or not, and its bits can be kept. They hold at a later jump if
every way there has made the comparison and has not written its slots since. Making it again for other lanes
meanwhile does no harm: the slots are live in the lanes that wait, and so give the same bits.
"""

from collections.abc import Callable
from typing import NamedTuple

from tasuki.emulator.engine.bytecode import Instruction, Opcode
from tasuki.emulator.engine.jit.flow import JUMPS, BytecodeFlow


class SlotComparison(NamedTuple):
    a: int
    b: int
    is_less: bool

    @classmethod
    def of(cls, jump: Instruction) -> "SlotComparison":
        return cls(jump.a, jump.b, jump.opcode is Opcode.JUMP_LESS)


def repeated_comparisons(
    flow: BytecodeFlow, runs_all_lanes: Callable[[int], bool]
) -> dict[int, SlotComparison]:
    """Return the blocks that end in such a jump. Sets of comparisons are integers, with a bit for each."""
    bits: dict[SlotComparison, int] = {}
    readers: dict[int, int] = {}  # the comparisons of each slot
    known_after: dict[int, int] = {}
    repeated = {}
    for start, block in flow.blocks.items():
        known = -1 if start and block.sources else 0
        for source in block.sources:
            known &= known_after.get(source, 0)  # Nothing is known after a jump backwards.
        for address in block.addresses:
            for slot in flow.slots_of(flow.code[address])[1]:
                known &= ~readers.get(slot, 0)
        last = flow.code[block.addresses[-1]] if len(block.exits) > 1 else None
        if last and last.opcode in JUMPS and runs_all_lanes(start):
            comparison = SlotComparison.of(last)
            bit = bits.setdefault(comparison, 1 << len(bits))
            if known & bit:
                repeated[start] = comparison
            known |= bit
            for slot in (last.a, last.b):
                readers[slot] = readers.get(slot, 0) | bit
        known_after[start] = known
    return repeated
