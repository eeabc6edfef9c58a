"""Where a version's time went, from the arrival of its request until it was live.

The moments are stored with the version, by writes that happen anyway, so they outlast a change of leader.
"""

from collections.abc import Collection
from dataclasses import replace

from tasuki.rollout.model.deployment_records import Version
from tasuki.rollout.model.plans import plans_of, users_of_releases
from tasuki.rollout.model.room import releases_by_host
from tasuki.rollout.model.state import version_key
from tasuki.rollout.view.situation import Situation

PHASES = ("read", "split", "place", "drain", "reprogram", "install", "flip")


def phases_of(version: Version) -> dict[str, float]:
    """Return the seconds of each phase that has ended, in order. They add up to the whole wait."""
    if version.arrived_s is None:
        return {}
    ends_s = (
        version.read_s,
        version.split_s,
        min(version.acknowledged_s, version.loading_s or version.acknowledged_s),
        version.loading_s,
        version.routed_s,
        version.flipped_s,
        version.live_s,
    )
    phases, began_s = {}, version.arrived_s
    for number, (phase, end_s) in enumerate(zip(PHASES, ends_s, strict=True)):
        if end_s is not None:
            phases[phase] = max(0.0, end_s - began_s)
            began_s += phases[phase]
        elif any(ends_s[number:]):
            phases[phase] = 0.0  # The phase was not needed.
    return phases


def note_moments(situation: Situation, deployment: str, number: int, **moments_s: float) -> None:
    """Note when a version first came so far. Repairs after it has gone live are not its rollout."""
    key = version_key(deployment, number)
    version = situation.state.versions.get(key)
    if version and version.live_s is None:
        new = {name: at_s for name, at_s in moments_s.items() if getattr(version, name) is None}
        situation.state.versions[key] = replace(version, **new)  # type: ignore[arg-type]


def note_detour(situation: Situation, detoured: str, switches: Collection[str]) -> None:
    """Charge a deployment's detour to the other deployments' versions that are waiting for these switches."""
    state = situation.state
    by_host, users = releases_by_host(state.releases), users_of_releases(plans_of(state))
    names = {name for switch in switches for each in by_host.get(switch, ()) for name in users.get(each, ())}
    for deployment in map(state.deployments.__getitem__, sorted(names)):
        coming = state.next_release(deployment)
        if coming is None or deployment.id == detoured or not state.awaits_flip(deployment):
            continue
        key = version_key(deployment.id, coming.version)
        for segment, copy in coming.copies():
            is_awaited = copy.switch in switches and segment.id not in situation.loaded(copy.switch)
            if is_awaited and (version := state.versions.get(key)):
                state.versions[key] = replace(version, detoured=version.detoured | {detoured})
