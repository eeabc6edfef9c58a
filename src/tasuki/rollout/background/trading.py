"""Swaps a paused version's room with the serving version's room on failed switches.

That is for a deployment that has lost every copy of a segment, on a fabric with no other room. The paused
version can still finish, since a switch that is down counts as one that will return. If it is resumed before
then, it is placed again like any other.

Only the paused version moves here. The serving version is then rebuilt as usual, and every state between is
sound.
"""

from dataclasses import replace

from tasuki.errors import ConflictError
from tasuki.fabric import Refusal
from tasuki.place import Placement, gate
from tasuki.rollout.admitting.place_jobs import ReleaseMove, place_job
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.model.state import State
from tasuki.rollout.rehearsing import rehearsal
from tasuki.rollout.routing import rest
from tasuki.rollout.view.occupancies import occupancy_on
from tasuki.rollout.view.situation import Situation


def is_worth_trying(situation: Situation, deployment: Deployment, move: ReleaseMove) -> bool:
    """Say whether this is the move of a paused deployment that carries no packet for lack of a copy."""
    if not (deployment.paused and move.successor and move.old.serial == deployment.serving):
        return False
    if move.successor.serial not in situation.state.releases:
        return False  # An edit or a deletion has come while the move was being tried.
    down = situation.observed.down
    return any(all(copy.switch in down for copy in copies) for copies in move.old.placement.copies)


def find(
    deployment: Deployment, move: ReleaseMove, paused: Release, situation: Situation
) -> Placement | None:
    """Place the paused release after a rebuilt release that was placed without regard to it."""
    job = replace(place_job(situation, deployment.id, move.old.chain, move), successor=None)
    rebuilt = job.run(situation.network)
    if isinstance(rebuilt, Refusal):
        return None
    requested = situation.state.requested()
    failed = move.old.switches.intersection(situation.observed.down) - requested
    placement = replace(
        job,
        chain=paused.chain,
        occupancy=replace(job.occupancy, pinned=job.occupancy.pinned - failed),
        previous=None,
        serving=(move.old.chain, rebuilt),
        avoid=job.avoid - failed,
    ).run(situation.network)
    if isinstance(placement, Refusal) or placement == paused.placement:
        return None
    placement = _evicting(placement, move.old, failed)

    before = situation.draft()
    rest.suppose_moved(before, deployment, move.old, replace(move.old, placement=rebuilt))
    after = before.draft()
    release = _retarget(after, deployment, paused, placement)
    verdict = rehearsal.rehearse(before, after, after.state.deployments[deployment.id], release, is_edit=True)
    return None if isinstance(verdict, Obstacle) else placement


def _evicting(placement: Placement, serving: Release, failed: frozenset[str]) -> Placement:
    """Have the copies on failed switches replace the serving ones, which may return before a rebuild."""
    rows = []
    for copies in placement.copies:
        row = []
        for copy in copies:
            lost = {segment.id for segment, old in serving.copies() if old.switch == copy.switch}
            row.append(replace(copy, evicts=copy.evicts | lost) if copy.switch in failed else copy)
        rows.append(tuple(row))
    return replace(placement, copies=tuple(rows))


def decide(
    deployment: Deployment, paused: Release, placement: Placement, given: Situation
) -> State | Refusal:
    """Store the paused release's new placement, unless its room has been taken meanwhile."""
    latest = given.state.deployments.get(deployment.id)
    is_as_it_was = latest and latest.paused and (latest.serving, latest.interim) == (deployment.serving, None)
    if not (latest and is_as_it_was and given.state.release(latest.target) is paused):
        raise ConflictError(f"{deployment.name} changed while it was being placed again.")
    situation = given.draft()
    release = _retarget(situation, deployment, paused, placement)
    serving = situation.state.release(deployment.serving)
    others = occupancy_on(situation, release.switches, besides=deployment.id)
    reasons = gate(situation.fabric, *release.placed, others, serving=serving.placed if serving else None)
    # That the serving version would lack a copy is true already, and the rebuilt one has been checked.
    if reasons := tuple(reason for reason in reasons if reason.code != "copies"):
        return Refusal(reasons)
    message = "It gives its room to the version that serves, and waits for the switches that have failed."
    situation.record("rearranged", message, deployment=deployment.id, version=paused.version)
    return situation.state


def _retarget(draft: Situation, deployment: Deployment, paused: Release, placement: Placement) -> Release:
    release = Release(draft.state.next_serial(), paused.version, paused.build, placement, draft.now_s)
    draft.state.releases[release.serial] = release
    draft.update_deployment(deployment, target=release.serial)
    return release
