"""Picks copies: first the chain that carries the traffic, then spares near it.

The chain comes from a dynamic programme over all switches, which gives each the cost of finishing from there.
The programme knows only each switch's totals, so the chain is then walked forwards, and at each step takes
the best switch in which the segment really packs.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from operator import itemgetter

import numpy as np
from numpy.typing import NDArray

from tasuki.place.hosts.ends import Mbps, mean_ends, worst_ends
from tasuki.place.hosts.prices import Prices
from tasuki.place.hosts.room import HostRoom
from tasuki.place.hosts.wave import PlannedWave
from tasuki.place.model import Chain, Copies, Copy
from tasuki.place.network import FAR, Mask, NetworkView, Vector
from tasuki.place.routes import TrafficMatrix
from tasuki.place.transit import Transit

_SPARE_ON_HUB = 4.0
_AFTER_A_MISS = 0.8
_PRICE_WHEN_HOPS_BIND = 0.05
_WAIT_OF_A_SPARE = 0.02
_KEPT_IDLE = 80.0
_LAST_RESORT = 1000.0
"""More than all other prices of a switch together."""


@dataclass(frozen=True, slots=True)
class Shortage:
    """No further switch was found for this segment."""

    segment: int
    found: int


def fewest_hops(view: NetworkView, chain: Chain, hosts: Sequence[Sequence[str]]) -> dict[int, int]:
    """For each port with demand, counts the switch visits of its longest route on the best of these hosts."""
    traffic, visits = TrafficMatrix(chain), dict[int, int]()
    for port, demands in traffic.mbps.items():
        if not demands:
            continue
        goals = [traffic.endpoints[to_port] for to_port in demands]
        for way in chain.forks.ways:
            reached = {traffic.endpoints[port]: 0}
            for index in chain.forks.on_way(way, len(hosts)):
                active = hosts[index][:1] if chain.segments[index].registers else hosts[index]
                reached = {host: _hops_to(view, reached, [host]) for host in active}
            visits[port] = max(visits.get(port, 0), _hops_to(view, reached, goals) - 1)
    return visits


def _ranked(costs: Vector) -> NDArray[np.intp]:
    return np.argsort(costs, kind="stable")[: np.isfinite(costs).sum()]


def _hops_to(view: NetworkView, reached: Mapping[str, int], goals: Sequence[str]) -> int:
    """The least hops to the furthest goal, by way of one of the `reached` nodes, given with their hops."""
    return min(hops + max(view.hops(node, goal) for goal in goals) for node, hops in reached.items())


@dataclass(frozen=True, slots=True)
class Tactics:
    """How to make one attempt. `bias` is added to each segment's prices.

    Where `hops_bind`, prices hardly count, and ports that are too far get copies of their own. Traffic
    that is too much for one link gets several `chains` side by side, which meet only at register owners.
    If copies are kept `apart`, two of a segment share a machine or a domain only where no other has room.
    """

    bias: tuple[Vector, ...]
    hops_bind: bool = False
    chains: int = 1
    apart: bool = False


class Chooser:
    """Makes one attempt to choose a chain's copies. `kept` are the copies that must stay, owner first.

    Each segment gets the copies that are `wanted` of it, if it keeps fewer.
    """

    def __init__(
        self,
        view: NetworkView,
        room: HostRoom,
        chain: Chain,
        prices: Prices,
        kept: Sequence[Sequence[Copy]],
        tactics: Tactics,
        wanted: Sequence[int] = (),
    ) -> None:
        self._view = view
        self._network = view.network
        self._room = room
        self._chain = chain
        self._prices = prices
        self._kept = kept
        self._tactics = tactics
        self._wanted = wanted or [chain.service.copies] * len(chain.segments)
        self._scale = _PRICE_WHEN_HOPS_BIND if tactics.hops_bind else 1.0
        self._traffic = TrafficMatrix(chain)
        self._copies: list[list[Copy]] = [[] for _ in chain.segments]
        self._second_wave, self._wave = prices.waits.copy(), PlannedWave(room.site)
        kept_hosts = (copy.switch for copies in kept for copy in copies)
        self._transit = Transit(view) if tactics.hops_bind else Transit.of(view, chain, kept_hosts)
        self._mean_ends = mean_ends(self._transit, self._traffic, self._traffic.mbps)
        self._reachable = np.isfinite(mean_ends(self._transit, self._traffic, {}).arrival)

    def choose(self) -> Copies | Shortage:
        """Lays the chains that carry traffic, and then adds spares until each segment has enough copies."""
        if shortage := self._lay_chain(self._traffic.mbps, self._price_in_chain):
            return shortage
        for _ in range(1, self._tactics.chains):
            self._lay_chain(self._traffic.mbps, self._price_in_parallel_chain)
        for port, demands in self._traffic.mbps.items():
            if self._tactics.hops_bind and self._is_too_far(port):
                self._lay_chain({port: demands}, self._price_in_chain)
        self._take_kept()
        for count in range(1, self._chain.service.copies):
            for segment, copies in enumerate(self._copies):
                if len(copies) <= count < self._wanted[segment] and not self._add_spare(segment):
                    return Shortage(segment, len(copies))
        return tuple(tuple(copies) for copies in self._copies)

    def causing_a_second_wave(self) -> set[str]:
        """Returns the chosen switches that keep a later choice out of the first wave."""
        return (
            self._wave.in_the_way - self._room.site.occupancy.away if self._prices.is_for_one_wave else set()
        )

    def add_spares(self, segments: Iterable[int]) -> Copies:
        """Returns the kept copies, with one more for each of these segments that finds room."""
        self._take_kept()
        for segment in segments:
            self._add_spare(segment)
        return tuple(tuple(copies) for copies in self._copies)

    def _take_kept(self) -> None:
        for segment, kept in enumerate(self._kept):
            for copy in kept:
                self._take(segment, copy)

    def _is_too_far(self, port: int) -> bool:
        hosts = [[copy.switch for copy in copies] for copies in self._copies]
        hops = fewest_hops(self._view, self._chain, hosts).get(port, 0)
        return hops > (self._chain.service.max_hops or FAR)

    def _lay_chain(self, mbps: Mbps, price: Callable[[int], Vector]) -> Shortage | None:
        """Takes one host for each segment, for the least hops of this demand plus prices."""
        segments = self._chain.forks.on_way(0, len(self._copies))
        prices = [price(segment) for segment in segments]
        for segment, row in zip(segments, prices, strict=True):
            if not np.isfinite(row).any():
                return Shortage(segment, len(self._copies[segment]))
        arrival, onward = self._cheapest_ends(mbps, prices)
        for step, segment in enumerate(segments):
            # The segments before have taken room. Working the rest out again pays only if every hop counts.
            if segment and self._tactics.hops_bind:
                rest = [price(later) for later in segments[step:]]
                onward[step:] = self._costs_to_finish(rest, onward[-1])
            host = self._take_best(segment, arrival + price(segment) + onward[step])
            if host is None:
                return Shortage(segment, len(self._copies[segment]))
            arrival = self._transit.costs_from_all(host)
            arrival[self._network.index[host]] = 2 if self._view.beside(host) else np.inf
        for shard in self._chain.forks.further_shards:
            if self._take_best(shard, price(shard) + self._hops_by_way_of(shard)) is None:
                return Shortage(shard, len(self._copies[shard]))
        return None

    def _cheapest_ends(self, mbps: Mbps, prices: Sequence[Vector]) -> tuple[Vector, list[Vector]]:
        """Returns the cost of arriving at each first host, and each segment's costs to finish."""
        choices = [self._mean_ends]
        if self._tactics.hops_bind:
            choices = list(worst_ends(self._view, self._traffic, mbps))
        options = []
        for arrival, departure in choices:
            onward = self._costs_to_finish(prices, departure)
            options.append(((arrival + prices[0] + onward[0]).min(), arrival, onward))
        _, arrival, onward = min(options, key=itemgetter(0))
        return arrival, onward

    def _costs_to_finish(self, prices: Sequence[Vector], departure: Vector) -> list[Vector]:
        """For each segment and each switch that might run it, the least that the rest would cost."""
        costs = [departure]
        for price in reversed(prices[1:]):
            costs.append(self._transit.cheapest_onward(price + costs[-1]))
        return costs[::-1]

    def _price_in_chain(self, segment: int) -> Vector:
        """Prices the hosts of a segment in the first chain, or in that of a port which is too far.

        Copies that exist are free. No copy is added beside a register's owner, nor by the first chain to a
        segment that keeps enough.
        """
        chosen = self._copies[segment]
        kept = [copy for copy in self._kept[segment] if not copy.late]
        stateful = bool(self._chain.segments[segment].registers)
        existing = (chosen or kept)[:1] if stateful else [*chosen, *kept]
        has_owner = stateful and chosen
        keeps_enough = not chosen and kept and len(self._kept[segment]) >= self._wanted[segment]
        if has_owner or keeps_enough:
            return self._only(existing)
        return np.minimum(self._only(existing), self._new_price(segment) + self._price_beside_kept(segment))

    def _price_beside_kept(self, segment: int) -> Vector | float:
        """A new first copy may be the only one to join the kept copies, so it must be apart from them."""
        is_first = self._tactics.apart and self._kept[segment] and not self._copies[segment]
        return self._price_of_sharing(self._kept[segment]) if is_first else 0.0

    def _price_of_sharing(self, copies: Sequence[Copy]) -> Vector:
        """Prices a copy beside these. Unless they are kept `apart`, only another domain is worth a little."""
        hosts = [copy.switch for copy in copies]
        if self._tactics.apart:
            return _LAST_RESORT * self._network.risks_shared_with(hosts)
        domain = self._network.domain
        shares_a_domain = np.isin(domain, domain[self._network.mask(hosts)])
        return np.where(shares_a_domain, self._scale * self._prices.shared_risk, 0.0)

    def _price_in_parallel_chain(self, segment: int) -> Vector:
        """Prices the hosts of a segment in a chain that shares only owners with the chains before it."""
        chosen = self._copies[segment]
        if self._chain.segments[segment].registers:
            return self._only(chosen[:1])
        if unused := [copy for copy in self._kept[segment] if copy not in chosen]:
            return self._only(unused)
        return self._spare_price(segment)

    def _only(self, copies: Sequence[Copy]) -> Vector:
        """Makes these copies free, and rules out every other switch."""
        return np.where(self._network.mask(copy.switch for copy in copies), 0.0, np.inf)

    def _new_price(self, segment: int) -> Vector:
        """Prices a copy on each switch that all ports can reach."""
        waits = self._waits()
        if self._prices.is_for_one_wave:
            waits = np.minimum(waits, _LAST_RESORT / 2)
            waits[self._loses_nothing_by_waiting(segment)] *= _WAIT_OF_A_SPARE
        price = self._prices.of_copy(self._room, self._chain.segments[segment], waits)
        return np.where(self._reachable, self._scale * price + self._tactics.bias[segment], np.inf)

    def _waits(self) -> Vector:
        """Prices the switches that could not be loaded in one wave with the copies so far."""
        return self._second_wave + self._prices.second_wave * self._wave.waiting

    def _loses_nothing_by_waiting(self, segment: int) -> Mask:
        """Marks the switches on which a spare that misses the first wave is as well loaded after the flip.

        The deployment lacks a copy until then in either case: some new copy has evicted an old one, or the
        spare's switch holds one.
        """
        if not (self._copies[segment] and self._prices.is_for_one_wave):
            return self._network.mask(())
        return self._room.site.vacated | any(row[0].evicts for row in self._copies if row)

    def _spare_price(self, segment: int) -> Vector:
        """Prices a further copy, which should not fail together with the copies so far."""
        copies = self._copies[segment]
        taken = self._network.mask(copy.switch for copy in copies)
        return np.where(taken, np.inf, self._new_price(segment) + self._price_of_sharing(copies))

    def _add_spare(self, segment: int) -> bool:
        """Takes a spare copy near the hosts before and after, so that a bypass is short."""
        nearness = (
            self._prices.spare_rent
            + _SPARE_ON_HUB * self._prices.hub
            + self._prices.spare_hop * self._hops_by_way_of(segment)
        )
        costs = self._spare_price(segment) + self._scale * nearness
        return self._take_best(segment, costs) is not None

    def _hops_by_way_of(self, segment: int) -> Vector:
        """Counts the hops from the host before a segment to the host after it, by way of each switch."""
        (arrival, departure), span = self._mean_ends, self._chain.forks.beside(segment)
        if span.start:
            before = self._chain.forks.beside(span.start - 1).start
            arrival = self._transit.costs_from_all(self._copies[before][0].switch)
        if span.stop < len(self._copies):
            departure = self._transit.costs_from_all(self._copies[span.stop][0].switch)
        return arrival + departure

    def _take_best(self, segment: int, costs: Vector) -> str | None:
        """Takes the cheapest switch in which the segment packs, and returns its name.

        Packing is slow when it fails. So after a miss, switches as full as the failed one are tried last.
        """
        needs, may_be_late = self._chain.segments[segment], bool(self._copies[segment])
        fullness = np.where(self._room.in_use(), self._room.fullness(needs), 0.0)
        too_full, is_better_late = np.inf, self._loses_nothing_by_waiting(segment) & (self._waits() > 0)
        for numbers, hasty, may_evict in self._passes(costs):
            for number in numbers:
                switch: str = self._network.switches[number]
                copy = self._room.resident(needs, switch)
                if copy is None and not (hasty and fullness[number] > too_full):
                    copy = self._room.offer(
                        needs,
                        switch,
                        may_be_late=may_be_late,
                        may_evict=may_evict,
                        is_better_late=is_better_late[number],
                    )
                    too_full = min(too_full, _AFTER_A_MISS * fullness[number])
                if copy and (may_be_late or not copy.late):
                    self._take(segment, copy)
                    return switch
        return None

    def _passes(self, costs: Vector) -> list[tuple[list[int], bool, bool]]:
        """Lists the switches to try in each pass, whether it is hasty, and whether a copy may evict."""
        if self._prices.is_for_one_wave:
            return [(_ranked(costs + _KEPT_IDLE * self._room.kept_idle()).tolist(), False, True)]
        ranked = _ranked(costs)
        is_kept_idle = self._room.kept_idle()[ranked]
        if is_kept_idle.any():  # Keeping copies apart matters more than keeping switches idle.
            is_kept_idle |= costs[ranked] >= costs[ranked[0]] + _LAST_RESORT / 2
        usual, kept_idle = ranked[~is_kept_idle].tolist(), ranked[is_kept_idle].tolist()
        return [(usual, True, False), (usual, False, False), (usual, False, True), (kept_idle, False, True)]

    def _take(self, segment: int, copy: Copy) -> None:
        """Books a copy. If it is new on a busy rack's switch, the rack's other switches cost more."""
        if copy in self._copies[segment]:
            return
        self._copies[segment].append(copy)
        self._room.take(self._chain.segments[segment], copy)
        if copy in self._kept[segment] or copy.late:
            return
        self._wave.add(copy.switch)
        for uplinks in self._prices.busy_uplinks(copy.switch):
            self._second_wave += self._prices.second_wave * self._network.mask(uplinks - {copy.switch})
