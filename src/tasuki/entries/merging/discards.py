"""Counts the serving version's writes that an edit lacks because a held version had discarded them already.

The held version has changed nothing, so the edit that replaces it is the one that discards them.
"""

from collections.abc import Container

from tasuki.entries.edits import Mode
from tasuki.entries.following import Follower
from tasuki.entries.items import Space
from tasuki.entries.merging.conversion import RowConversion, has_again
from tasuki.entries.merging.job import MergeTask
from tasuki.entries.rows import Row, Rows, Steps, are_alike, rows_in
from tasuki.p4.key_conversion import CannotFollowError


def count_again(direct: MergeTask, main: MergeTask, space: Space) -> Steps[None]:
    """Add to the count of the finished `main` job. The `direct` one starts from the version that serves."""
    writes, before = yield from direct.writes_and_file(space)
    if not writes:
        return
    judged = main.judged[space] if space in main.judged else (yield from main.writes_and_file(space))[0]
    file, rows = Rows(), Rows()
    if space in main.new_spaces:
        file = rows = yield from main.new_file_rows(space)
        if main.edit.mode is not Mode.REPLACE:
            rows = yield from rows_in(main.merged.result.spaces, main.schema, space)
    conversion, to_latest = RowConversion(direct, space, before, file), Follower(direct.origin, main.origin)
    for key, row in writes.items():
        if main.step.is_full_after(row.body if row else None):
            yield
        if not (_is_among(judged, to_latest, space, key) or _stays(conversion, rows, key, row)):
            main.merged.discarded[space.name] += 1


def _is_among(keys: Container[bytes], follower: Follower, space: Space, key: bytes) -> bool:
    try:
        return follower.key(space, key, keys) in keys
    except CannotFollowError:
        return False


def _stays(conversion: RowConversion, rows: Rows, key: bytes, row: Row | None) -> bool:
    try:
        new_key, new_row = conversion.row(key, row)
    except CannotFollowError:
        return row is None and not has_again(conversion.job, conversion.space, key, rows)
    return are_alike(new_row, rows.get(new_key))
