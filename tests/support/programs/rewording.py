"""Other ways to write the same program, which should cost the same to split."""

from collections import Counter
from dataclasses import replace
from random import Random

from tasuki import p4

ALWAYS_TRUE = p4.op("<=", p4.INGRESS_PORT, p4.DROP_PORT)
_SWAPS_PER_NODE = 20


def wrapped(program: p4.Program, condition: p4.Expression = ALWAYS_TRUE) -> p4.Program:
    """With each pipeline inside one test."""

    def wrap(pipeline: p4.ControlFlow, name: str) -> p4.ControlFlow:
        if pipeline.start is None:
            return pipeline
        return p4.ControlFlow(
            name, {name: p4.Conditional(name, condition, pipeline.start, None), **pipeline.nodes}
        )

    return replace(
        program, ingress=wrap(program.ingress, "wraps_ingress"), egress=wrap(program.egress, "wraps_egress")
    )


def before_an_edit(program: p4.Program, random: Random) -> p4.Program:
    """Return an earlier version, in which some tables lacked statements, and some may have changed places."""

    def shortened(node: p4.Node) -> p4.Node:
        if not isinstance(node, p4.Table) or random.random() < 0.7:
            return node
        actions = [replace(a, body=a.body[: random.randint(0, len(a.body))]) for a in node.actions]
        return replace(node, actions=tuple(actions))

    def earlier(pipeline: p4.ControlFlow) -> p4.ControlFlow:
        return replace(pipeline, nodes={name: shortened(node) for name, node in pipeline.nodes.items()})

    program = replace(program, ingress=earlier(program.ingress), egress=earlier(program.egress))
    return reordered(program, random) if random.random() < 0.3 else program


def reordered(program: p4.Program, random: Random) -> p4.Program:
    """With many swaps of two tables that run one right after the other, and have nothing in common."""
    ingress, egress = (
        _reordered(pipeline, program, random) for pipeline in (program.ingress, program.egress)
    )
    return replace(program, ingress=ingress, egress=egress)


def _reordered(pipeline: p4.ControlFlow, program: p4.Program, random: Random) -> p4.ControlFlow:
    """The graph keeps its shape, and tables trade places in it. A place has the name of its first table."""
    entrances = Counter(following for node in pipeline.nodes.values() for following in node.successors)
    neighbours = [
        (name, node.next)
        for name, node in pipeline.nodes.items()
        if _can_move(node)
        and node.next
        and entrances[node.next] == 1
        and _can_move(pipeline.nodes[node.next])
    ]
    node_at = dict(pipeline.nodes)
    for first, second in (
        random.choices(neighbours, k=_SWAPS_PER_NODE * len(neighbours)) if neighbours else ()
    ):
        if _are_independent(node_at[first], node_at[second], program):
            node_at[first], node_at[second] = node_at[second], node_at[first]

    def name_at(place: str | None) -> str | None:
        return node_at[place].name if place in node_at else None

    nodes = {}
    for place, original in pipeline.nodes.items():
        if isinstance(original, p4.Conditional):
            node = replace(
                original, true_next=name_at(original.true_next), false_next=name_at(original.false_next)
            )
        elif isinstance(original.next, p4.ByHit):
            node = replace(original, next=p4.ByHit(name_at(original.next.hit), name_at(original.next.miss)))
        elif isinstance(original.next, p4.ByAction):
            targets = tuple((action, name_at(target)) for action, target in original.next.targets)
            node = replace(original, next=p4.ByAction(targets, name_at(original.next.no_action)))
        else:
            node = replace(node_at[place], next=name_at(original.next))
        nodes[node.name] = node
    return p4.ControlFlow(name_at(pipeline.start), nodes)


def _can_move(node: p4.Node) -> bool:
    """Whether it is a table after which the same node always runs."""
    if not isinstance(node, p4.Table) or isinstance(node.next, p4.ByHit | p4.ByAction):
        return False
    return p4.Exit() not in p4.statements_in(node)


def _are_independent(first: p4.Table, second: p4.Table, program: p4.Program) -> bool:
    for writer, other in ((first, second), (second, first)):
        if p4.writes(writer, program) & (p4.reads(other, program) | p4.writes(other, program)):
            return False
    return set(p4.arrays(first)).isdisjoint(p4.arrays(second))
