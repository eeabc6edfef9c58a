"""What is cut into shards, and how. A build stores this."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from tasuki.p4 import SHARD_MARK


def shard_name(whole: str, number: int) -> str:
    return f"{whole}{SHARD_MARK}{number}"


class Slice(NamedTuple):
    """A shard of an array, or a whole array that is not cut. Its cells survive edits under this name."""

    array: str
    first_cell: int


@dataclass(frozen=True, slots=True)
class TableShards:
    """`count` shards, each with room for `rows_each`. A packet visits all, unless the table `is_steered`."""

    count: int
    rows_each: int
    is_steered: bool = False


def holders_of_the_default(table: str, shards: TableShards) -> list[str]:
    """Name the shards at which a packet that has no row ends up."""
    return [
        shard_name(table, number)
        for number in range(0 if shards.is_steered else shards.count - 1, shards.count)
    ]


@dataclass(frozen=True, slots=True)
class ArrayShards:
    """An array of `size` cells, in slices of `cells_each`. The last may be shorter.

    The slices lie in the stages of one switch, unless the array `is_spread` over several.
    """

    size: int
    cells_each: int
    is_spread: bool = False

    @property
    def count(self) -> int:
        return -(-self.size // self.cells_each)

    @property
    def slices(self) -> list[range]:
        starts = range(0, self.size, self.cells_each)
        return [range(start, min(start + self.cells_each, self.size)) for start in starts]


@dataclass(frozen=True, slots=True)
class Sharding:
    """How tables and arrays are cut, by their names in the source. It is false if nothing is cut."""

    tables: Mapping[str, TableShards] = field(default_factory=dict)
    arrays: Mapping[str, ArrayShards] = field(default_factory=dict)

    def __bool__(self) -> bool:
        return bool(self.tables or self.arrays)

    @property
    def steered(self) -> list[str]:
        return [name for name, shards in self.tables.items() if shards.is_steered]

    def in_a_row(self, tables: Iterable[str]) -> "Sharding":
        """Return the same shards, with some tables no longer steered."""
        changed = {name: replace(self.tables[name], is_steered=False) for name in tables}
        return replace(self, tables={**self.tables, **changed})

    def whole_name(self, name: str) -> str:
        """Return the source's name for a table or an array of a segment."""
        whole = name.rpartition(SHARD_MARK)[0]
        return whole if whole in self.tables or whole in self.arrays else name

    def slice_of(self, name: str) -> Slice:
        """Map a segment's array to its slice of the source's array. An array that is not cut is one slice."""
        whole, _, number = name.rpartition(SHARD_MARK)
        return (
            Slice(whole, int(number) * self.arrays[whole].cells_each)
            if whole in self.arrays
            else Slice(name, 0)
        )

    def slices_with(self, array: str, cells: range) -> Iterator[tuple[Slice, range]]:
        """Yield each slice that has any of some cells, and the indexes that they have in it."""
        for own in self.arrays[array].slices if array in self.arrays else [range(cells.stop)]:
            if shared := range(
                max(own.start, cells.start) - own.start, min(own.stop, cells.stop) - own.start
            ):
                yield Slice(array, own.start), shared


UNSHARDED = Sharding()
