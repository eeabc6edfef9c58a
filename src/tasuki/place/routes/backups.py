"""Turns lanes into entries, with a backup for every hop.

A node that loses the link to its next hop cannot tell whether the link or the neighbour failed. Its
backup is therefore an *escape* that keeps off the neighbour, which serves in both cases. An escape heads
for the lane's next host and rejoins the lane there; if that host is lost, it runs the segment on another
copy and heads for the host after. Escapes need no backups of their own: the one failure has happened,
they avoid it, and if the lane meets it again later, that hop has its own escape.

Where there is no way round the neighbour, the escape avoids only the link. If the neighbour is then
found dead from a second side, the packet has no path, or it needs a register's standby. So a standby
gets packets only once its owner is unreachable, and never because one link to the owner failed.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise

from tasuki.forwarding import Deliver, Ingress, Run
from tasuki.place.routes.graph import Graph, Way, Ways
from tasuki.place.routes.paths import Ledger, Link, Loads, Margin, Obstacles, Path, Pathfinder, add_load
from tasuki.place.routes.registers import Hosts
from tasuki.place.routes.traffic import Lane, Traffic

_SLACK_HOPS = 4
"""How much longer than the distance an escape may be, if that keeps it off new switches."""

_PATIENCE = 128
_MARGINS = (Margin(spares=True), Margin())


@dataclass(frozen=True, slots=True)
class _Failure:
    """The link from `node` to `neighbour` is dead, and perhaps the neighbour with it."""

    node: str
    neighbour: str


@dataclass(frozen=True, slots=True)
class _Course:
    """A lane that is being built. `runs` has the vertex of each segment that is done, the last first."""

    lane: Lane
    mbps: float
    tail_mbps: Mapping[int, float]
    runs: dict[int, int]


class Protector:
    """Adds lanes to a graph. `ledger` must already hold all their loads."""

    def __init__(
        self, graph: Graph, finder: Pathfinder, ledger: Ledger, traffic: Traffic, hosts: Sequence[Hosts]
    ) -> None:
        self._graph = graph
        self._finder = finder
        self._ledger = ledger
        self._traffic = traffic
        self._hosts = hosts
        self._shifted: dict[str, Loads] = defaultdict(dict)
        self._closest: dict[tuple[str, str, Obstacles], Path | None] = {}
        self._idle_tails: dict[tuple[str, int, _Failure | None], Way] = {}

    def add_port(self, port: int, lanes: Sequence[Lane]) -> list[Way]:
        """Adds a port's `Ingress`, and returns its way into each lane."""
        ways = [self._add_lane(lane) for lane in lanes]
        if (endpoint := self._traffic.endpoints[port]) not in self._finder.view.absent:
            ingress = Ingress(port, tuple(lane.share for lane in lanes) or (1.0,))
            self._graph.add(endpoint, ingress, tuple(enumerate(ways or [()])))
        return ways

    def _add_lane(self, lane: Lane) -> Way:
        tail_mbps = {port: lane.share * mbps for port, mbps in self._traffic.mbps[lane.port].items()}
        course = _Course(lane, sum(tail_mbps.values()), tail_mbps, {})
        ways = self._tails(course, lane.legs[-1][-1], None)
        for segment, leg in reversed(list(enumerate(lane.legs))):
            course.runs[segment] = self._run(course, segment, leg[-1], ways)
            ways = ((0, self._protected_leg(course, segment, leg)),)
        return ways[0][1]

    def _run(self, course: _Course, segment: int, host: str, ways: Ways) -> int:
        in_port = 0 if segment else course.lane.port
        return self._graph.add(
            host, Run(segment, in_port, standby=host == self._hosts[segment].standby), ways
        )

    def _protected_leg(self, course: _Course, segment: int, leg: Path) -> Way:
        way: Way = ()
        for at in reversed(range(len(leg) - 1)):
            onward = self._graph.forward(leg[at + 1], way) if way else course.runs[segment]
            add_load(self._shifted[leg[at + 1]], leg[at:], -course.mbps)
            way = (onward, *self._escape(course, segment, leg[at], _Failure(leg[at], leg[at + 1])))
        return way

    def _escape(self, course: _Course, segment: int, start: str, failure: _Failure) -> Way:
        """A way from `start` to the given segment and on to the end, or no way."""
        hosts, home = self._hosts[segment], course.lane.legs[segment][-1]
        others = sorted(
            (h for h in hosts.active if h != home), key=lambda h: self._finder.view.hops(start, h)
        )
        for round_node in (True, False):
            for host in (home, *others):
                if path := self._path(start, host, failure, course.mbps, round_node=round_node):
                    end = (
                        course.runs[segment]
                        if host == home
                        else self._stand_in(course, segment, host, failure)
                    )
                    return self._with_standby(course, segment, path, end, failure)
        return self._to_standby(course, segment, start, failure)

    def _with_standby(self, course: _Course, segment: int, path: Path, end: int, failure: _Failure) -> Way:
        """Follows a path, and turns to the standby if the failed neighbour is on it and proves dead."""
        if not self._hosts[segment].standby or failure.neighbour not in path[1:]:
            return (self._graph.follow(path, end),)
        at = path.index(failure.neighbour, 1) - 1
        way = (self._graph.follow(path[at:], end), *self._to_standby(course, segment, path[at], failure))
        return (self._graph.follow(path[: at + 1], self._graph.forward(path[at], way)),) if at else way

    def _to_standby(self, course: _Course, segment: int, start: str, failure: _Failure) -> Way:
        standby = self._hosts[segment].standby
        if standby and (path := self._path(start, standby, failure, course.mbps, round_node=True)):
            return (self._graph.follow(path, self._stand_in(course, segment, standby, failure)),)
        return ()

    def _stand_in(self, course: _Course, segment: int, host: str, failure: _Failure) -> int:
        """Runs a segment on a copy that is not the lane's, and escapes onward from there."""
        if segment == len(self._hosts) - 1:
            return self._run(course, segment, host, self._tails(course, host, failure))
        return self._run(course, segment, host, ((0, self._escape(course, segment + 1, host, failure)),))

    def _tails(self, course: _Course, host: str, failure: _Failure | None) -> Ways:
        """The ways from the last segment to every port: the lane's own, or escapes after a failure."""
        ways = []
        for port in self._traffic.endpoints:
            mbps = course.tail_mbps.get(port)
            if mbps is not None:
                way = self._tail(host, port, mbps, failure, course.lane.tails.get(port))
            elif (way := self._idle_tails.get((host, port, failure), ())) == ():
                way = self._idle_tails[host, port, failure] = self._tail(host, port, 0.0, failure, None)
            ways.append((port, way))
        return tuple(ways)

    def _tail(self, host: str, port: int, mbps: float, failure: _Failure | None, path: Path | None) -> Way:
        if failure:
            return self._escape_to_port(host, port, mbps, failure)
        tail = path or self._finder.find(host, self._traffic.endpoints[port]) or ()
        way: Way = ()
        for at in reversed(range(len(tail) - 1)):
            node = tail[at + 1]
            onward = self._graph.forward(node, way) if way else self._graph.add(node, Deliver(port))
            add_load(self._shifted[node], tail[at:], -mbps)
            way = (onward, *self._escape_to_port(tail[at], port, mbps, _Failure(tail[at], node)))
        return way

    def _escape_to_port(self, start: str, port: int, mbps: float, failure: _Failure) -> Way:
        endpoint = self._traffic.endpoints[port]
        for round_node in (True, False):
            if path := self._path(start, endpoint, failure, mbps, round_node=round_node):
                return (self._graph.follow(path, self._graph.add(endpoint, Deliver(port))),)
        return ()

    def _path(
        self, start: str, goal: str, failure: _Failure, mbps: float, *, round_node: bool
    ) -> Path | None:
        """Round the neighbour or only the link, and if it can, with room for all that this failure shifts."""
        link: Link = (failure.node, failure.neighbour)
        obstacles = Obstacles(frozenset(link[1:])) if round_node else Obstacles.of_links(link)
        if (start, goal, obstacles) not in self._closest:
            self._closest[start, goal, obstacles] = self._finder.find(
                start, goal, obstacles, slack_hops=_SLACK_HOPS
            )
        path = self._closest[start, goal, obstacles]
        shifted = self._shifted[failure.neighbour]
        for margin in _MARGINS if path and mbps else ():
            admits = self._ledger.admits(mbps, margin, shifted)
            if admits and path and not all(map(admits, pairwise(path))):
                roomy = self._finder.find(
                    start, goal, obstacles, admits, slack_hops=_SLACK_HOPS, patience=_PATIENCE
                )
                if roomy is None:
                    continue
                path = roomy
            break
        if path:
            add_load(shifted, path, mbps)
        return path
