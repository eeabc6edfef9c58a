"""Where a generation's packets go, and what they put on links, while some of its switches are away by plan.

This follows the nodes' rule, in `forwarding/machine/leaving.py`. An entry *has a way* if its switch stays,
and each of its groups has a hop that has a way. A group takes the first such hop.

Switches leave and return one by one, and so do flows. So a group may meanwhile use any hop before that one
too, and each link is charged for the mixture of those hops that is worst for it.
"""

from collections.abc import Iterable, Iterator, Mapping, Set
from dataclasses import dataclass
from graphlib import TopologicalSorter

from tasuki.forwarding import TO_STANDBY, Ingress, Run
from tasuki.forwarding.entries import UNRUN, NextHop, RouteEntry
from tasuki.p4 import PASS_PORT
from tasuki.place.model import TOLERANCE_MBPS, Chain, Load, Routing
from tasuki.place.routes import registers
from tasuki.place.routes.paths import Link, Loads
from tasuki.place.routes.traffic import TrafficMatrix

Groups = Mapping[int, tuple[NextHop, ...]]


@dataclass(frozen=True, slots=True)
class OnBackups:
    """The nodes that packets may cross, the load that they add to links, and whose standbys they reach."""

    carrying: frozenset[str]
    added_load: Load
    segments_on_standbys: frozenset[int]


class PacketGraph:
    """The entries of a routing that packets can reach from their ports, with their next-hop groups."""

    def __init__(self, chain: Chain, routing: Routing) -> None:
        self._traffic, self._last_segment = TrafficMatrix(chain), len(chain.segments) - 1
        self._entries = routing.entries
        self._ingresses = {
            NextHop(rack, index): entry.action
            for rack in sorted(routing.entries.keys() & self._traffic.endpoints.values())
            for index, entry in enumerate(routing.entries[rack])
            if isinstance(entry.action, Ingress)
        }
        self._groups: dict[NextHop, Groups] = {}
        ahead = list(self._ingresses)
        while ahead:
            if (at := ahead.pop()) not in self._groups:
                groups = self._entry(at).groups.items()
                self._groups[at] = {n: hops for n, hops in groups if hops and n not in (TO_STANDBY, UNRUN)}
                ahead += _all_hops(self._groups[at])
        successors = {at: list(_all_hops(groups)) for at, groups in self._groups.items()}
        self._ports_first = list(TopologicalSorter(successors).static_order())
        self._usual = self._in_use(frozenset())
        self._usual_load: Loads | None = None

    def without(self, away: Set[str]) -> OnBackups | None:
        """Return None if some flow would have no way."""
        stuck: set[NextHop] = set()
        for at in self._ports_first:
            if at.node in away or (stuck and any(map(stuck.issuperset, self._groups[at].values()))):
                stuck.add(at)
        if not stuck.isdisjoint(self._ingresses):
            return None
        in_use, added = self._in_use(stuck), {}
        if any(map(self._drops, in_use.keys() - self._usual.keys())):
            return None
        if in_use != self._usual:
            usual = self._usual_load = self._usual_load or self._load(self._usual)
            growth = ((link, mbps - usual.get(link, 0.0)) for link, mbps in self._load(in_use).items())
            added = {link: mbps for link, mbps in growth if mbps > TOLERANCE_MBPS}
        actions = (self._entry(at).action for at in in_use)
        standbys = (action.segment for action in actions if isinstance(action, Run) and action.standby)
        return OnBackups(frozenset(at.node for at in in_use), added, frozenset(standbys))

    def _entry(self, at: NextHop) -> RouteEntry:
        return self._entries[at.node][at.entry]

    def _drops(self, at: NextHop) -> bool:
        """Say whether an entry has a group with no hop, as a spare copy has if no way on was found for it."""
        return any(not hops for n, hops in self._entry(at).groups.items() if n not in (TO_STANDBY, UNRUN))

    def _in_use(self, stuck: Set[NextHop]) -> dict[NextHop, Groups]:
        """Keep the hops of each group up to the first that has a way, and the entries that those reach."""
        in_use: dict[NextHop, Groups] = {}
        reached = set(self._ingresses)
        for at in filter(reached.__contains__, reversed(self._ports_first)):
            in_use[at] = {n: _up_to_a_way(hops, stuck) for n, hops in self._groups[at].items()}
            reached.update(_all_hops(in_use[at]))
        return in_use

    def _load(self, in_use: Mapping[NextHop, Groups]) -> Loads:
        load: Loads = {}
        for to_port in dict.fromkeys(to_port for _, to_port in self._traffic.pairs()):
            crossings: dict[NextHop, Mapping[Link, int]] = {}
            for at in reversed(list(in_use)):
                if at not in self._ingresses:
                    crossings[at] = _most_crossings(at, self._hops_to(to_port, at, in_use[at]), crossings)
            for at, ingress in self._ingresses.items():
                mbps = self._traffic.mbps[ingress.port].get(to_port, 0.0)
                for group, hops in in_use[at].items() if mbps else ():
                    for link, times in _most_crossings(at, hops, crossings).items():
                        load[link] = load.get(link, 0.0) + times * ingress.shares[group] * mbps
        return load

    def _hops_to(self, to_port: int, at: NextHop, groups: Groups) -> Iterable[NextHop]:
        """A packet may take any shard, and any number of passes."""
        action = self._entry(at).action
        if isinstance(action, Run) and action.segment == self._last_segment:
            return (*groups.get(to_port, ()), *groups.get(PASS_PORT, ()))
        return _all_hops(groups)


def writes_mbps(chain: Chain, segment: int) -> float:
    return registers.writes_mbps(chain.segments[segment], TrafficMatrix(chain))


def _all_hops(groups: Groups) -> Iterator[NextHop]:
    return (hop for hops in groups.values() for hop in hops)


def _up_to_a_way(hops: tuple[NextHop, ...], stuck: Set[NextHop]) -> tuple[NextHop, ...]:
    return next((hops[: index + 1] for index, hop in enumerate(hops) if hop not in stuck), hops)


def _most_crossings(
    at: NextHop, hops: Iterable[NextHop], onward: Mapping[NextHop, Mapping[Link, int]]
) -> Mapping[Link, int]:
    """Count how often, at most, a packet crosses each link if it goes on by any of these hops."""
    most: dict[Link, int] = {}
    for hop in hops:
        own, link = dict(onward[hop]), (at.node, hop.node)
        own[link] = own.get(link, 0) + 1
        most = own | {each: times for each, times in most.items() if times > own.get(each, 0)}
    return most
