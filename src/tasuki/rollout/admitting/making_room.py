"""Moves other deployments out of the way of a version that fits nowhere, before it is acknowledged.

Nothing moves until the whole plan has been rehearsed, the new version included. Each move is then an
ordinary new release of the version that serves, and is finished before the next begins. Meanwhile the room
of the whole plan is held. It need not be stored: a leader that dies halfway leaves every deployment whole,
and the tenant asks again.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from functools import partial
from itertools import islice

from tasuki.errors import UnavailableError
from tasuki.fabric import Needs, Refusal
from tasuki.place import Chain, NoRoom, Occupancy, Placement, RoomMade, limits_for_giving_way
from tasuki.rollout import intent
from tasuki.rollout.admitting.candidates import Candidates, try_out
from tasuki.rollout.model.deployment_records import Build, Deployment, Release
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import rest
from tasuki.rollout.view.jobs import Compiled, ForBlobs, ForJob, Procedure, RoomJob, until
from tasuki.rollout.view.occupancies import occupancy_without
from tasuki.rollout.view.situation import Situation
from tasuki.split import Limits

Decide = Callable[[Build, Situation, Placement], State | Refusal]
"""Gives the state in which the new version is acknowledged, or says why not."""

SplitAgain = Callable[[Deployment, Limits], Procedure[Compiled | Refusal | None]]
"""Splits the latest version of a deployment under other limits. Gives None if it has been deleted."""

_Movable = Mapping[str, tuple[Deployment, Release]]

_WHY = "Copies move to make room for another deployment."


@dataclass(frozen=True, slots=True)
class MoveForRoom:
    """A deployment that is to run the same version from a new placement, and perhaps from a new split."""

    deployment: str
    version: int
    old_build: Build
    compiled: Compiled
    placement: Placement


@dataclass(frozen=True, slots=True)
class RoomPlan:
    """The moves in order, and then where the new version goes."""

    moves: tuple[MoveForRoom, ...]
    placement: Placement


class RoomMaker:
    """Plans and makes room for one version. `now` gives the latest situation, which any wait makes stale."""

    def __init__(
        self,
        now: Callable[[], Situation],
        candidates: Candidates,
        deployment: str,
        tenant: str | None,
        decide: Decide,
        split_again: SplitAgain,
    ) -> None:
        self._now = now
        self._candidates = candidates
        self._deployment = deployment
        self._tenant = tenant
        self._decide = decide
        self._split_again = split_again
        self._undrainable: frozenset[str] = frozenset()
        self._other_splits: dict[int, list[Compiled]] = {}
        self._searches = 0
        self._has_moved_another = False

    def plan(self, build: Build) -> Procedure[RoomPlan | None]:
        """Find moves after which the version fits the fabric at rest, and change nothing."""
        while self._searches < self._now().policy.most_searches_for_room:
            situation = rest.at_rest(self._now())
            movable = _movable(situation.state, self._deployment)
            known = situation.state.deployments.get(self._deployment)
            if not movable.keys() - {build.chain.name} or (known and known.name not in movable):
                return None
            found: RoomMade | NoRoom = yield ForJob(self._job(situation, build.chain, movable), self._tenant)
            self._searches += 1
            if isinstance(found, NoRoom):
                has_new_splits = yield from self._split_the_immovable(found, movable)
                if not has_new_splits:
                    return None
                continue
            plan = RoomPlan(self._planned_moves(found, movable), found.placement)
            refusal = yield from self._rehearse(situation, build, plan)
            if refusal is None:
                return plan
            if isinstance(refusal, Obstacle):
                self._undrainable |= refusal.switches
        return None

    def carry_out(self, build: Build, plan: RoomPlan) -> Procedure[State | None]:
        """Make the moves and acknowledge the version. If a drain or a failure gets in the way, plan again.

        A refusal must change nothing, so the version is never refused once another deployment has moved.
        """
        while True:
            if state := (yield from self.follow(build, plan)):
                return state
            next_plan = yield from self.plan(build)
            if next_plan is None and self._has_moved_another:
                raise UnavailableError(f"The fabric changed while room was made for {build.chain.name}.")
            if next_plan is None:
                return None
            plan = next_plan

    def _releases_of(self, build: Build, plan: RoomPlan) -> list[tuple[str, Release]]:
        """List the releases that a plan will make, each with its deployment. They have no serials yet."""
        now_s = self._now().now_s
        releases = [(self._deployment, Release(0, 1, build, plan.placement, now_s))]
        for move in plan.moves:
            releases.append((move.deployment, Release(0, 1, move.compiled.build, move.placement, now_s)))
        return releases

    def follow(self, build: Build, plan: RoomPlan) -> Procedure[State | None]:
        """Take the steps of one plan, and hold its room meanwhile. Return None if one is rejected."""
        with self._candidates.holding(self._releases_of(build, plan)):
            return (yield from self._take_steps(build, plan))

    def _take_steps(self, build: Build, plan: RoomPlan) -> Procedure[State | None]:
        for move in plan.moves:
            if move.compiled.blobs:
                yield ForBlobs(move.compiled.blobs)
            begun = yield from self._accept(move.deployment, partial(self._begin, move))
            if isinstance(begun, Refusal):
                return None
            self._has_moved_another = True
            yield from self._wait_until_moved(move.deployment)
        outcome = yield from self._accept(self._deployment, partial(self._finish, build, plan))
        return outcome if isinstance(outcome, State) else None

    def _accept(
        self, deployment: str, step: Callable[[Situation], State | Refusal]
    ) -> Procedure[State | Refusal]:
        """Store a step of a plan.

        The plan was made for the fabric at rest, so its room may not be free yet.
        """
        deadline_s = self._now().now_s + self._now().policy.wait_for_room_s
        yield from rest.until_free(self._now, deadline_s, lambda: isinstance(step(self._now()), State))
        return (yield from self._candidates.accept(deployment, step, has_held_room=True))

    def _job(self, situation: Situation, chain: Chain, movable: _Movable) -> RoomJob:
        fixed = occupancy_without(situation, {deployment.id for deployment, _ in movable.values()})
        other_splits = {}
        for name, (_, release) in movable.items():
            other_splits[name] = tuple(
                each.build.chain for each in self._other_splits.get(release.serial, ())
            )
        return RoomJob(
            chain,
            residents=tuple(release.placed for _, release in movable.values()),
            fixed=fixed.plus(Occupancy(pinned=self._undrainable)),
            away=situation.state.under_maintenance().union(situation.observed.down),
            avoid=situation.switches_to_avoid(),
            other_splits=other_splits,
            seed=1000 * self._searches,
        )

    def _split_the_immovable(self, failure: NoRoom, movable: _Movable) -> Procedure[bool]:
        """Split the deployments that could not move into smaller segments.

        Say whether that gave a new choice.
        """
        situation, has_new_splits = self._now(), False
        network, avoid = situation.network, situation.switches_to_avoid()
        for name, room in islice(failure.immovable.items(), situation.policy.most_split_to_give_way):
            deployment, release = movable[name]
            if release.serial in self._other_splits or deployment.id == self._deployment:
                continue
            splits = self._other_splits[release.serial] = []
            limits = next(limits_for_giving_way(network, release.chain, room, avoid), None)
            compiled = (yield from self._split_again(deployment, limits)) if limits else None
            is_current = self._now().state.deployments.get(deployment.id, deployment).target == release.serial
            if not (is_current and isinstance(compiled, Compiled)):
                continue
            is_other = _needs_of(compiled.build) != _needs_of(release.build)
            if is_other and not intent.lowers_the_mtu(release, compiled.build, self._now().fabric.mtu_bytes):
                splits.append(compiled)
                has_new_splits = True
        return has_new_splits

    def _planned_moves(self, found: RoomMade, movable: _Movable) -> tuple[MoveForRoom, ...]:
        moves = []
        builds = {name: release.build for name, (_, release) in movable.items()}
        for chain, placement in found.moves:
            deployment, release = movable[chain.name]
            splits = [Compiled(release.build, {}), *self._other_splits.get(release.serial, ())]
            compiled = next(split for split in splits if split.build.chain == chain)
            moves.append(MoveForRoom(deployment.id, release.version, builds[chain.name], compiled, placement))
            builds[chain.name] = compiled.build
        return tuple(moves)

    def _rehearse(self, situation: Situation, build: Build, plan: RoomPlan) -> Procedure[Refusal | None]:
        """Try the whole plan on a draft, in which each move has finished as soon as it has begun."""
        for move in plan.moves:
            outcome = yield from try_out(situation, partial(self._begin, move))
            if isinstance(outcome, Refusal):
                return outcome
            situation = rest.at_rest(replace(situation, state=outcome))
        outcome = yield from try_out(situation, partial(self._finish, build, plan))
        return outcome if isinstance(outcome, Refusal) else None

    def _begin(self, move: MoveForRoom, situation: Situation) -> State | Refusal:
        """Give the state in which a move is under way, unless its deployment has changed meanwhile."""
        deployment = situation.state.deployments.get(move.deployment)
        release = _release_at_rest(situation.state, deployment) if deployment else None
        if release is None or (release.version, release.build) != (move.version, move.old_build):
            return Refusal(())
        return intent.rearrange(situation, release, move.compiled.build, move.placement, _WHY)

    def _finish(self, build: Build, plan: RoomPlan, situation: Situation) -> State | Refusal:
        return self._decide(build, situation, plan.placement)

    def _wait_until_moved(self, moving: str) -> Procedure[None]:
        """Wait until a deployment has let go of its old room."""
        deadline_s = self._now().now_s + self._now().policy.wait_for_a_move_s

        def has_moved() -> bool:
            state = self._now().state
            deployment = state.deployments.get(moving)
            has_flipped = deployment is None or deployment.serving == deployment.target
            return has_flipped and len(state.generations_of(moving)) <= 1

        yield from until(lambda: has_moved() or self._now().now_s > deadline_s)
        if not has_moved():
            raise UnavailableError("Another deployment is still moving to make room. Try again shortly.")


def _needs_of(build: Build) -> list[Needs]:
    return [segment.needs for segment in build.chain.segments]


def _release_at_rest(state: State, deployment: Deployment) -> Release | None:
    """Return the release that serves, if no other waits behind it and its tenant has not paused it."""
    is_at_rest = deployment.serving == deployment.target and not (deployment.paused or deployment.stuck)
    return state.release(deployment.serving) if is_at_rest else None


def _movable(state: State, asking: str) -> _Movable:
    """Return by name the deployments that may move, each with its release. The one `asking` may be stuck."""
    movable = {}
    for deployment in state.deployments.values():
        unstuck = replace(deployment, stuck=()) if deployment.id == asking else deployment
        if release := _release_at_rest(state, unstuck):
            movable[deployment.name] = deployment, release
    return movable
