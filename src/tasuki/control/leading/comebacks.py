"""Gives the version that brings a deployment back the entries that were saved.

The invariant: **the version has all its rows when it is acknowledged.** It starts from the saved catalog, and
the saved log is stored beforehand as a lineage that no version names yet. So the acknowledgement is the one
commit that changes anything, and a lineage that it never names is deleted. No row is written anew: each keeps
its rank, and counts as written or as the file's just as it did.
"""

from dataclasses import dataclass, replace
from functools import partial

from tasuki.control.leading.documents import EditDocument
from tasuki.control.leading.files import Files
from tasuki.control.leading.leader import Leader
from tasuki.control.leading.merging import MergeOutcome
from tasuki.control.pacing import in_steps
from tasuki.control.persistence.old_deletions import entries_of_schema_7
from tasuki.control.persistence.store_room import require_room
from tasuki.entries import Catalog, Contents
from tasuki.entries.merging.restoring import restore
from tasuki.entries.written import Recorded
from tasuki.errors import InputError
from tasuki.rollout import Deployment, Submission
from tasuki.rollout.intent.comebacks import inheritance_of_first
from tasuki.rollout.model.deletion_records import Remains
from tasuki.rollout.model.inheritance import Inheritance
from tasuki.writes import KeptEntries
from tasuki.writes.replaying import replay
from tasuki.writes.saved_logs import SavedLog, compacted


@dataclass(frozen=True, slots=True)
class SavedEntries:
    """The entries of some `remains`, for a submission that replaces those of `known`, or is the first."""

    leader: Leader
    submission: Submission
    remains: Remains
    known: Deployment | None
    inheritance: Inheritance

    async def put_into(self, outcome: MergeOutcome) -> MergeOutcome:
        """Complete the merge of a version that keeps none of the present entries."""
        leader, version = self.leader, self.remains.version
        encoded_catalog, encoded_log = await self._catalog_and_log(outcome.document)
        catalog, saved = Catalog.decode(encoded_catalog), SavedLog.decode(encoded_log)
        contents = await in_steps(replay(catalog, list(saved.records)))
        _require_capacity(catalog, contents)
        files = Files(leader, self.known or self.remains.deployment, self._tenant)
        file = await files.given_by(*await leader.blobs.get_with_texts(version.file))
        # Only an undo to a version before it needs to know which rows came with it.
        number = self.known.highest_version + 1 if self.known else 0
        recorded = Recorded(version.number, catalog, contents, [each.changes for each in saved.records])
        restored = await in_steps(restore(recorded, file, restored_in=number))
        saved = saved.with_changes(restored.marks)
        if self.known:
            outcome = outcome.with_blob("own_rows", restored.own_rows)
        if restored.ranks.keys:
            outcome = outcome.with_blob("ranks", restored.ranks)

        if saved.records:
            require_room(leader.term, self._tenant, len(encoded_log), in_the_ledger=True)
        if self.known:
            lineage = await leader.entries.take_over_log(self.known, saved, catalog.schema)
        else:
            lineage = await leader.entries.store_first_log(self.submission.fresh_id, saved)

        sessions = catalog.schema.session_spaces
        has_sessions = any(contents.spaces[space] for space in sessions)
        clones = frozenset(space.name for space in sessions if has_sessions)
        kept = KeptEntries(lineage, encoded_catalog, clones)
        document = replace(outcome.document, kept=kept, saved_inheritance=self._saved_inheritance)
        change = replace(
            outcome.change,
            file=version.file,
            row_texts=tuple(sorted({*outcome.change.row_texts, *version.row_texts})),
            restored_rows=restored.differing_rows,
            written_sets=dict.fromkeys(version.written_sets, number),
        )
        return replace(outcome, document=document, change=change)

    async def _catalog_and_log(self, document: EditDocument) -> tuple[bytes, bytes]:
        blobs, remains, run = self.leader.blobs, self.remains, self.leader.workers.run
        if remains.catalog:
            log = await run(partial(compacted, await blobs.get(remains.log)), self._tenant)
            return await blobs.get(remains.catalog), log
        written = await blobs.get(remains.written_rows) if remains.written_rows else b""
        stored = await blobs.get_with_texts(remains.version.document)
        return await run(partial(entries_of_schema_7, document.request.name, stored, written), self._tenant)

    @property
    def _saved_inheritance(self) -> Inheritance:
        """A deployment that exists keeps its own arrays. The presets are restored as for an undo."""
        arrays = (
            self.inheritance if self.known else inheritance_of_first(self.remains, self.submission.fresh_id)
        )
        return replace(arrays, restored_presets=self.remains.version.given_presets)

    @property
    def _tenant(self) -> str | None:
        return self.submission.caller.tenant


def _require_capacity(catalog: Catalog, contents: Contents) -> None:
    """Every write has fitted its table, so this refuses only a log that is another catalog's."""
    for space, held in contents.spaces.items():
        # A table may have more const entries than its size. A log has sessions for either pipeline.
        if 0 < max(catalog.schema.capacity(space), len(catalog.base.get(space, ()))) < len(held):
            raise InputError(f"The saved entries do not fit {space}.")
