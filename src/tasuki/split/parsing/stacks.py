"""Rewrites a parser so that it names each element of a stack, and no longer counts them."""

from collections.abc import Iterator, Mapping
from dataclasses import replace

from tasuki import p4
from tasuki.errors import UnsupportedError
from tasuki.split.parsing.steps import following

_MOST_STATES = 4096

_Indices = tuple[tuple[str, int], ...]


def without_stacks(program: p4.Program) -> dict[str, p4.ParserState]:
    """The states that can be reached. The first is the start."""
    return _Unroller(program).states()


class _OutOfBoundsError(Exception):
    """The parser would stop here with StackOutOfBounds."""


class _Unroller:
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
        steps: list[p4.ParserStep] = []
        try:
            for step in state.steps:
                steps += self._steps(step, indices)
            keys = tuple(self._last(k, indices) if isinstance(k, p4.LastField) else k for k in state.keys)
        except _OutOfBoundsError:
            error = p4.Const(self._program.error_code("StackOutOfBounds"))
            return p4.ParserState(name, (*steps, p4.Verify(p4.Const(0), error)))
        cases = tuple(replace(case, next=self._name(case.next, indices)) for case in state.cases)
        return p4.ParserState(name, tuple(steps), keys, cases, self._name(state.default, indices))

    def _steps(self, step: p4.ParserStep, indices: dict[str, int]) -> list[p4.ParserStep]:
        def resolve(part: p4.Expression) -> p4.Expression:
            if isinstance(part, p4.NextIndex):
                return p4.Const(indices.get(part.stack, 0))
            return self._last(part, indices) if isinstance(part, p4.LastField) else part

        match step:
            case p4.Extract(header, bits):
                return [p4.Extract(header, bits and p4.rewrite(bits, resolve))]
            case p4.ExtractNext(stack, bits):
                elements, index = self._program.stacks[stack], indices.get(stack, 0)
                if index == len(elements):
                    raise _OutOfBoundsError
                extract = p4.Extract(elements[index], bits and p4.rewrite(bits, resolve))
                indices[stack] = index + 1
                return [extract]
            case p4.Advance(bits):
                return [p4.Advance(p4.rewrite(bits, resolve))]
            case p4.Verify(condition, error):
                return [p4.Verify(p4.rewrite(condition, resolve), p4.rewrite(error, resolve))]
            case p4.CopyStack(target, source):
                indices[target] = indices.get(source, 0)
                stacks = self._program.stacks
                return [p4.CopyHeader(*pair) for pair in zip(stacks[target], stacks[source], strict=True)]
            case p4.Assign() | p4.SetValid() | p4.SetInvalid() | p4.CopyHeader() | p4.Hash() | p4.Drop():
                return [p4.rewrite_statement(step, resolve)]
            case _:
                raise UnsupportedError(f"A program whose parser does a {type(step).__name__} cannot be split")

    def _last(self, of: p4.LastField, indices: Mapping[str, int]) -> p4.Field:
        if not indices.get(of.stack):
            raise _OutOfBoundsError
        return p4.Field(self._program.stacks[of.stack][indices[of.stack] - 1], of.name)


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
    expressions: list[p4.Expression | None] = [*state.keys]
    for step in state.steps:
        match step:
            case p4.ExtractNext(stack, bits):
                yield stack
                expressions.append(bits)
            case p4.Extract(varbit_bits=bits) | p4.Advance(bits):
                expressions.append(bits)
            case p4.Verify(condition, error):
                expressions += [condition, error]
            case p4.CopyStack(source=stack):
                yield stack
            case _:
                expressions += p4.operands(step)
    parts = (part for expression in expressions if expression for part in p4.walk(expression))
    yield from (part.stack for part in parts if isinstance(part, p4.LastField | p4.NextIndex))
