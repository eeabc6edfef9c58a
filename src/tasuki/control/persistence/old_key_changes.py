"""Gives an edit that an earlier release left waiting the `key_changes` that it would be given today.

Without them its rows would lose their direct counters and meters once it went live. The edit keeps its
segments and its hosts: only the blobs and records that hold a row's `state_id`, or the rule for it, are
rewritten. `opening.py` runs this once.
"""

import asyncio
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import msgspec

from tasuki import p4
from tasuki.control.compiling.builds import catalog_of, decode_split
from tasuki.control.compiling.key_changes import correct_key_changes, inherit_key_changes, tables_to_check
from tasuki.control.pacing import in_steps
from tasuki.control.persistence.conversion import BlobStore, Conversion
from tasuki.entries import Catalog, Contents, ItemChange, ItemKind, Schema, Space, items, starting_entries
from tasuki.entries.banks import dump_bank
from tasuki.entries.edits import EntriesEdit, Merged, Mode, Successors
from tasuki.entries.merging import merge
from tasuki.entries.rows import Rows, rows_in
from tasuki.entries.written import Recorded
from tasuki.forwarding.feeds import FeedRecord
from tasuki.p4.rekeying import KeyChange, are_numbered_alike
from tasuki.rollout import Build, Release, State
from tasuki.values.digests import digest
from tasuki.writes import log
from tasuki.writes.replaying import replay


@dataclass(frozen=True, slots=True)
class _ReleaseEntries:
    """A release's base, and its entries after its log."""

    catalog: Catalog
    contents: Contents


@dataclass(frozen=True, slots=True)
class _Renumbering:
    """The new key and the new cell of each item in a direct meter's table of rates."""

    keys: Mapping[bytes, bytes]
    cells: Mapping[int, int]

    def item(self, key: bytes, value: bytes) -> tuple[bytes, bytes]:
        (call,) = items.calls_in(value)
        *rates, cell = call.arguments
        body = items.Body((), items.pack_calls([p4.Call(call.action, (*rates, self.cells.get(cell, cell)))]))
        return self.keys[key], items.value_of(items.order_in(value), items.encode_body(body))

    def change(self, change: ItemChange) -> ItemChange:
        if change.value is None:
            return ItemChange(self.keys[change.key], None, change.is_new)
        return ItemChange(*self.item(change.key, change.value), change.is_new)


async def follow_waiting_keys(conversion: Conversion) -> None:
    """Rewrite a waiting edit's document, its build and its log."""
    if (edit := conversion.waiting_edit()) is None or (
        version := conversion.version(edit[1].version)
    ) is None:
        return
    (serving, target), name, blobs = edit, conversion.deployment.name, conversion.blobs
    if not serving.build.catalog:  # Schemas 0 and 1 had none, and their rows had no state.
        return
    old, new = [await _entries_of(blobs, each, conversion.written) for each in edit]
    waiting = await blobs.get_blob(version.document)
    if live := conversion.version(serving.version):
        body, _ = await asyncio.to_thread(
            inherit_key_changes, name, await blobs.get_blob(live.document), waiting
        )
    else:
        body = _with_changes_between(old.catalog.schema, new.catalog.schema, waiting)
    if body is None:
        return

    merged = await _merged(name, body, old, new)
    if corrected := await asyncio.to_thread(correct_key_changes, name, body, tables_to_check(merged)):
        body, merged = corrected, await _merged(name, corrected, old, new)
    schema, records = merged.catalog.schema, conversion.written.logs[target.build.lineage].records
    renumberings = {
        Space(ItemKind.ROW, table.rates_table): await _renumbering(table, merged, old, new, records)
        for table in schema.tables.values()
        if table.key_changes and table.rates_table
    }
    base = dict(new.catalog.base)
    for space in renumberings.keys() & base.keys():
        renumbering = renumberings[space]
        base[space] = dict(renumbering.item(k, v) for k, v in base[space].items() if k in renumbering.keys)

    (document,) = await blobs.put_blobs([body])
    conversion.replace_version(replace(version, document=document, as_submitted=version.submitted))
    build = await _rebuilt(blobs, target.build, Catalog(schema, base), {each.name for each in renumberings})
    _replace_build(conversion.state, target, build)
    renumbered = [_renumbered(record, renumberings) for record in records]
    for record in renumbered:
        if not renumberings.keys().isdisjoint(record.changes):
            key = log.record_key(conversion.deployment.id, build.lineage, record.revision)
            conversion.changes[key] = items.encode(record)
    records[:] = renumbered


def _with_changes_between(old: Schema, new: Schema, body: bytes) -> bytes | None:
    """Give a document its `key_changes` from two schemas, if the serving version's own document is gone."""
    changes = {
        name: (KeyChange(old.tables[name].keys, table.keys),)
        for name, table in new.tables.items()
        if name in old.tables
        and (table.rates_table or name in new.direct_counters)
        and not are_numbered_alike(old.tables[name].keys, table.keys)
    }
    keys = msgspec.json.decode(body, type=dict[str, msgspec.Raw])
    return msgspec.json.encode({**keys, "key_changes": changes}) if changes else None


async def _entries_of(blobs: BlobStore, release: Release, stored: log.StoredWrites) -> _ReleaseEntries:
    catalog = Catalog.decode(await blobs.get_blob(release.build.catalog))
    records = stored.logs[release.build.lineage].records
    return _ReleaseEntries(catalog, await in_steps(replay(catalog, records)))


async def _merged(name: str, body: bytes, old: _ReleaseEntries, new: _ReleaseEntries) -> Merged:
    """Work out which row of the waiting version succeeds which, under the `key_changes` of `body`."""
    rekeyed = Catalog.schema_in(await asyncio.to_thread(catalog_of, name, body)).tables
    tables = {
        each.name: replace(each, key_changes=rekeyed.get(each.name, each).key_changes)
        for each in new.catalog.schema.tables.values()
    }
    given = Catalog(replace(new.catalog.schema, tables=tables), new.contents.spaces)
    return await in_steps(
        merge(Recorded(0, old.catalog, old.contents), EntriesEdit(Mode.REPLACE, given, given, old.catalog))
    )


async def _renumbering(
    table: p4.TableSignature,
    merged: Merged,
    old: _ReleaseEntries,
    new: _ReleaseEntries,
    records: Sequence[FeedRecord],
) -> _Renumbering:
    """Number the rates of each row that the waiting version has had. A row gets its predecessor's cell."""
    space, unchanged = Space(ItemKind.ROW, table.name), new.catalog.schema.tables[table.name]
    written = (items.decode_changes(each.changes[space]) for each in records if space in each.changes)
    keys = {
        items.rates_key(items.state_id(key, unchanged)): items.rates_key(items.state_id(key, table))
        for key in {*new.catalog.base.get(space, {}), *(change.key for each in written for change in each)}
    }
    before, after = [await in_steps(rows_in(e.contents.spaces, e.catalog.schema, space)) for e in (old, new)]
    cell_count = new.catalog.schema.tables[table.rates_table or ""].max_size
    return _Renumbering(keys, _moved_cells(before, after, merged.successors.get(table.name, {}), cell_count))


def _moved_cells(before: Rows, after: Rows, successors: Successors, cell_count: int) -> dict[int, int]:
    """Return a permutation of cells. A cell that a successor takes over moves to one that was given up."""
    moves = {}
    for key, new_key in successors.items():
        had, has = before[key].cell, after[new_key].cell if new_key in after else None
        if had is not None and has is not None and had < cell_count:
            moves[has] = had
    taken = set(moves.values())
    return moves | dict(zip(sorted(taken - moves.keys()), sorted(moves.keys() - taken), strict=True))


def _renumbered(record: FeedRecord, renumberings: Mapping[Space, _Renumbering]) -> FeedRecord:
    changes = dict(record.changes)
    for space in renumberings.keys() & changes.keys():
        renumbering, logged = renumberings[space], items.decode_changes(changes[space])
        changes[space] = items.encode([renumbering.change(c) for c in logged if c.key in renumbering.keys])
    return FeedRecord(record.revision, changes)


async def _rebuilt(blobs: BlobStore, build: Build, catalog: Catalog, rates_tables: set[str]) -> Build:
    """Store a build's blobs again, with the `key_changes` and the `rates_tables` of a catalog."""
    split, rows = decode_split(await blobs.get_blob(build.split)), starting_entries(catalog, p4.Entries())
    segments, banks = [], []
    for segment, name in zip(split.segments, build.banks, strict=True):
        segments.append(replace(segment, program=_with_key_changes(segment.program, catalog.schema)))
        bank = await blobs.get_blob(name)
        if held := rates_tables.intersection(segment.tables):
            program = p4.load_segment(segment.program)
            entries = p4.load_entries(bank, program)
            tables = {**entries.tables, **{table: rows.of(table) for table in held}}
            bank = dump_bank(replace(entries, tables=tables), program)
        banks.append(bank)
    stored_split = msgspec.msgpack.encode(replace(split, segments=tuple(segments)))
    stored_catalog, programs = catalog.encode(), [each.program for each in segments]
    await blobs.put_blobs([stored_split, stored_catalog, *programs, *banks])
    return replace(
        build,
        split=digest(stored_split),
        catalog=digest(stored_catalog),
        programs=tuple(map(digest, programs)),
        banks=tuple(map(digest, banks)),
    )


def _with_key_changes(segment: bytes, schema: Schema) -> bytes:
    """A segment with no such table stays the same to the byte, since the serving version may share it."""
    program = msgspec.json.decode(segment)
    changes = {name: table.key_changes for name, table in schema.tables.items() if table.key_changes}
    tables = [table for each in program["pipelines"] for table in each["tables"] if table["name"] in changes]
    for table in tables:
        table["key_changes"] = changes[table["name"]]
    return msgspec.json.encode(program) if tables else segment


def _replace_build(state: State, release: Release, build: Build) -> None:
    """Switches that were ordered to load the release's segments load the rewritten ones."""
    state.releases[release.serial] = replace(release, build=build)
    programs = {each.id: program for each, program in zip(build.chain.segments, build.programs, strict=True)}
    for name, node in list(state.nodes.items()):
        loaded = tuple(replace(s, program=programs.get(s.id, s.program)) for s in node.pipeline.segments)
        if loaded != node.pipeline.segments:
            state.nodes[name] = replace(node, pipeline=replace(node.pipeline, segments=loaded))
