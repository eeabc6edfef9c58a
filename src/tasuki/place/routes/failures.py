"""What becomes of the demand when one switch fails, found by walking the finished graph."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from tasuki.forwarding import Deliver, Run
from tasuki.place.model import TOLERANCE_MBPS, Route
from tasuki.place.routes.graph import Graph, NextHops
from tasuki.place.routes.paths import Link, Loads, Path, add_load
from tasuki.place.routes.traffic import EcmpPath, Traffic


@dataclass(frozen=True, slots=True)
class Failures:
    """`spare_load` is the most that any one failure adds to a link, and `causes` names that switch.

    `backups` are enough of the routes taken to show, for each pair, one without each switch that
    is not `indispensable`.
    """

    spare_load: Loads
    causes: dict[Link, str]
    backups: tuple[Route, ...]
    indispensable: frozenset[str]


def try_failures(graph: Graph, traffic: Traffic, ecmp_paths: Iterable[tuple[EcmpPath, NextHops]]) -> Failures:
    """Kills each switch of each route in turn. Each ECMP path comes with the next hops that enter it."""
    shifted: dict[str, Loads] = defaultdict(dict)
    on_all_routes: dict[tuple[int, int], set[str]] = {}
    backups = []
    for ecmp_path, next_hops in ecmp_paths:
        for route in ecmp_path.routes():
            mbps = route.share * traffic.mbps[route.from_port][route.to_port]
            needed = on_all_routes.setdefault((route.from_port, route.to_port), set(route.path))
            needed.intersection_update(route.path)
            usual = _with_all_passes(graph, next_hops, route, None) if traffic.passes > 1 else route.path
            for dead in dict.fromkeys(usual):
                backup, arrives = _walk(graph, next_hops, route, dead)
                taken = _with_all_passes(graph, next_hops, route, dead) if traffic.passes > 1 else backup.path
                add_load(shifted[dead], usual, -mbps)
                add_load(shifted[dead], taken, mbps)
                if arrives and dead in needed:
                    needed.intersection_update(backup.path)
                    backups.append(backup)
    spare_load, causes = _worst(shifted)
    return Failures(spare_load, causes, tuple(backups), frozenset().union(*on_all_routes.values()))


def _walk(graph: Graph, next_hops: NextHops, route: Route, dead: str) -> tuple[Route, bool]:
    """Returns the way that a route's packets take while a switch is dead, and whether they arrive."""
    visits = list(graph.walk(next_hops, route.to_port, len(route.runs) - 1, dead))
    arrives = bool(visits) and isinstance(visits[-1].action, Deliver)
    on_switches = visits[:-1] if arrives else visits
    path = tuple([vertex.node for vertex in on_switches])
    runs = tuple([at for at, vertex in enumerate(visits) if isinstance(vertex.action, Run)])
    return Route(route.from_port, route.to_port, 0.0, path, runs), arrives


def _with_all_passes(graph: Graph, next_hops: NextHops, route: Route, dead: str | None) -> Path:
    """Returns the switches that a packet visits if it takes every pass."""
    visits = graph.walk(next_hops, route.to_port, len(route.runs) - 1, dead, all_passes=True)
    return tuple(vertex.node for vertex in visits if not isinstance(vertex.action, Deliver))


def _worst(shifts: Mapping[str, Loads]) -> tuple[Loads, dict[Link, str]]:
    """Finds the most that any one dead switch shifts onto each link, and which switch that is."""
    worst: Loads = {}
    causes = {}
    for dead, shift in shifts.items():
        for link, mbps in shift.items():
            if mbps > worst.get(link, TOLERANCE_MBPS):
                worst[link], causes[link] = mbps, dead
    return worst, causes
