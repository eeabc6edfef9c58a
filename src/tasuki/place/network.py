"""The fabric as a graph: indexes that are built once, and distances that are found on demand."""

import weakref
from collections.abc import Iterable, Mapping, Sequence
from functools import cache, cached_property, lru_cache, partial
from itertools import compress, pairwise
from operator import itemgetter
from statistics import median

import numpy as np
import rustworkx
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from tasuki.fabric import Fabric
from tasuki.place.census import Census
from tasuki.place.model import Load, Outage, most_route_entries

FAR = 1 << 20
"""The distance to a node that cannot be reached."""

MACHINE_CHANGE_HOPS = 4.0
"""What a link between two machines costs beyond its hop. See journal/decisions/changes-of-machine.md."""

_KEPT_VIEWS = 8
_KEPT_DISTANCES = 1024

Vector = NDArray[np.float64]
"""One number for each switch, in the order of `Network.switches`."""

Mask = NDArray[np.bool_]
"""One truth value for each switch."""


class Network:
    """A fabric with its nodes numbered: switches first, and then endpoints. Build one and keep it.

    `links` has each direction of each link between switches, sorted by the switch where it starts.
    """

    def __init__(self, fabric: Fabric) -> None:
        self.fabric = fabric
        self.switches = tuple(fabric.switches)
        self.index = {name: i for i, name in enumerate((*fabric.switches, *fabric.endpoints))}
        self.links = sorted(fabric.capacity_mbps, key=lambda ends: (self.index[ends[0]], self.index[ends[1]]))
        self.link_starts = np.array([self.index[start] for start, _ in self.links], dtype=np.intp)
        self.link_ends = np.array([self.index[end] for _, end in self.links], dtype=np.intp)
        capacities = [fabric.capacity_mbps[link] for link in self.links]
        self.throughput_mbps = np.bincount(self.link_starts, capacities, len(self.switches))
        self.degree = np.bincount(self.link_starts, minlength=len(self.switches))
        self.typical_mbps = median([link.mbps for link in fabric.links] or [np.inf])
        domains = [switch.domain for switch in fabric.switches.values()]
        _, self.domain = np.unique(domains, return_inverse=True)
        machines = fabric.machines
        self.changes_machine = np.array([machines.get(a) != machines.get(b) for a, b in self.links], np.bool_)
        self.spans_machines = bool(self.changes_machine.any())
        _, self.machine = np.unique([machines.get(name, "") for name in self.switches], return_inverse=True)
        self.models = tuple(dict.fromkeys(switch.model for switch in fabric.switches.values()))
        numbers = {model: number for number, model in enumerate(self.models)}
        self.longest_outage_s = max((model.reprogram_ms for model in self.models), default=0) / 1000
        self.model_of = np.array([numbers[switch.model] for switch in fabric.switches.values()])
        self.most_entries = {name: most_route_entries(fabric, name) for name in self.index}
        self.route_entries = np.array([self.most_entries[name] for name in self.switches])
        self.switches_beside = cache(lambda node: frozenset(fabric.switches.keys() & fabric.neighbours[node]))
        self.census = Census(fabric.switches.values())
        self._group_masks = cache(self.mask)
        self._views = lru_cache(_KEPT_VIEWS)(lambda nodes, links: NetworkView(self, nodes, links))

    def vector(self, values: Mapping[str, float]) -> Vector:
        """Lists the values by switch, with zero for a switch that is not named. Endpoints are left out."""
        return self._sums(values, values.values())

    def sent_mbps(self, load: Load) -> Vector:
        """Adds up, for each switch, the load on the links that start there."""
        return self._sums(map(itemgetter(0), load), load.values())

    def mask(self, names: Iterable[str]) -> Mask:
        """Marks the named switches."""
        mask = np.zeros(len(self.index), dtype=np.bool_)
        mask[self._numbers(names)] = True
        return mask[: len(self.switches)]

    def _sums(self, names: Iterable[str], values: Iterable[float]) -> Vector:
        sums = np.bincount(self._numbers(names), np.fromiter(values, np.float64), len(self.index))
        return np.asarray(sums[: len(self.switches)], dtype=np.float64)

    def _numbers(self, names: Iterable[str]) -> NDArray[np.intp]:
        return np.fromiter(map(self.index.__getitem__, names), np.intp)

    def risks_shared_with(self, switches: Iterable[str]) -> Vector:
        """Counts, for each switch, whether it shares a machine with any of these, and whether a domain."""
        shared = np.zeros((2, len(self.switches)), dtype=np.bool_)
        for group in self.fabric.risk_groups_of(switches):
            if group.kind != "switch":
                shared[int(group.kind == "domain")] |= self._group_masks(group.nodes)
        return np.asarray(shared.sum(axis=0), dtype=np.float64)

    def machine_changes(self, nodes: Iterable[str]) -> int:
        """Counts how often a packet changes machines, at least, if it visits these nodes in turn."""
        if not self.spans_machines:
            return 0
        return sum(a != b for a, b in pairwise(map(self.fabric.machines.get, nodes)))

    def without(self, outage: Outage) -> "NetworkView":
        """The network as routes see it during an outage, and without drained links. Views are cached."""
        return self._views(outage.nodes | outage.draining, outage.links | self.fabric.drained_links)

    def alive(self, outage: Outage) -> "NetworkView":
        """What still passes packets during an outage: draining nodes and drained links do."""
        return self._views(outage.nodes, outage.links)

    def whole(self) -> "NetworkView":
        """The network with every link, drained or not."""
        return self._views(frozenset(), frozenset())


class NetworkView:
    """What is left of a network without some nodes and links. No path passes through an endpoint."""

    def __init__(self, network: Network, nodes: frozenset[str], links: frozenset[frozenset[str]]) -> None:
        self.network = network
        self.absent = nodes
        self._absent_links = links
        self._beside: dict[str, frozenset[str]] = {}
        self._without_cut: dict[str, NetworkView] = {}
        # A weak reference, since otherwise a view that is no longer kept would hold its distances until a
        # full collection.
        self.distances = lru_cache(_KEPT_DISTANCES)(partial(NetworkView.find_distances, weakref.proxy(self)))

        count, index = len(network.switches), network.index
        self.present = ~network.mask(nodes)
        kept = self.present[network.link_starts] & self.present[network.link_ends]
        if links:
            cut = [index[a] * len(index) + index[b] for link in links for a in link for b in link]
            kept &= ~np.isin(network.link_starts * len(index) + network.link_ends, cut)
        degree = np.bincount(network.link_starts[kept], minlength=count)
        # The links that start at switch v are those from `first_link[v]` up to `first_link[v + 1]`.
        self.first_link = np.concatenate(([0], np.cumsum(degree)))
        self.link_ends = network.link_ends[kept]
        self._kept_links = kept
        self._changes_machine = network.changes_machine[kept]
        self._linked = degree > 0
        self._offsets = self.first_link[:-1][self._linked]
        ones = np.ones(len(self.link_ends), np.float32)
        self._matrix = csr_array((ones, self.link_ends, self.first_link), (count, count))

    @cached_property
    def links(self) -> list[tuple[str, str]]:
        """The directions of links that are left, in the order of `link_ends`."""
        return list(compress(self.network.links, self._kept_links))

    def beside(self, node: str) -> frozenset[str]:
        """The switches that a switch or an endpoint can still reach in one hop."""
        if node not in self._beside:
            others = frozenset[str]() if node in self.absent else self.network.switches_beside(node)
            if self._absent_links:
                others -= {other for other in others if frozenset((node, other)) in self._absent_links}
            self._beside[node] = others if others.isdisjoint(self.absent) else others - self.absent
        return self._beside[node]

    def hops(self, start: str, goal: str, distances: Sequence[int] = ()) -> int:
        """Counts the links of the shortest path that has any. From a switch to itself is out and back.

        The goal's `distances` may be given, if they are not the usual ones.
        """
        if start == goal and start in self.network.fabric.switches:
            return 2 if self.beside(start) else FAR
        index, distances = self.network.index, distances or self.distances(goal)
        if start in self.network.fabric.switches:
            return distances[index[start]]
        return min([FAR, *(1 + distances[index[switch]] for switch in self.beside(start))])

    def hops_from_all(self, goal: str) -> Vector:
        """Each switch's distance from a node, and infinity where there is no way."""
        distances = np.array(self.distances(goal), dtype=np.float64)
        return np.where(distances < FAR, distances, np.inf)

    def cheapest_onward(self, costs: Vector, machine_hops: float, tolls: Vector | float) -> Vector:
        """For each switch, the least cost of a way to a switch plus that switch's own, with a hop or more.

        Each change of machine adds `machine_hops`, and each switch that is passed through adds its toll.
        """
        link_costs = 1 + machine_hops * self._changes_machine if machine_hops else 1.0
        while True:
            onward = self.least_by_switch(costs[self.link_ends] + link_costs)
            if not (onward + tolls < costs).any():
                return onward
            costs = np.minimum(costs, onward + tolls)

    def count_beside(self, marked: Mask) -> Vector:
        """Counts, for each switch, its neighbours that are marked."""
        return np.asarray(self._matrix @ marked.astype(np.float32))

    def least_by_switch(self, by_link: Vector) -> Vector:
        """For each switch, the least value among the links that start there. Links are the last axis."""
        least = np.full((*by_link.shape[:-1], len(self.present)), np.inf)
        if len(self.link_ends):
            least[..., self._linked] = np.minimum.reduceat(by_link, self._offsets, axis=-1)
        return least

    def island(self, switch: str) -> int:
        """Numbers the connected parts: two switches have the same number if a path joins them."""
        return self._islands[self.network.index[switch]]

    @cached_property
    def _islands(self) -> list[int]:
        return list(connected_components(self._matrix, connection="strong")[1].tolist())

    @cached_property
    def cut_switches(self) -> frozenset[str]:
        """The switches whose loss would divide an island."""
        graph: rustworkx.PyGraph[str, None] = rustworkx.PyGraph()
        graph.add_nodes_from(self.network.switches)
        starts = self.network.link_starts[self._kept_links]
        graph.add_edges_from_no_data(list(zip(starts.tolist(), self.link_ends.tolist(), strict=True)))
        return frozenset(graph[each] for each in rustworkx.articulation_points(graph))

    def without_cut(self, switch: str) -> "NetworkView":
        """What is left without one of the `cut_switches`."""
        if switch not in self._without_cut:
            self._without_cut[switch] = NetworkView(self.network, self.absent | {switch}, self._absent_links)
        return self._without_cut[switch]

    def find_distances(
        self, goal: str, avoiding: frozenset[str] = frozenset(), through: Mask | None = None
    ) -> Sequence[int]:
        """Searches breadth first, with one product of a matrix and a vector for each hop.

        If some switches are marked to pass `through`, any other can only be a path's end.
        """
        unreached = self.present & ~self.network.mask(avoiding)
        distances = np.full(len(self.present), FAR, dtype=np.int32)
        is_switch = goal in self.network.fabric.switches
        first = {goal} - self.absent if is_switch else self.beside(goal)
        frontier = np.zeros(len(distances), dtype=np.bool_)
        frontier[[self.network.index[name] for name in first]] = True
        hops = 0 if is_switch else 1
        while frontier.any():
            distances[frontier] = hops
            unreached &= ~frontier
            if not unreached.any():
                break
            if through is not None and hops:
                frontier &= through
            frontier = (self.count_beside(frontier) > 0) & unreached
            hops += 1
        # Indexing a memoryview gives a plain int, and is several times faster than indexing an array.
        return distances.data
