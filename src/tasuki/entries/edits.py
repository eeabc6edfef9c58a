"""What a merge of entries is given, and what it gives back. `merging` has the rules."""

import enum
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from tasuki.entries.catalog import Catalog
from tasuki.entries.comparing import Differences, EarlierRows
from tasuki.entries.contents import Contents
from tasuki.entries.filling import Filled
from tasuki.entries.items import ItemChange, Space
from tasuki.entries.schema import Schema

Successors = dict[bytes, bytes | None]
"""Maps each row's present key to its key after an edit, or to None if the row ends.

No two rows get the same key.
"""
Noted = dict[Space, dict[bytes, bytes]]
"""Fingerprints of some rows, by their keys. They show whether a write has changed a row since."""


class Mode(enum.Enum):
    MERGE = enum.auto()
    """The writes stay, except writes to a row that the file has changed."""
    KEEP = enum.auto()
    """The present entries stay, whatever the file says. The file fills only what is new."""
    REPLACE = enum.auto()
    """No write stays."""
    UNDO = enum.auto()
    """Each write stays if it can, and the writes that the undone edits set aside come back."""


class Returned(msgspec.Struct, frozen=True):
    """The rows, in an undo's own schema, that had been set aside and are written rows again.

    A later write may make such a row what the file has, and that leaves no difference to show the write. So
    what was set aside for the row before this undo must not come back a second time.
    """

    schema: Schema
    keys: dict[Space, list[bytes]]


class SetAside(msgspec.Struct, omit_defaults=True):
    """What an edit leaves for an undo: the writes that it did not keep, to a version with this schema."""

    schema: Schema
    writes: dict[Space, Differences]
    returned: Returned | None = None
    """Each of its spaces is in `writes` too."""
    trimmed: dict[Space, dict[bytes, bool]] = {}
    """The `writes` whose rows stayed, without their rates or some arguments. Only that part is set aside.

    A key has True if its row still differs from the file. Its deletion would then leave no trace.
    """
    of_held: "SetAside | None" = None
    """For an undo of held versions, the rows of the last one that it trims, and in turn of earlier ones."""
    is_unwritten: bool = False
    """For a part of `of_held`, whether nobody has written what its rows lose."""
    is_doubted: bool = False
    """For a part of `of_held`, whether that is unknown, since 0.6.0 held the version and made no notes."""
    of_returned: "list[SetAside]" = []
    """For an undo, the rows that it brought back without their rates or some arguments, as they were."""
    filled: dict[Space, Filled] = {}
    """The new version's rows with arguments from its `added_params`, or those of unserved ones before it."""
    were_filled: dict[Space, Filled] = {}
    """The same for the `writes`, if the version that had them never served."""
    revived: Noted = {}
    """The new version's rows that an unserved undo has brought back."""
    spared: Noted = {}
    """Its written rows that only an unserved undo has put on top of its file."""
    completed: Noted = {}
    """Its written rows to which an unserved undo has given arguments or rates back."""
    withdrawn: dict[Space, Differences] = {}
    """The revived rows of a held version that the edit did not keep. See `reviving.py`."""
    ranks: dict[Space, list[bytes]] = {}
    """The keys of the rows from files, in the order that they had, where kept rows decide or decided that.

    An empty list stands for the file's own order.
    """
    from_a_backup: "SetAside | None" = None
    """The rows that were written to the new version to bring it back. An undo takes them out with it."""
    is_whole: bool = False
    """For `from_a_backup`, whether all its rows were written. Only a later write can then change one."""

    @property
    def is_empty(self) -> bool:
        unwritten = self.filled or self.revived or self.spared or self.completed
        return not (self.writes or self.of_returned or unwritten or self.withdrawn or self.ranks)

    @property
    def parts(self) -> list["SetAside"]:
        return [self, *(self.of_held.parts if self.of_held else ())]

    def rows_of(self, space: Space) -> EarlierRows:
        writes, filled = self.writes.get(space, {}), self.were_filled.get(space, {})
        return EarlierRows(self.schema, writes, filled, self.is_doubted)

    @classmethod
    def decode(cls, blob: bytes) -> "SetAside":
        return msgspec.msgpack.decode(blob, type=cls)


@dataclass(frozen=True, slots=True)
class Serving:
    """The entries and the file of the version that serves, while the latest one waits.

    What was written to it, and is no write in the latest version, is *stranded*: whole rows, rates or
    arguments. That is not lost until a version without it serves, so an edit merges it too.
    """

    catalog: Catalog
    contents: Contents
    file: Catalog


@dataclass(frozen=True, slots=True)
class EntriesEdit:
    """`given` is what the new version's document brings, and `file` what the next edit will compare with.

    The two differ for a version that a controller made, which has no file and inherits the last file.
    `undone` has what each of the edits that an undo takes back had set aside, the latest first.

    `saved` has the writes to the saved configs that the edit replaces, the latest first. The entries that it
    starts from have a copy of each, but without the arguments that their program has no parameter for.

    A held version that kept the present entries has made no row a written one. The files that those rows came
    from stand in for its own, by space: `last_kept` for the `last_file`, and `kept` for a restored `file`.
    """

    mode: Mode
    given: Catalog
    file: Catalog
    last_file: Catalog
    undone: Sequence[SetAside] = ()
    saved: Sequence[SetAside] = ()
    serving: Serving | None = None
    kept: Mapping[Space, Catalog] = field(default_factory=dict)
    last_kept: Mapping[Space, Catalog] = field(default_factory=dict)
    filled: Mapping[Space, Filled] = field(default_factory=dict)
    """As in the `SetAside` of the version that it starts from, unless that serves."""
    held: Sequence[SetAside] = ()
    """For an undo that passes over held versions: see `held_writes.py`."""
    has_notes: bool = True
    """Whether all the arguments that were written to those versions have notes, which 0.6.0 did not make."""
    ranked_by: Sequence[SetAside] = ()
    """For an undo to a version that was passed over, what has its `ranks` and revived rows, oldest first."""
    revived: Mapping[Space, Differences] = field(default_factory=dict)
    """What only a held undo has given the version that it starts from."""
    spared: Noted = field(default_factory=dict)
    completed: Noted = field(default_factory=dict)
    """Both as in the `SetAside` of the version that it starts from, if a pause holds that back."""
    is_held: bool = False
    """Whether a pause holds the latest version back."""

    def file_of(self, space: Space) -> Catalog:
        return self.kept.get(space, self.file)

    def last_file_of(self, space: Space) -> Catalog:
        return self.last_kept.get(space, self.last_file)


@dataclass(slots=True)
class Merged:
    """With `misfits`, the edit is to be refused. `discarded` counts rows by their table or profile.

    `successors` are given for each table whose `key_changes` the edit changes.
    """

    catalog: Catalog
    set_aside: SetAside
    given: Catalog
    """What the new version's own document brings."""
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
    stranded: SetAside | None = None
    """The stranded writes that it does not keep. The edit that stranded them has set them aside already."""
    kept_spaces: set[Space] = field(default_factory=set)
    """With `Mode.KEEP`, the spaces in which the last file's rows take the place of the new file's."""
    kept_stranded_spaces: set[Space] = field(default_factory=set)
    """The same for the file of the version that serves."""
