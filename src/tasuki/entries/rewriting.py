"""Turns written rows back into the updates that make them, over the file that they were written on."""

from collections.abc import Iterator
from dataclasses import replace

from tasuki.entries import items
from tasuki.entries.catalog import Catalog
from tasuki.entries.edits import SetAside
from tasuki.entries.items import ItemKind, Space
from tasuki.entries.rows import UNLIMITED, Row, is_a_meter, item_spaces, spaces_of
from tasuki.entries.schema import Schema
from tasuki.entries.updates import DefaultAction, Keeps, TableEntry, Update, Verb


def updates_for(written: SetAside, file: Catalog) -> Iterator[Update]:
    """Members and groups come before the rows that name them, and rows keep their order among equals."""
    schema = written.schema
    for space in spaces_of(schema):
        stored_in, rows = item_spaces(schema, space)[0], written.writes.get(space, {})
        given = file.base.get(stored_in, {})
        for key, row in sorted(rows.items(), key=lambda keyed: keyed[1].order if keyed[1] else -1):
            yield _update(schema, stored_in, key, row, is_in_the_file=key in given)


def _update(schema: Schema, space: Space, key: bytes, row: Row | None, *, is_in_the_file: bool) -> Update:
    entity = items.unpack(space, key, row.body if row else UNLIMITED, schema.tables)
    if space.kind is ItemKind.DEFAULT:
        return Update(Verb.MODIFY, entity if row else DefaultAction(space.name))
    if is_a_meter(space):
        return Update(Verb.MODIFY, entity)
    if row is None:
        return Update(Verb.DELETE, entity)
    if isinstance(entity, TableEntry):
        is_indirect = entity.member is not None or entity.group is not None
        entity = replace(entity, calls=() if is_indirect else entity.calls, meter_config=row.rates)
        if schema.tables[space.name].is_const(entity.match, entity.priority):
            return Update(Verb.MODIFY, entity, Keeps.ALL_BUT_RATES)
    return Update(Verb.MODIFY if is_in_the_file else Verb.INSERT, entity)
