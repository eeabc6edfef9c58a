"""Where failures have left a way with no live hop, and what is to become of the packets parked there."""

from collections.abc import Iterable, Iterator

from tasuki.forwarding import TO_STANDBY, Deliver, Hop, Ingress, Phase, Resume, Run
from tasuki.place import PickUp
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Generation, Release, Stage, Wait
from tasuki.rollout.steps.waits import Outlook

_Way = tuple[Hop, int]
"""An entry, and the number of one of its ways."""


def is_dropping(situation: Situation, current: Generation) -> bool:
    """Whether packets that enter now can come to a dead end."""
    return any(_dead_ends(situation, current))


def are_parked(situation: Situation, deployment: str) -> bool:
    """Whether some packets are at a dead end that no generation picks up, and need a new one."""
    return any(
        (ways := list(_unattended(situation, generation, _parked(situation, generation))))
        and not _must_all_wait(situation, generation, ways)
        for generation in situation.state.generations_of(deployment)
    )


def _must_all_wait(situation: Situation, generation: Generation, ways: Iterable[_Way]) -> bool:
    """Only in the current generation, since an older one has to close."""
    release = situation.state.release(generation.release)
    if (
        not generation.waits
        or not release
        or generation is not situation.state.current(generation.deployment)
    ):
        return False
    outlook = Outlook(situation, release, generation.routing)
    return all((wait := _wait_at(generation, at, way)) and outlook.must_wait(wait) for at, way in ways)


def _wait_at(generation: Generation, at: Hop, way: int) -> Wait | None:
    return next((w for w in generation.waits if (w.node, w.entry, w.way) == (at.node, at.entry, way)), None)


def may_park(situation: Situation, deployment: str) -> bool:
    """Whether packets are parked, or are on backups, where a second failure may not have come to light."""
    generations = situation.state.generations_of(deployment)
    return any(any(_unattended(situation, g, _parked(situation, g))) for g in generations) or any(
        (progress := situation.heard(node, generation)) and progress.cut
        for generation in generations
        if generation.stage is Stage.COMMITTED
        for node in generation.routing.lasting
    )


def pickups(situation: Situation, deployment: str, release: Release) -> tuple[PickUp, ...]:
    """What a new generation should resume. Dead ends that are still empty count, since they soon won't be."""
    state, found = situation.state, []
    for generation in state.generations_of(deployment):
        ways = list(_parked(situation, generation))
        if generation is state.current(deployment):
            ways += [*_dead_ends(situation, generation), *_filling(situation, generation)]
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
    if generation.number not in situation.observed.troubled:
        return
    for node in generation.routing.entries:
        if (progress := situation.progress(node, generation)) and progress.buffered:
            yield from ((Hop(node, entry), way) for entry, way in sorted(progress.buffered))


def _dead_ends(situation: Situation, current: Generation) -> Iterator[_Way]:
    """Follows the packets from every ingress, as the nodes would, to the ways that would park them."""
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
        for way, hops in entries[at.node][at.entry].groups.items():
            if way == TO_STANDBY:
                continue
            hop = next((hop for hop in hops if not _is_dead(situation, current, at.node, hop.node)), None)
            if hop is None and (hops or _wait_at(current, at, way)):
                yield at, way
            elif hop is not None and hop not in seen:
                seen.add(hop)
                ahead.append(hop)


def _filling(situation: Situation, current: Generation) -> Iterator[_Way]:
    """The `Resume` entries that wait, and to which an older generation may yet pass packets."""
    for wait in current.waits:
        action = current.routing.entries[wait.node][wait.entry].action
        older = situation.state.generations.get(action.generation) if isinstance(action, Resume) else None
        if older and not situation.reached(wait.node, older, Phase.CLOSED):
            yield Hop(wait.node, wait.entry), wait.way


def _is_dead(situation: Situation, current: Generation, *ends: str) -> bool:
    """Only the nodes' own word counts. That the control plane cannot reach one says nothing of its links."""
    for node, other in (ends, ends[::-1]):
        progress = situation.progress(node, current)
        if situation.up(node) and (progress is None or other in progress.down):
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
    if wait := _wait_at(generation, at, way):
        return wait.goal
    entries = generation.routing.entries
    hop = entries[at.node][at.entry].groups[way][0]
    while not isinstance(action := (entry := entries[hop.node][hop.entry]).action, Run | Deliver):
        hop = entry.groups[0][0]
    return Run(action.segment, action.in_port) if isinstance(action, Run) else action
