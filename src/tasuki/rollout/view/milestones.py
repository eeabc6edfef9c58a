"""Which reports of a rollout that goes well are worth a step of the planner.

The planner commits a generation once *all* its nodes are ready, and closes one once all have closed. So of
the dozens of reports that tell of one phase, only the last completes a *milestone*. A step for each of the
others would find nothing to do. A wrong answer here costs a tick, after which the planner looks anyway.
"""

from collections.abc import Collection, Mapping

from tasuki.forwarding import NodeReport, Phase, Progress
from tasuki.place import Routing
from tasuki.rollout.model.deployment_records import Release
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.model.state import State

_UNTROUBLED = Progress(Phase.INSTALLED).troubles
_PHASES_OF_A_FLIP = (Phase.AWAKE, Phase.SUPERSEDED)
"""These phases matter only where packets enter."""


def is_short_of_a_milestone(
    state: State, reports: Mapping[str, NodeReport], node: str, number: int, before: Progress | None
) -> bool:
    """Say whether a node's latest word on a generation is of no use until other nodes have come as far.

    `before` is its previous word. The generation's nodes must be in reach.
    """
    after, generation = reports[node].generations.get(number), state.generations.get(number)
    if node in state.nodes.out_of_service:
        return False  # The switch is reprogrammed or handed over as soon as it is empty.
    if after is None:
        return before is not None and before.phase is Phase.CLOSED
    if generation is None or generation.invited or any(node in hosts for hosts in generation.hosts):
        return False
    if after.troubles != _UNTROUBLED or (before and before.troubles != _UNTROUBLED):
        return False
    passed = range(before.phase + 1 if before else Phase.READY, after.phase + 1)
    racks = _racks_of(state.release(generation.release))
    for phase in passed:
        awaited = racks if phase in _PHASES_OF_A_FLIP else generation.routing.entries
        if node in awaited and not _is_any_behind(reports, generation, awaited, phase):
            return False
    return True


@cached_while_alive
def _racks_of(release: Release | None) -> frozenset[str]:
    return frozenset(port.endpoint for port in release.chain.service.ports) if release else frozenset()


def _is_any_behind(
    reports: Mapping[str, NodeReport], generation: Generation, awaited: Collection[str], phase: int
) -> bool:
    """Go on from the node that was behind the last time, so that a phase costs each node one look."""
    number, unseen = generation.number, _unseen_by_phase(generation.routing).setdefault(phase, [])

    def find_one() -> bool:
        while unseen and not (unseen[-1] in awaited and _is_behind(reports.get(unseen[-1]), number, phase)):
            unseen.pop()
        return bool(unseen)

    if find_one():
        return True
    unseen.extend(awaited)  # A node may have fallen behind again.
    return find_one()


@cached_while_alive
def _unseen_by_phase(_routing: Routing) -> dict[int, list[str]]:
    return {}


def _is_behind(report: NodeReport | None, number: int, phase: int) -> bool:
    """A node that lacks a generation has yet to install it, or after the commit has lost or removed it."""
    progress = report.generations.get(number) if report else None
    return progress.phase < phase if progress else phase == Phase.READY
