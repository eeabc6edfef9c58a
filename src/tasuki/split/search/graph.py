"""The problem's dependency graph, and what any assignment of its units costs and needs."""

from collections.abc import Collection, Container, Iterable, Sequence
from copy import copy
from dataclasses import dataclass, replace
from functools import cached_property, reduce
from itertools import compress, pairwise
from operator import or_

import msgspec
import rustworkx
import xxhash

from tasuki.fabric import Needs, SwitchModel, TableNeed, pack
from tasuki.fabric.cost import members, without_implied_gaps
from tasuki.fabric.packing import chain_stages, least_stages
from tasuki.split.search.classes import Classes, Integers
from tasuki.split.search.problem import Solution, SplitProblem, Start, Value

ANYWHERE = -1
"""The set of all segments. A unit that may run again in all of them never has its results carried."""


@dataclass(frozen=True, slots=True)
class Assignment:
    """Each unit's segment, and the set of later segments in which it may run again.

    A reader takes a unit's results from the last of those segments up to its own, and the unit runs only in
    those from which some reader does. So where it is not read, a unit's segment only upholds the order.
    """

    segment_of: tuple[int, ...]
    reruns: tuple[int, ...]

    @staticmethod
    def of(segment_of: Sequence[int], repeated: Container[int] = ()) -> "Assignment":
        """Return the assignment in which the `repeated` units run wherever they are read, and others once."""
        reruns = [ANYWHERE if unit in repeated else 0 for unit in range(len(segment_of))]
        return Assignment(tuple(segment_of), tuple(reruns))


class UnitGraph:
    """Sets of units or of segments are integers, with one bit for each."""

    def __init__(self, problem: SplitProblem, model: SwitchModel) -> None:
        self.problem = problem
        self.model = model
        self.units = problem.units
        self._fits: dict[tuple[int, ...], bool] = {}
        self._fingerprints: dict[tuple[int, ...], int] = {}

    def repriced(self, problem: SplitProblem) -> "UnitGraph":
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
        """For each unit, the units that cannot be in a later segment than it. Shared arrays make cycles."""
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
                found[writer].update(value.readers)
        return [
            [reader for reader in sorted(readers) if reader > writer] for writer, readers in enumerate(found)
        ]

    @cached_property
    def repeatable(self) -> list[bool]:
        """Select the units that the problem marks as repeatable and that really can be repeated."""
        barred = {block_unit for block in self.blocks if len(block) > 1 for block_unit in block}
        waiting: list[list[int]] = [[] for _ in self.units]
        for index, earlier in enumerate(self.predecessors):
            for unit in earlier:
                waiting[unit].append(index)
        for value in self.problem.values:
            if len(value.writers) > 1:
                barred.update(value.writers)
        return [
            unit.repeatable
            and not unit.arrays
            and index not in barred
            and bool(self.consumers[index])
            and waiting[index] == self.consumers[index]
            for index, unit in enumerate(self.units)
        ]

    def needs(self, units: Iterable[int]) -> Needs:
        """Return the needs of a segment that runs these units."""
        waits: dict[int, tuple[int, int]] = {}
        staged: dict[int, tuple[int, int]] = {}
        for index in sorted(units):
            later_than = not_before = 0
            for earlier, gap in self.units[index].after:
                if earlier not in waits:
                    continue
                if earlier not in staged:
                    later_than |= waits[earlier][0]
                    not_before |= waits[earlier][1]
                elif gap:
                    later_than |= 1 << earlier
                else:
                    not_before |= 1 << earlier
            waits[index] = later_than, not_before
            if self.units[index].staged:
                staged[index] = waits[index]
        after = without_implied_gaps(staged)
        position = {index: number for number, index in enumerate(after)}
        tables = tuple(
            TableNeed(u.name, u.sram_blocks, u.tcam_blocks, tuple([(position[a], gap) for a, gap in edges]))
            for u, edges in ((self.units[index], edges) for index, edges in after.items())
        )
        arrays = {array.name: array for index in waits for array in self.units[index].arrays}
        return Needs(tables, tuple(arrays[name] for name in sorted(arrays)))

    @cached_property
    def whole_needs(self) -> Needs:
        """The needs of a segment that runs every unit."""
        return self.needs(range(len(self.units)))

    def fingerprint(self, units: Iterable[int]) -> int:
        """Hash all that decides whether these units pack into a switch."""
        if (key := tuple(sorted(units))) not in self._fingerprints:
            encoded = msgspec.msgpack.encode((self.needs(key), self.model))
            self._fingerprints[key] = xxhash.xxh3_64_intdigest(encoded)
        return self._fingerprints[key]

    def fits(self, units: Iterable[int], *, thorough: bool = False, packed: Collection[int] = ()) -> bool:
        """Say whether these units are found to pack into a switch. The first answer for them is final.

        `packed` has the fingerprints of segments that are known to pack.
        """
        key = tuple(sorted(units))
        if key not in self._fits and packed and self.fingerprint(key) in packed:
            self._fits[key] = True
        if key not in self._fits:
            is_possible = self._is_within_totals(key)
            self._fits[key] = is_possible and pack(self.needs(key), self.model, thorough=thorough) is not None
        return self._fits[key]

    def _is_within_totals(self, units: Sequence[int]) -> bool:
        """Say whether a switch has the blocks for these tables, which is far quicker than to pack them."""
        model, tables = self.model, [self.units[unit] for unit in units if self.spans[unit]]
        return (
            sum(table.sram_blocks for table in tables) <= model.stages * model.sram_blocks_per_stage
            and sum(table.tcam_blocks for table in tables) <= model.stages * model.tcam_blocks_per_stage
        )

    def least_segments(self) -> int:
        needs, model = self.whole_needs, self.model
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
        consumers = self.consumers
        for unit in compress(reversed(range(len(runs))), reversed(assignment.reruns)):
            own, readers = runs[unit], 0
            for reader in consumers[unit]:
                readers |= runs[reader]
            sites = own | assignment.reruns[unit] & -own
            runs[unit] = sources_of(readers, sites) if readers & ~sites else readers
        return runs

    def live_cuts(self, runs: Sequence[int]) -> list[int]:
        """For each value, the set of cuts that it crosses."""
        return [_live_cuts(value, runs) for value in self.problem.values]

    def bits_by_class(self, assignment: Assignment) -> Integers:
        """A row for the cut after each occupied segment but the last, with a column for each class."""
        runs = self.runs(assignment)
        return self.classes.cut_bits(runs, occupied_segments(runs))

    def solution(self, assignment: Assignment) -> Solution:
        """Turn an assignment into a solution, without empty segments. Its bytes are only an estimate."""
        runs = self.runs(assignment)
        occupied = occupied_segments(runs)
        segments = tuple(map(tuple, units_by_segment(runs).values()))
        live_cuts = self.live_cuts(runs)
        cut_bits = tuple(self.classes.cut_bits(runs, occupied).max(axis=1).tolist())
        carried = tuple(values_on(cut, live_cuts) for cut in occupied[:-1])
        worst_bits = max(cut_bits, default=0)
        repeated = [unit for unit, reruns in enumerate(assignment.reruns) if reruns == ANYWHERE]
        restart = Start(
            segments=tuple(tuple(self.units[unit].name for unit in segment) for segment in segments),
            carried=tuple(frozenset(self.problem.values[v].name for v in values) for values in carried),
            repeated=frozenset(self.units[unit].name for unit in repeated),
            usual_bits=worst_bits,
        )
        return Solution(segments, carried, cut_bits, -(-worst_bits // 8), restart)


def occupied_segments(runs: Iterable[int]) -> list[int]:
    """List the segments in which something runs."""
    return sorted(members(reduce(or_, set(runs), 0))) or [0]


def first_of(segments: int) -> int:
    """Return the first of a set of segments, or -1 if it is empty."""
    return (segments & -segments).bit_length() - 1


def sources_of(readers: int, sites: int) -> int:
    """For each segment of `readers`, take the last of `sites` up to it. All three are sets."""
    sources = readers & sites
    for reader in members(readers & ~sites):
        sources |= 1 << (sites % (1 << reader)).bit_length() - 1
    return sources


def units_in(segment: int, runs: Sequence[int]) -> tuple[int, ...]:
    bit = 1 << segment
    return tuple([unit for unit, where in enumerate(runs) if where & bit])


def units_by_segment(runs: Sequence[int]) -> dict[int, list[int]]:
    """As `units_in` for every occupied segment, in their order."""
    found: dict[int, list[int]] = {segment: [] for segment in occupied_segments(runs)}
    lists = {where: [found[segment] for segment in members(where)] for where in set(runs)}
    for unit, where in enumerate(runs):
        for units in lists[where]:
            units.append(unit)
    return found


def values_on(cut: int, live_cuts: Sequence[int]) -> tuple[int, ...]:
    return units_in(cut, live_cuts)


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


def _live_cuts(value: Value, runs: Sequence[int]) -> int:
    written_in = union_of(runs, value.writers) or 1
    if len(value.writers) > 1:
        written_in &= -written_in
    cuts = 0
    for reader in members(union_of(runs, value.readers) & ~written_in):
        if earlier := written_in % (1 << reader):
            cuts |= (1 << reader) - (1 << earlier.bit_length() - 1)
    return cuts
