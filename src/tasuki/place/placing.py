"""Finds a placement: chooses hosts, routes between them, and learns from what goes wrong."""

from collections.abc import Iterator, Sequence

import numpy as np

from tasuki.fabric import Reason, Refusal
from tasuki.place import blockers
from tasuki.place.hosts import Chooser, Room, Shortage, Site, fewest_hops, switch_prices
from tasuki.place.model import Chain, Copy, Occupancy, Outage, Placed, Placement, Routing
from tasuki.place.network import FAR, Network, Vector, View
from tasuki.place.routes import lay_home

_ATTEMPTS = 5
_GENERATIONS = 2
_NOISE = 0.05
_BLAME = 3.0
_SCARCE = 100.0


def place(
    network: Network,
    chain: Chain,
    occupancy: Occupancy,
    *,
    previous: Placed | None = None,
    serving: Placed | None = None,
    avoid: frozenset[str] = frozenset(),
    seed: int = 0,
) -> Placement | Refusal:
    """Places a chain in what `occupancy` leaves, beside the `serving` version or in turns with it.

    Copies in `previous` or `serving` stay where they are, unless they are in `avoid` or no routes
    within the limits exist with them. Routes cross `avoid` only if there is no other way.
    """
    for old_chain, old in filter(None, [previous or serving]):
        hosts = (copy.switch for copies in old.copies for copy in copies)
        if old_chain == chain and avoid.isdisjoint([*hosts, *old.route_entries]):
            return old
    site = Site(network, chain, occupancy, serving, avoid)
    if reasons := (*blockers.of_any_split(site, chain), *blockers.of_segments(site, chain)):
        return Refusal(reasons)
    search = _Search(site, chain, previous, serving, seed)
    refusals = []
    for keep in (True, False) if previous or serving else (True,):
        for view in _views(network, chain, avoid):
            if isinstance(found := search.run(view, keep=keep), Placement):
                return found
            refusals.append(found)
    return refusals[-1]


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
        self, site: Site, chain: Chain, previous: Placed | None, serving: Placed | None, seed: int
    ) -> None:
        self._site = site
        self._network = site.network
        self._chain = chain
        self._previous = previous
        self._serving = serving
        self._prices = switch_prices(site, chain, serving)
        self._random = np.random.default_rng([seed, *chain.name.encode()])

    def run(self, view: View, *, keep: bool) -> Placement | Refusal:
        """The first placement with no warning, or else the one with the fewest."""
        count, max_hops = len(self._network.switches), self._chain.service.max_hops or FAR
        bias = [_NOISE * self._random.random(count) for _ in self._chain.segments]
        hops_bind = False
        placements: list[Placement] = []
        failures: list[Sequence[Reason]] = []
        for _ in range(_ATTEMPTS):
            room = Room(self._site)
            chooser = Chooser(view, room, self._chain, self._prices, self._kept(room, keep=keep), bias)
            copies = chooser.choose(hops_bind=hops_bind)
            if isinstance(copies, Shortage):
                failures.append([blockers.of_shortage(self._site, self._chain, copies)])
                self._reserve_for(copies.segment, bias)
                continue
            hosts = tuple(tuple(copy.switch for copy in row) for row in copies)
            if (hops := max(fewest_hops(view, self._chain, hosts).values(), default=0)) > max_hops:
                failures.append([blockers.of_hops(self._chain, hops)])
                bias = [row + hops_bind * self._random.random(count) / len(bias) for row in bias]
                hops_bind = True
                continue
            routing = lay_home(
                view, self._chain, hosts, self._site.occupancy, previous=self._previous, serving=self._serving
            )
            placement = _placement(self._network, copies, routing)
            if faults := [
                *routing.stranded,
                *blockers.of_routes(self._site, self._chain, placement, self._serving),
            ]:
                failures.append(faults)
                hops_bind |= any(fault.code == "max_hops" for fault in faults)
            else:
                placements.append(placement)
                if not placement.warnings or len(placements) > 1:
                    break
            self._blame([*faults, *placement.warnings], hosts, bias)
        if placements:
            return min(placements, key=lambda placement: len(placement.warnings))
        return Refusal(blockers.merged(failures))

    def _kept(self, room: Room, *, keep: bool) -> list[list[Copy]]:
        """Each segment's copies that stay, which take their room before anything else can."""
        kept: dict[str, dict[str, Copy]] = {segment.id: {} for segment in self._chain.segments}
        for old_chain, old in filter(None, (self._previous, self._serving) if keep else ()):
            rows = zip(old_chain.segments, old.copies, strict=True)
            pairs = [(segment, copy) for segment, copies in rows if segment.id in kept for copy in copies]
            for segment, copy in sorted(pairs, key=lambda pair: pair[1].late):
                if copy.switch not in self._site.avoid and (
                    still := room.resident(segment, copy.switch) or room.renew(segment, copy)
                ):
                    room.take(segment, still)
                    kept[segment.id].setdefault(copy.switch, still)
        return [list(kept[segment.id].values()) for segment in self._chain.segments]

    def _reserve_for(self, segment: int, bias: list[Vector]) -> None:
        """The other segments are to keep off the switches that are roomy enough for this one."""
        fullness = Room(self._site).fullness(self._chain.segments[segment], evicting=True)
        for other, row in enumerate(bias):
            row += self._random.random(len(row)) + (other != segment) * _SCARCE * (fullness <= 1) * (
                2 - np.minimum(1, fullness)
            )

    def _blame(self, reasons: Sequence[Reason], hosts: Sequence[Sequence[str]], bias: list[Vector]) -> None:
        """Makes the switches at fault dearer, and if none is a host, those that were chosen."""
        blamed = {
            name for reason in reasons for name in reason.subjects if name in self._network.fabric.switches
        }
        no_host = blamed.isdisjoint(host for row in hosts for host in row)
        for row, chosen in zip(bias, hosts, strict=True):
            row += _BLAME * self._network.mask(blamed) + no_host * self._network.mask(chosen)


def _placement(network: Network, copies: tuple[tuple[Copy, ...], ...], routing: Routing) -> Placement:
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
