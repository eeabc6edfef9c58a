"""How the search spends its time: in *rounds*, each of two runs of the walk and a recutting after each.

Runs start short and grow, so there is a fair answer soon, and they stop when several in a row gain nothing.
They go by the problem's prices, which only estimate a cut. So after each round the best split is measured as
it would really be laid out, and the answer is the best that has been measured. Where a cut turns out dearer
than its estimate, its worst packet is priced from then on.

The length of a run is a number of moves, and the clock decides only how many rounds there are. So for a given
seed, more time never gives a worse answer.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import count
from operator import itemgetter
from random import Random

from tasuki.split.result import Limits
from tasuki.split.search.annealing.adjacency import MAX_SLOTS, MAX_STAGES
from tasuki.split.search.annealing.edits import Mended, mend
from tasuki.split.search.annealing.prices import TOTAL_RANK_BITS, Kept, closed
from tasuki.split.search.annealing.runs import Found, Run, Runner, Slots
from tasuki.split.search.graph import Assignment, Graph, occupied_segments
from tasuki.split.search.orders import cut_source_order, fill_deferring, fill_in_order
from tasuki.split.search.problem import Problem, Solution, Start

_HOT, _WARM = 18.0, 6.0
_FIRST_MOVES_PER_TABLE = 150
_MOST_MOVES_PER_TABLE = 2400
_GROWTH = 1.6
_MOVES_PER_TABLE_IN_A_WINDOW = 100
_WINDOW_WIDTHS = (0, 1, 2, 3, 5)
_FEW_CHANGES = 2
_PATIENCE_ROUNDS = 4
_ROUNDS_BEFORE_A_REFUSAL = 2
_FAR_OFF_BYTES = 3
_SEGMENT_WEIGHTS = (1.0, 0.3, 0.5, 1.0, 2.0, 0.3)
_WEIGHT_IF_TOO_LONG = 16
_WEIGHT_IF_OVER_BUDGET = 1 / 8


@dataclass(frozen=True, slots=True)
class Effort:
    """The search ends by `deadline_s`, or at a perfect split.

    `measure` gives a solution's real bytes, and `reprice` a truer problem if those have taught it anything.
    """

    clock: Callable[[], float]
    deadline_s: float
    seed: int
    measure: Callable[[Solution], int]
    reprice: Callable[[], Problem | None]
    least_segments: int = 1

    def measured(self, solution: Solution) -> Solution:
        carried_bytes = self.measure(solution)
        restart = replace(solution.restart, usual_bytes=carried_bytes)
        return replace(solution, carried_bytes=carried_bytes, restart=restart)


def anneal(graph: Graph, limits: Limits, effort: Effort, start: Start | None = None) -> Solution:
    """With a `start`, the search prefers splits that leave its segments as they are."""
    if graph.model.stages > MAX_STAGES:
        return effort.measured(graph.solution(cut_source_order(graph, limits.max_segments)))
    if start and start.segments:
        mended = mend(graph, start)
        if len(mended.kept) <= MAX_SLOTS and (mended.intact or any(slot.units for slot in mended.kept)):
            return _after_edit(graph, limits, effort, start, mended)
    origin = fill_in_order(graph)
    if max(origin.segment_of) >= MAX_SLOTS:
        return effort.measured(graph.solution(cut_source_order(graph, limits.max_segments)))
    return _Search(graph, limits, effort, origin).run_until_stale(kept=None)


def _after_edit(graph: Graph, limits: Limits, effort: Effort, start: Start, mended: Mended) -> Solution:
    """What is usual only ever falls, so that each edit tries to get back to the best that there has been."""
    solution = _with_few_changes(graph, limits, effort, start, mended)
    usual_bytes = min(start.usual_bytes or solution.carried_bytes, solution.carried_bytes)
    usual_bits = min(start.usual_bits or solution.worst_bits, solution.worst_bits)
    return replace(
        solution, restart=replace(solution.restart, usual_bytes=usual_bytes, usual_bits=usual_bits)
    )


def _with_few_changes(graph: Graph, limits: Limits, effort: Effort, start: Start, mended: Mended) -> Solution:
    """Opens ever more neighbouring segments to change, until the worst cut is back to what it was."""

    def is_settled(solution: Solution) -> bool:
        return solution.carried_bytes <= start.usual_bytes and within(limits, solution)

    if mended.intact and is_settled(solution := effort.measured(graph.solution(mended.assignment))):
        return solution
    search = _Search(graph, limits, effort, mended.assignment, start)
    for width in _WINDOW_WIDTHS:
        for kept in _windows(mended.kept, width):
            search.runner.run(
                mended.assignment, Run(_MOVES_PER_TABLE_IN_A_WINDOW * max(1, width), _WARM), kept
            )
        solution = search.measure_best()
        is_as_short = width or len(solution.segments) <= len(start.segments)
        is_small = width >= _FEW_CHANGES or _changes(start, solution.restart) <= _FEW_CHANGES
        if is_settled(solution) and is_as_short and is_small:
            return solution
        if effort.clock() >= effort.deadline_s and within(limits, solution):
            return solution
    return search.run_until_stale(mended.kept)


def _changes(before: Start, after: Start) -> int:
    """How many segments have other units than before, or other values on either side."""

    def outlines(split: Start) -> set[tuple[object, ...]]:
        return set(zip(split.segments, (None, *split.carried), (*split.carried, None), strict=True))

    return len(outlines(after) - outlines(before))


def within(limits: Limits, solution: Solution) -> bool:
    short_enough = limits.max_segments is None or len(solution.segments) <= limits.max_segments
    return short_enough and solution.carried_bytes <= limits.carried_budget_bytes


def _windows(kept: tuple[Kept, ...], width: int) -> Iterator[tuple[Kept, ...]]:
    """Each way to close all old segments but `width` neighbours."""
    old = [slot for slot, was in enumerate(kept) if was.units]
    for first in range(len(old) - width + 1 if width else 1):
        shut = set(old) - set(old[first : first + width])
        yield tuple(closed(was) if slot in shut else was for slot, was in enumerate(kept))


class _Search:
    """Holds all the splits that have been measured, and a runner with the latest prices."""

    def __init__(
        self, graph: Graph, limits: Limits, effort: Effort, origin: Assignment, start: Start | None = None
    ) -> None:
        self._graph, self._limits, self._effort, self._origin = graph, limits, effort, origin
        self._random = Random(effort.seed)
        self.runner = Runner(graph, limits, origin, self._random, start)
        self._measured: dict[tuple[tuple[int, ...], ...], tuple[int, Solution]] = {}

    def run_until_stale(self, kept: Slots | None) -> Solution:
        clock, stale_rounds = self._effort.clock, 0
        for number in count():
            began_s = clock()
            if not kept:
                self._reprice()
            rank = self.runner.best.rank >> TOTAL_RANK_BITS
            newcomer = self._round(number, kept)
            walked_s, solution = clock() - began_s, self.measure_best()
            # Where the prices are far off, a split that they rank second may well be the better.
            if number and abs(solution.carried_bytes - solution.worst_bytes) >= _FAR_OFF_BYTES:
                solution = self._measure(newcomer)
            stale_rounds = 0 if self.runner.best.rank >> TOTAL_RANK_BITS < rank else stale_rounds + 1
            if number + 1 < _ROUNDS_BEFORE_A_REFUSAL and not within(self._limits, solution):
                continue
            next_ends_s = 2 * clock() - began_s + (_GROWTH - 1) * walked_s
            is_over = stale_rounds == _PATIENCE_ROUNDS or next_ends_s > self._effort.deadline_s
            if is_over or self._is_best(solution):
                break
        return solution

    def _reprice(self) -> None:
        """Go on under new prices, if a measured split has shown a packet that the old ones overlooked."""
        if problem := self._effort.reprice():
            best = self.runner.best.assignment
            self.runner = Runner(self._graph.repriced(problem), self._limits, self._origin, self._random)
            self.runner.recut(best, None)

    def _round(self, number: int, kept: Slots | None) -> Found:
        """A hot run from an origin looks for a new order, which it returns. A warm one polishes the best."""
        runner = self.runner
        moves_per_table = min(_MOST_MOVES_PER_TABLE, _FIRST_MOVES_PER_TABLE * _GROWTH**number)
        origin = self._deferring if number % 2 and not kept else self._origin
        hot = Run(moves_per_table, _HOT, self._segment_weight(2 * number), is_fierce=number % 3 != 0)
        newcomer = runner.recut(runner.run(origin, hot, kept).assignment, kept)
        polishing = Run(moves_per_table / 2, _WARM, self._segment_weight(2 * number + 1))
        runner.recut(runner.run(runner.best.assignment, polishing, kept).assignment, kept)
        return newcomer

    @cached_property
    def _deferring(self) -> Assignment:
        """A second origin, from which it is a long way to the first."""
        deferring = fill_deferring(self._graph)
        return deferring if deferring and max(deferring.segment_of) < MAX_SLOTS else self._origin

    def measure_best(self) -> Solution:
        return self._measure(self.runner.best)

    def _measure(self, found: Found) -> Solution:
        """The best by its real bytes, of this split and all that were measured before."""
        solution = self.runner.graph.solution(found.assignment)
        if solution.segments not in self._measured:
            solution = self._effort.measured(solution)
            rank = self.runner.cost_model.really_ranked(found.rank, found.worst_bits, solution.carried_bytes)
            self._measured[solution.segments] = rank, solution
        return min(self._measured.values(), key=itemgetter(0))[1]

    def _segment_weight(self, run_number: int) -> float:
        """Runs differ in what they pay for a segment, so that splits of several lengths are seen."""
        weight = _SEGMENT_WEIGHTS[run_number % len(_SEGMENT_WEIGHTS)]
        if not run_number:
            return weight
        best = self.runner.best
        if len(occupied_segments(self._graph.runs(best.assignment))) > (
            self._limits.max_segments or MAX_SLOTS
        ):
            return weight * _WEIGHT_IF_TOO_LONG
        is_over_budget = best.worst_bits > 8 * self._limits.carried_budget_bytes
        return weight * _WEIGHT_IF_OVER_BUDGET if is_over_budget else weight

    def _is_best(self, solution: Solution) -> bool:
        least_bytes = -(-max(0, *self._graph.problem.overhead_bits) // 8)
        return solution.carried_bytes <= least_bytes and len(solution.segments) <= self._effort.least_segments
