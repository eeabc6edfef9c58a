"""Which releases must be placed again, and whether an attempt that has failed is worth repeating."""

from collections.abc import Iterator
from dataclasses import replace
from functools import partial

from tasuki.place import lacks_a_spare
from tasuki.place.redundancy import copies_to_spare
from tasuki.rollout import intent
from tasuki.rollout.admitting.place_jobs import ReleaseMove
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.indexed import mapped
from tasuki.rollout.model.plans import plans_of, unsettled_deployments, users_of_releases
from tasuki.rollout.model.room import releases_by_host
from tasuki.rollout.model.state import State
from tasuki.rollout.routing import rest, spares
from tasuki.rollout.routing.drain_plan import flips_before_it_moves
from tasuki.rollout.view.misfits import misfits
from tasuki.rollout.view.setbacks import SearchScope, facts_of_all, may_retry
from tasuki.rollout.view.situation import Situation


def wanted_moves(situation: Situation) -> dict[str, ReleaseMove]:
    """Give the move of each deployment that ought to be placed again, even if that has failed before.

    Deployments that are dropping packets come first.
    """
    state = situation.state
    avoid = situation.switches_to_avoid()
    if (
        situation.memory.routes
        or state.nodes.blocked
        or misfits(situation)
        or _lacking_a_spare(state.releases)
        or (avoid and situation.memory.drains)
    ):
        suspects = list(state.deployments.values())
    else:
        suspects = _with_copies_on(state, avoid)
    moves = {}
    for deployment in sorted(suspects, key=partial(_is_whole, state)):
        if move := _next_move(situation, deployment, avoid):
            moves[deployment.id] = move
    return _cornered_first(situation, moves) if spares.is_room_scarce(situation) else moves


def _next_move(situation: Situation, deployment: Deployment, avoid: frozenset[str]) -> ReleaseMove | None:
    """A serving release that is stuck must not keep a paused one on links or switches that are to go."""
    moves, in_the_way = _moves_of(situation, deployment, avoid), misfits(situation)
    first = next(moves, None)
    if first and deployment.is_stuck_on(first.old) and not in_the_way.of(first.old):
        return next((move for move in moves if in_the_way.of(move.old)), first)
    return first


def _cornered_first(situation: Situation, moves: dict[str, ReleaseMove]) -> dict[str, ReleaseMove]:
    """Have cornered releases move without their spares. Spares wait until those are placed, or are stuck."""
    state, first = situation.state, {}
    for name, move in moves.items():
        if not move.successor and any(spares.cornered(situation, move.old)):
            first[name] = replace(move, without_spares=True)
    are_put_off = not all(state.deployments[name].is_stuck_on(move.old) for name, move in first.items())
    return first | {
        name: move
        for name, move in moves.items()
        if name not in first and not (are_put_off and _is_only_for_spares(situation, name, move))
    }


def _is_only_for_spares(situation: Situation, name: str, move: ReleaseMove) -> bool:
    has_lost_none = situation.observed.down.keys().isdisjoint(move.old.switches)
    is_a_second_move = lacks_a_spare(move.old.placed) and not move.afresh
    return has_lost_none and (is_a_second_move or spares.loses_only_spares(situation, name))


@mapped
def _lacking_a_spare(release: Release) -> bool | None:
    return lacks_a_spare(release.placed) or None


def _with_copies_on(state: State, switches: frozenset[str]) -> list[Deployment]:
    if not switches:
        return []
    by_host, users = releases_by_host(state.releases), users_of_releases(plans_of(state))
    names = {
        name for switch in switches for serial in by_host.get(switch, ()) for name in users.get(serial, ())
    }
    return [
        state.deployments[name] for name in filter(names.__contains__, state.deployments if names else ())
    ]


def forget_what_is_unstuck(situation: Situation) -> None:
    """Withdraw the report that a release cannot move, once it no longer has to."""
    state = situation.state
    for deployment in [each for each in unsettled_deployments(state) if each.stuck]:
        goes_first = deployment.serving is not None and not deployment.paused
        if goes_first and deployment.stuck_release == deployment.interim:
            # The interim release went ahead of the target only to get there sooner, and must not block the
            # target for ever.
            situation.update_deployment(deployment, interim=None, stuck=(), stuck_release=None)
            continue
        moves = _moves_of(situation, deployment, situation.switches_to_avoid())
        if not any(deployment.is_stuck_on(stuck_if_it_fails(state, deployment, move)) for move in moves):
            situation.update_deployment(deployment, stuck=(), stuck_release=None)


def stuck_if_it_fails(state: State, deployment: Deployment, move: ReleaseMove) -> Release:
    """Return the release on which a move's failure is reported. Drains wait for the next one only."""
    return move.successor if move.successor and not state.is_held(deployment) else move.old


def _moves_of(situation: Situation, deployment: Deployment, avoid: frozenset[str]) -> Iterator[ReleaseMove]:
    """Yield its moves, the most urgent first. A target that a pause holds back moves last."""
    state = situation.state
    coming, target = state.next_release(deployment), state.release(deployment.target)
    movable: list[tuple[Release, Release | None]] = []
    if coming and coming is not target:
        movable.append((coming, target))
    if target and deployment.interim in (None, deployment.serving):
        movable.append((target, None))
    in_the_way = misfits(situation)
    for old, successor in movable:
        unusable = (old.switches & avoid) | _long_blocked(situation, old)
        if old is coming:
            afresh = _cannot_flip(situation, deployment, old)
        else:
            afresh = _holds_up_a_drain(situation, deployment, old)
        if unusable <= state.requested() and flips_before_it_moves(state, deployment, old):
            unusable = frozenset()
        if unusable <= situation.observed.down.keys() and _flips_before_a_rebuild(situation, deployment, old):
            unusable = frozenset()
        if in_the_way.of(old):
            unusable |= in_the_way.full_switches
        if (
            unusable
            or afresh
            or in_the_way.of(old)
            or (lacks_a_spare(old.placed) and _may_get_spares(situation, deployment, old))
        ):
            yield ReleaseMove(
                old,
                avoid | unusable | down_switches(situation),
                successor,
                afresh=afresh,
                drained=unusable & state.requested(),
            )
    if _is_stalled(situation, deployment) and (ahead := move_ahead_of_target(situation, deployment)):
        yield ahead


def _flips_before_a_rebuild(situation: Situation, deployment: Deployment, release: Release) -> bool:
    """Say whether a release is of an edit that is on its way, and can go live without its lost copies.

    A rebuild would cost the edit another outage. It follows the flip, or begins once the edit is late.
    """
    state, down = situation.state, situation.observed.down.keys()
    if release is not state.next_release(deployment) or not state.awaits_flip(deployment):
        return False
    is_in_time = situation.now_s < release.created_s + situation.policy.right_of_way_s
    return is_in_time and all(copies_to_spare(release.chain.service, row, down) >= 0 for row in release.hosts)


def _may_get_spares(situation: Situation, deployment: Deployment, release: Release) -> bool:
    """A cornered release that has yet to take over gets its spares now, while its old copies still serve."""
    if release.serial == deployment.serving:
        return True
    serving = situation.state.release(deployment.serving)
    is_a_move = serving and serving.version == release.version and release.serial == deployment.target
    return bool(is_a_move) and intent.must_leave(situation, deployment)


def is_called_off(situation: Situation, move: ReleaseMove) -> bool:
    """Say whether a maintenance that a move was begun for has ended. The move is begun anew if need be."""
    return not move.drained <= situation.state.requested()


def is_overtaken(situation: Situation, name: str, move: ReleaseMove) -> bool:
    """Say whether an edit has come since a move was begun. The move would only hold the edit back.

    A rebuild goes on if the edit cannot do without it.
    """
    deployment = situation.state.deployments.get(name)
    if deployment is None or move.successor or deployment.paused or deployment.target == move.old.serial:
        return False
    if move.old.switches.isdisjoint(situation.observed.down):
        return True
    target = situation.state.release(deployment.target)
    return target is not None and _flips_before_a_rebuild(situation, deployment, target)


def down_switches(situation: Situation) -> set[str]:
    """Return the switches that a release leaves if it moves anyway: news of a failure takes seconds."""
    return situation.observed.down.keys() & situation.fabric.switches.keys()


def move_ahead_of_target(situation: Situation, deployment: Deployment) -> ReleaseMove | None:
    """Return the move of the release that serves, if it must leave switches and is waiting for a flip."""
    state = situation.state
    serving, target = state.release(deployment.serving), state.release(deployment.target)
    if serving is None or target in (None, serving) or state.is_held(deployment):
        return None
    if not intent.must_leave(situation, deployment):
        return None
    return ReleaseMove(serving, situation.switches_to_avoid() | down_switches(situation), target)


def _is_stalled(situation: Situation, deployment: Deployment) -> bool:
    """Say whether the target cannot be counted on to take over soon."""
    state, policy = situation.state, situation.policy
    serving, target = state.release(deployment.serving), state.release(deployment.target)
    if serving is None or target is None or target is serving:
        return False
    if target.version - serving.version >= policy.most_versions_behind:
        return True
    setback = situation.memory.routes.get(deployment.id)
    if setback and situation.now_s > max(setback.first_s, target.created_s) + policy.move_after_s:
        return True
    return target.version != serving.version and situation.now_s > target.created_s + policy.stalled_after_s


def _long_blocked(situation: Situation, release: Release) -> set[str]:
    """Return the switches that lack one of its copies, and have long been impossible to drain."""
    switches = set()
    for segment, copy in release.copies() if situation.state.nodes.blocked else ():
        node = situation.state.node(copy.switch)
        is_overdue = node.blocked and situation.now_s > node.blocked_s + situation.policy.move_after_s
        if is_overdue and segment.id not in situation.loaded(copy.switch):
            switches.add(copy.switch)
    return switches


def _cannot_flip(situation: Situation, deployment: Deployment, coming: Release) -> bool:
    """Say whether its copies have long been ready, and the routes to them would do harm.

    A target may wait for a rack that is down. A move ahead of the target may not, since drains and edits wait
    for the move.
    """
    setback = situation.memory.routes.get(deployment.id)
    if setback is None or coming.serial == deployment.serving:
        return False
    has_its_endpoints = all(situation.up(port.endpoint) for port in coming.chain.service.ports)
    if not has_its_endpoints and coming.serial == deployment.target:
        return False
    if deployment.id in rest.flips_awaiting_rest(situation):
        return False
    return situation.now_s > max(setback.first_s, coming.created_s) + situation.policy.move_after_s


def _holds_up_a_drain(situation: Situation, deployment: Deployment, held: Release) -> bool:
    """Say whether a drain has been found to leave a paused release, where it is now, unable to go live."""
    for switch in situation.state.under_maintenance():
        setback = situation.memory.drains.get(switch)
        if setback and setback.last_s > held.created_s:
            for reason in setback.reasons:
                if reason.code in ("rollout", "paused") and reason.subjects == (deployment.name,):
                    return True
    return False


def _is_whole(state: State, deployment: Deployment) -> bool:
    current = state.current(deployment.id)
    return current is None or not current.routing.stranded


def may_try_moving(situation: Situation, deployment: str, move: ReleaseMove) -> bool:
    earlier = situation.memory.moves.get(deployment)
    if earlier is None:
        return True
    owner = situation.state.deployments[deployment]
    is_stuck = owner.is_stuck_on(stuck_if_it_fails(situation.state, owner, move))
    policy = situation.policy
    if not is_stuck or deployment in rest.owed_room(situation):
        # The last attempt lost a race, was for another release or request, or had less room.
        return not earlier.last_s <= situation.now_s < earlier.last_s + policy.tick_s
    return may_retry(situation, earlier, scope_of_a_move(situation, move), after_s=policy.retry_move_s)


def scope_of_a_move(situation: Situation, move: ReleaseMove) -> SearchScope:
    """A placement may use any room, so it names all deployments."""
    return SearchScope(inputs=(facts_of_all(situation), move.avoid))
