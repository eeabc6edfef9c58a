"""Hands a version to the reconciler, which admits it (`admitting/admission.py`), and does its merges."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import Any

from tasuki.control.leading.comebacks import SavedEntries
from tasuki.control.leading.documents import EditDocument
from tasuki.control.leading.leader import Leader
from tasuki.control.leading.merging import MergeOutcome, Merging
from tasuki.entries.drift import Drift
from tasuki.fabric import Refusal
from tasuki.rollout import Deployment, MergeJob, Prepared, Submission, reconciler


@dataclass(frozen=True, slots=True)
class Submitted:
    """The reconciler's answer, with the `discarded` rows and the `drift` that the last merge has found."""

    outcome: Any
    discarded: Mapping[str, int] = field(default_factory=dict)
    drift: Drift = field(default_factory=dict)


async def submit(
    leader: Leader, submission: Submission, document: EditDocument, *, of: str | None
) -> Submitted:
    """Return a `Receipt` or a `Refusal`. With `of`, only the deployment that has that id may be edited."""
    keeps_entries = bool(document.request.keep_entries and not submission.comeback)
    submission = replace(submission, of=of, keeps_entries=keeps_entries)
    return await leader.in_edit_turn(submission.name, _Request(leader, submission, document, dry=False).run)


async def dry_run(leader: Leader, submission: Submission, document: EditDocument) -> Submitted:
    """Return a `Proposal` or a `Refusal`. It waits for no edit, and no write notices it."""
    return await _Request(leader, submission, document, dry=True).run()


@dataclass(slots=True)
class _Request:
    leader: Leader
    submission: Submission
    document: EditDocument
    dry: bool
    _merged: MergeOutcome | None = None
    _edited: Deployment | None = None
    """The deployment whose writes a merge has blocked, or has tied to the coming version."""

    async def run(self) -> Submitted:
        request = reconciler.DryRun(self.submission) if self.dry else reconciler.Submit(self.submission)
        try:
            answer = await self.leader.admit(request, self._merge)
        finally:
            self._free_writes()
        merged = self._merged
        return Submitted(answer, merged.discarded, merged.drift) if merged else Submitted(answer)

    async def _merge(self, job: MergeJob) -> tuple[object, EditDocument]:
        """Return the job's outcome, and the document that is to be split."""
        self._free_writes()
        self._merged, self._edited = None, None if self.dry else job.known
        merged: MergeOutcome | Refusal = MergeOutcome(self.document, job.submitted.entries)
        comeback = self.submission.comeback
        if known := job.known:
            if comeback:  # The saved entries are stored under the names in its own document.
                known = replace(known, kept_names=self.document.request.kept_names)
            merging = Merging(self.leader, known, self.submission, self.document, job.inheritance, self.dry)
            merged = await merging.run()
        if isinstance(merged, Refusal):
            return merged, self.document
        if comeback:
            saved = SavedEntries(self.leader, self.submission, comeback.remains, known, job.inheritance)
            merged = await saved.put_into(merged)
        self._merged, document = merged, merged.document
        verdict = await self.document.trial(document) if self.document.trial else None
        return Prepared(document.request.digest, merged.change) if verdict is None else verdict, document

    def _free_writes(self) -> None:
        self.leader.entries.drop_unnamed_first_log(self.submission.fresh_id)
        if self._edited:
            self.leader.entries.end_admission(self._edited)
            self.leader.entries.release_writes(self._edited)
