"""Moves copies apart when a failure of one machine or domain would stop a deployment, and need not.

Copies end up together if they were placed while a machine was away or full, or before domains were renamed.
Each move leaves fewer such failures than there were, so the moves come to an end.
"""

from collections.abc import Hashable

from tasuki.place import Outage, Placement, single_failures
from tasuki.rollout.admitting.place_jobs import Move, place_move
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.room import charges_of
from tasuki.rollout.view.route_jobs import RouteJob
from tasuki.rollout.view.situation import Situation


def exposed_release(situation: Situation, deployment: Deployment) -> Release | None:
    """Return the release that serves, if it is at rest and its copies may fail together."""
    current = situation.state.current(deployment.id)
    if current is None or deployment.paused or current.release != deployment.target:
        return None
    labels = single_failures(current.routing.warnings)
    if all(label.startswith("switch ") for label in labels) and not current.routing.cells_only:
        return None
    is_at_rest = not situation.reprogramming() and current.missing <= situation.switches_to_avoid()
    return situation.state.release(current.release) if is_at_rest else None


def prospects(situation: Situation, release: Release) -> Hashable:
    """Sum up what must change before another search for a safer placement could succeed."""
    return release.serial, situation.hindrances()


def find_safer(name: str, move: Move, situation: Situation) -> tuple[Placement, str] | None:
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
