"""Converts one space's writes for the new version, and compares the new file with earlier ones."""

import contextlib
import dataclasses
from collections.abc import Container
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from tasuki.entries import items
from tasuki.entries.following import Follower
from tasuki.entries.items import Space
from tasuki.entries.merging.job import MergeTask
from tasuki.entries.rows import Row, Rows, are_alike
from tasuki.entries.schema import Schema
from tasuki.entries.updates import Rejection
from tasuki.entries.written import WRITTEN, RowMark
from tasuki.p4.key_conversion import CannotFollowError, MeaningLostError


class RecordedWrite(msgspec.Struct, frozen=True, gc=False):
    """A write in the shape that its `follower` starts from. None stands for a deletion."""

    follower: Follower
    key: bytes
    row: Row | None
    mark: RowMark = WRITTEN
    held_version: int = 0
    """The version that it was made to, if that has never served."""
    key_in_origin: bytes | None = None

    @property
    def row_follower(self) -> Follower:
        """A deletion names a file's row, and goes where that goes."""
        return self.follower.of_writes if self.row else self.follower


class EarlierFile(NamedTuple):
    """One space's rows in a file, in the file's own shape."""

    schema: Schema
    rows: Rows


@dataclass(frozen=True, slots=True)
class RowConversion:
    """The new file's rows are `file`. The program's `const_rows` win over any write."""

    job: MergeTask
    space: Space
    file: Rows
    const_rows: Rows

    def key(self, follower: Follower, key: bytes) -> bytes:
        return follower.key(self.space, key, self.file)

    def row(self, follower: Follower, new_key: bytes, row: Row | None) -> Row | None:
        """Convert a row. Of a const entry only the rates were written. Rates go with their meter."""
        space, file = self.space, self.file
        if row and row.rates and not follower.rates(space, row.rates):
            row = Row(row.order, row.body)
        if const := self.const_rows.get(new_key):
            return replace(const, rates=row.rates, cell=row.cell) if row else const
        if row is None:
            if not self.job.schema.is_writable(space):
                raise CannotFollowError("the table has const entries")
            return None
        if not follower.origin.is_writable(space):
            if new_key not in file:
                raise CannotFollowError("the program no longer has it")
            return replace(file[new_key], rates=row.rates, cell=row.cell)
        body = follower.body(space, new_key, row.body)
        if items.sources_in(body):
            resolved = self.job.merged.result.with_calls_of_sources(body)
            if isinstance(resolved, Rejection):
                why = self.job.merged.lost_meanings.get(items.sources_in(body)[0].space.name)
                raise MeaningLostError(why) if why else CannotFollowError(resolved.message)
            body = resolved
        return row if body is row.body else replace(row, body=body)

    def row_beneath(self, write: RecordedWrite, earlier: EarlierFile) -> Row | None:
        """Return the row that an earlier file has where a write is. Only rates lie on a const entry."""
        is_writable = earlier.schema.is_writable(self.space)
        if earlier.rows and is_writable == write.follower.origin.is_writable(self.space):
            with contextlib.suppress(CannotFollowError):
                follower = self.job.follower_from(write.follower.origin, to=earlier.schema)
                return earlier.rows.get(follower.key(self.space, write.key, earlier.rows))
        return None

    def file_has_changed(self, write: RecordedWrite, earlier: EarlierFile) -> bool:
        """Say whether the new file has another row than an earlier one, where a write is."""
        space, before = self.space, self.row_beneath(write, earlier)
        try:
            new_key = self.key(write.follower, write.key)
            if write.follower.origin.is_writable(space) and not self.job.schema.is_writable(space):
                return before is not None
            converted = before and self.row(self.job.follower_from(earlier.schema), new_key, before)
        except CannotFollowError:
            return before is not None
        return not are_alike(converted, self.file.get(new_key))

    def has_again(self, write: RecordedWrite, rows: Container[bytes]) -> bool:
        """Say whether the new version has a row whose deletion could not follow.

        Its keys may have other masks, or other names.
        """
        space, key, origin, schema = self.space, write.key, write.follower.origin, self.job.schema
        with contextlib.suppress(CannotFollowError):
            return write.follower.key(space, key, rows) in rows
        old, new = (each.tables.get(space.name) for each in (origin, schema))
        if not (old and new and old.keys != new.keys):
            return False
        masks = {each.name: each.mask for each in new.keys}
        keys = tuple(dataclasses.replace(each, mask=masks.get(each.name)) for each in old.keys)
        tables = {**origin.tables, space.name: dataclasses.replace(old, keys=keys)}
        with contextlib.suppress(CannotFollowError):
            return Follower(dataclasses.replace(origin, tables=tables), schema).key(space, key, rows) in rows
        return key in rows
