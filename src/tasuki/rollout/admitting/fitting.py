"""Finds a split that fits: the best, then its pieces, then smaller ones, and last by moving others."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any, TypeVar

from tasuki.fabric import Refusal
from tasuki.place import (
    Attempt,
    first_limits,
    lacks_room,
    next_limits,
    refusal_of,
)
from tasuki.place.scraps import saves_room
from tasuki.rollout.admitting import crowding, making_room
from tasuki.rollout.admitting.drafts import Unfinished, is_worth_a_draft
from tasuki.rollout.admitting.making_room import RoomMaker
from tasuki.rollout.admitting.placing import Placer
from tasuki.rollout.admitting.submissions import Subject
from tasuki.rollout.intent.growth import room_left
from tasuki.rollout.model.deployment_records import Build, Deployment
from tasuki.rollout.model.inheritance import Inheritance, inheritance_of_next, require_inheritance
from tasuki.rollout.model.state import State, version_key
from tasuki.rollout.routing import rest
from tasuki.rollout.view import fullness
from tasuki.rollout.view.jobs import Compiled, CompileJob, Draft, ForJob, Procedure, in_worker
from tasuki.rollout.view.misfits import is_outgrown
from tasuki.rollout.view.occupancies import occupancy
from tasuki.rollout.view.situation import Situation
from tasuki.split import Limits

Fitted = TypeVar("Fitted")

Fit = Callable[[Compiled], Procedure[Fitted | Refusal]]
FitDraft = Callable[[Unfinished], Procedure[Fitted | None]]


class Fitter:
    """Finds splits that fit, for one leader. `now` gives the latest situation, which any wait makes stale."""

    def __init__(self, now: Callable[[], Situation], placer: Placer, splitters: int) -> None:
        self._now = now
        self._placer = placer
        self._splitters = splitters
        self.compiling = 0

    # Splitting

    def first_split_that_fits(
        self,
        subject: Subject,
        fit: Fit[Fitted],
        fit_draft: FitDraft[Fitted] | None = None,
        *,
        make_room: Callable[[], Procedure[Fitted | None]] | None = None,
    ) -> Procedure[Fitted | Refusal]:
        """Give `fit` the best split, and then each next best, which gives up bytes to suit the room left.

        Before that, `fit_draft` is given any draft of the best split. Anything but None ends the fitting.
        Other deployments `make_room` if no split fits. They also do so before a table that a larger model
        holds is sharded for the usual one, since shards add bytes to every packet.
        """
        network, policy = self._now().network, self._now().policy
        kept: list[Attempt] = []
        attempts: list[Attempt] = []
        limits: Limits | None = first_limits(network, subject.service, self._now().switches_to_avoid())
        while limits and len(attempts) < policy.most_splits:
            is_first = not (kept or attempts)
            job = self._split_job(subject, limits, is_first=is_first)
            takes_a_draft = is_first and fit_draft is not None and is_worth_a_draft(self._now(), subject)
            compiled = yield from self._ask_compiler(
                replace(job, takes_a_draft=takes_a_draft), subject.tenant
            )
            if fit_draft and isinstance(compiled, Draft):
                unfinished = Unfinished(compiled, partial(self.compile, job, subject.tenant))
                if (fitted := (yield from fit_draft(unfinished))) is not None:
                    return fitted
                compiled = yield from unfinished.finished()
            if isinstance(compiled, Refusal):
                attempts.append(Attempt(limits, compiled))
            else:
                if is_first and subject.deployment not in self._now().state.deployments:
                    fitting = self._fit_sparing_idle_switches(subject, compiled, fit)
                    outcome = yield from self._placer.arrivals.in_turn(compiled.build.chain, fitting)
                else:
                    outcome = (
                        yield from self._fit_or_carve(subject, compiled, fit) if is_first else fit(compiled)
                    )
                if not isinstance(outcome, Refusal):
                    return outcome
                tried = compiled.build.chain
                needs_larger = bool(limits.larger) and not all(limits.holds(s.needs) for s in tried.segments)
                attempt = Attempt(limits, outcome, len(tried.segments), bool(tried.forks), needs_larger)
                if (
                    is_first
                    and not outcome.is_final
                    and self._is_kept_beyond(limits, subject, compiled.build)
                ):
                    # A kept split says nothing about these limits, which are yet to be tried.
                    kept.append(attempt)
                    continue
                attempts.append(attempt)
            room = occupancy(self._now(), besides=subject.deployment)
            limits = next_limits(network, subject.service, room, attempts, self._now().switches_to_avoid())
            is_to_be_sharded = limits and not limits.larger and attempts[-1].needs_larger
            if make_room and is_to_be_sharded and (fitted := (yield from make_room())) is not None:
                return fitted
        refusal = refusal_of(network, subject.service, kept + attempts)
        fitted = (yield from make_room()) if make_room and not refusal.is_final else None
        return refusal if fitted is None else fitted

    def _fit_or_carve(
        self, subject: Subject, compiled: Compiled, fit: Fit[Fitted]
    ) -> Procedure[Fitted | Refusal]:
        """Give a split to `fit`.

        Carving is tried before waiting for room if it adds no byte, and otherwise after.
        """
        carved = None
        if fullness.is_crowded(self._now()) and not rest.is_at_rest(self._now()):
            self._placer.would_rather_carve.add(subject.deployment)
            try:
                outcome = yield from fit(compiled)
                if not isinstance(outcome, Refusal) or outcome.is_final or not lacks_room(outcome):
                    return outcome
                carved = yield from self.carve(subject, compiled, spares_idle_switches=False)
                if carved and carved.build.chain.metadata_bytes <= compiled.build.chain.metadata_bytes:
                    outcome = yield from fit(carved)
                if not isinstance(outcome, Refusal):
                    return outcome
            finally:
                self._placer.would_rather_carve.discard(subject.deployment)
        outcome = yield from fit(compiled)
        if not isinstance(outcome, Refusal):
            return outcome
        if carved and lacks_room(outcome) and not isinstance(in_pieces := (yield from fit(carved)), Refusal):
            return in_pieces
        return (yield from self.fit_in_pieces(subject, compiled, fit, outcome))

    def fit_in_pieces(
        self, subject: Subject, compiled: Compiled, fit: Fit[Fitted], refusal: Refusal
    ) -> Procedure[Fitted | Refusal]:
        """Carve a split that met this refusal for the scraps of a crowded fabric. Failing that, return it."""
        for _ in range(
            self._now().policy.most_carvings if lacks_room(refusal) and not refusal.is_final else 0
        ):
            if (carved := (yield from self.carve(subject, compiled, spares_idle_switches=False))) is None:
                break
            compiled, outcome = carved, (yield from fit(carved))
            if not isinstance(outcome, Refusal):
                return outcome
            if not lacks_room(outcome):
                break
        return refusal

    def _fit_sparing_idle_switches(
        self, subject: Subject, compiled: Compiled, fit: Fit[Fitted]
    ) -> Procedure[Fitted | Refusal]:
        """Give a split to `fit`. On a crowded fabric, carve it first if that adds next to no bytes."""
        carved = yield from self.carve(subject, compiled, spares_idle_switches=True)
        most_bytes = compiled.build.chain.metadata_bytes
        if subject.version == 1 and fullness.is_crowded(self._now()):
            most_bytes += self._now().policy.bytes_for_idle_switches
        if carved and carved.build.chain.metadata_bytes <= most_bytes:
            outcome = yield from fit(carved)
            if not isinstance(outcome, Refusal):
                return outcome
        return (yield from self._fit_or_carve(subject, compiled, fit))

    def carve(
        self,
        subject: Subject,
        whole: Compiled,
        *,
        spares_idle_switches: bool,
        leaving: frozenset[str] = frozenset(),
    ) -> Procedure[Compiled | None]:
        """Cut up the segments that find no room on a crowded fabric, off the switches it is `leaving`."""
        if not (fullness.is_crowded(self._now()) or self._placer.arrivals.would_fill_the_fabric()):
            return None
        outlook, _ = self._placer.candidates.outlook(subject.deployment)
        finding = partial(
            crowding.find_carving, subject.deployment, whole.build.chain, leaving, spares_idle_switches
        )
        if (carving := (yield from in_worker(outlook, finding))) is None:
            return None
        limits = first_limits(outlook.network, subject.service, outlook.switches_to_avoid())
        job = self.compile_job(subject, replace(limits, carving=carving), outlook.policy.carving_search_s)
        job = replace(job, may_keep_split=False, split_to_carve=whole.blobs.get(whole.build.split, b""))
        carved = yield from self.compile(job, subject.tenant)
        if isinstance(carved, Refusal) or carved.build.chain == whole.build.chain:
            return None
        is_wasteful = spares_idle_switches and not saves_room(whole.build.chain, carved.build.chain)
        return None if is_wasteful else carved

    def _is_kept_beyond(self, limits: Limits, subject: Subject, build: Build) -> bool:
        """Say whether a build has kept an earlier split, which was made for larger switches than these."""
        state = self._now().state
        known = state.deployments.get(subject.deployment)
        if known is None or all(release.build.split != build.split for release in state.releases_of(known)):
            return False
        return not all(limits.holds(segment.needs) for segment in build.chain.segments)

    def _split_job(self, subject: Subject, limits: Limits, *, is_first: bool) -> CompileJob:
        policy = self._now().policy
        # While switches shrink, the present split may be just what no longer fits.
        known = self._now().state.deployments.get(subject.deployment)
        outgrown = known is not None and is_outgrown(self._now(), known)
        job = self.compile_job(subject, limits, policy.edit_search_s)
        budget_bytes = subject.service.budget_bytes(self._now().fabric.metadata_budget_bytes)
        is_over_budget = any(build.chain.metadata_bytes > budget_bytes for build in job.earlier[-1:])
        job = replace(job, may_keep_split=is_first and not (outgrown or is_over_budget))
        if job.own_build is None:
            job = replace(job, room_left=room_left(self._now(), subject.deployment))
        if is_first and not job.earlier:
            fair_s = policy.queue_search_s * self._splitters / (self.compiling + 1)
            job = replace(job, search_s=min(policy.first_search_s, max(policy.edit_search_s, fair_s)))
        return job

    def compile_job(self, subject: Subject, limits: Limits, search_s: float) -> CompileJob:
        state = self._now().state
        known = state.deployments.get(subject.deployment)
        releases = state.releases_of(known) if known else []
        earlier = tuple(release.build for release in releases)
        own_build = next((each.build for each in releases if each.version == subject.version), None)
        require_inheritance(state, subject.name, subject.restores, subject.inheritance)
        if own_build:
            inheritance = Inheritance.of(own_build)
        elif subject.clears_arrays:
            inheritance = Inheritance(
                counter_epoch=state.serial
            )  # Unlike a version, no restore winds that back.
        else:
            amends = subject.inheritance is not None and subject.inheritance.amends
            inheritance = inheritance_of_next(state, known, subject.restores, amends=amends)
        job = CompileJob(
            subject.deployment, subject.name, subject.version, subject.document, limits, earlier, search_s
        )
        return replace(
            job,
            inheritance=inheritance,
            accepts_loss=subject.accepts_loss,
            orphaned_rows=subject.orphaned_rows,
            own_build=own_build,
        )

    def compile(self, job: CompileJob, tenant: str | None) -> Procedure[Compiled | Refusal]:
        compiled: Compiled | Refusal = yield from self._ask_compiler(job, tenant)
        return compiled

    def _ask_compiler(self, job: CompileJob, tenant: str | None) -> Procedure[Any]:
        self.compiling += 1
        try:
            return (yield ForJob(job, tenant))
        finally:
            self.compiling -= 1

    # Making room

    def room_maker(self, subject: Subject, decide: making_room.Decide) -> RoomMaker:
        split_again = partial(self.split_again, subject.tenant)
        return RoomMaker(
            self._now, self._placer.candidates, subject.deployment, subject.tenant, decide, split_again
        )

    def make_room(
        self, subject: Subject, decide: making_room.Decide, tried: list[Build]
    ) -> Procedure[State | None]:
        """Move other deployments for one of these builds, and commit what `decide` makes of its placement.

        Only a build that has a plan holds up the other edits.
        """
        room_maker = self.room_maker(subject, decide)
        for build in worth_making_room_for(tried):
            if plan := (yield from room_maker.plan(build)):
                return (
                    yield from self._placer.right_of_way.take(
                        subject.deployment, room_maker.carry_out(build, plan)
                    )
                )
        return None

    def split_again(
        self, payer: str | None, other: Deployment, limits: Limits
    ) -> Procedure[Compiled | Refusal | None]:
        """Split another deployment's version under new limits, on the share of the tenant that needs it."""
        state = self._now().state
        version = state.versions.get(version_key(other.id, other.version))
        latest = state.deployments.get(other.id)
        if version is None or latest is None or latest.target != other.target:
            return None
        subject = Subject(
            other.id, other.name, other.version, version.document, state.target(other).chain.service
        )
        job = self.compile_job(subject, limits, self._now().policy.first_search_s)
        return (yield from self.compile(replace(job, may_keep_split=False, improve=True), payer))


def worth_making_room_for(tried: list[Build]) -> list[Build]:
    """Pick the best split, and the last one tried, which suits the room that is left best."""
    return tried[:1] + tried[1:][-1:]
