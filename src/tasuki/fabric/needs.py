"""What a segment needs of a switch, and where in the switch it is put."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from tasuki.values.records import Record


class StageUse(NamedTuple):
    """What is taken in one stage.

    A switch's use is a tuple of these, which may omit trailing empty stages.
    """

    tables: int = 0
    sram_blocks: int = 0
    tcam_blocks: int = 0
    arrays: int = 0


class TableNeed(Record, frozen=True):
    """`after` holds (index of an earlier table, stages between its last and this one's first).

    Glue is left out, and what passes through it is folded into `after`.
    """

    name: str
    sram_blocks: int
    tcam_blocks: int
    after: tuple[tuple[int, int], ...] = ()


class ArrayNeed(Record, frozen=True):
    name: str
    sram_blocks: int


@dataclass(frozen=True, slots=True)
class Needs:
    """Tables are in an order that respects `after`."""

    tables: tuple[TableNeed, ...]
    arrays: tuple[ArrayNeed, ...] = ()

    def totals(self) -> StageUse:
        """What it needs of each resource, over all stages."""
        sram_blocks = sum(table.sram_blocks for table in self.tables) + sum(
            a.sram_blocks for a in self.arrays
        )
        tcam_blocks = sum(table.tcam_blocks for table in self.tables)
        return StageUse(len(self.tables), sram_blocks, tcam_blocks, len(self.arrays))


@dataclass(frozen=True, slots=True)
class StageLayout:
    """Each table's (stage, SRAM blocks, TCAM blocks) in each stage it is in, and each array's stage."""

    tables: Mapping[str, tuple[tuple[int, int, int], ...]]
    arrays: Mapping[str, int]
