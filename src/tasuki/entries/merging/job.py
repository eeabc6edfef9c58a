"""What the steps of one merge share."""

from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.comparing import file_rows
from tasuki.entries.documents import describe
from tasuki.entries.edits import EntriesEdit, Merged, Mode, OwnRows, Ranks
from tasuki.entries.following import Follower
from tasuki.entries.items import ItemChange, ItemKind, Space
from tasuki.entries.rows import ITEMS_IN_A_STEP, Items, Row, Rows, Steps, item_spaces, spaces_of
from tasuki.entries.schema import Schema
from tasuki.entries.written import (
    SCHEMAS,
    Original,
    Recorded,
    WrittenRows,
    key_without_a_place,
    note_of,
    originals_of,
)
from tasuki.p4.key_conversion import CannotFollowError

MOST_MISFITS_NAMED = 10


class MergeTask:
    """An `edit` of the `recorded` version, whose schema is `origin`. It fills in `merged` and its `base`."""

    def __init__(self, recorded: Recorded, edit: EntriesEdit) -> None:
        self.recorded, self.contents, self.edit = recorded, recorded.contents, edit
        self.origin, self.schema = recorded.catalog.schema, edit.given.schema
        self.base: dict[Space, Items] = {}
        own_rows, ranks = OwnRows(WrittenRows(self.schema)), Ranks(self.schema)
        self.merged = Merged(self.origin, Catalog(self.schema, self.base), edit.given, own_rows, ranks)
        if edit.undo and edit.undo.is_a_restore:
            self.merged.set_aside.is_a_restore, own_rows.withdraws_after = True, edit.undo.withdraws_after
        self.old_spaces = dict.fromkeys(spaces_of(self.origin))
        self.new_spaces = dict.fromkeys(spaces_of(self.schema))
        self.held_spaces = dict.fromkeys(recorded.spaces_with_held_writes())
        self.earlier_rows = edit.undo.earlier_rows if edit.undo else []
        self.step = items.WorkSlice(ITEMS_IN_A_STEP)
        self._followers: dict[tuple[int, int], Follower] = {}
        self._set_aside: dict[int, WrittenRows] = {}
        self._carried_schemas: dict[int, int] = {}
        self.follower = self.follower_from(self.origin)

    def follower_from(self, origin: Schema, *, to: Schema | None = None) -> Follower:
        """Only an undo may do without an argument."""
        pair = id(origin), id(to := to or self.schema)
        if pair not in self._followers:
            self._followers[pair] = Follower(origin, to, drops_arguments=self.edit.mode is Mode.UNDO)
        return self._followers[pair]

    def set_aside_in(self, schema: Schema) -> WrittenRows:
        """Return where the writes of one shape go that the new version does without."""
        if id(schema) not in self._set_aside:
            self._set_aside[id(schema)] = rows = WrittenRows(schema)
            self.merged.set_aside.rows.append(rows)
        return self._set_aside[id(schema)]

    def carry_deletion(self, space: Space, schema: Schema, key: bytes) -> None:
        """Record a deletion that the new version has no place for. Its inherited file still has the row."""
        if id(schema) not in self._carried_schemas:
            number = self._carried_schemas[id(schema)] = -1 - len(self._carried_schemas)
            self.merged.rewritten.setdefault(SCHEMAS, []).append(
                ItemChange(items.encode(number), note_of(schema), True)
            )
        number = self._carried_schemas[id(schema)]
        note = ItemChange(key_without_a_place(number, key), note_of(Original(number, key, None)), True)
        self.merged.rewritten.setdefault(originals_of(space), []).append(note)

    def new_file_rows(self, space: Space) -> Steps[Rows]:
        file = self.edit.file
        has_them = file.schema.is_writable(space) and self.schema.is_writable(space)
        return file_rows(file if has_them else self.edit.given, self.schema, space)

    def mode_in(self, space: Space) -> Mode:
        """A file replaces the rows of the tables that it owns. A controller's version brings no file."""
        edit = self.edit
        keeps_the_last_files_rows = edit.mode is Mode.KEEP and edit.file is not edit.given
        return Mode.REPLACE if self.schema.is_owned(space) and not keeps_the_last_files_rows else edit.mode

    def has_const_rows(self, space: Space) -> bool:
        """Say whether the new program has const rows in a table whose other rows can be written."""
        table = self.schema.tables.get(space.name)
        return space.kind is ItemKind.ROW and table is not None and bool(table.const_rows)

    def is_const(self, space: Space, key: bytes) -> bool:
        table = self.schema.tables[space.name]
        return table.is_const(*items.unpack_row_key(key, table))

    def capacity(self, space: Space) -> int:
        return self.schema.capacity(item_spaces(self.schema, space)[0])

    def is_in_both(self, space: Space) -> bool:
        """Say whether a version that keeps the present entries takes a space's rows from those."""
        if space not in self.old_spaces or space not in self.new_spaces:
            return False
        comes_into_use = space.name in self.origin.unused and space.name not in self.schema.unused
        return self.origin.is_writable(space) and self.schema.is_writable(space) and not comes_into_use

    def note_unfit_row(
        self, schema: Schema, space: Space, key: bytes, row: Row, why: CannotFollowError
    ) -> None:
        entity = items.unpack(item_spaces(schema, space)[0], key, row.body, schema.tables)
        self.note_misfit(f"{describe(entity, schema)}: {why}")

    def note_overfull(self, space: Space, count: int) -> None:
        self.note_misfit(f"the {count} entries of {space}: it would have room for {self.capacity(space)}")

    def note_misfit(self, misfit: str) -> None:
        if len(self.merged.misfits) < MOST_MISFITS_NAMED:
            self.merged.misfits.append(misfit)
