"""Finds a placement: chooses hosts, routes between them, and learns from what goes wrong."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from tasuki.fabric import Reason, Refusal
from tasuki.place import blockers
from tasuki.place.gate import routing_faults, transition_faults
from tasuki.place.hosts import (
    Chooser,
    Prices,
    Room,
    Shortage,
    Site,
    Tactics,
    fewest_hops,
    succeed_in_turns,
    switch_prices,
)
from tasuki.place.interim import place_ahead_of
from tasuki.place.model import Chain, Copy, Occupancy, Outage, Placed, Placement, Routing
from tasuki.place.network import FAR, Network, Vector, View
from tasuki.place.routes import Traffic, lay_primary

_ATTEMPTS = 6
_GENERATIONS = 2
_NOISE = 0.05
_BLAME = 3.0
_SCARCE = 100.0
_MOST_CHAINS = 6

_Copies = tuple[tuple[Copy, ...], ...]


def place(
    network: Network,
    chain: Chain,
    occupancy: Occupancy,
    *,
    previous: Placed | None = None,
    serving: Placed | None = None,
    successor: Placed | None = None,
    avoid: frozenset[str] = frozenset(),
    seed: int = 0,
    loosely: bool = False,
) -> Placement | Refusal:
    """Places a chain in what `occupancy` leaves, beside the `serving` version or in turns with it.

    Copies in `previous` or `serving` stay where they are, unless they are in `avoid` or no routes
    within the limits exist with them. Placed `loosely`, they also move wherever that shortens the
    routes. Routes cross `avoid` only if there is no other way. A `successor` must be able to follow it.
    """
    if successor:
        again = partial(place, network, chain, previous=previous, serving=serving, avoid=avoid)
        return place_ahead_of(successor, network.fabric, chain, occupancy, again)
    for old_chain, old in filter(None, [] if loosely else [previous or serving]):
        hosts = (copy.switch for copies in old.copies for copy in copies)
        if old_chain == chain and avoid.isdisjoint([*hosts, *old.route_entries]):
            return old
    site = Site(network, chain, occupancy, serving, avoid)
    if reasons := (*blockers.of_any_split(site, chain), *blockers.of_segments(site, chain)):
        return Refusal(reasons)
    prices = switch_prices(site, chain, serving, loosely=loosely)
    search = _Search(site, chain, previous, serving, prices, seed)
    refusals = []
    for keep in (True, False) if (previous or serving) and not loosely else (False,):
        for view in _views(network, chain, avoid):
            if isinstance(found := search.run(view, keep=keep), Placement):
                return found
            refusals.append(found)
    return search.last_resort() or refusals[-1]


def _views(network: Network, chain: Chain, avoid: frozenset[str]) -> Iterator[View]:
    """Without all of `avoid`; then with the switches of endpoints that it cuts off; then with everything."""
    uplinks = [network.fabric.endpoints[port.endpoint].switches for port in chain.service.ports]
    needed = avoid.difference(*(switches for switches in uplinks if avoid.issuperset(switches)))
    first, *others = (port.endpoint for port in chain.service.ports)
    for absent in dict.fromkeys((avoid, needed, frozenset[str]())):
        view = network.without(Outage(absent))
        if not absent or all(view.hops(first, other) < FAR for other in (first, *others)):
            yield view


class _Search:
    def __init__(
        self,
        site: Site,
        chain: Chain,
        previous: Placed | None,
        serving: Placed | None,
        prices: Prices,
        seed: int,
    ) -> None:
        self._site = site
        self._network = site.network
        self._chain = chain
        self._previous = previous
        self._serving = serving
        self._prices = prices
        self._random = np.random.default_rng([seed, *chain.name.encode()])
        self._links_filled = math.ceil(sum(Traffic(chain).sent_mbps.values()) / site.network.typical_mbps)

    def run(self, view: View, *, keep: bool) -> Placement | Refusal:
        """The first placement with no warning, or else the better of two."""
        bias = tuple(self._noise(_NOISE) for _ in self._chain.segments)
        tactics = Tactics(bias, chains=min(self._chain.service.copies, self._links_filled))
        placements: list[Placement] = []
        failures: list[Sequence[Reason]] = []
        for _ in range(_ATTEMPTS):
            room = Room(self._site)
            copies = Chooser(
                view, room, self._chain, self._prices, self._kept(room, keep=keep), tactics
            ).choose()
            if isinstance(copies, Shortage):
                failures.append([blockers.of_shortage(self._site, self._chain, copies)])
                tactics = self._reserving(copies.segment, tactics)
                continue
            placement, faults = self._route(view, copies)
            if placement is None:
                failures.append(faults)
            else:
                placements.append(placement)
                if not faults or len(placements) > 1:
                    break
            tactics = self._after(faults, copies, tactics)
        if placements:
            return min(placements, key=lambda placement: len(placement.warnings))
        return Refusal(blockers.merged(failures))

    def last_resort(self) -> Placement | None:
        room = Room(self._site)
        if copies := succeed_in_turns(self._site, room, self._chain, self._kept(room, keep=True)):
            for view in _views(self._network, self._chain, self._site.avoid):
                if placement := self._route(view, copies)[0]:
                    return placement
        return None

    def _route(self, view: View, copies: _Copies) -> tuple[Placement | None, Sequence[Reason]]:
        """A placement and its warnings, or none and the reasons."""
        chain, occupancy = self._chain, self._site.occupancy
        hosts = tuple(tuple(copy.switch for copy in row) for row in copies)
        hops = max(fewest_hops(view, chain, hosts).values(), default=0)
        if hops > (chain.service.max_hops or FAR):
            return None, [blockers.of_hops(chain, hops)]
        routing = lay_primary(view, chain, hosts, occupancy, previous=self._previous, serving=self._serving)
        placement = _placement(self._network, copies, routing)
        faults = routing.stranded or (
            *transition_faults(chain, placement, self._serving),
            *routing_faults(self._network.fabric, chain, placement, occupancy, self._serving),
        )
        return (None, faults) if faults else (placement, placement.warnings)

    def _kept(self, room: Room, *, keep: bool) -> list[list[Copy]]:
        """Each segment's copies that stay, which take their room before anything else can."""
        kept: dict[str, dict[str, Copy]] = {segment.id: {} for segment in self._chain.segments}
        wanted = self._chain.service.copies
        for old_chain, old in filter(None, (self._previous, self._serving) if keep else ()):
            rows = zip(old_chain.segments, old.copies, strict=True)
            pairs = [(s, copy) for s, copies in rows if len(kept.get(s.id, ())) < wanted for copy in copies]
            for segment, copy in sorted(pairs, key=lambda pair: pair[1].late):
                if segment.id not in kept or copy.switch in self._site.avoid:
                    continue
                surplus = wanted <= len(kept[segment.id]) and wanted < old_chain.service.copies
                if not surplus and (
                    still := room.resident(segment, copy.switch) or room.renew(segment, copy)
                ):
                    room.take(segment, still)
                    kept[segment.id].setdefault(copy.switch, still)
        return [list(kept[segment.id].values()) for segment in self._chain.segments]

    def _noise(self, hops: float) -> Vector:
        return hops * self._random.random(len(self._network.switches))

    def _reserving(self, segment: int, tactics: Tactics) -> Tactics:
        """The other segments are to keep off the switches that have room for this one, the roomiest most."""
        fullness = Room(self._site).fullness(self._chain.segments[segment], evicting=True)
        scarce = _SCARCE * (fullness <= 1) * (2 - np.minimum(1, fullness))
        bias = (row + self._noise(1) + (other != segment) * scarce for other, row in enumerate(tactics.bias))
        return replace(tactics, bias=tuple(bias), chains=1)

    def _after(self, faults: Sequence[Reason], copies: _Copies, tactics: Tactics) -> Tactics:
        codes = {fault.code for fault in faults}
        if "max_hops" in codes and not tactics.hops_bind:
            return replace(tactics, hops_bind=True)
        if "link_capacity" in codes and tactics.chains <= self._links_filled > 1:
            # ECMP paths that found no short way with room may have been stopped by the hop limit.
            chains = max(tactics.chains + 1, min(self._links_filled, _MOST_CHAINS))
            return replace(tactics, chains=chains, hops_bind=self._chain.service.max_hops is not None)
        # The switches at fault get dearer, and if none of them is a host, so do the hosts.
        blamed = self._network.mask(
            name for f in faults for name in f.subjects if name in self._network.index
        )
        hosts = [self._network.mask(copy.switch for copy in row) for row in copies]
        nudge = 0.0 if (blamed & hosts).any() else 1 / len(hosts) if tactics.hops_bind else 1.0
        bias = (
            row + _BLAME * blamed + nudge * chosen for row, chosen in zip(tactics.bias, hosts, strict=True)
        )
        return replace(tactics, bias=tuple(bias))


def _placement(network: Network, copies: _Copies, routing: Routing) -> Placement:
    switches = network.fabric.switches
    return Placement(
        copies=copies,
        routes=routing.routes,
        load=routing.load,
        route_entries={
            node: _GENERATIONS * len(rows) for node, rows in routing.entries.items() if node in switches
        },
        warnings=routing.warnings,
        spare_load=routing.spare_load,
    )
