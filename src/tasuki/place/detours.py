"""Finds a detour within the links' capacity, where `route` alone would overload a link.

`route` lays one path after another, and an early path may take the only room that a later one could use. The
traffic is then spread by the linear programme of `search/flows.py`, over the copies that there are.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tasuki.place.hosts import Site
from tasuki.place.model import Chain, Occupancy, Outage, Route, Routing
from tasuki.place.network import Network
from tasuki.place.routes import TrafficMatrix
from tasuki.place.routes.registers import writes_mbps
from tasuki.place.search.effort import PlacingEffort
from tasuki.place.search.flows import Flows, WriteFlow

_EFFORT_MS = 100


def is_overloaded(routing: Routing) -> bool:
    """Whether a routing puts more on some link than the other deployments leave."""
    return any(warning.code == "link_capacity" for warning in routing.warnings)


def spread(
    network: Network,
    chain: Chain,
    hosts: Sequence[Sequence[str]],
    occupancy: Occupancy,
    outage: Outage,
    overloaded: Routing,
) -> tuple[Route, ...] | None:
    """Returns paths that overload no link, for `route` to keep. Registers stay where it has put them."""
    if chain.forks:  # The linear programme knows only chains without forks.
        return None
    traffic, host_prices, writes = TrafficMatrix(chain), [], []
    for segment, usable in zip(chain.segments, hosts, strict=True):
        if segment.registers:
            owner, *standbys = overloaded.holders[segment.registers[0].id]
            usable = [owner]
            writes += [WriteFlow(owner, standby, writes_mbps(segment, traffic)) for standby in standbys]
        host_prices.append(np.where(network.mask(usable), 0.0, np.inf))
    # `max_hops` bounds only the steady state.
    site = Site(network, replace(chain, service=replace(chain.service, max_hops=None)), occupancy)
    flows = Flows(site, network.without(outage), np.zeros(len(network.switches)), PlacingEffort(_EFFORT_MS))
    paths = flows.solve(host_prices, writes)
    return None if paths is None else tuple(route for path in paths for route in path.routes())
