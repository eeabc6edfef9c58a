"""Translates the instructions of one basic block.

Slots lie in memory, as they do for the interpreter. A block keeps the values that it computes in registers,
and stores only those that something else will read. Any instruction but arithmetic is a call into native/.
"""

from tasuki.emulator.engine.bytecode import Instruction, Opcode
from tasuki.emulator.engine.codegen.program import Compiled
from tasuki.emulator.engine.jit.flow import JUMPS, Block, Flow
from tasuki.emulator.engine.jit.function import Function, Operand
from tasuki.emulator.engine.memory import WORD_BITS, WORD_MASK

_OPERATORS = {
    Opcode.ADD: "add",
    Opcode.SUBTRACT: "sub",
    Opcode.MULTIPLY: "mul",
    Opcode.AND: "and",
    Opcode.OR: "or",
    Opcode.XOR: "xor",
}
_SHIFTS = {Opcode.SHIFT_LEFT: "shl", Opcode.SHIFT_RIGHT: "lshr", Opcode.SHIFT_SIGNED: "ashr"}
_COMPARISONS = {Opcode.EQUAL: "eq", Opcode.UNEQUAL: "ne", Opcode.LESS: "ult"}
_JUMP_PREDICATES = dict(zip(JUMPS, _COMPARISONS.values(), strict=True))
_ARITHMETIC = {*_OPERATORS, *_SHIFTS, *_COMPARISONS, Opcode.MOVE_IF, Opcode.DEPOSIT}
_CONTROL = {*JUMPS, Opcode.SKIP, Opcode.END}
# The members of `Operations` in native/machine.h. The one after these does any other instruction.
_OPERATIONS = {Opcode.LOOKUP: 0, Opcode.TAKE: 1, Opcode.PUT: 2}


def is_a_call(instruction: Instruction) -> bool:
    return instruction.opcode not in _ARITHMETIC and instruction.opcode not in _CONTROL


class BlockCode:
    """Runs for a set of `lanes`. In the slots that are `shared`, the other lanes' words must stay."""

    def __init__(self, out: Function, compiled: Compiled, flow: Flow, lanes: str, shared: int) -> None:
        self._out, self._compiled, self._flow = out, compiled, flow
        self._lanes, self._shared = lanes, shared
        self._known: dict[int, Operand] = {}
        self._unstored: dict[int, Operand] = {}
        self._is_running: str | None = None

    def emit(self, block: Block) -> list[str]:
        """Return the condition for each of the block's exits but the last, which takes the other lanes."""
        flow, live = self._flow, self._flow.live_in(block)
        for place, address in enumerate(block.addresses):
            instruction = flow.code[address]
            if is_a_call(instruction):
                self._store(live[place])
                self._call(instruction.opcode, self._compiled.code[address])
            elif flow.writes[address] & live[place + 1]:
                self._known[instruction.d] = self._unstored[instruction.d] = self._compute(instruction)
        conditions = self._conditions(flow.code[block.addresses[-1]]) if len(block.exits) > 1 else []
        self._store(live[-1])
        return conditions

    def _read(self, slot: int) -> Operand:
        if slot not in self._known:
            constant = self._flow.constant(slot)
            self._known[slot] = self._out.load(slot) if constant is None else constant
        return self._known[slot]

    def _store(self, live: int) -> None:
        out = self._out
        for slot, word in self._unstored.items():
            if kept := live & self._flow.set_of([slot]):
                if kept & self._shared:
                    self._is_running = self._is_running or out.is_among(self._lanes)
                    word = out.select(self._is_running, word, out.load(slot))
                out.store(slot, word)
        self._unstored.clear()

    def _call(self, opcode: Opcode, word: int) -> None:
        out = self._out
        member = out.let(f"getelementptr ptr, ptr %run, i64 {_OPERATIONS.get(opcode, len(_OPERATIONS))}")
        out.do(f"call void {out.let(f'load ptr, ptr {member}')}(ptr %run, i64 {word}, i64 {self._lanes})")
        self._known.clear()
        self._is_running = None

    def _compute(self, instruction: Instruction) -> Operand:
        out, (opcode, bits, d, _, b, _), a = self._out, instruction, self._read(instruction.a)
        ones = (1 << bits) - 1
        if opcode is Opcode.DEPOSIT:
            place = ones << b % WORD_BITS & WORD_MASK
            added = out.op("and", out.op("shl", a, b % WORD_BITS), place)
            return out.op("or", out.op("and", self._read(d), WORD_MASK ^ place), added)
        if opcode is Opcode.MOVE_IF:
            return out.select(out.compare("ne", self._read(b), 0), a, self._read(d))
        if opcode in _COMPARISONS:
            return out.select(out.compare(_COMPARISONS[opcode], a, self._read(b)), 1, 0)
        if opcode in _SHIFTS:
            result = self._shift(_SHIFTS[opcode], a, self._read(b))
        else:
            result = out.op(_OPERATORS[opcode], a, self._read(b))
        return out.op("and", result, ones) if bits < WORD_BITS else result

    def _shift(self, operator: str, word: Operand, count: Operand) -> Operand:
        """LLVM leaves a shift by 64 or more undefined."""
        out = self._out
        if isinstance(count, int) and count < WORD_BITS:
            return out.op(operator, word, count)
        too_far = out.compare("uge", count, WORD_BITS)
        result = out.op(operator, word, out.select(too_far, WORD_BITS - 1, count))
        return result if operator == "ashr" else out.select(too_far, 0, result)

    def _conditions(self, last: Instruction) -> list[str]:
        if last.opcode is Opcode.SKIP:
            return [self._out.compare("eq", self._read(last.a), skipped) for skipped in range(last.b)]
        return [self._out.compare(_JUMP_PREDICATES[last.opcode], self._read(last.a), self._read(last.b))]
