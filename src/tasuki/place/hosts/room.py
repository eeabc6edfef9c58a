"""Whether a copy fits on a switch: beside the others, beside the serving version, or in its place."""

import copy as copying
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import replace
from functools import cached_property, lru_cache
from itertools import combinations
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from tasuki.fabric import (
    Needs,
    StageLayout,
    StageUse,
    SwitchModel,
    free_room,
    layout_faults,
    overuse,
    pack,
    stage_use,
    sum_stage_use,
)
from tasuki.fabric.packing import could_fit, pack_together
from tasuki.place import relayout
from tasuki.place.model import Chain, ChainSegment, Claim, Contest, Copy, Occupancy, Placed, each_copy
from tasuki.place.network import Mask, Network, Vector

Totals = NDArray[np.float64]
"""Table slots, SRAM blocks, TCAM blocks and arrays, over all stages."""

Use = tuple[StageUse, ...]

_MUCH_TAKEN = 0.6
_MANY_PINNED = 1 / 3
_MOST_TABLES_PACKED_EXACTLY = 32
_MOST_FAILED_RELAYOUTS = 8

MANY_SWITCHES = 32
"""With fewer, each switch counts, and the thorough search does better than any rule for scraps."""

_CROWDED_BELOW_IDLE_SHARE = 0.3
KEPT_IDLE_SHARE = 0.08
"""The share of switches kept idle.

An edit takes them only if nothing else fits, so that drains and repairs find whole switches.
"""

_SHARES_OF_THE_SLACK = (0.7, 0.35)

_last_in_use = WeakKeyDictionary[Network, tuple[dict[str, Use], Totals]]()


def idle_share_is_low(idle: int, switches: int) -> bool:
    """Says whether a fabric is *crowded*, so that new segments should fill scraps and spare idle switches."""
    return switches >= MANY_SWITCHES and idle < _CROWDED_BELOW_IDLE_SHARE * switches


def totals(needs: Needs) -> Totals:
    """Adds up what a segment needs of each resource."""
    return np.array(needs.totals(), dtype=np.float64)


def totals_in_use(network: Network, occupancy: Occupancy) -> Totals:
    """Adds up what is taken of each resource, with one row for each switch.

    Few switches change between two placements, so the other rows are taken from the last answer.
    """
    stages = dict(occupancy.stages)
    known, in_use = _last_in_use.pop(network, ({}, np.zeros((len(network.switches), len(StageUse())))))
    in_use[network.mask(known.keys() - stages.keys())] = 0
    if changed := [switch for switch, use in stages.items() if known.get(switch) is not use]:
        rows = [network.index[switch] for switch in changed]
        in_use[rows] = [_over_stages(stages[switch]) for switch in changed]
    _last_in_use[network] = stages, in_use.copy()
    return in_use


def largest_share(needed: Totals, free: Totals) -> Vector:
    """For each switch, the largest part of any free resource that is needed. Above 1 it cannot fit."""
    shares = needed[needed > 0] / np.maximum(free[:, needed > 0], 0.5)
    return np.asarray(shares.max(axis=1, initial=0.0))


def _over_stages(use: Iterable[StageUse]) -> tuple[int, int, int, int]:
    tables = sram_blocks = tcam_blocks = arrays = 0
    for stage in use:
        tables += stage.tables
        sram_blocks += stage.sram_blocks
        tcam_blocks += stage.tcam_blocks
        arrays += stage.arrays
    return tables, sram_blocks, tcam_blocks, arrays


@lru_cache(maxsize=4096)
def pack_cached(needs: Needs, model: SwitchModel, used: Use) -> StageLayout | None:
    """Packs a segment. In an empty switch it looks thoroughly, since the splitter has promised a fit."""
    return pack(needs, model, used, thorough=not used)


@lru_cache(maxsize=4096)
def _pack_level(needs: Needs, model: SwitchModel, used: Use) -> StageLayout | None:
    """Packs a segment so that every stage keeps some memory, which a later chain of tables will need."""
    if (layout := pack_cached(needs, model, used)) is None:
        return None
    slack = (np.array(_over_stages(free_room(model, used))) - totals(needs)) / model.stages
    for share in _SHARES_OF_THE_SLACK:
        kept = StageUse(0, int(share * slack[1]), int(share * slack[2] / 2))
        if level := pack(needs, model, sum_stage_use([used, (kept,) * model.stages])):
            return level
    return layout


@lru_cache(maxsize=1024)
def _pack_together_cached(
    segments: tuple[Needs, ...], model: SwitchModel, used: Use
) -> list[StageLayout] | None:
    is_small = sum(len(needs.tables) for needs in segments) <= _MOST_TABLES_PACKED_EXACTLY
    return pack_together(segments, model, used, thorough=is_small)


class Site:
    """The question that one placement answers: a chain, and all that stays the same while it is placed.

    `others` is what other deployments hold now. `occupancy` adds the room that is claimed, and is what
    new copies and paths must fit beside. Placed `without_spares`, a segment that serves gets no new copy
    beyond its `min_copies`. No new copy goes on the switches that are `kept_in_service`.
    """

    def __init__(
        self,
        network: Network,
        chain: Chain,
        others: Occupancy,
        *,
        previous: Placed | None = None,
        serving: Placed | None = None,
        avoid: frozenset[str] = frozenset(),
        claim: Claim | None = None,
        contest: Contest | None = None,
        without_spares: bool = False,
    ) -> None:
        self.network = network
        self.chain = chain
        self.others = others
        self.occupancy = others.plus(claim.room) if claim else others
        self.previous = previous
        self.serving = serving
        self.avoid = avoid
        self.claim = claim
        self.contest = contest
        self.without_spares = without_spares
        self.kept_in_service: frozenset[str] = frozenset()

        self.serving_segments: dict[str, dict[str, tuple[StageLayout, Needs]]] = defaultdict(dict)
        self.serving_hosts: dict[str, set[str]] = {}
        for segment, copy in each_copy(serving):
            self.serving_segments[copy.switch][segment.id] = (copy.layout, segment.needs)
            self.serving_hosts.setdefault(segment.id, set()).add(copy.switch)
        self.retiring = self.serving_hosts.keys() - {segment.id for segment in chain.segments}

        self.programmable = np.array([model.stages > 0 for model in network.models])[network.model_of]
        self.open = self.programmable & ~network.mask(avoid | self.occupancy.pinned)
        by_model = np.array([_over_stages(free_room(model)) for model in network.models], float)
        self.capacity = by_model[network.model_of]
        self.free = self.capacity - totals_in_use(network, self.occupancy)

    @cached_property
    def idle(self) -> Mask:
        """The empty switches that are large enough for any usual segment."""
        return self.empty & self.network.mask(self.network.census.whole_switches)

    @cached_property
    def empty(self) -> Mask:
        """The open switches that hold nothing."""
        own = self.network.mask(copy.switch for _, copy in each_copy(self.serving))
        return np.asarray(self.open & ~own & (self.free == self.capacity).all(axis=1))

    @cached_property
    def vacated(self) -> Mask:
        """The hosts of the serving segments that retire."""
        return self.network.mask(host for name in self.retiring for host in self.serving_hosts[name])

    @cached_property
    def is_crowded(self) -> bool:
        return self.others.is_filling_up or idle_share_is_low(
            int(self.empty.sum()), self.network.census.switches
        )

    @cached_property
    def is_short_of_room(self) -> bool:
        """Whether it is crowded, and not just by many small copies that leave most of their switches free."""
        is_much_taken = self.free.sum(axis=0) < (1 - _MUCH_TAKEN) * self.capacity.sum(axis=0)
        return self.is_crowded and bool(is_much_taken.any())

    @property
    def packs_level(self) -> bool:
        """Whether what a copy leaves of its switch is worth a millisecond more of packing."""
        return self.is_crowded or (self.serving is None and self.network.census.switches >= MANY_SWITCHES)

    @cached_property
    def idle_allowance(self) -> float:
        """How many idle switches it may take without need: as many as an edit frees, plus any surplus."""
        if not self.is_crowded:
            return math.inf
        if not self.retiring:
            return 0
        is_alone = (self.free == self.capacity).all(axis=1)
        vacated = [
            switch for switch, held in self.serving_segments.items() if held and held.keys() <= self.retiring
        ]
        surplus = self.idle.sum() - KEPT_IDLE_SHARE * len(self.network.census.whole_switches)
        return float((is_alone & self.network.mask(vacated)).sum() + max(0, surplus))

    def with_layouts(self, layouts: relayout.Layouts) -> "Site":
        serving = self.serving and (self.serving[0], relayout.placement_with(layouts, self.serving))
        others = relayout.occupancy_with(layouts, self.others)
        return Site(
            self.network, self.chain, others, previous=self.previous, serving=serving, avoid=self.avoid
        )

    def keeping_in_service(self, switches: frozenset[str]) -> "Site":
        site = copying.copy(self)
        site.kept_in_service = switches
        site.suitable = {
            name: suitable & ~self.network.mask(switches.difference(self.occupancy.loaded.get(name, ())))
            for name, suitable in self.suitable.items()
        }
        return site

    def model(self, switch: str) -> SwitchModel:
        return self.network.fabric.switches[switch].model

    @cached_property
    def must_save_switches(self) -> bool:
        """Whether each host of this chain will be pinned by an only copy, and many switches are already."""
        pinned = self.programmable & self.network.mask(self.others.pinned)
        return self.chain.service.copies == 1 and pinned.sum() > _MANY_PINNED * self.programmable.sum()

    def must_leave(self, segment: ChainSegment, switch: str) -> bool:
        """Whether an existing copy there has to go."""
        if switch in self.avoid or (self.claim is not None and (segment.id, switch) in self.claim.vacate):
            return True
        return (segment.id, switch) in self._outgrown

    @cached_property
    def _outgrown(self) -> set[tuple[str, str]]:
        """The earlier copies whose layouts do not hold what their segment is now said to need."""
        needs = {segment.id: segment.needs for segment in self.chain.segments}
        return {
            (segment.id, copy.switch)
            for segment, copy in (*each_copy(self.previous), *each_copy(self.serving))
            if (needed := needs.get(segment.id, segment.needs)) != segment.needs
            and layout_faults(needed, copy.layout)
        }

    @cached_property
    def suitable(self) -> dict[str, Mask]:
        """For each segment, the open switches whose model might hold it, and which do not hold it yet."""
        suitable = {}
        for segment in self.chain.segments:
            by_model = [could_fit(segment.needs, model, free_room(model)) for model in self.network.models]
            holding = self.network.mask(self.serving_hosts.get(segment.id, ()))
            suitable[segment.id] = self.open & np.array(by_model)[self.network.model_of] & ~holding
        return suitable


class HostRoom:
    """The copies taken so far in one attempt, and what they leave.

    A switch is out of service while it is loaded, so two rules keep the rollout from deadlock, in
    whatever order it goes. Every serving segment keeps two copies, or one on a switch that is not
    loaded before the flip. And no late copy goes where a new segment has its only early copy.

    If it `may_relay`, an offer may rely on the `layouts` that it gives to a switch's residents.
    """

    def __init__(self, site: Site, *, may_relay: bool = False) -> None:
        self.site = site
        self._relayouts_left = _MOST_FAILED_RELAYOUTS if may_relay else 0
        self.layouts: dict[str, Mapping[str, StageLayout]] = {}
        self._taken: dict[str, dict[str, tuple[Copy, Needs]]] = defaultdict(dict)
        self._early_hosts: dict[str, set[str]] = defaultdict(set)
        self.free = site.free.copy()
        self._evictable = np.zeros_like(self.free)
        for segment, copy in each_copy(site.serving):
            number, needed = site.network.index[copy.switch], totals(segment.needs)
            self.free[number] -= needed
            if segment.id in site.retiring:
                self._evictable[number] += needed

    def fullness(self, segment: ChainSegment, *, evicting: bool = False) -> Vector:
        """For each switch, the largest part of any free resource that a new copy would take.

        Above 1 it cannot fit. With `evicting`, the room of retiring segments counts as free.
        """
        free = self.free_after_evictions() if evicting else self.free
        return np.where(self.site.suitable[segment.id], largest_share(totals(segment.needs), free), np.inf)

    def free_after_evictions(self) -> Totals:
        return np.asarray(self.free + self._evictable)

    def in_use(self) -> Mask:
        """Marks the switches that hold anything."""
        return np.asarray((self.free < self.site.capacity).any(axis=1))

    def kept_idle(self) -> Mask:
        """Marks the idle switches, once this attempt has taken as many of them as it should."""
        idle, in_use = self.site.idle, self.in_use()
        return np.asarray(idle & ~in_use & ((idle & in_use).sum() >= self.site.idle_allowance))

    def being_loaded(self) -> Mask:
        """Marks the switches that this attempt has given a new copy."""
        return self.site.network.mask(switch for switch, copies in self._taken.items() if copies)

    def serving_hosts(self, segment: ChainSegment) -> Mask:
        """Marks the switches that hold the segment already, and may go on doing so."""
        hosts = self.site.serving_hosts.get(segment.id, ())
        return self.site.network.mask(host for host in hosts if not self.site.must_leave(segment, host))

    def resident(self, segment: ChainSegment, switch: str) -> Copy | None:
        """Returns the copy that this switch holds already, or has been given."""
        if segment.id in self._taken[switch]:
            copy, _ = self._taken[switch][segment.id]
            return copy
        if segment.id in self.site.serving_segments[switch]:
            layout, _ = self.site.serving_segments[switch][segment.id]
            return Copy(switch, layout)
        return None

    def offer(
        self,
        segment: ChainSegment,
        switch: str,
        *,
        may_be_late: bool,
        may_evict: bool,
        is_better_late: bool = False,
    ) -> Copy | None:
        """Packs a new copy that evicts as little as it can.

        It is late if it may be, and either evicts anything or `is_better_late`.
        """
        turns = list(
            self._turns(switch, may_be_late=may_be_late, may_evict=may_evict, is_better_late=is_better_late)
        )
        for evicts, late in turns:
            packer = _pack_level if self.site.packs_level else pack_cached
            layout = packer(segment.needs, self.site.model(switch), self._use(switch, evicts))
            if layout is not None:
                return Copy(switch, layout, evicts, late)
        return self._offer_after_relayout(segment, switch, *turns[-1]) if may_evict and turns else None

    def _offer_after_relayout(
        self, segment: ChainSegment, switch: str, evicts: frozenset[str], late: bool
    ) -> Copy | None:
        residents = self.site.others.residents.get(switch)
        if not (residents and self._relayouts_left) or self._taken[switch] or switch in self.layouts:
            return None
        own = self.site.serving_segments[switch]
        fixed = stage_use(part for name, part in own.items() if name not in evicts)
        evicted = {name: own[name][1] for name in sorted(evicts)}
        if found := relayout.make_way(segment.needs, residents, evicted, self.site.model(switch), fixed):
            layout, self.layouts[switch] = found
            return Copy(switch, layout, evicts, late)
        self._relayouts_left -= 1
        return None

    def repack(self, segment: ChainSegment, switch: str, *, may_be_late: bool) -> dict[str, Copy] | None:
        """Packs a new copy together with the copies taken there, and returns them all by their segments' ids.

        They then share their room, so this is done only if all evict the same and are loaded in one turn.
        """
        taken, model = self._taken[switch], self.site.model(switch)
        all_needs = {segment_id: needs for segment_id, (_, needs) in taken.items()} | {
            segment.id: segment.needs
        }
        for evicts, late in self._turns(switch, may_be_late=may_be_late, may_evict=True):
            if any((copy.evicts, copy.late) != (evicts, late) for copy, _ in taken.values()):
                continue
            used = self._use(switch, evicts, with_taken=False)
            if layouts := _pack_together_cached(tuple(all_needs.values()), model, used):
                copies = (Copy(switch, layout, evicts, late) for layout in layouts)
                return dict(zip(all_needs, copies, strict=True))
        return None

    def renew(self, segment: ChainSegment, copy: Copy) -> Copy | None:
        """Returns a copy that never served, with the same layout, if that still fits."""
        model, own = self.site.model(copy.switch), copy.use(segment)
        for evicts, late in self._turns(copy.switch, may_be_late=copy.late, may_evict=True):
            if not overuse(model, sum_stage_use([self._use(copy.switch, evicts), own])):
                return replace(copy, evicts=evicts, late=late)
        return None

    def take(self, segment: ChainSegment, copy: Copy) -> None:
        """Books a copy that `resident`, `offer` or `renew` returned."""
        if not copy.late:
            self._early_hosts[segment.id].add(copy.switch)
        if self.resident(segment, copy.switch) is None:
            self._taken[copy.switch][segment.id] = (copy, segment.needs)
            self.free[self.site.network.index[copy.switch]] -= totals(segment.needs)

    def _turns(
        self, switch: str, *, may_be_late: bool, may_evict: bool, is_better_late: bool = False
    ) -> Iterator[tuple[frozenset[str], bool]]:
        """Yields the safe choices of what a new copy evicts and whether it is late, mildest first.

        A copy inherits the evictions of the copies that it is packed beside.
        """
        beside = [copy for copy, _ in self._taken[switch].values()]
        inherited = frozenset[str]().union(*(copy.evicts for copy in beside))
        retiring_here = self.site.serving_segments[switch].keys() & self.site.retiring
        evictable = sorted(retiring_here - inherited) if may_evict else []
        may_be_early = not any(copy.late for copy in beside)
        has_an_only_early_copy = {switch} in self._early_hosts.values()
        may_be_late = may_be_late and not has_an_only_early_copy
        for count in sorted({0, 1, 2, len(evictable)}):
            for more in combinations(evictable, count):
                evicts = inherited.union(more)
                prefers_late = may_be_late and (count > 0 or is_better_late)
                if may_be_early and not prefers_late and self._leaves_serving_copies(switch, evicts):
                    yield evicts, False
                elif may_be_late:
                    yield evicts, True

    def _leaves_serving_copies(self, switch: str, evicts: frozenset[str]) -> bool:
        """Whether the serving version can do without this switch for a while, and without `evicts` there."""
        for segment_id in self.site.serving_segments[switch]:
            elsewhere = self.site.serving_hosts[segment_id] - self.site.avoid - {switch}
            loaded = (host for host in elsewhere if (host, segment_id) not in self.site.others.unloaded)
            left = [host for host in loaded if not self._is_evicted_early(segment_id, host)]
            if not left:
                return False
            if segment_id in evicts and len(left) == 1 and self._early_copies(left[0]):
                return False
        return True

    def _early_copies(self, switch: str) -> list[Copy]:
        return [copy for copy, _ in self._taken[switch].values() if not copy.late]

    def _is_evicted_early(self, segment_id: str, switch: str) -> bool:
        return any(segment_id in copy.evicts for copy in self._early_copies(switch))

    def _use(self, switch: str, evicts: frozenset[str], *, with_taken: bool = True) -> Use:
        """Adds up everything that stays on a switch if these segments are evicted."""
        serving = self.site.serving_segments[switch]
        own = [part for segment_id, part in serving.items() if segment_id not in evicts]
        if with_taken:
            own += [(copy.layout, needs) for copy, needs in self._taken[switch].values()]
        others = self.site.occupancy.stages.get(switch, ())
        if layouts := self.layouts.get(switch):
            others = relayout.use_of(self.site.others.residents[switch], layouts)
        return sum_stage_use([others, stage_use(own)]) if own else others
