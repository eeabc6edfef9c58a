"""Packs a chain into a crowded fabric with no regard to hops: the largest segment first, in the least room.

Where hosts are chosen along the route, an early segment may take the only switch that holds a later one.
"""

import numpy as np

from tasuki.place.hosts.room import HostRoom, Site
from tasuki.place.model import Chain, ChainSegment, Copy
from tasuki.place.network import Mask

_MOST_PACKINGS = 16


def largest_first(chain: Chain) -> list[int]:
    return sorted(
        range(len(chain.segments)), key=lambda index: -chain.segments[index].needs.totals().sram_blocks
    )


def take_best_fits(site: Site, room: HostRoom, segment: ChainSegment, usable: Mask, count: int) -> list[Copy]:
    """Books up to `count` new copies, each on the fullest switch. All but the first may be late."""
    fullness = np.where(usable, room.fullness(segment, evicting=True), np.inf)
    roomiest = np.argsort(fullness, kind="stable")[: min(_MOST_PACKINGS, (fullness <= 1).sum())]
    copies: list[Copy] = []
    for number in roomiest[::-1]:
        if len(copies) >= count:
            break
        if copy := room.offer(
            segment, site.network.switches[number], may_be_late=bool(copies), may_evict=True
        ):
            room.take(segment, copy)
            copies.append(copy)
    return copies
