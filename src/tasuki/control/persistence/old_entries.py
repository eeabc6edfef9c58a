"""Steps of `opening.py` that convert the versions, catalogs and logs of earlier releases."""

import asyncio
import contextlib
from dataclasses import replace

import msgspec

from tasuki.control.compiling.builds import catalog_of
from tasuki.control.pacing import in_steps
from tasuki.control.persistence.conversion import Conversion
from tasuki.control.persistence.old_writes import OldSetAside, differences
from tasuki.entries import (
    Catalog,
    CheckedUpdate,
    Contents,
    ContentsView,
    ItemKind,
    Space,
    TableEntry,
    Transaction,
)
from tasuki.entries.items import ORDER_BITS, encode
from tasuki.entries.masks import visible_part
from tasuki.entries.updates import Update, Verb
from tasuki.errors import InputError, NotFoundError
from tasuki.forwarding.feeds import FeedRecord
from tasuki.p4 import signature_of
from tasuki.rollout import Release, version_key
from tasuki.rollout.model.deployment_records import Version
from tasuki.writes import log
from tasuki.writes.replaying import replay

SET_BY_A_CONTROLLER = "Set by a controller, over P4Runtime."
_CONTROLLERS_MESSAGES = (
    SET_BY_A_CONTROLLER,
    "A controller has set a value set, or turned on a meter or a digest.",
)
_UNREADABLE = NotFoundError, InputError


class _OldVersion(msgspec.Struct):
    """`started_from` has the digests of a catalog and of a log, if the version kept entries."""

    started_from: tuple[str, ...] = ()


class _OldHead(msgspec.Struct):
    has_mended_keys: bool = False


class _OldSchema(msgspec.Struct):
    knows_direct_counters: bool = False


class _OldCatalog(msgspec.Struct):
    schema: _OldSchema


async def name_files(conversion: Conversion) -> None:
    """Give each version its file: its own document, unless a controller made it and kept the entries."""
    file = ""
    for version in conversion.versions():
        is_by_a_controller = version.message in _CONTROLLERS_MESSAGES
        inherits = file and is_by_a_controller and await _keeps_entries(conversion, version)
        file = file if inherits else version.submitted
        conversion.replace_version(replace(version, file=file))


async def complete_catalogs(conversion: Conversion) -> None:
    """Give each build the catalog that it lacks, or give its schema the direct counters."""
    state, deployment = conversion.state, conversion.deployment
    running = (state.release(each.release) for each in state.generations_of(deployment.id))
    for release in {*state.releases_of(deployment), *filter(None, running)}:
        with contextlib.suppress(*_UNREADABLE):  # The other builds may still be sound.
            await _complete_catalog(conversion, release)


async def _complete_catalog(conversion: Conversion, release: Release) -> None:
    old = await conversion.blobs.get_blob(release.build.catalog) if release.build.catalog else None
    if old and msgspec.msgpack.decode(old, type=_OldCatalog).schema.knows_direct_counters:
        return
    if (version := conversion.version(release.version)) is None:
        return
    catalog = await _given_by(conversion, version.document)
    if old:
        kept = Catalog.decode(old)
        catalog = replace(kept, schema=replace(kept.schema, direct_counters=catalog.schema.direct_counters))
    (name,) = await conversion.blobs.put_blobs([catalog.encode()])
    conversion.replace_build(release, replace(release.build, catalog=name))


async def note_source_rows(conversion: Conversion) -> None:
    """Have each catalog say which rows are the program's own, so that the next edit can follow them."""
    for release in conversion.state.releases_of(conversion.deployment):
        if (version := conversion.version(release.version)) is None:
            continue
        program = await asyncio.to_thread((await conversion.request_of(version)).load_program)
        with_rows = [each for each in program.tables().values() if each.const_entries or each.initial_entries]
        if not with_rows:
            continue
        catalog = await asyncio.to_thread(
            Catalog.decode, await conversion.blobs.get_blob(release.build.catalog)
        )
        tables = dict(catalog.schema.tables)
        for table in (each for each in with_rows if each.name in tables):
            rows = signature_of(table, program).source_rows
            tables[table.name] = msgspec.structs.replace(tables[table.name], source_rows=rows)
        catalog = replace(catalog, schema=replace(catalog.schema, tables=tables))
        (name,) = await conversion.blobs.put_blobs([await asyncio.to_thread(catalog.encode)])
        conversion.replace_build(release, replace(release.build, catalog=name))


async def set_replaced_entries_aside(conversion: Conversion) -> None:
    """Keep for an undo the entries that a version had kept, and the next replaced."""
    target = conversion.state.release(conversion.deployment.target)
    replaced_before = log.origin_of(target.build.lineage) if target else 0
    set_aside = ""
    for version in conversion.versions():
        converted, set_aside = replace(version, set_aside=set_aside), ""
        if version.number < replaced_before:
            try:
                set_aside = await _what_it_had_kept(conversion, converted)
            except _UNREADABLE:
                converted = replace(converted, lacks_its_entries=True)
        conversion.replace_version(converted)


async def _what_it_had_kept(conversion: Conversion, version: Version) -> str:
    """Store what a version's first entries differed by from its file. Raise if they are unknown."""
    record = conversion.stored[f"versions/{version_key(version.deployment, version.number)}"]
    started_from = msgspec.msgpack.decode(record, type=_OldVersion).started_from
    if not started_from:
        is_a_first = version.number == 1 or version.message == "Back to version 1."
        if not is_a_first and await _keeps_entries(conversion, version):
            raise NotFoundError("Tasuki 0.3.0 stored nothing of the entries that a version kept.")
        return ""
    encoded, snapshot = [await conversion.blobs.get_blob(each) for each in started_from]
    catalog = Catalog.decode(encoded)
    records, _ = msgspec.msgpack.decode(snapshot, type=tuple[list[FeedRecord], int])
    contents = await in_steps(replay(catalog, records))
    kept = await in_steps(differences(contents, catalog.schema, await _given_by(conversion, version.file)))
    return (await conversion.blobs.put_blobs([encode(OldSetAside(catalog.schema, kept))]))[0] if kept else ""


async def mend_keys(conversion: Conversion) -> None:
    """Log the replacement of each row whose key has bits that its mask hides, as 0.3.0 stored some."""
    deployment, written = conversion.deployment, conversion.written
    head = conversion.stored.get(log.head_key(deployment.id))
    if head is None or msgspec.msgpack.decode(head, type=_OldHead).has_mended_keys:
        return
    revision = log.revision_after(written.head.revision)
    builds = {release.build.lineage: release.build for release in conversion.state.releases_of(deployment)}
    mended = {}
    for lineage, build in builds.items():
        catalog = Catalog.decode(await conversion.blobs.get_blob(build.catalog))
        contents = await in_steps(replay(catalog, written.logs[lineage].records))
        record = await asyncio.to_thread(_without_hidden_bits, contents, catalog, revision)
        if record.changes:
            conversion.changes[log.record_key(deployment.id, lineage, revision)] = encode(record)
            mended[lineage] = record
    for lineage, record in mended.items():
        written.logs[lineage].append(record)
        written.head = msgspec.structs.replace(written.head, revision=revision)
        conversion.changes[log.head_key(deployment.id)] = encode(written.head)


async def _keeps_entries(conversion: Conversion, version: Version) -> bool:
    with contextlib.suppress(*_UNREADABLE):
        return bool((await conversion.request_of(version)).keep_entries)
    return False


async def _given_by(conversion: Conversion, document: str) -> Catalog:
    body = await conversion.blobs.get_blob(document)
    return Catalog.decode(await asyncio.to_thread(catalog_of, conversion.deployment.name, body))


def _without_hidden_bits(contents: Contents, catalog: Catalog, revision: int) -> FeedRecord:
    """Where a table has a row without its hidden bits already, that one stays."""
    schema, transaction = catalog.schema, Transaction(contents)
    for name, table in schema.tables.items():
        if table.has_const_entries or all(key.mask is None for key in table.keys):
            continue
        for row in list(ContentsView(schema, contents).all_in(Space(ItemKind.ROW, name))):
            if not isinstance(row, TableEntry):
                continue
            parts = zip(row.match, table.keys, strict=True)
            match = tuple(visible_part(part, key.visible_bits) for part, key in parts)
            has_sources = row.member is not None or row.group is not None
            mended = replace(row, match=match, calls=() if has_sources else row.calls)
            for update in (
                (Update(Verb.DELETE, row), Update(Verb.INSERT, mended)) if match != row.match else ()
            ):
                if isinstance(checked := schema.check(update), CheckedUpdate):
                    transaction.apply(checked, schema, revision << ORDER_BITS | len(transaction.steps))
    return log.record_of(revision, transaction.changes())
