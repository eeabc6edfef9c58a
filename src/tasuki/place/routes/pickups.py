"""Routes for the packets that are buffered where an earlier generation has no route.

Buffered packets are older than other packets of their flow that may be in flight, and would be dropped at a
register that the newer packets had reached first. So they get entries of their own as far as their last
register. Those entries close behind them, and the register's other entries wait for that.

Packets that a rack's own switch has kept for it get a `Deliver` of their own, for which its port waits. They
keep their turn there however often they are picked up.

Packets that must go on waiting are *relocated* off draining switches, which could not empty otherwise.
"""

from collections import Counter
from collections.abc import Container, Iterable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from tasuki.forwarding import TO_STANDBY, Deliver, Forward, Run
from tasuki.place.model import PickUp
from tasuki.place.routes.graph import Graph, NextHops
from tasuki.place.routes.paths import Path, Pathfinder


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
    for number, pickup in enumerate(pickups, start=1):
        if pickup.goal is None:
            graph.add(pickup.node, pickup.resume)
            continue
        relocator = _Relocator(graph, finder, draining, pickup.node, lane=-number)
        next_hops: NextHops | None = None
        goals: list[int] = []
        if isinstance(pickup.goal, Run):
            goals = [each for each in carrying if graph.vertices[each].action == pickup.goal]
        elif (rack := endpoints[pickup.goal.port]) not in finder.view.absent:
            in_turn = Deliver(pickup.goal.port, pickup.goal.resumes or pickup.resume.generation)
            if pickup.awaits_a_rack:
                next_hops = relocator.to_await(rack, in_turn)
            if next_hops is None:
                is_beside = pickup.node in finder.view.beside(rack)
                goals = [graph.add(rack, in_turn if is_beside else Deliver(in_turn.port))]
        for goal in sorted(goals, key=lambda goal: finder.view.hops(pickup.node, graph.vertices[goal].node)):
            if path := finder.find_round(pickup.node, graph.vertices[goal].node, draining):
                next_hops = (graph.follow(path, copier.copy(goal)),)
                break
        graph.add(pickup.node, pickup.resume, ((0, next_hops or relocator.to_await_a_route() or ()),))


@dataclass(frozen=True, slots=True)
class _Relocator:
    """Finds one pick-up's packets a switch to wait on that is not draining, by entries of their own `lane`.

    Each method returns the next hops from `start`, which are empty if the packets can stay, or else None.
    """

    graph: Graph
    finder: Pathfinder
    draining: frozenset[str]
    start: str
    lane: int

    def to_await(self, rack: str, delivery: Deliver) -> NextHops | None:
        """Prefers a switch of the rack, which needs no leader to deliver the packets."""
        leaves = self.finder.view.beside(rack)
        if self.draining.isdisjoint(leaves) or self.start in leaves - self.draining:
            return None
        for leaf in self._by_preference(leaves):
            path = self.finder.find_round(self.start, leaf, self.draining)
            if path and _has_room(self.graph, self.finder, path[1:]):
                return self._along(path, (self.graph.add(rack, delivery),))
        return None if leaves - self.draining else self.to_await_a_route()

    def to_await_a_route(self) -> NextHops | None:
        if self.start not in self.draining:
            return ()
        for neighbour in self._by_preference(self.finder.view.beside(self.start)):
            if _has_room(self.graph, self.finder, [neighbour]):
                return self._along((self.start, neighbour), ())
        return None

    def _by_preference(self, switches: frozenset[str]) -> list[str]:
        return sorted(switches - self.draining, key=lambda each: (not self.graph.counts.get(each), each))

    def _along(self, path: Path, next_hops: NextHops) -> NextHops:
        for node in path[:0:-1]:
            next_hops = (self.graph.add(node, Forward(), ((0, next_hops),), lane=self.lane),)
        return next_hops


def _has_room(graph: Graph, finder: Pathfinder, nodes: Iterable[str]) -> bool:
    """Says whether each has room for an entry. Half stays free, for streams and for other deployments."""
    wanted = Counter(nodes).items()
    return all(2 * (graph.counts.get(node, 0) + more) <= finder.most_entries(node) for node, more in wanted)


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
        nodes = (self._graph.vertices[number].node for number in originals)
        for number in originals if _has_room(self._graph, self._finder, nodes) else ():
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
