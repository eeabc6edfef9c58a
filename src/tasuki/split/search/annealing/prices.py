"""The objective functions by which the search compares splits.

A split's *rank* decides which split is kept. It counts the worst cut's whole bytes, the segments, and after
an edit the segments that changed. The rank is a step function, which gives a walk no direction, so the walk
minimises a smooth *cost* instead. In the cost, each cut pays a rounded hinge penalty for its excess over a
threshold just below the current worst cut, and a little for every bit. A rank is in bits of the worst cut,
and a cost is in fixed point.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tasuki.split.result import Limits
from tasuki.split.search.annealing.adjacency import MAX_SLOTS
from tasuki.split.search.graph import UnitGraph
from tasuki.split.search.problem import Start

NO_CUT = (-1,)
"""Stands for the values before the first segment, and behind the last."""
TOTAL_RANK_BITS = 20
"""Below the rank proper comes the sum of all cuts, to break ties."""

SEGMENT_RANK = 7
"""A segment costs every packet a hop, and the fabric two switches. So an extra segment must save a byte."""
CHANGE_RANK = 3
STATEFUL_CHANGE_RANK = 7
_CREEP_RANK_PER_BYTE = 16
_OVER_BUDGET_RANK_PER_BYTE = 1 << 12
_OVER_LENGTH_RANK = 1 << 34

_FIXED_POINT = 1024
# The shape of the cost was found by trial: see journal/decisions/searching-for-splits.md.
_AIM_BELOW_BITS = 4
_SOFTNESS_BITS = 3.5
_SOFTNESS_SHARE = 0.04
_EXCESS_BIT_COST = 4
_PRICED_BITS = 1024
_SEGMENT_COST = 20
_MISSING_SEGMENT_COST = 300
_SIZE_COST = 70
_SPREADING_WEIGHT = -1.0
_CLOSED_COST = 1 << 13
_OVER_LENGTH_COST = 1 << 16
_EXPONENTIAL_QUANTILES = -np.log((np.arange(256) + 0.5) / 256)

Scale = NDArray[np.int64]


class KeptSlot(NamedTuple):
    """What a slot held before an edit, and what changing that adds to a split's cost and rank.

    A slot with a `cost` is closed: no move aims at it or starts from it. The cost is due if its units
    change all the same, and again if its cuts do.
    """

    units: tuple[int, ...] = ()
    values_in: tuple[int, ...] = NO_CUT
    values_out: tuple[int, ...] = NO_CUT
    cost: int = 0
    rank: int = 0


@dataclass(frozen=True, slots=True)
class CostTables:
    """Lookup tables of cost by a cut's bits, a segment's units or the number of segments.

    Each ends in a plateau.

    A move is taken if it raises the cost by no more than an allowance drawn at random.
    `kept` has an item for each slot, and `classes` are those that the walk watches.
    """

    cut_cost: Scale
    size_cost: Scale
    count_cost: Scale
    worst_rank: Scale
    count_rank: Scale
    allowances: Scale
    kept: tuple[KeptSlot, ...]
    classes: tuple[int, ...]


class Weights(NamedTuple):
    """What a segment costs, relative to the usual, and what each bit costs on any cut.

    With `wanted_segments` a walk keeps to at least that many, and spreads the units evenly over them. A
    new segment starts with next to nothing in it, and would otherwise seldom last until it is of use.
    """

    segment: float
    bit: float
    wanted_segments: int = 0


def closed(kept: KeptSlot) -> KeptSlot:
    return kept._replace(cost=_CLOSED_COST * _FIXED_POINT)


class CostModel:
    """Gives the prices for one problem. A worst cut above `start`'s usual is creep, and ranks worse."""

    def __init__(self, graph: UnitGraph, limits: Limits, segments: int, start: Start | None = None) -> None:
        problem = graph.problem
        most_bits = sum(value.bits for value in problem.values) + max(0, *problem.overhead_bits)
        self._bits = np.arange(most_bits + 1)
        self._budget_bytes = limits.carried_budget_bytes
        self._usual_bytes = start.usual_bytes if start else None
        self._worst_rank = self._rank_of(-(-self._bits // 8), -(-start.usual_bits // 8) if start else None)
        counts = np.arange(MAX_SLOTS + 1)
        self._counts = counts
        self._over_length = np.maximum(0, counts - (limits.max_segments or MAX_SLOTS))
        self._count_rank = SEGMENT_RANK * counts + _OVER_LENGTH_RANK * self._over_length
        # Being concave, this draws units out of a small segment, which a price for its existence cannot.
        self._relative_size = np.sqrt(np.arange(len(graph.units) + 1) * segments / len(graph.units))

    def prices(
        self,
        worst_bits: int,
        temperature: float,
        weights: Weights,
        kept: tuple[KeptSlot, ...],
        classes: tuple[int, ...],
    ) -> CostTables:
        """For a walk whose worst cut is now `worst_bits`."""
        softness_bits = _SOFTNESS_BITS + _SOFTNESS_SHARE * worst_bits
        bits = self._bits[: 2 * worst_bits + _PRICED_BITS]
        excess_bits = softness_bits * np.logaddexp(0, (bits - worst_bits + _AIM_BELOW_BITS) / softness_bits)
        cut_cost = _EXCESS_BIT_COST * excess_bits + weights.bit * bits
        count_cost = weights.segment * _SEGMENT_COST * self._counts + _OVER_LENGTH_COST * self._over_length
        size_weight = weights.segment
        if weights.wanted_segments:
            count_cost += _MISSING_SEGMENT_COST * np.maximum(0, weights.wanted_segments - self._counts)
            size_weight = _SPREADING_WEIGHT
        return CostTables(
            cut_cost=_fixed(cut_cost - cut_cost[0]),
            size_cost=_fixed(size_weight * _SIZE_COST * self._relative_size),
            count_cost=_fixed(count_cost),
            worst_rank=self._worst_rank,
            count_rank=self._count_rank,
            allowances=_fixed(temperature * _EXPONENTIAL_QUANTILES),
            kept=kept,
            classes=classes,
        )

    def ranked_anew(self, rank: int, worst_bits: int, true_worst_bits: int) -> int:
        """A rank that was given for one worst cut, had it been given for another."""
        change = self._worst_rank[true_worst_bits] - self._worst_rank[worst_bits]
        return rank + (int(change) << TOTAL_RANK_BITS)

    def really_ranked(self, rank: int, worst_bits: int, carried_bytes: int) -> int:
        """Correct a rank that came from an estimate, given the real bytes, which are its top digits."""
        by_bytes = int(self._rank_of(np.array([carried_bytes]), self._usual_bytes)[0])
        if self._usual_bytes is None:
            by_bytes *= MAX_SLOTS
        return rank + (by_bytes - int(self._worst_rank[worst_bits]) << TOTAL_RANK_BITS)

    def _rank_of(self, worst_bytes: Scale, usual_bytes: int | None) -> Scale:
        rank = 8 * worst_bytes
        rank += _OVER_BUDGET_RANK_PER_BYTE * np.maximum(0, worst_bytes - self._budget_bytes)
        if usual_bytes is not None:
            rank += _CREEP_RANK_PER_BYTE * np.maximum(0, worst_bytes - usual_bytes)
        return rank


def _fixed(costs: NDArray[np.floating]) -> Scale:
    return (costs * _FIXED_POINT).astype(np.int64)
