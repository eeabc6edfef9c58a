"""A lineage's log as the switches of a sharded build need it. It is never stored.

Each record becomes one of the same revision, in which a sharded table's changes are by shard. A row that
moves leaves one shard and joins the next in one revision, so every packet finds it in exactly one. Which
shard has a row depends only on the table's rows at that revision, so a new leader derives what its hosts were
fed.
"""

from collections.abc import Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import partial
from itertools import islice

from tasuki.entries import Catalog, ItemChange, ItemKind, Space
from tasuki.entries.items import decode_changes
from tasuki.entries.rows import Steps
from tasuki.forwarding.feeds import FeedRecord
from tasuki.p4 import Entry
from tasuki.shards import Divider, TableShards
from tasuki.shards.sharding import holders_of_the_default
from tasuki.writes.log import WriteLog


@dataclass(slots=True, kw_only=True, eq=False)
class ShardedLog(WriteLog):
    """A log by shard, derived from `source` up to revision `end`.

    `catalog` names a blob with the source's base.
    """

    source: WriteLog
    tables: Mapping[str, TableShards]
    catalog: str
    end: int = 0
    is_dividing: bool = False
    _dividers: dict[str, Divider] = field(default_factory=dict)

    @property
    def is_empty(self) -> bool:
        return self.source.is_empty

    @property
    def has_its_base(self) -> bool:
        return bool(self._dividers)

    def is_worth_compacting(self, floor: int, *, lacks_room: bool = False) -> bool:
        return self.floor < self.source.floor <= floor

    def take_base(self, catalog: Catalog) -> None:
        for name, shards in self.tables.items():
            base = catalog.base.get(Space(ItemKind.ROW, name), {})
            self._dividers[name] = Divider(catalog.schema.tables[name], shards, base)

    def open(self, tables: Set[str]) -> Steps[None]:
        """Prepare for `shard_of` and `directories` in some tables."""
        for name in self.tables.keys() & tables:
            yield from self._dividers[name].open()

    def shard_of(self, table: str, key: bytes) -> int:
        return self._dividers[table].shard_of(key) if table in self.tables else 0

    def directories(self, tables: Set[str]) -> dict[str, tuple[Entry, ...]]:
        return {name: self._dividers[name].directory for name in self.tables.keys() & tables}

    def divide(self, through: int) -> Steps[list[FeedRecord]]:
        """Return the records that `extend` needs next. The source must not be compacted beyond the last."""
        # Compaction replaces the list, and other records are only appended.
        records, divided = self.source.records, []
        for index in range(self.source.count_through(self.end), self.source.count_through(through)):
            changes: dict[Space, bytes] = {}
            for space, encoded in records[index].changes.items():
                if space.name not in self.tables or space.kind not in (ItemKind.ROW, ItemKind.DEFAULT):
                    changes[space] = encoded
                elif space.kind is ItemKind.DEFAULT:
                    for name in holders_of_the_default(space.name, self.tables[space.name]):
                        changes[Space(space.kind, name)] = encoded
                else:
                    earlier = partial(_changes_to, space, records, index)
                    by_shard = yield from self._dividers[space.name].divide(encoded, earlier)
                    changes |= {Space(space.kind, name): own for name, own in by_shard.items()}
            divided.append(FeedRecord(records[index].revision, changes))
        return divided

    def extend(self, records: Sequence[FeedRecord], through: int) -> None:
        if not self.end:
            self.floor = self.source.floor
        self.end = through
        for record in records:
            self.append(record)


def _changes_to(space: Space, records: Sequence[FeedRecord], count: int) -> Iterator[ItemChange]:
    """Yield what the first `count` records do to a space."""
    for record in islice(records, count):
        if space in record.changes:
            yield from decode_changes(record.changes[space])
