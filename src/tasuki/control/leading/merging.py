"""Carries out the `MergeJob` of an edit: works out the entries and settings that the new version starts from.

The edit holds its deployment's turn, so no other version can come in between. Writes can arrive meanwhile,
and no write is lost:

- A version that keeps written rows also gets every later write, so each such write must fit the version.
- A version that starts from its file alone blocks writes. They are then applied to the new version.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

from tasuki.control.compiling.kept_settings import (
    EarlierVersion,
    KeptSettings,
    SettingsEdit,
    keep_settings,
)
from tasuki.control.compiling.key_changes import (
    correct_key_changes,
    doubted_counts,
    ended_rows,
    inherit_key_changes,
    tables_to_check,
)
from tasuki.control.compiling.meanings import LostMeanings, exchanged_strings, keep_names, lost_meanings
from tasuki.control.compiling.orphans import meaning_lost, orphaned_rows, orphaned_value_set
from tasuki.control.leading.documents import EditDocument
from tasuki.control.leading.files import Files
from tasuki.control.leading.leader import Leader
from tasuki.control.leading.stored_cells import convert_ahead_of
from tasuki.control.pacing import in_steps
from tasuki.entries import ContentsView, Schema
from tasuki.entries.drift import Drift, drift_from
from tasuki.entries.edits import (
    EVERYTHING,
    EntriesEdit,
    Merged,
    Mode,
    OwnRows,
    Ranks,
    SetAside,
    Undo,
    WrittenSets,
)
from tasuki.entries.items import encode
from tasuki.errors import InputError, NotFoundError, UnsupportedError
from tasuki.fabric import Reason, Refusal
from tasuki.rollout import Compiled, Deployment, Release, Submission, owner_of, version_key
from tasuki.rollout.counts.counters import counting_copies
from tasuki.rollout.model import history
from tasuki.rollout.model.deployment_records import EntriesChange, HeldFiles, Version
from tasuki.rollout.model.inheritance import Inheritance, release_with_the_cells
from tasuki.split import tables_left_out
from tasuki.values.digests import digest
from tasuki.writes import KeptEntries

_MODES = {None: Mode.MERGE, True: Mode.KEEP, False: Mode.REPLACE}
"""By a document's `keep_entries`."""
_MOST_HELD_FILES = 100
"""Bounds what an endless pause can store. A write over an earlier held file stays, whatever a file says."""


@dataclass(frozen=True, slots=True)
class MergeOutcome:
    """The document to split, and how many written rows are discarded, by their table.

    Only a dry run works out the `drift` that the version would start with.
    """

    document: EditDocument
    change: EntriesChange
    discarded: Mapping[str, int] = field(default_factory=dict)
    drift: Drift = field(default_factory=dict)

    def with_blob(self, name: str, record: SetAside | OwnRows | Ranks) -> "MergeOutcome":
        """Store a record with the version, in whose field of this `name` its digest goes."""
        blob, fields = encode(record), dict[str, Any]()
        fields[name] = digest(blob)
        document = replace(self.document, blobs={**self.document.blobs, fields[name]: blob})
        return replace(self, document=document, change=replace(self.change, **fields))


@dataclass(frozen=True, slots=True)
class Merging:
    """A new version of the deployment that is `known`. That record's releases may have moved since."""

    leader: Leader
    known: Deployment
    submission: Submission
    document: EditDocument
    inheritance: Inheritance
    dry: bool

    async def run(self) -> MergeOutcome | Refusal:
        file, undo = self._file(), await self._undo()
        is_plain = await self._hold_writes_unless_kept(file, undo)

        document, settings = await self._with_settings_kept(file, undo)
        document, is_rekeyed = await self._with_key_changes(await self._with_names_kept(document))
        lost = await self._lost_meanings(document)

        try:
            if is_rekeyed:
                document, merging = await self._merged_with_state(document, file, undo, is_plain=is_plain)
            else:
                merging = None if is_plain else await self._merged(document, file, undo)
        except UnsupportedError as error:
            return Refusal((Reason("unsupported", str(error)),))
        outcome = self._with_settings(
            MergeOutcome(document, EntriesChange(file, disputed=lost.disputed)), settings
        )
        orphans = outcome.change.orphaned_rows
        if merging and not self.submission.clears_arrays:
            orphans += tuple(doubted_counts(merging[0]))
        set_aside = SetAside(is_a_restore=bool(self.submission.comeback or (undo and undo.is_a_restore)))
        if merging and not is_plain:
            if misfits := merging[0].misfits:
                return Refusal(tuple(map(_reason, misfits)))
            outcome, set_aside.rows = (
                await self._with_merged_rows(outcome, *merging),
                merging[0].set_aside.rows,
            )
            orphans += () if self._mode is Mode.REPLACE else await in_steps(orphaned_rows(merging[0]))
        set_aside.value_sets = settings.set_aside
        if set_aside and not self.dry:
            outcome = outcome.with_blob("set_aside", set_aside)
        if self.dry and (settings.written_sets and self.submission.has_a_file):
            outcome = replace(
                outcome,
                drift=outcome.drift | await self._files.drift_of_sets(document.body, self.document.body),
            )

        discarded_rows = sum(outcome.discarded.values())
        change = replace(outcome.change, discarded_rows=discarded_rows, orphaned_rows=orphans + lost.reasons)
        change = replace(
            change, depends_on_its_origin=not (is_plain and self._has_nothing_to_inherit(document))
        )
        change = await self._with_strings_compared(change, outcome.document)
        return await self._ready_to_split(replace(outcome, change=change))

    async def _undo(self) -> Undo | None:
        if self.submission.restores is None:
            return None
        blobs, restored = self.leader.blobs, self._version(self.submission.restores)
        undone = history.set_aside_after(
            self.leader.state, self.known.id, restored.number, through=self._origin
        )
        has_own_rows = restored.own_rows and self._has_changed_nothing(restored)
        return Undo(
            restored.number,
            [(number, SetAside.decode(await blobs.get(blob))) for number, blob in undone],
            OwnRows.decode(await blobs.get(restored.own_rows)) if has_own_rows else None,
            await self._ranks_of(restored),
        )

    def _has_changed_nothing(self, version: Version) -> bool:
        return version.is_passed_over or version.number > self._origin

    async def _ranks_of(self, version: Version) -> Ranks | None:
        with contextlib.suppress(NotFoundError):  # The blob is damaged, and the file's order stands in.
            return Ranks.decode(await self.leader.blobs.get(version.ranks)) if version.ranks else None
        return None

    async def _hold_writes_unless_kept(self, file: str, undo: Undo | None) -> bool:
        """Block writes, unless the version is to get them too. Say whether it has only its file's rows."""
        entries, mode = self.leader.entries, self._mode
        if not self.dry:
            await entries.hold_writes(self.known)
        is_plain = mode is not Mode.KEEP and file == self._own_file and not (undo and undo.changes_rows)
        is_plain &= entries.has_only_its_file(self.known, self._origin)
        if not (self.dry or is_plain or mode is Mode.REPLACE):
            entries.release_writes(self.known)
        return is_plain

    def _has_nothing_to_inherit(self, document: EditDocument) -> bool:
        """Say whether the origin and the latest version are both just their files, and rows have no state."""
        entries, request = self.leader.entries, document.request
        for version in map(self._version, {self._origin, self.known.version}):
            is_written = version.written_sets or not entries.has_only_its_file(self.known, version.number)
            has_row_state = entries.release_to_edit(self.known, version.number).build.has_row_state
            if is_written or has_row_state or version.document != version.file:
                return False
        return not (request.has_row_state or request.has_strings or self.submission.restores)

    def _with_settings(self, outcome: MergeOutcome, settings: KeptSettings) -> MergeOutcome:
        lost = (meaning_lost("The members of value set", *each) for each in settings.lost.items())
        change = replace(
            outcome.change,
            orphaned_rows=(*map(orphaned_value_set, settings.orphaned), *lost),
            restored_rows=settings.restored,
            written_sets=settings.written_sets,
            amended_sets=settings.amended_sets,
        )
        return replace(outcome, change=change, discarded=Counter(settings.discarded))

    async def _with_merged_rows(
        self, outcome: MergeOutcome, merged: Merged, kept: KeptEntries | None
    ) -> MergeOutcome:
        if not self.dry and (merged.own_rows.rows or merged.own_rows.withdraws_after is not None):
            outcome = outcome.with_blob("own_rows", merged.own_rows)
        if not self.dry and merged.ranks.keys:
            outcome = outcome.with_blob("ranks", merged.ranks)
        document = replace(outcome.document, kept=kept, revise=partial(self._revised, merged.catalog.schema))
        if kept:
            document = replace(document, merged_rows=ContentsView(merged.catalog.schema, merged.result))
        return MergeOutcome(
            document,
            replace(outcome.change, restored_rows=outcome.change.restored_rows + merged.restored_rows),
            Counter(outcome.discarded) + merged.discarded,
            await self._drift(merged) if self.dry and kept else {},
        )

    async def _ready_to_split(self, outcome: MergeOutcome) -> MergeOutcome:
        """Add what the compiler needs of the present entries, and the blobs that the version names."""
        document, change = outcome.document, outcome.change
        if document.kept is None:
            meter_rates = await self.leader.entries.meter_rates(self.known, self._origin)
            document = replace(document, meter_rates=meter_rates, revise=partial(self._revised, None))
        blobs = dict(document.blobs)
        if document.request.digest != self.submission.document:
            blobs[self.submission.document] = self.document.body
        row_texts = {*self.submission.entries.row_texts, *document.request.row_texts}
        if change.file != self.submission.document:
            row_texts.update(self._version(self.submission.restores or self._origin).row_texts)
        is_saved = self._version(self.known.version).counter_epoch > self._version(self._origin).counter_epoch
        if is_saved and not self.dry:
            # The acknowledgement sets the counts that were set in the saved config, against the stored ones.
            copies = counting_copies(self.leader.state)
            await self.leader.checkpoints.take([c for c in copies if owner_of(c.segment) == self.known.id])
        return replace(
            outcome,
            document=replace(document, blobs=blobs),
            change=replace(change, row_texts=tuple(sorted(row_texts)), held_files=await self._held_files()),
        )

    async def _drift(self, merged: Merged) -> Drift:
        written = self.leader.entries.written_spaces(self.known, self._origin) | merged.rewritten.keys()
        return await in_steps(drift_from(merged.given, merged.catalog, merged.result, written))

    async def _merged_with_state(
        self, document: EditDocument, file: str, undo: Undo | None, *, is_plain: bool
    ) -> tuple[EditDocument, tuple[Merged, KeptEntries | None] | None]:
        """Merge an edit that changes keys, under `key_changes` by which each row keeps its state.

        If they have to be corrected, writes wait until the rows have been merged under the corrected ones.
        A dry run holds no write up, so it corrects them only once.
        """
        leader, name, may_correct = self.leader, self.known.name, True
        with contextlib.ExitStack() as holding:
            while merging := await self._merged(document, file, undo, is_plain=is_plain):
                merged, body = merging[0], None
                if may_correct and not merged.misfits and (tables := tables_to_check(merged)):
                    correct = partial(correct_key_changes, name, document.body, tables)
                    body = await leader.workers.run(correct, self._tenant)
                if body is None:
                    ended = () if self.submission.clears_arrays else tuple(ended_rows(merged))
                    return replace(document, ended_rows=ended), merging
                if self.dry:
                    may_correct = False
                elif not (is_plain or self._mode is Mode.REPLACE):  # For those, writes wait already.
                    await leader.entries.hold_writes(self.known)
                    holding.callback(leader.entries.release_writes, self.known)
                    leader.entries.end_admission(self.known)
                document = await leader.documents.read_amended(document, body, self._tenant)
        return document, None

    async def _merged(
        self, document: EditDocument, file: str, undo: Undo | None, *, is_plain: bool = False
    ) -> tuple[Merged, KeptEntries | None] | None:
        """Return None if the present entries are damaged, and are to be replaced anyway."""
        try:
            edit = await self._edit(document, file, undo)
            return await self.leader.entries.merge(self.known, self._origin, edit, dry=self.dry or is_plain)
        except NotFoundError:
            if not (is_plain or self._mode is Mode.REPLACE):
                raise
            return None

    @property
    def _mode(self) -> Mode:
        if self.submission.comeback:
            return Mode.REPLACE
        return _MODES[self.document.request.keep_entries] if self.submission.restores is None else Mode.UNDO

    @property
    def _origin(self) -> int:
        """The version whose entries the edit starts from."""
        return self.inheritance.entries_of

    @property
    def _serving_release(self) -> Release | None:
        state = self.leader.state
        return state.release(state.deployments.get(self.known.id, self.known).serving)

    def _version(self, number: int) -> Version:
        version = self.leader.state.versions.get(version_key(self.known.id, number))
        if version is None:
            raise NotFoundError(f"{self.known.name} no longer keeps version {number}.")
        return version

    @property
    def _own_file(self) -> str:
        restores = self.submission.restores
        return self.submission.document if restores is None else self._version(restores).submitted

    def _file(self) -> str:
        """Name the document that the next edit's entries are to be compared with."""
        if self.submission.restores is None:
            return self._own_file if self.submission.has_a_file else self._version(self._origin).file
        restored = self._version(self.submission.restores)
        if not history.accounts_for_all_after(
            self.leader.state, self.known.id, restored.number, through=self._origin
        ):
            raise InputError(
                f"Too many versions were held back after version {restored.number}, and any written rows "
                "that they discarded are no longer stored. To go back without them, apply its document, "
                "which `tasuki rollout show` prints."
            )
        if restored.lacks_its_entries:
            raise InputError(
                f"The entries that version {restored.number} kept were replaced before an upgrade, and are "
                "stored nowhere. Apply its document instead, which `tasuki rollout show` prints."
            )
        return restored.file

    async def _with_settings_kept(self, file: str, undo: Undo | None) -> tuple[EditDocument, KeptSettings]:
        leader, document, origin = self.leader, self.document, self._version(self._origin)
        written_tables = {space.name for space in leader.entries.written_spaces(self.known, origin.number)}
        amendments = history.amendments_after(leader.state, self.known.id, origin.number)
        is_as_its_file = origin.document == origin.file and not (
            written_tables or amendments or origin.written_sets
        )
        if is_as_its_file and self._mode is not Mode.KEEP and not undo:
            return document, KeptSettings()
        edit = SettingsEdit(
            self._mode,
            self.known.highest_version + 1,
            document.body,
            None if file == self.submission.document else await self._body_unless_damaged(file),
            await self._with_its_documents(origin, origin.written_sets),
            written_tables | (undo.tables if undo else set()),
            self.submission.amends,
            [
                await self._with_its_documents(each, dict.fromkeys(each.amended_sets, 0))
                for each in amendments
            ],
            await self._earlier_sets(undo) if undo else (),
            undo.withdraws_after if undo and undo.is_a_restore else None,
        )
        kept = await leader.workers.run(partial(keep_settings, edit), self._tenant)
        if kept.body and not self.submission.comeback:
            document = await leader.documents.read_amended(document, kept.body, self._tenant)
        return document, kept

    async def _earlier_sets(self, undo: Undo) -> list[WrittenSets]:
        """List the value sets that an undo may bring back, the latest first."""
        restored, found = (
            self._version(undo.number),
            [sets for _, each in undo.undone for sets in each.value_sets],
        )
        if self._has_changed_nothing(restored):
            # They are its own, whichever version they have come from.
            found.append(WrittenSets(self.document.body, dict.fromkeys(restored.written_sets, EVERYTHING)))
        return found

    async def _with_its_documents(self, version: Version, written_sets: Mapping[str, int]) -> EarlierVersion:
        document = await self._body_unless_damaged(version.document)
        if document is None:
            return EarlierVersion(self.document.body, self.document.body, {})
        return EarlierVersion(
            document, await self._body_unless_damaged(version.file) or document, written_sets
        )

    async def _body_unless_damaged(self, name: str) -> bytes | None:
        with contextlib.suppress(NotFoundError):  # This very edit may repair it.
            return await self.leader.blobs.get(name)
        return None

    async def _lost_meanings(self, document: EditDocument) -> LostMeanings:
        """Compare the types of cells, counts and the file's rows with those of the version that serves."""
        state = self.leader.state
        deployment = state.deployments.get(self.known.id, self.known)
        if (serving := release_with_the_cells(state, deployment)) is None:
            return LostMeanings()
        releases = state.releases_of(deployment)
        if {each.build.types_outline for each in releases} == {self.document.request.types_outline}:
            return LostMeanings()
        try:
            served, latest = await self._body_of(serving.version), await self._body_of(self.known.version)
        except NotFoundError:  # A blob is damaged, and this very edit may repair it.
            return LostMeanings()
        comparing = partial(lost_meanings, self.known.name, served, latest, document.body)
        lost = await self.leader.workers.run(comparing, self._tenant, deployment=self.known.id)
        if self.submission.clears_arrays or self.submission.accepts_loss or self._mode is Mode.UNDO:
            return replace(lost, reasons=())
        if lost.may_retype_rows and self._mode is not Mode.KEEP:
            with contextlib.suppress(UnsupportedError):  # The compiler refuses it, with the reason.
                stale = await self._files.stale_rows(self._version(serving.version), document)
                return replace(lost, reasons=lost.reasons + stale)
        return lost

    async def _with_names_kept(self, document: EditDocument) -> EditDocument:
        if document.request.kept_names == self.known.kept_names:
            return document
        keeping = partial(keep_names, document.body, self.known.kept_names)
        body = await self.leader.workers.run(keeping, self._tenant)
        return await self.leader.documents.read_amended(document, body, self._tenant)

    async def _with_strings_compared(self, change: EntriesChange, document: EditDocument) -> EntriesChange:
        """Add the fields whose numbers would stand for other strings to the losses."""
        state, known = self.leader.state, self.known
        numbers, types = state.strings.get(known.id, {}), state.string_types.get(known.id, {})
        is_guarded = self._mode in (Mode.MERGE, Mode.KEEP) and not self.submission.accepts_loss
        with contextlib.suppress(NotFoundError):  # A blob is damaged, and this very edit may repair it.
            if is_guarded and document.request.has_strings:
                latest = await self._body_of(self._origin)
                comparing = partial(exchanged_strings, known.name, latest, document.body, numbers, types)
                if (reasons := await self.leader.workers.run(comparing, self._tenant)) is not None:
                    return replace(
                        change, orphaned_rows=change.orphaned_rows + reasons, merged_strings=numbers
                    )
        return change

    async def _body_of(self, number: int) -> bytes:
        return await self.leader.blobs.get(self._version(number).document)

    async def _with_key_changes(self, document: EditDocument) -> tuple[EditDocument, bool]:
        """Add the document's `key_changes`, and say whether they differ from the latest version's."""
        leader, name = self.leader, self.known.name
        origin = leader.entries.release_to_edit(self.known, self._origin)
        if not (origin.build.has_row_state or document.request.has_row_state):
            return document, False
        try:
            latest = await leader.blobs.get(self._version(self._origin).document)
        except NotFoundError:  # The blob is damaged, and this very edit may repair it.
            return document, False
        inherit = partial(inherit_key_changes, name, latest, document.body)
        body, is_rekeyed = await leader.workers.run(inherit, self._tenant, deployment=self.known.id)
        return await leader.documents.read_amended(
            document, body, self._tenant
        ) if body else document, is_rekeyed

    async def _edit(self, document: EditDocument, file: str, undo: Undo | None) -> EntriesEdit:
        origin = self._version(self._origin)
        held = {number: file for number, (file, *_) in (await self._held_files()).items()}
        has_its_own = file == self._own_file
        others = list({origin.file, *held.values(), *([] if has_its_own else [file])})
        given, *found = await asyncio.gather(
            self._files.given_by(document.body, *document.request.row_texts.values()),
            *(self._files.stored(each, self._origin) for each in others),
        )
        files = dict(zip(others, found, strict=True))
        return EntriesEdit(
            self._mode,
            given,
            given if has_its_own else files[file],
            files[origin.file],
            self.known.highest_version + 1,
            undo,
            await self._ranks_of(origin),
            {number: files[each] for number, each in held.items()},
            is_stock=document.request.service.stock,
        )

    async def _held_files(self) -> HeldFiles:
        """Name the file of each version after the serving one that has been written to, or may yet be."""
        latest, written = self._version(self.known.version), set[int]()
        if (serving := self._serving_release) is None or serving.version == latest.number:
            return {}
        with contextlib.suppress(
            NotFoundError
        ):  # The entries are damaged, and this very edit may repair them.
            if latest.held_files and not self.leader.entries.has_only_its_file(self.known, serving.version):
                written = await self.leader.entries.written_later_versions(self.known, serving.version)
        earlier = sorted(written & latest.held_files.keys())[-_MOST_HELD_FILES:]
        return {number: latest.held_files[number] for number in earlier} | {
            latest.number: (latest.file, *latest.row_texts)
        }

    async def _revised(
        self, kept: Schema | None, document: EditDocument, compiled: Compiled
    ) -> EditDocument | None:
        """Prepare the stored cells for a build, and say how to make it again if writes have made it wrong.

        `kept` is the schema of the entries that it keeps, if it keeps any.
        """
        if self.dry:
            return None if kept else await self._with_room_for_both_banks(document, compiled)
        await convert_ahead_of(self.leader, self.known, compiled.build, self._tenant)
        with_clones = await self._with_clones_kept(kept, document, compiled) if kept else None
        return with_clones or await self._with_room_for_both_banks(document, compiled)

    async def _with_room_for_both_banks(
        self, document: EditDocument, compiled: Compiled
    ) -> EditDocument | None:
        """Have a build made again with new segments, where writes have taken the room in the old ones."""
        build, counted = compiled.build, document.written_rows or {}
        catalog = compiled.blobs[build.catalog]
        overfull = await self.leader.entries.make_room(self.known, build, catalog, dry=self.dry)
        counts = {**counted, **{table: capacity + 1 for table, capacity in overfull.items()}}
        return None if counts == counted else replace(document, written_rows=counts)

    async def _with_clones_kept(
        self, schema: Schema, document: EditDocument, compiled: Compiled
    ) -> EditDocument | None:
        """Have a build that leaves clones out made again, if a session was written while it was compiled."""
        left_out = set(tables_left_out(compiled.build.chain.warnings))
        if document.kept is None or not left_out.intersection(space.name for space in schema.session_spaces):
            return None
        clones = await self.leader.entries.clones_to_keep(self.known, self._origin, schema, left_out)
        return replace(document, kept=replace(document.kept, clones=clones)) if clones & left_out else None

    @property
    def _files(self) -> Files:
        return Files(self.leader, self.known, self._tenant)

    @property
    def _tenant(self) -> str | None:
        return self.submission.caller.tenant


def _reason(misfit: str) -> Reason:
    remedy = "Delete or modify it first, or discard all written rows with `keep_entries: false`."
    return Reason("entry_does_not_fit", f"It cannot keep {misfit}.", proven=True, remedy=remedy)
