"""Ends the deadlock of rollouts that hold each other's room.

A rehearsal proves that all acknowledged rollouts can finish, unless something fails. After a failure several
may be *stalled*, while each has reserved what another needs.

The invariant: a stalled release that has no traffic keeps no other from going on. It lends its links to
passing detours (`claims.py`). If another stalled release needs its room for good, it *gives way*: in one
save, that release takes the room, and this one is placed again as if every failure had healed.

So an acknowledged version always has room in which it finishes once the failures heal. Usually it moves much
sooner, into the room that the other deployment leaves at its flip.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial

from tasuki.errors import ConflictError
from tasuki.fabric import Refusal
from tasuki.place import Placement
from tasuki.rollout import intent
from tasuki.rollout.admitting.place_jobs import ReleaseMove, find_placement
from tasuki.rollout.draining.switches import reserve_detours
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.indexed import TableToken
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.model.plans import unsettled
from tasuki.rollout.model.state import State
from tasuki.rollout.rehearsing import rehearsal
from tasuki.rollout.routing.rest import is_stalled
from tasuki.rollout.routing.schedule import Schedule, merged
from tasuki.rollout.view.jobs import Procedure, commit, in_worker
from tasuki.rollout.view.situation import Situation

_TAKES_ROOM = "It takes the room of a rollout that could not go on either."
_GIVES_WAY = "It gives its room to another rollout, since neither could go on."


@dataclass(frozen=True, slots=True)
class Exchange:
    """New placements by deployment, that of the release which goes on first, and that release's rehearsal."""

    placements: dict[str, Placement]
    rehearsed: rehearsal.Rehearsed


def take_room(situation: Situation, deployment: Deployment, move: ReleaseMove) -> Procedure[State | None]:
    """Make a move that has found no free room, if its release is stalled and others can give way to it."""
    latest = situation.state.deployments.get(deployment.id)
    if latest is None or not is_stalled(situation, latest, move.old):
        return None
    flip = situation.memory.routes.get(latest.id)
    if flip and not any(reason.code in ("link_capacity", "route_entries") for reason in flip.reasons):
        return None  # No room would let it flip.
    if not (others := able_to_give_way(situation, besides=latest.id)):
        return None
    if not (exchange := (yield from in_worker(situation, partial(find, latest.id, move, others)))):
        return None
    outcome = yield from commit(partial(decide, exchange, move.old, situation))
    return outcome if isinstance(outcome, State) else None


def able_to_give_way(situation: Situation, *, besides: str) -> list[Deployment]:
    """List the deployments whose target has no traffic, is stalled and has failed to move, youngest first."""
    found = []
    for plan in unsettled(situation.state):
        deployment, coming = plan.deployment, plan.coming
        if coming is None or plan.is_held or deployment.id == besides or not deployment.is_stuck_on(coming):
            continue
        is_routed = coming is plan.serving or any(each.release == coming.serial for each in plan.generations)
        if not is_routed and is_stalled(situation, deployment, coming):
            found.append(deployment)
    return sorted(found, key=lambda each: -situation.state.target(each).serial)


def find(
    deployment: str, move: ReleaseMove, others: Sequence[Deployment], situation: Situation
) -> Exchange | None:
    """Search for an exchange in which one of the others gives way, or else all of them do."""
    groups = [(each,) for each in others[: situation.policy.most_searches_for_room]]
    for group in dict.fromkeys((*groups, tuple(others))):
        if exchange := _exchange_with(group, deployment, move, situation):
            return exchange
    return None


def _exchange_with(
    others: Sequence[Deployment], name: str, move: ReleaseMove, given: Situation
) -> Exchange | None:
    draft = _placed_again(_without_targets(given, others), name, move, as_if_healed=False)
    for other in reversed(others):
        if draft is None:
            break
        draft.state.deployments[other.id] = other
        anywhere = ReleaseMove(given.state.target(other), given.state.requested(), afresh=True)
        draft = _placed_again(draft, other.id, anywhere, as_if_healed=True)
    if draft is None:
        return None
    verdict = _rehearse(draft, draft.draft(), name, as_if_healed=False)  # The others may be in the way again.
    if isinstance(verdict, Obstacle):
        return None
    names = name, *(other.id for other in reversed(others))
    return Exchange({each: _newest_release(draft.state, each).placement for each in names}, verdict)


def _without_targets(given: Situation, deployments: Sequence[Deployment]) -> Situation:
    """Return a draft in which these deployments hold room only for what serves."""
    draft = given.draft()
    for deployment in deployments:
        draft.update_deployment(deployment, target=deployment.serving, stuck=(), stuck_release=None)
    return draft


def _placed_again(before: Situation, name: str, move: ReleaseMove, *, as_if_healed: bool) -> Situation | None:
    """Return a draft in which a release has another placement, whose rollout has been rehearsed."""
    supposed, undrainable = before, frozenset[str]()
    if as_if_healed:
        supposed = _healed(_without_targets(before, [before.state.deployments[name]]))
    for seed in range(before.policy.most_searches_for_room):
        placement = find_placement(name, move.old.chain, move, undrainable, seed, None, supposed)
        if isinstance(placement, Refusal):
            break
        state = intent.rearrange(before, move.old, move.old.build, placement, "")
        if isinstance(state, Refusal):
            continue
        after = replace(before, state=state)
        verdict = _rehearse(before, after, name, as_if_healed=as_if_healed)
        if not isinstance(verdict, Obstacle):
            return after
        undrainable |= verdict.switches
    return None


def _healed(given: Situation) -> Situation:
    draft = replace(given.draft(), observed=replace(given.observed, down={}, pipelines=TableToken()))
    draft.state.hold_downs.clear()
    for switch in given.state.nodes.blocked:
        draft.update_node(switch, blocked=())
    return draft


def _rehearse(
    before: Situation, after: Situation, name: str, *, as_if_healed: bool
) -> Obstacle | rehearsal.Rehearsed:
    release = _newest_release(after.state, name)
    return rehearsal.rehearse(before, after, after.state.deployments[name], release, is_edit=as_if_healed)


def _newest_release(state: State, name: str) -> Release:
    return max(state.releases_of(state.deployments[name]), key=lambda release: release.serial)


def decide(exchange: Exchange, moved: Release, searched: Situation, given: Situation) -> State | Refusal:
    """Store all of an exchange that was found in the `searched` situation, unless the gate rejects a part."""
    name, *giving_way = exchange.placements
    then, now = searched.state.deployments, given.state.deployments
    are_unchanged = all(now.get(each) == then[each] for each in exchange.placements)
    if not (are_unchanged and rehearsal.grants(given) <= rehearsal.grants(searched)):
        raise ConflictError(f"{moved.chain.name} changed while it was being placed again.")
    draft = _without_targets(given, [now[each] for each in giving_way])
    for each, placement in exchange.placements.items():
        draft.state.deployments[each] = now[each]
        old, why = (moved, _TAKES_ROOM) if each == name else (given.state.target(now[each]), _GIVES_WAY)
        state = intent.rearrange(draft, old, old.build, placement, why)
        if isinstance(state, Refusal):
            return state
        draft = replace(draft, state=state)
    # The stored schedule may have the routes of a rollout that was acknowledged during the search.
    schedule = merged((exchange.rehearsed.schedule, Schedule(given.state.steps, given.state.resting)))
    [detour] = exchange.rehearsed.detours.values()
    detours = {_newest_release(draft.state, name).serial: detour}
    reserve_detours(draft, rehearsal.Rehearsed(schedule, detours))
    return draft.state
