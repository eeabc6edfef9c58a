"""Orders a space's merged rows: first the file's, then those from other files, and then the inserted ones."""

import contextlib

from msgspec.structs import replace

from tasuki.entries.comparing import has_ranks, kept_order
from tasuki.entries.edits import Mode
from tasuki.entries.items import FIRST_WRITTEN_ORDER
from tasuki.entries.merging.conversion import RowConversion
from tasuki.entries.merging.job import MergeTask
from tasuki.entries.rows import Row, Rows, Steps, are_alike
from tasuki.p4.key_conversion import CannotFollowError


def keep_insertion_orders(conversion: RowConversion, rows: Rows, present: Rows) -> Steps[None]:
    """An inserted row that both files give alike keeps its order, as in a space that stays as it is."""
    for key, given in conversion.before.items():
        if conversion.job.step.is_full_after(None):
            yield
        row = present.get(key)
        if row is None or row.order < FIRST_WRITTEN_ORDER or not are_alike(row, given):
            continue
        if not conversion.file_has_changed(key):
            new_key = conversion.key(key)
            rows[new_key] = replace(rows[new_key], order=row.order)


def rank(conversion: RowConversion, rows: Rows, present: Rows) -> Steps[None]:
    """Put the new rows in order. If that may not be their file's, note that the order before them was."""
    job, space = conversion.job, conversion.space
    if job.edit.mode is not Mode.KEEP:
        yield from _put_in_order(job, rows, (yield from _ranks(conversion, rows, present)))
    if has_ranks(job.schema, space) and (
        space in job.edit.kept or (yield from kept_order(rows, conversion.file))
    ):
        job.merged.set_aside.ranks.setdefault(space, [])


def _ranks(conversion: RowConversion, rows: Rows, present: Rows) -> Steps[Rows]:
    """Return the rows that define the order: the present rows, unless the file reorders or adds rows."""
    job, space, file = conversion.job, conversion.space, conversion.file
    if job.edit.mode is Mode.UNDO:
        keys = yield from job.undoing.restored_order(space, file)
        return {key: Row(order, b"") for order, key in enumerate(keys)} or file
    if not has_ranks(job.schema, space) or space not in job.old_spaces:
        return file
    now, earlier = Rows(), Rows()
    for old, new in ((present, now), (conversion.before, earlier)):
        for key, row in old.items():
            if job.step.is_full_after(None):
                yield
            with contextlib.suppress(CannotFollowError):
                if row.order < FIRST_WRITTEN_ORDER:
                    new[conversion.key(key)] = row
    adds_none = all(key in now for key, row in rows.items() if row.order < FIRST_WRITTEN_ORDER)
    return now if adds_none and list(earlier) == list(file) else file


def _put_in_order(job: MergeTask, rows: Rows, ranks: Rows) -> Steps[None]:
    strays = []
    for key, row in rows.items():
        if job.step.is_full_after(None):
            yield
        if row.order < FIRST_WRITTEN_ORDER and key not in ranks:
            strays.append(key)
        elif row.order < FIRST_WRITTEN_ORDER and row is not ranks[key]:
            rows[key] = replace(row, order=ranks[key].order)
    first = 1 + max((row.order for row in ranks.values()), default=-1) if strays else 0
    for order, key in enumerate(sorted(strays, key=lambda key: rows[key].order), first):
        rows[key] = replace(rows[key], order=order)
