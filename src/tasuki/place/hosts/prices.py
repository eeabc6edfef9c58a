"""What a new copy on each switch costs everyone else, in hops of this deployment's traffic."""

from collections.abc import Iterator
from functools import lru_cache

import numpy as np

from tasuki.place.hosts import pool
from tasuki.place.hosts.room import HostRoom, Site, largest_share, totals, totals_in_use
from tasuki.place.model import TOLERANCE_MBPS, ChainSegment
from tasuki.place.network import Mask, Network, Vector
from tasuki.place.redundancy import is_guarded
from tasuki.place.routes import TrafficMatrix, entries_are_scarce

_HUB = 0.4
_IDLE = 0.3
_EMPTY = 0.6
_LAST_IDLE_IN_DOMAIN = 1.5
_LAST_IDLE = 10.0
_CROSSING_AT_FIRST = 0.1
_CROSSING_IN_AN_EDIT = 1.5
_CROSSING_IN_A_MOVE = 0.3
_IDLENESS_IN_A_MOVE = 0.1
_LONGEST_WAIT = 60.0
_BUSY = 8.0
_SECOND_WAVE = 1.5
_ONLY_UPLINK = 8.0
_CONGESTED = 3.0
_BUSY_MACHINE = 2.0
_HEADROOM = 2.0
_ENTRIES_PER_PORT = 4
_SCARCE_MODEL = 6.0
_TIGHT_FIT = 0.5
_LEFT_OVER = 10.0
_EVICTION = 30.0
_EVICTION_IN_PLACE = 15.0
_SCRAP_OF_OTHERS = 43.0
_A_WHOLE_WAVE = 200.0
_LOADED_ANYWAY = 0.6
_LOADED_ALREADY = -10.0
_PINNING = 12.0
_DISPLACING = 10.0
_FOUGHT_OVER = 0.2
_SHARED_RISK = 1.5
_SPARE_HOP = 0.25
_SPARE_HOP_FOR_FEW_ENTRIES = 2.0
_COURTESY_FOR_FEW_ENTRIES = 0.2


class Prices:
    """The price of each switch for one chain.

    A chain that is placed `loosely` frees a switch for each that it takes, and nobody waits for it, so it
    pays less. `hub` is the part of `base` that keeps well-connected switches for the chains that they
    shorten. Copies on both switches of one of the `busy_uplinks` could not be loaded in one wave, and pay
    `second_wave`. A spare copy also pays `spare_hop` for each hop to the hosts before and after it,
    `spare_rent`, and `shared_risk` for a machine, and again for a domain, that it shares with another copy.

    Where room is short a placement `is_for_one_wave`. Each segment's first copy goes where an outage can
    begin now, and pays `waits` elsewhere. So does a spare, unless it may be loaded after the flip. It prefers
    an idle switch, and then the hosts that it leaves: any other room is what its residents would grow into.
    """

    def __init__(self, site: Site, *, loosely: bool = False) -> None:
        self._site = site
        network = site.network
        self.hub = _HUB * (network.degree - network.degree.min()) / max(1, np.ptp(network.degree))

        if loosely:
            per_crossing, idleness_weight = _CROSSING_IN_A_MOVE, _IDLENESS_IN_A_MOVE
        else:
            per_crossing, idleness_weight = _CROSSING_IN_AN_EDIT if site.serving else _CROSSING_AT_FIRST, 1.0
        self.second_wave, busy = _SECOND_WAVE, 0.0
        detours = per_crossing * np.sqrt(_crossings(site))
        self._rent = self.spare_rent = np.zeros(len(network.switches))
        if pool.exists(site):
            detours = pool.detours(site, loosely=loosely)
            self._rent, self.spare_rent = pool.rents(site, loosely=loosely)
            self.second_wave = busy = _BUSY
        elif not loosely and site.serving and site.is_crowded:
            self.second_wave = busy = _BUSY
        self.base = self.hub + detours + idleness_weight * _idleness(site) + self._rent
        hops_per_s, outage_s = site.occupancy.hops_per_s, _outages_s(site)
        shortest_s = outage_s[site.programmable].min(initial=outage_s.max())
        if site.serving or site.occupancy.alternatives:
            wave = min(_LONGEST_WAIT, hops_per_s * shortest_s)
            self.second_wave, busy = max(self.second_wave, wave), busy and max(busy, wave / 2)
        may_go_in_place = not (loosely or site.kept_in_service or is_guarded(site.chain))
        self.is_for_one_wave = bool(site.serving and site.is_short_of_room and may_go_in_place)
        self.waits, self._eviction = np.zeros(len(network.switches)), _EVICTION
        if self.is_for_one_wave:
            self.second_wave, self._eviction = _A_WHOLE_WAVE, _EVICTION_IN_PLACE
            self.waits += _A_WHOLE_WAVE * network.mask(site.occupancy.busy)
            self.base += _SCRAP_OF_OTHERS * (site.vacated.any() & ~site.vacated & ~site.empty)
        else:
            self.base += busy * network.mask(site.occupancy.busy)
        self.base += busy * network.mask(site.occupancy.disturbed)
        self.base += np.clip(hops_per_s * (outage_s - shortest_s), 0, _LONGEST_WAIT)
        self.shared_risk, self.spare_hop = _SHARED_RISK, _SPARE_HOP
        if entries_are_scarce(network, site.chain, site.occupancy):
            # Every hop of a path or a bypass takes an entry, so short ones matter more than anything above.
            self.base *= _COURTESY_FOR_FEW_ENTRIES
            self.spare_hop = _SPARE_HOP_FOR_FEW_ENTRIES
        self.base += _congestion(site) + _busy_machines(site) + _scarcity(site)
        self.base += _ONLY_UPLINK * _racks_with_no_other_uplink(network, site.avoid)
        self._displacing = {segment.id: _displacing(site, segment) for segment in site.chain.segments}

    def busy_uplinks(self, switch: str) -> Iterator[set[str]]:
        """Yields the uplinks of each rack of this switch that has the chain's ports, or others' traffic."""
        site, fabric = self._site, self._site.network.fabric
        own_racks = {port.endpoint for port in site.chain.service.ports}
        for rack in filter(None, map(fabric.endpoints.get, fabric.neighbours[switch])):
            uplinks = set(rack.switches) - site.avoid
            is_crossed = not site.occupancy.crossings.keys().isdisjoint(uplinks)
            if switch in uplinks and (rack.name in own_racks or is_crossed):
                yield uplinks

    def of_copy(self, room: HostRoom, segment: ChainSegment, surcharge: Vector | float = 0.0) -> Vector:
        """Prices a copy on each switch: only rent where one serves, and infinity where none can fit."""
        beside, instead = room.fullness(segment), room.fullness(segment, evicting=True)
        tightness = room.in_use() * np.minimum(beside, 1) ** 4
        price = self.base + surcharge + _TIGHT_FIT * tightness + self._eviction * (beside > 1)
        if self._site.is_crowded:
            price += _LEFT_OVER * (1 - np.minimum(instead, 1))
        price[room.being_loaded()] *= _LOADED_ANYWAY
        if self._site.must_save_switches:
            price[~room.being_loaded()] += _PINNING
        price[self._site.network.mask(self._site.occupancy.loaded.get(segment.id, ()))] = _LOADED_ALREADY
        price = np.where(instead <= 1, price + self._displacing[segment.id], np.inf)
        return np.where(room.serving_hosts(segment), self._rent, price)


@lru_cache(maxsize=4)
def _racks_with_no_other_uplink(network: Network, avoid: frozenset[str]) -> Vector:
    """Counts, for each switch, the racks whose other switches are all to be avoided."""
    counts = np.zeros(len(network.switches))
    for rack in network.fabric.endpoints.values():
        uplinks = [switch for switch in rack.switches if switch not in avoid]
        if len(uplinks) == 1:
            counts[network.index[uplinks[0]]] += 1
    return counts


def _crossings(site: Site) -> Vector:
    """Counts the deployments that would detour if a switch were reprogrammed, this one included."""
    crossings = site.network.vector(site.occupancy.crossings)
    if site.serving:
        _, placement = site.serving
        crossings += site.network.mask(placement.primary_switches())
    return crossings


def _outages_s(site: Site) -> Vector:
    network = site.network
    return np.asarray(np.array([model.reprogram_ms / 1000 for model in network.models])[network.model_of])


def _idleness(site: Site) -> Vector:
    """Prices idle switches, the more so as their domain and the fabric run out of them. Sharing is free."""
    idle = site.programmable & (site.free == site.capacity).all(axis=1)
    domain = site.network.domain
    taken_by_domain = 1 - np.bincount(domain, idle) / np.maximum(1, np.bincount(domain, site.programmable))
    taken_in_all = 1 - idle.sum() / max(1, site.programmable.sum())
    price = idle * (
        _IDLE + _LAST_IDLE_IN_DOMAIN * taken_by_domain[domain] ** 2 + _LAST_IDLE * taken_in_all**4
    )
    # A switch with retired segments beats an empty one, since loading it also clears them away.
    stale = site.network.mask(site.occupancy.stale)
    if stale.any():
        price += _EMPTY * (idle & ~stale)
    return np.asarray(price)


def _congestion(site: Site) -> Vector:
    """Prices switches that are short of link capacity or of route entries.

    A host takes all the traffic in and out, and needs links to spare for its backups.
    """
    network, traffic = site.network, TrafficMatrix(site.chain)
    busy_mbps = network.sent_mbps(site.occupancy.load) + network.sent_mbps(site.occupancy.spare_load)
    free_mbps = network.throughput_mbps - busy_mbps
    needed_mbps = sum(traffic.sent_mbps.values())
    shortages = (
        free_mbps < _HEADROOM * needed_mbps,
        free_mbps < needed_mbps,
        crowded_switches(site),
    )
    return np.asarray(_CONGESTED * np.sum(shortages, axis=0))


def _busy_machines(site: Site) -> Vector | float:
    """Prices the switches of machines that forward more than their share, which takes their cores."""
    network = site.network
    if not (network.spans_machines and site.occupancy.load):
        return 0.0
    mbps = np.bincount(network.machine, network.sent_mbps(site.occupancy.load))
    return np.asarray(
        _BUSY_MACHINE * np.clip(mbps / max(mbps.mean(), TOLERANCE_MBPS) - 1, 0, 1)[network.machine]
    )


def crowded_switches(site: Site) -> Mask:
    """Marks the switches that probably have too few route entries left for this chain's paths to cross."""
    network = site.network
    free = network.route_entries - network.vector(site.occupancy.route_entries)
    if site.contest:
        free -= network.vector(site.contest.held.route_entries)
    return np.asarray(free < _ENTRIES_PER_PORT * len(site.chain.service.ports))


def _scarcity(site: Site) -> Vector:
    """Prices the switches of rare, large models, which a later segment may be unable to do without.

    The price is the same for every switch of a model, so a segment that needs the model is not steered by it.
    """
    network = site.network
    by_model = [_SCARCE_MODEL * (1 - network.census.share_for(model)) ** 2 for model in network.models]
    return np.asarray(np.array(by_model)[network.model_of])


def _displacing(site: Site, segment: ChainSegment) -> Vector | float:
    """Prices the switches where deployments that could move would probably have to.

    Past conflicts multiply the price, as in PathFinder. If they were only added, they would soon outweigh it
    everywhere.
    """
    if site.contest is None:
        return 0.0
    network = site.network
    held = totals_in_use(network, site.contest.held)
    fullness = largest_share(totals(segment.needs), site.free - held)
    likelihood = held.any(axis=1) * np.minimum(fullness, 1) ** 2
    likelihood[network.mask(site.contest.held.pinned)] = 1
    penalties = network.vector(site.contest.switch_penalties)
    return np.asarray(_DISPLACING * (likelihood * (1 + penalties) + _FOUGHT_OVER * penalties))
