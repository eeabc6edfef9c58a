"""Tells the rows that a held undo has brought back from those that were written.

Until an undo serves, the rows that it has *revived* are its own, and nobody's data. A version that replaces
it *withdraws* them, unless it keeps all entries. They are then set aside as if the undo had never come.

An undo also *spares* the writes to rows that its file changes, which an edit would discard. Its file is no
reason for the next edit to keep those: that edit's file is compared with the one that serves.

And an undo *completes* rows that stayed, with the arguments and rates that they had lost. The next edit takes
such a row from the version that serves.

A version that was brought back from a backup has had the backup's rows written to it. An undo of that version
withdraws them likewise.
"""

import contextlib
import dataclasses
import hashlib
from collections.abc import Iterable, Mapping, Sequence

from tasuki.entries import items
from tasuki.entries.comparing import Differences, file_rows, written_rows
from tasuki.entries.contents import Contents
from tasuki.entries.edits import EntriesEdit, Noted, Serving, SetAside
from tasuki.entries.filling import forget_filled
from tasuki.entries.following import Follower
from tasuki.entries.items import Space
from tasuki.entries.rows import ITEMS_IN_A_STEP, Row, Steps, are_alike, rows_in
from tasuki.entries.schema import Schema
from tasuki.entries.written_arguments import arguments_in, notes_of, read_note
from tasuki.p4.key_conversion import CannotFollowError


def note_row(noted: Noted, space: Space, key: bytes, row: Row | None) -> None:
    noted.setdefault(space, {})[key] = fingerprint_of(row)


def still_revived(noted: Noted, held: Serving, serving: Serving) -> Steps[dict[Space, Differences]]:
    """Return the `noted` rows of a `held` version that nobody has written since.

    A write that leaves a row as it is shows in the version that serves, which gets every write.
    """
    schema, revived = serving.catalog.schema, dict[Space, Differences]()
    follower, step = (
        Follower(held.catalog.schema, schema, drops_arguments=True),
        items.WorkSlice(ITEMS_IN_A_STEP),
    )
    for space, fingerprints in noted.items():
        present, writes = (
            (yield from rows_in(held.contents.spaces, held.catalog.schema, space)),
            Differences(),
        )
        if schema.can_hold(space):
            served = yield from rows_in(serving.contents.spaces, schema, space)
            file = yield from file_rows(serving.file, schema, space)
            writes = yield from written_rows(served, file, schema, space)
        for key, fingerprint in fingerprints.items():
            row = present.get(key)
            if step.is_full_after(row.body if row else None):
                yield
            if fingerprint_of(row) == fingerprint and not _is_among(writes, follower, space, key, row):
                revived.setdefault(space, {})[key] = row
    return revived


def still_from_backups(backups: Iterable[SetAside], latest: Serving) -> Steps[dict[Space, Differences]]:
    """Return the rows of the `latest` version that are still as the restores of these backups wrote them."""
    schema, found = latest.catalog.schema, dict[Space, Differences]()
    for backup in backups:
        for space in filter(schema.can_hold, backup.writes):
            present = yield from rows_in(latest.contents.spaces, schema, space)
            for key in (yield from _keys_as_in(backup, space, schema, present)):
                found.setdefault(space, {})[key] = present.get(key)
    return found


def withdraw_rows_of_backups(undone: Sequence[SetAside]) -> Steps[None]:
    """Take a backup's row for withdrawn by the first later edit that set it aside, since it was no write.

    `undone` has the latest edit first, and is changed in place.
    """
    for place, restore in enumerate(undone):
        if (backup := restore.from_a_backup) is None:
            continue
        for space in backup.writes:
            met = set[bytes]()
            for later in reversed(undone[:place]):
                if not (writes := later.writes.get(space)):
                    continue
                keys = yield from _keys_as_in(backup, space, later.schema, writes)
                for key, own_key in keys.items():
                    if key in writes and own_key not in met and key not in later.trimmed.get(space, ()):
                        later.withdrawn.setdefault(space, {})[key] = writes.pop(key)
                        met.add(own_key)


def _keys_as_in(
    backup: SetAside, space: Space, schema: Schema, rows: Mapping[bytes, Row | None]
) -> Steps[dict[bytes, bytes]]:
    """Find where `rows` are as a backup wrote them. Map each such key to the backup's own."""
    follower, keys, step = Follower(backup.schema, schema), {}, items.WorkSlice(ITEMS_IN_A_STEP)
    for key, row in backup.writes[space].items():
        if step.is_full_after(row.body if row else None):
            yield
        with contextlib.suppress(CannotFollowError):
            new_key = follower.key(space, key, rows)
            followed = row and Row(0, follower.body(space, key, row.body), follower.rates(space, row.rates))
            if are_alike(followed, rows.get(new_key)):
                keys[new_key] = key
    return keys


def without_written_arguments(
    edit: EntriesEdit, origin: Schema, contents: Contents, serving: Serving
) -> Steps[EntriesEdit]:
    """Drop from an edit's `filled` and `completed` rows those whose arguments a write has since given too."""
    filled = {space: {name: set(rows) for name, rows in each.items()} for space, each in edit.filled.items()}
    completed = {space: dict(rows) for space, rows in edit.completed.items()}
    follower, step = Follower(serving.catalog.schema, origin), items.WorkSlice(ITEMS_IN_A_STEP)
    for space in filled.keys() | completed.keys():
        present = contents.spaces.get(space, {})
        for served_key, note in serving.contents.spaces.get(notes_of(space), {}).items():
            if step.is_full_after(note):
                yield
            with contextlib.suppress(CannotFollowError):
                if value := present.get(key := follower.key(space, served_key, present)):
                    written = read_note(note)
                    own = arguments_in(origin, space, value, written)
                    same = [name for name in own if own[name] == written[name]]
                    forget_filled(filled.get(space, {}), same, key, items.body_in(value))
                    if same:
                        completed.get(space, {}).pop(key, None)
    return dataclasses.replace(edit, filled=filled, completed=completed)


def is_noted(noted: Noted, space: Space, key: bytes, row: Row | None) -> bool:
    """Say whether a row is among some that an undo has noted, and has not changed since."""
    rows = noted.get(space, {})
    return key in rows and rows[key] == fingerprint_of(row)


def _is_among(writes: Differences, follower: Follower, space: Space, key: bytes, row: Row | None) -> bool:
    with contextlib.suppress(CannotFollowError):
        if (own_key := follower.key(space, key, writes)) in writes:
            written = writes[own_key]
            return (written and written.body) == (row and follower.body(space, own_key, row.body))
    return False


def fingerprint_of(row: Row | None) -> bytes:
    return hashlib.blake2b(items.encode((row.body, row.rates)), digest_size=8).digest() if row else b""
