"""What planned work may take out of service. The placer, the gate, rehearsals and the planner all ask here.

Two rules are absolute, and work that would break one is refused or blocked:

1. Each segment keeps its `min_copies`, in service and in reach of the deployment's racks.
2. With `min_copies` above 1, flows come to depend on no further switch, unless that is a rack's last.

The third is for every deployment with `copies` above 1, and gives way only for lack of room:

3. No switch goes that is one of the last two of some `alternatives`. A placement keeps off such switches,
   and a switch waits for another to return.

Each rule depends only on the copies and on the graph of the fabric, and never on which routes a search has
found. So a rehearsal and the planner, which search apart, cannot disagree.
"""

from collections.abc import Collection, Iterable, Sequence, Set
from dataclasses import dataclass

from tasuki.fabric import Reason, Service
from tasuki.place.model import Chain, Outage, Placed, Placement
from tasuki.place.network import Network, NetworkView

HostRows = Sequence[Collection[str]]
"""The switches with a copy of each segment."""


# Copies


def copies_to_spare(service: Service, hosts: Iterable[str], away: Set[str] = frozenset()) -> int:
    """Count a segment's copies beyond `min_copies`, without some switches. Below 0 it has too few."""
    return len(set(hosts).difference(away)) - service.min_copies


def only_copies(chain: Chain, placement: Placement, away: Set[str] = frozenset()) -> set[str]:
    """Return the switches with a copy that its segment cannot spare, while some others are away."""
    rows = ({copy.switch for copy in copies}.difference(away) for copies in placement.copies)
    return set[str]().union(*(row for row in rows if copies_to_spare(chain.service, row) <= 0))


def fewest_copies(chain: Chain, serving: Placed | None) -> list[int]:
    """Say how few copies each segment may be placed with. Only one that serves already may lack a spare."""
    service, old = chain.service, serving[0] if serving else None
    known = {each.id for each in old.segments} if old and old.service.copies >= service.copies else ()
    return [service.min_copies if each.id in known else service.copies for each in chain.segments]


def too_few_copies(chain: Chain, segment: int) -> Reason:
    """Explain why a switch or a link must stay, under the first rule."""
    name, least = chain.name, chain.service.min_copies
    message = f"It runs the last copy of segment {segment} of {name}, which all its flows need."
    if least > 1:
        message = f"Without it, segment {segment} of {name} would have fewer than its {least} min_copies."
    return Reason("copies", message, subjects=(name,), remedy="Make room for another copy.")


# What is left of a deployment


@dataclass(frozen=True, slots=True)
class CopiesInView:
    """A deployment's copies, on what is left of the fabric."""

    view: NetworkView
    chain: Chain
    hosts: HostRows

    def copies_in_reach(self) -> list[set[str]]:
        """List each segment's copies that lie on some way from rack to rack through all the segments."""
        view, islands = self.view, self._serving_islands(self.view)
        return [
            {host for host in set(row) - view.absent if view.island(host) in islands} for row in self.hosts
        ]

    def indispensable_switches(self) -> set[str]:
        """Return the switches whose failure would leave the flows no way, but for each rack's last."""
        view, islands = self.view, self._serving_islands(self.view)
        if len(islands) != 1:
            return set()
        rows = (*self.hosts, *self._uplinks(view))
        usable = [{each for each in set(row) - view.absent if view.island(each) in islands} for row in rows]
        found = set[str]().union(*(row for row in usable if len(row) == 1))
        found.update(cut for cut in view.cut_switches if not self._serving_islands(view.without_cut(cut)))
        return found.difference(*(row for row in self._uplinks(view) if len(row) == 1))

    def _uplinks(self, view: NetworkView) -> list[frozenset[str]]:
        """A rack that has no switch left is beyond help, and does not count."""
        return [row for port in self.chain.service.ports if (row := view.beside(port.endpoint))]

    def _serving_islands(self, view: NetworkView) -> set[int]:
        rows = (*self.hosts, *self._uplinks(view))
        return set.intersection(*({view.island(each) for each in set(row) - view.absent} for row in rows))


def is_guarded(chain: Chain) -> bool:
    """Say whether a deployment asks for more than a path, so that `breaches` can find any."""
    return chain.service.min_copies > 1


def breaches(before: CopiesInView, after: CopiesInView) -> tuple[Reason, ...]:
    """Say how a change would break the first two rules. What was lacking before is not held against it.

    The loss of a flow's last path is no breach. `allow_drops` decides on that, for each pair of ports.
    """
    chain = after.chain
    if not is_guarded(chain):
        return ()
    fewest_before = min(map(len, before.copies_in_reach()))
    had = {
        each.id: len(row) for each, row in zip(before.chain.segments, before.copies_in_reach(), strict=True)
    }
    for index, (segment, row) in enumerate(zip(chain.segments, after.copies_in_reach(), strict=True)):
        if copies_to_spare(chain.service, row) < 0 and len(row) < had.get(segment.id, fewest_before):
            return (too_few_copies(chain, index),)
    needed = after.indispensable_switches()
    if not (needed and (needed := needed - before.indispensable_switches())):
        return ()
    switches = " and ".join(sorted(needed)) if len(needed) <= 2 else f"{len(needed)} switches"
    message = f"Flows of {chain.name}, whose min_copies is above 1, would have no backup for {switches}."
    remedy = "Add a way round, or set min_copies to 1."
    return (Reason("copies", message, subjects=(chain.name,), remedy=remedy),)


# Backups


def alternatives(network: Network, chain: Chain, hosts: HostRows) -> set[frozenset[str]]:
    """List the sets of switches that are each other's backups, for a deployment that has asked for backups.

    They are the copies of each segment, the switches of each rack, and the neighbours of each of those.
    """
    if chain.service.copies == 1:
        return set()
    racks = network.fabric.endpoints.keys() & {port.endpoint for port in chain.service.ports}
    uplinks = set(map(network.switches_beside, racks))
    stops = {*map(frozenset, hosts), *uplinks}
    return stops.union(map(network.switches_beside, frozenset[str]().union(*stops)))


def cut_switches_to_last_two(network: Network, chain: Chain, placement: Placement) -> set[str]:
    """Return the switches whose outage would put one of the last two copies of a segment out of reach."""
    view, found = network.without(Outage()), set[str]()
    hosts = [[copy.switch for copy in copies] for copies in placement.copies]
    for cut in network.fabric.cut_switches.intersection(placement.route_entries):
        if min(map(len, CopiesInView(view.without_cut(cut), chain, hosts).copies_in_reach())) == 1:
            found.add(cut)
    return found


def awaits_a_return(group: frozenset[str], away: Set[str], returning: Set[str]) -> bool:
    """Say whether to take one more of some `alternatives` costs a last backup until others are back."""
    return len(group - away) <= 2 and not group.isdisjoint(returning)


def last_two(groups: Iterable[Collection[str]], away: Set[str]) -> frozenset[str]:
    """Return the switches whose outage would leave one of some `alternatives` with no backup."""
    left = (frozenset(group).difference(away) for group in groups)
    return frozenset[str]().union(*(group for group in left if len(group) == 2))
