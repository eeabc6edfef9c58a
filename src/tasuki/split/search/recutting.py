"""Improves a split one cut at a time, by the minimum cuts of `flows`.

Whether to carry a value or to compute it again behind the cut cannot be chosen for one value at a time. A
field's last version is a chain of selections, and to defer it pays only if the whole chain goes, and its
neighbours' with it. Annealing seldom finds such a move. A minimum cut finds the best of them all.

Two things do not fit into a flow network, and are met by solving it several times. A cut costs what its
worst class of packet does, so each solution is for a mix of the classes that were worst in those before. And
segments must pack, so a table pays a *toll* to change sides, which rises whenever its new segment does not.
"""

from dataclasses import dataclass

import numpy as np

from tasuki.split.search.classes import Floats, Integers
from tasuki.split.search.flows import Cut, Flags, Network
from tasuki.split.search.graph import ANYWHERE, Assignment, Graph, last_runs, occupied_segments, union_of

_MOST_SOLUTIONS = 12
_NEAR_WORST_BITS = 8
"""A class that is this far below the worst gets about a third of the worst's share in the mix."""
_LEAST_SHARE = 0.01
_UNSEEN_SHARE = 0.02
"""Every value is taken to count in so many packets more, since some kinds of packet are in no class."""
_FIRST_TOLL_BITS = 0.5
_TOLL_GROWTH = 4
_MINOR_CUT_SHARE = 0.7
_MINOR_CUT_BITS = 8


@dataclass(frozen=True, slots=True)
class _Split:
    """`homes` has each unit's last segment, and `bits` a row for each cut with a column for each class."""

    runs: list[int]
    homes: Integers
    bits: Integers

    @property
    def cost(self) -> list[int]:
        """The bits of its cuts, the worst first."""
        return sorted(self.bits.max(axis=1).tolist(), reverse=True)

    def units_in(self, segment: int) -> list[int]:
        return [unit for unit, where in enumerate(self.runs) if where >> segment & 1]


class Recutter:
    """Improves splits of one graph. It adds no segment, and a segment that gains units is seen to pack."""

    def __init__(self, graph: Graph) -> None:
        self._graph, self._network = graph, Network(graph)
        self._is_table = np.array([unit.staged for unit in graph.units])
        self._is_repeatable = np.array(graph.repeatable)

    def improved(self, assignment: Assignment) -> Assignment:
        """Work on each cut once, the worst first, until those that are left are minor."""
        runs = self._graph.runs(assignment)
        occupied = occupied_segments(runs)
        cuts = len(occupied) - 1
        split = first = self._split(np.searchsorted(occupied, last_runs(runs)), cuts)
        cuts_left = set(range(cuts))
        while cuts_left:
            cut_bits = split.bits.max(axis=1)
            cut = max(cuts_left, key=cut_bits.__getitem__)
            if cut_bits[cut] <= max(_MINOR_CUT_BITS, _MINOR_CUT_SHARE * cut_bits.max()):
                break
            cuts_left.remove(cut)
            split = self._with_better_cut(split, cut)
        return assignment if split is first else self._assignment(split, assignment, occupied)

    def _with_better_cut(self, split: _Split, cut: int) -> _Split:
        classes, best = self._graph.classes, split
        is_after = split.homes > cut
        is_late = np.array([where % (2 << cut) == 0 for where in split.runs])
        is_pinned = self._pinned(split, cut, is_late)
        choice = Cut(
            self._network, np.flatnonzero(is_pinned & is_late), np.flatnonzero(is_pinned & ~is_after)
        )
        tolls = _FIRST_TOLL_BITS * self._is_table
        bits, mix = split.bits[cut], np.zeros(len(classes.overhead_bits))
        for solutions in range(1, _MOST_SOLUTIONS + 1):
            mix += _worst_classes(bits)
            value_bits = classes.mean_bits(mix / solutions) + _UNSEEN_SHARE * classes.whole_bits
            after_gains = np.where(is_after, tolls * self._is_repeatable, -tolls)
            after = choice.cheapest(value_bits, after_gains, late_gains=tolls * is_late)
            bits = classes.cut_bits(after.astype(np.int64), 1)[0]

            # No cut is cheaper than this one for the mix, and so none can be for its worst class.
            if bits @ mix / solutions > best.bits[cut].max() - 1:
                break
            if bits.max() >= best.bits[cut].max():
                continue
            homes = np.where(after, np.maximum(split.homes, cut + 1), np.minimum(split.homes, cut))
            candidate = self._split(homes, len(split.bits))
            if blamed := self._blamed(split, candidate):
                tolls[blamed] = np.maximum(_TOLL_GROWTH * tolls[blamed], _FIRST_TOLL_BITS)
            elif candidate.cost < best.cost:
                best = candidate
        return best

    def _pinned(self, split: _Split, cut: int, is_late: Flags) -> Flags:
        """Say which units cannot change sides.

        They are those of segments away from the cut, and the tables whose chain would then be too long.
        """
        graph = self._graph
        near = [unit for unit, where in enumerate(split.runs) if where >> cut & 0b11]
        ending_at, beginning_at = _chain_stages(graph, near)
        is_pinned: Flags = ~self._is_repeatable & ((split.homes < cut) | (split.homes > cut + 1))
        for unit in near:
            stages = ending_at[unit] if is_late[unit] else beginning_at[unit]
            is_pinned[unit] = graph.units[unit].staged and stages > graph.model.stages
        return is_pinned

    def _split(self, homes: Integers, cuts: int) -> _Split:
        segment_of = np.where(self._is_repeatable, 0, homes)
        runs = self._graph.runs(Assignment(tuple(segment_of.tolist()), tuple(homes.tolist())))
        homes = last_runs(runs)
        return _Split(runs, homes, self._graph.classes.cut_bits(homes, cuts))

    def _blamed(self, old: _Split, new: _Split) -> list[int]:
        """List the units that have come into segments which do not pack: the tables, and what needs them."""
        gained = [now & ~before for before, now in zip(old.runs, new.runs, strict=True)]
        blamed: set[int] = set()
        for segment in occupied_segments(gained):
            newcomers = [unit for unit, where in enumerate(gained) if where >> segment & 1]
            if not newcomers or self._graph.fits(new.units_in(segment)):
                continue
            guilty: set[int] = set()
            for unit in newcomers:
                if self._is_table[unit] or not guilty.isdisjoint(self._graph.predecessors[unit]):
                    guilty.add(unit)
            blamed.update(guilty or newcomers)
        return sorted(blamed)

    def _assignment(self, split: _Split, earlier: Assignment, slots: list[int]) -> Assignment:
        """Put the segments back in their slots.

        A unit that runs wherever it is read goes on doing so, if it did before or now runs twice.
        """
        segment_of = [slots[(where & -where).bit_length() - 1] for where in split.runs]
        homes = [slots[home] for home in split.homes.tolist()]
        for unit, where in enumerate(split.runs):
            is_repeated = earlier.homes[unit] == ANYWHERE or where.bit_count() > 1
            if is_repeated and where == union_of(split.runs, self._graph.consumers[unit]):
                homes[unit] = ANYWHERE
        return Assignment(tuple(segment_of), tuple(homes))


def _worst_classes(bits: Integers) -> Floats:
    """Return a mix of the classes in which a cut is worst, or nearly so."""
    weights: Floats = np.exp((bits - bits.max()) / _NEAR_WORST_BITS)
    weights[weights < _LEAST_SHARE] = 0
    weights /= weights.sum()
    return weights


def _chain_stages(graph: Graph, units: list[int]) -> tuple[dict[int, int], dict[int, int]]:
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
