"""Where failures have left a way with no live hop, and what is to become of the packets parked there."""

from collections.abc import Iterable, Iterator

from tasuki.forwarding import Deliver, Hop, Ingress, Resume, Run
from tasuki.place import PickUp
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Generation, Release, Stage

_Way = tuple[Hop, int]
"""An entry, and the number of one of its ways."""


def is_dropping(situation: Situation, current: Generation) -> bool:
    """Whether packets that enter now can come to a dead end."""
    return any(_dead_ends(situation, current))


def are_parked(situation: Situation, deployment: str) -> bool:
    """Whether some packets wait at a dead end that no generation picks up."""
    generations = situation.state.generations_of(deployment)
    return any(any(_unattended(situation, g, _parked(situation, g))) for g in generations)


def may_park(situation: Situation, deployment: str) -> bool:
    """Whether packets are parked, or are on backups, where a second failure may not have come to light."""
    return are_parked(situation, deployment) or any(
        (progress := situation.heard(node, generation)) and progress.cut
        for generation in situation.state.generations_of(deployment)
        if generation.stage is Stage.COMMITTED
        for node in generation.routing.lasting
    )


def pickups(situation: Situation, deployment: str, release: Release) -> tuple[PickUp, ...]:
    """What a new generation should resume. Dead ends that are still empty count, since they soon won't be."""
    state, found = situation.state, []
    for generation in state.generations_of(deployment):
        ways = list(_parked(situation, generation))
        if generation is state.current(deployment):
            ways += _dead_ends(situation, generation)
        begun = state.release(generation.release)
        for at, way in _unattended(situation, generation, dict.fromkeys(ways)):
            goal = _goal(generation, at, way)
            fits = begun is not None and _can_finish(release, begun, goal)
            found.append(PickUp(at.node, Resume(generation.number, at.entry, way), goal if fits else None))
    return tuple(found)


def _can_finish(release: Release, begun: Release, goal: Run | Deliver) -> bool:
    """Another build may take packets that no segment has run on yet, or that all have, at the same ports."""
    if begun.build == release.build:
        return True
    is_whole = isinstance(goal, Deliver) or goal.segment == 0
    return is_whole and begun.chain.service.ports == release.chain.service.ports


def _parked(situation: Situation, generation: Generation) -> Iterator[_Way]:
    for node in generation.routing.entries:
        if (progress := situation.progress(node, generation)) and progress.parked:
            yield from ((Hop(node, entry), way) for entry, way in sorted(progress.parked))


def _dead_ends(situation: Situation, current: Generation) -> Iterator[_Way]:
    """Follows the packets from every ingress, as the nodes would, to the ways whose hops are all dead."""
    entries = current.routing.entries
    ahead = [
        Hop(node, index)
        for node in entries
        if node in situation.fabric.endpoints
        for index, entry in enumerate(entries[node])
        if isinstance(entry.action, Ingress)
    ]
    seen: set[Hop] = set()
    while ahead:
        at = ahead.pop()
        for way, hops in entries[at.node][at.entry].ways.items():
            hop = next((hop for hop in hops if not _is_dead(situation, current, at.node, hop.node)), None)
            if hop is None and hops:
                yield at, way
            elif hop is not None and hop not in seen:
                seen.add(hop)
                ahead.append(hop)


def _is_dead(situation: Situation, current: Generation, *ends: str) -> bool:
    """Only the nodes' own word counts. That the control plane cannot reach one says nothing of its links."""
    for node, other in (ends, ends[::-1]):
        progress = situation.progress(node, current)
        if situation.up(node) and (progress is None or other in progress.cut):
            return True
    return False


def _unattended(situation: Situation, generation: Generation, ways: Iterable[_Way]) -> Iterator[_Way]:
    """Those on nodes in reach that no committed generation resumes already."""
    for at, way in ways:
        resume = Resume(generation.number, at.entry, way)
        attended = any(
            entry.action == resume
            for later in situation.state.generations_of(generation.deployment)
            if later.stage is Stage.COMMITTED and situation.holds(at.node, later)
            for entry in later.routing.entries[at.node]
        )
        if situation.holds(at.node, generation) and not attended:
            yield at, way


def _goal(generation: Generation, at: Hop, way: int) -> Run | Deliver:
    """What was to happen next to the packets on a way."""
    entries = generation.routing.entries
    hop = entries[at.node][at.entry].ways[way][0]
    while not isinstance(action := (entry := entries[hop.node][hop.entry]).action, Run | Deliver):
        hop = entry.ways[0][0]
    return Run(action.segment, action.in_port) if isinstance(action, Run) else action
