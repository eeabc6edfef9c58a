"""Whether a deployment carries its traffic, and whether it would outlast the failures that it was placed for.

The status, the list, the metrics and the alerts all show this one verdict.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import permutations
from typing import Literal

from tasuki.fabric import Reason
from tasuki.place import SINGLE_FAILURE, Routing, single_failures
from tasuki.place.routes.reasons import subject_of_pair
from tasuki.rollout.model.deployment_records import Deployment, Release
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import cached_while_alive
from tasuki.rollout.operations.status import lost_copies
from tasuki.rollout.view.situation import Situation

Grade = Literal["healthy", "degraded", "down"]


@dataclass(frozen=True, slots=True)
class Health:
    grade: Grade
    reasons: tuple[Reason, ...] = ()


def health_of(situation: Situation, deployment: Deployment) -> Health:
    """A deployment is down if none of its flows has a path, and degraded if it has any lesser flaw.

    An edit is no flaw, and nor is a detour that has backups of its own.
    """
    current = situation.state.current(deployment.id)
    release = situation.state.release(current.release) if current else None
    if current is None or release is None or deployment.is_interrupted:
        code = "stopped" if situation.state.stop else "not_serving"
        why = "the cluster is stopped" if situation.state.stop else "its routes are not installed yet"
        return Health("down", (Reason(code, f"{deployment.name} carries no traffic: {why}."),))
    reasons = tuple(_flaws(situation, deployment, release, current))
    if current.routing.stranded and _strands_every_flow(release, current.routing):
        return Health("down", reasons)
    return Health("degraded" if reasons else "healthy", reasons)


@cached_while_alive
def _strands_every_flow(release: Release, routing: Routing) -> bool:
    return _flows(release) <= {each.subjects[0] for each in routing.stranded if not each.subjects[1:]}


def _flows(release: Release) -> set[str]:
    """Name the pairs of ports in the demand. With no demand, any two ports count, or else the only one."""
    service = release.chain.service
    ports = [port.port for port in service.host_ports]
    pairs = [(each.from_port, each.to_port) for each in service.demand] or list(permutations(ports, 2))
    return {subject_of_pair(release.chain, *pair) for pair in pairs or [(port, port) for port in ports]}


def _flaws(
    situation: Situation, deployment: Deployment, release: Release, current: Generation
) -> Iterator[Reason]:
    name = deployment.name
    if pairs := len(current.routing.stranded):
        yield Reason(
            "no_path", f"{name} has no path for {pairs} {'pair' if pairs == 1 else 'pairs'} of ports."
        )
    if lost := lost_copies(situation, deployment):
        yield Reason("lost_copies", f"{name} has lost {lost} {'copy' if lost == 1 else 'copies'}.")
    if any(each.code == "link_capacity" for each in current.routing.warnings):
        yield Reason("link_capacity", f"A detour of {name} overloads a link.")
    # A machine or a domain that even its placement needs is a trait of the fabric, and only a warning.
    accepted = {
        each for each in single_failures(release.placement.warnings) if not each.startswith("switch ")
    }
    if fatal := sorted(single_failures(current.routing.warnings) - accepted):
        message = f"Flows of {name} would stop if any one of these failed: {', '.join(fatal)}."
        yield Reason(SINGLE_FAILURE, message, subjects=tuple(fatal))
