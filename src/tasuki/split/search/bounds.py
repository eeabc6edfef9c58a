"""Cheap lower bounds. They hold for every split of the problem, with any number of segments.

If two units cannot share a switch, because of all that lies between them, then some cut parts them.
The cheapest cut that does so is a minimum cut in a flow network. A value that could be had by repeating
its writer is left out, which can only lower the bound.
"""

from collections.abc import Iterator

from ortools.graph.python.max_flow import SimpleMaxFlow

from tasuki.fabric.cost import members
from tasuki.fabric.packing import chain_stages, could_fit, free_room
from tasuki.split.search.graph import Graph
from tasuki.split.search.problem import Value

_MOST_PAIRS = 12
_UNCUTTABLE_BITS = 1 << 24


def least_segments(graph: Graph) -> int:
    needs, model = graph.needs(range(len(graph.units))), graph.model
    sram = sum(t.sram_blocks for t in needs.tables) + sum(a.sram_blocks for a in needs.arrays)
    amounts = (
        (sram, model.sram_blocks_per_stage),
        (sum(table.tcam_blocks for table in needs.tables), model.tcam_blocks_per_stage),
        (len(needs.tables), model.tables_per_stage),
        (len(needs.arrays), model.registers_per_stage),
        (max(chain_stages(needs, model), default=0), 1),
    )
    return max(1, *(-(-needed // max(1, per_stage * model.stages)) for needed, per_stage in amounts))


def least_worst_bits(graph: Graph) -> int:
    by_class = [
        (
            overhead_bits,
            [v for v in graph.problem.values if v.classes >> number & 1 and _must_be_carried(graph, v)],
        )
        for number, overhead_bits in enumerate(graph.problem.overhead_bits)
    ]
    overhead_bits, values = max(by_class, key=lambda c: c[0] + sum(value.bits for value in c[1]))
    cuts = _cheapest_cuts(graph, values, list(_parted_pairs(graph)))
    return max([0, *(overhead_bits + bits for bits in cuts)])


def _must_be_carried(graph: Graph, value: Value) -> bool:
    return not any(graph.repeatable[writer] for writer in value.writers)


def _parted_pairs(graph: Graph) -> Iterator[tuple[int, int]]:
    """For some units spread over the program, the first descendant that cannot be on the same switch."""
    ancestors = [0] * len(graph.units)
    for unit, earlier_units in enumerate(graph.predecessors):
        ancestors[unit] = 1 << unit
        for earlier in earlier_units:
            ancestors[unit] |= ancestors[earlier]
    fixed = [unit for unit, repeatable in enumerate(graph.repeatable) if not repeatable]
    room = free_room(graph.model)

    def parted(first: int, last: int) -> bool:
        between = [unit for unit in members(ancestors[last]) if ancestors[unit] >> first & 1]
        return not could_fit(graph.needs(between), graph.model, room)

    for first in fixed[:: len(fixed) // _MOST_PAIRS + 1]:
        descendants = [unit for unit in fixed if ancestors[unit] >> first & 1]
        samples = [*descendants[:: len(descendants) // _MOST_PAIRS + 1], descendants[-1]]
        if (last := next((unit for unit in samples if parted(first, unit)), None)) is not None:
            yield first, last


def _cheapest_cuts(graph: Graph, values: list[Value], pairs: list[tuple[int, int]]) -> Iterator[int]:
    """The source's side is what has run. A value is one edge, between its writers and its readers."""
    edges = {(unit, a): _UNCUTTABLE_BITS for unit, earlier in enumerate(graph.predecessors) for a in earlier}
    source, sink = len(graph.units), len(graph.units) + 1
    for number, value in enumerate(values):
        written, read = sink + 1 + 2 * number, sink + 2 + 2 * number
        edges[written, read] = value.bits
        edges |= {(writer, written): _UNCUTTABLE_BITS for writer in value.writers or [source]}
        edges |= {(read, reader): _UNCUTTABLE_BITS for reader in value.readers}
    for first, last in pairs:
        network = edges | {(source, first): _UNCUTTABLE_BITS, (last, sink): _UNCUTTABLE_BITS}
        flow = SimpleMaxFlow()
        flow.add_arcs_with_capacity(*zip(*network, strict=True), list(network.values()))
        if flow.solve(source, sink) == flow.OPTIMAL and flow.optimal_flow() < _UNCUTTABLE_BITS:
            yield flow.optimal_flow()
