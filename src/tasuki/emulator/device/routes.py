"""Which of a change's routes a node takes, and whether it has room for them."""

import itertools
from collections.abc import Collection, Mapping

from tasuki.errors import InputError
from tasuki.fabric import TAG_BYTES, SwitchModel
from tasuki.forwarding import NodeRoutes
from tasuki.forwarding.packets import TAGS
from tasuki.wire.p4runtime.externs import Change, unpack


def new_routes(change: Change, held: Mapping[int, NodeRoutes]) -> dict[int, NodeRoutes]:
    """A committed generation is left out: its edges belong to sessions that this node was no part of."""
    offered: list[NodeRoutes] = [unpack(encoded, NodeRoutes) for encoded in change.add_routes]
    return {
        routes.generation: routes
        for routes in offered
        if routes.generation not in held
        and routes.generation not in change.commits.get(routes.deployment, ())
    }


def check_room(node: str, model: SwitchModel | None, held: Collection[NodeRoutes]) -> None:
    """Raises `InputError` unless the generations fit the node together."""
    needed = sum(len(routes.entries) for routes in held)
    if model is not None and needed > model.route_entries:
        raise InputError(f"The routes need {needed} entries, and {node} has {model.route_entries}.")
    spans = sorted((routes.first_tags[node], len(routes.entries)) for routes in held if routes.entries)
    bounds = [0, *itertools.chain.from_iterable((first, first + size) for first, size in spans), TAGS]
    if bounds != sorted(bounds):
        raise InputError(f"The tags of {node}'s routes overlap, or do not fit {TAG_BYTES} bytes.")
