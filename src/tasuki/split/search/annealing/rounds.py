"""How the search spends its time: in *rounds*, each of a few runs of the walk with a recutting after each.

Runs start short and grow, so there is a fair answer soon, and they stop when several in a row gain nothing.
They use the problem's prices, which only estimate a cut. So after each round the best split is measured as it
would really be laid out, and the answer is the best that has been measured. Where a cut costs more than its
estimate, its worst packet is priced from then on.

The length of a run is a number of moves, and the clock decides only how many rounds there are. So for a given
seed, more time never gives a worse answer. While nothing fits, the time limit is ignored.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import count
from operator import attrgetter
from random import Random
from typing import NamedTuple

from tasuki.split.result import Limits
from tasuki.split.search.annealing.adjacency import MAX_SLOTS
from tasuki.split.search.annealing.prices import TOTAL_RANK_BITS
from tasuki.split.search.annealing.runs import Annealer, AnnealingRun, Found, Slots
from tasuki.split.search.graph import Assignment, UnitGraph, occupied_segments
from tasuki.split.search.orders import cut_source_order, fill_deferring
from tasuki.split.search.problem import Solution, SplitProblem, Start

# The parameters of runs were found by trial: see journal/decisions/cutting-by-flows.md.
_HOT, _WARM = 50.0, 7.0
_FIRST_MOVES_PER_TABLE, _MOST_MOVES_PER_TABLE = 150, 2400
_GROWTH = 1.6
_MENDING = AnnealingRun(moves_per_table=300, heat=_WARM, walkers=4)
"""An edit waits for these runs. See journal/decisions/the-slowest-edit.md."""
_SHEDDING = AnnealingRun(moves_per_table=400, heat=15, segment_weight=3)
_HOT_SEGMENT_WEIGHTS, _WARM_SEGMENT_WEIGHTS = (0.4, 1.0, 0.2), (1.0, 1.0, 2.0)
"""What runs pay for a segment, round by round."""
_WEIGHT_IF_TOO_LONG, _WEIGHT_IF_OVER_BUDGET = 16, 1 / 8
_WIDE_CUT_BITS = 120

# How far the estimate is trusted.
_FAR_OFF_BYTES = 3
_MISLED_TIMES_THE_ESTIMATE = 1.5
_MOST_LESSONS_IN_A_ROUND = 2

# When to stop.
_PATIENCE_ROUNDS, _PATIENCE_ROUNDS_FOR_A_SEGMENT = 4, 2
_ROUNDS_BEFORE_A_REFUSAL = 5
_WORK_BEFORE_A_REFUSAL = 40_000
"""The work done before refusing, in rounds times units times segments. It takes about ten seconds."""
_HOPELESS_TIMES_THE_BUDGET = 1.5


@dataclass(frozen=True, slots=True)
class SearchEffort:
    """A search that has a split within the limits ends by `deadline_s`.

    `measure` gives a solution's real bytes, and `reprice` returns a more accurate problem if the measurements
    have improved the estimates.
    """

    clock: Callable[[], float]
    deadline_s: float
    seed: int
    measure: Callable[[Solution], int]
    reprice: Callable[[], SplitProblem | None]
    least_segments: int = 1

    def measured(self, solution: Solution) -> Solution:
        """Return the solution with its real bytes in place of the estimate."""
        carried_bytes = self.measure(solution)
        restart = replace(solution.restart, carried_bytes=carried_bytes, usual_bytes=carried_bytes)
        return replace(solution, carried_bytes=carried_bytes, restart=restart)


def within(limits: Limits, solution: Solution) -> bool:
    """Say whether a measured solution keeps to the budget and to the limit on segments."""
    short_enough = limits.max_segments is None or len(solution.segments) <= limits.max_segments
    return short_enough and solution.carried_bytes <= limits.carried_budget_bytes


class _Measured(NamedTuple):
    """A split that has been laid out, and its rank by its real bytes."""

    rank: int
    solution: Solution
    assignment: Assignment


class AnnealingSearch:
    """Holds all the splits that have been measured, and a runner with the latest prices.

    After an edit, `kept` says what each slot held. The prices then stay as they are, since it names values.
    """

    def __init__(
        self,
        graph: UnitGraph,
        limits: Limits,
        effort: SearchEffort,
        origin: Assignment,
        start: Start | None = None,
    ) -> None:
        self._graph, self._limits, self._effort, self._origin = graph, limits, effort, origin
        self._most_segments = min(limits.max_segments or MAX_SLOTS, MAX_SLOTS)
        self._random = Random(effort.seed)
        self._runner = Annealer(graph, limits, origin, self._random, start)
        self._measured: dict[tuple[tuple[int, ...], ...], _Measured] = {}

    @property
    def best(self) -> Assignment:
        """The best split so far by the estimate, or else the origin."""
        return self._runner.best.assignment

    def mend(self, kept: Slots) -> Solution:
        """Polish the slots of the best split that are not closed, and return the best that is measured."""
        self._runner.run(self.best, _MENDING, kept)
        return self._measure(self._runner.best)

    def run_until_stale(self, kept: Slots | None, *, enough_bytes: int = -1) -> Solution:
        """Run rounds while they gain, and time and bytes are left to gain in. Return the best measured."""
        clock, stale_rounds, is_least = self._effort.clock, 0, False
        for number in count():
            began_s = clock()
            if not kept:
                self._reprice()
            rank = self._runner.best.rank >> TOTAL_RANK_BITS
            newcomer = self._runner.run(self.best, _SHEDDING, kept) if is_least else self._round(number, kept)
            walked_s = clock() - began_s
            solution = self._measure_round(newcomer if number else None, may_reprice=not kept)
            stale_rounds = 0 if self._runner.best.rank >> TOTAL_RANK_BITS < rank else stale_rounds + 1
            if self._may_yet_fit(solution, rounds=number + 1):
                continue

            if solution.carried_bytes <= enough_bytes:
                break

            # Once no byte is left to gain, the rounds only try to shed segments, and not for long.
            is_least = self._carries_the_least(solution)
            is_perfect = is_least and len(solution.segments) <= self._effort.least_segments
            patience_rounds = _PATIENCE_ROUNDS_FOR_A_SEGMENT if is_least else _PATIENCE_ROUNDS
            next_ends_s = 2 * clock() - began_s + (_GROWTH - 1) * walked_s
            if is_perfect or stale_rounds >= patience_rounds or next_ends_s > self._effort.deadline_s:
                break
        return solution

    # One round

    def _round(self, number: int, kept: Slots | None) -> Found:
        """Look for a new order by a hot run from an origin, and return it. Polish the best by a warm run.

        Every other round starts from the second origin, and spreads out over more segments than the best has.
        Cheap cuts are easier to find with room to spare, and a third run then sheds the segments that it can.
        """
        runner = self._runner
        moves_per_table = min(_MOST_MOVES_PER_TABLE, _FIRST_MOVES_PER_TABLE * _GROWTH**number)
        origin, wanted_segments = self._origin, 0
        if number % 2 and not kept:
            origin = self._deferring
            if (segments := self._segments_of_best()) < self._most_segments:
                wanted_segments = segments + 1

        weight = self._segment_weight(_HOT_SEGMENT_WEIGHTS, number)
        hot = AnnealingRun(
            moves_per_table, _HOT, weight, is_fierce=number % 3 != 0, wanted_segments=wanted_segments
        )
        newcomer = runner.run(origin, hot, kept)
        if not kept and runner.best.worst_bits > _WIDE_CUT_BITS:
            runner.recut(origin, None, thorough=True)
            runner.recut(self._source_order, None, thorough=True)

        weight = self._segment_weight(_WARM_SEGMENT_WEIGHTS, number)
        warm = AnnealingRun(moves_per_table / 2, _WARM, weight, wanted_segments=wanted_segments)
        polished = runner.run(self.best, warm, kept)
        if wanted_segments:
            roomy = min(newcomer, polished, key=attrgetter("worst_bits"))
            runner.run(roomy.assignment, AnnealingRun(moves_per_table / 2, _WARM), kept)
        return newcomer

    @cached_property
    def _deferring(self) -> Assignment:
        """A second origin, from which it is a long way to the first."""
        deferring = fill_deferring(self._graph)
        return deferring if deferring and max(deferring.segment_of) < MAX_SLOTS else self._origin

    @cached_property
    def _source_order(self) -> Assignment:
        """The best cuts of the source's order. Recutting makes much of it where the walk loses its way."""
        in_order = cut_source_order(self._graph, self._limits.max_segments)
        return in_order if max(in_order.segment_of) < MAX_SLOTS else self._origin

    def _segments_of_best(self) -> int:
        return len(occupied_segments(self._graph.runs(self.best)))

    def _segment_weight(self, weights: tuple[float, ...], number: int) -> float:
        """Return what a run of this round pays for a segment, which depends on the limit that is broken."""
        weight = weights[number % len(weights)]
        if self._segments_of_best() > self._most_segments:
            return max(1, weight) * _WEIGHT_IF_TOO_LONG
        is_over_budget = self._runner.best.worst_bits > 8 * self._limits.carried_budget_bytes
        return weight * _WEIGHT_IF_OVER_BUDGET if is_over_budget else weight

    # Measuring

    def _measure_round(self, newcomer: Found | None, *, may_reprice: bool) -> Solution:
        """Measure the best split, and more where its estimate turns out to be far off."""
        solution = self._measure(self._runner.best)
        for _ in range(_MOST_LESSONS_IN_A_ROUND if may_reprice else 0):
            misled_bytes = _MISLED_TIMES_THE_ESTIMATE * solution.worst_bytes + _FAR_OFF_BYTES
            if solution.carried_bytes > misled_bytes and self._reprice():
                solution = self._measure(self._runner.best)
        # A split that such prices rank second may well be the better.
        if newcomer and abs(solution.carried_bytes - solution.worst_bytes) >= _FAR_OFF_BYTES:
            solution = self._measure(newcomer)
        return solution

    def _measure(self, found: Found) -> Solution:
        """Measure a split, and return the best of all measured splits by their real bytes."""
        solution = self._runner.graph.solution(found.assignment)
        if solution.segments not in self._measured:
            solution = self._effort.measured(solution)
            rank = self._runner.cost_model.really_ranked(found.rank, found.worst_bits, solution.carried_bytes)
            self._measured[solution.segments] = _Measured(rank, solution, found.assignment)
        return self._best_measured().solution

    def _best_measured(self) -> _Measured:
        return min(self._measured.values(), key=attrgetter("rank"))

    def _reprice(self) -> bool:
        """Go on under new prices, if a measured split has shown a packet that the old ones overlooked."""
        if problem := self._effort.reprice():
            best = self.best
            self._runner = Annealer(self._graph.repriced(problem), self._limits, self._origin, self._random)
            self._runner.recut(best, None)
            if self._measured:  # The packet may be from an edit's first search, which has failed.
                self._runner.recut(self._best_measured().assignment, None)
        return problem is not None

    # Stopping

    def _may_yet_fit(self, solution: Solution, rounds: int) -> bool:
        """Say whether a split that would be refused deserves another round, whatever the time."""
        if within(self._limits, solution) or rounds >= _ROUNDS_BEFORE_A_REFUSAL:
            return False
        hopeless_bytes = _HOPELESS_TIMES_THE_BUDGET * self._limits.carried_budget_bytes
        work = (rounds + 1) * len(self._graph.units) * len(solution.segments)
        return rounds == 1 or (solution.carried_bytes < hopeless_bytes and work <= _WORK_BEFORE_A_REFUSAL)

    def _carries_the_least(self, solution: Solution) -> bool:
        least_bytes = -(-max(0, *self._graph.problem.overhead_bits) // 8)
        return solution.carried_bytes <= least_bytes and within(self._limits, solution)
