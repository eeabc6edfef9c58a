"""The switches that a deployment's routes may pass through.

The invariant: a route crosses only the *backbone*, its own racks' uplinks and its own hosts. So any other
switch is crossed only by the deployments that have a copy on it. Once its last copy retires it carries
nothing, and the next edit can reprogram it with no detour. An edit thus frees as many switches as it takes.

This is only an optimisation, and no promise depends on it. A path goes anywhere if that alone finds room on
links, keeps `max_hops`, avoids a failure, or saves more than `COURTESY_HOPS`.
"""

from collections.abc import Iterable
from functools import cache, lru_cache, partial

import numpy as np

from tasuki.place.model import Chain
from tasuki.place.network import FAR, MACHINE_CHANGE_HOPS, Mask, Network, NetworkView, Vector

COURTESY_HOPS = 4
_TOLL = COURTESY_HOPS + 1.0

_PLANES = 2
"""One for the paths, and one for their bypasses. With more machines than that, each gets a plane."""
_SPINES = 16
"""The parallel ways between two gateways, over all planes. With fewer, one failure hits too many tenants."""
_MOST_UPLINKS_SERVED = 64
_LARGEST_SHARE = 1 / 4
_FEWEST_SWITCHES = 100


@lru_cache(maxsize=4)
def backbone(network: Network) -> frozenset[str]:
    """Returns the switches that any deployment may cross: planes that each join all racks' uplinks.

    A fabric has none if it is small, or if they would take much of it. Its routes then go anywhere.
    """
    count, found = len(network.switches), frozenset[str]()
    planes = max(_PLANES, len({network.fabric.machines.get(switch) for switch in network.switches}))
    for _ in range(planes if count >= _FEWEST_SWITCHES else 0):
        plane = _plane(NetworkView(network, found, frozenset()), side_by_side=max(2, _SPINES // planes))
        found |= {network.switches[number] for number in np.flatnonzero(plane)}
    return found if len(found) <= _LARGEST_SHARE * count else frozenset()


def _plane(view: NetworkView, *, side_by_side: int) -> Mask:
    """Marks a gateway beside each uplink, and some shortest paths from the first gateway to the others."""
    network, gateways = view.network, _gateways(view)
    plane = network.mask(gateways)
    for gateway in gateways[1:]:
        there, back = view.hops_from_all(gateways[0]), view.hops_from_all(gateway)
        length = view.hops(gateway, gateways[0])
        for hops in range(1, length if length < FAR else 0):
            on_the_way = np.flatnonzero((there == hops) & (back == length - hops))
            plane[on_the_way[:side_by_side]] = True
    return plane


def _gateways(view: NetworkView) -> list[str]:
    """Chooses few switches, greedily, such that each uplink is beside one."""
    network, gateways = view.network, list[str]()
    unserved = network.mask(switch for rack in network.fabric.endpoints.values() for switch in rack.switches)
    while (served := view.count_beside(unserved) * ~network.mask(gateways)).any():
        gateways.append(network.switches[int(served.argmax())])
        uplinks = np.flatnonzero(unserved & network.mask(view.beside(gateways[-1])))
        unserved[uplinks[:_MOST_UPLINKS_SERVED]] = False
    return gateways


def uplinks_of(network: Network, chain: Chain) -> frozenset[str]:
    """Returns the switches of the racks that have a chain's ports."""
    neighbours = network.fabric.neighbours
    return frozenset(switch for port in chain.service.ports for switch in neighbours.get(port.endpoint, ()))


class Transit:
    """Distances for paths that pass only through `switches`, or anywhere if that is None.

    Their *costs* add `machine_hops` for each change of machine, and a toll for any other switch on the way.
    """

    def __init__(
        self, view: NetworkView, switches: frozenset[str] | None = None, machine_hops: float = 0.0
    ) -> None:
        self._view = view
        self.switches = switches
        self._machine_hops = machine_hops
        self._mask = mask = view.network.mask(switches or ())
        self.distances = cache(partial(view.find_distances, through=mask))

    @classmethod
    def of(cls, view: NetworkView, chain: Chain, hosts: Iterable[str]) -> "Transit":
        network = view.network
        switches = shared.union(uplinks_of(network, chain), hosts) if (shared := backbone(network)) else None
        return cls(view, switches, MACHINE_CHANGE_HOPS * network.spans_machines)

    def hops(self, start: str, goal: str) -> int:
        """Counts the links of the path that a route would take."""
        fewest = self._view.hops(start, goal)
        if self.switches is None or fewest == 1:
            return fewest
        hops = self._view.hops(start, goal, self.distances(goal))
        return hops if hops <= fewest + COURTESY_HOPS else fewest

    def costs_from_all(self, goal: str) -> Vector:
        """Prices the way from each switch to a node, and gives infinity where there is none."""
        fewest = self._view.hops_from_all(goal)
        if self._machine_hops:
            nearest = np.where(fewest == fewest.min(), fewest, np.inf)
            return np.minimum(nearest, self.cheapest_onward(nearest))
        if self.switches is None:
            return fewest
        hops = np.asarray(self.distances(goal))
        return np.where(hops < FAR, np.minimum(hops, fewest + _TOLL), fewest + _TOLL)

    def cheapest_onward(self, costs: Vector) -> Vector:
        """For each switch, the least cost of a way to a switch plus that switch's own."""
        tolls = 0.0 if self.switches is None else np.where(self._mask, 0.0, _TOLL)
        return self._view.cheapest_onward(costs, self._machine_hops, tolls)
