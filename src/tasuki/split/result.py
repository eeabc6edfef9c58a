"""The splitter's request and result types."""

from dataclasses import dataclass, field
from typing import Literal, get_args

import msgspec
import xxhash

from tasuki.fabric import Needs, Reason, SwitchModel, pack
from tasuki.p4 import Field
from tasuki.shards import Forks, Sharding
from tasuki.values.records import Record

Solver = Literal["default", "plain", "exact", "hermes", "source-order"]
Pass = Literal["rename", "recompute", "repeat", "narrow", "park", "grow", "overlay"]
"""The ways to carry less than whole fields, which docs/design/compiler.md explains."""
ALL_PASSES: frozenset[Pass] = frozenset(get_args(Pass))
MOST_NAMED_TABLES = 3

COMPILER_VERSION = 3
"""Raise this with every fix to what a segment does. All deployments are then split again."""


@dataclass(frozen=True, slots=True)
class Carving:
    """These `segments` of the previous split are to be cut into pieces that each pack into a `scrap`.

    A carving that `drops_repeats` may change every segment, which is free only while no segment is loaded.
    """

    scrap: SwitchModel
    segments: frozenset[int]
    drops_repeats: bool = True


@dataclass(frozen=True, slots=True)
class Limits:
    """Each segment must pack into an empty switch of `model`. The budget leaves out the tag.

    Only a table or an array's tables that cannot fit `model` may have a segment that needs one of `larger`.
    `every_model` and `switch_count` are the fabric's. A refusal is proven only if it holds against all of
    them. `mtu_bytes` is the fabric's. A split that carries all its frames is preferred to one with fewer
    bytes.
    """

    model: SwitchModel
    carried_budget_bytes: int
    max_segments: int | None = None
    larger: tuple[SwitchModel, ...] = ()
    every_model: tuple[SwitchModel, ...] = ()
    mtu_bytes: int = 1514
    switch_count: int | None = None
    may_steer: bool = True
    carving: Carving | None = None
    has_interim_models: bool = False

    @property
    def models_fingerprint(self) -> int:
        return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode((self.model, self.larger)))

    def holds(self, needs: Needs, *, thorough: bool = False) -> bool:
        """Whether a segment with these needs is found to pack into a switch."""
        return not needs.tables or pack(needs, self.model, thorough=thorough) is not None

    def any_holds(self, needs: Needs) -> bool:
        """Whether a segment packs into an empty switch of `model`, or of a larger one."""
        if self.holds(needs, thorough=True):
            return True
        return any(pack(needs, model, thorough=True) is not None for model in self.larger)


@dataclass(frozen=True, slots=True)
class RegisterShape:
    name: str
    width_bits: int
    size: int
    writes_per_packet: int = field(default=1, compare=False)


class ValueOnCut(Record, frozen=True):
    """One value on a cut: its name in the source, its bits in the packet, and the tables concerned.

    The tables are the last few that produce the value, and the first few that read it. `received_as` is the
    field in which the next segment's program has it, once unpacked.
    """

    name: str
    bits: int
    writers: tuple[str, ...]
    readers: tuple[str, ...]
    received_as: Field | None = None


def source_name(field: str, *, is_remembered: bool = False) -> str:
    """A field's name as its author would know it. p4c gathers all plain metadata into a header of its own."""
    name = field.removeprefix("scalars.")
    return f"{name} where {name.rpartition('.')[0]} is invalid" if is_remembered else name


@dataclass(frozen=True, slots=True)
class SplitSegment:
    """A BMv2 program that depends on no entries. `carried` is what it hands to the next segment."""

    program: bytes
    needs: Needs
    tables: tuple[str, ...]
    registers: tuple[RegisterShape, ...]
    carried: tuple[ValueOnCut, ...]
    carried_bytes: int


@dataclass(frozen=True, slots=True)
class Split:
    """`carried_bytes` is the worst cut. On a later pass a packet also has an envelope, on every link.

    `memo` is private to the splitter: what it needs to start the next edit from this split.
    The program itself adds between the two `growth_bytes` to a packet, in one pass.
    No frame longer than `frame_limit_bytes` may enter, since the segments' parsers might lose it.
    `packed_into` is the `models_fingerprint` of the limits that its segments were found to fit.
    """

    segments: tuple[SplitSegment, ...]
    carried_bytes: int
    memo: bytes = b""
    envelope_bytes: int = 0
    warnings: tuple[Reason, ...] = ()
    growth_bytes: tuple[int, int] = (0, 0)
    frame_limit_bytes: int | None = None
    parses_clones_again: bool = False
    packed_into: int = 0
    sharding: Sharding = field(default_factory=Sharding)
    forks: Forks = field(default_factory=Forks)

    def as_a_hint(self) -> "Split":
        """Keep only where a search may start, so that no segment of it is used again unchecked."""
        return Split((), self.carried_bytes, self.memo, sharding=self.sharding)
