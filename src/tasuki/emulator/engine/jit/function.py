"""Writes the text of one LLVM function. llvmlite's own builder takes longer than LLVM does to compile."""

import itertools

Operand = str | int
"""The name of a value, or a constant. Unless a method says otherwise, it is a 64-bit word."""

FAULT = "fault"
"""The label at which a packet is given up."""


class Function:
    def __init__(self) -> None:
        self.lines: list[str] = []
        self._numbers = itertools.count()

    def do(self, instruction: str) -> None:
        self.lines.append(instruction)

    def let(self, instruction: str) -> str:
        """Adds an instruction, and returns the name of its result."""
        name = f"%v{next(self._numbers)}"
        self.lines.append(f"{name} = {instruction}")
        return name

    def op(self, operator: str, a: Operand, b: Operand) -> str:
        return self.let(f"{operator} i64 {a}, {b}")

    def compare(self, predicate: str, a: Operand, b: Operand) -> str:
        """Returns a condition, which has one bit."""
        return self.let(f"icmp {predicate} i64 {a}, {b}")

    def select(self, condition: str, then: Operand, otherwise: Operand) -> str:
        return self.let(f"select i1 {condition}, i64 {then}, i64 {otherwise}")

    def at(self, pointer: str, offset: Operand, unit: str = "i64") -> str:
        """Returns the pointer, moved on by so many units."""
        return self.let(f"getelementptr {unit}, ptr {pointer}, i64 {offset}")

    def load(self, pointer: str, kind: str = "i64") -> str:
        return self.let(f"load {kind}, ptr {pointer}")

    def store(self, pointer: str, word: Operand) -> None:
        self.do(f"store i64 {word}, ptr {pointer}")

    def add_to(self, pointer: str, amount: Operand) -> None:
        self.store(pointer, self.op("add", self.load(pointer), amount))

    def load_byte(self, pointer: str) -> str:
        return self.let(f"zext i8 {self.load(pointer, 'i8')} to i64")

    def store_byte(self, pointer: str, word: Operand) -> None:
        self.do(f"store i8 {self.let(f'trunc i64 {word} to i8')}, ptr {pointer}")

    def load_big_endian(self, pointer: str) -> str:
        return self._swapped(self.let(f"load i64, ptr {pointer}, align 1"))

    def store_big_endian(self, pointer: str, word: Operand) -> None:
        self.do(f"store i64 {self._swapped(word)}, ptr {pointer}, align 1")

    def require(self, condition: str) -> None:
        """Goes on only where the condition holds."""
        label = f"fine{next(self._numbers)}"
        self.do(f"br i1 {condition}, label %{label}, label %{FAULT}")
        self.do(f"{label}:")

    def _swapped(self, word: Operand) -> str:
        return self.let(f"call i64 @llvm.bswap.i64(i64 {word})")
