"""Walks a pipeline once, in order, and turns its branches into guards and selections.

A short branch selects among its arms' versions of a field where they join. A long branch *commits* at each
node of its trunk: it selects between the packets that go on and those that have left for the join. So
wherever it is cut, a field has one version, as if it had been edited in place.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain, compress, filterfalse, repeat
from operator import is_not

from tasuki import p4
from tasuki.split.dataflow.actions import EXITED, Fields, SummedEffects
from tasuki.split.dataflow.branches import Branches
from tasuki.split.dataflow.model import Unit
from tasuki.split.dataflow.moves import Moves
from tasuki.split.dataflow.parsed import Parsed
from tasuki.split.dataflow.slices import FieldSlices
from tasuki.split.dataflow.tables import apply_table
from tasuki.split.dataflow.terms import NO_FACTS, Facts, Term, Terms, assuming

Written = dict[p4.Field, Term]
_Branches = tuple[tuple[Term, int], ...]
_Edge = tuple[int, int]


@dataclass(slots=True)
class Lowering:
    """What the pipelines of one program share. `units` and `validities` grow as they are walked."""

    program: p4.Program
    terms: Terms
    parsed: Parsed
    ledger: SummedEffects
    moves: Moves
    slices: FieldSlices
    units: list[Unit]
    validities: dict[Term, None]

    def fields(self, written: Written, facts: Facts) -> Fields:
        return Fields(self.program, self.terms, self.parsed, written, facts)


def walk(pipeline: p4.ControlFlow, written: Written, lowering: Lowering, *, in_egress: bool) -> Written:
    """The fields at the pipeline's end, given those at its start."""
    graph = Branches(pipeline)
    return _Walk(graph, lowering, in_egress).run(written) if graph.nodes else written


@dataclass(slots=True)
class _LongBranch:
    """`committed` is right for every packet that took the branch, as it is by the trunk's `latest` node."""

    latest: int
    join: int
    committed: Written


class _Walk:
    """What is `written` at a node is right for the packets that reach it, and may be anything for others.

    An exit is no edge: the packet goes on, and `EXITED` keeps every later node from having any effect.
    Where every exit drops the packet, it need not even keep them from writing fields.
    """

    def __init__(self, graph: Branches, lowering: Lowering, in_egress: bool) -> None:
        self._graph, self._lowering, self._terms, self._in_egress = graph, lowering, lowering.terms, in_egress
        actions = (action for node in graph.nodes if isinstance(node, p4.Table) for action in node.actions)
        self._exits_drop = all(_drops_if_it_exits(action, lowering.program) for action in actions)
        self._reached: list[Term] = []
        self._branches: list[_Branches] = []
        self._before: list[Written] = []
        self._after: list[Written] = []

    def run(self, written: Written) -> Written:
        trunks = {trunk[0]: trunk for trunk in self._graph.trunks}
        joining: dict[int, _LongBranch] = {}
        passing: dict[int, _LongBranch] = {}
        reached = self._terms.true
        for i, node in enumerate(self._graph.nodes):
            if trunk := trunks.get(i):
                joining[trunk[-1]] = _LongBranch(i, trunk[-1], written)
                passing |= dict.fromkeys(trunk[1:-1], joining[trunk[-1]])
            self._reached.append(reached)
            self._before.append(written)
            self._visit(node, reached, written)
            reached = self._reaching(i + 1)
            if ended := joining.get(i + 1):
                self._commit(ended, i + 1, self._arriving(i + 1, ended.latest))
            written = ended.committed if ended else self._joined(i + 1)
            if branch := passing.get(i + 1):
                staying = dict.fromkeys(self._arriving(i + 1, branch.latest), written)
                leaving = self._arriving(branch.join, branch.latest, before=i + 1)
                changed = self._commit(branch, i + 1, staying | leaving)
                written = _adopting(written, branch.committed, changed, reached)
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
                # The table need not wait to learn of an exit, since nothing uses its results after an exit.
                guard = reached
            applied = apply_table(
                node, at, self._lowering.ledger, number=len(units), guard=guard, in_egress=self._in_egress
            )
            if applied.unit:
                units.append(applied.unit)
            branches, written = applied.branches, dict(written)
            for target, value in applied.changes.items():
                if not self._exits_drop or _outlasts_a_drop(target):
                    value = terms.select(running, value, at.before(target))
                written[target] = self._named(value, target, node.name)
            self._tie_to_validity(written, applied.changes)
        self._branches.append(tuple((fact, self._graph.position[name]) for fact, name in branches))
        self._after.append(written)

    def _reaching(self, node: int) -> Term:
        """The fact that a packet reaches the node."""
        graph, terms = self._graph, self._terms
        dominator = graph.dominator[node]
        if graph.rejoin[dominator] == node:
            return self._reached[dominator]
        arriving = {(i, node): terms.true for i in graph.predecessors[node]}
        onward = self._fold(graph.region(dominator, node), node, arriving, terms.false)
        return terms.both(self._reached[dominator], onward)

    def _joined(self, node: int) -> Written:
        """What the packets that reach the node have in their fields."""
        if len(sources := self._graph.predecessors[node]) == 1:
            return self._after[sources[0]]
        dominator = self._graph.dominator[node]
        arriving = self._arriving(node, dominator)
        first, *others = arriving.values()
        if not (differing := _differing(first, others)):
            return first
        written = dict(first)
        for target, value in self._selected(dominator, node, arriving, differing):
            written[target] = self._named(value, target, self._graph.nodes[dominator].name)
        self._tie_to_validity(written, differing)
        return written

    def _arriving(self, node: int, since: int, before: int | None = None) -> dict[_Edge, Written]:
        """The fields on each edge that comes to the node from a stretch of the pipeline."""
        sources = (i for i in self._graph.predecessors[node] if since <= i < (before or node))
        return {(i, node): self._after[i] for i in sources}

    def _selected(
        self, start: int, goal: int, ends: Mapping[_Edge, Written], fields: Iterable[p4.Field]
    ) -> Iterator[tuple[p4.Field, Term]]:
        """What each field holds in a packet that has come from the start to one of the ends."""
        region = self._graph.region(start, goal)
        views = {edge: self._lowering.fields(written, NO_FACTS) for edge, written in ends.items()}
        for field in fields:
            yield (
                field,
                self._fold(region, goal, {edge: at.before(field) for edge, at in views.items()}, None),
            )

    def _commit(self, branch: _LongBranch, node: int, ends: Mapping[_Edge, Written]) -> list[p4.Field]:
        """Update the committed fields to this node of the trunk, and return the fields that changed.

        A packet that has left for the join keeps what it left with. If the join chose among all those
        versions of a field at once, a cut on the trunk would have to carry every one.
        """
        start, committed = branch.latest, dict(branch.committed)
        changed = _differing(self._before[start], list(ends.values()))
        earlier = self._lowering.fields(branch.committed, NO_FACTS)
        for target, if_reached in self._selected(start, node, ends, changed):
            value = self._terms.select(self._reached[start], if_reached, earlier.before(target))
            committed[target] = self._named(value, target, self._graph.nodes[start].name)
        self._tie_to_validity(committed, changed)
        branch.latest, branch.committed = node, committed
        return changed

    def _named(self, term: Term, field: p4.Field, site: str) -> Term:
        """The term as a version of the field, or of what that remembers."""
        if term.label:
            return term
        own = self._lowering.parsed.remembering.get(field, field)
        if own.header.startswith("$"):
            return self._named_part(term, field, site)
        return self._lowering.slices.by_parts(term, own, lambda part: self._named_part(part, field, site))

    def _named_part(self, term: Term, field: p4.Field, site: str) -> Term:
        """The field gives the term its name, unless it is only moved there."""
        if term.label or term.kind == "const":
            return term
        if moved := self._lowering.moves.by_source(term, str(field), site):
            if field.header in self._lowering.program.deparser:
                self._lowering.validities |= dict.fromkeys(self._lowering.moves.facts_of(moved))
            return moved
        term.label, term.site = str(field), site
        return term

    def _tie_to_validity(self, written: Written, changed: Iterable[p4.Field]) -> None:
        """Makes each field of a header whose validity has changed a selection by the new validity.

        This changes no observable value. But later readers are then seen to need the field only where the
        header is valid, and its remembered value only where the header is invalid.
        """
        terms, parsed = self._terms, self._lowering.parsed
        for header, name in changed:
            if name != p4.VALID or (valid := written[p4.valid(header)]).kind == "const":
                continue
            at = self._lowering.fields(written, NO_FACTS)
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

    def _fold(self, region: list[int], goal: int, ends: Mapping[_Edge, Term], missing: Term | None) -> Term:
        """Select a value by the edge on which a packet reaches or passes the goal. None means any value."""
        values: dict[int, Term | None] = {}
        value = None
        for node in region:
            value = None
            for fact, successor in reversed(self._branches[node]):
                if successor >= goal:
                    then = ends.get((node, successor), missing)
                else:
                    then = values[self._graph.skip(successor, goal)]
                if then is not None:
                    value = then if value is None else self._terms.select(fact, then, value)
            values[node] = value
        return value or self._terms.false


def _differing(first: Written, others: Sequence[Written]) -> list[p4.Field]:
    """Find the fields whose term in `first` differs from their term in any of `others`."""
    differing: dict[p4.Field, None] = {}
    for other in others:
        if other is first:
            continue
        # There are hundreds of fields and few differ, so no step of Python is taken for each.
        is_extended = list(other)[: len(first)] == list(first)
        in_first = chain(first.values(), repeat(None)) if is_extended else map(first.get, other)
        differing |= dict.fromkeys(compress(other, map(is_not, other.values(), in_first)))
        differing |= dict.fromkeys(() if is_extended else filterfalse(other.__contains__, first))
    return list(differing)


def _adopting(own: Written, committed: Written, changed: Iterable[p4.Field], reached: Term) -> Written:
    """Return the trunk's fields, using the committed version wherever that waits for no further table.

    Both versions are correct on the trunk. If the trunk reads the committed version, only that one crosses a
    cut.
    """
    adopted = dict(own)
    for field in changed:
        if (term := own.get(field)) is None or term.kind == "const":
            continue
        if not committed[field].origins & ~(term.origins | reached.origins):
            adopted[field] = committed[field]
    return adopted


def _drops_if_it_exits(action: p4.Action, program: p4.Program) -> bool:
    if p4.Exit not in map(type, action.footprint.others):
        return True
    verdicts = [statement for statement in action.body if p4.EGRESS_SPEC in p4.writes(statement, program)]
    return verdicts[-1:] in ([p4.Drop()], [p4.Assign(p4.EGRESS_SPEC, p4.Const(p4.DROP_PORT))])


def _outlasts_a_drop(field: p4.Field) -> bool:
    """The verdict itself, and the headers by which a dropped packet's length is judged."""
    return field in (p4.EGRESS_SPEC, EXITED) or field.name == p4.VALID
