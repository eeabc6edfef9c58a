"""A program as the search sees it, and the search's answer. Nothing here knows P4.

Each unit gets a segment. Cut `k` lies between segments `k` and `k + 1`, and costs the bits of the
values that are live across it. Units and values are referred to by their index.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from tasuki.fabric import ArrayNeed

EVERY_CLASS = -1
MAX_CLASSES = 16


@dataclass(frozen=True, slots=True)
class Unit:
    """A table or, where `staged` is false, glue or a conditional.

    It is in no earlier segment than the units of `after` and `follows`, which all have lower indices.
    Within a segment, `after`'s (unit, gap) makes it start `gap` stages after that unit's last. A unit
    that is not staged passes on what it waits for, and the gap behind it is ignored. `follows` says
    nothing about stages. Neither needs to be transitively reduced. Units that share an array share
    a segment.

    The search may *repeat* a `repeatable` unit: run it anew in each segment that reads what it writes,
    so that its inputs are carried instead of its results. Such a unit has no side effects, is its
    values' only writer, and is waited for only by their readers. What it reads is never overwritten.
    """

    name: str
    sram_blocks: int = 0
    tcam_blocks: int = 0
    staged: bool = True
    arrays: tuple[ArrayNeed, ...] = ()
    after: tuple[tuple[int, int], ...] = ()
    follows: tuple[int, ...] = ()
    repeatable: bool = False


@dataclass(frozen=True, slots=True)
class Value:
    """Bits that cross every cut between their first writer and their last reader, counted once.

    With no `writers` the value is there from the start. It counts only in the classes of packet whose bits
    are set in `classes`, so values of different classes overlay.

    A field whose readers want different bits is given as one value for each slice.
    """

    name: str
    bits: int
    writers: tuple[int, ...]
    readers: tuple[int, ...]
    classes: int = EVERY_CLASS


@dataclass(frozen=True, slots=True)
class Problem:
    """`overhead_bits` has one number for each class of packet (at most 16), which every cut adds.

    A cut costs what its worst class does, and at least 0. Header bits in which values can be parked
    are a negative overhead. If the header needs those bits for part of the way, that is a `Value` too.
    `cost_model` names the model in which bounds hold.
    """

    units: tuple[Unit, ...]
    values: tuple[Value, ...]
    overhead_bits: tuple[int, ...] = (0,)
    cost_model: str = "whole fields"


def without_dominated_classes(
    values: Sequence[Value], overhead_bits: Sequence[int]
) -> tuple[list[Value], list[int]]:
    """Leaves out each class that can never cost more than another, since the search pays for each in time."""
    masks = {value.classes for value in values}

    def dominates(one: int, other: int) -> bool:
        has_all = all(mask >> one & 1 for mask in masks if mask >> other & 1)
        return has_all and overhead_bits[one] >= overhead_bits[other]

    kept = list(range(len(overhead_bits)))
    for number in reversed(range(len(overhead_bits))):
        if any(other != number and dominates(other, number) for other in kept):
            kept.remove(number)
    renumbered = {mask: sum((mask >> old & 1) << new for new, old in enumerate(kept)) for mask in masks}
    values = [replace(value, classes=renumbered[value.classes]) for value in values]
    return values, [overhead_bits[number] for number in kept]


@dataclass(frozen=True, slots=True)
class Start:
    """The last version's split, by name. It may name units that are gone, and lack new ones.

    `carried` names the values on each cut. `edited` are the units whose code is changed, new or gone, so
    that their segments are new in any case. Any other new unit is taken for a step that its readers
    used to do by themselves.
    `worst_bits` is the least that the worst cut has cost since the last split from scratch. The search
    will change a few more segments to get back there, so that bytes do not creep up over many edits.
    With 0 it looks for any gain that is worth its changes.
    """

    segments: tuple[tuple[str, ...], ...]
    carried: tuple[frozenset[str], ...]
    repeated: frozenset[str]
    worst_bits: int
    edited: frozenset[str] = frozenset()


@dataclass(frozen=True, slots=True)
class Solution:
    """`segments` lists the units that run in each, in index order. A repeated unit may be in several.

    `carried` lists the values live across each cut. No split of the problem has a worst cut below
    `lower_bound_bits`, in the model that `bound_model` names. `restart` is what the next edit needs,
    less `edited`, and can be serialised.
    """

    segments: tuple[tuple[int, ...], ...]
    carried: tuple[tuple[int, ...], ...]
    cut_bits: tuple[int, ...]
    restart: Start
    lower_bound_bits: int = 0
    bound_model: str = ""

    @property
    def worst_bits(self) -> int:
        return max(self.cut_bits, default=0)

    @property
    def worst_bytes(self) -> int:
        return -(-self.worst_bits // 8)
