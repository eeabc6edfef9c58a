"""Gives a deployment another release, by way of the gate, or notes why it cannot have one."""

from dataclasses import replace

from tasuki.errors import ConflictError
from tasuki.fabric import Fabric, Reason, Refusal
from tasuki.place import Chain, Placed, Placement, gate, room_faults
from tasuki.rollout.model.deployment_records import (
    Build,
    Deployment,
    Release,
)
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.model.obstacles import Obstacle
from tasuki.rollout.model.plans import plans_of, users_of_releases
from tasuki.rollout.model.state import State
from tasuki.rollout.model.vni_transfers import note_owner
from tasuki.rollout.view.occupancies import occupancy_on
from tasuki.rollout.view.situation import Situation


def placed(release: Release | None) -> Placed | None:
    return release.placed if release else None


def retarget(
    situation: Situation,
    deployment: Deployment,
    version: int,
    build: Build,
    placement: Placement,
    *,
    is_held: bool = False,
) -> tuple[Reason, ...]:
    """A version that a pause holds back must leave the release that serves as it is."""
    state = situation.state
    target = state.release(deployment.target)
    must_stay = is_held and deployment.target == deployment.serving
    if target and not must_stay and is_indistinguishable(target, build, placement):
        # Nothing that a switch could tell apart has changed, so no switch hears of it.
        state.releases[target.serial] = replace(target, version=version, build=build)
        return ()
    release = Release(state.next_serial(), version, build, placement, situation.now_s)
    reasons = _faults(situation, deployment, release, after=state.release(deployment.serving))
    if target and target.placed == release.placed:
        # It takes over the target's room. That may look overfull by now: others' repairs crowd in on links,
        # and a deployment that replaces its copies in turns is charged for both versions.
        room = "link_capacity", "route_entries", "stages"
        reasons = tuple(each for each in reasons if each.code not in room)
    if reasons:
        return reasons
    state.releases[release.serial] = release
    note_owner(state, deployment.id, release)
    situation.update_deployment(deployment, target=release.serial, interim=None)
    return ()


def is_indistinguishable(release: Release, build: Build, placement: Placement) -> bool:
    has_same_entries = (release.build.banks, release.build.lineage) == (build.banks, build.lineage)
    has_same_code = (release.build.compiler, release.chain) == (build.compiler, build.chain)
    has_same_counts = release.build.counter_epoch == build.counter_epoch
    return has_same_entries and has_same_code and has_same_counts and release.placement == placement


def _faults(
    situation: Situation,
    deployment: Deployment,
    release: Release,
    *,
    after: Release | None,
    is_stored: bool = False,
) -> tuple[Reason, ...]:
    others = occupancy_on(situation, release.switches, besides=deployment.id)
    passed_on = _fabrics_passed_on(*release.placed, after)
    if any(each is situation.fabric for each in passed_on):
        return room_faults(situation.fabric, *release.placed, others, placed(after))
    faults = gate(situation.fabric, *release.placed, others, serving=placed(after), is_stored=is_stored)
    if not (faults or is_stored):
        passed_on.append(situation.fabric)
    return faults


@cached_while_alive
def _fabrics_passed_on(_chain: Chain, _placement: Placement, _after: Release | None) -> list[Fabric]:
    """A placement meets the gate twice. All that can have changed the second time is the room."""
    return []


def rearrange(
    given: Situation, old: Release, build: Build, placement: Placement, why: str
) -> State | Refusal:
    """Run the same version from other switches, or from a better split."""
    situation = given.draft()
    state = situation.state
    deployment = _owner(situation, old)
    is_needlessly_split = build != old.build and not old.build.is_outdated
    if deployment is None or (old.serial != deployment.target and is_needlessly_split):
        raise ConflictError(f"{old.chain.name} changed while it was being placed again.")
    if reasons := lowers_the_mtu(old, build, situation.fabric.mtu_bytes):
        return Obstacle(reasons)
    if is_indistinguishable(old, build, placement):
        return Obstacle((Reason("rollout", "Its rollout is obstructed, and no other placement was found."),))
    is_target = old.serial == deployment.target
    if reasons := (retarget if is_target else _set_interim)(
        situation, deployment, old.version, build, placement
    ):
        return Refusal(reasons)
    situation.update_deployment(deployment, stuck=(), stuck_release=None)
    situation.record("rearranged", why, deployment=deployment.id, version=old.version)
    return state


def lowers_the_mtu(old: Release, build: Build, mtu_bytes: int) -> tuple[Reason, ...]:
    """Say why another split may not replace a release of the same version, if it takes shorter frames.

    Hosts size their frames by what the release takes now, and nothing would tell them. But a frame that is
    too big is counted and answered with ICMP, which is better than mishandling it.
    """
    before, after = (chain.tenant_mtu_bytes(mtu_bytes) for chain in (old.chain, build.chain))
    if after >= before or (old.build.is_wrong and not build.is_outdated):
        return ()
    remedy = "Lower its hosts' MTU, and apply the deployment again."
    if build.chain.limits_frames(mtu_bytes):
        message = f"The new split takes frames of {after} bytes, and version {old.version} takes {before}."
        return (Reason("mtu", message, before, after, remedy=remedy),)
    needed, allowed = build.chain.metadata_bytes, old.chain.metadata_bytes
    message = (
        f"The new split adds {needed} bytes, and version {old.version} adds {allowed}."
        " Its full frames would be dropped."
    )
    return (Reason("metadata_budget", message, needed, allowed, remedy=remedy),)


def _set_interim(
    situation: Situation, deployment: Deployment, version: int, build: Build, placement: Placement
) -> tuple[Reason, ...]:
    """Move the version that serves. The version that is held back must still be able to take over."""
    state = situation.state
    interim = Release(state.next_serial(), version, build, placement, situation.now_s)
    for before, release in (
        (state.release(deployment.serving), interim),
        (interim, state.target(deployment)),
    ):
        if reasons := _faults(situation, deployment, release, after=before, is_stored=release is not interim):
            return reasons
    state.releases[interim.serial] = interim
    situation.update_deployment(deployment, interim=interim.serial)
    return ()


def _owner(situation: Situation, release: Release) -> Deployment | None:
    """Find the deployment of a release that may still be moved, and is of the same version."""
    state = situation.state
    for name in users_of_releases(plans_of(state)).get(release.serial, ()):
        deployment = state.deployments[name]
        movable = [state.release(deployment.target), state.next_release(deployment)]
        is_serving = release.serial == deployment.serving and deployment.target is not None
        if is_serving and deployment.interim is None and must_leave(situation, deployment):
            movable.append(state.release(deployment.serving))
        for found in movable:
            if found and (found.serial, found.version) == (release.serial, release.version):
                return deployment
    return None


def must_leave(situation: Situation, deployment: Deployment) -> bool:
    """Say whether the release that serves has copies on switches that are long dead, or asked for."""
    serving = situation.state.release(deployment.serving)
    return serving is not None and not serving.switches.isdisjoint(situation.switches_to_avoid())


def is_leaving(situation: Situation, name: str) -> bool:
    """Say whether the version that serves is on its way off such switches, ahead of a later version.

    Nothing that its tenant does may cancel that move, or a tenant could hold a drain for ever.
    """
    deployment = situation.state.named(name)
    if deployment is None or deployment.interim in (None, deployment.serving):
        return False
    return deployment.stuck_release != deployment.interim and must_leave(situation, deployment)


def note_stuck(given: Situation, old: Release, refusal: Refusal) -> State:
    """Report why a release cannot move. Drains then go ahead without waiting for it."""
    situation = given.draft()
    if deployment := _owner(situation, old):
        situation.update_deployment(deployment, stuck=refusal.reasons, stuck_release=old.serial)
    return situation.state


def note_outdated(given: Situation, old: Release, refusal: Refusal) -> State:
    """Report why an earlier compiler's split could not be replaced. One known to be wrong stops serving."""
    situation = given.draft()
    if deployment := _owner(situation, old):
        fate = "which may treat some packets wrongly"
        if old.build.is_wrong:
            fate = "which is known to be wrong, so its packets are dropped"
            situation.update_deployment(deployment, lacks_a_sound_split=True)
        message = (
            f"Version {old.version} of {deployment.name} keeps a split of an earlier compiler, {fate}."
            f" {refusal.reasons[0].message} {refusal.reasons[0].remedy or ''}"
        )
        situation.record("outdated", message.strip(), deployment=deployment.id, version=old.version)
    return situation.state
