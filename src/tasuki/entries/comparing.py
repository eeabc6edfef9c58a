"""Compares a version's present rows with a file's, which may be for another program."""

import contextlib
from collections.abc import Sequence
from typing import NamedTuple

from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.filling import Filled, filled_in
from tasuki.entries.following import Follower
from tasuki.entries.items import FIRST_WRITTEN_ORDER, ItemKind, Space
from tasuki.entries.rows import (
    ITEMS_IN_A_STEP,
    SESSIONS,
    Items,
    Row,
    Rows,
    Steps,
    are_alike,
    item_spaces,
    rows_in,
)
from tasuki.entries.schema import Schema
from tasuki.p4.key_conversion import CannotFollowError

Differences = dict[bytes, Row | None]
"""Rows by key. None stands for a row that is deleted."""


class Original(NamedTuple):
    """A row as it was written to another version, and what converts that for the new version."""

    follower: Follower
    key: bytes
    body: bytes
    filled: set[str]
    """The parameters whose values nobody wrote."""
    is_doubted: bool = False
    """Whether its other arguments may be from a held file, and not from a write."""


class EarlierRows(NamedTuple):
    """Some rows of one space, as another version had them."""

    schema: Schema
    writes: Differences
    filled: Filled
    is_doubted: bool = False


def file_rows(file: Catalog, schema: Schema, space: Space, *, needs_room: bool = True) -> Steps[Rows]:
    """Return the rows of a file that a version can hold. The file may be for another program."""
    if not file.schema.can_hold(space) or file.schema.is_writable(space) != schema.is_writable(space):
        return {}
    rows = yield from rows_in(file.base, file.schema, space)
    follower = Follower(file.schema, schema, drops_arguments=True)
    if file.schema is schema or follower.changes_nothing(space):
        return rows
    followed, step = {}, items.WorkSlice(ITEMS_IN_A_STEP)
    for key, row in rows.items():
        if step.is_full_after(row.body):
            yield
        with contextlib.suppress(CannotFollowError):
            new_key, rates = follower.key(space, key), follower.rates(space, row.rates)
            followed[new_key] = Row(row.order, follower.body(space, new_key, row.body), rates)
    if not needs_room:
        return followed
    return dict(list(followed.items())[: schema.capacity(item_spaces(schema, space)[0])])


def unconverted_items(file: Catalog, schema: Schema, space: Space) -> dict[Space, Items] | None:
    """Return a file's items for a space, or None if a version might have to convert or leave out some."""
    given = {each: held for each in item_spaces(file.schema, space) if (held := file.base.get(each))}
    return given if not given or follows_unchanged(file.schema, schema, space) else None


def follows_unchanged(origin: Schema, schema: Schema, space: Space) -> bool:
    return all(map(Follower(origin, schema).changes_nothing, item_spaces(origin, space)))


def has_ranks(schema: Schema, space: Space) -> bool:
    """Say whether the order of a space's rows can decide which one a packet meets."""
    return space.kind is ItemKind.ROW and space != SESSIONS and schema.tables[space.name].has_priorities


def kept_order(rows: Rows, file: Rows) -> Steps[list[bytes]]:
    """List the rows that nobody inserted by their rank. Return none if the `file` has them in that order."""
    orders, step = {}, items.WorkSlice(ITEMS_IN_A_STEP)
    for key, row in rows.items():
        if step.is_full_after(None):
            yield
        if row.order < FIRST_WRITTEN_ORDER:
            orders[key] = row.order
    keys, last = sorted(orders, key=orders.__getitem__), -1
    for key in keys:
        if step.is_full_after(None):
            yield
        if key not in file or file[key].order < last:
            return keys
        last = file[key].order
    return []


def differs_from_file(row: Row | None, in_the_file: Row | None, *, is_ranked: bool) -> bool:
    """A row that was deleted and inserted again differs from the file's by its rank."""
    is_inserted = row is not None and row.order >= FIRST_WRITTEN_ORDER
    return (is_ranked and is_inserted) or not are_alike(row, in_the_file)


def written_rows(
    present: Rows, file: Rows, schema: Schema, space: Space, served: Schema | None = None
) -> Steps[Differences]:
    """Return the written rows. A const entry differs only by rates.

    In a held version, a row's rank makes it a written one only if the `served` version has ranks too.
    """
    if not present and not file:
        return {}
    is_writable = schema.is_writable(space)
    is_ranked = all(has_ranks(each, space) for each in (schema, served) if each and each.can_hold(space))
    differences: Differences = dict.fromkeys(sorted(file.keys() - present.keys())) if is_writable else {}
    step = items.WorkSlice(ITEMS_IN_A_STEP)
    for key, row in present.items():
        if step.is_full_after(row.body):
            yield
        if not is_writable:
            differs = row.rates is not None
        else:
            differs = differs_from_file(row, file.get(key), is_ranked=is_ranked)
        if differs:
            differences[key] = row
    return differences


def originals_of(
    present: Rows,
    needed: Sequence[EarlierRows],
    optional: Sequence[EarlierRows],
    edit: Follower,
    space: Space,
) -> Steps[dict[bytes, Original]]:
    """Find the present rows that are copies of writes to other versions, and lack some of their arguments.

    Both lists have the latest first. The edit must keep the arguments of the `needed` rows. An undo has
    given up those of the `optional` ones, so the edit keeps what it has parameters for.
    """
    found: dict[bytes, Original | None] = {}
    step = items.WorkSlice(ITEMS_IN_A_STEP)
    for number, (schema, writes, were_filled, is_doubted) in enumerate((*needed, *optional)):
        copying, whole = Follower(schema, edit.origin, drops_arguments=True), Follower(schema, edit.origin)
        onward = Follower(schema, edit.schema, drops_arguments=number >= len(needed))
        for key, row in writes.items():
            if step.is_full_after(row.body if row else None):
                yield
            with contextlib.suppress(CannotFollowError):
                own_key = copying.key(space, key, present)
                copy = present.get(own_key)
                if row and copy and copy.body == copying.body(space, own_key, row.body):
                    filled = filled_in(were_filled, key, row.body)
                    if not _can_follow(whole, space, own_key, row.body, filled):
                        found.setdefault(own_key, Original(onward, key, row.body, filled, is_doubted))
                    elif number < len(needed):
                        found.setdefault(own_key, None)
    return {key: original for key, original in found.items() if original}


def _can_follow(follower: Follower, space: Space, key: bytes, body: bytes, filled: set[str]) -> bool:
    try:
        follower.body(space, key, body, filled)
    except CannotFollowError:
        return False
    return True
