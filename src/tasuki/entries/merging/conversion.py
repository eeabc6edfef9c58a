"""Converts one space's rows for the new version, and compares them with the new file's."""

import contextlib
import dataclasses
from collections.abc import Container
from dataclasses import dataclass, field

from msgspec.structs import replace

from tasuki.entries import items
from tasuki.entries.comparing import Original
from tasuki.entries.documents import describe
from tasuki.entries.filling import parameters_of
from tasuki.entries.following import Follower
from tasuki.entries.items import Space
from tasuki.entries.merging.job import MergeTask
from tasuki.entries.rows import Row, Rows, are_alike, item_spaces
from tasuki.entries.schema import Schema
from tasuki.entries.updates import Rejection
from tasuki.entries.written_arguments import arguments_in
from tasuki.p4.key_conversion import CannotFollowError, MeaningLostError


@dataclass(frozen=True, slots=True)
class RowConversion:
    """The last file's rows are `before`, under the origin's keys, and the new file's are `file`.

    The program's `const_rows` win over any write.
    """

    job: MergeTask
    space: Space
    before: Rows
    file: Rows
    const_rows: Rows = field(default_factory=dict)

    def key(self, key: bytes) -> bytes:
        return self.job.follower.key(self.space, key, self.file)

    def row(
        self,
        key: bytes,
        row: Row | None,
        filled: Container[str] = (),
        original: Original | None = None,
        follower: Follower | None = None,
    ) -> tuple[bytes, Row | None]:
        """Convert a write to the origin, or to the version that a `follower` starts from.

        Of a const entry only the rates were written. Rates go with their meter.
        """
        space, file, schema, follower = self.space, self.file, self.job.schema, follower or self.job.follower
        new_key = follower.key(space, key, file)
        if row and row.rates and not follower.rates(space, row.rates):
            row = Row(row.order, row.body)
        if const := self.const_rows.get(new_key):
            return new_key, replace(const, rates=row.rates, cell=row.cell) if row else const
        if row is None:
            if not schema.is_writable(space):
                raise CannotFollowError("the table has const entries")
            return new_key, None
        if not follower.origin.is_writable(space):
            if new_key not in file:
                raise CannotFollowError("the program no longer has it")
            return new_key, replace(file[new_key], rates=row.rates, cell=row.cell)
        if original and original.is_doubted:
            self._refuse_doubted_arguments(original, follower.origin)
        follower, written = (original.follower, original.body) if original else (follower, row.body)
        body = follower.body(space, new_key, written, filled)
        if items.sources_in(body):
            resolved = self.job.merged.result.with_calls_of_sources(body)
            if isinstance(resolved, Rejection):
                why = self.job.merged.lost_meanings.get(items.sources_in(body)[0].space.name)
                raise MeaningLostError(why) if why else CannotFollowError(resolved.message)
            body = resolved
        return new_key, row if body is row.body else replace(row, body=body)

    def _refuse_doubted_arguments(self, original: Original, origin: Schema) -> None:
        job, space, held = self.job, self.space, original.follower.origin
        taken = parameters_of(job.schema, space) - parameters_of(origin, space) - original.filled
        if arguments_in(held, space, items.value_of(0, original.body), taken):
            entity = items.unpack(item_spaces(held, space)[0], original.key, original.body, held.tables)
            why = "it was held by a release that did not record whether a write or a file gave its arguments"
            job.note_misfit(f"{describe(entity, held)}: {why}")

    def file_has_changed(self, key: bytes) -> bool:
        """Say whether the new file has another row than the last one, for a key of the origin."""
        try:
            new_key = self.key(key)
            if not self.job.schema.is_writable(self.space) and self.job.origin.is_writable(self.space):
                return key in self.before
            row = self.row(key, self.before[key])[1] if key in self.before else None
        except CannotFollowError:
            return key in self.before
        return not are_alike(row, self.file.get(new_key))


def has_again(job: MergeTask, space: Space, key: bytes, rows: Container[bytes]) -> bool:
    """Say whether the new version has a row whose deletion could not follow.

    Its keys may have other masks, or other names.
    """
    with contextlib.suppress(CannotFollowError):
        return job.follower.key(space, key, rows) in rows
    old, new = (each.tables.get(space.name) for each in (job.origin, job.schema))
    if not (old and new and old.keys != new.keys):
        return False
    masks = {each.name: each.mask for each in new.keys}
    keys = tuple(dataclasses.replace(each, mask=masks.get(each.name)) for each in old.keys)
    tables = {**job.origin.tables, space.name: dataclasses.replace(old, keys=keys)}
    with contextlib.suppress(CannotFollowError):
        return (
            Follower(dataclasses.replace(job.origin, tables=tables), job.schema).key(space, key, rows) in rows
        )
    return key in rows
