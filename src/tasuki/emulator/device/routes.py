"""What a node checks of routes before it installs any. Each check raises `InputError`."""

import itertools
from collections.abc import Collection, Mapping

from tasuki.errors import InputError
from tasuki.fabric import TAG_BYTES, SwitchModel
from tasuki.forwarding import NodeRoutes, Run
from tasuki.wire.p4runtime.externs import Change, unpack

_TAGS = 1 << 8 * TAG_BYTES


def new_routes(change: Change, held: Mapping[int, NodeRoutes]) -> dict[int, NodeRoutes]:
    """A committed generation is left out: its edges belong to sessions that this node was no part of."""
    offered: list[NodeRoutes] = [unpack(encoded, NodeRoutes) for encoded in change.add_routes]
    return {
        routes.generation: routes
        for routes in offered
        if routes.generation not in held
        and routes.generation not in change.commits.get(routes.deployment, ())
    }


def check_shape(node: str, neighbours: Collection[str], routes: NodeRoutes) -> None:
    """All that the routes name exists."""
    hops = {hop for entry in routes.entries for way in entry.ways.values() for hop in way}
    targets = {hop.node for hop in hops}
    sources = {source for entry in routes.entries for source in entry.sources}
    runs = {entry.action.segment for entry in routes.entries if isinstance(entry.action, Run)}
    place = f"Generation {routes.generation}"
    if strangers := (targets | sources).difference(neighbours):
        raise InputError(f"{place} names {min(strangers)}, which is no neighbour of {node}.")
    if untagged := (targets | {node}).difference(routes.first_tags):
        raise InputError(f"{place} has no first tag for {min(untagged)}.")
    if not all(0 <= routes.first_tags[hop.node] + hop.entry < _TAGS for hop in hops):
        raise InputError(f"{place} sends a tag that does not fit {TAG_BYTES} bytes.")
    if unbound := runs.difference(routes.bindings):
        raise InputError(f"{place} runs segment {min(unbound)}, and binds nothing to it.")


def check_room(node: str, model: SwitchModel | None, held: Collection[NodeRoutes]) -> None:
    """The generations fit the node together."""
    needed = sum(len(routes.entries) for routes in held)
    if model is not None and needed > model.route_entries:
        raise InputError(f"The routes need {needed} entries, and {node} has {model.route_entries}.")
    spans = sorted((routes.first_tags[node], len(routes.entries)) for routes in held if routes.entries)
    bounds = [0, *itertools.chain.from_iterable((first, first + size) for first, size in spans), _TAGS]
    if bounds != sorted(bounds):
        raise InputError(f"The tags of {node}'s routes overlap, or do not fit {TAG_BYTES} bytes.")
