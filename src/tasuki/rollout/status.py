"""How far a rollout or a maintenance has come, and what it is waiting for."""

from dataclasses import dataclass
from typing import Literal

from tasuki.fabric import Reason
from tasuki.rollout.facts.room import copies_of
from tasuki.rollout.facts.situation import Situation
from tasuki.rollout.facts.state import Deployment, Duty, Maintenance, Release


@dataclass(frozen=True, slots=True)
class MaintenanceProgress:
    state: Literal["draining", "ready", "blocked"]
    drained: tuple[str, ...]
    blocked: dict[str, tuple[Reason, ...]]


def maintenance_progress(situation: Situation, request: Maintenance) -> MaintenanceProgress:
    """It is `blocked` once all that can be granted has been. Blocked switches are still tried again."""
    nodes = {switch: situation.state.node(switch) for switch in request.switches}
    drained = tuple(switch for switch, node in nodes.items() if node.duty is Duty.OUT)
    blocked = {
        switch: node.blocked
        for switch, node in nodes.items()
        if node.blocked and node.duty is Duty.IN and not (request.allow_drops and _only_drops(node.blocked))
    }
    if len(drained) == len(nodes):
        return MaintenanceProgress("ready", drained, {})
    return MaintenanceProgress(
        "blocked" if len(drained) + len(blocked) == len(nodes) else "draining", drained, blocked
    )


def _only_drops(reasons: tuple[Reason, ...]) -> bool:
    return all(reason.code in ("no_path", "copies") for reason in reasons)


def hosts_of(situation: Situation, deployment: Deployment) -> list[str]:
    """Every switch that could run a part of the deployment for a packet that enters now."""
    release = situation.state.release(deployment.target if deployment.serving is None else deployment.serving)
    return sorted({copy.switch for _, _, copy in copies_of(release)}) if release else []


def waiting_for(situation: Situation, deployment: Deployment, *, naming_others: bool = True) -> str | None:
    """None once the latest version is live on all its copies. What blocks a drain may be another tenant."""
    target = situation.state.release(deployment.target)
    if target is None:
        return "its routes to close"
    if situation.state.is_held(deployment):
        return "someone to resume it"
    if lacking := _lacking(situation, target, naming_others=naming_others):
        return lacking
    if situation.state.pending(deployment.id):
        return "its routes to be installed"
    if deployment.serving != deployment.target:
        closing = len(situation.state.generations_of(deployment.id)) > 1
        return "earlier routes to close" if closing else "a path with room for all its flows"
    return None if deployment.live_version == deployment.version else "every ingress to flip"


def _lacking(situation: Situation, target: Release, *, naming_others: bool) -> str | None:
    groups: dict[str, set[str]] = {}
    for segment, _, copy in copies_of(target):
        node = situation.state.node(copy.switch)
        if not situation.up(copy.switch):
            groups.setdefault("to come back", set()).add(copy.switch)
        elif segment.id not in situation.loaded(copy.switch):
            what = "to be reprogrammed" if node.duty is Duty.LOADING else "to drain"
            why = f" ({node.blocked[0].message})" if node.blocked and naming_others else ""
            groups.setdefault(what + why, set()).add(copy.switch)
    return "; ".join(f"{', '.join(sorted(switches))} {what}" for what, switches in groups.items()) or None
