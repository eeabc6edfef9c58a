"""Carves some segments of a split into pieces that fit the scraps of room on a crowded fabric.

The other segments are closed to the search. A table that is too large for a scrap keeps a piece to itself.
Every piece fits a whole switch, since it is either a part of an old segment or packs into a scrap. Scraps
have little memory, so a table is repeated only where that saves a byte.
"""

from collections.abc import Set
from dataclasses import replace

from tasuki.fabric.cost import members
from tasuki.split.result import Carving, Limits
from tasuki.split.search.annealing.adjacency import MAX_SLOTS
from tasuki.split.search.annealing.edits import Mended, mend
from tasuki.split.search.annealing.prices import KeptSlot, closed
from tasuki.split.search.annealing.rounds import AnnealingSearch, SearchEffort
from tasuki.split.search.graph import ANYWHERE, Assignment, UnitGraph, first_of, occupied_segments, units_in
from tasuki.split.search.orders import fill_in_order, parts_that_fit
from tasuki.split.search.problem import Solution, Start


def carve(
    graph: UnitGraph, limits: Limits, carving: Carving, effort: SearchEffort, start: Start | None
) -> Solution:
    """Search for the cheapest cuts inside the segments that are to be carved. With no `start`, all are."""
    small = UnitGraph(graph.problem, carving.scrap)
    if start is None:
        origin, kept = fill_in_order(small), None
    else:
        origin, kept = _in_pieces(small, mend(graph, start), carving)
    if (len(kept) if kept else 1 + max(origin.segment_of)) > MAX_SLOTS:
        return effort.measured(small.solution(origin))
    enough_bytes = start.carried_bytes if start else 1
    if carving.segments:
        solution = AnnealingSearch(small, limits, effort, origin).run_until_stale(
            kept, enough_bytes=enough_bytes
        )
    else:
        solution = effort.measured(graph.solution(origin))
    loaded = set(map(frozenset, start.segments)) if start and not carving.drops_repeats else set()
    staying = {number for number, names in enumerate(solution.restart.segments) if frozenset(names) in loaded}
    solution = _with_fewer_repeats(graph, solution, effort, staying)
    if start is None:
        return solution
    # An edit need not win back the bytes that the pieces cost, since the room would not allow that.
    usual_bytes = start.usual_bytes + solution.carried_bytes - start.carried_bytes
    return replace(solution, restart=replace(solution.restart, usual_bytes=max(1, usual_bytes)))


def _with_fewer_repeats(
    graph: UnitGraph, solution: Solution, effort: SearchEffort, staying: Set[int]
) -> Solution:
    """Drop repeated runs of tables that save no byte, the largest first, since the walk ignores memory.

    A run is kept if its result would otherwise cross one of the segments that are `staying` as they are.
    """
    runs = [0] * len(graph.units)
    for number, segment in enumerate(solution.segments):
        for unit in segment:
            runs[unit] |= 1 << number
    given = Assignment(tuple(map(first_of, runs)), tuple(each & each - 1 for each in runs))
    whole = graph.model.totals
    shares = [
        u.sram_blocks / (whole.sram_blocks or 1) + u.tcam_blocks / (whole.tcam_blocks or 1)
        for u in graph.units
    ]
    further = [
        (unit, slot) for unit, reruns in enumerate(given.reruns) if shares[unit] for slot in members(reruns)
    ]
    further = [
        (unit, slot)
        for unit, slot in further
        if staying.isdisjoint(range((runs[unit] % (1 << slot)).bit_length() - 1, slot + 1))
    ]
    worst_bits = int(graph.bits_by_class(given).max(initial=0))
    # The estimate can be a few bits short, so filling up the last byte may turn out to cost one.
    for most_bits in dict.fromkeys((worst_bits + -worst_bits % 8, worst_bits)):
        state = given
        for unit, slot in sorted(further, key=lambda each: -shares[each[0]]):
            reruns = list(state.reruns)
            reruns[unit] &= ~(1 << slot)
            if graph.bits_by_class(fewer := replace(state, reruns=tuple(reruns))).max(initial=0) <= most_bits:
                state = fewer
        if state == given:
            break
        if (lean := effort.measured(graph.solution(state))).carried_bytes <= solution.carried_bytes:
            return lean
    return solution


def _in_pieces(small: UnitGraph, whole: Mended, carving: Carving) -> tuple[Assignment, tuple[KeptSlot, ...]]:
    """Cut the segments in source order, and leave an empty slot before each piece, where another can form."""
    old = whole.assignment
    runs = small.runs(old)
    repeated = {unit for unit, reruns in enumerate(old.reruns) if reruns == ANYWHERE}
    occupied = occupied_segments(runs)
    slot_of, kept = [0] * len(runs), list[KeptSlot]()
    new_slots = []
    for slot, was in enumerate(whole.kept):
        blocks = [b for b in small.blocks if old.segment_of[b[0]] == slot and b[0] not in repeated]
        is_carved = slot in occupied and occupied.index(slot) in carving.segments
        parts = [[unit for block in blocks for unit in block]]
        if is_carved:
            parts = parts_that_fit(small, blocks, set(units_in(slot, runs)).difference(*blocks))
        new_slots.append(0)
        for part in parts:
            kept += (
                [KeptSlot(), KeptSlot()] if is_carved else [closed(was._replace(units=units_in(slot, runs)))]
            )
            new_slots[-1] |= 1 << len(kept) - 1
            for unit in part:
                slot_of[unit] = len(kept) - 1
    for unit in sorted(repeated, reverse=True):
        slot_of[unit] = min(slot_of[reader] for reader in small.consumers[unit])
    reruns = [
        each if each == ANYWHERE else sum(new_slots[slot] for slot in members(each)) for each in old.reruns
    ]
    return Assignment(tuple(slot_of), tuple(reruns)), tuple(kept)
