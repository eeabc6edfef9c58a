"""Merges each space of a deployment in the cheapest way that is right for it."""

from collections.abc import Mapping
from dataclasses import replace

from tasuki.entries.catalog import Catalog
from tasuki.entries.comparing import file_rows, has_ranks, kept_order, written_rows
from tasuki.entries.contents import MOST_BYTES, Contents
from tasuki.entries.edits import EntriesEdit, Merged, Mode, Serving, SetAside
from tasuki.entries.groups import MOST_GROUPS_BYTES, TOO_MANY_GROUPS
from tasuki.entries.items import Space
from tasuki.entries.merging import shortcuts
from tasuki.entries.merging.discards import count_again
from tasuki.entries.merging.job import MergeTask
from tasuki.entries.merging.one_space import FromServing, SpaceMerge
from tasuki.entries.merging.reviving import without_written_arguments
from tasuki.entries.merging.stranded import Stranded
from tasuki.entries.merging.trimming import by_author, undone_parts
from tasuki.entries.merging.undoing import Undoing, stranded_in
from tasuki.entries.packed import size_bytes_of
from tasuki.entries.rows import Items, Steps, rows_in, spaces_of
from tasuki.entries.schema import Schema


def merge(latest: Catalog, contents: Contents, edit: EntriesEdit) -> Steps[Merged]:
    """Merge an edit into the `contents` of the latest version, which do not change."""
    if edit.serving:
        edit = yield from without_written_arguments(edit, latest.schema, contents, edit.serving)
    of_held = list[SetAside]()
    if edit.mode is Mode.UNDO:
        saved, of_held = yield from _rows_of_held_versions(edit, latest.schema, contents)
        edit = replace(edit, saved=saved, undone=(yield from undone_parts(edit, latest.schema)))
    base: dict[Space, Items] = {}
    merged = Merged(Catalog(edit.given.schema, base), SetAside(latest.schema, {}), edit.given)
    job, stranded = MergeTask(latest, contents, edit, merged, base), None
    if edit.serving and edit.mode is not Mode.REPLACE:
        undone = [*edit.undone, (yield from stranded_in(edit.serving, job.origin))]
        job.completing = Undoing(undone, merged, edit.ranked_by)
        if edit.mode is Mode.UNDO:
            job.undoing = job.completing
        else:
            stranded = Stranded(edit.serving, job)
    for space in job.new_spaces | job.old_spaces | (stranded.spaces if stranded else {}):
        yield
        if stranded is None or job.mode_in(space) is Mode.REPLACE:
            yield from _merge_space(job, space, FromServing())
        elif space in job.old_spaces:
            yield from _merge_space(job, space, (yield from stranded.beside_the_latest(space)))
        elif not (yield from stranded.merge_alone(space)) and space in job.new_spaces:
            yield from _merge_space(job, space, FromServing())
    yield from job.undoing.keep_arguments_of(of_held)
    if edit.serving and edit.is_held and not merged.misfits:
        direct = job.straight_from(edit.serving, merged)
        for space in direct.old_spaces:
            yield
            is_counted = stranded and space not in job.old_spaces and space in job.new_spaces
            yield from () if is_counted else count_again(direct, job, space)
    _require_room(job)
    return merged


def writes_in(
    contents: Contents,
    schema: Schema,
    file: Catalog,
    kept: Mapping[Space, Catalog] | None = None,
    served: Schema | None = None,
) -> Steps[SetAside]:
    """Return all that a version's entries differ by from a file, or in some spaces from a `kept` one."""
    writes = {}
    for space in spaces_of(schema):
        present = yield from rows_in(contents.spaces, schema, space)
        own_file = (kept or {}).get(space, file)
        before = yield from file_rows(own_file, schema, space, needs_room=own_file is file)
        if differences := (yield from written_rows(present, before, schema, space, served)):
            writes[space] = differences
    return SetAside(schema, writes)


def ranks_in(version: Serving, kept: Mapping[Space, Catalog]) -> Steps[SetAside]:
    """Return the `ranks` that an edit of a version would note. `kept` is as for `writes_in`."""
    schema, ranks = version.catalog.schema, {}
    for space in spaces_of(schema):
        if has_ranks(schema, space):
            present = yield from rows_in(version.contents.spaces, schema, space)
            file = yield from file_rows(
                kept.get(space, version.file), schema, space, needs_room=space not in kept
            )
            ranks[space] = yield from kept_order(present, file)
    return SetAside(schema, {}, ranks=ranks)


def _rows_of_held_versions(
    edit: EntriesEdit, serving: Schema, contents: Contents
) -> Steps[tuple[list[SetAside], list[SetAside]]]:
    """Return the written rows of the versions that an undo passes over, and the rows that it sets aside."""
    written, last = list[SetAside](), list[SetAside]()
    for each in edit.saved:
        parts = yield from by_author(each, edit, serving, contents)
        written += (part for part in parts if not part.is_unwritten)
        last = last or parts
    earlier = [part for each in edit.saved for part in each.parts[1:]]  # Of an earlier undo of held versions.
    return [*written, *(part for part in earlier if not part.is_unwritten)], [*last, *earlier]


def _merge_space(job: MergeTask, space: Space, from_serving: FromServing) -> Steps[None]:
    by_rows = SpaceMerge(job, space, from_serving)
    yield from by_rows.find_hidden_writes()
    job.note_what_is_inherited(space)
    stays = not by_rows.has_hidden_writes and shortcuts.stays_as_it_is(job, space)
    if stays and shortcuts.has_the_same_file(job, space):
        shortcuts.keep_as_it_is(job, space)
    elif not (stays and shortcuts.can_be_patched(job, space) and (yield from shortcuts.patch(job, space))):
        yield from by_rows.run(may_keep_its_log=stays)


def _require_room(job: MergeTask) -> None:
    rewritten, result = job.merged.rewritten, job.merged.result
    if any(rewritten.get(space) for space in job.schema.call_bytes):
        wanted = result.groups_bytes(job.schema)
        if wanted > max(MOST_GROUPS_BYTES, job.contents.groups_bytes(job.origin)):
            job.note_misfit(f"its groups, which would take {wanted >> 20} MiB: {TOO_MANY_GROUPS}")
    if rewritten and (size_bytes := sum(map(size_bytes_of, result.spaces.values()))) > MOST_BYTES:
        why = f"a deployment's entries may take {MOST_BYTES >> 20} MiB"
        job.note_misfit(f"its entries, which would take {size_bytes >> 20} MiB: {why}")
