"""Carries a deployment's entries over to a new version of its program.

The new version shares the old one's log of writes, so only the base has to be carried: however many rows
were written, none is copied, and a segment that has not changed keeps its bank and its replica.
"""

from collections.abc import Generator

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.contents import Contents
from tasuki.entries.documents import describe
from tasuki.entries.items import Kind, Space
from tasuki.entries.schema import Schema
from tasuki.entries.updates import DefaultAction, TableEntry

_ITEMS_IN_A_STEP = 200


def misfits(
    contents: Contents, origin: Schema, schema: Schema, *, most: int
) -> Generator[None, None, list[str]]:
    """Describe some of the items, written for `origin`, that a version with another schema cannot keep.

    It yields now and then, since it may have to look at a million.
    """
    found: list[str] = []
    for space, held in list(contents.spaces.items()):
        if not held or _is_const(space, origin):
            continue
        if 0 < schema.capacity(space) < len(held):
            found.append(
                f"the {len(held)} entries of {space}: it would have room for {schema.capacity(space)}"
            )
        elif not schema.allows_all_of(origin, space):
            for count, (key, value) in enumerate(held.items(), 1):
                if not count % _ITEMS_IN_A_STEP:
                    yield
                if why := schema.why_unfit(origin, space, key, items.body_in(value)):
                    entity = items.unpack(space, key, items.body_in(value), origin.tables)
                    found.append(f"{describe(entity, origin)}: {why}")
                if len(found) >= most:
                    return found
    return found[:most]


def base_to_keep(old: Catalog, contents: Contents, schema: Schema) -> Catalog:
    """Return the old catalog, less the items that writes have replaced and that might no longer fit."""
    base = {}
    for space, held in old.base.items():
        if _is_const(space, old.schema):
            continue
        if schema.allows_all_of(old.schema, space) and len(held) <= schema.capacity(space):
            base[space] = held
        elif unchanged := {key: value for key, value in held.items() if contents.get(space, key) == value}:
            base[space] = unchanged
    return Catalog(old.schema, base)


def starting_entries(kept: Catalog, given: p4.Entries) -> p4.Entries:
    """Return the base of a version that keeps entries. Only a table that is new starts from those `given`."""
    tables = {name: held for name, held in given.tables.items() if name not in kept.schema.tables}
    for name in sorted({space.name for space in kept.base if not _is_const(space, kept.schema)}):
        rows, default = [], None
        for space in (Space(Kind.ROW, name), Space(Kind.DEFAULT, name)):
            for key, value in () if _is_const(space, kept.schema) else kept.base.get(space, {}).items():
                entity = items.unpack(space, key, items.body_in(value), kept.schema.tables)
                if isinstance(entity, TableEntry):
                    rows.append(p4.Entry(entity.match, entity.calls, entity.priority, entity.idle_timeout_ns))
                elif isinstance(entity, DefaultAction):
                    default = entity.call
        tables[name] = p4.TableEntries(tuple(rows), default)
    return p4.Entries(tables, given.presets)


def _is_const(space: Space, schema: Schema) -> bool:
    """Const entries belong to the program, and go with it."""
    return space.kind is Kind.ROW and schema.tables[space.name].has_const_entries
