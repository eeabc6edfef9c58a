"""Moves copies apart when a failure of one machine or domain would stop a deployment, and need not.

Copies end up together if they were placed while a machine was away or full, or before domains were renamed.
Each move leaves fewer such failures than there were, so the moves come to an end.
"""

from collections.abc import Hashable, Iterator

from tasuki.place import Outage, Placement, single_failures
from tasuki.rollout.admitting.place_jobs import ReleaseMove, place_move
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import mapped
from tasuki.rollout.model.room import charges_of
from tasuki.rollout.view.route_jobs import RouteJob
from tasuki.rollout.view.situation import Situation


def exposed_releases(situation: Situation) -> Iterator[tuple[Deployment, Release]]:
    """Yield the releases that serve, are at rest, and whose copies may fail together."""
    state = situation.state
    exposed = _exposed(state.generations)
    for number in () if situation.reprogramming() else sorted(exposed):
        routes = state.generations[number]
        deployment, release = state.deployments[routes.deployment], state.release(routes.release)
        is_serving = routes is state.current(deployment.id) and routes.release == deployment.target
        if (
            release
            and is_serving
            and not deployment.paused
            and routes.missing <= situation.switches_to_avoid()
        ):
            yield deployment, release


@mapped
def _exposed(generation: Generation) -> bool | None:
    labels = single_failures(generation.routing.warnings)
    return (
        bool(generation.routing.cells_only or any(not each.startswith("switch ") for each in labels)) or None
    )


def prospects(situation: Situation, release: Release) -> Hashable:
    """Sum up what must change before another search for a safer placement could succeed."""
    return release.serial, situation.hindrances()


def find_safer(name: str, move: ReleaseMove, situation: Situation) -> tuple[Placement, str] | None:
    """Place a release again. If fewer failures would stop it there, return the placement and the reason."""
    new = place_move(name, move, situation)
    if not isinstance(new, Placement) or any(copy.evicts or copy.late for row in new.copies for copy in row):
        return None

    def fatal_to(placement: Placement) -> frozenset[str]:
        hosts = tuple(tuple(copy.switch for copy in row) for row in placement.copies)
        outage = Outage(situation.switches_to_avoid())
        job = RouteJob(
            name, move.old.chain, hosts, placement.routes, outage, {}, side_paths=placement.side_paths
        )
        return single_failures(job.run(situation.network, charges_of(situation.state)).warnings)

    before, after = fatal_to(move.old.placement), fatal_to(new)
    if len(after) >= len(before):
        return None
    return new, f"Copies move, so that it outlasts the failure of {', '.join(sorted(before - after))}."
