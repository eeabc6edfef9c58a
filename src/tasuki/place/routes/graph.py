"""The entries of a generation, built from the egress backwards.

An entry can name only entries that were added before it, so the graph is acyclic however it is used.
Equal entries are stored once, which is how ECMP paths and backups come to share the ends of their paths.
"""

from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Sequence
from typing import NamedTuple

from tasuki.forwarding import TO_STANDBY, Action, Forward, Ingress, NextHop, RouteEntry, Run, Turn
from tasuki.p4 import PASS_PORT
from tasuki.place.routes.paths import Path

NextHops = tuple[int, ...]
"""A next vertex, and then its backups."""

NextHopGroups = tuple[tuple[int, NextHops], ...]

_FORWARD = Forward()


class RouteVertex(NamedTuple):
    """An entry that names its next hops by their numbers in the graph.

    Vertices that differ only in their `lane` are separate entries.
    """

    node: str
    action: Action
    groups: NextHopGroups
    watched: bool = False
    lane: int | None = None
    turn: Turn = ()
    is_passed: bool = False


class RouteGraph:
    """The vertices by number. Each becomes one entry, and `counts` says how many each node has."""

    def __init__(self) -> None:
        self.vertices: list[RouteVertex] = []
        self.counts: dict[str, int] = defaultdict(int)
        self._numbers: dict[RouteVertex, int] = {}

    def add(
        self,
        node: str,
        action: Action,
        groups: NextHopGroups = (),
        *,
        lane: int | None = None,
        turn: Turn = (),
        is_passed: bool = False,
    ) -> int:
        """Returns the number of this vertex, which is added unless the graph has it already."""
        vertex = RouteVertex(node, action, groups, False, lane, turn, is_passed)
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
        for number in reversed(range(len(self.vertices))):
            if number in reached:
                groups = self.vertices[number].groups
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
        last_segment: int,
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
            if isinstance(vertex.action, Run) and vertex.action.segment == last_segment:
                groups = dict(vertex.groups)
                next_hops = groups[PASS_PORT if all_passes and PASS_PORT in groups else to_port]
            elif way and isinstance(vertex.action, Run):
                by_port = [hops for group, hops in vertex.groups if group != TO_STANDBY]
                next_hops = by_port[way % len(by_port)]
            else:
                next_hops = vertex.groups[0][1] if vertex.groups else ()

    def entries(self) -> dict[str, tuple[RouteEntry, ...]]:
        """Numbers the vertices of each node from 0, and gives each entry the nodes that send to it."""
        hops: list[NextHop] = []
        counts: dict[str, int] = defaultdict(int)
        sources: list[list[str]] = [[] for _ in self.vertices]
        for vertex in self.vertices:
            hops.append(NextHop(vertex.node, counts[vertex.node]))
            counts[vertex.node] += 1
            for successor in _successors(vertex.groups):
                sources[successor].append(vertex.node)
        entries: dict[str, list[RouteEntry]] = defaultdict(list)
        for vertex, senders in zip(self.vertices, sources, strict=True):
            groups = {
                port: tuple([hops[number] for number in next_hops]) for port, next_hops in vertex.groups
            }
            entry = RouteEntry(
                vertex.action, groups, tuple(senders), vertex.watched, vertex.turn, vertex.is_passed
            )
            entries[vertex.node].append(entry)
        return {node: tuple(rows) for node, rows in entries.items()}


def _successors(groups: NextHopGroups) -> Iterable[int]:
    return {number for _, next_hops in groups for number in next_hops}
