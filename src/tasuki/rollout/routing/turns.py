"""Ranks the places where packets are buffered, so that a port can take each flow's oldest packets first.

A flow's packets in an older generation are older. Within a generation they follow one another along its
entries, so a place is ranked by its *height*, the longest way from it to a port. That does not depend on
which other places are known. Packets that were resumed before keep the turn that they had then, and are
ranked within it. A *turn* is the tuple of those numbers, and a lower one goes first.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import chain

from tasuki.forwarding import UNRUN, NextHop, RouteEntry, Turn
from tasuki.rollout.model.generation_records import Generation

_Place = tuple[str, int, int]
"""A node, one of its entries, and a next-hop group."""


def turns(generation: Generation, places: Collection[_Place]) -> dict[_Place, Turn]:
    entries, ranked = generation.routing.entries, {}
    lengths: dict[NextHop, int] = {}
    for node, entry, group in places:
        hops = [NextHop(node, entry)] if group == UNRUN else entries[node][entry].groups.get(group, ())
        _measure(entries, hops, lengths)
        height = max(map(lengths.__getitem__, hops), default=0)
        ranked[node, entry, group] = (*(entries[node][entry].turn or [generation.number]), height)
    return ranked


def _measure(
    entries: Mapping[str, Sequence[RouteEntry]], starts: Iterable[NextHop], lengths: dict[NextHop, int]
) -> None:
    """Adds to `lengths` how many groups the longest way from an entry takes, for these and all after them.

    It goes by entries, since a last segment has a group for each pair of ports.
    """
    ahead = list(starts)
    while ahead:
        if (at := ahead.pop()) in lengths:
            continue
        groups = entries[at.node][at.entry].groups if at.node in entries else {}  # It may have been retired.
        onward = set(chain.from_iterable(groups.values()))
        if unmeasured := onward.difference(lengths):
            ahead += [at, *unmeasured]
        else:
            lengths[at] = bool(groups) + max(map(lengths.__getitem__, onward), default=0)
