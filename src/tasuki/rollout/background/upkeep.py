"""Work that no edit asked for: copies moved away or apart, mended or better splits, and shorter routes.

Each is a new release of the version that is there, and is placed and rehearsed just as an edit is.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, replace
from functools import partial

from tasuki.errors import ConflictError, TasukiError, UnavailableError
from tasuki.fabric import Reason, Refusal
from tasuki.place import Placement, first_limits, lacks_room
from tasuki.rollout import intent
from tasuki.rollout.admitting import crowding
from tasuki.rollout.admitting.admission import Admission
from tasuki.rollout.admitting.making_room import RoomPlan
from tasuki.rollout.admitting.place_jobs import ReleaseMove
from tasuki.rollout.admitting.queue import Rank, SlotQueue
from tasuki.rollout.admitting.submissions import subject_of
from tasuki.rollout.background import deadlocks, spreading, trading
from tasuki.rollout.background.compaction import Compaction, Sparse
from tasuki.rollout.background.searches import Searches, gain
from tasuki.rollout.background.shortening import Shortening, find_shorter, release_at_rest
from tasuki.rollout.draining import displacing
from tasuki.rollout.draining.wanted_moves import (
    down_switches,
    is_called_off,
    is_overtaken,
    may_try_moving,
    move_ahead_of_target,
    scope_of_a_move,
    stuck_if_it_fails,
    wanted_moves,
)
from tasuki.rollout.model.deployment_records import Build, Deployment, Release
from tasuki.rollout.model.indexed import mapped
from tasuki.rollout.model.plans import awaiting_flips
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import pace, rest, spares
from tasuki.rollout.view.budget import Budget, generations_to_reprogram
from tasuki.rollout.view.jobs import Compiled, ForBlobs, Procedure, commit, in_worker, until
from tasuki.rollout.view.setbacks import note_failure
from tasuki.rollout.view.situation import Situation

_SPLITTERS_FOR_A_SEARCH = 16
"""The search for better splits takes one splitter in this many."""
_SHARE_UNDER_LOAD = 0.25
"""While the fabric is busy, optional work gets this share of its splitters and of its budgets."""
_CALM_AFTER_SHEDDING_S = 10.0


_MENDED = "It is split again, since the compiler has been mended."


@dataclass(frozen=True, slots=True)
class _Failures:
    """How often splitting a deployment again has failed, and when it last did."""

    count: int
    last_s: float

    def allow_another(self, situation: Situation) -> bool:
        wait_s = situation.policy.split_again_after_s * (1 << self.count - 1)
        return not 0 <= situation.now_s - self.last_s < wait_s


@dataclass(frozen=True, slots=True)
class _Insisted:
    """The failed searches for room or another split, and the hindrances and releases that the last met."""

    failures: _Failures
    hindrances: frozenset[str]
    targets: frozenset[int | None]


_WHY_IT_MOVES = "It moves off switches or links that are dead, blocked, retired or under maintenance."


_STILL_SEEKING = Refusal((Reason("rollout", "No other placement has been found yet. The search goes on."),))
_MOVED_ENOUGH = Refusal(
    (Reason("rollout", "It has been placed again several times, and each rollout was obstructed."),)
)


class Upkeep:
    """One leader's memory of this work. A deployment has one move and one search under way at most."""

    def __init__(self, now: Callable[[], Situation], admission: Admission, splitters: int) -> None:
        self._now = now
        self._admission = admission
        self._most_searches = max(1, splitters // _SPLITTERS_FOR_A_SEARCH)
        self._moving: set[str] = set()
        self._improving: set[str] = set()
        self._awaited_since_s: dict[str, float] = {}
        self._first_refusals: dict[str, Refusal] = {}
        self._insisted: dict[str, _Insisted] = {}
        self._demands: Hashable = None
        self._moves_made: Counter[str] = Counter()
        self._searches = Searches(now().now_s, now().policy)
        self._splits_again: dict[tuple[str, int], _Failures] = {}
        self._tried_to_spread: dict[str, Hashable] = {}
        self._improving_budget, self._shortening_budget = Budget(), Budget()
        self._shortening = Shortening(now().now_s)
        self._looked_at_all_s = self._crowd_seen_s = -float("inf")
        self._displacing = SlotQueue(now, lambda _: 1)
        self._compaction, self._compacting_budget = Compaction(now, admission), Budget()

    def due(self) -> Iterator[Procedure[None]]:
        """Yield the work that should begin now."""
        situation = self._now()
        moves = wanted_moves(situation)
        self._insisted = {name: each for name, each in self._insisted.items() if name in moves}
        for name in situation.memory.lacking_room.keys() - moves.keys():
            del situation.memory.lacking_room[name]
        for name, move in moves.items():
            if name in self._moving:
                continue
            if may_try_moving(situation, name, move) or self._may_insist_again(situation, name, move):
                self._moving.add(name)
                yield _marked(self._moving, name, self._move(situation.state.deployments[name], move))
        yield from self._report_overdue(situation, moves)
        if found := self._next_outdated(situation):
            deployment, release = found
            self._improving.add(deployment.id)
            yield _marked(self._improving, deployment.id, self._split_again(deployment, release))
        if not 0 <= situation.now_s - self._looked_at_all_s < situation.policy.tick_s:
            self._looked_at_all_s = situation.now_s
            yield from self._optional_work(situation)

    def _optional_work(self, situation: Situation) -> Iterator[Procedure[None]]:
        """To find any takes a walk of all deployments."""
        if self._edits_under_way(situation) >= situation.policy.fewest_in_a_crowd:
            self._crowd_seen_s = situation.now_s
        if found := self._next_to_improve(situation):
            deployment, release = found
            self._improving.add(deployment.id)
            yield _marked(self._improving, deployment.id, self._improve(deployment, release))
        if found := self._next_to_spread(situation):
            deployment, release = found
            self._moving.add(deployment.id)
            yield _marked(self._moving, deployment.id, self._spread(deployment.id, release))
        if self._may_compact(situation) and (sparse := self._compaction.next_due(situation)):
            self._moving.add(sparse.deployment.id)
            yield _marked(self._moving, sparse.deployment.id, self._compact(sparse))
        if name_in_turn := self._next_to_shorten(situation):
            self._moving.add(name_in_turn)
            yield _marked(self._moving, name_in_turn, self._shorten(name_in_turn))

    # Moves

    def _report_overdue(
        self, situation: Situation, moves: dict[str, ReleaseMove]
    ) -> Iterator[Procedure[None]]:
        """Report the moves that have long been neither made nor given up, whatever keeps them.

        The search goes on, and may take minutes. Drains are decided without it meanwhile.
        """
        state, policy = situation.state, situation.policy
        patience_s = policy.stalled_after_s + policy.patience_s(len(state.requested()))
        earlier, self._awaited_since_s = self._awaited_since_s, {}
        for name, move in moves.items():
            deployment, since_s = state.deployments[name], earlier.get(name, situation.now_s)
            release = stuck_if_it_fails(state, deployment, move)
            if deployment.is_stuck_on(release):
                continue
            if situation.now_s > since_s + patience_s:
                yield _report_stuck(release, self._first_refusals.get(name, _STILL_SEEKING))
            else:
                self._awaited_since_s[name] = since_s

    def _move(self, deployment: Deployment, move: ReleaseMove) -> Procedure[None]:
        """Make a move, or report that it cannot be made, so that no drain waits for it."""
        situation = self._now()
        setbacks = situation.memory.moves
        # The move counts as failed until it has succeeded, so that an error is not repeated at once.
        setback = note_failure(situation, setbacks.get(deployment.id), scope_of_a_move(situation, move), ())
        setbacks[deployment.id] = setback
        stuck_on = stuck_if_it_fails(situation.state, deployment, move)
        try:
            outcome = yield from self._try_moving(deployment, move)
        except ConflictError:
            raise
        except Exception as error:
            # The facts are not to blame, so it is tried again even if they stay as they are.
            setbacks[deployment.id] = replace(setback, facts=None)
            may_pass = isinstance(error, UnavailableError)
            if not may_pass or self._now().now_s > setback.first_s + situation.policy.stalled_after_s:
                yield from _report_stuck(stuck_on, _refusal_for(error))
            raise
        if isinstance(outcome, Refusal):
            situation.memory.lacking_room[deployment.id] = rest.what_withholds_room(situation)
            yield from _report_stuck(stuck_on, outcome)
        else:
            setbacks.pop(deployment.id, None)
            self._insisted.pop(deployment.id, None)
            self._awaited_since_s.pop(deployment.id, None)
            self._moves_made[deployment.id] += 1

    def _try_moving(self, deployment: Deployment, move: ReleaseMove) -> Procedure[State | Refusal]:
        """Place a release again. If it fits nowhere, others move or it is split again, but not each time.

        If a target cannot move at all, the version that serves still may.
        """
        try:
            if self._has_moved_enough(self._now(), deployment):
                return _MOVED_ENOUGH
            if move.without_spares and (state := (yield from self._move_cornered(deployment, move))):
                return state
            as_it_is = Compiled(move.old.build, {})
            may_wait = not self._is_one_of_many_spares(move)
            outcome = yield from self._rearrange(deployment, move, _WHY_IT_MOVES, as_it_is, may_wait=may_wait)
        finally:  # Edits do not wait for the slow searches that follow.
            self._now().memory.lacking_room.pop(deployment.id, None)
        if isinstance(outcome, Refusal) and self._is_worth_insisting(deployment, move):
            outcome = yield from self._insist(deployment, move, outcome)
        elif isinstance(outcome, Refusal) and deployment.is_stuck_on(move.old):
            # No other split was tried this time, so what was found against other splits still stands.
            against_splits = tuple(reason for reason in deployment.stuck if reason.code == "metadata_budget")
            outcome = Refusal(tuple(dict.fromkeys(outcome.reasons + against_splits)))

        if isinstance(outcome, Refusal) and trading.is_worth_trying(self._now(), deployment, move):
            outcome = (yield from self._trade_places(deployment, move)) or outcome
        if isinstance(outcome, Refusal):
            outcome = (yield from deadlocks.take_room(self._now(), deployment, move)) or outcome

        latest = self._now().state.deployments.get(deployment.id)
        ahead = move_ahead_of_target(self._now(), latest) if latest and not move.successor else None
        if isinstance(outcome, Refusal) and ahead:
            moved = yield from self._rearrange(
                deployment, ahead, _WHY_IT_MOVES, Compiled(ahead.old.build, {})
            )
            return moved if isinstance(moved, State) else outcome
        return outcome

    def _is_one_of_many_spares(self, move: ReleaseMove) -> bool:
        """If each of them waited for the little room of a full fabric, edits would wait behind them all."""
        return not move.without_spares and spares.is_room_scarce(self._now())

    def _move_cornered(self, deployment: Deployment, move: ReleaseMove) -> Procedure[State | None]:
        """Give a release the copies that a drain waits for: in free room, or else in the place of spares."""
        old = move.old
        outcome = yield from self._rearrange(
            deployment, move, _WHY_IT_MOVES, Compiled(old.build, {}), may_wait=False
        )
        if isinstance(outcome, State):
            return outcome

        def decide(build: Build, situation: Situation, placement: Placement) -> State | Refusal:
            return intent.rearrange(situation, old, build, placement, _WHY_IT_MOVES)

        def find_plan() -> Procedure[RoomPlan | None]:
            outlook, _ = self._admission.candidates.outlook(deployment.id)
            return (yield from in_worker(outlook, partial(displacing.find_plan, deployment.id, move)))

        room_maker = self._admission.fitter.room_maker(subject_of(self._now().state, deployment, old), decide)
        for _ in range(self._now().policy.most_searches_for_room if lacks_room(outcome) else 0):
            # Each plan sees the room that the earlier ones hold, or they would all choose the same spare.
            if (plan := (yield from self._displacing.in_turn(Rank.MOVE, find_plan()))) is None:
                break
            if state := (yield from room_maker.follow(old.build, plan)):
                return state
        return None

    def _trade_places(self, deployment: Deployment, move: ReleaseMove) -> Procedure[State | Refusal | None]:
        """Rebuild the release that serves in the room of the paused one, if that can wait elsewhere."""
        if (paused := move.successor) is None:
            return None
        placement = yield from in_worker(self._now(), partial(trading.find, deployment, move, paused))
        if placement is None:
            return None
        traded = yield from commit(partial(trading.decide, deployment, paused, placement))
        if isinstance(traded, Refusal):
            return None
        move = replace(move, successor=traded.target(traded.deployments[deployment.id]))
        return (yield from self._rearrange(deployment, move, _WHY_IT_MOVES, Compiled(move.old.build, {})))

    def _may_insist_again(self, situation: Situation, name: str, move: ReleaseMove) -> bool:
        """Say whether room may have come free while it was too soon to search again, and no longer is."""
        earlier, setback = self._insisted.get(name), situation.memory.moves.get(name)
        if earlier is None or setback is None or move.successor or earlier.targets == _targets(situation):
            return False
        is_too_soon = situation.now_s < setback.last_s + situation.policy.retry_move_s
        return earlier.failures.allow_another(situation) and not is_too_soon

    def _is_worth_insisting(self, deployment: Deployment, move: ReleaseMove) -> bool:
        """Say whether to try `_insist` again.

        It is slow, so it is repeated once a switch is back or a deployment is gone, and otherwise rarely.
        The spares that a drain has taken take turns at it.
        """
        if move.successor or (self._first_refusals and self._is_one_of_many_spares(move)):
            return False
        earlier = self._insisted.get(deployment.id)
        if earlier is None or not deployment.is_stuck_on(move.old):
            return True
        situation = self._now()
        if not earlier.hindrances <= situation.hindrances():
            return True
        return earlier.targets != _targets(situation) and earlier.failures.allow_another(situation)

    def _insist(
        self, deployment: Deployment, move: ReleaseMove, refusal: Refusal
    ) -> Procedure[State | Refusal]:
        """Move other deployments for a release that fits nowhere, or else split it again."""
        old, fit = move.old, partial(self._rearrange, deployment, move, _WHY_IT_MOVES)
        hindrances, targets = self._now().hindrances(), _targets(self._now())
        self._first_refusals[deployment.id] = refusal
        try:
            if self._is_one_of_many_spares(move):  # Its tenant does without it already, and should know why.
                yield from _report_stuck(old, refusal)
            subject = subject_of(self._now().state, deployment, old)
            carved = yield from self._admission.fitter.fit_in_pieces(
                subject, Compiled(old.build, {}), fit, refusal
            )
            if isinstance(carved, State):
                return carved
            if lacks_room(refusal) and (
                state := (yield from self._compaction.until_it_fits(partial(fit, Compiled(old.build, {}))))
                or (yield from self._make_room(deployment, old, _WHY_IT_MOVES, [old.build]))
            ):
                return state
            outcome = yield from self._admission.fitter.first_split_that_fits(subject, fit)
        finally:
            del self._first_refusals[deployment.id]
        earlier = self._insisted.get(deployment.id)
        failures = _Failures(earlier.failures.count + 1 if earlier else 1, self._now().now_s)
        self._insisted[deployment.id] = _Insisted(failures, hindrances, targets)
        return outcome

    def _make_room(
        self, deployment: Deployment, old: Release, why: str, builds: list[Build]
    ) -> Procedure[State | None]:
        def decide(build: Build, situation: Situation, placement: Placement) -> State | Refusal:
            return intent.rearrange(situation, old, build, placement, why)

        return (
            yield from self._admission.fitter.make_room(
                subject_of(self._now().state, deployment, old), decide, builds
            )
        )

    def _has_moved_enough(self, situation: Situation, deployment: Deployment) -> bool:
        """Bound the moves between two requests or failures, since each changes the facts for the next."""
        state = situation.state
        versions = tuple((each.id, each.version, each.paused) for each in state.deployments.values())
        demands = versions, tuple(state.maintenance.values()), frozenset(situation.observed.down)
        if demands != self._demands:
            self._demands = demands
            self._moves_made.clear()
        return self._moves_made[deployment.id] >= situation.policy.most_moves

    def _rearrange(
        self, deployment: Deployment, move: ReleaseMove, why: str, new: Compiled, *, may_wait: bool = True
    ) -> Procedure[State | Refusal]:
        def require_wanted(situation: Situation) -> None:
            if is_overtaken(situation, deployment.id, move):
                raise ConflictError(f"{deployment.name} was edited while it was being placed again.")
            if is_called_off(situation, move):
                raise ConflictError(f"The drain that {deployment.name} was to move for has ended.")

        def decide(situation: Situation, placement: Placement) -> State | Refusal:
            require_wanted(situation)
            return intent.rearrange(situation, move.old, new.build, placement, why)

        require_wanted(self._now())
        if reasons := intent.lowers_the_mtu(move.old, new.build, self._now().fabric.mtu_bytes):
            return Refusal(reasons)
        if new.blobs:
            yield ForBlobs(new.blobs)
        chain = new.build.chain
        return (
            yield from self._admission.placer.place(
                deployment.id, chain, decide, move=move, may_wait=may_wait
            )
        )

    # Splits of an earlier compiler

    def _next_outdated(self, situation: Situation) -> tuple[Deployment, Release] | None:
        state = situation.state
        if len(self._improving) >= self._most_searches or not _outdated(state.releases):
            return None
        for deployment in state.deployments.values():
            if deployment.id in self._improving:
                continue
            # Behind a pause these differ, and the release that has the traffic goes first.
            for release in (state.next_release(deployment), state.release(deployment.target)):
                if release and release.build.is_outdated:
                    failures = self._splits_again.get((deployment.id, release.version))
                    if failures is None or failures.allow_another(situation):
                        return deployment, release
        return None

    def _split_again(self, deployment: Deployment, old: Release) -> Procedure[None]:
        """Replace a split that may be wrong. If that would add bytes, or does not fit, say so."""
        situation = self._now()
        earlier = self._splits_again.get((deployment.id, old.version), _Failures(0, 0.0))
        # The attempt counts as failed until it has succeeded, so that an error is not repeated at once.
        self._splits_again[deployment.id, old.version] = _Failures(earlier.count + 1, situation.now_s)
        successor = None if old.serial == deployment.target else situation.state.target(deployment)
        move = ReleaseMove(old, situation.switches_to_avoid(), successor)
        mending: list[Build] = []

        def fit(new: Compiled) -> Procedure[State | Refusal]:
            # Others move, as for an edit, only to end a split that is known to be wrong.
            if old.build.is_wrong and successor is None:
                mending.append(new.build)
            return (yield from self._rearrange(deployment, move, _MENDED, new))

        make_room = partial(self._make_room, deployment, old, _MENDED, mending)
        outcome = yield from self._admission.fitter.first_split_that_fits(
            subject_of(situation.state, deployment, old), fit, make_room=make_room
        )
        if isinstance(outcome, Refusal):
            yield from commit(partial(intent.note_outdated, old=old, refusal=outcome))
        else:
            del self._splits_again[deployment.id, old.version]

    # Better splits

    def _next_to_improve(self, situation: Situation) -> tuple[Deployment, Release] | None:
        are_edits_splitting = self._admission.fitter.compiling > len(self._improving)
        most_searches = max(1, int(_share(situation) * self._most_searches))
        if len(self._improving) >= most_searches or are_edits_splitting or situation.state.maintenance:
            return None
        if not self._improving_budget.allows(situation.now_s):
            return None
        self._searches.follow_mtu(situation.fabric.mtu_bytes)
        return self._searches.next_due(situation.state, situation.now_s, under_way=self._improving)

    def _improve(self, deployment: Deployment, old: Release) -> Procedure[None]:
        situation = self._now()
        seed = self._searches.begin(deployment.id, old.build.split, situation.now_s)
        limits = first_limits(situation.network, old.chain.service)
        subject = subject_of(self._now().state, deployment, old)
        job = self._admission.fitter.compile_job(subject, limits, situation.policy.improve_search_s)
        compiled = yield from self._admission.fitter.compile(replace(job, improve=True, seed=seed), None)
        if isinstance(compiled, Refusal):
            return
        new, mtu_bytes = compiled.build.chain, situation.fabric.mtu_bytes
        why = _MENDED if old.build.is_outdated else gain(old.chain, new, situation.policy)
        if old.chain.limits_frames(mtu_bytes) and not new.limits_frames(mtu_bytes):
            why = f"Another split takes frames of {new.tenant_mtu_bytes(mtu_bytes)} bytes."
        if why and (old.build.is_outdated or not crowding.undoes_carving(self._now(), old.chain, new)):
            yield from self._stand_back()
            move = ReleaseMove(old, self._now().switches_to_avoid())
            try:
                outcome = yield from self._rearrange(deployment, move, why, compiled, may_wait=False)
            except ConflictError:
                self._searches.take_back(deployment.id)
            else:
                per_s = situation.policy.improving_generations_per_s
                self._pay(self._improving_budget, _cost(outcome, deployment.id), per_s)

    def _stand_back(self) -> Procedure[None]:
        deadline_s = self._now().now_s + self._now().policy.stalled_after_s
        yield from until(lambda: self._now().now_s > deadline_s or not self._must_stand_back())

    def _must_stand_back(self) -> bool:
        """Say whether edits crowd, a mass failure is being mended, or packets are being shed.

        A flip would hold a backlog, and add to it.
        """
        situation = self._now()
        if situation.observed.is_after_a_burst(situation.now_s, situation.policy):
            return True
        if 0 <= situation.now_s - situation.memory.traffic.shed_s < _CALM_AFTER_SHEDDING_S:
            return True
        if 0 <= situation.now_s - self._crowd_seen_s < situation.policy.detour_lasts_s:
            return True  # One crowd often follows another, and a move in the gap would hold the next one up.
        return self._edits_under_way(situation) >= situation.policy.edits_before_upkeep_yields

    def _edits_under_way(self, situation: Situation) -> int:
        return self._admission.admitting + len(awaiting_flips(situation.state))

    # Copies that fail together

    def _next_to_spread(self, situation: Situation) -> tuple[Deployment, Release] | None:
        """Choose a deployment to spread: one at a time, and only while no other deployment must move."""
        deployments = situation.state.deployments
        for name in self._tried_to_spread.keys() - deployments.keys():
            del self._tried_to_spread[name]
        for deployment, release in () if self._moving else spreading.exposed_releases(situation):
            if self._tried_to_spread.get(deployment.id) != spreading.prospects(situation, release):
                self._tried_to_spread[deployment.id] = spreading.prospects(situation, release)
                return deployment, release
        return None

    def _spread(self, name: str, old: Release) -> Procedure[None]:
        situation = self._now()
        move = ReleaseMove(old, situation.switches_to_avoid() | down_switches(situation), loosely=True)
        if found := (yield from in_worker(situation, partial(spreading.find_safer, name, move))):
            new, why = found
            decide = partial(intent.rearrange, old=old, build=old.build, placement=new, why=why)
            yield from self._admission.candidates.accept(name, decide)

    # Idle switches

    def _may_compact(self, situation: Situation) -> bool:
        if self._moving or situation.state.maintenance or not crowding.lacks_idle_switches(situation):
            return False
        return self._compacting_budget.allows(situation.now_s) and not self._must_stand_back()

    def _compact(self, sparse: Sparse) -> Procedure[None]:
        if state := (yield from self._compaction.vacate(sparse)):
            per_s = self._now().policy.improving_generations_per_s
            self._pay(self._compacting_budget, _cost(state, sparse.deployment.id), per_s)

    # Shorter routes

    def _next_to_shorten(self, situation: Situation) -> str | None:
        if self._moving or not self._shortening_budget.allows(situation.now_s):
            return None
        name = self._shortening.next_due(situation)
        return name if name and not self._must_stand_back() else None

    def _shorten(self, name: str) -> Procedure[None]:
        """Try once to shorten a deployment's routes. If the gate rejects it, other work comes first."""
        situation = self._now()
        old = release_at_rest(situation, name)
        if old is None:
            return
        if found := (yield from in_worker(situation, partial(find_shorter, name, old))):
            new, why = found
            decide = partial(intent.rearrange, old=old, build=old.build, placement=new, why=why)
            outcome = yield from self._admission.candidates.accept(name, decide)
            per_s = situation.policy.shortening_generations_per_s
            self._pay(self._shortening_budget, _cost(outcome, name), per_s)

    def _pay(self, budget: Budget, generations: int, per_s: float) -> None:
        situation = self._now()
        budget.spend(situation.now_s, generations, per_s=per_s * _share(situation))


def _share(situation: Situation) -> float:
    return _SHARE_UNDER_LOAD if pace.is_busy(situation) else 1


def _cost(outcome: State | Refusal, deployment: str) -> int:
    """Count the generations that the rollout of a release which has just been stored will take."""
    if isinstance(outcome, Refusal):
        return 0
    copies = outcome.target(outcome.deployments[deployment]).copies()
    lacking = {
        copy.switch for segment, copy in copies if segment.id not in outcome.node(copy.switch).segments
    }
    return 1 + generations_to_reprogram(outcome, lacking)


def _targets(situation: Situation) -> frozenset[int | None]:
    return frozenset(each.target for each in situation.state.deployments.values())


@mapped
def _outdated(release: Release) -> bool | None:
    return release.build.is_outdated or None


def _marked(marks: set[str], deployment: str, work: Procedure[None]) -> Procedure[None]:
    """Run work and then unmark it. Work that loses a race is dropped, and begun again if still wanted."""
    try:
        yield from work
    except (ConflictError, UnavailableError):
        pass
    finally:
        marks.discard(deployment)


def _report_stuck(release: Release, refusal: Refusal) -> Procedure[None]:
    with contextlib.suppress(UnavailableError):  # Nothing may change while the store is behind.
        yield from commit(partial(intent.note_stuck, old=release, refusal=refusal))


def _refusal_for(error: Exception) -> Refusal:
    why = str(error) if isinstance(error, TasukiError) else "The leader's log has the details."
    return Refusal((Reason("internal", f"It could not be placed again. {why}"),))
