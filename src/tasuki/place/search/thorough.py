"""The search for tight fabrics, which chooses hosts and paths together and goes back on its choices.

It is branch and bound. `Flows` routes the traffic as if each segment could run on every switch that has room
for it alone. If even that does not fit, nothing below this branch does. Otherwise the search picks a host
that the traffic uses, and tries both answers: a copy goes there, or none does. Once the traffic uses only
real copies, spares are chosen in the same way.

Branches that depart from the heuristic least often are tried first (*limited discrepancy search*), so one
early mistake does not use up the whole effort. With effort enough every choice of hosts is tried.
"""

import heapq
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import count

import numpy as np

from tasuki.place.hosts import HostRoom, Prices, Site, crowded_switches
from tasuki.place.model import Copies, Copy, Placement
from tasuki.place.network import NetworkView, Vector
from tasuki.place.routes import EcmpPath, TrafficMatrix, entries_are_scarce, writes_mbps
from tasuki.place.search.effort import PlacingEffort
from tasuki.place.search.flows import Flows, WriteFlow
from tasuki.place.search.proposal import Faults, propose

_EXTRA_COPY = 20.0
"""What a copy beyond `copies` costs, in hops."""

_CROWDED = 2.0
"""The cost of visiting a switch that is short of route entries, for each time that it has been short."""

_NOISE = 0.05
_NOISE_PER_PENALTY = 200.0
_MS_PER_SEGMENT = 0.15
_MS_PER_TABLE_PACKED = 0.04
_MS_PER_REPACKING = 10.0

_Spot = tuple[int, str]
"""A segment's index, and a switch."""


@dataclass(frozen=True, slots=True)
class _Branch:
    """The choices made so far, and the ECMP paths that were best before the last of them.

    Only once it `may_add_extras` does a segment get more copies than were asked for, to spread its traffic.
    """

    taken: tuple[tuple[int, Copy], ...] = ()
    no_copy: frozenset[_Spot] = frozenset()
    no_owner: frozenset[_Spot] = frozenset()
    paths: tuple[EcmpPath, ...] | None = None
    may_add_extras: bool = False
    discrepancies: int = 0


@dataclass(slots=True)
class _Packing:
    """How a search packs, and whether a copy did not pack although its switch had enough of everything."""

    is_joint: bool
    has_failed: bool = False


def search_thoroughly(
    site: Site,
    view: NetworkView,
    prices: Prices,
    seed: int,
    effort: PlacingEffort,
    *,
    may_repack: bool = False,
) -> Placement | None:
    """Returns the first placement found before the effort is spent.

    If it `may_repack`, and some copy failed only by its layout, it searches again with as much effort, and
    then packs each switch's new copies together.
    """
    if site.chain.forks:  # The linear programme knows only chains without forks.
        return None
    allowed_ms, packing = effort.left_ms, _Packing(is_joint=False)
    found = _search(site, view, prices, seed, effort, packing)
    if found is None and may_repack and packing.has_failed:
        return _search(
            site, view, prices, seed, PlacingEffort(allowed_ms, effort.whole), _Packing(is_joint=True)
        )
    return found


def _search(
    site: Site, view: NetworkView, prices: Prices, seed: int, effort: PlacingEffort, packing: _Packing
) -> Placement | None:
    visit_prices = np.where(crowded_switches(site), _CROWDED, 0.0)
    if site.contest and entries_are_scarce(site.network, site.chain, site.contest.held):
        visit_prices += _CROWDED * site.network.vector(site.contest.switch_penalties)
    while not effort.is_spent:
        found = _Search(site, view, prices, visit_prices, seed, effort, packing).run()
        if not isinstance(found, Faults):
            return found
        # Entries are known only once the backups are, so the search learns of a shortage by starting again.
        visit_prices = visit_prices + _CROWDED * site.network.mask(found.missing_entries())
        seed += 1
    return None


class _Search:
    def __init__(
        self,
        site: Site,
        view: NetworkView,
        prices: Prices,
        visit_prices: Vector,
        seed: int,
        effort: PlacingEffort,
        packing: _Packing,
    ) -> None:
        self._packing = packing
        self._site = site
        self._view = view
        self._prices = prices
        self._effort = effort
        self._network = site.network
        self._segments = site.chain.segments
        self._wanted = site.chain.service.copies
        self._traffic = TrafficMatrix(site.chain)
        self._flows = Flows(site, view, visit_prices, effort)
        to_ports = [view.hops_from_all(endpoint) for endpoint in self._traffic.endpoints.values()]
        self._hops_to_ports = np.mean(to_ports, axis=0)
        random = np.random.default_rng(seed)
        noise = _NOISE * random.random((len(self._segments), len(self._network.switches)))
        self._reluctance_for_extras = 1
        if site.contest and (penalties := [*site.contest.switch_penalties.values()]):
            # Deployments that fight over room can go round in circles, unless their choices vary.
            noise *= 1 + _NOISE_PER_PENALTY * max(penalties) * random.random()
            self._reluctance_for_extras = int(random.integers(1, 5))
        # Infinite where a segment can have no copy, whatever else is chosen. Failures to pack add to that.
        self._bias = np.where(np.isfinite(self._hops_to_ports), noise + visit_prices, np.inf)

    def run(self) -> Placement | Faults | None:
        """Explores branches until one is a placement, or would be but for a shortage of route entries."""
        newest_first = count(0, -1)
        waiting = [(0, next(newest_first), _Branch())]
        while waiting and not self._effort.is_spent:
            *_, branch = heapq.heappop(waiting)
            found = self._explore(branch)
            if isinstance(found, list):
                for child in found:
                    heapq.heappush(waiting, (child.discrepancies, next(newest_first), child))
            elif isinstance(found, Placement) or found.missing_entries():
                return found
        return None

    def _explore(self, branch: _Branch) -> Placement | Faults | list[_Branch]:
        """Makes the next choice in each way, or finishes the placement if none is left to make."""
        self._effort.spend(_MS_PER_SEGMENT * len(self._segments))
        room = HostRoom(self._site)
        copies: list[list[Copy]] = [[] for _ in self._segments]
        for index, copy in branch.taken:
            room.take(self._segments[index], copy)
            copies[index].append(copy)
        prices = self._new_copy_prices(branch, room, copies)
        # How many more switches each segment could have than it still needs.
        leeway = [np.isfinite(row).sum() + len(copies[i]) - self._wanted for i, row in enumerate(prices)]
        if min(leeway) < 0:
            return []

        paths = self._route(branch, copies, prices)
        if paths is None:
            if branch.may_add_extras or all(len(row) < self._wanted for row in copies):
                return []
            discrepancies = branch.discrepancies + self._reluctance_for_extras
            return [replace(branch, may_add_extras=True, discrepancies=discrepancies)]
        branch = replace(branch, paths=paths)
        if missing := self._missing_hosts(paths, copies):
            spot = min(missing, key=lambda spot: (leeway[spot[0]], -missing[spot]))
            return self._children(branch, room, copies, spot)
        if short := [index for index, row in enumerate(copies) if not self._is_enough(row)]:
            index = min(short, key=lambda index: leeway[index])
            return self._children(
                branch, room, copies, (index, self._best_spare(index, copies, prices[index]))
            )
        return self._finish(paths, copies) or []

    def _is_enough(self, copies: Sequence[Copy]) -> bool:
        """Whether a segment has the copies that were asked for, and one that is ready for the flip."""
        return len(copies) >= self._wanted and not all(copy.late for copy in copies)

    def _new_copy_prices(self, branch: _Branch, room: HostRoom, copies: Sequence[Sequence[Copy]]) -> Vector:
        """Prices one more copy of each segment on each switch."""
        prices = self._bias + [self._prices.of_copy(room, segment) for segment in self._segments]
        for index, switch in branch.no_copy:
            prices[index, self._network.index[switch]] = np.inf
        for index, row in enumerate(copies):
            prices[index, self._numbers(row)] = np.inf
        return prices

    def _route(
        self, branch: _Branch, copies: Sequence[Sequence[Copy]], prices: Vector
    ) -> tuple[EcmpPath, ...] | None:
        """Routes the traffic over the copies taken and those that might be, unless the last paths serve."""
        host_prices = prices.copy()
        for index, switch in branch.no_owner:
            host_prices[index, self._network.index[switch]] = np.inf
        for index, row in enumerate(copies):
            if row and self._segments[index].registers:
                host_prices[index] = np.inf
                row = row[:1]
            elif len(row) >= self._wanted:
                host_prices[index] += _EXTRA_COPY if branch.may_add_extras else np.inf
            host_prices[index, self._numbers(row)] = 0
        if branch.paths is not None:
            missing = self._missing_hosts(branch.paths, copies)
            if all(
                len(copies[index]) < self._wanted and host_prices[index, self._network.index[switch]] < np.inf
                for index, switch in missing
            ):
                return branch.paths
        paths = self._flows.solve(list(host_prices))
        return None if paths is None else tuple(paths)

    def _missing_hosts(
        self, paths: Sequence[EcmpPath], copies: Sequence[Sequence[Copy]]
    ) -> dict[_Spot, float]:
        """Finds where the paths run a segment without a copy, and how much traffic does so."""
        missing: dict[_Spot, float] = defaultdict(float)
        for path in paths:
            for index, host in enumerate(path.hosts()):
                if all(copy.switch != host for copy in copies[index]):
                    missing[index, host] += path.share * self._traffic.sent_mbps[path.port]
        return missing

    def _best_spare(self, index: int, copies: Sequence[Sequence[Copy]], prices: Vector) -> str:
        """Picks a cheap switch near the segment's first copy, apart from its copies."""
        row = copies[index]
        hops = self._view.hops_from_all(row[0].switch) if row else self._hops_to_ports
        shared_risks = self._network.risks_shared_with(copy.switch for copy in row)
        costs = (
            prices
            + 2 * self._prices.spare_hop * np.minimum(hops, len(hops))
            + self._prices.shared_risk * shared_risks
        )
        return self._network.switches[int(np.argmin(costs))]

    def _children(
        self, branch: _Branch, room: HostRoom, copies: Sequence[Sequence[Copy]], spot: _Spot
    ) -> list[_Branch]:
        """Returns a branch for each way to put a copy on the spot, best first, and one for not doing so."""
        index, switch = spot
        as_owner = bool(self._segments[index].registers) and not copies[index]
        offers = list(self._offers(room, spot, has_copy=bool(copies[index]), as_owner=as_owner))
        children = [replace(branch, taken=(*branch.taken, (index, copy))) for copy in offers]
        self._packing.has_failed |= not children
        if not children and self._packing.is_joint:
            children = self._repacked(branch, room, spot, may_be_late=bool(copies[index]))
        has_room = bool(children)
        if as_owner and branch.paths:
            # The switch might still do for the standby.
            children.append(replace(branch, no_owner=branch.no_owner | {spot}))
        else:
            children.append(replace(branch, no_copy=branch.no_copy | {spot}))
        has_own_copies = self._site.serving_segments[switch] or any(
            c.switch == switch for _, c in branch.taken
        )
        if not has_room and not has_own_copies:
            self._bias[index, self._network.index[switch]] = np.inf
        advised, *others = children
        return [advised, *(replace(other, discrepancies=branch.discrepancies + 1) for other in others)]

    def _repacked(self, branch: _Branch, room: HostRoom, spot: _Spot, *, may_be_late: bool) -> list[_Branch]:
        """Returns the branch in which the switch's new copies make room for one more, if they can."""
        index, switch = spot
        self._effort.spend(_MS_PER_REPACKING)
        repacked = room.repack(self._segments[index], switch, may_be_late=may_be_late)
        if repacked is None:
            return []
        taken = []
        for other, copy in branch.taken:
            is_here = copy.switch == switch
            taken.append((other, repacked.get(self._segments[other].id, copy) if is_here else copy))
        return [replace(branch, taken=(*taken, (index, repacked[self._segments[index].id])))]

    def _offers(self, room: HostRoom, spot: _Spot, *, has_copy: bool, as_owner: bool) -> Iterator[Copy]:
        """Yields the copy that is there already, or the new ones that fit: early or late, as is likelier."""
        index, switch = spot
        segment = self._segments[index]
        if resident := room.resident(segment, switch):
            yield resident
            return
        self._effort.spend(_MS_PER_TABLE_PACKED * len(segment.needs.tables))
        first = room.offer(segment, switch, may_be_late=has_copy, may_evict=True)
        second = None if as_owner else room.offer(segment, switch, may_be_late=not has_copy, may_evict=True)
        if first:
            yield first
        if second and second != first:
            yield second

    def _finish(
        self, paths: Sequence[EcmpPath], copies: Sequence[Sequence[Copy]]
    ) -> Placement | Faults | None:
        """Finds room for the register writes too, and then adds backups and checks the whole."""
        writes = []
        host_prices = np.full(self._bias.shape, np.inf)
        for index, (segment, row) in enumerate(zip(self._segments, copies, strict=True)):
            host_prices[index, self._numbers(row[:1] if segment.registers else row)] = 0
            if segment.registers and len(row) > 1 and self._traffic.pps:
                writes.append(WriteFlow(row[0].switch, row[1].switch, writes_mbps(segment, self._traffic)))
        if writes:
            beside_writes = self._flows.solve(list(host_prices), writes)
            if beside_writes is None:
                return None
            paths = beside_writes
        return propose(self._site, self._view, self._without_surplus(paths, copies), self._effort, paths)

    def _without_surplus(self, paths: Sequence[EcmpPath], copies: Sequence[Sequence[Copy]]) -> Copies:
        """Drops the copies beyond `copies` that no path uses, and puts early copies first."""
        rows = []
        for index, row in enumerate(copies):
            used = {path.hosts()[index] for path in paths}
            idle = [copy for copy in row if copy.switch not in used]
            idle.sort(key=lambda copy: copy.late)
            needed = list(row)
            for copy in reversed(idle):
                without = [other for other in needed if other is not copy]
                is_owner = self._segments[index].registers and copy is row[0]
                if self._is_enough(without) and not is_owner:
                    needed = without
            if not self._segments[index].registers:
                needed.sort(key=lambda copy: copy.late)
            rows.append(tuple(needed))
        return tuple(rows)

    def _numbers(self, copies: Sequence[Copy]) -> list[int]:
        return [self._network.index[copy.switch] for copy in copies]
