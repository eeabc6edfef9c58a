"""Walks a pipeline once, in order, and turns its branches into guards and selections."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace

from tasuki import p4
from tasuki.split.dataflow.actions import EXITED, Fields, Ledger
from tasuki.split.dataflow.model import Unit
from tasuki.split.dataflow.parsed import Parsed
from tasuki.split.dataflow.tables import apply_table
from tasuki.split.dataflow.terms import NO_FACTS, Facts, Term, Terms, assuming

Written = dict[p4.Field, Term]
_Branches = tuple[tuple[Term, int], ...]


@dataclass(slots=True)
class Lowering:
    """What the pipelines of one program share. `units` and `validities` grow as they are walked."""

    program: p4.Program
    terms: Terms
    parsed: Parsed
    ledger: Ledger
    units: list[Unit]
    validities: dict[Term, None]

    def fields(self, written: Written, facts: Facts) -> Fields:
        return Fields(self.program, self.terms, self.parsed, written, facts)


def walk(pipeline: p4.Pipeline, written: Written, lowering: Lowering, *, in_egress: bool) -> Written:
    """The fields at the pipeline's end, given those at its start."""
    nodes = list(p4.in_program_order(pipeline.start, pipeline.nodes).values())
    return _Walk(nodes, lowering, in_egress).run(written) if nodes else written


class _Walk:
    """Nodes go by position, and the pipeline's end comes after them.

    What is `written` at a node is right for the packets that reach it, and may be anything for others.
    An exit is no edge: the packet goes on, and `EXITED` keeps every later node from having any effect.
    Where every exit drops the packet, it need not even keep them from writing fields.
    """

    def __init__(self, nodes: Sequence[p4.Node], lowering: Lowering, in_egress: bool) -> None:
        self._nodes, self._lowering, self._terms, self._in_egress = nodes, lowering, lowering.terms, in_egress
        self._position = {name: i for i, name in enumerate([*(node.name for node in nodes), None])}
        successors = [[self._position[name] for name in node.successors] for node in nodes]
        self._predecessors: list[list[int]] = [[] for _ in self._position]
        for i, following in enumerate(successors):
            for successor in following:
                self._predecessors[successor].append(i)
        self._dominator, self._rejoin = [0] * len(self._position), [len(nodes)] * len(self._position)
        for i in range(1, len(self._position)):
            self._dominator[i] = _common(self._predecessors[i], self._dominator, max)
        for i in reversed(range(len(nodes))):
            self._rejoin[i] = _common(successors[i], self._rejoin, min)
        actions = (action for node in nodes if isinstance(node, p4.Table) for action in node.actions)
        self._exits_drop = all(_drops_if_it_exits(action, lowering.program) for action in actions)
        self._reached: list[Term] = []
        self._branches: list[_Branches] = []
        self._after: list[Written] = []

    def run(self, written: Written) -> Written:
        reached = self._terms.true
        for i, node in enumerate(self._nodes):
            self._reached.append(reached)
            self._visit(node, reached, written)
            reached, written = self._enter(i + 1)
        return written

    def _visit(self, node: p4.Node, reached: Term, written: Written) -> None:
        terms, units = self._terms, self._lowering.units
        running = terms.negate(assuming(written.get(EXITED, terms.false), reached.support))
        guard = terms.both(reached, running)
        at = self._lowering.fields(written, reached.support if self._exits_drop else guard.support)
        if isinstance(node, p4.Conditional):
            fact = terms.truth(at.evaluate(node.condition))
            fact.label, fact.site = fact.label or node.name, fact.site or node.name
            branches: Sequence[tuple[Term, str | None]] = (
                (fact, node.true_next),
                (terms.true, node.false_next),
            )
        else:
            if not (node.direct_counter or node.direct_meter or p4.arrays(node)):
                # It need not wait to hear of an exit, since nobody will then use what it yields.
                guard = reached
            applied = apply_table(node, at, self._lowering.ledger, number=len(units), guard=guard)
            if applied.unit:
                units.append(replace(applied.unit, in_egress=self._in_egress))
            branches, written = applied.branches, dict(written)
            for target, value in applied.changes.items():
                if not self._exits_drop or _outlasts_a_drop(target):
                    value = terms.select(running, value, at.before(target))
                written[target] = _named(value, target, node.name)
            self._tie_to_validity(written, applied.changes)
        self._branches.append(tuple((fact, self._position[name]) for fact, name in branches))
        self._after.append(written)

    def _enter(self, node: int) -> tuple[Term, Written]:
        """Which packets reach the node, and with what in their fields."""
        terms, dominator, predecessors = self._terms, self._dominator[node], self._predecessors[node]
        region = self._region(dominator, node)
        reached = self._reached[dominator]
        if self._rejoin[dominator] != node:
            onward = self._fold(region, node, dict.fromkeys(predecessors, terms.true), terms.false)
            reached = terms.both(reached, onward)
        first, *others = (self._after[i] for i in predecessors)
        differing = {f: None for other in others for f, term in other.items() if first.get(f) is not term}
        differing.update({f: None for other in others for f in first if f not in other})
        written = dict(first) if differing else first
        site = self._nodes[dominator].name
        views = [self._lowering.fields(self._after[i], reached.support) for i in predecessors]
        for target in differing:
            values = {i: view.before(target) for i, view in zip(predecessors, views, strict=True)}
            written[target] = _named(self._fold(region, node, values, None), target, site)
        self._tie_to_validity(written, differing)
        return reached, written

    def _tie_to_validity(self, written: Written, changed: Iterable[p4.Field]) -> None:
        """Makes each field of a header whose validity has changed a selection by the new validity.

        That changes no value that matters. But whoever uses the field from now on is then seen to need it
        only where the header is valid, and what it remembers only where it is not.
        """
        terms, parsed = self._terms, self._lowering.parsed
        at = self._lowering.fields(written, NO_FACTS)
        for header in (field.header for field in changed if field.name == p4.VALID):
            if (valid := written[p4.valid(header)]).kind == "const":
                continue
            self._lowering.validities[valid] = None
            for field in self._lowering.program.headers[header].all_fields():
                if field in parsed.shown:
                    written[field] = terms.select(valid, at.before(field), terms.false)
                if remembered := parsed.remembered.get(field):
                    written[remembered] = terms.select(valid, terms.false, at.before(remembered))
                if (mark := parsed.marks.get(field)) and (marked := at.before(mark)).kind != "const":
                    self._lowering.validities[marked] = None
                    written[parsed.remembered[field]] = terms.select(
                        marked, written[parsed.remembered[field]], terms.false
                    )

    def _region(self, start: int, goal: int) -> list[int]:
        """The nodes whose branches decide whether and how a packet gets from start to goal, last first."""
        found, pending = set(), [start]
        while pending:
            if (node := self._skip(pending.pop(), goal)) < goal and node not in found:
                found.add(node)
                pending += (successor for _, successor in self._branches[node])
        return sorted(found, reverse=True)

    def _skip(self, node: int, goal: int) -> int:
        while self._rejoin[node] < goal:
            node = self._rejoin[node]
        return node

    def _fold(self, region: list[int], goal: int, arriving: Mapping[int, Term], missing: Term | None) -> Term:
        """Selects by the predecessor through which a packet arrives. None lets it be anything."""
        values: dict[int, Term | None] = {}
        value = None
        for node in region:
            value = None
            for fact, successor in reversed(self._branches[node]):
                then = (
                    arriving[node] if successor == goal else values.get(self._skip(successor, goal), missing)
                )
                if then is not None:
                    value = then if value is None else self._terms.select(fact, then, value)
            values[node] = value
        return value or self._terms.false


def _common(nodes: Sequence[int], parent: Sequence[int], farther: Callable[[set[int]], int]) -> int:
    """The nearest common ancestor, in a tree in which `farther` picks a node that is no one's ancestor."""
    front = set(nodes)
    while len(front) > 1:
        node = farther(front)
        front ^= {node}
        front.add(parent[node])
    return front.pop()


def _drops_if_it_exits(action: p4.Action, program: p4.Program) -> bool:
    if not any(isinstance(statement, p4.Exit) for statement in p4.flatten(action.body)):
        return True
    verdicts = [statement for statement in action.body if p4.EGRESS_SPEC in p4.writes(statement, program)]
    return verdicts[-1:] in ([p4.Drop()], [p4.Assign(p4.EGRESS_SPEC, p4.Const(p4.DROP_PORT))])


def _outlasts_a_drop(field: p4.Field) -> bool:
    """The verdict itself, and the headers by which a dropped packet's length is judged."""
    return field in (p4.EGRESS_SPEC, EXITED) or field.name == p4.VALID


def _named(term: Term, field: p4.Field, site: str) -> Term:
    if not term.label and term.kind != "const":
        term.label, term.site = str(field), site
    return term
