"""Draws programs in the way people write them, which is what gives each of the compiler's passes work.

They have nested branches on a few flags, reused temporaries, constants chosen by actions, copies of header
fields, headers that come and go, a checksum, and a parser that can loop.
"""

from dataclasses import replace
from random import Random

from tasuki import p4
from tasuki.p4 import Assign, Case, Const, Extract, Field, Masked, ParserState, op, valid
from tests.support.programs import samples

_LAYOUTS = {
    "link": {"to": 16, "kind": 8},
    "tag": {"id": 12, "class": 4, "kind": 8},
    "v4": {"hops": 8, "next": 8, "sum": 16, "source": 16, "to": 16},
    "v6": {"hops": 8, "next": 8, "source": 72},
    "note": {"first": 16, "second": 12, "third": 4},
    "tunnel": {"id": 24},
}
_METADATA = {"on": 1, "off": 1, "mode": 2, "small": 5, "byte": 8, "word": 16, "other": 16, "wide": 72}
_HEADER_FIELDS = [Field(header, name) for header, fields in _LAYOUTS.items() for name in fields]
_META_FIELDS = [Field("meta", name) for name in _METADATA]


def ordinary_program(random: Random) -> p4.Program:
    return _Draw(random).program()


def _select(name: str, header: str, key: str, cases: dict[int, str], *steps: p4.ParserStep) -> ParserState:
    onward = tuple(Case((Masked(value, 255),), state) for value, state in cases.items())
    return ParserState(name, (Extract(header), *steps), (Field(header, key),), onward)


class _Draw:
    def __init__(self, random: Random) -> None:
        self._random, self._nodes, self._parameters = random, {}, []
        self._edited = random.sample(list(_LAYOUTS), random.choice([0, 1, 2, 6]))

    def program(self) -> p4.Program:
        base = samples.program()
        headers = {name: samples.header(name, **fields) for name, fields in _LAYOUTS.items()}
        headers["meta"] = samples.header("meta", metadata=True, **_METADATA)
        headers[p4.STANDARD_METADATA] = base.headers[p4.STANDARD_METADATA]
        summed = p4.Calculation("csum16", (Field("v4", "hops"), Field("v4", "source"), Field("v4", "to")))
        return replace(
            base,
            headers=headers,
            parser=self._parser(),
            ingress=self._pipeline(self._random.randint(3, 9)),
            egress=self._pipeline(self._random.randint(0, 4)),
            deparser=tuple(_LAYOUTS),
            stacks={},
            arrays={"cells": p4.Array("cells", "register", 4, 16), "seen": p4.Array("seen", "counter", 4)},
            checksums=(p4.Checksum(Field("v4", "sum"), summed, valid("v4"), verify=True, update=True),),
        )

    def _parser(self) -> p4.Parser:
        chance = self._random.random
        notes = [Assign(Field("meta", "byte"), self._random.choice([p4.INGRESS_PORT, Field("link", "to")]))]
        again = {9: "start"} if chance() < 0.2 else {}
        states = [
            _select("start", "link", "kind", {1: "tag", 4: "v4", 6: "v6"}, *notes * (chance() < 0.3)),
            _select("tag", "tag", "kind", {6: "v6"} | ({4: "v4"} if chance() < 0.5 else {}) | again),
            _select("v4", "v4", "next", {17: "note"}),
            _select("v6", "v6", "next", {17: "note"} if chance() < 0.3 else {}),
            ParserState("note", (Extract("note"), *[p4.Advance(Const(8))] * (chance() < 0.1))),
        ]
        by_port = Case((Masked(2, self._random.choice([2, 511])),), "tag")
        states.append(ParserState("port", (), (p4.INGRESS_PORT,), (by_port,), "start"))
        return p4.Parser("port" if chance() < 0.2 else "start", {state.name: state for state in states})

    def _pipeline(self, length: int) -> p4.ControlFlow:
        first = len(self._nodes)
        shown = (Assign(self._random.choice(_HEADER_FIELDS), field) for field in _META_FIELDS)
        last = self._add(samples.step(f"show{first}", *(s for s in shown if self._random.random() < 0.4)))
        start = self._block(length, 3, last)
        if self._random.random() < 0.4:
            start = self._add(p4.Conditional(f"if{len(self._nodes)}", valid("note"), start, None))
        return p4.ControlFlow(start, p4.in_program_order(start, self._nodes))

    def _add(self, node: p4.Node) -> str:
        self._nodes[node.name] = node
        return node.name

    def _block(self, length: int, depth: int, following: str) -> str:
        random = self._random
        for _ in range(length):
            branches = depth and random.random() < 0.4
            arms = [
                self._block(random.randint(0, 2), depth - 1, following) for _ in range(2 * bool(branches))
            ]
            if arms and random.random() < 0.7:
                following = self._add(p4.Conditional(f"if{len(self._nodes)}", self._condition(), *arms))
            else:
                following = self._add(self._table(f"table{len(self._nodes)}", arms or [following]))
        return following

    def _table(self, name: str, onward: list[str]) -> p4.Table:
        random = self._random
        fields = {self._field() for _ in range(random.choice([0, 1, 1, 2]))}
        keys = tuple(p4.Key(str(f), f, random.choice(["exact", "ternary"])) for f in sorted(fields))
        actions = tuple(self._action(f"do{i}") for i in range(random.randint(1, 4) if keys else 1))
        default = p4.Call("do0", tuple(random.getrandbits(p.bits) for p in actions[0].parameters))
        by_action = p4.ByAction(tuple((action.name, random.choice(onward)) for action in actions), onward[0])
        following = random.choice([by_action, p4.ByHit(*onward)]) if len(onward) > 1 else onward[0]
        counter = f"{name}_hits" if keys and random.random() < 0.15 else None
        given = default if random.random() < 0.9 else None
        return p4.Table(name, keys, actions, given, following, direct_counter=counter)

    def _action(self, name: str) -> p4.Action:
        self._parameters = []
        body = tuple(self._statement() for _ in range(self._random.choice([0, 1, 1, 2, 3])))
        return p4.Action(name, tuple(self._parameters), body)

    def _field(self) -> Field:
        unusual = [p4.INGRESS_PORT, p4.EGRESS_SPEC, p4.EGRESS_PORT, p4.PACKET_LENGTH, samples.PARSER_ERROR]
        unusual += [Field(p4.STANDARD_METADATA, "checksum_error"), *map(valid, _LAYOUTS)]
        return self._random.choice(
            self._random.choices([_META_FIELDS, _HEADER_FIELDS, unusual], [12, 6, 1])[0]
        )

    def _condition(self) -> p4.Expression:
        random = self._random
        tests = [
            valid(random.choice(list(_LAYOUTS))),
            op(random.choice(["==", "!="]), random.choice(_META_FIELDS[:3]), random.randrange(3)),
            op(random.choice(["==", "<", ">="]), self._field(), random.choice([Const(0), self._field()])),
        ]
        first, second = random.choices(tests, [3, 3, 1], k=2)
        return random.choice(
            [first, first, op("not", first), op(random.choice(["and", "or"]), first, second)]
        )

    def _value(self) -> p4.Expression:
        random = self._random
        if random.random() < 0.4:
            self._parameters.append(p4.Parameter(f"p{len(self._parameters)}", random.choice([1, 4, 16, 72])))
            argument, wide = p4.Param(len(self._parameters) - 1), self._field()
            folded = op("+", op("+", argument, op("^", wide, op(">>", wide, 5))), self._field())
            return random.choice(
                [argument, argument, folded, op("|", op("&", wide, 0xF0), op("&", argument, 15))]
            )
        sliced = op("&", op(random.choice([">>", "<<"]), self._field(), random.randrange(9)), 0x3F)
        chosen = op("?", self._condition(), self._field(), random.randrange(3))
        computed = op(random.choice(["+", "-", "^", "|"]), self._field(), self._field())
        return random.choice(
            [Const(random.choice([0, 1, 2, 200, 4000])), self._field(), sliced, chosen, computed]
        )

    def _statement(self) -> p4.Statement:
        random = self._random
        target = random.choice(random.choice([_META_FIELDS, _META_FIELDS, _HEADER_FIELDS]))
        if random.random() < 0.75:
            return Assign(target, self._value())
        index = op("&", self._field(), random.choice([3, 7]))
        calculation = p4.Calculation("crc16", (self._field(), self._field()))
        edits = [
            kind(name)
            for name in random.sample(self._edited, len(self._edited[:1]))
            for kind in (p4.SetValid, p4.SetInvalid)
        ]
        others = [
            p4.Hash(target, Const(0), calculation, Const(random.choice([4, 1000]))),
            random.choice(
                [p4.ReadRegister(target, "cells", index), p4.WriteRegister("cells", index, self._field())]
            ),
            p4.Count("seen", index),
            Assign(p4.EGRESS_SPEC, index),
            random.choice([p4.Drop(), p4.Exit()]),
            p4.If(self._condition(), (Assign(target, self._value()),), tuple(edits[:1])),
        ]
        return random.choice(others + 2 * edits)
