"""The last resort on a full fabric: each new segment takes the hosts of one that retires.

One of a retiring segment's hosts is loaded before the flip and the others after it, and no switch may be
loaded in both turns. That is a colouring of the hosts in two colours, which choosing one copy at a time
can miss.
"""

from collections.abc import Sequence

import rustworkx

from tasuki.place.hosts.room import Room, Site
from tasuki.place.model import Chain, Copy


def succeed_in_turns(
    site: Site, room: Room, chain: Chain, kept: Sequence[Sequence[Copy]]
) -> tuple[tuple[Copy, ...], ...] | None:
    """Each segment's copies, given those that are `kept`, which `room` has taken already."""
    vacated = [sorted(hosts) for name, hosts in site.serving_hosts.items() if name in site.retiring]
    copies = [list(row) for row in kept]
    new = [(segment, row) for segment, row in zip(chain.segments, copies, strict=True) if not row]
    if len(new) > len(vacated) or (early := _first_turn(site, vacated[: len(new)])) is None:
        return None
    for late in (False, True):
        for (segment, row), hosts in zip(new, vacated, strict=False):
            for switch in (host for host in hosts if (host not in early) == late):
                if not (copy := room.offer(segment, switch, may_be_late=late, may_evict=True)):
                    return None
                room.take(segment, copy)
                row.append(copy)
    return tuple(map(tuple, copies)) if min(map(len, copies)) >= chain.service.copies else None


def _first_turn(site: Site, vacated: Sequence[Sequence[str]]) -> set[str] | None:
    """Switches that include just one of each row's first two, if there are such and all can be loaded."""
    rows = [[site.network.index[host] for host in hosts] for hosts in vacated]
    if not rows or not all(len(row) > 1 and site.open[row].all() for row in rows):
        return None
    graph: rustworkx.PyGraph[None, None] = rustworkx.PyGraph()
    graph.extend_from_edge_list([(row[0], row[1]) for row in rows])
    if (colours := rustworkx.two_color(graph)) is None:
        return None
    return {site.network.switches[host] for row in rows for host in row[:2] if colours[host]}
