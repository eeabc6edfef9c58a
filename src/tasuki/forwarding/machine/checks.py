"""Validates routes on a node before they are installed, so that bad routes change nothing."""

from collections.abc import Container, Iterator

from tasuki.errors import InputError
from tasuki.forwarding.entries import Deliver, Ingress, Resume, Run
from tasuki.forwarding.node import NodeRoutes
from tasuki.forwarding.packets import GROUPS, TAGS


def check_routes(
    routes: NodeRoutes, node: str, neighbours: Container[str], used_tags: Container[int]
) -> None:
    for fault in _faults(routes, node, neighbours, used_tags):
        raise InputError(f"Generation {routes.generation} of {routes.deployment} on {node} {fault}.")


def _faults(routes: NodeRoutes, node: str, neighbours: Container[str], used: Container[int]) -> Iterator[str]:
    ports = {port.port for port in routes.ports}
    for tag, entry in enumerate(routes.entries, routes.first_tags.get(node, TAGS)):
        if tag in used or not 0 <= tag < TAGS:
            yield f"cannot have tag {tag}"
        if isinstance(entry.action, Run) and entry.action.segment not in routes.bindings:
            yield f"has no binding for segment {entry.action.segment}"
        if isinstance(entry.action, Ingress | Deliver) and entry.action.port not in ports:
            yield f"does not have port {entry.action.port}"
        if isinstance(resume := entry.action, Resume) and (
            resume.generation >= routes.generation or resume.entry < 0
        ):
            yield f"cannot resume entry {resume.entry} of generation {resume.generation}"
        yield from (f"hears from {s}, which is no neighbour" for s in entry.sources if s not in neighbours)
        yield from (f"cannot have group {group}" for group in entry.groups if not 0 <= group < GROUPS)
        for hop in (hop for group in entry.groups.values() for hop in group):
            if hop.node not in neighbours:
                yield f"sends to {hop.node}, which is no neighbour"
            if not 0 <= routes.first_tags.get(hop.node, TAGS) + hop.entry < TAGS:
                yield f"has no tag for entry {hop.entry} of {hop.node}"
