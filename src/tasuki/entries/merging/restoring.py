"""Makes the written rows of a saved version, deleted or in a backup, those of a new version."""

from typing import NamedTuple

from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.comparing import file_rows, has_ranks, kept_order, unconverted_items
from tasuki.entries.edits import EVERYTHING, OwnRows, Ranks
from tasuki.entries.items import ItemChange, Space
from tasuki.entries.merging.layout import changes_of_marks
from tasuki.entries.rows import ITEMS_IN_A_STEP, Rows, Steps, are_alike, item_spaces, rows_in, spaces_of
from tasuki.entries.written import Recorded, RowMark, WrittenRows, marks_of


class Restored(NamedTuple):
    """`marks` are to be added to the saved log. The `differing_rows` are not as the file has them."""

    marks: dict[Space, list[ItemChange]]
    own_rows: OwnRows
    ranks: Ranks
    differing_rows: int


def restore(saved: Recorded, file: Catalog, *, restored_in: int) -> Steps[Restored]:
    """Record the saved writes afresh, since the versions that their marks name are another history's.

    A row that differs from the file is written too. Compaction may have left no other trace of that.
    """
    schema, mark, step = (
        saved.catalog.schema,
        RowMark(restored_in=restored_in),
        items.WorkSlice(ITEMS_IN_A_STEP),
    )
    marks, own, ranks, count = {}, WrittenRows(schema), Ranks(schema), 0
    for space in spaces_of(schema):
        if _is_as_its_file(saved, file, space):
            continue
        rows, given = (yield from rows_in(saved.contents.spaces, schema, space)), Rows()
        if file.schema.is_writable(space) and schema.is_writable(space):
            given = yield from file_rows(file, schema, space)
        elif not schema.is_writable(space):
            given = yield from rows_in(saved.catalog.base, schema, space)
        recorded, written = (yield from saved.written_keys(space)), {}
        for key in {**rows, **given}:
            if step.is_full_after(None):
                yield
            if (differs := not are_alike(rows.get(key), given.get(key))) or key in recorded:
                written[key], count = mark, count + differs
                own.add(space, key, rows.get(key), RowMark())
        logged, before = (yield from saved.logged_keys(space)), (yield from saved.marks(space))
        if changes := (yield from changes_of_marks(written, logged, before)):
            marks[marks_of(space)] = changes
        if has_ranks(schema, space) and (order := (yield from kept_order(rows, given))):
            ranks.keys[space] = order
    return Restored(marks, OwnRows(own, EVERYTHING), ranks, count)


def _is_as_its_file(saved: Recorded, file: Catalog, space: Space) -> bool:
    catalog = saved.catalog
    spaces = item_spaces(catalog.schema, space)
    if any(each in changes for changes in saved.log for each in (*spaces, marks_of(space))):
        return False
    given = unconverted_items(file, catalog.schema, space)
    is_alike = given is not None and all(given.get(each, {}) == catalog.base.get(each, {}) for each in spaces)
    return is_alike or not catalog.schema.is_writable(space)
