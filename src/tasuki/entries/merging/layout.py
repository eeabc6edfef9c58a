"""Turns a space's merged rows into a base, a log and marks, and says which row gets whose state."""

import contextlib
from collections.abc import Container, Mapping, Set

from msgspec.structs import replace

from tasuki.entries.edits import Successors
from tasuki.entries.items import FIRST_WRITTEN_ORDER, SESSION_SPACES, ItemChange, Space, WorkSlice
from tasuki.entries.merging.conversion import RowConversion
from tasuki.entries.merging.job import MergeTask
from tasuki.entries.rows import (
    ITEMS_IN_A_STEP,
    SESSIONS,
    Items,
    Rows,
    Steps,
    is_a_meter,
    item_spaces,
    items_for,
)
from tasuki.entries.written import UNWRITTEN, WRITTEN, RowMark, marks_of, note_of
from tasuki.p4.key_conversion import CannotFollowError


def successors_of(
    conversion: RowConversion, present: Rows, kept: Mapping[bytes, bytes], rows: Rows
) -> Steps[Successors]:
    """A key that two rows would get goes to the row that is `kept` under it, or else to an unchanged key."""
    job = conversion.job
    successors: Successors = dict.fromkeys(present)
    claims: dict[bytes, tuple[tuple[bool, ...], bytes]] = {}
    for key, row in present.items():
        if job.step.is_full_after(None):
            yield
        with contextlib.suppress(CannotFollowError):
            new_key = kept[key] if key in kept else job.follower.key(conversion.space, key, rows)
            claim = (key in kept, row.order < FIRST_WRITTEN_ORDER, new_key == key), key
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


def leave_out(job: MergeTask, space: Space) -> None:
    """Keep the new version from sharing a lineage with the origin, if that has rows which it lacks."""
    spaces = (*(SESSION_SPACES if space == SESSIONS else item_spaces(job.origin, space)), marks_of(space))
    is_logged = any(each in changes for changes in job.recorded.log for each in spaces)
    if is_logged or any(job.contents.spaces.get(each) for each in spaces):
        job.merged.cut_off.update(spaces)


def cut_off(
    job: MergeTask, space: Space, rows: Rows, written: Mapping[bytes, RowMark], hidden: Container[bytes]
) -> Steps[None]:
    """Start a space from the new version's own document, with the changes that a new log begins with."""
    given, own, merged, logged = job.edit.given.base, item_spaces(job.schema, space), job.merged, set[bytes]()
    for each, held in (yield from items_for(rows, job.schema, space, given.get(space, {}))).items():
        merged.result.spaces[each] = dict(held)
        merged.cut_off.add(each)
        if each in given:
            job.base[each] = given[each]
        base = given.get(own[0] if each in SESSION_SPACES else each, {})
        changes = yield from _changes(job, base, held)
        if each == space or space == SESSIONS:
            # Compaction can forget a deletion that is in the log, and not one that is a mark.
            if not is_a_meter(space):
                changes += [
                    ItemChange(key, None, True) for key in written if not (key in held or key in base)
                ]
            logged = {change.key for change in changes}
        if changes:
            merged.rewritten[each] = changes
    merged.cut_off.update((marks_of(space), *item_spaces(job.origin, space)))
    if changes := (yield from changes_of_marks(written, logged, {}, hidden)):
        merged.rewritten[marks_of(space)] = changes


def _changes(job: MergeTask, base: Items, held: Items) -> Steps[list[ItemChange]]:
    changes = [ItemChange(key, None) for key in base.keys() - held.keys()]
    for key, value in held.items():
        if job.step.is_full_after(value):
            yield
        if base.get(key) != value:
            changes.append(ItemChange(key, value, key not in base))
    return changes


def correct_marks(
    job: MergeTask, space: Space, written: Mapping[bytes, RowMark], hidden: Container[bytes]
) -> Steps[None]:
    """Record which rows are `written`, in a space that keeps its log."""
    logged, before = (yield from job.recorded.logged_keys(space)), (yield from job.recorded.marks(space))
    if changes := (yield from changes_of_marks(written, logged, before, hidden)):
        job.merged.rewritten[marks_of(space)] = changes


def changes_of_marks(
    written: Mapping[bytes, RowMark],
    logged: Set[bytes],
    before: Mapping[bytes, RowMark],
    hidden: Container[bytes] = (),
) -> Steps[list[ItemChange]]:
    """Give a mark to each row of which the log alone would say something else, and to the `hidden` ones."""
    changes, notes, step = [], dict[RowMark, bytes](), WorkSlice(10 * ITEMS_IN_A_STEP)
    for key in {**written, **before, **dict.fromkeys(sorted(logged - written.keys()))}:
        if step.is_full_after(None):
            yield
        mark, implied = written.get(key, UNWRITTEN), WRITTEN if key in logged else UNWRITTEN
        if (wanted := mark if mark != implied or key in hidden else None) != before.get(key):
            note = (notes.get(mark) or notes.setdefault(mark, note_of(mark))) if wanted else None
            changes.append(ItemChange(key, note, key not in before))
    return changes
