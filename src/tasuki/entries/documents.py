"""Updates and entities as JSON, with rows as in the P4 tutorials' runtime files."""

import functools
from collections import Counter
from itertools import chain
from typing import Any

import msgspec

from tasuki import p4
from tasuki.entries import items
from tasuki.entries.contents import Columns
from tasuki.entries.items import Body, ItemKind, Space
from tasuki.entries.runs import MOST_UPDATES, JsonReader, UpdateRun, is_within_limits, tables_named_in
from tasuki.entries.schema import TOO_MANY_KEYS, CheckedUpdate, Schema
from tasuki.entries.updates import (
    DefaultAction,
    Entity,
    Keeps,
    ProfileMember,
    Rejection,
    TableEntry,
    Update,
    Verb,
)
from tasuki.errors import InputError
from tasuki.p4.faults import decode, find
from tasuki.p4.limits import MAX_MATCH_WORDS
from tasuki.values.json_text import reject_repeated_keys

_UNLESS_GIVEN = Keeps.TIMEOUT | Keeps.METADATA | Keeps.RATES


class _Resources(msgspec.Struct, gc=False):
    """Tells a key that a row leaves out from one that it gives as 0 or null."""

    idle_timeout_ns: msgspec.Raw | msgspec.UnsetType = msgspec.UNSET
    meter_config: msgspec.Raw | msgspec.UnsetType = msgspec.UNSET

    @property
    def keeps(self) -> Keeps:
        timeout = Keeps.TIMEOUT if self.idle_timeout_ns is msgspec.UNSET else Keeps.NOTHING
        return (
            Keeps.METADATA | timeout | (Keeps.RATES if self.meter_config is msgspec.UNSET else Keeps.NOTHING)
        )


class _Modifications(msgspec.Struct):
    modify: list[_Resources] = []


class _WriteDocument(msgspec.Struct, forbid_unknown_fields=True):
    """Its updates are carried out in this order, so that a delete makes room for an insert."""

    delete: list[p4.WrittenRow] = []
    insert: list[p4.WrittenRow] = []
    modify: list[p4.WrittenRow] = []


class _UnreadWrite(msgspec.Struct, forbid_unknown_fields=True):
    delete: msgspec.Raw = msgspec.Raw(b"[]")
    insert: msgspec.Raw = msgspec.Raw(b"[]")
    modify: msgspec.Raw = msgspec.Raw(b"[]")


def read_write(document: bytes, schema: Schema) -> list[CheckedUpdate]:
    """Read and check the body of a write. Raises `InputError` for the first row that is unsound."""
    write = decode(document, _WriteDocument)
    reject_repeated_keys(document, "The write")
    sections = {Verb.DELETE: write.delete, Verb.INSERT: write.insert, Verb.MODIFY: write.modify}
    if sum(map(len, sections.values())) > MOST_UPDATES:
        raise InputError(f"A write may have {MOST_UPDATES} rows.")
    counts = Counter(row.table for row in chain(*sections.values()) if row.table in schema.tables)
    if sum(count * schema.tables[name].match_words for name, count in counts.items()) > MAX_MATCH_WORDS:
        raise InputError(TOO_MANY_KEYS)
    readers: dict[str, p4.RowReader] = {}
    updates = []
    for verb, rows in sections.items():
        for number, row in enumerate(rows):
            try:
                if row.table not in readers:
                    readers[row.table] = p4.RowReader(find(schema.tables, row.table, "table"))
                updates.append(_read_update(verb, row, readers[row.table], schema))
            except InputError as error:
                raise InputError(f"{verb.value} {number}: {error}.") from None
    modifications = decode(document, _Modifications).modify if write.modify else []
    for place, given in enumerate(modifications, len(updates) - len(modifications)):
        if updates[place].space.kind is ItemKind.ROW:
            updates[place] = msgspec.structs.replace(updates[place], keeps=given.keeps)
    return updates


def read_runs(document: bytes, schema: Schema) -> list[UpdateRun] | None:
    """Read the body of a write as `read_write` would, or return None unless all its rows are usual ones."""
    try:
        sections = [bytes(each) for each in msgspec.structs.astuple(decode(document, _UnreadWrite))]
    except InputError:
        return None
    outline = functools.reduce(lambda text, section: text.replace(section, b"[]", 1), sections, document)
    reject_repeated_keys(outline, "The write")
    named = {name: schema.tables[name] for name in schema.tables.keys() & tables_named_in(document)}
    reader, runs = JsonReader(named), list[UpdateRun]()
    for verb, section in zip((Verb.DELETE, Verb.INSERT, Verb.MODIFY), sections, strict=True):
        keeps = _UNLESS_GIVEN if verb is Verb.MODIFY else Keeps.NOTHING
        # A run cannot say which of its rows give a time-out.
        if not section.startswith(b"[") or (keeps and b"idle_timeout_ns" in section):
            return None
        for part in reader.read(section[1:-1], verb):
            if not isinstance(part, UpdateRun):
                return None
            runs += msgspec.structs.replace(part, keeps=keeps).in_parts()
    return runs if is_within_limits(runs, schema.tables) else None


def name_update(document: bytes, index: int) -> str:
    """Name the row of a sound document that became one of its updates, as in "insert 3"."""
    sections = msgspec.json.decode(document, type=dict[str, list[msgspec.Raw]])
    for verb in (Verb.DELETE, Verb.INSERT):
        if index < len(rows := sections.get(verb.value, ())):
            return f"{verb.value} {index}"
        index -= len(rows)
    return f"{Verb.MODIFY.value} {index}"


def _read_update(verb: Verb, row: p4.WrittenRow, reader: p4.RowReader, schema: Schema) -> CheckedUpdate:
    """A default action always exists, so to insert one sets it, and to delete one resets it."""
    if p4.is_added(row.table) and not _sets_a_meters_cell(verb, row, schema):
        raise InputError(f"{row.table!r} is Tasuki's own table. Use P4Runtime, or the deployment's `entries`")
    if schema.tables[row.table].has_selector and len(row.actions) > schema.most_calls[row.table]:
        raise InputError(f"an entry may have {schema.most_calls[row.table]} actions")
    if row.default_action:
        if row.match:
            raise InputError("a default action has no match")
        calls = () if verb is Verb.DELETE else reader.defaults(row)
        checked = schema.check(Update(Verb.MODIFY, DefaultAction.of(row.table, calls)))
        if isinstance(checked, Rejection):
            raise InputError(checked.message)
        return checked
    # The reader makes the schema's other checks, and making them twice would take a third of a write's time.
    match, priority = reader.match(row), reader.priority(row)
    if schema.tables[row.table].is_const(match, priority):
        raise InputError("the entry is const")
    key = items.row_key(match, priority)
    if verb is Verb.DELETE:
        return CheckedUpdate(verb, Space(ItemKind.ROW, row.table), key, None)
    reader.check_resources(row)
    body = Body((), items.pack_calls(reader.calls(row)), idle_timeout_ns=row.idle_timeout_ns)
    return CheckedUpdate(verb, Space(ItemKind.ROW, row.table), key, items.encode_body(body), row.meter_config)


def _sets_a_meters_cell(verb: Verb, row: p4.WrittenRow, schema: Schema) -> bool:
    is_a_cell = row.table.startswith(p4.RATES_PREFIX) and row.table not in schema.direct_rates
    return is_a_cell and verb is not Verb.DELETE and not row.default_action


def dump_row(entity: TableEntry | DefaultAction, schema: Schema) -> dict[str, Any]:
    """Write a row or a default action. A row that names a member or a group is given with their actions."""
    table = schema.tables[entity.table]
    if isinstance(entity, TableEntry):
        row = p4.dump_entry(p4.Entry(entity.match, entity.calls, entity.priority), table)
        if entity.idle_timeout_ns:
            row["idle_timeout_ns"] = entity.idle_timeout_ns
        if entity.meter_config:
            row["meter_config"] = msgspec.structs.asdict(entity.meter_config)
        return row
    if entity.call is None:
        return {"table": entity.table, "default_action": True}
    return p4.dump_default(entity.calls, table)


def dump_rows(page: Columns, encoded_schema: bytes) -> bytes:
    """Write rows or default actions as JSON, one to a line, with commas in between."""
    schema = Schema.decode(encoded_schema)
    rows = (
        dump_row(each, schema)
        for each in page.entities(schema)
        if isinstance(each, TableEntry | DefaultAction)
    )
    return b",\n".join(map(msgspec.json.encode, rows))


def describe(entity: Entity, schema: Schema) -> str:
    """Name an entity in a message."""
    if isinstance(entity, DefaultAction):
        return f"the default action of table {entity.table!r}"
    if isinstance(entity, TableEntry):
        match = msgspec.json.encode(dump_row(entity, schema)["match"]).decode()
        priority = f" at priority {entity.priority}" if entity.priority else ""
        return f"the entry {match[:200]}{priority} of table {entity.table!r}"
    noun = "member" if isinstance(entity, ProfileMember) else "group"
    return f"{noun} {entity.id} of action profile {entity.profile!r}"
