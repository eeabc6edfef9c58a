"""What is done with each split of a submitted version: it is placed, rehearsed, and stored or proposed.

`fitting.py` decides which splits are tried, and in what order. The gate makes the final check, on the state
that the version is stored in.
"""

import contextlib
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial

from tasuki.errors import UnavailableError
from tasuki.fabric import Refusal
from tasuki.place import Placement
from tasuki.rollout import intent
from tasuki.rollout.admitting.drafts import Unfinished
from tasuki.rollout.admitting.fitting import Fitter, worth_making_room_for
from tasuki.rollout.admitting.making_room import Decide
from tasuki.rollout.admitting.overtaking import let_a_near_flip_pass
from tasuki.rollout.admitting.placing import Placer
from tasuki.rollout.admitting.retries import SearchLog
from tasuki.rollout.admitting.submissions import Proposal, Subject, Submission
from tasuki.rollout.intent import tenancy
from tasuki.rollout.intent.fairness import quota_of
from tasuki.rollout.model.deployment_records import Build
from tasuki.rollout.model.inheritance import require_inheritance
from tasuki.rollout.model.retention import owner_of_author
from tasuki.rollout.model.state import State
from tasuki.rollout.view.jobs import Compiled, ForBlobs, Procedure, until
from tasuki.rollout.view.situation import Situation


class _MoveUnderWayError(UnavailableError):
    """The edit would cancel a move that a drain or a rebuild waits for."""


@dataclass(slots=True)
class Storing:
    """The attempts to store one version. Each gives the state in which the version is acknowledged."""

    now: Callable[[], Situation]
    fitter: Fitter
    placer: Placer
    edit: intent.Edit
    subject: Subject
    searches: SearchLog
    tried: list[Build] = field(default_factory=list)

    def run(self) -> Procedure[State | Refusal]:
        store_a_draft = None if self.searches.inherited else self._store_a_draft
        return self.fitter.first_split_that_fits(
            self.subject, self._store, store_a_draft, make_room=self._make_room
        )

    def _store_a_draft(self, unfinished: Unfinished) -> Procedure[State | None]:
        return unfinished.store(self.now(), self.placer, self.subject, self._acknowledging())

    def _store(self, compiled: Compiled) -> Procedure[State | Refusal]:
        edit, build = self.edit, compiled.build
        decide = partial(self._acknowledging(), build)
        self.tried.append(build)
        yield ForBlobs(compiled.blobs)
        if edit.restores is None:
            yield from let_a_near_flip_pass(self.now, edit.name)
        while True:
            yield from until(lambda: not intent.is_leaving(self.now(), edit.name))
            require_inheritance(self.now().state, edit.name, edit.restores, edit.inheritance)
            with contextlib.suppress(_MoveUnderWayError):
                return (
                    yield from self.placer.place(
                        edit.deployment,
                        build.chain,
                        decide,
                        tenant=self.subject.tenant,
                        searches=self.searches,
                    )
                )

    def _make_room(self) -> Procedure[State | None]:
        return self.fitter.make_room(self.subject, self._acknowledging(), self.tried)

    def _acknowledging(self) -> Decide:
        """Return the decision to store the version, whose split has ended just now."""
        return partial(_acknowledge_in_turn, replace(self.edit, split_s=self.now().now_s))


@dataclass(slots=True)
class Proposing:
    """The attempts of one dry run. They hold no room, and store nothing."""

    now: Callable[[], Situation]
    fitter: Fitter
    placer: Placer
    submission: Submission
    edit: intent.Edit
    tried: list[Build] = field(default_factory=list)
    splits: dict[str, bytes] = field(default_factory=dict)

    def run(self) -> Procedure[Proposal | Refusal]:
        subject = self.submission.subject(self.edit)
        return self.fitter.first_split_that_fits(subject, self._propose, make_room=self._plan_room)

    def _propose(self, compiled: Compiled) -> Procedure[Proposal | Refusal]:
        deployment, build = self.edit.deployment, compiled.build
        self.tried.append(build)
        self.splits[build.split] = compiled.blobs.get(build.split, b"")
        decide, tenant = partial(self._decide, build), self.submission.caller.tenant
        outcome = yield from self.placer.place(deployment, build.chain, decide, dry=True, tenant=tenant)
        if isinstance(outcome, Refusal):
            return outcome
        placement = outcome.target(outcome.deployments[deployment]).placement
        return Proposal(build, placement, self.edit, self.splits[build.split])

    def _plan_room(self) -> Procedure[Proposal | None]:
        room_maker = self.fitter.room_maker(self.submission.subject(self.edit), self._decide)
        for build in worth_making_room_for(self.tried):
            if plan := (yield from room_maker.plan(build)):
                return Proposal(build, plan.placement, self.edit, self.splits[build.split], plan.moves)
        return None

    def _decide(self, build: Build, situation: Situation, placement: Placement) -> State | Refusal:
        """A dry run waits for no edit, so it takes whichever number is next by now."""
        latest = replace(self.submission.as_edit(self.now()), deployment=self.edit.deployment)
        return _acknowledge(latest, build, situation, placement)


def _acknowledge(
    edit: intent.Edit, build: Build, situation: Situation, placement: Placement
) -> State | Refusal:
    """Store a version. Rights and quota are checked again, since they may have changed meanwhile."""
    owner = edit.tenant if edit.rights else owner_of_author(edit.author)
    if edit.rights and (rights := situation.state.tenants.get(owner)):
        tenancy.check_rights(rights, build.chain.service)
        tenancy.check_quota(situation.state, owner, rights, edit.name, set())
        # The receivers were checked before the request came here.
        if rights.receivers != edit.rights.receivers:
            raise UnavailableError(f"The receivers of {owner} changed meanwhile. Send it again.")
    if quota := quota_of(situation, owner, edit.deployment):
        quota.check(build.chain, placement)
    return intent.acknowledge(situation, edit, build, placement)


def _acknowledge_in_turn(
    edit: intent.Edit, build: Build, situation: Situation, placement: Placement
) -> State | Refusal:
    if intent.is_leaving(situation, edit.name):
        raise _MoveUnderWayError(f"{edit.name} is moving off switches that are away. Try again shortly.")
    return _acknowledge(edit, build, situation, placement)
