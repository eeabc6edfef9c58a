"""The entries of a generation, built from the egress backwards.

An entry can name only entries that were added before it, so the graph is acyclic however it is used.
Equal entries are stored once, which is how ECMP paths and backups come to share the ends of their paths.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import chain
from typing import NamedTuple

from tasuki.forwarding import TO_STANDBY, Action, Forward, Ingress, NextHop, RouteEntry, Run, Turn
from tasuki.p4 import PASS_PORT
from tasuki.place.routes.paths import Path

NextHops = tuple[int, ...]
"""A next vertex, and then its backups."""

NextHopGroups = tuple[tuple[int, NextHops], ...]

_FORWARD = Forward()


@dataclass(frozen=True, slots=True, eq=False)
class PortGroups:
    """A last segment's group for each port. A graph has one object for all that are equal.

    Each ingress port may need an entry of its own, so work on these groups is done once, and not for each.
    """

    next_hops: Mapping[int, NextHops]


class RouteVertex(NamedTuple):
    """An entry that names its next hops by their numbers in the graph. `groups` leaves out those `to_ports`.

    Vertices that differ only in their `lane` are separate entries.
    """

    node: str
    action: Action
    groups: NextHopGroups
    watched: bool = False
    lane: int | None = None
    turn: Turn = ()
    is_passed: bool = False
    to_ports: PortGroups | None = None

    def all_groups(self) -> NextHopGroups:
        return (*self.to_ports.next_hops.items(), *self.groups) if self.to_ports else self.groups


class RouteGraph:
    """The vertices by number. Each becomes one entry, and `counts` says how many each node has."""

    def __init__(self) -> None:
        self.vertices: list[RouteVertex] = []
        self.counts: dict[str, int] = defaultdict(int)
        self._numbers: dict[RouteVertex, int] = {}
        self._port_groups: dict[NextHopGroups, PortGroups] = {}

    def port_groups(self, groups: NextHopGroups) -> PortGroups:
        return self._port_groups.setdefault(groups, PortGroups(dict(groups)))

    def add(
        self,
        node: str,
        action: Action,
        groups: NextHopGroups = (),
        *,
        lane: int | None = None,
        turn: Turn = (),
        is_passed: bool = False,
        to_ports: PortGroups | None = None,
    ) -> int:
        """Returns the number of this vertex, which is added unless the graph has it already."""
        vertex = RouteVertex(node, action, groups, False, lane, turn, is_passed, to_ports)
        number = self._numbers.setdefault(vertex, len(self.vertices))
        if number == len(self.vertices):
            self.vertices.append(vertex)
            self.counts[node] += 1
        return number

    def forward(self, node: str, next_hops: NextHops) -> int:
        """Adds a vertex that only passes packets on."""
        return self.add(node, _FORWARD, ((0, next_hops),))

    def follow(self, path: Path, end: int) -> int:
        """Adds vertices with no backups that lead along a path to `end`. Returns the one on `path[1]`."""
        for node in path[-2:0:-1]:
            end = self.add(node, _FORWARD, ((0, (end,)),), turn=self.vertices[end].turn)
        return end

    def stream(self, path: Path, actions: Sequence[Action]) -> None:
        """Adds a stream, with an action for each node. It shares no entry with any other."""
        groups: NextHopGroups = ()
        for node, action in zip(reversed(path), reversed(actions), strict=True):
            self.vertices.append(RouteVertex(node, action, groups, watched=True))
            self.counts[node] += 1
            groups = ((0, (len(self.vertices) - 1,)),)

    def nodes(self) -> set[str]:
        return {vertex.node for vertex in self.vertices}

    def carrying_vertices(self) -> list[int]:
        """Lists the vertices that packets reach while nothing fails."""
        reached = {
            number for number, vertex in enumerate(self.vertices) if isinstance(vertex.action, Ingress)
        }
        followed: set[PortGroups | None] = set()
        for number in reversed(range(len(self.vertices))):
            if number in reached:
                vertex = self.vertices[number]
                groups = vertex.groups if vertex.to_ports in followed else vertex.all_groups()
                followed.add(vertex.to_ports)
                reached.update(hops[0] for group, hops in groups if hops and group != TO_STANDBY)
        return sorted(reached)

    def carrying(self) -> set[str]:
        """Returns the nodes that packets reach while nothing fails."""
        return {self.vertices[number].node for number in self.carrying_vertices()}

    def hosts_of(self, segments: Collection[int]) -> frozenset[str]:
        """The nodes that run any of these segments."""
        vertices = self.vertices if segments else ()
        return frozenset(
            v.node for v in vertices if isinstance(v.action, Run) and v.action.segment in segments
        )

    def runs(self, node: str, segment: int) -> bool:
        """Whether any vertex runs this segment on this node."""
        return any(
            v.node == node and isinstance(v.action, Run) and v.action.segment == segment
            for v in self.vertices
        )

    def walk(
        self,
        next_hops: NextHops,
        to_port: int,
        dead: Container[str],
        *,
        all_passes: bool = False,
        way: int = 0,
    ) -> Iterator[RouteVertex]:
        """Follows a packet while some nodes are dead. It ends at an endpoint unless it is dropped."""
        while True:
            for number in next_hops:
                if (vertex := self.vertices[number]).node not in dead:
                    break
            else:
                return
            yield vertex
            if vertex.to_ports:
                next_hops = vertex.to_ports.next_hops[to_port]
                if all_passes:
                    next_hops = dict(vertex.groups).get(PASS_PORT, next_hops)
            elif way and isinstance(vertex.action, Run):
                by_port = [hops for group, hops in vertex.groups if group != TO_STANDBY]
                next_hops = by_port[way % len(by_port)]
            else:
                next_hops = vertex.groups[0][1] if vertex.groups else ()

    def entries(self) -> dict[str, tuple[RouteEntry, ...]]:
        """Numbers the vertices of each node from 0, and gives each entry the nodes that send to it."""
        hops: list[NextHop] = []
        counts: dict[str, int] = defaultdict(int)
        for vertex in self.vertices:
            hops.append(NextHop(vertex.node, counts[vertex.node]))
            counts[vertex.node] += 1

        def named(groups: Iterable[tuple[int, NextHops]]) -> dict[int, tuple[NextHop, ...]]:
            return {port: tuple([hops[number] for number in next_hops]) for port, next_hops in groups}

        shared = cache(lambda to_ports: named(to_ports.next_hops.items()))
        entries: dict[str, list[RouteEntry]] = defaultdict(list)
        for vertex, senders in zip(self.vertices, self._sources(), strict=True):
            groups = named(vertex.groups)
            if vertex.to_ports:
                groups = shared(vertex.to_ports) | groups if groups else shared(vertex.to_ports)
            entry = RouteEntry(
                vertex.action, groups, tuple(senders), vertex.watched, vertex.turn, vertex.is_passed
            )
            entries[vertex.node].append(entry)
        return {node: tuple(rows) for node, rows in entries.items()}

    def _sources(self) -> list[list[str]]:
        """Lists, for each vertex, the node of each vertex that can send to it."""
        sources: list[list[str]] = [[] for _ in self.vertices]
        sharing = Counter((each.node, each.to_ports) for each in self.vertices if each.to_ports)
        towards = cache(lambda to_ports: set(chain(*to_ports.next_hops.values())))
        for node, _, groups, _, _, _, _, to_ports in self.vertices:
            successors = {number for _, next_hops in groups for number in next_hops}
            if to_ports:
                successors = successors.difference(towards(to_ports))
                senders = [node] * sharing.pop((node, to_ports), 0)
                for successor in towards(to_ports) if senders else ():
                    sources[successor] += senders
            for successor in successors:
                sources[successor].append(node)
        return sources
