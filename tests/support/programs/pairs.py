"""A table with two keys and two parameters, and a register. Edits reorder, widen and lengthen them."""

import json
from dataclasses import dataclass, replace
from functools import cached_property

from finsy.proto import p4i, p4r
from google.protobuf import text_format

from tasuki import p4
from tasuki.p4 import Assign, Const, Param
from tests.support.p4runtime import number
from tests.support.programs import samples

TABLE_ID, ACTION_ID, REGISTER_ID = 0x02000001, 0x01000001, 0x16000001
IDS = {"a": 1, "b": 2, "route": 1, "hop": 2}


@dataclass(frozen=True)
class Pairs:
    """A packet that hits leaves with `route` as its `out`, and `hop` as its `sum`.

    With `has_fixed_ids` its P4Info gives keys and parameters their `IDS`, as `@id` does, and otherwise their
    places.
    """

    keys: tuple[str, ...] = ("a", "b")
    parameters: tuple[str, ...] = ("route", "hop")
    route_bits: int = 16
    cell_bits: int = 8
    cell_count: int = 8
    has_fixed_ids: bool = True

    def document(self, **more) -> dict:
        """Return the keys of a deployment's document."""
        program = json.loads(p4.dump_program(self._program))
        p4info = text_format.MessageToString(self._p4info)
        return {"program": program, "p4info": p4info, "cpu_port": None, **more}

    def _bits(self, name: str) -> int:
        return {"a": 8, "b": 8, "route": self.route_bits, "hop": 16}[name]

    @cached_property
    def _program(self) -> p4.Program:
        route, hop = (Param(self.parameters.index(name)) for name in ("route", "hop"))
        parameters = tuple(p4.Parameter(name, self._bits(name)) for name in self.parameters)
        action = p4.Action("go", parameters, (Assign(samples.OUT, route), Assign(samples.SUM, hop)))
        keys = tuple(p4.Key(name, {"a": samples.A, "b": samples.B}[name], "exact") for name in self.keys)
        leave = samples.step(
            "leave", Assign(p4.EGRESS_SPEC, Const(2)), p4.WriteRegister("cells", Const(0), Const(0))
        )
        return replace(
            samples.program([p4.Table("pairs", keys, (action,), None, "leave", max_size=1024), leave]),
            parser=p4.Parser("start", {"start": p4.ParserState("start", (p4.Extract("h"),))}),
            arrays={"cells": p4.Array("cells", "register", self.cell_count, self.cell_bits)},
        )

    @cached_property
    def _p4info(self) -> p4i.P4Info:
        def described(names: tuple[str, ...], **more) -> list[dict]:
            ids = [IDS[name] for name in names] if self.has_fixed_ids else [1, 2]
            return [
                {"id": each, "name": name, "bitwidth": self._bits(name), **more}
                for each, name in zip(ids, names, strict=True)
            ]

        table = p4i.Table(
            preamble={"id": TABLE_ID, "name": "pairs"},
            match_fields=described(self.keys, match_type=p4i.MatchField.EXACT),
            action_refs=[{"id": ACTION_ID}],
        )
        action = p4i.Action(preamble={"id": ACTION_ID, "name": "go"}, params=described(self.parameters))
        register = p4i.Register(
            preamble={"id": REGISTER_ID, "name": "cells"},
            type_spec={"bitstring": {"bit": {"bitwidth": self.cell_bits}}},
            size=self.cell_count,
        )
        return p4i.P4Info(tables=[table], actions=[action], registers=[register])


def entry(a: int, b: int, route: int = 0, hop: int = 0) -> p4r.TableEntry:
    match = [{"field_id": IDS[key], "exact": {"value": number(n)}} for key, n in {"a": a, "b": b}.items()]
    params = [{"param_id": IDS[key], "value": number(n)} for key, n in {"route": route, "hop": hop}.items()]
    action = {"action": {"action_id": ACTION_ID, "params": params}}
    return p4r.TableEntry(table_id=TABLE_ID, match=match, action=action)


def row(a: int, b: int, route: int = 0, hop: int = 0) -> dict:
    call = {"action_name": "go", "action_params": {"route": route, "hop": hop}}
    return {"table": "pairs", "match": {"a": a, "b": b}, **call}


def by_name(rows) -> dict[tuple[int, int], tuple[int, int]]:
    """Return the `route` and `hop` of each listed row, by its `a` and `b`."""
    pairs = [(each["match"], each["action_params"]) for each in rows if each["table"] == "pairs"]
    return {(match["a"], match["b"]): (given["route"], given["hop"]) for match, given in pairs}


def cell(index: int, value: int = 0) -> p4r.RegisterEntry:
    return p4r.RegisterEntry(
        register_id=REGISTER_ID, index={"index": index}, data={"bitstring": number(value)}
    )
