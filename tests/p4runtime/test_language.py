"""Where the language and simple_switch differ, a running deployment follows the language."""

import json
import re
import signal

import pytest
from finsy.proto import p4r

from tasuki import p4
from tasuki.client.changes import changes_from_live
from tasuki.errors import InputError, TasukiError
from tasuki.p4c import compile_p4, has_p4c
from tasuki.rollout.model.deployment_records import KEPT_VERSIONS
from tests.support import language
from tests.support.language import IDS, KEYS, frame, kind_row, marks_in
from tests.support.p4runtime import DELETE, INSERT, MODIFY, Set, document, number
from tests.support.waiting import eventually

needs_p4c = pytest.mark.skipif(not has_p4c(), reason="needs p4c-bm2-ss on PATH")


def marks(switch, label: int = 0, kind: int = 0) -> language.Marks:
    switch.send(frame(label, kind))
    return marks_in(switch.delivered())


def kind(value: int, mark: int, **fields) -> p4r.TableEntry:
    match = [{"field_id": 1, "exact": {"value": number(value)}}]
    call = {"action_id": IDS["by_kind"], "params": [{"param_id": 1, "value": number(mark)}]}
    return p4r.TableEntry(table_id=IDS["kinds"], match=match, action={"action": call}, **fields)


def test_a_const_prefix_on_a_key_that_is_not_whole_bytes_has_its_written_length(new_switch):
    switch = new_switch(**KEYS)
    wanted = {0x12345: 1, 0x12445: 0, 0x45678: 2, 0x45679: 3, 0x4567A: 0}
    assert {label: marks(switch, label).by_prefix for label in wanted} == wanted
    counted = switch.primary().read(p4r.DirectCounterEntry(table_entry={"table_id": IDS["prefixes"]}))
    found = [(each.table_entry.match[0].lpm.prefix_len, each.data.packet_count) for each in counted]
    assert sorted(found) == [(12, 1), (20, 1), (20, 1)]


def test_entries_that_are_not_const_can_be_changed_deleted_and_added_to(new_switch):
    switch = new_switch(**KEYS)
    controller = switch.primary()
    assert controller.read(p4r.TableEntry(table_id=IDS["kinds"])) == [kind(1, 1), kind(2, 2)]
    updates = (MODIFY, kind(1, 9)), (DELETE, kind(2, 2)), *((INSERT, kind(n, n)) for n in (3, 4, 5, 6))
    assert controller.write(*updates) == ["OK"] * 5 + ["RESOURCE_EXHAUSTED"]
    assert [marks(switch, kind=n).by_kind for n in range(1, 7)] == [9, 0, 3, 4, 5, 0]

    config = {"p4info": language.P4INFO, "p4_device_config": language.PROGRAM}
    controller.set_pipeline(Set.RECONCILE_AND_COMMIT, **config)
    assert [marks(switch, kind=n).by_kind for n in range(1, 4)] == [9, 0, 3]
    controller.set_pipeline(Set.VERIFY_AND_COMMIT, **config)
    assert [marks(switch, kind=n).by_kind for n in range(1, 4)] == [1, 2, 0]
    assert controller.get_pipeline().p4_device_config == language.PROGRAM


def test_a_file_adds_to_the_programs_own_entries_and_replaces_entries_with_the_same_keys(new_switch):
    switch, entries = new_switch(**KEYS), {"table_entries": [kind_row(1, 8), kind_row(7, 7)]}
    planned = changes_from_live(switch.rig.client, switch.name, document(switch.vni, entries=entries, **KEYS))
    assert "1 added, 1 changed; 3 in all" in [change.detail for change in planned]
    switch.deploy(entries=entries, **KEYS)
    assert [marks(switch, kind=n).by_kind for n in (1, 2, 7)] == [8, 2, 7]


def test_without_a_p4info_or_the_source_all_entries_are_taken_to_be_const():
    with pytest.raises(InputError, match="unless a `p4info` or"):
        p4.load_entries({"table_entries": [kind_row(7, 7)]}, p4.load_program(language.PROGRAM))


@needs_p4c
def test_from_the_source_single_entries_are_const_and_priorities_are_as_written(new_switch):
    switch = new_switch(program=compile_p4(language.SOURCE), p4info=None)
    controller, client = switch.primary(), switch.rig.client
    assert controller.read(p4r.TableEntry(table_id=IDS["kinds"])) == [kind(1, 1), kind(2, 2, is_const=True)]
    updates = (DELETE, kind(1, 1)), (MODIFY, kind(2, 9)), (DELETE, kind(2, 2))
    assert controller.write(*updates) == ["OK", "PERMISSION_DENIED", "PERMISSION_DENIED"]
    with pytest.raises(TasukiError, match="const"):
        switch.deploy(
            program=compile_p4(language.SOURCE), p4info=None, entries={"table_entries": [kind_row(2, 9)]}
        )

    with pytest.raises(TasukiError, match="const"):
        client.write(switch.name, delete=[kind_row(2, 2)])

    between = {"table": "ingress.priorities", "priority": 20, "action_name": "ingress.by_priority"}
    client.write(switch.name, insert=[between | {"action_params": {"mark": 2}}])
    assert [marks(switch, kind=n).by_priority for n in (3, 1)] == [3, 2]
    described = {each.preamble.alias: each for each in controller.get_pipeline().p4info.tables}["kinds"]
    assert (described.size, described.is_const_table, described.has_initial_entries) == (4, False, True)


@needs_p4c
@pytest.mark.parametrize("keep_entries", [None, True])
@pytest.mark.parametrize("write", [(DELETE, kind(2, 2)), (MODIFY, kind(2, 9))])
def test_an_entry_that_an_edit_makes_const_is_the_programs_again(new_switch, write, keep_entries):
    switch = new_switch(**KEYS)
    assert switch.primary().write(write, (INSERT, kind(3, 3))) == ["OK"] * 2
    keys = {"program": compile_p4(language.SOURCE), "p4info": None, "keep_entries": keep_entries}
    assert switch.rig.client.plan(switch.name, document(switch.vni, **keys)).discarded == {"ingress.kinds": 1}
    switch.deploy(**keys)
    assert [marks(switch, kind=n).by_kind for n in (1, 2, 3)] == [1, 2, 3]
    with pytest.raises(TasukiError, match="const"):
        switch.rig.client.write(switch.name, delete=[kind_row(2, 2)])


@pytest.mark.parametrize(
    ("program", "names"),
    [
        (lambda: json.loads(language.PROGRAM), ["label", "vrf", "member_3"]),
        pytest.param(
            lambda: compile_p4(language.SOURCE), ["seen_label", "seen_vrf", "one_more"], marks=needs_p4c
        ),
    ],
)
def test_a_derived_p4info_names_a_digests_members_as_well_as_can_be_known(new_switch, program, names):
    derived = new_switch(program=program(), p4info=None).primary().get_pipeline().p4info
    assert [member.name for member in derived.type_info.structs["sighting_t"].members] == names


def test_members_keep_their_derived_names_if_p4c_renumbers_its_temporaries(new_switch):
    renumbered = json.loads(language.PROGRAM.replace(b'"tmp_', b'"tmp_9'))
    programs = {"one": json.loads(language.PROGRAM), "other": renumbered}
    switches = (new_switch(name, program=program, p4info=None) for name, program in programs.items())
    one, other = (each.primary().get_pipeline().p4info for each in switches)
    assert one.type_info == other.type_info


def in_vrf(kind_of_frame: int, vrf: bytes) -> p4r.TableEntry:
    match = [{"field_id": 1, "exact": {"value": number(kind_of_frame)}}]
    call = {"action_id": IDS["set_vrf"], "params": [{"param_id": 1, "value": vrf}]}
    return p4r.TableEntry(table_id=IDS["vrfs"], match=match, priority=1, action={"action": call})


def route(vrf: bytes, mark: int, port: bytes = b"2") -> p4r.TableEntry:
    params = [{"param_id": 1, "value": number(mark)}, {"param_id": 2, "value": port}]
    call = {"action_id": IDS["by_vrf"], "params": params}
    match = [{"field_id": 1, "exact": {"value": vrf}}]
    return p4r.TableEntry(table_id=IDS["routes"], match=match, action={"action": call})


def routes(controller, **filters) -> list[p4r.TableEntry]:
    found = controller.read(p4r.TableEntry(table_id=IDS["routes"], **filters))
    return sorted(found, key=lambda each: each.match[0].exact.value)


def test_a_string_means_the_same_in_every_table_and_is_read_back_after_a_new_leader(new_switch):
    switch = new_switch(**KEYS)
    rows = route(b"blue", 1), route(b"red", 2), in_vrf(8, b"red"), in_vrf(9, b"blue")
    assert switch.primary().write(*((INSERT, row) for row in rows)) == ["OK"] * 4
    assert [marks(switch, kind=n).by_vrf for n in (8, 9, 10)] == [2, 1, 0]

    status = switch.rig.client.cluster()
    switch.rig.cluster.signal(signal.SIGKILL, status.leader)
    eventually(lambda: switch.rig.client.cluster().epoch > status.epoch)
    controller = switch.controller()
    assert controller.bid(11).status.code == 0
    assert routes(controller) == [route(b"blue", 1), route(b"red", 2)]
    assert routes(controller, match=route(b"red", 2).match) == [route(b"red", 2)]
    assert routes(controller, match=route(b"green", 2).match) == []
    updates = (DELETE, route(b"green", 1)), (MODIFY, route(b"red", 3)), (INSERT, route(b"", 1))
    assert controller.write(*updates) == ["NOT_FOUND", "OK", "INVALID_ARGUMENT"]
    assert marks(switch, kind=8).by_vrf == 3


def test_a_types_numbers_are_freed_only_once_no_entry_has_them(new_switch):
    switch = new_switch(**KEYS)
    controller = switch.primary()
    rows = route(b"a", 1), route(b"b", 2), in_vrf(8, b"c"), route(b"d", 4)
    assert controller.write(*((INSERT, row) for row in rows)) == ["OK"] * 3 + ["RESOURCE_EXHAUSTED"]
    assert controller.write((INSERT, route(b"3", 9))) == ["RESOURCE_EXHAUSTED"]
    for turn in range(5):
        assert controller.write((MODIFY, route(b"a", turn)), (DELETE, routes(controller)[1])) == ["OK"] * 2
        assert controller.write((INSERT, route(b"b%d" % turn, 7))) == ["OK"]
        assert routes(controller) == [route(b"a", turn), route(b"b%d" % turn, 7)]
        assert marks(switch, kind=8).by_vrf == 0


def test_an_undo_brings_rows_back_under_their_own_strings(new_switch):
    switch = new_switch(**KEYS)
    controller, client = switch.primary(), switch.rig.client
    assert controller.write((INSERT, route(b"a", 1)), (INSERT, in_vrf(8, b"b"))) == ["OK"] * 2
    controller.set_pipeline(p4info=language.P4INFO, p4_device_config=language.PROGRAM)
    assert controller.write((INSERT, route(b"c", 3)), (DELETE, route(b"c", 3))) == ["OK"] * 2
    updates = (INSERT, route(b"d", 4)), (INSERT, route(b"e", 5))
    assert controller.write(*updates) == ["OK", "RESOURCE_EXHAUSTED"]

    client.wait_until_live(switch.name, client.restore(switch.name, 1).version)
    assert routes(controller) == [route(b"a", 1), route(b"d", 4)]
    assert controller.read(p4r.TableEntry(table_id=IDS["vrfs"])) == [in_vrf(8, b"b")]
    assert marks(switch, kind=8).by_vrf == 0


def test_a_string_keeps_its_number_while_a_paused_version_has_a_row_with_it(new_switch):
    switch = new_switch(**KEYS)
    controller, client = switch.primary(), switch.rig.client
    assert controller.write(*((INSERT, route(vrf, 1)) for vrf in (b"a", b"b", b"c"))) == ["OK"] * 3
    client.pause(switch.name)
    for _ in range(KEPT_VERSIONS + 1):
        client.apply(switch.name, document(switch.vni, keep_entries=False, **KEYS))
    assert controller.write((INSERT, in_vrf(8, b"d"))) == ["RESOURCE_EXHAUSTED"]
    assert marks(switch, kind=8).by_vrf == 0


@needs_p4c
def test_a_string_gets_a_new_number_if_its_type_has_become_too_narrow_for_the_old(new_switch, tmp_path):
    wider = tmp_path / "wider.p4"
    wider.write_text(language.SOURCE.read_text().replace("type bit<2> vrf_t", "type bit<8> vrf_t"))
    switch = new_switch(program=compile_p4(wider), p4info=language.P4INFO_TEXT)
    controller, client = switch.primary(), switch.rig.client
    assert controller.write((INSERT, route(b"red", 1))) == ["OK"]
    controller.set_pipeline(p4info=language.P4INFO, p4_device_config=language.PROGRAM)
    assert controller.write((INSERT, route(b"red", 2)), (INSERT, in_vrf(8, b"red"))) == ["OK"] * 2
    assert marks(switch, kind=8).by_vrf == 2

    client.wait_until_live(switch.name, client.restore(switch.name, 1).version)
    assert controller.write((INSERT, route(b"blue", 3))) == ["OK"]
    assert routes(controller) == [route(b"255", 1), route(b"blue", 3), route(b"red", 2)]


def test_packets_and_digests_have_strings_and_the_programs_widths(new_switch):
    switch = new_switch(**KEYS)
    controller = switch.primary()
    sightings = p4r.DigestEntry(digest_id=IDS["sighting_t"], config={"max_list_size": 1})
    rows = route(b"blue", 1, port=b"255"), in_vrf(8, b"blue"), sightings
    assert controller.write(*((INSERT, row) for row in rows)) == ["OK"] * 3
    switch.send(frame(kind=8))
    heard = {each.WhichOneof("update"): each for each in (controller.receive(), controller.receive())}
    assert [each.value for each in heard["packet"].packet.metadata] == [b"1", b"\5"]
    assert marks_in(heard["packet"].packet.payload).by_vrf == 1
    assert heard["digest"].digest.data[0].struct.members[1].bitstring == b"blue"

    metadata = [{"metadata_id": 1, "value": b"2"}, {"metadata_id": 2, "value": b"\x44"}]
    controller.send(packet={"payload": frame(), "metadata": metadata})
    assert marks_in(switch.delivered()).by_kind == 0x44


@needs_p4c
def test_a_source_for_which_p4c_writes_no_p4info_is_not_deployed_with_all_its_entries_const(tmp_path):
    text = language.SOURCE.read_text().replace(
        "#include <v1model.p4>", "#include <v1model.p4>\nenum E { A, B }"
    )
    text = text.replace(
        "    table first { key = { meta.step:", "    E e = E.B;\n    table first { key = { e:"
    )
    (source := tmp_path / "plain_enum.p4").write_text(text)
    with pytest.raises(InputError, match="`entries` that are not const"):
        compile_p4(source)


@needs_p4c
def test_a_source_with_only_const_entries_needs_no_p4info(tmp_path):
    text = re.sub(r"(?<!const )entries = .*", "", language.SOURCE.read_text())
    signed = "    int<8> n = 1;\n    table first { key = { n: exact; } actions = { step; }"
    signed += " const entries = { -1: step; }"
    text = text.replace("    table first { key = { meta.step: exact; } actions = { step; }", signed)
    (source := tmp_path / "negative.p4").write_text(text)
    assert p4.load_program(compile_p4(source)).tables()["ingress.first"].const_entries


def test_a_delete_ignores_the_strings_in_its_action(new_switch):
    controller = new_switch(**KEYS).primary()
    assert controller.write((INSERT, in_vrf(8, b"red")), (DELETE, in_vrf(8, b"unknown"))) == ["OK", "OK"]
    assert controller.read(p4r.TableEntry(table_id=IDS["vrfs"])) == []
