"""Translates bytecode into one x86-64 function that runs 16 packets at once: an `Entry` of native/machine.h.

Each basic block has a set of lanes that *wait* at it. The blocks follow one another by address: each runs for
the lanes that wait, and hands them on to its exits. So lanes diverge at jumps and reconverge, and a backward
jump is taken as soon as any lane wants it, just as in the interpreter. Lanes go through a zone one at a time
and in order, so a zone is ordinary code for one lane, inside a loop over the lanes.

A program cannot reach memory that is not its own, whatever its bytecode is:
  - a tenant's program contributes only numbers to the machine code;
  - the function itself touches only slots, and every 16-bit number names a valid slot;
  - for all else it calls the interpreter's own operations, which make their own checks;
  - backward jumps are counted, so the function ends.
"""

import itertools
from bisect import bisect_right
from collections.abc import Iterator, Sequence

from tasuki.emulator.engine._native import vector_bits
from tasuki.emulator.engine.bytecode import LIMIT, Opcode
from tasuki.emulator.engine.codegen.program import CompiledProgram
from tasuki.emulator.engine.jit import x86
from tasuki.emulator.engine.jit.arithmetic import ARITHMETIC, VectorArithmetic
from tasuki.emulator.engine.jit.comparisons import SlotComparison, repeated_comparisons
from tasuki.emulator.engine.jit.flow import JUMPS, Block, BytecodeFlow
from tasuki.emulator.engine.jit.widths import (
    CHOSEN,
    CONSTANTS,
    RUNNING,
    SCRATCH,
    SLOTS,
    Avx2,
    Avx512,
    OneLane,
    Width,
)
from tasuki.emulator.engine.jit.x86 import (
    ALWAYS,
    IF_NOT_ZERO,
    IF_ZERO,
    Assembly,
    Integer,
    MemoryOperand,
    WithNumber,
    integer,
    with_number,
)
from tasuki.emulator.engine.memory import WORD_BYTES
from tasuki.errors import UnsupportedError

# This many instructions take about a second to translate, and at most 320 KB of stack to run.
_MOST_INSTRUCTIONS = 40_000
_MOST_BACKWARD_JUMPS = 1 << 24
# A block of no more arithmetic than this costs less than a branch round it.
_SHORT_BLOCK_INSTRUCTIONS = 2
_WIDTHS: dict[int, type[Width]] = {256: Avx2, 512: Avx512}
_DONE_IN_PLACE = {*ARITHMETIC, *JUMPS, Opcode.SKIP, Opcode.END}
# The members of `Operations` in native/machine.h. The next member runs any other instruction.
_OPERATIONS = {Opcode.LOOKUP: 0, Opcode.TAKE: 1, Opcode.PUT: 2}

_RUN, _JUMPS_LEFT, _LANES_LEFT = x86.R12, x86.R13, x86.R14
_SAVED_REGISTERS = (CONSTANTS, RUNNING, SLOTS, _RUN, _JUMPS_LEFT, _LANES_LEFT)


class TooLargeError(UnsupportedError):
    """The code is sound, but would take too long to translate."""


def translate(compiled: CompiledProgram) -> bytes:
    """Returns code for this processor. Raises `UnsupportedError` if it must stay with the interpreter."""
    if vector_bits() not in _WIDTHS:
        raise UnsupportedError("Machine code needs an x86-64 processor with AVX2.")
    if len(compiled.code) > _MOST_INSTRUCTIONS:
        raise TooLargeError("The segment is too large to compile to machine code.")
    return _Translator(compiled).machine_code()


class _Translator:
    """A block's label is its address. Lanes wait on the stack, unless they go on to the next block."""

    def __init__(self, compiled: CompiledProgram) -> None:
        self._compiled, self._flow, self._out = compiled, BytecodeFlow(compiled), Assembly()
        self._blocks = self._flow.blocks
        self._all_lanes = VectorArithmetic(self._flow, _WIDTHS[vector_bits()](self._out))
        self._one_lane = VectorArithmetic(self._flow, OneLane(self._out))
        # A program that makes copies is given one packet at a time, so all of it is treated as a zone.
        self._zone_edges = [0, self._flow.end] if compiled.fork_words else list(compiled.zones)
        self._bypasses = self._find_bypasses()
        self._repeated = repeated_comparisons(self._flow, lambda start: not self._edges_passed(start) % 2)
        self._kept_comparisons = set(self._repeated.values())
        self._stack: dict[int | SlotComparison, MemoryOperand] = {}

    def machine_code(self) -> bytes:
        out = self._out
        out.refer(ALWAYS, "entry")
        out.place("start")
        self._clear_variables()
        for edges_passed, group in itertools.groupby(list(self._blocks)[:-1], self._edges_passed):
            if edges_passed % 2:
                self._zone(list(group))
            else:
                for start in group:
                    self._block(start)
        out.place(self._flow.end)
        # An odd number of words leaves the stack aligned for calls.
        stack_bytes = (len(self._stack) | 1) * WORD_BYTES
        self._leave(stack_bytes)
        out.place("entry")
        self._enter(stack_bytes)
        out.refer(ALWAYS, "start")
        return out.finish()

    def _edges_passed(self, address: int) -> int:
        """Return an odd number inside a zone."""
        return bisect_right(self._zone_edges, address)

    def _find_bypasses(self) -> dict[int, int]:
        """Map each block to where to skip if no lane waits there: past all blocks that only it leads to."""
        bypasses: dict[int, int] = {}
        for start, onward in reversed(list(itertools.pairwise(self._blocks))):
            # Within a loop, lanes may have been waiting at a later block since an earlier round.
            is_in_a_loop = self._flow.is_in_a_loop(start)
            while not is_in_a_loop and onward in bypasses and min(self._blocks[onward].sources) >= start:
                onward = bypasses[onward]
            if not self._edges_passed(start) % 2:
                bypasses[start] = onward
        return bypasses

    # The frame of the function

    def _enter(self, stack_bytes: int) -> None:
        self._out.add(
            *map(x86.push, _SAVED_REGISTERS),
            integer(Integer.MOVE, _RUN, x86.RDI),
            integer(Integer.MOVE, SLOTS, x86.RSI),
            integer(Integer.MOVE, RUNNING, x86.RDX),
            with_number(WithNumber.MOVE, _JUMPS_LEFT, _MOST_BACKWARD_JUMPS),
            with_number(WithNumber.ADD, x86.RSP, -stack_bytes),
            integer(Integer.MOVE, x86.RDI, x86.RSP),
            with_number(WithNumber.MOVE, x86.RCX, stack_bytes),
            with_number(WithNumber.MOVE, x86.RAX, 0),
            x86.FILL_BYTES,
        )
        self._out.refer(x86.ADDRESS_TO_RBX, Assembly.CONSTANTS)

    def _leave(self, stack_bytes: int) -> None:
        self._out.add(
            integer(Integer.MOVE, x86.RAX, _JUMPS_LEFT),
            with_number(WithNumber.ADD, x86.RSP, stack_bytes),
            *map(x86.pop, reversed(_SAVED_REGISTERS)),
            x86.CLEAR_UPPER_VECTORS,
            x86.RETURN,
        )

    def _clear_variables(self) -> None:
        variables = range(LIMIT + 1, self._compiled.variable_count)
        self._all_lanes.clear([slot for slot in variables if self._flow.bit(slot) & self._blocks[0].live])

    # Any block

    def _on_stack(self, name: int | SlotComparison) -> MemoryOperand:
        return self._stack.setdefault(name, MemoryOperand(x86.RSP, len(self._stack) * WORD_BYTES))

    def _waiting(self, start: int) -> MemoryOperand:
        return self._on_stack(start)

    def _send(self, lanes: int, start: int) -> None:
        """Move some running lanes, given in a register, to the set of lanes that wait at a block."""
        self._out.add(
            integer(Integer.OR_INTO_PLACE, lanes, self._waiting(start)), integer(Integer.XOR, RUNNING, lanes)
        )

    def _body(self, block: Block, arithmetic: VectorArithmetic) -> None:
        flow, live = self._flow, self._flow.live_in(block)
        arithmetic.live_elsewhere = block.live_elsewhere
        for place, address in enumerate(block.addresses):
            instruction = flow.code[address]
            if instruction.opcode not in ARITHMETIC:
                arithmetic.finish(live[place])
            elif flow.writes[address] & live[place + 1]:
                arithmetic.compute(instruction, live[place + 1])
            if instruction.opcode not in _DONE_IN_PLACE:
                self._call(instruction.opcode, self._compiled.code[address])
        arithmetic.finish(live[-1])

    def _call(self, opcode: Opcode, word: int) -> None:
        self._out.add(
            integer(Integer.MOVE, x86.RDI, _RUN),
            x86.move_word(x86.RSI, word),
            integer(Integer.MOVE, x86.RDX, RUNNING),
            x86.CLEAR_UPPER_VECTORS * (opcode is Opcode.ESCAPE),
            x86.call(MemoryOperand(_RUN, _OPERATIONS.get(opcode, len(_OPERATIONS)) * WORD_BYTES)),
        )

    def _choices(self, block: Block, arithmetic: VectorArithmetic) -> Iterator[tuple[int, bool]]:
        """Emit the comparison for each exit but the last. Yield the exit, and which outcome leads there."""
        last = self._flow.code[block.addresses[-1]]
        for number, target in enumerate(block.exits[:-1]):
            if last.opcode is Opcode.SKIP:
                skipped = arithmetic.constant(number)
                arithmetic.width.add_comparison(arithmetic.in_memory(last.a), skipped, is_less=False)
            else:
                self._compare(SlotComparison.of(last), block, arithmetic)
            yield target, last.opcode is not Opcode.JUMP_UNEQUAL

    def _compare(self, comparison: SlotComparison, block: Block, arithmetic: VectorArithmetic) -> None:
        if block.addresses.start in self._repeated:
            self._out.add(integer(Integer.MOVE, CHOSEN, self._on_stack(comparison)))
            return
        a, b, is_less = comparison
        arithmetic.width.add_comparison(arithmetic.in_memory(a), arithmetic.in_memory(b), is_less=is_less)
        if comparison in self._kept_comparisons and arithmetic is self._all_lanes:
            self._out.add(integer(Integer.MOVE_INTO_PLACE, CHOSEN, self._on_stack(comparison)))

    def _count_backward_jump(self, start: int, target: int) -> None:
        if self._edges_passed(start) != self._edges_passed(target):
            raise UnsupportedError("The bytecode has a loop that lies partly in a zone.")
        self._out.add(with_number(WithNumber.ADD, _JUMPS_LEFT, -1))
        self._out.refer(IF_ZERO, self._flow.end)

    # All lanes at once

    def _block(self, start: int) -> None:
        out, block, bypass = self._out, self._blocks[start], self._bypasses[start]
        out.place(start)
        if start in self._stack or max(block.sources, default=-1) >= start:
            out.add(integer(Integer.OR, RUNNING, self._waiting(start)))
            if self._flow.is_in_a_loop(start):
                out.add(with_number(WithNumber.MOVE, self._waiting(start), 0))
        opcodes = {self._flow.code[address].opcode for address in block.addresses}
        if bypass - start > _SHORT_BLOCK_INSTRUCTIONS or opcodes - _DONE_IN_PLACE:
            out.add(integer(Integer.TEST, RUNNING, RUNNING))
            out.refer(IF_ZERO, bypass)
        self._body(block, self._all_lanes)
        for target, outcome in self._choices(block, self._all_lanes):
            out.add(
                with_number(WithNumber.XOR, CHOSEN, -1) * (not outcome), integer(Integer.AND, CHOSEN, RUNNING)
            )
            self._send(CHOSEN, target)
        goes_back = block.exits[0] <= start
        if goes_back or block.exits[-1] != block.addresses.stop:
            self._send(RUNNING, block.exits[-1])
        if goes_back:
            self._count_backward_jump(start, block.exits[0])
            out.add(with_number(WithNumber.COMPARE, self._waiting(block.exits[0]), 0))
            out.refer(IF_NOT_ZERO, block.exits[0])

    # One lane at a time

    def _zone(self, starts: Sequence[int]) -> None:
        """Within a zone, the label of a block or of a way out is the zone's address and its own."""
        out, zone = self._out, starts[0]
        out.place(zone)
        self._send(RUNNING, zone)
        entries = [start for start in starts if start in self._stack]
        out.add(with_number(WithNumber.MOVE, _LANES_LEFT, 0))
        out.add(*(integer(Integer.OR, _LANES_LEFT, self._waiting(start)) for start in entries))
        out.place((zone, "next lane"))
        out.add(
            integer(Integer.MOVE, RUNNING, _LANES_LEFT),
            integer(Integer.ADDRESS, SCRATCH, MemoryOperand(_LANES_LEFT, -1)),
            integer(Integer.AND, _LANES_LEFT, SCRATCH),
            integer(Integer.XOR, RUNNING, _LANES_LEFT),
        )
        out.refer(IF_ZERO, (zone, "done"))
        for start in entries[1:]:
            out.add(integer(Integer.TEST, RUNNING, self._waiting(start)))
            out.refer(IF_NOT_ZERO, (zone, start))
        for start in starts:
            self._block_in_zone(zone, start)
        for target in sorted({to for start in starts for to in self._blocks[start].exits if to > starts[-1]}):
            out.place((zone, target))
            self._send(RUNNING, target)
            out.refer(ALWAYS, (zone, "next lane"))
        out.place((zone, "done"))

    def _block_in_zone(self, zone: int, start: int) -> None:
        out, block = self._out, self._blocks[start]
        out.place((zone, start))
        self._body(block, self._one_lane)
        if block.exits[0] <= start:
            self._count_backward_jump(start, block.exits[0])
        for target, outcome in self._choices(block, self._one_lane):
            out.refer(IF_NOT_ZERO if outcome else IF_ZERO, (zone, target))
        out.refer(ALWAYS, (zone, block.exits[-1]))
