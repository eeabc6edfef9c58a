"""The part of a version's entries that a few packets match, for a worker that runs those packets.

Which rows a packet matches is known only as it runs. So an excerpt begins with no row of a large table, and
notes each lookup that it could not answer. Once the leader has answered the lookups, the packets are run
again.
"""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from typing import Any, NamedTuple

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.contents import Contents, ContentsView
from tasuki.entries.items import ItemKind, Space
from tasuki.entries.packed import is_worth_packing, keys_matching
from tasuki.p4.entries import IndexedRows

Lookup = tuple[str, tuple[int, ...]]
"""A table's name, and a packet's key."""


class _Hit(NamedTuple):
    row: p4.Entry
    shard: int


class Excerpt(ContentsView):
    """An excerpt of entries, with every small table whole.

    Any result computed while `unanswered` grew may be wrong.
    """

    def __init__(self, whole: ContentsView) -> None:
        self.large_tables = {
            name
            for name, table in whole.schema.tables.items()
            if is_worth_packing(table, whole.count(Space(ItemKind.ROW, name)))
        }
        contents = Contents()
        for name in whole.schema.tables:
            for kind in (
                (ItemKind.DEFAULT,) if name in self.large_tables else (ItemKind.DEFAULT, ItemKind.ROW)
            ):
                contents.spaces[Space(kind, name)].update(whole.items_in(Space(kind, name)))
        whole.listed += sum(map(len, contents.spaces.values()))
        super().__init__(whole.schema, contents)
        self.unanswered: set[Lookup] = set()
        self.directories: Mapping[str, tuple[p4.Entry, ...]] = {}
        """For each large table that is steered, the rows of its directory."""
        self._answers: dict[Lookup, _Hit | None] = {}

    def entries(self, tables: Iterable[str]) -> p4.Entries:
        found = dict(super().entries(tables).tables)
        for name in self.large_tables & found.keys():
            found[name] = replace(found[name], rows=ExcerptRows(self, name))
        return p4.Entries(found)

    def answer(
        self, lookups: Iterable[Lookup], whole: ContentsView, shard_of: Callable[[str, bytes], int]
    ) -> None:
        for name, key in lookups:
            table, self._answers[name, key] = self.schema.tables[name], None
            for row_key in keys_matching(key, table):
                if value := whole.value_of(Space(ItemKind.ROW, name), row_key):
                    row = items.entry_in(row_key, value, table)
                    self._answers[name, key] = _Hit(row, shard_of(name, row_key))
                    break

    def look_up(self, lookup: Lookup, shard: int | None) -> p4.Entry | None:
        if lookup not in self._answers:
            self.unanswered.add(lookup)
        hit = self._answers.get(lookup)
        return hit.row if hit and shard in (None, hit.shard) else None


class ExcerptRows(IndexedRows):
    """The rows of a large table, or of one of its shards. They can be looked up, and not listed."""

    def __init__(self, excerpt: Excerpt, table: str, shard: int | None = None) -> None:
        self._excerpt, self._table, self._shard = excerpt, table, shard

    def __bool__(self) -> bool:
        return True

    def __len__(self) -> int:
        raise TypeError("An excerpt's rows cannot be counted.")

    def __getitem__(self, index: Any) -> Any:
        raise TypeError("An excerpt's rows cannot be listed.")

    def find(self, key: tuple[int, ...]) -> p4.Entry | None:
        return self._excerpt.look_up((self._table, key), self._shard)

    @property
    def directory(self) -> tuple[p4.Entry, ...]:
        return self._excerpt.directories.get(self._table, ())

    def of_shard(self, shard: int) -> "ExcerptRows":
        return ExcerptRows(self._excerpt, self._table, shard)
