"""Digests and cells have the forms that p4c's P4Info gives them."""

import json

import pytest
from finsy.proto import p4d, p4r, p4t
from google.protobuf import text_format

from tasuki.errors import InputError
from tasuki.p4runtime.data_types import DataTypes
from tasuki.p4runtime.p4info import read_p4info
from tests.p4runtime.test_inheritance import losses, submit
from tests.support import language
from tests.support.p4runtime import INSERT, MODIFY

PROGRAM = language.SOURCE.with_name("typed.json").read_bytes()
P4INFO_TEXT = language.SOURCE.with_name("typed.p4info.txtpb").read_text()
P4INFO = read_p4info(P4INFO_TEXT)
KEYS = {"program": json.loads(PROGRAM), "p4info": P4INFO_TEXT}
NOTES = p4r.DigestEntry(digest_id=P4INFO.digests[0].preamble.id, config={"ack_timeout_ns": 10**12})


def frame(ether_type: int) -> bytes:
    return bytes(12) + ether_type.to_bytes(2) + b"\5\xfe" + bytes(20)


def test_a_digest_has_nested_structs_headers_enums_and_errors(new_switch):
    switch = new_switch(**KEYS)
    controller = switch.primary()
    assert controller.write((INSERT, NOTES)) == ["OK"]
    switch.send(frame(7))
    members = [
        {"struct": {"members": [{"bitstring": b"\7"}, {"bitstring": b"3"}]}},
        {"enum_value": b"\x09"},
        {"enum": "ANGRY"},
        {"error": "NoError"},
        {"header": {"is_valid": True, "bitstrings": [b"\5", b"\xfe"]}},
        {"bool": True},
        {"bitstring": b"\xfe"},
        {"bitstring": b"4"},
    ]
    assert list(controller.receive().digest.data) == [p4d.P4Data(struct={"members": members})]


def test_a_cell_may_be_an_enum_or_of_a_new_type_that_is_signed(new_switch):
    controller = new_switch(**KEYS).primary()
    given, read = (
        ({"enum_value": b"\x09"}, {"bitstring": b"\xff\xfe"}),
        ({"enum_value": b"\x09"}, {"bitstring": b"\xfe"}),
    )
    for register, data, canonical in zip(P4INFO.registers, given, read, strict=True):
        cell = {"register_id": register.preamble.id, "index": {"index": 1}}
        assert controller.write((MODIFY, p4r.RegisterEntry(**cell, data=data))) == ["OK"]
        assert controller.read(p4r.RegisterEntry(**cell)) == [p4r.RegisterEntry(**cell, data=canonical)]


def test_no_edit_gives_a_cell_another_member_of_its_enum_unasked(new_switch):
    info = read_p4info(P4INFO_TEXT)
    info.registers[0].type_spec.enum.name = "mood_t"
    switch = new_switch(**KEYS | {"p4info": text_format.MessageToString(info)})
    controller, cell = switch.primary(), {"register_id": info.registers[0].preamble.id, "index": {"index": 1}}
    if controller.write((MODIFY, p4r.RegisterEntry(**cell, data={"enum": "ANGRY"}))) != ["OK"]:
        pytest.fail("The cell was not written.")
    members = [{"name": name} for name in ("GLAD", "CALM", "ANGRY")]
    info.type_info.enums["mood_t"].CopyFrom(p4t.P4EnumTypeSpec(members=members))
    assert losses(switch, **KEYS | {"p4info": text_format.MessageToString(info)}) == [
        ("data_loss", info.registers[0].preamble.name)
    ]
    info.type_info.enums["mood_t"].CopyFrom(p4t.P4EnumTypeSpec(members=[*members[1:], members[0]]))
    switch.deploy(**KEYS | {"p4info": text_format.MessageToString(info)})
    assert controller.read(p4r.RegisterEntry(**cell))[0].data.enum == "ANGRY"


def with_moods(*names: str) -> dict:
    info = read_p4info(P4INFO_TEXT)
    info.registers[0].type_spec.enum.name = "mood_t"
    info.type_info.enums["mood_t"].CopyFrom(p4t.P4EnumTypeSpec(members=[{"name": name} for name in names]))
    return KEYS | {"p4info": text_format.MessageToString(info)}


def test_a_commit_that_clears_the_cells_may_reorder_their_enum(new_switch):
    controller = new_switch(**with_moods("CALM", "ANGRY")).primary()
    info = read_p4info(with_moods("ANGRY", "CALM")["p4info"])
    controller.set_pipeline(p4info=info, p4_device_config=json.dumps(KEYS["program"]).encode())
    cell = p4r.RegisterEntry(register_id=info.registers[0].preamble.id, index={"index": 1})
    assert controller.read(cell)[0].data.enum == "ANGRY"


def test_a_member_that_only_a_held_version_has_keeps_its_number_too(new_switch):
    switch = new_switch(**with_moods("CALM", "ANGRY"))
    switch.rig.client.pause(switch.name)
    submit(switch, **with_moods("CALM", "ANGRY", "SAD"))
    assert [code for code, _ in losses(switch, **with_moods("CALM", "ANGRY", "GLAD", "SAD"))] == ["data_loss"]


def test_no_member_is_written_under_a_number_that_packets_take_for_another(new_switch):
    switch = new_switch(**with_moods("CALM", "ANGRY"))
    switch.rig.client.pause(switch.name)
    submit(switch, **with_moods("CALM", "GLAD", "ANGRY"), accept_loss=True)
    cell = {"register_id": P4INFO.registers[0].preamble.id, "index": {"index": 1}}
    updates = [(MODIFY, p4r.RegisterEntry(**cell, data={"enum": name})) for name in ("CALM", "GLAD", "ANGRY")]
    assert switch.primary().write(*updates) == ["OK", "FAILED_PRECONDITION", "FAILED_PRECONDITION"]


def test_cells_behind_a_held_renumbering_are_read_as_packets_take_them(new_switch):
    switch = new_switch(**with_moods("CALM", "ANGRY"))
    controller, cell = (
        switch.primary(),
        {"register_id": P4INFO.registers[0].preamble.id, "index": {"index": 1}},
    )
    assert controller.write((MODIFY, p4r.RegisterEntry(**cell, data={"enum": "ANGRY"}))) == ["OK"]
    switch.rig.client.pause(switch.name)
    submit(switch, **with_moods("CALM", "GLAD", "ANGRY"), accept_loss=True)
    assert controller.read(p4r.RegisterEntry(**cell))[0].data.enum == "ANGRY"


def test_a_struct_that_contains_itself_is_an_error():
    spec = p4t.P4DataTypeSpec(struct={"name": "loop_t"})
    with pytest.raises(InputError, match="nested"):
        DataTypes(p4t.P4TypeInfo(structs={"loop_t": {"members": [{"type_spec": spec}] * 9}})).of(spec)


def test_a_new_pipeline_suppresses_none_of_the_last_ones_digests(new_switch):
    switch = new_switch(**KEYS)
    controller = switch.primary()
    assert controller.write((INSERT, NOTES)) == ["OK"]
    switch.send(frame(7))
    unacknowledged = controller.receive().digest
    controller.set_pipeline(p4info=P4INFO, p4_device_config=PROGRAM)
    assert controller.write((INSERT, NOTES)) == ["OK"]
    switch.delivered()
    for ether_type in (7, 8):
        switch.send(frame(ether_type))
        switch.delivered()
    assert controller.receive().digest.data == unacknowledged.data
