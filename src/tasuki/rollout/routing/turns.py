"""Ranks the places where packets are buffered, so that a port can take each flow's oldest packets first.

A flow's packets in an older generation are older. Within a generation they follow one another along its
entries, so a place is ranked by its *height*, the longest way from it to a port. That does not depend on
which other places are known. Packets that were resumed before keep the turn that they had then, and are
ranked within it. A *turn* is the tuple of those numbers, and a lower one goes first.
"""

from collections.abc import Collection
from graphlib import TopologicalSorter

from tasuki.forwarding import UNRUN, NextHop, Turn
from tasuki.rollout.model.generation_records import Generation

_Place = tuple[str, int, int]
"""A node, one of its entries, and a next-hop group."""


def turns(generation: Generation, places: Collection[_Place]) -> dict[_Place, Turn]:
    entries = generation.routing.entries
    after: dict[_Place, list[_Place]] = {}
    ahead = list(places)
    while ahead:
        if (place := ahead.pop()) not in after:
            node, entry, group = place
            hops = [NextHop(node, entry)] if group == UNRUN else entries[node][entry].groups.get(group, ())
            after[place] = [
                (hop.node, hop.entry, each)
                for hop in hops
                if hop.node in entries  # Otherwise it has been retired.
                for each in entries[hop.node][hop.entry].groups
            ]
            ahead += after[place]
    heights: dict[_Place, int] = {}
    for place in TopologicalSorter(after).static_order():
        heights[place] = max((heights[each] + 1 for each in after[place]), default=0)
    return {
        each: (*(entries[each[0]][each[1]].turn or [generation.number]), heights[each]) for each in places
    }
