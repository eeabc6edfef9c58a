"""Routes for the packets that are buffered where an earlier generation has no route.

Buffered packets are older than other packets of their flow that may be in flight, and would be dropped at a
register that the newer packets had reached first. So they get entries of their own as far as their last
register. Those entries close behind them, and the register's other entries wait for that.

Packets that a rack's own switch has kept for it get a `Deliver` of their own, for which its port waits.
"""

from collections import Counter
from collections.abc import Container, Iterable, Mapping

from msgspec.structs import replace

from tasuki.forwarding import TO_STANDBY, Deliver, Run
from tasuki.place.model import PickUp
from tasuki.place.routes.graph import Graph, NextHops
from tasuki.place.routes.paths import Pathfinder


def pick_up(
    graph: Graph,
    finder: Pathfinder,
    draining: frozenset[str],
    endpoints: Mapping[int, str],
    pickups: Iterable[PickUp],
    stateful_segments: Container[int],
) -> None:
    """Adds a route for each pick-up, to an ECMP path or a port.

    As far as that it has no backups: if it breaks, packets are buffered again.
    """
    carrying, copier = graph.carrying_vertices(), _Copier(graph, finder, stateful_segments)
    for pickup in pickups:
        if pickup.goal is None:
            graph.add(pickup.node, pickup.resume)
            continue
        if isinstance(pickup.goal, Deliver):
            endpoint = endpoints[pickup.goal.port]
            is_absent = endpoint in finder.view.absent
            is_beside = not is_absent and pickup.node in finder.view.beside(endpoint)
            delivery = Deliver(pickup.goal.port, pickup.resume.generation if is_beside else 0)
            goals = [] if is_absent else [graph.add(endpoint, delivery)]
        else:
            goals = [number for number in carrying if graph.vertices[number].action == pickup.goal]
        next_hops: NextHops = ()
        for goal in sorted(goals, key=lambda goal: finder.view.hops(pickup.node, graph.vertices[goal].node)):
            if path := finder.find_round(pickup.node, graph.vertices[goal].node, draining):
                next_hops = (graph.follow(path, copier.copy(goal)),)
                break
        graph.add(pickup.node, pickup.resume, ((0, next_hops),))


class _Copier:
    """Copies the way from a vertex to its last register. Its backups are shared with all other packets.

    All copies of a stateful `Run` with one action are one entry, which can put their packets in order.
    """

    def __init__(self, graph: Graph, finder: Pathfinder, stateful_segments: Container[int]) -> None:
        self._graph, self._finder, self._stateful_segments = graph, finder, stateful_segments
        self._copies: dict[int | Run, int] = {}

    def copy(self, start: int) -> int:
        """Returns the copy of a vertex. It is the vertex itself if none is needed, or there is no room."""
        originals = self._uncopied(start)
        for number in originals if self._has_room(originals) else ():
            node, action, groups, *_ = self._graph.vertices[number]
            copied = tuple((group, self._with_copy(group, hops)) for group, hops in groups)
            if run := self._stateful_run(number):
                if run not in self._copies:
                    self._copies[run] = self._graph.add(node, replace(run, is_resumed=True), copied)
            else:
                self._copies[number] = self._graph.add(node, action, copied)
        return self._copy_of(start)

    def _with_copy(self, group: int, hops: NextHops) -> NextHops:
        return (self._copy_of(hops[0]), *hops[1:]) if hops and group != TO_STANDBY else hops

    def _copy_of(self, number: int) -> int:
        return self._copies.get(self._stateful_run(number) or number, number)

    def _stateful_run(self, number: int) -> Run | None:
        action = self._graph.vertices[number].action
        return action if isinstance(action, Run) and action.segment in self._stateful_segments else None

    def _uncopied(self, start: int) -> list[int]:
        """Lists the vertices that lead to a register and have no copy, in postorder."""
        onward: dict[int, list[int]] = {}
        ahead = [start]
        while ahead:
            if (number := ahead.pop()) not in onward:
                groups = self._graph.vertices[number].groups
                onward[number] = [hops[0] for group, hops in groups if hops and group != TO_STANDBY]
                ahead += onward[number]
        ordered: set[int] = set()
        for number in sorted(onward):
            if self._stateful_run(number) or not ordered.isdisjoint(onward[number]):
                ordered.add(number)
        return [number for number in sorted(ordered) if self._copy_of(number) == number]

    def _has_room(self, originals: Iterable[int]) -> bool:
        """Half stays free, for the routes of register writes and for other deployments."""
        wanted = Counter(self._graph.vertices[number].node for number in originals)
        counts, most_entries = self._graph.counts, self._finder.most_entries
        return all(2 * (counts[node] + more) <= most_entries(node) for node, more in wanted.items())
