"""Keeps some uncrossed switches for the deployments that are edited again and again.

With hundreds of tenants, not every copy can have a switch to itself. But a deployment that takes turns on a
few switches of its own is edited with no detour, and a few tenants make most of the edits.
"""

from tasuki.place.transit import backbone
from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.room import stale_switches
from tasuki.rollout.model.state import version_key
from tasuki.rollout.model.totals import owner_of
from tasuki.rollout.view.situation import Situation


def is_edited_often(situation: Situation, deployment: Deployment | None) -> bool:
    if deployment is None or deployment.version <= situation.policy.frequent_edits:
        return False
    number = deployment.version + 1 - situation.policy.frequent_edits
    version = situation.state.versions.get(version_key(deployment.id, number))
    return (
        version is not None and situation.now_s < version.acknowledged_s + situation.policy.frequent_within_s
    )


def kept_switches(situation: Situation) -> frozenset[str]:
    """Return the switches that hold only segments of deployments that are edited often, retired or not."""
    if not backbone(situation.network):
        return frozenset()
    state = situation.state
    editors = {name: each for name, each in state.deployments.items() if is_edited_often(situation, each)}
    hosts = (release.switches for each in editors.values() for release in state.releases_of(each))
    return frozenset(
        switch
        for switch in (stale_switches(state).union(*hosts) if editors else ())
        if all(owner_of(segment) in editors for segment in state.node(switch).segments)
    )
