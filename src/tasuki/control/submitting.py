"""Submits a version together with the entries that it starts from: its own, the present ones, or old ones.

All of that is decided in the edit's turn, so no other version can come in between. Writes can, and none of
them is lost without a word:

- A version that keeps the present entries gets every later write too, and so each must fit it.
- An undo that does not keep them has writes wait. They are then made to the version that it restores.
- A version that brings its own entries says how many writes it discards.
"""

import contextlib
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from tasuki.control.builds import schema_of
from tasuki.control.entries import Start
from tasuki.control.leader import Document, Leader
from tasuki.control.pipeline_configs import with_settings_kept
from tasuki.digests import digest
from tasuki.entries import Schema, View
from tasuki.errors import ConflictError, NotFoundError
from tasuki.fabric import Reason, Refusal
from tasuki.rollout import Compiled, Deployment, Submission, intent, reconciler, version_key
from tasuki.split import tables_left_out
from tasuki.writes import origin_of


@dataclass(frozen=True, slots=True)
class Submitted:
    """The reconciler's answer, and how many writes are discarded with the entries that it replaces."""

    outcome: Any
    discarded_writes: int = 0


async def submit(leader: Leader, submission: Submission, document: Document, *, of: str | None) -> Submitted:
    """Return a `Receipt` or a `Refusal`. With `of`, only the deployment that has that id may be edited."""
    edit = partial(_submit, leader, submission, document, of)
    in_turn = partial(leader.in_edit_turn, submission.name, edit)
    if submission.idempotency_key is None:
        return await in_turn()
    sent = submission.name, of, submission.sent, submission.restores, submission.base_version
    return await leader.repeats.answer((submission.caller.name, submission.idempotency_key, sent), in_turn)


async def dry_run(leader: Leader, submission: Submission, document: Document) -> Submitted:
    """Return a `Proposal` or a `Refusal`. It waits for no edit, and no write notices it."""
    known = _own_deployment(leader, submission)
    if known is None:
        return Submitted(await leader.ask(reconciler.DryRun(submission), document))
    return await _Edit(leader, known, submission, document, dry=True).run()


async def _submit(leader: Leader, submission: Submission, document: Document, of: str | None) -> Submitted:
    known = _own_deployment(leader, submission)
    if of is not None and (known is None or known.id != of):
        raise NotFoundError(f"{submission.name} is deleted.")
    if known is None:
        return Submitted(await leader.ask(reconciler.Submit(submission), document))
    key, restores = submission.idempotency_key, submission.restores
    if receipt := intent.earlier_answer(
        leader.state, submission.name, key, document=submission.sent, restores=restores
    ):
        # An earlier leader may have died before it could count the writes that raced the edit.
        return Submitted(
            receipt,
            max(receipt.discarded_writes, leader.entries.writes_discarded_by(known.id, receipt.version)),
        )
    if submission.base_version not in (None, known.version):
        raise ConflictError(
            f"{submission.name} is at version {known.version}, not {submission.base_version}."
        )
    try:
        pinned = replace(submission, base_version=known.version)
        return await _Edit(leader, known, pinned, document, dry=False).run()
    except (ConflictError, NotFoundError):
        depends_on_it = of is not None or document.request.keep_entries
        if leader.state.named(submission.name) is not None or not depends_on_it:
            raise
    finally:
        leader.entries.end_admission(known)
        leader.entries.release_writes(known)
    # The deployment was deleted meanwhile, so the request comes after that.
    return await _submit(leader, submission, document, of)


def _own_deployment(leader: Leader, submission: Submission) -> Deployment | None:
    """Another tenant's is none, and the reconciler will say that the name is taken."""
    known = leader.state.named(submission.name)
    return known if known and submission.caller.tenant in (None, known.tenant) else None


@dataclass(frozen=True, slots=True)
class _Edit:
    """A new version of the deployment that is `known`."""

    leader: Leader
    known: Deployment
    submission: Submission
    document: Document
    dry: bool

    async def run(self) -> Submitted:
        if self.submission.restores is not None:
            return await self._undo(self.submission.restores)
        if not self.document.request.keep_entries:
            return await self._with_other_entries()
        outcome = await self._with_the_present_entries()
        return Submitted(Refusal(tuple(map(_reason, outcome)))) if isinstance(outcome, list) else outcome

    async def _undo(self, number: int) -> Submitted:
        """An undo keeps the entries that have been written to. Those that came with an edit go with that."""
        entries, known = self.leader.entries, self.known
        restored = self.leader.state.versions.get(version_key(known.id, number))
        if restored is None:
            raise NotFoundError(f"{known.name} no longer keeps version {number}.")
        started_from = [await self.leader.blobs.get(each) for each in restored.started_from]
        await entries.hold_writes(known)
        # What a version that an older Tasuki acknowledged had kept is not known. A first one kept nothing.
        has_nothing_to_go_back_to = number > 1 and self.document.request.keep_entries and not started_from
        if entries.writes_before(known.id, known.version + 1) or has_nothing_to_go_back_to:
            view = await entries.view_of(*started_from) if started_from else None
            outcome = await self._with_the_present_entries(view)
            if isinstance(outcome, Submitted):
                return outcome
        if not restored.started_from:
            return await self._with_other_entries()
        start = await entries.restore(known, *started_from)
        return await self._with_other_entries(start)

    async def _with_other_entries(self, start: Start | None = None) -> Submitted:
        """Replace the present entries, by those of `start` or else by those in the document."""
        written_rows = await self.leader.entries.written_rows(self.known.name)
        revise = None if self.dry else self._with_room_for_both_banks
        meter_rates = await self.leader.entries.meter_rates(self.known)
        document = replace(self.document, written_rows=written_rows, meter_rates=meter_rates, revise=revise)
        return await self._ask(document, start)

    async def _with_room_for_both_banks(self, document: Document, compiled: Compiled) -> Document | None:
        """Have a build made again with new segments, where writes have taken the room in the old ones."""
        build = compiled.build
        overfull = await self.leader.entries.make_room(self.known, build, compiled.blobs[build.catalog])
        counted = document.written_rows or {}
        counts = {**counted, **{table: capacity + 1 for table, capacity in overfull.items()}}
        return None if counts == counted else replace(document, written_rows=counts)

    async def _with_the_present_entries(self, restored: View | None = None) -> Submitted | list[str]:
        """Return a list of entries instead if the version cannot keep those."""
        entries, document = self.leader.entries, await self._with_settings_kept()
        schema = await self.leader.workers.run(partial(schema_of, document.request), self._tenant)
        if schema is None:  # Compiling it will give the reason.
            return await self._ask(document)
        start = await entries.keep(self.known, schema, dry=self.dry, restored=restored)
        if isinstance(start, list):
            return start
        start = replace(start, kept=replace(start.kept, follows_the_latest=self.submission.restores is None))
        if not self.dry:
            entries.release_writes(self.known)
            document = replace(document, revise=partial(self._with_clones_kept, schema))
        return await self._ask(document, start)

    async def _with_settings_kept(self) -> Document:
        """Read the document again with the settings that its kept entries need, if it lacks any."""
        leader, known = self.leader, self.known
        latest = leader.state.versions.get(version_key(known.id, known.version))
        if latest is None:
            raise NotFoundError(f"{known.name} is deleted.")
        earlier, is_undo = await leader.blobs.get(latest.document), self.submission.restores is not None
        extend = partial(with_settings_kept, earlier, self.document.body, is_undo=is_undo)
        extended = await leader.workers.run(extend, self._tenant)
        return await leader.read(known.name, extended, self._tenant) if extended else self.document

    async def _with_clones_kept(
        self, schema: Schema, document: Document, compiled: Compiled
    ) -> Document | None:
        """Have a build that leaves clones out made again, if a session was written while it was compiled."""
        left_out = set(tables_left_out(compiled.build.chain.warnings))
        if document.kept is None or not left_out.intersection(space.name for space in schema.session_spaces):
            return None
        clones = await self.leader.entries.clones_to_keep(self.known, schema, left_out)
        return replace(document, kept=replace(document.kept, clones=clones)) if clones & left_out else None

    async def _ask(self, document: Document, start: Start | None = None) -> Submitted:
        submission = replace(self.submission, document=document.request.digest)
        blobs = {}
        if submission.document != self.submission.document:
            submission = replace(submission, as_submitted=self.submission.document)
            blobs[submission.as_submitted] = self.document.body
        if start:
            submission = replace(submission, kept_log=digest(start.log))
            blobs[submission.kept_log] = start.log
        if self._follows_an_unrecorded_start:
            with contextlib.suppress(NotFoundError):  # They are damaged, and this very edit may heal them.
                last, log = await self.leader.entries.snapshot(self.known)
                submission = replace(submission, last_ended_with=(last.build.catalog, digest(log)))
                blobs[digest(log)] = log
        document = replace(document, kept=start.kept if start else None, blobs=blobs)
        known, keeps = self.known, start is not None and origin_of(start.kept.lineage) <= self.known.version
        count = partial(self.leader.entries.writes_before, known.id, known.version + 1)
        submission = replace(submission, discarded_writes=0 if keeps else count())
        asking = reconciler.DryRun if self.dry else reconciler.Submit
        outcome = await self.leader.ask(asking(submission), document)
        if keeps or isinstance(outcome, Refusal):
            return Submitted(outcome)
        discarded, key = count(), submission.idempotency_key
        if key is not None and discarded != submission.discarded_writes:  # Some have raced the edit.
            note = partial(intent.note_discarded_writes, name=known.name, key=key, count=discarded)
            await self.leader.change(note)
        return Submitted(outcome, discarded)

    @property
    def _follows_an_unrecorded_start(self) -> bool:
        """Say whether the latest version has entries that Tasuki 0.3.0 kept for it, and so stored nowhere."""
        state = self.leader.state
        version = state.versions.get(version_key(self.known.id, self.known.version))
        release = state.release(state.deployments.get(self.known.id, self.known).target)
        if self.dry or version is None or release is None or version.started_from:
            return False
        return bool(release.build.catalog) and origin_of(release.build.lineage) < version.number

    @property
    def _tenant(self) -> str | None:
        return self.submission.caller.tenant


def _reason(misfit: str) -> Reason:
    remedy = "Delete or modify it first, or apply the version without `keep_entries`."
    return Reason("entry_does_not_fit", f"It cannot keep {misfit}.", proven=True, remedy=remedy)
