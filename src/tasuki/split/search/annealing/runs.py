"""Runs of the walk, each of which cools from hot to cold, under one set of prices."""

import math
from bisect import bisect_left
from operator import attrgetter
from random import Random
from typing import NamedTuple

from tasuki.split.result import Limits
from tasuki.split.search.annealing.adjacency import MAX_SLOTS, adjacency_of
from tasuki.split.search.annealing.native import NativeWalk
from tasuki.split.search.annealing.prices import CostModel, KeptSlot, Weights
from tasuki.split.search.classes import Watchlist
from tasuki.split.search.graph import ANYWHERE, Assignment, UnitGraph, occupied_segments
from tasuki.split.search.problem import Start
from tasuki.split.search.recutting import Recutter
from tasuki.system.side_by_side import Mapper, in_threads

_COLD = 1.0
_USUAL_UNITS_PER_TABLE = 2.5
_MOVES_PER_STRETCH = 6000
_LEAST_STRETCHES = 6
_BIT_WEIGHT, _MOST_BIT_WEIGHT = 0.04, 1.5
_ORDINARY_CUT_BITS = 100
"""The temperatures suit cuts of up to about this many bits. Wider cuts have higher cost barriers."""
_MILD_POWERS, _FIERCE_POWERS = (0.5, 0.0), (1.35, 1.5)
"""How a run's first and last temperature grow with the cuts' width beyond that."""

Slots = tuple[KeptSlot, ...]


class AnnealingRun(NamedTuple):
    """How long a run is, how hot it starts, and what it pays for a segment, relative to the usual.

    Several `walkers` share its moves, side by side, and after each stretch all go on from the best one's
    state (*go with the winners*). The result does not depend on how many cores they get.
    """

    moves_per_table: float
    heat: float
    segment_weight: float = 1.0
    is_fierce: bool = False
    wanted_segments: int = 0
    walkers: int = 1


class Found(NamedTuple):
    """A split with its rank, and the estimate of its worst cut that the rank was given for."""

    assignment: Assignment
    rank: int = 1 << 63
    worst_bits: int = 0


class Annealer:
    """Improves splits of one graph, and holds the `best` that it has seen by that graph's prices.

    After an edit, `kept` says what each slot held. Without it, slots are numbered anew again and again.
    """

    def __init__(
        self, graph: UnitGraph, limits: Limits, origin: Assignment, random: Random, start: Start | None = None
    ) -> None:
        self.graph, self._random = graph, random
        self.best = Found(origin)
        self.cost_model = CostModel(graph, limits, len(set(origin.segment_of)), start)
        self._walk = NativeWalk(adjacency_of(graph))
        self._recutter = Recutter(graph)
        self._recut: dict[tuple[Assignment, frozenset[int]], Assignment] = {}
        self._watchlist = Watchlist(graph.classes)

    def run(self, state: Assignment, run: AnnealingRun, kept: Slots | None) -> Found:
        """Anneal from `state`, and return the best split of the coldest stretch, recut."""
        with in_threads(run.walkers - 1) as mapper:
            coldest = self._cool(state, run, kept, mapper)
        return self.recut(coldest, kept)

    def _cool(self, state: Assignment, run: AnnealingRun, kept: Slots | None, mapper: Mapper) -> Assignment:
        moves = int(run.moves_per_table * self._open_tables(state, kept))
        stretches = max(_LEAST_STRETCHES, moves // _MOVES_PER_STRETCH)
        worst_bits = self._worst_bits(state)
        scale = max(1.0, (self.best.worst_bits or worst_bits) / _ORDINARY_CUT_BITS)
        hot_power, cold_power = _FIERCE_POWERS if run.is_fierce else _MILD_POWERS
        heat, cold = run.heat * scale**hot_power, _COLD * scale**cold_power
        weights = Weights(
            run.segment_weight, min(_MOST_BIT_WEIGHT, _BIT_WEIGHT * scale**2), run.wanted_segments
        )
        for stretch in range(stretches):
            state, slots = (state, kept) if kept else self._spaced_out(state)
            temperature = heat * (cold / heat) ** (stretch / (stretches - 1))
            prices = self.cost_model.prices(worst_bits, temperature, weights, slots, self._watchlist.watched)
            seeds = [self._random.getrandbits(64) for _ in range(run.walkers)]
            walked = self._walk.best_of(prices, state, moves // stretches // run.walkers, seeds, mapper)
            found = self._noted(Found(walked.best, walked.best_rank, walked.best_worst_bits))
            state, worst_bits = walked.last, walked.last_worst_bits
            if not self._watchlist.is_complete:
                worst_bits = self._worst_bits(state)
        return found.assignment

    def recut(self, state: Assignment, kept: Slots | None, *, thorough: bool = False) -> Found:
        """Improve the worst cuts of `state` by minimum cuts."""
        closed = frozenset(slot for slot, was in enumerate(kept or ()) if was.cost)
        if (state, closed) not in self._recut:
            improved = self._recutter.improved(state, closed, thorough=thorough)
            self._recut[state, closed] = self._recut[improved, closed] = improved
        return self._ranked(self._recut[state, closed], kept)

    def _ranked(self, state: Assignment, kept: Slots | None) -> Found:
        """Give a split its rank, by a walk of no moves."""
        worst_bits = self._worst_bits(state)
        spaced, slots = (state, kept) if kept else self._spaced_out(state)
        prices = self.cost_model.prices(worst_bits, _COLD, Weights(1, 0), slots, self._watchlist.watched)
        walked = self._walk(prices, spaced, 0, 0)
        return self._noted(Found(state, walked.best_rank, walked.best_worst_bits))

    def _open_tables(self, state: Assignment, kept: Slots | None) -> float:
        """Count the tables that are in no closed slot.

        They count for less amid much glue, where each move is slow and recutting gains more.
        """
        units = self.graph.units
        slots = [slot for unit, slot in zip(units, state.segment_of, strict=True) if unit.staged]
        open_tables = sum(not (kept and kept[slot].cost) for slot in slots)
        return (1 + open_tables) * math.sqrt(min(1.0, _USUAL_UNITS_PER_TABLE * len(slots) / len(units)))

    def _noted(self, found: Found) -> Found:
        """Keep a split if it is the best. The walk has ranked it only by the classes that it watches."""
        if found.rank < self.best.rank and not self._watchlist.is_complete:
            worst_bits = self._worst_bits(found.assignment)
            rank = self.cost_model.ranked_anew(found.rank, found.worst_bits, worst_bits)
            found = Found(found.assignment, rank, worst_bits)
        self.best = min(self.best, found, key=attrgetter("rank"))
        return found

    def _worst_bits(self, state: Assignment) -> int:
        """Return the worst cut in any class, and have the walk watch the classes that are worst."""
        cut_bits = self.graph.bits_by_class(state)
        if not self._watchlist.is_complete:
            self._watchlist.update(cut_bits)
        return int(cut_bits.max(initial=0))

    def _spaced_out(self, state: Assignment) -> tuple[Assignment, Slots]:
        """Put an empty slot around each segment, where a new one can form, or else only behind the last."""
        occupied = occupied_segments(self.graph.runs(state))
        is_spaced = 2 * len(occupied) < MAX_SLOTS
        segments = [bisect_left(occupied, slot) for slot in range(occupied[-1] + 1)]
        new_slot = [2 * segment + 1 if is_spaced else segment for segment in segments]
        new_reruns = {ANYWHERE: ANYWHERE}
        for reruns in set(state.reruns) - {ANYWHERE}:
            new_reruns[reruns] = sum(1 << new_slot[slot] for slot in occupied if reruns >> slot & 1)
        spaced = Assignment(
            tuple([new_slot[slot] for slot in state.segment_of]),
            tuple([new_reruns[reruns] for reruns in state.reruns]),
        )
        return spaced, (KeptSlot(),) * min(MAX_SLOTS, 2 * len(occupied) + 1)
