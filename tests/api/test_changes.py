"""`plan` and `rollout diff` name every difference that a packet could meet."""

import json
from dataclasses import replace
from types import SimpleNamespace

import pytest

from tasuki import p4
from tasuki.client.changes import changes, changes_between, changes_from_live
from tests.p4runtime.test_rekeyed_counters import keyed_by, row
from tests.support import externs
from tests.support.cluster import deployment
from tests.support.programs import samples

MARK = p4.Action("mark", (p4.Parameter("to", 16),), (p4.Assign(samples.OUT, p4.Param(0)),))
RULES = p4.Table("rules", (p4.Key("a", samples.A, "ternary"),), (MARK,), p4.Call("mark", (0,)), None)


def with_program(*nodes: p4.Node, entries: dict | None = None) -> dict:
    return deployment(100, program=json.loads(p4.dump_program(samples.program(nodes))), entries=entries)


def rule(mask: int) -> dict:
    action = {"action_name": "mark", "action_params": {"to": mask}}
    return {"table": "rules", "match": {"a": [1, mask]}, "priority": 1, **action}


def planned(present: dict, wanted: dict, last_file: dict | None = None) -> list[str]:
    """The subjects that `plan` lists. A controller made the present version if there is a `last_file`."""
    client = SimpleNamespace(
        versions=lambda _: [SimpleNamespace(number=1)],
        document=lambda *_, file=False, **__: json.dumps((file and last_file) or present).encode(),
    )
    return [change.subject for change in changes_from_live(client, "app", json.dumps(wanted).encode())]


def test_another_argument_of_a_keyless_tables_action_is_a_change():
    old, new = (with_program(replace(RULES, keys=(), default=p4.Call("mark", (to,)))) for to in (1, 2))
    assert [change.subject for change in changes(old, new)] == ["ingress"]
    assert changes(old, old) == []


def test_another_successor_for_one_action_is_a_change():
    actions = tuple(replace(MARK, name=name) for name in ("mark", "second", "third"))
    last = samples.step("last", p4.Assign(samples.OUT, p4.Const(1)))
    old, new = (
        with_program(replace(RULES, actions=actions, next=p4.ByAction(targets)), last)
        for targets in [(("mark", "last"), ("second", then), ("third", None)) for then in ("last", None)]
    )
    assert [change.subject for change in changes(old, new)] == ["ingress"]


def test_another_order_among_rules_of_equal_priority_is_a_change():
    old, new = (with_program(RULES, entries={"table_entries": [rule(a), rule(4 - a)]}) for a in (1, 3))
    assert planned(old, new) == ["entries of rules"]


def test_with_keep_entries_a_plan_shows_changed_presets_and_ignores_the_files_rows():
    presets = {"register_entries": [{"register": "ingress.latest", "index": 0, "value": 9}]}
    assert planned(deployment(100), deployment(100, mark=8, keep_entries=True)) == []
    assert planned(deployment(100), deployment(100, entries=presets, keep_entries=True)) == [
        "presets of ingress.latest"
    ]


def test_rows_are_compared_with_the_last_file_and_a_controllers_settings_stay_unless_it_is_replaced():
    file = deployment(100, **externs.KEYS | {"entries": {"table_entries": [externs.host(1)]}})
    written = {"value_set_entries": [{"value_set": "Parse.special_kinds", "members": [5]}]}
    present = file | {"entries": written, "keep_entries": True}
    assert planned(present, file, file) == []
    assert planned(present, file | {"keep_entries": False}, file) == ["value set Parse.special_kinds"]


def test_another_fan_out_or_p4info_is_a_change():
    row = {"from": 1, "to": 2, "pps": 10, "packet_bytes": 100}
    present = with_program(RULES) | {"demand": [row]}
    assert planned(present, present | {"demand": [row | {"fan_out": 2}]}) == ["demand 1 → 2"]
    assert planned(present, present | {"p4info": 'pkg_info { arch: "v1model" }'}) == ["P4Info"]


@pytest.mark.parametrize("keys", [{}, {"keep_entries": True}])
def test_presets_of_0_differ_from_having_no_presets(keys):
    zeroed = deployment(
        100, entries={"register_entries": [{"register": "ingress.latest", "index": 0, "value": 0}]}, **keys
    )
    assert "presets of ingress.latest" in planned(deployment(100), zeroed)
    assert planned(zeroed, zeroed) == []


def test_a_meters_unit_and_a_digests_fields_are_compared():
    old, new = (deployment(100, program=json.loads(externs.PROGRAM), entries=None) for _ in range(2))
    meter, digest = new["program"]["meter_arrays"][0], new["program"]["learn_lists"][0]
    meter["type"] = "packets" if meter["type"] == "bytes" else "bytes"
    digest["elements"].reverse()
    assert [each.subject for each in changes(old, new)] == [
        f"meter {meter['name']}",
        f"digest {digest['name']}",
    ]


def test_a_version_that_keeps_entries_is_not_said_to_remove_them():
    documents = [with_program(RULES, entries={"table_entries": [rule(1)]}), with_program(RULES)]
    documents.insert(1, with_program(RULES) | {"keep_entries": True})
    documents.append(documents[1])
    client = SimpleNamespace(
        versions=lambda _: [SimpleNamespace(number=number) for number in range(1, 5)],
        document=lambda _, number, **__: json.dumps(documents[number - 1]).encode(),
    )
    assert not changes_between(client, "app", 1, 2)
    assert [each.sign for each in changes_between(client, "app", 1, 4)] == ["-"]


@pytest.mark.parametrize(
    ("kind", "narrow", "wide", "other"),
    [
        ("exact", 1, 1, 2),
        ("ternary", [1, 0xFF], [1, 0xFF], [2, 0xFF]),
        ("ternary", [1, 0xFF], [1, 0xFFFF], [1, 0x0F]),
        ("lpm", [0x10, 4], [0x10, 12], [0x1000, 4]),
        ("range", [0, 0xFF], [0, 0xFF], [0, 0x100]),
        ("range", None, None, [0, 0x100]),
    ],
)
def test_rows_that_follow_a_wider_key_are_no_change(kind, narrow, wide, other):
    def version(bits: int, match: object, port: int = 2) -> dict:
        priority = {"priority": 1} if kind in ("ternary", "range") else {}
        only = row({} if match is None else {"low": match}, action_params={"port": port}, **priority)
        return deployment(100, **keyed_by(("low", kind, bits), rows=(only,)))

    def of_entries(old: dict, new: dict) -> list[str]:
        return [change.detail for change in changes(old, new) if change.subject.startswith("entries")]

    assert of_entries(version(8, narrow), version(16, wide)) == []
    assert of_entries(version(16, wide), version(8, narrow)) == []
    assert of_entries(version(8, narrow), version(16, wide, port=1)) == ["1 changed; 1 in all"]
    assert of_entries(version(8, narrow), version(16, other)) == ["1 added, 1 removed; 1 in all"]


def test_an_action_profiles_name_and_size_are_changes():
    def with_profile(name: str, size: int) -> dict:
        document = with_program(RULES)
        ingress = document["program"]["pipelines"][0]
        ingress["action_profiles"] = [{"name": name, "id": 0, "max_size": size}]
        ingress["tables"][0] |= {"type": "indirect", "action_profile": name}
        return document

    assert planned(with_profile("a", 8), with_profile("a", 9)) == ["action profile a"]
    assert planned(with_profile("a", 8), with_profile("b", 8)) == ["action profile a", "action profile b"]


def test_a_value_sets_size_and_a_cookie_are_changes():
    old, new = with_program(RULES), with_program(RULES) | {"cookie": 7}
    for document, size in ((old, 4), (new, 8)):
        document["program"]["parse_vsets"] = [{"name": "ports", "max_size": size, "compressed_bitwidth": 8}]
    assert planned(old, new) == ["value set ports", "cookie"]


def test_a_row_that_is_made_const_is_a_change():
    old, new = with_program(RULES), with_program(RULES)
    for document, const in ((old, []), (new, [0])):
        (table,) = document["program"]["pipelines"][0]["tables"]
        match = [{"match_type": "ternary", "key": "0x01", "mask": "0x01"}]
        call = {"action_id": table["action_ids"][0], "action_data": ["0x1"]}
        table["entries"] = [{"match_key": match, "action_entry": call, "priority": 1}]
        table["initial_entries"] = {"size": 8, "priorities": [1], "const": const}
    assert planned(old, new) == ["table rules"]


def test_a_table_is_named_if_only_the_width_of_its_key_changes():
    old, new = (deployment(100, **keyed_by(("low", "exact", bits))) for bits in (8, 16))
    details = {change.subject: change.detail for change in changes(old, new)}
    assert details["table ingress.hosts"] == "key low 8 → 16 bits"
