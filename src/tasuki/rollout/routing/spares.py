"""Says when a drain goes ahead of the spare copies that it takes.

Usually a drain waits until every copy has moved, which takes one outage. On a full fabric the copies would
compete for the little room, and load so many switches that they take several. There a drain waits only for
the *cornered* segments, which would be left with fewer than `min_copies`. Those get the first choice of room,
and no spare. All spares are rebuilt once the switches are granted.

journal/decisions/drains-ahead-of-spares.md has the figures.
"""

from collections.abc import Iterator

from tasuki.place import ChainSegment
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.lifecycle import AdminState
from tasuki.rollout.model.plans import plans_of
from tasuki.rollout.model.records import RETIREMENT
from tasuki.rollout.model.room import wanted_segments, wanting
from tasuki.rollout.view.fullness import idle_switches, is_crowded
from tasuki.rollout.view.situation import Situation


def are_rebuilt_afterwards(situation: Situation) -> bool:
    """Say whether drains take more copies off a crowded fabric than it has idle switches."""
    state, requested = situation.state, situation.state.requested()
    if not requested or RETIREMENT in state.maintenance or not is_crowded(situation):
        return False
    wanted = wanted_segments(state)
    return sum(len(wanted.get(switch, ())) for switch in requested) > len(
        idle_switches(situation) - requested
    )


def are_put_off(situation: Situation) -> bool:
    """Say whether spares wait for a grant that is near. Their loads would only delay it."""
    state = situation.state
    for request in state.maintenance.values():
        if situation.now_s < request.created_s + situation.policy.wait_for_room_s:
            undecided = (each for each in request.switches if not has_failed_to_drain(situation, each))
            if any(situation.admin_state(each) is not AdminState.DRAINED for each in undecided):
                return are_rebuilt_afterwards(situation)
    return False


def staying_on(situation: Situation, switches: frozenset[str]) -> frozenset[str]:
    """Return the deployments that have copies on these switches, and put off their moves."""
    hosted = (
        {name for switch in switches for name in wanting(situation.state, switch)}
        if are_put_off(situation)
        else ()
    )
    return frozenset(name for name in hosted if loses_only_spares(situation, name))


def has_failed_to_drain(situation: Situation, switch: str) -> bool:
    """Say whether a switch could not go. It then waits for its spares to move, which may make the way."""
    return switch in situation.memory.drains and switch not in situation.memory.awaiting_rest


def cornered(situation: Situation, release: Release) -> Iterator[tuple[ChainSegment, int]]:
    """Yield each segment that drains and failures leave under `min_copies`, and how many copies it lacks."""
    away = situation.state.requested().union(situation.observed.down)
    for segment, hosts in zip(release.chain.segments, release.hosts, strict=True):
        if (lacking := release.chain.service.min_copies - len(set(hosts) - away)) > 0:
            yield segment, lacking


def loses_only_spares(situation: Situation, deployment: str) -> bool:
    """Say whether a deployment has one release, all of it loaded, and no segment that is cornered."""
    plan, state = plans_of(situation.state)[deployment], situation.state
    if plan.serving is None or plan.releases != (plan.serving,) or any(cornered(situation, plan.serving)):
        return False
    staying = (each for each in plan.serving.copy_ids if each[0] not in state.requested())
    return all(segment in state.node(switch).segments for switch, segment in staying)
