"""Validates routes on a node before they are installed, so that bad routes change nothing."""

from collections.abc import Container, Iterator
from itertools import chain

from tasuki.errors import InputError
from tasuki.forwarding.entries import Deliver, Ingress, Resume, Run
from tasuki.forwarding.node import NodeRoutes
from tasuki.forwarding.packets import GROUPS, TAGS


def check_routes(routes: NodeRoutes, node: str, neighbours: Container[str]) -> None:
    for fault in _faults(routes, node, neighbours):
        raise _error(routes, node, fault)


def check_tags_are_free(routes: NodeRoutes, node: str, used_tags: Container[int]) -> None:
    first = routes.first_tags.get(node, 0)
    for tag in filter(used_tags.__contains__, range(first, first + len(routes.entries))):
        raise _error(routes, node, f"cannot have tag {tag}")


def _error(routes: NodeRoutes, node: str, fault: str) -> InputError:
    return InputError(f"Generation {routes.generation} of {routes.deployment} on {node} {fault}.")


def _faults(routes: NodeRoutes, node: str, neighbours: Container[str]) -> Iterator[str]:
    ports = {port.port for port in routes.ports}
    for tag, entry in enumerate(routes.entries, routes.first_tags.get(node, TAGS)):
        if not 0 <= tag < TAGS:
            yield f"cannot have tag {tag}"
        if isinstance(entry.action, Run) and entry.action.segment not in routes.bindings:
            yield f"has no binding for segment {entry.action.segment}"
        if isinstance(entry.action, Ingress | Deliver) and entry.action.port not in ports:
            yield f"does not have port {entry.action.port}"
        if isinstance(resume := entry.action, Resume) and (
            resume.generation >= routes.generation or resume.entry < 0
        ):
            yield f"cannot resume entry {resume.entry} of generation {resume.generation}"
    for source in dict.fromkeys(chain.from_iterable(entry.sources for entry in routes.entries)):
        if source not in neighbours:
            yield f"hears from {source}, which is no neighbour"
    for group in dict.fromkeys(chain.from_iterable(entry.groups for entry in routes.entries)):
        if not 0 <= group < GROUPS:
            yield f"cannot have group {group}"
    groups = dict.fromkeys(chain.from_iterable(entry.groups.values() for entry in routes.entries))
    for hop in chain.from_iterable(groups):
        if hop.node not in neighbours:
            yield f"sends to {hop.node}, which is no neighbour"
        if not 0 <= routes.first_tags.get(hop.node, TAGS) + hop.entry < TAGS:
            yield f"has no tag for entry {hop.entry} of {hop.node}"
