"""A version takes over from the one that serves, and destroys nothing that its request has not given up."""

import json
from dataclasses import replace

import pytest
from finsy.proto import p4i, p4r
from google.protobuf import text_format

from tasuki import api, p4
from tasuki.errors import InputError
from tests.p4runtime import test_value_sets
from tests.p4runtime.one_register import Form, cell, read
from tests.p4runtime.test_keeping import met, rates, submit, undo, with_cells, write
from tests.p4runtime.test_one_switch import status_of
from tests.support import externs
from tests.support.p4runtime import MODIFY, Set, document
from tests.support.programs import samples
from tests.support.programs.lab import Shape, route

USED, UNUSED = Form(), Form(is_used=False)


def losses(switch, **keys) -> list[tuple[str, ...]]:
    with pytest.raises(api.RefusedError) as refused:
        submit(switch, **keys)
    assert (
        tuple(refused.value.reasons)
        == switch.rig.client.plan(switch.name, document(switch.vni, **keys)).reasons
    )
    return [(each.code, *each.subjects) for each in refused.value.reasons]


def test_accepting_a_loss_holds_for_one_request_and_is_no_part_of_the_version(new_switch):
    switch, narrow = new_switch(**USED.keys()), replace(USED, width_bits=8)
    client = switch.rig.client
    assert losses(switch, **narrow.keys(), keep_entries=False) == [("data_loss", "counts")]
    with pytest.raises(InputError, match="accept_loss"):
        submit(switch, **narrow.keys(), accept_loss="no")
    body = document(switch.vni, **narrow.keys(), accept_loss=True)
    client.wait_until_live(switch.name, client.apply(switch.name, body).version)
    assert b"accept_loss" not in (stored := client.document(switch.name, 2))
    assert [client.version_that_is(switch.name, each).number for each in (body, stored)] == [2, 2]
    smaller = replace(narrow, size=4)
    config = {"p4info": smaller.p4info(), "p4_device_config": json.dumps(smaller.program(0)).encode()}
    assert status_of(switch.primary().set_pipeline, Set.RECONCILE_AND_COMMIT, **config) == [
        "INVALID_ARGUMENT"
    ]


def test_a_versions_tests_run_with_the_presets_that_it_inherits(new_switch):
    def expecting(count: int) -> list[dict]:
        return [{"port": 1, "in": samples.frame(a=1).hex(), "out_port": 2, "fields": {"h.out": count}}]

    switch = new_switch(**USED.keys({1: 7}))
    assert [code for code, *_ in losses(switch, **USED.keys(), tests=expecting(1))] == ["test_failed"]
    assert submit(switch, **USED.keys(), tests=expecting(8)).version == 2


def test_a_meter_with_written_rates_is_not_removed_by_default(new_switch):
    switch = new_switch(**with_cells(4))
    assert switch.primary().write((MODIFY, rates(1))) == ["OK"]
    assert losses(switch, **with_cells(0)) == [("data_loss", "ingress.cell_rates")]
    assert submit(switch, **with_cells(0), accept_loss=True).discarded_rows == 1


def test_a_direct_meter_with_written_rates_is_not_removed_by_default(new_switch):
    switch = new_switch(**externs.KEYS, entries={"meter_entries": [{"meter": "ingress.host_rates"}]})
    write(switch, insert=[externs.host(1, meter_config=externs.bursts(1, 2))])
    renamed = json.loads(externs.PROGRAM.replace(b"ingress.host_rates", b"ingress.other_rates"))
    keys = externs.KEYS | {"program": renamed, "p4info": None}
    assert losses(switch, **keys) == [("data_loss", "ingress.host_rates")]


@pytest.mark.parametrize("replaced_by", ["reconcile", "apply"])
def test_a_saved_config_that_is_replaced_leaves_no_trace_in_the_rows(new_switch, replaced_by):
    keys = Shape().keys(route(1, 11))
    switch, config = (
        new_switch(**keys),
        {"p4info": None, "p4_device_config": json.dumps(keys["program"]).encode()},
    )
    client, controller = switch.rig.client, switch.primary()
    write(switch, insert=[route(2, 22), route(4, 44)])
    for _ in range(2):
        controller.set_pipeline(Set.VERIFY_AND_SAVE, **config)
    write(switch, insert=[route(3, 33)])
    if replaced_by == "reconcile":
        controller.set_pipeline(Set.RECONCILE_AND_COMMIT, **config)
    else:
        assert submit(switch, **keys).discarded_rows == 0
        client.resume(switch.name)
        client.wait_until_live(switch.name, 4)
    assert [met(switch, key).route for key in (1, 2, 3, 4)] == [11, 22, 33, 44]
    write(switch, delete=[route(4, 44)])
    undo(switch, 1)
    assert [met(switch, key).route for key in (1, 2, 3, 4)] == [11, 22, 33, 0]


def test_an_undo_goes_back_to_presets_that_the_restored_version_had_only_inherited(new_switch):
    switch = new_switch(**USED.keys({1: 5, 2: 6}))
    controller = switch.primary()
    switch.deploy(**USED.keys())
    controller.write((MODIFY, cell(2, 60)))
    switch.deploy(**USED.keys({1: 9, 2: 6, 3: 9}))
    undo(switch, 2)
    assert read(controller, USED, 1, 2, 3) == [5, 60, 0]


def test_an_unchanged_negative_preset_sets_no_cell_of_an_unsigned_register_that_is_widened(new_switch):
    switch, wide = new_switch(**USED.keys({1: -1})), replace(USED, width_bits=32)
    controller = switch.primary()
    controller.write((MODIFY, cell(1, 42)))
    assert traced(switch, **wide.keys({1: -1})) == 43
    for mark in range(2):
        switch.deploy(**wide.keys({1: -1}, mark))
    assert read(controller, wide, 1) == [42]


@pytest.mark.parametrize("is_used", [True, False])
def test_a_pause_shows_the_cells_that_serve_with_their_sign(new_switch, is_used):
    signed = Form(is_signed=True)
    switch, wide = new_switch(**signed.keys()), replace(signed, width_bits=32, is_used=is_used)
    controller = switch.primary()
    controller.write((MODIFY, cell(1, -5)))
    switch.deploy(**replace(signed, is_used=is_used).keys())
    switch.rig.client.pause(switch.name)
    submit(switch, **wide.keys({1: 7}))
    assert read(controller, wide, 1) == [-5]


def test_edits_of_a_register_that_is_only_declared_are_not_taken_back_by_later_ones(new_switch):
    switch = new_switch(**USED.keys())
    controller = switch.primary()
    controller.write(*((MODIFY, cell(index, 0x170)) for index in (1, 2, 7)))
    switch.deploy(**replace(UNUSED, width_bits=8, size=4).keys({1: 7}), accept_loss=True)
    switch.deploy(**USED.keys({1: 0}))
    assert read(controller, USED, 1, 2, 7) == [0, 0x70, 0]


def test_stored_cells_that_a_shrink_has_removed_do_not_come_back_after_a_stop(new_switch):
    switch = new_switch(**USED.keys(), copies=1)
    client = switch.rig.client

    def stop_and_start() -> None:
        client.stop_cluster()
        client.start_cluster()
        client.wait_until_live(switch.name, 1)

    switch.primary().write((MODIFY, cell(7, 9)))
    stop_and_start()
    switch.deploy(**replace(USED, size=4).keys(), copies=1, accept_loss=True)
    switch.deploy(**USED.keys(), copies=1)
    switch.deploy(**UNUSED.keys(), copies=1)
    stop_and_start()
    assert read(switch.controller(), USED, 7) == [0]


@pytest.mark.parametrize("is_described", [False, True])
@pytest.mark.parametrize("keeps", [None, True, "reconcile"])
def test_a_value_sets_written_members_follow_its_reordered_fields(new_switch, keeps, is_described):
    def declared(*names: str) -> tuple[dict, p4i.P4Info | None]:
        program = test_value_sets.program()
        for state in program["parsers"][0]["parse_states"]:
            state["transition_key"].sort(key=lambda key: names.index(key["value"][1]))
        match = [{"id": 1 + "ab".index(n), "name": n, "bitwidth": 8, "match_type": "EXACT"} for n in names]
        info = p4i.P4Info(value_sets=[{"preamble": {"id": 7, "name": "pairs"}, "match": match, "size": 2}])
        text = text_format.MessageToString(info) if is_described else None
        return {"program": program, "p4info": text, "cpu_port": None, "entries": {}}, info if text else None

    switch, (swapped, p4info) = new_switch(**declared("a", "b")[0]), declared("b", "a")
    controller = switch.primary()
    match = [{"field_id": n, "exact": {"value": value}} for n, value in ((1, b"\5"), (2, b"\7"))]
    set_id = controller.get_pipeline().p4info.value_sets[0].preamble.id
    controller.write((MODIFY, p4r.ValueSetEntry(value_set_id=set_id, members=[{"match": match}])))
    if keeps == "reconcile":
        source = json.dumps(swapped["program"]).encode()
        controller.set_pipeline(Set.RECONCILE_AND_COMMIT, p4info=p4info, p4_device_config=source)
    else:
        switch.deploy(**swapped, keep_entries=keeps)
    assert test_value_sets.matches(switch, 5, 7) and not test_value_sets.matches(switch, 7, 5)
    assert not switch.rig.client.versions(switch.name)[-1].discarded_rows


def test_a_derived_p4info_has_a_registers_sign(new_switch):
    switch = new_switch(**Form(is_signed=True).keys() | {"p4info": None})
    controller = switch.primary()
    (register,) = controller.get_pipeline().p4info.registers
    entry = p4r.RegisterEntry(
        register_id=register.preamble.id, index={"index": 1}, data={"bitstring": b"\xff"}
    )
    assert controller.write((MODIFY, entry)) == ["OK"]
    assert switch.rig.client.registers(switch.name)[0].cells == {1: 0xFFFF}


def traced(switch, **keys) -> int:
    packet = api.TraceRequest(port=1, frame=samples.frame(a=1).hex())
    trace = switch.rig.client.trace_document(switch.name, document(switch.vni, **keys), packet)
    return samples.out_of(p4.PacketOutcome(2, bytes.fromhex(trace.frame)))


def test_a_trial_starts_from_the_cells_of_a_register_that_is_only_declared(new_switch):
    switch = new_switch(**USED.keys())
    switch.primary().write((MODIFY, cell(1, 0x105)))
    switch.deploy(**replace(UNUSED, width_bits=8).keys(), accept_loss=True)
    assert traced(switch, **USED.keys()) == 6


def test_a_trial_starts_from_presets_that_no_switch_has_had_yet(new_switch):
    assert traced(new_switch(**UNUSED.keys({1: 8})), **USED.keys()) == 9
