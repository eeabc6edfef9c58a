"""Translates bytecode into one LLVM function, which runs one packet and returns false on a fault.

Slots become local variables, which LLVM keeps in registers, and constants become operands. Lookups and the
instructions that loop are calls into native/, so the function knows nothing of any table's rows.

A program cannot reach memory that is not its own, whatever its bytecode is:
  - nothing of a tenant's gets into the text but numbers;
  - the numbers of slots, tables and regions, and the targets of jumps, are checked here;
  - a computed address is compared with the length of its frame, output, region or varbit first, or is
    wrapped round the bank;
  - no instruction is used where LLVM leaves its result undefined, so LLVM cannot reason a check away;
  - backward jumps are counted, so the function ends.
"""

import enum
from collections.abc import Callable

from tasuki.emulator.engine._native import LANES, MAX_OUTPUT_BYTES, TABLE_BYTES
from tasuki.emulator.engine.bytecode import (
    CARRIED,
    CURSOR,
    FIRST_CONSTANT,
    LENGTH,
    LIMIT,
    NOW,
    PORT,
    ZERO,
    Instruction,
    Opcode,
)
from tasuki.emulator.engine.codegen.program import Compiled
from tasuki.emulator.engine.jit.function import FAULT, Function, Operand
from tasuki.emulator.engine.memory import WORD_BITS, WORD_BYTES, WORD_MASK
from tasuki.errors import UnsupportedError

# LLVM takes some seconds for this many. All of switch.p4 in one segment has a quarter of them.
_MOST_LINES = 150_000
_MOST_BACKWARD_JUMPS = 1 << 24
_MARKS_HEAD_BYTES = 2 * WORD_BYTES

_OPERATORS = {
    Opcode.ADD: "add",
    Opcode.SUBTRACT: "sub",
    Opcode.MULTIPLY: "mul",
    Opcode.AND: "and",
    Opcode.OR: "or",
    Opcode.XOR: "xor",
}
_DIVISIONS = {Opcode.DIVIDE: "udiv", Opcode.MODULO: "urem"}
_SHIFTS = {Opcode.SHIFT_LEFT: "shl", Opcode.SHIFT_RIGHT: "lshr", Opcode.SHIFT_SIGNED: "ashr"}
_COMPARISONS = {Opcode.EQUAL: "eq", Opcode.UNEQUAL: "ne", Opcode.LESS: "ult"}
_JUMPS = {Opcode.JUMP_EQUAL: "eq", Opcode.JUMP_UNEQUAL: "ne", Opcode.JUMP_LESS: "ult"}
_ASSISTED = (Opcode.CRC, Opcode.SUM16, Opcode.XOR32, Opcode.IDENTITY, Opcode.RANDOM, Opcode.ESCAPE)

# Without jump tables and vectors LLVM needs no data beside the code, which can then be loaded anywhere.
_PREAMBLE = """\
declare i64 @llvm.bswap.i64(i64)
define i1 @run(ptr %call) nounwind noimplicitfloat "no-builtins" "no-jump-tables"="true" \
"probe-stack"="inline-asm" {"""


class TooLargeError(UnsupportedError):
    """The code is sound, but LLVM would take too long over it."""


class _CallWord(enum.IntEnum):
    """The words of a `Call` in native/machine.h. Before these come the slots up to LIMIT."""

    INPUT = LIMIT + 1
    OUTPUT_BYTES = enum.auto()
    OUTPUT_BITS = enum.auto()
    TABLES = enum.auto()
    REGIONS = enum.auto()
    BANK_WORDS = enum.auto()
    BANK_WRAP = enum.auto()
    ASSIST = enum.auto()


def translate(compiled: Compiled) -> str:
    """Returns LLVM IR. Raises `UnsupportedError` for code that must stay with the bytecode machine."""
    return _Translator(compiled).text()


def _ones(bits: int) -> int:
    return (1 << bits) - 1


def _leading_ones(bits: int) -> int:
    return WORD_MASK ^ WORD_MASK >> bits


class _Translator:
    def __init__(self, compiled: Compiled) -> None:
        self._compiled = compiled
        self._code = [Instruction.decode(word) for word in compiled.code]
        self._out = Function()
        self._address = 0
        self._variables: dict[int, str] = {}
        self._varbits = {slots.start: slots for slots in compiled.varbits}
        self._handlers: dict[Opcode, Callable[[Instruction], None]] = {
            **dict.fromkeys(_OPERATORS, self._operate),
            **dict.fromkeys(_DIVISIONS, self._divide),
            **dict.fromkeys(_SHIFTS, self._shift),
            **dict.fromkeys(_COMPARISONS, self._compare),
            **dict.fromkeys(_JUMPS, self._jump),
            **dict.fromkeys(_ASSISTED, self._assisted),
            Opcode.END: self._end,
            Opcode.MOVE_IF: self._move_if,
            Opcode.DEPOSIT: self._deposit,
            Opcode.SKIP: self._skip,
            Opcode.LOOKUP: self._look_up,
            Opcode.FETCH: self._fetch,
            Opcode.LOAD: self._load,
            Opcode.STORE: self._store,
            Opcode.SAVE: self._transfer,
            Opcode.RESTORE: self._transfer,
            Opcode.MARK: self._mark,
            Opcode.COUNT: self._count,
            Opcode.TAKE: self._take,
            Opcode.PUT: self._put,
            Opcode.PUT_SLICE: self._put_slice,
            Opcode.PUT_PAYLOAD: self._put_payload,
        }

    def text(self) -> str:
        out, block_starts = self._out, self._block_starts()
        self._arrive()
        for address, instruction in enumerate(self._code):
            self._address = address
            if address in block_starts:
                self._start_block(address)
            self._handlers[instruction.opcode](instruction)
            if len(out.lines) > _MOST_LINES:
                raise TooLargeError("The segment is too large to compile to machine code.")
        self._start_block(len(self._code))
        self._leave()
        return "\n".join([_PREAMBLE, *self._declarations(), *out.lines, f"{FAULT}:", "ret i1 false", "}"])

    # The frame of the function

    def _declarations(self) -> list[str]:
        """`%words` is where keys and varbits are handed to native code."""
        most_words = max(
            [1, *map(len, self._compiled.varbits), *(s.key_words for s in self._compiled.shapes)]
        )
        lines = [f"%words = alloca [{most_words} x i64]"]
        for name in (*self._variables.values(), "%whole_bytes", "%odd_bits", "%backward_jumps"):
            lines += [f"{name} = alloca i64", f"store i64 0, ptr {name}"]
        return lines

    def _arrive(self) -> None:
        for slot in (PORT, LENGTH, NOW, LIMIT):
            self._write(slot, self._from_call(slot))
        # Bytecode may overwrite the slot LENGTH, so the checks keep their own copy.
        self._frame_bits = self._out.op("shl", self._from_call(LENGTH), 3)

    def _leave(self) -> None:
        for slot in (PORT, CARRIED, LIMIT):
            self._out.store(self._out.at("%call", slot), self._read(slot))
        self._publish_output_length()
        self._out.do("ret i1 true")

    def _from_call(self, word: int, kind: str = "i64") -> str:
        return self._out.load(self._out.at("%call", int(word)), kind)

    # Slots

    def _variable(self, slot: int) -> str:
        if slot == ZERO or slot >= FIRST_CONSTANT:
            raise UnsupportedError(f"The bytecode writes to constant {slot}.")
        return self._variables.setdefault(slot, f"%slot{slot}")

    def _read(self, slot: int) -> Operand:
        if slot == ZERO:
            return 0
        if slot < FIRST_CONSTANT:
            return self._out.load(self._variable(slot))
        constants, at = self._compiled.constants, (slot - FIRST_CONSTANT) * LANES
        return constants[at] if at < len(constants) else 0

    def _write(self, slot: int, word: Operand, bits: int = WORD_BITS) -> None:
        if bits < WORD_BITS:
            word = self._out.op("and", word, _ones(bits))
        self._out.store(self._variable(slot), word)

    # Arithmetic

    def _operate(self, instruction: Instruction) -> None:
        a, b = self._read(instruction.a), self._read(instruction.b)
        self._write(instruction.d, self._out.op(_OPERATORS[instruction.opcode], a, b), instruction.bits)

    def _divide(self, instruction: Instruction) -> None:
        out, a, b = self._out, self._read(instruction.a), self._read(instruction.b)
        by_zero = out.compare("eq", b, 0)
        result = out.op(_DIVISIONS[instruction.opcode], a, out.select(by_zero, 1, b))
        self._write(instruction.d, out.select(by_zero, 0, result), instruction.bits)

    def _shift(self, instruction: Instruction) -> None:
        out, a, count = self._out, self._read(instruction.a), self._read(instruction.b)
        operator = _SHIFTS[instruction.opcode]
        if isinstance(count, int) and count < WORD_BITS:
            result = out.op(operator, a, count)
        else:
            too_far = out.compare("uge", count, WORD_BITS)
            result = out.op(operator, a, out.select(too_far, WORD_BITS - 1, count))
            if instruction.opcode is not Opcode.SHIFT_SIGNED:
                result = out.select(too_far, 0, result)
        self._write(instruction.d, result, instruction.bits)

    def _compare(self, instruction: Instruction) -> None:
        a, b = self._read(instruction.a), self._read(instruction.b)
        holds = self._out.compare(_COMPARISONS[instruction.opcode], a, b)
        self._write(instruction.d, self._out.select(holds, 1, 0))

    def _move_if(self, instruction: Instruction) -> None:
        moves = self._out.compare("ne", self._read(instruction.b), 0)
        self._write(
            instruction.d, self._out.select(moves, self._read(instruction.a), self._read(instruction.d))
        )

    def _deposit(self, instruction: Instruction) -> None:
        out, shift = self._out, instruction.b % WORD_BITS
        place = _ones(instruction.bits) << shift & WORD_MASK
        kept = out.op("and", self._read(instruction.d), WORD_MASK ^ place)
        added = out.op("and", out.op("shl", self._read(instruction.a), shift), place)
        self._write(instruction.d, out.op("or", kept, added))

    # Control. After a branch LLVM starts a nameless block, which nothing reaches and which it drops.

    def _block_starts(self) -> set[int]:
        starts = set()
        for address, instruction in enumerate(self._code):
            if instruction.opcode in _JUMPS:
                starts |= {address + 1, instruction.address}
            elif instruction.opcode is Opcode.SKIP:
                starts |= set(range(address + 1, address + 2 + instruction.b))
        return starts

    def _label(self, address: int) -> str:
        return f"label %at{min(address, len(self._code))}"

    def _start_block(self, address: int) -> None:
        self._out.do(f"br {self._label(address)}")
        self._out.do(f"at{address}:")

    def _end(self, _: Instruction) -> None:
        self._out.do(f"br {self._label(len(self._code))}")

    def _jump(self, instruction: Instruction) -> None:
        out = self._out
        if instruction.address <= self._address:
            out.add_to("%backward_jumps", 1)
            out.require(out.compare("ult", out.load("%backward_jumps"), _MOST_BACKWARD_JUMPS))
        taken = out.compare(_JUMPS[instruction.opcode], self._read(instruction.a), self._read(instruction.b))
        out.do(f"br i1 {taken}, {self._label(instruction.address)}, {self._label(self._address + 1)}")

    def _skip(self, instruction: Instruction) -> None:
        following, most = self._address + 1, instruction.b
        count = self._read(instruction.a)
        self._out.do(f"switch i64 {count}, {self._label(following + most)} [")
        for skipped in range(most):
            self._out.do(f"i64 {skipped}, {self._label(following + skipped)}")
        self._out.do("]")

    # Tables

    def _look_up(self, instruction: Instruction) -> None:
        """A native `Table` starts with the function that searches it."""
        if instruction.b >= len(self._compiled.shapes):
            raise UnsupportedError(f"The bytecode looks up table {instruction.b}, which it does not have.")
        out, shape = self._out, self._compiled.shapes[instruction.b]
        self._hand_over(range(instruction.d, instruction.d + shape.key_words))
        table = out.at(self._from_call(_CallWord.TABLES, "ptr"), instruction.b * TABLE_BYTES, "i8")
        data = out.let(f"call ptr {out.load(table, 'ptr')}(ptr {table}, ptr %words)")
        self._take_back(range(instruction.d, instruction.d + shape.data_words), data)

    def _fetch(self, instruction: Instruction) -> None:
        out = self._out
        address = out.op("add", self._read(instruction.a), instruction.b)
        wrapped = out.op("and", address, self._from_call(_CallWord.BANK_WRAP))
        self._write(instruction.d, out.load(out.at(self._from_call(_CallWord.BANK_WORDS, "ptr"), wrapped)))

    # Registers and counters

    def _element(self, region: int, index: Operand, size_bytes: int) -> str:
        """Returns a pointer to an element of a region, or faults if it has none of that number."""
        if region >= len(self._compiled.regions):
            raise UnsupportedError(f"The bytecode uses region {region}, which it does not have.")
        out, regions = self._out, self._from_call(_CallWord.REGIONS, "ptr")
        start, length = (
            out.load(out.at(regions, 2 * region), "ptr"),
            out.load(out.at(regions, 2 * region + 1)),
        )
        out.require(out.compare("ult", index, out.op("udiv", length, size_bytes)))
        return out.at(start, index, f"[{size_bytes} x i8]")

    def _load(self, instruction: Instruction) -> None:
        cell = self._element(instruction.b, self._read(instruction.a), WORD_BYTES)
        self._write(instruction.d, self._out.load(cell))

    def _store(self, instruction: Instruction) -> None:
        cell = self._element(instruction.b, self._read(instruction.a), WORD_BYTES)
        self._out.store(cell, self._read(instruction.d))

    def _transfer(self, instruction: Instruction) -> None:
        out, first_word = self._out, self._read(instruction.a)
        words = self._element(instruction.b, first_word, WORD_BYTES)
        self._element(instruction.b, out.op("add", first_word, instruction.d - 1), WORD_BYTES)
        slots = range(PORT, PORT + instruction.d)
        if instruction.opcode is Opcode.RESTORE:
            self._take_back(slots, words)
            return
        for word, slot in enumerate(slots):
            out.store(out.at(words, word), self._read(slot))

    def _mark(self, instruction: Instruction) -> None:
        """See `Cells.marks`."""
        out = self._out
        head = self._element(instruction.b, 0, _MARKS_HEAD_BYTES)
        flag = self._element(instruction.b, out.op("add", self._read(instruction.a), _MARKS_HEAD_BYTES), 1)
        out.add_to(head, 1)
        out.store_byte(flag, 1)
        out.store(out.at(head, 1), 1)

    def _count(self, instruction: Instruction) -> None:
        cell = self._element(instruction.b, self._read(instruction.a), 2 * WORD_BYTES)
        self._out.add_to(cell, 1)
        self._out.add_to(self._out.at(cell, 1), self._read(instruction.d))

    # The frame and the output. Each has slack at its end, so that nine bytes can move at a time.

    def _take(self, instruction: Instruction) -> None:
        out, position, bits = self._out, self._read(instruction.a), self._read(instruction.b)
        if not isinstance(bits, int):
            slots = self._varbit(instruction.d, bits)
            self._assist(Opcode.TAKE, position, bits)
            self._take_back(slots, "%words")
            return
        self._check_length(bits)
        out.require(out.compare("ule", bits, self._frame_bits))
        out.require(out.compare("ule", position, out.op("sub", self._frame_bits, bits)))
        start = out.at(self._from_call(_CallWord.INPUT, "ptr"), out.op("lshr", position, 3), "i8")
        odd_bits = out.op("and", position, 7)
        for word, done in enumerate(range(0, bits, WORD_BITS)):
            upper = out.op("shl", out.load_big_endian(out.at(start, word)), odd_bits)
            lower = out.op("lshr", out.load_byte(out.at(start, word + 1)), out.op("sub", 8, odd_bits))
            taken = out.op("and", out.op("or", upper, lower), _leading_ones(bits - done))
            self._write(instruction.d + word, taken)

    def _put(self, instruction: Instruction) -> None:
        bits = self._read(instruction.b)
        if not isinstance(bits, int):
            self._varbit(instruction.a, bits)
            self._assist(Opcode.PUT, 0, bits)
            return
        self._check_length(bits)
        words = [self._read(instruction.a + done // WORD_BITS) for done in range(0, bits, WORD_BITS)]
        if words:
            self._append(words, bits)

    def _put_slice(self, instruction: Instruction) -> None:
        word = self._out.op("shl", self._read(instruction.a), instruction.b % WORD_BITS)
        self._append([word], instruction.bits)

    def _put_payload(self, instruction: Instruction) -> None:
        self._assist(Opcode.PUT_PAYLOAD, self._read(CURSOR), self._read(instruction.b))

    def _append(self, words: list[Operand], bits: int) -> None:
        """Appends the words' leading bits, and leaves zeros to the end of the byte.

        The output's length is kept as whole bytes and odd bits. LLVM can nearly always work the odd bits
        out, and then the shifts go.
        """
        out = self._out
        whole_bytes, odd_bits = out.load("%whole_bytes"), out.load("%odd_bits")
        out.require(out.compare("slt", whole_bytes, MAX_OUTPUT_BYTES - (len(words) - 1) * WORD_BYTES))
        start = out.at(self._from_call(_CallWord.OUTPUT_BYTES, "ptr"), whole_bytes, "i8")
        in_last_byte = out.op("and", out.load_byte(start), out.op("lshr", 0xFF00, odd_bits))
        left_over = out.op("shl", in_last_byte, WORD_BITS - 8)
        for number, word in enumerate(words):
            word = out.op("and", word, _leading_ones(bits - number * WORD_BITS))
            out.store_big_endian(
                out.at(start, number), out.op("or", left_over, out.op("lshr", word, odd_bits))
            )
            left_over = out.op("shl", out.op("shl", word, 1), out.op("sub", WORD_BITS - 1, odd_bits))
        if len(words) * WORD_BITS - bits < 7:
            out.store_byte(out.at(start, len(words)), out.op("lshr", left_over, WORD_BITS - 8))
        added = out.op("add", odd_bits, bits)
        out.add_to("%whole_bytes", out.op("lshr", added, 3))
        out.store("%odd_bits", out.op("and", added, 7))

    @staticmethod
    def _check_length(bits: int) -> None:
        if bits > MAX_OUTPUT_BYTES * 8:
            raise UnsupportedError("The bytecode moves more bits than a packet can have.")

    def _varbit(self, first_slot: int, bits: Operand) -> range:
        """Copies a varbit's slots to `%words` and returns them, or faults if they are too few for `bits`."""
        if first_slot not in self._varbits:
            raise UnsupportedError(f"The bytecode takes slot {first_slot} for a varbit, which it is not.")
        slots = self._varbits[first_slot]
        self._out.require(self._out.compare("ule", bits, len(slots) * WORD_BITS))
        self._hand_over(slots)
        return slots

    # Calls into native code

    def _assisted(self, instruction: Instruction) -> None:
        self._assist(instruction.opcode, self._read(instruction.a), instruction.b)
        self._write(instruction.d, self._out.load("%words"))
        if instruction.opcode is not Opcode.RANDOM:  # The others empty the output.
            self._out.store("%whole_bytes", 0)
            self._out.store("%odd_bits", 0)

    def _assist(self, opcode: Opcode, a: Operand, b: Operand) -> None:
        out = self._out
        self._publish_output_length()
        assist = self._from_call(_CallWord.ASSIST, "ptr")
        out.require(out.let(f"call i1 {assist}(ptr %call, i64 {opcode.value}, i64 {a}, i64 {b}, ptr %words)"))
        if opcode in (Opcode.PUT, Opcode.PUT_PAYLOAD):
            bits = self._from_call(_CallWord.OUTPUT_BITS)
            out.store("%whole_bytes", out.op("lshr", bits, 3))
            out.store("%odd_bits", out.op("and", bits, 7))

    def _publish_output_length(self) -> None:
        out = self._out
        bits = out.op("add", out.op("shl", out.load("%whole_bytes"), 3), out.load("%odd_bits"))
        out.store(out.at("%call", _CallWord.OUTPUT_BITS.value), bits)

    def _hand_over(self, slots: range) -> None:
        for word, slot in enumerate(slots):
            self._out.store(self._out.at("%words", word), self._read(slot))

    def _take_back(self, slots: range, source: str) -> None:
        for word, slot in enumerate(slots):
            self._write(slot, self._out.load(self._out.at(source, word)))
