"""Programs that work in place, as hand-tuned ones do, and never ask whether a header is valid.

Tables correct earlier results, run behind flags that other tables have set, stir values into header fields,
and rewrite the fields that later tables match on. Each *topic* works on values of its own, but the source
takes turns between a few topics, so its order keeps many values alive.

The *guarded* form is the same program inside one test of validity. It does the same to every packet that has
the headers, so a compiler should carry about as little for one form as for the other.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from random import Random
from typing import NamedTuple

from tasuki import p4
from tasuki.fabric import Fabric
from tasuki.p4 import Assign, Const, Field, Param, op
from tasuki.workload.families import records
from tasuki.workload.families.family import SHARE_OF_ENTRY_EDITS, FamilyTenant, FamilyVersion
from tasuki.workload.families.learning import learn_entries, resalted
from tasuki.workload.programs import control, headers
from tasuki.workload.programs.control import AppliedRows, Block, Branch
from tasuki.workload.programs.draft import NOTHING

_WIDTHS = (1, 1, 2, 3, 6, 8, 8, 10, 12, 16, 16, 16, 20, 24, 32, 32, 48)
_TOPIC_TABLES = (6, 26)
_SHARED_VALUES = 9
_MOST_PENDING = 5
_HIT_RATE = 0.7
_SHARE_OF_REWORKS = 0.5
_REWRITTEN = (Field("ipv4", "src"), Field("ipv4", "dscp"), Field("udp", "dst"), headers.DST_MAC)
_MATCHED = (*_REWRITTEN, Field("ipv4", "dst"), Field("udp", "src"))
_WORDS = tuple(Field("record", name) for name in records.RECORD_LAYOUT if name != "count")
_COUNTS = p4.Array("flow_packets", "register", 1 << headers.FLOW_BITS, 32)
_SIGNATURE = "signature"


def versions(tenant: FamilyTenant, _: Fabric, random: Random, *, guarded: bool) -> Iterator[FamilyVersion]:
    flows = records.draw_record_flows(tenant.service, random)
    packets, salts = [flow.packet for flow in flows], dict[str, int]()
    author, stateful = _TangleAuthor(random), random.random() < 0.5
    body = author.body(tenant.tables, stateful=stateful)
    program = author.program(body, guarded=guarded)
    while True:
        salts[_SIGNATURE] = random.getrandbits(32)
        entries = learn_entries(program, flows, seed=tenant.seed, salts=salts, hit_rate=_HIT_RATE)
        yield FamilyVersion(program, entries, packets, records.COUNT_AT if stateful else None)
        if tenant.reworks and random.random() < _SHARE_OF_REWORKS:
            body = author.reworked(body, stateful=stateful)
            program = author.program(body, guarded=guarded)
        elif random.random() < SHARE_OF_ENTRY_EDITS:
            salts = resalted(salts, program, random)
        else:
            body = author.edit(body)
            program = author.program(body, guarded=guarded)


class _Topic(NamedTuple):
    """`result` is the value that it leaves for later topics."""

    steps: Block
    result: Field


class _TangleAuthor:
    """`_shared` are the values that any topic may read. Topics replace them now and then."""

    def __init__(self, random: Random) -> None:
        self._random, self._serial = random, 0
        self._metadata_bits: dict[str, int] = {}
        self._shared: list[Field] = []

    def body(self, tables: int, *, stateful: bool) -> Block:
        random, steps = self._random, list[AppliedRows | Branch]()
        for _ in range(_SHARED_VALUES):
            value = self._new_value()
            steps.append(self._look_up([random.choice(_MATCHED), *self._shared[-1:]], value))
            self._shared.append(value)
        if stateful:
            steps.append(self._count_flow())
        while (left := tables - len(steps) - 2) > 0:
            topics: list[_Topic] = []
            together = random.randint(2, 5)
            while left > 0 and len(topics) < together:
                topics.append(self._topic(min(left, random.randint(*_TOPIC_TABLES))))
                left -= len(topics[-1].steps)
            steps += self._in_turns([topic.steps for topic in topics])
            for topic in random.sample(topics, min(len(topics), 2)):
                self._shared[random.randrange(_SHARED_VALUES)] = topic.result
        return tuple(steps)

    def edit(self, body: Block) -> Block:
        """Adds a small topic at the end, or resizes a table."""
        if self._random.random() < 0.5:
            return (*body, *self._topic(self._random.randint(3, 8)).steps)
        chosen = self._random.choice([step for step in control.applies(body) if step.table.keys]).table
        size = chosen.max_size * 2 if chosen.max_size < 4096 else chosen.max_size // 2
        resized = replace(chosen, max_size=size)
        return control.rewrite(body, lambda step: AppliedRows(resized) if step.table is chosen else step)

    def reworked(self, body: Block, *, stateful: bool) -> Block:
        """Renames a third of the tables, swaps some neighbours, or writes as many tables anew."""
        random, steps = self._random, list(body)

        def renamed(step: AppliedRows) -> AppliedRows:
            keeps_its_name = not step.table.keys or random.randrange(3)
            return step if keeps_its_name else AppliedRows(replace(step.table, name=self._name("renamed")))

        match random.choice(("rename", "reorder", "rewrite")):
            case "rename":
                return control.rewrite(body, renamed)
            case "reorder":
                for place in random.sample(range(1, len(steps)), len(steps) // 5):
                    steps[place - 1], steps[place] = steps[place], steps[place - 1]
                return tuple(steps)
        self._shared.clear()
        return self.body(len(body) + 2, stateful=stateful)

    def program(self, body: Block, *, guarded: bool) -> p4.Program:
        if guarded:
            body = (Branch("has_record", p4.valid("record"), body),)
        sign = p4.Action("sign", (p4.Parameter("mac", 48),), (Assign(headers.SRC_MAC, Param(0)),))
        drop = p4.Action("drop", (), (p4.Drop(),))
        signature = records.table(_SIGNATURE, {p4.EGRESS_PORT: "exact"}, [sign, drop], 64)
        states = [
            headers.state("ethernet", "type", {headers.TYPE_IPV4: "ipv4"}),
            headers.state("ipv4", "protocol", {headers.PROTO_UDP: "udp"}),
            p4.ParserState("udp", (p4.Extract("udp"), p4.Extract("record"))),
        ]
        used = {name for step in control.applies(body) for name in p4.arrays(step.table)}
        return p4.Program(
            headers.declare(self._metadata_bits, records.WIRE),
            p4.Parser("ethernet", {state.name: state for state in states}),
            control.lower((*body, AppliedRows(records.routes()))),
            control.lower((AppliedRows(signature),)),
            deparser=tuple(records.WIRE),
            arrays=dict.fromkeys(used, _COUNTS),
            checksums=headers.checksums()[:1],
        )

    def _topic(self, tables: int) -> _Topic:
        """Draws a topic of `tables` tables. All that it computes shows in the packet."""
        random, steps = self._random, list[AppliedRows | Branch]()
        known = random.sample(self._shared, random.randint(2, 5))
        own: list[Field] = []
        pending: list[Field] = []
        for _ in range(tables - 1):
            inputs = [pending.pop(0)] if pending and random.random() < 0.5 else []
            inputs.append(random.choice(random.choice([own[-5:] or known, known, _MATCHED])))
            flags = [value for value in own[-8:] if self._bits(value) == 1]
            chance = random.random()
            if len(pending) >= _MOST_PENDING or (own and chance < 0.2):
                step = self._stir([*inputs, *pending[:2]])
                del pending[:2]
            elif own and chance < 0.45:
                pending.append(random.choice(own[-4:]))
                step = self._correct(inputs, pending[-1])
            else:
                own.append(self._new_value())
                pending.append(own[-1])
                step = self._look_up(inputs, own[-1])
            is_flagged = flags and random.random() < 0.4
            steps.append(self._behind(random.choice(flags), step) if is_flagged else step)
        return _Topic((*steps, self._stir(pending or known)), random.choice(own or known))

    def _in_turns(self, topics: Sequence[Block]) -> list[AppliedRows | Branch]:
        """All the topics' steps, each topic's in order."""
        turns = [number for number, topic in enumerate(topics) for _ in topic]
        self._random.shuffle(turns)
        remaining = [iter(topic) for topic in topics]
        return [next(remaining[number]) for number in turns]

    def _look_up(self, inputs: Sequence[Field], result: Field) -> AppliedRows:
        return self._table("look_up", inputs, self._bits(result), [Assign(result, Param(0))])

    def _correct(self, inputs: Sequence[Field], value: Field) -> AppliedRows:
        """On a hit, replaces an earlier result or adds to it."""
        ways: list[p4.Expression] = [Param(0), op("+", value, Param(0)), op("^", value, Param(0))]
        corrected = self._random.choice(ways)
        return self._table("correct", inputs, self._bits(value), [Assign(value, corrected)])

    def _stir(self, inputs: Sequence[Field]) -> AppliedRows:
        """Mixes the inputs into a word of the record. A hit may also rewrite a field that others match on."""
        word = self._random.choice(_WORDS)
        always = [Assign(word, op("+", op("^", word, op(">>", word, 3)), value)) for value in inputs[1:]]
        on_hit = [*always, Assign(word, op("^", word, Param(0)))]
        if self._random.random() < 0.35:
            target = self._random.choice(_REWRITTEN)
            on_hit.append(Assign(target, op("^", target, inputs[-1])))
        return self._table("stir", inputs[:1], self._bits(word), on_hit, p4.Action("miss", (), tuple(always)))

    def _table(
        self,
        stem: str,
        inputs: Sequence[Field],
        argument_bits: int,
        on_hit: Sequence[p4.Statement],
        on_miss: p4.Action = NOTHING,
    ) -> AppliedRows:
        kind: p4.MatchKind = "ternary" if self._random.random() < 0.25 else "exact"
        key_bits = sum(map(self._bits, inputs))
        size_bits = min(key_bits + 2, self._random.randint(8, 12 if kind == "ternary" else 16))
        hit = p4.Action("hit", (p4.Parameter("value", argument_bits),), tuple(on_hit))
        keys = dict.fromkeys(inputs, kind)
        return AppliedRows(records.table(self._name(stem), keys, [hit, on_miss], 1 << size_bits))

    def _behind(self, flag: Field, step: AppliedRows) -> Branch:
        return Branch(self._name("if"), op("==", flag, self._random.randrange(2)), (step,))

    def _count_flow(self) -> AppliedRows:
        cell, count = op("&", Field("udp", "src"), _COUNTS.size - 1), Field("record", "count")
        body = (
            p4.ReadRegister(count, _COUNTS.name, cell),
            Assign(count, op("+", count, Const(1))),
            p4.WriteRegister(_COUNTS.name, cell, count),
        )
        return AppliedRows(records.table("count_flow", {}, [p4.Action("count", (), body)], 1))

    def _new_value(self) -> Field:
        field = Field(headers.META, self._name("value"))
        self._metadata_bits[field.name] = self._random.choice(_WIDTHS)
        return field

    def _bits(self, field: Field) -> int:
        return {**records.WIRE, headers.META: self._metadata_bits}[field.header][field.name]

    def _name(self, stem: str) -> str:
        self._serial += 1
        return f"{stem}_{self._serial}"
