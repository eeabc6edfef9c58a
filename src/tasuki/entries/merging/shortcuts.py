"""Merges a space without a look at each row, where that gives what `one_space` would."""

from collections import Counter
from itertools import chain

from tasuki.entries import items
from tasuki.entries.comparing import follows_unchanged, unconverted_items
from tasuki.entries.edits import Mode
from tasuki.entries.items import ItemChange, ItemKind, Space
from tasuki.entries.merging.job import MergeTask
from tasuki.entries.packed import is_worth_packing, keys_that_differ, open_in_steps, unshared
from tasuki.entries.rows import SESSIONS, Items, Row, Steps, are_alike, is_a_meter, item_spaces, rates_table
from tasuki.entries.written import WRITTEN, Writes, marks_of, note_of


def may_keep_its_log(job: MergeTask, space: Space) -> bool:
    """Say whether the new version could use a space's items, and any later write to them, unchanged."""
    edit, origin, schema = job.edit, job.origin, job.schema
    if edit.mode is Mode.REPLACE or space not in job.old_spaces or space not in job.new_spaces:
        return False
    if schema.is_owned(space) and not origin.is_owned(space):
        return False
    old, new = item_spaces(origin, space), item_spaces(schema, space)
    if old != new[: len(old)] or (space == SESSIONS and old != new):
        return False
    if not schema.is_writable(space) and not rates_table(schema, space):
        return False
    if is_a_meter(space) and origin.capacity(space) != schema.capacity(space):
        return False
    profile = origin.profile_by_table.get(space.name) if space.kind is ItemKind.ROW else None
    sources = [Space(ItemKind.MEMBER, space.name)] if space.kind is ItemKind.GROUP else []
    sources += [Space(kind, profile.name) for kind in (ItemKind.MEMBER, ItemKind.GROUP) if profile]
    return job.merged.cut_off.isdisjoint(sources) and all(map(job.follower.of_writes.changes_nothing, old))


def only_the_file_can_change_it(job: MergeTask, space: Space) -> bool:
    """Say whether a space has no held write, nothing that an undo would change, and no order of its own."""
    edit = job.edit
    if space in job.held_spaces or any(each.touches(space) for _, each in job.earlier_rows):
        return False
    if edit.undo and edit.undo.is_a_restore:
        return False
    return not any(each and space in each.keys for each in (edit.last_ranks, edit.undo and edit.undo.ranks))


def has_the_same_file(job: MergeTask, space: Space) -> bool:
    """Say whether the new file gives the new version just the rows that the last file gave the origin."""
    edit, schema = job.edit, job.schema
    if job.has_const_rows(space):
        return False
    if not schema.is_writable(space):  # Const entries are the program's.
        spaces = item_spaces(schema, space)
        return all(edit.given.base.get(each) == job.recorded.catalog.base.get(each) for each in spaces)
    file, last_file = edit.file, edit.last_file
    if file is last_file and follows_unchanged(schema, job.origin, space):
        return True
    before = unconverted_items(last_file, job.origin, space)
    return before is not None and before == unconverted_items(file, schema, space)


def keep_as_it_is(job: MergeTask, space: Space) -> None:
    kept = item_spaces(job.origin, space)
    for each in kept:
        job.merged.result.spaces[each] = job.contents.spaces[each]
        if base := job.recorded.catalog.base.get(each):
            job.base[each] = base
    job.merged.cut_off.update(item_spaces(job.schema, space)[len(kept) :])
    if _is_large(job, space):
        job.merged.large_spaces.add(space)


def _is_large(job: MergeTask, space: Space) -> bool:
    if not job.contents.is_plain(space) or space == SESSIONS:
        return False
    return is_worth_packing(job.schema.tables[space.name], len(job.contents.spaces[space]))


def can_be_patched(job: MergeTask, space: Space) -> bool:
    """Say whether a large table's log is as true of the new file, in each row that both files give alike."""
    edit = job.edit
    if not _is_large(job, space) or rates_table(job.schema, space) or job.has_const_rows(space):
        return False
    if edit.mode is Mode.KEEP or edit.file is not edit.given:
        return False
    before = unconverted_items(edit.last_file, job.origin, space)
    return before is not None and before.get(space, {}) == job.recorded.catalog.base.get(space, {})


def patch(job: MergeTask, space: Space) -> Steps[bool]:
    """Merge only the rows that the file changes. If that will not do, change nothing and return False."""
    given, present, merged = job.edit.given.base.get(space, {}), job.contents.spaces[space], job.merged
    before, file, changed = dict[bytes, bytes](), dict[bytes, bytes](), set[bytes]()
    for held, opened in zip(
        unshared(job.recorded.catalog.base.get(space, {}), given), (before, file), strict=True
    ):
        yield from open_in_steps(held, opened)
    for keys in chain(keys_that_differ(before, file), keys_that_differ(file, before)):
        changed.update(keys)
        yield
    marks, plain_mark = job.contents.spaces.get(marks_of(space), {}), note_of(WRITTEN)
    if any(marks[key] != plain_mark for key in changed & marks.keys()):
        return False
    written = (yield from job.recorded.logged_keys(space)).union(changed & marks.keys()) if changed else set()
    rows, aside, changes, discarded = present.copy(), Writes(), list[ItemChange](), 0
    for key in sorted(changed):
        now, was, wanted = (_row_in(held, key) for held in (present, before, file))
        if job.step.is_full_after(present.get(key)):
            yield
        if key in written and job.edit.mode is Mode.UNDO:
            changes.append(ItemChange(key, present.get(key), wanted is None))
            continue
        if key in written:
            aside[key] = now
            discarded += bool(now or was) and not are_alike(now, wanted)
        if wanted:
            rows[key] = file[key]
        else:
            rows.pop(key, None)
    if len(rows) > job.schema.capacity(space):
        return False
    merged.result.spaces[space], merged.patched[space] = rows, changed
    merged.patched[marks_of(space)] = changed
    if hiding := [
        ItemChange(each.key, plain_mark, True) for each in changes if not (each.value or each.is_new)
    ]:
        merged.rewritten[marks_of(space)] = hiding
    merged.large_spaces.add(space)
    merged.discarded += Counter({space.name: discarded})
    if given:
        job.base[space] = given
    if aside:
        job.set_aside_in(job.origin).writes[space] = aside
    if changes:
        merged.rewritten[space] = changes
    return True


def _row_in(held: Items, key: bytes) -> Row | None:
    return Row(items.order_in(held[key]), items.body_in(held[key])) if key in held else None
