"""What becomes of the demand when one switch fails, found by walking the finished graph."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from tasuki.forwarding import Deliver, Run
from tasuki.place.model import TOLERANCE_MBPS, Route
from tasuki.place.routes.graph import Graph, NextHops
from tasuki.place.routes.paths import Link, Loads, add_load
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
    shifted: dict[str, Loads] = defaultdict(dict)
    on_all_routes: dict[tuple[int, int], set[str]] = {}
    backups = []
    for ecmp_path, next_hops in ecmp_paths:
        for route in ecmp_path.routes():
            mbps = route.share * traffic.mbps[route.from_port][route.to_port]
            needed = on_all_routes.setdefault((route.from_port, route.to_port), set(route.path))
            needed.intersection_update(route.path)
            for dead in dict.fromkeys(route.path):
                backup, arrives = _walk(graph, next_hops, route, dead)
                add_load(shifted[dead], route.path, -mbps)
                add_load(shifted[dead], backup.path, mbps)
                if arrives and dead in needed:
                    needed.intersection_update(backup.path)
                    backups.append(backup)
    return Failures(
        *_worst(list(shifted.items())), tuple(backups), frozenset().union(*on_all_routes.values())
    )


def _walk(graph: Graph, next_hops: NextHops, route: Route, dead: str) -> tuple[Route, bool]:
    visits = list(graph.walk(next_hops, route.to_port, len(route.runs) - 1, dead))
    arrives = bool(visits) and isinstance(visits[-1].action, Deliver)
    path = tuple([vertex.node for vertex in visits[: len(visits) - arrives]])
    runs = tuple([at for at, vertex in enumerate(visits) if isinstance(vertex.action, Run)])
    return Route(route.from_port, route.to_port, 0.0, path, runs), arrives


def _worst(shifts: Sequence[tuple[str, Loads]]) -> tuple[Loads, dict[Link, str]]:
    worst: Loads = {}
    causes = {}
    for dead, shift in shifts:
        for link, mbps in shift.items():
            if mbps > worst.get(link, TOLERANCE_MBPS):
                worst[link], causes[link] = mbps, dead
    return worst, causes
