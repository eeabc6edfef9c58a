"""A program as the search sees it, and the search's answer. Nothing here knows P4.

Each unit gets a segment. Cut `k` lies between segments `k` and `k + 1`, and costs the bits of the
values that are live across it. Units and values are referred to by their index.
"""

from dataclasses import dataclass

from tasuki.fabric import ArrayNeed
from tasuki.values.records import Record

EVERY_CLASS = -1


class SearchUnit(Record, frozen=True):
    """A table or, where `staged` is false, glue or a conditional.

    It is in no earlier segment than the units of `after` and `follows`, which all have lower indices.
    Within a segment, `after`'s (unit, gap) makes it start `gap` stages after that unit's last. A unit
    that is not staged passes on what it waits for, and the gap behind it is ignored. `follows` says
    nothing about stages. Neither needs to be transitively reduced. Units that share an array share
    a segment.

    The search may *repeat* a `repeatable` unit: run it anew in later segments, so that its inputs are
    carried there instead of its results. Such a unit has no side effects, is its values' only writer, and is
    waited for only by their readers. What it reads is never overwritten.
    """

    name: str
    sram_blocks: int = 0
    tcam_blocks: int = 0
    staged: bool = True
    arrays: tuple[ArrayNeed, ...] = ()
    after: tuple[tuple[int, int], ...] = ()
    follows: tuple[int, ...] = ()
    repeatable: bool = False


class Value(Record, frozen=True):
    """Bits that cross every cut between their writer's latest run and a reader, counted once.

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
class SplitProblem:
    """`overhead_bits` has one number for each class of packet, which every cut adds.

    A cut costs what its worst class does, and at least 0. Header bits in which values can be parked
    are a negative overhead. If the header needs those bits for part of the way, that is a `Value` too.
    """

    units: tuple[SearchUnit, ...]
    values: tuple[Value, ...]
    overhead_bits: tuple[int, ...] = (0,)


@dataclass(frozen=True, slots=True)
class Start:
    """The last version's split, by name. It may name units that are gone, and lack new ones.

    `carried` names the values on each cut. `edited` are the units whose code is changed, new or gone, so
    that their segments are new in any case. Any other new unit is taken for a step that its readers
    used to do by themselves.

    `carried_bytes` is its worst cut. Where its cuts still fit and carry no more, the search changes no cut,
    unless it `seeks_gains`. `usual_bytes` is the least that has been carried since the last split from
    scratch, and `usual_bits` the least estimate. A search that must change cuts will change a few more to get
    back there, so that bytes do not creep.
    """

    segments: tuple[tuple[str, ...], ...]
    carried: tuple[frozenset[str], ...]
    repeated: frozenset[str]
    usual_bits: int
    usual_bytes: int = 0
    edited: frozenset[str] = frozenset()
    carried_bytes: int = 0
    seeks_gains: bool = False
    packed: frozenset[int] = frozenset()
    """The `UnitGraph.fingerprint` of each segment.

    All were found to fit, and a tight one can take seconds to.
    """


@dataclass(frozen=True, slots=True)
class Solution:
    """`segments` lists the units that run in each, in index order. A repeated unit may be in several.

    `carried` lists the values live across each cut, and `cut_bits` what the problem says that they cost.
    `carried_bytes` is the worst cut as it is really laid out. `restart` is what the next edit needs, less
    `edited`, and can be serialised. The exact solver gives a `lower_bound_bits`, which holds for this
    problem's prices and so is not for a tenant's eyes.
    """

    segments: tuple[tuple[int, ...], ...]
    carried: tuple[tuple[int, ...], ...]
    cut_bits: tuple[int, ...]
    carried_bytes: int
    restart: Start
    lower_bound_bits: int = 0

    @property
    def worst_bits(self) -> int:
        return max(self.cut_bits, default=0)

    @property
    def worst_bytes(self) -> int:
        return -(-self.worst_bits // 8)
