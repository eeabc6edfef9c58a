"""Code for the parser. CURSOR is the number of bits that it has consumed."""

import graphlib
from collections.abc import Iterator
from dataclasses import replace

from tasuki import p4
from tasuki.emulator.engine.bytecode import CURSOR, LENGTH, Label, Opcode
from tasuki.emulator.engine.codegen.statements import Statements
from tasuki.emulator.engine.codegen.values import Number, Value, apply, in_bit_string, in_words
from tasuki.emulator.engine.memory import WORD_BITS, words_for
from tasuki.p4.limits import MAX_PARSER_STEPS

_COUNT_BITS = 32


class ParserCode:
    def __init__(self, out: Statements) -> None:
        self._out = out
        self._program, self._code, self._storage = out.program, out.code, out.storage
        self._assign = out.arithmetic.assign
        self._cursor = in_words(CURSOR, _COUNT_BITS)
        self._frame_bits = out.storage.variable(_COUNT_BITS)
        self._end = out.storage.variable(_COUNT_BITS)
        self._steps = out.storage.variable(_COUNT_BITS)
        self._error = out.storage.variable(WORD_BITS)
        self._states = {name: Label() for name in (None, *self._program.parser.states)}
        self._errors: dict[str, Label] = {}
        self._done = Label()
        self.efforts: dict[str, int] = {}

    def emit(self) -> Value:
        """Returns where parser_error's code is left."""
        parser = self._program.parser
        self._assign(self._frame_bits, apply("<<", in_words(LENGTH), 3))
        self._code.jump(self._states[parser.start])
        counts_steps, most_steps = _can_time_out(parser), MAX_PARSER_STEPS + parser.free_steps
        for state in parser.states.values():
            self._code.place(self._states[state.name])
            if counts_steps:
                self._assign(self._steps, apply("+", self._steps, state.counted_steps))
                self._require(apply("<=", self._steps, most_steps), "ParserTimeout")
            for step in state.steps:
                self._step(step)
            self._select(state)
            self.efforts[state.name] = self._code.take_effort()
        for name, label in (*self._errors.items(), ("NoError", self._states[None])):
            self._code.place(label)
            self._stop(Number(self._program.error_code(name)))
        self._code.place(self._done)
        return self._error

    def _require(self, condition: Value, error: str) -> None:
        self._out.arithmetic.jump_unless(condition, self._errors.setdefault(error, Label()))

    def _stop(self, error: Value) -> None:
        self._assign(self._error, error)
        self._code.jump(self._done)

    def _step(self, step: p4.ParserStep) -> None:
        match step:
            case p4.Extract(header, varbit_bits):
                self._extract(header, varbit_bits)
            case p4.ExtractNext(stack, varbit_bits):
                for position, header in self._cases(stack, 0):
                    self._extract(header, varbit_bits)
                    self._assign(self._storage.next_index[stack], Number(position + 1))
            case p4.Advance(bits):
                self._reach(self._whole_bytes(bits))
                self._assign(self._cursor, self._end)
            case p4.Verify(condition, error):
                with self._out.only_if(apply("not", self._value(condition))):
                    self._stop(self._value(error))
            case p4.Assign(target, p4.LastField(stack, name)):
                for _, header in self._cases(stack, 1):
                    self._out.run([replace(step, value=p4.Field(header, name))])
            case p4.Assign(target, p4.Lookahead() as ahead):
                self._out.put(target, self._value(ahead))
            case _:
                for operand in p4.operands(step):
                    self._require_last_elements(operand)
                self._out.run([p4.rewrite_statement(step, self._choose_last)])

    def _cases(self, stack: str, behind: int) -> Iterator[tuple[int, str]]:
        """Has the caller emit code for each element, to run where it is `behind` the stack's index."""
        after = Label()
        for position, header in self._code.only_one_of(enumerate(self._program.stacks[stack])):
            with self._out.only_if(apply("==", self._storage.next_index[stack], position + behind)):
                yield position, header
                self._code.jump(after)
        self._require(Number(0), "StackOutOfBounds")
        self._code.place(after)

    def _value(self, expression: p4.Expression) -> Value:
        if isinstance(expression, p4.Lookahead):
            self._reach(Number(expression.offset_bits + expression.bits))
            first = self._code.variables(words_for(expression.bits))
            self._take(first, apply("+", self._cursor, expression.offset_bits), Number(expression.bits))
            return in_bit_string(first, 0, expression.bits)
        self._require_last_elements(expression)
        return self._out.value(p4.rewrite(expression, self._choose_last))

    def _require_last_elements(self, expression: p4.Expression) -> None:
        """Emits a check that each stack is not empty, but only in the arms of `?` that are taken."""
        match expression:
            case p4.LastField(stack):
                self._require(self._storage.next_index[stack], "StackOutOfBounds")
            case p4.Op("?", (test, then, otherwise)):
                condition = self._value(test)
                for taken, arm in ((condition, then), (apply("not", condition), otherwise)):
                    with self._out.only_if(taken):
                        self._require_last_elements(arm)
            case p4.Op(operands=operands):
                for operand in operands:
                    self._require_last_elements(operand)

    def _choose_last(self, part: p4.Expression) -> p4.Expression:
        """Halves the elements at each choice, so that a deep stack does not make a deep expression."""
        if not isinstance(part, p4.LastField):
            return part
        elements = self._program.stacks[part.stack]

        def choose(first: int, end: int) -> p4.Expression:
            if end - first <= 1:
                return p4.Field(elements[first], part.name)
            middle = (first + end) // 2
            in_first_half = p4.op("<=", p4.NextIndex(part.stack), middle)
            return p4.op("?", in_first_half, choose(first, middle), choose(middle, end))

        return choose(0, len(elements))

    def _whole_bytes(self, expression: p4.Expression) -> Value:
        """Computes and checks a number of bits, and saves it, since extracting may change its operands."""
        bits = self._value(expression)
        self._require(apply("==", apply("&", bits, 7), 0), "ParserInvalidArgument")
        self._require(
            apply("and", apply(">=", bits, 0), apply("<=", bits, self._frame_bits)), "PacketTooShort"
        )
        kept = self._storage.variable(_COUNT_BITS)
        self._assign(kept, bits)
        return kept

    def _reach(self, bits: Value) -> None:
        self._assign(self._end, apply("+", self._cursor, bits))
        self._require(apply("<=", self._end, self._frame_bits), "PacketTooShort")

    def _take(self, first: int, position: Value, bits: Value) -> None:
        window = self._out.arithmetic.window
        self._code.emit(Opcode.TAKE, first, window(position), window(bits))
        self._out.arithmetic.forget()

    def _extract(self, name: str, varbit_bits: p4.Expression | None) -> None:
        header = self._program.headers[name]
        length = Number(0) if varbit_bits is None else self._whole_bytes(varbit_bits)
        self._reach(apply("+", length, header.fixed_bits))
        for field, kind in header.fields.items():
            if kind.varbit:
                self._require(apply("<=", length, kind.bits), "HeaderTooShort")
                self._assign(self._storage.length_of(p4.Field(name, field)), length)
                self._out.put(p4.Field(name, field), Number(0))
        position: Value = self._cursor
        for span in self._storage.header(name).spans:
            self._take(span.slots.start, position, span.length)
            position = apply("+", position, span.length)
        self._out.put(p4.valid(name), Number(1))
        self._assign(self._cursor, self._end)

    def _select(self, state: p4.ParserState) -> None:
        keys = [self._key(key) for key in state.keys]
        for case in state.cases:
            differs: Value = Number(0)
            for key, match in zip(keys, case.match, strict=True):
                differs = apply("or", differs, apply("!=", apply("&", key, match.mask), match.value))
            self._out.arithmetic.jump_unless(differs, self._states[case.next])
        self._code.jump(self._states[state.default])

    def _key(self, key: p4.SelectKey) -> Value:
        """A case's mask is no wider than its key, so a signed key need not be made unsigned."""
        value = self._value(key)
        if value.signed:
            return value
        kept = self._storage.variable(value.bits)
        self._assign(kept, value)
        return kept


def _can_time_out(parser: p4.Parser) -> bool:
    states = parser.states.values()
    following = {state.name: {state.default, *(case.next for case in state.cases)} for state in states}
    try:
        graphlib.TopologicalSorter(following).prepare()
    except graphlib.CycleError:
        return True
    return sum(state.counted_steps for state in states) > MAX_PARSER_STEPS
