"""What a new copy on each switch costs everyone else, in hops of this deployment's traffic."""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from tasuki.place.hosts.room import Site
from tasuki.place.model import Chain, Placed
from tasuki.place.network import Vector
from tasuki.place.routes import Traffic

_HUB = 0.4
_IDLE = 0.3
_EMPTY = 0.6
_LAST_IDLE_IN_DOMAIN = 1.5
_LAST_IDLE = 10.0
_CROSSING_AT_FIRST = 0.1
_CROSSING_IN_AN_EDIT = 1.5
_CROSSING_IN_A_MOVE = 0.3
_IDLENESS_IN_A_MOVE = 0.1
_ONLY_UPLINK = 8.0
_CONGESTED = 3.0
_HEADROOM = 2.0


@dataclass(frozen=True, slots=True)
class Prices:
    """`hub` is the part of `base` that keeps well-connected switches for the chains that they shorten.

    Copies on both switches of one of the `busy_uplinks` could not be loaded in one wave.
    """

    base: Vector
    hub: Vector
    busy_uplinks: tuple[tuple[str, ...], ...]


def switch_prices(site: Site, chain: Chain, serving: Placed | None, *, loosely: bool) -> Prices:
    """A copy that moves `loosely` frees a switch for the one that it takes, and nobody waits for it."""
    network, fabric = site.network, site.network.fabric
    crossings = network.vector(site.occupancy.crossings)
    if serving:
        carrying = {switch for route in serving[1].routes if route.share for switch in route.path}
        crossings += network.mask(carrying.union(*site.serving_hosts.values()))
    spread = max(1, np.ptp(network.degree))
    hub = _HUB * (network.degree - network.degree.min()) / spread
    crossing = _CROSSING_IN_A_MOVE if loosely else _CROSSING_IN_AN_EDIT if serving else _CROSSING_AT_FIRST
    base = hub + crossing * np.sqrt(crossings)
    base += (_IDLENESS_IN_A_MOVE if loosely else 1) * _idleness(site) + _congestion(site, chain)

    own = {port.endpoint for port in chain.service.ports}
    uplinks = {
        name: tuple(s for s in e.switches if s not in site.avoid) for name, e in fabric.endpoints.items()
    }
    base += _ONLY_UPLINK * network.mask(switches[0] for switches in uplinks.values() if len(switches) == 1)
    crossed = site.occupancy.crossings.keys()
    busy = tuple(
        switches for name, switches in uplinks.items() if name in own or not crossed.isdisjoint(switches)
    )
    return Prices(base, hub, busy)


def _idleness(site: Site) -> Vector:
    """Sharing a switch is free. An idle one costs more as its domain, and the fabric, run out of them."""
    idle = site.programmable & (site.free == site.capacity).all(axis=1)
    domain = site.network.domain
    taken = 1 - np.bincount(domain, idle) / np.maximum(1, np.bincount(domain, site.programmable))
    taken_in_all = 1 - idle.sum() / max(1, site.programmable.sum())
    return np.asarray(
        idle * (_IDLE + _LAST_IDLE_IN_DOMAIN * taken[domain] ** 2 + _LAST_IDLE * taken_in_all**4)
        + _EMPTY * _needlessly_empty(site, idle)
    )


def _needlessly_empty(site: Site, idle: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """A littered switch is the better choice, since loading it also clears what was retired there."""
    littered = site.network.mask(site.occupancy.littered)
    return np.asarray(idle & ~littered & littered.any())


def _congestion(site: Site, chain: Chain) -> Vector:
    """A host takes all the traffic in and out, and needs links to spare for its backups."""
    network, traffic = site.network, Traffic(chain)
    busy: dict[str, float] = defaultdict(float)
    for load in (site.occupancy.load, site.occupancy.spare_load):
        for (switch, _), mbps in load.items():
            busy[switch] += mbps
    free = network.throughput_mbps - network.vector(busy)
    mbps = sum(traffic.sent_mbps.values())
    entries = np.array([model.route_entries for model in network.models])[network.model_of]
    crowded = entries - network.vector(site.occupancy.route_entries) < 4 * len(traffic.endpoints)
    return np.asarray(_CONGESTED * (1.0 * (free < _HEADROOM * mbps) + (free < mbps) + crowded))
