"""Chooses among the solvers, and turns their failures into reasons."""

from collections.abc import Callable

from tasuki.fabric import Refusal
from tasuki.split.result import Limits, Solver
from tasuki.split.search.blockers import too_many_segments, unsplittable_parts
from tasuki.split.search.graph import Graph
from tasuki.split.search.orders import cut_like_hermes, cut_source_order
from tasuki.split.search.problem import Problem, Solution, Start


def solve(
    problem: Problem,
    limits: Limits,
    *,
    time_limit_s: float,
    clock: Callable[[], float],
    seed: int = 0,
    start: Start | None = None,
    solver: Solver = "default",
) -> Solution | Refusal:
    """The best split found whose segments each pack into a switch, even if it is over the budget."""
    graph = Graph(problem, limits.model)
    reasons = unsplittable_parts(graph)
    if limits.max_segments and not reasons:
        reasons = too_many_segments(graph, limits.max_segments)
    if reasons:
        return Refusal(tuple(reasons))
    assignment = (
        cut_like_hermes(graph) if solver == "hermes" else cut_source_order(graph, limits.max_segments)
    )
    solution = graph.solution(assignment)
    if limits.max_segments and len(solution.segments) > limits.max_segments:
        return Refusal(tuple(too_many_segments(graph, limits.max_segments, len(solution.segments))))
    return solution
