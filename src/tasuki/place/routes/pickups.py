"""Routes for the packets that are buffered where an earlier generation has no route.

Those that waited on a switch are older than others of their flow that may be on their way. So they get
entries of their own, all the way to their port, which carry their rank. Those entries close behind them, and
the others of that port, or of that register, wait for that.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from tasuki.forwarding import TO_STANDBY, Deliver, Rank, Run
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

    As far as that it has no backups: if it breaks, packets are buffered again.
    """
    carrying, copier = graph.carrying_vertices(), _Copier(graph, finder)
    for pickup in pickups:
        if pickup.goal is None:
            graph.add(pickup.node, pickup.resume)
            continue
        if isinstance(pickup.goal, Deliver):
            endpoint = endpoints[pickup.goal.port]
            is_absent = endpoint in finder.view.absent
            goals = [] if is_absent else [graph.add(endpoint, Deliver(pickup.goal.port))]
        else:
            run = replace(pickup.goal, rank=())
            goals = [number for number in carrying if graph.vertices[number].action == run]
        next_hops: NextHops = ()
        for goal in sorted(goals, key=lambda goal: finder.view.hops(pickup.node, graph.vertices[goal].node)):
            if path := finder.find_round(pickup.node, graph.vertices[goal].node, draining):
                next_hops = (graph.follow(path, copier.with_rank(goal, pickup.goal.rank)),)
                break
        graph.add(pickup.node, pickup.resume, ((0, next_hops),))


class _Copier:
    """Copies the way from a vertex to the ports. Its backups are shared with all other packets."""

    def __init__(self, graph: Graph, finder: Pathfinder) -> None:
        self._graph, self._finder = graph, finder
        self._copies: dict[tuple[int, Rank], int] = {}

    def with_rank(self, start: int, rank: Rank) -> int:
        """Returns the copy of a vertex, or the same one if the switches cannot spare the entries."""
        originals = self._uncopied(start, rank) if rank else []
        if not rank or not self._has_room(originals):
            return start
        for number in originals:
            node, action, groups, _ = self._graph.vertices[number]
            if isinstance(action, Run | Deliver):
                action = replace(action, rank=rank)
            copied = []
            for group, hops in groups:
                has_copy = hops and group != TO_STANDBY
                copied.append((group, (self._copies[hops[0], rank], *hops[1:]) if has_copy else hops))
            self._copies[number, rank] = self._graph.add(node, action, tuple(copied))
        return self._copies[start, rank]

    def _uncopied(self, start: int, rank: Rank) -> list[int]:
        """Lists the vertices on the way that have no copy yet, each after those that it leads to."""
        found, ahead = set(), [start]
        while ahead:
            number = ahead.pop()
            if number not in found and (number, rank) not in self._copies:
                found.add(number)
                groups = self._graph.vertices[number].groups
                ahead += [hops[0] for group, hops in groups if hops and group != TO_STANDBY]
        return sorted(found)

    def _has_room(self, originals: Iterable[int]) -> bool:
        """Half stays free, for the routes of register writes and for other deployments."""
        wanted = Counter(self._graph.vertices[number].node for number in originals)
        counts, most_entries = self._graph.counts, self._finder.most_entries
        return all(2 * (counts[node] + more) <= most_entries(node) for node, more in wanted.items())
