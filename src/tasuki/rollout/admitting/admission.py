"""The way of an edit up to its acknowledgement. `Admission._admit` has the steps, from top to bottom.

This is the only place that admits a version. Merging, splitting, placing and rehearsing are jobs, which the
shell carries out and which decide nothing.
"""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, NamedTuple

from tasuki.errors import ConflictError, NotFoundError, UnavailableError
from tasuki.fabric import Reason, Refusal
from tasuki.place import lacks_room
from tasuki.rollout import intent
from tasuki.rollout.admitting.attempts import Proposing, Storing
from tasuki.rollout.admitting.fitting import Fitter
from tasuki.rollout.admitting.placing import Placer
from tasuki.rollout.admitting.retries import CutShort, SearchLog
from tasuki.rollout.admitting.submissions import Proposal, Submission
from tasuki.rollout.intent import comebacks, tenancy
from tasuki.rollout.intent.fairness import quota_of
from tasuki.rollout.model.deployment_records import Receipt
from tasuki.rollout.model.inheritance import (
    Inheritance,
    InheritanceChangedError,
    inheritance_of_next,
    require_inheritance,
)
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import rest
from tasuki.rollout.view.jobs import ForJob, MergeJob, Outcome, Prepared, Procedure, until
from tasuki.rollout.view.situation import Situation, in_words

_WAIT_FOR_DATA_S = 10.0
"""An undo waits for its turn behind an edit, so the edit then gives its turn up."""


class _Basis(NamedTuple):
    """What a version's entries are merged with. A flip or a deletion can change it during an edit's turn."""

    deployment: str | None
    inheritance: Inheritance
    strings: Mapping[str, Any] | None

    @classmethod
    def of(cls, state: State, submission: Submission) -> "_Basis":
        known = submission.own_deployment(state)
        inheritance = inheritance_of_next(
            state, known, submission.restores, amends=submission.amends, has_a_file=submission.has_a_file
        )
        return (
            cls(known.id, inheritance, state.strings.get(known.id)) if known else cls(None, inheritance, None)
        )


class Admission:
    """The procedures that split and place. `now` gives the latest situation, which any wait makes stale."""

    def __init__(self, now: Callable[[], Situation], splitters: int) -> None:
        self._now = now
        self._splitters = splitters
        self._tenants_by_name: dict[str, str | None] = {}
        self.placer = Placer(now)
        self.fitter = Fitter(now, self.placer, splitters)
        self.candidates = self.placer.candidates
        self._cut_short: dict[str, CutShort] = {}

    @property
    def admitting(self) -> int:
        """How many versions have been submitted, and are yet to be answered."""
        return len(self._tenants_by_name)

    def submit(self, submission: Submission) -> Procedure[Receipt | Refusal]:
        """Admit a version after its deployment's earlier ones.

        A receipt is the acknowledgement, and anything else has changed nothing.
        """
        yield from until(lambda: submission.name not in self._tenants_by_name)
        self._tenants_by_name[submission.name] = submission.caller.tenant
        try:
            return (yield from self._on_a_steady_basis(self._admit, submission))
        finally:
            del self._tenants_by_name[submission.name]

    def _admit(self, submission: Submission, basis: _Basis) -> Procedure[Receipt | Refusal]:
        name = submission.name

        # Answer a repeat, and check what the caller expects.
        if submission.of not in (None, basis.deployment):
            raise NotFoundError(f"{name} is deleted.")
        edit = submission.as_edit(self._now())
        if receipt := intent.earlier_answer(
            self._now().state, name, edit.idempotency_key, document=edit.request, restores=edit.restores
        ):
            return receipt
        present = known.version if (known := self._now().state.named(name)) else 0
        if submission.base_version not in (None, present):
            raise ConflictError(f"{name} is at version {present}, not {submission.base_version}.")
        self._check_quota(submission)
        yield from self._let_data_come_back(submission, basis)

        # Merge its entries with the present ones, and run its tests.
        merged = yield from self._merge(submission, basis)
        if not isinstance(merged, Submission):
            return merged
        origin = basis.inheritance.entries_of if merged.entries.depends_on_its_origin else 0
        submission = replace(
            merged, inheritance=replace(basis.inheritance, entries_of=origin) if known else None
        )
        edit = submission.as_edit(self._now())
        if known and edit.deployment != known.id:
            raise ConflictError(f"{name} was deleted during this edit.")

        # Split it, place it, rehearse its rollout, and commit it.
        edit, searches = self._take_up(edit)
        storing = Storing(self._now, self.fitter, self.placer, edit, submission.subject(edit), searches)
        mishaps = self._now().observed.mishaps
        with self._being_fitted(edit, searches):
            yield from self._check_ports(edit, submission)
            outcome = yield from storing.run()
            failure = yield from self._failure_to_blame(submission, outcome, mishaps)

        # Answer.
        if isinstance(outcome, Refusal):
            require_inheritance(self._now().state, name, edit.restores, edit.inheritance)
            return _unless_passing(self._now(), name, outcome, failure)
        return edit.receipt(
            outcome.target(outcome.deployments[edit.deployment]), outcome.serial, self._now().fabric.mtu_bytes
        )

    def dry_run(self, submission: Submission) -> Procedure[Proposal | Refusal]:
        """Do all that `submit` does, but wait for no edit, and store nothing."""
        return self._on_a_steady_basis(self._merge_and_propose, submission)

    def _merge_and_propose(self, submission: Submission, basis: _Basis) -> Procedure[Proposal | Refusal]:
        merged = yield from self._merge(submission, basis)
        if not isinstance(merged, Submission):
            return merged
        admission = self
        if merged.after:
            draft = rest.at_rest(self._now())
            for proposal in merged.after:
                proposal.suppose_live(draft)
            admission = Admission(lambda: draft, self._splitters)
        mishaps = admission._now().observed.mishaps
        outcome = yield from admission._propose(merged)
        failure = yield from admission._failure_to_blame(merged, outcome, mishaps)
        return Refusal((failure, *outcome.reasons)) if failure and isinstance(outcome, Refusal) else outcome

    def _propose(self, submission: Submission) -> Procedure[Proposal | Refusal]:
        edit = submission.as_edit(self._now())
        self._check_quota(submission)
        yield from self._check_ports(edit, submission)
        return (yield from Proposing(self._now, self.fitter, self.placer, submission, edit).run())

    # Merging

    def _on_a_steady_basis(
        self, attempt: Callable[[Submission, _Basis], Procedure[Outcome]], submission: Submission
    ) -> Procedure[Outcome]:
        """Make an attempt, and another whenever one fails because its basis has changed."""
        while True:
            basis = _Basis.of(self._now().state, submission)
            try:
                return (yield from attempt(submission, basis))
            except (InheritanceChangedError, ConflictError, NotFoundError) as error:
                present = _Basis.of(self._now().state, submission)
                if basis.deployment and present.deployment is None:
                    # The request comes after the deletion, if it has counted on what was deleted.
                    if submission.of or submission.keeps_entries:
                        continue
                    if isinstance(error, InheritanceChangedError):
                        raise NotFoundError(f"{submission.name} is deleted.") from None
                if present == basis or not isinstance(error, InheritanceChangedError):
                    raise

    def _merge(self, submission: Submission, basis: _Basis) -> Procedure[Submission | Refusal]:
        """Give the submission as it is to be split, or else the request's answer."""
        known = submission.own_deployment(self._now().state)
        job = MergeJob(Prepared(submission.document, submission.entries), known, basis.inheritance)
        outcome: Prepared | Refusal = yield ForJob(job, submission.caller.tenant)
        if not isinstance(outcome, Prepared):
            return outcome
        if outcome.document != submission.document:
            submitted = submission.as_submitted or submission.document
            submission = replace(submission, document=outcome.document, as_submitted=submitted)
        return replace(submission, entries=outcome.entries)

    # Fitting

    @contextmanager
    def _being_fitted(self, edit: intent.Edit, searches: SearchLog) -> Iterator[None]:
        """Count a first version among the newcomers, and keep the searches of a request that times out."""
        newcomers = self._now().memory.newcomers
        newcomers[edit.tenant] += edit.version == 1
        try:
            yield
        except GeneratorExit:
            self._note_cut_short(edit, searches)
            raise
        finally:
            newcomers[edit.tenant] -= edit.version == 1

    def _failure_to_blame(
        self, submission: Submission, outcome: object, mishaps: int
    ) -> Procedure[Reason | None]:
        """Name the failures, if a version that found no place would fit once they have healed.

        `mishaps` is from before the search, which a failure may have spoilt that has healed since.
        """
        if not isinstance(outcome, Refusal) or outcome.is_final:
            return None
        if not (failed := rest.unhealed(self._now())) and self._now().observed.mishaps == mishaps:
            return None
        # In the healed draft a waiting version has gone live, so it has another inheritance.
        draft, submission = rest.healed(self._now()), replace(submission, inheritance=None)
        if isinstance((yield from Admission(lambda: draft, self._splitters)._propose(submission)), Refusal):
            return None
        down = failed & self._now().observed.down.keys()
        awaited = f"{in_words(down & draft.fabric.switches.keys() or down)} can be reached" if down else ""
        message = f"{submission.name} fits only once {awaited or 'the fabric has recovered from a failure'}."
        return Reason("out_of_reach", message, remedy="Try again then.")

    def _note_cut_short(self, edit: intent.Edit, searches: SearchLog) -> None:
        situation, found = self._now(), (*searches.begun, *searches.inherited)
        self._cut_short[edit.name] = CutShort(
            edit.deployment, edit.version, edit.document, found, situation.hindrances(), situation.now_s
        )

    def _take_up(self, edit: intent.Edit) -> tuple[intent.Edit, SearchLog]:
        """Give an edit the results of an earlier attempt at the same version, if that attempt timed out."""
        situation = self._now()
        since_s = situation.now_s - situation.policy.repeat_within_s
        self._cut_short = {name: each for name, each in self._cut_short.items() if each.at_s > since_s}
        earlier = self._cut_short.pop(edit.name, None)
        if earlier is None or earlier.version != edit.version:
            return edit, SearchLog()
        is_a_repeat_of_a_first = edit.version == 1 and earlier.document == edit.document
        if is_a_repeat_of_a_first and not edit.comeback:  # A comeback's log is stored under its own id.
            edit = replace(edit, deployment=earlier.deployment)
        return edit, earlier.searches_for_a_repeat(situation)

    # Checking

    def _check_quota(self, submission: Submission) -> None:
        """Count the deployments still being admitted too, or requests side by side would all pass."""
        caller = submission.caller
        if caller.tenant and caller.rights:
            coming = {name for name, tenant in self._tenants_by_name.items() if tenant == caller.tenant}
            others = coming - {submission.name}
            tenancy.check_quota(self._now().state, caller.tenant, caller.rights, submission.name, others)

    def _let_data_come_back(self, submission: Submission, basis: _Basis) -> Procedure[None]:
        """Wait until an undo or a restore serves, since a version that is overtaken has changed nothing.

        Only another undo or restore may call it off, or an edit that may be the remedy for its being stuck.
        """
        if submission.restores or submission.comeback:
            return
        deadline_s = self._now().now_s + _WAIT_FOR_DATA_S

        def awaited() -> int | None:
            state, is_late = self._now().state, self._now().now_s > deadline_s
            known = submission.own_deployment(state)
            if not (known and (number := comebacks.on_its_way_back(state, known))):
                return None
            has_its_rows = basis.inheritance.entries_of >= number
            is_spared = has_its_rows or (is_late and known.is_stuck_on(state.target(known)))
            return None if is_spared and not submission.pauses else number

        if not awaited():
            return
        yield from until(lambda: not awaited() or self._now().now_s > deadline_s)
        if number := awaited():
            raise UnavailableError(
                f"Version {number} of {submission.name} brings data back, and has yet to serve. "
                "Try again shortly. To go on without that data, pause the rollout first."
            )
        if _Basis.of(self._now().state, submission) != basis:
            raise InheritanceChangedError(f"The rollout of {submission.name} went on during this edit.")

    def _check_ports(self, edit: intent.Edit, submission: Submission) -> Procedure[None]:
        """Wait for a rack that is moving, and for a VNI that a deleted deployment is releasing."""
        if submission.caller.rights:
            tenancy.check_rights(submission.caller.rights, submission.service)
        if quota := quota_of(self._now(), submission.caller.tenant, edit.deployment):
            quota.check_ports(submission.service)
        deadline_s = self._now().now_s + self._now().policy.wait_for_a_vni_s

        def is_decided() -> bool:
            try:
                intent.check_ports(self._now(), edit.deployment, submission.service)
            except UnavailableError:
                if self._now().now_s > deadline_s:
                    raise
                return False
            return True

        yield from until(is_decided)


def _unless_passing(situation: Situation, name: str, refusal: Refusal, failure: Reason | None) -> Refusal:
    """Raise UnavailableError if a failure is to blame. Only the room of switches long lost counts as gone."""
    requested = situation.state.requested()
    if situation.observed.down.keys() - requested and any(each.code == "rollout" for each in refusal.reasons):
        raise UnavailableError(f"Another rollout must end before that of {name}. Try again shortly.")
    if failure is None:
        return refusal
    is_short_of_room = lacks_room(refusal) or refusal.reasons[0].code == "link_capacity"
    if is_short_of_room and situation.switches_to_avoid() - requested:
        return Refusal((failure, *refusal.reasons))
    raise UnavailableError(f"{failure.message} {failure.remedy}")
