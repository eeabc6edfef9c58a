"""A deployment's demand, and the ECMP paths that carry it."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from itertools import accumulate, pairwise

from tasuki.place.model import Chain, Placed, Route
from tasuki.place.routes.paths import Loads, Path, add_load

WRITES = -1
"""Stands in for a port where register writes, and the ways back for further passes, are charged."""


class Traffic:
    """`mbps[from_port][to_port]` includes copies and the added bytes, and has each pair that has a demand."""

    def __init__(self, chain: Chain) -> None:
        self.endpoints = {port.port: port.endpoint for port in chain.service.ports}
        self.passes = chain.passes
        self.pps = sum(demand.pps * demand.fan_out * chain.passes for demand in chain.service.demand)
        self.mbps: dict[int, dict[int, float]] = {port: {} for port in self.endpoints}
        for demand in chain.service.demand:
            row = self.mbps[demand.from_port]
            row[demand.to_port] = row.get(demand.to_port, 0.0) + demand.mbps(chain.reserved_bytes)
        self.sent_mbps = {port: sum(row.values()) for port, row in self.mbps.items()}

    def leg_mbps(self, port: int, leg: int) -> float:
        """Return a port's load on the way to a segment. Every pass takes the legs between segments."""
        return self.sent_mbps[port] * (self.passes if leg else 1)

    def pairs(self) -> list[tuple[int, int]]:
        return [(from_port, to_port) for from_port, row in self.mbps.items() for to_port in row]


@dataclass(frozen=True, slots=True)
class EcmpPath:
    """The way of one share of a port's packets while nothing fails.

    Leg i ends at the host of segment i, and leg 0 starts at the port's endpoint. A tail leads from
    the last host to the endpoint of a port for which there is demand.
    """

    port: int
    share: float
    legs: tuple[Path, ...]
    tails: Mapping[int, Path]

    def hosts(self) -> tuple[str, ...]:
        """The switch that runs each segment."""
        return tuple(leg[-1] for leg in self.legs)

    def paths(self) -> tuple[Path, ...]:
        return (*self.legs, *self.tails.values())

    def load(self, traffic: Traffic) -> Loads:
        load: Loads = {}
        for number, leg in enumerate(self.legs):
            add_load(load, leg, self.share * traffic.leg_mbps(self.port, number))
        for to_port, tail in self.tails.items():
            add_load(load, tail, self.share * traffic.mbps[self.port][to_port])
        return load

    def routes(self) -> Iterator[Route]:
        """Yields the switches visited on the way to each port that it has a tail to."""
        visits = tuple(switch for leg in self.legs for switch in leg[1:])
        runs = tuple(end - 1 for end in accumulate(len(leg) - 1 for leg in self.legs))
        for to_port, tail in self.tails.items():
            yield Route(self.port, to_port, self.share, visits + tail[1:-1], runs)


def ecmp_paths_of(routes: Iterable[Route], traffic: Traffic) -> list[EcmpPath]:
    """Groups routes back into the ECMP paths from which `EcmpPath.routes` made them."""
    seen: Counter[tuple[int, int]] = Counter()
    groups: dict[tuple[int, int], list[Route]] = defaultdict(list)
    for route in routes:
        if route.share:
            groups[route.from_port, seen[route.from_port, route.to_port]].append(route)
            seen[route.from_port, route.to_port] += 1
    ecmp_paths = []
    for (port, _), group in groups.items():
        first = group[0]
        nodes = (traffic.endpoints[port], *first.path)
        legs = tuple(nodes[a + 1 : b + 2] for a, b in pairwise((-1, *first.runs)))
        tails = {r.to_port: (*r.path[r.runs[-1] :], traffic.endpoints[r.to_port]) for r in group}
        ecmp_paths.append(EcmpPath(port, first.share, legs, tails))
    return ecmp_paths


def loads_by_port(ecmp_paths: Iterable[EcmpPath], traffic: Traffic) -> dict[int, Loads]:
    """Adds up the load of each port's ECMP paths."""
    loads: dict[int, Loads] = {}
    for ecmp_path in ecmp_paths:
        load = loads.setdefault(ecmp_path.port, {})
        for link, mbps in ecmp_path.load(traffic).items():
            load[link] = load.get(link, 0.0) + mbps
    return loads


def loads_by_sender(placed: Placed | None) -> dict[int, Loads]:
    """Divides a placement's load among its ingress ports. What is left over is that of `WRITES`."""
    if placed is None:
        return {}
    chain, placement = placed
    traffic = Traffic(chain)
    loads = loads_by_port(ecmp_paths_of(placement.routes, traffic), traffic)
    writes = dict(placement.load)
    for load in loads.values():
        for link in load.keys() & writes.keys():
            writes[link] -= load[link]
    return loads | {WRITES: writes}
