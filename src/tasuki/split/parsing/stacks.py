"""Rewrites a parser so that it names each element of a stack, and no longer counts them."""

from collections.abc import Iterator, Mapping
from dataclasses import replace
from functools import reduce

from tasuki import p4
from tasuki.errors import UnsupportedError
from tasuki.split.parsing.steps import following, step_expressions

_MOST_STATES = 4096

_Indices = tuple[tuple[str, int], ...]


def without_stacks(program: p4.Program) -> p4.Program:
    """The controls may still name stacks."""
    return replace(program, parser=p4.Parser(program.parser.start, _StackUnroller(program).states()))


class _StackUnroller:
    """Makes one state for each state of the source and each filling of the stacks that still matter."""

    def __init__(self, program: p4.Program) -> None:
        self._program = program
        self._stacks_ahead = _stacks_ahead(program.parser)
        self._places: dict[str, tuple[str, _Indices]] = {}
        self._pending: list[str] = []

    def states(self) -> dict[str, p4.ParserState]:
        self._name(self._program.parser.start, {})
        states = {}
        while self._pending:
            name = self._pending.pop()
            source, indices = self._places[name]
            states[name] = self._state(name, self._program.parser.states[source], dict(indices))
        return states

    def _name(self, state: str | None, indices: Mapping[str, int]) -> str | None:
        if state is None:
            return None
        kept = tuple(sorted((s, i) for s, i in indices.items() if i and s in self._stacks_ahead[state]))
        name = state + "".join(f"@{stack}{index}" for stack, index in kept)
        if name not in self._places:
            if len(self._places) == _MOST_STATES:
                raise UnsupportedError(f"A parser that unrolls to over {_MOST_STATES} states cannot be split")
            self._places[name] = (state, kept)
            self._pending.append(name)
        return name

    def _state(self, name: str, state: p4.ParserState, indices: dict[str, int]) -> p4.ParserState:
        out_of_bounds = p4.Const(self._program.error_code("StackOutOfBounds"))
        stacks = self._program.stacks
        steps: list[p4.ParserStep] = []
        for step in state.steps:
            if isinstance(step, p4.ExtractNext) and indices.get(step.stack) == len(stacks[step.stack]):
                return p4.ParserState(name, (*steps, p4.Verify(p4.Const(0), out_of_bounds)))
            for expression in step_expressions(step):
                if safe := _safe_if(expression, indices):
                    steps.append(p4.Verify(self._resolved(safe, indices), out_of_bounds))
            steps += self._steps(step, indices)
        if any(_safe_if(key, indices) for key in state.keys):
            return p4.ParserState(name, (*steps, p4.Verify(p4.Const(0), out_of_bounds)))
        keys = tuple(self._last(key, indices) if isinstance(key, p4.LastField) else key for key in state.keys)
        cases = tuple(replace(case, next=self._name(case.next, indices)) for case in state.cases)
        return p4.ParserState(name, tuple(steps), keys, cases, self._name(state.default, indices))

    def _steps(self, step: p4.ParserStep, indices: dict[str, int]) -> list[p4.ParserStep]:
        match step:
            case p4.Extract(header, bits):
                return [p4.Extract(header, bits and self._resolved(bits, indices))]
            case p4.ExtractNext(stack, bits):
                index = indices.get(stack, 0)
                extract = p4.Extract(
                    self._program.stacks[stack][index], bits and self._resolved(bits, indices)
                )
                indices[stack] = index + 1
                return [extract]
            case p4.Advance(bits):
                return [p4.Advance(self._resolved(bits, indices))]
            case p4.Verify(condition, error):
                return [p4.Verify(self._resolved(condition, indices), self._resolved(error, indices))]
            case p4.CopyStack(target, source):
                indices[target] = indices.get(source, 0)
                stacks = self._program.stacks
                return [p4.CopyHeader(*pair) for pair in zip(stacks[target], stacks[source], strict=True)]
            case p4.Assign() | p4.SetValid() | p4.SetInvalid() | p4.CopyHeader() | p4.Hash() | p4.Drop():
                return [p4.rewrite_statement(step, lambda part: self._resolved(part, indices))]
            case _:
                raise UnsupportedError(f"A program whose parser does a {type(step).__name__} cannot be split")

    def _resolved(self, expression: p4.Expression, indices: Mapping[str, int]) -> p4.Expression:
        def resolve(part: p4.Expression) -> p4.Expression:
            if isinstance(part, p4.NextIndex):
                return p4.Const(indices.get(part.stack, 0))
            return self._last(part, indices) if isinstance(part, p4.LastField) else part

        return p4.rewrite(expression, resolve)

    def _last(self, of: p4.LastField, indices: Mapping[str, int]) -> p4.Field:
        return p4.Field(self._program.stacks[of.stack][indices.get(of.stack, 0) - 1], of.name)


def _safe_if(expression: p4.Expression, indices: Mapping[str, int]) -> p4.Expression | None:
    """The condition under which it does not read the last element of an empty stack, unless it never does."""
    if isinstance(expression, p4.LastField) and not indices.get(expression.stack):
        return p4.Const(0)
    if not isinstance(expression, p4.Op):
        return None
    safe = [_safe_if(operand, indices) for operand in expression.operands]
    if expression.operator == "?" and (safe[1] or safe[2]):
        safe[1:] = [p4.op("?", expression.operands[0], safe[1] or 1, safe[2] or 1)]
    conditions = [condition for condition in safe if condition]
    return reduce(lambda some, other: p4.op("and", some, other), conditions) if conditions else None


def _stacks_ahead(parser: p4.Parser) -> dict[str, set[str]]:
    """For each state, the stacks whose index it or a later state depends on."""
    ahead = {name: set(_stacks_in(state)) for name, state in parser.states.items()}
    grew = True
    while grew:
        before = sum(map(len, ahead.values()))
        for name, state in parser.states.items():
            ahead[name].update(*(ahead[later] for later in following(state)))
        grew = sum(map(len, ahead.values())) > before
    return ahead


def _stacks_in(state: p4.ParserState) -> Iterator[str]:
    yield from (step.stack for step in state.steps if isinstance(step, p4.ExtractNext))
    yield from (step.source for step in state.steps if isinstance(step, p4.CopyStack))
    expressions = [
        *state.keys,
        *(expression for step in state.steps for expression in step_expressions(step)),
    ]
    parts = (part for expression in expressions for part in p4.walk(expression))
    yield from (part.stack for part in parts if isinstance(part, p4.LastField | p4.NextIndex))
