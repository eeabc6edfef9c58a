"""Tells the rows that a held undo has brought back from those that were written.

Until an undo serves, the rows that it has *revived* are its own, and nobody's data. A version that replaces
it *withdraws* them, unless it keeps all entries. They are then set aside as if the undo had never come.

An undo also *spares* the writes to rows that its file changes, which an edit would discard. Its file is no
reason for the next edit to keep those: that edit's file is compared with the one that serves.
"""

import contextlib
import hashlib

from tasuki.entries import items
from tasuki.entries.comparing import Differences, file_rows, written_rows
from tasuki.entries.edits import Noted, Serving
from tasuki.entries.following import Follower
from tasuki.entries.items import Space
from tasuki.entries.rows import ITEMS_IN_A_STEP, Row, Steps, rows_in
from tasuki.p4.key_conversion import CannotFollowError


def note_row(noted: Noted, space: Space, key: bytes, row: Row | None) -> None:
    noted.setdefault(space, {})[key] = fingerprint_of(row)


def still_revived(noted: Noted, held: Serving, serving: Serving) -> Steps[dict[Space, Differences]]:
    """Return the `noted` rows of a `held` version that nobody has written since.

    A write that leaves a row as it is shows in the version that serves, which gets every write.
    """
    schema, revived = serving.catalog.schema, dict[Space, Differences]()
    follower, step = Follower(held.catalog.schema, schema, drops_arguments=True), items.Step(ITEMS_IN_A_STEP)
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


def _is_among(writes: Differences, follower: Follower, space: Space, key: bytes, row: Row | None) -> bool:
    with contextlib.suppress(CannotFollowError):
        if (own_key := follower.key(space, key, writes)) in writes:
            written = writes[own_key]
            return (written and written.body) == (row and follower.body(space, own_key, row.body))
    return False


def fingerprint_of(row: Row | None) -> bytes:
    return hashlib.blake2b(items.encode((row.body, row.rates)), digest_size=8).digest() if row else b""
