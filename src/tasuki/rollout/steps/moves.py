"""Which deployments need copies on other switches: for maintenance, after a failure, or to get unstuck."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial

from tasuki.fabric import Refusal
from tasuki.rollout.facts.room import copies_of
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Deployment, Release, State
from tasuki.rollout.steps.routes import propose, release_to_run

REBUILD_AFTER_S = 8.0
"""A switch that is back sooner is reprogrammed with what it had, which disturbs nobody."""
GIVE_UP_AFTER_S = 3.0
RETRY_AFTER_S = 10.0


@dataclass(frozen=True, slots=True)
class Move:
    """A release to place again, off some switches. A `successor` waits behind it for the end of a pause."""

    old: Release
    avoid: frozenset[str]
    successor: Release | None = None


def switches_to_avoid(situation: Situation) -> frozenset[str]:
    down, limit_s = situation.observed.down, situation.now_s - REBUILD_AFTER_S
    dead = (
        name for name, since_s in down.items() if since_s <= limit_s and name in situation.fabric.switches
    )
    return situation.state.under_maintenance().union(dead)


def wanted_moves(situation: Situation) -> dict[str, Move]:
    """For each deployment that should be placed again, its move.

    Those that are dropping packets come first. One that moves anyway leaves every switch that is down, since
    the news of one failure comes over several seconds.
    """
    avoid, moves = switches_to_avoid(situation), {}
    if not avoid and not any(node.blocked for node in situation.state.nodes.values()):
        return {}
    down = situation.observed.down.keys() & situation.fabric.switches.keys()
    for deployment in sorted(situation.state.deployments.values(), key=partial(_is_whole, situation)):
        for old, successor in _movable(situation.state, deployment):
            if unreachable := _unreachable(situation, old, avoid):
                if not deployment.is_stuck_on(old) or situation.now_s >= deployment.stuck_s + RETRY_AFTER_S:
                    moves[deployment.id] = Move(old, avoid | unreachable | down, successor)
                break
    return moves


def _movable(state: State, deployment: Deployment) -> Iterator[tuple[Release, Release | None]]:
    """Each with its successor. A target that is held back moves only while the serving version does not."""
    coming, target = state.next_release(deployment), state.release(deployment.target)
    if coming and coming is not target:
        yield coming, target
    if target and deployment.interim in (None, deployment.serving):
        yield target, None


def _unreachable(situation: Situation, release: Release, avoid: frozenset[str]) -> set[str]:
    return {
        copy.switch
        for segment, _, copy in copies_of(release)
        if copy.switch in avoid
        or (_stays_blocked(situation, copy.switch) and segment.id not in situation.loaded(copy.switch))
    }


def _is_whole(situation: Situation, deployment: Deployment) -> bool:
    current = situation.state.current(deployment.id)
    return current is None or not current.routing.stranded


def _stays_blocked(situation: Situation, switch: str) -> bool:
    node = situation.state.node(switch)
    return bool(node.blocked) and situation.now_s > node.blocked_s + GIVE_UP_AFTER_S


def awaited_by_maintenance(situation: Situation) -> set[str]:
    """The switches that stay in service until the copies that replace theirs have taken over."""
    state = situation.state
    if not state.maintenance:
        return set()
    return {
        copy.switch
        for deployment in state.deployments.values()
        if _can_move(situation, deployment)
        for release in filter(None, (state.release(deployment.serving), state.next_release(deployment)))
        for _, _, copy in copies_of(release)
    }


def _can_move(situation: Situation, deployment: Deployment) -> bool:
    is_stuck = deployment.is_stuck_on(situation.state.next_release(deployment))
    return not (is_stuck or _is_cut_off_from_target(situation, deployment))


def _is_cut_off_from_target(situation: Situation, deployment: Deployment) -> bool:
    """Its new copies are ready, but the same maintenance may have taken the only ways to them."""
    target = situation.state.next_release(deployment)
    if target is None or situation.now_s < target.created_s + GIVE_UP_AFTER_S:
        return False
    if situation.state.pending(deployment.id) or release_to_run(situation, deployment) == deployment.serving:
        return False
    if situation.is_reprogramming():
        return False
    proposal = propose(situation.draft(), deployment)
    return isinstance(proposal, Refusal) or proposal.release != target.serial
