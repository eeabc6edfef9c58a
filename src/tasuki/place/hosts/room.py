"""Whether a copy fits on a switch: beside the others, beside the serving version, or in its place."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import replace
from functools import lru_cache
from itertools import combinations

import numpy as np
from numpy.typing import NDArray

from tasuki.fabric import (
    Layout,
    Needs,
    StageUse,
    SwitchModel,
    free_room,
    overuse,
    pack,
    stage_use,
    sum_stage_use,
)
from tasuki.place.model import Chain, ChainSegment, Copy, Occupancy, Placed
from tasuki.place.network import Network, Vector

Totals = NDArray[np.float64]
"""Table slots, SRAM blocks, TCAM blocks and arrays, over all stages."""

Use = tuple[StageUse, ...]

_Turn = tuple[frozenset[str], bool]
"""What a copy evicts, and whether it is late."""


def totals(needs: Needs) -> Totals:
    sram_blocks = sum(table.sram_blocks for table in needs.tables) + sum(a.sram_blocks for a in needs.arrays)
    tcam_blocks = sum(table.tcam_blocks for table in needs.tables)
    return np.array([len(needs.tables), sram_blocks, tcam_blocks, len(needs.arrays)], dtype=np.float64)


def _sum(use: Use | list[StageUse]) -> tuple[int, int, int, int]:
    tables = sram_blocks = tcam_blocks = arrays = 0
    for stage in use:
        tables += stage.tables
        sram_blocks += stage.sram_blocks
        tcam_blocks += stage.tcam_blocks
        arrays += stage.arrays
    return tables, sram_blocks, tcam_blocks, arrays


@lru_cache(maxsize=4096)
def _pack(needs: Needs, model: SwitchModel, used: Use) -> Layout | None:
    # The splitter has promised a fit in an empty switch, however tight.
    return pack(needs, model, used, thorough=not used)


class Site:
    """What does not change while one chain is placed: the others' use, and the serving version's."""

    def __init__(
        self,
        network: Network,
        chain: Chain,
        occupancy: Occupancy,
        serving: Placed | None,
        avoid: frozenset[str],
    ) -> None:
        self.network = network
        self.occupancy = occupancy
        self.avoid = avoid
        self.serving: dict[str, dict[str, tuple[Layout, Needs]]] = defaultdict(dict)
        self.serving_hosts: dict[str, frozenset[str]] = {}
        for segment, copies in zip(serving[0].segments, serving[1].copies, strict=True) if serving else ():
            self.serving_hosts[segment.id] = frozenset(copy.switch for copy in copies)
            for copy in copies:
                self.serving[copy.switch][segment.id] = (copy.layout, segment.needs)
        self.retiring = self.serving_hosts.keys() - {segment.id for segment in chain.segments}

        self.programmable = np.array([model.stages > 0 for model in network.models])[network.model_of]
        self.open = self.programmable & ~network.mask(avoid | occupancy.pinned)
        by_model = np.array([_sum(free_room(model)) for model in network.models], float)
        self.capacity = by_model[network.model_of]
        self.free = self.capacity.copy()
        if occupancy.stages:
            in_use = [network.index[name] for name in occupancy.stages]
            self.free[in_use] -= [_sum(use) for use in occupancy.stages.values()]

    def model(self, switch: str) -> SwitchModel:
        return self.network.fabric.switches[switch].model


class Room:
    """The copies taken so far in one attempt.

    A switch is out of service while it is loaded, so two rules keep the rollout from deadlock, in
    whatever order it goes. Every serving segment keeps two copies, or one on a switch that is not
    loaded before the flip. And no late copy goes where a new segment has its only early copy.
    """

    def __init__(self, site: Site) -> None:
        self._site = site
        self._taken: dict[str, dict[str, tuple[Copy, Needs]]] = defaultdict(dict)
        self._early_hosts: dict[str, set[str]] = defaultdict(set)
        self._free = site.free.copy()
        self._evictable = np.zeros_like(self._free)
        for switch, segments in site.serving.items():
            for segment_id, (_, needs) in segments.items():
                self._free[site.network.index[switch]] -= totals(needs)
                self._evictable[site.network.index[switch]] += totals(needs) * (segment_id in site.retiring)

    def fullness(self, segment: ChainSegment, *, evicting: bool = False) -> Vector:
        """The largest part of any resource's remainder that a copy would take. Above 1 it cannot fit."""
        needed = totals(segment.needs)
        free = self._free + self._evictable if evicting else self._free
        parts = needed[needed > 0] / np.maximum(free[:, needed > 0], 0.5)
        return np.where(self._site.open, parts.max(axis=1, initial=0.0), np.inf)

    def in_use(self) -> NDArray[np.bool_]:
        return np.asarray((self._free < self._site.capacity).any(axis=1))

    def being_loaded(self) -> NDArray[np.bool_]:
        return self._site.network.mask(switch for switch, copies in self._taken.items() if copies)

    def serving_hosts(self, segment: ChainSegment) -> NDArray[np.bool_]:
        return self._site.network.mask(
            self._site.serving_hosts.get(segment.id, frozenset()) - self._site.avoid
        )

    def resident(self, segment: ChainSegment, switch: str) -> Copy | None:
        """The copy that this switch holds already, or has been given."""
        if segment.id in self._taken[switch]:
            return self._taken[switch][segment.id][0]
        if segment.id in self._site.serving[switch]:
            return Copy(switch, self._site.serving[switch][segment.id][0])
        return None

    def offer(self, segment: ChainSegment, switch: str, *, may_be_late: bool, may_evict: bool) -> Copy | None:
        """A new copy that evicts as little as it can. It is late if it may be and evicts anything."""
        for evicts, late in self._evictions(switch, may_be_late=may_be_late, may_evict=may_evict):
            layout = _pack(segment.needs, self._site.model(switch), self._use(switch, evicts))
            if layout is not None:
                return Copy(switch, layout, evicts, late)
        return None

    def renew(self, segment: ChainSegment, copy: Copy) -> Copy | None:
        """A copy of a version that never served, with its layout, if that still fits."""
        model, own = self._site.model(copy.switch), stage_use([(copy.layout, segment.needs)])
        for evicts, late in self._evictions(copy.switch, may_be_late=copy.late, may_evict=True):
            if not overuse(model, sum_stage_use([self._use(copy.switch, evicts), own])):
                return replace(copy, evicts=evicts, late=late)
        return None

    def take(self, segment: ChainSegment, copy: Copy) -> None:
        if not copy.late:
            self._early_hosts[segment.id].add(copy.switch)
        if self.resident(segment, copy.switch) is None:
            self._taken[copy.switch][segment.id] = (copy, segment.needs)
            self._free[self._site.network.index[copy.switch]] -= totals(segment.needs)

    def _evictions(self, switch: str, *, may_be_late: bool, may_evict: bool) -> Iterator[_Turn]:
        """The safe choices, mildest first. A copy inherits the evictions of those it is packed beside."""
        beside = [copy for copy, _ in self._taken[switch].values()]
        gone = frozenset[str]().union(*(copy.evicts for copy in beside))
        others = sorted((self._site.serving[switch].keys() & self._site.retiring) - gone) if may_evict else []
        may_be_early = not any(copy.late for copy in beside)
        may_be_late = may_be_late and {switch} not in self._early_hosts.values()
        for count in sorted({0, 1, 2, len(others)}):
            for more in combinations(others, count):
                evicts = gone.union(more)
                early = may_be_early and self._leaves_serving_copies(switch, evicts)
                if early and not (more and may_be_late):
                    yield evicts, False
                elif may_be_late:
                    yield evicts, True

    def _leaves_serving_copies(self, switch: str, evicts: frozenset[str]) -> bool:
        """Whether the serving version can do without this switch for a while, and without `evicts` there."""
        for segment_id in self._site.serving[switch]:
            early = {
                host: [copy for copy, _ in self._taken[host].values() if not copy.late]
                for host in self._site.serving_hosts[segment_id] - self._site.avoid - {switch}
            }
            left = [host for host, copies in early.items() if all(segment_id not in c.evicts for c in copies)]
            if not left or (segment_id in evicts and len(left) == 1 and early[left[0]]):
                return False
        return True

    def _use(self, switch: str, evicts: frozenset[str]) -> Use:
        serving: Mapping[str, tuple[Layout, Needs]] = self._site.serving[switch]
        own = [part for segment_id, part in serving.items() if segment_id not in evicts]
        own += [(copy.layout, needs) for copy, needs in self._taken[switch].values()]
        others = self._site.occupancy.stages.get(switch, ())
        return sum_stage_use([others, stage_use(own)]) if own else others
