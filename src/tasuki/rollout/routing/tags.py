"""Gives each generation a block of tags on each of its nodes. No two generations on a node share a tag."""

from collections.abc import Mapping
from typing import NamedTuple

from tasuki.fabric import Fabric, Reason, Refusal
from tasuki.forwarding.packets import TAGS
from tasuki.place import Routing, most_route_entries
from tasuki.rollout.model.deployment_records import Deployment
from tasuki.rollout.model.generation_records import Generation, Stage
from tasuki.rollout.model.indexed import Derived, IndexedTable, derived_by
from tasuki.rollout.model.state import State


class _Taken(NamedTuple):
    """`tags` has a bit for each tag that is in use on a node."""

    tags: int = 0
    entries: int = 0


_NOTHING = _Taken()


def allocate_tags(
    fabric: Fabric, state: State, deployment: Deployment, routing: Routing
) -> Mapping[str, int] | Refusal:
    """Find each node a block of free tags for its entries, and return the first tag of each block."""
    taken, replaced = _taken_by_node(state.generations), state.pending(deployment.id)
    first_tags, reasons = {}, []
    for node, entries in routing.entries.items():
        tags, used = taken.get(node, _NOTHING)
        if replaced and node in replaced.routing.entries:
            own = _taken_by(replaced, node)
            tags, used = tags - own.tags, used - own.entries
        count, free = len(entries), most_route_entries(fabric, node) - used
        first_tags[node] = _first_gap(tags, count)
        if count > free or first_tags[node] + count > TAGS:
            message = f"{deployment.name} needs {count} route entries on {node}, which has {free} free."
            reasons.append(Reason("route_entries", message, count, free, subjects=(node,)))
    return Refusal(tuple(reasons)) if reasons else first_tags


def _first_gap(tags: int, count: int) -> int:
    """Return the lowest bit at which `count` zeros begin."""
    starts, length = ~tags, 1
    while length < count:
        shift = min(length, count - length)
        starts, length = starts & starts >> shift, length + shift
    return (starts & -starts).bit_length() - 1


def _taken_by(generation: Generation, node: str) -> _Taken:
    """A closed generation keeps its tags until its counts are final, but has left most switches."""
    count = len(generation.routing.entries[node])
    has_left = generation.stage is Stage.CLOSED and node not in generation.unheard
    return _Taken((1 << count) - 1 << generation.first_tags[node], 0 if has_left else count)


def _update(taken: IndexedTable[str, _Taken], _: int, old: Generation | None, new: Generation | None) -> None:
    is_open = old and new and Stage.CLOSED not in (old.stage, new.stage)
    if old and new and is_open and old.routing is new.routing and old.first_tags is new.first_tags:
        return
    for sign, generation in ((-1, old), (1, new)):
        if generation:
            for node in generation.routing.entries:
                (tags, entries), own = taken.get(node, _NOTHING), _taken_by(generation, node)
                taken[node] = _Taken(tags + sign * own.tags, entries + sign * own.entries)


_taken_by_node: Derived[int, Generation, str, _Taken] = derived_by(_update)
