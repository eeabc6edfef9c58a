"""Turns a table into a row of shards. A packet tries them in turn, and the first that hits runs its action.

That is right because of where rows are (see `placement`): of all that a packet matches, the winner is in the
earliest shard. So no rank crosses a link, and a row that would lose is never hit, counted or metered.
Only the last shard has the table's default action.
"""

from dataclasses import replace

from tasuki import p4
from tasuki.p4.program import ADDED_PREFIX
from tasuki.p4.replication.editing import PipelineEditor, redirected
from tasuki.shards.outlining import Scratch
from tasuki.shards.sharding import TableShards, shard_name


def passing_on(shards: TableShards) -> p4.Call:
    """Return what a shard does on a miss, unless it is the last.

    The name has the number of shards. A shard's rows depend on that, so its segment must change with it.
    """
    return p4.Call(f"{ADDED_PREFIX}next_of_{shards.count}_shards")


def add_shards(editor: PipelineEditor, table: p4.Table, shards: TableShards, scratch: Scratch) -> str:
    """Add the shards that stand for a table, and return the first."""
    following = editor.add(_shard(table, shards, shards.count - 1))
    for number in reversed(range(shards.count - 1)):
        shard = _shard(table, shards, number)
        if table.selector:
            shard = _with_a_flag(editor, shard, passing_on(shards), following, scratch)
        else:
            shard = _with_a_default(shard, passing_on(shards), following)
        following = editor.add(shard)
    return following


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


def _with_a_default(shard: p4.Table, passing: p4.Call, following: str) -> p4.Table:
    """Have the program's default action lead to the next shard."""
    onward: p4.ByHit | p4.ByAction
    if isinstance(shard.next, p4.ByHit):
        onward = p4.ByHit(shard.next.hit, following)
    else:
        targets = ((action.name, shard.next_after(action.name, hit=True)) for action in shard.actions)
        onward = p4.ByAction((*targets, (passing.action, following)))
    actions = (p4.Action(passing.action), *shard.actions)
    return replace(shard, actions=actions, default=passing, const_default=True, next=onward)


def _with_a_flag(
    editor: PipelineEditor, shard: p4.Table, passing: p4.Call, following: str, scratch: Scratch
) -> p4.Table:
    """Have the default action that the shard's bank gives it lead to the next shard.

    A row whose group is empty misses too, and no other row may be tried. It runs the program's own default.
    """
    has_no_row = scratch.field(f"{shard.name}.has_no_row", 1)
    noting = p4.Action(passing.action, (), (p4.Assign(has_no_row, p4.Const(1)),))
    if isinstance(shard.next, p4.ByAction):
        onward = replace(shard.next, targets=(*shard.next.targets, (passing.action, following)))
        shard = replace(shard, next=onward)
    targets = {name: editor.branch(has_no_row, following, name) for name in shard.successors}
    return replace(
        shard, actions=(noting, *shard.actions), const_default=False, next=redirected(shard, targets)
    )
