"""Picks copies: first the chain that carries the traffic, then spares near it.

The chain comes from a dynamic programme over all switches, which gives each the cost of finishing from
there. That knows only each switch's totals, so the chain is then walked forwards, and at each step takes
the best switch in which the segment really packs.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from tasuki.place.hosts.ends import Mbps, mean_ends, worst_ends
from tasuki.place.hosts.prices import Prices
from tasuki.place.hosts.room import Room
from tasuki.place.model import Chain, Copy
from tasuki.place.network import FAR, Vector, View
from tasuki.place.routes import Traffic

_TIGHT_FIT = 0.5
_EVICTION = 30.0
_LOADED_ANYWAY = 0.6
_SECOND_WAVE = 1.5
_SAME_DOMAIN = 1.5
_SPARE_HOP = 0.25
_SPARE_ON_HUB = 4.0
_AFTER_A_MISS = 0.8
_PRICE_WHEN_HOPS_BIND = 0.05


@dataclass(frozen=True, slots=True)
class Shortage:
    """No further switch was found for this segment."""

    segment: int
    found: int


def fewest_hops(view: View, chain: Chain, hosts: Sequence[Sequence[str]]) -> dict[int, int]:
    """For each port with demand, the switch visits of its longest route on the copies that suit it best."""
    traffic, visits = Traffic(chain), {}
    for port, row in traffic.mbps.items():
        reach = {traffic.endpoints[port]: 0}
        for segment, copies in zip(chain.segments, hosts, strict=True):
            active = copies[:1] if segment.registers else copies
            reach = {host: min(hops + view.hops(at, host) for at, hops in reach.items()) for host in active}
        if row:
            goals = [traffic.endpoints[to_port] for to_port in row]
            visits[port] = (
                min(hops + max(view.hops(at, goal) for goal in goals) for at, hops in reach.items()) - 1
            )
    return visits


@dataclass(frozen=True, slots=True)
class Tactics:
    """How to make one attempt. `bias` is added to each segment's prices.

    Where `hops_bind`, prices hardly count, and ports that are too far get copies of their own. Traffic
    that is too much for one link gets several `chains` side by side, which meet only at register owners.
    """

    bias: tuple[Vector, ...]
    hops_bind: bool = False
    chains: int = 1


class Chooser:
    """One attempt. `kept` are the copies that must stay, owner first."""

    def __init__(
        self,
        view: View,
        room: Room,
        chain: Chain,
        prices: Prices,
        kept: Sequence[Sequence[Copy]],
        tactics: Tactics,
    ) -> None:
        self._view = view
        self._network = view.network
        self._room = room
        self._chain = chain
        self._prices = prices
        self._kept = kept
        self._tactics = tactics
        self._scale = _PRICE_WHEN_HOPS_BIND if tactics.hops_bind else 1.0
        self._traffic = Traffic(chain)
        self._copies: list[list[Copy]] = [[] for _ in chain.segments]
        self._second_wave = np.zeros(len(self._network.switches))
        self._mean_ends = mean_ends(view, self._traffic, self._traffic.mbps)
        self._reachable = np.isfinite(mean_ends(view, self._traffic, {}).arrival)

    def choose(self) -> tuple[tuple[Copy, ...], ...] | Shortage:
        if shortage := self._lay_chain(self._traffic.mbps, self._price_in_chain):
            return shortage
        for _ in range(1, self._tactics.chains):
            self._lay_chain(self._traffic.mbps, self._price_in_parallel_chain)
        for port, row in self._traffic.mbps.items() if self._tactics.hops_bind else ():
            if self._is_too_far(port):
                self._lay_chain({port: row}, self._price_in_chain)
        for segment, kept in enumerate(self._kept):
            for copy in kept:
                self._take(segment, copy)
        for count in range(1, self._chain.service.copies):
            for segment, copies in enumerate(self._copies):
                if len(copies) <= count and not self._add_spare(segment):
                    return Shortage(segment, len(copies))
        return tuple(tuple(copies) for copies in self._copies)

    def _is_too_far(self, port: int) -> bool:
        hosts = [[copy.switch for copy in copies] for copies in self._copies]
        hops = fewest_hops(self._view, self._chain, hosts).get(port, 0)
        return hops > (self._chain.service.max_hops or FAR)

    def _lay_chain(self, mbps: Mbps, price: Callable[[int], Vector]) -> Shortage | None:
        prices = [price(segment) for segment in range(len(self._copies))]
        for segment, row in enumerate(prices):
            if not np.isfinite(row).any():
                return Shortage(segment, len(self._copies[segment]))
        choices = (
            worst_ends(self._view, self._traffic, mbps) if self._tactics.hops_bind else [self._mean_ends]
        )
        arrival, onward = min(
            ((ends.arrival, self._costs_to_finish(prices, ends.departure)) for ends in choices),
            key=lambda option: (option[0] + prices[0] + option[1][0]).min(),
        )
        for segment in range(len(onward)):
            # The segments before have taken room. Working the rest out again pays only if every hop counts.
            if segment and self._tactics.hops_bind:
                rest = [price(later) for later in range(segment, len(onward))]
                onward[segment:] = self._costs_to_finish(rest, onward[-1])
            host = self._take_best(segment, arrival + price(segment) + onward[segment])
            if host is None:
                return Shortage(segment, len(self._copies[segment]))
            arrival = self._view.hops_from_all(host)
            arrival[self._network.index[host]] = 2 if self._view.beside(host) else np.inf
        return None

    def _costs_to_finish(self, prices: Sequence[Vector], departure: Vector) -> list[Vector]:
        """For each segment and each switch that might run it, the least that the rest would cost."""
        costs = [departure]
        for price in reversed(prices[1:]):
            costs.append(self._view.cheapest_onward(price + costs[-1]))
        return costs[::-1]

    def _price_in_chain(self, segment: int) -> Vector:
        """Copies that exist are free, and the first chain adds none to a segment that has enough."""
        chosen, kept = self._copies[segment], [copy for copy in self._kept[segment] if not copy.late]
        stateful = bool(self._chain.segments[segment].registers)
        existing = (chosen or kept)[:1] if stateful else [*chosen, *kept]
        has_enough = kept and len(self._kept[segment]) >= self._chain.service.copies
        if stateful if chosen else has_enough:
            return self._only(existing)
        return np.minimum(self._only(existing), self._new_price(segment))

    def _price_in_parallel_chain(self, segment: int) -> Vector:
        chosen = self._copies[segment]
        if self._chain.segments[segment].registers:
            return self._only(chosen[:1])
        if unused := [copy for copy in self._kept[segment] if copy not in chosen]:
            return self._only(unused)
        return self._spare_price(segment)

    def _only(self, copies: Sequence[Copy]) -> Vector:
        return np.where(self._network.mask(copy.switch for copy in copies), 0.0, np.inf)

    def _new_price(self, segment: int) -> Vector:
        needs = self._chain.segments[segment]
        beside, instead = self._room.fullness(needs), self._room.fullness(needs, evicting=True)
        tightness = self._room.in_use() * np.minimum(beside, 1) ** 4
        price = self._prices.base + self._second_wave + _TIGHT_FIT * tightness + _EVICTION * (beside > 1)
        price[self._room.being_loaded()] *= _LOADED_ANYWAY
        price = np.where(instead <= 1, self._scale * price, np.inf)
        price[self._room.serving_hosts(needs)] = 0
        return np.where(self._reachable, price + self._tactics.bias[segment], np.inf)

    def _spare_price(self, segment: int) -> Vector:
        taken = self._network.mask(copy.switch for copy in self._copies[segment])
        same_domain = np.isin(self._network.domain, self._network.domain[taken])
        return np.where(taken, np.inf, self._new_price(segment) + self._scale * _SAME_DOMAIN * same_domain)

    def _add_spare(self, segment: int) -> bool:
        """Near the hosts before and after, so that a bypass is short."""
        arrival, departure = self._mean_ends
        if segment:
            arrival = self._view.hops_from_all(self._copies[segment - 1][0].switch)
        if segment + 1 < len(self._copies):
            departure = self._view.hops_from_all(self._copies[segment + 1][0].switch)
        nearness = _SPARE_ON_HUB * self._prices.hub + _SPARE_HOP * (arrival + departure)
        costs = self._spare_price(segment) + self._scale * nearness
        return self._take_best(segment, costs) is not None

    def _take_best(self, segment: int, costs: Vector) -> str | None:
        """Packing is slow when it fails. So after a miss, switches as full as that one wait till last."""
        needs, may_be_late = self._chain.segments[segment], bool(self._copies[segment])
        ranked = np.argsort(costs, kind="stable")[: np.isfinite(costs).sum()].tolist()
        fullness = np.where(self._room.in_use(), self._room.fullness(needs), 0.0)
        too_full = np.inf
        for hasty, may_evict in ((True, False), (False, False), (False, True)):
            for number in ranked:
                switch: str = self._network.switches[number]
                copy = self._room.resident(needs, switch)
                if copy is None and not (hasty and fullness[number] > too_full):
                    copy = self._room.offer(needs, switch, may_be_late=may_be_late, may_evict=may_evict)
                    too_full = min(too_full, _AFTER_A_MISS * fullness[number])
                if copy and (may_be_late or not copy.late):
                    self._take(segment, copy)
                    return switch
        return None

    def _take(self, segment: int, copy: Copy) -> None:
        if copy in self._copies[segment]:
            return
        self._copies[segment].append(copy)
        self._room.take(self._chain.segments[segment], copy)
        if copy not in self._kept[segment]:
            for uplinks in self._prices.busy_uplinks:
                if copy.switch in uplinks:
                    self._second_wave += _SECOND_WAVE * self._network.mask(set(uplinks) - {copy.switch})
