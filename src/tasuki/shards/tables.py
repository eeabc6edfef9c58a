"""Turns a table into a row of shards. A packet tries them in turn, and the first that hits runs its action.

This is correct because of how rows are placed (see `placement`): of all the rows that a packet matches, the
winner is in the earliest shard. So no rank crosses a link, and a row that would lose is never hit, counted or
metered. Only the last shard has the table's default action.

An action notes that the row is *found*, which also says what follows the table, and each shard tests that.
Were each shard to lead to the next on a miss, the compiler would carry an outcome for every shard so far.
"""

from dataclasses import replace

from tasuki import p4
from tasuki.p4.program import ADDED_PREFIX
from tasuki.p4.replication.editing import PipelineEditor
from tasuki.shards.outlining import ShardScratch
from tasuki.shards.sharding import TableShards, shard_name

_NO_ACTION = f"{ADDED_PREFIX}no_action"


def passing_on(shards: TableShards) -> p4.Call:
    """Return what a shard does on a miss, unless it is the last.

    The name has the number of shards. A shard's rows depend on that, so its segment must change with it.
    """
    return p4.Call(f"{ADDED_PREFIX}next_of_{shards.count}_shards")


def add_shards(editor: PipelineEditor, table: p4.Table, shards: TableShards, scratch: ShardScratch) -> str:
    """Add the shards that stand for a table, and return the first."""
    names = [action.name for action in table.actions]
    is_by_hit = isinstance(table.next, p4.ByHit)
    onward = {name: table.next_after(name, hit=True) for name in names}
    actions, default = table.actions, passing_on(shards)
    if table.selector:
        # A row whose group is empty runs the program's default action, and no other row may be tried.
        # So here the shard's bank gives the default action that passes a packet on.
        default = table.default or p4.Call(_NO_ACTION)
        if not table.default:
            actions, onward[_NO_ACTION] = (*actions, p4.Action(_NO_ACTION)), table.next_after(None, hit=True)
    codes = {target: code for code, target in enumerate(dict.fromkeys(onward.values()), 1)}
    found = scratch.field(f"{table.name}.found", len(codes).bit_length())
    noting = [replace(a, body=(*a.body, p4.Assign(found, p4.Const(codes[onward[a.name]])))) for a in actions]
    actions = (p4.Action(passing_on(shards).action), *noting)
    has_hit = scratch.field(f"{table.name}.has_hit", 1) if table.selector and is_by_hit else None

    first = editor.add(_shard(table, shards, shards.count - 1))
    following: str | None = first
    for target, code in codes.items():
        then = editor.branch(has_hit, target, table.next_after(None, hit=False)) if has_hit else target
        following = editor.branch(p4.op("==", found, code), then, following)
    for number in reversed(range(shards.count - 1)):
        shard = replace(_shard(table, shards, number), actions=actions, default=default, next=following)
        if has_hit:
            shard = replace(
                shard, next=p4.ByHit(editor.do([p4.Assign(has_hit, p4.Const(1))], following), following)
            )
        first = editor.add(replace(shard, const_default=not table.selector))
        following = editor.branch(p4.op("==", found, 0), first, following)
    return first


def _shard(table: p4.Table, shards: TableShards, number: int) -> p4.Table:
    """Const entries are in order of precedence, so they only have to be dealt out in turn."""
    first = number * shards.rows_each
    return replace(
        table,
        name=shard_name(table.name, number),
        max_size=shards.rows_each,
        const_entries=table.const_entries[first : first + shards.rows_each],
        initial_entries=(),
    )
