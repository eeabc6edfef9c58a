"""What a merge of entries is given, and what it gives back. `merging` has the rules."""

import enum
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from tasuki.entries.catalog import Catalog
from tasuki.entries.contents import Contents
from tasuki.entries.items import ItemChange, Space
from tasuki.entries.rows import rates_table
from tasuki.entries.schema import Schema
from tasuki.entries.written import WrittenRows

Successors = dict[bytes, bytes | None]
"""Maps each row's present key to its key after an edit, or to None if the row ends.

No two rows get the same key.
"""
EVERYTHING = -1
"""As a version's `withdraws_after`, it takes out every written row, as a restore from a backup does."""


class Mode(enum.Enum):
    MERGE = enum.auto()
    """The writes stay, except writes to a row that the file has changed."""
    KEEP = enum.auto()
    """The entries stay as they are, whatever the file says. The file fills only what is new."""
    REPLACE = enum.auto()
    """No write stays."""
    UNDO = enum.auto()
    """Each write stays if it can, and the writes that the undone edits have discarded come back."""


class WrittenSets(msgspec.Struct):
    """Some value sets. The `document` has their members, and the program and the P4Info that declare them."""

    document: bytes
    names: dict[str, int]
    """As `Version.written_sets`."""


class SetAside(msgspec.Struct, omit_defaults=True):
    """The writes that a version has discarded. An undo to an earlier version brings them back."""

    rows: list[WrittenRows] = []
    value_sets: list[WrittenSets] = []
    is_a_restore: bool = False
    """Whether the version comes from a backup, or undoes one that does."""

    def __bool__(self) -> bool:
        return bool(self.rows or self.value_sets or self.is_a_restore)

    @classmethod
    def decode(cls, blob: bytes) -> "SetAside":
        return msgspec.msgpack.decode(blob, type=cls)


class OwnRows(msgspec.Struct, omit_defaults=True):
    """The rows that a version has written itself, by keeping them or by bringing them back.

    Once it serves they are in the record like any others. An undo to it needs them only if it never has.
    """

    rows: WrittenRows
    withdraws_after: int | None = None
    """For a restore, it has taken out the rows that were `restored_in` a later version than this."""

    @classmethod
    def decode(cls, blob: bytes) -> "OwnRows":
        return msgspec.msgpack.decode(blob, type=cls)


class Ranks(msgspec.Struct):
    """For each table in which that is not its file's, the order of a version's rows that nobody inserted."""

    schema: Schema
    keys: dict[Space, list[bytes]] = {}

    @classmethod
    def decode(cls, blob: bytes) -> "Ranks":
        return msgspec.msgpack.decode(blob, type=cls)


@dataclass(frozen=True, slots=True)
class Undo:
    """An undo to the version with this `number`. It has `own_rows` only if that version has never served."""

    number: int
    undone: Sequence[tuple[int, SetAside]] = ()
    """What each version that has served since then has discarded, with its number, the latest first."""
    own_rows: OwnRows | None = None
    ranks: Ranks | None = None

    @property
    def withdraws_after(self) -> int:
        own = self.own_rows.withdraws_after if self.own_rows else None
        return self.number if own is None else own

    @property
    def is_a_restore(self) -> bool:
        return self.withdraws_after < self.number or any(each.is_a_restore for _, each in self.undone)

    @property
    def changes_rows(self) -> bool:
        """Whether it may give the restored version's file any other row, or another order."""
        return bool(self.earlier_rows or self.ranks or self.is_a_restore)

    @property
    def tables(self) -> set[str]:
        """Name the tables to which it may bring rows back, those of direct meters' rates among them."""
        names = set[str]()
        for _, each in self.earlier_rows:
            for space, rows in each.by_space():
                rates = rates_table(each.schema, space)
                names.add(space.name)
                names.update(
                    [rates.name] if rates and any(row and row.rates for row in rows.values()) else []
                )
        return names

    @property
    def earlier_rows(self) -> list[tuple[int, WrittenRows]]:
        """All that may come back, the latest first, each with the number of the version that has it."""
        discarded = [(number, rows) for number, each in self.undone for rows in each.rows]
        return [*discarded, *([(self.number, self.own_rows.rows)] if self.own_rows else [])]


@dataclass(frozen=True, slots=True)
class EntriesEdit:
    """`given` is what the new version's document brings, and `file` what the next edit will compare with.

    The two differ for a version that a controller made, which has no file and inherits the `last_file`.
    """

    mode: Mode
    given: Catalog
    file: Catalog
    last_file: Catalog
    number: int = 0
    """The new version's."""
    undo: Undo | None = None
    last_ranks: Ranks | None = None
    held_files: Mapping[int, Catalog] = field(default_factory=dict)
    """By their numbers, the files of the versions that have been written to, and have never served."""
    is_stock: bool = False
    """Whether the new version is for stock switches."""


@dataclass(slots=True)
class Merged:
    """With `misfits`, the edit is to be refused. `discarded` counts rows by their table or profile.

    `successors` are given for each table whose `key_changes` the edit changes.
    """

    origin: Schema
    catalog: Catalog
    given: Catalog
    """What the new version's own document brings."""
    own_rows: OwnRows
    ranks: Ranks
    set_aside: SetAside = field(default_factory=SetAside)
    cut_off: set[Space] = field(default_factory=set)
    patched: dict[Space, set[bytes]] = field(default_factory=dict)
    """Large tables that start from the new file, and keep their log but for these keys."""
    large_spaces: set[Space] = field(default_factory=set)
    """The spaces whose `result` is quicker to copy than to work out again from the base and the log."""
    rewritten: dict[Space, list[ItemChange]] = field(default_factory=dict)
    discarded: Counter[str] = field(default_factory=Counter)
    restored_rows: int = 0
    misfits: list[str] = field(default_factory=list)
    lost_meanings: dict[str, str] = field(default_factory=dict)
    """By table, profile or meter, why some of its discarded writes would have meant something else."""
    successors: dict[str, Successors] = field(default_factory=dict)
    result: Contents = field(default_factory=Contents)
    """The new version's items, only to be read. A space that stays as it is shares the present items."""
