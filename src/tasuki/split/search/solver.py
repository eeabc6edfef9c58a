"""Chooses among the solvers, and turns failures into reasons."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from operator import attrgetter

from tasuki.fabric import Refusal
from tasuki.split.result import Limits, Solver
from tasuki.split.search.annealing import SearchEffort, anneal, within
from tasuki.split.search.blockers import too_many_segments, unsplittable_parts
from tasuki.split.search.graph import Assignment, UnitGraph
from tasuki.split.search.orders import cut_like_hermes, cut_source_order
from tasuki.split.search.oversized import scaled_down, with_large_tables_once
from tasuki.split.search.problem import Solution, SplitProblem, Start
from tasuki.split.search.proofs import with_proofs

_EXACT_WARM_UP_SHARE = 0.1
_EXACT_SPARE_SEGMENTS = 2
_LAST_RESORT_MOST_UNITS = 150
_LAST_RESORT_LEAST_S = 1.5


def solve(
    problem: SplitProblem,
    limits: Limits,
    *,
    time_limit_s: float,
    clock: Callable[[], float],
    seed: int = 0,
    start: Start | None = None,
    solver: Solver = "default",
    measure: Callable[[Solution], int] = attrgetter("worst_bytes"),
    reprice: Callable[[], SplitProblem | None] = lambda: None,
) -> Solution | Refusal:
    """The best split found whose segments each pack into a switch, even if it is over the budget.

    `measure` says what a solution really carries. `reprice` returns the problem with more accurate values, if
    the measurements so far provide any. Only the default solver uses `reprice` or `start`. It returns early
    when it stops gaining.
    """
    deadline_s = clock() + time_limit_s
    true_problem = problem
    if limits.larger:
        problem = scaled_down(problem, limits.model, limits.larger)
    if limits.carving:
        problem = with_large_tables_once(problem, limits.model)
    graph = UnitGraph(problem, limits.model)
    if not limits.carving and graph.fits(range(len(graph.units))):
        return graph.solution(Assignment.of([0] * len(graph.units)))
    refusal = partial(with_proofs, true_problem, limits)
    reasons = unsplittable_parts(graph)
    if limits.max_segments and not reasons:
        reasons = too_many_segments(graph, limits.max_segments)
    if reasons:
        return refusal(reasons)

    effort = SearchEffort(clock, deadline_s, seed, measure, reprice, graph.least_segments())
    solution = _search(graph, limits, effort, start, solver)
    if limits.max_segments and len(solution.segments) > limits.max_segments:
        return refusal(too_many_segments(graph, limits.max_segments, len(solution.segments)))
    packed = frozenset(map(graph.fingerprint, solution.segments))
    return replace(solution, restart=replace(solution.restart, packed=packed))


def _search(
    graph: UnitGraph, limits: Limits, effort: SearchEffort, start: Start | None, solver: Solver
) -> Solution:
    match solver:
        case "hermes":
            return effort.measured(graph.solution(cut_like_hermes(graph)))
        case "source-order" | "plain":
            return effort.measured(graph.solution(cut_source_order(graph, limits.max_segments)))
        case "exact":
            now_s = effort.clock()
            warm_up = replace(effort, deadline_s=now_s + _EXACT_WARM_UP_SHARE * (effort.deadline_s - now_s))
            return _improve_exactly(graph, limits, effort, anneal(graph, limits, warm_up))
        case "default":
            solution = anneal(graph, limits, effort, start)
            # Annealing packs greedily, so it can miss a split that fits to the last block.
            worth_it = len(graph.units) <= _LAST_RESORT_MOST_UNITS and not within(limits, solution)
            if worth_it and effort.deadline_s - effort.clock() >= _LAST_RESORT_LEAST_S:
                return _improve_exactly(graph, limits, effort, solution)
            return solution


def _improve_exactly(graph: UnitGraph, limits: Limits, effort: SearchEffort, known: Solution) -> Solution:
    # OR-Tools takes half a second to import, and is not always needed.
    from tasuki.split.search.exact import solve_exactly

    segments = len(known.segments) + _EXACT_SPARE_SEGMENTS
    segments = min(segments, limits.max_segments or segments)
    found = solve_exactly(
        graph, segments, known, clock=effort.clock, deadline_s=effort.deadline_s, seed=effort.seed
    )
    found = effort.measured(found)
    is_worse = found.carried_bytes > known.carried_bytes and len(known.segments) <= segments
    return known if is_worse else found
