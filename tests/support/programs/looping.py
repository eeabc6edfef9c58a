"""Draws programs whose parsers loop, skip, overwrite headers, and read headers that may be absent.

The tables form a chain, so a switch of few stages must split them, and they show what the parser left.
"""

from dataclasses import replace
from random import Random

from tasuki import p4
from tasuki.p4 import Assign, Const, Field, FieldType, Masked, Param, op
from tests.support.programs import samples
from tests.support.programs.samples import LABELS, OUT, SCRATCH, A, B

_TABLES = 5
_OPTIONS = ("option0", "option1", "option2")
_VARBITS = ("options", "options_copy")


def looping_program(random: Random) -> p4.Program:
    return _Drawing(random).program()


class _Drawing:
    def __init__(self, random: Random) -> None:
        self._random = random
        self._options = [self._option(name) for name in _OPTIONS]
        self._fields = [Field(header.name, name) for header in self._options for name in header.fields]
        self._fields += [A, B, SCRATCH, Field(LABELS[1], "value")]
        self._has_computed_lengths = random.random() < 0.4

    def program(self) -> p4.Program:
        random = self._random
        names = [f"state{number}" for number in range(random.randint(1, 5))]
        entrances = (p4.Case((Masked(1, 3),), random.choice(names)),) * random.randint(0, 1)
        start = p4.ParserState("start", (p4.Extract("h"),), (samples.KIND,), entrances, names[0])
        states = [start, *(self._state(names, number) for number in range(len(names)))]
        whole = samples.program(map(self._table, range(_TABLES)))
        emitted = random.sample([*_OPTIONS, *LABELS, *_VARBITS], random.randint(6, 8))
        # simple_switch counts a varbit's last length against its next one, so these have room for both.
        varbits = [samples.header(name, data=FieldType(64, varbit=True)) for name in _VARBITS]
        return replace(
            whole,
            headers=whole.headers | {header.name: header for header in (*self._options, *varbits)},
            parser=p4.Parser("start", {state.name: state for state in states}),
            deparser=("h", *emitted),
        )

    def _option(self, name: str) -> p4.Header:
        kind_bits = self._random.choice([3, 8])
        value_bits = self._random.choice([16, 32, 72, 128]) - kind_bits
        value = FieldType(value_bits, signed=self._random.random() < 0.4)
        return samples.header(name, kind=kind_bits, value=value)

    def _state(self, names: list[str], number: int) -> p4.ParserState:
        """Only a state that surely takes some bytes goes back, so every loop ends with its frame."""
        random = self._random
        steps = [self._step() for _ in range(random.randint(0, 2))]
        targets = [*names[number + 1 :], None]
        if random.random() < 0.75:
            steps.insert(random.randint(0, len(steps)), self._taking())
            targets += names[: number + 1] * random.randint(0, 2)
        key = random.choice([p4.Lookahead(0, 8), random.choice(self._fields)])
        cases = (p4.Case((Masked(value, 3),), random.choice(targets)) for value in range(3))
        return p4.ParserState(names[number], tuple(steps), (key,), tuple(cases), random.choice(targets))

    def _taking(self) -> p4.ParserStep:
        skip = p4.Advance(Const(self._random.choice([8, 32, 128])))
        return self._random.choice([*map(p4.Extract, _OPTIONS * 2), p4.ExtractNext("label"), skip])

    def _step(self) -> p4.ParserStep:
        random = self._random
        field, length_bits = random.choice(self._fields), op("*", op("&", random.choice(self._fields), 3), 8)
        steps = [
            self._taking(),
            self._taking(),
            Assign(SCRATCH, op("+", SCRATCH, field)),
            self._writing(field),
            random.choice([p4.SetValid, p4.SetInvalid])(random.choice(_OPTIONS)),
            p4.Verify(op("!=", op("&", field, 7), 5), Const(2)),
        ]
        if self._has_computed_lengths:
            steps += [p4.Advance(length_bits), p4.Extract("options", length_bits)] * 2
        return random.choice(steps)

    def _writing(self, value: p4.Expression) -> Assign:
        """p4c casts what goes into a signed field, and simple_switch relies on that."""
        target = self._random.choice(self._fields)
        for header in self._options:
            if header.name == target.header and (kind := header.fields[target.name]).signed:
                return Assign(target, op("two_comp_mod", value, kind.bits))
        return Assign(target, value)

    def _table(self, number: int) -> p4.Table:
        random = self._random
        shown = [*self._fields, samples.PARSER_ERROR, *map(p4.valid, _OPTIONS)]
        body = [Assign(OUT, op("+", op("*", OUT, 31), random.choice(shown))), Assign(B, Param(0))]
        body += self._edit() if random.random() < 0.5 else ()
        body += [Assign(p4.EGRESS_SPEC, Const(2))] * (number == _TABLES - 1)
        action = p4.Action("do", (p4.Parameter("p", 8),), tuple(body))
        then = f"table{number + 1}" if number + 1 < _TABLES else None
        key = p4.Key("key", B, "exact")
        return p4.Table(f"table{number}", (key,), (action,), p4.Call("do", (random.randrange(9),)), then)

    def _edit(self) -> tuple[p4.Statement, ...]:
        random = self._random
        return random.choice(
            [
                (p4.SetValid(random.choice(_OPTIONS)),),
                (p4.SetInvalid(random.choice(_OPTIONS)),),
                (self._writing(Param(0)),),
                (p4.Count("seen", Const(1)),),
                (p4.CopyHeader("options_copy", "options"), p4.SetInvalid("options")),
            ]
        )
