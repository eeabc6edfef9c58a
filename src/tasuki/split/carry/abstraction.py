"""States a program's data flow as the search's problem, in which a cut costs what the passes leave."""

import re
from collections import Counter
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property

from tasuki import p4
from tasuki.fabric import array_need, needs_of, table_blocks
from tasuki.fabric.cost import members
from tasuki.split import search
from tasuki.split.carry.points import Points, choose_points
from tasuki.split.carry.pricing import Pricing
from tasuki.split.carry.witness import WorstPacket
from tasuki.split.dataflow import (
    REMEMBERED,
    Dataflow,
    Term,
    TermUse,
    Unit,
    UseTracker,
    in_order,
    needed_operands,
    operand_uses,
)
from tasuki.split.naming import unnumbered
from tasuki.split.result import Pass

Node = Unit | list[Term]
"""A table, or the glue that computes some points."""

OUTPUT = "the output"
_GLUE_NAME = re.compile(r"(.* after )(.*)( #\d+)")


@dataclass(frozen=True)
class Abstraction:
    """A program's data flow as the search's problem.

    `nodes[i]` is `problem.units[i]`. The last node stands for the packet's departure, and follows all others.

    `writer` gives the node that yields a point, and `reads[i]` what node `i` wants of points and of parsed
    values.
    """

    flow: Dataflow
    passes: Collection[Pass]
    points: Points
    nodes: list[Node]
    writer: dict[Term, int]
    reads: list[dict[Term, TermUse]]
    pricing: Pricing
    problem: search.SplitProblem

    @cached_property
    def reading_units(self) -> dict[Term, int]:
        """For each point, the units that read it, by themselves or through glue, as bits by their numbers."""
        readers: dict[Term, int] = {}
        for node, reads in zip(reversed(self.nodes), reversed(self.reads), strict=True):
            own = 1 << node.number if isinstance(node, Unit) else 0
            for point in node if isinstance(node, list) else ():
                own |= readers.get(point, 0)
            for point in reads:
                readers[point] = readers.get(point, 0) | own
        return readers

    def repriced(self, witnesses: Sequence[WorstPacket]) -> search.SplitProblem:
        """Add these packets to the samples, and return the problem with its new prices."""
        self.pricing.learn(witnesses)
        return _priced(self.problem.units, self.pricing)


def abstract(flow: Dataflow, passes: Collection[Pass]) -> Abstraction:
    builder = _Builder(flow, passes)
    units, pricing = builder.units_and_pricing()
    problem = _priced(units, pricing)
    return Abstraction(
        flow, passes, builder.points, builder.nodes, builder.writer, builder.reads, pricing, problem
    )


def renamed_node(name: str, tables: Mapping[str, str]) -> str:
    """Return what a node is called once these tables have their new names. Glue is named after a table."""
    glue = _GLUE_NAME.fullmatch(name)
    return f"{glue[1]}{tables.get(glue[2], glue[2])}{glue[3]}" if glue else tables.get(name, name)


def _priced(units: tuple[search.SearchUnit, ...], pricing: Pricing) -> search.SplitProblem:
    return search.SplitProblem(units, tuple(pricing.values()), tuple(pricing.overhead_bits()))


def _position(node: Unit | Term) -> tuple[int, int]:
    return (node.number, -1) if isinstance(node, Unit) else (node.origins.bit_length() - 1, node.index)


class _Builder:
    def __init__(self, flow: Dataflow, passes: Collection[Pass]) -> None:
        self._flow, self._passes = flow, passes
        self._fans_out = any(unit.table.fans_out for unit in flow.units)
        self._branches = {unit.branch for unit in flow.units}
        self.points = choose_points(flow, passes)
        self._inputs = {*self.points.codings, *(t for t in flow.parsed.values() if t.kind == "parsed")}
        self.nodes: list[Node] = []
        self.writer: dict[Term, int] = {}
        self.reads: list[dict[Term, TermUse]] = []
        self._alike: dict[Hashable, int] = {}
        work: list[Unit | Term] = [*flow.units, *(point for point in self.points.codings if point.operands)]
        for item in sorted(work, key=_position):
            if isinstance(item, Unit):
                self._add_unit(item)
            else:
                self._add_point(item)
        # Truncation must be done in the last segment, so a table that truncates stands for the departure.
        if not (flow.units and flow.units[-1].truncates):
            self.nodes.append([])
            self.reads.append({})
        self._names = list(self._node_names())

    def units_and_pricing(self) -> tuple[tuple[search.SearchUnit, ...], Pricing]:
        leaving = self._frontier([*self._flow.departure.uses(), *self.points.frame.kept()])
        reads = [*self.reads[:-1], _merged(self.reads[-1], leaving)]
        pricing = Pricing(self._flow, self._passes, self.points, self.writer, reads)
        *units, last = self._units()
        waited_for = {earlier for unit in units for earlier, _ in unit.after}
        outputs = {self.writer[point] for point in leaving if point in self.writer}
        last = replace(last, follows=tuple(sorted(outputs | (set(range(len(units))) - waited_for))))
        return (*units, last), pricing

    def _add_unit(self, unit: Unit) -> None:
        self.writer |= dict.fromkeys(unit.results, len(self.nodes))
        self.nodes.append(unit)
        self.reads.append(self._points_read(unit.uses, [use.term for use in unit.uses], 1 << unit.number))

    def _add_point(self, point: Term) -> None:
        """The fields of a header that wait for the same nodes are one node, which the search moves whole."""
        use = self.points.codings[point].use
        reads = self._points_read(operand_uses(use), needed_operands(use), 0)
        header, _, name = point.label.rpartition(".")
        is_field = header.removeprefix(f"{REMEMBERED}.") in self._flow.program.deparser and name != p4.VALID
        likeness = (header, point.site, tuple(self._waits(reads).items())) if is_field else point
        number = self.writer[point] = self._alike.setdefault(likeness, len(self.nodes))
        if number == len(self.nodes):
            self.nodes.append([point])
            self.reads.append(reads)
        elif isinstance(points := self.nodes[number], list):
            points.append(point)
            self.reads[number] = _merged(self.reads[number], reads)

    def _points_read(self, uses: Iterable[TermUse], made_of: Iterable[Term], own: int) -> dict[Term, TermUse]:
        """Return what `uses` come to, and one bit of every other point that the node is `made_of`.

        Glue is shared, so a node must also wait for the inputs that its own uses do without.
        """
        reads = self._frontier(uses, own)
        pending, seen = list(made_of), set[Term]()
        while pending:
            for point in self.points.inputs.get(pending.pop(), ()):
                if point in seen:
                    continue
                seen.add(point)
                if point.origins & own:
                    pending += point.operands
                elif point not in reads:
                    use = self.points.codings[point].use
                    reads[point] = TermUse(point, use.bits & -use.bits, use.care)
        return {point: reads[point] for point in in_order(reads)}

    def _frontier(self, uses: Iterable[TermUse], own: int = 0) -> dict[Term, TermUse]:
        """Return the points and parsed values that these uses depend on, except the `own` unit's."""
        inputs = self._inputs

        def is_input(term: Term) -> bool:
            return term in inputs and not term.origins & own

        found = UseTracker(uses, is_input).uses
        return {term: use for term, use in found.items() if term in inputs and not term.origins & own}

    def _node_names(self) -> Iterator[str]:
        """A name is the same in the next version, which is how an edit starts from the last split."""
        seen: Counter[str] = Counter()
        tables = {unit.number: unit.table.name for unit in self._flow.units}
        for node in self.nodes:
            if isinstance(node, Unit) or not node:
                yield node.table.name if isinstance(node, Unit) else OUTPUT
                continue
            latest = next((tables[number] for number in members(node[0].origins) if number in tables), "")
            name = f"{unnumbered(node[0].label) or node[0].kind} after {latest}"
            seen[name] += 1
            yield f"{name} #{seen[name]}"

    def _units(self) -> Iterator[search.SearchUnit]:
        program = self._flow.program
        in_source, repeats = self._source_order(), {"repeat", "rename"} <= set(self._passes)
        last_user: dict[str, int] = {}
        for i, (node, name) in enumerate(zip(self.nodes, self._names, strict=True)):
            after = self._waits(self.reads[i])
            if not isinstance(node, Unit):
                repeatable = bool(node) and "recompute" in self._passes
                yield search.SearchUnit(name, staged=False, after=tuple(after.items()), repeatable=repeatable)
                continue
            for array in (arrays := node.arrays):
                after.setdefault(last_user.get(array, i), 0)
                last_user[array] = i
            after.pop(i, None)
            for earlier, gap in in_source.get(name, ()):
                after[earlier] = max(gap, after.get(earlier, 0))
            yield search.SearchUnit(
                name,
                *table_blocks(node.table, program),
                staged=not node.is_glue,
                arrays=tuple([array_need(program.arrays[array]) for array in arrays]),
                after=tuple(after.items()),
                follows=self._follows(node, i),
                repeatable=repeats and node.is_repeatable,
            )

    def _follows(self, unit: Unit, index: int) -> tuple[int, ...]:
        """Clocks are read in their order, and what must not run twice stays on its side of a fan-out."""
        if not (unit.samples or (self._fans_out and unit.minds_copies)):
            return ()
        followed = []
        for i, earlier in enumerate(self.nodes[:index]):
            if not isinstance(earlier, Unit):
                continue
            is_across_a_fork = earlier.table.fans_out or (unit.table.fans_out and earlier.minds_copies)
            if is_across_a_fork or (unit.samples and earlier.samples):
                followed.append(i)
        return tuple(followed)

    def _waits(self, reads: Iterable[Term]) -> dict[int, int]:
        """The nodes that yield these points, with gaps. A branch is known within its table's stage."""
        gaps: dict[int, int] = {}
        for point in reads:
            if (writer := self.writer.get(point)) is None:
                continue
            if point.operands or point in self._branches:
                gaps.setdefault(writer, 0)
            else:
                gaps[writer] = 1
        return dict(sorted(gaps.items()))

    def _source_order(self) -> dict[str, list[tuple[int, int]]]:
        """Without renaming, tables keep the order that reusing a field gives them in the source."""
        if "rename" in self._passes:
            return {}
        tables = needs_of(self._flow.program).tables
        index = {name: i for i, name in enumerate(self._names)}
        order = {}
        for table in (table for table in tables if table.name in index):
            earlier = ((index.get(tables[a].name), gap) for a, gap in table.after)
            order[table.name] = [(i, gap) for i, gap in earlier if i is not None and i < index[table.name]]
        return order


def _merged(some: Mapping[Term, TermUse], others: Mapping[Term, TermUse]) -> dict[Term, TermUse]:
    merged = dict(some)
    for term, use in others.items():
        old = merged.get(term, use)
        merged[term] = TermUse(term, old.bits | use.bits, old.care & use.care)
    return merged
