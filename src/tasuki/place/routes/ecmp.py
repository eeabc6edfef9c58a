"""Lays each port's traffic over copies and links, in as many ECMP paths as capacity calls for."""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from functools import cache, partial
from itertools import pairwise, repeat
from operator import itemgetter, mul
from typing import NamedTuple

from tasuki.place.model import Load
from tasuki.place.network import FAR, MACHINE_CHANGE_HOPS
from tasuki.place.routes.paths import (
    SPARING,
    Link,
    LinkLedger,
    Loads,
    Margin,
    Path,
    Pathfinder,
    add_load,
    larger_load,
)
from tasuki.place.routes.traffic import EcmpPath, TrafficMatrix, loads_by_port

COMFORTABLE_FILL = 0.85
"""How full primary paths leave a link if they can."""

_PATH_FILL = 0.4
"""A backup takes an ECMP path whole, so each is kept well under a typical link's capacity."""

_MOST_EVEN_PATHS = 16
_MOST_PATHS = 64
_NOTHING = 1e-12
_IDLE_PAIR_MBPS = 1e-6

# From generous to desperate: how full links may get, and the least part of a share that is worth a path.
_GENEROUS_ATTEMPTS = ((SPARING._replace(fill=COMFORTABLE_FILL), 1.0), (SPARING, 0.5))
_PLAIN_ATTEMPTS = ((Margin(), 1.0), (Margin(), 0.25), (Margin(), 0.001))


class _Hops:
    """Counts the links between two nodes. Full links have made some ways `longer` than the `fewest`."""

    def __init__(self, fewest: Callable[[str, str], int], racks: Iterable[str]) -> None:
        self.fewest, self._racks = cache(fewest), tuple(racks)
        self.longer: dict[Link, int] = {}
        self._fewest_to_racks = cache(lambda start: tuple(map(partial(self.fewest, start), self._racks)))

    def __call__(self, start: str, goal: str) -> int:
        return self.longer.get((start, goal)) or self.fewest(start, goal)

    def to_each_port(self, start: str) -> tuple[int, ...]:
        fewest = self._fewest_to_racks(start)
        if not self.longer:
            return fewest
        return tuple(map(self.longer.get, zip(repeat(start), self._racks), fewest))


class _Flaws(NamedTuple):
    """What is wrong with a choice of hosts, worst first, so that the least tuple is the best choice."""

    unreached_mbps: float
    unreached_ports: int
    is_too_long: bool
    mean_hops: float


class EcmpRouter:
    """Lays ECMP paths greedily, one at a time. `hosts` are the copies that may carry traffic."""

    def __init__(
        self,
        finder: Pathfinder,
        ledger: LinkLedger,
        traffic: TrafficMatrix,
        hosts: Sequence[Sequence[str]],
        max_hops: int | None,
    ) -> None:
        self._finder = finder
        self._view = finder.view
        self._ledger = ledger
        self._traffic = traffic
        self._hosts = hosts
        self._first_way = traffic.forks.on_way(0, len(hosts))
        self._max_hops = max_hops or FAR
        self._machine_change_hops = 1 / (len(hosts) + 2) if self._max_hops != FAR else MACHINE_CHANGE_HOPS
        self._attempts = (
            _PLAIN_ATTEMPTS if finder.entries_are_scarce else _GENEROUS_ATTEMPTS + _PLAIN_ATTEMPTS
        )
        self._courteous_hops = _Hops(finder.transit.hops, traffic.endpoints.values())
        self._plain_hops = _Hops(self._view.hops, traffic.endpoints.values())
        self._reaches_all_racks = cache(self._finds_all_racks)
        self._tail_costs = cache(self._price_tails)

    def lay(self, kept: Iterable[EcmpPath], before: Mapping[int, Load]) -> list[EcmpPath]:
        """Keeps those ECMP paths that are still usable, and lays the rest. A port that is cut off gets none.

        Ports flip in any order, so each is charged the larger of its new load and its load `before`.
        """
        by_port: dict[int, list[EcmpPath]] = {port: [] for port in self._traffic.endpoints}
        for path in filter(self._is_usable, kept):
            by_port[path.port].append(path)
        held = {}
        for port in dict.fromkeys((*by_port, *before)):
            held[port] = larger_load(self._load(by_port.get(port, [])), before.get(port, {}))
            self._ledger.add(held[port])
        for port in sorted(by_port, key=lambda port: -self._traffic.sent_mbps[port]):
            if _share_left(by_port[port]) > _NOTHING:
                self._ledger.add(held[port], -1)
                by_port[port] = self._complete(port, by_port[port])
                self._ledger.add(larger_load(self._load(by_port[port]), before.get(port, {})))
        return [path for paths in by_port.values() for path in paths]

    def _is_usable(self, path: EcmpPath) -> bool:
        on_hosts = all(host in hosts for host, hosts in zip(path.hosts(), self._hosts, strict=True))
        if not on_hosts or not all(map(self._finder.is_intact, path.paths())):
            return False
        # In a fabric that has fallen apart, a path in another part may reach more ports.
        return self._reaches_all_racks(path.hosts()[-1])

    def _finds_all_racks(self, last_host: str) -> bool:
        attached = (name for name in self._traffic.endpoints.values() if self._view.beside(name))
        return all(self._view.hops(last_host, name) < FAR for name in attached)

    def _load(self, paths: Sequence[EcmpPath]) -> Loads:
        """Adds up the load of one port's paths."""
        return loads_by_port(paths, self._traffic)[paths[0].port] if paths else {}

    def _complete(self, port: int, paths: list[EcmpPath]) -> list[EcmpPath]:
        """Adds paths until the shares sum to 1. What no link has room for overloads the paths evenly."""
        largest_share = self._largest_share(port)
        while (left := _share_left(paths)) > _NOTHING and len(paths) < _MOST_PATHS:
            path = self._path_with_room(port, min(left, largest_share), self._load(paths))
            if path is None:
                break
            paths = [*paths, path]
        if not paths and (forced := self._path(port, 0.0, Margin(), {})):
            return [replace(forced, share=1.0)]
        total = sum(path.share for path in paths)
        return [replace(path, share=path.share / total) for path in paths]

    def _largest_share(self, port: int) -> float:
        """The most of a port's traffic that one path should carry."""
        if self._finder.entries_are_scarce:
            return 1.0
        wanted = math.ceil(self._traffic.sent_mbps[port] / (_PATH_FILL * self._view.network.typical_mbps))
        return 1 / min(_MOST_EVEN_PATHS, max(1, wanted))

    def _path_with_room(self, port: int, share: float, laid: Load) -> EcmpPath | None:
        """Finds a path within `max_hops` for as much of this share as it can, beside the load `laid`."""
        for margin, part in self._attempts:
            path = self._path(port, share * part, margin, laid)
            if path is None or any(len(route.path) > self._max_hops for route in path.routes()):
                continue
            fitting = share
            for link, whole_mbps in replace(path, share=1.0).load(self._traffic).items():
                room_mbps = self._ledger.room_mbps(link, margin) - laid.get(link, 0.0)
                fitting = min(fitting, room_mbps / whole_mbps)
            return replace(path, share=max(path.share, fitting))
        return None

    def _path(self, port: int, share: float, margin: Margin, laid: Load) -> EcmpPath | None:
        """Routes through the nearest copies, and chooses again if full links lengthen a leg."""
        most_tails, hops = 0, self._courteous_hops if margin.spares else self._plain_hops
        hops.longer.clear()
        while stops := self._nearest_stops(port, hops):
            tails = self._tails(port, stops[-1])
            if len(tails) < most_tails:
                return None  # Full links are no reason to turn to a copy that is cut off from some ports.
            most_tails = len(tails)
            wanted = [(ends, self._traffic.leg_mbps(port, leg)) for leg, ends in enumerate(pairwise(stops))]
            wanted += [(ends, self._traffic.mbps[port][to_port]) for to_port, ends in tails.items()]
            pending = dict(laid)
            found: list[Path] = []
            for ends, mbps in wanted:
                admits = self._ledger.admits(share * mbps, margin, pending)
                leg = self._finder.find(
                    *ends,
                    admits=admits,
                    most_hops=hops.fewest(*ends) + margin.worth_hops,
                    is_courteous=margin.spares,
                )
                if leg is None or len(leg) - 1 > hops(*ends):
                    hops.longer[ends] = len(leg) - 1 if leg else FAR
                    break
                add_load(pending, leg, share * mbps)
                found.append(leg)
            else:
                legs, tail_paths = found[: len(stops) - 1], found[len(stops) - 1 :]
                path = EcmpPath(port, share, tuple(legs), dict(zip(tails, tail_paths, strict=True)))
                return self._with_all_shards(path, margin, pending) if self._traffic.forks else path
        return None

    def _with_all_shards(self, first: EcmpPath, margin: Margin, laid: Loads) -> EcmpPath | None:
        """Adds each fork's further shards to the path of the first way. `laid` includes that path's load."""
        legs, joins = dict(zip(self._first_way, first.legs, strict=True)), {}
        for start, count in self._traffic.forks.spans:
            mbps, usual = (
                first.share * self._traffic.leg_mbps(first.port, start),
                legs[start] + legs[start + count][1:],
            )
            elsewhere = dict(laid)
            add_load(elsewhere, usual, -mbps)
            for shard in range(start + 1, start + count):
                found = self._by_way_of(self._hosts[shard], (usual[0], usual[-1]), mbps, margin, elsewhere)
                if found is None:
                    return None
                legs[shard], joins[shard], load = found
                laid = larger_load(laid, load)
        in_order = tuple(legs[number] for number in range(len(legs)))
        return replace(first, legs=in_order, forks=self._traffic.forks, joins=joins)

    def _by_way_of(
        self, hosts: Sequence[str], ends: Link, mbps: float, margin: Margin, laid: Load
    ) -> tuple[Path, Path, Loads] | None:
        """Returns legs to the nearest of some hosts and on from there, and `laid` with their load."""
        (start, goal), hops = ends, self._finder.transit.hops if margin.spares else self._view.hops
        for host in sorted(hosts, key=lambda host: hops(start, host) + hops(host, goal)):
            load, legs = dict(laid), []
            for pair in ((start, host), (host, goal)):
                admits = self._ledger.admits(mbps, margin, load)
                if leg := self._finder.find(
                    *pair,
                    admits=admits,
                    most_hops=hops(*pair) + margin.worth_hops,
                    is_courteous=margin.spares,
                ):
                    add_load(load, leg, mbps)
                    legs.append(leg)
            if len(legs) == 2:
                return legs[0], legs[1], load
        return None

    def _tails(self, port: int, last_host: str) -> dict[int, Link]:
        """Returns the two ends of the tail to each port that this one sends to, and that can be reached."""
        tails = {}
        for to_port in self._traffic.mbps[port]:
            goal = self._traffic.endpoints[to_port]
            if self._view.hops(last_host, goal) < FAR:
                tails[to_port] = last_host, goal
        return tails

    def _nearest_stops(self, port: int, hops: _Hops) -> Path | None:
        """Returns the port's endpoint and one host for each segment, for the fewest hops by traffic."""
        # The shortest stops that end at each host of the segment so far, with their length.
        shortest: list[tuple[int, Path]] = [(0, (self._traffic.endpoints[port],))]
        for hosts in (self._hosts[segment] for segment in self._first_way):
            extended = []
            for host in hosts if shortest else ():
                options = [(length + hops(stops[-1], host), stops) for length, stops in shortest]
                length, stops = min(options, key=lambda each: each[0] + self._price_of_machines(each[1]))
                extended.append((length, (*stops, host)))
            shortest = extended
        finished = []
        for length, stops in shortest:
            if length < FAR and all(hops(*ends) < FAR for ends in self._tails(port, stops[-1]).values()):
                finished.append((self._flaws(port, length, stops, hops), stops))
        return min(finished, key=itemgetter(0))[1] if finished else None

    def _price_of_machines(self, stops: Path) -> float:
        """Prices the changes of machine between these stops, in hops. With `max_hops` it only breaks ties."""
        return self._machine_change_hops * self._view.network.machine_changes(stops)

    def _price_tails(self, last_host: str, tail_hops: tuple[int, ...], changes_so_far: int) -> list[float]:
        """Prices the way on to each port, with all the changes of machine since the packet entered."""
        changes = self._view.network.machine_changes
        return [
            hops + self._machine_change_hops * (changes_so_far + changes((last_host, rack)))
            for hops, rack in zip(tail_hops, self._traffic.endpoints.values(), strict=True)
        ]

    def _flaws(self, port: int, hops_so_far: int, stops: Path, hops: _Hops) -> _Flaws:
        demands, last_host = self._traffic.mbps[port], stops[-1]
        racks, tail_hops = self._traffic.endpoints, hops.to_each_port(last_host)
        is_too_long = any(hops_so_far + hops(last_host, racks[each]) - 1 > self._max_hops for each in demands)
        costs = self._tail_costs(last_host, tail_hops, self._view.network.machine_changes(stops))
        by_port = dict.fromkeys(racks, _IDLE_PAIR_MBPS)
        by_port.update((to_port, mbps + _IDLE_PAIR_MBPS) for to_port, mbps in demands.items())
        weights, unreached = list(by_port.values()), list[float]()
        for place, to_port in enumerate(racks) if max(tail_hops) >= FAR else ():
            if tail_hops[place] >= FAR:
                weights[place] = 0.0
                unreached.append(demands.get(to_port, 0.0))
        mean_hops = hops_so_far + sum(map(mul, weights, costs)) / (sum(weights) or 1)
        return _Flaws(sum(unreached), len(unreached), is_too_long, mean_hops)


def _share_left(paths: Iterable[EcmpPath]) -> float:
    return 1 - sum(path.share for path in paths)
