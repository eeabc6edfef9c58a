"""A deployment's demand, and the ECMP paths that carry it."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import pairwise

from tasuki.place.model import Chain, Placed, Route, added
from tasuki.place.routes.paths import Loads, Path, add_load, larger_load
from tasuki.shards import Forks

WRITES = -1
"""Stands in for a port where register writes, and the ways back for further passes, are charged."""


class TrafficMatrix:
    """`mbps[from_port][to_port]` includes copies and the added bytes, and has each pair that has a demand."""

    def __init__(self, chain: Chain) -> None:
        self.endpoints = {port.port: port.endpoint for port in chain.service.ports}
        self.passes = chain.passes
        self.forks = chain.forks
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

    The leg after a fork starts at the fork's first segment. Each of the fork's other segments has one of the
    `joins`.
    """

    port: int
    share: float
    legs: tuple[Path, ...]
    tails: Mapping[int, Path]
    forks: Forks = field(default_factory=Forks)
    joins: Mapping[int, Path] = field(default_factory=dict)

    def hosts(self) -> tuple[str, ...]:
        """The switch that runs each segment."""
        return tuple(leg[-1] for leg in self.legs)

    def paths(self) -> tuple[Path, ...]:
        return (*self.legs, *self.joins.values(), *self.tails.values())

    def leg_between(self, segment: int, following: int) -> Path:
        return self.joins.get(segment) or self.legs[following]

    def load(self, traffic: TrafficMatrix) -> Loads:
        """All packets may go to one shard, so in a fork a link is charged the most that any shard takes."""
        load: Loads = {}
        for before, number in pairwise((-1, *self.forks.on_way(0, len(self.legs)))):
            mbps, shards = self.share * traffic.leg_mbps(self.port, number), self.forks.beside(number)
            if len(shards) > 1:
                most: Loads = {}
                for shard in shards:
                    own: Loads = {}
                    add_load(own, self.legs[shard] + self.leg_between(shard, shards.stop)[1:], mbps)
                    most = larger_load(most, own)
                load = added(load, most)
            elif len(self.forks.beside(before)) == 1:
                add_load(load, self.legs[number], mbps)
        for to_port, tail in self.tails.items():
            add_load(load, tail, self.share * traffic.mbps[self.port][to_port])
        return load

    def routes(self) -> Iterator[Route]:
        """Yields the switches visited on each way to each port that it has a tail to."""
        for way in self.forks.ways:
            visits: Path = ()
            runs: tuple[int, ...] = ()
            for before, number in pairwise((-1, *self.forks.on_way(way, len(self.legs)))):
                visits += self.leg_between(before, number)[1:]
                runs += (len(visits) - 1,) * len(self.forks.beside(number))
            for to_port, tail in self.tails.items():
                yield Route(
                    self.port, to_port, self.share / len(self.forks.ways), visits + tail[1:-1], runs, way
                )


def ecmp_paths_of(routes: Iterable[Route], traffic: TrafficMatrix) -> list[EcmpPath]:
    """Groups routes back into the ECMP paths from which `EcmpPath.routes` made them."""
    seen: Counter[tuple[int, int, int]] = Counter()
    groups: dict[tuple[int, int], list[Route]] = defaultdict(list)
    for route in routes:
        if route.share:
            groups[route.from_port, seen[route.from_port, route.to_port, route.way]].append(route)
            seen[route.from_port, route.to_port, route.way] += 1
    ecmp_paths, forks = [], traffic.forks
    for (port, _), group in groups.items():
        legs, joins = dict[int, Path](), dict[int, Path]()
        for route in (each for each in group if each.to_port == group[0].to_port):
            nodes, runs = (traffic.endpoints[port], *route.path), (*route.runs, -1)
            for before, number in pairwise((-1, *forks.on_way(route.way, len(route.runs)))):
                leg = nodes[runs[before] + 1 : runs[number] + 2]
                if before == forks.beside(before).start:
                    legs[number] = leg
                else:
                    joins[before] = leg
        tails = {r.to_port: (*r.path[r.runs[-1] :], traffic.endpoints[r.to_port]) for r in group}
        in_order = tuple(legs[number] for number in range(len(legs)))
        ecmp_paths.append(EcmpPath(port, group[0].share * len(forks.ways), in_order, tails, forks, joins))
    return ecmp_paths


def loads_by_port(ecmp_paths: Iterable[EcmpPath], traffic: TrafficMatrix) -> dict[int, Loads]:
    """Adds up the load of each port's ECMP paths."""
    loads: dict[int, Loads] = {}
    for ecmp_path in ecmp_paths:
        load = loads.setdefault(ecmp_path.port, {})
        for link, mbps in ecmp_path.load(traffic).items():
            load[link] = load.get(link, 0.0) + mbps
    return loads


def loads_by_sender(placed: Placed | None) -> dict[int, Loads]:
    """Divides a placement's load among its ingress ports. What is left over is under `WRITES`."""
    if placed is None:
        return {}
    chain, placement = placed
    traffic = TrafficMatrix(chain)
    loads = loads_by_port(ecmp_paths_of(placement.routes, traffic), traffic)
    writes = dict(placement.load)
    for load in loads.values():
        for link in load.keys() & writes.keys():
            writes[link] -= load[link]
    return loads | {WRITES: writes}
