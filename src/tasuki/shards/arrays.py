"""Sends each use of an array to the slice that has its cell. An index that is out of range goes to none.

Where the slices share a switch, the action itself chooses. Where they are spread, the control flow does, and
each slice gets a copy of the use. That would tie all slices to one switch again if a write depended on a
read, since each slice's write would wait for every slice's read. So where all uses of some arrays have one
index, the whole *stretch* from the first use to the last is copied for each slice.
"""

from collections.abc import Mapping, Set
from dataclasses import dataclass, replace

from tasuki import p4
from tasuki.p4.expressions import fields_in
from tasuki.p4.replication.editing import PipelineEditor, leading_to, replaced
from tasuki.shards.outlining import ShardScratch, uses_any
from tasuki.shards.sharding import ArrayShards, shard_name

_Use = p4.ReadRegister | p4.WriteRegister | p4.Count | p4.Meter
_Nodes = Mapping[str, p4.Node]


def sliced(array: p4.Array, shards: ArrayShards) -> list[p4.Array]:
    return [
        replace(array, name=shard_name(array.name, number), size=len(cells), first_cell=cells.start)
        for number, cells in enumerate(shards.slices)
    ]


@dataclass(frozen=True, slots=True)
class _Address:
    """The fields that say which slice has a cell, counting from 1, and where in that slice it is."""

    shards: ArrayShards
    slice: p4.Field
    cell: p4.Field

    @classmethod
    def of(cls, array: str, shards: ArrayShards, scratch: ShardScratch) -> "_Address":
        return cls(
            shards,
            scratch.field(f"{array}.slice", shards.count.bit_length()),
            scratch.field(f"{array}.cell", (shards.cells_each - 1).bit_length()),
        )

    def set_to(self, index: p4.Expression) -> list[p4.Statement]:
        is_in_range = p4.op("and", p4.op(">=", index, 0), p4.op("<", index, self.shards.size))
        safe = p4.op("?", is_in_range, index, 0)  # simple_switch exits if it is to divide a negative number.
        number = p4.op("+", p4.op("/", safe, self.shards.cells_each), 1)
        return [
            p4.Assign(self.slice, p4.op("?", is_in_range, number, 0)),
            p4.Assign(self.cell, p4.op("%", safe, self.shards.cells_each)),
        ]

    def is_in(self, number: int) -> p4.Expression:
        return p4.op("==", self.slice, number + 1)

    def aimed(self, use: _Use, number: int) -> p4.Statement:
        return replace(use, array=shard_name(use.array, number), index=self.cell)


def choosing_in_actions(
    table: p4.Table, arrays: Mapping[str, ArrayShards], scratch: ShardScratch
) -> p4.Table:
    """Return a table whose actions use the slices of some arrays."""

    def choosing(use: p4.Statement) -> list[p4.Statement]:
        if not isinstance(use, _Use) or use.array not in arrays:
            return [use]
        address = _Address.of(use.array, arrays[use.array], scratch)
        numbers = range(address.shards.count)
        return [
            *address.set_to(use.index),
            *(p4.If(address.is_in(n), (address.aimed(use, n),)) for n in numbers),
        ]

    return replace(table, actions=tuple(replace(a, body=replaced(a.body, choosing)) for a in table.actions))


def choosing_by_branches(
    pipeline: p4.ControlFlow, arrays: Mapping[str, ArrayShards], program: p4.Program, scratch: ShardScratch
) -> p4.ControlFlow:
    """Return a pipeline that uses the slices of some arrays. Each use must be alone in its table."""
    while first := next((node for node in pipeline.nodes.values() if uses_any(node, arrays)), None):
        (array,) = p4.arrays(first)
        stretch = _stretch_with_one_index(pipeline.nodes, array, arrays, program) or {first.name: first}
        pipeline = _copied_for_each_slice(pipeline, stretch, _Address.of(array, arrays[array], scratch))
    return pipeline


def _stretch_with_one_index(
    nodes: _Nodes, array: str, arrays: Mapping[str, ArrayShards], program: p4.Program
) -> _Nodes | None:
    """Return the stretch of an array's uses, and of other arrays' uses within it, if it can be copied."""
    used, stretch = set[str](), _between(nodes, {array})
    while used != (used := {name for node in stretch.values() for name in p4.arrays(node)}):
        stretch = _between(nodes, used)
    if any(arrays.get(name) != arrays[array] for name in used) or not all(
        map(_may_be_copied, stretch.values())
    ):
        return None
    index, *others = {use.index for node in stretch.values() if (use := _use_in(node))}
    followed = (node for node in stretch.values() if not stretch.keys().isdisjoint(node.successors))
    written = (p4.writes(node, program) | p4.implicit_writes(node, program) for node in followed)
    changes = any(not fields_in(index).isdisjoint(fields) for fields in written)
    return None if others or changes else stretch


def _between(nodes: _Nodes, arrays: Set[str]) -> _Nodes:
    """Return the uses of some arrays, and all nodes on a path from one to another, in program order."""
    uses = {name for name, node in nodes.items() if uses_any(node, arrays)}
    after, before = set[str | None](uses), set(uses)
    for name, node in nodes.items():
        after.update(node.successors if name in after else ())
    for name in reversed(list(nodes)):
        if not before.isdisjoint(nodes[name].successors):
            before.add(name)
    return {name: node for name, node in nodes.items() if name in after and name in before}


def _may_be_copied(node: p4.Node) -> bool:
    """Say whether no entry, counter or digest goes by a node's name."""
    if isinstance(node, p4.Conditional):
        return True
    learns = any(isinstance(statement, p4.Learn) for statement in p4.statements_in(node))
    return node.const_default and not (node.keys or node.direct_counter or node.direct_meter or learns)


def _use_in(node: p4.Node) -> _Use | None:
    return next((each for each in p4.statements_in(node) if isinstance(each, _Use)), None)


def _copied_for_each_slice(pipeline: p4.ControlFlow, stretch: _Nodes, address: _Address) -> p4.ControlFlow:
    """Have a packet's first use lead into its slice's copy of the stretch, or into one more with no uses."""
    first, count = next(iter(stretch)), address.shards.count
    editor = PipelineEditor(f"slices_at.{first}")
    copies = [
        {name: shard_name(f"{first}.{name}", number) for name in stretch} for number in range(count + 1)
    ]
    for number, names in enumerate(copies):
        for name, node in stretch.items():
            copy = leading_to(replace(node, name=names[name]), names)
            if (use := _use_in(copy)) and isinstance(copy, p4.Table):
                body = (address.aimed(use, number),) if number < count else ()
                copy = replace(copy, actions=(replace(copy.actions[0], body=body),))
            editor.add(copy)
    entrances: dict[str, str | None] = {}
    for name, node in stretch.items():
        if use := _use_in(node):
            choice: str | None = copies[count][name]
            for number in reversed(range(count)):
                choice = editor.branch(address.is_in(number), copies[number][name], choice)
            entrances[name] = editor.do(address.set_to(use.index), choice)
    return editor.finish_round(pipeline, entrances)
