"""Reads a file's rows as a version would have them. The file may be for another program."""

import contextlib
from collections import defaultdict
from collections.abc import Iterable

from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.following import Follower
from tasuki.entries.items import FIRST_WRITTEN_ORDER, SESSION_SPACES, ItemKind, Space
from tasuki.entries.packed import unshared
from tasuki.entries.rows import (
    ITEMS_IN_A_STEP,
    SESSIONS,
    Items,
    Row,
    Rows,
    Steps,
    item_spaces,
    rows_in,
)
from tasuki.entries.schema import Schema
from tasuki.p4.key_conversion import CannotFollowError


def file_rows(file: Catalog, schema: Schema, space: Space) -> Steps[Rows]:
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


def keys_beside(catalog: Catalog, others: Iterable[Catalog]) -> Steps[dict[Space, set[bytes]]]:
    """Return the keys of other versions' rows as a catalog spells them, but for those in its base."""
    found, step = defaultdict[Space, set[bytes]](set), items.WorkSlice(10 * ITEMS_IN_A_STEP)
    for other in others:
        follower = Follower(other.schema, catalog.schema)
        for space in filter(catalog.schema.can_hold, other.base):
            own, held = unshared(catalog.base.get(space, {}), other.base[space])
            keys = set[bytes]()
            for key in held:
                if step.is_full_after(None):
                    yield
                with contextlib.suppress(CannotFollowError):
                    keys.update(follower.spellings(space, key))
            keys.difference_update(own if keys else ())
            for each in SESSION_SPACES if space in SESSION_SPACES else (space,):
                found[each] |= keys
    return {space: keys for space, keys in found.items() if keys}
