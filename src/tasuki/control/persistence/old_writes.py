"""Steps of `opening.py` that record which rows are written. Up to schema 7 that was inferred from the file.

The inference is made one last time: a row is written if it differs from its version's file. No row changes.
"""

import asyncio
import contextlib
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import replace
from itertools import pairwise

import msgspec

from tasuki.control.compiling.builds import catalog_of
from tasuki.control.compiling.kept_settings import sets_unlike_the_files, written_sets_in
from tasuki.control.pacing import in_steps
from tasuki.control.persistence.conversion import Conversion
from tasuki.entries import Catalog, Contents, ItemChange, ItemKind, Schema, Space
from tasuki.entries.comparing import file_rows, has_ranks, kept_order, unconverted_items
from tasuki.entries.edits import OwnRows, Ranks, SetAside
from tasuki.entries.following import Follower
from tasuki.entries.items import FIRST_WRITTEN_ORDER, encode
from tasuki.entries.large_files import texts_named_in
from tasuki.entries.merging.layout import changes_of_marks
from tasuki.entries.rows import Row, Steps, are_alike, rates_table, row_in, rows_in, spaces_of
from tasuki.entries.written import (
    SCHEMAS,
    WRITTEN,
    Original,
    Recorded,
    RowMark,
    Writes,
    WrittenRows,
    key_without_a_place,
    marks_of,
    note_of,
    originals_of,
)
from tasuki.errors import InputError, NotFoundError, UnsupportedError
from tasuki.p4.key_conversion import CannotFollowError
from tasuki.rollout import Release
from tasuki.rollout.model.deployment_records import Version
from tasuki.writes import log
from tasuki.writes.replaying import replay

_UNREADABLE = NotFoundError, InputError, UnsupportedError
_Changes = dict[Space, list[ItemChange]]


class _Returned(msgspec.Struct):
    schema: Schema
    keys: dict[Space, list[bytes]]


class OldSetAside(msgspec.Struct, omit_defaults=True):
    """What an edit left for an undo, up to schema 7.

    Of the `trimmed` writes it had lost only rates or arguments, as of those in `of_held` and `of_returned`.
    An undo had `returned` some earlier rows, unless a later edit had `withdrawn` them again. `ranks` are of
    the version before it.
    """

    schema: Schema
    writes: dict[Space, Writes]
    returned: _Returned | None = None
    withdrawn: dict[Space, Writes] = {}
    trimmed: dict[Space, dict[bytes, bool]] = {}
    of_held: "OldSetAside | None" = None
    of_returned: "list[OldSetAside]" = []
    is_unwritten: bool = False
    ranks: dict[Space, list[bytes]] = {}
    from_a_backup: "OldSetAside | None" = None


def differences(contents: Contents, schema: Schema, file: Catalog) -> Steps[dict[Space, Writes]]:
    """Return all that a version's entries differ by from a file."""
    found = {}
    for space in spaces_of(schema):
        if rows := (yield from _differences_in(contents, schema, file, space)):
            found[space] = rows
    return found


def _differences_in(contents: Contents, schema: Schema, file: Catalog, space: Space) -> Steps[Writes]:
    """A const entry differs only by rates, and a row that was inserted again differs by its rank."""
    present = yield from rows_in(contents.spaces, schema, space)
    if not schema.is_writable(space):
        return {key: row for key, row in present.items() if row.rates}
    given, is_ranked = (yield from file_rows(file, schema, space)), has_ranks(schema, space)
    return {
        key: row
        for key, row in {**dict.fromkeys(given), **present}.items()
        if not are_alike(row, given.get(key)) or (is_ranked and row and row.order >= FIRST_WRITTEN_ORDER)
    }


async def record_value_sets(conversion: Conversion) -> None:
    for version in conversion.versions():
        with contextlib.suppress(*_UNREADABLE):
            if version.document != version.file:
                document, file = [
                    await conversion.blobs.get_blob(each) for each in (version.document, version.file)
                ]
                names = await asyncio.to_thread(sets_unlike_the_files, document, file)
                amended = tuple(names) if version.amends else ()
                conversion.replace_version(
                    replace(version, written_sets=dict.fromkeys(names, 0), amended_sets=amended)
                )
    for earlier, later in pairwise(each for each in conversion.versions() if not each.is_passed_over):
        with contextlib.suppress(*_UNREADABLE):
            await _set_discarded_sets_aside(conversion, earlier, later)


async def _set_discarded_sets_aside(conversion: Conversion, earlier: Version, later: Version) -> None:
    """An undo used to take a version's sets from its document. Now they come back as discarded rows do."""
    blobs = conversion.blobs
    if discarded := dict.fromkeys(sorted(earlier.written_sets.keys() - later.written_sets.keys()), 0):
        sets = await asyncio.to_thread(written_sets_in, await blobs.get_blob(earlier.document), discarded)
        set_aside = SetAside.decode(await blobs.get_blob(later.set_aside)) if later.set_aside else SetAside()
        set_aside.value_sets = [sets]
        await _name_blob(conversion, later.number, "set_aside", set_aside)


async def record_writes(conversion: Conversion) -> None:
    """Convert what each version has set aside, and add the record's notes to each lineage that may serve."""
    history, state, deployment = await _History.of(conversion), conversion.state, conversion.deployment
    releases = {each.version: each for each in state.releases_of(deployment)}
    versions = {
        number: found for number, each in releases.items() if (found := await _opened(conversion, each))
    }
    notes: dict[int, _Changes] = {}
    for lineage in {releases[number].build.lineage for number in versions}:
        sharing = [each for number, each in versions.items() if releases[number].build.lineage == lineage]
        notes[lineage] = await in_steps(_marks(sharing, history))
    if (edit := conversion.waiting_edit()) and all(each.version in versions for each in edit):
        serving, waiting = (versions[each.version] for each in edit)
        writes = await in_steps(differences(waiting[0].contents, waiting[0].catalog.schema, waiting[1]))
        await _name_blob(
            conversion,
            edit[1].version,
            "own_rows",
            OwnRows(WrittenRows(waiting[0].catalog.schema, writes)) if writes else None,
        )
        if edit[0].build.lineage != edit[1].build.lineage and not await _keeps_entries(conversion, edit[1]):
            notes[edit[0].build.lineage] |= _originals(writes, serving, waiting)

    present_ranks = {number: await in_steps(_ranks_in(*each)) for number, each in versions.items()}
    for version in conversion.versions():
        ranks = present_ranks.get(version.number) or history.ranks_of(version.number, present_ranks)
        await _name_blob(conversion, version.number, "ranks", ranks if ranks and ranks.keys else None)
    await history.store(conversion)
    _append(conversion, {lineage: each for lineage, each in notes.items() if each})


async def _opened(conversion: Conversion, release: Release) -> tuple[Recorded, Catalog] | None:
    """Return a version's entries and its file, unless they are damaged. The base stands in for a bad file."""
    blobs, records = conversion.blobs, conversion.written.logs[release.build.lineage].records
    try:
        file = catalog = await asyncio.to_thread(Catalog.decode, await blobs.get_blob(release.build.catalog))
    except _UNREADABLE:
        return None
    version = conversion.version(release.version)
    if version and not (release.build.lineage == version.number and version.file == version.submitted):
        with contextlib.suppress(*_UNREADABLE):
            document = await blobs.get_blob(version.file)
            texts = await blobs.get_blob(name) if (name := texts_named_in(document)) else b""
            file = Catalog.decode(
                await asyncio.to_thread(catalog_of, conversion.deployment.name, document, texts)
            )
    contents = await in_steps(replay(catalog, records))
    return Recorded(release.version, catalog, contents, [each.changes for each in records]), file


async def _keeps_entries(conversion: Conversion, release: Release) -> bool:
    version = conversion.version(release.version)
    return bool(version and (await conversion.request_of(version)).keep_entries)


async def _name_blob(
    conversion: Conversion, number: int, field: str, record: OwnRows | Ranks | SetAside | None
) -> None:
    if record and (version := conversion.version(number)):
        (name,) = await conversion.blobs.put_blobs([encode(record)])
        conversion.replace_version(replace(version, **{field: name}))  # type: ignore[arg-type]


def _append(conversion: Conversion, notes: Mapping[int, _Changes]) -> None:
    deployment, written = conversion.deployment.id, conversion.written
    head = written.head
    revision = log.revision_after(head.revision)
    for lineage, changes in notes.items():
        conversion.changes[log.record_key(deployment, lineage, revision)] = encode(
            log.record_of(revision, changes)
        )
        conversion.changes[log.head_key(deployment)] = encode(
            msgspec.structs.replace(head, revision=revision)
        )


def _marks(sharing: list[tuple[Recorded, Catalog]], history: "_History") -> Steps[_Changes]:
    """Mark the rows of a lineage. If two versions share it, a difference from either file is a write."""
    changes = _Changes()
    for space in dict.fromkeys(space for each, _ in sharing for space in spaces_of(each.catalog.schema)):
        holders = [each for each in sharing if each[0].catalog.schema.can_hold(space)]
        if not history.touches(space) and all(_log_has_only_writes(*each, space) for each in holders):
            continue
        written = dict[bytes, RowMark]()
        for recorded, file in holders:
            schema = recorded.catalog.schema
            rows = yield from _differences_in(recorded.contents, schema, file, space)
            written |= dict.fromkeys(rows, WRITTEN) | history.marks_for(schema, space, rows, recorded.version)
        logged = yield from recorded.logged_keys(space)
        written |= dict.fromkeys(logged - written.keys() - recorded.contents.spaces[space].keys(), WRITTEN)
        if marks := (yield from changes_of_marks(written, logged, {})):
            changes[marks_of(space)] = marks
    return changes


def _log_has_only_writes(recorded: Recorded, file: Catalog, space: Space) -> bool:
    """It has if its base is the file. A write of rates alone is in another table's log."""
    catalog, given = recorded.catalog, unconverted_items(file, recorded.catalog.schema, space)
    return (
        given is not None
        and given.get(space, {}) == catalog.base.get(space, {})
        and not rates_table(catalog.schema, space)
    )


def _originals(
    writes: Mapping[Space, Writes], serving: tuple[Recorded, Catalog], waiting: tuple[Recorded, Catalog]
) -> _Changes:
    """Find the writes to a waiting version: its differences that the version which serves has too."""
    (old, _), (new, _), changes = serving, waiting, _Changes()
    follower = Follower(new.catalog.schema, old.catalog.schema, drops_arguments=True)
    for space, rows in writes.items():
        # A write with arguments that the serving version lacks has left a note.
        noted = old.contents.spaces.get(Space(ItemKind.NOTE, f"{space.kind.value} {space.name}"), {})
        for key, row in rows.items():
            try:
                own_key = follower.key(space, key, old.contents.spaces[space])
                is_written = _is_a_copy(
                    follower,
                    space,
                    own_key,
                    row,
                    row_in(old.contents.spaces, old.catalog.schema, space, own_key),
                )
                is_written &= own_key in noted or not (row and follower.trims(space, row))
            except CannotFollowError:
                own_key, is_written = key_without_a_place(new.version, key), row is None
            if is_written:
                note = ItemChange(own_key, note_of(Original(new.version, key, row)), True)
                changes.setdefault(originals_of(space), []).append(note)
    return changes and changes | {
        SCHEMAS: [ItemChange(encode(new.version), note_of(new.catalog.schema), True)]
    }


def _is_a_copy(follower: Follower, space: Space, key: bytes, row: Row | None, copy: Row | None) -> bool:
    """Say whether a row has the actions of another version's. `key` is the copy's."""
    return copy.body == follower.body(space, key, row.body) if row and copy else row is copy


def _ranks_in(recorded: Recorded, file: Catalog) -> Steps[Ranks]:
    ranks = Ranks(schema := recorded.catalog.schema)
    for space in filter(lambda each: has_ranks(schema, each) and schema.is_writable(each), spaces_of(schema)):
        present = yield from rows_in(recorded.contents.spaces, schema, space)
        if order := (yield from kept_order(present, (yield from file_rows(file, schema, space)))):
            ranks.keys[space] = order
    return ranks


def _followed(origin: Schema, schema: Schema, space: Space, keys: Iterable[bytes]) -> Iterator[bytes]:
    follower = Follower(origin, schema)
    for key in keys:
        with contextlib.suppress(CannotFollowError):
            yield follower.key(space, key)


class _History:
    """What a deployment's versions have set aside, by their numbers, oldest first."""

    def __init__(self, old: dict[int, OldSetAside], serving: int) -> None:
        self._old, self._serving = old, serving
        self._untrimmed = {number: list(self._untrimmed_in(each)) for number, each in old.items()}

    @classmethod
    async def of(cls, conversion: Conversion) -> "_History":
        old, serving = {}, conversion.state.release(conversion.deployment.serving)
        for version in conversion.versions():
            for number, name in version.set_aside_by_number.items():
                with contextlib.suppress(NotFoundError):  # It stays named, and so is reported as damaged.
                    old[number] = msgspec.msgpack.decode(
                        await conversion.blobs.get_blob(name), type=OldSetAside
                    )
        return cls(old, serving.version if serving else 0)

    @staticmethod
    def _untrimmed_in(old: OldSetAside) -> Iterator[WrittenRows]:
        parts = [old, *old.of_returned]
        while old.of_held:
            parts.append(old := old.of_held)
        for part in (each for each in parts if each.trimmed and not each.is_unwritten):
            rows = {
                space: {key: row for key in keys if (row := part.writes.get(space, {}).get(key))}
                for space, keys in part.trimmed.items()
            }
            yield WrittenRows(part.schema, untrimmed=rows)

    def touches(self, space: Space) -> bool:
        is_restored = any(
            each.from_a_backup and space in each.from_a_backup.writes for each in self._old.values()
        )
        return is_restored or any(rows.touches(space) for each in self._untrimmed.values() for rows in each)

    def marks_for(self, schema: Schema, space: Space, rows: Writes, version: int) -> dict[bytes, RowMark]:
        """Mark those of a version's writes that are still as an earlier one has trimmed or restored them."""
        marks = dict[bytes, RowMark]()

        def copies_of(origin: Schema, earlier: Mapping[bytes, Row | None]) -> Iterator[bytes]:
            follower = Follower(origin, schema, drops_arguments=True)
            for key, row in earlier.items():
                with contextlib.suppress(CannotFollowError):
                    if (own := follower.key(space, key, rows)) in rows and _is_a_copy(
                        follower, space, own, row, rows[own]
                    ):
                        yield own

        for number in (each for each in self._old if each <= version):
            if backup := self._old[number].from_a_backup:
                marks |= dict.fromkeys(
                    copies_of(backup.schema, backup.writes.get(space, {})), RowMark(restored_in=number)
                )
            for each in self._untrimmed[number]:
                for key in copies_of(each.schema, each.untrimmed.get(space, {})):
                    mark = marks.get(key, WRITTEN)
                    marks[key] = msgspec.structs.replace(mark, trimmed_in=mark.trimmed_in or number)
        return marks

    def ranks_of(self, version: int, present: Mapping[int, Ranks]) -> Ranks | None:
        """The first edit that changed a version's order has noted it. Otherwise it still has that order."""
        later = [Ranks(each.schema, each.ranks) for number, each in self._old.items() if number > version]
        later += [present[number] for number in sorted(present) if number > version][:1]
        first = {space: each for each in reversed(later) for space in each.keys}
        if not (kept := {space: each for space, each in first.items() if each.keys[space]}):
            return None
        schema = next(iter(kept.values())).schema
        return Ranks(
            schema, {s: list(_followed(each.schema, schema, s, each.keys[s])) for s, each in kept.items()}
        )

    async def store(self, conversion: Conversion) -> None:
        names = {}
        for number in self._old:
            converted = await asyncio.to_thread(self._converted, number)
            names[number] = (await conversion.blobs.put_blobs([encode(converted)]))[0] if converted else ""
        for version in conversion.versions():
            forgotten = ((number, names.get(number, name)) for number, name in version.forgotten_set_aside)
            conversion.replace_version(
                replace(
                    version,
                    set_aside=names.get(version.number, version.set_aside),
                    forgotten_set_aside=tuple(each for each in forgotten if each[1]),
                )
            )

    def _converted(self, number: int) -> SetAside:
        old = self._old[number]
        rows = WrittenRows(old.schema)
        for space, writes in old.writes.items():
            gone = {*old.trimmed.get(space, ()), *self._returned_after(number, space)}
            marks = self.marks_for(old.schema, space, writes, number - 1)
            for key in (key for key in writes if key not in gone):
                rows.add(space, key, writes[key], marks.get(key, WRITTEN))
        return SetAside(
            [*filter(None, (rows, *self._untrimmed[number]))], is_a_restore=bool(old.from_a_backup)
        )

    def _returned_after(self, number: int, space: Space) -> set[bytes]:
        """Return the keys that an undo has brought back. A later write to one may have left no trace."""
        schema, keys = self._old[number].schema, set[bytes]()
        for later, each in self._old.items():
            if later <= number or number <= self._serving < later:
                continue
            keys.difference_update(_followed(each.schema, schema, space, each.withdrawn.get(space, ())))
            if each.returned and not each.from_a_backup:
                keys.update(_followed(each.returned.schema, schema, space, each.returned.keys.get(space, ())))
        return keys
