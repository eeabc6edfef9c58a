"""How the search spends its time: in *runs*, each of which cools from hot to cold.

Runs start short and grow, so there is a fair answer soon, and they stop when several in a row gain
nothing. Their length is a number of moves. The clock only hurries the run that the deadline would cut
short, so until then a seed always gives the same split. The deadline gives way, by a few hundredths of a
second, only where the answer would otherwise be a refusal.
"""

import math
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from itertools import count

from tasuki.split.result import Limits
from tasuki.split.search.annealing.adjacency import MAX_SLOTS, MAX_STAGES, adjacency_of
from tasuki.split.search.annealing.edits import Mended, mend
from tasuki.split.search.annealing.native import NativeWalk
from tasuki.split.search.annealing.prices import TOTAL_RANK_BITS, CostModel, Kept, closed
from tasuki.split.search.graph import Assignment, Graph
from tasuki.split.search.orders import cut_source_order, fill_in_order
from tasuki.split.search.problem import MAX_CLASSES, Solution, Start

_HOT, _WARM, _COLD = 14.0, 5.0, 1.0
_FIRST_MOVES_PER_UNIT = 300
_MOST_MOVES_PER_UNIT = 2400
_MOVES_PER_UNIT_IN_A_WINDOW = 80
_RESCUE_MOVES_PER_UNIT = 60
_WINDOW_WIDTHS = (0, 1, 2, 3, 5)
_MOVES_PER_STRETCH = 8000
_LEAST_STRETCHES = 6
_PATIENCE_RUNS = 8
_WEIGHTS = (1.0, 0.3, 0.5, 1.0, 2.0, 0.3)
_WEIGHT_IF_TOO_LONG = 16
_WEIGHT_IF_OVER_BUDGET = 1 / 8


@dataclass(frozen=True, slots=True)
class Effort:
    """The search ends by `deadline_s`, or at a split as good as the two bounds."""

    clock: Callable[[], float]
    deadline_s: float
    seed: int
    least_bits: int = 0
    least_segments: int = 1


def anneal(graph: Graph, limits: Limits, effort: Effort, start: Start | None = None) -> Solution:
    """With a `start`, the search prefers splits that leave its segments as they are."""
    if graph.model.stages > MAX_STAGES or len(graph.problem.overhead_bits) > MAX_CLASSES:
        return graph.solution(cut_source_order(graph, limits.max_segments))
    if start and start.segments:
        mended = mend(graph, start)
        if len(mended.kept) <= MAX_SLOTS and (mended.intact or any(slot.units for slot in mended.kept)):
            return _after_edit(graph, limits, effort, start, mended)
    origin = fill_in_order(graph)
    if max(origin.segment_of) >= MAX_SLOTS:
        return graph.solution(cut_source_order(graph, limits.max_segments))
    search = _Search(graph, limits, effort, origin)
    search.run_until_stale(origin, kept=None)
    search.rescue(kept=None)
    return search.solution


def _after_edit(graph: Graph, limits: Limits, effort: Effort, start: Start, mended: Mended) -> Solution:
    """Opens ever more neighbouring segments to change, until the worst cut is back to what it was."""

    def settled(solution: Solution) -> bool:
        return 8 * solution.worst_bytes < start.worst_bits + 8 and within(limits, solution)

    solution = graph.solution(mended.assignment)
    if not (mended.intact and settled(solution)):
        search = _Search(graph, limits, effort, mended.assignment, start.worst_bits)
        for width in _WINDOW_WIDTHS:
            for kept in _windows(mended.kept, width):
                search.run(mended.assignment, _MOVES_PER_UNIT_IN_A_WINDOW * max(1, width), _WARM, 1.0, kept)
            if settled(search.solution) and (width or len(search.solution.segments) <= len(start.segments)):
                break
        else:
            search.run_until_stale(mended.assignment, mended.kept)
            search.rescue(mended.kept)
        solution = search.solution
    usual_bits = min(start.worst_bits or solution.worst_bits, solution.worst_bits)
    return replace(solution, restart=replace(solution.restart, worst_bits=usual_bits))


def within(limits: Limits, solution: Solution) -> bool:
    short_enough = limits.max_segments is None or len(solution.segments) <= limits.max_segments
    return short_enough and solution.worst_bytes <= limits.carried_budget_bytes


def _windows(kept: tuple[Kept, ...], width: int) -> Iterator[tuple[Kept, ...]]:
    """Each way to close all old segments but `width` neighbours."""
    old = [slot for slot, was in enumerate(kept) if was.units]
    for first in range(len(old) - width + 1 if width else 1):
        shut = set(old) - set(old[first : first + width])
        yield tuple(closed(was) if slot in shut else was for slot, was in enumerate(kept))


class _Search:
    """Holds the best split so far."""

    def __init__(
        self, graph: Graph, limits: Limits, effort: Effort, origin: Assignment, usual_bits: int | None = None
    ) -> None:
        self._graph, self._limits, self._effort = graph, limits, effort
        self._random = random.Random(effort.seed)
        self._walk = NativeWalk(adjacency_of(graph))
        self._best, self._best_rank = origin, 1 << 63
        self.solution = graph.solution(origin)
        self._cost_model = CostModel(graph, limits, len(self.solution.segments), usual_bits)

    def run_until_stale(self, origin: Assignment, kept: tuple[Kept, ...] | None) -> None:
        """Hot runs from the origin find new orders. Between them, warm runs polish the best."""
        stale_runs = 0
        for number in count():
            if stale_runs == _PATIENCE_RUNS or self._is_over():
                return
            rank = self._best_rank >> TOTAL_RANK_BITS
            moves_per_unit = min(_MOST_MOVES_PER_UNIT, _FIRST_MOVES_PER_UNIT << number // 2)
            if number % 2:
                self.run(self._best, moves_per_unit // 2, _WARM, self._segment_weight(number), kept)
            else:
                self.run(origin, moves_per_unit, _HOT, self._segment_weight(number), kept)
            stale_runs = 0 if self._best_rank >> TOTAL_RANK_BITS < rank else stale_runs + 1

    def rescue(self, kept: tuple[Kept, ...] | None) -> None:
        """One short run past the deadline, if all that there is so far would be refused."""
        if not within(self._limits, self.solution):
            self._effort = replace(self._effort, deadline_s=math.inf)
            self.run(self._best, _RESCUE_MOVES_PER_UNIT, _WARM, 1.0, kept)

    def run(
        self,
        state: Assignment,
        moves_per_unit: int,
        heat: float,
        segment_weight: float,
        kept: tuple[Kept, ...] | None,
    ) -> None:
        """Without `kept`, the segments are spaced out again and again, so that new ones can form between."""
        clock, deadline_s = self._effort.clock, self._effort.deadline_s
        moves = moves_per_unit * len(self._graph.units)
        stretches = max(_LEAST_STRETCHES, moves // _MOVES_PER_STRETCH)
        best, worst_bits, began_s = self._best, self.solution.worst_bits, clock()
        for stretch in range(stretches):
            if (now_s := clock()) >= deadline_s:
                break
            stretch_by_clock = int(stretches * (now_s - began_s) / (deadline_s - began_s))
            progress = max(stretch, stretch_by_clock) / (stretches - 1)
            state, slots = (state, kept) if kept else _spaced_out(state)
            prices = self._cost_model.prices(
                worst_bits, heat * (_COLD / heat) ** progress, segment_weight, slots
            )
            walked = self._walk(prices, state, moves // stretches, self._random.getrandbits(64))
            state, worst_bits = walked.last, walked.last_worst_bits
            if walked.best_rank < self._best_rank:
                self._best, self._best_rank = walked.best, walked.best_rank
        if self._best is not best:
            self.solution = self._graph.solution(self._best)

    def _segment_weight(self, run_number: int) -> float:
        """Runs differ in what they pay for a segment, so that splits of several lengths are seen."""
        segment_weight = _WEIGHTS[run_number % len(_WEIGHTS)]
        if not run_number or within(self._limits, self.solution):
            return segment_weight
        too_long = len(self.solution.segments) > (self._limits.max_segments or MAX_SLOTS)
        return segment_weight * _WEIGHT_IF_TOO_LONG if too_long else segment_weight * _WEIGHT_IF_OVER_BUDGET

    def _is_over(self) -> bool:
        effort, solution = self._effort, self.solution
        least_bytes = -(-effort.least_bits // 8)
        optimal = solution.worst_bytes <= least_bytes and len(solution.segments) <= effort.least_segments
        return optimal or effort.clock() >= effort.deadline_s


def _spaced_out(state: Assignment) -> tuple[Assignment, tuple[Kept, ...]]:
    """The same split with an empty slot around each segment, or behind the last if slots are short."""
    occupied = {slot for unit, slot in enumerate(state.segment_of) if unit not in state.repeated}
    spaced = 2 * len(occupied) < MAX_SLOTS
    new_slot, segments = [], 0
    for slot in range(max(occupied) + 1):
        new_slot.append(2 * segments + 1 if spaced else segments)
        segments += slot in occupied
    slots = (Kept(),) * min(MAX_SLOTS, 2 * segments + 1)
    return Assignment(tuple([new_slot[slot] for slot in state.segment_of]), state.repeated), slots
