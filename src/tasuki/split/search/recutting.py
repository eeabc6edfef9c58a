"""Improves a split one cut at a time, by the minimum cuts of `flows`.

Whether to carry a value or to compute it again behind the cut cannot be chosen for one value at a time. A
field's last version is a chain of selections, and to defer it pays only if the whole chain goes, together
with its neighbours' chains. Annealing seldom finds such a move. A minimum cut finds the best of them all.

Two things do not fit into a flow network, and are handled by solving it several times. A cut costs what its
worst class of packet does, so each solution is for a mix of the classes that were worst in earlier solutions.
And segments must pack, so a table pays a *toll* to change sides, which rises whenever its new segment does
not pack.
"""

from collections.abc import Collection, Container, Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from tasuki.split.search.classes import Flags, Floats, Integers
from tasuki.split.search.flows import FlowCut, FlowNetwork
from tasuki.split.search.graph import (
    ANYWHERE,
    Assignment,
    UnitGraph,
    occupied_segments,
    union_of,
    units_by_segment,
    units_in,
)

_MOST_SWEEPS = 3
_MOST_SOLUTIONS = 10
_NEAR_WORST_BITS = 8
"""A class that is this far below the worst gets about a third of the worst's share in the mix."""
_LEAST_SHARE = 0.01
_UNSEEN_SHARE = 0.02
"""Every value is assumed to count in this extra share of packets, since some packets are in no class."""
_FIRST_TOLL_BITS = 0.5
_TOLL_GROWTH = 16
_FEW_TABLES = 2
_MINOR_CUT_SHARE = 0.7
_MINOR_CUT_BITS = 8


@dataclass(frozen=True, slots=True)
class _Split:
    """`bits` has a row for the cut after each of the `segments` but the last, and a column for each class."""

    assignment: Assignment
    segments: list[int]
    runs: list[int]
    bits: Integers

    @property
    def cost(self) -> list[int]:
        """The bits of its cuts, the worst first."""
        return sorted(self.bits.max(axis=1).tolist(), reverse=True)


class Recutter:
    """Improves splits of one graph. It adds no segment, and a segment that gains units is seen to pack."""

    def __init__(self, graph: UnitGraph) -> None:
        self._graph, self._network = graph, FlowNetwork(graph)
        self._is_table = np.array([unit.staged for unit in graph.units])
        self._is_repeatable = np.array(graph.repeatable)

    def improved(
        self, assignment: Assignment, closed: Container[int] = (), *, thorough: bool = False
    ) -> Assignment:
        """Drop the cuts that are needless, and improve the rest. Cuts beside a `closed` segment stay.

        A first sweep moves only glue, which is quick and nearly always packs. A second moves tables too, and
        ends at the first cut that gains nothing. But one cut may have to move before the next can, so a
        `thorough` search goes on, and sweeps again for as long as that gains.
        """
        assignment = self._merged(assignment, closed)
        segments = occupied_segments(self._graph.runs(assignment))
        cuts = [cut for cut, ends in enumerate(pairwise(segments)) if not any(s in closed for s in ends)]
        split = self._swept(self._split(assignment, segments), cuts, moves_tables=False, gives_up=False)
        for _ in range(_MOST_SWEEPS if thorough else 1):
            before, split = split, self._swept(split, cuts, moves_tables=True, gives_up=not thorough)
            if sum(before.cost) - sum(split.cost) < _MINOR_CUT_BITS:
                break
        return split.assignment

    def _swept(self, split: _Split, cuts: Collection[int], *, moves_tables: bool, gives_up: bool) -> _Split:
        """Work on each of these cuts once, the worst first, until the remaining cuts are minor."""
        cuts_left = set(cuts)
        while (cut := _worst_of(cuts_left, split)) is not None:
            cuts_left.remove(cut)
            better = self._with_better_cut(split, cut, moves_tables=moves_tables)
            if gives_up and better is split:
                break
            split = better
        return split

    def _merged(self, assignment: Assignment, closed: Container[int]) -> Assignment:
        """Join neighbouring segments that fit one switch together."""
        runs = self._graph.runs(assignment)
        units = units_by_segment(runs)
        for one, other in pairwise(units):
            if one in closed or other in closed:
                continue
            if self._graph.fits({*units[one], *units[other]}):
                moved = [where & ~(1 << other) | 1 << one if where >> other & 1 else where for where in runs]
                return self._merged(_running_in(moved, assignment.reruns), closed)
        return assignment

    def _with_better_cut(self, split: _Split, cut: int, *, moves_tables: bool) -> _Split:
        classes, best = self._graph.classes, split
        behind = 1 << split.segments[cut + 1]
        runs = np.array(split.runs)
        is_after, is_late = runs >= behind, runs % behind == 0
        is_pinned = (
            self._pinned(split, cut, is_late) if moves_tables else self._is_table | ~self._is_repeatable
        )
        choice = FlowCut(
            self._network, np.flatnonzero(is_pinned & is_late), np.flatnonzero(is_pinned & ~is_after)
        )
        tolls = _FIRST_TOLL_BITS * self._is_table
        bits, mix = split.bits[cut], np.zeros(len(classes.overhead_bits))
        for solutions in range(1, _MOST_SOLUTIONS + 1):
            mix += _worst_classes(bits)
            value_bits = classes.mean_bits(mix / solutions) + _UNSEEN_SHARE * classes.whole_bits
            after_gains = np.where(is_after, tolls * self._is_repeatable, -tolls)
            after = choice.cheapest(value_bits, after_gains, late_gains=tolls * is_late)
            bits = classes.bits_before(after)

            # No cut is cheaper than this one for the mix, and so no cut can be cheaper for its worst class.
            if bits @ mix / solutions > best.bits[cut].max() - 1:
                break
            if bits.max() >= best.bits[cut].max():
                continue
            candidate = self._with_sides_changed(split, cut, np.flatnonzero(after != is_after).tolist())
            if blamed := self._blamed(split, candidate):
                tolls[blamed] = np.maximum(_TOLL_GROWTH * tolls[blamed], _FIRST_TOLL_BITS)
            elif candidate.cost < best.cost:
                best = candidate
        return best

    def _pinned(self, split: _Split, cut: int, is_late: Flags) -> Flags:
        """Say which units cannot change sides.

        They are the units of segments away from the cut, and the tables whose chain would then be too long. A
        table farther up such a chain may run again behind the cut, since the chain is broken below it.
        """
        graph = self._graph
        beside = 1 << split.segments[cut] | 1 << split.segments[cut + 1]
        near = [unit for unit, where in enumerate(split.runs) if where & beside]
        ending_at, beginning_at = _chain_stages(graph, near)
        is_pinned: Flags = ~self._is_repeatable
        for unit in near:
            excess_stages = (ending_at[unit] if is_late[unit] else beginning_at[unit]) - graph.model.stages
            may_run_again = graph.repeatable[unit] and not is_late[unit] and excess_stages > graph.spans[unit]
            is_pinned[unit] = graph.units[unit].staged and excess_stages > 0 and not may_run_again
        return is_pinned

    def _split(self, assignment: Assignment, segments: list[int]) -> _Split:
        runs = self._graph.runs(assignment)
        return _Split(assignment, segments, runs, self._graph.classes.cut_bits(runs, segments))

    def _with_sides_changed(self, split: _Split, cut: int, units: list[int]) -> _Split:
        """Move the last run of each of these units to the segment just across the cut.

        A unit that can be repeated also runs in any earlier segment that reads it. If its results then cross
        no cut, it may as well run wherever it is read from now on.
        """
        graph = self._graph
        before, behind = split.segments[cut : cut + 2]
        runs, is_anywhere = np.array(split.runs), np.array(split.assignment.reruns) == ANYWHERE
        firsts = runs & -runs
        # A unit may run before its present first segment, for a reader that has come forward.
        sites = np.where(self._is_repeatable, runs | (firsts - 1) & (2 << before) - 1, 0)
        segment_of = np.where(is_anywhere | self._is_repeatable, 0, _logarithms(firsts)).tolist()
        reruns = np.where(is_anywhere, ANYWHERE, sites).tolist()
        for unit in units:
            last = before if split.runs[unit] >> behind else behind
            segment_of[unit], reruns[unit] = (0, (2 << last) - 1) if graph.repeatable[unit] else (last, 0)

        new_runs = graph.runs(Assignment(tuple(segment_of), tuple(reruns)))
        for unit in units:
            if graph.repeatable[unit] and new_runs[unit] == union_of(new_runs, graph.consumers[unit]):
                reruns[unit] = ANYWHERE
        cut_bits = graph.classes.cut_bits(new_runs, split.segments)
        return _Split(_running_in(new_runs, reruns), split.segments, new_runs, cut_bits)

    def _blamed(self, old: _Split, new: _Split) -> list[int]:
        """List the units that are to pay more, since the segment that they have come into does not pack."""
        gained = [now & ~before for before, now in zip(old.runs, new.runs, strict=True)]
        blamed: set[int] = set()
        for segment in occupied_segments(gained):
            newcomers = units_in(segment, gained)
            if newcomers and not self._graph.fits(units_in(segment, new.runs)):
                blamed.update(self._most_guilty(newcomers, segment, old))
        return sorted(blamed)

    def _most_guilty(self, newcomers: Sequence[int], segment: int, old: _Split) -> Collection[int]:
        """Choose the units to blame for an overfull segment.

        Of many tables it chooses the half that has moved farthest, so that the cut is found by bisection.

        A few tables may be here only because some glue reads them, so that glue is blamed with them.
        """
        tables = [unit for unit in newcomers if self._is_table[unit]]
        if len(tables) > _FEW_TABLES:
            half, came_forward = len(tables) // 2, old.runs[tables[0]] >> segment
            return tables[half:] if came_forward else tables[:half]
        guilty = set(tables)
        for unit in newcomers:
            if not guilty.isdisjoint(self._graph.predecessors[unit]):
                guilty.add(unit)
        return guilty or newcomers


def _worst_of(cuts: Collection[int], split: _Split) -> int | None:
    """Return the worst of these cuts, or None if they are all minor."""
    cut_bits = split.bits.max(axis=1)
    minor_bits = max(_MINOR_CUT_BITS, _MINOR_CUT_SHARE * cut_bits.max(initial=0))
    return max((cut for cut in cuts if cut_bits[cut] > minor_bits), key=cut_bits.__getitem__, default=None)


def _running_in(runs: Sequence[int], reruns: Sequence[int]) -> Assignment:
    """Return the assignment with just these runs. A unit that `reruns` lets run anywhere still may."""
    where = np.array(runs)
    later_runs = np.where(np.array(reruns) == ANYWHERE, ANYWHERE, where & where - 1)
    return Assignment(tuple(_logarithms(where & -where).tolist()), tuple(later_runs.tolist()))


def _logarithms(powers_of_two: Integers) -> Integers:
    return np.bitwise_count(powers_of_two - 1).astype(np.int64)


def _worst_classes(bits: Integers) -> Floats:
    """Return a mix of the classes in which a cut is worst, or nearly so."""
    weights: Floats = np.exp((bits - bits.max()) / _NEAR_WORST_BITS)
    weights[weights < _LEAST_SHARE] = 0
    weights /= weights.sum()
    return weights


def _chain_stages(graph: UnitGraph, units: list[int]) -> tuple[dict[int, int], dict[int, int]]:
    """Among these units, find the stages of the longest chain that ends at each, and that begins at each."""
    spans = graph.spans
    edges = []
    for unit in units:
        for earlier, gap in graph.units[unit].after:
            edges.append((earlier, unit, spans[earlier] - 1 + gap if spans[earlier] else 0))
    first_stage = dict.fromkeys(units, 0)
    for earlier, later, stages in edges:
        if earlier in first_stage:
            first_stage[later] = max(first_stage[later], first_stage[earlier] + stages)
    beginning_at = {unit: spans[unit] for unit in units}
    for earlier, later, stages in reversed(edges):
        if earlier in beginning_at:
            beginning_at[earlier] = max(beginning_at[earlier], beginning_at[later] + stages)
    return {unit: first_stage[unit] + spans[unit] for unit in units}, beginning_at
