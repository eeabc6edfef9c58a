"""The interpreter's state that persists from one packet to the next."""

from collections import Counter
from dataclasses import dataclass, field

# An array's cell, or for a direct counter or meter the `state_id` of the entry that was hit.
Cell = tuple[str, int]


@dataclass(slots=True)
class ArrayState:
    """Sparse, so a huge array costs nothing: a cell that is absent is 0.

    Cells go by the array's name, so one state can serve every segment of a program, or its next version.
    `packets` and `octets` are what counters and meters have seen.
    `learned` has each `Learn`'s digest and values.
    """

    registers: dict[str, dict[int, int]] = field(default_factory=dict)
    packets: Counter[Cell] = field(default_factory=Counter)
    octets: Counter[Cell] = field(default_factory=Counter)
    learned: list[tuple[str, tuple[int, ...]]] = field(default_factory=list)

    def count(self, cell: Cell, size_bytes: int) -> None:
        self.packets[cell] += 1
        self.octets[cell] += size_bytes
