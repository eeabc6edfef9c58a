"""Reads an action's body, and turns its jumps into `If`.

First loops are unrolled, which leaves only forward jumps. Then each test becomes an `If` whose arms
run to the first step that both must reach.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from graphlib import CycleError, TopologicalSorter

from tasuki.errors import InputError, UnsupportedError
from tasuki.p4.bmv2.operands import Scope
from tasuki.p4.bmv2.primitives import Body, parameters_of, plain_assignment, read_primitive
from tasuki.p4.bmv2.schema import Operand
from tasuki.p4.expressions import Const, Expression, Field, Op, fields_in, rewrite
from tasuki.p4.faults import ErrorContext
from tasuki.p4.interpreter.values import apply_operator, stored
from tasuki.p4.limits import MAX_IF_DEPTH, MAX_UNROLLED_STEPS
from tasuki.p4.program import STANDARD_METADATA
from tasuki.p4.statements import Assign, If, Statement, flatten

_JUMPS = ("_jump", "_jump_if_zero")
_Known = frozenset[tuple[Field, int]]
_Visit = tuple[int, _Known]  # a position, with the loop counters' values on reaching it


@dataclass(frozen=True, slots=True)
class _Step:
    """Runs `body` and goes to `next`, or to `otherwise` if it has a test and that fails."""

    parts: int
    next: int
    otherwise: int
    body: Body = ()
    test: Expression | None = None


def read_body(primitives: Sequence[Operand], scope: Scope) -> Body:
    if not any(primitive.op in _JUMPS for primitive in primitives):
        return _straight_body(primitives, scope)
    steps = []
    for position, primitive in enumerate(primitives):
        with ErrorContext("primitive", position):
            steps.append(_step(primitive, position, len(primitives), scope))
    if all(step.test is None and step.next == position + 1 for position, step in enumerate(steps)):
        return tuple(statement for step in steps for statement in step.body)
    if any(step.otherwise <= position for position, step in enumerate(steps)):
        steps = _LoopUnroller(steps, scope).unrolled()
    return _Structurer(steps, scope).between(0, len(steps), 0)


def _straight_body(primitives: Sequence[Operand], scope: Scope) -> Body:
    body: list[Statement] = []
    for position, primitive in enumerate(primitives):
        try:
            if assignment := plain_assignment(primitive, scope):
                body.append(assignment)
            else:
                body += read_primitive(primitive, scope)
        except InputError:
            with ErrorContext("primitive", position):
                raise
    return tuple(body)


def _step(raw: Operand, position: int, end: int, scope: Scope) -> _Step:
    before = scope.parts - 1
    if raw.op not in _JUMPS:
        body = read_primitive(raw, scope)
        return _Step(scope.parts - before, position + 1, position + 1, body)
    *test, last = map(scope.expression, parameters_of(raw, 1 if raw.op == "_jump" else 2))
    if not isinstance(last, Const) or last.value < 0:
        raise InputError("a jump needs a constant target")
    target = min(last.value, end)
    return (
        _Step(scope.parts - before, position + 1, target, test=test[0]) if test else _Step(1, target, target)
    )


class _LoopUnroller:
    """Makes one copy of a step for each value that the loop counters have there.

    A counter is a local that a loop's first test reads. Its assignments stay, and only the tests that its
    value decides are dropped. So the copies mean what the loop meant, whatever is taken for a counter.
    """

    def __init__(self, steps: Sequence[_Step], scope: Scope) -> None:
        self._steps, self._scope = steps, scope
        self._last_needed: dict[Field, int] = {}
        for position, step in enumerate(steps):
            if step.otherwise <= position and (test := step.test or steps[step.otherwise].test):
                scope.spend(steps[step.otherwise].parts)
                self._last_needed |= dict.fromkeys(filter(self._is_local, fields_in(test)), position)

    def unrolled(self) -> list[_Step]:
        end: _Visit = (len(self._steps), frozenset())
        copies: dict[_Visit, tuple[_Step, _Visit, _Visit]] = {}
        pending: list[_Visit] = [(0, frozenset())]
        while pending and len(copies) < MAX_UNROLLED_STEPS:
            if (visit := pending.pop()) != end and visit not in copies:
                copies[visit] = self._copy(*visit)
                pending += copies[visit][1:]
        successors = {visit: copy[1:] for visit, copy in copies.items()}
        try:
            order = list(TopologicalSorter(successors).static_order())[::-1]
        except CycleError:
            order = []
        if pending or not order:
            raise UnsupportedError(
                f"a loop is supported only where constants bound it to {MAX_UNROLLED_STEPS} primitives"
            )
        at = {visit: position for position, visit in enumerate(order)}
        ordered = [copies[visit] for visit in order[:-1]]
        return [replace(step, next=at[first], otherwise=at[second]) for step, first, second in ordered]

    def _is_local(self, field: Field) -> bool:
        """Whether only a statement that names it as its target can change it."""
        return self._scope.headers[field.header].metadata and field.header != STANDARD_METADATA

    def _copy(self, position: int, counters: _Known) -> tuple[_Step, _Visit, _Visit]:
        step, known = self._steps[position], dict(counters)
        self._scope.spend(step.parts + len(known))
        if step.test and (outcome := _value(step.test, known)) is not None:
            target = step.next if outcome else step.otherwise
            step = _Step(1, target, target)
        for statement in flatten(step.body):
            if (field := getattr(statement, "target", None)) in self._last_needed:
                value = (
                    _value(statement.value, known)
                    if step.body == (statement,) and isinstance(statement, Assign)
                    else None
                )
                known.pop(field, None)
                if value is not None:
                    known[field] = stored(value, self._scope.type_of(field))

        def visit(target: int) -> _Visit:
            return target, frozenset(
                (f, value) for f, value in known.items() if target <= self._last_needed[f]
            )

        return step, visit(step.next), visit(step.otherwise)


def _value(expression: Expression, known: dict[Field, int]) -> int | None:
    def fold(part: Expression) -> Expression:
        if isinstance(part, Op):
            values = [operand.value for operand in part.operands if isinstance(operand, Const)]
            return (
                Const(apply_operator(part.operator, *values)) if len(values) == len(part.operands) else part
            )
        return Const(known[part]) if isinstance(part, Field) and part in known else part

    folded = rewrite(expression, fold)
    return folded.value if isinstance(folded, Const) else None


class _Structurer:
    """A jump that leaves several levels at once, as `exit` and `break` do, makes two arms meet late.

    What they share before that is repeated in both, and counts against the program's size each time.
    """

    def __init__(self, steps: Sequence[_Step], scope: Scope) -> None:
        self._steps, self._scope = steps, scope
        self._join = [len(steps)] * len(steps)
        for position in reversed(range(len(steps))):
            self._join[position] = self._meet(steps[position].next, steps[position].otherwise)

    def _meet(self, a: int, b: int) -> int:
        while a != b:
            self._scope.spend(1)
            a, b = self._join[min(a, b)], max(a, b)
        return a

    def between(self, position: int, end: int, depth: int) -> Body:
        if depth > MAX_IF_DEPTH:
            raise UnsupportedError(f"jumps nested more than {MAX_IF_DEPTH} deep are not supported")
        body: list[Statement] = []
        while position != end:
            step, position = self._steps[position], self._join[position]
            self._scope.spend(step.parts)
            body += step.body
            if step.test:
                body.append(
                    If(
                        step.test,
                        *[self.between(arm, position, depth + 1) for arm in (step.next, step.otherwise)],
                    )
                )
        return tuple(body)
