"""Routes for the packets that are buffered where an earlier generation has no route.

Buffered packets are older than other packets of their flow that may be in flight. So they get entries of
their own as far as their port, one set for each *turn*. Those entries close behind them, and the port takes
the turns in order, and then its other packets.

All that have a register ahead share one turn, the last. The register's entry for them sorts them by their
marks, and its other entries wait for that.

Packets that must go on waiting are *relocated* off draining switches, which could not empty otherwise.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from tasuki.forwarding import TO_STANDBY, Deliver, Forward, Run, Turn
from tasuki.place.model import PickUp
from tasuki.place.routes.graph import NextHopGroups, NextHops, RouteGraph
from tasuki.place.routes.paths import Path, Pathfinder


def pick_up(
    graph: RouteGraph,
    finder: Pathfinder,
    draining: frozenset[str],
    endpoints: Mapping[int, str],
    pickups: Sequence[PickUp],
    stateful_segments: Container[int],
) -> None:
    """Adds a route for each pick-up, to an ECMP path or a port.

    As far as that it has no backups: if it breaks, packets are buffered again.
    """
    copier, carrying = _Copier(graph, finder, stateful_segments, pickups), defaultdict(list)
    for each in graph.carrying_vertices():
        carrying[graph.vertices[each].action].append(each)
    for number, pickup in enumerate(pickups, start=1):
        if pickup.goal is None:
            graph.add(pickup.node, pickup.resume)
            continue
        relocator = _Relocator(graph, finder, draining, pickup.node, -number, pickup.turn)
        next_hops: NextHops | None = None
        goal = Deliver(pickup.goal.port) if isinstance(pickup.goal, Deliver) else pickup.goal
        goals = carrying[goal]
        may_be_passed, keeps_its_turn = bool(goals), False
        if isinstance(pickup.goal, Deliver) and (rack := endpoints[pickup.goal.port]) in finder.view.absent:
            goals = []
        elif isinstance(pickup.goal, Deliver):
            awaited = Deliver(pickup.goal.port, pickup.goal.resumes or pickup.resume.generation)
            if pickup.awaits_a_rack:
                next_hops = relocator.to_await(rack, awaited)
                keeps_its_turn = bool(next_hops)
            if next_hops is not None:
                goals = []
            elif pickup.node in finder.view.beside(rack):
                goals = [graph.add(rack, awaited, turn=pickup.turn)]
            else:
                goals = [graph.add(rack, goal)]
        for end in sorted(goals, key=lambda end: finder.view.hops(pickup.node, graph.vertices[end].node)):
            if path := finder.find_round(pickup.node, graph.vertices[end].node, draining):
                next_hops = (graph.follow(path, own := copier.copy(end, pickup)),)
                keeps_its_turn = bool(graph.vertices[own].turn)
                break
        graph.add(
            pickup.node,
            pickup.resume,
            ((0, next_hops or relocator.to_await_a_route() or ()),),
            turn=pickup.turn,
            is_passed=pickup.is_passed or (may_be_passed and not keeps_its_turn),
        )


@dataclass(frozen=True, slots=True)
class _Relocator:
    """Finds one pick-up's packets a switch to wait on that is not draining, by entries of their own `lane`.

    Each method returns the next hops from `start`, which are empty if the packets can stay, or else None.
    """

    graph: RouteGraph
    finder: Pathfinder
    draining: frozenset[str]
    start: str
    lane: int
    turn: Turn

    def to_await(self, rack: str, delivery: Deliver) -> NextHops | None:
        """Prefers a switch of the rack, which needs no leader to deliver the packets."""
        leaves = self.finder.view.beside(rack)
        if self.draining.isdisjoint(leaves) or self.start in leaves - self.draining:
            return None
        for leaf in self._by_preference(leaves):
            path = self.finder.find_round(self.start, leaf, self.draining)
            if path and _has_room(self.graph, self.finder, path[1:]):
                return self._along(path, (self.graph.add(rack, delivery, turn=self.turn),))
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
            next_hops = (self.graph.add(node, Forward(), ((0, next_hops),), lane=self.lane, turn=self.turn),)
        return next_hops


def _has_room(graph: RouteGraph, finder: Pathfinder, nodes: Iterable[str]) -> bool:
    """Says whether each has room for an entry. Half stays free, for streams and for other deployments."""
    wanted = Counter(nodes).items()
    return all(2 * (graph.counts.get(node, 0) + more) <= finder.most_entries(node) for node, more in wanted)


class _Copier:
    """Copies the ways from a vertex to the ports, for one turn. Backups are shared with all other packets.

    All copies of a stateful `Run` with one action are one entry, which can put their packets in order.
    """

    def __init__(
        self,
        graph: RouteGraph,
        finder: Pathfinder,
        stateful_segments: Container[int],
        pickups: Iterable[PickUp],
    ) -> None:
        self._graph, self._finder, self._stateful_segments = graph, finder, stateful_segments
        self._last_turn = (*max((each.turn for each in pickups), default=()), 1)
        self._copies: dict[tuple[int | Run, Turn], int] = {}

    def copy(self, start: int, pickup: PickUp) -> int:
        """Returns the copy of a vertex. It is the vertex itself if none is needed, or there is no room.

        If there is room only as far as the last register, the copy ends there.
        """
        if self._graph.vertices[start].turn:
            return start
        ways = self._ways_from(start)
        to_registers = self._leading_to_registers(ways)
        turn = self._last_turn if to_registers else pickup.turn
        # The next `Ingress` takes over what a rack has buffered, so no port need wait for that.
        is_at_a_rack = pickup.node in self._finder.view.network.fabric.endpoints
        for originals in [to_registers] if is_at_a_rack and not to_registers else [ways, to_registers]:
            lacking = [number for number in sorted(originals) if self._copy_of(number, turn) == number]
            if _has_room(self._graph, self._finder, (self._graph.vertices[each].node for each in lacking)):
                for number in lacking:
                    self._add_copy(number, turn)
                break
        return self._copy_of(start, turn)

    def _add_copy(self, number: int, turn: Turn) -> None:
        node, action, groups, *_, to_ports = self._graph.vertices[number]
        if run := self._stateful_run(number):
            action = replace(run, is_resumed=True)
        if (key := (run or number, turn)) not in self._copies:
            to_ports = to_ports and self._graph.port_groups(self._to_copies(to_ports.next_hops.items(), turn))
            groups = self._to_copies(groups, turn)
            self._copies[key] = self._graph.add(node, action, groups, turn=turn, to_ports=to_ports)

    def _to_copies(self, groups: Iterable[tuple[int, NextHops]], turn: Turn) -> NextHopGroups:
        return tuple(
            (group, (self._copy_of(hops[0], turn), *hops[1:]) if hops and group != TO_STANDBY else hops)
            for group, hops in groups
        )

    def _copy_of(self, number: int, turn: Turn) -> int:
        return self._copies.get((self._stateful_run(number) or number, turn), number)

    def _stateful_run(self, number: int) -> Run | None:
        action = self._graph.vertices[number].action
        return action if isinstance(action, Run) and action.segment in self._stateful_segments else None

    def _ways_from(self, start: int) -> dict[int, list[int]]:
        """Finds the vertices that packets reach from one while nothing fails, each with those after it."""
        onward: dict[int, list[int]] = {}
        ahead = [start]
        while ahead:
            if (number := ahead.pop()) not in onward:
                groups = self._graph.vertices[number].all_groups()
                onward[number] = [hops[0] for group, hops in groups if hops and group != TO_STANDBY]
                ahead += onward[number]
        return onward

    def _leading_to_registers(self, ways: Mapping[int, list[int]]) -> set[int]:
        found: set[int] = set()
        for number in sorted(ways):
            if self._stateful_run(number) or not found.isdisjoint(ways[number]):
                found.add(number)
        return found
