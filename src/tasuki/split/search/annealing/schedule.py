"""Where the search starts: afresh, or after an edit from the last split, of which it changes little."""

from collections.abc import Collection
from dataclasses import replace

from tasuki.split.result import Limits
from tasuki.split.search.annealing.adjacency import MAX_SLOTS, MAX_STAGES
from tasuki.split.search.annealing.carving import carve
from tasuki.split.search.annealing.edits import Mended, changed_slots, mend
from tasuki.split.search.annealing.prices import closed
from tasuki.split.search.annealing.rounds import AnnealingSearch, SearchEffort, within
from tasuki.split.search.annealing.runs import Slots
from tasuki.split.search.graph import Assignment, UnitGraph, occupied_segments
from tasuki.split.search.orders import cut_source_order, fill_in_order
from tasuki.split.search.problem import Solution, Start

_FEW_CHANGES = 2
_GRACE_S = 0.6
"""How long past its deadline an edit's search goes on to win back bytes.

After losing many bytes it always tries twice.
"""
_MANY_TIMES_THE_USUAL = 1.15
_MOST_WIDENINGS = 6


def anneal(graph: UnitGraph, limits: Limits, effort: SearchEffort, start: Start | None = None) -> Solution:
    """Search for a split. With a `start`, prefer a split that leaves its segments unchanged."""
    if graph.model.stages > MAX_STAGES:
        return effort.measured(graph.solution(cut_source_order(graph, limits.max_segments)))
    if limits.carving:
        return carve(graph, limits, limits.carving, effort, start)
    if start and start.segments:
        mended = mend(graph, start)
        if len(mended.kept) <= MAX_SLOTS and (mended.intact or any(slot.units for slot in mended.kept)):
            search_near = _for_any_gain if start.seeks_gains else _with_few_changes
            solution = search_near(graph, limits, effort, start, mended)
            if within(limits, solution):
                return _remembering_the_least(solution, start)
    origin = fill_in_order(graph)
    if max(origin.segment_of) >= MAX_SLOTS:
        return effort.measured(graph.solution(cut_source_order(graph, limits.max_segments)))
    return AnnealingSearch(graph, limits, effort, origin).run_until_stale(kept=None)


def _for_any_gain(
    graph: UnitGraph, limits: Limits, effort: SearchEffort, start: Start, mended: Mended
) -> Solution:
    """Search with every segment open, as if no bytes were usual. A change must still be worth its cost."""
    start = replace(start, usual_bits=0, usual_bytes=0)
    return AnnealingSearch(graph, limits, effort, mended.assignment, start).run_until_stale(mended.kept)


def _with_few_changes(
    graph: UnitGraph, limits: Limits, effort: SearchEffort, start: Start, mended: Mended
) -> Solution:
    """Open ever more segments to change, until the worst cut is back to what is usual.

    At first only the segments whose units the edit has changed are open. Next come the segments whose cuts
    change anyway, and then, repeatedly, the segments nearest to the worst cut.
    """
    if mended.intact:
        solution = effort.measured(graph.solution(mended.assignment))
        if solution.carried_bytes <= max(start.carried_bytes, start.usual_bytes) and within(limits, solution):
            return solution
    search = AnnealingSearch(graph, limits, effort, mended.assignment, start)
    open_slots = changed_slots(graph, search.best, mended.kept, counting_cuts=False)
    for widenings in range(_MOST_WIDENINGS):
        solution = search.mend(_closed_but(open_slots, mended.kept))
        changed = changed_slots(graph, search.best, mended.kept, counting_cuts=True)
        if within(limits, solution):
            is_usual = solution.carried_bytes <= start.usual_bytes
            if is_usual and (widenings or len(changed) <= _FEW_CHANGES):
                return solution
            has_tried_enough = (
                widenings or solution.carried_bytes <= _MANY_TIMES_THE_USUAL * start.usual_bytes
            )
            if has_tried_enough and effort.clock() >= effort.deadline_s + _GRACE_S:
                return solution
        open_slots |= changed - open_slots or _nearest_to_the_worst_cut(graph, search.best, open_slots)
    has_time = effort.clock() < effort.deadline_s
    return search.run_until_stale(mended.kept) if has_time and within(limits, solution) else solution


def _closed_but(open_slots: Collection[int], kept: Slots) -> Slots:
    """Close every old segment except `open_slots`."""
    return tuple(
        closed(was) if was.units and slot not in open_slots else was for slot, was in enumerate(kept)
    )


def _nearest_to_the_worst_cut(graph: UnitGraph, state: Assignment, open_slots: Collection[int]) -> set[int]:
    """Choose the nearest segment on each side of the worst cut that is not open yet."""
    slots = occupied_segments(graph.runs(state))
    behind = 1 + int(graph.bits_by_class(state).max(axis=1).argmax()) if len(slots) > 1 else 0
    earlier = [slot for slot in slots[:behind] if slot not in open_slots]
    later = [slot for slot in slots[behind:] if slot not in open_slots]
    return {*earlier[-1:], *later[:1]}


def _remembering_the_least(solution: Solution, start: Start) -> Solution:
    """Lower the usual bytes to this solution's, so that each edit aims for the best result so far."""
    usual_bytes = min(start.usual_bytes or solution.carried_bytes, solution.carried_bytes)
    usual_bits = min(start.usual_bits or solution.worst_bits, solution.worst_bits)
    restart = replace(solution.restart, usual_bytes=usual_bytes, usual_bits=usual_bits)
    return replace(solution, restart=restart)
