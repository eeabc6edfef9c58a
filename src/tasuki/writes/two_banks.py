"""Checks the room in tables whose switches hold two versions' rows during a rollout."""

from collections.abc import Generator, Mapping
from dataclasses import dataclass

from tasuki.entries import (
    Code,
    Contents,
    ItemKind,
    Rejection,
    Schema,
    Space,
)
from tasuki.entries.items import body_in
from tasuki.entries.packed import keys_that_differ
from tasuki.rollout import Build


@dataclass(slots=True, eq=False)
class TwoBanks:
    """A table of a segment that two lineages share. Its switches hold the `size` distinct rows of both."""

    space: Space
    capacity: int
    one: Contents
    other: Contents
    size: int = 0
    capacity_if_unlike: int | None = None
    """A sharded table has only one shard's room for two lineages that differ, since any shard may be full."""

    def count(self) -> Generator[None, None, None]:
        self.size = len(self.one.spaces[self.space])
        for keys in keys_that_differ(self.other.spaces[self.space], self.one.spaces[self.space]):
            self.size += len(keys)
            yield
        fewer = min(len(self.one.spaces[self.space]), len(self.other.spaces[self.space]))
        if self.capacity_if_unlike and self.size > fewer:
            self.capacity = self.capacity_if_unlike

    def rows_for(self, key: bytes) -> int:
        values = self.one.get(self.space, key), self.other.get(self.space, key)
        return len({body_in(value) for value in values if value is not None})


def take_room(rows_before: Mapping[TwoBanks, int], keys: Mapping[TwoBanks, bytes]) -> Rejection | None:
    """Count the rows that an update has added to tables with two banks. Reject it if a table is full."""
    growth = {banks: banks.rows_for(keys[banks]) - before for banks, before in rows_before.items()}
    for banks, more in growth.items():
        if more > 0 and banks.size + more > banks.capacity:
            why = f"{banks.space} is full while it holds the rows of two versions, until the rollout ends"
            return Rejection(Code.RESOURCE_EXHAUSTED, why)
    for banks, more in growth.items():
        banks.size += more
    return None


def shared_tables(
    one: tuple[Build, Schema, Contents], other: tuple[Build, Schema, Contents]
) -> list[TwoBanks]:
    """List the tables whose switches hold the entries of both of two builds, with their rows uncounted."""
    (build, schema, contents), (other_build, _, other_contents) = one, other
    if build.lineage == other_build.lineage:
        return []
    names, other_segments = set[str](), {segment.id for segment in other_build.chain.segments}
    for segment in build.chain.segments:
        if segment.id in other_segments:
            names.update(build.sharding.whole_name(table.name) for table in segment.needs.tables)
    spaces = [Space(ItemKind.ROW, name) for name in sorted(names & schema.tables.keys())]
    banks = [TwoBanks(space, schema.capacity(space), contents, other_contents) for space in spaces]
    for each in banks:
        if shards := build.sharding.tables.get(each.space.name):
            each.capacity_if_unlike = shards.rows_each
    return banks
