"""Where each bit that crosses a cut sits in the packet."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from tasuki import p4
from tasuki.split.carry.coding import Coding
from tasuki.split.carry.slots import Slot
from tasuki.split.dataflow import Term, Use

WORD_BITS = 32


class Cell(NamedTuple):
    """One bit of a slot, or of the word of the carried header with this number."""

    holder: Slot | int
    bit: int


@dataclass(frozen=True, slots=True)
class Piece:
    """`bits` bits of what is sent of a value, from `first_bit` up, lie from `at` up."""

    first_bit: int
    bits: int
    at: Cell


@dataclass(frozen=True, slots=True)
class Placed:
    """A value with `only_if` shares its cells with others, and has them where all those facts hold."""

    coding: Coding
    pieces: tuple[Piece, ...]
    only_if: tuple[Term, ...] = ()


@dataclass(frozen=True, slots=True)
class Layout:
    """The carried header has the `restored` fields, a flag if there are `known` slots, and then words."""

    restored: tuple[tuple[p4.Field, int], ...] = ()
    values: tuple[Placed, ...] = ()
    word_bits: int = 0

    @property
    def slots(self) -> list[Slot]:
        holders = (piece.at.holder for value in self.values for piece in value.pieces)
        return list(dict.fromkeys(holder for holder in holders if isinstance(holder, Slot)))

    @property
    def known(self) -> list[Slot]:
        return [slot for slot in self.slots if slot.known is not None]

    @property
    def bits(self) -> int:
        return sum(bits for _, bits in self.restored) + bool(self.known) + self.word_bits

    @property
    def bytes(self) -> int:
        return -(-self.bits // 8)

    def facts(self) -> list[Use]:
        """What both sides must know of a packet to find its values."""
        facts = [slot.when for slot in self.slots] + [f for value in self.values for f in value.only_if]
        return [Use(fact) for fact in dict.fromkeys(facts)]


def lay_out(
    values: Sequence[Coding], slots: Sequence[Slot], restored: tuple[tuple[p4.Field, int], ...]
) -> Layout:
    """Parks what it can, the values that have the least choice first, and packs the rest."""
    free = {slot: [Cell(slot, bit) for bit in _positions(slot.bits)] for slot in slots}
    usable = {value.term: [slot for slot in slots if slot.when in value.when] for value in values}
    cells: dict[Term, list[Cell]] = {}
    for value in sorted(values, key=lambda value: len(usable[value.term])):
        taken = cells[value.term] = []
        for slot in usable[value.term]:
            count = value.bits - len(taken)
            taken += free[slot][:count]
            del free[slot][:count]
    word_bits = 0
    for value in values:
        count = value.bits - len(cells[value.term])
        cells[value.term] += (Cell(*divmod(bit, WORD_BITS)) for bit in range(word_bits, word_bits + count))
        word_bits += count
    placed = tuple(Placed(value, tuple(_pieces(value, cells[value.term]))) for value in values)
    return Layout(restored, placed, word_bits)


def _positions(bits: int) -> list[int]:
    return [bit for bit in range(bits.bit_length()) if bits >> bit & 1]


def _pieces(value: Coding, cells: Sequence[Cell]) -> Iterator[Piece]:
    positions = _positions(value.sent)
    start = 0
    for end in range(1, len(cells) + 1):
        next_cell = Cell(cells[start].holder, cells[start].bit + end - start)
        if end == len(cells) or (positions[end], cells[end]) != (positions[start] + end - start, next_cell):
            yield Piece(positions[start], end - start, cells[start])
            start = end
