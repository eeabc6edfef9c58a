"""What the steps of one merge share."""

from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.comparing import Differences, file_rows, written_rows
from tasuki.entries.contents import Contents
from tasuki.entries.documents import describe
from tasuki.entries.edits import EntriesEdit, Merged, Mode, Serving
from tasuki.entries.following import Follower
from tasuki.entries.items import ItemKind, Space
from tasuki.entries.merging.undoing import Undoing
from tasuki.entries.rows import (
    ITEMS_IN_A_STEP,
    SESSIONS,
    Items,
    Row,
    Rows,
    Steps,
    item_spaces,
    rows_in,
    spaces_of,
)
from tasuki.p4.key_conversion import CannotFollowError, MeaningLostError

MOST_MISFITS_NAMED = 10


class MergeTask:
    """An `edit` of the version with the schema `origin`, which fills in `merged` and its catalog's `base`."""

    def __init__(
        self, latest: Catalog, contents: Contents, edit: EntriesEdit, merged: Merged, base: dict[Space, Items]
    ) -> None:
        self.latest, self.contents, self.edit = latest, contents, edit
        self.merged, self.base = merged, base
        self.origin, self.schema = latest.schema, edit.given.schema
        self.old_spaces = dict.fromkeys(spaces_of(self.origin))
        self.new_spaces = dict.fromkeys(spaces_of(self.schema))
        self.served_schema = edit.serving.catalog.schema if edit.serving and edit.is_held else None
        self.follower = Follower(self.origin, self.schema, drops_arguments=edit.mode is Mode.UNDO)
        self.undoing = self.completing = Undoing(edit.undone, merged, edit.ranked_by)
        """The writes that come back, and those that only give rows their lost arguments."""
        self.judged: dict[Space, Differences] = {}
        """The writes to each space that was merged row by row, if the origin does not serve."""
        self.step = items.WorkSlice(ITEMS_IN_A_STEP)

    def straight_from(self, serving: Serving, merged: Merged) -> "MergeTask":
        """Return the same edit, applied to the version that serves."""
        edit = EntriesEdit(self.edit.mode, self.edit.given, self.edit.file, serving.file)
        return MergeTask(serving.catalog, serving.contents, edit, merged, self.base)

    def present_and_file(self, space: Space) -> Steps[tuple[Rows, Rows]]:
        """Return the origin's rows, as they are without the withdrawn ones, and those of its file."""
        if space not in self.old_spaces:
            return {}, {}
        present = yield from rows_in(self.contents.spaces, self.origin, space)
        last_file, is_kept = self.edit.last_file_of(space), space in self.edit.last_kept
        before = yield from file_rows(last_file, self.origin, space, needs_room=not is_kept)
        for key in self.withdrawn(space):
            if self.step.is_full_after(None):
                yield
            if key in before:
                present[key] = before[key]
            else:
                present.pop(key, None)
        return present, before

    def writes_and_file(self, space: Space) -> Steps[tuple[Differences, Rows]]:
        present, before = yield from self.present_and_file(space)
        return (yield from written_rows(present, before, self.origin, space, self.served_schema)), before

    def withdrawn(self, space: Space) -> Differences:
        """Return the rows that only a held undo has given the origin, and that the edit takes out again."""
        keeps_them = self.mode_in(space) is Mode.KEEP and space in self.new_spaces
        return {} if keeps_them else self.edit.revived.get(space, {})

    def new_file_rows(self, space: Space) -> Steps[Rows]:
        file = self.edit.file_of(space)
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

    def note_what_is_inherited(self, space: Space) -> None:
        edit, merged, mode = self.edit, self.merged, self.mode_in(space)
        if mode is not Mode.REPLACE and (filled := edit.filled.get(space)):
            merged.set_aside.filled[space] = filled
        has_file_rows = any(file.base.get(space) for file in (edit.file, edit.last_file_of(space)))
        if mode is Mode.KEEP and (has_file_rows or space == SESSIONS) and self.is_in_both(space):
            merged.kept_spaces.add(space)

    def note_lost_meaning(self, space: Space, row: Row | None, error: MeaningLostError | None = None) -> None:
        """With no `error` the row itself has followed, though perhaps without its rates."""
        if row and (why := error or (row.rates and self.follower.why_rates_are_lost(space))):
            self.merged.lost_meanings.setdefault(space.name, str(why))

    def note_unfit_row(self, space: Space, key: bytes, row: Row, why: CannotFollowError) -> None:
        entity = items.unpack(item_spaces(self.origin, space)[0], key, row.body, self.origin.tables)
        self.note_misfit(f"{describe(entity, self.origin)}: {why}")

    def note_overfull(self, space: Space, rows: Rows) -> None:
        self.note_misfit(f"the {len(rows)} entries of {space}: it would have room for {self.capacity(space)}")

    def note_misfit(self, misfit: str) -> None:
        if len(self.merged.misfits) < MOST_MISFITS_NAMED:
            self.merged.misfits.append(misfit)
