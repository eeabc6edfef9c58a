"""Three other designs for the default solver, built to be measured against it."""

import math
import random
from dataclasses import replace

import numpy as np
from ortools.sat.python import cp_model

from tasuki.split.result import Limits
from tasuki.split.search.annealing import Effort, anneal
from tasuki.split.search.annealing.schedule import _Search
from tasuki.split.search.annealing.terrain import terrain_of
from tasuki.split.search.exact import _Model
from tasuki.split.search.graph import Assignment, Graph
from tasuki.split.search.orders import cut_source_order, fill_in_order
from tasuki.split.search.problem import Solution


def _rank(solution: Solution) -> tuple[float, int]:
    return solution.worst_bytes + 1.5 * len(solution.segments), sum(solution.cut_bits)


def _share(effort: Effort, share: float) -> Effort:
    now_s = effort.clock()
    return replace(effort, deadline_s=now_s + share * (effort.deadline_s - now_s))


def multilevel(graph: Graph, limits: Limits, effort: Effort) -> Solution:
    """Ties units together along their heaviest links, splits that, and unties them level by level."""
    links = terrain_of(graph).links
    pairs = sorted(((w, a, b) for a, own in enumerate(links) for b, w in own if a < b), reverse=True)
    state, levels = None, (12, 4, 1)
    for number, most_units in enumerate(levels):
        group_of = {unit: (unit,) for unit in range(len(graph.units))}
        for _, a, b in pairs:
            merged = tuple(sorted({*group_of[a], *group_of[b]}))
            if len(merged) <= most_units and (not state or state.segment_of[a] == state.segment_of[b]):
                tied = group_of | dict.fromkeys(merged, merged)
                if _is_convex(graph, tied, merged) and graph.fits(merged):
                    group_of = tied
        groups = tuple(group for group in set(group_of.values()) if len(group) > 1)
        coarse = Graph(replace(graph.problem, together=graph.problem.together + groups), graph.model)
        state = state or fill_in_order(coarse)
        search = _Search(coarse, limits, _share(effort, 1 / (len(levels) - number)), state)
        search.run(state, 10_000, 5.0 if number else 14.0, 1.0, None)
        state = search._best
    return graph.solution(state or fill_in_order(graph))


def _is_convex(graph: Graph, group_of: dict[int, tuple[int, ...]], group: tuple[int, ...]) -> bool:
    pending = list({group_of[a] for unit in group for a in graph.predecessors[unit]} - {group})
    seen = set(pending)
    for other in pending:
        earlier = {group_of[a] for unit in other for a in graph.predecessors[unit]} - seen
        seen |= earlier
        pending += earlier
    return group not in seen


def searched_orders(graph: Graph, limits: Limits, effort: Effort) -> Solution:
    """Anneals one order of all units, for few live bits everywhere, and cuts the best orders optimally."""
    rng, size, values = random.Random(effort.seed), len(graph.units), graph.problem.values
    terrain = terrain_of(graph)
    writers = np.array([value.writers[0] for value in values])
    readers = np.array([unit for value in values for unit in value.readers or value.writers])
    starts = np.cumsum([0] + [len(value.readers or value.writers) for value in values])[:-1]
    bits, at_end = np.array([v.bits for v in values]), np.array([v.needed_at_end for v in values])

    def cost(order: list[int]) -> float:
        position = np.argsort(order)
        last = np.where(at_end, size, np.maximum.reduceat(position[readers], starts))
        live = np.cumsum(np.bincount(position[writers], bits, size + 1) - np.bincount(last, bits, size + 1))
        return float(np.mean(live**4) ** 0.25)

    order, began_s = list(range(size)), effort.clock()
    current, best, cuts_made = cost(order), None, 0
    while (progress := (effort.clock() - began_s) / (effort.deadline_s - began_s)) < 1 or not best:
        source, target = rng.randrange(size), rng.randrange(size)
        step = 1 if target > source else -1
        passed = [order[i] for i in range(source, target + step, step)]
        group, reluctance, within = [order[source]], 32 << rng.randrange(6), set(passed[1:])
        for unit in group:
            forced = (terrain.successors if step > 0 else terrain.predecessors)[unit]
            drawn = [other for other, weight in terrain.links[unit] if rng.randrange(reluctance) < weight]
            group += within.intersection(forced + drawn)
            within.difference_update(forced + drawn)
        moved = [u for u in passed if u in within] + [u for u in passed if u not in within]
        other = order[: min(source, target)] + moved[::step] + order[max(source, target) + 1 :]
        if (other_cost := cost(other)) - current < -2 * 0.02**progress * math.log(1 - rng.random()):
            order, current = other, other_cost
        if progress > 0.7 + 0.08 * cuts_made:
            graph.blocks, cuts_made = [(unit,) for unit in order], cuts_made + 1
            found = graph.solution(cut_source_order(graph, limits.max_segments))
            best = min(best or found, found, key=_rank)
    return best


def exact_neighbourhoods(graph: Graph, limits: Limits, effort: Effort) -> Solution:
    """Anneals briefly. Then CP-SAT again and again re-splits three segments around the worst cut."""
    best, rng = anneal(graph, limits, _share(effort, 0.1)), random.Random(effort.seed)
    conflicts: list[tuple[int, ...]] = []
    while (left_s := effort.deadline_s - effort.clock()) > 0 and best.cut_bits:
        first = best.cut_bits.index(best.worst_bits) - rng.randrange(2)
        model = _Model(graph, len(best.segments))
        model.must_beat(best)
        for number, units in enumerate(best.segments):
            for unit in units:
                low, high = (first, first + 2) if first <= number <= first + 2 else (number, number)
                for k, done in enumerate(model._done[unit]):
                    if not low <= k < high:
                        model.cp.add(done == (k >= high))
        for units in conflicts:
            model.forbid(units)
        solver = cp_model.CpSolver()
        solver.parameters.max_time_in_seconds, solver.parameters.num_workers = left_s, 1
        if solver.solve(model.cp) in (cp_model.OPTIMAL, cp_model.FEASIBLE):
            found = graph.solution(Assignment(model.assignment(solver).segment_of))
            conflicts += (misfits := [units for units in found.segments if not graph.fits(units)])
            best = best if misfits else found
    return best
