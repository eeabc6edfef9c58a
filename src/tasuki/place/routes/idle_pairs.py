"""Which single failures stop packets between ports that have no demand between them.

There may be hundreds of ports, so the pairs are not walked one by one. A packet's way up to its last segment
does not depend on the port that it leaves by, and its way from there does not depend on where it entered.
"""

from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Mapping
from functools import cache
from itertools import product

from tasuki.fabric import RiskGroup
from tasuki.forwarding import Deliver
from tasuki.p4 import PASS_PORT
from tasuki.place.model import Outage
from tasuki.place.network import NetworkView
from tasuki.place.routes.graph import NextHops, PortGroups, RouteGraph
from tasuki.place.routes.traffic import EcmpPath, TrafficMatrix


def fatal_to_idle_pairs(
    view: NetworkView,
    graph: RouteGraph,
    traffic: TrafficMatrix,
    ecmp_paths: Iterable[tuple[EcmpPath, NextHops]],
    stopping_registers: Collection[RiskGroup],
) -> set[RiskGroup]:
    """Finds the failures that take the path of such a pair, although both its racks outlast them."""
    walks, fatal = _Walks(view, graph, traffic), set[RiskGroup]()
    for (ecmp_path, entrance), way in product(ecmp_paths, traffic.forks.ways):
        source, demand = ecmp_path.port, traffic.mbps[ecmp_path.port]
        left_out = {source, *demand} if len(traffic.endpoints) > 1 else demand.keys()
        if len(left_out) == len(traffic.endpoints):
            continue
        for group, ports in walks.cut_off(entrance, way, stopping_registers):
            if ports and group not in fatal and walks.outlasts(source, group) and not ports <= left_out:
                fatal.add(group)
    return fatal


class _Exits:
    """The ways from a last segment to the ports. Many entries have the same."""

    def __init__(self, tails: Mapping[int, NextHops]) -> None:
        self.tails = tails
        self.cut_off: dict[RiskGroup, set[int]] = defaultdict(set)
        """The ports whose racks outlast a failure on their own tail, and whose tail does not."""


class _Walks:
    def __init__(self, view: NetworkView, graph: RouteGraph, traffic: TrafficMatrix) -> None:
        self._fabric, self._in_full_service = view.network.fabric, view.network.without(Outage())
        self._graph, self._traffic = graph, traffic
        self._exits = cache(self._find_exits)
        self._fatal_on = cache(self._find_fatal_on)
        self._left_behind = cache(self._find_left_behind)

    def outlasts(self, port: int, group: RiskGroup) -> bool:
        rack = self._traffic.endpoints[port]
        return group.is_outlasted_by(rack, self._in_full_service.beside(rack))

    def cut_off(
        self, entrance: NextHops, way: int, stopping: Collection[RiskGroup]
    ) -> Iterator[tuple[RiskGroup, set[int]]]:
        """Yields failures, each with the ports that outlast it and that these packets then cannot reach."""
        nodes, usual = self._to_the_exits(entrance, way, ())
        if usual is None:
            return
        on_the_way = {*self._fabric.risk_groups_of(nodes), *stopping}
        for group in on_the_way:
            _, instead = self._to_the_exits(entrance, way, group.nodes)
            yield group, self._left_behind(usual, None if group in stopping else instead, group)
        yield from (each for each in usual.cut_off.items() if each[0] not in on_the_way)

    def _to_the_exits(
        self, entrance: NextHops, way: int, dead: Container[str]
    ) -> tuple[list[str], _Exits | None]:
        """Follows a packet through every pass. Returns the nodes, and the exits if it gets that far."""
        nodes, any_port = [], next(iter(self._traffic.endpoints))
        for vertex in self._graph.walk(entrance, any_port, dead, all_passes=True, way=way):
            nodes.append(vertex.node)
            if vertex.to_ports and PASS_PORT not in dict(vertex.groups):
                return nodes, self._exits(vertex.to_ports)
        return nodes, None

    def _find_exits(self, groups: PortGroups) -> _Exits:
        exits = _Exits({port: hops for port, hops in groups.next_hops.items() if hops})
        for port, tail in exits.tails.items():
            for group in self._fatal_on(port, tail):
                exits.cut_off[group].add(port)
        return exits

    def _find_fatal_on(self, port: int, tail: NextHops) -> list[RiskGroup]:
        nodes = [vertex.node for vertex in self._graph.walk(tail, port, ())]
        outlasted = (each for each in self._fabric.risk_groups_of(nodes[:-1]) if self.outlasts(port, each))
        return [group for group in outlasted if not self._arrives(tail, group)]

    def _find_left_behind(self, usual: _Exits, instead: _Exits | None, group: RiskGroup) -> set[int]:
        if instead is usual:
            return usual.cut_off.get(group, set())
        tails = instead.tails if instead else {}
        lost = (port for port in usual.tails if not self._arrives(tails.get(port, ()), group))
        return {port for port in lost if self.outlasts(port, group)}

    def _arrives(self, tail: NextHops, failed: RiskGroup) -> bool:
        return any(isinstance(each.action, Deliver) for each in self._graph.walk(tail, 0, failed.nodes))
