"""The shape of a pipeline's control flow: where its branches split and join, and which of them are long.

A cut may well fall inside a *long* branch, such as all that follows an early `return`. The *trunk* of such a
branch is the nodes that every packet passes on the branch's longest arm. `control.py` commits fields there.
"""

from collections.abc import Callable, Sequence
from operator import is_

from tasuki import p4

_LEAST_LONG_TABLES = 4


class Branches:
    """Nodes go by position, and the pipeline's end comes after them.

    `dominator[i]` is the last node that every way to node `i` passes, and `rejoin[i]` the first that every
    way from it does. `trunks` has the trunk of each long branch, from its fork to its join.
    """

    def __init__(self, pipeline: p4.ControlFlow) -> None:
        self._arrange(list(p4.in_program_order(pipeline.start, pipeline.nodes).values()))
        if not all(map(is_, reordered := self._with_long_arms_last(), self.nodes)):
            self._arrange(reordered)
        forks = (fork for fork in range(len(self.nodes)) if self.dominator[self.rejoin[fork]] == fork)
        self.trunks = [trunk for fork in forks if (trunk := self._trunk(fork))]

    def _arrange(self, nodes: list[p4.Node]) -> None:
        self.nodes = nodes
        self.position = {name: i for i, name in enumerate([*(node.name for node in nodes), None])}
        self.successors = [[self.position[name] for name in node.successors] for node in nodes]
        self.predecessors: list[list[int]] = [[] for _ in self.position]
        for i, following in enumerate(self.successors):
            for successor in following:
                self.predecessors[successor].append(i)
        self.dominator, self.rejoin = [0] * len(self.position), [len(nodes)] * len(self.position)
        for i in range(1, len(self.position)):
            self.dominator[i] = _common(self.predecessors[i], self.dominator, max)
        for i in reversed(range(len(nodes))):
            self.rejoin[i] = _common(self.successors[i], self.rejoin, min)

    def region(self, start: int, goal: int) -> list[int]:
        """The nodes whose branches decide whether and how a packet gets from start to goal, last first."""
        found, pending = set(), [start]
        while pending:
            if (node := self.skip(pending.pop(), goal)) < goal and node not in found:
                found.add(node)
                pending += self.successors[node]
        return sorted(found, reverse=True)

    def skip(self, node: int, goal: int) -> int:
        """The last node before the goal that every way from this one passes."""
        while node < goal and self.rejoin[node] < goal:
            node = self.rejoin[node]
        return node

    def _with_long_arms_last(self) -> list[p4.Node]:
        """The nodes in an order in which a packet that takes a shorter arm has finished it first."""
        tables_from = [0] * len(self.position)  # as sets of positions
        for i in reversed(range(len(self.nodes))):
            tables_from[i] = _is_keyed(self.nodes[i]) << i
            for successor in self.successors[i]:
                tables_from[i] |= tables_from[successor]

        def arms(fork: int) -> list[int]:
            def tables_in(arm: int) -> int:
                return (tables_from[arm] & ~tables_from[self.rejoin[fork]]).bit_count()

            following = [i for i in self.successors[fork] if i < len(self.nodes)]
            if len(following) < 2:
                return following
            return sorted(following, key=lambda arm: tables_in(arm) * (tables_in(arm) >= _LEAST_LONG_TABLES))

        finished: dict[int, None] = {}
        path = [(0, arms(0))] if self.nodes else []
        while path:
            node, unvisited = path[-1]
            if not unvisited:
                finished[node] = None
                path.pop()
            elif (arm := unvisited.pop()) not in finished:
                path.append((arm, arms(arm)))
        return [self.nodes[i] for i in reversed(finished)]

    def _trunk(self, fork: int) -> list[int]:
        """Return a branch's trunk, which is empty unless the branch is long.

        The trunk has only nodes before which all other arms have ended.
        """
        join = self.rejoin[fork]
        *others, last = self.predecessors[join]
        passed = [last]
        while passed[-1] != fork:
            passed.append(self.dominator[passed[-1]])
        passed.reverse()
        if not others or len(passed) < 2:
            return []
        if sum(map(_is_keyed, self.nodes[passed[1] : join])) < _LEAST_LONG_TABLES:
            return []
        trunk = [node for node in passed[1:] if all(i < node or self._dominates(node, i) for i in others)]
        return [fork, *trunk, join]

    def _dominates(self, node: int, other: int) -> bool:
        while other > node:
            other = self.dominator[other]
        return other == node


def _is_keyed(node: p4.Node) -> bool:
    return isinstance(node, p4.Table) and bool(node.keys)


def _common(nodes: Sequence[int], parent: Sequence[int], farther: Callable[[set[int]], int]) -> int:
    """The nearest common ancestor, in a tree in which `farther` picks a node that is no one's ancestor."""
    if len(nodes) == 1:
        return nodes[0]
    front = set(nodes)
    while len(front) > 1:
        node = farther(front)
        front ^= {node}
        front.add(parent[node])
    return front.pop()
