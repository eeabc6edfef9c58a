"""Splits that keep the source's order of tables, and only choose where to cut."""

import math
from bisect import bisect_left
from collections.abc import Iterable
from functools import cache
from itertools import pairwise

from tasuki.split.search.graph import Assignment, UnitGraph

_WIDE_RESULT_BITS = 20


def fill_in_order(graph: UnitGraph) -> Assignment:
    """Fills each segment before it starts the next, whatever the cuts cost."""
    order = _Order(graph)
    return order.assignment(order.fewest_cuts([True] * len(graph.blocks)) or [])


def fill_deferring(graph: UnitGraph) -> Assignment | None:
    """Fills segments in order too, but leaves to the last unit all the work that only it needs.

    That work is the glue, and a second run of each table with a wide result. Returns None if it does not fit.
    """
    widest_bits = [0] * len(graph.units)
    for value in graph.problem.values:
        for writer in value.writers:
            widest_bits[writer] = max(widest_bits[writer], value.bits)
    last, repeated = len(graph.units) - 1, set[int]()
    for unit in reversed(range(last)):
        is_wide = widest_bits[unit] >= (_WIDE_RESULT_BITS if graph.units[unit].staged else 2)
        deferred = (c == last or (c in repeated and not graph.units[c].staged) for c in graph.consumers[unit])
        if graph.repeatable[unit] and is_wide and all(deferred):
            repeated.add(unit)
    parts = parts_that_fit(graph, [block for block in graph.blocks if block[0] not in repeated], repeated)
    if not graph.fits(with_repeats(graph, parts[-1], repeated)):
        return None
    segment_of = [0] * len(graph.units)
    for segment, part in enumerate(parts):
        for unit in part:
            segment_of[unit] = segment
    for unit in sorted(repeated, reverse=True):
        segment_of[unit] = min(segment_of[reader] for reader in graph.consumers[unit])
    return Assignment.of(segment_of, repeated)


def with_repeats(graph: UnitGraph, units: Iterable[int], repeated: set[int]) -> set[int]:
    """The units, and the repeated ones that must then run beside them."""
    found = set(units)
    for unit in sorted(repeated, reverse=True):
        if found.intersection(graph.consumers[unit]):
            found.add(unit)
    return found


def parts_that_fit(graph: UnitGraph, blocks: list[tuple[int, ...]], repeated: set[int]) -> list[list[int]]:
    """Fills one switch after another with the blocks. There is at least one part, which may be empty."""

    def units(count: int) -> list[int]:
        return [unit for block in blocks[:count] for unit in block]

    def too_many(count: int) -> bool:
        return count > 1 and not graph.fits(with_repeats(graph, units(count), repeated))

    if not too_many(len(blocks)):
        return [units(len(blocks))]
    count = bisect_left(range(len(blocks)), True, key=too_many) - 1
    return [units(count), *parts_that_fit(graph, blocks[count:], repeated)]


def cut_source_order(graph: UnitGraph, max_segments: int | None) -> Assignment:
    """The least worst cut that this order allows, and then the fewest segments. Glue stays with its table."""
    order = _Order(graph)
    places = [place for place, block in enumerate(graph.blocks) if place and graph.units[block[0]].staged]
    cut_bits = graph.bits_by_class(order.assignment(places)).max(axis=1).tolist()
    bits_before = dict(zip(places, cut_bits, strict=True))

    def within(limit_bits: int) -> list[int] | None:
        found = order.fewest_cuts(
            [bits_before.get(place, math.inf) <= limit_bits for place in range(len(graph.blocks))]
        )
        return found if found is not None and len(found) < (max_segments or len(found) + 1) else None

    limits = sorted(set(cut_bits))
    least = bisect_left(limits, True, key=lambda limit_bits: within(limit_bits) is not None)
    found = within(limits[least]) if least < len(limits) else None
    return fill_in_order(graph) if found is None else order.assignment(found)


def cut_like_hermes(graph: UnitGraph) -> Assignment:
    """A re-implementation of the greedy in Hermes (Chen et al., ICDCS 2022), whose code is not public.

    It halves one topological order at the prefix with the fewest bytes on outgoing edges, until each
    part fits a switch. In its favour, neighbouring parts that fit together are then merged.
    """
    order = _Order(graph)
    position = {unit: number for number, block in enumerate(graph.blocks) for unit in block}
    edges = [
        (position[writer], position[reader], value.bits)
        for value in graph.problem.values
        for writer in value.writers
        for reader in value.readers
    ]
    ends, pending = [], [(0, len(graph.blocks))]
    while pending:
        start, end = pending.pop()
        if order.fits(start, end):
            ends.append(end)
        else:
            middle = _cheapest_prefix(edges, start, end)
            pending += [(middle, end), (start, middle)]
    cuts = [0]
    for end, next_end in pairwise(ends):
        if not order.fits(cuts[-1], next_end):
            cuts.append(end)
    return order.assignment(cuts[1:])


def _cheapest_prefix(edges: list[tuple[int, int, int]], start: int, end: int) -> int:
    bits_before = dict.fromkeys(range(start + 1, end), 0)
    for source, target, bits in edges:
        if start <= source < target < end:
            for cut in range(source + 1, target + 1):
                bits_before[cut] += bits
    return min(bits_before, key=bits_before.__getitem__)


class _Order:
    """A cut is the number of blocks before it. Each block is known to fit a switch by itself."""

    def __init__(self, graph: UnitGraph) -> None:
        self._graph = graph
        self._reach = cache(self._find_reach)

    def fits(self, start: int, end: int) -> bool:
        return end - start <= 1 or self._graph.fits(
            u for block in self._graph.blocks[start:end] for u in block
        )

    def _find_reach(self, start: int) -> int:
        ends = range(start + 1, len(self._graph.blocks) + 1)
        return start + bisect_left(ends, True, key=lambda end: not self.fits(start, end))

    def fewest_cuts(self, allowed: list[bool]) -> list[int] | None:
        cuts = [0]
        while (reach := self._reach(cuts[-1])) < len(allowed):
            start = cuts[-1]
            cut = next((c for c in range(reach, start, -1) if allowed[c] and self.fits(start, c)), None)
            if cut is None:
                return None
            cuts.append(cut)
        return cuts[1:]

    def assignment(self, cuts: list[int]) -> Assignment:
        segment_of = [0] * len(self._graph.units)
        for number, block in enumerate(self._graph.blocks):
            for unit in block:
                segment_of[unit] = bisect_left(cuts, number + 1)
        return Assignment.of(segment_of)
