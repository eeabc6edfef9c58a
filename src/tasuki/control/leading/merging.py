"""Carries out the `MergeJob` of an edit: works out the entries and settings that the new version starts from.

The edit holds its deployment's turn, so no other version can come in between. Writes can arrive meanwhile,
and no write is lost:

- A version that keeps written rows also gets every later write, so each such write must fit the version.
- A version that starts from its file alone blocks writes. They are then applied to the new version.
"""

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from functools import partial

from tasuki.control.compiling.key_changes import (
    correct_key_changes,
    doubted_counts,
    ended_rows,
    inherit_key_changes,
    tables_to_check,
)
from tasuki.control.compiling.meanings import LostMeanings, exchanged_strings, keep_names, lost_meanings
from tasuki.control.compiling.orphans import meaning_lost, orphaned_rows, orphaned_value_set, strands_any
from tasuki.control.compiling.pipeline_configs import keep_settings
from tasuki.control.leading.documents import EditDocument
from tasuki.control.leading.files import Files
from tasuki.control.leading.leader import Leader
from tasuki.control.leading.stored_cells import convert_ahead_of
from tasuki.control.pacing import in_steps
from tasuki.entries import Catalog, ContentsView, Schema, Space
from tasuki.entries.comparing import Differences
from tasuki.entries.drift import Drift, drift_from
from tasuki.entries.edits import EntriesEdit, Merged, Mode, Noted, Serving, SetAside
from tasuki.entries.filling import Filled
from tasuki.entries.items import encode
from tasuki.entries.merging import ranks_in, writes_in
from tasuki.entries.merging.reviving import still_from_backups, still_revived, withdraw_rows_of_backups
from tasuki.errors import ConflictError, InputError, NotFoundError, UnsupportedError
from tasuki.fabric import Reason, Refusal
from tasuki.rollout import Compiled, Deployment, Release, Submission, owner_of, version_key
from tasuki.rollout.counts.counters import counting_copies
from tasuki.rollout.model import history
from tasuki.rollout.model.deployment_records import EntriesChange, KeptFiles, Version
from tasuki.rollout.model.inheritance import Inheritance
from tasuki.split import tables_left_out
from tasuki.values.digests import digest
from tasuki.writes import KeptEntries

_MODES = {None: Mode.MERGE, True: Mode.KEEP, False: Mode.REPLACE}
"""By a document's `keep_entries`."""


@dataclass(frozen=True, slots=True)
class MergeOutcome:
    """The document to split, and how many written rows are discarded, by their table.

    Only a dry run works out the `drift` that the version would start with.
    """

    document: EditDocument
    change: EntriesChange
    discarded: Mapping[str, int] = field(default_factory=dict)
    drift: Drift = field(default_factory=dict)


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
        file = self._file()
        undone = self._set_aside_after(self.submission.restores or self._origin, through=self._origin)
        is_plain = await self._hold_writes_unless_kept(file, undone)

        document, discarded, orphans = await self._with_settings_kept()
        document, is_rekeyed = await self._with_key_changes(await self._with_names_kept(document))
        lost = await self._lost_meanings(document)

        try:
            if is_rekeyed:
                document, merging = await self._merged_with_state(document, file, undone, is_plain=is_plain)
            else:
                merging = None if is_plain else await self._merged(document, file, undone)
        except UnsupportedError as error:
            return Refusal((Reason("unsupported", str(error)),))
        if merging and not self.submission.clears_arrays:
            orphans += tuple(doubted_counts(merging[0]))
        outcome = MergeOutcome(document, EntriesChange(file, orphaned_rows=orphans), discarded)
        if merging and not is_plain:
            if misfits := merging[0].misfits:
                return Refusal(tuple(map(_reason, misfits)))
            outcome = await self._with_merged_rows(outcome, *merging)

        change = await self._with_strings_compared(self._with_losses(outcome, lost), outcome.document)
        return await self._ready_to_split(replace(outcome, change=change))

    async def _hold_writes_unless_kept(self, file: str, undone: list[str]) -> bool:
        """Block writes, unless the version is to get them too. Say whether it has only its file's rows."""
        entries, mode = self.leader.entries, self._mode
        if not self.dry:
            await entries.hold_writes(self.known)
        has_its_own_file = mode is not Mode.KEEP and file == self._own_file
        is_plain = has_its_own_file and not undone and entries.has_only_its_file(self.known, self._origin)
        is_plain &= not (
            self._stranded_in or self._replaced_behind_a_pause or self.inheritance.restored_files
        )
        is_plain &= not self._ranked_by
        reads_held_writes = mode is Mode.UNDO and self._origin != self.known.version
        reads_held_writes |= bool((held := await self._left_by_the_held_version()) and held.revived)
        reads_held_writes |= bool(await self._backups_undone(undone))
        if not (self.dry or is_plain or mode is Mode.REPLACE or reads_held_writes):
            entries.release_writes(self.known)
        return is_plain

    async def _with_merged_rows(
        self, outcome: MergeOutcome, merged: Merged, kept: KeptEntries | None
    ) -> MergeOutcome:
        document, change, drift = outcome.document, outcome.change, outcome.drift
        blob = encode(merged.set_aside) if not merged.set_aside.is_empty and not self.dry else b""
        change = replace(
            change,
            set_aside=digest(blob) if blob else "",
            restored_rows=merged.restored_rows,
            kept_files=self._kept_files(merged, change.file),
        )
        if self._mode is not Mode.REPLACE:
            orphans = change.orphaned_rows + await in_steps(orphaned_rows(merged))
            change = replace(change, orphaned_rows=orphans, strands_writes=strands_any(merged))
            drift = await self._drift(merged) if self.dry else drift
        revise = partial(self._revised, merged.catalog.schema)
        blobs = {**document.blobs, change.set_aside: blob} if blob else document.blobs
        document = replace(document, kept=kept, blobs=blobs, revise=revise)
        if kept:
            document = replace(document, merged_rows=ContentsView(merged.catalog.schema, merged.result))
        return MergeOutcome(document, change, Counter(outcome.discarded) + merged.discarded, drift)

    def _with_losses(self, outcome: MergeOutcome, lost: LostMeanings) -> EntriesChange:
        """Record what becomes of the writes to the version that serves."""
        change, waiting, keeps = outcome.change, self._waiting_origin, self._mode is not Mode.REPLACE
        has_serving_writes = waiting is None or waiting.carries_writes
        has_serving_writes |= self._mode is Mode.MERGE and bool(self._stranded_in)
        strands_writes = bool(change.strands_writes or self.inheritance.stranded_in or change.orphaned_rows)
        return replace(
            change,
            carries_writes=keeps and has_serving_writes,
            discarded_rows=sum(outcome.discarded.values()),
            orphaned_rows=change.orphaned_rows + lost.reasons,
            disputed=lost.disputed,
            strands_writes=keeps and strands_writes,
        )

    async def _ready_to_split(self, outcome: MergeOutcome) -> MergeOutcome:
        """Add what the compiler needs of the present entries, and the blobs that the version names."""
        document, change = outcome.document, outcome.change
        if document.kept is None:
            meter_rates = await self.leader.entries.meter_rates(self.known, self._origin)
            document = replace(document, meter_rates=meter_rates, revise=partial(self._revised, None))
        blobs = dict(document.blobs)
        if last_ranks := await self._ranks_passed_over():
            change = replace(change, last_ranks=digest(last_ranks))
            blobs[change.last_ranks] = last_ranks
        if document.request.digest != self.submission.document:
            blobs[self.submission.document] = self.document.body
        row_texts = {*self.submission.entries.row_texts, *document.request.row_texts}
        if change.file != self.submission.document or change.kept_files:
            row_texts.update(self._version(self.submission.restores or self._origin).row_texts)
        if change.kept_files and self._stranded_in:
            row_texts.update(self._version(self._stranded_in).row_texts)
        if self._origin < self.known.version and not self.dry:
            # The acknowledgement sets the counts that were set in the saved config, against the stored ones.
            copies = counting_copies(self.leader.state)
            await self.leader.checkpoints.take([c for c in copies if owner_of(c.segment) == self.known.id])
        return replace(
            outcome,
            document=replace(document, blobs=blobs),
            change=replace(change, row_texts=tuple(sorted(row_texts))),
        )

    async def _ranks_passed_over(self) -> bytes | None:
        """Encode the order of the latest version's rows and its revived ones, if the edit passes over it."""
        if self.dry or self._origin == self.known.version:
            return None
        try:
            left = await in_steps(ranks_in(*await self._latest_with_kept_files()))
            if held := await self._left_by_the_held_version():
                left.withdrawn = await self._revived(held.revived)
            return encode(left)
        except NotFoundError:  # A blob is damaged, and this very edit may repair it.
            return None

    @property
    def _ranked_by(self) -> tuple[str, ...]:
        return () if self.submission.restores is None else self._version(self.submission.restores).ranked_by

    async def _drift(self, merged: Merged) -> Drift:
        written = self.leader.entries.written_spaces(self.known, self._origin) | merged.rewritten.keys()
        return await in_steps(drift_from(merged.given, merged.catalog, merged.result, written))

    async def _merged_with_state(
        self, document: EditDocument, file: str, undone: list[str], *, is_plain: bool
    ) -> tuple[EditDocument, tuple[Merged, KeptEntries | None] | None]:
        """Merge an edit that changes keys, under `key_changes` by which each row keeps its state.

        If they have to be corrected, writes wait until the rows have been merged under the corrected ones.
        A dry run holds no write up, so it corrects them only once.
        """
        leader, name, may_correct = self.leader, self.known.name, True
        with contextlib.ExitStack() as holding:
            while merging := await self._merged(document, file, undone, is_plain=is_plain):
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
        self, document: EditDocument, file: str, undone: list[str], *, is_plain: bool = False
    ) -> tuple[Merged, KeptEntries | None] | None:
        """Return None if the present entries are damaged, and are to be replaced anyway."""
        try:
            edit = await self._edit(document, file, undone)
            serving, dry = await self._serving(), self.dry or is_plain
            return await self.leader.entries.merge(self.known, self._origin, edit, serving, dry=dry)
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
        """The version whose entries the edit starts from. A save sets the writes to an earlier save aside."""
        return self.known.version if self.submission.pauses else self.inheritance.entries_of

    @property
    def _stranded_in(self) -> int | None:
        """The version whose stranded writes the edit keeps."""
        return None if self._mode is Mode.REPLACE else self.inheritance.stranded_in

    @property
    def _replaced_behind_a_pause(self) -> int | None:
        """The version that serves, if the edit replaces a held one's entries, and so its writes too."""
        serving = self._serving_release
        if not (serving and self._mode is Mode.REPLACE and self.inheritance.is_held and self._waiting_origin):
            return None
        return None if self.leader.entries.has_only_its_file(self.known, serving.version) else serving.version

    @property
    def _waiting_origin(self) -> Version | None:
        """The version that the edit starts from, unless that serves."""
        serving = self._serving_release
        return None if serving and serving.version == self._origin else self._version(self._origin)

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

    def _kept_files(self, merged: Merged, file: str) -> KeptFiles:
        """Name the files, besides its own, whose rows the new version has."""
        last_kept, last_file = _by_space(self.inheritance.kept_files), self._version(self._origin).file
        sources = {space: last_kept.get(space, last_file) for space in merged.kept_spaces}
        if self._stranded_in:
            sources |= dict.fromkeys(merged.kept_stranded_spaces, self._version(self._stranded_in).file)
        spaces = defaultdict[str, tuple[Space, ...]](tuple, self.inheritance.restored_files)
        for space in sorted(sources):
            if sources[space] != file:
                spaces[sources[space]] += (space,)
        return dict(spaces)

    def _set_aside_after(self, number: int, *, through: int) -> list[str]:
        return history.set_aside_after(self.leader.state, self.known.id, number, through=through)

    async def _with_settings_kept(self) -> tuple[EditDocument, Counter[str], tuple[Reason, ...]]:
        """Add the settings that the document keeps. Count the value sets that go, and name the orphaned."""
        leader, document, latest_body = self.leader, self.document, None
        discarded, orphaned = Counter[str](), list[Reason]()
        for number in filter(None, (self._origin, self._stranded_in)):
            version, written = self._version(number), leader.entries.written_spaces(self.known, number)
            names = frozenset(space.name for space in written)
            is_as_its_file = version.document == version.file and not written
            if is_as_its_file and self._mode is not Mode.KEEP and not self._stranded_in:
                break
            present = last_file = document.body
            with contextlib.suppress(NotFoundError):  # A blob is damaged, and this very edit may repair it.
                present = last_file = await leader.blobs.get(version.document)
                last_file = await leader.blobs.get(version.file)
            keep = partial(keep_settings, present, last_file, document.body, self._mode, names, latest_body)
            kept, latest_body = await leader.workers.run(keep, self._tenant), present
            if kept.body:
                document = await leader.documents.read_amended(document, kept.body, self._tenant)
            discarded.update(kept.discarded)
            orphaned += map(orphaned_value_set, kept.orphaned)
            orphaned += (meaning_lost("The members of value set", *each) for each in kept.lost.items())
        return document, discarded, tuple(dict.fromkeys(orphaned))

    async def _lost_meanings(self, document: EditDocument) -> LostMeanings:
        """Compare the types of cells, counts and the file's rows with those of the version that serves."""
        if (serving := self._serving_release) is None:
            return LostMeanings()
        releases = self.leader.state.releases_of(self.leader.state.deployments.get(self.known.id, self.known))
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

    async def _edit(self, document: EditDocument, file: str, undone: list[str]) -> EntriesEdit:
        blobs, latest = self.leader.blobs, self._version(self._origin)
        has_its_own = file == self._own_file
        kept, last_kept = self.inheritance.restored_files, self.inheritance.kept_files
        others = list({latest.file, *([] if has_its_own else [file]), *kept, *last_kept})
        given, *found = await asyncio.gather(
            self._files.given_by(document.body, *document.request.row_texts.values()),
            *(self._files.stored(each, self._origin) for each in others),
        )
        files = dict(zip(others, found, strict=True))
        set_aside = [SetAside.decode(await blobs.get(each)) for each in undone]
        following = history.number_after(self.known, self._version(self._origin))
        first_held = self.leader.state.versions.get(version_key(self.known.id, following), latest)
        passed_over = self._set_aside_after(following, through=self.known.version)
        saved = [SetAside.decode(await blobs.get(each)) for each in passed_over]
        next_file = given if has_its_own else files[file]
        edit = EntriesEdit(self._mode, given, next_file, files[latest.file], set_aside, saved)
        if self._stranded_in and latest.set_aside and not self.inheritance.is_held:
            with contextlib.suppress(NotFoundError):  # The blob is damaged: all arguments count as written.
                edit = replace(edit, filled=SetAside.decode(await blobs.get(latest.set_aside)).filled)
        held = await self._left_by_the_held_version()
        revived = await self._revived(held.revived) if held else {}
        if held and self._origin == self.known.version:
            edit = replace(
                edit, revived=revived, spared=held.spared, completed=held.completed, filled=held.filled
            )
        if backups := await self._backups_undone(undone):
            await in_steps(withdraw_rows_of_backups(set_aside))
            rows = await in_steps(still_from_backups(backups, await self._entries_of(self._origin)))
            joined = {space: {**edit.revived.get(space, {}), **each} for space, each in rows.items()}
            edit = replace(edit, revived={**edit.revived, **joined})
        return replace(
            edit,
            is_held=self.inheritance.is_held,
            held=await self._held_differences(revived, held.filled if held else {}),
            has_notes=first_held.notes_arguments,
            ranked_by=[SetAside.decode(await blobs.get(each)) for each in self._ranked_by],
            kept={space: files[each] for space, each in _by_space(kept).items()},
            last_kept={space: files[each] for space, each in _by_space(last_kept).items()},
        )

    async def _backups_undone(self, undone: list[str]) -> list[SetAside]:
        """Return the rows that restores have written to the versions which an undo takes back."""
        if self._mode is not Mode.UNDO:
            return []

        async def backups_in(blobs: list[str]) -> list[SetAside]:
            found = [SetAside.decode(await self.leader.blobs.get(each)) for each in blobs]
            return [each.from_a_backup for each in found if each.from_a_backup]

        if await backups_in(self._set_aside_after(self._origin, through=self.known.version)):
            raise ConflictError(
                f"A restore of {self.known.name} from a backup is not live yet. Once the rollout is resumed"
                " and it is live, it can be undone."
            )
        return await backups_in(undone)

    async def _left_by_the_held_version(self) -> SetAside | None:
        with contextlib.suppress(NotFoundError):  # The blob is damaged: all rows count as written.
            if self.inheritance.is_held and (blob := self._version(self.known.version).set_aside):
                return SetAside.decode(await self.leader.blobs.get(blob))
        return None

    async def _revived(self, noted: Noted) -> dict[Space, Differences]:
        """Return the latest version's rows that only a held undo has given it."""
        if not (noted and (release := self._serving_release)):
            return {}
        serving = await self._entries_of(release.version)
        held = await self.leader.entries.as_serving(self.known, self.known.version, serving.file)
        return await in_steps(still_revived(noted, held, serving))

    async def _held_differences(
        self, revived: dict[Space, Differences], filled: dict[Space, Filled]
    ) -> list[SetAside]:
        """For an undo, return what the versions that it passes over have differed by from their files."""
        if self._mode is not Mode.UNDO or self._origin == self.known.version:
            return []
        copy, kept = await self._latest_with_kept_files()
        served = (await self.leader.entries.base(self.known, self._origin)).schema
        present = await in_steps(writes_in(copy.contents, copy.catalog.schema, copy.file, kept, served))
        present.withdrawn, present.were_filled = revived, filled
        earlier = self._set_aside_after(self._origin, through=self.known.version)
        return [present, *[SetAside.decode(await self.leader.blobs.get(each)) for each in earlier]]

    async def _latest_with_kept_files(self) -> tuple[Serving, dict[Space, Catalog]]:
        latest = self._version(self.known.version)
        files = {
            each: await self._files.stored(each, latest.number) for each in (latest.file, *latest.kept_files)
        }
        kept = {space: files[each] for space, each in _by_space(latest.kept_files).items()}
        return await self.leader.entries.as_serving(self.known, latest.number, files[latest.file]), kept

    async def _serving(self) -> tuple[int, Catalog] | None:
        number = self._stranded_in or self._replaced_behind_a_pause
        return (number, await self._files.stored(self._version(number).file, number)) if number else None

    async def _entries_of(self, number: int) -> Serving:
        file = await self._files.stored(self._version(number).file, number)
        return await self.leader.entries.as_serving(self.known, number, file)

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


def _by_space(files: KeptFiles) -> dict[Space, str]:
    return {space: file for file, spaces in files.items() for space in spaces}


def _reason(misfit: str) -> Reason:
    remedy = "Delete or modify it first, or discard all written rows with `keep_entries: false`."
    return Reason("entry_does_not_fit", f"It cannot keep {misfit}.", proven=True, remedy=remedy)
