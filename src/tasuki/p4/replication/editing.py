"""Adds nodes round a pipeline, and replaces statements inside it."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace

from tasuki.p4.access import statements_in
from tasuki.p4.bmv2.pipelines import in_program_order
from tasuki.p4.entries import Call
from tasuki.p4.expressions import Const, Expression, Field
from tasuki.p4.program import ADDED_PREFIX, Action, ByAction, ByHit, Conditional, ControlFlow, Node, Table
from tasuki.p4.statements import Assign, Exit, If, Statement

Rule = Callable[[Statement], Sequence[Statement]]


class PipelineEditor:
    """Builds a pipeline from its end backwards. A method takes what follows, and returns its start."""

    def __init__(self, name: str) -> None:
        self._prefix = f"{ADDED_PREFIX}{name}"
        self._nodes: dict[str, Node] = {}
        self._added_count = 0

    def finish(self, start: str | None) -> ControlFlow:
        return ControlFlow(start, in_program_order(start, self._nodes))

    def finish_round(self, pipeline: ControlFlow, replacements: Mapping[str, str | None]) -> ControlFlow:
        """Return a pipeline with the added nodes, in which some nodes give way to their replacements."""
        nodes = {
            name: leading_to(node, replacements) for name, node in {**pipeline.nodes, **self._nodes}.items()
        }
        start = pipeline.start and replacements.get(pipeline.start, pipeline.start)
        return ControlFlow(start, in_program_order(start, nodes))

    def add(self, node: Node) -> str:
        self._nodes[node.name] = node
        return node.name

    def do(self, body: Iterable[Statement], following: str | None) -> str | None:
        if not (statements := tuple(body)):
            return following
        name = self._new_name()
        action = Action(name, (), statements)
        return self.add(Table(name, (), (action,), Call(name), following, max_size=1, const_default=True))

    def branch(self, condition: Expression, then: str | None, otherwise: str | None) -> str | None:
        return (
            then if then == otherwise else self.add(Conditional(self._new_name(), condition, then, otherwise))
        )

    def do_if(self, condition: Expression, body: Iterable[Statement], following: str | None) -> str | None:
        return self.branch(condition, self.do(body, following), following)

    def embed(self, pipeline: ControlFlow, rule: Rule, exited: Field, following: str | None) -> str | None:
        """Add a program's own pipeline, with `rule` applied to its statements.

        An exit would skip what follows too. So it sets `exited` instead, which is tested after its table.
        """

        def without_exit(statement: Statement) -> Sequence[Statement]:
            return [Assign(exited, Const(1))] if isinstance(statement, Exit) else rule(statement)

        for node in pipeline.nodes.values():
            targets = {name: following if name is None else name for name in (*node.successors, None)}
            if isinstance(node, Conditional):
                self.add(
                    replace(node, true_next=targets[node.true_next], false_next=targets[node.false_next])
                )
                continue
            if any(isinstance(statement, Exit) for statement in statements_in(node)):
                targets = {name: self.branch(exited, following, target) for name, target in targets.items()}
            actions = [replace(action, body=replaced(action.body, without_exit)) for action in node.actions]
            self.add(replace(node, actions=tuple(actions), next=redirected(node, targets)))
        return following if pipeline.start is None else pipeline.start

    def _new_name(self) -> str:
        self._added_count += 1
        return f"{self._prefix}_{self._added_count}"


def replaced(body: Iterable[Statement], rule: Rule) -> tuple[Statement, ...]:
    statements: list[Statement] = []
    for statement in body:
        if isinstance(statement, If):
            arms = replaced(statement.then, rule), replaced(statement.otherwise, rule)
            statements.append(If(statement.condition, *arms))
        else:
            statements += rule(statement)
    return tuple(statements)


def leading_to(node: Node, replacements: Mapping[str, str | None]) -> Node:
    """Return a node with some of its successors replaced."""
    if replacements.keys().isdisjoint(node.successors):
        return node
    targets = {name: name and replacements.get(name, name) for name in node.successors}
    if isinstance(node, Conditional):
        return replace(node, true_next=targets[node.true_next], false_next=targets[node.false_next])
    return replace(node, next=redirected(node, targets))


def redirected(table: Table, targets: dict[str | None, str | None]) -> str | ByHit | ByAction | None:
    """Return a table's `next`, with each successor replaced by its target."""
    match table.next:
        case ByHit(hit, miss):
            return ByHit(targets[hit], targets[miss])
        case ByAction(pairs, no_action):
            redirected = tuple((action, targets[target]) for action, target in pairs)
            return ByAction(redirected, None if table.default else targets[no_action])
        case only:
            return targets[only]
