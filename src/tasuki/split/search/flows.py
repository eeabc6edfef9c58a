"""The cheapest way to draw one cut, as a minimum cut in a flow network.

Each unit is two nodes, which lie on the source's side

- if the unit runs *after* the cut, and
- if it is *late*, which means that it does not run before the cut.

Whatever follows a late unit is late, and a late unit runs after the cut. Those are the arcs that cannot be
cut. A unit that cannot be repeated is late if it runs after the cut, so its two nodes are one. Each value is
a node too, which is on the source's side if one of its readers runs after the cut. An arc of the value's bits
leads from there to its writer, and so is cut exactly where the value must be carried.
"""

import numpy as np
import rustworkx

from tasuki.split.search.classes import Flags, Floats, Integers
from tasuki.split.search.graph import UnitGraph

_SOURCE, _SINK = 0, 1
_FIXED_POINT = 1024
_UNCUTTABLE = 1 << 40


class FlowNetwork:
    """The arcs that are the same for every cut. `after`, `late` and `value_nodes` give node numbers."""

    def __init__(self, graph: UnitGraph) -> None:
        units = len(graph.units)
        self.after = 2 + np.arange(units)
        self.late = np.where(graph.repeatable, units + self.after, self.after)
        after, late = self.after.tolist(), self.late.tolist()
        implied = [(late[unit], after[unit]) for unit in range(units) if graph.repeatable[unit]]
        for unit, predecessors in enumerate(graph.predecessors):
            implied += [(late[earlier], late[unit]) for earlier in predecessors]

        # Values with the same readers share a node. A value with one reader uses that reader's node.
        node_of: dict[tuple[int, ...], int] = {(unit,): node for unit, node in enumerate(after)}
        self.size = 2 + 2 * units
        carried = []
        for value in graph.problem.values:
            if value.readers not in node_of:
                node_of[value.readers] = self.size
                implied += [(after[reader], self.size) for reader in value.readers]
                self.size += 1
            carried.append((node_of[value.readers], after[value.writers[0]] if value.writers else _SINK))
        self.implied = np.array(implied, np.int64).reshape(-1, 2)
        self.carried = np.array(carried, np.int64).reshape(-1, 2)
        self._implications: rustworkx.PyDiGraph[int, None] = rustworkx.PyDiGraph()
        self._implications.add_nodes_from(range(self.size))
        self._implications.add_edges_from_no_data(implied)

    def contracted(self, late: Integers, not_after: Integers) -> Integers:
        """Renumber the nodes, merging each node whose side these units imply into the source or the sink."""
        implications = self._implications.copy()
        implications.add_edges_from_no_data([(_SOURCE, node) for node in self.late[late].tolist()])
        implications.add_edges_from_no_data([(node, _SINK) for node in self.after[not_after].tolist()])
        numbers = np.arange(self.size)
        numbers[list(rustworkx.descendants(implications, _SOURCE))] = _SOURCE
        numbers[list(rustworkx.ancestors(implications, _SINK))] = _SINK
        return np.unique(numbers, return_inverse=True)[1]


class FlowCut:
    """One cut, at which some units are known to be `late`, and others known not to run after it."""

    def __init__(self, network: FlowNetwork, late: Integers, not_after: Integers) -> None:
        numbers = network.contracted(late, not_after)
        self._size = int(numbers.max()) + 1
        self._after, self._late = numbers[network.after], numbers[network.late]
        implied = numbers[network.implied]
        self._implied = implied[_can_be_cut(implied)]
        self._carried = numbers[network.carried]

    def cheapest(self, value_bits: Floats, after_gains: Floats, late_gains: Floats) -> Flags:
        """Say for each unit whether it runs after the cheapest cut.

        Ties go to the cut with the fewest such units.

        The gains are in bits, for each unit that runs after the cut or is late, and may be negative.
        """
        # Importing OR-Tools takes time and memory, which only a process that splits should pay.
        from ortools.graph.python.max_flow import SimpleMaxFlow

        gains = np.bincount(self._after, after_gains, self._size) + np.bincount(
            self._late, late_gains, self._size
        )
        nodes = np.arange(self._size)
        pulls = np.column_stack([np.where(gains > 0, _SOURCE, nodes), np.where(gains > 0, nodes, _SINK)])
        arcs = np.concatenate([self._carried, pulls])
        costs = (_FIXED_POINT * np.concatenate([value_bits, np.abs(gains)])).astype(np.int64)
        matters = _can_be_cut(arcs) & (costs > 0)

        flow = SimpleMaxFlow()
        flow.add_arc_with_capacity(_SOURCE, _SINK, 0)
        flow.add_arcs_with_capacity(*arcs[matters].T, costs[matters])
        flow.add_arcs_with_capacity(*self._implied.T, np.full(len(self._implied), _UNCUTTABLE))
        flow.solve(_SOURCE, _SINK)
        is_with_source = np.zeros(self._size, bool)
        is_with_source[flow.get_source_side_min_cut()] = True
        return is_with_source[self._after]


def _can_be_cut(arcs: Integers) -> Flags:
    """Say for each arc whether the choice of cut decides if the arc is cut."""
    tails, heads = arcs.T
    is_fixed: Flags = (
        (tails == _SINK) | (heads == _SOURCE) | (tails == heads) | ((tails == _SOURCE) & (heads == _SINK))
    )
    return ~is_fixed
