"""Translates bytecode into one LLVM function, an `Entry` of native/machine.h, which runs 16 packets at once.

Each basic block has a set of lanes that *wait* at it. The blocks follow one another by address: each runs for
the lanes that wait, and hands them on to its exits. So lanes part at jumps and meet again, and a backward
jump is taken as soon as any lane wants it, just as in the interpreter. Lanes go through a zone one at a
time and in order, so a zone is ordinary code for one lane, inside a loop over the lanes.

A program cannot reach memory that is not its own, whatever its bytecode is:
  - nothing of a tenant's gets into the text but numbers;
  - the function itself touches only slots, and any number of 16 bits names one;
  - for all else it calls the interpreter's own operations, which make their own checks;
  - backward jumps are counted, so the function ends.
"""

import functools
import itertools
import operator
from bisect import bisect_right
from collections.abc import Sequence

from tasuki.emulator.engine.bytecode import LIMIT
from tasuki.emulator.engine.codegen.program import Compiled
from tasuki.emulator.engine.jit.flow import Flow
from tasuki.emulator.engine.jit.function import Function
from tasuki.emulator.engine.jit.instructions import BlockCode, is_a_call
from tasuki.errors import UnsupportedError

# LLVM takes some seconds for this many.
_MOST_INSTRUCTIONS = 30_000
_MOST_BACKWARD_JUMPS = 1 << 24
# A block of no more arithmetic than this costs less than a branch round it.
_SHORT_BLOCK_INSTRUCTIONS = 3

_PREAMBLE = """\
define zeroext i1 @run(ptr %run, ptr %slots, i32 %given) nounwind "no-builtins" "no-jump-tables"="true" \
"prefer-vector-width"="512" "min-legal-vector-width"="512" "probe-stack"="inline-asm" {"""


class TooLargeError(UnsupportedError):
    """The code is sound, but LLVM would take too long over it."""


def translate(compiled: Compiled) -> str:
    """Returns LLVM IR. Raises `UnsupportedError` for code that must stay with the interpreter."""
    if len(compiled.code) > _MOST_INSTRUCTIONS:
        raise TooLargeError("The segment is too large to compile to machine code.")
    return _Translator(compiled).text()


class _Translator:
    def __init__(self, compiled: Compiled) -> None:
        self._compiled, self._flow, self._out = compiled, Flow(compiled), Function()
        self._blocks = self._flow.blocks
        # A program that makes copies is given one packet at a time, so all of it is treated as a zone.
        self._zone_edges = [0, self._flow.end] if compiled.fork_words else list(compiled.zones)
        self._shared_slots = functools.reduce(operator.or_, (block.live for block in self._blocks.values()))
        self._bypasses = self._find_bypasses()

    def text(self) -> str:
        out = self._out
        self._arrive()
        for edges_passed, group in itertools.groupby(list(self._blocks)[:-1], self._edges_passed):
            if edges_passed % 2:
                self._zone(list(group))
            else:
                for start in group:
                    self._block(start)
        out.place(f"at{self._flow.end}")
        return "\n".join([_PREAMBLE, *out.lines, "ret i1 true", "endless:", "ret i1 false", "}"])

    def _edges_passed(self, address: int) -> int:
        """Return an odd number inside a zone."""
        return bisect_right(self._zone_edges, address)

    def _find_bypasses(self) -> dict[int, int]:
        """Return where to go on from each block if no lane waits there: past all that only it leads to."""
        loops = [range(to, at + 1) for at, block in self._blocks.items() for to in block.exits if to <= at]
        bypasses: dict[int, int] = {}
        for start, onward in reversed(list(itertools.pairwise(self._blocks))):
            # Within a loop, lanes may have been waiting at a later block since an earlier round.
            is_in_a_loop = any(start in loop for loop in loops)
            while not is_in_a_loop and onward in bypasses and min(self._blocks[onward].sources) >= start:
                onward = bypasses[onward]
            if not self._edges_passed(start) % 2:
                bypasses[start] = onward
        return bypasses

    def _arrive(self) -> None:
        out, flow = self._out, self._flow
        for name in ("backward_jumps", "lanes_left", *(f"waiting{start}" for start in self._blocks)):
            out.lines += (f"%{name} = alloca i64", f"store i64 0, ptr %{name}")
        self._send(out.let("zext i32 %given to i64"), 0)
        for slot in range(LIMIT + 1, self._compiled.variable_count):
            if flow.set_of([slot]) & self._blocks[0].live:
                out.store(slot, 0)

    def _send(self, lanes: str, start: int) -> None:
        out = self._out
        waiting = out.let(f"load i64, ptr %waiting{start}")
        out.do(f"store i64 {out.let(f'or i64 {waiting}, {lanes}')}, ptr %waiting{start}")

    def _take_waiting(self, start: int) -> str:
        lanes = self._out.let(f"load i64, ptr %waiting{start}")
        self._out.do(f"store i64 0, ptr %waiting{start}")
        return lanes

    def _count_backward_jump(self) -> None:
        out = self._out
        count = out.let(f"add i64 {out.let('load i64, ptr %backward_jumps')}, 1")
        out.do(f"store i64 {count}, ptr %backward_jumps")
        out.jump_if(out.let(f"icmp ugt i64 {count}, {_MOST_BACKWARD_JUMPS}"), "endless")

    def _block(self, start: int) -> None:
        out, block = self._out, self._blocks[start]
        out.place(f"at{start}")
        lanes, code = self._take_waiting(start), self._flow.code[start : block.addresses.stop]
        if self._bypasses[start] - start > _SHORT_BLOCK_INSTRUCTIONS or any(map(is_a_call, code)):
            out.jump_if(out.let(f"icmp eq i64 {lanes}, 0"), f"at{self._bypasses[start]}")
        conditions = BlockCode(out, self._compiled, self._flow, lanes, self._shared_slots).emit(block)
        for condition, target in zip(conditions, block.exits, strict=False):
            leaving = out.let(f"and i64 {lanes}, {out.lanes_where(condition)}")
            self._send(leaving, target)
            lanes = out.let(f"xor i64 {lanes}, {leaving}")
        self._send(lanes, block.exits[-1])
        if (target := block.exits[0]) <= start:
            self._check_loop(start, target)
            self._count_backward_jump()
            out.jump_if(out.let(f"icmp ne i64 {out.let(f'load i64, ptr %waiting{target}')}, 0"), f"at{target}")

    def _check_loop(self, start: int, target: int) -> None:
        if self._edges_passed(start) != self._edges_passed(target):
            raise UnsupportedError("The bytecode has a loop that lies partly in a zone.")

    def _zone(self, starts: Sequence[int]) -> None:
        out, first, last = self._out, starts[0], starts[-1]
        out.place(f"at{first}")
        entries = [start for start in starts if start == 0 or min(self._blocks[start].sources) < first]
        waiting = {start: self._take_waiting(start) for start in entries}
        everyone = functools.reduce(lambda a, b: out.let(f"or i64 {a}, {b}"), waiting.values(), "0")
        out.do(f"store i64 {everyone}, ptr %lanes_left")
        out.place(next_lane := f"next_lane{first}")
        left = out.let("load i64, ptr %lanes_left")
        out.jump_if(out.let(f"icmp eq i64 {left}, 0"), f"after{first}")
        out.lane = out.let(f"call i64 @llvm.cttz.i64(i64 {left}, i1 false)")
        lanes = out.let(f"shl i64 1, {out.lane}")
        out.do(f"store i64 {out.let(f'xor i64 {left}, {lanes}')}, ptr %lanes_left")
        for start in entries[1:]:
            out.jump_if(out.let(f"icmp ne i64 {out.let(f'and i64 {waiting[start]}, {lanes}')}, 0"), f"to{start}in{first}")
        out.do(f"br label %to{(entries or starts)[0]}in{first}")
        for start in starts:
            self._block_in_zone(start, first, lanes)
        for target in sorted({to for start in starts for to in self._blocks[start].exits if to > last}):
            out.place(f"to{target}in{first}")
            self._send(lanes, target)
            out.do(f"br label %{next_lane}")
        out.lane = None
        out.place(f"after{first}")

    def _block_in_zone(self, start: int, zone: int, lanes: str) -> None:
        out, block = self._out, self._blocks[start]
        out.place(f"to{start}in{zone}")
        conditions = BlockCode(out, self._compiled, self._flow, lanes, shared=0).emit(block)
        if block.exits[0] <= start:
            self._check_loop(start, block.exits[0])
            self._count_backward_jump()
        for condition, target in zip(conditions, block.exits, strict=False):
            out.jump_if(condition, f"to{target}in{zone}")
        out.do(f"br label %to{block.exits[-1]}in{zone}")
