"""The search that nearly always succeeds: choose hosts, route between them, and learn from each failure."""

import math
from collections.abc import Sequence
from dataclasses import replace
from operator import itemgetter

import numpy as np

from tasuki.fabric import Reason, Refusal
from tasuki.place import blockers
from tasuki.place.hosts import Chooser, HostRoom, Prices, Shortage, Site, Tactics, succeed_in_turns
from tasuki.place.hosts.best_fit import largest_first, take_best_fits
from tasuki.place.model import Copies, Copy, Placed, Placement, each_copy, single_failures
from tasuki.place.network import NetworkView, Vector
from tasuki.place.redundancy import fewest_copies
from tasuki.place.routes import TrafficMatrix
from tasuki.place.search.effort import PlacingEffort
from tasuki.place.search.proposal import Faults, propose

_ATTEMPTS = 6
_TRIES_FOR_ONE_WAVE = 4
_MOST_CHAINS = 6
_MS_PER_COPY = 0.5

# Additions to prices, in hops.
_NOISE = 0.05
_BLAME = 3.0
_RESERVED = 100.0


class QuickSearch:
    """Makes a few attempts to place a chain. Each takes some milliseconds, and changes the next."""

    def __init__(
        self, site: Site, prices: Prices, seed: int, effort: PlacingEffort, *, apart: bool = False
    ) -> None:
        self._apart = apart
        self._site = site
        self._network = site.network
        self._chain = site.chain
        self._prices = prices
        self._effort = effort
        self._random = np.random.default_rng([seed, *site.chain.name.encode()])
        sent_mbps = sum(TrafficMatrix(site.chain).sent_mbps.values())
        self._links_filled = math.ceil(sent_mbps / site.network.typical_mbps)

    def run(self, view: NetworkView, *, keep: bool) -> Placement | Refusal:
        """Returns the first placement with no warning, or else the better of two.

        With `keep`, the copies of earlier placements stay where they are.
        """
        tactics = self._first_tactics()
        placements: list[Placement] = []
        failures: list[Sequence[Reason]] = []
        short: set[int] = set()
        for attempt in range(_ATTEMPTS):
            if attempt and self._effort.is_spent:
                break
            self._effort.spend(_MS_PER_COPY * len(self._chain.segments) * self._chain.service.copies)
            room, copies = self._choose_one_wave(view, tactics, keep=keep)
            if isinstance(copies, Shortage):
                failures.append([blockers.of_shortage(self._site, copies)])
                if self._site.is_crowded and copies.segment in short:
                    break  # It lacks room even with the first choice.
                short.add(copies.segment)
                tactics = self._reserving_for(copies.segment, tactics)
                continue
            found = propose(self._site, view, copies, self._effort, layouts=room.layouts)
            if isinstance(found, Faults):
                failures.append(found.reasons)
                tactics = self._learning_from(found.reasons, copies, tactics)
                continue
            placements.append(found)
            if not found.warnings or len(placements) > 1:
                break
            tactics = self._learning_from(found.warnings, copies, tactics)
        if placements:
            return min(placements, key=_flaws)
        return Refusal(blockers.merged(failures))

    def first_choice(self, view: NetworkView) -> Copies | Shortage:
        """Returns the copies that `run` would route first."""
        return self._chooser(view, HostRoom(self._site), self._first_tactics(), keep=True).choose()

    def _first_tactics(self) -> Tactics:
        bias = tuple(self._noise(_NOISE) for _ in self._chain.segments)
        return Tactics(bias, chains=min(self._chain.service.copies, self._links_filled), apart=self._apart)

    def _choose_one_wave(
        self, view: NetworkView, tactics: Tactics, *, keep: bool
    ) -> tuple[HostRoom, Copies | Shortage]:
        """Chooses again if an earlier segment took a switch that keeps a later one's host out of the wave.

        The earlier segment may have other hosts to go to, and the later one has shown that it has none.
        """
        options: list[tuple[int, HostRoom, Copies]] = []
        for _ in range(_TRIES_FOR_ONE_WAVE):
            room = HostRoom(self._site, may_relay=True)
            chooser = self._chooser(view, room, tactics, keep=keep)
            if isinstance(copies := chooser.choose(), Shortage):
                if not options:
                    return room, copies
                break
            options.append((len(in_the_way := chooser.causing_a_second_wave()), room, copies))
            if not in_the_way:
                break
            blame = self._prices.second_wave * self._network.mask(in_the_way)
            tactics = replace(tactics, bias=tuple(row + blame for row in tactics.bias))
        return min(options, key=itemgetter(0))[1:]

    def _chooser(self, view: NetworkView, room: HostRoom, tactics: Tactics, *, keep: bool) -> Chooser:
        kept = self._keep_copies(room) if keep else [[] for _ in self._chain.segments]
        wanted = fewest_copies(self._chain, self._site.serving) if keep and self._site.without_spares else ()
        return Chooser(view, room, self._chain, self._prices, kept, tactics, wanted)

    def in_turns(self, view: NetworkView) -> Placement | None:
        """Puts each new segment on the hosts of a segment that retires, if that works."""
        room = HostRoom(self._site)
        copies = succeed_in_turns(self._site, room, self._keep_copies(room))
        found = propose(self._site, view, copies, self._effort) if copies else None
        return found if isinstance(found, Placement) else None

    def by_best_fit(self, view: NetworkView) -> Placement | None:
        """Packs the chain as the plan of a carving does, so that what needs no carving is placed."""
        site, room = self._site, HostRoom(self._site, may_relay=True)
        copies = self._keep_copies(room)
        for index in largest_first(self._chain):
            row, wanted = copies[index], self._chain.service.copies
            usable = site.open & ~site.network.mask(copy.switch for copy in row)
            row += take_best_fits(site, room, self._chain.segments[index], usable, wanted - len(row))
            if len(row) < wanted:
                return None
        found = propose(site, view, tuple(map(tuple, copies)), self._effort, layouts=room.layouts)
        return found if isinstance(found, Placement) else None

    def _keep_copies(self, room: HostRoom) -> list[list[Copy]]:
        """Returns each segment's copies that stay, which take their room before anything else can."""
        kept: dict[str, dict[str, Copy]] = {segment.id: {} for segment in self._chain.segments}
        for earlier in filter(None, (self._site.previous, self._site.serving)):
            self._keep_from(earlier, room, kept)
        return [list(copies.values()) for copies in kept.values()]

    def _keep_from(self, earlier: Placed, room: HostRoom, kept: dict[str, dict[str, Copy]]) -> None:
        """Adds an earlier placement's copies to `kept`, for those segments that do not have enough yet."""
        wanted = self._chain.service.copies
        wants_fewer = wanted < earlier[0].service.copies
        short = {segment_id for segment_id, copies in kept.items() if len(copies) < wanted}
        for segment, copy in sorted(each_copy(earlier), key=lambda pair: pair[1].late):
            if segment.id not in short or self._site.must_leave(segment, copy.switch):
                continue
            if wants_fewer and len(kept[segment.id]) >= wanted:
                continue
            if staying := room.resident(segment, copy.switch) or room.renew(segment, copy):
                room.take(segment, staying)
                kept[segment.id].setdefault(copy.switch, staying)

    def _noise(self, hops: float) -> Vector:
        return hops * self._random.random(len(self._network.switches))

    def _reserving_for(self, segment: int, tactics: Tactics) -> Tactics:
        """Keeps the other segments off the switches that have room for this one, the roomiest most."""
        fullness = HostRoom(self._site).fullness(self._chain.segments[segment], evicting=True)
        reserved = _RESERVED * (fullness <= 1) * (2 - np.minimum(1, fullness))
        bias = []
        for other, row in enumerate(tactics.bias):
            bias.append(row + self._noise(1) + (0 if other == segment else reserved))
        return replace(tactics, bias=tuple(bias), chains=1)

    def _learning_from(self, faults: Sequence[Reason], copies: Copies, tactics: Tactics) -> Tactics:
        """Changes tactics to suit what was wrong with these copies."""
        codes = {fault.code for fault in faults}
        if "max_hops" in codes and not tactics.hops_bind:
            return replace(tactics, hops_bind=True)
        exceeds_a_link = self._links_filled > 1
        if "link_capacity" in codes and exceeds_a_link and tactics.chains <= self._links_filled:
            chains = max(tactics.chains + 1, min(self._links_filled, _MOST_CHAINS))
            # ECMP paths that found no short way with room may have been stopped by the hop limit.
            return replace(tactics, chains=chains, hops_bind=self._chain.service.max_hops is not None)
        return self._blaming(faults, copies, tactics)

    def _blaming(self, faults: Sequence[Reason], copies: Copies, tactics: Tactics) -> Tactics:
        """Raises the price of the switches at fault, and of the hosts too if no host is among them."""
        subjects = {name for fault in faults for name in fault.subjects}
        blamed = self._network.mask(subjects & self._network.index.keys())
        hosts = [self._network.mask(copy.switch for copy in row) for row in copies]
        nudge = 1 / len(hosts) if tactics.hops_bind else 1.0
        if (blamed & hosts).any():
            nudge = 0.0
        bias = []
        for row, chosen in zip(tactics.bias, hosts, strict=True):
            bias.append(row + _BLAME * blamed + nudge * chosen)
        return replace(tactics, bias=tuple(bias))


def _flaws(placement: Placement) -> tuple[int, int]:
    return len(single_failures(placement.warnings)), len(placement.warnings)
