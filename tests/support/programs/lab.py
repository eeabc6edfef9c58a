"""A program whose packets show which rows they met, in the shapes that edits give it."""

import itertools
import json
from dataclasses import dataclass, replace
from typing import NamedTuple

from tasuki import p4
from tasuki.p4 import Assign, Const, Param, op
from tests.support.programs import replicating, samples
from tests.support.programs.replicating import CLONE, RID, SESSION, request
from tests.support.programs.samples import OUT, SUM, A, B

WIDE_A = p4.Field("wide", "a")
CONST_ROUTES = {1: 11, 2: 22}
OLD_RULE = 0xDEAD
NO_CLONE, INGRESS_CLONE, EGRESS_CLONE = range(3)


@dataclass(frozen=True)
class Shape:
    """`routes` is exact, and `rules` ternary. With a `rules_size` of 0 there is no such table.

    A frame's `b` asks for a clone to session 1, from ingress or egress, if the program has it in `clones`.
    Each of the `idle_tables`, which lie between the two, takes a stage, and so they have the program split.
    Both tables' key `a` has `key_bits`. Routes may have a second, ternary key `b`, and a second parameter,
    whose value is added to the first. An action that no row uses has `wide_parameters`, which make both
    tables too large for a tiny switch.
    """

    has_const_routes: bool = False
    route_mask: int | None = None
    rules_size: int = 8
    has_old_rule: bool = True
    clones: tuple[int, ...] = ()
    idle_tables: int = 0
    key_bits: int = 8
    value_bits: int = 16
    has_second_key: bool = False
    has_offset: bool = False
    wide_parameters: int = 0

    def program(self) -> dict:
        value = (p4.Parameter("value", self.value_bits),)
        a, ones = A if self.key_bits == 8 else WIDE_A, (1 << self.key_bits) - 1
        const = [
            p4.Entry(
                (p4.Masked(k, ones), *[p4.Masked(0, 0)] * self.has_second_key),
                (p4.Call("route", (*[0] * self.has_offset, v)),),
                priority=int(self.has_second_key),
            )
            for k, v in CONST_ROUTES.items()
        ]
        routing = p4.Action("route", value, (Assign(OUT, Param(0)),))
        if self.has_offset:  # It comes first, so that the other parameter has to move.
            parameters = (p4.Parameter("offset", 16), *value)
            routing = p4.Action("route", parameters, (Assign(OUT, op("+", Param(0), Param(1))),))
        names = [*(f"idle{n}" for n in range(self.idle_tables)), "rules" if self.rules_size else "leave"]
        note, key = p4.Action("note", value, (Assign(SUM, Param(0)),)), p4.Key("sum", SUM, "exact")
        idle = [p4.Table(name, (key,), (note,), None, then, 2) for name, then in itertools.pairwise(names)]
        parameters = tuple(p4.Parameter(f"unused{n}", 16_000) for n in range(self.wide_parameters))
        unused = [p4.Action("unused", parameters)] * bool(parameters)
        routes = p4.Table(
            "routes",
            (p4.Key("a", a, "exact", self.route_mask), *[p4.Key("b", B, "ternary")] * self.has_second_key),
            (routing, *unused),
            None,
            names[0],
            max_size=8,
            const_entries=tuple(const if self.has_const_routes else ()),
        )
        actions = [p4.Action("rule", value, (Assign(SUM, Param(0)),))]
        actions += [p4.Action("old_rule", (), (Assign(SUM, Const(OLD_RULE)),))] * self.has_old_rule
        rules = p4.Table(
            "rules", (p4.Key("a", a, "ternary"),), (*actions, *unused), None, "leave", self.rules_size
        )
        leave: list[p4.Statement] = [Assign(p4.EGRESS_SPEC, Const(2))]
        egress: list[p4.Statement] = [Assign(samples.S, RID), Assign(SESSION, Const(1))]
        if INGRESS_CLONE in self.clones:
            leave += [Assign(SESSION, Const(1)), p4.If(op("==", B, INGRESS_CLONE), (request(CLONE),))]
        if EGRESS_CLONE in self.clones:
            is_asked = op("and", op("==", B, EGRESS_CLONE), op("==", p4.INSTANCE_TYPE, 0))
            egress.append(p4.If(is_asked, (request(CLONE),)))
        widen = [samples.step("widen", Assign(WIDE_A, A), then="routes")] * (a == WIDE_A)
        ingress = samples.pipeline(
            *widen, routes, *idle, *[rules] * bool(self.rules_size), samples.step("leave", *leave)
        )
        program = replace(replicating.simple_program([], egress), ingress=ingress, arrays={})
        if widen:
            wide = samples.header(WIDE_A.header, metadata=True, a=self.key_bits)
            program = replace(program, headers={**program.headers, wide.name: wide})
        return json.loads(replicating.document(program))

    def keys(self, *rows: dict, **keys) -> dict:
        """Return the keys of a deployment's document that run this program with these rows."""
        entries = {"table_entries": list(rows), **keys.pop("entries", {})}
        return {"program": self.program(), "entries": entries, "p4info": None, "cpu_port": None, **keys}


class Met(NamedTuple):
    """`instance` is a clone's, and 0 for the packet itself."""

    route: int
    rule: int
    instance: int = 0


def met_by(frame: bytes) -> Met:
    return Met(int.from_bytes(frame[5:13]), int.from_bytes(frame[13:15]), frame[3])


def route(key: int, value: int = 0) -> dict:
    return {"table": "routes", "match": {"a": key}, "action_name": "route", "action_params": {"value": value}}


def rule(key: int, value: int = 0, *, mask: int = 0xFF) -> dict:
    """All have one priority, so that the earlier of two wins."""
    call = {"action_name": "rule", "action_params": {"value": value}}
    if value == OLD_RULE:
        call = {"action_name": "old_rule", "action_params": {}}
    return {"table": "rules", "match": {"a": [key, mask]}, "priority": 1, **call}
