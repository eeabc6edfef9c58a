"""Where the tables and the state of one segment are, in a linked program."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from tasuki import p4
from tasuki.stock.memory import COUNT_BITS, DIGEST_RECORDS, MemoryRegion, RegionAllocator, padded_bits
from tasuki.stock.renaming import Names
from tasuki.stock.tables import REPLICAS, LinkedTable, is_fixed, most_rows


class Ring(NamedTuple):
    """`made` counts the digests in one cell. Digest n is in cell n of `records`, modulo their size."""

    made: MemoryRegion
    records: MemoryRegion


@dataclass(frozen=True, slots=True)
class SegmentSlot:
    """All is by the segment's own names. `arrays` has its registers and counters."""

    names: Names
    tables: Mapping[str, LinkedTable]
    arrays: Mapping[str, MemoryRegion]
    digests: Mapping[str, Ring]

    @property
    def number(self) -> int:
        return self.names.slot

    @classmethod
    def of(cls, names: Names, memory: RegionAllocator) -> "SegmentSlot":
        segment, tables = names.segment, {}
        for name, table in segment.tables().items():
            if not is_fixed(table):
                counts = (
                    memory.take(2 * COUNT_BITS, REPLICAS * most_rows(table))
                    if table.direct_counter is not None
                    else None
                )
                key_bits = tuple(segment.bits(key.field) for key in table.keys)
                tables[name] = LinkedTable(names.of(name), table, key_bits, counts)
        arrays = {
            name: memory.take(array.bits if array.kind == "register" else 2 * COUNT_BITS, array.size)
            for name, array in segment.arrays.items()
            if array.kind != "meter"
        }
        digests = {
            name: Ring(memory.take(COUNT_BITS, 1), memory.take(bits, DIGEST_RECORDS))
            for name, bits in record_bits(segment).items()
        }
        return cls(names, tables, arrays, digests)


def record_bits(segment: p4.Program) -> dict[str, int]:
    """Return the width of a record of each digest."""
    code = (each for table in segment.tables().values() for each in p4.statements_in(table))
    return {
        each.digest: max(sum(padded_bits(segment.bits(field)) for field in each.fields), COUNT_BITS)
        for each in code
        if isinstance(each, p4.Learn)
    }
