"""Follows which headers a packet can have at each place, for any entries.

A *shape* is a set of valid headers, with a bit for each. Shapes say which headers a link must be ready for,
and how far a packet can bulge: be longer between two segments than both on arrival and on leaving, because
one segment adds a header that a later segment removes. Those bytes count as carried.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import cache, cached_property, reduce
from operator import and_, or_

from tasuki import p4
from tasuki.split.parsing import following
from tasuki.split.plain.outline import Outline, exits

_MOST_SHAPES = 4096

_Lengths = dict[int, int]
"""For each shape, a packet's least length in bytes, apart from its payload."""


class _TooManyShapesError(Exception):
    """A packet can have too many shapes to enumerate."""


class Shapes:
    def __init__(self, outline: Outline) -> None:
        self._outline, self._program = outline, outline.program
        headers = [name for name, header in self._program.headers.items() if not header.metadata]
        self._bit = {name: 1 << number for number, name in enumerate(headers)}
        self._shortest = cache(lambda shape: self._length(shape, varbits=False))
        self._longest = cache(lambda shape: self._length(shape, varbits=True))
        statements = (statement for node in self._program.nodes() for statement in p4.statements_in(node))
        self._truncates = any(isinstance(statement, p4.Truncate) for statement in statements)
        self._arrived: list[_Lengths] = []
        self._moves: dict[int, dict[int, list[tuple[int, int]]]] = {}
        try:
            self._follow_forwards()
        except _TooManyShapesError:
            self._arrived = []
        self._always = [reduce(and_, shapes, -1) for shapes in self._arrived]
        self._ever = [reduce(or_, shapes, 0) for shapes in self._arrived]
        self._bulges = self._find_bulges() if self._arrived else self._rough_bulges()

    def may_have(self, place: int, header: str) -> bool:
        return not self._arrived or bool(self._ever[place] & self._bit[header])

    def may_lack(self, place: int, header: str) -> bool:
        return not self._arrived or not self._always[place] & self._bit[header]

    def bulge_bytes(self, place: int) -> int:
        """Return the bulge of a packet that waits at this place."""
        return self._bulges[place] + self._copied_varbit_bytes

    @cached_property
    def _copied_varbit_bytes(self) -> int:
        """Bound the bytes that copies of varbit headers may add.

        Shapes assume that a varbit keeps its length on arrival, so each copy may add its whole length.
        """
        program = self._program
        steps = [step for state in program.parser.states.values() for step in state.steps]
        steps += (statement for node in program.nodes() for statement in p4.statements_in(node))
        targets = {step.target for step in steps if isinstance(step, p4.CopyHeader)}
        copies = (program.headers[name] for name in self._outline.framed if name in targets)
        return sum(kind.bits // 8 for header in copies for kind in header.fields.values() if kind.varbit)

    def _length(self, shape: int, *, varbits: bool) -> int:
        headers = (self._program.headers[name] for name in self._outline.framed if shape & self._bit[name])
        return sum(_size_bytes(header, varbits=varbits) for header in headers)

    def _follow_forwards(self) -> None:
        """Notes for each place the shapes that reach it, with their least length on arrival."""
        outline = self._outline
        self._arrived = [self._parsed(), *({} for _ in outline.steps)]
        for place, node in enumerate(outline.steps):
            if node is None or not self._concerns_headers(node):
                for successor in outline.successors(place):
                    self._arrived[successor] = _least_of(self._arrived[successor], self._arrived[place])
                continue
            moves = self._moves[place] = self._moves_from(place, node)
            onward: dict[int, _Lengths] = {successor: {} for successor in outline.successors(place)}
            for shape, length in self._arrived[place].items():
                for successor, changed in moves[shape]:
                    onward[successor][changed] = min(length, onward[successor].get(changed, length))
            for successor, lengths in onward.items():
                self._arrived[successor] = _least_of(self._arrived[successor], lengths)

    def _find_bulges(self) -> list[int]:
        outline = self._outline
        leaving: list[_Lengths] = [{} for _ in self._arrived]
        leaving[outline.end] = {shape: self._longest(shape) for shape in self._arrived[outline.end]}
        for place in reversed(range(outline.end)):
            if place in self._moves:
                moves = self._moves[place].items()
                leaving[place] = {shape: min(leaving[to][then] for to, then in own) for shape, own in moves}
            else:
                leaving[place] = _least_in_common([leaving[to] for to in outline.successors(place)])
            if place == outline.queue:  # where a packet may be dropped as it is
                leaving[place] = {s: min(least, self._longest(s)) for s, least in leaving[place].items()}
        known: dict[tuple[int, int], int] = {}
        for arrived, left in zip(self._arrived, leaving, strict=True):
            if (id(arrived), id(left)) not in known:
                longer = {s: self._shortest(s) - length for s, length in arrived.items()}
                bulges = (
                    n if self._truncates else min(n, self._longest(s) - left[s]) for s, n in longer.items()
                )
                known[id(arrived), id(left)] = max([0, *bulges])
        return [known[id(arrived), id(left)] for arrived, left in zip(self._arrived, leaving, strict=True)]

    def _rough_bulges(self) -> list[int]:
        """Bound each place's bulge by the bytes that may have been added, and that may yet be removed."""
        steps = [s for state in self._program.parser.states.values() for s in state.steps]
        added = self._changed([s for s in steps if isinstance(s, p4.CopyHeader | p4.SetValid)], p4.SetInvalid)
        bulges = []
        for node in (*self._outline.steps, None):
            bulges.append(self._shortest(added))
            added |= self._changed(p4.statements_in(node), p4.SetInvalid) if node else 0
        removed = 0
        for place, node in reversed(list(enumerate((*self._outline.steps, None)))):
            removed |= self._changed(p4.statements_in(node), p4.SetValid) if node else 0
            bulges[place] = bulges[place] if self._truncates else min(bulges[place], self._longest(removed))
        return bulges

    def _changed(self, statements: Iterable[p4.Statement], other_than: type) -> int:
        relevant = (statement for statement in statements if not isinstance(statement, other_than))
        written = {field for statement in relevant for field in p4.writes(statement, self._program)}
        return sum(self._bit.get(field.header, 0) for field in written if field.name == p4.VALID)

    def _parsed(self) -> _Lengths:
        """Parsing may stop after any step, since the packet may end there."""
        parser = self._program.parser
        parsed: _Lengths = {0: 0}
        entered = {(parser.start, 0): 0}
        pending = list(entered)
        for name, shape in pending:
            length = entered[name, shape]
            for step in parser.states[name].steps:
                if isinstance(step, p4.Extract):
                    shape |= self._bit.get(step.header, 0)
                    length += self._program.headers[step.header].fixed_bits // 8
                elif isinstance(step, p4.SetValid | p4.SetInvalid | p4.CopyHeader):
                    shape = self._after(step, shape)
                parsed[shape] = min(length, parsed.get(shape, length))
            for later in following(parser.states[name]):
                if length < entered.get((later, shape), length + 1):
                    entered[later, shape] = length
                    pending.append((later, shape))
            if len(parsed) > _MOST_SHAPES:
                raise _TooManyShapesError
        return parsed

    def _concerns_headers(self, node: p4.Node) -> bool:
        touched = p4.reads if isinstance(node, p4.Conditional) else p4.writes
        return any(field.name == p4.VALID for field in touched(node, self._program))

    def _moves_from(self, place: int, node: p4.Node) -> dict[int, list[tuple[int, int]]]:
        """For each shape that reaches the node, the places and shapes that can follow."""
        touched = p4.reads(node, self._program) | p4.writes(node, self._program)
        mask = sum(self._bit.get(field.header, 0) for field in touched if field.name == p4.VALID)
        moves = cache(lambda part: list(dict.fromkeys(self._moves_of(place, node, part))))
        return {
            shape: [(successor, shape & ~mask | part) for successor, part in moves(shape & mask)]
            for shape in self._arrived[place]
        }

    def _moves_of(self, place: int, node: p4.Node, shape: int) -> Iterator[tuple[int, int]]:
        outline = self._outline
        if isinstance(node, p4.Conditional):
            value = self._value(node.condition, shape)
            for holds, name in ((True, node.true_next), (False, node.false_next)):
                if value is None or bool(value) == holds:
                    yield outline.place_of(name, after=place), shape
            return
        if not node.default:
            yield outline.place_of(node.next_after(None, hit=False), after=place), shape
        for action in node.actions:
            names = {node.next_after(action.name, hit=hit) for hit in (True, False)}
            successors = sorted(outline.place_of(name, after=place) for name in names)
            for changed in self._run(action.body, {shape}):
                for successor in successors + [outline.pipeline_end(place)] * exits(action):
                    yield successor, changed

    def _run(self, body: Sequence[p4.Statement], shapes: set[int]) -> set[int]:
        for statement in body:
            if isinstance(statement, p4.If):
                values = {shape: self._value(statement.condition, shape) for shape in shapes}
                shapes = self._run(statement.then, {shape for shape in shapes if values[shape] != 0})
                shapes |= self._run(statement.otherwise, {shape for shape in values if not values[shape]})
            else:
                shapes = {self._after(statement, shape) for shape in shapes}
        if len(shapes) > _MOST_SHAPES:
            raise _TooManyShapesError
        return shapes

    def _after(self, statement: p4.Statement, shape: int) -> int:
        stacks = self._program.stacks
        match statement:
            case p4.SetValid(header) | p4.SetInvalid(header):
                return self._with(shape, header, isinstance(statement, p4.SetValid))
            case p4.CopyHeader(target, source):
                return self._with(shape, target, source not in self._bit or bool(shape & self._bit[source]))
            case p4.CopyStack(target, source):
                for pair in zip(stacks[target], stacks[source], strict=True):
                    shape = self._after(p4.CopyHeader(*pair), shape)
            case p4.ShiftStack(stack, count):
                elements = stacks[stack][::-1] if count > 0 else stacks[stack]
                moved = [bool(shape & self._bit[name]) for name in elements[abs(count) :]]
                for position, name in enumerate(elements):
                    shape = self._with(shape, name, position < len(moved) and moved[position])
        return shape

    def _with(self, shape: int, header: str, valid: bool) -> int:
        bit = self._bit.get(header, 0)
        return shape | bit if valid else shape & ~bit

    def _value(self, expression: p4.Expression, shape: int) -> int | None:
        """Evaluate an expression from the shape alone, or return None if the shape does not decide it."""
        match expression:
            case p4.Const(value):
                return value
            case p4.Field(header, p4.VALID) if header in self._bit:
                return int(bool(shape & self._bit[header]))
            case p4.Op("and" | "or" | "not" | "==" | "!=" | "?" as operator, operands):
                values = [self._value(operand, shape) for operand in operands]
                known = [value for value in values if value is not None]
                if len(known) == len(values):
                    return p4.apply_operator(operator, *known)
                if operator == "and" and 0 in known:
                    return 0
                if operator == "or" and any(known):
                    return 1
        return None


def _size_bytes(header: p4.Header, *, varbits: bool) -> int:
    return (sum(kind.bits for kind in header.fields.values()) if varbits else header.fixed_bits) // 8


def _least_of(some: _Lengths, others: _Lengths) -> _Lengths:
    """Merge two mappings by minimum. Most steps change nothing, so mappings are shared and never mutated."""
    if not some or some is others:
        return others
    if len(least := some | {s: n for s, n in others.items() if n < some.get(s, n + 1)}) > _MOST_SHAPES:
        raise _TooManyShapesError
    return next((given for given in (some, others) if given == least), least)


def _least_in_common(several: Sequence[_Lengths]) -> _Lengths:
    least = several[0]
    for others in several[1:]:
        if others is not least:
            least = {shape: min(length, others[shape]) for shape, length in least.items() if shape in others}
    return least
