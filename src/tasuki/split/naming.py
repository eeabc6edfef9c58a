"""Gives the tables that p4c makes of bare statements names that an edit elsewhere leaves alone.

p4c names them by their line. So a line more at the top of a program would rename them all, and each segment
that has one would be reprogrammed. No entry can name such a table, so its name is free.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import replace

from msgspec import structs

from tasuki import p4
from tasuki.split.parsing import PREFIX

_Next = str | p4.ByHit | p4.ByAction | None


def with_stable_names(program: p4.Program) -> p4.Program:
    """Return the program with the tables of `stable_names` renamed."""
    names = stable_names(program)
    if not names:
        return program
    return replace(program, ingress=_renamed(program.ingress, names), egress=_renamed(program.egress, names))


def stable_names(program: p4.Program) -> dict[str, str]:
    """Each is named after the last table with a key before it. One that uses an array keeps its name."""
    names: dict[str, str] = {}
    count: Counter[str] = Counter()
    landmark = "start"
    for pipeline in (program.ingress, program.egress):
        for node in p4.in_program_order(pipeline.start, pipeline.nodes).values():
            if isinstance(node, p4.Table) and node.keys:
                landmark = node.name
            elif isinstance(node, p4.Table) and _is_bare(node):
                kind = "glue" if p4.is_glue(node) else "step"
                count[f"{kind}_after_{landmark}"] += 1
                names[node.name] = f"{PREFIX}{kind}_after_{landmark}_{count[f'{kind}_after_{landmark}']}"
    return names


def redirected(table: p4.Table, onward: Callable[[str | None], str | None]) -> _Next:
    """The table's `next`, with each node that can follow it replaced."""
    match table.next:
        case p4.ByHit(hit, miss):
            return p4.ByHit(onward(hit), onward(miss))
        case p4.ByAction(targets, no_action):
            fallback = None if table.default else onward(no_action)
            return p4.ByAction(tuple((action, onward(name)) for action, name in targets), fallback)
        case only:
            return onward(only)


def _is_bare(table: p4.Table) -> bool:
    is_fixed = table.const_default and table.default is not None and not table.default.arguments
    return is_fixed and not (table.direct_counter or table.direct_meter or p4.arrays(table))


def _renamed(pipeline: p4.Pipeline, names: dict[str, str]) -> p4.Pipeline:
    def onward(name: str | None) -> str | None:
        return name and names.get(name, name)

    nodes: list[p4.Node] = []
    for node in pipeline.nodes.values():
        if isinstance(node, p4.Conditional):
            nodes.append(
                structs.replace(node, true_next=onward(node.true_next), false_next=onward(node.false_next))
            )
        elif node.name in names and node.default:
            action = structs.replace(node.action(node.default.action), name=names[node.name])
            following = onward(node.next_after(node.default.action, hit=False))
            call = p4.Call(action.name)
            nodes.append(
                structs.replace(node, name=action.name, actions=(action,), default=call, next=following)
            )
        else:
            nodes.append(structs.replace(node, next=redirected(node, onward)))
    return p4.Pipeline(onward(pipeline.start), {node.name: node for node in nodes})
