"""Draws programs that reshape packets, in the parser and in actions, and do it carelessly.

Tags, labels and tunnels come off and go on, with or without a validity test, and with or without the type
field that would let the next parser find them. Fields of absent headers are written, and read back. Values
move only between fields of one width, so that a copy stays a plain copy when it reaches a key or a hash.
"""

from dataclasses import replace
from random import Random

from tasuki import p4
from tasuki.p4 import Assign, Const, Field, op, valid
from tasuki.workload.programs import control
from tasuki.workload.programs.control import AppliedRows, Block, Branch
from tests.support.programs import samples

_TAG, _NET, _WIDE_NET, _LABEL, _PORTS, _OPTIONS = range(1, 7)
_LINK_LAYOUT = {"to": 16, "kind": 8}
_NET_LAYOUT = {"hops": 8, "source": 16, "to": 16, "sum": 16, "kind": 8}
_LABELS = ("label[0]", "label[1]")
_LAYOUTS = {
    "link": _LINK_LAYOUT,
    "tag": {"id": 16, "kind": 8},
    **{name: {"id": 16, "kind": 8} for name in _LABELS},
    "net": _NET_LAYOUT,
    "wide_net": {"hops": 8, "source": 72, "to": 72, "kind": 8},
    "options": {"size": 8, "kind": 8},
    "inner_link": _LINK_LAYOUT,
    "inner_net": _NET_LAYOUT,
    "ports": {"source": 16, "to": 16},
    "report": {"flag": 1, "spare": 7, "byte": 8, "word": 16, "other": 16, "wide": 72},
}
"""In wire order. No parser extracts `report`."""
_METADATA = {"flag": 1, "seen": 1, "byte": 8, "mode": 8, "word": 16, "other": 16, "third": 16, "wide": 72}
_KIND_OF = {"tag": _TAG, "net": _NET, "wide_net": _WIDE_NET, "inner_net": _NET, "ports": _PORTS}
_ADDED = [name for name in _LAYOUTS if name != "options"]
_TWINS = (("link", "inner_link"), ("net", "inner_net"), _LABELS)

_HEADER_BITS = {Field(h, name): bits for h, layout in _LAYOUTS.items() for name, bits in layout.items()}
_METADATA_BITS = {Field("meta", name): bits for name, bits in _METADATA.items()}
_BITS = _HEADER_BITS | _METADATA_BITS | dict.fromkeys(map(valid, _LAYOUTS), 1)


def reshaping_program(random: Random) -> p4.Program:
    return _Draw(random).program()


def _kind(header: str) -> Field:
    return Field(header, "kind")


class _Draw:
    """Each program keeps to a few of the headers, so that writes and reads meet."""

    def __init__(self, random: Random) -> None:
        self._random, self._serial = random, 0
        self._parameters: list[p4.Parameter] = []
        self._copies: list[Field] = []
        self._favourites = random.sample(_ADDED, random.choice([2, 3, 5, len(_ADDED)]))
        self._tests_validity = random.choice([0.0, 0.5, 1.0])
        self._edits_in_parser = random.choice([0.0, 0.2, 0.4])
        self._returns_early = random.choice([0.0, 0.2, 0.5])

    def program(self) -> p4.Program:
        base, random = samples.program(), self._random
        headers = {name: samples.header(name, **layout) for name, layout in _LAYOUTS.items()}
        headers["options"] = samples.header("options", size=8, kind=8, data=p4.FieldType(24, varbit=True))
        headers["meta"] = samples.header("meta", metadata=True, **_METADATA)
        headers[p4.STANDARD_METADATA] = base.headers[p4.STANDARD_METADATA]
        ingress = (
            *self._first_copies(),
            *self._returning_early(self._block(random.randint(3, 9), nesting=2)),
        )
        egress = (*self._returning_early(self._block(random.randint(0, 4), nesting=1)), self._report())
        return replace(
            base,
            headers=headers,
            parser=self._parser(),
            ingress=control.lower(ingress),
            egress=control.lower(egress),
            deparser=tuple(name for name in _LAYOUTS if name == "link" or not self._chance(0.03)),
            stacks={"label": _LABELS},
            arrays={"cells": p4.Array("cells", "register", 4, 16), "seen": p4.Array("seen", "counter", 4)},
            checksums=tuple(self._checksum(name) for name in ("net", "inner_net") if self._chance(0.6)),
        )

    def _chance(self, probability: float) -> bool:
        return self._random.random() < probability

    def _name(self, stem: str) -> str:
        self._serial += 1
        return f"{stem}{self._serial}"

    def _checksum(self, header: str) -> p4.Checksum:
        summed = p4.Calculation("csum16", tuple(Field(header, name) for name in ("hops", "source", "to")))
        return p4.Checksum(Field(header, "sum"), summed, valid(header), self._chance(0.5), update=True)

    def _parser(self) -> p4.Parser:
        network = {_NET: "net", _WIDE_NET: "wide_net"}
        inside = {_PORTS: "ports", _NET: "inner_net", _TAG: "inner_link"}
        option_bits = op("*", op("&", Field("net", "hops"), 3), 8)
        states = [
            self._state("link", {_TAG: "tag", _LABEL: "label", **network}),
            self._state("tag", {_LABEL: "label", **network}),
            self._state("net", {_OPTIONS: "options", **inside}),
            self._state("wide_net", inside if self._chance(0.5) else {_PORTS: "ports"}),
            self._state("inner_link", {_NET: "inner_net"}),
            self._state("inner_net", {_PORTS: "ports"}),
            self._state("options", {_PORTS: "ports"}, p4.Extract("options", option_bits)),
            self._state("label", {_LABEL: "label", **network}, p4.ExtractNext("label")),
            p4.ParserState("ports", (p4.Extract("ports"), *self._parser_edits("ports"))),
        ]
        return p4.Parser("link", {state.name: state for state in states})

    def _state(
        self, name: str, following: dict[int, str], extract: p4.ParserStep | None = None
    ) -> p4.ParserState:
        cases = tuple(p4.Case((p4.Masked(kind, 0xFF),), state) for kind, state in following.items())
        if isinstance(extract, p4.ExtractNext):
            return p4.ParserState(name, (extract,), (p4.LastField(name, "kind"),), cases)
        steps = (extract or p4.Extract(name), *self._parser_edits(name))
        return p4.ParserState(name, steps, (_kind(name),), cases)

    def _parser_edits(self, extracted: str) -> list[p4.Statement]:
        """What a parser does besides extracting: it takes notes, strips a header, or makes one up."""
        steps = [self._copy_to_metadata(extracted)] if self._chance(0.3) else []
        if self._chance(self._edits_in_parser * (2 if extracted in self._favourites else 0.5)):
            made_up = self._header()
            edits = [
                [Assign(_kind("link"), _kind(extracted)), p4.SetInvalid(extracted)]
                if extracted == "tag"
                else [],
                [p4.SetInvalid(extracted)],
                [p4.SetValid(made_up), Assign(self._field_of(made_up), Const(1))],
                [Assign(self._field_of(made_up), Const(1))],
                [p4.CopyHeader(*self._random.sample(self._random.choice(_TWINS[:2]), 2))],
            ]
            steps += self._random.choice(edits)
        return steps

    def _first_copies(self) -> Block:
        """Many programs begin by gathering their lookup keys in metadata."""
        copies = [self._copy_to_metadata(self._header()) for _ in range(self._random.choice([0, 2, 4]))]
        return (AppliedRows(samples.step("gather", *copies)),)

    def _block(self, length: int, nesting: int) -> Block:
        steps = []
        for _ in range(length):
            if nesting and self._chance(0.2):
                arms = [self._block(self._random.randint(least, 2), nesting - 1) for least in (1, 0)]
                steps.append(Branch(self._name("if"), self._condition(), *arms))
                continue
            header = self._header()
            step = self._table(header, nesting)
            guarded = self._chance(self._tests_validity)
            steps.append(Branch(self._name("if"), valid(header), (step,)) if guarded else step)
        return tuple(steps)

    def _returning_early(self, block: Block) -> Block:
        """Here and there some packets leave the block, with or without a last step, and skip its rest."""
        for place in reversed(range(len(block))):
            if self._chance(self._returns_early):
                arms = [self._block(self._random.randint(0, 1), nesting=0), block[place:]]
                self._random.shuffle(arms)
                block = (*block[:place], Branch(self._name("if"), self._condition(), *arms))
        return block

    def _condition(self) -> p4.Expression:
        tests = [
            valid(self._header()),
            op("not", valid(self._header())),
            op("==", self._readable(), self._random.randrange(2)),
        ]
        return self._random.choice(tests)

    def _table(self, header: str, nesting: int) -> AppliedRows:
        """A table whose actions are mostly about this header."""
        random = self._random
        fields = sorted({self._readable() for _ in range(random.choice([0, 1, 1, 2]))})
        keys = tuple(p4.Key(str(field), field, random.choice(["exact", "ternary"])) for field in fields)
        actions = tuple(self._action(f"do{i}", header) for i in range(random.randint(1, 3) if keys else 1))
        default = p4.Call("do0", tuple(random.getrandbits(p.bits) for p in actions[0].parameters))
        table = p4.Table(self._name("table"), keys, actions, default, None, const_default=not keys)
        if keys and self._chance(0.1):
            table = replace(table, selector=self._calculation())
        arm = random.choice([control.HIT, control.MISS, "do0"])
        has_arm = keys and nesting and self._chance(0.2)
        return AppliedRows(table, arms={arm: self._block(1, nesting - 1)} if has_arm else {})

    def _action(self, name: str, header: str) -> p4.Action:
        self._parameters = []
        kinds = [self._rewrite, self._note, self._remove, self._add, self._move, self._use]
        chosen = self._random.choices(kinds, [4, 4, 2, 2, 1, 3], k=self._random.choice([0, 1, 1, 2, 3]))
        body = tuple(statement for kind in chosen for statement in kind(header))
        return p4.Action(name, tuple(self._parameters), body)

    def _rewrite(self, header: str) -> list[p4.Statement]:
        target = self._field_of(header)
        return [Assign(target, self._value_for(target))]

    def _note(self, header: str) -> list[p4.Statement]:
        target = self._random.choice(list(_METADATA_BITS))
        looked_up = Assign(target, self._value_for(target))
        return [self._copy_to_metadata(header) if self._chance(0.7) else looked_up]

    def _remove(self, header: str) -> list[p4.Statement]:
        relinks = "kind" in _LAYOUTS[header] and self._chance(0.6)
        return [*[Assign(_kind("link"), _kind(header))] * relinks, p4.SetInvalid(header)]

    def _add(self, header: str) -> list[p4.Statement]:
        body = [p4.SetValid(header), *self._rewrite(header)]
        if header in _KIND_OF and self._chance(0.6):
            if "kind" in _LAYOUTS[header]:
                body.append(Assign(_kind(header), _kind("link")))
            body.append(Assign(_kind("link"), Const(_KIND_OF[header])))
        return body

    def _move(self, _: str) -> list[p4.Statement]:
        """Into a tunnel or out of one, or a label on or off."""
        outer, inner = self._random.choice(_TWINS)
        moves = [
            [p4.CopyHeader(outer, inner), p4.SetInvalid(inner)],
            [p4.CopyHeader(inner, outer), *self._rewrite(outer)],
            [p4.ShiftStack("label", 1), *self._add(_LABELS[0])],
            [p4.ShiftStack("label", -1)],
            [p4.SetInvalid("options")],
        ]
        return self._random.choices(moves, [3, 3, 1, 1, 1])[0]

    def _use(self, header: str) -> list[p4.Statement]:
        """Lets values reach the output or an array by other ways than a copy."""
        target, index = self._random.choice([self._field_of(header), Field("meta", "word")]), self._readable()
        uses = [
            p4.Hash(target, Const(0), self._calculation(), Const(1 << 16)),
            p4.WriteRegister("cells", op("&", index, 3), self._readable()),
            p4.ReadRegister(target, "cells", op("&", index, 3)),
            p4.Count("seen", op("&", index, 3)),
            Assign(p4.EGRESS_SPEC, op("&", index, 3)),
            Assign(target, self._random.choice([p4.PACKET_LENGTH, samples.PARSER_ERROR])),
            self._random.choice([p4.Drop(), p4.Exit()]),
        ]
        return self._random.choices(uses, [6, 1, 1, 1, 1, 1, 0.5])

    def _report(self) -> AppliedRows:
        """Shows some of the metadata, so that the rest is dead where its last reader has run."""
        shown = [name for name in _LAYOUTS["report"] if name in _METADATA and self._chance(0.4)]
        copies = [Assign(Field("report", name), Field("meta", name)) for name in shown]
        return AppliedRows(samples.step("report", *[p4.SetValid("report")] * bool(shown), *copies))

    def _calculation(self) -> p4.Calculation:
        return p4.Calculation("crc16", tuple(self._readable() for _ in range(self._random.randint(1, 3))))

    def _copy_to_metadata(self, header: str) -> p4.Statement:
        source = valid(header) if self._chance(0.15) else self._field_of(header)
        alike = [field for field, bits in _METADATA_BITS.items() if bits == _BITS[source]]
        self._copies.append(self._random.choice(alike or list(_METADATA_BITS)))
        return Assign(self._copies[-1], source)

    def _value_for(self, target: Field) -> p4.Expression:
        random = self._random
        alike = random.choice([field for field, bits in _BITS.items() if bits == _BITS[target]])
        if self._chance(0.5):
            self._parameters.append(p4.Parameter(f"p{len(self._parameters)}", _BITS[target]))
            argument = p4.Param(len(self._parameters) - 1)
            if _BITS[target] > 64 and self._chance(0.6):
                mask = random.choice([0xFFFF << 56, 0xFFFF << 56, 0xFF << 48])
                return op(
                    "|",
                    op("&", target, (1 << _BITS[target]) - 1 - mask),
                    op("&", random.choice([argument, alike]), mask),
                )
            return random.choice([argument, argument, op("^", target, argument), op("+", alike, argument)])
        return random.choice([alike, alike, Const(random.randint(0, _OPTIONS)), op("-", target, 1)])

    def _header(self) -> str:
        return self._random.choice(self._favourites)

    def _field_of(self, header: str) -> Field:
        return Field(header, self._random.choice(list(_LAYOUTS[header])))

    def _readable(self) -> Field:
        if self._copies and self._chance(0.3):
            return self._random.choice(self._copies)
        if self._chance(0.5):
            return self._random.choice(list(_METADATA_BITS))
        return valid(self._header()) if self._chance(0.15) else self._field_of(self._header())
