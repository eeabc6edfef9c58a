"""Routes for the packets that are buffered where an earlier generation has no route."""

from collections.abc import Iterable, Mapping

from tasuki.forwarding import Deliver
from tasuki.place.model import PickUp
from tasuki.place.routes.graph import Graph, NextHops
from tasuki.place.routes.paths import Pathfinder


def pick_up(
    graph: Graph,
    finder: Pathfinder,
    draining: frozenset[str],
    endpoints: Mapping[int, str],
    pickups: Iterable[PickUp],
) -> None:
    """Adds a route for each pick-up, to an ECMP path or a port.

    It has no backups: if it breaks, packets are buffered again.
    """
    carrying = graph.carrying_vertices()
    for pickup in pickups:
        if pickup.goal is None:
            graph.add(pickup.node, pickup.resume)
            continue
        if isinstance(pickup.goal, Deliver):
            endpoint = endpoints[pickup.goal.port]
            goals = [] if endpoint in finder.view.absent else [graph.add(endpoint, pickup.goal)]
        else:
            goals = [number for number in carrying if graph.vertices[number].action == pickup.goal]
        graph.add(pickup.node, pickup.resume, ((0, _next_hops(graph, finder, draining, pickup.node, goals)),))


def _next_hops(
    graph: Graph, finder: Pathfinder, draining: frozenset[str], start: str, goals: list[int]
) -> NextHops:
    """Leads to the nearest of these vertices that can be reached."""
    for goal in sorted(goals, key=lambda goal: finder.view.hops(start, graph.vertices[goal].node)):
        node = graph.vertices[goal].node
        if path := finder.find_round(start, node, draining):
            return (graph.follow(path, goal),)
    return ()
