"""Submits a version together with the entries that it is to start from: its own, or the present ones."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from tasuki.control.builds import schema_of
from tasuki.control.leader import Document, Leader
from tasuki.errors import ConflictError
from tasuki.fabric import Reason, Refusal
from tasuki.rollout import Receipt, Submission, intent, reconciler

_MOST_TRIES = 4

Asking = Callable[[Submission], reconciler.Request]


@dataclass(frozen=True, slots=True)
class Submitted:
    """The reconciler's answer, and how many writes are discarded with the entries that it replaces."""

    outcome: Any
    discarded_writes: int = 0


async def submit(leader: Leader, asking: Asking, submission: Submission, document: Document) -> Submitted:
    """Ask for a `Submit` or a `DryRun`. If another edit gets in first, look at that one's entries instead."""
    for _ in range(_MOST_TRIES - 1 if submission.base_version is None else 0):
        known = leader.state.named(submission.name)
        try:
            return await _submit_once(leader, asking, submission, document)
        except ConflictError:
            if not _wants_to_keep(leader, submission, document) or known == leader.state.named(
                submission.name
            ):
                raise
    return await _submit_once(leader, asking, submission, document)


async def _submit_once(
    leader: Leader, asking: Asking, submission: Submission, document: Document
) -> Submitted:
    tenant = submission.caller.tenant
    if _wants_to_keep(leader, submission, document) and (
        schema := await leader.workers.run(partial(schema_of, document.request), tenant)
    ):
        async with leader.entries.keeping(submission.name, schema) as keeping:
            if keeping.kept:
                base_version = keeping.version if submission.base_version is None else submission.base_version
                pinned = replace(submission, base_version=base_version)
                if base_version != keeping.version:
                    raise ConflictError(
                        f"{submission.name} is at version {keeping.version}, not {base_version}."
                    )
                return Submitted(await leader.ask(asking(pinned), replace(document, kept=keeping.kept)))
        if document.request.keep_entries:
            return Submitted(Refusal(tuple(map(_reason, keeping.misfits))))
    written_rows = await leader.entries.written_rows(submission.name)
    outcome = await leader.ask(asking(submission), replace(document, written_rows=written_rows))
    known = leader.state.named(submission.name)
    if known is None or isinstance(outcome, Refusal):
        return Submitted(outcome)
    version = outcome.version if isinstance(outcome, Receipt) else known.version + 1
    has_replaced = version > known.version or leader.state.target(known).build.lineage == version
    return Submitted(outcome, leader.entries.writes_before(known.id, version) if has_replaced else 0)


def _wants_to_keep(leader: Leader, submission: Submission, document: Document) -> bool:
    """An undo keeps the entries that have been written to. Those that came with an edit go with that."""
    state, name = leader.state, submission.name
    known = state.named(name)
    if known is None or submission.caller.tenant not in (None, known.tenant):
        return False
    key, restores = submission.idempotency_key, submission.restores
    if intent.earlier_answer(state, name, key, document=submission.document, restores=restores):
        return False
    is_written_to = leader.entries.writes_before(known.id, known.version + 1) > 0
    return document.request.keep_entries or (restores is not None and is_written_to)


def _reason(misfit: str) -> Reason:
    remedy = "Delete or modify it first, or apply the version without `keep_entries`."
    return Reason("entry_does_not_fit", f"It cannot keep {misfit}.", proven=True, remedy=remedy)
