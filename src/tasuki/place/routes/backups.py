"""Turns ECMP paths into entries, with a backup for every hop.

A node that loses the link to its next hop cannot tell whether the link or the neighbour failed. Its
backup is therefore a *bypass* that keeps off the neighbour, which serves in both cases. Where it can, it
keeps off the neighbour's whole machine or domain, which may have failed as one.

A bypass heads for the path's next host and rejoins the ECMP path there; if that host is lost, it runs the
segment on another copy and heads for the host after. Bypasses need no backups of their own: the one failure
has happened, they avoid it, and if the ECMP path meets it again later, that hop has its own bypass.

Where there is no way round the neighbour, the bypass avoids only the link. If the neighbour is then
found dead from a second side, the packet has no path, or it needs a register's standby. So a standby
gets packets only once its owner is unreachable, and never because one link to the owner failed.

A copy that stands in may have no way on but the failed link itself. It is then routed over that link, where
its packets wait. A bypass stays in use after its link has returned, so it must not be a dead end. A copy
whose way on is closed by full switches does not stand in. It would drop packets that can wait.
"""

from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cache, reduce
from itertools import pairwise
from operator import or_
from typing import NamedTuple

from tasuki.fabric import RiskGroup
from tasuki.forwarding import TO_STANDBY, Deliver, Ingress, Run
from tasuki.p4 import PASS_PORT
from tasuki.place.network import FAR
from tasuki.place.routes.graph import NextHopGroups, NextHops, PortGroups, RouteGraph
from tasuki.place.routes.paths import (
    BYPASS_SLACK_HOPS,
    SPARING,
    LinkLedger,
    Loads,
    Margin,
    Obstacles,
    Path,
    Pathfinder,
    add_load,
)
from tasuki.place.routes.registers import SegmentHosts
from tasuki.place.routes.traffic import EcmpPath, TrafficMatrix

_MOST_VISITS = 128
_MARGINS = (SPARING, Margin())


class _Failure(NamedTuple):
    """The link from `node` to `neighbour` is dead, and perhaps the neighbour with it."""

    node: str
    neighbour: str

    def healed(self) -> "_Failure":
        """Rules out no link. Routes still keep off the neighbour if they can, so they share its bypasses."""
        return _Failure(self.neighbour, self.neighbour)


@dataclass(frozen=True, slots=True)
class _Course:
    """An ECMP path that is being built. `runs` has the vertex of each segment that is done, the last first.

    Each pass through the program has a course of its own, which leads on to the course of the `next_pass`.
    """

    ecmp_path: EcmpPath
    mbps: float
    tail_mbps: Mapping[int, float]
    runs: dict[int, int]
    earlier_passes: int = 0
    next_pass: "_Course | None" = None

    def unloaded(self) -> "_Course":
        return replace(self, mbps=0.0, tail_mbps=dict.fromkeys(self.tail_mbps, 0.0))


@dataclass(slots=True)
class _IdleTails:
    """The tails from one host, round one failure, that carry no demand. All ECMP paths share them.

    Each is added when a path first needs it, and is `lacking` until then. `groups` are by the tails in which
    a path differs from these.
    """

    lacking: set[int]
    next_hops: dict[int, NextHops] = field(default_factory=dict)
    groups: dict[NextHopGroups, PortGroups] = field(default_factory=dict)


class Protector:
    """Adds ECMP paths to a graph. `ledger` must already hold all their loads.

    No bypass passes through the `closed` switches. The groups that lead to `lost_shards` get no hops.
    """

    def __init__(
        self,
        graph: RouteGraph,
        finder: Pathfinder,
        ledger: LinkLedger,
        traffic: TrafficMatrix,
        hosts: Sequence[SegmentHosts],
        closed: frozenset[str],
        stateful_segments: frozenset[int],
        lost_shards: Container[int],
    ) -> None:
        self._lost_shards = lost_shards
        self._stateful_segments = stateful_segments
        self._lane = 0  # The lane of the ECMP path which is being added.
        self._closed = closed
        self._graph = graph
        self._finder = finder
        self._ledger = ledger
        self._traffic = traffic
        self._hosts = hosts
        self._shifted: dict[str, Loads] = defaultdict(dict)
        self._idle_tails: dict[tuple[str, _Failure | None], _IdleTails] = defaultdict(
            lambda: _IdleTails(set(traffic.endpoints))
        )
        self._place_of_port = {port: place for place, port in enumerate(traffic.endpoints)}
        self._obstacles: dict[tuple[str, _Failure, bool], list[Obstacles]] = {}
        self._reaches_the_racks = cache(lambda host: self._reaches(host, traffic.endpoints.values()))

    def add_port(
        self, port: int, ecmp_paths: Sequence[EcmpPath], ways_back: Sequence[Path | None]
    ) -> list[NextHops]:
        """Adds a port's `Ingress`, and returns its way into each ECMP path."""
        groups = [self._add_path(*pair) for pair in zip(ecmp_paths, ways_back, strict=True)]
        if (endpoint := self._traffic.endpoints[port]) not in self._finder.view.absent:
            ingress = Ingress(port, tuple(ecmp_path.share for ecmp_path in ecmp_paths) or (1.0,))
            self._graph.add(endpoint, ingress, tuple(enumerate(groups or [()])))
        return groups

    def _add_path(self, ecmp_path: EcmpPath, way_back: Path | None) -> NextHops:
        """Adds the passes from the last to the first. `way_back` leads from the last host to the first."""
        tail_mbps = {
            port: ecmp_path.share * mbps for port, mbps in self._traffic.mbps[ecmp_path.port].items()
        }
        self._lane += 1
        course: _Course | None = None
        entrance: NextHops = ()
        for earlier_passes in reversed(range(self._traffic.passes)):
            # A packet leaves only once, so the tails' load is the first pass's.
            leaving_mbps = dict.fromkeys(tail_mbps, 0.0) if earlier_passes else tail_mbps
            course = _Course(ecmp_path, sum(tail_mbps.values()), leaving_mbps, {}, earlier_passes, course)
            to_ports: PortGroups | None = self._tails(course, ecmp_path.legs[-1][-1], None)
            groups: NextHopGroups = ((PASS_PORT, entrance),) if course.next_pass else ()
            first_leg = (way_back or ()) if earlier_passes else ecmp_path.legs[0]
            for segment, host in reversed(list(enumerate(ecmp_path.hosts()))):
                if segment in self._lost_shards:
                    continue
                if course.runs:
                    to_ports = None
                    groups = tuple(
                        (
                            port,
                            self._protected_leg(course, following, ecmp_path.leg_between(segment, following)),
                        )
                        for port, following in enumerate(ecmp_path.forks.following(segment))
                    )
                groups += self._owner_to_standby(course, segment, host)
                course.runs[segment] = self._run(course, segment, host, groups, to_ports)
            entrance = self._protected_leg(course, 0, first_leg)
        return entrance

    def _run(
        self, course: _Course, segment: int, host: str, groups: NextHopGroups, to_ports: PortGroups | None
    ) -> int:
        first_port = PASS_PORT if course.earlier_passes else course.ecmp_path.port
        is_standby = host == self._hosts[segment].standby
        run = Run(segment, 0 if segment else first_port, is_standby, course.earlier_passes)
        # Links count each tag's packets to know their marks, so a lane shares no entry before a register.
        lane = self._lane if segment in self._stateful_segments else None
        return self._graph.add(host, run, groups, lane=lane, to_ports=to_ports)

    def _protected_leg(self, course: _Course, segment: int, leg: Path) -> NextHops:
        """Adds the vertices of one leg, each with a bypass, and returns the next hops of its start."""
        next_hops: NextHops = ()
        for at in () if segment in self._lost_shards else reversed(range(len(leg) - 1)):
            onward = self._graph.forward(leg[at + 1], next_hops) if next_hops else course.runs[segment]
            add_load(self._shifted[leg[at + 1]], leg[at:], -course.mbps)
            next_hops = (onward, *self._bypass(course, segment, leg[at], _Failure(leg[at], leg[at + 1])))
        return next_hops

    def _bypass(self, course: _Course, segment: int, start: str, failure: _Failure) -> NextHops:
        """Adds a way round a failure, from `start` to a copy of the segment and on to the end, if any."""
        hosts, primary = self._hosts[segment], course.ecmp_path.legs[segment][-1]
        others = sorted(
            (h for h in hosts.active if h != primary), key=lambda h: self._finder.view.hops(start, h)
        )
        for obstacles in self._ways_round(start, failure):
            for host in (primary, *others):
                if host != primary and not self._has_ways_on(course, segment, host):
                    continue
                if path := self._path(start, host, failure, course.mbps, obstacles):
                    end = course.runs[segment]
                    if host != primary:
                        end = self._stand_in(course, segment, host, failure)
                    return self._with_standby(course, segment, path, end, failure)
        return self._to_standby(course, segment, start, failure)

    def _with_standby(
        self, course: _Course, segment: int, path: Path, end: int, failure: _Failure
    ) -> NextHops:
        """Follows a path, and turns to the standby where it meets the failed neighbour, if that proves dead.

        It also does where it enters a machine or a domain that has the neighbour and the owner.
        """
        hosts = self._hosts[segment]
        if not hosts.standby:
            return (self._graph.follow(path, end),)
        with_owner = [
            group.nodes
            for group in self._suspects(path[0], failure)
            if hosts.active[0] in group.nodes and hosts.standby not in group.nodes
        ]
        next_hops: NextHops = ()
        for at in reversed(range(len(path) - 1)):
            enters = any(path[at] not in nodes and path[at + 1] in nodes for nodes in with_owner)
            onward = self._graph.forward(path[at + 1], next_hops) if next_hops else end
            next_hops = (onward,)
            if enters or path[at + 1] == failure.neighbour:
                next_hops += self._to_standby(course, segment, path[at], failure)
        return next_hops or (end,)

    def _suspects(self, start: str, failure: _Failure) -> list[RiskGroup]:
        """Lists what may have failed with the neighbour and not with `start`, the widest first."""
        groups = self._finder.view.network.fabric.risk_groups[failure.neighbour]
        return [group for group in groups if group.kind != "switch" and start not in group.nodes]

    def _ways_round(self, start: str, failure: _Failure, *, or_link: bool = True) -> list[Obstacles]:
        if (key := (start, failure, or_link)) not in self._obstacles:
            self._obstacles[key] = list(self._find_ways_round(start, failure, or_link=or_link))
        return self._obstacles[key]

    def _find_ways_round(self, start: str, failure: _Failure, *, or_link: bool) -> Iterator[Obstacles]:
        """Yields what a bypass should keep off, the best choice first.

        A way round a whole domain is longer, so it is not sought where route entries are scarce.
        """
        suspects = [] if self._finder.entries_are_scarce else self._suspects(start, failure)
        for widest in range(len(suspects)):
            yield Obstacles(reduce(or_, (group.nodes for group in suspects[widest:])))
        yield Obstacles(frozenset([failure.neighbour]))
        if or_link:
            yield Obstacles.of_links((failure.node, failure.neighbour))

    def _to_standby(self, course: _Course, segment: int, start: str, failure: _Failure) -> NextHops:
        """Adds a way to the standby, if there is one without the failed neighbour."""
        standby = self._hosts[segment].standby
        if not (standby and self._has_ways_on(course, segment, standby)):
            return ()
        for obstacles in self._ways_round(start, failure, or_link=False):
            if path := self._path(start, standby, failure, course.mbps, obstacles):
                return (self._graph.follow(path, self._stand_in(course, segment, standby, failure)),)
        return ()

    def _owner_to_standby(self, course: _Course, segment: int, owner: str) -> NextHopGroups:
        """The group by which an owner that returns from a pause passes packets to the standby that took over.

        It serves only until the next generation, so no capacity is reserved for it.
        """
        standby = self._hosts[segment].standby
        if not (standby and self._has_ways_on(course, segment, standby)):
            return ()
        if not (path := self._finder.find(owner, standby, slack_hops=BYPASS_SLACK_HOPS)):
            return ()
        # Going on as if the owner were dead shares the entries of its bypasses. No link is ruled out.
        run = self._stand_in(course.unloaded(), segment, standby, _Failure(owner, owner))
        return ((TO_STANDBY, (self._graph.follow(path, run),)),)

    def _has_ways_on(self, course: _Course, segment: int, host: str) -> bool:
        """Says whether the closed switches leave a copy every way on that the fabric gives it."""
        if not self._closed:
            return True
        legs = course.ecmp_path.legs
        if segment < len(self._hosts) - 1:
            return self._reaches(host, [legs[each][-1] for each in self._traffic.forks.following(segment)])
        return self._reaches_the_racks(host) and self._reaches(
            host, [legs[0][-1]] if course.next_pass else []
        )

    def _reaches(self, host: str, goals: Iterable[str]) -> bool:
        finder = self._finder
        in_reach = (goal for goal in goals if finder.view.hops(host, goal) < FAR)
        return all(finder.closest(host, goal, Obstacles(self._closed - {goal})) for goal in in_reach)

    def _stand_in(self, course: _Course, segment: int, host: str, failure: _Failure) -> int:
        """Runs a segment on a copy that is not the ECMP path's, and bypasses onward from there."""
        if segment == len(self._hosts) - 1:
            to_ports, next_pass = self._tails(course, host, failure), course.next_pass
            groups = ((PASS_PORT, self._way_on(next_pass, 0, host, failure)),) if next_pass else ()
            return self._run(course, segment, host, groups, to_ports)
        onward = (
            self._way_on(course, each, host, failure) for each in self._traffic.forks.following(segment)
        )
        return self._run(course, segment, host, tuple(enumerate(onward)), None)

    def _way_on(self, course: _Course, segment: int, stand_in: str, failure: _Failure) -> NextHops:
        """Leads from a stand-in to a segment: round the failure, or else over the failed link."""
        if segment in self._lost_shards:
            return ()
        bypass = self._bypass(course, segment, stand_in, failure)
        return bypass or self._bypass(course.unloaded(), segment, stand_in, failure.healed())

    def _tails(self, course: _Course, host: str, failure: _Failure | None) -> PortGroups:
        """Adds the ways from the last segment to every port: the path's own, or bypasses of a failure."""
        idle, own = self._idle_tails[host, failure], dict[int, NextHops]()
        for port in sorted(idle.lacking.union(course.tail_mbps), key=self._place_of_port.__getitem__):
            if (mbps := course.tail_mbps.get(port)) is None:
                idle.next_hops[port] = self._tail(host, port, 0.0, failure, None)
                idle.lacking.remove(port)
                continue
            next_hops = self._tail(host, port, mbps, failure, course.ecmp_path.tails.get(port))
            if next_hops != idle.next_hops.get(port):
                own[port] = next_hops
        if (key := tuple(own.items())) not in idle.groups:
            ports, tails = self._traffic.endpoints, idle.next_hops | own
            idle.groups[key] = self._graph.port_groups(
                tuple(zip(ports, map(tails.__getitem__, ports), strict=True))
            )
        return idle.groups[key]

    def _tail(
        self, host: str, port: int, mbps: float, failure: _Failure | None, path: Path | None
    ) -> NextHops:
        if failure:
            bypass = self._bypass_to_port(host, port, mbps, failure)
            return bypass or self._bypass_to_port(host, port, 0.0, failure.healed())
        tail = path or self._finder.find(host, self._traffic.endpoints[port]) or ()
        next_hops: NextHops = ()
        for at in reversed(range(len(tail) - 1)):
            node = tail[at + 1]
            onward = (
                self._graph.forward(node, next_hops) if next_hops else self._graph.add(node, Deliver(port))
            )
            add_load(self._shifted[node], tail[at:], -mbps)
            next_hops = (onward, *self._bypass_to_port(tail[at], port, mbps, _Failure(tail[at], node)))
        return next_hops

    def _bypass_to_port(self, start: str, port: int, mbps: float, failure: _Failure) -> NextHops:
        endpoint = self._traffic.endpoints[port]
        for obstacles in self._ways_round(start, failure):
            if path := self._path(start, endpoint, failure, mbps, obstacles):
                return (self._graph.follow(path, self._graph.add(endpoint, Deliver(port))),)
        return ()

    def _path(
        self, start: str, goal: str, failure: _Failure, mbps: float, obstacles: Obstacles
    ) -> Path | None:
        """Finds a bypass round the obstacles, and notes the load that it shifts.

        If it can, it keeps to switches with a free entry, and to links with room for all that this failure
        shifts.
        """
        if self._closed:
            obstacles = Obstacles(obstacles.nodes | (self._closed - {goal}), obstacles.links)
        path = self._finder.closest(start, goal, obstacles)
        if path:
            path, obstacles = self._finder.round_full_switches(path, obstacles, self._graph.counts)
        shifted = self._shifted[failure.neighbour]
        for margin in _MARGINS if path and mbps else ():
            admits = self._ledger.admits(mbps, margin, shifted)
            if admits and path and not all(map(admits, pairwise(path))):
                roomy = self._finder.find(
                    start,
                    goal,
                    obstacles,
                    admits,
                    slack_hops=BYPASS_SLACK_HOPS,
                    most_hops=len(path) - 1 + margin.worth_hops,
                    most_visits=_MOST_VISITS,
                )
                if roomy is None:
                    continue
                path = roomy
            break
        if path:
            add_load(shifted, path, mbps)
        return path
