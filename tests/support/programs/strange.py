"""Draws programs that use everything the model can say, at the widths where word arithmetic breaks."""

import typing
from dataclasses import replace
from random import Random

from tasuki import p4
from tasuki.fabric import CARRIED_HEADER_PREFIX
from tasuki.p4 import Const, Field, FieldType

_WIDTHS = (1, 2, 3, 7, 8, 9, 16, 31, 32, 33, 48, 62, 63, 64, 65, 96, 127, 128, 129, 200)
_OPERATORS = typing.get_args(p4.Operator)
_STANDARD = {
    "ingress_port": 9, "egress_spec": 9, "egress_port": 9, "instance_type": 32, "packet_length": 32,
    "parser_error": 32, "checksum_error": 1, "mcast_grp": 16, "ingress_global_timestamp": 48,
}  # fmt: skip
_STACKS = {name: tuple(f"{name}[{i}]" for i in range(3)) for name in ("stack", "other")}
_TWINS = ("a", "b", f"{CARRIED_HEADER_PREFIX}0")
_OPTIONS = ("options", "more_options")


def strange_program(seed: int) -> p4.Program:
    """Egress ends by copying all metadata into a header, so that no wrong value goes unseen."""
    return _Draw(Random(seed)).program()


def _sometimes_negative(argument: int, parameter: p4.Parameter) -> int:
    """Go by the argument's own bits, so that a seed draws the rest of its program as it always has."""
    is_negative = argument >> parameter.bits - 1 and argument & 1
    return argument - (1 << parameter.bits) if is_negative else argument


class _Draw:
    def __init__(self, random: Random) -> None:
        self._random = random
        twin, element, option = self._layout(5), self._layout(2), self._layout(1)
        option |= {"data": FieldType(random.choice([16, 64, 160]), varbit=True), "after": FieldType(8)}
        layouts = dict.fromkeys(_TWINS, twin) | dict.fromkeys(_OPTIONS, option)
        layouts |= {name: element for elements in _STACKS.values() for name in elements}
        self._wire = list(layouts)
        self._headers = {name: p4.Header(name, fields) for name, fields in layouts.items()}
        standard = {name: FieldType(bits) for name, bits in _STANDARD.items()}
        for name, fields in (("meta", self._layout(8)), (p4.STANDARD_METADATA, standard)):
            self._headers[name] = p4.Header(name, fields, metadata=True)
        self._readable = [
            f for h in self._headers.values() for f in h.all_fields()[: -1 if h.metadata else None]
        ]
        self._keys = [f for f in self._readable if f.name != "data"]
        self._targets = [f for f in self._keys if f.name != p4.VALID and f.header != p4.STANDARD_METADATA]
        self._arrays = {f"r{i}": p4.Array(f"r{i}", "register", 5, random.choice(_WIDTHS)) for i in range(2)}
        self._arrays |= {kind: p4.Array(kind, kind, 5) for kind in ("counter", "meter")}
        self._leaves: list[p4.Expression] = []

    def program(self) -> p4.Program:
        shown = [f for f in self._keys if self._headers[f.header].metadata]
        fields = {str(f): FieldType(-(-self._type(f).bits // 8) * 8) for f in shown}
        show = (p4.SetValid("shown"), *(p4.Assign(Field("shown", str(f)), f) for f in shown))
        last = p4.Table("show", (), (p4.Action("show", (), show),), p4.Call("show"), None)
        checksum = p4.Checksum(
            self._target(), self._calculation(), self._expression(1), verify=True, update=True
        )
        return p4.Program(
            headers=self._headers | {"shown": p4.Header("shown", fields)},
            parser=self._parser(),
            ingress=self._pipeline("ingress", 5, {}),
            egress=self._pipeline("egress", 2, {"show": last}),
            deparser=(*self._wire, "shown"),
            stacks=_STACKS,
            arrays=self._arrays,
            checksums=(checksum,),
            aliases={
                f"intrinsic_metadata.{name}": Field(p4.STANDARD_METADATA, name)
                for name in ("mcast_grp", "ingress_global_timestamp")
            },
        )

    def _layout(self, count: int) -> dict[str, FieldType]:
        random = self._random
        widths = random.choices(_WIDTHS, k=count)
        widths.append(8 - sum(widths) % 8)
        return {
            f"f{i}": FieldType(
                bits, signed=bits > 1 and random.random() < 0.3, saturating=random.random() < 0.15
            )
            for i, bits in enumerate(widths)
        }

    def _type(self, field: Field) -> FieldType:
        return self._headers[field.header].type_of(field.name)

    def _target(self) -> Field:
        return self._random.choice(self._targets)

    def _constant(self) -> Const:
        random = self._random
        bits = random.choice(_WIDTHS)
        value = random.choice([0, 1, bits, bits, (1 << bits) - 1, 1 << bits, random.getrandbits(bits)])
        return Const(-value if random.random() < 0.15 else value)

    def _expression(self, depth: int = 3) -> p4.Expression:
        random = self._random
        if not depth or random.random() < 0.15:
            parsed = self._headers["a"].all_fields()
            return random.choice(
                [self._constant(), random.choice(self._readable), *random.sample(parsed, 2), *self._leaves]
            )
        operator = random.choice(_OPERATORS)
        operands = [self._expression(depth - 1) for _ in range({"~": 1, "not": 1, "?": 3}.get(operator, 2))]
        if operator in ("<<", ">>", "two_comp_mod", "sat_cast", "usat_cast") and random.random() < 0.9:
            operands[1] = random.choice([Const(random.choice(_WIDTHS)), p4.op("&", operands[1], 127)])
        return p4.Op(operator, tuple(operands))

    def _small(self) -> p4.Expression:
        return self._random.choice([p4.op("-", p4.op("&", self._expression(1), 7), 1), self._expression(1)])

    def _calculation(self) -> p4.Calculation:
        random = self._random
        first, bits = random.randrange(len(self._readable)), random.choice(_WIDTHS)
        inputs = [*self._readable[first : first + 3], *random.sample(self._readable, 2)]
        inputs.insert(random.randrange(4), p4.Literal(random.getrandbits(bits), bits))
        return p4.Calculation(random.choice(list(p4.HASHES)), tuple(inputs), random.random() < 0.3)

    def _statement(self, depth: int = 2) -> p4.Statement:
        random, register = self._random, self._random.choice(["r0", "r1"])
        only = self._expression(1)
        common = [
            lambda: p4.SetValid(random.choice(self._wire)),
            lambda: p4.SetInvalid(random.choice(self._wire)),
            lambda: p4.CopyHeader(*random.choices(random.choice([_TWINS, _OPTIONS]), k=2)),
            lambda: p4.CopyStack(*random.sample(list(_STACKS), 2)),
            lambda: p4.ShiftStack("stack", random.choice([-4, -2, -1, 1, 2, 3])),
            lambda: p4.Assign(*(Field(name, "data") for name in random.sample(_OPTIONS, 2))),
            lambda: p4.Hash(self._target(), self._expression(1), self._calculation(), self._expression(1)),
            lambda: p4.Random(self._target(), only, random.choice([only, p4.op("&", only, 0)])),
            lambda: p4.ReadRegister(self._target(), register, self._small()),
            lambda: p4.WriteRegister(register, self._small(), self._expression()),
            lambda: p4.Count("counter", self._small()),
            lambda: p4.Meter(self._target(), "meter", self._small()),
            lambda: p4.Assign(p4.EGRESS_SPEC, self._small()),
        ]
        rare = [p4.Drop(), p4.Exit(), p4.Truncate(p4.op("+", self._expression(0), 200))]
        if depth and random.random() < 0.1:
            return p4.If(self._expression(), self._body(2, depth - 1), self._body(2, depth - 1))
        if random.random() < 0.5:
            return p4.Assign(self._target(), self._expression())
        return random.choice(rare) if random.random() < 0.06 else random.choice(common)()

    def _body(self, most: int, depth: int = 2) -> tuple[p4.Statement, ...]:
        return tuple(self._statement(depth) for _ in range(self._random.randint(0, most)))

    def _parser(self) -> p4.Parser:
        random, names = self._random, ["start", "one", "two", "three"]
        states = {}
        for number, name in enumerate(names):
            steps = [p4.Extract("a"), p4.ExtractNext("stack")] if name == "start" else []
            steps += [self._parser_step() for _ in range(random.randint(0, 3))]
            ahead = p4.Lookahead(random.randrange(20), random.choice(_WIDTHS))
            keys = random.sample([ahead, p4.LastField("stack", "f0"), random.choice(self._keys)], 2)
            onward = [*names[number + 1 :], None]
            cases = [
                p4.Case(tuple(p4.Masked(random.getrandbits(1), 1) for _ in keys), random.choice(onward))
                for _ in range(random.randint(0, 2))
            ]
            loops = p4.ExtractNext("other") in steps and random.random() < 0.5
            states[name] = p4.ParserState(
                name, tuple(steps), tuple(keys), tuple(cases), name if loops else onward[0]
            )
        return p4.Parser("start", states)

    def _parser_step(self) -> p4.ParserStep:
        random = self._random
        self._leaves = [p4.LastField(random.choice(["stack"] * 5 + ["other"]), "f1"), p4.NextIndex("other")]
        length = p4.op("*", self._small(), random.choice([8, 8, 8, 4]))
        steps = [
            p4.Extract("b"),
            p4.Extract("options", length),
            p4.ExtractNext(random.choice(list(_STACKS))),
            p4.Advance(length),
            p4.Verify(self._expression(2), Const(9)),
            p4.Assign(self._target(), p4.Lookahead(random.randrange(20), random.choice(_WIDTHS))),
            p4.Assign(self._target(), self._expression(2)),
        ]
        self._leaves = []
        return random.choice(steps)

    def _pipeline(self, prefix: str, count: int, ending: dict[str, p4.Node]) -> p4.ControlFlow:
        names = [*(f"{prefix}{i}" for i in range(count)), *(ending or [None])]
        nodes: dict[str, p4.Node] = {}
        for number, name in enumerate(names[:-1]):
            onward = names[number + 1 : number + 3]
            if self._random.random() < 0.2:
                nodes[name] = p4.Conditional(name, self._expression(), onward[0], onward[-1])
            else:
                nodes[name] = self._table(name, onward)
        return p4.ControlFlow(names[0], nodes | ending)

    def _table(self, name: str, onward: list[str | None]) -> p4.Table:
        random = self._random
        keys = tuple(self._key(field) for field in random.sample(self._keys, random.randint(0, 3)))
        actions = tuple(self._action(f"do{i}") for i in range(random.randint(1, 3)))
        default = p4.Call("do0", tuple(random.getrandbits(p.bits) for p in actions[0].parameters))
        default = replace(
            default, arguments=tuple(map(_sometimes_negative, default.arguments, actions[0].parameters))
        )
        by_action = p4.ByAction(tuple((a.name, random.choice(onward)) for a in actions), onward[-1])
        return p4.Table(
            name,
            keys,
            actions,
            default if random.random() < 0.8 else None,
            random.choice([onward[0], p4.ByHit(onward[0], onward[-1]), by_action]),
            selector=self._calculation() if random.random() < 0.2 else None,
            direct_counter=f"{name}_hits" if random.random() < 0.3 else None,
            direct_meter=p4.DirectMeter(f"{name}_rate", self._target()) if random.random() < 0.1 else None,
        )

    def _key(self, field: Field) -> p4.Key:
        mask = self._random.getrandbits(self._type(field).bits) if self._random.random() < 0.2 else None
        return p4.Key(str(field), field, self._random.choice(["exact", "lpm", "ternary", "range"]), mask)

    def _action(self, name: str) -> p4.Action:
        widths = self._random.choices(_WIDTHS, k=self._random.randint(0, 2))
        self._leaves = [p4.Param(index) for index in range(len(widths))]
        body, self._leaves = self._body(6), []
        return p4.Action(name, tuple(p4.Parameter(f"p{i}", bits) for i, bits in enumerate(widths)), body)


class _SparseDraw(_Draw):
    """Draws programs with much dead code, and busier parsers and checksums."""

    def __init__(self, random: Random) -> None:
        super().__init__(random)
        standard = self._headers[p4.STANDARD_METADATA].all_fields()
        if random.random() < 0.5:
            self._targets = random.sample(self._targets, 10) + random.sample(standard[:-1], 3)
        if random.random() < 0.5:
            self._keys = list(dict.fromkeys(random.sample(self._keys, 6) + self._targets[:10]))
            self._readable = self._keys + random.sample(standard, 3)

    def program(self) -> p4.Program:
        program, random = super().program(), self._random
        last = program.egress.nodes["show"]
        add_header, *copies = last.actions[0].body
        body = (add_header, *(copy for copy in copies if random.random() < 0.15))
        last = replace(last, actions=(p4.Action("show", (), body if random.random() < 0.7 else ()),))
        deparser = list(program.deparser)
        if random.random() < 0.3:
            deparser = random.sample(deparser, len(deparser) - random.randint(0, 1))
        return replace(
            program,
            egress=p4.ControlFlow(program.egress.start, {**program.egress.nodes, "show": last}),
            checksums=tuple(self._checksum() for _ in range(random.randint(0, 3))),
            deparser=tuple(deparser),
        )

    def _checksum(self) -> p4.Checksum:
        condition = self._random.choice([Const(1), p4.valid("a"), p4.valid("b"), self._expression(1)])
        verify, update = self._random.choice([(True, False), (False, True), (True, True)])
        return p4.Checksum(self._target(), self._calculation(), condition, verify, update)

    def _parser_step(self) -> p4.ParserStep:
        random = self._random
        unusual = [
            p4.SetValid(random.choice(self._wire)),
            p4.SetInvalid(random.choice(self._wire)),
            p4.CopyHeader(*random.choices(_TWINS, k=2)),
            p4.CopyStack("other", "stack"),
            p4.Hash(self._target(), Const(0), self._calculation(), Const(1 << 16)),
            p4.Drop(),
            p4.Extract(random.choice(_TWINS)),
            p4.Extract("more_options", Const(16)),
            p4.Assign(*(Field(name, "data") for name in _OPTIONS)),
        ]
        return random.choice(unusual) if random.random() < 0.2 else super()._parser_step()


def strange_tenant_program(seed: int, *, sparse: bool = False) -> p4.Program:
    """A program that a tenant could send: it loads, and has no header that passes for carried values."""
    program = _SparseDraw(Random(seed)).program() if sparse else strange_program(seed)

    def loadable(pipeline: p4.ControlFlow) -> p4.ControlFlow:
        nodes = dict(pipeline.nodes)
        for table in (node for node in pipeline.nodes.values() if isinstance(node, p4.Table)):
            others = (replace(key, kind="ternary") if key.kind == "lpm" else key for key in table.keys[1:])
            nodes[table.name] = replace(table, keys=(*table.keys[:1], *others))
        return p4.ControlFlow(pipeline.start, nodes)

    program = replace(program, ingress=loadable(program.ingress), egress=loadable(program.egress))
    return p4.load_program(p4.dump_program(program).replace(CARRIED_HEADER_PREFIX.encode(), b"twin"))
