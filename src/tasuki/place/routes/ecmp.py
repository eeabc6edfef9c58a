"""Lays each port's traffic over copies and links, in as many ECMP paths as capacity calls for."""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from itertools import chain, pairwise
from operator import itemgetter

from tasuki.place.model import Load
from tasuki.place.network import FAR
from tasuki.place.routes.paths import Ledger, Link, Loads, Margin, Path, Pathfinder, add_load
from tasuki.place.routes.traffic import EcmpPath, Traffic

_PATH_FILL = 0.4
"""A backup takes an ECMP path whole, so ECMP paths are kept well under a typical link's capacity."""

_MOST_EVEN_PATHS = 16
_MOST_PATHS = 64
_NOTHING = 1e-12
_IDLE_PAIR_MBPS = 1e-6

_ATTEMPTS = (
    (Margin(fill=0.85, spares=True), 1.0),
    (Margin(spares=True), 0.5),
    (Margin(), 1.0),
    (Margin(), 0.25),
    (Margin(), 0.001),
)
"""From generous to desperate: how full links may get, and the least part of a share worth an ECMP path."""

_Hops = Callable[[str, str], int]


class EcmpRouter:
    """`hosts` are the copies that may carry traffic while nothing fails."""

    def __init__(
        self,
        finder: Pathfinder,
        ledger: Ledger,
        traffic: Traffic,
        hosts: Sequence[Sequence[str]],
        max_hops: int | None,
    ) -> None:
        self._finder = finder
        self._ledger = ledger
        self._traffic = traffic
        self._hosts = hosts
        self._max_hops = max_hops or FAR

    def lay(self, kept: Iterable[EcmpPath], before: Mapping[int, Load]) -> list[EcmpPath]:
        """Keeps those paths that are still usable, and lays the rest. A port with no way gets no path.

        Ports flip in any order, so each is charged the larger of its new load and its load `before`.
        """
        ecmp_paths: dict[int, list[EcmpPath]] = {port: [] for port in self._traffic.endpoints}
        for ecmp_path in filter(self._is_usable, kept):
            ecmp_paths[ecmp_path.port].append(ecmp_path)
        held = {
            port: self._larger(ecmp_paths.get(port, []), before.get(port, {}))
            for port in (*ecmp_paths, *before)
        }
        for load in held.values():
            self._ledger.add(load)
        for port in sorted(ecmp_paths, key=lambda port: -self._traffic.sent_mbps[port]):
            if sum(ecmp_path.share for ecmp_path in ecmp_paths[port]) < 1 - _NOTHING:
                self._ledger.add(held[port], -1)
                ecmp_paths[port] = self._complete(port, ecmp_paths[port])
                self._ledger.add(self._larger(ecmp_paths[port], before.get(port, {})))
        return list(chain.from_iterable(ecmp_paths.values()))

    def _is_usable(self, ecmp_path: EcmpPath) -> bool:
        on_hosts = all(leg[-1] in hosts for leg, hosts in zip(ecmp_path.legs, self._hosts, strict=True))
        if not on_hosts or not all(map(self._finder.is_intact, ecmp_path.paths())):
            return False
        # In a fabric that has fallen apart, an ECMP path in another part may reach more ports.
        view = self._finder.view
        attached = (name for name in self._traffic.endpoints.values() if view.beside(name))
        return all(view.hops(ecmp_path.legs[-1][-1], name) < FAR for name in attached)

    def _larger(self, ecmp_paths: list[EcmpPath], before: Load) -> Loads:
        load: Loads = {}
        for ecmp_path in ecmp_paths:
            for link, mbps in ecmp_path.load(self._traffic).items():
                load[link] = load.get(link, 0.0) + mbps
        return load | {link: mbps for link, mbps in before.items() if mbps > load.get(link, 0.0)}

    def _complete(self, port: int, ecmp_paths: list[EcmpPath]) -> list[EcmpPath]:
        """Adds paths until the shares sum to 1. What no link has room for overloads the paths evenly."""
        path_mbps = _PATH_FILL * self._finder.view.network.typical_mbps
        even_paths = min(_MOST_EVEN_PATHS, max(1, math.ceil(self._traffic.sent_mbps[port] / path_mbps)))
        while (left := 1 - sum(ecmp_path.share for ecmp_path in ecmp_paths)) > _NOTHING and len(
            ecmp_paths
        ) < _MOST_PATHS:
            ecmp_path = self._path_with_room(port, min(left, 1 / even_paths), self._larger(ecmp_paths, {}))
            if ecmp_path is None:
                break
            ecmp_paths = [*ecmp_paths, ecmp_path]
        if not ecmp_paths and (forced := self._path(port, 0.0, Margin(), {})):
            return [replace(forced, share=1.0)]
        total = sum(ecmp_path.share for ecmp_path in ecmp_paths)
        return [replace(ecmp_path, share=ecmp_path.share / total) for ecmp_path in ecmp_paths]

    def _path_with_room(self, port: int, share: float, laid: Load) -> EcmpPath | None:
        for margin, part in _ATTEMPTS:
            ecmp_path = self._path(port, share * part, margin, laid)
            if ecmp_path and all(len(route.path) <= self._max_hops for route in ecmp_path.routes()):
                load = replace(ecmp_path, share=1.0).load(self._traffic)
                fits = [(self._ledger.room_mbps(k, margin) - laid.get(k, 0.0)) / load[k] for k in load]
                return replace(ecmp_path, share=max(ecmp_path.share, min([share, *fits])))
        return None

    def _path(self, port: int, share: float, margin: Margin, laid: Load) -> EcmpPath | None:
        """Tries the nearest copies, and chooses again when full links make a way longer than it looked."""
        lengths: dict[Link, int] = {}

        def hops(start: str, goal: str) -> int:
            return lengths.get((start, goal)) or self._finder.view.hops(start, goal)

        while stops := self._nearest_stops(port, hops):
            tails = self._tails(port, stops[-1])
            wanted = [(ends, self._traffic.sent_mbps[port]) for ends in pairwise(stops)]
            wanted += [(ends, self._traffic.mbps[port][to_port]) for to_port, ends in tails.items()]
            pending = dict(laid)
            paths: list[Path] = []
            for ends, mbps in wanted:
                path = self._finder.find(*ends, admits=self._ledger.admits(share * mbps, margin, pending))
                if path is None or len(path) - 1 > hops(*ends):
                    lengths[ends] = len(path) - 1 if path else FAR
                    break
                add_load(pending, path, share * mbps)
                paths.append(path)
            else:
                count = len(self._hosts)
                return EcmpPath(
                    port, share, tuple(paths[:count]), dict(zip(tails, paths[count:], strict=True))
                )
        return None

    def _tails(self, port: int, last_host: str) -> dict[int, Link]:
        goals = {to_port: self._traffic.endpoints[to_port] for to_port in self._traffic.mbps[port]}
        return {
            to: (last_host, goal)
            for to, goal in goals.items()
            if self._finder.view.hops(last_host, goal) < FAR
        }

    def _nearest_stops(self, port: int, hops: _Hops) -> Path | None:
        """The port's endpoint and one host for each segment, for the fewest hops by traffic."""
        ways: list[tuple[int, Path]] = [(0, (self._traffic.endpoints[port],))]
        for hosts in self._hosts:
            choices = ([(cost + hops(way[-1], host), (*way, host)) for cost, way in ways] for host in hosts)
            ways = [min(options, key=itemgetter(0)) for options in choices if options]
        finished = [
            (self._finish(port, cost, way[-1], hops), way)
            for cost, way in ways
            if cost < FAR and all(hops(*ends) < FAR for ends in self._tails(port, way[-1]).values())
        ]
        return min(finished, key=itemgetter(0))[1] if finished else None

    def _finish(self, port: int, hops_so_far: int, last_host: str, hops: _Hops) -> tuple[float, ...]:
        """A path's flaws, worst first: the demand and the ports that it cannot reach, and its length."""
        row = self._traffic.mbps[port]
        tails = {to: hops(last_host, name) for to, name in self._traffic.endpoints.items()}
        lost = [row.get(to, 0.0) for to in tails if tails[to] >= FAR]
        weights = {to: row.get(to, 0.0) + _IDLE_PAIR_MBPS for to in tails if tails[to] < FAR}
        too_long = any(hops_so_far + tails[to] - 1 > self._max_hops for to in row)
        mean_tail = sum(tails[to] * weight for to, weight in weights.items()) / (sum(weights.values()) or 1)
        return sum(lost), len(lost), too_long, hops_so_far + mean_tail
