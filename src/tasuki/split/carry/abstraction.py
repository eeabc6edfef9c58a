"""States a program's data flow as the search's problem, in which a cut costs what the passes leave."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass

from tasuki import p4
from tasuki.fabric import array_need, needs_of, table_blocks
from tasuki.fabric.cost import members
from tasuki.split import search
from tasuki.split.carry.points import Points, choose_points
from tasuki.split.carry.slots import dead_slots, free_bits, known_slots
from tasuki.split.dataflow import Dataflow, Demand, Term, Unit, Use, all_bits, in_order, operand_uses
from tasuki.split.result import Pass

Node = Unit | Term

_WITH_SLOTS = 0b01
_NEGLIGIBLE_BITS = 16


@dataclass(frozen=True, slots=True)
class Abstraction:
    """`nodes[i]` is `problem.units[i]`: a table, or the computing of a point.

    `writer` gives the node that yields a point, and `reads[i]` the bits of points that node `i` wants.
    """

    flow: Dataflow
    passes: Collection[Pass]
    points: Points
    nodes: tuple[Node, ...]
    writer: dict[Term, int]
    reads: list[dict[Term, int]]
    problem: search.Problem


def abstract(flow: Dataflow, passes: Collection[Pass]) -> Abstraction:
    builder = _Builder(flow, passes)
    return Abstraction(
        flow, passes, builder.points, builder.nodes, builder.writer, builder.reads, builder.problem()
    )


def _position(node: Node) -> tuple[int, int]:
    return (node.number, -1) if isinstance(node, Unit) else (node.origins.bit_length() - 1, node.index)


class _Builder:
    def __init__(self, flow: Dataflow, passes: Collection[Pass]) -> None:
        self._flow, self._passes = flow, passes
        self.points = choose_points(flow, passes)
        computed = [point for point in self.points.codings if point.operands]
        self.nodes: tuple[Node, ...] = tuple(sorted([*flow.units, *computed], key=_position))
        self.writer = {
            term: i
            for i, node in enumerate(self.nodes)
            for term in (node.results if isinstance(node, Unit) else (node,))
        }
        self.reads = [self._points_read(node) for node in self.nodes]
        self._names = list(self._node_names())

    def problem(self) -> search.Problem:
        codings = self.points.codings.values()
        known = known_slots(self._flow, codings) if "park" in self._passes else []
        slots = [*dead_slots(self._flow, self.points.reused, {}, self.points.ahead), *known]
        restored_bits = sum(map(self._flow.program.bits, self._flow.parser_facts.restored))
        parkable = {c.term for c in codings if any(slot.suits(c) for slot in slots)}
        overhead = [restored_bits + bool(known) - free_bits(slots)]
        if slots and sum(c.bits for c in codings if c.term not in parkable) > _NEGLIGIBLE_BITS:
            # The flag crosses in every packet, so no segment is spent on emptying the byte that it is in.
            overhead.append(restored_bits + bool(known))
        model = "the compiler's values, with " + (", ".join(sorted(self._passes)) or "no passes")
        return search.Problem(tuple(self._units()), tuple(self._values(parkable)), tuple(overhead), model)

    def _points_read(self, node: Node) -> dict[Term, int]:
        """Glue is shared, so a node also waits for the inputs of bits that only others want. One counts."""
        if isinstance(node, Term):
            uses, own = list(operand_uses(self.points.codings[node].use)), 0
        else:
            uses, own = list(node.uses), 1 << node.number
        reads = self._frontier(uses, own)
        pending, seen = [use.term for use in uses], set[Term]()
        while pending:
            for point in self.points.inputs.get(pending.pop(), frozenset()) - seen:
                seen.add(point)
                if point.origins & own:
                    pending += point.operands
                else:
                    bits = self.points.codings[point].use.bits
                    reads.setdefault(point, bits & -bits)
        return {point: reads[point] for point in in_order(reads)}

    def _frontier(self, uses: Iterable[Use], own: int = 0) -> dict[Term, int]:
        """The bits of points that these uses come to, apart from those made of the `own` unit's results."""

        def is_input(term: Term) -> bool:
            return term in self.points.codings and not term.origins & own

        return {term: use.bits for term, use in Demand(uses, is_input).uses.items() if is_input(term)}

    def _node_names(self) -> Iterator[str]:
        """A name is the same in the next version, which is how an edit starts from the last split."""
        seen: Counter[str] = Counter()
        tables = {unit.number: unit.table.name for unit in self._flow.units}
        for node in self.nodes:
            if isinstance(node, Unit):
                yield node.table.name
                continue
            inputs = " and ".join(tables[number] for number in members(node.origins) if number in tables)
            name = f"{node.label} in {node.site}" if node.label else f"{node.kind} of {inputs}"
            seen[name] += 1
            yield f"{name} #{seen[name]}"

    def _units(self) -> Iterator[search.Unit]:
        program = self._flow.program
        in_source = self._source_order()
        may_repeat = not any(unit.truncates for unit in self._flow.units[-1:])
        last_user: dict[str, int] = {}
        for i, (node, name) in enumerate(zip(self.nodes, self._names, strict=True)):
            after = self._waits(i)
            if isinstance(node, Term):
                repeatable = may_repeat and "recompute" in self._passes
                yield search.Unit(
                    name, staged=not node.portable, after=tuple(after.items()), repeatable=repeatable
                )
                continue
            for array in node.arrays:
                after.setdefault(last_user.get(array, i), 0)
                last_user[array] = i
            after.pop(i, None)
            for earlier, gap in in_source.get(name, ()):
                after[earlier] = max(gap, after.get(earlier, 0))
            yield search.Unit(
                name,
                *table_blocks(node.table, program),
                staged=not node.is_glue,
                arrays=tuple(array_need(program.arrays[array]) for array in node.arrays),
                after=tuple(after.items()),
                follows=self._follows(node, i),
                repeatable=may_repeat and {"repeat", "rename"} <= set(self._passes) and node.is_repeatable,
            )

    def _follows(self, unit: Unit, index: int) -> tuple[int, ...]:
        """Truncation comes last, and clocks are read in their order."""
        if not unit.samples:
            return tuple(range(index)) if unit.truncates else ()
        return tuple(
            i for i, node in enumerate(self.nodes[:index]) if isinstance(node, Unit) and node.samples
        )

    def _waits(self, reader: int) -> dict[int, int]:
        """A branch is known within its table's stage, and a sum is done by its reader if they meet."""
        gaps: dict[int, int] = {}
        for point in self.reads[reader]:
            if (writer := self.writer.get(point)) is not None:
                node = self.nodes[writer]
                gap = isinstance(node, Unit) and point is not node.branch
                gaps[writer] = max(gaps.get(writer, 0), int(gap))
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

    def _values(self, parkable: Collection[Term]) -> Iterator[search.Value]:
        at_end = len(self.nodes)
        wanted: dict[Term, dict[int, int]] = defaultdict(dict)
        for reader, reads in enumerate([*self.reads, self._frontier(self._flow.departure.uses())]):
            for point, bits in reads.items():
                wanted[point][reader] = bits
        for field, deciders in self._ahead_deciders():
            bits, parsed = self._flow.program.bits(field), self._flow.parsed[field]
            if parsed in self.points.codings:
                wanted[parsed] |= dict.fromkeys(deciders, all_bits(bits))
            elif deciders:
                yield search.Value(f"room for {field}", bits, (), deciders, classes=_WITH_SLOTS)
        for point, coding in self.points.codings.items():
            whole = coding.codes or ("narrow" not in self._passes)
            slices = {tuple(wanted[point]): max(1, coding.bits)} if whole else _slices(wanted[point])
            writers = (self.writer[point],) if point in self.writer else ()
            name = point.description
            classes = _WITH_SLOTS if point in parkable else search.EVERY_CLASS
            for readers, bits in slices.items():
                if readers:
                    units = tuple(reader for reader in readers if reader != at_end)
                    yield search.Value(name, bits, writers, units, at_end in readers, classes=classes)

    def _ahead_deciders(self) -> Iterator[tuple[p4.Field, tuple[int, ...]]]:
        """A header has no room to offer until the units have run that decide whether it is sent."""
        index = {node.number: i for i, node in enumerate(self.nodes) if isinstance(node, Unit)}
        for field in self.points.reused:
            if fact := self.points.ahead.get(field.header):
                yield field, tuple(index[number] for number in members(fact.origins) if number in index)


def _slices(wanted: dict[int, int]) -> dict[tuple[int, ...], int]:
    """For each set of readers, how many bits exactly they want."""
    slices: dict[tuple[int, ...], int] = {(): -1}
    for reader, bits in wanted.items():
        parts = [((*readers, reader), mask & bits) for readers, mask in slices.items()]
        parts += [(readers, mask & ~bits) for readers, mask in slices.items()]
        slices = {readers: mask for readers, mask in parts if mask}
    return {readers: mask.bit_count() for readers, mask in slices.items() if readers}
