"""Unbounded integers on a machine of 64-bit words.

Nothing is computed at its full width. A caller asks for a *window* of a value: up to 64 bits, from any
position, of its infinite two's complement form. Each operator works out which windows it needs of its
operands, so `(a + b) & 0xFF` is one instruction, and a slice of an IPv6 address reads one word.

An operation with no cheap form, such as the upper words of a product, falls back on Python's integers.
"""

from collections.abc import Iterator
from functools import partial, reduce

from tasuki.emulator.engine.bytecode import ZERO, Assembler, Label, Opcode
from tasuki.emulator.engine.codegen.values import (
    TESTS,
    AppliedOperator,
    Number,
    Piece,
    StoredField,
    Value,
    apply,
    fits_signed,
    fits_unsigned,
    in_words,
)
from tasuki.emulator.engine.memory import WORD_BITS, WORD_MASK, words_for
from tasuki.p4 import apply_operator
from tasuki.p4.limits import MAX_VALUE_BITS

_WIDEST_UNROLLED_BITS = 1024
_MOST_TEMPORARIES_KEPT = 4096
_INSTRUCTIONS_FOR_A_PART = 100
"""About how many run in the time that Python takes for one part of a value."""
_BITWISE = {"&": Opcode.AND, "|": Opcode.OR, "^": Opcode.XOR}
_WRAPPING = {"+": Opcode.ADD, "-": Opcode.SUBTRACT, "*": Opcode.MULTIPLY}
_UNSIGNED = {"/": Opcode.DIVIDE, "%": Opcode.MODULO, ">>": Opcode.SHIFT_RIGHT}


class BytecodeArithmetic:
    """Emits the code for values. Windows are remembered until `forget`, so shared parts run once."""

    def __init__(self, code: Assembler) -> None:
        self._code = code
        self._known: dict[tuple[Value, int, int], int] = {}

    def forget(self) -> None:
        """To be called wherever a slot may have changed, or control may arrive from elsewhere."""
        self._known.clear()
        self._code.release_temporaries()

    def window(self, value: Value, low: int = 0, bits: int = WORD_BITS) -> int:
        """Returns a slot that holds `value >> low` cut to `bits`.

        It may be a field's own slot, so never write to it.
        """
        key = (value, low, bits)
        if (slot := self._known.get(key)) is None:
            known, used = len(self._known), self._code.temporaries_used
            slot = self._window(value, low, bits, None)
            if _MOST_TEMPORARIES_KEPT < self._code.temporaries_used > used + 1:
                # A huge statement would run out of slots, so from here on only results are kept.
                self._rewind(known, used)
                slot = self._code.move(self._code.temporaries(), slot)
            self._known[key] = slot
        return slot

    def assign(self, target: StoredField, value: Value) -> None:
        """Wraps the value to the target's width."""
        self._store(target, value)
        self.forget()

    def jump_unless(self, condition: Value, to: Label) -> None:
        self._jump(condition, to, when=False)
        self.forget()

    def put(self, piece: Piece) -> None:
        """Appends a piece to the output."""
        self._code.emit(Opcode.PUT_SLICE, 0, piece.slot, WORD_BITS - piece.shift - piece.bits, piece.bits)

    def _store(self, target: StoredField, value: Value) -> None:
        if value == target:
            return
        if isinstance(value, AppliedOperator) and value.operator == "?":
            for arm in self._arms(value):
                self._store(target, arm)
        elif len(target.pieces) > 1 and _shares_slots(target, value):
            copy = in_words(self._code.temporaries(words_for(target.bits)), target.bits)
            self._store(copy, value)
            self._store(target, copy)
        else:
            for low, piece in target.placed():
                if piece.alone:
                    self._into(piece.slot, value, low, piece.bits)
                else:
                    self._code.emit(
                        Opcode.DEPOSIT, piece.slot, self.window(value, low), piece.shift, piece.bits
                    )

    def _rewind(self, known: int, used: int) -> None:
        """Forgets the latest windows. Later code cannot use those of code that may be jumped over."""
        while len(self._known) > known:
            self._known.popitem()
        self._code.release_temporaries(used)

    def _arms(self, choice: AppliedOperator) -> Iterator[Value]:
        """Has the caller emit code for each arm of a `?`. Only one runs, as segments have long chains."""
        condition, then, otherwise = choice.operands
        second, after = Label(), Label()
        self._jump(condition, second, when=False)
        known, used = len(self._known), self._code.temporaries_used
        yield then
        self._rewind(known, used)
        self._code.jump(after)
        self._code.place(second)
        yield otherwise
        self._rewind(known, used)
        self._code.place(after)

    def _jump(self, condition: Value, to: Label, *, when: bool) -> None:
        """Jumps where the condition's truth is `when`, looking at no more of it than it must."""
        if type(condition) is Number:
            if bool(condition.value) == when:
                self._code.jump(to)
            return
        operator, operands = (
            (condition.operator, condition.operands)
            if type(condition) is AppliedOperator
            else ("", (condition,))
        )
        a, b = operands[0], operands[-1]
        match operator:
            case "not":
                self._jump(a, to, when=not when)
            case "==" | "!=" if type(b) is Number and not b.value:
                self._jump(a, to, when=when == (operator == "!="))
            case "and" | "or":
                settling, after = operator == "or", Label()
                self._jump(a, to if settling == when else after, when=settling)
                known, used = len(self._known), self._code.temporaries_used
                self._jump(b, to, when=when)
                self._rewind(known, used)
                self._code.place(after)
            case "==" | "!=" if fits_unsigned(a) and fits_unsigned(b):
                opcode = Opcode.JUMP_EQUAL if when == (operator == "==") else Opcode.JUMP_UNEQUAL
                self._code.jump(to, opcode, self.window(a), self.window(b))
            case "<" if type(b) is Number and b.value > 0:
                self._jump(apply("<=", a, b.value - 1), to, when=when)
            case "<=" if fits_unsigned(a) and fits_unsigned(b) and not when:
                self._code.jump(to, Opcode.JUMP_LESS, self.window(b), self.window(a))
            case _:
                self._code.jump(
                    to, Opcode.JUMP_UNEQUAL if when else Opcode.JUMP_EQUAL, self._nonzero(condition), ZERO
                )

    def _into(self, slot: int, value: Value, low: int, bits: int) -> int:
        return self._code.move(slot, self._window(value, low, bits, slot))

    def _emit(self, opcode: Opcode, a: int, b: int, bits: int = WORD_BITS, into: int | None = None) -> int:
        return self._code.emit(opcode, self._code.temporaries() if into is None else into, a, b, bits)

    def _window(self, value: Value, low: int, bits: int, into: int | None) -> int:
        """`into` may be an operand's slot, so it is written only once the operands have been read."""
        if isinstance(value, Number):
            word = value.value >> low if low >= 0 else value.value << min(-low, WORD_BITS)
            return self._code.constant(word & (1 << bits) - 1)
        if low + bits <= 0 or (low >= value.bits and not value.signed):
            return ZERO
        if low < 0:
            return self._emit(Opcode.SHIFT_LEFT, self.window(value), self._code.constant(-low), bits, into)
        if isinstance(value, StoredField):
            return self._read(value, low, bits, into)
        if value.operator in TESTS:
            return self._truth(value, into)
        slot = self._bit_by_bit(value, low, bits, into)
        if slot is None:
            slot = (self._upper(value, low, bits, into)) if low else self._lowest(value, bits, into)
        return self._escape(value, low, bits) if slot is None else slot

    def _read(self, stored: StoredField, low: int, bits: int, into: int | None) -> int:
        """A window lies in one piece, or runs on into the bottom of the next."""
        number, skipped = stored.find(low) if low else (0, 0)
        piece = stored.pieces[number]
        if (held := piece.bits - skipped) > bits:
            held = bits
        shift = self._code.constant(piece.shift + skipped)
        if held == bits or number + 1 == len(stored.pieces):
            whole = piece.alone and held == piece.bits
            return piece.slot if whole else self._emit(Opcode.SHIFT_RIGHT, piece.slot, shift, held, into)
        above = stored.pieces[number + 1]
        word = self._emit(Opcode.SHIFT_RIGHT, piece.slot, shift, held, None if into == above.slot else into)
        return self._code.emit(Opcode.DEPOSIT, word, above.slot, held, min(above.bits, bits - held))

    def _bit_by_bit(self, value: AppliedOperator, low: int, bits: int, into: int | None) -> int | None:
        """Operators whose every window is made from one window of each operand."""
        a, b = value.operands[0], value.operands[-1]
        match value.operator:
            case "&" if type(b) is Number and _is_all_ones(kept := b.value >> low & (1 << bits) - 1):
                return self._window(a, low, kept.bit_length(), into) if kept else ZERO
            case "&" | "|" | "^":
                return self._emit(
                    _BITWISE[value.operator], self.window(a, low), self.window(b, low), bits, into
                )
            case "~":
                return self._emit(Opcode.XOR, self.window(a, low), self._code.constant(WORD_MASK), bits, into)
            case "<<" | ">>" if type(b) is Number and value.bits < MAX_VALUE_BITS:
                return self._window(a, low + b.value if value.operator == ">>" else low - b.value, bits, into)
            case "?":
                chosen = self._code.temporaries() if into is None else into
                for arm in self._arms(value):
                    self._into(chosen, arm, low, bits)
                return chosen
        return None

    def _lowest(self, value: AppliedOperator, bits: int, into: int | None) -> int | None:
        a, b = value.operands
        if value.operator in _WRAPPING:
            opcode = _WRAPPING[value.operator]
        elif value.operator in _UNSIGNED and fits_unsigned(a) and fits_unsigned(b):
            opcode = _UNSIGNED[value.operator]
        elif value.operator == "<<" and fits_unsigned(b):
            opcode = Opcode.SHIFT_LEFT
        elif value.operator == ">>" and fits_signed(a) and fits_unsigned(b):
            opcode = Opcode.SHIFT_SIGNED
        else:
            return None
        return self._emit(opcode, self.window(a), self.window(b), bits, into)

    def _upper(self, value: AppliedOperator, low: int, bits: int, into: int | None) -> int | None:
        if fits_unsigned(value) or fits_signed(value):
            opcode = Opcode.SHIFT_SIGNED if value.signed else Opcode.SHIFT_RIGHT
            return self._emit(
                opcode, self.window(value), self._code.constant(min(low, WORD_BITS)), bits, into
            )
        if value.operator not in ("+", "-") or low > _WIDEST_UNROLLED_BITS:
            return None
        a, b = value.operands
        below = (1 << low) - 1
        # A sum carries where a's lower bits pass what b's leave room for, and a difference borrows.
        if value.operator == "+":
            carry = self._less(apply("&", apply("~", b), below), apply("&", a, below))
        else:
            carry = self._less(apply("&", a, below), apply("&", b, below))
        opcode = _WRAPPING[value.operator]
        return self._emit(
            opcode, self._emit(opcode, self.window(a, low), self.window(b, low)), carry, bits, into
        )

    def _truth(self, value: AppliedOperator, into: int | None) -> int:
        a, b = value.operands[0], value.operands[-1]
        if max(a.bits, b.bits) > _WIDEST_UNROLLED_BITS:
            return self._escape(value, 0, 1)
        match value.operator:
            case "==" | "!=":
                opcode = Opcode.EQUAL if value.operator == "==" else Opcode.UNEQUAL
                if fits_unsigned(a) and fits_unsigned(b):
                    return self._emit(opcode, self.window(a), self.window(b), into=into)
                return self._emit(opcode, self._nonzero(apply("^", a, b)), ZERO, into=into)
            case "<" | ">":
                return self._less(a, b) if value.operator == "<" else self._less(b, a)
            case "<=" | ">=":
                opposite = self._less(b, a) if value.operator == "<=" else self._less(a, b)
                return self._emit(Opcode.EQUAL, opposite, ZERO, into=into)
            case "not":
                return self._emit(Opcode.EQUAL, self._nonzero(a), ZERO, into=into)
            case connective:
                opcode = Opcode.AND if connective == "and" else Opcode.OR
                return self._emit(opcode, self._bit(a), self._bit(b), into=into)

    def _bit(self, value: Value) -> int:
        word = self._nonzero(value)
        return word if value.bits <= 1 and not value.signed else self._emit(Opcode.UNEQUAL, word, ZERO)

    def _nonzero(self, value: Value) -> int:
        """A word that is 0 only if the value is."""
        if value.bits > _WIDEST_UNROLLED_BITS:
            return self._escape(apply("!=", value, 0), 0, 1)
        if value.bits + value.signed <= WORD_BITS:
            return self.window(value)
        lows = range(0, value.bits + value.signed, WORD_BITS)
        return reduce(partial(self._emit, Opcode.OR), [self.window(value, low) for low in lows])

    def _less(self, a: Value, b: Value) -> int:
        """Emits `a < b` word by word from the lowest. Each word that differs overrules the lower words."""
        signed = a.signed or b.signed
        lows = range(0, max(a.bits, b.bits, 1) + signed, WORD_BITS)
        result = self._code.temporaries()
        for low in lows:
            x, y = self.window(a, low), self.window(b, low)
            if signed and low == lows[-1]:
                sign = self._code.constant(1 << WORD_BITS - 1)
                x, y = self._emit(Opcode.XOR, x, sign), self._emit(Opcode.XOR, y, sign)
            if low:
                self._emit(
                    Opcode.MOVE_IF, self._emit(Opcode.LESS, x, y), self._emit(Opcode.XOR, x, y), into=result
                )
            else:
                self._emit(Opcode.LESS, x, y, into=result)
        return result

    def _escape(self, value: Value, low: int, bits: int) -> int:
        """Hands the fields to Python end to end, by way of the output."""
        for stored in reversed(_fields_in(value)):
            for piece in reversed(stored.pieces):
                self.put(piece)
        parts = _parts_of(value)
        number = self._code.escape(_WindowInPython(parts, low, bits), _INSTRUCTIONS_FOR_A_PART * len(parts))
        return self._emit(Opcode.ESCAPE, 0, number)


def _is_all_ones(mask: int) -> bool:
    return mask & mask + 1 == 0


def _shares_slots(target: StoredField, value: Value) -> bool:
    written = {piece.slot for piece in target.pieces}
    return any(piece.slot in written for stored in _fields_in(value) for piece in stored.pieces)


def _fields_in(value: Value) -> list[StoredField]:
    return [part for part in _parts_of(value) if isinstance(part, StoredField)]


def _parts_of(value: Value) -> list[Value]:
    """List each part of a value once, operands first.

    A saturating cast uses its operand three times, so a walk of the value as a tree would never end.
    """
    finished: dict[Value, None] = {}
    pending = [value]
    while pending:
        part = pending[-1]
        operands = part.operands if isinstance(part, AppliedOperator) and part not in finished else ()
        if unfinished := [operand for operand in operands if operand not in finished]:
            pending += reversed(unfinished)
        else:
            finished[pending.pop()] = None
    return list(finished)


class _WindowInPython:
    """Works out a window of a value from its fields, which it is handed end to end.

    The value is kept as a flat list of steps, so that neither running nor pickling it recurses.
    """

    def __init__(self, parts: list[Value], low: int, bits: int) -> None:
        place = {part: position for position, part in enumerate(parts)}
        self._low, self._bits = low, bits
        self._constants = [part.value if isinstance(part, Number) else 0 for part in parts]
        self._fields = [(place[part], part.bits) for part in parts if isinstance(part, StoredField)]
        self._steps = [
            (place[part], part.operator, [place[operand] for operand in part.operands])
            for part in parts
            if isinstance(part, AppliedOperator)
        ]

    def __call__(self, packed: bytes) -> int:
        values = self._constants.copy()
        rest = int.from_bytes(packed, "big") >> -sum(bits for _, bits in self._fields) % 8
        for position, bits in self._fields:
            rest, values[position] = divmod(rest, 1 << bits)
        for position, operator, operands in self._steps:
            values[position] = apply_operator(operator, *[values[operand] for operand in operands])
        return values[-1] >> self._low & (1 << self._bits) - 1
