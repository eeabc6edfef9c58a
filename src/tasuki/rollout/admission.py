"""The way of an edit up to its acknowledgement: check, split, place, rehearse, store.

Workers split, place and rehearse. The gate has the last word, on the state that the version is stored in.
"""

import contextlib
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from typing import TypeVar

from tasuki.errors import ConflictError, ForbiddenError, UnavailableError
from tasuki.fabric import Refusal, Service
from tasuki.place import (
    Attempt,
    Chain,
    Placement,
    each_copy,
    first_limits,
    lacks_room,
    next_limits,
    refusal_of,
)
from tasuki.rollout import crowding, intent, making_room, rest, tenancy
from tasuki.rollout.candidates import Candidate, Candidates, try_out, were_all_accepted
from tasuki.rollout.fairness import quota_of
from tasuki.rollout.growth import reserve_faults, room_left
from tasuki.rollout.hardware.misfits import is_outgrown, misfits
from tasuki.rollout.jobs import (
    Compiled,
    CompileJob,
    ForBlobs,
    ForJob,
    PlaceJob,
    Procedure,
    in_worker,
    until,
)
from tasuki.rollout.lifecycle import AdminState
from tasuki.rollout.making_room import PlannedMove, RoomMaker
from tasuki.rollout.occupancies import occupancy
from tasuki.rollout.overtaking import let_a_near_flip_pass
from tasuki.rollout.policy import Policy
from tasuki.rollout.retries import CutShort, Races, Search, SearchLog
from tasuki.rollout.situation import Situation
from tasuki.rollout.state import (
    Build,
    Deployment,
    EntriesChange,
    Receipt,
    Release,
    State,
    Tenant,
    version_key,
)
from tasuki.rollout.walkthrough import Obstacle
from tasuki.split import Limits

Fitted = TypeVar("Fitted")

Fit = Callable[[Compiled], Procedure[Fitted | Refusal]]
Decide = Callable[[Situation, Placement], State | Refusal]

_MOST_BLIND_RETRIES = 2
"""After an obstacle that blames no switch, only the seed can change."""


class _MoveUnderWayError(UnavailableError):
    """The edit would cancel a move that a drain or a rebuild waits for."""


@dataclass(frozen=True, slots=True)
class Caller:
    """Who is asking. `tenant` and `rights` are None for the operator."""

    name: str
    tenant: str | None = None
    rights: Tenant | None = None


@dataclass(frozen=True, slots=True)
class Submission:
    """A version that a caller wants, known by the digest of its `document`.

    `fresh_id` becomes the deployment's id if the name is new. `restores` is the number of the earlier version
    whose document this is, if that is what was asked for. `sent` is the digest of what the caller sent, if
    the document was made from that.
    `as_submitted` is that of the document before settings were added to it, if any were.

    With its acknowledgement, one that `pauses` pauses the rollout. One that `clears_arrays` has new
    registers, and has the counters cleared once it is live.
    """

    name: str
    service: Service
    document: str
    caller: Caller
    fresh_id: str
    idempotency_key: str | None = None
    base_version: int | None = None
    restores: int | None = None
    arrived_s: float | None = None
    message: str = ""
    sent: str = ""
    entries: EntriesChange = field(default_factory=EntriesChange)
    as_submitted: str = ""
    pauses: bool = False
    clears_arrays: bool = False
    has_a_file: bool = True
    """A controller's version that keeps the entries has none: its document says nothing of rows."""
    after: tuple["Proposal", ...] = ()
    """A dry run takes these for live."""


@dataclass(frozen=True, slots=True)
class Proposal:
    """What a dry run would have stored, and the `moves` of others that would have made room for it."""

    build: Build
    placement: Placement
    edit: intent.Edit
    split: bytes
    """The blob that the build names. A dry run stores none."""
    moves: tuple[PlannedMove, ...] = ()

    def suppose_live(self, draft: Situation) -> None:
        """Edit a draft of the fabric at rest, as if this had been carried out."""
        state, edit = draft.state, self.edit
        for move in self.moves:
            if other := state.deployments.get(move.deployment):
                rest.suppose_live(draft, other, move.version, move.compiled.build, move.placement)
        new = Deployment(edit.deployment, edit.name, edit.tenant, 0, None)
        rest.suppose_live(draft, state.deployments.get(new.id, new), edit.version, self.build, self.placement)


@dataclass(frozen=True, slots=True)
class Subject:
    """The version that is being split and placed, and the tenant whose share of the workers that takes."""

    deployment: str
    name: str
    version: int
    document: str
    service: Service
    tenant: str | None = None
    clears_arrays: bool = False
    restores: int | None = None


@dataclass(frozen=True, slots=True)
class Move:
    """A release to place again, off some switches. A `successor` that is paused or stalled waits behind it.

    Its copies stay where they can, unless it is placed `afresh`, or `loosely` to shorten its routes.
    """

    old: Release
    avoid: frozenset[str]
    successor: Release | None = None
    afresh: bool = False
    loosely: bool = False


@dataclass(frozen=True, slots=True)
class _Placing:
    """The arguments of `Admission.place`."""

    deployment: str
    chain: Chain
    decide: Decide
    move: Move | None
    dry: bool
    tenant: str | None
    searches: SearchLog
    at_rest: bool = False

    @property
    def stalled(self) -> str | None:
        """Its deployment, if the release moves ahead of another. At rest that one has not taken over."""
        return self.deployment if self.move and self.move.successor else None


class Admission:
    """The procedures that split and place. `now` gives the latest situation, which any wait makes stale."""

    def __init__(self, now: Callable[[], Situation], splitters: int) -> None:
        self._now = now
        self._splitters = splitters
        self._tenants_by_name: dict[str, str | None] = {}
        self._tenants_placing: set[str] = set()
        self._right_of_way = rest.RightOfWay(now)
        self._races = Races(now)
        self._arrivals = crowding.Arrivals(now)
        self._would_rather_carve: set[str] = set()
        self._cut_short: dict[str, CutShort] = {}
        self.candidates = Candidates(now)
        self.compiling = 0
        self.placing = 0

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
        if submission.base_version not in (None, edit.version - 1):
            raise ConflictError(f"{name} is at version {edit.version - 1}, not {submission.base_version}.")
        self._check_quota(submission)

        edit, searches = self._take_up(edit)
        subject, tried = _subject(edit, submission), []

        place = partial(self.place, edit.deployment, tenant=subject.tenant, searches=searches)

        def store(compiled: Compiled) -> Procedure[State | Refusal]:
            build = compiled.build
            decide = partial(_acknowledge_in_turn, replace(edit, split_s=self._now().now_s), build)
            tried.append(build)
            yield ForBlobs(compiled.blobs)
            if edit.restores is None:
                yield from let_a_near_flip_pass(self._now, name)
            while True:
                yield from until(lambda: not intent.is_leaving(self._now(), name))
                with contextlib.suppress(_MoveUnderWayError):
                    return (yield from place(build.chain, decide))

        self._tenants_by_name[name] = submission.caller.tenant
        newcomers = self._now().memory.newcomers
        newcomers[edit.tenant] += edit.version == 1
        try:
            yield from self._check_ports(edit, submission)
            outcome = yield from self.first_split_that_fits(subject, store)
            if isinstance(outcome, Refusal) and not outcome.is_final:
                decide = partial(_acknowledge_in_turn, replace(edit, split_s=self._now().now_s))
                outcome = (yield from self.make_room(subject, decide, tried)) or outcome
        except GeneratorExit:  # Its time is up.
            self._note_cut_short(edit, searches)
            raise
        finally:
            del self._tenants_by_name[name]
            newcomers[edit.tenant] -= edit.version == 1
        if isinstance(outcome, Refusal):
            return outcome
        return edit.receipt(outcome.target(outcome.deployments[edit.deployment]), outcome.serial)

    def _note_cut_short(self, edit: intent.Edit, searches: SearchLog) -> None:
        situation, found = self._now(), (*searches.begun, *searches.inherited)
        self._cut_short[edit.name] = CutShort(
            edit.deployment, edit.version, edit.document, found, situation.hindrances(), situation.now_s
        )

    def _take_up(self, edit: intent.Edit) -> tuple[intent.Edit, SearchLog]:
        """Give an edit what was found for the last one of its version, if that ran out of time."""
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
            outcome = yield from self.place(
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

        yield from self._check_ports(edit, submission)
        outcome = yield from self.first_split_that_fits(subject, propose)
        if isinstance(outcome, Refusal) and not outcome.is_final:
            room_maker = self.room_maker(subject, decide)
            for build in _worth_making_room_for(tried):
                if plan := (yield from room_maker.plan(build)):
                    return Proposal(build, plan.placement, edit, splits[build.split], plan.moves)
        return outcome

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
            version=known.version + 1 if known else 1,
            document=submission.document,
            idempotency_key=submission.idempotency_key,
            restores=submission.restores,
            arrived_s=submission.arrived_s,
            message=submission.message,
            sent=submission.sent,
            entries=submission.entries,
            as_submitted=submission.as_submitted,
            pauses=submission.pauses,
            clears_arrays=submission.clears_arrays,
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
        """Wait for a VNI that is being released, so that to delete and apply again just works."""
        if submission.caller.rights:
            tenancy.check_rights(submission.caller.rights, submission.service)
        if quota := quota_of(self._now(), submission.caller.tenant, edit.deployment):
            quota.check_ports(submission.service)
        deadline_s = self._now().now_s + self._now().policy.wait_for_a_vni_s

        def is_decided() -> bool:
            try:
                intent.check_vnis(self._now().state, edit.deployment, submission.service)
            except UnavailableError:
                if self._now().now_s > deadline_s:
                    raise
                return False
            return True

        yield from until(is_decided)

    # Splitting

    def first_split_that_fits(
        self, subject: Subject, fit: Callable[[Compiled], Procedure[Fitted | Refusal]]
    ) -> Procedure[Fitted | Refusal]:
        """Give `fit` the best split, and then each next best, which gives up bytes to suit the room left."""
        network, policy = self._now().network, self._now().policy
        kept: list[Attempt] = []
        attempts: list[Attempt] = []
        limits: Limits | None = first_limits(network, subject.service, self._now().switches_to_avoid())
        while limits and len(attempts) < policy.most_splits:
            is_first = not (kept or attempts)
            compiled = yield from self._split(subject, limits, is_first=is_first)
            if isinstance(compiled, Refusal):
                attempts.append(Attempt(limits, compiled))
            else:
                if is_first and subject.deployment not in self._now().state.deployments:
                    fitting = self._fit_sparing_idle_switches(subject, compiled, fit)
                    outcome = yield from self._arrivals.in_turn(compiled.build.chain, fitting)
                elif is_first and self._may_take_the_last_idle_switches(subject, compiled.build.chain):
                    outcome = yield from self._fit_sparing_idle_switches(subject, compiled, fit)
                else:
                    outcome = (
                        yield from self._fit_or_carve(subject, compiled, fit) if is_first else fit(compiled)
                    )
                if not isinstance(outcome, Refusal):
                    return outcome
                tried = compiled.build.chain
                attempt = Attempt(limits, outcome, len(tried.segments), has_forks=bool(tried.forks))
                if (
                    is_first
                    and not outcome.is_final
                    and self._is_kept_beyond(limits, subject, compiled.build)
                ):
                    kept.append(attempt)  # It says nothing of these limits, which are yet to be tried.
                    continue
                attempts.append(attempt)
            room = occupancy(self._now(), besides=subject.deployment)
            limits = next_limits(network, subject.service, room, attempts, self._now().switches_to_avoid())
        return refusal_of(kept + attempts)

    def _may_take_the_last_idle_switches(self, subject: Subject, chain: Chain) -> bool:
        state = self._now().state
        if not crowding.lacks_idle_switches(self._now()):
            return False
        releases = state.releases_of(state.deployments[subject.deployment])
        return all(release.chain.segments != chain.segments for release in releases)

    def _fit_or_carve(
        self, subject: Subject, compiled: Compiled, fit: Fit[Fitted]
    ) -> Procedure[Fitted | Refusal]:
        """Give a split to `fit`. Pieces that add no byte go before a wait for room, and others after it."""
        if crowding.is_crowded(self._now()) and not rest.is_at_rest(self._now()):
            self._would_rather_carve.add(subject.deployment)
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
                self._would_rather_carve.discard(subject.deployment)
        outcome = yield from fit(compiled)
        if isinstance(outcome, Refusal):
            return (yield from self.fit_in_pieces(subject, compiled, fit, outcome))
        return outcome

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
        if subject.version == 1 and crowding.is_crowded(self._now()):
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
        if not (crowding.is_crowded(self._now()) or self._arrivals.would_fill_the_fabric()):
            return None
        outlook, _ = self.candidates.outlook(subject.deployment)
        finding = partial(
            crowding.find_carving, subject.deployment, whole.build.chain, leaving, spares_idle_switches
        )
        if (carving := (yield from in_worker(outlook, finding))) is None:
            return None
        limits = first_limits(outlook.network, subject.service, outlook.switches_to_avoid())
        job = self.compile_job(subject, replace(limits, carving=carving), outlook.policy.carving_search_s)
        job = replace(job, may_keep_split=False, split_to_carve=whole.blobs.get(whole.build.split, b""))
        carved = yield from self.compile(job, subject.tenant)
        return carved if isinstance(carved, Compiled) and carved.build.chain != whole.build.chain else None

    def _is_kept_beyond(self, limits: Limits, subject: Subject, build: Build) -> bool:
        """Say whether a build has kept an earlier split, which was made for larger switches than these."""
        state = self._now().state
        known = state.deployments.get(subject.deployment)
        if known is None or all(release.build.split != build.split for release in state.releases_of(known)):
            return False
        return not all(limits.holds(segment.needs) for segment in build.chain.segments)

    def _split(self, subject: Subject, limits: Limits, *, is_first: bool) -> Procedure[Compiled | Refusal]:
        policy = self._now().policy
        # While switches shrink, the present split may be just what no longer fits.
        known = self._now().state.deployments.get(subject.deployment)
        outgrown = known is not None and is_outgrown(self._now(), known)
        job = self.compile_job(subject, limits, policy.edit_search_s)
        job = replace(job, may_keep_split=is_first and not outgrown)
        if job.own_build is None:
            job = replace(job, room_left=room_left(self._now(), subject.deployment))
        if is_first and not job.earlier:
            fair_s = policy.queue_search_s * self._splitters / (self.compiling + 1)
            job = replace(job, search_s=min(policy.first_search_s, max(policy.edit_search_s, fair_s)))
        return (yield from self.compile(job, subject.tenant))

    def compile_job(self, subject: Subject, limits: Limits, search_s: float) -> CompileJob:
        state = self._now().state
        known = state.deployments.get(subject.deployment)
        releases = state.releases_of(known) if known else []
        earlier = tuple(release.build for release in releases)
        own_epochs = [each.build.counter_epoch for each in releases if each.version == subject.version]
        restored = state.versions.get(version_key(subject.deployment, subject.restores or 0))
        if known and known.paused and restored and restored.counter_epoch > earlier[0].counter_epoch:
            own_epochs.append(restored.counter_epoch)  # Its clearing has yet to take effect.
        job = CompileJob(
            subject.deployment, subject.name, subject.version, subject.document, limits, earlier, search_s
        )
        return replace(
            job,
            is_paused=known is not None and known.paused,
            clears_arrays=subject.clears_arrays,
            new_counter_epoch=state.serial if subject.clears_arrays else 0,
            own_counter_epoch=own_epochs[0] if own_epochs else None,
            own_build=next((each.build for each in releases if each.version == subject.version), None),
        )

    def compile(self, job: CompileJob, tenant: str | None) -> Procedure[Compiled | Refusal]:
        self.compiling += 1
        try:
            compiled: Compiled | Refusal = yield ForJob(job, tenant)
            return compiled
        finally:
            self.compiling -= 1

    # Making room

    def room_maker(self, subject: Subject, decide: making_room.Decide) -> RoomMaker:
        split_again = partial(self.split_again, subject.tenant)
        return RoomMaker(self._now, self.candidates, subject.deployment, subject.tenant, decide, split_again)

    def make_room(
        self, subject: Subject, decide: making_room.Decide, tried: list[Build]
    ) -> Procedure[State | None]:
        """Move others for one of these builds, and commit what `decide` makes of its placement.

        Only one that has a plan holds up the other edits.
        """
        room_maker = self.room_maker(subject, decide)
        for build in _worth_making_room_for(tried):
            if plan := (yield from room_maker.plan(build)):
                return (
                    yield from self._right_of_way.take(subject.deployment, room_maker.carry_out(build, plan))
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

    # Placing

    def place(
        self,
        deployment: str,
        chain: Chain,
        decide: Decide,
        *,
        move: Move | None = None,
        may_wait: bool = True,
        dry: bool = False,
        tenant: str | None = None,
        searches: SearchLog | None = None,
    ) -> Procedure[State | Refusal]:
        """Place a chain, and commit what `decide` makes of that placement, unless the run is `dry`.

        If it fits only once other rollouts have ended, it `may_wait` for that, ahead of later edits. A
        `tenant` who asks is held to its quota, and to one placement at a time.
        """
        placing = _Placing(deployment, chain, decide, move, dry, tenant, searches or SearchLog())
        if move is None and not dry:
            yield from self._right_of_way.give_way()
        was_at_rest = rest.is_at_rest(self._now(), stalled=placing.stalled)
        outcome = yield from self._place_in_turn(placing)
        if not (may_wait and isinstance(outcome, Refusal)) or outcome.is_final:
            return outcome
        if deployment in self._would_rather_carve and lacks_room(outcome):
            return outcome
        if was_at_rest and rest.is_at_rest(self._now(), stalled=placing.stalled):
            return outcome

        outcome = yield from self._place_in_turn(replace(placing, dry=True, at_rest=True))
        if dry or isinstance(outcome, Refusal):
            return outcome
        deadline_s = self._now().now_s + self._now().policy.wait_for_rest_s
        owner = outcome.deployments[deployment]
        planned = max(outcome.releases_of(owner), key=lambda release: release.serial).placement
        return (
            yield from self._right_of_way.take(deployment, self._await_room(placing, planned, deadline_s))
        )

    def _await_room(
        self, placing: _Placing, planned: Placement, deadline_s: float
    ) -> Procedure[State | Refusal]:
        """Take the placement that fits at rest as soon as its room is free. Failing that, place at rest."""
        deciding = partial(_decide_on, placing.decide, planned)
        awaited = rest.just_failed(self._now()) & planned.route_entries.keys()

        def is_free() -> bool:
            return all(map(self._now().up, planned.hosts())) and isinstance(deciding(self._now()), State)

        yield from rest.until_free(self._now, deadline_s, is_free, stalled=placing.stalled)
        if is_free():
            outcome = yield from self.candidates.accept(placing.deployment, deciding)
            if isinstance(outcome, State):
                return outcome
        yield from rest.until_free(self._now, deadline_s, stalled=placing.stalled)
        outcome = yield from self._place_in_turn(placing)
        # A switch is given up, and the fabric then counts as at rest, sooner than an edit stops waiting.
        is_final = rest.is_at_rest(self._now()) and all(map(self._now().up, awaited))
        if isinstance(outcome, Refusal) and placing.move is None and not is_final:
            raise UnavailableError(f"The room for {placing.chain.name} is not free yet. Try again shortly.")
        return outcome

    def _place_in_turn(self, placing: _Placing) -> Procedure[State | Refusal]:
        tenants = {placing.tenant} if placing.tenant else set()
        yield from until(lambda: tenants.isdisjoint(self._tenants_placing))
        self._tenants_placing |= tenants
        try:
            return (yield from self._place_until_accepted(placing))
        finally:
            self._tenants_placing -= tenants

    def _supposed(self, placing: _Placing) -> Situation:
        """Return the situation on which a dry run is made."""
        return rest.at_rest(self._now(), stalled=placing.stalled) if placing.at_rest else self._now()

    def _place_until_accepted(self, placing: _Placing) -> Procedure[State | Refusal]:
        """Place again whenever another deployment took the room first, or the rollout could not finish."""
        search = placing.searches.begin(placing.chain, is_dry=placing.dry)
        for _ in range(self._now().policy.most_placements):
            placement: Placement | Refusal | None = search.placement
            if not isinstance(placement, Placement) or placement.hosts() & self._now().switches_to_avoid():
                placement = yield from self._ask_placer(placing, search)
            if isinstance(placement, Refusal):
                # With switches ruled out, its reasons alone would mislead, and prove nothing.
                return search.obstacle or placement
            search.placement = placement
            deciding = partial(_decide_on, placing.decide, placement)
            if placing.dry:
                outcome = yield from try_out(self._supposed(placing), deciding)
            else:
                outcome = yield from self.candidates.accept(placing.deployment, deciding)
            if isinstance(outcome, State):
                return outcome
            search.placement, search.seed = None, search.seed + 1
            if not isinstance(outcome, Obstacle):
                search.races_lost += 1
                continue
            search.obstacle = search.obstacle or outcome
            if outcome.switches <= search.undrainable:
                search.blind_retries += 1
            if search.blind_retries > _MOST_BLIND_RETRIES:
                break
            search.undrainable |= outcome.switches
        if search.obstacle:
            return search.obstacle
        raise UnavailableError(f"Other changes kept taking the room for {placing.chain.name}.")

    def _ask_placer(self, placing: _Placing, search: Search) -> Procedure[Placement | Refusal]:
        """Place beside the candidates, and again if room was lacking for one that came to nothing."""
        policy = self._now().policy
        # With one placer they take turns anyway. To stand back would only let the next want the same room.
        is_favoured = (
            not placing.dry and search.races_lost >= policy.races_before_favour and policy.placers > 1
        )
        for is_last_try in (False, False, True):
            were_away = self._now().reprogramming()
            attempt = self._place_once(placing, search, sees_rivals=not (placing.dry or is_last_try))
            placement, rivals = yield from self._races.favour(search, attempt) if is_favoured else attempt
            is_first_of_an_edit = not (placing.move or placing.dry or search.races_lost or is_last_try)
            if (
                isinstance(placement, Placement)
                and is_first_of_an_edit
                and _has_missed_a_wave(self._now(), placing.chain, placement, were_away)
            ):
                search.races_lost += 1
            elif isinstance(placement, Placement) or (yield from were_all_accepted(rivals)):
                break
        if isinstance(placement, Placement) and not placing.dry:
            yield from self._races.stand_back()
        return placement

    def _place_once(
        self, placing: _Placing, search: Search, *, sees_rivals: bool
    ) -> Procedure[tuple[Placement | Refusal, list[Candidate]]]:
        # A drain moves most deployments at once, and an edit must not wait in line behind them all.
        placers = max(1, self._now().policy.placers - (1 if placing.move else 0))
        yield from until(lambda: self.placing < placers or self._races.favoured is search)
        outlook, rivals = self.candidates.outlook(placing.deployment)
        if not sees_rivals:
            outlook, rivals = self._supposed(placing), []
        arguments = placing.deployment, placing.chain, placing.move, search.undrainable, search.seed
        self.placing += 1
        try:
            placement = yield from in_worker(
                outlook,
                partial(
                    find_placement,
                    *arguments,
                    placing.tenant,
                    is_filling_up=self._arrivals.would_fill_the_fabric(),
                ),
            )
        finally:
            self.placing -= 1
        return placement, rivals


def _has_missed_a_wave(
    situation: Situation, chain: Chain, placement: Placement, were_away: frozenset[str]
) -> bool:
    """Say whether an outage has begun, during a placement, on a switch that then lacks one of its copies.

    To place again takes far less time than to wait for a second outage.
    """
    newly_loading = set(situation.switches_in(AdminState.REPROGRAMMING)) - were_away
    copies = each_copy((chain, placement)) if newly_loading else ()
    return any(
        copy.switch in newly_loading and segment.id not in situation.state.node(copy.switch).segments
        for segment, copy in copies
    )


def find_placement(
    deployment: str,
    chain: Chain,
    move: Move | None,
    undrainable: frozenset[str],
    seed: int,
    tenant: str | None,
    situation: Situation,
    *,
    is_filling_up: bool = False,
) -> Placement | Refusal:
    """Place an edit or a move, and give up one precaution after another if it does not fit."""
    if move is None and (reasons := reserve_faults(situation, deployment, chain)):
        return Refusal(reasons)
    job, network = place_job(situation, deployment, chain, move, undrainable, seed), situation.network
    if job.serving and crowding.is_crowded(situation):
        job = replace(job, occupancy=replace(job.occupancy, twins=crowding.twins(situation)))
    if is_filling_up:
        job = replace(job, occupancy=replace(job.occupancy, is_filling_up=True))
    placement = job.run(network)
    earlier_hosts = {copy.switch for placed in (job.previous, job.serving) for _, copy in each_copy(placed)}
    if isinstance(placement, Refusal) and move is None and earlier_hosts & situation.switches_to_avoid():
        # An edit moves its copies off absent switches only if there is room.
        job = replace(job, avoid=job.avoid & undrainable)
        placement = job.run(network)
    if isinstance(placement, Refusal) and move and (keeping := _keeping_loaded_copies(situation, job, move)):
        other = keeping.run(network)
        placement = other if isinstance(other, Placement) else placement
    # A switch that holds the fabric together may divide none of its flows. The rehearsal will tell.
    doubtful = job.occupancy.pinned & situation.fabric.cut_switches
    doubtful -= undrainable.union(situation.state.requested(), situation.observed.down)
    if isinstance(placement, Refusal) and doubtful and not placement.is_final:
        job = replace(job, occupancy=replace(job.occupancy, pinned=job.occupancy.pinned - doubtful))
        placement = job.run(network)
    quota = quota_of(situation, tenant, deployment)
    if quota and isinstance(placement, Placement) and quota.overdrawn_link(placement):
        # Only now, since a quota touches every link, and would slow down and skew every placement.
        spread = replace(job, occupancy=quota.confine(job.occupancy)).run(network)
        return spread if isinstance(spread, Placement) else placement
    return placement


def _keeping_loaded_copies(situation: Situation, job: PlaceJob, move: Move) -> PlaceJob | None:
    """Return a job that takes from switches which cannot be drained only the copies that they never loaded.

    A release that went live without its spares may need those switches for the copies that it has.
    """
    old, state = move.old, situation.state
    if move.successor or job.serving != old.placed or misfits(situation).of(old):
        return None
    blocked = set(filter(situation.up, job.avoid.intersection(state.nodes.blocked)))
    blocked -= situation.switches_to_avoid()
    rows = []
    for segment, copies in zip(old.chain.segments, old.placement.copies, strict=True):
        lacking = {switch for switch in blocked if segment.id not in situation.loaded(switch)}
        rows.append(tuple(copy for copy in copies if copy.switch not in lacking))
    loaded = replace(old.placement, copies=tuple(rows))
    if not all(rows) or loaded.copies == old.placement.copies or blocked.isdisjoint(loaded.hosts()):
        return None
    return replace(
        job,
        occupancy=replace(job.occupancy, pinned=job.occupancy.pinned | blocked),
        previous=None,
        serving=(old.chain, loaded),
        avoid=job.avoid - blocked,
        loosely=True,  # Or else it would stay as it is.
    )


def place_move(deployment: str, move: Move, situation: Situation) -> Placement | Refusal:
    """Place a release again, with one try."""
    return place_job(situation, deployment, move.old.chain, move).run(situation.network)


def place_job(
    situation: Situation,
    deployment: str,
    chain: Chain,
    move: Move | None,
    undrainable: frozenset[str] = frozenset(),
    seed: int = 0,
) -> PlaceJob:
    """Describe the room for an edit or a move. Switches that are `undrainable` keep just what they hold."""
    state = situation.state
    known = state.deployments.get(deployment)
    serving = state.release(known.serving if known else None)
    previous = move.old if move else state.release(known.target if known else None)
    avoid = set(move.avoid if move else situation.switches_to_avoid())
    for release in filter(None, (previous, serving)):
        for segment, copy in release.copies():
            if copy.switch in undrainable and segment.id not in situation.loaded(copy.switch):
                avoid.add(copy.switch)
    if move and move.afresh:
        previous = None
    if known and known.paused and move and move.successor:
        situation = situation.draft()  # The paused release has no traffic, so it pins none of its switches.
        situation.update_deployment(known, target=known.serving)
    room = occupancy(situation, besides=deployment)
    return PlaceJob(
        chain,
        replace(room, pinned=room.pinned | undrainable, hops_per_s=_hops_per_s(situation.policy, move)),
        previous=intent.placed(previous),
        serving=intent.placed(serving),
        successor=intent.placed(move.successor if move else None),
        avoid=frozenset(avoid),
        seed=seed,
        loosely=bool(move and move.loosely),
    )


def _hops_per_s(policy: Policy, move: Move | None) -> float:
    if move is None:
        return policy.edit_hops_per_s
    return 0.0 if move.loosely else policy.move_hops_per_s


def _worth_making_room_for(tried: list[Build]) -> list[Build]:
    """Pick the best split, and the last one tried, which suits the room that is left best."""
    return tried[:1] + tried[1:][-1:]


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
    )


def _acknowledge(
    edit: intent.Edit, build: Build, situation: Situation, placement: Placement
) -> State | Refusal:
    """Rights and quota are checked on the state that the version is stored in, which may have others."""
    if edit.rights and (rights := situation.state.tenants.get(edit.author)):
        tenancy.check_rights(rights, build.chain.service)
        tenancy.check_quota(situation.state, edit.author, rights, edit.name, set())
        if rights.receivers != edit.rights.receivers:  # Those were checked before it came here.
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


def _decide_on(decide: Decide, placement: Placement, situation: Situation) -> State | Refusal:
    return decide(situation, placement)
