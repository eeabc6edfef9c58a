"""The graph in the form that a walk needs: few edges, and the units that each unit prefers to stay with."""

from collections import defaultdict
from dataclasses import dataclass

from tasuki.fabric.cost import without_implied_gaps
from tasuki.split.search.graph import UnitGraph

MAX_SLOTS = 63
MAX_STAGES = 64

_SEEDS_PER_TABLE = 3
_LINK_WEIGHT_PER_BIT = 6
_MOST_LINKS_PER_VALUE = 256


@dataclass(frozen=True, slots=True)
class Adjacency:
    """The graph's units and edges, for a walk.

    `seeds` repeats each unit as often as moves should start from it. The other lists have one item for each
    unit.

    `span` is the fewest stages that a unit takes. `arrays` are the blocks of the arrays of which it is the
    first user, and `total_sram` includes them. `links` holds (unit, weight) for the units with which it
    shares a value, where wide values with few readers weigh most.
    """

    graph: UnitGraph
    seeds: list[int]
    span: list[int]
    arrays: list[list[int]]
    total_sram: list[int]
    after: list[list[tuple[int, int]]]
    predecessors: list[list[int]]
    successors: list[list[int]]
    links: list[list[tuple[int, int]]]


def adjacency_of(graph: UnitGraph) -> Adjacency:
    units = graph.units
    first_users = {array: index for index, unit in reversed(list(enumerate(units))) for array in unit.arrays}
    arrays = [[a.sram_blocks for a in unit.arrays if first_users[a] == i] for i, unit in enumerate(units)]
    predecessors = _few_predecessors(graph)
    successors: list[list[int]] = [[] for _ in units]
    for index, earlier_units in enumerate(predecessors):
        for earlier in earlier_units:
            successors[earlier].append(index)
    return Adjacency(
        graph,
        seeds=[i for i, unit in enumerate(units) for _ in range(_SEEDS_PER_TABLE if unit.staged else 1)],
        span=graph.spans,
        arrays=arrays,
        total_sram=[unit.sram_blocks + sum(own) for unit, own in zip(units, arrays, strict=True)],
        after=_few_gaps(graph),
        predecessors=predecessors,
        successors=successors,
        links=_links(graph),
    )


def _few_gaps(graph: UnitGraph) -> list[list[tuple[int, int]]]:
    edges = [{(a, gap if graph.units[a].staged else 0) for a, gap in unit.after} for unit in graph.units]
    return _reduced(graph, edges)


def _few_predecessors(graph: UnitGraph) -> list[list[int]]:
    backward = [{(a, 0) for a in earlier if a < index} for index, earlier in enumerate(graph.predecessors)]
    return [
        [a for a, _ in edges] + sorted(a for a in graph.predecessors[index] if a > index)
        for index, edges in enumerate(_reduced(graph, backward))
    ]


def _reduced(graph: UnitGraph, edges: list[set[tuple[int, int]]]) -> list[list[tuple[int, int]]]:
    """An edge from a repeatable unit always stays: its copy may be where the rest of a chain is not."""
    waits = {
        index: (sum(1 << a for a, gap in own if gap), sum(1 << a for a, gap in own if not gap))
        for index, own in enumerate(edges)
    }
    return [
        sorted({*needed, *(edge for edge in edges[index] if graph.repeatable[edge[0]])})
        for index, needed in without_implied_gaps(waits).items()
    ]


def _links(graph: UnitGraph) -> list[list[tuple[int, int]]]:
    weights: list[dict[int, int]] = [defaultdict(int) for _ in graph.units]
    for value in graph.problem.values:
        pairs = len(value.writers) * len(value.readers)
        if 0 < pairs <= _MOST_LINKS_PER_VALUE and (weight := _LINK_WEIGHT_PER_BIT * value.bits // pairs):
            for writer in value.writers:
                for reader in set(value.readers) - {writer}:
                    weights[writer][reader] += weight
                    weights[reader][writer] += weight
    return [sorted(own.items()) for own in weights]
