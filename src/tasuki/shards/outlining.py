"""Moves the statements of a table's actions into keyless tables behind it.

Every table that uses an array is on the array's switch. So a shard cannot use an array, and no table can use
an array that is spread. Such an action only notes that it ran, and its arguments:

    the table -> note its successor -> the statements of the action that ran -> exit, or that successor
"""

from collections.abc import Container, Sequence
from dataclasses import replace

from tasuki import p4
from tasuki.p4.program import ADDED_PREFIX
from tasuki.p4.replication.editing import PipelineEditor, redirected, replaced
from tasuki.p4.statements import rewrite_statement

SCRATCH_HEADER = f"{ADDED_PREFIX}shards"


class ShardScratch:
    """The metadata that sharding adds. Each field is 0 when a packet arrives."""

    def __init__(self) -> None:
        self.fields: dict[str, p4.FieldType] = {}

    def field(self, name: str, bits: int, *, signed: bool = False) -> p4.Field:
        self.fields[name] = p4.FieldType(max(1, bits), signed=signed)
        return p4.Field(SCRATCH_HEADER, name)


def uses_any(code: p4.Statement | p4.Action | p4.Node, arrays: Container[str]) -> bool:
    return any(name in arrays for name in p4.arrays(code))


def outlined(
    editor: PipelineEditor, table: p4.Table, arrays: Container[str], scratch: ShardScratch
) -> p4.Table:
    """Return a table that uses none of some arrays. Each use is added to the editor, alone in its table."""
    movers = [action for action in table.actions if uses_any(action, arrays)]
    if not movers:
        return table
    following, *others = table.successors
    successor = scratch.field(f"{table.name}.successor", len(others).bit_length())
    for number, other in enumerate(others, 1):
        following = editor.branch(p4.op("==", successor, number), other, following)
    exited = scratch.field(f"{table.name}.exited", 1)
    if any(isinstance(each, p4.Exit) for action in movers for each in p4.statements_in(action)):
        following = editor.do_if(exited, [p4.Exit()], following)

    ran, start, noting = scratch.field(f"{table.name}.action", len(movers).bit_length()), following, {}
    for number, action in enumerate(movers, 1):
        saving, body = _without_arguments(table, action, scratch)
        body = replaced(body, lambda s: [p4.Assign(exited, p4.Const(1)) if isinstance(s, p4.Exit) else s])
        start = editor.branch(p4.op("==", ran, number), _as_nodes(editor, body, arrays, following), start)
        noting[action.name] = replace(action, body=(*saving, p4.Assign(ran, p4.Const(number))))
    targets: dict[str | None, str | None] = {table.successors[0]: start}
    for number, other in enumerate(others, 1):
        targets[other] = editor.do([p4.Assign(successor, p4.Const(number))], start)
    actions = tuple(noting.get(action.name, action) for action in table.actions)
    return replace(table, actions=actions, next=redirected(table, targets))


def _without_arguments(
    table: p4.Table, action: p4.Action, scratch: ShardScratch
) -> tuple[list[p4.Statement], Sequence[p4.Statement]]:
    """Return statements that put an action's arguments in fields, and a body that reads them there."""
    signed, saved = table.signed_parameters(), dict[p4.Param, p4.Field]()

    def from_a_field(part: p4.Expression) -> p4.Expression:
        if not isinstance(part, p4.Param):
            return part
        has_sign = (action.name, part.index) in signed
        bits = action.parameters[part.index].bits + has_sign
        saved[part] = scratch.field(f"{table.name}.{action.name}.{part.index}", bits, signed=has_sign)
        return saved[part]

    body = [rewrite_statement(statement, from_a_field) for statement in action.body]
    return [p4.Assign(field, argument) for argument, field in saved.items()], body


def _as_nodes(
    editor: PipelineEditor, body: Sequence[p4.Statement], arrays: Container[str], following: str | None
) -> str | None:
    plain: list[p4.Statement] = []
    for statement in reversed(body):
        if not uses_any(statement, arrays):
            plain.insert(0, statement)
            continue
        following, plain = editor.do(plain, following), []
        if isinstance(statement, p4.If):
            arms = (
                _as_nodes(editor, arm, arrays, following) for arm in (statement.then, statement.otherwise)
            )
            following = editor.branch(statement.condition, *arms)
        else:
            following = editor.do([statement], following)
    return editor.do(plain, following)
