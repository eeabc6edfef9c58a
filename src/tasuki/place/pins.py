"""Keeps only copies from pinning so many switches that the fabric could no longer be changed.

A switch with a segment's only copy cannot be reprogrammed, so the rest of its room is lost until that copy
leaves. A **spare copy** ends the pin, and costs only the segment's own size. So a deployment with `copies: 1`
gets spare copies wherever its pins would leave too few switches *open* to reprogramming.
"""

from collections import defaultdict
from collections.abc import Collection, Container

import numpy as np

from tasuki.fabric import Fabric, StageUse
from tasuki.place.hosts import Chooser, HostRoom, Prices, Site, Tactics
from tasuki.place.model import Placed, Placement, each_copy
from tasuki.place.network import NetworkView
from tasuki.place.redundancy import only_copies
from tasuki.place.reserve import total
from tasuki.place.search import PlacingEffort
from tasuki.place.search.proposal import propose

_OPEN_SHARE = 1 / 3
"""The share of all switches that is kept open, where the other deployments need no more."""


def wasteful_pins(fabric: Fabric, placed: Placed, shared: Container[str]) -> set[str]:
    """Returns the pins that cost others more than their room: of `shared` or half-empty switches."""
    pins, uses = only_copies(*placed), defaultdict[str, list[StageUse]](list)
    for segment, copy in each_copy(placed):
        uses[copy.switch].append(segment.needs.totals())

    def is_half_empty(switch: str) -> bool:
        limits = fabric.switches[switch].model.totals
        return all(2 * used < limit for used, limit in zip(total(uses[switch]), limits, strict=True) if used)

    return {switch for switch in pins if switch in shared or is_half_empty(switch)}


def keeping_switches_open(
    site: Site, view: NetworkView, placement: Placement, effort: PlacingEffort
) -> Placement:
    """Adds spare copies in place of new wasteful pins that would leave too few switches open, if they fit."""
    service = site.chain.service
    if site.others.needed_open is None or service.copies > service.min_copies:
        return placement
    pins = {switch for switch in only_copies(site.chain, placement) if site.open[site.network.index[switch]]}
    if site.open.sum() - len(pins) >= max(
        site.others.needed_open, int(_OPEN_SHARE * site.programmable.sum())
    ):
        return placement
    pins &= wasteful_pins(site.network.fabric, (site.chain, placement), site.others.stages)
    segments = [
        index
        for index, row in enumerate(placement.copies)
        if len(row) <= service.min_copies and any(copy.switch in pins for copy in row)
    ]
    return with_spares(site, view, placement, segments, effort) or placement


def with_spares(
    site: Site, view: NetworkView, placement: Placement, segments: Collection[int], effort: PlacingEffort
) -> Placement | None:
    """Gives a further copy to each of these segments for which there is room. None if none gets one."""
    tactics = Tactics(tuple(np.zeros(len(site.network.switches)) for _ in placement.copies))
    chooser = Chooser(view, HostRoom(site), site.chain, Prices(site), placement.copies, tactics)
    copies = chooser.add_spares(segments)
    found = propose(site, view, copies, effort) if copies != placement.copies else None
    return found if isinstance(found, Placement) else None
