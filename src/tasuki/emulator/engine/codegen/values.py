"""Expressions whose fields have been given slots, each with a bound on its size."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from tasuki.emulator.engine.memory import WORD_BITS
from tasuki.p4 import COMPARISONS, CONNECTIVES, Operator, apply_operator
from tasuki.p4.limits import MAX_VALUE_BITS
from tasuki.values.records import Record

TESTS = COMPARISONS | CONNECTIVES


class Piece(NamedTuple):
    """`bits` bits of a slot, from bit `shift` up. A piece that is `alone` has only zeros around it."""

    slot: int
    shift: int
    bits: int
    alone: bool


class StoredField(Record, frozen=True, eq=False):
    """A field's bits as an unsigned number, least significant piece first."""

    pieces: tuple[Piece, ...]
    bits: int
    signed = False

    def find(self, position: int) -> tuple[int, int]:
        """Which piece holds this bit, and how far up. Only the first and the last piece can be short."""
        if position < (first_bits := self.pieces[0].bits):
            return 0, position
        return divmod(position - first_bits + WORD_BITS, WORD_BITS)

    def placed(self) -> Iterator[tuple[int, Piece]]:
        """Each piece, after the position in the number of its lowest bit."""
        position = 0
        for piece in self.pieces:
            yield position, piece
            position += piece.bits


class Number(Record, frozen=True):
    value: int

    @property
    def bits(self) -> int:
        return (self.value if self.value >= 0 else ~self.value).bit_length()

    @property
    def signed(self) -> bool:
        return self.value < 0


class AppliedOperator(Record, frozen=True, eq=False):
    """The result is below 2**bits. It is at least 0, or at least -2**bits if `signed`."""

    operator: Operator
    operands: tuple["Value", ...]
    bits: int
    signed: bool


Value = StoredField | Number | AppliedOperator


def in_words(first_slot: int, bits: int = WORD_BITS) -> StoredField:
    """A number with slots of its own, least significant first."""
    if 0 < bits <= WORD_BITS:
        return StoredField((Piece(first_slot, 0, bits, True),), bits)
    lows = range(0, bits, WORD_BITS)
    pieces = (Piece(first_slot + low // WORD_BITS, 0, min(WORD_BITS, bits - low), True) for low in lows)
    return StoredField(tuple(pieces), bits)


def in_bit_string(first_slot: int, offset: int, bits: int) -> StoredField:
    """Part of a string of bits that runs from the top of one slot on through the next ones."""
    pieces = []
    end = offset + bits
    while end > offset:
        word = (end - 1) // WORD_BITS
        start = max(offset, word * WORD_BITS)
        pieces.append(Piece(first_slot + word, -end % WORD_BITS, end - start, end - start == WORD_BITS))
        end = start
    return StoredField(tuple(pieces), bits)


def in_number(first_slot: int, position: int, bits: int) -> StoredField:
    """Part of a number that is written from its lowest bit up, so a piece that starts a word clears it."""
    pieces = []
    end = position + bits
    while position < end:
        word, shift = divmod(position, WORD_BITS)
        held = min(end - position, WORD_BITS - shift)
        pieces.append(Piece(first_slot + word, shift, held, alone=shift == 0))
        position += held
    return StoredField(tuple(pieces), bits)


def fits_unsigned(value: Value) -> bool:
    return not value.signed and value.bits <= WORD_BITS


def fits_signed(value: Value) -> bool:
    return value.bits < WORD_BITS


def apply(operator: Operator, *given: Value | int) -> Value:
    return apply_to(operator, tuple([Number(each) if isinstance(each, int) else each for each in given]))


def apply_to(operator: Operator, operands: tuple[Value, ...]) -> Value:
    """Folds constants, and spells a cast to a known width in simpler operators."""
    first, last = operands[0], operands[-1]
    if type(first) is Number:
        numbers = [operand.value for operand in operands if type(operand) is Number]
        if len(numbers) == len(operands):
            return Number(apply_operator(operator, *numbers))
        if operator == "&":
            return apply("&", last, first)
        if not first.value and (operator in ("+", "|", "^") or (operator == "or" and _is_a_bit(last))):
            return last
    elif type(last) is Number:
        number = last.value
        match operator:
            case "&" if type(first) is StoredField and ~number & (1 << first.bits) - 1 == 0:
                return first
            case "+" | "|" | "^" if not number:
                return first
            case "!=" if not number and _is_a_bit(first):
                return first
            case "<<" | ">>":
                operands = (
                    first,
                    last if 0 <= number <= MAX_VALUE_BITS else Number(MAX_VALUE_BITS * (number > 0)),
                )
            case "two_comp_mod" if 0 < number <= MAX_VALUE_BITS:
                return as_signed(apply("&", first, (1 << number) - 1), number)
            case "sat_cast" if 0 < number <= MAX_VALUE_BITS:
                return _clamp(first, -(1 << number - 1), (1 << number - 1) - 1)
            case "usat_cast" if 0 < number <= MAX_VALUE_BITS:
                return _clamp(first, 0, (1 << number) - 1)
    bits, signed = (1, False) if operator in TESTS else _bound(operator, operands)
    if bits > MAX_VALUE_BITS - signed and operator in ("*", "<<"):
        bits, signed = MAX_VALUE_BITS, True
    return AppliedOperator(operator, operands, bits, signed)


def _is_a_bit(value: Value) -> bool:
    return value.bits == 1 and not value.signed


def as_signed(raw: Value, bits: int) -> Value:
    """The two's complement reading of an unsigned value of that width."""
    sign = Number(1 << bits - 1)
    return AppliedOperator("-", (apply("^", raw, sign), sign), bits - 1, signed=True)


def _clamp(value: Value, lowest: int, highest: int) -> Value:
    capped = apply("?", apply(">", value, highest), highest, value)
    chosen = (apply("<", value, lowest), Number(lowest), capped)
    return AppliedOperator("?", chosen, highest.bit_length(), signed=lowest < 0)


def _bound(operator: Operator, operands: Sequence[Value]) -> tuple[int, bool]:
    left, right = operands[operator == "?"], operands[-1]
    left_bits, right_bits, signed = left.bits, right.bits, left.signed or right.signed
    widest = left_bits if left_bits > right_bits else right_bits
    match operator:
        case "&" if not signed:
            return left_bits + right_bits - widest, False
        case "&":
            unsigned_bits = [operand.bits for operand in operands if not operand.signed]
            return min(unsigned_bits, default=widest), not unsigned_bits
        case "|" | "^" | "?":
            return widest, signed
        case "+":
            return widest + 1, signed
        case "-" | "~":
            return widest + (signed and operator == "-"), True
        case "*":
            return left_bits + right_bits + signed, signed
        case "<<" | ">>":
            return _shifted_bits(operator, left, right), left.signed
        case "/" | "%":
            return widest + signed, signed
        case _:
            return MAX_VALUE_BITS, True


def _shifted_bits(operator: Operator, value: Value, count: Value) -> int:
    if isinstance(count, Number):
        return value.bits + count.value if operator == "<<" else max(0, value.bits - count.value)
    return value.bits if operator == ">>" else value.bits + (1 << count.bits) - 1
