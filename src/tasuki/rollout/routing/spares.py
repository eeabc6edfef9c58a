"""Says in what order the copies on a drain's switches get room.

A drain waits until every copy has moved, or has found no room. On a full fabric the copies compete for the
little room. There the *cornered* segments go first, which would be left with fewer than `min_copies`, and get
only the copies that they lack. The spares follow, still ahead of the grant.
"""

from collections.abc import Iterator

from tasuki.place import ChainSegment
from tasuki.place.redundancy import copies_to_spare
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.plans import plans_of
from tasuki.rollout.model.records import RETIREMENT
from tasuki.rollout.model.room import wanted_segments
from tasuki.rollout.view.fullness import idle_switches, is_crowded
from tasuki.rollout.view.situation import Situation


def is_room_scarce(situation: Situation) -> bool:
    """Say whether drains take more copies off a crowded fabric than it has idle switches."""
    state, requested = situation.state, situation.state.requested()
    if not requested or RETIREMENT in state.maintenance or not is_crowded(situation):
        return False
    wanted = wanted_segments(state)
    return sum(len(wanted.get(switch, ())) for switch in requested) > len(
        idle_switches(situation) - requested
    )


def cornered(situation: Situation, release: Release) -> Iterator[tuple[ChainSegment, int]]:
    """Yield each segment that drains and failures leave under `min_copies`, and how many copies it lacks."""
    away = situation.state.requested().union(situation.observed.down)
    for segment, hosts in zip(release.chain.segments, release.hosts, strict=True):
        if (lacking := -copies_to_spare(release.chain.service, hosts, away)) > 0:
            yield segment, lacking


def loses_only_spares(situation: Situation, deployment: str) -> bool:
    """Say whether a deployment has one release, all of it loaded, and no segment that is cornered."""
    plan, state = plans_of(situation.state)[deployment], situation.state
    if plan.serving is None or plan.releases != (plan.serving,) or any(cornered(situation, plan.serving)):
        return False
    staying = (each for each in plan.serving.copy_ids if each[0] not in state.requested())
    return all(segment in state.node(switch).segments for switch, segment in staying)
