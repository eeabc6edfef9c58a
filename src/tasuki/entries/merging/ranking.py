"""Orders a space's merged rows: first the file's, then those from other files, and then the inserted ones."""

import contextlib

from msgspec.structs import replace

from tasuki.entries.comparing import has_ranks, kept_order
from tasuki.entries.edits import Mode, Ranks
from tasuki.entries.items import FIRST_WRITTEN_ORDER
from tasuki.entries.merging.conversion import EarlierFile, RowConversion
from tasuki.entries.merging.job import MergeTask
from tasuki.entries.rows import Row, Rows, Steps
from tasuki.entries.schema import Schema
from tasuki.p4.key_conversion import CannotFollowError


def rank(conversion: RowConversion, rows: Rows, present: Rows, last_file: EarlierFile) -> Steps[None]:
    """Put the new rows in order, and record that order if it is not their file's."""
    job, space = conversion.job, conversion.space
    is_ranked = has_ranks(job.schema, space)
    if job.edit.mode is not Mode.KEEP:
        ranks = (yield from _ranks(conversion, rows, present, last_file)) if is_ranked else conversion.file
        yield from _put_in_order(job, rows, ranks)
    if is_ranked and (order := (yield from kept_order(rows, conversion.file))):
        job.merged.ranks.keys[space] = order


def _ranks(conversion: RowConversion, rows: Rows, present: Rows, last_file: EarlierFile) -> Steps[Rows]:
    """Return the rows that define the order: the present rows, unless the file reorders or adds rows.

    For an undo they are the restored version's.
    """
    job, space, file = conversion.job, conversion.space, conversion.file
    if job.edit.undo:
        ranks = job.edit.undo.ranks or Ranks(job.schema)
        restored = {key: Row(order, b"") for order, key in enumerate(ranks.keys.get(space, ()))}
        return (yield from _not_inserted(conversion, ranks.schema, restored)) or file
    now = yield from _not_inserted(conversion, job.origin, present)
    earlier = yield from _not_inserted(conversion, *last_file)
    adds_none = all(key in now for key, row in rows.items() if row.order < FIRST_WRITTEN_ORDER)
    return now if adds_none and list(earlier) == list(file) else file


def _not_inserted(conversion: RowConversion, schema: Schema, rows: Rows) -> Steps[Rows]:
    """Return those of another version's rows that nobody has inserted, by their new keys."""
    found, follower = Rows(), conversion.job.follower_from(schema)
    for key, row in rows.items():
        if conversion.job.step.is_full_after(None):
            yield
        with contextlib.suppress(CannotFollowError):
            if row.order < FIRST_WRITTEN_ORDER:
                found[conversion.key(follower, key)] = row
    return found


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
