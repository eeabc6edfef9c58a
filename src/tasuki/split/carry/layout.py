"""Where each bit that crosses a cut sits in the packet.

A value need only be right where all the facts of its `when` hold. So it may be parked in a slot that exists
under one of those facts, and may share a word with a value that needs a rival fact. In any other packet the
receiver unpacks 0, which is what the value is there, or what nobody cares about.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from tasuki import p4
from tasuki.fabric.cost import members
from tasuki.split.carry.coding import Coding
from tasuki.split.carry.slots import Slot
from tasuki.split.dataflow import Term, Use, in_order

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
    """A value with `only_if` shares its words with others, and has them where each fact is as given."""

    coding: Coding
    pieces: tuple[Piece, ...]
    only_if: tuple[tuple[Term, bool], ...] = ()


@dataclass(frozen=True, slots=True)
class Layout:
    """The carried header has the `restored` fields, a bit for each of `flags`, and then words."""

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
    def ahead(self) -> dict[str, Term]:
        """The headers that go ahead where the packet came without them, and if what."""
        return {slot.field.header: slot.ahead for slot in self.slots if slot.ahead}

    @property
    def choices(self) -> list[Term]:
        """The facts that say which of several values a word holds."""
        return list(dict.fromkeys(fact for value in self.values for fact, _ in value.only_if))

    @property
    def flags(self) -> list[str]:
        flags = ["parked"] * bool(self.known) + [f"ahead_{i}" for i in range(len(self.ahead))]
        return flags + [f"choice_{i}" for i in range(len(self.choices))]

    @property
    def bits(self) -> int:
        return sum(bits for _, bits in self.restored) + len(self.flags) + self.word_bits

    @property
    def bytes(self) -> int:
        return -(-self.bits // 8)

    def uses(self) -> list[Use]:
        """All that the sender must know."""
        facts = [*(slot.when for slot in self.slots), *self.ahead.values(), *self.choices]
        return [value.coding.use for value in self.values] + [Use(fact) for fact in dict.fromkeys(facts)]


def lay_out(
    values: Sequence[Coding],
    slots: Sequence[Slot],
    restored: tuple[tuple[p4.Field, int], ...],
    may_choose_by: Callable[[Term], bool],
) -> Layout:
    """Parks what it can, the values that have the least choice first, and packs the rest."""
    free = {slot: [Cell(slot, bit) for bit in sorted(members(slot.bits))] for slot in slots}
    usable = {value.term: [slot for slot in slots if slot.suits(value)] for value in values}
    cells: dict[Term, list[Cell]] = {}
    for value in sorted(values, key=lambda value: len(usable[value.term])):
        taken = cells[value.term] = []
        for slot in usable[value.term]:
            count = value.bits - len(taken)
            taken += free[slot][:count]
            del free[slot][:count]
    left = {value: count for value in values if (count := value.bits - len(cells[value.term]))}
    words = _Words(left, may_choose_by)
    word_bits = words.fill(list(left), 0, ())
    for value, count in left.items():
        first = words.first_bit[value]
        cells[value.term] += (Cell(*divmod(bit, WORD_BITS)) for bit in range(first, first + count))
    placed = (Placed(v, tuple(_pieces(v, cells[v.term])), words.only_if.get(v, ())) for v in values)
    return Layout(restored, tuple(placed), word_bits)


@dataclass(slots=True)
class _Words:
    """Overlays the values that need a fact on those that rule it out, where that saves more than a flag."""

    bits: Mapping[Coding, int]
    may_choose_by: Callable[[Term], bool]
    first_bit: dict[Coding, int] = field(default_factory=dict)
    only_if: dict[Coding, tuple[tuple[Term, bool], ...]] = field(default_factory=dict)

    def fill(self, values: list[Coding], at: int, only_if: tuple[tuple[Term, bool], ...]) -> int:
        """Returns the first bit after them."""
        while fact := self._best_choice(values):
            need = [value for value in values if fact in value.when]
            rule_out = [v for v in values if v not in need and not fact.rivals.isdisjoint(v.when)]
            values = [value for value in values if value not in need and value not in rule_out]
            at = max(
                self.fill(need, at, (*only_if, (fact, True))),
                self.fill(rule_out, at, (*only_if, (fact, False))),
            )
        for value in values:
            self.first_bit[value], self.only_if[value] = at, only_if
            at += self.bits[value]
        return at

    def _best_choice(self, values: list[Coding]) -> Term | None:
        need: Counter[Term] = Counter()
        rule_out: Counter[Term] = Counter()
        for value in values:
            when = value.when
            need.update(dict.fromkeys(when, self.bits[value]))
            rule_out.update(dict.fromkeys({r for fact in when for r in fact.rivals} - when, self.bits[value]))
        saved_bits = need & rule_out
        facts = [fact for fact in in_order(saved_bits) if saved_bits[fact] > 1 and self.may_choose_by(fact)]
        return max(facts, key=saved_bits.__getitem__, default=None)


def _pieces(value: Coding, cells: Sequence[Cell]) -> Iterator[Piece]:
    positions = sorted(members(value.sent))
    start = 0
    for end in range(1, len(cells) + 1):
        next_cell = Cell(cells[start].holder, cells[start].bit + end - start)
        if end == len(cells) or (positions[end], cells[end]) != (positions[start] + end - start, next_cell):
            yield Piece(positions[start], end - start, cells[start])
            start = end
