"""The room for cells that lie beside a switch's pipeline: an arbiter's, and a cells-only standby's.

They take the SRAM that the pipeline leaves free. They are moved off a switch whose next pipeline leaves too
little, so they need no reservation, and are in no placement's way.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

from tasuki.fabric import Fabric
from tasuki.place.model import Chain, ChainSegment, Occupancy

KeptBlocks = Mapping[str, Mapping[str, int]]
"""By switch and register."""


@dataclass(frozen=True, slots=True)
class SpareSram:
    """Where a chain's cells may be kept. A switch that `free_blocks` does not list has room for them all.

    `kept_blocks` are not free, and have the chain's own cells already. One of the `racks` is the standby if
    no switch is as safe, and one of the `ending_racks` only if the owner would be alone. Unless it
    `is_for_standbys`, switches have room only for arbiters.
    """

    free_blocks: Mapping[str, int] = field(default_factory=dict)
    kept_blocks: KeptBlocks = field(default_factory=dict)
    racks: tuple[str, ...] = ()
    ending_racks: tuple[str, ...] = ()
    is_for_standbys: bool = True

    def on(self, node: str) -> object:
        """All that decides what one switch may keep."""
        return self.free_blocks.get(node), self.kept_blocks.get(node)


class SramLedger:
    """The room on each switch, as one chain's cells are given out."""

    def __init__(self, free_blocks: Callable[[str], int | None], kept_blocks: KeptBlocks) -> None:
        self._free_blocks = free_blocks
        self._kept = defaultdict(dict[str, int], {name: dict(kept) for name, kept in kept_blocks.items()})
        self._taken = Counter[str]()
        self.has_refused = False

    @classmethod
    def of(cls, spare: SpareSram) -> "SramLedger":
        return cls(spare.free_blocks.get, spare.kept_blocks)

    @classmethod
    def foreseen(
        cls, fabric: Fabric, occupancy: Occupancy, chain: Chain, hosts: Sequence[Sequence[str]]
    ) -> "SramLedger":
        """The room that all placements leave, for routes that are only planned."""

        def free_blocks(switch: str) -> int:
            others = sum(stage.sram_blocks for stage in occupancy.stages.get(switch, ()))
            own = (each for each, row in zip(chain.segments, hosts, strict=True) if switch in row)
            taken = others + sum(each.needs.totals().sram_blocks for each in own)
            return fabric.switches[switch].model.totals.sram_blocks - taken

        return cls(free_blocks, {})

    def fits(self, segment: ChainSegment, switch: str) -> bool:
        free = self._free_blocks(switch)
        fits = free is None or self._taken[switch] + self._needed_blocks(segment, switch) <= max(free, 0)
        self.has_refused |= not fits
        return fits

    def take(self, segment: ChainSegment, switch: str) -> None:
        self._taken[switch] += self._needed_blocks(segment, switch)
        self._kept[switch].update((register.id, register.sram_blocks) for register in segment.registers)

    def _needed_blocks(self, segment: ChainSegment, switch: str) -> int:
        kept = self._kept.get(switch, {})
        return sum(max(0, each.sram_blocks - kept.get(each.id, 0)) for each in segment.registers)
