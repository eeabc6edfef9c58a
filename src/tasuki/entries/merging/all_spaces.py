"""Merges each space of a deployment in the cheapest way that is right for it."""

from tasuki.entries.contents import MOST_BYTES, Contents
from tasuki.entries.edits import EntriesEdit, Merged
from tasuki.entries.groups import MOST_GROUPS_BYTES, TOO_MANY_GROUPS, too_many_stock_members
from tasuki.entries.items import Space
from tasuki.entries.merging import shortcuts
from tasuki.entries.merging.job import MergeTask
from tasuki.entries.merging.one_space import SpaceMerge
from tasuki.entries.packed import size_bytes_of
from tasuki.entries.rows import Steps
from tasuki.entries.written import Recorded


def merge(origin: Recorded, edit: EntriesEdit) -> Steps[Merged]:
    """Merge an edit into the entries of the version that it starts from, which do not change."""
    job = MergeTask(origin, edit)
    for space in job.new_spaces | job.old_spaces | job.held_spaces:
        yield
        yield from _merge_space(job, space)
    _require_room(job)
    return job.merged


def _merge_space(job: MergeTask, space: Space) -> Steps[None]:
    may_keep_its_log = shortcuts.may_keep_its_log(job, space)
    if may_keep_its_log and shortcuts.only_the_file_can_change_it(job, space):
        if shortcuts.has_the_same_file(job, space):
            return shortcuts.keep_as_it_is(job, space)
        if shortcuts.can_be_patched(job, space) and (yield from shortcuts.patch(job, space)):
            return None
    return (yield from SpaceMerge(job, space).run(may_keep_its_log=may_keep_its_log))


def _require_room(job: MergeTask) -> None:
    rewritten, result = job.merged.rewritten, job.merged.result
    if any(rewritten.get(space) for space in job.schema.call_bytes):
        wanted = result.groups_bytes(job.schema)
        if wanted > max(MOST_GROUPS_BYTES, job.contents.groups_bytes(job.origin)):
            job.note_misfit(f"its groups, which would take {wanted >> 20} MiB: {TOO_MANY_GROUPS}")
    if job.edit.is_stock:  # The compiler checks a file's own groups.
        groups = {space: job.base.get(space, {}) for space in job.schema.call_bytes}
        in_the_file = Contents(groups).members_by_table(job.schema)
        for name, members in result.members_by_table(job.schema).items():
            why = too_many_stock_members(name, members, job.schema.tables[name].max_size)
            if why and members > in_the_file[name]:
                job.note_misfit(f"its written groups: the {why}")
    if rewritten and (size_bytes := sum(map(size_bytes_of, result.spaces.values()))) > MOST_BYTES:
        why = f"a deployment's entries may take {MOST_BYTES >> 20} MiB"
        job.note_misfit(f"its entries, which would take {size_bytes >> 20} MiB: {why}")
