"""Turns a space's merged rows into what switches get, and says which row takes over which row's state."""

import contextlib
from collections.abc import Mapping

from msgspec.structs import replace

from tasuki.entries.edits import Successors
from tasuki.entries.items import SESSION_SPACES, ItemChange, Space
from tasuki.entries.merging.conversion import RowConversion
from tasuki.entries.merging.job import MergeTask
from tasuki.entries.rows import Items, Row, Rows, Steps, item_spaces, items_for
from tasuki.p4.key_conversion import CannotFollowError

Followed = Mapping[bytes, tuple[bytes, Row | None]]
"""By its old key, the new key and form of each row that can follow."""


def successors_of(
    conversion: RowConversion, present: Rows, followed: Followed, rows: Rows
) -> Steps[Successors]:
    """A key that two rows would get goes to a write that stays, a file's row, or an unchanged key."""
    job = conversion.job
    successors: Successors = dict.fromkeys(present)
    claims: dict[bytes, tuple[tuple[bool, ...], bytes]] = {}
    for key in present:
        if job.step.is_full_after(None):
            yield
        with contextlib.suppress(CannotFollowError):
            new_key, written = followed.get(key, (key, None))
            stays = written is not None and rows.get(new_key) is written
            new_key = new_key if stays else job.follower.key(conversion.space, key, rows)
            claim = (stays, key in conversion.before, new_key == key), key
            if new_key in rows and claim >= (rival := claims.get(new_key, claim)):
                successors[rival[1]] = None
                claims[new_key], successors[key] = claim, new_key
    return successors


def keep_buckets(job: MergeTask, rows: Rows, present: Rows, successors: Successors) -> Steps[None]:
    """A row keeps its buckets' cell, whether its rates come from the file or a write."""
    cells = {new_key: present[key].cell for key, new_key in successors.items()}
    for key, row in rows.items():
        if job.step.is_full_after(None):
            yield
        if row.rates:
            rows[key] = replace(row, cell=cells.get(key))


def cut_off(job: MergeTask, space: Space, rows: Rows) -> Steps[None]:
    """Start a space from the new version's own file, with the changes that a new log begins with."""
    given, own, merged = job.edit.given.base, item_spaces(job.schema, space), job.merged
    for each, held in (yield from items_for(rows, job.schema, space, given.get(space, {}))).items():
        merged.result.spaces[each] = dict(held)
        merged.cut_off.add(each)
        if each in given:
            job.base[each] = given[each]
        base = given.get(own[0] if each in SESSION_SPACES else each, {})
        if changes := (yield from _changes(job, base, held)):
            merged.rewritten[each] = changes


def _changes(job: MergeTask, base: Items, held: Items) -> Steps[list[ItemChange]]:
    changes = [ItemChange(key, None) for key in base.keys() - held.keys()]
    for key, value in held.items():
        if job.step.is_full_after(value):
            yield
        if base.get(key) != value:
            changes.append(ItemChange(key, value, key not in base))
    return changes
