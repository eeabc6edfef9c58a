"""Rewrites a program so that it has shards. A steered table gets only the template of its shards."""

from dataclasses import replace

from tasuki import p4
from tasuki.p4.program import ADDED_PREFIX
from tasuki.p4.replication.editing import PipelineEditor
from tasuki.shards.arrays import choosing_by_branches, choosing_in_actions, sliced
from tasuki.shards.outlining import SCRATCH_HEADER, ShardScratch, outlined, uses_any
from tasuki.shards.sharding import Sharding, shard_name
from tasuki.shards.steering import add_template
from tasuki.shards.tables import add_shards


def sharded_program(program: p4.Program, sharding: Sharding) -> p4.Program:
    if not sharding:
        return program
    scratch, arrays = ShardScratch(), list[p4.Array]()
    ingress, egress = (
        _sharded(each, program, sharding, scratch) for each in (program.ingress, program.egress)
    )
    for name, array in program.arrays.items():
        arrays += sliced(array, sharding.arrays[name]) if name in sharding.arrays else [array]
    added = (
        {SCRATCH_HEADER: p4.Header(SCRATCH_HEADER, scratch.fields, metadata=True)} if scratch.fields else {}
    )
    return replace(
        program,
        headers={**program.headers, **added},
        ingress=ingress,
        egress=egress,
        arrays={array.name: array for array in arrays},
    )


def program_for_banks(program: p4.Program, sharding: Sharding) -> p4.Program:
    """Return a program that has the tables of all segments. It is only for reading and writing banks."""
    sharded = sharded_program(program, sharding)
    nodes = dict(sharded.ingress.nodes) if sharding.steered else {}
    for table in sharding.steered:
        names = (shard_name(table, number) for number in range(sharding.tables[table].count))
        nodes |= {name: replace(nodes[shard_name(table, 0)], name=name) for name in names}
    return replace(sharded, ingress=replace(sharded.ingress, nodes=nodes)) if nodes else sharded


def _sharded(
    pipeline: p4.ControlFlow, program: p4.Program, sharding: Sharding, scratch: ShardScratch
) -> p4.ControlFlow:
    spread = {name: shards for name, shards in sharding.arrays.items() if shards.is_spread}
    tables = [node for node in pipeline.nodes.values() if isinstance(node, p4.Table)]
    for table in tables:
        editor = PipelineEditor(f"shards.{table.name}")
        if shards := sharding.tables.get(table.name):
            lookup = outlined(editor, table, program.arrays, scratch)
            if shards.is_steered:
                first = add_template(editor, lookup, shards, program, scratch)
            else:
                first = add_shards(editor, lookup, shards, scratch)
            pipeline = editor.finish_round(pipeline, {table.name: first})
        elif uses_any(table, spread):
            editor.add(outlined(editor, table, spread, scratch))
            pipeline = editor.finish_round(pipeline, {})
    pipeline = choosing_by_branches(pipeline, spread, program, scratch)
    nodes = dict(pipeline.nodes)
    for name, node in nodes.items():
        if isinstance(node, p4.Table) and uses_any(node, sharding.arrays):
            nodes[name] = choosing_in_actions(node, sharding.arrays, scratch)
    pipeline = replace(pipeline, nodes=nodes)
    for table in tables:
        if not table.keys and uses_any(table, spread):
            pipeline = _with_uses_named_after(table, pipeline)
    return pipeline


def _with_uses_named_after(table: p4.Table, pipeline: p4.ControlFlow) -> p4.ControlFlow:
    """Call the tables that have taken over a keyless table's uses its shards. Nothing else is left of it."""
    editor, names = PipelineEditor(""), dict[str, str | None]()
    origin = f"{ADDED_PREFIX}shards.{table.name}"
    for name, node in pipeline.nodes.items():
        if (
            isinstance(node, p4.Table)
            and p4.arrays(node)
            and node.actions[0].name.rpartition("_")[0] == origin
        ):
            shard = replace(node, name=shard_name(table.name, len(names)), max_size=table.max_size)
            names[name] = editor.add(replace(shard, source=table.source))
    return editor.finish_round(pipeline, names)
