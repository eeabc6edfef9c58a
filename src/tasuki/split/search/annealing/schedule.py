"""How the search spends its time: in *rounds*, each of two runs of the walk and a recutting after each.

Runs start short and grow, so there is a fair answer soon, and they stop when several in a row gain nothing.
They go by the problem's prices, which only estimate a cut. So after each round the best split is measured as
it would really be laid out, and the answer is the best that has been measured. Where a cut turns out dearer
than its estimate, its worst packet is priced from then on.

The length of a run is a number of moves, and the clock decides only how many rounds there are. So for a given
seed, more time never gives a worse answer. While nothing fits, the clock is not asked at all.
"""

from collections.abc import Callable, Collection
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import count
from operator import attrgetter, itemgetter
from random import Random

from tasuki.split.result import Limits
from tasuki.split.search.annealing.adjacency import MAX_SLOTS, MAX_STAGES
from tasuki.split.search.annealing.edits import Mended, changed_slots, mend
from tasuki.split.search.annealing.prices import TOTAL_RANK_BITS, closed
from tasuki.split.search.annealing.runs import Found, Run, Runner, Slots
from tasuki.split.search.graph import Assignment, Graph, occupied_segments
from tasuki.split.search.orders import cut_source_order, fill_deferring, fill_in_order
from tasuki.split.search.problem import Problem, Solution, Start

_HOT, _WARM = 50.0, 7.0
_FIRST_MOVES_PER_TABLE = 150
_MOST_MOVES_PER_TABLE = 2400
_GROWTH = 1.6
_PATIENCE_ROUNDS = 4
_PATIENCE_ROUNDS_FOR_A_SEGMENT = 2
_ROUNDS_BEFORE_A_REFUSAL = 5
_WORK_BEFORE_A_REFUSAL = 40_000
"""In rounds times units times segments. It comes to some ten seconds."""
_HOPELESS_TIMES_THE_BUDGET = 1.5
_MISLED_TIMES_THE_ESTIMATE = 1.5
_MOST_LESSONS_IN_A_ROUND = 2
_FAR_OFF_BYTES = 3
_WIDE_CUT_BITS = 120
_HOT_SEGMENT_WEIGHTS = (0.4, 1.0, 0.2)
_WARM_SEGMENT_WEIGHTS = (1.0, 1.0, 2.0)
"""What runs pay for a segment, round by round. A hot run finds better orders if it has room to spare."""
_WEIGHT_IF_TOO_LONG = 16
_WEIGHT_IF_OVER_BUDGET = 1 / 8
_MENDING = Run(moves_per_table=300, heat=_WARM)
_SHEDDING = Run(moves_per_table=400, heat=15, segment_weight=3)
_FEW_CHANGES = 2
_WIDENINGS_WHATEVER_THE_TIME = 3
_MOST_WIDENINGS = 6


@dataclass(frozen=True, slots=True)
class Effort:
    """A search that has a split within the limits ends by `deadline_s`.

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
        restart = replace(solution.restart, carried_bytes=carried_bytes, usual_bytes=carried_bytes)
        return replace(solution, carried_bytes=carried_bytes, restart=restart)


def anneal(graph: Graph, limits: Limits, effort: Effort, start: Start | None = None) -> Solution:
    """With a `start`, the search prefers splits that leave its segments as they are, if any of those fits."""
    if graph.model.stages > MAX_STAGES:
        return effort.measured(graph.solution(cut_source_order(graph, limits.max_segments)))
    if start and start.segments:
        mended = mend(graph, start)
        if len(mended.kept) <= MAX_SLOTS and (mended.intact or any(slot.units for slot in mended.kept)):
            solution = _with_few_changes(graph, limits, effort, start, mended)
            if within(limits, solution):
                return _remembering_the_least(solution, start)
    origin = fill_in_order(graph)
    if max(origin.segment_of) >= MAX_SLOTS:
        return effort.measured(graph.solution(cut_source_order(graph, limits.max_segments)))
    return _Search(graph, limits, effort, origin).run_until_stale(kept=None)


def within(limits: Limits, solution: Solution) -> bool:
    """Say whether a measured solution keeps to the budget and to the limit on segments."""
    short_enough = limits.max_segments is None or len(solution.segments) <= limits.max_segments
    return short_enough and solution.carried_bytes <= limits.carried_budget_bytes


def _is_misled(solution: Solution) -> bool:
    """Say whether a solution carries far more than its estimate, so that truer prices will gain much."""
    return solution.carried_bytes > _MISLED_TIMES_THE_ESTIMATE * solution.worst_bytes + _FAR_OFF_BYTES


def _remembering_the_least(solution: Solution, start: Start) -> Solution:
    """What is usual only ever falls, so that each edit tries to get back to the best that there has been."""
    usual_bytes = min(start.usual_bytes or solution.carried_bytes, solution.carried_bytes)
    usual_bits = min(start.usual_bits or solution.worst_bits, solution.worst_bits)
    restart = replace(solution.restart, usual_bytes=usual_bytes, usual_bits=usual_bits)
    return replace(solution, restart=restart)


def _with_few_changes(graph: Graph, limits: Limits, effort: Effort, start: Start, mended: Mended) -> Solution:
    """Open ever more segments to change, until the worst cut is back to what is usual.

    At first those are the segments whose units the edit has changed. Next come those that change anyway for
    what crosses their cuts, and then, again and again, those nearest to the worst cut.
    """
    if mended.intact:
        solution = effort.measured(graph.solution(mended.assignment))
        if solution.carried_bytes <= start.carried_bytes and within(limits, solution):
            return solution
    search = _Search(graph, limits, effort, mended.assignment, start)
    state = mended.assignment
    open_slots = changed_slots(graph, state, mended.kept, counting_cuts=False)
    for widenings in range(_MOST_WIDENINGS):
        kept = tuple(
            closed(was) if was.units and slot not in open_slots else was
            for slot, was in enumerate(mended.kept)
        )
        solution = search.mend(state, kept)
        state = search.runner.best.assignment
        changed = changed_slots(graph, state, mended.kept, counting_cuts=True)
        if within(limits, solution):
            is_usual = solution.carried_bytes <= start.usual_bytes
            if is_usual and (widenings or len(changed) <= _FEW_CHANGES):
                return solution
            if widenings >= _WIDENINGS_WHATEVER_THE_TIME and effort.clock() >= effort.deadline_s:
                return solution
        open_slots |= changed - open_slots or _nearest_to_the_worst_cut(graph, state, open_slots)
    return search.run_until_stale(mended.kept) if within(limits, solution) else solution


def _nearest_to_the_worst_cut(graph: Graph, state: Assignment, open_slots: Collection[int]) -> set[int]:
    """Choose the nearest segment on each side of the worst cut that is not open yet."""
    slots = occupied_segments(graph.runs(state))
    behind = 1 + int(graph.bits_by_class(state).max(axis=1).argmax()) if len(slots) > 1 else 0
    earlier = [slot for slot in slots[:behind] if slot not in open_slots]
    later = [slot for slot in slots[behind:] if slot not in open_slots]
    return {*earlier[-1:], *later[:1]}


class _Search:
    """Holds all the splits that have been measured, and a runner with the latest prices."""

    def __init__(
        self, graph: Graph, limits: Limits, effort: Effort, origin: Assignment, start: Start | None = None
    ) -> None:
        self._graph, self._limits, self._effort, self._origin = graph, limits, effort, origin
        self._most_segments = min(limits.max_segments or MAX_SLOTS, MAX_SLOTS)
        self._random = Random(effort.seed)
        self.runner = Runner(graph, limits, origin, self._random, start)
        self._measured: dict[tuple[tuple[int, ...], ...], tuple[int, Solution]] = {}

    def mend(self, state: Assignment, kept: Slots) -> Solution:
        """Polish the open slots of a split, and return the best that has been measured."""
        self.runner.recut(self.runner.run(state, _MENDING, kept).assignment, kept)
        return self._measure(self.runner.best)

    def run_until_stale(self, kept: Slots | None) -> Solution:
        """Run rounds until time is up or they stop gaining, and return the best that has been measured."""
        clock, stale_rounds, is_least = self._effort.clock, 0, False
        for number in count():
            began_s = clock()
            if not kept:
                self._reprice()
            rank = self.runner.best.rank >> TOTAL_RANK_BITS
            newcomer = self._shed(kept) if is_least else self._round(number, kept)
            walked_s, solution = clock() - began_s, self._measure(self.runner.best)
            for _ in range(_MOST_LESSONS_IN_A_ROUND):
                if not kept and _is_misled(solution) and self._reprice():
                    solution = self._measure(self.runner.best)
            # Where the prices are far off, a split that they rank second may well be the better.
            if number and abs(solution.carried_bytes - solution.worst_bytes) >= _FAR_OFF_BYTES:
                solution = self._measure(newcomer)
            stale_rounds = 0 if self.runner.best.rank >> TOTAL_RANK_BITS < rank else stale_rounds + 1
            if self._may_yet_fit(solution, rounds=number + 1):
                continue
            is_least = self._carries_the_least(solution)
            next_ends_s = 2 * clock() - began_s + (_GROWTH - 1) * walked_s
            if next_ends_s > self._effort.deadline_s or self._is_done(solution, stale_rounds):
                break
        return solution

    def _may_yet_fit(self, solution: Solution, rounds: int) -> bool:
        """Say whether a split that would be refused deserves another round, whatever the time."""
        if within(self._limits, solution) or rounds >= _ROUNDS_BEFORE_A_REFUSAL:
            return False
        hopeless_bytes = _HOPELESS_TIMES_THE_BUDGET * self._limits.carried_budget_bytes
        work = (rounds + 1) * len(self._graph.units) * len(solution.segments)
        return rounds == 1 or (solution.carried_bytes < hopeless_bytes and work <= _WORK_BEFORE_A_REFUSAL)

    def _is_done(self, solution: Solution, stale_rounds: int) -> bool:
        """Once no byte is left to gain, the search has little patience for gaining a segment."""
        if self._carries_the_least(solution):
            return (
                stale_rounds >= _PATIENCE_ROUNDS_FOR_A_SEGMENT
                or len(solution.segments) <= self._effort.least_segments
            )
        return stale_rounds >= _PATIENCE_ROUNDS

    def _carries_the_least(self, solution: Solution) -> bool:
        least_bytes = -(-max(0, *self._graph.problem.overhead_bits) // 8)
        return solution.carried_bytes <= least_bytes and within(self._limits, solution)

    def _shed(self, kept: Slots | None) -> Found:
        """Run on from the best split, for a split that carries no more in fewer segments."""
        return self.runner.recut(
            self.runner.run(self.runner.best.assignment, _SHEDDING, kept).assignment, kept
        )

    def _reprice(self) -> bool:
        """Go on under new prices, if a measured split has shown a packet that the old ones overlooked."""
        if problem := self._effort.reprice():
            best = self.runner.best.assignment
            self.runner = Runner(self._graph.repriced(problem), self._limits, self._origin, self._random)
            self.runner.recut(best, None)
        return problem is not None

    def _round(self, number: int, kept: Slots | None) -> Found:
        """A hot run from an origin looks for a new order, which it returns. A warm one polishes the best.

        Every other round starts from the second origin, and spreads out over more segments than the best has.
        Cheap cuts are easier to find with room to spare, and a third run then sheds the segments that it can.
        """
        runner = self.runner
        moves_per_table = min(_MOST_MOVES_PER_TABLE, _FIRST_MOVES_PER_TABLE * _GROWTH**number)
        origin, wanted_segments = self._origin, 0
        if number % 2 and not kept:
            origin = self._deferring
            if (segments := self._segments_of_best()) < self._most_segments:
                wanted_segments = segments + 1

        weight = self._segment_weight(_HOT_SEGMENT_WEIGHTS, number)
        hot = Run(moves_per_table, _HOT, weight, number % 3 != 0, wanted_segments)
        newcomer = runner.recut(runner.run(origin, hot, kept).assignment, kept)
        if not kept and runner.best.worst_bits > _WIDE_CUT_BITS:
            runner.recut(origin, None, thorough=True)
            runner.recut(self._source_order, None, thorough=True)

        weight = self._segment_weight(_WARM_SEGMENT_WEIGHTS, number)
        warm = Run(moves_per_table / 2, _WARM, weight, wanted_segments=wanted_segments)
        polished = runner.recut(runner.run(runner.best.assignment, warm, kept).assignment, kept)
        if wanted_segments:
            roomy = min(newcomer, polished, key=attrgetter("worst_bits"))
            runner.recut(runner.run(roomy.assignment, Run(moves_per_table / 2, _WARM), kept).assignment, kept)
        return newcomer

    def _segments_of_best(self) -> int:
        return len(occupied_segments(self._graph.runs(self.runner.best.assignment)))

    @cached_property
    def _source_order(self) -> Assignment:
        """The best cuts of the source's order. Recutting makes much of it where the walk loses its way."""
        in_order = cut_source_order(self._graph, self._limits.max_segments)
        return in_order if max(in_order.segment_of) < MAX_SLOTS else self._origin

    @cached_property
    def _deferring(self) -> Assignment:
        """A second origin, from which it is a long way to the first."""
        deferring = fill_deferring(self._graph)
        return deferring if deferring and max(deferring.segment_of) < MAX_SLOTS else self._origin

    def _segment_weight(self, weights: tuple[float, ...], number: int) -> float:
        """Return what a run of this round pays for a segment, which depends on the limit that is broken."""
        weight, best = weights[number % len(weights)], self.runner.best
        if self._segments_of_best() > self._most_segments:
            return max(1, weight) * _WEIGHT_IF_TOO_LONG
        is_over_budget = best.worst_bits > 8 * self._limits.carried_budget_bytes
        return weight * _WEIGHT_IF_OVER_BUDGET if is_over_budget else weight

    def _measure(self, found: Found) -> Solution:
        """The best by its real bytes, of this split and all that were measured before."""
        solution = self.runner.graph.solution(found.assignment)
        if solution.segments not in self._measured:
            solution = self._effort.measured(solution)
            rank = self.runner.cost_model.really_ranked(found.rank, found.worst_bits, solution.carried_bytes)
            self._measured[solution.segments] = rank, solution
        return min(self._measured.values(), key=itemgetter(0))[1]
