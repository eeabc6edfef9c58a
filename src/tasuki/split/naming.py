"""Gives stable names to the tables that p4c makes of bare statements, so other edits do not rename them.

p4c names these tables by line number. One more line at the top of a program would rename them all, and each
segment that has one would be reprogrammed. No entry can refer to such a table, so it is safe to rename. p4c
also numbers conditionals and local variables in order, so nothing may depend on those numbers either.
"""

import re
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import lru_cache
from typing import Any

from msgspec import structs

from tasuki import p4
from tasuki.split.parsing import PREFIX
from tasuki.split.parsing.steps import step_writes

_Next = str | p4.ByHit | p4.ByAction | None
_NUMBERED = re.compile(r"((?:part of )?(?:node|scalars\.[^.]+?))(?:_\d+)+")
_SCALARS = "scalars"
_LOCAL = re.compile(r"scalars\.(tmp|[^.]+_\d+)")


@lru_cache(1 << 12)
def unnumbered(label: str) -> str:
    """Return the name of a field or a conditional without the number that p4c has given it."""
    return found[1] if label[-1:].isdigit() and (found := _NUMBERED.fullmatch(label)) else label


def with_stable_names(program: p4.Program) -> p4.Program:
    return with_names(program, stable_names(program))


def with_names(program: p4.Program, names: dict[str, str]) -> p4.Program:
    """Rename some bare tables, and their actions with them."""
    if not names:
        return program
    return replace(program, ingress=_renamed(program.ingress, names), egress=_renamed(program.egress, names))


def stable_names(program: p4.Program) -> dict[str, str]:
    """Name each bare table after the last keyed table before it.

    A table that uses an array keeps its name.
    """
    names: dict[str, str] = {}
    count: Counter[str] = Counter()
    landmark = "start"
    for pipeline in (program.ingress, program.egress):
        for node in p4.in_program_order(pipeline.start, pipeline.nodes).values():
            if isinstance(node, p4.Table) and node.keys:
                landmark = node.name
            elif isinstance(node, p4.Table) and _is_bare(node) and not p4.arrays(node):
                kind = "glue" if p4.is_glue(node) else "step"
                count[f"{kind}_after_{landmark}"] += 1
                names[node.name] = f"{PREFIX}{kind}_after_{landmark}_{count[f'{kind}_after_{landmark}']}"
    return names


def names_of_array_users(program: p4.Program) -> dict[str, str]:
    """Name each of p4c's own tables that uses an array after that array."""
    names: dict[str, str] = {}
    count: Counter[str] = Counter()
    for table in program.tables().values():
        arrays = p4.arrays(table) if not table.keys and len(table.actions) == 1 and _is_bare(table) else None
        if arrays and table.name.startswith("tbl_"):
            count[array := min(arrays)] += 1
            names[table.name] = f"{PREFIX}use_of_{array}_{count[array]}"
    return names


def with_stable_parser_locals(program: p4.Program) -> p4.Program:
    """Number the parser's local variables among themselves. Every segment has the parser."""
    steps = [step for state in program.parser.states.values() for step in state.steps]
    written = dict.fromkeys(field for step in steps for field in sorted(step_writes(step, program)))
    own = [f for f in written if _LOCAL.fullmatch(str(f)) and f not in program.aliases.values()]
    names = {f.name: f"{PREFIX}{unnumbered(str(f)).partition('.')[2]}_{n}" for n, f in enumerate(own)}
    scalars = program.headers.get(_SCALARS)
    if not (names and scalars and scalars.metadata) or scalars.fields.keys() & names.values():
        return program
    fields = {p4.Field(_SCALARS, old): p4.Field(_SCALARS, new) for old, new in names.items()}

    def renamed(part: Any) -> Any:
        if isinstance(part, p4.Field):
            return fields.get(part, part)
        if type(part) is tuple:
            return tuple(map(renamed, part))
        members = getattr(part, "__dataclass_fields__", None)
        return replace(part, **{name: renamed(getattr(part, name)) for name in members}) if members else part

    def is_affected(node: p4.Node) -> bool:
        accesses = p4.reads, p4.writes, p4.implicit_reads, p4.implicit_writes
        return any(not access(node, program).isdisjoint(fields) for access in accesses)

    layout = {names.get(name, name): kind for name, kind in scalars.fields.items()}
    ingress, egress = (
        p4.ControlFlow(
            each.start, {name: renamed(n) if is_affected(n) else n for name, n in each.nodes.items()}
        )
        for each in (program.ingress, program.egress)
    )
    states = {name: renamed(state) for name, state in program.parser.states.items()}
    return replace(
        program,
        headers={**program.headers, _SCALARS: replace(scalars, fields=layout)},
        parser=p4.Parser(program.parser.start, states),
        ingress=ingress,
        egress=egress,
        checksums=renamed(program.checksums),
    )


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
    return is_fixed and not (table.direct_counter or table.direct_meter)


def _renamed(pipeline: p4.ControlFlow, names: dict[str, str]) -> p4.ControlFlow:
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
    return p4.ControlFlow(onward(pipeline.start), {node.name: node for node in nodes})
