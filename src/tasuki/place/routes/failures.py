"""What becomes of the demand when one switch, domain or machine fails, by walking the finished graph."""

from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import product

from tasuki.fabric import RiskGroup
from tasuki.forwarding import Deliver, Run
from tasuki.place.model import TOLERANCE_MBPS, Outage, Route
from tasuki.place.network import NetworkView
from tasuki.place.routes.graph import NextHops, RouteGraph, RouteVertex
from tasuki.place.routes.idle_pairs import fatal_to_idle_pairs
from tasuki.place.routes.paths import Link, Loads, Path, add_load
from tasuki.place.routes.registers import Replication
from tasuki.place.routes.traffic import EcmpPath, TrafficMatrix


@dataclass(frozen=True, slots=True)
class Failures:
    """`spare_load` is the most that any one failure adds to a link, and `causes` names that failure.

    `backups` are enough of the routes taken to show, for each pair, one without each switch that
    is not `indispensable`. The `fatal` failures stop some flow whose two racks outlast them.
    """

    spare_load: Loads
    causes: dict[Link, str]
    backups: tuple[Route, ...]
    indispensable: frozenset[str]
    fatal: frozenset[RiskGroup] = frozenset()


def try_failures(
    view: NetworkView,
    graph: RouteGraph,
    traffic: TrafficMatrix,
    ecmp_paths: Sequence[tuple[EcmpPath, NextHops]],
    stopping_registers: Collection[RiskGroup],
    writes: Iterable[tuple[Replication, float]],
) -> Failures:
    """Kills each switch of each route in turn, and each domain and machine.

    Each ECMP path comes with the next hops that enter it. All its packets may take any one way. Each
    register's `writes` come with their rate.
    """
    fatal = fatal_to_idle_pairs(view, graph, traffic, ecmp_paths, stopping_registers)
    shifted: dict[tuple[str, int], Loads] = defaultdict(dict)
    on_all_routes: dict[tuple[int, int, int], set[str]] = {}
    backups = []
    in_full_service = view.network.without(Outage())
    for ecmp_path, next_hops in ecmp_paths:
        for route in ecmp_path.routes():
            mbps = ecmp_path.share * traffic.mbps[route.from_port][route.to_port]
            needed = on_all_routes.setdefault((route.from_port, route.to_port, route.way), set(route.path))
            needed.intersection_update(route.path)
            usual = _on_switches(_visits(graph, next_hops, route, ())) if traffic.passes > 1 else route.path
            suspects = {*view.network.fabric.risk_groups_of(usual)}
            for dead in dict.fromkeys(usual):
                backup, arrives = _walk(graph, next_hops, route, (dead,))
                taken = (
                    _on_switches(_visits(graph, next_hops, route, (dead,)))
                    if traffic.passes > 1
                    else backup.path
                )
                add_load(shifted[dead, route.way], usual, -mbps)
                add_load(shifted[dead, route.way], taken, mbps)
                if arrives and traffic.passes == 1:
                    suspects.remove(view.network.fabric.risk_groups[dead][-1])
                if arrives and dead in needed:
                    needed.intersection_update(backup.path)
                    backups.append(backup)
            racks = traffic.endpoints[route.from_port], traffic.endpoints[route.to_port]
            for group in _outlasted_by(racks, in_full_service, suspects.union(stopping_registers) - fatal):
                visits = [] if group in stopping_registers else _visits(graph, next_hops, route, group.nodes)
                if not any(isinstance(vertex.action, Deliver) for vertex in visits):
                    fatal.add(group)
                elif group.kind != "switch":
                    add_load(shifted[group.label, route.way], usual, -mbps)
                    add_load(shifted[group.label, route.way], _on_switches(visits), mbps)
    ways = {way for _, way in shifted}
    for replication, mbps in writes:
        for group, way in product(view.network.fabric.risk_groups_of(replication.writes), ways):
            shift = shifted[group.name if group.kind == "switch" else group.label, way]
            add_load(shift, replication.writes, -mbps)
            add_load(shift, replication.way_without(group.nodes), mbps)
    spare_load, causes = _worst(shifted, view.network.fabric.capacity_mbps)
    indispensable = frozenset[str]().union(*on_all_routes.values())
    return Failures(spare_load, causes, tuple(backups), indispensable, frozenset(fatal))


def _outlasted_by(
    racks: Collection[str], in_full_service: NetworkView, groups: Iterable[RiskGroup]
) -> Iterator[RiskGroup]:
    """Yields the failures that leave each rack alive, and with a switch.

    No placement can survive any other failure.
    """
    for group in groups:
        if all(group.is_outlasted_by(rack, in_full_service.beside(rack)) for rack in racks):
            yield group


def _visits(graph: RouteGraph, next_hops: NextHops, route: Route, dead: Container[str]) -> list[RouteVertex]:
    """Follows a packet that takes every pass."""
    return list(graph.walk(next_hops, route.to_port, dead, all_passes=True, way=route.way))


def _on_switches(visits: Iterable[RouteVertex]) -> Path:
    return tuple(vertex.node for vertex in visits if not isinstance(vertex.action, Deliver))


def _walk(graph: RouteGraph, next_hops: NextHops, route: Route, dead: Container[str]) -> tuple[Route, bool]:
    """Returns the way that a route's packets take while a switch is dead, and whether they arrive."""
    visits = list(graph.walk(next_hops, route.to_port, dead, way=route.way))
    arrives = bool(visits) and isinstance(visits[-1].action, Deliver)
    on_switches = visits[:-1] if arrives else visits
    path = tuple([vertex.node for vertex in on_switches])
    taken = [at for at, vertex in enumerate(visits) if isinstance(vertex.action, Run)]
    instead = dict(zip(dict.fromkeys(route.runs), taken, strict=False))
    runs = tuple([instead[at] for at in route.runs if at in instead])
    return Route(route.from_port, route.to_port, 0.0, path, runs, route.way), arrives


def _worst(shifts: Mapping[tuple[str, int], Loads], links: Container[Link]) -> tuple[Loads, dict[Link, str]]:
    """Finds the most that any one failure shifts onto each link between switches, and which that is."""
    worst: Loads = {}
    causes = {}
    for (dead, _), shift in shifts.items():
        for link, mbps in shift.items():
            if mbps > worst.get(link, TOLERANCE_MBPS) and link in links:
                worst[link], causes[link] = mbps, dead
    return worst, causes
