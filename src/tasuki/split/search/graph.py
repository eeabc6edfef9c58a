"""The problem's dependency graph, and what any assignment of its units costs and needs."""

from collections.abc import Container, Iterable, Sequence
from copy import copy
from dataclasses import dataclass, replace
from functools import cached_property, reduce
from itertools import pairwise
from operator import or_

import numpy as np
import rustworkx

from tasuki.fabric import Needs, SwitchModel, TableNeed, pack
from tasuki.fabric.cost import members, without_implied_gaps
from tasuki.fabric.packing import chain_stages, least_stages
from tasuki.split.search.classes import Classes, Integers
from tasuki.split.search.problem import Problem, Solution, Start, Value

ANYWHERE = 63
"""The home of a unit that runs in every segment that reads it, so that its results never cross a cut."""


@dataclass(frozen=True, slots=True)
class Assignment:
    """Each unit's segment, and its *home*, which is the last segment that may run it.

    For most units the two are the same. One with a later home is *repeated*: up to there it runs in each
    segment that reads it, and from there on its results are carried. Its segment only upholds the order.
    """

    segment_of: tuple[int, ...]
    homes: tuple[int, ...]

    @staticmethod
    def of(segment_of: Sequence[int], repeated: Container[int] = ()) -> "Assignment":
        """Return the assignment in which the `repeated` units run anywhere, and all others once."""
        homes = [ANYWHERE if unit in repeated else segment for unit, segment in enumerate(segment_of)]
        return Assignment(tuple(segment_of), tuple(homes))


class Graph:
    """Sets of units or of segments are integers, with one bit for each."""

    def __init__(self, problem: Problem, model: SwitchModel) -> None:
        self.problem = problem
        self.model = model
        self.units = problem.units
        self._fits: dict[tuple[int, ...], bool] = {}

    def repriced(self, problem: Problem) -> "Graph":
        """Return the same graph with the values and classes of another problem, which has the same units."""
        other = copy(self)
        other.problem = replace(problem, units=self.units)
        other.classes = Classes(problem)
        return other

    @cached_property
    def classes(self) -> Classes:
        return Classes(self.problem)

    @cached_property
    def spans(self) -> list[int]:
        """For each unit, the fewest stages that it takes."""
        return [least_stages(u.sram_blocks, u.tcam_blocks, self.model) * u.staged for u in self.units]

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
            self._fits[key] = self._is_within_totals(key) and pack(self.needs(key), self.model) is not None
        return self._fits[key]

    def _is_within_totals(self, units: Sequence[int]) -> bool:
        """Say whether a switch has the blocks for these tables, which is far quicker than to pack them."""
        model, tables = self.model, [self.units[unit] for unit in units if self.spans[unit]]
        return (
            sum(table.sram_blocks for table in tables) <= model.stages * model.sram_blocks_per_stage
            and sum(table.tcam_blocks for table in tables) <= model.stages * model.tcam_blocks_per_stage
        )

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
        homes, consumers = assignment.homes, self.consumers
        runs = [1 << segment for segment in assignment.segment_of]
        for unit in reversed(range(len(runs))):
            if homes[unit] > assignment.segment_of[unit]:
                home, read_in = 1 << homes[unit], union_of(runs, consumers[unit])
                runs[unit] = read_in if read_in < home else read_in % home | home
        return runs

    def live_cuts(self, runs: Sequence[int]) -> list[range]:
        """For each value, the cuts that it crosses."""
        return [_live_cuts(value, runs) for value in self.problem.values]

    def bits_by_class(self, assignment: Assignment) -> Integers:
        """A row for the cut after each occupied segment but the last, with a column for each class."""
        runs = self.runs(assignment)
        occupied = occupied_segments(runs)
        return self.classes.cut_bits(np.searchsorted(occupied, last_runs(runs)), len(occupied) - 1)

    def solution(self, assignment: Assignment) -> Solution:
        """Segments in which nothing runs are left out. Its bytes are the estimate, until it is measured."""
        runs = self.runs(assignment)
        occupied = occupied_segments(runs)
        segments = tuple(tuple(u for u, where in enumerate(runs) if where >> s & 1) for s in occupied)
        live_cuts = self.live_cuts(runs)
        cut_bits = tuple(self.bits_by_class(assignment).max(axis=1).tolist())
        carried = tuple(values_on(cut, live_cuts) for cut in occupied[:-1])
        worst_bits = max(cut_bits, default=0)
        repeated = [unit for unit, home in enumerate(assignment.homes) if home == ANYWHERE]
        restart = Start(
            segments=tuple(tuple(self.units[unit].name for unit in segment) for segment in segments),
            carried=tuple(frozenset(self.problem.values[v].name for v in values) for values in carried),
            repeated=frozenset(self.units[unit].name for unit in repeated),
            usual_bits=worst_bits,
        )
        return Solution(segments, carried, cut_bits, -(-worst_bits // 8), restart)


def occupied_segments(runs: Iterable[int]) -> list[int]:
    """List the segments in which something runs."""
    return sorted(members(reduce(or_, runs, 0))) or [0]


def last_runs(runs: Iterable[int]) -> Integers:
    """For each unit, the last segment in which it runs."""
    return np.array([where.bit_length() - 1 for where in runs])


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
    first = min((runs[writer].bit_length() - 1 for writer in value.writers), default=0)
    last = union_of(runs, value.readers).bit_length() - 1
    return range(first, last)
