"""The record of which rows are written.

**A row is written if its key is in its version's log**, whatever the log did to it: a deletion counts, and so
does a write of what the file has. Nothing is inferred from a difference to a file.

Two kinds of note add what the items cannot show. A note is an item of the same log, so it is durable with
its write and compacted like any other. No switch is sent one. A write removes its row's earlier notes.

- A `RowMark` is for a row that an edit, and no client, has last dealt with. An edit that puts a deletion over
  a row of its new file always leaves one.
- An `Original` is for a write to a version that does not serve yet. Every edit starts from the version that
  serves, whose copy of the row may lack arguments, or may not exist.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import msgspec

from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.contents import Contents
from tasuki.entries.items import SESSION_SPACES, Body, ItemKind, Space
from tasuki.entries.rows import ITEMS_IN_A_STEP, SESSIONS, Row, Rows, Steps
from tasuki.entries.schema import Schema

Writes = dict[bytes, Row | None]
"""Rows by key. None stands for a deletion."""

SCHEMAS = Space(ItemKind.NOTE, "schemas")
"""The schema of each version that an `Original` names. The log may outlast the version's own record."""
_MARKS, _ORIGINALS = "marks", "originals"


class RowMark(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What is known of a row besides its item. The defaults describe a row that a client has written."""

    is_written: bool = True
    """False for a file's row that is in the log only since the version's base lacks it."""
    trimmed_in: int = 0
    """The first version that had no place for the row's rates or for one of its arguments."""
    restored_in: int = 0
    """The version that has brought the row from a backup, or back over one. An undo of that takes it out."""


WRITTEN, UNWRITTEN = RowMark(), RowMark(is_written=False)


class Original(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A write with the key and the row that it had in the `version` that it was made to.

    A negative number is for a deletion of a file's row that a controller's version has no place for.
    """

    version: int
    key: bytes
    row: Row | None
    is_only_rated: bool = False
    """Whether only its rates were written, so that the rest of the row is that version's own."""
    hides_no_row: bool = False
    """Whether it was inserted where that version's file has no row. Its deletion then needs no original."""


class WrittenRows(msgspec.Struct, omit_defaults=True):
    """Some writes outside a log, in the shape of one schema."""

    schema: Schema
    writes: dict[Space, Writes] = {}
    marks: dict[Space, dict[bytes, RowMark]] = {}
    """Those of the `writes` that have any."""
    untrimmed: dict[Space, Rows] = {}
    """Rows with the rates and arguments that they have since lost. Each counts only until a later write."""

    def __bool__(self) -> bool:
        return bool(self.writes or self.untrimmed)

    def by_space(self) -> list[tuple[Space, Mapping[bytes, Row | None]]]:
        """List the `writes`, and then the `untrimmed` rows."""
        return [*self.writes.items(), *self.untrimmed.items()]

    def as_keys(self) -> Catalog:
        """Return a catalog that has the key of each write which is no deletion, with an empty value."""
        return Catalog(
            self.schema, {s: {key: b"" for key in rows if rows[key]} for s, rows in self.writes.items()}
        )

    def touches(self, space: Space) -> bool:
        return space in self.writes or space in self.untrimmed

    def add(self, space: Space, key: bytes, row: Row | None, mark: RowMark) -> None:
        self.writes.setdefault(space, {})[key] = row
        if mark != WRITTEN:
            self.marks.setdefault(space, {})[key] = mark


def marks_of(space: Space) -> Space:
    return _notes_of(_MARKS, space)


def originals_of(space: Space) -> Space:
    return _notes_of(_ORIGINALS, space)


@lru_cache(maxsize=4096)
def _notes_of(kind: str, space: Space) -> Space:
    space = SESSIONS if space in SESSION_SPACES else space
    return Space(ItemKind.NOTE, f"{kind} {space.kind.value} {space.name}")


def noted_space(notes: Space) -> Space:
    """Return the space whose marks or originals these are."""
    _, kind, name = notes.name.split(" ", 2)
    return Space(ItemKind(int(kind)), name)


def are_marks(space: Space) -> bool:
    return space.kind is ItemKind.NOTE and space.name.startswith(f"{_MARKS} ")


def are_originals(space: Space) -> bool:
    return space.kind is ItemKind.NOTE and space.name.startswith(f"{_ORIGINALS} ")


def note_of(fact: RowMark | Original | Schema) -> bytes:
    """Return the value of the item that holds a fact."""
    encoded = fact.encoded if isinstance(fact, Schema) else items.encode(fact)
    return items.value_of(0, items.encode_body(Body((), (), encoded)))


def _fact_in(note: bytes) -> bytes:
    return items.decode_body(items.body_in(note)).metadata


@lru_cache(maxsize=256)
def _mark_in(note: bytes) -> RowMark:
    return msgspec.msgpack.decode(_fact_in(note), type=RowMark)


def original_in(note: bytes) -> Original:
    return msgspec.msgpack.decode(_fact_in(note), type=Original)


def key_without_a_place(version: int, key: bytes) -> bytes:
    """Return the key of an `Original` whose row the version that serves cannot name."""
    return items.encode({version: key})


class HeldWrite(NamedTuple):
    """An `Original` with its schema. `key_in_log` is the key of its row's copy, if that has one."""

    key_in_log: bytes
    original: Original
    schema: Schema


@dataclass(frozen=True, slots=True)
class Recorded:
    """A version's entries, and the changes of each record in its log."""

    version: int
    catalog: Catalog
    contents: Contents
    log: Sequence[Mapping[Space, bytes]] = ()

    def logged_keys(self, space: Space) -> Steps[set[bytes]]:
        keys = set[bytes]()
        for changes in self.log:
            for each in SESSION_SPACES if space == SESSIONS else (space,):
                if each in changes:
                    keys.update([change.key for change in items.decode_changes(changes[each])])
                    yield
        return keys

    def marks(self, space: Space) -> Steps[dict[bytes, RowMark]]:
        marks, step = {}, items.WorkSlice(10 * ITEMS_IN_A_STEP)
        for key, note in self.contents.spaces.get(marks_of(space), {}).items():
            marks[key] = _mark_in(note)
            if step.is_full_after(None):
                yield
        return marks

    def written_keys(self, space: Space) -> Steps[dict[bytes, RowMark]]:
        """Return the key of each written row, with its mark."""
        written = dict.fromkeys((yield from self.logged_keys(space)), WRITTEN)
        for key, mark in (yield from self.marks(space)).items():
            if mark.is_written:
                written[key] = mark
            else:
                written.pop(key, None)
        return written

    def spaces_with_held_writes(self) -> list[Space]:
        return [
            noted_space(each) for each, held in self.contents.spaces.items() if held and are_originals(each)
        ]

    def held_writes(self, space: Space) -> Steps[list[HeldWrite]]:
        """List the writes to later versions, which have never served."""
        found, step = [], items.WorkSlice(ITEMS_IN_A_STEP)
        schemas = self.later_schemas()
        for key, note in self.contents.spaces.get(originals_of(space), {}).items():
            original = original_in(note)
            if original.version in schemas:
                found.append(HeldWrite(key, original, schemas[original.version]))
            if step.is_full_after(note):
                yield
        return found

    def later_schemas(self) -> dict[int, Schema]:
        """Return the schema of each later version that has been written to, by its number."""
        notes = {
            msgspec.msgpack.decode(key): each for key, each in self.contents.spaces.get(SCHEMAS, {}).items()
        }
        return {
            number: Schema.decode(_fact_in(notes[number]))
            for number in notes
            if not 0 <= number <= self.version
        }
