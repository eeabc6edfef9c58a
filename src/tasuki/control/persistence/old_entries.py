"""The part of the migration to schema 5 that needs blobs: earlier releases' versions, catalogs and logs.

A version that has no `file` is unconverted. That mark outlasts the restore of an old backup, which migrates
only the ledger. Each deployment is converted once, by the first leader that finds it, in its first commit.
"""

import asyncio
import contextlib
from collections.abc import Mapping
from dataclasses import replace

import msgspec

from tasuki.control.compiling.builds import catalog_of
from tasuki.control.compiling.request import read_request
from tasuki.control.pacing import in_steps
from tasuki.control.persistence import ledger
from tasuki.control.persistence.old_cells import note_presets
from tasuki.control.persistence.old_key_changes import follow_waiting_keys
from tasuki.entries import Catalog, CheckedUpdate, Contents, Kind, Space, TableEntry, Transaction, View
from tasuki.entries.items import ORDER_BITS, encode
from tasuki.entries.masks import visible_part
from tasuki.entries.merging import writes_in
from tasuki.entries.updates import Update, Verb
from tasuki.errors import InputError, NotFoundError
from tasuki.forwarding.feeds import Record
from tasuki.rollout import Deployment, Release, State, version_key
from tasuki.rollout.model.deployment_records import Version
from tasuki.store import Term
from tasuki.writes import log
from tasuki.writes.replaying import replay

_CONTROLLERS_MESSAGES = (
    "Set by a controller, over P4Runtime.",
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


async def conversion(term: Term, stored: Mapping[str, bytes]) -> dict[str, bytes | None]:
    """Return the changes that convert a migrated ledger. The blobs that they name are stored by then."""
    versions = ledger.load_state({k: v for k, v in stored.items() if k.startswith("versions/")}).versions
    unconverted = {version.deployment for version in versions.values() if not version.file}
    if not unconverted:
        return {}
    before, logs = await asyncio.to_thread(ledger.load_state, stored), log.load(stored)
    converter = _Converter(term, stored, before.draft())
    for deployment in map(before.deployments.__getitem__, sorted(unconverted)):
        running = (before.release(each.release) for each in before.generations_of(deployment.id))
        for release in {*before.releases_of(deployment), *filter(None, running)}:
            with contextlib.suppress(*_UNREADABLE):
                await converter.complete_catalog(deployment, release)
        await converter.convert_versions(deployment)
        await note_presets(term, converter.state, deployment)
        written = logs.get(deployment.id, log.Stored())
        with contextlib.suppress(*_UNREADABLE):
            converter.changes |= await follow_waiting_keys(term, converter.state, deployment, written)
        with contextlib.suppress(*_UNREADABLE):
            await converter.mend_keys(deployment, written)
    return ledger.changes(before, converter.state) | converter.changes


class _Converter:
    def __init__(self, term: Term, stored: Mapping[str, bytes], state: State) -> None:
        self._term, self._stored, self.state = term, stored, state
        self.changes: dict[str, bytes | None] = {}

    async def complete_catalog(self, deployment: Deployment, release: Release) -> None:
        """Give a build the catalog that it lacks, or give its schema the direct counters."""
        old = await self._term.get_blob(release.build.catalog) if release.build.catalog else None
        if old and msgspec.msgpack.decode(old, type=_OldCatalog).schema.knows_direct_counters:
            return
        version = self.state.versions.get(version_key(deployment.id, release.version))
        if version is None:
            return
        catalog = await self._given_by(deployment, version.document)
        if old:
            kept = Catalog.decode(old)
            catalog = replace(
                kept, schema=replace(kept.schema, direct_counters=catalog.schema.direct_counters)
            )
        (name,) = await self._term.put_blobs([catalog.encode()])
        self.state.releases[release.serial] = replace(release, build=replace(release.build, catalog=name))

    async def convert_versions(self, deployment: Deployment) -> None:
        """Give each version its file.

        Entries that a version had kept, and the next replaced, are set aside.
        """
        target = self.state.release(deployment.target)
        replaced_before = log.origin_of(target.build.lineage) if target else 0
        versions = [each for each in self.state.versions.values() if each.deployment == deployment.id]
        file = set_aside = ""
        for version in sorted(versions, key=lambda each: each.number):
            is_by_a_controller = version.message in _CONTROLLERS_MESSAGES
            inherits = file and is_by_a_controller and await self._keeps_entries(deployment, version)
            file = file if inherits else version.submitted
            converted, set_aside = replace(version, file=file, set_aside=set_aside), ""
            if version.number < replaced_before:
                try:
                    set_aside = await self._what_it_had_kept(deployment, converted)
                except _UNREADABLE:
                    converted = replace(converted, lacks_its_entries=True)
            self.state.versions[version_key(deployment.id, version.number)] = converted

    async def _what_it_had_kept(self, deployment: Deployment, version: Version) -> str:
        """Store what a version's first entries differed by from its file. Raise if they are unknown."""
        record = self._stored[f"versions/{version_key(deployment.id, version.number)}"]
        started_from = msgspec.msgpack.decode(record, type=_OldVersion).started_from
        if not started_from:
            is_a_first = version.number == 1 or version.message == "Back to version 1."
            if not is_a_first and await self._keeps_entries(deployment, version):
                raise NotFoundError("Tasuki 0.3.0 stored nothing of the entries that a version kept.")
            return ""
        encoded, snapshot = [await self._term.get_blob(each) for each in started_from]
        catalog, (records, _) = (
            Catalog.decode(encoded),
            msgspec.msgpack.decode(snapshot, type=tuple[list[Record], int]),
        )
        contents = await in_steps(replay(catalog, records))
        kept = await in_steps(
            writes_in(contents, catalog.schema, await self._given_by(deployment, version.file))
        )
        return (await self._term.put_blobs([encode(kept)]))[0] if kept.writes else ""

    async def mend_keys(self, deployment: Deployment, stored: log.Stored) -> None:
        """Log the replacement of each row whose key has bits that its mask hides, as 0.3.0 stored some."""
        head = self._stored.get(log.head_key(deployment.id))
        if head is None or msgspec.msgpack.decode(head, type=_OldHead).has_mended_keys:
            return
        revision = log.revision_after(stored.head.revision)
        builds = {release.build.lineage: release.build for release in self.state.releases_of(deployment)}
        for lineage, build in builds.items():
            catalog = Catalog.decode(await self._term.get_blob(build.catalog))
            contents = await in_steps(replay(catalog, stored.logs[lineage].records))
            record = await asyncio.to_thread(_without_hidden_bits, contents, catalog, revision)
            if record.changes:
                self.changes[log.record_key(deployment.id, lineage, revision)] = encode(record)
                self.changes[log.head_key(deployment.id)] = encode(
                    msgspec.structs.replace(stored.head, revision=revision)
                )

    async def _keeps_entries(self, deployment: Deployment, version: Version) -> bool:
        with contextlib.suppress(*_UNREADABLE):
            body = await self._term.get_blob(version.document)
            return bool((await asyncio.to_thread(read_request, deployment.name, body)).keep_entries)
        return False

    async def _given_by(self, deployment: Deployment, document: str) -> Catalog:
        body = await self._term.get_blob(document)
        return Catalog.decode(await asyncio.to_thread(catalog_of, deployment.name, body))


def _without_hidden_bits(contents: Contents, catalog: Catalog, revision: int) -> Record:
    """Where a table has a row without its hidden bits already, that one stays."""
    schema, transaction = catalog.schema, Transaction(contents)
    for name, table in schema.tables.items():
        if table.has_const_entries or all(key.mask is None for key in table.keys):
            continue
        for row in list(View(schema, contents).all_in(Space(Kind.ROW, name))):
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
