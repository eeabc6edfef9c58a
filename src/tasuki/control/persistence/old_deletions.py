"""Deletions of schema 7, which kept one document, and the rows that differed from that document's.

The migration only reshapes their records. Their rows are converted when they are brought back, so that no
leader has to load programs that may never be wanted.
"""

from collections.abc import Iterator
from dataclasses import replace

import msgspec

from tasuki.control.compiling.builds import catalog_of
from tasuki.control.persistence.steps_to_6 import Tables
from tasuki.entries import Catalog, CheckedUpdate, Schema, Transaction, items
from tasuki.entries.items import ORDER_BITS, ItemKind, Space
from tasuki.entries.large_files import StoredDocument
from tasuki.entries.partial import completed
from tasuki.entries.rows import SESSIONS, UNLIMITED, Row, is_a_meter, item_spaces, spaces_of
from tasuki.entries.updates import DefaultAction, Keeps, TableEntry, Update, Verb
from tasuki.errors import ConflictError
from tasuki.writes import log
from tasuki.writes.replaying import finished, replay
from tasuki.writes.saved_logs import SavedLog


class _WrittenRows(msgspec.Struct):
    """None stands for a row of the document's that was deleted."""

    schema: Schema
    writes: dict[Space, dict[bytes, Row | None]]


def give_deletions_records(tables: Tables) -> None:
    """Make a deployment's and a version's record of what each deletion has kept."""
    for name, deleted in tables["trash"].items():
        remains = deleted["remains"]
        number, document = remains.pop("version"), remains.pop("document")
        remains["deployment"] = {
            "id": name,
            "name": name,
            "tenant": deleted["tenant"],
            "version": number,
            "target": None,
            "kept_versions": remains.pop("kept_versions"),
        }
        remains["version"] = {
            "deployment": name,
            "number": number,
            "document": document,
            "file": document,
            "row_texts": remains.pop("row_texts"),
            "author": deleted["author"],
            "metadata_bytes": 0,
            "acknowledged_s": deleted["deleted_s"],
        }


def entries_of_schema_7(name: str, document: StoredDocument, written_rows: bytes) -> tuple[bytes, bytes]:
    """Return a deletion's catalog and its `SavedLog`, both encoded. It runs in a worker."""
    encoded = catalog_of(name, *document)
    if not written_rows:
        return encoded, items.encode(SavedLog())
    file, written = Catalog.decode(encoded), msgspec.msgpack.decode(written_rows, type=_WrittenRows)
    schema, transaction = file.schema, Transaction(finished(replay(file, [])))
    for place, update in enumerate(_updates_for(written, file)):
        outcome = schema.check(update)
        if isinstance(outcome, CheckedUpdate):
            whole = completed(outcome, transaction.contents, schema)
            rejection = transaction.apply(whole, schema, 1 << ORDER_BITS | place)
        else:
            rejection = outcome
        while transaction.stale and not rejection:
            rejection = transaction.refresh_next()
        if rejection:
            raise ConflictError(f"A row of {name} cannot be brought back: {rejection.message}.")
    return encoded, items.encode(SavedLog(1, [log.record_of(1, transaction.changes())], writes=1))


def _updates_for(written: _WrittenRows, file: Catalog) -> Iterator[Update]:
    """Members and groups come before the rows that name them, and rows keep their order among equals."""
    schema = written.schema
    for space in spaces_of(schema):
        rows = written.writes.get(space, {})
        for stored_in in item_spaces(schema, space) if space == SESSIONS else (space,):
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
