"""What is asked of the splitter, and what it gives back."""

from dataclasses import dataclass, field
from typing import Literal, get_args

from tasuki.fabric import Needs, SwitchModel
from tasuki.p4 import Field

Solver = Literal["default", "exact", "hermes", "source-order"]
Pass = Literal["rename", "recompute", "repeat", "narrow", "park", "grow", "overlay"]
"""The ways to carry less than whole fields, which docs/compiler.md explains and measures."""
ALL_PASSES: frozenset[Pass] = frozenset(get_args(Pass))


@dataclass(frozen=True, slots=True)
class Limits:
    """Each segment must pack into an empty switch of `model`. The budget leaves out the tag."""

    model: SwitchModel
    carried_budget_bytes: int
    max_segments: int | None = None


@dataclass(frozen=True, slots=True)
class RegisterShape:
    name: str
    width_bits: int
    size: int
    writes_per_packet: int = field(default=1, compare=False)


@dataclass(frozen=True, slots=True)
class CarriedValue:
    """One value on a cut: its name in the source, its bits in the packet, and the tables concerned.

    `received_as` is the field in which the next segment's program has it, once unpacked.
    """

    name: str
    bits: int
    writers: tuple[str, ...]
    readers: tuple[str, ...]
    received_as: Field | None = None


@dataclass(frozen=True, slots=True)
class Segment:
    """A BMv2 program that depends on no entries. `carried` is what it hands to the next segment."""

    program: bytes
    needs: Needs
    tables: tuple[str, ...]
    registers: tuple[RegisterShape, ...]
    carried: tuple[CarriedValue, ...]
    carried_bytes: int


@dataclass(frozen=True, slots=True)
class Split:
    """`carried_bytes` is the worst cut. `lower_bound_bytes` holds in the model that `bound_model` names.

    `memo` is private to the splitter: what it needs to start the next edit from this split.
    """

    segments: tuple[Segment, ...]
    carried_bytes: int
    lower_bound_bytes: int
    bound_model: str
    memo: bytes = b""
