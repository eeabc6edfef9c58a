"""Programs that p4c compiles and simple_switch runs work here too, however unusual they are."""

import json

import msgspec
import pytest
from finsy.proto import p4r
from google.protobuf import text_format

from tasuki import api, p4
from tasuki.p4runtime.p4info import read_p4info
from tests.p4runtime.test_keeping import write
from tests.support.p4runtime import IDS, INSERT, P4INFO_TEXT, PROGRAM, action, exact, frame

TO_HOST = "table_add hosts forward 1 => 2\n"


def table_in(program: dict, name: str) -> dict:
    return next(each for each in program["pipelines"][0]["tables"] if each["name"] == name)


def action_of(program: dict, table: str, name: str) -> dict:
    ids = table_in(program, table)["action_ids"]
    return next(each for each in program["actions"] if each["id"] in ids and each["name"] == name)


def with_the_mark_as_two_keys() -> dict:
    program = json.loads(PROGRAM)
    acl = table_in(program, "ingress.acl")
    acl["key"] = [acl["key"][0] | {"match_type": kind} for kind in ("range", "ternary")]
    return program


def test_a_field_that_is_a_key_twice_is_written_listed_and_traced_with_both_keys(new_switch):
    commands = TO_HOST + "table_add acl add 4->7 1&&&1 => 100 1\n"
    switch = new_switch(program=with_the_mark_as_two_keys(), p4info=None, entries=commands)
    match = {"h.frame.mark": [8, 11], "h.frame.mark#2": [0, 1]}
    call = {"action_name": "ingress.add", "action_params": {"amount": 200}}
    write(switch, insert=[{"table": "ingress.acl", "match": match, "priority": 1, **call}])
    switch.deploy(program=with_the_mark_as_two_keys(), p4info=None, entries=commands, max_passes=2)

    assert [switch.mark_of(frame(1, mark=mark)) for mark in (4, 5, 8, 9)] == [4, 105, 208, 9]
    listed = switch.rig.client.entries(switch.name, table="ingress.acl").table_entries
    assert sorted([row["match"] for row in listed], key=str) == [
        {"h.frame.mark": [4, 7], "h.frame.mark#2": [1, 1]},
        match,
    ]
    trace = switch.rig.client.trace(switch.name, api.TraceRequest(port=1, frame=frame(1, mark=5).hex()))
    assert '"entry":{"h.frame.mark":"4..7","h.frame.mark#2":' in trace.model_dump_json()


def test_a_signature_that_was_stored_with_one_name_for_two_keys_is_read_with_two():
    program = p4.load_program(with_the_mark_as_two_keys())
    signature = p4.signature_of(program.tables()["ingress.acl"], program)
    stored = msgspec.json.encode(signature).replace(b"mark#2", b"mark")
    assert msgspec.json.decode(stored, type=p4.TableSignature) == signature


def test_a_controller_can_use_two_actions_of_one_name_with_different_parameters(new_switch):
    program = json.loads(PROGRAM)
    action_of(program, "ingress.routes", "ingress.add")["runtime_data"].append(
        {"name": "more", "bitwidth": 4}
    )
    switch = new_switch(program=program, p4info=None, entries=TO_HOST)
    controller = switch.primary()
    ids = {each.preamble.alias: each.preamble.id for each in controller.get_pipeline().p4info.actions}
    one, other = action("add", 10), action("add", 20, 0)
    one.action_id, other.action_id = ids["add(amount:16)"], ids["add(amount:16,more:4)"]
    rows = [
        exact("routes", 0, other),
        p4r.TableEntry(table_id=IDS["acl"], priority=1, action={"action": one}),
    ]

    assert controller.write(*((INSERT, row) for row in rows)) == ["OK", "OK"]
    assert controller.read(*rows) == rows
    assert switch.mark_of(frame(1)) == 30


@pytest.fixture
def without_weights(new_switch):
    info = read_p4info(P4INFO_TEXT)
    for profile in info.action_profiles:
        profile.weights_disallowed = profile.with_selector
    return new_switch(p4info=text_format.MessageToString(info), entries=TO_HOST)


def test_where_weights_are_disallowed_a_members_weight_is_0_and_counts_as_1(without_weights):
    controller, own = without_weights.primary(), {"action_profile_id": IDS["selector"]}
    member = p4r.ActionProfileMember(**own, member_id=7, action=action("add", 5))

    def weighted(weight: int) -> list:
        group = p4r.ActionProfileGroup(**own, group_id=1, members=[{"member_id": 7, "weight": weight}])
        one_shot = exact("spread_at_once", 5)
        for amount in (30, 40):
            members = one_shot.action.action_profile_action_set.action_profile_actions
            members.add(action=action("add", amount), weight=weight)
        return [group, one_shot]

    assert controller.write((INSERT, member)) == ["OK"]
    assert controller.write(*((INSERT, each) for each in weighted(1))) == ["INVALID_ARGUMENT"] * 2
    written = [*weighted(0), exact("spread", 0, action={"action_profile_group_id": 1})]
    assert controller.write(*((INSERT, each) for each in written)) == ["OK"] * 3
    assert controller.read(*written) == written
    assert without_weights.mark_of(frame(1)) in (35, 45)


def test_a_sum_of_512_terms_runs_and_is_traced(new_switch):
    def operation(op: str, left: dict, right: dict) -> dict:
        return {"type": "expression", "value": {"op": op, "left": left, "right": right}}

    program, terms = json.loads(PROGRAM), 512
    total = mark = {"type": "field", "value": ["frame", "mark"]}
    for _ in range(terms - 1):
        total = operation("&", operation("+", total, mark), {"type": "hexstr", "value": "0xffff"})
    assignment = {"op": "assign", "parameters": [mark, {"type": "expression", "value": total}]}
    action_of(program, "ingress.hosts", "ingress.forward")["primitives"].append(assignment)
    switch = new_switch(program=program, entries=TO_HOST)
    assert switch.mark_of(frame(1, mark=3)) == 3 * terms
    trace = switch.rig.client.trace(switch.name, api.TraceRequest(port=1, frame=frame(1, mark=3).hex()))
    assert frame(1, mark=3 * terms).hex() in trace.model_dump_json()
