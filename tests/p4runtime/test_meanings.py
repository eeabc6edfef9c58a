"""An edit that changes one declaration is refused, or else every packet is treated as the stored state meant.

Each seed takes one pair of the programs in `retyped`, and draws the direction, what each version says of its
types, the state, and the way of the edit. The state is drawn by name and by value, and never by number.
"""

import json
import random
from collections import Counter
from dataclasses import dataclass, field

import grpc
import pytest
from finsy.proto import p4r

from tasuki import api
from tasuki.p4runtime.p4info import read_p4info
from tests.p4runtime.test_keeping import submit, undo, write
from tests.support.p4runtime import INSERT, MODIFY, Set, number
from tests.support.programs import retyped
from tests.support.programs.retyped import CODES, ERRORS, SOURCE, Probe, Variant

PAIRS = [(base, name) for base, edits in retyped.EDITS.items() for name in edits]
ALWAYS_SOUND = {
    *("enum_renamed", "member_renamed", "parameters_exchanged", "early_table", "pair_reordered"),
    *("given_its_values", "errors_reordered"),
}
"""No state is lost by these, in either direction, if both versions come from their source."""
SOUND_FORWARDS = {
    *("wider", "wider_cell", "reordered", "swapped", "inserted", "appended", "mood_appended"),
    *("given_other_values", "other_values"),
}
RATES = {"cir": 1000, "cburst": 1000, "pir": 1000, "pburst": 1000}
KINDS = (
    *("row", "default", "member", "verdict_key", "delta_key", "error_key"),
    *("verdict_set", "pair_set", "rates", "row_rates"),
)
ROW_KEY, MEMBER_KEY, OTHER_KEY, PAIR, MARK = 1, 2, 9, {"key": 7, "kind": 8, "spare": 0}, 42


def values_of(kind: str) -> range:
    bits = int(kind[4:-1])
    return range(-(1 << bits - 1), 1 << bits - 1) if kind.startswith("int") else range(1 << bits)


def bits_of(value: int, kind: str) -> int:
    return value % len(values_of(kind))


@dataclass
class Stored:
    """What a deployment holds. The rows of `in_file` come from each version's own file."""

    kinds: set[str]
    in_file: set[str]
    verdict: str
    delta: int
    cell: int
    error: str
    first: Variant
    counts: Counter = field(default_factory=Counter)
    ended: set[int] = field(default_factory=set)
    """The members whose const rows an edit has removed, with their counts."""

    def name_in(self, variant: Variant) -> str | None:
        return next((each for each in variant.verdicts if CODES[each] == CODES[self.verdict]), None)

    def rows(self, variant: Variant, kinds: set[str]) -> list[dict]:
        """Leave out those that a variant cannot say."""
        name, rows = self.name_in(variant), {}
        has_delta = self.delta in values_of(variant.delta)
        if name and has_delta:
            arguments = {"verdict": variant.number_of(name), "delta": self.delta}
            call = {"table": "Lab.rules", "action_name": "Lab.judge", "action_params": arguments}
            rows["row"] = call | {"match": {"hdr.probe.key": ROW_KEY}}
            rows["default"] = call | {"default_action": True}
        if name:
            rows["verdict_key"] = _marking("verdict", variant.number_of(name))
        if has_delta:
            rows["delta_key"] = _marking("delta", self.delta)
            rows["delta_key"] |= {"meter_config": RATES} if "row_rates" in self.kinds else {}
        errors = dict(variant.keys()["program"]["errors"])
        rows["error_key"] = _marking("error", errors[self.error])
        return [row for kind, row in rows.items() if kind in kinds]

    def keys(self, variant: Variant, form: str, **more) -> dict:
        entries = {
            "table_entries": self.rows(variant, self.in_file),
            "meter_entries": [{"meter": "Lab.limit"}, {"meter": "Lab.row_limit"}],
        }
        return variant.keys(form) | {"entries": entries} | more


def _marking(what: str, key: int) -> dict:
    call = {"action_name": f"Lab.found_{what}", "action_params": {"mark": MARK}}
    return {"table": f"Lab.by_{what}", "match": {"asked": key}, **call}


def draw_state(draw: random.Random, first: Variant, second: Variant) -> Stored:
    """Few kinds are drawn as often as many, since one refusal hides what the other kinds would do."""
    kinds = set(draw.sample(KINDS, draw.choice((1, 3, len(KINDS)))))
    kinds |= {"delta_key"} if "row_rates" in kinds else set()
    deltas, cells = values_of(first.delta), values_of(first.cell)
    delta, cell = (draw.choice((each[0], each[-1], each[0] // 2 or 3, each[-4])) for each in (deltas, cells))
    stored = Stored(kinds, set(), draw.choice(first.verdicts), delta, cell, draw.choice(list(ERRORS)), first)
    fits = (
        stored.name_in(second)
        and delta in values_of(second.delta)
        and first.direct_unit == second.direct_unit
    )
    stored.in_file = {kind for kind in sorted(kinds) if fits and draw.random() < 0.3} & {
        *KINDS[:2],
        *KINDS[3:6],
    }
    return stored


class Lab:
    def __init__(self, switch, stored: Stored) -> None:
        self.switch, self.stored, self.controller = switch, stored, switch.primary()

    def named(self, kind: str, name: str):
        described = getattr(self.controller.get_pipeline().p4info, kind)
        return next(each for each in described if each.preamble.name == name)

    def id(self, kind: str, name: str) -> int:
        return self.named(kind, name).preamble.id

    def probe(self, variant: Variant, **fields) -> Probe:
        self.switch.send(Probe(**fields).frame())
        answer, counts = Probe.read(self.switch.delivered()), self.stored.counts
        codes = [CODES[each] for each in variant.verdicts]
        counts["Lab.fixed", answer.kind if answer.kind in codes else min(codes)] += 1
        counts["Lab.by_verdict", CODES[self.stored.verdict]] += answer.by_verdict == MARK
        counts["Lab.by_delta", self.stored.delta] += answer.by_delta == MARK
        counts["Lab.sides", "RIGHT" if answer.key else "LEFT"] += 1
        counts["Lab.indirect", MEMBER_KEY] += answer.key == MEMBER_KEY and "member" in self.stored.kinds
        return answer

    def fill(self) -> None:
        stored, first = self.stored, self.stored.first
        for row in stored.rows(first, stored.kinds - stored.in_file):
            write(self.switch, **{"modify" if row.get("default_action") else "insert": [row]})
        values = {"verdict": first.number_of(stored.verdict), "delta": bits_of(stored.delta, first.delta)}
        judge, indirect = self.named("actions", "Lab.judge"), self.named("tables", "Lab.indirect")
        arguments = [{"param_id": each.id, "value": number(values[each.name])} for each in judge.params]
        member = {"action_profile_id": indirect.implementation_id, "member_id": 1}
        row = {"table_id": indirect.preamble.id, "match": _exactly(MEMBER_KEY)}
        updates = {
            "member": [
                (
                    INSERT,
                    p4r.ActionProfileMember(
                        **member, action={"action_id": judge.preamble.id, "params": arguments}
                    ),
                ),
                (INSERT, p4r.TableEntry(**row, action={"action_profile_member_id": 1})),
            ],
            "verdict_set": [(MODIFY, self._members("Parse.verdicts", values["verdict"]))],
            "pair_set": [(MODIFY, self._members("Parse.pairs", *(PAIR[each] for each in first.pair)))],
            "rates": [
                (
                    MODIFY,
                    p4r.MeterEntry(meter_id=self.id("meters", "Lab.limit"), index={"index": 1}, config=RATES),
                )
            ],
        }
        for update in (each for kind in KINDS if kind in stored.kinds for each in updates.get(kind, ())):
            assert self.controller.write(update) == ["OK"]
        self.probe(first, sets_cells=1, delta=stored.cell)

    def _members(self, name: str, *values: int) -> p4r.ValueSetEntry:
        return p4r.ValueSetEntry(
            value_set_id=self.id("value_sets", name), members=[{"match": _exactly(*values)}]
        )

    def check(self, variant: Variant) -> None:
        stored, kinds, code = self.stored, self.stored.kinds, CODES[self.stored.verdict]
        for kind, key in (("row", ROW_KEY), ("member", MEMBER_KEY), ("default", OTHER_KEY)):
            answer = self.probe(variant, key=key)
            assert kind not in kinds or (answer.verdict, answer.delta) == (code, stored.delta), kind
        assert (answer.mood, answer.cell) == (CODES["BLOCK"], stored.cell)
        assert stored.name_in(variant) or kinds.isdisjoint(("verdict_key", "verdict_set"))
        for asked in (CODES[each] for each in variant.verdicts):
            answer = self.probe(variant, kind=asked)
            assert answer.by_verdict == MARK * ("verdict_key" in kinds and asked == code)
            assert answer.sets == ("verdict_set" in kinds and asked == code)
        if "delta_key" in kinds:
            assert stored.delta in values_of(variant.delta)
            assert self.probe(variant, delta=stored.delta).by_delta == MARK
        for error, spare in ERRORS.items():
            assert self.probe(variant, spare=spare).by_error == MARK * (
                "error_key" in kinds and error == stored.error
            )
        if "pair_set" in kinds:
            assert sorted(variant.pair) == sorted(stored.first.pair)
            assert self.probe(variant, **PAIR).sets & 4
        self._check_rates(variant)
        self._check_counts(variant)

    def _check_rates(self, variant: Variant) -> None:
        stored = self.stored
        if "rates" in stored.kinds:
            (cell,) = self.controller.read(
                p4r.MeterEntry(meter_id=self.id("meters", "Lab.limit"), index={"index": 1})
            )
            assert (cell.config, variant.unit) == (p4r.MeterConfig(**RATES), stored.first.unit)
        if "row_rates" in stored.kinds:
            (row,) = self.switch.rig.client.entries(self.switch.name, table="Lab.by_delta").table_entries
            assert (row["meter_config"], variant.direct_unit) == (RATES, stored.first.direct_unit)

    def _check_counts(self, variant: Variant) -> None:
        for cell in self.controller.read(p4r.CounterEntry(counter_id=self.id("counters", "Lab.sides"))):
            assert cell.data.packet_count == self.stored.counts["Lab.sides", variant.sides[cell.index.index]]
        codes = {variant.number_of(each): CODES[each] for each in variant.verdicts}
        deltas = {bits_of(self.stored.delta, variant.delta): self.stored.delta}
        meanings = {
            "fixed": codes,
            "by_verdict": codes,
            "by_delta": deltas,
            "indirect": {MEMBER_KEY: MEMBER_KEY},
        }
        for table, by_number in ((f"Lab.{name}", each) for name, each in meanings.items()):
            wanted = p4r.DirectCounterEntry(table_entry={"table_id": self.id("tables", table)})
            for each in self.controller.read(wanted):
                meaning = by_number[int.from_bytes(each.table_entry.match[0].exact.value)]
                if table == "Lab.fixed" and meaning in self.stored.ended:
                    continue
                assert each.data.packet_count == self.stored.counts[table, meaning], (table, meaning)

    def edit(self, way: str, variant: Variant, form: str) -> bool:
        """Return False if it is refused."""
        switch, client, stored = self.switch, self.switch.rig.client, self.stored
        if way == "reconcile":
            keys = variant.keys(form)
            p4info = read_p4info(keys["p4info"] or "")
            try:
                config = {"p4info": p4info, "p4_device_config": json.dumps(keys["program"]).encode()}
                self.controller.set_pipeline(Set.RECONCILE_AND_COMMIT, **config)
            except grpc.RpcError as error:
                assert "would mean something else" in error.details()
                return False
            return True
        if way == "held":
            client.pause(switch.name)
        try:
            version = submit(switch, **stored.keys(variant, form, keep_entries=way == "keep" or None)).version
        except api.RefusedError as refused:
            assert {each.code for each in refused.reasons} == {"data_loss"}
            version = None
        if way == "held":
            assert self.probe(stored.first).cell == stored.cell
            client.resume(switch.name)
        if version:
            client.wait_until_live(switch.name, version)
        return version is not None


def _exactly(*values: int) -> list[dict]:
    return [{"field_id": n, "exact": {"value": number(value)}} for n, value in enumerate(values, 1)]


def run_seed(new_switch, seed: int) -> None:
    draw, (base, name) = random.Random(seed), PAIRS[seed % len(PAIRS)]
    is_forwards = seed < len(PAIRS) or draw.random() < 0.5
    first, second = (base, retyped.edited(name, base))[:: 1 if is_forwards else -1]
    forms = [draw.choice((SOURCE, *retyped.FORMS))] * 2
    forms[1] = draw.choice(retyped.FORMS) if draw.random() < 0.25 else forms[0]
    stored, way = draw_state(draw, first, second), draw.choice(("merge", "keep", "held", "reconcile"))
    print(name, is_forwards, forms, way, stored)
    lab = Lab(new_switch(**stored.keys(first, forms[0])), stored)
    lab.fill()
    lab.check(first)
    before = lab.switch.rig.client.deployment(lab.switch.name).version
    if not lab.edit(way, second, forms[1]):
        is_sound = name in ALWAYS_SOUND or (is_forwards and name in SOUND_FORWARDS)
        assert not (is_sound and forms == [SOURCE, SOURCE])
        lab.check(first)
        return
    lab.check(second)
    undo(lab.switch, before)
    stored.ended = {*map(CODES.get, first.verdicts)} - {*map(CODES.get, second.verdicts)}
    lab.check(first)


@pytest.mark.parametrize("seed", range(len(PAIRS)))
def test_an_edit_is_refused_or_state_keeps_its_meaning(new_switch, seed):
    run_seed(new_switch, seed)
