"""Writes the text of one LLVM function. llvmlite's own builder takes longer than LLVM does to compile."""

import itertools

from tasuki.emulator.engine._native import LANES

Operand = str | int
"""The name of a value, or a constant. It is a 64-bit word in each lane that the code works on."""

_VECTOR = f"<{LANES} x i64>"
_LANE_BITS = "<" + ", ".join(f"i64 {1 << lane}" for lane in range(LANES)) + ">"


class Function:
    """Code works on all lanes at once, or while `lane` names a lane's number, on that alone.

    A *set of lanes* is one 64-bit word, with a bit for each.
    """

    def __init__(self) -> None:
        self.lines: list[str] = []
        self.lane: str | None = None
        self._numbers = itertools.count()

    def do(self, instruction: str) -> None:
        self.lines.append(instruction)

    def let(self, instruction: str) -> str:
        """Adds an instruction, and returns the name of its result."""
        name = f"%v{next(self._numbers)}"
        self.lines.append(f"{name} = {instruction}")
        return name

    # Control

    def place(self, label: str) -> None:
        """After a branch, the `br` here starts a nameless block, which nothing reaches and LLVM drops."""
        self.lines += (f"br label %{label}", f"{label}:")

    def jump_if(self, condition: str, label: str) -> None:
        following = f"on{next(self._numbers)}"
        self.lines += (f"br i1 {condition}, label %{label}, label %{following}", f"{following}:")

    # Operands

    def op(self, operator: str, a: Operand, b: Operand) -> Operand:
        if b == 0 and operator not in ("and", "mul"):
            return a
        return self.let(f"{operator} {self._typed(a)}, {self._text(b)}")

    def compare(self, predicate: str, a: Operand, b: Operand) -> str:
        """Returns a condition, which has one bit in each lane."""
        return self.let(f"icmp {predicate} {self._typed(a)}, {self._text(b)}")

    def select(self, condition: str, then: Operand, otherwise: Operand) -> str:
        kind = "i1" if self.lane else f"<{LANES} x i1>"
        return self.let(f"select {kind} {condition}, {self._typed(then)}, {self._typed(otherwise)}")

    def load(self, slot: int) -> str:
        return self.let(f"load {'i64' if self.lane else _VECTOR}, ptr {self._address(slot)}, align 8")

    def store(self, slot: int, word: Operand) -> None:
        self.do(f"store {self._typed(word)}, ptr {self._address(slot)}, align 8")

    # Sets of lanes

    def lanes_where(self, condition: str) -> str:
        return self.let(f"zext i{LANES} {self.let(f'bitcast <{LANES} x i1> {condition} to i{LANES}')} to i64")

    def is_among(self, lanes: str) -> str:
        """Returns a condition that holds in these lanes."""
        first = self.let(f"insertelement {_VECTOR} zeroinitializer, i64 {lanes}, i64 0")
        each = self.let(f"shufflevector {_VECTOR} {first}, {_VECTOR} poison, <{LANES} x i32> zeroinitializer")
        return self.compare("ne", self.op("and", each, _LANE_BITS), 0)

    def _address(self, slot: int) -> str:
        return self.let(f"getelementptr [{LANES} x i64], ptr %slots, i64 {slot}, i64 {self.lane or 0}")

    def _text(self, word: Operand) -> str:
        return f"splat (i64 {word})" if isinstance(word, int) and not self.lane else str(word)

    def _typed(self, word: Operand) -> str:
        return f"{'i64' if self.lane else _VECTOR} {self._text(word)}"
