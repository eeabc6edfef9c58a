"""The last resort on a full fabric: each new segment takes the hosts of one that retires.

One of a retiring segment's hosts is loaded before the flip and the others after it, and no switch may be
loaded in both turns. That is a colouring of the hosts in two colours, which choosing one copy at a time
can miss.
"""

from collections.abc import Sequence

import rustworkx

from tasuki.place.hosts.room import HostRoom, Site
from tasuki.place.model import Copies, Copy


def succeed_in_turns(site: Site, room: HostRoom, kept: Sequence[Sequence[Copy]]) -> Copies | None:
    """Completes each segment's copies, given those that are `kept`, which `room` has taken already."""
    vacated = [sorted(hosts) for name, hosts in site.serving_hosts.items() if name in site.retiring]
    copies = [list(row) for row in kept]
    new = [index for index, row in enumerate(copies) if not row]
    if len(new) > len(vacated):
        return None
    vacated = vacated[: len(new)]
    early = _first_turn(site, vacated)
    if early is None:
        return None
    for late in (False, True):
        for index, hosts in zip(new, vacated, strict=True):
            segment = site.chain.segments[index]
            in_this_turn = [host for host in hosts if (host in early) != late]
            for switch in in_this_turn:
                copy = room.offer(segment, switch, may_be_late=late, may_evict=True)
                if copy is None:
                    return None
                room.take(segment, copy)
                copies[index].append(copy)
    if any(len(row) < site.chain.service.copies for row in copies):
        return None
    return tuple(tuple(row) for row in copies)


def _first_turn(site: Site, vacated: Sequence[Sequence[str]]) -> set[str] | None:
    """Picks switches that include just one of the first two hosts of each segment, if all can be loaded."""
    rows = [[site.network.index[host] for host in hosts] for hosts in vacated]
    if not rows or not all(len(row) > 1 and site.open[row].all() for row in rows):
        return None
    graph: rustworkx.PyGraph[None, None] = rustworkx.PyGraph()
    graph.extend_from_edge_list([(row[0], row[1]) for row in rows])
    colours = rustworkx.two_color(graph)
    if colours is None:
        return None
    return {site.network.switches[host] for row in rows for host in row[:2] if colours[host]}
