"""A row keeps its strings through edits, and no other string ever names it."""

import copy

import pytest
from finsy.proto import p4r
from google.protobuf import text_format

from tasuki.p4runtime.p4info import read_p4info
from tasuki.p4runtime.strings import StringType, carried_over, with_numbers_for
from tests.p4runtime.test_inheritance import losses
from tests.p4runtime.test_language import in_vrf, marks, route, routes
from tests.support.language import KEYS, P4INFO_TEXT
from tests.support.p4runtime import DELETE, INSERT, MODIFY


def renamed() -> str:
    return P4INFO_TEXT.replace('"vrf_t"', '"VrfId_t"')


def swapped() -> str:
    return renamed().replace('"port_t"', '"vrf_t"').replace('"VrfId_t"', '"port_t"')


def split() -> str:
    """The key of `routes` has a type of its own."""
    info = read_p4info(P4INFO_TEXT)
    info.type_info.new_types["key_t"].CopyFrom(info.type_info.new_types["vrf_t"])
    table = next(each for each in info.tables if each.preamble.alias == "routes")
    table.match_fields[0].type_name.name = "key_t"
    return text_format.MessageToString(info)


@pytest.mark.parametrize("p4info", [renamed, swapped, split])
def test_rows_keep_their_strings_through_an_edit_of_their_type_and_its_undo(new_switch, p4info):
    switch = new_switch(**KEYS)
    controller, client = switch.primary(), switch.rig.client
    assert controller.write((INSERT, route(b"red", 1))) == ["OK"]
    switch.deploy(**KEYS | {"p4info": p4info()})
    assert routes(controller) == [route(b"red", 1)]
    assert controller.write((MODIFY, route(b"green", 9))) == ["NOT_FOUND"]
    assert controller.write((INSERT, route(b"blue", 2)), (INSERT, in_vrf(8, b"red"))) == ["OK"] * 2
    assert marks(switch, kind=8).by_vrf == 1

    client.wait_until_live(switch.name, client.restore(switch.name, 1).version)
    assert controller.write((MODIFY, route(b"blue", 3))) == ["OK"]
    assert routes(controller) == [route(b"blue", 3), route(b"red", 1)]


@pytest.mark.parametrize("source", ["file", "http"])
def test_a_new_string_does_not_get_the_number_of_a_row_that_no_string_names(new_switch, source):
    switch = new_switch(**KEYS)
    controller = switch.primary()
    assert controller.write((INSERT, route(b"red", 1))) == ["OK"]
    row = {"table": "ingress.routes", "match": {"meta.vrf": 2}, "action_name": "ingress.by_vrf"}
    row["action_params"] = {"mark": 7, "port": 2}
    if source == "file":
        switch.deploy(entries={"table_entries": [row]}, **KEYS)
    else:
        switch.rig.client.write(switch.name, insert=[row])
    assert controller.write((MODIFY, route(b"green", 9))) == ["NOT_FOUND"]
    assert routes(controller) == [route(b"2", 7), route(b"red", 1)]


def test_two_types_that_an_edit_merges_keep_all_their_strings():
    one, other = StringType("one_t", 16), StringType("other_t", 16)
    wanted = [(one, b"red"), (other, b"blue"), (other, b"both"), (one, b"both")]
    before, _ = with_numbers_for(wanted, {}, {})
    after, _ = carried_over(before, {"a": one.name, "b": other.name}, {"a": one.name, "b": one.name})
    assert [after[one.name].get(text) for _, text in wanted] == [before[of.name][text] for of, text in wanted]


def test_a_row_that_was_written_after_a_merge_keeps_its_string_when_the_types_part(new_switch):
    switch = new_switch(**KEYS | {"p4info": split()})
    controller = switch.primary()
    controller.write((INSERT, in_vrf(8, b"a")), (INSERT, in_vrf(9, b"b")), (INSERT, route(b"red", 1)))
    switch.deploy(**KEYS, accept_loss=True)
    [row] = routes(controller)
    if controller.write((DELETE, row)) + controller.write((INSERT, row)) != ["OK"] * 2:
        pytest.fail("The row was not written again.")
    switch.deploy(**KEYS | {"p4info": split()})
    assert routes(controller) == [row]


def test_no_edit_gives_rows_other_strings_unasked(new_switch):
    switch = new_switch(**KEYS | {"p4info": split()})
    controller = switch.primary()
    controller.write((INSERT, in_vrf(8, b"a")), (INSERT, in_vrf(9, b"b")), (INSERT, route(b"red", 1)))
    assert [code for code, _ in losses(switch, **KEYS)] == ["data_loss"]
    assert routes(controller) == [route(b"red", 1)]


def test_a_merge_that_was_accepted_is_not_held_against_the_next_edit(new_switch):
    switch = new_switch(**KEYS | {"p4info": split()})
    switch.primary().write((INSERT, in_vrf(8, b"a")), (INSERT, in_vrf(9, b"b")), (INSERT, route(b"red", 1)))
    switch.deploy(**KEYS, accept_loss=True)
    switch.deploy(**KEYS, max_hops=20)
    assert switch.rig.client.deployment(switch.name).version == 3


@pytest.mark.parametrize("runs_out", [False, True])
def test_an_undo_of_a_merge_brings_back_the_strings_that_disagreed(new_switch, runs_out):
    switch = new_switch(**KEYS | {"p4info": split()})
    controller, client = switch.primary(), switch.rig.client
    rows = in_vrf(8, b"a"), in_vrf(9, b"b"), route(b"red", 1)
    assert controller.write(*((INSERT, row) for row in rows)) == ["OK"] * 3
    switch.deploy(**KEYS, accept_loss=True)
    assert controller.write((MODIFY, rows[0])) == ["OK"]
    if runs_out:  # Strings that no row has are then forgotten.
        assert controller.write((INSERT, in_vrf(10, b"c")), (INSERT, in_vrf(11, b"d"))) != ["OK"] * 2
    client.wait_until_live(switch.name, client.restore(switch.name, 1).version)
    assert routes(controller) == [route(b"red", 1)]
    assert controller.write((MODIFY, route(b"red", 2))) == ["OK"]
    assert routes(controller) == [route(b"red", 2)]


def test_ports_are_strings_if_the_parser_copies_one_to_a_string_key(new_switch):
    info, program = read_p4info(P4INFO_TEXT), copy.deepcopy(KEYS["program"])
    info.type_info.new_types["port_t"].translated_type.sdn_bitwidth = 32
    table = next(each for each in program["pipelines"][0]["tables"] if each["name"] == "ingress.routes")
    fields = table["key"][0]["target"], ["standard_metadata", "ingress_port"]
    step = {"op": "set", "parameters": [{"type": "field", "value": each} for each in fields]}
    program["parsers"][0]["parse_states"][0]["parser_ops"].append(step)
    controller = new_switch(program=program, p4info=text_format.MessageToString(info)).primary()
    group = {"multicast_group_id": 1, "replicas": [{"port": b"3"}, {"egress_port": 3}]}
    with_the_port_twice = p4r.PacketReplicationEngineEntry(multicast_group_entry=group)
    assert controller.write((INSERT, with_the_port_twice)) == ["INVALID_ARGUMENT"]


@pytest.mark.parametrize(("port_type", "port"), [("sdn_string", 3), ("sdn_bitwidth", ord("3"))])
def test_a_replicas_port_is_a_string_only_where_the_programs_ports_are(new_switch, port_type, port):
    info = read_p4info(P4INFO_TEXT)
    if port_type == "sdn_bitwidth":
        info.type_info.new_types["port_t"].translated_type.sdn_bitwidth = 32
    switch = new_switch(**KEYS | {"p4info": text_format.MessageToString(info)})
    group = {"multicast_group_id": 1, "replicas": [{"port": b"3"}]}
    entry = p4r.PacketReplicationEngineEntry(multicast_group_entry=group)
    group["replicas"].append({"egress_port": port})
    with_the_port_twice = p4r.PacketReplicationEngineEntry(multicast_group_entry=group)
    assert switch.primary().write((INSERT, entry), (MODIFY, with_the_port_twice)) == [
        "OK",
        "INVALID_ARGUMENT",
    ]
