"""Finds one path at a time, within capacity, over switches that the deployment already uses if it can."""

import heapq
import math
import zlib
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Set
from functools import cache, partial
from itertools import pairwise
from typing import NamedTuple

from tasuki.place.model import GENERATIONS, TOLERANCE_MBPS, Chain, Load, Occupancy
from tasuki.place.network import FAR, Network, NetworkView
from tasuki.place.transit import COURTESY_HOPS, Transit

Path = tuple[str, ...]
Link = tuple[str, str]
Loads = dict[Link, float]

BYPASS_SLACK_HOPS = 4
"""How much longer than the distance a bypass may be, if that keeps it off new switches."""

_PLENTY_OF_ENTRIES = 48
"""For each port and each segment."""

# Link metrics, in hops. The first four only choose among paths of one length.
_MACHINE_CHANGE_METRIC = 0.4
_NEW_SWITCH_METRIC = 0.2
_IDLE_SWITCH_METRIC = 0.1
_SCATTER_METRIC = 0.05
_CROWDED_SWITCH_METRIC = 6.0
_GREED = 1 + _NEW_SWITCH_METRIC + _IDLE_SWITCH_METRIC + _SCATTER_METRIC
"""With distances weighted so, a search that meets no obstacle goes straight to its goal."""


def add_load(load: Loads, path: Path, mbps: float) -> None:
    """Adds to the load of each link of a path."""
    if mbps:
        for link in pairwise(path):
            load[link] = load.get(link, 0.0) + mbps


def larger_load(first: Load, second: Load) -> Loads:
    """Takes the larger of two loads on each link."""
    larger = dict(first)
    for link, mbps in second.items():
        if mbps > larger.get(link, 0.0):
            larger[link] = mbps
    return larger


def entries_are_scarce(network: Network, chain: Chain, occupancy: Occupancy) -> bool:
    """Whether a quarter of the switches near the chain's racks have few route entries left."""
    fabric = network.fabric
    near = {switch for port in chain.service.ports for switch in fabric.neighbours.get(port.endpoint, ())}
    near.update(*(fabric.neighbours[switch] for switch in list(near)))
    plenty = _PLENTY_OF_ENTRIES * (len(chain.service.ports) + len(chain.segments))
    limits, taken = network.most_entries, occupancy.route_entries.get
    is_short = [limits[switch] - taken(switch, 0) < plenty for switch in near if switch in fabric.switches]
    return 4 * sum(is_short) >= len(is_short)


class Margin(NamedTuple):
    """What may be used of a link: `fill` of its capacity, less the others' backups if it `spares` them.

    A margin is a courtesy, and is worth a path that is `worth_hops` longer. A path that went further for it
    would take more from the other links than it left on these.
    """

    fill: float = 1.0
    spares: bool = False
    worth_hops: int = FAR


SPARING = Margin(spares=True, worth_hops=2)


class _LeftByOthers(dict[Link, float]):
    """What the other deployments leave of each link, within a margin. Each is worked out when first asked."""

    def __init__(self, capacity_mbps: Load, occupancy: Occupancy, margin: Margin) -> None:
        self._capacity_mbps = capacity_mbps
        self._occupancy = occupancy
        self._margin = margin

    def __missing__(self, link: Link) -> float:
        taken = self._occupancy.load.get(link, 0.0)
        if self._margin.spares:
            taken += self._occupancy.spare_load.get(link, 0.0)
        left = self[link] = self._capacity_mbps.get(link, math.inf) * self._margin.fill - taken
        return left


class LinkLedger:
    """The room on each link, as a deployment's own load is added."""

    def __init__(self, capacity_mbps: Load, occupancy: Occupancy) -> None:
        self._left = cache(partial(_LeftByOthers, capacity_mbps, occupancy))
        self._own: Loads = {}

    def add(self, load: Load, times: float = 1.0) -> None:
        for link, mbps in load.items():
            self._own[link] = self._own.get(link, 0.0) + mbps * times

    def room_mbps(self, link: Link, margin: Margin) -> float:
        return self._left(margin)[link] - self._own.get(link, 0.0)

    def admits(self, mbps: float, margin: Margin, besides: Load) -> Callable[[Link], bool] | None:
        """Returns a test of whether a link has room for this much more. None where every link has."""
        if not mbps:
            return None
        left, own, needed = self._left(margin), self._own, mbps - TOLERANCE_MBPS
        return lambda link: left[link] - own.get(link, 0.0) - besides.get(link, 0.0) >= needed


class Obstacles(NamedTuple):
    """What a path must keep off. It may start at one of `nodes`. `links` has both directions."""

    nodes: frozenset[str] = frozenset()
    links: frozenset[Link] = frozenset()

    @classmethod
    def of_links(cls, path: Path, nodes: Iterable[str] = ()) -> "Obstacles":
        return cls(frozenset(nodes), frozenset([*pairwise(path), *pairwise(reversed(path))]))

    def allow(self, path: Path) -> bool:
        return self.nodes.isdisjoint(path[1:]) and self.links.isdisjoint(pairwise(path))


_NO_OBSTACLES = Obstacles()


class Pathfinder:
    """Reuses the paths it knows, then searches the `footprint`, its `transit`, and last the whole network.

    That order keeps a generation on few switches and few entries, and is also the order of cost.
    """

    def __init__(self, view: NetworkView, chain: Chain, occupancy: Occupancy, hosts: Iterable[str]) -> None:
        self.view = view
        self.transit = Transit.of(view, chain, hosts)
        self.footprint: set[str] = set()
        self.entries_are_scarce = entries_are_scarce(view.network, chain, occupancy)
        self._occupancy = occupancy
        self._machines = view.network.fabric.machines if view.network.spans_machines else {}
        self._entries_wanted = len(chain.service.ports) + len(chain.segments)
        self._salt = zlib.crc32(chain.name.encode())
        self._known: dict[Link, list[Path]] = defaultdict(list)
        self._closest: dict[tuple[str, str, Obstacles], Path | None] = {}
        self._metrics: dict[str, float] = {}

    def remember(self, path: Path) -> None:
        """Makes a path the first choice between its ends, and its switches part of the footprint."""
        known = self._known[path[0], path[-1]]
        if path not in known:
            known.append(path)
            known.sort(key=len)
            self.footprint.update(path)

    def most_entries(self, switch: str) -> int:
        """How many entries one generation may put on a switch."""
        limit = self.view.network.most_entries[switch]
        return (limit - self._occupancy.route_entries.get(switch, 0)) // GENERATIONS

    def is_intact(self, path: Path) -> bool:
        """Whether every node and link of a path is in the view."""
        beside = self.view.beside
        return all(b in beside(a) or a in beside(b) for a, b in pairwise(path))

    def find(
        self,
        start: str,
        goal: str,
        obstacles: Obstacles = _NO_OBSTACLES,
        admits: Callable[[Link], bool] | None = None,
        *,
        slack_hops: int = 0,
        most_hops: int = FAR,
        most_visits: int = FAR,
        is_courteous: bool = True,
    ) -> Path | None:
        """Finds a path of one link or more, whose links pass the test `admits`.

        It may be `slack_hops` longer than need be, to stay in the footprint, and never longer than
        `most_hops`. The search gives up after looking beyond `most_visits` switches. Unless it
        `is_courteous`, it takes no extra hop to keep to its `transit`.
        """
        fewest = self.view.hops(start, goal)
        if fewest >= FAR or goal in obstacles.nodes:
            return None
        query = _PathQuery(start, goal, obstacles, admits, most_hops)
        enough = slack_hops + (self.transit.hops(start, goal) if is_courteous else fewest)
        near = self._known_path(query)
        if _is_within(near, enough):
            return near
        near, transit = near or self._search(query, self.footprint), self.transit.switches
        if near and _is_within(near, enough):
            if self._machines and not slack_hops and self.view.network.machine_changes(near) > 1:
                near = self._search(query._replace(most_hops=enough), transit, most_visits) or near
        elif transit:
            near = self._search(query.shorter_than(near), transit) or near
            enough = slack_hops + fewest + is_courteous * COURTESY_HOPS
        if not _is_within(near, enough):
            near = self._search(query.shorter_than(near), None, most_visits) or near
        if near:
            self.remember(near)
        return near

    def closest(self, start: str, goal: str, obstacles: Obstacles) -> Path | None:
        """Finds a way round the obstacles. It is the same each time, so that its entries are shared."""
        key = start, goal, obstacles
        if key not in self._closest:
            self._closest[key] = self.find(start, goal, obstacles, slack_hops=BYPASS_SLACK_HOPS)
        return self._closest[key]

    def round_full_switches(
        self, path: Path, obstacles: Obstacles, entries: Mapping[str, int]
    ) -> tuple[Path, Obstacles]:
        """Takes a path off the switches that their `entries` fill, for as long as there is a way round."""
        while full := {each for each in path[1:-1] if entries.get(each, 0) >= self.most_entries(each)}:
            more = Obstacles(obstacles.nodes | full, obstacles.links)
            other = self.closest(path[0], path[-1], more)
            if other is None:
                break
            path, obstacles = other, more
        return path, obstacles

    def take_again(self, path: Path, start: str, goal: str, ledger: LinkLedger, mbps: float) -> Path | None:
        """Gives an earlier path back if it has these ends, is intact, and has room for this load."""
        if not path or (path[0], path[-1]) != (start, goal) or not self.is_intact(path):
            return None
        has_room = ledger.admits(mbps, Margin(), {})
        if has_room and not all(map(has_room, pairwise(path))):
            return None
        self.remember(path)
        return path

    def find_with_room(self, start: str, goal: str, ledger: LinkLedger, mbps: float) -> Path | None:
        """A path that spares the others' backups, or else one with room for this load, or else any."""
        for margin in (SPARING, Margin()):
            most_hops = self.transit.hops(start, goal) + margin.worth_hops
            if path := self.find(start, goal, admits=ledger.admits(mbps, margin, {}), most_hops=most_hops):
                return path
        return self.find(start, goal)

    def find_round(
        self, start: str, goal: str, draining: frozenset[str], *, slack_hops: int = 0
    ) -> Path | None:
        """A path that crosses the draining switches only where there is no other way."""
        return self.find(start, goal, Obstacles(draining), slack_hops=slack_hops) or self.find(start, goal)

    def _known_path(self, query: "_PathQuery") -> Path | None:
        for path in self._known[query.start, query.goal]:
            is_allowed = len(path) - 1 <= query.most_hops and query.obstacles.allow(path)
            if is_allowed and (query.admits is None or all(map(query.admits, pairwise(path)))):
                return path
        return None

    def _search(self, query: "_PathQuery", within: Set[str] | None, most_visits: int = FAR) -> Path | None:
        """Searches greedily towards the goal (weighted A*), among the switches `within` or else all.

        A spine has hundreds of neighbours, and few lead towards the goal. So a switch's other neighbours
        wait in the heap as one entry, which costs no more than any of them (partial expansion).
        """
        start, goal, obstacles, _, most_hops = query
        view, allows, footprint, metrics = self.view, query.link_test(), self.footprint, self._metrics
        last_steps = set(view.beside(goal)) - (obstacles.nodes - {start})
        if start in view.network.fabric.endpoints and goal in view.beside(start):
            last_steps.add(start)
        if not any(allows((node, goal)) for node in last_steps):
            return None
        index, machines = view.network.index, self._machines
        distances = (self.transit if within and within is self.transit.switches else view).distances(goal)
        heap: list[tuple[float, float, Path, Collection[str]]] = [(0.0, 0.0, (start,), ())]
        closed = {goal, *obstacles.nodes} - {start}
        while heap and most_visits:
            _, cost, path, steps = heapq.heappop(heap)
            if not steps:
                node = path[-1]
                if node in closed or (len(path) > 1 and not allows((path[-2], node))):
                    continue
                if node in last_steps and allows((node, goal)):
                    return (*path, goal)
                closed.add(node)
                most_visits -= 1
                steps = beside = (
                    view.beside(node) if within is None else view.beside(node) & within
                ) - closed
                if len(path) > 1:
                    here = distances[index[node]]
                    steps = [step for step in beside if distances[index[step]] < here]
                    if len(steps) < len(beside):
                        heapq.heappush(heap, (cost + 1 + _GREED * here, cost, path, beside.difference(steps)))
            for step in steps:
                hops_left = distances[index[step]]
                if len(path) + hops_left <= most_hops:
                    reached = cost + 1 + (metrics.get(step) or self._link_metric(step))
                    reached += 0.0 if step in footprint else _NEW_SWITCH_METRIC
                    ahead = _GREED * hops_left
                    if machines:
                        reached += _MACHINE_CHANGE_METRIC * (machines.get(step) != machines.get(path[-1]))
                        ahead += _MACHINE_CHANGE_METRIC * (machines.get(step) != machines.get(goal))
                    heapq.heappush(heap, (reached + ahead, reached, (*path, step), ()))
        return None

    def _link_metric(self, switch: str) -> float:
        """Works out what a hop to this switch costs beyond the hop itself."""
        # Idle switches are kept clear for edits. The scatter spreads deployments over equal paths.
        metric = 0.0 if switch in (self.transit.switches or self._occupancy.stages) else _IDLE_SWITCH_METRIC
        metric += _SCATTER_METRIC * (zlib.crc32(switch.encode()) * (self._salt | 1) % 1009) / 1009
        if self.most_entries(switch) < self._entries_wanted:
            metric += _CROWDED_SWITCH_METRIC
        self._metrics[switch] = metric
        return metric


def _is_within(path: Path | None, hops: int) -> bool:
    return path is not None and len(path) - 1 <= hops


class _PathQuery(NamedTuple):
    start: str
    goal: str
    obstacles: Obstacles
    admits: Callable[[Link], bool] | None
    most_hops: int

    def shorter_than(self, path: Path | None) -> "_PathQuery":
        return self._replace(most_hops=len(path) - 2) if path else self

    def link_test(self) -> Callable[[Link], bool]:
        """Returns a test of whether the path may take a link."""
        banned, admits = self.obstacles.links, self.admits
        if admits and not banned:
            return admits
        return lambda link: link not in banned and (admits is None or admits(link))
