"""Finer points of the specification, and those in which Tasuki does as `simple_switch_grpc` does."""

import json

import finsy
import grpc
import pytest
from finsy.proto import p4i, p4r, stratum
from google.protobuf import text_format

from tasuki import p4
from tasuki.p4runtime.data_types import DataTypes
from tasuki.p4runtime.digests import names_of_unnamed
from tasuki.p4runtime.p4info import read_p4info
from tests.p4runtime.test_externs import SECOND_NS, findings, key_of, row, row_colours, turning_on
from tests.p4runtime.test_keeping import submit
from tests.p4runtime.test_specification import one_shot
from tests.p4runtime.test_truthfulness import HOST
from tests.support import externs
from tests.support.externs import GREEN, RED, YELLOW, bursts
from tests.support.known_issues import expect_once_mended, known_issue
from tests.support.p4runtime import CPU_PORT, DELETE, IDS, INSERT, MODIFY, action, codes_of, connected, frame
from tests.support.programs.lab import Shape
from tests.support.waiting import eventually


@pytest.mark.parametrize(("port", "status"), [(2, "OK"), (CPU_PORT, "OK"), (77, "INVALID_ARGUMENT")])
def test_a_watch_port_must_exist(switch, port, status):
    controller, entry = switch.primary(), one_shot()
    member = p4r.ActionProfileMember(action_profile_id=IDS["selector"], member_id=1, action=action("add", 1))
    group = p4r.ActionProfileGroup(action_profile_id=IDS["selector"], group_id=1)
    plain = (INSERT, p4r.ActionProfileGroup.FromString(group.SerializeToString())), (INSERT, one_shot())
    entry.action.action_profile_action_set.action_profile_actions[0].watch_port = bytes([port])
    group.members.add(member_id=1, weight=1, watch_port=bytes([port]))
    assert controller.write((INSERT, member), (INSERT, group), (INSERT, entry)) == ["OK", status, status]
    controller.write(*plain)
    assert controller.write((MODIFY, group), (MODIFY, entry)) == [status, status]
    assert controller.write((DELETE, group), (DELETE, entry)) == ["OK", "OK"]


def test_a_write_with_no_index_sets_all_of_a_meters_cells(new_switch):
    switch = new_switch(**externs.KEYS)
    controller, meter = switch.primary(), {"meter_id": externs.IDS["cell_rates"]}

    def colours() -> list[list[int]]:
        met = (findings(switch, *[externs.frame(cell=cell)] * 3) for cell in range(4))
        return [[each.cell_colour for each in packets] for packets in met]

    every, one = p4r.MeterEntry(**meter, config=bursts(1, 2)), p4r.MeterEntry(**meter, index={"index": 2})
    assert controller.write((MODIFY, every), (MODIFY, one)) == ["OK", "OK"]
    assert [each.HasField("config") for each in controller.read(every)] == [True, True, False, True]
    limited, unlimited = [GREEN, YELLOW, RED], [GREEN] * 3
    assert colours() == [limited, limited, unlimited, limited]
    assert controller.write((MODIFY, p4r.MeterEntry(**meter))) == ["OK"]
    assert colours() == [unlimited] * 4
    assert controller.write(*[(MODIFY, every)] * 25_001) == ["RESOURCE_EXHAUSTED"]


def test_a_refused_write_to_all_of_a_meters_cells_sets_none(new_switch):
    keys = externs.KEYS | {"entries": {"meter_entries": [{"meter": "ingress.cell_rates"}]}}
    switch, grown = new_switch(**keys), json.loads(externs.PROGRAM)
    for meter in grown["meter_arrays"]:
        meter["size"] *= 1 if meter["is_direct"] else 2
    switch.rig.client.pause(switch.name)
    submit(switch, **keys | {"program": grown})
    controller, meter = switch.primary(), {"meter_id": externs.IDS["cell_rates"], "config": bursts(1, 2)}
    every, one = p4r.MeterEntry(**meter), p4r.MeterEntry(**meter, index={"index": 2})
    assert controller.write((MODIFY, every), (MODIFY, one)) == ["FAILED_PRECONDITION", "OK"]
    assert [each.index.index for each in controller.read(every) if each.HasField("config")] == [2]


def test_a_read_of_colours_counts_is_unimplemented(new_switch):
    controller = new_switch(**externs.KEYS).primary()
    for wanted in (
        p4r.MeterEntry(counter_data={}),
        p4r.DirectMeterEntry(table_entry={}, counter_data={}),
        key_of(1, meter_counter_data={}),
    ):
        with pytest.raises(grpc.RpcError) as raised:
            controller.read(wanted)
        assert codes_of(raised.value) == ["UNIMPLEMENTED"]


def test_a_row_with_no_time_out_has_the_time_since_its_last_hit_and_is_never_called_idle(new_switch):
    switch = new_switch(entries={"table_entries": [externs.host(1)]}, **externs.KEYS)
    controller = switch.primary()

    def idle_ns(address: int) -> int:
        return controller.read(key_of(address, time_since_last_hit={}))[0].time_since_last_hit.elapsed_ns

    assert controller.write((INSERT, row(2))) == ["OK"]
    eventually(lambda: min(idle_ns(1), idle_ns(2)) > SECOND_NS)
    findings(switch, externs.frame(1))
    eventually(lambda: idle_ns(2) - idle_ns(1) > SECOND_NS // 2)
    assert controller.write((MODIFY, row(2, idle_timeout_ns=1))) == ["OK"]
    assert list(controller.receive().idle_timeout_notification.table_entry) == [key_of(2, idle_timeout_ns=1)]


def test_an_acknowledgement_of_an_unknown_digest_gets_an_error(switch):
    controller = switch.primary()
    controller.send(digest_ack={"digest_id": 7, "list_id": 1})
    controller.send()
    error = controller.receive().error
    assert error.WhichOneof("details") == "digest_list_ack" and "no digest with id 7" in error.message


def with_unnamed_digests(first_tuple: int) -> dict:
    info = read_p4info(externs.P4INFO_TEXT)
    for number, digest in enumerate(reversed(info.digests)):
        members = info.type_info.structs[digest.type_spec.struct.name].members
        digest.preamble.name = f"digest_{number}"
        digest.type_spec.tuple.members.extend(each.type_spec for each in members)
    program = json.loads(externs.PROGRAM)
    for number, learn_list in enumerate(program["learn_lists"], first_tuple):
        learn_list["name"] = f"tuple_{number}"
    return {"program": program, "p4info": text_format.MessageToString(info)}


@pytest.mark.parametrize("new_tuples", [0, 1, -1])
def test_a_digest_with_no_named_type_is_found_by_its_widths(new_switch, new_tuples):
    switch = new_switch(**with_unnamed_digests(1), cpu_port=None)
    controller = switch.primary()
    assert controller.write((INSERT, turning_on("stranger_t"))) == ["OK"]
    if new_tuples:
        switch.deploy(**with_unnamed_digests(1 + new_tuples), cpu_port=None)
    findings(switch, externs.frame(5))
    digests = controller.receive().digest
    assert digests.digest_id == externs.IDS["stranger_t"]
    assert [each.bitstring for each in digests.data[0].tuple.members] == [b"\5", b"\1"]


@pytest.mark.parametrize(
    ("spec", "name", "widths"),
    [
        ("bitstring { bit { bitwidth: 48 } }", "digest", [48]),
        ("tuple { members { bool {} } members { error {} } }", "tuple_3", [1, 32]),
        ('tuple { members { header { name: "h" } } members { bool {} } }', "tuple_0", [8, 16, 1]),
        (
            'tuple { members { enum { name: "e" } } members { serializable_enum { name: "s" } } }',
            "tuple_0",
            [32, 4],
        ),
    ],
)
def test_a_digest_with_no_named_type_is_found_whatever_its_members(spec, name, widths):
    info = read_p4info(
        f'digests {{ preamble {{ name: "digest_0" }} type_spec {{ {spec} }} }}'
        """type_info {
            headers { key: "h" value {
                members { type_spec { bit { bitwidth: 8 } } } members { type_spec { int { bitwidth: 16 } } }
            } }
            enums { key: "e" value {} }
            serializable_enums { key: "s" value { underlying_type { bitwidth: 4 } } }
        }"""
    )
    fields = [[f"tmp_{at}", bits] for at, bits in enumerate(widths)]
    elements = [{"type": "field", "value": ["scalars", field]} for field, _ in fields]
    program = {
        "header_types": [{"name": "scalars_0", "fields": fields}],
        "headers": [{"name": "scalars", "id": 0, "header_type": "scalars_0"}],
        "learn_lists": [{"id": 1, "name": name, "elements": elements}],
    }
    declared = p4.load_externs(json.dumps(program).encode())
    assert names_of_unnamed(info, DataTypes(info.type_info), declared, {name}) == {"digest_0": name}
    assert names_of_unnamed(info, DataTypes(info.type_info), declared, ()) == {
        "digest_0": declared.unnamed_digests[1]
    }


def test_a_files_clone_session_0_can_be_changed_but_not_made(new_switch):
    entries = {"clone_session_entries": [{"clone_session_id": 0, "replicas": [{"egress_port": 2}]}]}
    controller = new_switch(**Shape(clones=(1,)).keys() | {"entries": entries}).primary()
    (session,) = controller.read(p4r.PacketReplicationEngineEntry(clone_session_entry={}))
    outcomes = [controller.write((verb, session)) for verb in (MODIFY, DELETE, DELETE, INSERT)]
    assert outcomes == [["OK"], ["OK"], ["INVALID_ARGUMENT"], ["INVALID_ARGUMENT"]]


def test_a_direct_meter_measures_every_hit_so_any_action_may_have_rates(new_switch):
    switch = new_switch(**externs.KEYS)
    entry = key_of(1, action={"action": {"action_id": externs.IDS["report"]}}, meter_config=bursts(1, 2))
    controller = switch.primary()
    assert controller.write((INSERT, entry)) == ["OK"]
    findings(switch, externs.frame(1))  # That action does not read the colour.
    assert controller.write((MODIFY, row(1, meter_config=bursts(1, 2)))) == ["OK"]
    assert row_colours(switch, 1, 2) == [YELLOW, RED]


def test_a_packet_out_may_leave_its_padding_out(switch):
    switch.primary().send(packet={"payload": frame(1), "metadata": [{"metadata_id": 1, "value": b"\2"}]})
    assert switch.delivered() == frame(1)


def test_a_lower_election_id_wins_once_every_controller_has_left(switch):
    switch.primary().close()

    def is_primary_with_1() -> bool:
        with switch.controller() as controller:
            return controller.bid(1).status.code == 0

    eventually(is_primary_with_1)


async def test_a_finsy_controller_with_a_role_reads_the_rows_that_another_role_wrote(switch):
    writer = switch.controller()
    writer.election_id.low = 1
    writer.send(arbitration={"device_id": 1, "election_id": writer.election_id, "role": {"name": "routing"}})
    writer.receive()
    assert writer.write((INSERT, HOST), role="routing") == ["OK"]
    options = finsy.SwitchOptions(role_name="monitor", role_config=stratum.P4RoleConfig())
    with connected(switch.rig.cluster.state.path, switch.name) as address:
        async with finsy.Switch("s", address, options) as monitor:
            assert len([each async for each in monitor.read(finsy.P4TableEntry("hosts"))]) == 1


@known_issue("A direct counter has no cell for misses.")
def test_a_default_entry_has_a_direct_counter(switch):
    entry = {"table_id": IDS["hosts"], "is_default_action": True}
    count = p4r.DirectCounterEntry(table_entry=entry, data={"packet_count": 1})
    expect_once_mended(switch.primary().write((MODIFY, count)) == ["OK"])


@known_issue("A direct meter has no buckets for misses.")
def test_a_default_entry_has_a_direct_meter(new_switch):
    entry = {"table_id": externs.IDS["hosts"], "is_default_action": True}
    rates = p4r.DirectMeterEntry(table_entry=entry, config=bursts(1, 2))
    expect_once_mended(new_switch(**externs.KEYS).primary().write((MODIFY, rates)) == ["OK"])


@known_issue("A value set's members are stored without masks.")
def test_a_value_set_takes_the_match_kind_that_its_p4info_has(new_switch):
    info = read_p4info(externs.P4INFO_TEXT)
    entry = p4r.ValueSetEntry(value_set_id=info.value_sets[0].preamble.id, members=[{}])
    for field in info.value_sets[0].match:
        field.match_type = p4i.MatchField.TERNARY
        entry.members[0].match.add(field_id=field.id, ternary={"value": b"\1", "mask": b"\1"})
    controller = new_switch(**externs.KEYS | {"p4info": text_format.MessageToString(info)}).primary()
    expect_once_mended(controller.write((MODIFY, entry)) == ["OK"])
