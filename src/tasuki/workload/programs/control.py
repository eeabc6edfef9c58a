"""Control flow as a tree, as P4 source has it. That is easier to draw and to edit than BMv2's graph."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field, replace

from tasuki import p4

HIT, MISS = "hit", "miss"


@dataclass(frozen=True, slots=True)
class AppliedRows:
    """A table with its rows. `arms` are by `HIT` and `MISS`, or else by action."""

    table: p4.Table
    rows: tuple[p4.Entry, ...] = ()
    arms: Mapping[str, "Block"] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class Branch:
    name: str
    condition: p4.Expression
    then: "Block"
    otherwise: "Block" = ()


Block = tuple[AppliedRows | Branch, ...]


def applies(block: Block) -> Iterator[AppliedRows]:
    for step in block:
        if isinstance(step, Branch):
            yield from applies(step.then + step.otherwise)
        else:
            yield step
            for arm in step.arms.values():
                yield from applies(arm)


def rewrite(block: Block, rule: Callable[[AppliedRows], AppliedRows]) -> Block:
    return tuple(
        replace(step, then=rewrite(step.then, rule), otherwise=rewrite(step.otherwise, rule))
        if isinstance(step, Branch)
        else rule(replace(step, arms={name: rewrite(arm, rule) for name, arm in step.arms.items()}))
        for step in block
    )


def lower(block: Block) -> p4.ControlFlow:
    nodes: list[p4.Node] = []
    start = _link(block, None, nodes)
    return p4.ControlFlow(start, {node.name: node for node in reversed(nodes)})


def _link(block: Block, after: str | None, nodes: list[p4.Node]) -> str | None:
    """Appends the block's nodes, last first, and gives the name of its first."""
    for step in reversed(block):
        if isinstance(step, Branch):
            otherwise, then = _link(step.otherwise, after, nodes), _link(step.then, after, nodes)
            nodes.append(p4.Conditional(step.name, step.condition, then, otherwise))
        else:
            nodes.append(replace(step.table, next=_following(step, after, nodes)))
        after = nodes[-1].name
    return after


def _following(
    step: AppliedRows, after: str | None, nodes: list[p4.Node]
) -> str | p4.ByHit | p4.ByAction | None:
    starts = {name: _link(arm, after, nodes) for name, arm in step.arms.items()}
    if not starts:
        return after
    if starts.keys() <= {HIT, MISS}:
        return p4.ByHit(starts.get(HIT, after), starts.get(MISS, after))
    return p4.ByAction(tuple((action.name, starts.get(action.name, after)) for action in step.table.actions))
