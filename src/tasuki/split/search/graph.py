"""The problem's dependency graph, and what any assignment of its units costs and needs."""

from collections.abc import Iterable, Sequence, Set
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise

import numpy as np
import rustworkx

from tasuki.fabric import Needs, SwitchModel, TableNeed, pack
from tasuki.fabric.cost import without_implied_gaps
from tasuki.fabric.packing import chain_stages
from tasuki.split.search.classes import Classes, Integers
from tasuki.split.search.problem import Problem, Solution, Start, Value


@dataclass(frozen=True, slots=True)
class Assignment:
    """Each unit's segment, and the units that run wherever they are read instead."""

    segment_of: tuple[int, ...]
    repeated: frozenset[int] = frozenset()


class Graph:
    """Sets of units or of segments are integers, with one bit for each."""

    def __init__(self, problem: Problem, model: SwitchModel) -> None:
        self.problem = problem
        self.model = model
        self.units = problem.units
        self._fits: dict[tuple[int, ...], bool] = {}

    @cached_property
    def classes(self) -> Classes:
        return Classes(self.problem)

    @cached_property
    def predecessors(self) -> list[set[int]]:
        """For each unit, those that cannot be in a later segment. Arrays make cycles."""
        found = [{earlier for earlier, _ in unit.after} | set(unit.follows) for unit in self.units]
        users: dict[str, list[int]] = {}
        for index, unit in enumerate(self.units):
            for array in unit.arrays:
                users.setdefault(array.name, []).append(index)
        for group in users.values():
            for one, other in pairwise(group):
                found[one].add(other)
                found[other].add(one)
        return found

    @cached_property
    def blocks(self) -> list[tuple[int, ...]]:
        """The smallest sets of units that no cut can part, in the order nearest to the source's."""
        edges = [(a, b) for b, found in enumerate(self.predecessors) for a in found]
        components = rustworkx.strongly_connected_components(_digraph(len(self.units), edges))
        blocks = sorted(tuple(sorted(component)) for component in components)
        block_of = {unit: number for number, block in enumerate(blocks) for unit in block}
        between = [(block_of[a], block_of[b]) for a, b in edges if block_of[a] != block_of[b]]
        order = rustworkx.lexicographical_topological_sort(_digraph(len(blocks), between), "{:09}".format)
        return [blocks[number] for number in order]

    @cached_property
    def consumers(self) -> list[list[int]]:
        """For each unit, the later ones that read what it writes."""
        found: list[set[int]] = [set() for _ in self.units]
        for value in self.problem.values:
            for writer in value.writers:
                found[writer].update(reader for reader in value.readers if reader > writer)
        return [sorted(readers) for readers in found]

    @cached_property
    def repeatable(self) -> list[bool]:
        """Of the units that the problem calls repeatable, those that also meet the conditions for it."""
        barred = {block_unit for block in self.blocks if len(block) > 1 for block_unit in block}
        for index, earlier in enumerate(self.predecessors):
            barred.update(unit for unit in earlier if index not in self.consumers[unit])
        for value in self.problem.values:
            if len(value.writers) > 1:
                barred.update(value.writers)
        return [
            unit.repeatable
            and not unit.arrays
            and index not in barred
            and bool(self.consumers[index])
            and all(index in self.predecessors[reader] for reader in self.consumers[index])
            for index, unit in enumerate(self.units)
        ]

    def needs(self, units: Iterable[int]) -> Needs:
        """Of a segment that runs these units."""
        waits: dict[int, tuple[int, int]] = {}
        for index in sorted(units):
            sets = [0, 0]
            for earlier, gap in self.units[index].after:
                if earlier in waits and self.units[earlier].staged:
                    sets[1 - gap] |= 1 << earlier
                elif earlier in waits:
                    sets = [sets[0] | waits[earlier][0], sets[1] | waits[earlier][1]]
            waits[index] = (sets[0], sets[1])
        after = without_implied_gaps(
            {index: sets for index, sets in waits.items() if self.units[index].staged}
        )
        position = {index: number for number, index in enumerate(after)}
        tables = tuple(
            TableNeed(u.name, u.sram_blocks, u.tcam_blocks, tuple((position[a], gap) for a, gap in edges))
            for u, edges in ((self.units[index], edges) for index, edges in after.items())
        )
        arrays = {array.name: array for index in waits for array in self.units[index].arrays}
        return Needs(tables, tuple(arrays[name] for name in sorted(arrays)))

    def fits(self, units: Iterable[int]) -> bool:
        key = tuple(sorted(units))
        if key not in self._fits:
            self._fits[key] = pack(self.needs(key), self.model) is not None
        return self._fits[key]

    def least_segments(self) -> int:
        needs, model = self.needs(range(len(self.units))), self.model
        sram = sum(t.sram_blocks for t in needs.tables) + sum(a.sram_blocks for a in needs.arrays)
        amounts = (
            (sram, model.sram_blocks_per_stage),
            (sum(table.tcam_blocks for table in needs.tables), model.tcam_blocks_per_stage),
            (len(needs.tables), model.tables_per_stage),
            (len(needs.arrays), model.registers_per_stage),
            (max(chain_stages(needs, model), default=0), 1),
        )
        return max(1, *(-(-needed // max(1, per_stage * model.stages)) for needed, per_stage in amounts))

    def runs(self, assignment: Assignment) -> list[int]:
        """For each unit, the set of segments in which it runs."""
        runs = [1 << segment for segment in assignment.segment_of]
        for unit in sorted(assignment.repeated, reverse=True):
            runs[unit] = union_of(runs, self.consumers[unit])
        return runs

    def live_cuts(self, runs: Sequence[int], repeated: Set[int]) -> list[range]:
        """For each value, the cuts that it crosses."""
        return [
            _live_cuts(value, runs) if repeated.isdisjoint(value.writers) else range(0)
            for value in self.problem.values
        ]

    def occupied(self, assignment: Assignment) -> list[int]:
        """The segments in which something runs."""
        homes = {
            segment for unit, segment in enumerate(assignment.segment_of) if unit not in assignment.repeated
        }
        return sorted(homes) or [0]

    def bits_by_class(self, assignment: Assignment) -> Integers:
        """A row for the cut after each occupied segment but the last, with a column for each class."""
        occupied = self.occupied(assignment)
        first, stop = self.classes.lives(self.runs(assignment), sorted(assignment.repeated))
        return self.classes.cut_bits(
            np.searchsorted(occupied, first), np.searchsorted(occupied, stop), len(occupied) - 1
        )

    def solution(self, assignment: Assignment) -> Solution:
        """Segments in which nothing runs are left out. Its bytes are the estimate, until it is measured."""
        runs, occupied = self.runs(assignment), self.occupied(assignment)
        segments = tuple(tuple(u for u, where in enumerate(runs) if where >> s & 1) for s in occupied)
        live_cuts = self.live_cuts(runs, assignment.repeated)
        cut_bits = tuple(self.bits_by_class(assignment).max(axis=1).tolist())
        carried = tuple(values_on(cut, live_cuts) for cut in occupied[:-1])
        worst_bits = max(cut_bits, default=0)
        restart = Start(
            segments=tuple(tuple(self.units[unit].name for unit in segment) for segment in segments),
            carried=tuple(frozenset(self.problem.values[v].name for v in values) for values in carried),
            repeated=frozenset(self.units[unit].name for unit in assignment.repeated),
            usual_bits=worst_bits,
        )
        return Solution(segments, carried, cut_bits, -(-worst_bits // 8), restart)


def values_on(cut: int, live_cuts: Sequence[range]) -> tuple[int, ...]:
    return tuple(value for value, live in enumerate(live_cuts) if cut in live)


def union_of(runs: Sequence[int], units: Iterable[int]) -> int:
    found = 0
    for unit in units:
        found |= runs[unit]
    return found


def _digraph(nodes: int, edges: list[tuple[int, int]]) -> "rustworkx.PyDiGraph[int, None]":
    graph: rustworkx.PyDiGraph[int, None] = rustworkx.PyDiGraph()
    graph.add_nodes_from(range(nodes))
    graph.add_edges_from_no_data(edges)
    return graph


def _live_cuts(value: Value, runs: Sequence[int]) -> range:
    written = union_of(runs, value.writers)
    first = (written & -written).bit_length() - 1 if value.writers else 0
    last = union_of(runs, value.readers).bit_length() - 1
    return range(first, last)
