"""Finds the routes by which a generation takes buffered packets off draining switches, to wait elsewhere.

`place/routes/pickups.py` lays them. Each is a `Resume` and then `Forward` entries that carry nothing else.
The last of those has no hop, or leads to a silent rack's `Deliver` for resumed packets.
"""

from typing import NamedTuple

from tasuki.forwarding import Deliver, Forward, NextHop, Resume
from tasuki.place import Routing
from tasuki.rollout.model.generation_records import Generation
from tasuki.rollout.model.indexed import cached_while_alive


class Relocation(NamedTuple):
    """The `entries` lead from that of the `resume` to the one at which the packets wait."""

    resume: Resume
    entries: tuple[NextHop, ...]


@cached_while_alive
def relocations(routing: Routing) -> tuple[Relocation, ...]:
    found = []
    for node, entries in routing.entries.items():
        for index, entry in enumerate(entries):
            if (
                isinstance(entry.action, Resume)
                and len(way := _way_to_a_wait(routing, NextHop(node, index))) > 1
            ):
                found.append(Relocation(entry.action, way))
    return tuple(found)


def _way_to_a_wait(routing: Routing, start: NextHop) -> tuple[NextHop, ...]:
    way = [start]
    while hops := routing.entries[way[-1].node][way[-1].entry].groups.get(0):
        if hops[0].node not in routing.entries:  # The node has been retired.
            return ()
        action = routing.entries[hops[0].node][hops[0].entry].action
        if not isinstance(action, Forward):
            return tuple(way) if isinstance(action, Deliver) and action.resumes else ()
        way.append(hops[0])
    return tuple(way)


def relocating_entries(routing: Routing, node: str) -> frozenset[int]:
    return frozenset(hop.entry for each in relocations(routing) for hop in each.entries if hop.node == node)


def nodes_with_long_waits(generation: Generation) -> set[str]:
    """Return the nodes on which packets may wait for silent nodes. To drain one takes new routes."""
    nodes = {wait.node for wait in generation.silent_waits}
    for rack in generation.invited - generation.gone_endpoints:
        nodes.update(*(entry.sources for entry in generation.routing.entries.get(rack, ())))
    return nodes
