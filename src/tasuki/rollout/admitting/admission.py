"""The steps of an edit up to its acknowledgement: check, split, place, rehearse, store.

Workers split, place and rehearse. The gate makes the final check, on the state that the version is stored in.
"""

import contextlib
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from tasuki.errors import ConflictError, ForbiddenError, UnavailableError
from tasuki.fabric import Reason, Refusal
from tasuki.place import (
    Placement,
    lacks_room,
)
from tasuki.rollout.admitting.drafts import Unfinished
from tasuki.rollout.admitting.fitting import Fitter, worth_making_room_for
from tasuki.rollout.admitting.overtaking import let_a_near_flip_pass
from tasuki.rollout.admitting.placing import Placer
from tasuki.rollout.admitting.retries import CutShort, SearchLog
from tasuki.rollout.admitting.submissions import Proposal, Subject, Submission
from tasuki.rollout.model.deployment_records import Build, Receipt
from tasuki.rollout.model.heritage import require_heritage
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import rest
from tasuki.rollout.view.jobs import Compiled, ForBlobs, Procedure, until
from tasuki.rollout.view.situation import Situation, in_words
from tasuki.rollout.wishes import intent, tenancy
from tasuki.rollout.wishes.fairness import quota_of


class _MoveUnderWayError(UnavailableError):
    """The edit would cancel a move that a drain or a rebuild waits for."""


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
        """Admit a version. A receipt is the acknowledgement, and anything else has changed nothing."""
        name = submission.name
        yield from until(lambda: name not in self._tenants_by_name)
        edit = self._edit(submission)
        if receipt := intent.earlier_answer(
            self._now().state, name, edit.idempotency_key, document=edit.request, restores=edit.restores
        ):
            return receipt
        present = known.version if (known := self._now().state.named(name)) else 0
        if submission.base_version not in (None, present):
            raise ConflictError(f"{name} is at version {present}, not {submission.base_version}.")
        self._check_quota(submission)

        edit, searches = self._take_up(edit)
        subject, tried = _subject(edit, submission), []

        place = partial(self.placer.place, edit.deployment, tenant=subject.tenant, searches=searches)

        def store(compiled: Compiled) -> Procedure[State | Refusal]:
            build = compiled.build
            decide = partial(_acknowledge_in_turn, replace(edit, split_s=self._now().now_s), build)
            tried.append(build)
            yield ForBlobs(compiled.blobs)
            if edit.restores is None:
                yield from let_a_near_flip_pass(self._now, name)
            while True:
                yield from until(lambda: not intent.is_leaving(self._now(), name))
                require_heritage(self._now().state, name, edit.restores, edit.heritage)
                with contextlib.suppress(_MoveUnderWayError):
                    return (yield from place(build.chain, decide))

        def store_from_a_draft(unfinished: Unfinished) -> Procedure[State | None]:
            decide = partial(_acknowledge_in_turn, replace(edit, split_s=self._now().now_s))
            return unfinished.store(self._now(), self.placer, subject, decide)

        def make_room() -> Procedure[State | None]:
            decide = partial(_acknowledge_in_turn, replace(edit, split_s=self._now().now_s))
            return self.fitter.make_room(subject, decide, tried)

        self._tenants_by_name[name] = submission.caller.tenant
        mishaps = self._now().observed.mishaps
        newcomers = self._now().memory.newcomers
        newcomers[edit.tenant] += edit.version == 1
        try:
            yield from self._check_ports(edit, submission)
            fit_draft = None if searches.inherited else store_from_a_draft
            outcome = yield from self.fitter.first_split_that_fits(
                subject, store, fit_draft, make_room=make_room
            )
            failure = yield from self._failure_to_blame(submission, outcome, mishaps)
        except GeneratorExit:  # The request has timed out.
            self._note_cut_short(edit, searches)
            raise
        finally:
            del self._tenants_by_name[name]
            newcomers[edit.tenant] -= edit.version == 1
        if isinstance(outcome, Refusal):
            require_heritage(self._now().state, name, edit.restores, edit.heritage)
            return _unless_passing(self._now(), name, outcome, failure)
        return edit.receipt(outcome.target(outcome.deployments[edit.deployment]), outcome.serial)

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
        draft = rest.healed(self._now())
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
        if is_a_repeat_of_a_first:
            edit = replace(edit, deployment=earlier.deployment)
        return edit, earlier.searches_for_a_repeat(situation)

    def dry_run(self, submission: Submission) -> Procedure[Proposal | Refusal]:
        """Do all that `submit` does, but store nothing."""
        if submission.after:
            draft = rest.at_rest(self._now())
            for proposal in submission.after:
                proposal.suppose_live(draft)
            return (
                yield from Admission(lambda: draft, self._splitters).dry_run(replace(submission, after=()))
            )
        mishaps = self._now().observed.mishaps
        outcome = yield from self._propose(submission)
        if isinstance(outcome, Refusal) and (
            failure := (yield from self._failure_to_blame(submission, outcome, mishaps))
        ):
            return Refusal((failure, *outcome.reasons))
        return outcome

    def _propose(self, submission: Submission) -> Procedure[Proposal | Refusal]:
        edit = self._edit(submission)
        self._check_quota(submission)
        subject, tried = _subject(edit, submission), []
        splits: dict[str, bytes] = {}

        def decide(build: Build, situation: Situation, placement: Placement) -> State | Refusal:
            latest = replace(self._edit(submission), deployment=edit.deployment)
            return _acknowledge(latest, build, situation, placement)

        def propose(compiled: Compiled) -> Procedure[Proposal | Refusal]:
            build = compiled.build
            tried.append(build)
            splits[build.split] = compiled.blobs.get(build.split, b"")
            outcome = yield from self.placer.place(
                edit.deployment,
                build.chain,
                partial(decide, build),
                dry=True,
                tenant=subject.tenant,
            )
            if isinstance(outcome, Refusal):
                return outcome
            placement = outcome.target(outcome.deployments[edit.deployment]).placement
            return Proposal(build, placement, edit, splits[build.split])

        def plan_room() -> Procedure[Proposal | None]:
            room_maker = self.fitter.room_maker(subject, decide)
            for build in worth_making_room_for(tried):
                if plan := (yield from room_maker.plan(build)):
                    return Proposal(build, plan.placement, edit, splits[build.split], plan.moves)
            return None

        yield from self._check_ports(edit, submission)
        return (yield from self.fitter.first_split_that_fits(subject, propose, make_room=plan_room))

    # Checking

    def _edit(self, submission: Submission) -> intent.Edit:
        state, caller = self._now().state, submission.caller
        known = state.named(submission.name)
        if known and caller.tenant not in (None, known.tenant):
            raise ForbiddenError(f"The name {submission.name} is taken.")
        return intent.Edit(
            deployment=known.id if known else submission.fresh_id,
            name=submission.name,
            tenant=caller.tenant or tenancy.tenant_of(state, submission.name),
            author=caller.name,
            version=known.highest_version + 1 if known else 1,
            document=submission.document,
            idempotency_key=submission.idempotency_key,
            restores=submission.restores,
            rejects=submission.rejects,
            arrived_s=submission.arrived_s,
            message=submission.message,
            sent=submission.sent,
            copy=submission.copy,
            entries=submission.entries,
            as_submitted=submission.as_submitted,
            pauses=submission.pauses,
            clears_arrays=submission.clears_arrays,
            heritage=submission.heritage,
            read_s=self._now().now_s,
            rights=caller.rights,
        )

    def _check_quota(self, submission: Submission) -> None:
        """Count the deployments still being admitted too, or requests side by side would all pass."""
        caller = submission.caller
        if caller.tenant and caller.rights:
            coming = {name for name, tenant in self._tenants_by_name.items() if tenant == caller.tenant}
            tenancy.check_quota(self._now().state, caller.tenant, caller.rights, submission.name, coming)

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


def _subject(edit: intent.Edit, submission: Submission) -> Subject:
    tenant = submission.caller.tenant
    return Subject(
        edit.deployment,
        edit.name,
        edit.version,
        edit.document,
        submission.service,
        tenant,
        edit.clears_arrays,
        edit.restores,
        edit.heritage,
        accepts_loss=submission.accepts_loss or edit.restores is not None,
        orphaned_rows=edit.entries.orphaned_rows,
    )


def _acknowledge(
    edit: intent.Edit, build: Build, situation: Situation, placement: Placement
) -> State | Refusal:
    """Store a version. Rights and quota are checked again, since they may have changed meanwhile."""
    if edit.rights and (rights := situation.state.tenants.get(edit.author)):
        tenancy.check_rights(rights, build.chain.service)
        tenancy.check_quota(situation.state, edit.author, rights, edit.name, set())
        # The receivers were checked before the request came here.
        if rights.receivers != edit.rights.receivers:
            raise UnavailableError(f"The receivers of {edit.author} changed meanwhile. Send it again.")
    if quota := quota_of(situation, edit.author, edit.deployment):
        quota.check(build.chain, placement)
    return intent.acknowledge(situation, edit, build, placement)


def _acknowledge_in_turn(
    edit: intent.Edit, build: Build, situation: Situation, placement: Placement
) -> State | Refusal:
    if intent.is_leaving(situation, edit.name):
        raise _MoveUnderWayError(f"{edit.name} is moving off switches that are away. Try again shortly.")
    return _acknowledge(edit, build, situation, placement)
